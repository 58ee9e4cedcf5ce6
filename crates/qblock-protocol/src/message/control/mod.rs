//! Messages served by the controllers. They also serve `FetchState`.
//!
//! Every request is safe to repeat, and a delayed duplicate has no further effect.

mod admin;
mod attachment;
mod caller;
mod claims;
mod error;
mod group;
mod losses;
mod node;
mod pool;
mod process;
mod protection;
mod recovery;
mod status;

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::admin::{
    AdminCommand, AdminReply, Administer, HoldScope, NodeCommand, PoolCommand, Setting,
    VolumeCommand,
};
pub use self::attachment::{
    AttachReply, DeclineRelease, DeferSeal, Detach, FenceSilentHolder, HolderAction, HolderRequest,
    OpenTarget, OpenTargets, PollReply, PollSession, RenewAttachment, RenewSession,
};
pub use self::caller::{
    AdministerWithOptions, Caller, ClientAction, CommandOptions, DelegateAnnouncementCheck,
    DelegateFence, DelegateFenceOffer, DelegatePush, RecordAction, TargetIdentity,
};
pub use self::claims::{
    AttachWriter, ClaimChange, ClaimStatus, Connections, ReportClaims, ReportConnections,
    ReportLostConnections,
};
pub use self::error::{ChangeRefusal, ControlError};
pub use self::group::{
    BeginChanges, BeginChangesReply, Candidate, ChangeRequest, DecidedChange, ListCandidates,
    RaiseEpochs, RaiseEpochsReply, RecordOutcomes, ReportResolved,
};
pub use self::losses::{AddBlockLoss, ListOutdatedClients};
pub use self::node::{
    FilesystemReport, Heartbeat, HeartbeatReply, NodeDescription, NodeReport, RegisterNode,
    RegisterNodeReply, SpaceReport, SpaceSummary,
};
pub use self::pool::{ListPools, PoolStatus};
pub use self::process::{
    GatewayReport, ListProcesses, ProcessReport, ProcessStatus, ReportProcess, VolumeTraffic,
};
pub use self::protection::{
    AdministerMirror, MirrorCondition, ProtectionCommand, ReceivedSnapshot, ReceivedVolume,
};
pub use self::recovery::{BeginRebuild, PrepareRebuild, RemoveController, RestoreState};
pub use self::status::{
    ClusterStatus, ControllerInfo, ControllerList, GetRateWindow, GetStatus, Hold, ListControllers,
    NodeStatus, ProbeControllerDisk, SpaceRates,
};
use super::session::LeaderReply;
use crate::{Revision, SignedUpdate, StateUpdate, define_methods};

define_methods! {
    100: FetchLatestState => ControlReply<SignedUpdate>, [Admin, Controller, Node, Gateway, Monitor, Operator];
    101: ListControllers => ControllerList, [Admin, Controller, Node, Gateway, Monitor, Operator];
    102: GetStatus => ControlReply<ClusterStatus>, [Admin, Controller, Gateway, Monitor];
    103: Administer => ControlReply<AdminReply>, [Admin, Gateway];
    104: ReportProcess => ControlReply<ControllerList>, [Admin, Controller, Node, Gateway, Monitor];
    105: ListProcesses => ControlReply<Vec<ProcessStatus>>, [Admin, Gateway, Monitor];
    106: ListPools => ControlReply<Vec<PoolStatus>>, [Admin, Monitor, Operator];
    107: ProbeControllerDisk => bool, [Admin];
    108: GetRateWindow => ControlReply<Option<u64>>, [Admin, Monitor];

    110: RegisterNode => ControlReply<RegisterNodeReply>, [Node];
    111: Heartbeat => ControlReply<HeartbeatReply>, [Node];

    117: AddBlockLoss => ControlReply<StateUpdate>, [Node];
    118: ListOutdatedClients => ControlReply<BTreeSet<String>>, [Admin];
    120: ListCandidates => ControlReply<Vec<Candidate>>, [Admin, Node];
    121: BeginChanges => ControlReply<BeginChangesReply>, [Admin, Node];
    122: RecordOutcomes => ControlReply<StateUpdate>, [Admin, Node];
    123: RaiseEpochs => ControlReply<RaiseEpochsReply>, [Admin, Node];
    124: ReportResolved => ControlReply<()>, [Node];

    125: ReportClaims => ControlReply<SignedUpdate>, [Admin, Gateway];
    126: AttachWriter => ControlReply<AttachReply>, [Admin, Gateway];
    130: PollSession => ControlReply<PollReply>, [Admin, Gateway];
    132: Detach => ControlReply<SignedUpdate>, [Admin, Gateway];
    133: RenewAttachment => ControlReply<AttachReply>, [Admin, Gateway];
    134: DeclineRelease => ControlReply<()>, [Admin, Gateway];
    135: FenceSilentHolder => ControlReply<SignedUpdate>, [Admin, Gateway];
    138: ReportConnections => ControlReply<()>, [Admin, Gateway];
    139: RenewSession => ControlReply<()>, [Admin, Gateway];

    140: PrepareRebuild => ControlReply<Vec<String>>, [Admin];
    141: RestoreState => ControlReply<()>, [Admin];
    142: RemoveController => ControlReply<()>, [Admin];
    143: BeginRebuild => ControlReply<Revision>, [Admin];

    149: DeferSeal => ControlReply<()>, [Admin, Gateway];
    490: ReportLostConnections => ControlReply<()>, [Admin, Gateway];

    400: AdministerWithOptions => ControlReply<AdminReply>, [Admin, Operator];
    401: RecordAction => ControlReply<()>, [Admin, Gateway, Monitor, Operator];
    402: DelegatePush => ControlReply<bool>, [Gateway, Operator];
    403: DelegateFence => ControlReply<Vec<String>>, [Operator];
    404: DelegateAnnouncementCheck => ControlReply<BTreeSet<String>>, [Operator];
    405: DelegateFenceOffer => ControlReply<Vec<String>>, [Gateway, Operator];

    470: AdministerMirror => ControlReply<AdminReply>, [Admin];
}

/// Longest time for which the leader lets a request wait for another process, excluding the time
/// to commit. A request that is still waiting then gets `NotLeader` with the leader's own address,
/// and the caller repeats it. The timeout of one attempt must be well above this.
pub const MAX_CONTROL_WAIT: Duration = Duration::from_secs(1);

/// Reply of a leader-only method that can be refused.
pub type ControlReply<T> = LeaderReply<Result<T, ControlError>>;

/// Like `FetchState`, but the reply includes every command that completed before the call. An operator
/// gets only its pools, and no signature.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchLatestState {
    pub known_revision: Revision,
}
