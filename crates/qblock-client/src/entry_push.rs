//! Having nodes store the signed catalog entries of a new claim (W2) or of a takeover (W8), or fence a
//! gateway's previous process (R5).

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::future::ready;
use std::iter::once;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qblock_protocol::message::session::{FencePredecessor, PushSignedState};
use qblock_protocol::timeouts::{CALL_TIMEOUT, MAX_RETRY_DELAY};
use qblock_protocol::{
    GroupEntry, GroupId, Liveness, Member, NodeId, NodeMode, QUORUM_SIZE, REPLICA_COUNT,
    SignedUpdate, VolumeEntry, VolumeId, guard, is_majority,
};
use qblock_quorum::Cluster;
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::context::ClientContext;
use crate::shared_call::SharedCall;

/// Limits the wait for a claim, and a takeover's wait for the nodes that the leader lists as down.
/// Without it, one unavailable group would delay every failover, and full disks would block every open.
const PUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// Time after which a request is sent to further nodes.
const FALLBACK_DELAY: Duration = Duration::from_millis(500);
/// Number of groups that a large cluster tries before all nodes. A late reply often means overload, which a
/// handshake of each gateway thread with each node would multiply.
const FALLBACK_GROUP_COUNT: usize = 6;

/// Concurrent takeovers share one push.
#[derive(Default)]
pub(crate) struct FencePushes {
    volume_ids: RefCell<BTreeSet<VolumeId>>,
    call: SharedCall<bool>,
}

impl ClientContext {
    /// Sends the volume's cached entry to all nodes. Returns whether a majority of every group has stored
    /// it. A group without one has no further member that this client can reach.
    pub async fn push_fence(self: &Rc<Self>, volume_id: VolumeId) -> bool {
        self.fence_pushes.volume_ids.borrow_mut().insert(volume_id);
        // The push serves other volumes too, so the end of this caller must not cancel it.
        let context = Rc::clone(self);
        let task = spawn_local(async move {
            let FencePushes { volume_ids, call } = &context.fence_pushes;
            let push_entries = async {
                let updates =
                    context.cluster.select_volume_proofs(&Vec::from_iter(volume_ids.take()));
                push_to_every_group(&context.cluster, updates).await
            };
            call.run_call(push_entries).await
        });
        matches!(task.await, Ok(true))
    }
}

/// Returns whether a majority of some group has stored `update` within `PUSH_TIMEOUT`.
pub(crate) async fn push_to_any_group(cluster: &Rc<Cluster>, update: SignedUpdate) -> bool {
    let request = Rc::new(PushSignedState { updates: vec![update] });
    let push_to_nodes = async |node_ids| {
        let (mut replies, mut stored_ids) =
            (start_pushes(cluster, node_ids, &request, Duration::ZERO), BTreeSet::new());
        while let Some(node_id) = replies.recv().await {
            stored_ids.insert(node_id);
            if stored_ids.len() >= QUORUM_SIZE
                && cluster.state().iter_groups().any(|(_, group)| has_majority(group, &stored_ids))
            {
                return true;
            }
        }
        false
    };
    timeout(PUSH_TIMEOUT, try_group_then_all_nodes(cluster, push_to_nodes)).await == Ok(true)
}

/// Has a node start the reserved epoch of `entry`, whose holder has ended, and merges the result. The
/// reads carry it to their groups (R5).
pub(crate) async fn fence_predecessor(cluster: &Rc<Cluster>, entry: &VolumeEntry) {
    let (volume_id, attach_epoch) = (entry.volume_id, entry.attach_epoch);
    let proofs = PushSignedState { updates: cluster.select_volume_proofs(&[volume_id]) };
    let request = FencePredecessor { volume_id, attach_epoch, proofs };
    let is_fenced = async |node_id| {
        let Ok(update) = cluster.call_node(node_id, &request).await else { return false };
        cluster.merge_signed_state(update);
        (cluster.state().get_volume(volume_id))
            .is_none_or(|entry| entry.attach_epoch > attach_epoch || entry.holder.is_none())
    };
    let call_nodes = async |node_ids: Vec<_>| {
        FuturesUnordered::from_iter(node_ids.into_iter().map(&is_fenced)).any(ready).await
    };
    if try_group_then_all_nodes(cluster, call_nodes).await {
        tracing::info!(volume = entry.name, %attach_epoch, "fenced the previous process without a leader");
    }
}

/// Runs `attempt` on the members of a random group, and on further nodes if that fails or is late.
async fn try_group_then_all_nodes(
    cluster: &Cluster,
    attempt: impl AsyncFn(Vec<NodeId>) -> bool,
) -> bool {
    let mut member_ids = Vec::new();
    let is_large = cluster.state().count_nodes() > 2 * REPLICA_COUNT * FALLBACK_GROUP_COUNT;
    for added_count in once(1).chain(is_large.then_some(FALLBACK_GROUP_COUNT - 1)) {
        for _ in 0..added_count {
            let state = cluster.state();
            let group_index = cluster.generate_random() % u64::from(state.group_count().max(1));
            let group = state.get_group(GroupId::new(group_index as u32));
            let members = group.iter().flat_map(|group| group.members);
            for Member { node_id, .. } in members {
                if !member_ids.contains(&node_id) {
                    member_ids.push(node_id);
                }
            }
        }
        if timeout(FALLBACK_DELAY, attempt(member_ids.clone())).await == Ok(true) {
            return true;
        }
    }
    attempt(list_node_ids(cluster)).await
}

/// Returns whether a majority of every group has stored `updates`.
///
/// It waits for a member that is up until its calls have failed for `CALL_TIMEOUT`, in which its heartbeats
/// also fetch the entries. The leader does not reach any other member, which gets `PUSH_TIMEOUT`.
async fn push_to_every_group(cluster: &Rc<Cluster>, updates: Vec<SignedUpdate>) -> bool {
    let request = Rc::new(PushSignedState { updates });
    let retry_duration = guard!("W8.repeat-push", CALL_TIMEOUT, else Duration::ZERO);
    let mut replies = start_pushes(cluster, list_node_ids(cluster), &request, retry_duration);
    let deadline = Instant::now() + PUSH_TIMEOUT;
    let (mut stored_ids, mut group_index, mut is_complete) = (BTreeSet::new(), 0, true);
    loop {
        let group = cluster.state().get_group(GroupId::new(group_index)).copied();
        let Some(group) = group else { return is_complete };
        while !has_majority(&group, &stored_ids) {
            let is_awaited = |member: &Member| {
                !stored_ids.contains(&member.node_id) && is_node_up(cluster, member.node_id)
            };
            let reply = if guard!("W8.await-up-member") && group.members.iter().any(is_awaited) {
                replies.recv().await
            } else {
                timeout_at(deadline, replies.recv()).await.unwrap_or(None)
            };
            let Some(node_id) = reply else { break };
            stored_ids.insert(node_id);
        }
        is_complete &= has_majority(&group, &stored_ids);
        group_index += 1;
    }
}

/// Yields each node that has stored the request. A failed call to a node that is up is repeated for
/// `retry_duration`. The calls continue after the receiver is dropped.
fn start_pushes(
    cluster: &Rc<Cluster>,
    node_ids: Vec<NodeId>,
    request: &Rc<PushSignedState>,
    retry_duration: Duration,
) -> mpsc::UnboundedReceiver<NodeId> {
    let (cluster, request) = (Rc::clone(cluster), Rc::clone(request));
    let (sender, receiver) = mpsc::unbounded_channel();
    let retry_deadline = Instant::now() + retry_duration;
    spawn_local(async move {
        let push_to_node = async |node_id| {
            while !matches!(cluster.call_node(node_id, &*request).await, Ok(true)) {
                if Instant::now() >= retry_deadline || !is_node_up(&cluster, node_id) {
                    return;
                }
                sleep(MAX_RETRY_DELAY).await;
            }
            sender.send(node_id).ok();
        };
        futures::stream::iter(node_ids).for_each_concurrent(None, push_to_node).await;
    });
    receiver
}

fn list_node_ids(cluster: &Cluster) -> Vec<NodeId> {
    let state = cluster.state();
    state
        .iter_nodes()
        .filter(|node| node.mode != NodeMode::Removed)
        .map(|node| node.node_id)
        .collect()
}

fn is_node_up(cluster: &Cluster, node_id: NodeId) -> bool {
    cluster.state().get_node(node_id).is_some_and(|node| node.liveness == Liveness::Up)
}

fn has_majority(group: &GroupEntry, node_ids: &BTreeSet<NodeId>) -> bool {
    is_majority(group.members.iter().filter(|member| node_ids.contains(&member.node_id)))
}
