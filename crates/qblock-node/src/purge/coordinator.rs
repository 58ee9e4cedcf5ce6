//! The steps of the member that starts a purge (R10).
//!
//! Each step covers many groups at once, because most can have a single candidate.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use qblock_protocol::message::change::{ConfirmPurge, PurgeBatch, PurgeCandidate, PurgeRecords};
use qblock_protocol::message::control::RaiseEpochs;
use qblock_protocol::message::session::PushState;
use qblock_protocol::{
    BlockKey, BlockState, GroupEntry, GroupEpoch, GroupId, NodeId, REPLICA_COUNT, RecordKind, guard,
};
use qblock_quorum::WitnessPolicy;
use qblock_store::Scope;
use tokio::task::yield_now;

use super::candidate::count_records_without_payload;
use super::member::{find_local_candidate, purge_records};
use super::parent_blocks::ParentBlocks;
use super::schedule::PurgeScope;
use crate::batches::split_by_cost;
use crate::entries::MUTATION_BATCH_SIZE;
use crate::member_health::{MemberHealth, get_member_health};
use crate::membership::retry_on_timeout;
use crate::replica::Replica;
use crate::rows::Rows;

const CANDIDATES_PER_MESSAGE: usize = 4096;
/// Most concurrent calls to one partner. Together they have at most `CANDIDATES_PER_MESSAGE`.
const MAX_CONCURRENT_CALLS: usize = 512;
/// Number of listed records after which a purge raises the epochs, which bounds its memory.
const CANDIDATES_PER_MAP_UPDATE: usize = 1 << 18;
/// Bounds the time for which every process merges one update.
const GROUPS_PER_MAP_UPDATE: usize = 4096;

/// The candidates of one message.
struct GroupCandidates {
    group_id: GroupId,
    /// The entry before the listing.
    group: GroupEntry,
    candidates: Vec<PurgeCandidate>,
}

impl GroupCandidates {
    fn get_purge_epoch(&self) -> GroupEpoch {
        self.group.epoch.next()
    }
}

/// Returns the slices of `batches` whose calls run concurrently.
fn split_concurrent_batches(
    batches: &[GroupCandidates],
) -> impl Iterator<Item = &[GroupCandidates]> {
    split_by_cost(batches, CANDIDATES_PER_MESSAGE, |batch| {
        batch.candidates.len().max(CANDIDATES_PER_MESSAGE / MAX_CONCURRENT_CALLS)
    })
}

fn count_candidates(batches: &[GroupCandidates]) -> usize {
    batches.iter().map(|batch| batch.candidates.len()).sum()
}

pub(super) struct Coordinator<'a> {
    replica: &'a Replica,
    rows: &'a Rows,
    parent_blocks: ParentBlocks,
}

impl<'a> Coordinator<'a> {
    pub fn new(replica: &'a Replica, rows: &'a Rows) -> Self {
        Self { replica, rows, parent_blocks: ParentBlocks::default() }
    }

    /// Returns whether every candidate was confirmed and its purge requested.
    pub async fn purge_groups(&mut self, scope: PurgeScope) -> bool {
        let Replica { cluster, identity, store, log, .. } = self.replica;
        let mut group_ids = store.list_group_ids();
        group_ids.retain(|&group_id| {
            let (state, member) = (cluster.state(), identity.get_member());
            (state.get_group(group_id).zip(member)).is_some_and(|(group, member)| {
                let coordinator = group.members[group_id.get() as usize % REPLICA_COUNT];
                group.involves_node(member.node_id)
                    && (scope == PurgeScope::Urgent || member == coordinator)
                    && count_records_without_payload(store.get_group_counts(group_id)) > 0
            })
        });
        let (mut group_ids, mut is_complete) = (group_ids.into_iter(), true);
        while group_ids.len() > 0 {
            let (batches, is_listing_final) = self.list_batches(&mut group_ids).await;
            log.wait_until_marks_durable().await;
            let mut confirmed_batches = Vec::new();
            for batches in split_concurrent_batches(&batches) {
                let confirmations = batches.iter().map(|batch| self.confirm_batch(batch));
                confirmed_batches.extend(join_all(confirmations).await.into_iter().flatten());
            }
            is_complete &= is_listing_final
                && count_candidates(&confirmed_batches) == count_candidates(&batches);
            is_complete &= self.purge_confirmed(confirmed_batches).await;
        }
        is_complete
    }

    /// Skips a group with a member that is down, because each call to it could take a whole timeout.
    fn get_purgeable_group(&self, group_id: GroupId) -> Option<GroupEntry> {
        let state = self.replica.cluster.state();
        let is_up = |member| get_member_health(&state, member) == MemberHealth::Up;
        (self.replica.voter.get_voting_group(group_id))
            .filter(|group| group.change.is_none() && group.members.into_iter().all(is_up))
    }

    /// Takes the groups of one map update from `group_ids`. Returns this node's candidates, and whether
    /// no further record of those groups may become one without a write.
    async fn list_batches(
        &mut self,
        group_ids: &mut impl Iterator<Item = GroupId>,
    ) -> (Vec<GroupCandidates>, bool) {
        let replica = self.replica;
        let mut groups = BTreeMap::new();
        let (mut candidates, mut clone_candidates) = (Vec::new(), Vec::new());
        let (mut has_unclean_record, mut has_skipped_group) = (false, false);
        let mut unyielded_count = 0;
        while candidates.len() + clone_candidates.len() < CANDIDATES_PER_MAP_UPDATE
            && groups.len() < GROUPS_PER_MAP_UPDATE
            && let Some(group_id) = group_ids.next()
        {
            let Some(group) = self.get_purgeable_group(group_id) else {
                has_skipped_group = true;
                continue;
            };
            groups.insert(group_id, group);
            let visit = |key: BlockKey, state: BlockState| {
                unyielded_count += 1;
                if state.record.kind != RecordKind::Payload {
                    match find_local_candidate(replica, key, false) {
                        Some(candidate) => candidates.push(candidate),
                        None => clone_candidates.extend(find_local_candidate(replica, key, true)),
                    }
                    has_unclean_record |= (replica.cluster.state().get_volume(key.volume_id))
                        .is_some_and(|volume| volume.unclean_epoch.is_some());
                }
            };
            replica.entries.visit_entries(&Scope::Group(group_id), visit).await;
            if unyielded_count >= MUTATION_BATCH_SIZE {
                unyielded_count = 0;
                yield_now().await;
            }
        }
        let are_parents_read =
            self.parent_blocks.retain_zero_blocks(&replica.cluster, &mut clone_candidates).await;

        let mut group_candidates = BTreeMap::<GroupId, Vec<PurgeCandidate>>::new();
        for candidate in candidates.into_iter().chain(clone_candidates) {
            let group_id = replica.voter.compute_group_id(candidate.key);
            group_candidates.entry(group_id).or_default().push(candidate);
        }
        let mut batches = Vec::new();
        for (group_id, candidates) in group_candidates {
            batches.extend(candidates.chunks(CANDIDATES_PER_MESSAGE).map(|chunk| {
                GroupCandidates { group_id, group: groups[&group_id], candidates: chunk.to_vec() }
            }));
        }
        (batches, !has_unclean_record && !has_skipped_group && are_parents_read)
    }

    /// Returns the candidates that all three members durably hold, or `None` if there are none or a
    /// member is unavailable.
    async fn confirm_batch(&self, listed: &GroupCandidates) -> Option<GroupCandidates> {
        let Replica { cluster, identity, voter, .. } = self.replica;
        let GroupCandidates { group_id, group, ref candidates } = *listed;
        self.get_purgeable_group(group_id).filter(|current| current.epoch == group.epoch)?;
        let batch =
            PurgeBatch { group_id, group_epoch: group.epoch, candidates: candidates.clone() };
        let (mut request, mut positions) = (ConfirmPurge(batch), vec![identity.get_witness()?]);
        for partner_id in voter.list_voting_partners(&group) {
            let (witness, results) = cluster.call_node(partner_id, &request).await.ok()??;
            positions.push(witness);
            let mut results = results.into_iter();
            request.0.candidates.retain(|_| results.next() == Some(true));
            request.0.candidates.first()?;
        }
        // Three holders are no protection here, because two of them will drop the record. Each
        // start is compared with one partner at least, so the witnesses are not needed (R20).
        if guard!("R20.purge") {
            cluster.store_on_voters(&positions, WitnessPolicy::Required).await.ok()?;
        }
        Some(GroupCandidates { group_id, group, candidates: request.0.candidates })
    }

    async fn purge_confirmed(&self, mut batches: Vec<GroupCandidates>) -> bool {
        if batches.is_empty() {
            return true;
        }
        let (cluster, batch_count) = (&self.replica.cluster, batches.len());
        let groups = batches.iter().map(|batch| (batch.group_id, batch.group.epoch));
        let groups = BTreeMap::from_iter(groups).into_iter();
        let request = RaiseEpochs { groups: groups.collect() };
        let Ok(Ok(reply)) = cluster.call_controller(&request).await else { return false };
        cluster.merge_state(reply.update);
        let raised_ids = BTreeSet::from_iter(reply.raised);
        batches
            .retain(|batch| raised_ids.contains(&batch.group_id) && self.is_in_next_epoch(batch));

        let failed_ids = self.push_epochs(&batches).await;
        batches.retain(|batch| {
            !batch.group.members.iter().any(|member| failed_ids.contains(&member.node_id))
        });
        let mut is_complete = batches.len() == batch_count;
        for batches in split_concurrent_batches(&batches) {
            let purges = batches.iter().map(|batch| self.purge_in_next_epoch(batch));
            is_complete &= join_all(purges).await.iter().all(Option::is_some);
        }
        is_complete
    }

    fn is_in_next_epoch(&self, batch: &GroupCandidates) -> bool {
        self.get_purgeable_group(batch.group_id)
            .is_some_and(|current| current.epoch == batch.get_purge_epoch())
    }

    /// Has all members durably adopt the groups' epochs, and returns the partners that may not have.
    async fn push_epochs(&self, batches: &[GroupCandidates]) -> BTreeSet<NodeId> {
        let Replica { cluster, voter, log, .. } = self.replica;
        let mut partner_groups = BTreeMap::<NodeId, BTreeSet<GroupId>>::new();
        for batch in batches {
            for partner_id in voter.list_voting_partners(&batch.group) {
                partner_groups.entry(partner_id).or_default().insert(batch.group_id);
            }
        }
        let pushes = Vec::from_iter(partner_groups.into_iter().map(|(partner_id, group_ids)| {
            (partner_id, PushState { update: cluster.state().select_entries(group_ids, []) })
        }));
        log.wait_until_metadata_durable().await;
        let calls = pushes.into_iter().map(async |(partner_id, push)| {
            cluster.call_node(partner_id, &push).await.is_err().then_some(partner_id)
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    async fn purge_in_next_epoch(&self, batch: &GroupCandidates) -> Option<()> {
        let replica @ Replica { cluster, voter, .. } = self.replica;
        self.is_in_next_epoch(batch).then_some(())?;
        let request = PurgeRecords(PurgeBatch {
            group_id: batch.group_id,
            group_epoch: batch.get_purge_epoch(),
            candidates: batch.candidates.clone(),
        });
        let calls = voter.list_voting_partners(&batch.group).into_iter().map(async |partner_id| {
            retry_on_timeout(replica, || cluster.call_node(partner_id, &request)).await
        });
        let (replies, ()) =
            tokio::join!(biased; join_all(calls), purge_records(replica, self.rows, &request));
        replies.into_iter().collect()
    }
}
