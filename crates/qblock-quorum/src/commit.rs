//! Batching of commit marks.
//!
//! A node's marks precede the next vote request to it and share that request's packet, so they wake
//! neither process. In a large cluster that request can take hundreds of milliseconds to come. The
//! marks wait the longer, the less space they free on the node. See `journal/request-path.md`.
//!
//! Marks that no request is likely to follow are sent directly after the write's last reply, and share
//! the packet of its TCP ACK. See `journal/packets-per-request.md`.
//!
//! The positions of the other members' votes are sent in the same packet (R9).

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::message::block::{Commit, CommitMark};
use qblock_protocol::message::position::{AcceptId, ForwardPositions};
use qblock_protocol::message::session::Witness;
use qblock_protocol::timeouts::{
    PENDING_TIMEOUT, POSITION_FORWARDING_TIMEOUT, SILENT_MEMBER_TIMEOUT, is_ascending,
};
use qblock_protocol::{NodeId, REPLICA_COUNT, guard};
use rustc_hash::FxHashMap;
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{Instant, sleep_until};

use crate::position_queue::is_same_boot;
use crate::{Cluster, NodeConnection};

/// Longest time for which a commit mark waits for a request to its node.
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(450);
/// Marks for this much payload wait for [`MAX_COMMIT_DELAY`], and those for more proportionally less.
const MAX_DELAYED_BYTES: u32 = 32 << 10;
/// The size of a mark that waits no longer than the configured `commit_delay`.
const URGENT_MARK_BYTES: usize = usize::MAX;

// Forwarded positions arrive before the node requests them.
const _: () = assert!(is_ascending(&[MAX_COMMIT_DELAY, POSITION_FORWARDING_TIMEOUT]));
// A mark arrives before the node resolves the record, also after a late third copy.
const _: () = assert!(is_ascending(&[
    SILENT_MEMBER_TIMEOUT.saturating_add(MAX_COMMIT_DELAY),
    PENDING_TIMEOUT
]));

#[derive(Default)]
pub(crate) struct CommitQueue {
    batches: FxHashMap<NodeId, Batch>,
    /// The time, no later than any batch's deadline, at which a task sends the batches that are due.
    timer: Option<(Instant, AbortHandle)>,
}

struct Batch {
    commit: Commit,
    forwarding: ForwardPositions,
    payload_bytes: u32,
    start_time: Instant,
}

impl Batch {
    fn new(start_time: Instant) -> Self {
        let (commit, forwarding) = Default::default();
        Self { commit, forwarding, payload_bytes: 0, start_time }
    }

    fn add_position(&mut self, witness: Witness) {
        let positions = &mut self.forwarding.positions;
        match positions.iter_mut().find(|queued| is_same_boot(**queued, witness)) {
            Some(queued) => queued.position = queued.position.max(witness.position),
            None => positions.push(witness),
        }
    }

    fn send_messages(&self, connection: &NodeConnection) {
        let (rpc, mut result) = (connection.rpc(), Ok(()));
        if !self.commit.marks.is_empty() {
            result = rpc.notify(&self.commit);
        }
        if !self.forwarding.accept_ids.is_empty() {
            result = result.and(rpc.notify(&self.forwarding));
        }
        if let Err(error) = result {
            tracing::debug!(node_id = %connection.node_id(), %error, "commit marks not sent");
        }
    }

    fn get_deadline(&self, min_delay: Duration) -> Instant {
        let delay =
            MAX_COMMIT_DELAY * MAX_DELAYED_BYTES / self.payload_bytes.max(MAX_DELAYED_BYTES);
        self.start_time + delay.max(min_delay)
    }
}

impl Cluster {
    /// Sends `mark` to `node_id` within `commit_delay`. Delivery is not
    /// confirmed, because nodes resolve records that stay pending.
    pub fn queue_commit_mark(self: &Rc<Self>, node_id: NodeId, mark: CommitMark) {
        self.queue_write_mark(node_id, mark, URGENT_MARK_BYTES);
    }

    /// Like [`Self::queue_commit_mark`], but the mark of a write with few `payload_bytes` waits longer.
    pub fn queue_write_mark(
        self: &Rc<Self>,
        node_id: NodeId,
        mark: CommitMark,
        payload_bytes: usize,
    ) {
        let (queue, now) = (&mut *self.commits.borrow_mut(), Instant::now());
        let batch = queue.batches.entry(node_id).or_insert_with(|| Batch::new(now));
        batch.commit.marks.push(mark);
        // Such a mark starts a repair.
        let payload_bytes =
            if mark.missed_by.is_some() { URGENT_MARK_BYTES } else { payload_bytes };
        batch.payload_bytes =
            batch.payload_bytes.saturating_add(payload_bytes.try_into().unwrap_or(u32::MAX));
        let deadline = batch.get_deadline(self.config.commit_delay);
        self.start_commit_timer(queue, deadline);
    }

    /// Returns whether the writers of this cluster call [`Self::forward_positions`].
    pub fn is_forwarding_positions(&self) -> bool {
        self.state().count_nodes() >= self.config.min_forwarding_node_count
    }

    /// Sends each of `voters` the positions of the others with its marks. They must cover all votes on
    /// the accepts of `accept_id`, of which none was sent before `start_time`.
    pub fn forward_positions(
        self: &Rc<Self>,
        accept_id: AcceptId,
        voters: [Witness; REPLICA_COUNT],
        start_time: Instant,
    ) {
        // A member may have exchanged positions before the last vote, so the last voter must do so too.
        if start_time.elapsed() >= MAX_COMMIT_DELAY {
            return;
        }
        let (queue, history_id) = (&mut *self.commits.borrow_mut(), self.state().history_id());
        for Witness { member, .. } in voters {
            let batch =
                queue.batches.entry(member.node_id).or_insert_with(|| Batch::new(start_time));
            batch.start_time = batch.start_time.min(start_time);
            batch.forwarding.history_id = history_id;
            batch.forwarding.accept_ids.push(accept_id);
            let others = voters.into_iter().filter(|other| other.member != member);
            others.for_each(|other| batch.add_position(other));
            let deadline = batch.get_deadline(self.config.commit_delay);
            self.start_commit_timer(queue, deadline);
        }
    }

    /// Sends all queued marks now.
    pub fn send_commit_marks(self: &Rc<Self>) {
        for (connection, batch) in self.take_batches(|_| true) {
            batch.send_messages(&connection);
        }
    }

    /// Sends the queued marks of one node now, unless a request is likely to follow before their
    /// deadline. Call it directly after a reply on `connection`.
    pub fn send_marks_without_request(&self, connection: &NodeConnection) {
        let deadline = (self.commits.borrow().batches.get(&connection.node_id()))
            .map(|batch| batch.get_deadline(self.config.commit_delay));
        let interval = connection.request_interval().get();
        if deadline.is_some_and(|time| !interval.is_request_likely_within(time - Instant::now()))
            && guard!("marks.sent-without-request")
        {
            self.send_batch(connection);
            let queue = &mut *self.commits.borrow_mut();
            if let Some((_, task)) = queue.timer.take_if(|_| queue.batches.is_empty()) {
                task.abort();
            }
        }
    }

    /// Sends the queued marks of one node now. Call it before each vote request on `connection`.
    pub(crate) fn send_node_marks(&self, connection: &NodeConnection) {
        connection.request_interval().update(|interval| interval.add_request(Instant::now()));
        self.send_batch(connection);
    }

    fn send_batch(&self, connection: &NodeConnection) {
        if connection.is_ready()
            && let Some(batch) = self.commits.borrow_mut().batches.remove(&connection.node_id())
        {
            batch.send_messages(connection);
        }
    }

    /// Sends the queued marks and waits for the replies, for use before a process exits.
    pub async fn flush_commit_marks(self: &Rc<Self>) {
        let batches = self.take_batches(|_| true);
        let commits = batches.iter().filter(|(_, batch)| !batch.commit.marks.is_empty());
        let timeout = self.config.call_timeout;
        join_all(commits.map(|(connection, batch)| connection.call(&batch.commit, timeout))).await;
    }

    fn start_commit_timer(self: &Rc<Self>, queue: &mut CommitQueue, deadline: Instant) {
        if queue.timer.as_ref().is_some_and(|&(time, _)| time <= deadline) {
            return;
        }
        let cluster = Rc::clone(self);
        let task = spawn_local(async move {
            sleep_until(deadline).await;
            cluster.send_due_marks();
        });
        if let Some((_, later_task)) = queue.timer.replace((deadline, task.abort_handle())) {
            later_task.abort();
        }
    }

    /// Also handles the batches that are due soon, which limits the timer's rate.
    fn send_due_marks(self: &Rc<Self>) {
        let min_delay = self.config.commit_delay;
        let end_time = Instant::now() + min_delay / 2;
        let is_due = |batch: &Batch| batch.get_deadline(min_delay) <= end_time;
        for (connection, batch) in self.take_batches(is_due) {
            batch.send_messages(&connection);
        }
        let queue = &mut *self.commits.borrow_mut();
        queue.timer = None;
        let deadlines = queue.batches.values().map(|batch| batch.get_deadline(min_delay));
        if let Some(deadline) = deadlines.min() {
            self.start_commit_timer(queue, deadline);
        }
    }

    fn take_batches(
        self: &Rc<Self>,
        is_due: impl Fn(&Batch) -> bool,
    ) -> Vec<(NodeConnection, Batch)> {
        let batches: Vec<_> =
            self.commits.borrow_mut().batches.extract_if(|_, batch| is_due(batch)).collect();
        let connect = |(node_id, batch)| Some((self.connect_node(node_id).ok()?, batch));
        batches.into_iter().filter_map(connect).collect()
    }
}
