//! The entries that a joining node still has from an earlier membership of the group (R8).

use std::cell::RefCell;
use std::cmp::Ordering;

use futures::{StreamExt, TryStreamExt, stream};
use qblock_protocol::message::block::{CopyStatus, VerifyCopy};
use qblock_protocol::message::change::FetchCurrentBlock;
use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::{BlockKey, Member, Version, guard};
use qblock_store::{DropEvidence, Scope};

use super::join::{CONCURRENT_BLOCK_COUNT, JoinError, check_epoch};
use crate::membership::is_copy_trusted;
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
/// Valid checksums of 0.2.0 or earlier do not prove a version if the files were restored from different
/// times. Returns the copies of that kind which no source can read.
pub(super) async fn verify_local_copies(
    replica: &Replica,
    header: GroupHeader,
    sources: &[Member],
) -> Result<Vec<(BlockKey, Version)>, JoinError> {
    let (mut keys, unverified_copies) = (Vec::new(), RefCell::new(Vec::new()));
    replica.entries.visit_entries(&Scope::Group(header.group_id), |key, _| keys.push(key)).await;
    let verify_entry = async |key| {
        for version in replica.store.list_stored_versions(key) {
            replica.pacer.wait_for_turn(TransferKind::Relocation).await;
            let Ok(block) = replica.store.read_block_uncached(key, version).await else { continue };
            match fetch_content_hash(replica, key, version, sources).await? {
                Some(expected) if block.compute_content_hash() != expected => {
                    tracing::warn!(%key, %version, "an earlier copy differs from a member's; replacing it");
                    return drop_entry(replica, header, key).await;
                }
                None if !is_copy_trusted(replica, key) && block.can_have_legacy_checksums(key) => {
                    unverified_copies.borrow_mut().push((key, version));
                }
                _ => {}
            }
        }
        Ok(())
    };
    stream::iter(keys)
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_BLOCK_COUNT, verify_entry)
        .await?;
    Ok(unverified_copies.into_inner())
}

/// Fails if one of `copies` can have the current version of `sources`. It can be the last right copy or
/// a wrong one, so this node neither drops nor serves it.
pub(super) async fn check_copies_outdated(
    replica: &Replica,
    GroupHeader { group_epoch, .. }: GroupHeader,
    sources: &[Member],
    copies: &[(BlockKey, Version)],
) -> Result<(), JoinError> {
    let check_copy = async |&(key, version): &(BlockKey, Version)| {
        for source in sources {
            replica.pacer.wait_for_turn(TransferKind::Relocation).await;
            let request = FetchCurrentBlock { group_epoch, key };
            let current = replica.cluster.call_node(source.node_id, &request).await?;
            let state = current.ok_or(JoinError::MemberUnavailable(source.node_id))?.state;
            match state.map(|state| (state.record.version.cmp(&version), state.is_committed)) {
                Some((Ordering::Equal, _) | (Ordering::Greater, false))
                    if guard!("R8.join-refuses-unverified-copy") =>
                {
                    return Err(JoinError::CopyUnverified(key));
                }
                Some((Ordering::Greater, true)) => break,
                _ => {}
            }
        }
        Ok(())
    };
    stream::iter(copies).map(Ok).try_for_each_concurrent(CONCURRENT_BLOCK_COUNT, check_copy).await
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
