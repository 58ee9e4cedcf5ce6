//! Each member's part in a purge: confirming the records, and dropping them (R10).

use qblock_protocol::BlockKey;
use qblock_protocol::message::change::{ConfirmPurge, PurgeBatch, PurgeCandidate, PurgeRecords};
use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::message::session::Witness;
use qblock_store::DropEvidence;
use tokio::task::yield_now;

use super::candidate::find_candidate;
use crate::entries::MUTATION_BATCH_SIZE;
use crate::replica::Replica;
use crate::rows::Rows;

pub(super) fn find_local_candidate(
    replica: &Replica,
    key: BlockKey,
    is_parent_zero: bool,
) -> Option<PurgeCandidate> {
    let layers = replica.store.get_layers(key.volume_id, key.block_index);
    find_candidate(replica.cluster.state().get_volume(key.volume_id)?, key, &layers, is_parent_zero)
}

fn is_purgeable(replica: &Replica, batch: &PurgeBatch, candidate: PurgeCandidate) -> bool {
    let group_id = replica.voter.compute_group_id(candidate.key);
    group_id == batch.group_id
        && replica.voter.is_voting_in(GroupHeader { group_id, group_epoch: batch.group_epoch })
        && find_local_candidate(replica, candidate.key, candidate.is_parent_zero) == Some(candidate)
}

pub(super) async fn confirm_records(
    replica: &Replica,
    ConfirmPurge(batch): ConfirmPurge,
) -> Option<(Witness, Vec<bool>)> {
    let candidates = batch.candidates.iter();
    let results = candidates.map(|&candidate| is_purgeable(replica, &batch, candidate)).collect();
    // Without its mark the record is pending again after a crash, and repair would copy its
    // predecessor to the members that have purged.
    replica.log.wait_until_marks_durable().await;
    Some((replica.identity.get_witness()?, results))
}

pub(super) async fn purge_records(replica: &Replica, rows: &Rows, request: &PurgeRecords) {
    let PurgeRecords(batch) = request;
    let purgeable = batch.candidates.iter().filter(|&&other| is_purgeable(replica, batch, other));
    let candidates = Vec::from_iter(purgeable.copied());
    let _guard = rows.withhold_purged_rows(batch.group_id, candidates.len() as u32).await;
    for candidates in candidates.chunks(MUTATION_BATCH_SIZE) {
        replica.log.wait_for_space(candidates.len(), 0).await;
        for &candidate in candidates {
            if is_purgeable(replica, batch, candidate)
                && let Some(selected) = replica.store.select_entry(candidate.key)
                && let evidence = (DropEvidence::Purge { promise: candidate.ballot })
                && let Err(error) = replica.store.drop_copy(selected, evidence)
            {
                tracing::debug!(%error, "record not purged");
            }
        }
        yield_now().await;
    }
}
