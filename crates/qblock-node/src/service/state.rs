//! Exchange of cluster state with other processes, and how far each role's entries are trusted.

use qblock_protocol::message::session::{FetchEntries, FetchState, PushSignedState, PushState};
use qblock_protocol::{
    ClusterState, GroupEntry, Member, Revision, Role, SignedUpdate, StateUpdate, VolumeEntry,
};
use qblock_rpc::PeerIdentity;
use tokio::task::yield_now;

use crate::membership::request_incarnation;
use crate::replica::Replica;

pub(super) async fn handle_fetch_state(replica: &Replica, request: FetchState) -> SignedUpdate {
    replica.cluster.sign_update(&replica.cluster.state().create_update(request.known_revision))
}

pub(super) async fn handle_fetch_entries(replica: &Replica, request: FetchEntries) -> SignedUpdate {
    let update = {
        let state = replica.cluster.state();
        let mut update = state.select_entries(request.group_ids, request.volume_ids);
        let nodes = request.node_ids.into_iter().filter_map(|node_id| state.get_node(node_id));
        update.nodes.extend(nodes.cloned());
        update
    };
    replica.log.wait_until_metadata_durable().await;
    replica.cluster.sign_update(&update)
}

pub(super) async fn handle_push_state(
    replica: &Replica,
    peer: &PeerIdentity,
    PushState { mut update }: PushState,
) {
    if peer.role == Role::Gateway {
        // Like a gateway's witness, this only ends the incarnation. The controllers decide the rest.
        if let Some(member) = replica.identity.get_member()
            && update.nodes.iter().any(|it| it.node_id == member.node_id && it.may_return_unaware())
        {
            tracing::warn!(gateway = ?peer.name, "a gateway reports that this node was removed");
            request_incarnation(replica, Some(member));
        }
        if !is_safe_update(&replica.cluster.state(), &update) {
            return tracing::debug!(peer = ?peer.name, "ignored unsigned entries");
        }
        update.nodes.clear();
    }
    merge_pushed_update(replica, peer.role, update);
    replica.log.wait_until_metadata_durable().await;
}

pub(super) async fn handle_push_signed_state(replica: &Replica, request: PushSignedState) -> bool {
    // A node without a map can have registered with empty controllers, under another node's identifier.
    if replica.cluster.state().group_count() == 0 {
        return true;
    }
    let mut are_signatures_valid = true;
    for signed in &request.updates {
        match replica.cluster.verify_update(signed) {
            // The signer's role gives no more rights, because the signer did not send it here.
            Some(update) => merge_pushed_update(replica, Role::Node, update),
            None => {
                tracing::debug!("ignored entries with an invalid signature");
                are_signatures_valid = false;
            }
        }
        yield_now().await;
    }
    replica.log.wait_until_metadata_durable().await;
    are_signatures_valid
}

fn merge_pushed_update(replica: &Replica, role: Role, mut update: StateUpdate) {
    // A node without a map takes the first complete one, which must have this cluster's size.
    update.group_count = replica.config.store.group_count;
    // No request depends on a deletion, setting or revocation, so only their authors may push them.
    if !matches!(role, Role::Controller | Role::Admin) {
        (update.deleted_volumes, update.settings, update.revocations) = (None, None, None);
        (update.pools, update.revision) = (None, Revision::ZERO);
    }
    replica.cluster.merge_state(update);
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
    pushed.get_version() <= known.get_version()
        || (pushed.snapshots.starts_with(&known.snapshots)
            && pushed.head_layer_id >= known.head_layer_id
            && (&pushed.branches, pushed.parent) == (&known.branches, known.parent))
}
