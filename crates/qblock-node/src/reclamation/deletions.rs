//! The check that no rebuild of the controllers will list a deleted volume again.
//!
//! A rebuild reads two members of every group, and undoes a deletion that none of them has stored.

use std::collections::BTreeSet;

use futures::future::select_all;
use qblock_protocol::message::control::FetchStoredDeletions;
use qblock_protocol::message::session::FetchEntries;
use qblock_protocol::timeouts::{CALL_TIMEOUT, MAX_RETRY_DELAY};
use qblock_protocol::{NodeId, VolumeId};
use tokio::time::sleep;

use crate::member_health::{MemberHealth, get_member_health};
use crate::partners::list_partners;
use crate::replica::Replica;

/// Number of partners that one attempt asks.
const PARTNER_COUNT: usize = 3;

/// Returns those of `volume_ids` whose deletion another member of one of the node's groups has
/// stored, or the leader confirms after `CALL_TIMEOUT`. Without such a member, no copy counts towards
/// a majority.
pub(super) async fn confirm_deletions(
    replica: &Replica,
    volume_ids: &BTreeSet<VolumeId>,
) -> BTreeSet<VolumeId> {
    let Some(&first_id) = volume_ids.first() else { return BTreeSet::new() };
    let cluster = &replica.cluster;
    let mut partners = Vec::from_iter(list_partners(replica).into_iter().filter_map(|member| {
        let health = get_member_health(&cluster.state(), member);
        (health != MemberHealth::Lost).then(|| (health, cluster.generate_random(), member.node_id))
    }));
    if partners.is_empty() {
        return volume_ids.clone();
    }
    partners.sort();
    // The reply for one deleted volume has the whole set.
    let request =
        &FetchEntries { node_ids: Vec::new(), group_ids: Vec::new(), volume_ids: vec![first_id] };
    let wait_for_deletion = async |node_id: NodeId| loop {
        if let Ok(reply) = cluster.call_node(node_id, request).await
            && let Some(deleted) = reply.decode().deleted_volumes
        {
            return deleted.value;
        }
        sleep(MAX_RETRY_DELAY).await;
    };
    let calls = partners.iter().take(PARTNER_COUNT).map(|it| Box::pin(wait_for_deletion(it.2)));
    // The leader's check visits the groups, so it serves only a node whose partners do not reply.
    let ask_leader = async {
        sleep(CALL_TIMEOUT).await;
        cluster.call_controller(&FetchStoredDeletions).await.ok()?.ok()?
    };
    let deleted = tokio::select! {
        biased;
        (deleted, ..) = select_all(calls) => Some(deleted),
        deleted = ask_leader => deleted,
    };
    let Some(deleted) = deleted else {
        return BTreeSet::new();
    };
    volume_ids.iter().copied().filter(|&volume_id| deleted.contains(volume_id)).collect()
}
