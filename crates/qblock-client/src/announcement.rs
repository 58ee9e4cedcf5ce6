//! Tells nodes of the open volumes while the controllers may not know them. The members of the group of
//! a volume's first stripe keep the announcement, and an unforced command asks them.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use qblock_protocol::message::control::{OpenTarget, OpenTargets};
use qblock_protocol::message::session::{
    AnnounceOpenVolumes, CloseLostAnnouncements, ListAnnouncedClients,
};
use qblock_protocol::{NodeId, NodeMode, QUORUM_SIZE, StripeIndex, VolumeId};
use qblock_quorum::Cluster;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::context::ClientContext;

pub(crate) const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// Time for which a silent member delays an open or a command.
const SILENT_MEMBER_TIMEOUT: Duration = Duration::from_millis(500);
const UNLOCK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Announcer {
    sequence: Cell<u64>,
    /// The nodes that may have an announcement, each with the sequence of the latest.
    informed_nodes: RefCell<BTreeMap<NodeId, u64>>,
}

impl Announcer {
    /// Replaces the session's announcements with `targets`, on the nodes that reply in time.
    pub async fn announce_targets(
        &self,
        context: &ClientContext,
        targets: OpenTargets,
        is_unreported: bool,
    ) {
        let mut targets_by_node: BTreeMap<NodeId, OpenTargets> =
            self.informed_nodes.borrow().keys().map(|&id| (id, OpenTargets::new())).collect();
        for (volume_id, target) in targets {
            for node_id in list_member_ids(&context.cluster, volume_id) {
                targets_by_node.entry(node_id).or_default().insert(volume_id, target);
            }
        }
        let sequence = self.sequence.replace(self.sequence.get() + 1);
        let calls = targets_by_node.into_iter().map(async |(node_id, targets)| {
            self.informed_nodes.borrow_mut().insert(node_id, sequence);
            let request = AnnounceOpenVolumes {
                holder: context.holder.clone(),
                sequence,
                targets,
                is_unreported,
            };
            // An announcement can outlast its connection.
            let is_stored = context.cluster.call_node(node_id, &request).await.is_ok();
            let is_removed = (context.cluster.state().get_node(node_id))
                .is_none_or(|node| node.mode == NodeMode::Removed);
            let mut informed_nodes = self.informed_nodes.borrow_mut();
            if (is_stored || is_removed)
                && request.targets.is_empty()
                && informed_nodes.get(&node_id) == Some(&sequence)
            {
                informed_nodes.remove(&node_id);
            }
        });
        timeout(SILENT_MEMBER_TIMEOUT, join_all(calls)).await.ok();
    }
}

/// Lists the clients that have announced `target` or the head, and do not withdraw that.
pub(crate) async fn list_announced_clients(
    cluster: &Rc<Cluster>,
    volume_id: VolumeId,
    target: OpenTarget,
) -> BTreeSet<String> {
    let request = ListAnnouncedClients { volume_id, target };
    if query_members(cluster, &request).await.is_empty() {
        return BTreeSet::new();
    }
    sleep(ANNOUNCEMENT_INTERVAL + SILENT_MEMBER_TIMEOUT).await;
    query_members(cluster, &request).await
}

/// Ends the announcements of disconnected clients, on the members that reply in time.
pub(crate) async fn close_lost_announcements(cluster: &Rc<Cluster>, volume_id: VolumeId) {
    let request = CloseLostAnnouncements { volume_id };
    let calls = list_member_ids(cluster, volume_id).map(|id| cluster.call_node(id, &request));
    timeout(UNLOCK_TIMEOUT, join_all(calls)).await.ok();
}

async fn query_members(cluster: &Rc<Cluster>, request: &ListAnnouncedClients) -> BTreeSet<String> {
    let calls =
        list_member_ids(cluster, request.volume_id).map(|id| cluster.call_node(id, request));
    let mut replies =
        FuturesUnordered::from_iter(calls).filter_map(|reply| std::future::ready(reply.ok()));
    let mut names = replies.by_ref().take(QUORUM_SIZE).concat().await;
    names.extend(replies.take_until(sleep(SILENT_MEMBER_TIMEOUT)).concat().await);
    BTreeSet::from_iter(names)
}

fn list_member_ids(cluster: &Cluster, volume_id: VolumeId) -> impl Iterator<Item = NodeId> {
    let context = cluster.create_vote_context(volume_id, StripeIndex::new(0));
    context.into_iter().flat_map(|context| context.group.members.map(|member| member.node_id))
}
