//! Attachments and client sessions. A gateway's `Holder::name` is the name in its certificate.
//!
//! Once a client has sent `Detach` or `RenewAttachment` for an attach epoch, it must never write
//! under that epoch again, even if the call fails: the request can still take effect.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{AttachEpoch, HistoryId, Holder, Revision, SignedUpdate, VolumeId};

/// A client session's long poll and liveness signal. The client sends the next one as soon as it
/// has the reply. The attachments of a session that is silent for a few seconds can be taken over.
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
    /// The latest `PollReply::check_id` after whose receipt all open volumes were recorded.
    pub confirmed_check_id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollReply {
    pub update: SignedUpdate,
    /// All open requests, known ones included. An action can recur under a new `request_id`.
    pub requests: Vec<HolderRequest>,
    /// What the controllers have recorded as open in this session, or `None` if they need a report.
    pub open_targets: Option<OpenTargets>,
    /// Raised by each command that requires the records of all gateways to be complete.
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

/// Replaces the set of volumes that a session has open. The controllers store it, so a volume stays
/// open while its gateway is silent or restarts, until a later session of that gateway writes to it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportOpenVolumes {
    pub holder: Holder,
    /// Higher in each report of a session.
    pub sequence: u64,
    pub targets: OpenTargets,
    /// The oldest handle of each open head.
    pub origins: BTreeMap<VolumeId, HandleOrigin>,
}

impl ReportOpenVolumes {
    /// Marks the only report of a session that a gateway creates for a user whose connection has timed
    /// out. That session never polls, so its record is like that of an ended gateway process.
    pub const FINAL_SEQUENCE: u64 = u64::MAX;
}

/// What a gateway knows of the clients that an earlier process of it had at its end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportEndedSessions {
    pub sessions: BTreeSet<Holder>,
    /// The highest state among each volume's clients.
    pub states: BTreeMap<VolumeId, ClientState>,
    /// Each volume's lowest attach epoch in which a client opened it without the leader.
    pub open_epochs: BTreeMap<VolumeId, AttachEpoch>,
    /// Whether that process has recorded every client.
    pub is_complete: bool,
}

impl ReportEndedSessions {
    pub fn get_state(&self, volume_id: VolumeId) -> ClientState {
        let lowest = if self.is_complete { ClientState::Ended } else { ClientState::Disconnected };
        self.states.get(&volume_id).map_or(lowest, |&state| state.max(lowest))
    }
}

/// What has become of a client whose gateway process has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ClientState {
    /// The client cannot send another request.
    Ended,
    /// A later session has taken the client over.
    Reconnected,
    /// The client can reconnect with a pending write.
    Disconnected,
    /// Like `Disconnected`, and the gateway sees that the client's process runs.
    Running,
    /// Like `Disconnected`, and the gateway cannot see whether the client is only idle.
    Unobservable,
}

/// The attach epoch and the name that a volume had when a handle was opened.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HandleOrigin {
    pub open_epoch: AttachEpoch,
    pub name: String,
}

/// Lists the open volumes, each with the names of the gateways and other clients that have it open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListOpenVolumes;

pub type OpenVolumes = BTreeMap<VolumeId, BTreeSet<String>>;

/// A request can arrive before the reply to the `Attach` that created `attach_epoch`, or concern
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
    /// Send `DeclineRelease` if the volume is open, else act as for `Release` and send
    /// `ReportOpenVolumes`. The session need not be the holder.
    ReleaseIfClosed,
    /// Drain and send `RenewAttachment`, or `Detach` if the volume is closed.
    Seal,
    /// Like `ReleaseIfClosed`, but also declined while a snapshot of the volume is open.
    ReleaseIfUnused,
    /// Like `ReleaseIfClosed`, but declined only while a handle that has written is open.
    ReleaseIfUnwritten,
    /// Report the pending changes of claims, and send `ReportConnections`. The session need not be the
    /// holder, nor know the volume.
    ReportConnections,
}

/// Takes the next attach epoch, by compare-and-swap on `expected_epoch`.
///
/// If another session holds the volume, the call waits until that session releases it, declines
/// (`VolumeInUse`) or has been silent for a few seconds, which is an unclean detach. A gateway
/// replaces a disconnected session of its own name at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attach {
    pub volume_id: VolumeId,
    pub holder: Holder,
    /// Latest attach epoch that the client knows, and at least each one that it has held.
    pub expected_epoch: AttachEpoch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttachReply {
    /// The epoch under which the session may now write. `None` means that the request's epoch was
    /// outdated: the client merges `update` and sends a new `Attach`.
    pub attach_epoch: Option<AttachEpoch>,
    /// Current entries of the volume and its parents.
    pub update: SignedUpdate,
    /// As in [`UserCheck`].
    pub has_other_users: bool,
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

/// Like `Detach` and `Attach` in one step, for a handle that writes under an attachment which another
/// handle has taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reattach {
    pub detach: Detach,
    /// Whether the new attachment ends at once.
    pub is_released: bool,
    /// The leader's revision when the handle was opened. A transfer that precedes it is cancelled.
    pub open_revision: Revision,
}

/// Asks for the other users of a volume that `holder` has attached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckSilentUsers {
    pub volume_id: VolumeId,
    pub holder: Holder,
    pub open_revision: Revision,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UserCheck {
    /// Whether a `Reattach` would cancel a transfer.
    pub follows_transfer: bool,
    /// Whether it would displace a silent session.
    pub has_silent_user: bool,
    /// Whether a client of another name has the head open, and could take the volume over.
    pub has_other_users: bool,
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
