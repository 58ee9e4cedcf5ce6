//! Administration: operator commands, status, and inspection of the stored copies.

mod access;
mod availability;
mod caller;
mod capacity;
mod confirmation;
mod copies;
mod coverage;
mod delegation;
mod deletion;
mod flatten;
mod forecast;
mod fsck;
mod health;
mod locate;
mod losses;
mod mirrors;
mod provider;
mod push;
mod rebuild;
mod schedules;
mod snapshot_usage;
mod status;
mod trash;
mod upgrade;
mod usage;

use std::cell::{Ref, RefCell};
use std::future::pending;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::message::control::{
    AdminCommand, AdminReply, Administer, Caller, CommandOptions, ControlError, ControlReply,
    DelegateFence, DelegateFenceOffer, FetchLatestState, ListPools, ListProcesses, MirrorCondition,
    NodeCommand, OpenTarget, PoolStatus, ProcessStatus, ProtectionCommand, TargetIdentity,
    VolumeCommand,
};
use qblock_protocol::message::session::{FetchState, StoreFence};
use qblock_protocol::{
    BlockIndex, ClusterState, GroupId, Method, NodeId, NodeMode, StateUpdate, VolumeEntry, VolumeId,
};
use qblock_quorum::{Cluster, ControllersUnavailable};
use qblock_rpc::{Connection, Refusal, RpcError};
use tokio::time::sleep;

pub use self::access::{GatewayState, GatewaySummary, RevertProgress};
pub use self::availability::Availability;
pub use self::capacity::Capacity;
pub use self::delegation::add_delegation_routes;
pub use self::forecast::Forecast;
pub use self::fsck::{BlockCounts, CopyChecker, FsckReport, GroupCheck};
pub use self::health::Health;
pub use self::locate::{BlockLocation, CopyLocation};
pub use self::losses::{DoubtfulRange, LossReport};
pub use self::mirrors::{MirrorStatus, ReplicaStatus, summarize_mirrors, summarize_replicas};
pub use self::provider::AdminProvider;
use self::push::FenceScope;
pub use self::rebuild::{AffectedVolume, LostGroup, RebuildError, RebuildOptions, RebuildReport};
pub use self::schedules::ScheduleStatus;
use self::snapshot_usage::RetainedBytesCache;
pub use self::status::{CatalogSize, NodeState, NodeSummary, ProtectionStatus, Status};
use self::trash::TrashUsageCache;
pub use self::trash::{PoolSummary, TrashedVolume, list_trashed_volumes};
pub use self::usage::{UsageReport, UsageSummary};
use crate::VolumeError;
use crate::attachment::DRAIN_RETRY_DELAY;

/// Time after which a query stops waiting for the controllers and asks the nodes.
const QUERY_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error(transparent)]
    Refused(#[from] ControlError),
    #[error(transparent)]
    Volume(#[from] VolumeError),
    #[error("{0}; pass a directory with a valid admin certificate as --cluster")]
    PermissionDenied(Refusal),
    #[error(
        "the controllers are unavailable: {reason}; check that a majority of them is running \
         (`qblock cluster up` starts a local cluster)"
    )]
    ControllersUnavailable { reason: String },
    #[error(
        "the controllers are unavailable: {reason}; the command may still take effect if one of them \
         has received it, so check its result once a majority is running (`qblock cluster up` \
         starts a local cluster)"
    )]
    OutcomeUnknown { reason: String },
    #[error(
        "the change has taken effect, but no two members of a group have confirmed their copy, so \
         a loss of the controllers would undo it; start or reconnect the nodes, which then store it"
    )]
    ChangeNotStored {
        /// The result of the committed command.
        volume_id: Option<VolumeId>,
    },
    #[error(
        "the deletion has begun and refuses new opens, but no two members of a group have stored it; \
         start or reconnect the nodes, and it completes by itself"
    )]
    DeletionPending,
    #[error(
        "{}, because some groups have no reachable majority and a gateway that is cut off with them \
         could still use the volume's previous state; start or reconnect {node_names:?}, and run the \
         command again",
        describe_progress(*.is_committed, .revert_progress.as_ref())
    )]
    FenceFailed {
        node_names: Vec<String>,
        is_committed: bool,
        revert_progress: Option<RevertProgress>,
    },
    #[error("{progress}: {cause}")]
    RevertUnfinished { progress: RevertProgress, cause: Box<AdminError> },
    #[error(
        "{}; any other named node is confirmed, and `qblock status` lists those that still wait",
        .causes.join("; ")
    )]
    NodesNotConfirmed { causes: Vec<String> },
    #[error(
        "block_index={block_index} is out of range: the volume has {block_count} blocks of 64 KiB"
    )]
    BlockOutOfRange { block_index: BlockIndex, block_count: u64 },
    #[error(
        "cannot tell whether the block was written, or when: no majority of replica_set={replica_set:?} \
         replied and votes; start those nodes, and use an admin certificate"
    )]
    BlockUnknown { replica_set: Vec<String> },
    #[error(
        "cannot rebuild group_id={group_id}; start or remove each of its nodes that is down, and \
         run the command again"
    )]
    RebuildFailed { group_id: GroupId, source: Box<RebuildError> },
    #[error(
        "nothing was changed, because the nodes {node_names:?} do not reply and can hold the latest \
         copies; start them, or run `qblock node remove NODE --force` for each one that will not return"
    )]
    SourcesMissing { node_names: Vec<String> },
    #[error(
        "nothing was changed, because the gateways or clients {client_names:?} do not reply and can have \
         cached blocks of the affected snapshots; reconnect them, or stop them and pass --force"
    )]
    ClientsSilent { client_names: Vec<String> },
    #[error(
        "volume {name:?} has snapshots, in which no block can be discarded; delete them, or accept the \
         candidates without --zeros"
    )]
    ZerosNeedNoSnapshots { name: String },
    #[error(
        "volume {name:?} is multi-attach, so nothing keeps a guest from writing a block before it is \
         discarded; write zeros to the listed ranges from a guest, and accept the losses without --zeros"
    )]
    ZerosNeedOneWriter { name: String },
}

/// Administers a cluster. It needs a certificate with the admin or operator role, and a tokio `LocalSet`.
#[derive(Clone)]
pub struct Admin {
    cluster: Rc<Cluster>,
    retained_bytes: Rc<RefCell<RetainedBytesCache>>,
    trash_usage: Rc<RefCell<TrashUsageCache>>,
    own_caller: Option<Caller>,
    options: CommandOptions,
    mirror_condition: Option<MirrorCondition>,
}

impl Admin {
    pub fn new(cluster: Rc<Cluster>) -> Self {
        let own_caller = cluster.get_own_identity().map(|identity| identity.to_caller());
        Self {
            own_caller,
            options: CommandOptions::default(),
            mirror_condition: None,
            cluster,
            retained_bytes: Rc::default(),
            trash_usage: Rc::default(),
        }
    }

    pub fn cluster(&self) -> &Rc<Cluster> {
        &self.cluster
    }

    /// Runs `command` and merges the entries that it changed into the cached state.
    ///
    /// Returns the volume that the command created, or else the one that it named.
    pub async fn run_command(&self, command: AdminCommand) -> Result<Option<VolumeId>, AdminError> {
        self.run_command_in_pool(command, None).await
    }

    /// Like [`Self::run_command`]. A volume that `command` creates belongs to `pool`.
    pub async fn run_command_in_pool(
        &self,
        command: AdminCommand,
        pool: Option<String>,
    ) -> Result<Option<VolumeId>, AdminError> {
        Ok(self.run_request(command, pool).await?.volume_id)
    }

    /// Returns the reply that completed `command`.
    async fn run_request(
        &self,
        command: AdminCommand,
        pool: Option<String>,
    ) -> Result<AdminReply, AdminError> {
        self.check_announcements(&command).await?;
        let (request, mut progress) = (Administer { pool, ..Administer::new(0, command) }, None);
        match (self.complete_request(request, &mut progress).await, progress) {
            (
                Err(error @ (AdminError::FenceFailed { .. } | AdminError::OutcomeUnknown { .. })),
                _,
            ) => Err(error),
            (Err(cause), Some(progress)) => {
                Err(AdminError::RevertUnfinished { progress, cause: cause.into() })
            }
            (result, _) => result,
        }
    }

    /// Sends `request`, and stores the fences that it needs. `revert_progress` outlasts a failure.
    async fn complete_request(
        &self,
        mut request: Administer,
        revert_progress: &mut Option<RevertProgress>,
    ) -> Result<AdminReply, AdminError> {
        loop {
            request.request_id = self.cluster.generate_random();
            let reply = match self.send_request(&request).await {
                Err(AdminError::ControllersUnavailable { reason }) => {
                    return Err(AdminError::OutcomeUnknown { reason });
                }
                Err(AdminError::Refused(ControlError::DiscardRunning { holder_name })) => {
                    tracing::warn!(holder_name, "waiting for the end of a large discard");
                    sleep(DRAIN_RETRY_DELAY).await;
                    continue;
                }
                reply => reply?,
            };
            let fence = reply.get_fence();
            let AdminReply { volume_id, update, needs_fence, .. } = reply.clone();
            self.cluster.merge_state(update.clone());
            if !needs_fence && !changes_fence(&request.command) {
                if request.command.records_deletion_intent() {
                    self.wait_for_deletion(&request, volume_id, &update).await?;
                }
                if needs_push(&request.command, &update) {
                    self.push_change(&request.command, update, volume_id).await?;
                }
                return Ok(reply);
            }
            *revert_progress = (update.volumes.iter())
                .find(|volume| Some(volume.volume_id) == volume_id)
                .filter(|_| needs_fence && is_forced_revert(&request.command))
                .and_then(|volume| RevertProgress::from_volume(volume));
            request.stored_fence = fence;
            let store_fence =
                self.store_command_fence(update.clone(), volume_id, FenceScope::AllGroups);
            let node_names = store_fence.await.map_err(|error| match error {
                AdminError::ControllersUnavailable { reason } if !needs_fence => {
                    AdminError::OutcomeUnknown { reason }
                }
                error => error,
            })?;
            if !node_names.is_empty() {
                return Err(AdminError::FenceFailed {
                    node_names,
                    is_committed: !needs_fence,
                    revert_progress: revert_progress.clone(),
                });
            }
            if !needs_fence {
                if request.command.records_deletion_intent() {
                    // The revert is complete. This only frees the former head before the next command.
                    self.wait_for_deletion(&request, volume_id, &update).await.ok();
                }
                return Ok(reply);
            }
        }
    }

    /// Like [`Self::store_fence`], for the result of a command on `volume_id`.
    async fn store_command_fence(
        &self,
        update: StateUpdate,
        volume_id: Option<VolumeId>,
        scope: FenceScope,
    ) -> Result<Vec<String>, AdminError> {
        match scope {
            _ if self.cluster.may_call::<StoreFence>() => self.store_fence(update, scope).await,
            // The new writer's first write pushes the fence (W8).
            FenceScope::AvailableGroups if !self.uses_delegate() => Ok(Vec::new()),
            FenceScope::AllGroups => self.call_delegate(&DelegateFence { volume_id }).await,
            FenceScope::AvailableGroups => {
                self.call_delegate(&DelegateFenceOffer { volume_id }).await
            }
        }
    }

    /// Refuses a command that requires a closed volume if nodes know a client that has it open. A
    /// client withdraws its announcement only after its report, so the controllers must be asked later.
    /// An unlock instead ends the announcements of disconnected clients.
    async fn check_announcements(&self, command: &AdminCommand) -> Result<(), AdminError> {
        if let AdminCommand::Protection { volume_id, command } = command
            && command.needs_closed_head()
        {
            return self.check_no_announcement(*volume_id, OpenTarget::Head).await;
        }
        let AdminCommand::Volume { name, command } = command else { return Ok(()) };
        let target = match command {
            VolumeCommand::Delete { is_forced: false } => OpenTarget::Snapshot,
            VolumeCommand::Revert { is_forced: false, .. }
            | VolumeCommand::Rename { .. }
            | VolumeCommand::ForceRename { .. }
            | VolumeCommand::Unlock => OpenTarget::Head,
            _ => return Ok(()),
        };
        let request = FetchLatestState { known_revision: self.cluster.state().revision() };
        self.cluster.merge_signed_state(self.call_leader(&request).await?);
        // The leader refuses a command for any other volume.
        let is_target = |volume: &&Arc<VolumeEntry>| {
            self.can_access_volume(volume)
                && self
                    .options
                    .expected_target
                    .is_none_or(|it| it == TargetIdentity::new(volume, None))
        };
        let volume_id =
            self.cluster.state().find_volume(name).filter(is_target).map(|it| it.volume_id);
        let Some(volume_id) = volume_id else { return Ok(()) };
        if *command == VolumeCommand::Unlock {
            return self.check_node_announcements(volume_id, None).await.map(drop);
        }
        self.check_no_announcement(volume_id, target).await
    }

    async fn check_no_announcement(
        &self,
        volume_id: VolumeId,
        target: OpenTarget,
    ) -> Result<(), AdminError> {
        let client_names =
            Vec::from_iter(self.check_node_announcements(volume_id, Some(target)).await?);
        if client_names.is_empty() {
            return Ok(());
        }
        let name = self.cluster.state().get_volume(volume_id).map(|volume| volume.name.clone());
        Err(ControlError::VolumeOpen { name: name.unwrap_or_default(), client_names }.into())
    }

    pub async fn create_volume(
        &self,
        name: &str,
        size_bytes: u64,
        is_multi_attach: bool,
    ) -> Result<(), AdminError> {
        let name = name.into();
        let command =
            AdminCommand::CreateVolume { name, size_bytes, is_multi_attach, is_incomplete: false };
        self.run_command(command).await.map(drop)
    }

    pub async fn change_volume(
        &self,
        name: &str,
        command: VolumeCommand,
    ) -> Result<(), AdminError> {
        self.run_command(AdminCommand::Volume { name: name.into(), command }).await.map(drop)
    }

    pub async fn change_node(&self, name: &str, command: NodeCommand) -> Result<(), AdminError> {
        self.run_command(AdminCommand::Node { name: name.into(), command }).await.map(drop)
    }

    /// Returns the state after all completed commands or, without a leader, the nodes' copy of it.
    ///
    /// The borrow must end before the next `await`.
    pub async fn fetch_state(&self) -> Result<Ref<'_, ClusterState>, AdminError> {
        match self.fetch_leader_state().await {
            Ok(()) => {}
            Err(error @ AdminError::PermissionDenied(_)) => return Err(error),
            Err(error) if !self.fetch_state_without_leader().await => return Err(error),
            Err(error) => tracing::warn!("using the nodes' copy of the catalog, because {error}"),
        }
        Ok(self.cluster.state())
    }

    /// Merges the leader's state into the cached one, even if it has no cluster map.
    pub async fn merge_leader_state(&self) -> Result<(), AdminError> {
        let request = FetchLatestState { known_revision: self.cluster.state().revision() };
        self.cluster.merge_signed_state(self.query_leader(&request).await?);
        Ok(())
    }

    /// Like [`Self::merge_leader_state`]. Returns `false` if the leader has abandoned the cached state, as
    /// after a restore, which then never becomes current.
    pub async fn follow_leader_state(&self) -> Result<bool, AdminError> {
        let known_revision = self.cluster.state().revision();
        let update = self.query_leader(&FetchLatestState { known_revision }).await?;
        let StateUpdate { revision, history_id, .. } = update.decode();
        self.cluster.merge_signed_state(update);
        Ok(revision >= known_revision && !self.cluster.state().is_other_history(history_id))
    }

    async fn fetch_leader_state(&self) -> Result<(), AdminError> {
        self.merge_leader_state().await?;
        self.check_cluster_map()
    }

    fn check_cluster_map(&self) -> Result<(), AdminError> {
        // Controllers that have lost their disks cannot be told from those of a new cluster.
        if self.cluster.state().group_count() == 0 {
            let reason = "the controllers have no cluster map; `qblock status` shows why".into();
            return Err(ControlError::NotReady { reason }.into());
        }
        Ok(())
    }

    pub async fn fetch_volume(&self, name: &str) -> Result<Arc<VolumeEntry>, AdminError> {
        self.fetch_state().await?;
        self.find_cached_volume(name).await
    }

    /// Like [`Self::fetch_volume`], and also finds a volume in the trash by `NAME/trash-ID`.
    pub async fn fetch_volume_or_trashed(
        &self,
        name: &str,
    ) -> Result<Arc<VolumeEntry>, AdminError> {
        let volume = self.fetch_state().await?.find_volume(name).cloned();
        match volume.filter(|volume| volume.trash.is_some() && self.can_access_volume(volume)) {
            Some(volume) => Ok(volume),
            None => self.find_cached_volume(name).await,
        }
    }

    pub async fn fetch_pools(&self) -> Result<Vec<PoolStatus>, AdminError> {
        let mut pools = self.query_leader(&ListPools).await?;
        pools.retain(|pool| self.can_access_pool(Some(&pool.name)));
        Ok(pools)
    }

    /// Lists the running and recently stopped processes. A new leader learns them within seconds.
    pub async fn fetch_processes(&self) -> Result<Vec<ProcessStatus>, AdminError> {
        self.query_leader(&ListProcesses { includes_unreported: false }).await
    }

    /// Like [`Self::fetch_processes`], with the gateways that have yet to report to a new leader.
    pub async fn fetch_expected_processes(&self) -> Result<Vec<ProcessStatus>, AdminError> {
        self.query_leader(&ListProcesses { includes_unreported: true }).await
    }

    /// Lists the nodes of the cached state that have not been removed.
    fn list_node_ids(&self) -> Vec<NodeId> {
        let state = self.cluster.state();
        let nodes = state.iter_nodes().filter(|node| node.mode != NodeMode::Removed);
        nodes.map(|node| node.node_id).collect()
    }

    fn get_node_name(&self, node_id: NodeId) -> String {
        let name = self.cluster.state().get_node(node_id).map(|node| node.name.clone());
        name.unwrap_or_else(|| format!("node_id={node_id}"))
    }

    /// Returns whether a follower or a node supplied a state with placed groups.
    async fn fetch_state_without_leader(&self) -> bool {
        self.cluster.may_call::<FetchState>()
            && self.cluster.refresh_state_from_all().await.is_ok()
            && self.cluster.state().group_count() > 0
    }

    async fn query_leader<M, T>(&self, request: &M) -> Result<T, AdminError>
    where
        M: Method<Reply = ControlReply<T>>,
    {
        let call = self.call_leader(request);
        self.cluster.timeout_without_transfer(QUERY_TIMEOUT, call).await.unwrap_or_else(|| {
            let reason = format!("no leader replied within {QUERY_TIMEOUT:?}");
            Err(AdminError::ControllersUnavailable { reason })
        })
    }

    /// Fails without waiting for an election if no controller accepts a connection.
    async fn call_leader<M, T>(&self, request: &M) -> Result<T, AdminError>
    where
        M: Method<Reply = ControlReply<T>>,
    {
        let connections = self.cluster.connect_controllers();
        let reason = tokio::select! {
            biased;
            result = self.cluster.call_controller(request) => match result {
                Ok(reply) => return Ok(reply?),
                Err(ControllersUnavailable { refusal: Some(refusal), .. }) => {
                    return Err(AdminError::PermissionDenied(refusal));
                }
                Err(error) => error.to_string(),
            },
            error = wait_until_all_refuse(&connections) => error.to_string(),
        };
        Err(AdminError::ControllersUnavailable { reason })
    }
}

/// Returns whether the nodes must stop the clients that have not learned of `command`, or tell one
/// that opens the volume without the controllers (W5).
fn changes_fence(command: &AdminCommand) -> bool {
    matches!(
        command,
        AdminCommand::Volume {
            command: VolumeCommand::Revert { .. }
                | VolumeCommand::Detach { is_forced: true, .. }
                | VolumeCommand::Resize { .. },
            ..
        } | AdminCommand::Protection {
            command: ProtectionCommand::BeginReceive { revert_layer_id: Some(_), .. },
            ..
        }
    )
}

/// Returns whether `command`, with the result `update`, has made a change that no deletion intent covers.
fn needs_push(command: &AdminCommand, update: &StateUpdate) -> bool {
    match command {
        AdminCommand::Volume { command: VolumeCommand::Delete { .. }, .. } => {
            update.volumes.iter().any(|volume| volume.trash.is_some())
        }
        AdminCommand::Protection { command: ProtectionCommand::FinishReceive { .. }, .. } => true,
        _ => !command.records_deletion_intent(),
    }
}

fn is_forced_revert(command: &AdminCommand) -> bool {
    matches!(
        command,
        AdminCommand::Volume { command: VolumeCommand::Revert { is_forced: true, .. }, .. }
    )
}

/// Describes what a command has changed when its fence fails.
fn describe_progress(is_committed: bool, revert_progress: Option<&RevertProgress>) -> String {
    match (is_committed, revert_progress) {
        (true, _) => "the change is recorded but not yet safe".into(),
        (false, None) => "the command has not run".into(),
        (false, Some(progress)) => progress.to_string(),
    }
}

/// Returns one of the errors once none of `connections` could be established.
async fn wait_until_all_refuse(connections: &[Connection]) -> RpcError {
    let errors = join_all(connections.iter().map(Connection::wait_until_closed)).await;
    let is_refusal = |error: &RpcError| matches!(error, RpcError::ConnectFailed { .. });
    match errors.first() {
        Some(error) if errors.iter().all(is_refusal) => error.clone(),
        _ => pending().await,
    }
}
