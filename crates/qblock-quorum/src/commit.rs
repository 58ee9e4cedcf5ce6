//! Batching of commit marks, with the witnesses that they relay between members.
//!
//! A node's marks precede the next vote request to it and share that request's system call, so
//! they wake neither process. A timer sends the marks of nodes that get no request.

use std::collections::BTreeMap;
use std::mem;
use std::rc::Rc;

use futures::future::join_all;
use qblock_protocol::message::block::{Commit, CommitMark};
use qblock_protocol::{GroupEntry, NodeId};
use smallvec::SmallVec;
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::{Cluster, NodeConnection};

#[derive(Default)]
pub(crate) struct CommitQueue {
    batches: BTreeMap<NodeId, Batch>,
    is_timer_running: bool,
}

#[derive(Default)]
struct Batch {
    marks: Vec<CommitMark>,
    /// The other voters of the marked groups.
    partner_ids: SmallVec<[NodeId; 4]>,
}

impl Cluster {
    /// Sends `mark` to the voter `node_id` of `group` within `commit_delay`. Delivery is not
    /// confirmed, because nodes resolve records that stay pending.
    pub fn queue_commit_mark(
        self: &Rc<Self>,
        group: &GroupEntry,
        node_id: NodeId,
        mark: CommitMark,
    ) {
        let mut queue = self.commits.borrow_mut();
        if !mem::replace(&mut queue.is_timer_running, true) {
            let cluster = Rc::clone(self);
            spawn_local(async move {
                sleep(cluster.config.commit_delay).await;
                cluster.commits.borrow_mut().is_timer_running = false;
                cluster.send_commit_marks();
            });
        }
        let batch = queue.batches.entry(node_id).or_default();
        batch.marks.push(mark);
        for partner_id in group.iter_voters().map(|voter| voter.node_id) {
            if partner_id != node_id && !batch.partner_ids.contains(&partner_id) {
                batch.partner_ids.push(partner_id);
            }
        }
    }

    /// Sends all queued marks now.
    pub fn send_commit_marks(self: &Rc<Self>) {
        for (connection, commit) in self.take_commits() {
            send_commit(&connection, &commit);
        }
    }

    /// Sends the queued marks of one node now.
    pub(crate) fn send_node_marks(&self, connection: &NodeConnection) {
        if connection.is_ready()
            && let Some(batch) = self.commits.borrow_mut().batches.remove(&connection.node_id())
        {
            send_commit(connection, &self.create_commit(batch));
        }
    }

    /// Sends the queued marks and waits for the replies, for use before a process exits.
    pub async fn flush_commit_marks(self: &Rc<Self>) {
        let commits = self.take_commits();
        join_all(
            commits
                .iter()
                .map(|(connection, commit)| connection.call(commit, self.config.call_timeout)),
        )
        .await;
    }

    fn take_commits(self: &Rc<Self>) -> Vec<(NodeConnection, Commit)> {
        let batches = mem::take(&mut self.commits.borrow_mut().batches);
        let commits = batches.into_iter().filter_map(|(node_id, batch)| {
            Some((self.connect_node(node_id).ok()?, self.create_commit(batch)))
        });
        commits.collect()
    }

    fn create_commit(&self, Batch { marks, partner_ids }: Batch) -> Commit {
        let witnesses = partner_ids.into_iter().filter_map(|id| self.get_witness(id)).collect();
        Commit { marks, witnesses }
    }
}

fn send_commit(connection: &NodeConnection, commit: &Commit) {
    if let Err(error) = connection.rpc().notify(commit) {
        tracing::debug!(node_id = %connection.node_id(), %error, "commit marks not sent");
    }
}
