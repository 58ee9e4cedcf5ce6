//! Exchange of cluster state with other processes, and how far each role's entries are trusted.

use qblock_protocol::message::session::{FetchEntries, FetchState, PushSignedState, PushState};
use qblock_protocol::{ClusterState, Revision, Role, SignedUpdate, StateUpdate, guard};
use qblock_rpc::PeerIdentity;
use tokio::task::yield_now;

use crate::entries::count_merged_layers;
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
    PushState { update }: PushState,
) {
    if peer.role == Role::Gateway {
        // Like a gateway's witness, this only ends the incarnation. The controllers decide the rest.
        if let Some(member) = replica.identity.get_member()
            && update.nodes.iter().any(|it| it.node_id == member.node_id && it.may_return_unaware())
        {
            tracing::warn!(gateway = ?peer.name, "a gateway reports that this node was removed");
            request_incarnation(replica, Some(member));
        }
    }
    // A gateway could invent a revision or an epoch, or an entry that permits a drop.
    if !guard!("signed.refuse-unsigned-entries") || peer.role != Role::Gateway {
        merge_pushed_update(replica, peer.role, update);
    }
    replica.log.wait_until_metadata_durable().await;
}

pub(super) async fn handle_push_signed_state(replica: &Replica, request: PushSignedState) -> bool {
    // A node without a map can have registered with empty controllers, under another node's identifier.
    if replica.cluster.state().group_count() == 0 {
        return true;
    }
    let mut are_signatures_valid = true;
    // These need no signature, because a signed delta has the digest of its snapshots.
    let unsigned = request.updates.iter().filter(|signed| signed.signature.is_empty());
    let base_volumes = Vec::from_iter(unsigned.flat_map(|signed| signed.decode().base_volumes));
    for signed in &request.updates {
        // Concurrent requests push the same update, whose signature needs only one check.
        if !has_newer_entry(&signed.decode(), &replica.cluster.state()) {
            continue;
        }
        match replica.cluster.verify_update(signed) {
            // The signer's role gives no more rights, because the signer did not send it here.
            Some(mut update) => {
                update.base_volumes.clone_from(&base_volumes);
                merge_pushed_update(replica, Role::Node, update);
            }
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
    if guard!("signed.node-deletes-no-volume") && !matches!(role, Role::Controller | Role::Admin) {
        (update.deleted_volumes, update.settings, update.revocations) = (None, None, None);
        (update.pools, update.gateways, update.revision) = (None, None, Revision::ZERO);
        update.holds = None;
    }
    // A proof also has deltas of volumes that the sender does not use, and supplies no base for.
    if !replica.cluster.state().expand_deltas(&mut update) {
        update.revision = Revision::ZERO;
    }
    remove_superseded_volumes(&mut update, &replica.cluster.state());
    replica.cluster.merge_state(update);
}

/// Removes the entries from before a rebuild of the controllers that add a volume or free a layer. That
/// rebuild may have read `state` already, so its catalog can lack the volume or list the layer (R22).
fn remove_superseded_volumes(update: &mut StateUpdate, state: &ClusterState) {
    update.volumes.retain(|volume| {
        volume.revision.count_rebuilds() >= state.highest_revision().count_rebuilds()
            || state.get_volume(volume.volume_id).is_some_and(|known| {
                !guard!("R22.free-nothing-during-rebuild")
                    || count_merged_layers(volume) <= count_merged_layers(known)
            })
    });
}

fn has_newer_entry(update: &StateUpdate, state: &ClusterState) -> bool {
    update.iter_versions().any(|(entry_id, version)| state.get_version(entry_id) < Some(version))
}
