//! The entries that a joining node still has from an earlier membership of the group (R8).

use futures::{StreamExt, TryStreamExt, stream};
use qblock_protocol::message::block::{CopyStatus, VerifyCopy};
use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::{BlockKey, Member, Version};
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

/// Reads the copies that this node holds from an earlier membership, which flags the damaged ones,
/// and drops each entry with a payload that differs from that of one of `sources`.
///
/// Valid checksums do not prove a version if the files were restored from different times.
pub(super) async fn verify_local_copies(
    replica: &Replica,
    header: GroupHeader,
    sources: &[Member],
) -> Result<(), JoinError> {
    let mut keys = Vec::new();
    replica.entries.visit_entries(&Scope::Group(header.group_id), |key, _| keys.push(key)).await;
    let verify_entry = async |key| {
        for version in replica.store.list_stored_versions(key) {
            replica.pacer.wait_for_turn(TransferKind::Relocation).await;
            if let Ok(block) = replica.store.read_block_uncached(key, version).await
                && let Some(expected) = fetch_content_hash(replica, key, version, sources).await?
                && block.compute_content_hash() != expected
            {
                tracing::warn!(%key, %version, "an earlier copy differs from a member's; replacing it");
                return drop_entry(replica, header, key).await;
            }
        }
        Ok(())
    };
    stream::iter(keys).map(Ok).try_for_each_concurrent(CONCURRENT_BLOCK_COUNT, verify_entry).await
}

/// Returns `None` if no source can read the version, so that it is outdated or the last copy.
async fn fetch_content_hash(
    replica: &Replica,
    key: BlockKey,
    version: Version,
    sources: &[Member],
) -> Result<Option<u64>, JoinError> {
    let first_index = key.block_index.get() as usize % 2;
    for source in sources.iter().cycle().skip(first_index).take(sources.len()) {
        let status =
            replica.cluster.call_node(source.node_id, &VerifyCopy { key, version }).await?;
        if let CopyStatus::Intact { content_hash } = status {
            return Ok(Some(content_hash));
        }
    }
    Ok(None)
}
