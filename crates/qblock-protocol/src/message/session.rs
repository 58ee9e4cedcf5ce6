//! Messages that open a connection to a node and exchange cluster state.

use serde::{Deserialize, Serialize};

use super::block::Vote;
use super::control::{OpenTarget, OpenTargets};
use crate::{
    AttachEpoch, GroupId, HistoryId, Holder, Member, NodeId, Revision, SignedUpdate, StateUpdate,
    VolumeId, define_methods,
};

define_methods! {
    1: Hello => HelloReply, [Admin, Controller, Node, Gateway, Monitor];
    2: FetchState => SignedUpdate, [Admin, Controller, Node, Gateway, Monitor];
    3: PushState => (), [Admin, Controller, Node, Gateway];
    5: FetchEntries => SignedUpdate, [Admin, Node, Gateway];
    6: PushSignedState => bool, [Admin, Gateway];
    8: AnnounceOpenVolumes => (), [Admin, Gateway];
    9: ListAnnouncedClients => Vec<String>, [Admin, Controller];
    28: CloseLostAnnouncements => (), [Admin, Controller];
    113: StoreFence => Option<Vote<Member>>, [Admin, Controller];
    310: FencePredecessor => SignedUpdate, [Admin, Gateway];
}

/// A durable position of a node's log. Positions of one disk history only increase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    /// Number of times that the node has started on this disk.
    pub boot_count: u32,
    pub sequence: u64,
    /// Random value of that start. It distinguishes the histories before and after a rollback.
    pub boot_id: u32,
}

/// Evidence that `member` once had its log durable up to `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub member: Member,
    pub position: LogPosition,
}

/// First call on every connection to a node. The node compares `witness` with its own history
/// before it replies, and stops voting if its disk was rolled back (R9).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hello {
    /// The caller's latest witness of this node.
    pub witness: Option<Witness>,
    /// The caller's history. A node of another one ignores `witness`.
    pub history_id: Option<HistoryId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HelloReply {
    /// The node's current position; `None` until the node has an incarnation.
    pub witness: Option<Witness>,
    /// Distinguishes two processes that run as the same node.
    pub boot_id: u32,
    /// A caller of another history must send no further request.
    pub history_id: Option<HistoryId>,
}

/// Asks a node or any controller for the entries changed after `known_revision`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchState {
    pub known_revision: Revision,
}

/// Asks a node for the result of `ClusterState::select_entries`, and the entries of `node_ids`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchEntries {
    pub node_ids: Vec<NodeId>,
    pub group_ids: Vec<GroupId>,
    pub volume_ids: Vec<VolumeId>,
}

/// Gives a node entries that it may lack. They are durable when it replies.
///
/// The node merges no entry from a gateway, which needs [`PushSignedState`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushState {
    pub update: StateUpdate,
}

/// Like [`PushState`]. The reply is the node with a position that covers the entries (R20), or `None`
/// if it has no incarnation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreFence(pub PushState);

/// Gives a node the node, group and volume entries of updates that a controller or node has signed.
/// They are durable when it replies. The reply is `false` if it has rejected a signature.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushSignedState {
    pub updates: Vec<SignedUpdate>,
}

/// States that the process which held `attach_epoch` under the sender's name has ended. If that is the
/// volume's issued epoch, the node starts the reserved one. The reply has its durable entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FencePredecessor {
    pub volume_id: VolumeId,
    pub attach_epoch: AttachEpoch,
    /// The sender's entry of the volume, which the node merges first.
    pub proofs: PushSignedState,
}

/// Replaces the open volumes that a node knows of a session, which cannot report them to the
/// controllers. The node keeps them until the connection ends or, with `is_unreported`, until there
/// is evidence of their close.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceOpenVolumes {
    pub holder: Holder,
    /// Higher in each announcement of a session.
    pub sequence: u64,
    pub targets: OpenTargets,
    /// Whether the controllers can lack a record of one of `targets`.
    pub is_unreported: bool,
}

/// Ends the announcements of the volume whose connections have ended, as part of `volume unlock`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseLostAnnouncements {
    pub volume_id: VolumeId,
}

/// Asks a node for the names of the clients that have announced `target` or the head as open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAnnouncedClients {
    pub volume_id: VolumeId,
    pub target: OpenTarget,
}

/// Reply of a method that only the controllers' leader serves.
pub type LeaderReply<T> = Result<T, NotLeader>;

/// The controller cannot serve the request now. The request may or may not have taken effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotLeader {
    pub leader_address: Option<String>,
}
