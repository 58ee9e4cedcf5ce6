//! Purge of the tombstones and absent records that hide nothing (R10).
//!
//! One member has all three confirm the records, has the controllers raise the group epochs, has
//! all three adopt them, and then has each drop the records. A failure at any step only postpones
//! the purge, and repair restores a record that only some members have dropped.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::message::change::{ConfirmPurge, PurgeBatch, PurgeCandidate, PurgeRecords};
use qblock_protocol::message::control::RaiseEpochs;
use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::message::session::{PushState, Witness};
use qblock_protocol::{
    BlockKey, BlockState, GroupEntry, GroupId, LayerId, REPLICA_COUNT, RecordKind, VolumeEntry,
};
use qblock_store::{DropEvidence, EntryCounts, Scope};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use super::health::{MemberHealth, get_member_health};
use super::parent_blocks::ParentBlocks;
use super::{Membership, retry_on_timeout, save_witnesses};
use crate::context::NodeContext;
use crate::entries::MUTATION_BATCH_SIZE;

const CANDIDATES_PER_MESSAGE: usize = 4096;
/// Number of confirmed records after which a purge raises the epochs, which bounds its memory.
const CANDIDATES_PER_MAP_UPDATE: usize = 1 << 18;
/// Shorter than the time for which a write waits for space.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);

struct ConfirmedGroup {
    group_id: GroupId,
    group: GroupEntry,
    candidates: Vec<PurgeCandidate>,
    /// Whether the other members confirmed all of this node's candidates, and no record waits for
    /// an unclean mark to be cleared.
    is_complete: bool,
}

/// Returns the key's record as a candidate if dropping it changes no read and no vote.
///
/// `layers` holds this node's entries for the key's block.
fn find_candidate(
    volume: &VolumeEntry,
    key: BlockKey,
    layers: &[(LayerId, BlockState)],
    is_parent_zero: bool,
) -> Option<PurgeCandidate> {
    let &(_, BlockState { prepared, ballot, record, is_committed, .. }) =
        layers.iter().find(|&&(layer_id, _)| layer_id == key.layer_id)?;
    let hides_nothing = match record.kind {
        RecordKind::Payload => false,
        RecordKind::Absent => true,
        RecordKind::Tombstone => {
            (volume.parent.is_none() || is_parent_zero)
                && (layers.iter().filter(|&&(layer_id, _)| layer_id < key.layer_id)).all(
                    |(_, lower)| lower.is_committed && lower.record.kind != RecordKind::Payload,
                )
        }
    };
    // A resolution can outrank a write that its gateway still resends. Members that have purged
    // would acknowledge that write, and a member that has not would then hide it.
    let outranks_no_write = ballot.attach_epoch < volume.attach_epoch
        || ballot.sequence == 0
        || (ballot.attach_epoch, ballot.sequence)
            == (record.version.attach_epoch, record.version.sequence);
    let is_settled = is_committed && prepared <= ballot && volume.unclean_epoch.is_none();
    (hides_nothing && outranks_no_write && is_settled && key.layer_id <= volume.head_layer_id)
        .then_some(PurgeCandidate { key, ballot, fence: volume.attach_epoch, is_parent_zero })
}

fn find_local_candidate(
    node: &NodeContext,
    key: BlockKey,
    is_parent_zero: bool,
) -> Option<PurgeCandidate> {
    let layers = node.store.get_layers(key.volume_id, key.block_index);
    find_candidate(node.cluster.state().get_volume(key.volume_id)?, key, &layers, is_parent_zero)
}

fn is_purgeable(node: &NodeContext, batch: &PurgeBatch, candidate: PurgeCandidate) -> bool {
    let group_id = node.compute_group_id(candidate.key);
    group_id == batch.group_id
        && node.is_voting_in(GroupHeader { group_id, group_epoch: batch.group_epoch })
        && find_local_candidate(node, candidate.key, candidate.is_parent_zero) == Some(candidate)
}

pub(super) async fn handle_confirm_purge(
    node: &NodeContext,
    request: &ConfirmPurge,
) -> Option<(Witness, Vec<bool>)> {
    let ConfirmPurge(batch, witness) = request;
    node.cluster.state().get_node(witness.member.node_id)?;
    node.cluster.record_witness(*witness);
    save_witnesses(node);
    let results = batch.candidates.iter().map(|&candidate| is_purgeable(node, batch, candidate));
    let results = results.collect();
    // Without its mark the record is pending again after a crash, and repair would copy its
    // predecessor to the members that have purged.
    node.wait_until_marks_durable().await;
    Some((node.membership.get_witness()?, results))
}

pub(super) async fn handle_purge_records(node: &NodeContext, request: &PurgeRecords) {
    let PurgeRecords(batch) = request;
    let purgeable = batch.candidates.iter().filter(|&&other| is_purgeable(node, batch, other));
    let candidates = Vec::from_iter(purgeable.copied());
    let _guard = node.withhold_purged_rows(batch.group_id, candidates.len() as u32).await;
    for candidates in candidates.chunks(MUTATION_BATCH_SIZE) {
        node.wait_for_log_space(candidates.len(), 0).await;
        for &candidate in candidates {
            if is_purgeable(node, batch, candidate)
                && let Some(selected) = node.store.select_entry(candidate.key)
                && let evidence = (DropEvidence::Purge { promise: candidate.ballot })
                && let Err(error) = node.store.drop_copy(selected, evidence)
            {
                tracing::debug!(%error, "record not purged");
            }
        }
        yield_now().await;
    }
}

fn count_records_without_payload(counts: EntryCounts) -> u32 {
    counts.tombstone_count + counts.absent_count
}

impl Membership {
    /// Returns whether records without payload are about to make the table take the space of slots.
    pub(super) fn is_purge_urgent(&self) -> bool {
        let capacity_slots = self.store.get_usage().capacity_slots;
        let record_count = count_records_without_payload(self.store.get_required_counts());
        self.unpurgeable_count.update(|count| count.min(record_count));
        record_count > capacity_slots / 2
            && record_count - self.unpurgeable_count.get() > capacity_slots / 8
    }
}

/// Purges a third of this node's groups once per `purge_interval`, and all of them when urgent.
pub(super) async fn run_purges(node: Rc<NodeContext>) {
    let membership = &node.membership;
    let mut parent_blocks = ParentBlocks::default();
    let mut periodic_time = Instant::now() + node.add_jitter(membership.config.purge_interval);
    loop {
        membership.wakeups.purge.notified().await;
        let is_urgent = membership.is_purge_urgent();
        if !is_urgent && Instant::now() < periodic_time {
            continue;
        }
        let record_count = count_records_without_payload(node.store.get_required_counts());
        let purged_count = node.store.get_counters().drops.purged;
        let start_time = Instant::now();
        let is_complete = purge_groups(&node, is_urgent, &mut parent_blocks).await;
        let purged_count = (node.store.get_counters().drops.purged - purged_count) as u32;
        // An attempt is also incomplete if another member has purged the same records first.
        if !is_complete && purged_count <= record_count / 4 {
            // The cause, such as a member that is down, can last, and each attempt scans groups.
            let delay = (membership.config.heartbeat_interval / 2).max(start_time.elapsed() * 4);
            sleep(node.add_jitter(delay.min(MAX_RETRY_DELAY))).await;
        } else if is_complete && is_urgent {
            membership.unpurgeable_count.set(record_count.saturating_sub(purged_count));
        }
        periodic_time = Instant::now() + node.add_jitter(membership.config.purge_interval);
    }
}

/// Returns whether every candidate was confirmed and its purge requested.
async fn purge_groups(
    node: &NodeContext,
    is_urgent: bool,
    parent_blocks: &mut ParentBlocks,
) -> bool {
    let group_ids: Vec<_> = (node.membership.groups.borrow().iter())
        .filter(|(group_id, group)| {
            let coordinator = group.members[group_id.get() as usize % REPLICA_COUNT];
            (is_urgent || node.membership.get_member() == Some(coordinator))
                && count_records_without_payload(node.store.get_group_counts(*group_id)) > 0
        })
        .map(|(group_id, _)| group_id)
        .collect();
    let (mut confirmed_groups, mut candidate_count, mut is_complete) = (Vec::new(), 0, true);
    for group_id in group_ids {
        let Some(confirmed) = confirm_group(node, group_id, parent_blocks).await else {
            is_complete = false;
            continue;
        };
        is_complete &= confirmed.is_complete;
        candidate_count += confirmed.candidates.len();
        confirmed_groups.extend((!confirmed.candidates.is_empty()).then_some(confirmed));
        if candidate_count >= CANDIDATES_PER_MAP_UPDATE {
            is_complete &= purge_confirmed(node, std::mem::take(&mut confirmed_groups)).await;
            candidate_count = 0;
        }
    }
    purge_confirmed(node, confirmed_groups).await && is_complete
}

/// Skips a group with a member that is down, because each call to it could take a whole timeout.
fn get_purgeable_group(node: &NodeContext, group_id: GroupId) -> Option<GroupEntry> {
    let is_up = |member| get_member_health(&node.cluster.state(), member) == MemberHealth::Up;
    (node.get_voting_group(group_id))
        .filter(|group| group.change.is_none() && group.members.into_iter().all(is_up))
}

/// Returns the candidates that all three members durably hold, or `None` if one is unavailable.
async fn confirm_group(
    node: &NodeContext,
    group_id: GroupId,
    parent_blocks: &mut ParentBlocks,
) -> Option<ConfirmedGroup> {
    let group = get_purgeable_group(node, group_id)?;
    let (mut local_candidates, mut has_unclean_record) = (Vec::new(), false);
    let mut clone_candidates = Vec::new();
    let visit = |key: BlockKey, state: BlockState| {
        if state.record.kind != RecordKind::Payload {
            match find_local_candidate(node, key, false) {
                Some(candidate) => local_candidates.push(candidate),
                None => clone_candidates.extend(find_local_candidate(node, key, true)),
            }
            has_unclean_record |= node.get_unclean_epoch(key.volume_id).is_some();
        }
    };
    node.visit_entries(&Scope::Group(group_id), visit).await;
    let are_parents_read =
        parent_blocks.retain_zero_blocks(&node.cluster, &mut clone_candidates).await;
    local_candidates.append(&mut clone_candidates);
    node.wait_until_marks_durable().await;

    let mut candidates = Vec::new();
    for chunk in local_candidates.chunks(CANDIDATES_PER_MESSAGE) {
        let batch = PurgeBatch { group_id, group_epoch: group.epoch, candidates: chunk.to_vec() };
        let mut request = ConfirmPurge(batch, node.membership.get_witness()?);
        for partner_id in node.list_voting_partners(&group) {
            let (witness, results) = node.cluster.call_node(partner_id, &request).await.ok()??;
            node.cluster.record_witness(witness);
            save_witnesses(node);
            let mut results = results.into_iter();
            request.0.candidates.retain(|_| results.next() == Some(true));
        }
        candidates.append(&mut request.0.candidates);
    }
    let is_complete =
        candidates.len() == local_candidates.len() && !has_unclean_record && are_parents_read;
    Some(ConfirmedGroup { group_id, group, candidates, is_complete })
}

async fn purge_confirmed(node: &NodeContext, confirmed_groups: Vec<ConfirmedGroup>) -> bool {
    if confirmed_groups.is_empty() {
        return true;
    }
    let groups =
        confirmed_groups.iter().map(|confirmed| (confirmed.group_id, confirmed.group.epoch));
    let request = RaiseEpochs { groups: groups.collect() };
    let Ok(Ok(reply)) = node.cluster.call_controller(&request).await else {
        if node.membership.is_purge_urgent() {
            tracing::warn!("tombstones fill the record table, and a purge needs the controllers");
        }
        return false;
    };
    node.cluster.merge_state(reply.update);
    let mut is_complete = true;
    for confirmed in &confirmed_groups {
        is_complete &= reply.raised.contains(&confirmed.group_id)
            && purge_in_next_epoch(node, confirmed).await.is_some();
    }
    is_complete
}

async fn purge_in_next_epoch(node: &NodeContext, confirmed: &ConfirmedGroup) -> Option<()> {
    let ConfirmedGroup { group_id, group, ref candidates, .. } = *confirmed;
    let group_epoch = group.epoch.next();
    get_purgeable_group(node, group_id).filter(|current| current.epoch == group_epoch)?;
    let partner_ids = node.list_voting_partners(&group);
    let push = PushState { update: node.cluster.state().select_entries([group_id], []) };
    node.wait_until_metadata_durable().await;
    for &partner_id in &partner_ids {
        node.cluster.call_node(partner_id, &push).await.ok()?;
    }
    for chunk in candidates.chunks(CANDIDATES_PER_MESSAGE) {
        let request =
            PurgeRecords(PurgeBatch { group_id, group_epoch, candidates: chunk.to_vec() });
        let calls = partner_ids.iter().map(async |&partner_id| {
            retry_on_timeout(node, || node.cluster.call_node(partner_id, &request)).await
        });
        let (replies, ()) =
            tokio::join!(biased; join_all(calls), handle_purge_records(node, &request));
        replies.into_iter().collect::<Option<()>>()?;
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use qblock_protocol::{
        AttachEpoch, Ballot, BlockIndex, BlockKey, BlockState, LayerId, Parent, Record, RecordKind,
        Version, VolumeEntry, VolumeId,
    };

    use super::find_candidate;

    const HEAD_LAYER_ID: LayerId = LayerId::new(1);
    const ATTACH_EPOCH: AttachEpoch = AttachEpoch::new(2);

    fn create_volume() -> VolumeEntry {
        VolumeEntry {
            attach_epoch: ATTACH_EPOCH,
            head_layer_id: HEAD_LAYER_ID,
            ..Default::default()
        }
    }

    fn create_committed_state(kind: RecordKind) -> BlockState {
        let version = Version { attach_epoch: ATTACH_EPOCH, sequence: 4 };
        let (ballot, record) = (version.to_ballot(), Record { version, kind });
        BlockState { ballot, record, is_committed: true, ..BlockState::UNWRITTEN }
    }

    fn is_candidate(volume: &VolumeEntry, head: BlockState, lower: Option<BlockState>) -> bool {
        let (volume_id, block_index) = (VolumeId::ZERO, BlockIndex::ZERO);
        let mut layers = vec![(HEAD_LAYER_ID, head)];
        layers.extend(lower.map(|lower| (LayerId::ZERO, lower)));
        let key = BlockKey { volume_id, block_index, layer_id: HEAD_LAYER_ID };
        find_candidate(volume, key, &layers, false).is_some()
    }

    #[test]
    fn keeps_tombstone_that_hides_lower_layer_or_parent() {
        let tombstone = create_committed_state(RecordKind::Tombstone);
        let payload = create_committed_state(RecordKind::Payload);
        let parent = Some(Parent { volume_id: VolumeId::ZERO, layer_id: LayerId::ZERO });

        assert!(is_candidate(&create_volume(), tombstone, Some(tombstone)));
        assert!(!is_candidate(&create_volume(), tombstone, Some(payload)));
        assert!(!is_candidate(&VolumeEntry { parent, ..create_volume() }, tombstone, None));
        assert!(!is_candidate(&create_volume(), payload, None));
    }

    #[test]
    fn keeps_record_resolved_above_a_write_until_its_writer_is_fenced() {
        let tombstone = create_committed_state(RecordKind::Tombstone);
        let ballot = Ballot { sequence: 5, ..tombstone.ballot }.to_next_round(7);
        let resolved = BlockState { ballot, ..tombstone };
        let reattached = VolumeEntry { attach_epoch: ATTACH_EPOCH.next(), ..create_volume() };

        assert!(!is_candidate(&create_volume(), resolved, None));
        assert!(is_candidate(&reattached, resolved, None));
    }

    #[test]
    fn keeps_record_that_is_pending_or_has_higher_promise() {
        let tombstone = create_committed_state(RecordKind::Tombstone);
        let prepared = tombstone.ballot.to_next_round(7);

        for state in
            [BlockState { is_committed: false, ..tombstone }, BlockState { prepared, ..tombstone }]
        {
            assert!(!is_candidate(&create_volume(), state, None), "state={state:?}");
        }
    }
}
