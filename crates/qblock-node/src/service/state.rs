//! Exchange of cluster state with other processes, and how far each role's entries are trusted.

use std::pin::pin;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use qblock_protocol::message::session::{FetchEntries, FetchState, PushState};
use qblock_protocol::{ClusterState, GroupEntry, Member, Revision, Role, StateUpdate, VolumeEntry};
use qblock_rpc::{Connection, PeerIdentity};
use tokio::time::timeout;

use crate::replica::Replica;

/// Time without a controller's confirmation after which the other nodes are asked.
const CONTROLLER_TIMEOUT: Duration = Duration::from_millis(20);
const CONCURRENT_CALL_COUNT: usize = 8;

pub(super) async fn handle_fetch_state(replica: &Replica, request: FetchState) -> StateUpdate {
    replica.cluster.state().create_update(request.known_revision)
}

pub(super) async fn handle_fetch_entries(replica: &Replica, request: FetchEntries) -> StateUpdate {
    let update = replica.cluster.state().select_entries(request.group_ids, request.volume_ids);
    replica.log.wait_until_metadata_durable().await;
    update
}

pub(super) async fn handle_push_state(
    replica: &Replica,
    peer: &PeerIdentity,
    PushState { mut update }: PushState,
) {
    let role = peer.role;
    // A node without a map takes the first complete one, which must have this cluster's size.
    update.group_count = replica.config.store.group_count;
    // No request depends on a deletion, setting or revocation, so only their authors may push them.
    if !matches!(role, Role::Controller | Role::Admin) {
        (update.deleted_volumes, update.settings, update.revocations) = (None, None, None);
        (update.pools, update.revision) = (None, Revision::ZERO);
    }
    if role == Role::Gateway {
        if replica.cluster.state().group_count() > 0
            && !is_safe_update(&replica.cluster.state(), &update)
        {
            let confirmation = Box::pin(fetch_confirmation(replica, &update));
            timeout(replica.cluster.config().call_timeout / 2, confirmation).await.ok();
        }
        if !is_safe_update(&replica.cluster.state(), &update) {
            return tracing::debug!(peer = ?peer.name, "ignored unconfirmed entries");
        }
        update.nodes.clear();
    }
    replica.cluster.merge_state(update);
    replica.log.wait_until_metadata_durable().await;
}

/// Returns whether every required copy stays required if `state` merges the groups and volumes.
fn is_safe_update(state: &ClusterState, update: &StateUpdate) -> bool {
    let are_groups_safe = update.groups.iter().all(|(group_id, group)| {
        state.get_group(*group_id).is_some_and(|known| is_safe_group(state, known, group))
    });
    are_groups_safe
        && update.volumes.iter().all(|volume| {
            state.get_volume(volume.volume_id).is_none_or(|known| is_safe_volume(known, volume))
        })
}

/// Raising the epoch or starting a change is safe. Ending a change is not.
fn is_safe_group(state: &ClusterState, known: &GroupEntry, pushed: &GroupEntry) -> bool {
    let is_known = |member: Member| {
        state.get_node(member.node_id).is_some_and(|node| node.incarnation >= member.incarnation)
    };
    (pushed.epoch, pushed.revision) <= (known.epoch, known.revision)
        || (pushed.members == known.members
            && (known.change.is_none() || known.change == pushed.change)
            && pushed.change.is_none_or(|change| is_known(change.joining)))
}

/// Attaching or taking a snapshot is safe. Reverting or deleting a snapshot is not.
fn is_safe_volume(known: &VolumeEntry, pushed: &VolumeEntry) -> bool {
    pushed.revision <= known.revision
        || (pushed.snapshots.starts_with(&known.snapshots)
            && pushed.head_layer_id >= known.head_layer_id
            && (&pushed.branches, pushed.parent) == (&known.branches, known.parent))
}

/// Fetches the entries of `update` from the controllers, the nodes that it names, and then all
/// nodes, until merging it has become safe. With the controllers down, any one node can be the only
/// source of an entry.
async fn fetch_confirmation(replica: &Replica, update: &StateUpdate) {
    let controllers = stream::iter(replica.cluster.connect_controllers());
    let mut from_controllers = pin!(fetch_entries(replica, update, controllers));
    let first_result = timeout(CONTROLLER_TIMEOUT, &mut from_controllers).await;
    if first_result == Ok(true) {
        return;
    }
    let addresses: Vec<_> = (update.nodes.iter().chain(replica.cluster.state().iter_nodes()))
        .map(|entry| entry.address.clone())
        .collect();
    let nodes =
        stream::iter(addresses).map(|address| replica.cluster.connect_node_address(&address));
    tokio::select! {
        biased;
        true = from_controllers, if first_result.is_err() => {}
        true = fetch_entries(replica, update, nodes) => {}
        else => {}
    }
}

/// Returns whether the replies have made `update` safe.
async fn fetch_entries(
    replica: &Replica,
    update: &StateUpdate,
    sources: impl Stream<Item = Connection>,
) -> bool {
    let request = FetchEntries {
        group_ids: update.groups.iter().map(|&(group_id, _)| group_id).collect(),
        volume_ids: update.volumes.iter().map(|volume| volume.volume_id).collect(),
    };
    let calls = sources.map(|source| source.call(&request));
    let mut replies = pin!(calls.buffer_unordered(CONCURRENT_CALL_COUNT));
    while let Some(reply) = replies.next().await {
        replica.cluster.merge_state(reply.unwrap_or_default());
        if is_safe_update(&replica.cluster.state(), update) {
            return true;
        }
    }
    false
}
