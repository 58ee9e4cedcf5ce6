//! The copies of a node whose disk may have been restored from files of different times (R9).
//!
//! Under disk formats 1 and 2, such a copy can have valid checksums and the pages of another version.

use qblock_protocol::{BlockKey, Incarnation};
use qblock_store::{CopyClass, DropEvidence};
use tokio::task::yield_now;

use crate::entries::MUTATION_BATCH_SIZE;
use crate::replica::Replica;

/// Returns `false` if this node's copy of `key` may predate a rollback, and no join has compared it
/// with another member's since.
pub(crate) fn is_copy_trusted(replica: &Replica, key: BlockKey) -> bool {
    let (identity, state) = (&replica.identity, replica.cluster.state());
    let Some(member) = identity.get_member() else { return false };
    let group = state.get_group(replica.voter.compute_group_id(key));
    let members = group.map_or(&[][..], |group| &group.members);
    let is_checked = identity.get_checked_member().is_some()
        || members.iter().any(|&partner| identity.is_compared(partner));
    is_checked
        && (member.incarnation == Incarnation::ZERO
            || members.contains(&member)
            || !replica.store.has_slot(key))
}

/// Call it before the node obtains a new incarnation, which would trust them.
pub(crate) async fn drop_cached_copies(replica: &Replica) {
    let mut copies = replica.store.select_oldest_copies(usize::MAX);
    copies.retain(|copy| copy.class == CopyClass::Cached);
    for copies in copies.chunks(MUTATION_BATCH_SIZE) {
        replica.log.wait_for_space(copies.len(), 0).await;
        for copy in copies.iter().filter_map(|copy| replica.store.select_cached_copy(copy.key)) {
            replica.store.drop_copy(copy, DropEvidence::Demotion).ok();
        }
        yield_now().await;
    }
}
