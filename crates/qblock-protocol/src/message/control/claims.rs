//! Claims, and the call that decides who may write (W1 to W6).

use serde::{Deserialize, Serialize};

use crate::{
    AttachEpoch, AttachmentId, ClaimId, ClientHistory, ExportTarget, HistoryId, Holder, Revision,
    VolumeId, WriterId,
};

/// Applies `changes` in order, as one revision. The reply has the entries of the named volumes, and the
/// gateway table if a name has no volume. The sender has two members of a group store it before it
/// answers an open (W2).
///
/// A session has one report in flight, and puts all changes that have accumulated into the next. After
/// a failed call, it sends the present status of those claims under a higher `sequence`.
///
/// If the catalog has another claim of the same gateway and export name, that one stays with its ID and
/// state, and takes the change. The sender finds it in the reply, and adopts it as lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportClaims {
    pub holder: Holder,
    /// See `ClusterState::get_fixed_history_id`. The controllers refuse another one than theirs (R23).
    pub history_id: Option<HistoryId>,
    /// Higher in each report of a session. A report with a lower or equal one has no effect.
    pub sequence: u64,
    /// Whether the session never writes, like that of an export. It has no effect for a gateway.
    pub is_read_only: bool,
    pub changes: Vec<ClaimChange>,
    /// Whether the session is a gateway's. A gateway's certificate implies it, and an administrator's permits it.
    pub is_gateway: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimChange {
    /// Random. Its owner chooses it, and never uses it again after the end.
    pub claim_id: ClaimId,
    /// The name under which the claim was opened, also after a rename or deletion.
    pub volume_name: String,
    pub snapshot_name: Option<String>,
    pub target: ExportTarget,
    pub status: ClaimStatus,
    #[serde(default)]
    pub client_history: ClientHistory,
}

/// Each status but `Ended` makes the sender the claim's owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimStatus {
    /// The open waits for this report. The claim starts as a `Reader`, or as the `Writer` if the sender
    /// holds the attach epoch. Nothing is recorded if the name has another target by now.
    Opening,
    /// A connection was opened without the leader, under the entry with `entry_revision` (W5). Records
    /// the claim if necessary. Displaces it if the name has another target, or if `writer_revision` is
    /// later and it is not the recorded `Writer`.
    Opened { entry_revision: Revision },
    /// Like `Opened`, and the owner has displaced the claim itself (W5).
    Displaced,
    /// A later session of the gateway takes a recorded claim over, or its `client_history` has grown.
    /// Records no new claim.
    Adopted,
    /// The claim has no connection and has lost no client. It remains if it is `Locked`, or if the
    /// sender is not its owner.
    Ended,
}

/// Decides whether a connection may write, and gives its session an attach epoch. The reply grants it
/// only to the call that took effect. After any other outcome, the client merges the entry and calls again.
///
/// It fails with `AccessRefused` as `VolumeEntry::check_writer` does, and with `VolumeInUse` while
/// another owner's `Writer` claim has a connection and has permitted no transfer. Otherwise it waits
/// until another holder has drained its writes or is silent, which is an unclean detach. A gateway
/// replaces a disconnected session of its own name at once.
///
/// It completes a transfer to this gateway, and displaces the other claims (W3, W6).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttachWriter {
    pub volume_id: VolumeId,
    pub holder: Holder,
    /// See `ClusterState::get_fixed_history_id`. The controllers refuse another one than theirs (R23).
    pub history_id: Option<HistoryId>,
    /// Compare-and-swap: the latest attach epoch that the client knows, and at least each one that it
    /// has held.
    pub expected_epoch: AttachEpoch,
    /// Revision of the entry against which the client has checked the connection (W7). The call has no
    /// effect if `writer_revision` or `VolumeEntry::find_grant_revision` is later.
    pub known_revision: Revision,
    /// Whether the session holds `expected_epoch` and continues to write under it, so that it drains
    /// nothing. Otherwise the call takes the next epoch.
    pub keeps_epoch: bool,
    /// A claim must have been reported.
    pub writer_id: WriterId,
    /// The entry's revision in the first reply of the leader that followed the connection's open. On a
    /// transfer's source, a claim's connection that is not older than the transfer cancels it.
    pub open_revision: Revision,
}

/// Answers `HolderAction::ReportConnections` for one volume, after a successful `ReportClaims` with the
/// session's pending changes. A lost client is no connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportConnections {
    pub holder: Holder,
    pub request_id: u64,
    pub connections: Connections,
}

/// Replaces `ReportConnections` from cluster version 5 on, if `lost_ids` is not empty.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportLostConnections {
    pub report: ReportConnections,
    /// The IDs whose newest connection has ended, and has lost its client (W6).
    pub lost_ids: Vec<AttachmentId>,
}

/// The identities that have an open connection, or an open handle of a Rust client.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connections {
    pub claim_ids: Vec<ClaimId>,
    pub attachment_ids: Vec<AttachmentId>,
}
