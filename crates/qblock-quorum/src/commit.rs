//! Batching of commit marks.
//!
//! A node's marks precede the next vote request to it and share that request's packet, so they wake
//! neither process. In a large cluster that request can take hundreds of milliseconds to come. The
//! marks wait the longer, the less space they free on the node. See `journal/request-path.md`.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::NodeId;
use qblock_protocol::message::block::{Commit, CommitMark};
use qblock_protocol::timeouts::{PENDING_TIMEOUT, SILENT_MEMBER_TIMEOUT, is_ascending};
use rustc_hash::FxHashMap;
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{Instant, sleep_until};

use crate::{Cluster, NodeConnection};

/// Longest time for which a commit mark waits for a request to its node.
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(500);
/// Marks for this much payload wait for [`MAX_COMMIT_DELAY`], and those for more proportionally less.
const MAX_DELAYED_BYTES: u32 = 32 << 10;
/// The size of a mark that waits no longer than the configured `commit_delay`.
const URGENT_MARK_BYTES: usize = usize::MAX;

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
    marks: Vec<CommitMark>,
    payload_bytes: u32,
    start_time: Instant,
}

impl Batch {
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
        let batch = queue.batches.entry(node_id).or_insert_with(|| Batch {
            marks: Vec::new(),
            payload_bytes: 0,
            start_time: now,
        });
        batch.marks.push(mark);
        // Such a mark starts a repair.
        let payload_bytes =
            if mark.missed_by.is_some() { URGENT_MARK_BYTES } else { payload_bytes };
        batch.payload_bytes =
            batch.payload_bytes.saturating_add(payload_bytes.try_into().unwrap_or(u32::MAX));
        let deadline = batch.get_deadline(self.config.commit_delay);
        self.start_commit_timer(queue, deadline);
    }

    /// Sends all queued marks now.
    pub fn send_commit_marks(self: &Rc<Self>) {
        for (connection, commit) in self.take_commits(|_| true) {
            send_commit(&connection, &commit);
        }
    }

    /// Sends the queued marks of one node now.
    pub(crate) fn send_node_marks(&self, connection: &NodeConnection) {
        if connection.is_ready()
            && let Some(batch) = self.commits.borrow_mut().batches.remove(&connection.node_id())
        {
            send_commit(connection, &Commit { marks: batch.marks });
        }
    }

    /// Sends the queued marks and waits for the replies, for use before a process exits.
    pub async fn flush_commit_marks(self: &Rc<Self>) {
        let commits = self.take_commits(|_| true);
        join_all(
            commits
                .iter()
                .map(|(connection, commit)| connection.call(commit, self.config.call_timeout)),
        )
        .await;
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
        for (connection, commit) in self.take_commits(is_due) {
            send_commit(&connection, &commit);
        }
        let queue = &mut *self.commits.borrow_mut();
        queue.timer = None;
        let deadlines = queue.batches.values().map(|batch| batch.get_deadline(min_delay));
        if let Some(deadline) = deadlines.min() {
            self.start_commit_timer(queue, deadline);
        }
    }

    fn take_commits(
        self: &Rc<Self>,
        is_due: impl Fn(&Batch) -> bool,
    ) -> Vec<(NodeConnection, Commit)> {
        let batches: Vec<_> =
            self.commits.borrow_mut().batches.extract_if(|_, batch| is_due(batch)).collect();
        let commits = batches.into_iter().filter_map(|(node_id, batch)| {
            Some((self.connect_node(node_id).ok()?, Commit { marks: batch.marks }))
        });
        commits.collect()
    }
}

fn send_commit(connection: &NodeConnection, commit: &Commit) {
    if let Err(error) = connection.rpc().notify(commit) {
        tracing::debug!(node_id = %connection.node_id(), %error, "commit marks not sent");
    }
}
