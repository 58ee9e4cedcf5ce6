//! Attach epochs and client sessions. A gateway's `Holder::name` is the name in its certificate.
//!
//! Once a client has sent `Detach` or `RenewAttachment` for an attach epoch, it must never write
//! under that epoch again, even if the call fails: the request can still take effect.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{AttachEpoch, HistoryId, Holder, Revision, SignedUpdate, VolumeId};

/// A client session's long poll and liveness signal. The client sends the next one as soon as it
/// has the reply. The attach epochs of a session that is silent for a few seconds can be taken over.
///
/// The leader replies when it has a new request for the session, when the state has changed, or
/// after `MAX_CONTROL_WAIT`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollSession {
    pub holder: Holder,
    /// See `ClusterState::get_fixed_history_id`. The controllers refuse another one than theirs (R23).
    pub history_id: Option<HistoryId>,
    pub known_revision: Revision,
    /// `request_id` of each request in the previous reply.
    pub known_request_ids: Vec<u64>,
    /// The latest `PollReply::check_id` after whose receipt all claims were reported.
    pub confirmed_check_id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollReply {
    pub update: SignedUpdate,
    /// All open requests, known ones included. An action can recur under a new `request_id`.
    pub requests: Vec<HolderRequest>,
    /// Raised by each command that requires the claims of all gateways to be complete.
    pub check_id: u64,
    /// Set while the nodes' confirmation of the leader is overdue. It then serves only `Detach`,
    /// `DeclineRelease` and `FenceSilentHolder`.
    pub is_unconfirmed: bool,
    /// The current controllers, among which the session finds the next leader.
    pub controller_addresses: Vec<String>,
}

/// What a session has open of one volume. The higher value applies if it has both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OpenTarget {
    Snapshot,
    Head,
}

pub type OpenTargets = BTreeMap<VolumeId, OpenTarget>;

/// A request can arrive before the reply to the `AttachWriter` that created `attach_epoch`, or concern
/// an attachment whose reply the client never received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderRequest {
    pub request_id: u64,
    pub volume_id: VolumeId,
    pub attach_epoch: AttachEpoch,
    pub action: HolderAction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HolderAction {
    /// Drain and send `Detach`. The writes that waited for this attachment must complete first, or
    /// two writers could exchange the volume without progress.
    Release,
    /// Send `DeclineRelease` if the volume is open, else act as for `Release`.
    ReleaseIfClosed,
    /// Drain and send `RenewAttachment`, or `Detach` if the volume is closed.
    Seal,
    /// Report the pending changes of claims, and send `ReportConnections`. The session need not be the
    /// holder, nor know the volume.
    ReportConnections,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttachReply {
    /// The epoch under which the session may now write. `None` means that the request's epoch was
    /// outdated: the client merges `update` and sends a new `AttachWriter`.
    pub attach_epoch: Option<AttachEpoch>,
    /// Current entries of the volume and its parents.
    pub update: SignedUpdate,
}

/// Ends an attachment if it is still current. The reply has the volume's current entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Detach {
    pub volume_id: VolumeId,
    pub holder: Holder,
    pub attach_epoch: AttachEpoch,
    /// Whether every write that sent an accept is committed or resolved (R5).
    pub is_clean: bool,
}

/// Ends an attachment, takes the snapshots that wait for it, and attaches the same session again,
/// in one step. The new attachment can have a new head layer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewAttachment {
    pub detach: Detach,
}

/// Ends `attach_epoch` without starting another attachment: uncleanly if its holder is silent, and
/// cleanly if it has closed the volume. Fails with `VolumeInUse` otherwise.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FenceSilentHolder {
    pub volume_id: VolumeId,
    pub attach_epoch: AttachEpoch,
}

/// Shows that a session is alive while the reply to its poll is still arriving.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewSession {
    pub holder: Holder,
}

/// Answers a conditional release of a volume that is open, or `HolderAction::Seal` for
/// one whose writes do not end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeclineRelease {
    pub holder: Holder,
    pub request_id: u64,
    /// For a seal, the nodes that do not answer the holder.
    pub missing_node_names: Vec<String>,
}

/// Answers `HolderAction::Seal` while a discard that must precede the seal makes progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeferSeal {
    pub holder: Holder,
    pub request_id: u64,
}
