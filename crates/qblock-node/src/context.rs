//! State that all tasks of a node share, and the order in which it becomes durable.
//!
//! A change of the cluster state or metadata takes effect in memory at once and is queued for the
//! journal. Every store mutation follows [`NodeContext::wait_for_log_space`], which logs the queue
//! first, so no crash keeps a mutation without the state that permitted it.

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::inspect::VolumeActivity;
use qblock_protocol::{AttachEpoch, StateUpdate, VolumeId};
use qblock_quorum::Cluster;
use qblock_store::{JournalError, LogSequence, Store, WriteError};
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::journal::{Change, Journal};
use crate::membership::{Membership, MetadataChange};
use crate::pacer::Pacer;
use crate::reclamation::Reclamation;
use crate::repair::Repair;
use crate::report::SpaceRefusal;
use crate::rows::Rows;
use crate::service::{CopyFetches, Retention, SessionRegistry};
use crate::ticket_lock::TicketLock;
use crate::{NodeConfig, NodeCounters};

/// Delay before a journal write that the store refused as busy is repeated.
const JOURNAL_RETRY_DELAY: Duration = Duration::from_millis(1);

pub(crate) struct NodeContext {
    pub config: NodeConfig,
    pub store: Store,
    pub cluster: Rc<Cluster>,
    pub journal: Journal,
    pub membership: Membership,
    pub pacer: Pacer,
    pub sessions: SessionRegistry,
    pub retention: Retention,
    pub rows: Rows,
    pub reclamation: Reclamation,
    pub copy_fetches: CopyFetches,
    pub repair: Repair,
    pub resolution_needed: Notify,
    pub floors_added: Notify,
    /// Clear only if no volume has an unclean mark, so an idle node need not search the catalog.
    pub may_have_unclean_volume: Cell<bool>,
    pub counters: RefCell<NodeCounters>,
    pub space_refusal: Cell<Option<SpaceRefusal>>,
    /// Sends the next heartbeat at once.
    pub report_changed: Notify,
    pub volume_activity: RefCell<FxHashMap<VolumeId, VolumeActivity>>,
    /// Held by the first of the client requests that wait for log space.
    log_queue: TicketLock,
    start_time: Instant,
}

impl NodeContext {
    pub fn new(
        config: NodeConfig,
        store: Store,
        cluster: Rc<Cluster>,
        journal: Journal,
    ) -> Rc<Self> {
        store.set_limits(cluster.state().settings());
        let node = Rc::new(Self {
            pacer: Pacer::new(&config),
            membership: Membership::new(config.membership.clone(), store.clone()),
            config,
            store,
            cluster,
            journal,
            retention: Retention::default(),
            rows: Rows::default(),
            sessions: SessionRegistry::default(),
            reclamation: Reclamation::default(),
            copy_fetches: CopyFetches::default(),
            repair: Repair::default(),
            resolution_needed: Notify::new(),
            floors_added: Notify::new(),
            may_have_unclean_volume: Cell::new(true),
            counters: RefCell::default(),
            space_refusal: Cell::default(),
            report_changed: Notify::new(),
            volume_activity: RefCell::default(),
            log_queue: TicketLock::default(),
            start_time: Instant::now(),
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
        if let Some(settings) = &update.settings {
            self.store.set_limits(&settings.value);
            self.reclamation.demotion_needed.notify_one();
        }
        if let Some(deleted) = &update.deleted_volumes {
            let mut activity = self.volume_activity.borrow_mut();
            activity.retain(|&volume_id, _| !deleted.value.contains(volume_id));
        }
        if update.deleted_volumes.is_some()
            || update.volumes.iter().any(|volume| self.needs_layer_sweep(volume))
        {
            self.reclamation.collection_needed.notify_one();
        }
        if update.volumes.iter().any(|volume| volume.unclean_epoch.is_some()) {
            self.may_have_unclean_volume.set(true);
            self.resolution_needed.notify_one();
        }
    }

    /// Schedules reclamation, resolution and repair for the entries that a join has installed.
    pub fn handle_group_joined(&self) {
        self.reclamation.demotion_needed.notify_one();
        self.reclamation.collection_needed.notify_one();
        self.resolution_needed.notify_one();
        self.repair.payload_needed.notify_one();
    }

    /// Applies `change` in memory and queues it for the journal.
    pub fn append_metadata(&self, change: MetadataChange) {
        self.journal.append(Change::Membership(change));
    }

    pub fn get_unclean_epoch(&self, volume_id: VolumeId) -> Option<AttachEpoch> {
        self.cluster.state().get_volume(volume_id)?.unclean_epoch
    }

    /// Logs the queued journal changes, then waits like `Store::wait_for_log_space`.
    ///
    /// Like the other waits here, it never returns after a failure that stops the node.
    pub async fn wait_for_log_space(&self, mutation_count: usize, data_bytes: usize) {
        loop {
            self.wait_until_journal_logged().await;
            suspend_on_error(self.store.wait_for_log_space(mutation_count, data_bytes).await).await;
            if self.journal.get_queued_bytes() == 0 {
                return;
            }
        }
    }

    /// Like [`Self::wait_for_log_space`], but callers continue in the order of their calls. A patch
    /// that overtook its base would be refused, and a mark that overtook its accept would be lost.
    pub async fn queue_for_log_space(&self, mutation_count: usize, data_bytes: usize) {
        let _guard = self.log_queue.lock().await;
        self.wait_for_log_space(mutation_count, data_bytes).await;
    }

    /// Waits until `sequence` and the present cluster state and metadata are durable.
    pub async fn wait_until_durable(&self, sequence: LogSequence) {
        self.wait_until_journal_logged().await;
        let sequence = sequence.max(self.journal.get_sequence());
        suspend_on_error(self.store.wait_until_durable(sequence).await).await;
    }

    /// Waits until the present cluster state and metadata are durable.
    pub async fn wait_until_metadata_durable(&self) {
        self.wait_until_durable(LogSequence::default()).await;
    }

    /// Waits until the present entries, cluster state and metadata are durable.
    pub async fn wait_until_all_durable(&self) {
        self.wait_until_durable(self.store.get_latest_sequence()).await;
    }

    /// Waits until the commit marks are durable too, which no other wait covers.
    pub async fn wait_until_marks_durable(&self) {
        suspend_on_error(self.store.flush().await).await;
    }

    /// Makes changes durable that no request waits for. Returns the error that stops the node.
    pub async fn run_journal_writer(&self) -> JournalError {
        loop {
            if let Err(error) = self.log_journal_changes().await {
                return error;
            }
            if let Err(failure) = self.store.wait_until_durable(self.journal.get_sequence()).await {
                return WriteError::from(failure).into();
            }
            self.journal.wait_for_change().await;
        }
    }

    async fn wait_until_journal_logged(&self) {
        if self.journal.get_queued_bytes() > 0 {
            // Boxed to keep the futures of the request handlers small.
            suspend_on_error(Box::pin(self.log_journal_changes()).await).await;
        }
    }

    async fn log_journal_changes(&self) -> Result<(), JournalError> {
        while let queued_bytes @ 1.. = self.journal.get_queued_bytes() {
            self.store.wait_for_log_space(1, queued_bytes).await.map_err(WriteError::from)?;
            let result = self.journal.write_queue(&self.store, &self.cluster.state());
            match result {
                Err(JournalError::Write(WriteError::Busy { .. })) => {
                    sleep(JOURNAL_RETRY_DELAY).await;
                }
                result => result?,
            }
        }
        Ok(())
    }

    /// Returns 75% to 125% of `interval`, so that nodes that started together drift apart.
    pub fn add_jitter(&self, interval: Duration) -> Duration {
        interval.mul_f64(0.75 + (self.cluster.generate_random() % 1024) as f64 / 2048.0)
    }

    /// Shortens `delay` so that it ends together with a heartbeat interval. The periodic tasks then
    /// share one wake-up, which costs an idle node more CPU time than their work.
    pub fn align_delay(&self, delay: Duration) -> Duration {
        let period = self.config.membership.heartbeat_interval;
        let excess_nanos = (self.start_time.elapsed() + delay).as_nanos() % period.as_nanos();
        if delay < period { delay } else { delay - Duration::from_nanos(excess_nanos as u64) }
    }

    /// Waits for about `interval`.
    pub async fn wait_for_interval(&self, interval: Duration) {
        sleep(self.align_delay(self.add_jitter(interval))).await;
    }

    /// Waits for `event`, or for about `interval`.
    pub async fn wait_for_event(&self, event: &Notify, interval: Duration) {
        timeout(self.align_delay(self.add_jitter(interval)), event.notified()).await.ok();
    }
}

/// `Node::run` reports the error. Nothing becomes durable after it, so no reply may follow.
async fn suspend_on_error<E>(result: Result<(), E>) {
    if result.is_err() {
        pending().await
    }
}
