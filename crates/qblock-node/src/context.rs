//! The node's subsystems, which [`Replica`] does not include.

use std::cell::RefCell;
use std::ops::Deref;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use qblock_protocol::message::block::{Vote, VoteError, VoteHeader};
use qblock_protocol::message::repair::{Entry, GroupHeader};
use qblock_protocol::{
    AttachEpoch, Ballot, BlockKey, BlockState, GroupEntry, GroupId, NodeId, PageMask, Pages,
    REPLICA_COUNT, StateUpdate, Version, VolumeEntry, VolumeId,
};
use qblock_quorum::Cluster;
use qblock_rpc::WindowGrantor;
use qblock_store::{LogSequence, ReadError, Scope, Store, WriteError};
use smallvec::SmallVec;
use tokio::sync::Notify;

use crate::NodeConfig;
use crate::changes::Changes;
use crate::journal::Journal;
use crate::map_observer::MapObserver;
use crate::missing_copies::MissingCopies;
use crate::pending_limits::PendingLimits;
use crate::planner::Planning;
use crate::purge::Purger;
use crate::repair::{HintSender, PayloadRepairer};
use crate::repair_debt::DebtLimiter;
use crate::replica::Replica;
use crate::rows::Rows;
use crate::service::WriteAdmission;

pub(crate) struct NodeContext {
    pub replica: Rc<Replica>,
    pub grantor: Rc<RefCell<WindowGrantor>>,
    pub debt: RefCell<DebtLimiter>,
    pub admission: WriteAdmission,
    pub pending_limits: PendingLimits,
    pub rows: Rc<Rows>,
    pub missing_copies: Rc<MissingCopies>,
    pub purger: Rc<Purger>,
    pub changes: Rc<Changes>,
    pub planning: Rc<Planning>,
    pub map_observer: Rc<MapObserver>,
    pub hints: Rc<HintSender>,
    pub repairer: Rc<PayloadRepairer>,
}

impl Deref for NodeContext {
    type Target = Replica;

    fn deref(&self) -> &Replica {
        &self.replica
    }
}

impl NodeContext {
    pub fn new(
        config: NodeConfig,
        store: Store,
        cluster: Rc<Cluster>,
        journal: Journal,
    ) -> Rc<Self> {
        store.set_limits(cluster.state().settings());
        let replica = Rc::new(Replica::new(config, store, cluster, journal));
        let (rows, missing_copies) =
            (Rows::new(replica.clone()), MissingCopies::new(replica.clone()));
        let grantor = Rc::<RefCell<WindowGrantor>>::default();
        let purger = Purger::new(replica.clone(), rows.clone());
        let changes = Changes::new(replica.clone(), rows.clone(), missing_copies.clone());
        let planning = Planning::new(replica.clone(), rows.clone(), purger.clone());
        let node = Rc::new(Self {
            map_observer: Rc::new(MapObserver {
                replica: replica.clone(),
                rows: rows.clone(),
                changes: changes.clone(),
                planning: planning.clone(),
            }),
            pending_limits: PendingLimits::new(replica.clone()),
            rows,
            missing_copies,
            purger,
            changes,
            planning,
            debt: RefCell::default(),
            admission: WriteAdmission::new(replica.clone()),
            hints: HintSender::new(replica.clone()),
            repairer: PayloadRepairer::new(replica.clone(), grantor.clone()),
            grantor,
            replica,
        });
        let observer = Rc::downgrade(&node);
        node.cluster.add_state_observer(move |update| {
            if let Some(node) = observer.upgrade() {
                node.handle_state_update(update);
            }
        });
        node
    }

    fn handle_state_update(&self, update: &StateUpdate) {
        self.journal.append_state(update);
        self.pending_limits.handle_state_update(update);
        if !update.groups.is_empty() {
            // Leaving a group ends the refunds of the rows that were spent until then.
            self.admission.spend_held_rows(Duration::ZERO);
        }
        if let Some(settings) = &update.settings {
            self.store.set_limits(&settings.value);
            self.events.demotion_needed.notify_one();
        }
        if let Some(deleted) = &update.deleted_volumes {
            self.activity.retain_volumes(|volume_id| !deleted.value.contains(volume_id));
        }
        if update.deleted_volumes.is_some()
            || update.volumes.iter().any(|volume| self.entries.needs_layer_sweep(volume))
        {
            self.events.collection_needed.notify_one();
        }
        if update.volumes.iter().any(|volume| volume.unclean_epoch.is_some()) {
            self.events.are_volumes_clean.set(false);
            self.events.resolution_needed.notify_one();
        }
    }

    /// Starts demotion, or a review of the granted rows, if it is due. Call it after storing a copy.
    pub fn check_high_water(&self) {
        let usage = self.store.get_usage();
        self.rows.check_grant_drift(&usage);
        self.missing_copies.check_growth(usage.required_slots);
        self.entries.check_high_water();
    }
}

/// Forwards to the parts of [`Replica`], for the callers that do not yet name the part.
#[allow(dead_code)]
impl NodeContext {
    pub fn queue_hint(&self, partner_id: NodeId, key: BlockKey) {
        self.hints.queue_hint(partner_id, key);
    }

    pub fn queue_payload_repair(&self, key: BlockKey) {
        self.events.report_incomplete_key(key);
    }

    pub fn wait_for_log_space(
        &self,
        mutation_count: usize,
        data_bytes: usize,
    ) -> impl Future<Output = ()> {
        self.log.wait_for_space(mutation_count, data_bytes)
    }

    pub fn queue_for_log_space(
        &self,
        mutation_count: usize,
        data_bytes: usize,
    ) -> impl Future<Output = ()> {
        self.log.queue_for_space(mutation_count, data_bytes)
    }

    pub fn wait_until_durable(&self, sequence: LogSequence) -> impl Future<Output = ()> {
        self.log.wait_until_durable(sequence)
    }

    pub fn wait_until_metadata_durable(&self) -> impl Future<Output = ()> {
        self.log.wait_until_metadata_durable()
    }

    pub fn wait_until_all_durable(&self) -> impl Future<Output = ()> {
        self.log.wait_until_all_durable()
    }

    pub fn wait_until_marks_durable(&self) -> impl Future<Output = ()> {
        self.log.wait_until_marks_durable()
    }

    pub fn add_jitter(&self, interval: Duration) -> Duration {
        self.scheduler.add_jitter(interval)
    }

    pub fn align_delay(&self, delay: Duration) -> Duration {
        self.scheduler.align_delay(delay)
    }

    pub fn wait_for_interval(&self, interval: Duration) -> impl Future<Output = ()> {
        self.scheduler.wait_for_interval(interval)
    }

    pub fn wait_for_event(&self, event: &Notify, interval: Duration) -> impl Future<Output = ()> {
        self.scheduler.wait_for_event(event, interval)
    }

    pub fn compute_group_id(&self, key: BlockKey) -> GroupId {
        self.voter.compute_group_id(key)
    }

    pub fn get_voting_group(&self, group_id: GroupId) -> Option<GroupEntry> {
        self.voter.get_voting_group(group_id)
    }

    pub fn list_voting_partners(&self, group: &GroupEntry) -> SmallVec<[NodeId; REPLICA_COUNT]> {
        self.voter.list_voting_partners(group)
    }

    pub fn is_voting_in(&self, header: GroupHeader) -> bool {
        self.voter.is_voting_in(header)
    }

    pub fn check_group(&self, header: GroupHeader) -> Result<(), VoteError> {
        self.voter.check_group(header)
    }

    pub fn check_fence(
        &self,
        volume_id: VolumeId,
        attach_epoch: AttachEpoch,
    ) -> Result<Arc<VolumeEntry>, VoteError> {
        self.voter.check_fence(volume_id, attach_epoch)
    }

    pub fn check_header(&self, header: VoteHeader) -> Result<Arc<VolumeEntry>, VoteError> {
        self.voter.check_header(header)
    }

    pub fn create_sender_behind(
        &self,
        group_id: Option<GroupId>,
        volume_id: Option<VolumeId>,
    ) -> VoteError {
        self.voter.create_sender_behind(group_id, volume_id)
    }

    pub fn cast_vote<T>(&self, sequence: LogSequence, value: T) -> impl Future<Output = Vote<T>> {
        self.voter.cast_vote(sequence, value)
    }

    pub fn get_block_state(&self, key: BlockKey) -> BlockState {
        self.entries.get_block_state(key)
    }

    pub fn lacks_entry(&self, key: BlockKey) -> bool {
        self.entries.lacks_entry(key)
    }

    pub fn create_entry(&self, key: BlockKey, state: BlockState) -> Entry {
        self.entries.create_entry(key, state)
    }

    pub fn visit_entries(
        &self,
        scope: &Scope,
        visit: impl FnMut(BlockKey, BlockState),
    ) -> impl Future<Output = ()> {
        self.entries.visit_entries(scope, visit)
    }

    pub fn apply_commit_mark(&self, key: BlockKey, ballot: Ballot) -> bool {
        self.entries.apply_commit_mark(key, ballot)
    }

    pub fn apply_partner_entry(&self, entry: &Entry) -> Result<(), WriteError> {
        self.entries.apply_partner_entry(entry)
    }

    pub fn repair_entry(&self, entry: &Entry) {
        self.entries.repair_entry(entry)
    }

    pub fn read_pages(
        &self,
        key: BlockKey,
        version: Version,
        selection: PageMask,
    ) -> impl Future<Output = Result<Pages, ReadError>> {
        self.entries.read_pages(key, version, selection)
    }

    pub fn read_block_uncached(
        &self,
        key: BlockKey,
        version: Version,
    ) -> impl Future<Output = Result<Pages, ReadError>> {
        self.entries.read_block_uncached(key, version)
    }

    pub fn is_reachable(&self, key: BlockKey) -> bool {
        self.entries.is_reachable(key)
    }

    pub fn is_reachable_in(&self, volume: &VolumeEntry, key: BlockKey) -> bool {
        self.entries.is_reachable_in(volume, key)
    }

    pub fn drop_hidden_layers(&self, key: BlockKey) {
        self.entries.drop_hidden_layers(key)
    }

    pub fn record_read(&self, volume_id: VolumeId, read_bytes: usize) {
        self.activity.record_read(volume_id, read_bytes)
    }

    pub fn record_transfer(&self, pages: &Pages) {
        self.activity.record_transfer(pages)
    }

    pub fn record_write(&self, volume_id: VolumeId, written_bytes: usize) {
        self.activity.record_write(volume_id, written_bytes)
    }
}
