//! Having nodes store the signed catalog entries of a new claim (W2) or of a takeover (W8).

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, select};
use qblock_protocol::message::session::PushSignedState;
use qblock_protocol::{GroupEntry, GroupId, NodeId, NodeMode, SignedUpdate, VolumeId, is_majority};
use qblock_quorum::Cluster;
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::context::ClientContext;
use crate::shared_call::SharedCall;

/// Without a limit, one unavailable group would block every failover, and full disks every open.
const PUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// Time after which a claim is offered to all groups instead of one.
const FALLBACK_DELAY: Duration = Duration::from_millis(500);

/// Concurrent takeovers share one push.
#[derive(Default)]
pub(crate) struct FencePushes {
    volume_ids: RefCell<BTreeSet<VolumeId>>,
    call: SharedCall<bool>,
}

impl ClientContext {
    /// Sends the volume's cached entry to all nodes. Returns whether a majority of every group has stored
    /// it within `PUSH_TIMEOUT`.
    pub async fn push_fence(self: &Rc<Self>, volume_id: VolumeId) -> bool {
        self.fence_pushes.volume_ids.borrow_mut().insert(volume_id);
        // The push serves other volumes too, so the timeout of this one must not cancel it.
        let context = Rc::clone(self);
        let task = spawn_local(async move {
            let FencePushes { volume_ids, call } = &context.fence_pushes;
            let push_entries = async {
                let updates =
                    context.cluster.select_volume_proofs(&Vec::from_iter(volume_ids.take()));
                let push = push_to_every_group(&context.cluster, updates);
                timeout(PUSH_TIMEOUT, push).await == Ok(true)
            };
            call.run_call(push_entries).await
        });
        matches!(timeout(PUSH_TIMEOUT, task).await, Ok(Ok(true)))
    }
}

/// Returns whether a majority of some group has stored `update` within `PUSH_TIMEOUT`.
pub(crate) async fn push_to_any_group(cluster: &Rc<Cluster>, update: SignedUpdate) -> bool {
    let request = Rc::new(PushSignedState { updates: vec![update] });
    let push_to_nodes = async |node_ids| {
        let (mut replies, mut stored_ids) =
            (start_pushes(cluster, node_ids, &request), BTreeSet::new());
        while let Some(node_id) = replies.recv().await {
            stored_ids.insert(node_id);
            if cluster.state().iter_groups().any(|(_, group)| has_majority(group, &stored_ids)) {
                return true;
            }
        }
        false
    };
    let group_index = cluster.generate_random() % u64::from(cluster.state().group_count().max(1));
    let group = cluster.state().get_group(GroupId::new(group_index as u32)).copied();
    let member_ids = group.iter().flat_map(|group| group.members).map(|member| member.node_id);
    let first_push = pin!(push_to_nodes(member_ids.collect()));
    let push = async {
        match select(first_push, pin!(sleep(FALLBACK_DELAY))).await {
            Either::Left((true, _)) => true,
            _ => push_to_nodes(list_node_ids(cluster)).await,
        }
    };
    timeout(PUSH_TIMEOUT, push).await == Ok(true)
}

/// Returns `true` once a majority of every group has stored `updates`, and `false` once that has failed.
async fn push_to_every_group(cluster: &Rc<Cluster>, updates: Vec<SignedUpdate>) -> bool {
    let request = Rc::new(PushSignedState { updates });
    let mut replies = start_pushes(cluster, list_node_ids(cluster), &request);
    let (mut stored_ids, mut group_index) = (BTreeSet::new(), 0);
    loop {
        let group = cluster.state().get_group(GroupId::new(group_index)).copied();
        match group {
            None => return true,
            Some(group) if has_majority(&group, &stored_ids) => group_index += 1,
            Some(_) => match replies.recv().await {
                Some(node_id) => _ = stored_ids.insert(node_id),
                None => return false,
            },
        }
    }
}

/// Yields each node that has stored the request. The calls continue after the receiver is dropped.
fn start_pushes(
    cluster: &Rc<Cluster>,
    node_ids: Vec<NodeId>,
    request: &Rc<PushSignedState>,
) -> mpsc::UnboundedReceiver<NodeId> {
    let (cluster, request) = (Rc::clone(cluster), Rc::clone(request));
    let (sender, receiver) = mpsc::unbounded_channel();
    spawn_local(async move {
        let push_to_node = async |node_id| {
            if matches!(cluster.call_node(node_id, &*request).await, Ok(true)) {
                sender.send(node_id).ok();
            }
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

fn has_majority(group: &GroupEntry, node_ids: &BTreeSet<NodeId>) -> bool {
    is_majority(group.members.iter().filter(|member| node_ids.contains(&member.node_id)))
}
