//! Batching of commit marks, with the witnesses that they relay between members.

use std::collections::BTreeMap;
use std::mem;
use std::rc::Rc;

use futures::future::join_all;
use qblock_protocol::message::block::{Commit, CommitMark};
use qblock_protocol::{GroupEntry, NodeId};
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::{Cluster, NodeConnection};

#[derive(Default)]
pub(crate) struct CommitQueue {
    batches: BTreeMap<NodeId, Batch>,
}

#[derive(Default)]
struct Batch {
    marks: Vec<CommitMark>,
    /// The other voters of the marked groups.
    partner_ids: Vec<NodeId>,
}

impl Cluster {
    /// Sends `mark` to the voters of `group` within `commit_delay`. Delivery is not confirmed,
    /// because nodes resolve records that stay pending.
    pub fn queue_commit_mark(self: &Rc<Self>, group: &GroupEntry, mark: CommitMark) {
        let batches = &mut self.commits.borrow_mut().batches;
        if batches.is_empty() {
            let cluster = Rc::clone(self);
            spawn_local(async move {
                sleep(cluster.config.commit_delay).await;
                cluster.send_commit_marks();
            });
        }
        for voter in group.iter_voters() {
            let batch = batches.entry(voter.node_id).or_default();
            batch.marks.push(mark);
            for partner in group.iter_voters() {
                if partner != voter && !batch.partner_ids.contains(&partner.node_id) {
                    batch.partner_ids.push(partner.node_id);
                }
            }
        }
    }

    /// Sends the queued marks now.
    pub fn send_commit_marks(self: &Rc<Self>) {
        for (connection, commit) in self.take_commits() {
            if let Err(error) = connection.rpc().notify(&commit) {
                tracing::debug!(node_id = %connection.node_id(), %error, "commit marks not sent");
            }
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
        let commits = batches.into_iter().filter_map(|(node_id, Batch { marks, partner_ids })| {
            let witnesses = partner_ids.into_iter().filter_map(|id| self.get_witness(id)).collect();
            Some((self.connect_node(node_id).ok()?, Commit { marks, witnesses }))
        });
        commits.collect()
    }
}
