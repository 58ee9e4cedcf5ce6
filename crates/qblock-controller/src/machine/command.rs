//! The changes that a leader can make, and their results. Of these, only `Output` is stored.

use std::collections::{BTreeMap, BTreeSet};

use qblock_audit::Event;
use qblock_protocol::message::control::{
    AddBlockLoss, Administer, AttachWriter, ChangeRefusal, ChangeRequest, CommandOptions,
    ControlError, DecidedChange, Detach, Hold, HolderAction, MirrorCondition, NodeDescription,
    ReportClaims,
};
use qblock_protocol::message::position::{RecordPosition, WitnessIds};
use qblock_protocol::message::session::Witness;
use qblock_protocol::{
    AttachEpoch, ClaimId, ClusterState, ClusterVersion, GroupEpoch, GroupId, HistoryId,
    HistorySummary, Holder, Liveness, Member, NodeId, REPLICA_COUNT, Revision, VolumeEntry,
    VolumeId,
};
use serde::{Deserialize, Serialize};

use super::{AccessChange, StateCapacity, Survey, TrashKey};

/// `sender` is the node that sent a request, or `None` for an administrator.
#[derive(Clone, Debug)]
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
    SetWitnessLists(Vec<(NodeId, WitnessIds)>),
    RecordPosition(RecordPosition),
    /// The `boot_id` of the process that runs each node.
    RecordBoots(Vec<(NodeId, u32)>),
    PlaceGroups {
        replica_sets: Vec<[NodeId; REPLICA_COUNT]>,
        /// The version at which the cluster starts.
        cluster_version: ClusterVersion,
    },
    BeginChanges {
        sender: Option<NodeId>,
        changes: Vec<ChangeRequest>,
        /// Limits the losses of a rebuild.
        capacity: Option<StateCapacity>,
    },
    RecordOutcomes {
        sender: Option<NodeId>,
        changes: Vec<DecidedChange>,
    },
    RaiseEpochs {
        sender: Option<NodeId>,
        groups: Vec<(GroupId, GroupEpoch)>,
    },
    ReportClaims {
        report: ReportClaims,
        is_gateway: bool,
    },
    /// Ends these claims, whose owners are no gateways and whose sessions have ended.
    EndLeasedClaims(BTreeSet<ClaimId>),
    /// Records that the holder had the volume open after these claims had started (W3).
    MarkOverlappingClaims {
        volume_id: VolumeId,
        claim_ids: BTreeSet<ClaimId>,
    },
    /// See `StateMachine::update_migration`.
    UpdateMigration {
        volume_id: VolumeId,
        transfer_revision: Option<Revision>,
        is_overdue: bool,
        survey: Survey,
    },
    /// Detaches any other holder of the expected epoch uncleanly.
    AttachWriter {
        request: AttachWriter,
        is_gateway: bool,
        survey: Survey,
    },
    /// `is_silent` is set if the leader fences the holder, which cancels a bare name's transfer (W6).
    Detach {
        detach: Detach,
        is_silent: bool,
    },
    /// Like an unclean `Detach`, and keeps the entry's revision. A leader that may have been rolled
    /// back thereby hides no evidence of that.
    FenceWithoutRevision {
        detach: Detach,
        is_silent: bool,
    },
    /// Clears the unclean marks that were set at or before this revision.
    ClearUncleanMarks(Revision),
    /// Records a refusal by the leader, so that a delayed duplicate of the request is refused too.
    RefuseRequest {
        request_id: u64,
        error: ControlError,
        audit_event: Option<Box<Event>>,
    },
    /// Stores the line of an event that is no `AdminRequest`. It issues no revision.
    AddAuditLine(String),
    /// Removes the lines that a leader has written.
    RemoveAuditLines {
        last_sequence: u64,
    },
    /// Stops all service if `revision` is one that this log has not issued.
    CheckRevision {
        node_name: String,
        revision: Revision,
    },
    RenewAttachment {
        detach: Detach,
        snapshots: Vec<AdminRequest>,
    },
    /// Records the measured usage of the named pools.
    SetPoolUsage(Vec<(String, u64)>),
    /// Adds a gateway to those that are expected to run, or removes it.
    SetGatewayPresence {
        name: String,
        is_present: bool,
    },
    /// Deletes the temporary snapshots of these sessions, which have ended.
    DeleteTemporarySnapshots(BTreeSet<Holder>),
    /// Rolls back the receives of these sessions, which have ended.
    AbortReceives {
        owners: BTreeSet<Holder>,
        unix_seconds: u64,
    },
    /// Replaces a lost or empty state with one that was rebuilt from the nodes' copies.
    Restore(Box<ClusterState>),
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
    /// Records that two members of one group have all changes up to this revision, and completes the
    /// deletion intents among them (R22).
    SetDistributedRevision(Revision),
    /// Gives the results of `FenceWithoutRevision` a revision, so that every process receives them.
    PublishFences,
    /// Gives the entries of a converted catalog a revision, so that every process receives them.
    PublishEntries,
    RaiseClusterVersion(ClusterVersion),
    /// Records the remaining seconds of each hold, unless it was replaced. Zero ends it.
    CountDownHolds(Vec<(Hold, u64)>),
    /// Replaces the seconds that each volume is known to have been in the trash.
    RecordTrashAges(BTreeMap<TrashKey, u64>),
    /// An operator's command, with the name in the caller's certificate.
    AdministerAs {
        author_name: String,
        request: AdminRequest,
    },
    /// Lists the volumes that a forced rebuild has omitted, as that rebuild would have.
    AdoptVolumes(Vec<VolumeEntry>),
    AddBlockLoss {
        sender_id: NodeId,
        request: AddBlockLoss,
    },
}

/// The fields of `RegisterNode` on which its effect depends.
#[derive(Clone, Debug)]
pub(crate) struct NodeRegistration {
    pub request_id: u64,
    pub replaces: Option<Member>,
    pub description: NodeDescription,
}

#[derive(Clone, Debug)]
pub(crate) struct AdminRequest {
    pub request: Administer,
    /// `caller` is the one whose rights apply.
    pub options: Box<CommandOptions>,
    pub mirror_condition: Option<Box<MirrorCondition>>,
    pub unix_seconds: u64,
    pub survey: Survey,
    /// `None` in a process without an audit trail.
    pub audit_event: Option<Box<Event>>,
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
    /// `AttachWriter` has granted this epoch.
    Attached(AttachEpoch),
    Access(AccessChange),
}
