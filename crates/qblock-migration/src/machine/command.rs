//! The entries of the replicated log and their results. Their encoding is a disk format.

use std::collections::BTreeSet;

use qblock_protocol::{AttachEpoch, GroupEpoch, GroupId, HistoryId, NodeId, Revision, VolumeId};
use serde::{Deserialize, Serialize};

use super::upgrade::UpgradeEvidence;
use super::version_1::AdminRequestV1;
use super::version_2::ReportOpenVolumesV2;
use crate::request::Witness;
use crate::request::{
    Administer, Attach, ChangeRefusal, ChangeRequest, ControlError, DecidedChange, Detach, Hold,
    HolderAction, NodeDescription, Reattach, ReportEndedSessions, ReportOpenVolumes,
};
use crate::state::{
    ClusterState, HistorySummary, Holder, Liveness, Member, REPLICA_COUNT, StateUpdateV1,
    StateUpdateV2, VolumeEntry,
};

/// `sender` is the node that sent a request, or `None` for an administrator.
///
/// A controller replays its log at each start, so every variant keeps its position, encoding and
/// effect. Only logs of format version 1 contain those that end in `V1`, and likewise for `V2`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    RegisterNode {
        name: String,
        request: NodeRegistration,
    },
    DescribeNode {
        witness: Witness,
        description: NodeDescription,
    },
    SetLiveness(Vec<(Member, Liveness)>),
    RecordWitnesses(Vec<Witness>),
    PlaceGroups(Vec<[NodeId; REPLICA_COUNT]>),
    BeginChanges {
        sender: Option<NodeId>,
        changes: Vec<ChangeRequest>,
    },
    RecordOutcomes {
        sender: Option<NodeId>,
        changes: Vec<DecidedChange>,
    },
    RaiseEpochs {
        sender: Option<NodeId>,
        groups: Vec<(GroupId, GroupEpoch)>,
    },
    /// Detaches any holder of the expected epoch uncleanly.
    Attach(Attach),
    Detach(Detach),
    RenewAttachmentV1 {
        detach: Detach,
        snapshots: Vec<AdminRequestV1>,
    },
    /// Clears the unclean marks that were set at or before this revision.
    ClearUncleanMarks(Revision),
    AdministerV1(AdminRequestV1),
    /// Records a refusal by the leader, so that a delayed duplicate of the request is refused too.
    RefuseRequest {
        request_id: u64,
        error: ControlError,
    },
    /// Stops all service if `revision` is one that this log has not issued.
    CheckRevision {
        node_name: String,
        revision: Revision,
    },
    RestoreV1(Box<StateUpdateV1>),
    RestoreV2(Box<StateUpdateV2>),
    RenewAttachment {
        detach: Detach,
        snapshots: Vec<AdminRequest>,
    },
    Administer(AdminRequest),
    /// Records the measured usage of the named pools.
    SetPoolUsage(Vec<(String, u64)>),
    /// Adds a gateway to those that are expected to run, or removes it.
    SetGatewayPresence {
        name: String,
        is_present: bool,
    },
    SetOpenVolumesV2 {
        report: ReportOpenVolumesV2,
        is_gateway: bool,
    },
    /// Records that these silent sessions no longer have the volume open.
    CloseVolume(VolumeId, Vec<Holder>),
    /// Deletes the temporary snapshots of these sessions, which have ended.
    DeleteTemporarySnapshots(BTreeSet<Holder>),
    /// Wraps every command that format version 3 logs. An unwrapped command has the effect that it
    /// had in version 2.
    Version3(Box<Command>),
    /// Replaces a lost or empty state with one that was rebuilt from the nodes' copies.
    Restore(Box<ClusterState>),
    SetOpenVolumes {
        report: ReportOpenVolumes,
        is_gateway: bool,
    },
    /// Like `Attach`. It also displaces `silent_sessions`, which have the volume open.
    AttachWriter {
        request: Attach,
        is_gateway: bool,
        silent_sessions: BTreeSet<Holder>,
    },
    /// Ends the records of these sessions, whose processes have exited and are no gateways.
    EndSessions(BTreeSet<Holder>),
    /// Has no effect once a node has registered.
    StartHistory(HistoryId),
    /// Stops all service if the node's history outweighs that of this log.
    CheckHistory {
        node_name: String,
        history: HistorySummary,
    },
    BeginRebuild {
        request_id: u64,
        highest_revision: Revision,
    },
    /// Permits the reuse of the names that were released up to a revision which every member stores.
    ClearReleasedNames(Revision),
    /// Records that two members of one group have all changes up to this revision.
    SetDistributedRevision(Revision),
    /// Ends the attachment uncleanly, and keeps the entry's revision. A leader that may have been
    /// rolled back thereby hides no evidence of that.
    FenceWithoutRevision(Detach),
    /// Gives the results of `FenceWithoutRevision` a revision, so that every process receives them.
    PublishFences,
    /// Marks the records of these absent sessions, whose gateways run, as superseded.
    SupersedeRecords(VolumeId, Vec<Holder>),
    /// Precedes the fence of a gateway that holds the volume without an open record.
    RecordSilentHolder(VolumeId, Holder),
    /// Records the remaining seconds of each hold, unless it was replaced. Zero ends it.
    CountDownHolds(Vec<(Hold, u64)>),
    /// Like `Administer`, with the name in the caller's certificate.
    AdministerAs {
        author_name: String,
        request: AdminRequest,
    },
    SetClientStates(ReportEndedSessions),
    /// Like `Detach` and `AttachWriter`.
    ReattachWriter {
        request: Reattach,
        is_gateway: bool,
        silent_sessions: BTreeSet<Holder>,
    },
    /// Protects the guests of an earlier version. Has no effect if that was done.
    FinishUpgrade(UpgradeEvidence),
    /// Cancels the transfer that the request would complete, and displaces these sessions.
    DisplaceDestination(Attach, BTreeSet<Holder>),
    /// Precedes a transfer. Sets `was_absent_at_transfer` for exactly these sessions.
    MarkAbsentSessions(VolumeId, BTreeSet<Holder>),
    /// Revokes the node and records its forced removal. Like `FenceWithoutRevision`, it issues no
    /// revision.
    DeferRemoval {
        request_id: u64,
        author_name: String,
        node_name: String,
    },
    /// Applies the removals that `DeferRemoval` has recorded.
    PublishRemovals,
    /// Lists the volumes that a forced rebuild has omitted, as that rebuild would have.
    AdoptVolumes(Vec<VolumeEntry>),
    /// Makes the writer a reader if it has released this attachment, and no other has followed.
    DemoteWriter(VolumeId, AttachEpoch),
}

/// The fields of `RegisterNode` on which its effect depends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeRegistration {
    pub request_id: u64,
    pub replaces: Option<Member>,
    pub description: NodeDescription,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AdminRequest {
    pub request: Administer,
    pub unix_seconds: u64,
    /// The clients that have the volume open and did not answer the leader. Empty since
    /// format version 3.
    pub silent_names: BTreeSet<String>,
}

pub(crate) type CommandResult = Result<Output, ControlError>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Output {
    Done,
    Node(Member),
    Volume(VolumeId),
    Settings,
    Changes(Vec<Result<(), ChangeRefusal>>),
    RaisedGroups(Vec<GroupId>),
    /// Nothing has changed. The command can succeed once the volume's holder has taken `action`.
    HolderRequired {
        volume_id: VolumeId,
        attach_epoch: AttachEpoch,
        action: HolderAction,
    },
    Pools,
    /// The command has not run. It needs the volume's current entry on a majority of every group.
    FenceRequired(VolumeId),
    Revision(Revision),
}
