//! A restarted gateway's fence of its previous process (R5).

use std::sync::Arc;

use qblock_protocol::message::session::FencePredecessor;
use qblock_protocol::{Holder, Role, SignedUpdate, StateUpdate, guard};
use qblock_rpc::PeerIdentity;

use super::state::handle_push_signed_state;
use crate::replica::Replica;

pub(super) async fn handle_fence_predecessor(
    replica: &Replica,
    peer: &PeerIdentity,
    FencePredecessor { volume_id, attach_epoch, proofs }: FencePredecessor,
) -> SignedUpdate {
    handle_push_signed_state(replica, proofs).await;
    let may_fence = |holder: &Holder| {
        peer.role == Role::Admin
            || holder.name == peer.name
            || !guard!("R5.fence-only-own-predecessor")
    };
    let volume = replica.cluster.state().get_volume(volume_id).cloned().filter(|volume| {
        volume.get_issued_epoch() == attach_epoch
            && (volume.has_reserved_epoch || !guard!("R5.start-only-reserved-epoch"))
            && volume.holder.as_ref().is_some_and(may_fence)
    });
    let volumes = Vec::from_iter(volume.map(|volume| Arc::new(volume.start_reserved_epoch())));
    replica.cluster.merge_state(StateUpdate { volumes, ..StateUpdate::default() });
    let update = replica.cluster.state().select_entries([], [volume_id]);
    replica.log.wait_until_metadata_durable().await;
    replica.cluster.sign_update(&update)
}
