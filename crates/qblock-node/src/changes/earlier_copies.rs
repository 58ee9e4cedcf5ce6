//! The entries that a joining node still has from an earlier membership of the group (R8).

use futures::{StreamExt, stream};
use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::{BlockKey, BlockState, GroupId};
use qblock_store::{DropEvidence, Scope};

use super::join::{CONCURRENT_BLOCK_COUNT, JoinError, check_epoch};
use crate::pacer::TransferKind;
use crate::replica::Replica;

/// Removes an entry that no other member has, or that nothing can see. This node would otherwise
/// vote with it after the activation.
pub(super) async fn drop_entry(
    replica: &Replica,
    header: GroupHeader,
    key: BlockKey,
) -> Result<(), JoinError> {
    replica.log.wait_for_space(1, 0).await;
    check_epoch(replica, header)?;
    if let Some(candidate) = replica.store.select_entry(key) {
        let group_id = header.group_id;
        let replica_set = replica.cluster.state().get_group(group_id).map(|group| group.members);
        let (replica_set, joining) = replica_set
            .zip(replica.identity.get_member())
            .ok_or(JoinError::GroupChanged(group_id))?;
        let evidence = DropEvidence::SupersededByJoin { group_id, replica_set, joining };
        replica.store.drop_copy(candidate, evidence)?;
    }
    Ok(())
}

/// Reads the copies that this node holds from an earlier membership, which flags the damaged ones.
pub(super) async fn verify_local_copies(replica: &Replica, group_id: GroupId) {
    let mut versions = Vec::new();
    let visit = |key, state: BlockState| {
        if replica.store.has_payload(key, state.record.version) {
            versions.push((key, state.record.version));
        }
    };
    replica.entries.visit_entries(&Scope::Group(group_id), visit).await;
    stream::iter(versions)
        .for_each_concurrent(CONCURRENT_BLOCK_COUNT, async |(key, version)| {
            replica.pacer.wait_for_turn(TransferKind::Relocation).await;
            replica.store.read_block_uncached(key, version).await.ok();
        })
        .await;
}
