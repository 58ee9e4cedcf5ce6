//! Makes the positions of a write with two votes durable before its acknowledgement (R9).
//!
//! If all processes stop directly after such a write, only its writer has seen both positions. It
//! stores them in its own table and in those of a majority of the controllers, so that either can
//! detect a later rollback of a voter. A destination that fails or stalls does not stop writes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::ready;
use std::mem;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qblock_protocol::message::session::{StoreWitnesses, Witness};
use qblock_protocol::timeouts::MAX_RETRY_DELAY;
use qblock_protocol::{HistoryId, NodeId};
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use crate::Cluster;
use crate::witness_table::SYNC_TIMEOUT;

const SLOW_BATCH_DURATION: Duration = Duration::from_millis(100);
/// Total duration of the table's consecutive slow batches after which the controllers suffice.
const MAX_SLOW_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
enum Destination {
    Table,
    Controllers,
}

/// One queue for each [`Destination`].
#[derive(Default)]
pub(crate) struct WitnessQueues([RefCell<WitnessQueue>; 2]);

/// The witnesses that wait for a destination, which has one batch in flight.
#[derive(Default)]
struct WitnessQueue {
    history_id: Option<HistoryId>,
    witnesses: BTreeMap<NodeId, Witness>,
    senders: Vec<oneshot::Sender<()>>,
    /// `None` while no task serves the queue.
    batch_start_time: Option<Instant>,
    /// Total duration of the latest batches, back to the last fast one or idle `MAX_SLOW_DURATION`.
    slow_duration: Duration,
    /// When the latest task ended.
    idle_start_time: Option<Instant>,
    /// Whether the latest batch has failed. No write waits until a retry succeeds.
    has_failed: bool,
}

impl WitnessQueues {
    fn get_queue(&self, destination: Destination) -> &RefCell<WitnessQueue> {
        &self.0[destination as usize]
    }
}

impl WitnessQueue {
    fn get_remaining_wait(&self) -> Duration {
        let elapsed = self.batch_start_time.map_or(Duration::ZERO, |time| time.elapsed());
        MAX_SLOW_DURATION.saturating_sub(self.slow_duration + elapsed)
    }
}

impl Cluster {
    /// Returns when the latest witnesses of `node_ids` are durable in each destination that works.
    /// The controllers, which all writers share, get them only after `controller_delay`.
    pub async fn persist_witnesses(
        self: &Rc<Self>,
        node_ids: &[NodeId],
        controller_delay: Duration,
    ) {
        let history_id = self.state().history_id();
        let witnesses = self.list_witnesses(node_ids);
        let table = self.queue_witnesses(Destination::Table, history_id, &witnesses);
        if !controller_delay.is_zero() {
            sleep(controller_delay).await;
        }
        let controllers = self.queue_witnesses(Destination::Controllers, history_id, &witnesses);
        // Only the controllers witness the write once this process is down, so they are always awaited.
        if controllers.await.is_ok() {
            let queue = self.witness_queues.get_queue(Destination::Table);
            let duration = queue.borrow().get_remaining_wait();
            timeout(duration, table).await.ok();
        } else {
            table.await.ok();
        }
    }

    /// Call it if a write gets its third vote during [`Self::persist_witnesses`].
    pub fn mark_witnesses_redundant(&self, node_ids: &[NodeId]) {
        let queue = self.witness_queues.get_queue(Destination::Controllers).borrow();
        if let Some((table, history_id)) = self.witness_table.get().zip(self.state().history_id())
            && queue.witnesses.is_empty()
        {
            table.mark_redundant(history_id, &self.list_witnesses(node_ids));
        }
    }

    fn list_witnesses(&self, node_ids: &[NodeId]) -> Vec<Witness> {
        node_ids.iter().filter_map(|&node_id| self.get_witness(node_id)).collect()
    }

    /// The receiver fails if `witnesses` have not become durable.
    fn queue_witnesses(
        self: &Rc<Self>,
        destination: Destination,
        history_id: Option<HistoryId>,
        witnesses: &[Witness],
    ) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let is_missing =
            matches!(destination, Destination::Table) && self.witness_table.get().is_none();
        if is_missing || history_id.is_none() {
            return receiver;
        }
        let queue = &mut *self.witness_queues.get_queue(destination).borrow_mut();
        if mem::replace(&mut queue.history_id, history_id) != history_id {
            queue.witnesses.clear();
        }
        for &witness in witnesses {
            let queued = queue.witnesses.entry(witness.member.node_id).or_insert(witness);
            *queued = std::cmp::max_by_key(*queued, witness, |it| (it.member, it.position));
        }
        if !queue.has_failed {
            queue.senders.push(sender);
        }
        if queue.batch_start_time.is_none() {
            if queue.idle_start_time.is_some_and(|time| time.elapsed() >= MAX_SLOW_DURATION) {
                queue.slow_duration = Duration::ZERO;
            }
            queue.batch_start_time = Some(Instant::now());
            spawn_local(serve_queue(Rc::downgrade(self), destination));
        }
        receiver
    }

    /// Returns whether the witnesses that were queued at the call are durable.
    async fn store_queued_witnesses(&self, destination: Destination) -> bool {
        let (queue, start_time) = (self.witness_queues.get_queue(destination), Instant::now());
        let (request, senders) = {
            let queue = &mut *queue.borrow_mut();
            queue.batch_start_time = Some(start_time);
            let history_id = queue.history_id.expect("queue_witnesses has set history_id");
            let witnesses = queue.witnesses.values().copied().collect();
            (StoreWitnesses { witnesses, history_id }, mem::take(&mut queue.senders))
        };
        let is_stored = match (destination, self.witness_table.get()) {
            (Destination::Table, table) => {
                let table = table.expect("queue_witnesses has checked witness_table");
                table.store_witnesses(request.history_id, &request.witnesses).await
            }
            (Destination::Controllers, table) => {
                let is_stored = self.store_on_controllers(&request).await;
                if let Some(table) = table.filter(|_| is_stored) {
                    table.mark_redundant(request.history_id, &request.witnesses);
                }
                is_stored
            }
        };
        let (queue, duration) = (&mut *queue.borrow_mut(), start_time.elapsed());
        queue.has_failed = !is_stored;
        if duration >= SLOW_BATCH_DURATION {
            queue.slow_duration += duration;
        } else if is_stored {
            queue.slow_duration = Duration::ZERO;
        }
        if is_stored {
            for witness in &request.witnesses {
                if queue.witnesses.get(&witness.member.node_id) == Some(witness) {
                    queue.witnesses.remove(&witness.member.node_id);
                }
            }
            senders.into_iter().for_each(|sender| _ = sender.send(()));
        } else {
            queue.senders.clear();
        }
        is_stored
    }

    /// Returns whether a majority of the controllers has stored the witnesses.
    async fn store_on_controllers(&self, request: &StoreWitnesses) -> bool {
        let controllers = self.connect_controllers();
        let majority_count = controllers.len() / 2 + 1;
        let calls = FuturesUnordered::from_iter(controllers.iter().map(|it| it.call(request)));
        let confirmations = calls.filter(|reply| ready(matches!(reply, Ok(true))));
        timeout(SYNC_TIMEOUT, confirmations.take(majority_count).count()).await
            == Ok(majority_count)
    }
}

async fn serve_queue(cluster: Weak<Cluster>, destination: Destination) -> Option<()> {
    loop {
        if !cluster.upgrade()?.store_queued_witnesses(destination).await {
            sleep(MAX_RETRY_DELAY).await;
        }
        let cluster = cluster.upgrade()?;
        let mut queue = cluster.witness_queues.get_queue(destination).borrow_mut();
        if queue.witnesses.is_empty() {
            // These writes have queued only witnesses that the last batch contained.
            queue.senders.drain(..).for_each(|sender| _ = sender.send(()));
            (queue.batch_start_time, queue.idle_start_time) = (None, Some(Instant::now()));
            return Some(());
        }
    }
}
