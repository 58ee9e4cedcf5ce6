//! The steps of the member that starts a purge (R10).

use std::mem;

use futures::future::join_all;
use qblock_protocol::message::change::{ConfirmPurge, PurgeBatch, PurgeCandidate, PurgeRecords};
use qblock_protocol::message::control::RaiseEpochs;
use qblock_protocol::message::session::PushState;
use qblock_protocol::{
    BlockKey, BlockState, GroupEntry, GroupId, REPLICA_COUNT, RecordKind, guard,
};
use qblock_quorum::WitnessPolicy;
use qblock_store::Scope;

use super::candidate::count_records_without_payload;
use super::member::{find_local_candidate, purge_records};
use super::parent_blocks::ParentBlocks;
use super::schedule::PurgeScope;
use crate::member_health::{MemberHealth, get_member_health};
use crate::membership::retry_on_timeout;
use crate::replica::Replica;
use crate::rows::Rows;

const CANDIDATES_PER_MESSAGE: usize = 4096;
/// Number of confirmed records after which a purge raises the epochs, which bounds its memory.
const CANDIDATES_PER_MAP_UPDATE: usize = 1 << 18;

struct ConfirmedGroup {
    group_id: GroupId,
    group: GroupEntry,
    candidates: Vec<PurgeCandidate>,
    /// Whether the other members confirmed all of this node's candidates, and no record waits for
    /// an unclean mark to be cleared or for a parent to be read.
    is_complete: bool,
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
        let Replica { groups, identity, store, .. } = self.replica;
        let group_ids: Vec<_> = (groups.borrow().iter())
            .filter(|(group_id, group)| {
                let coordinator = group.members[group_id.get() as usize % REPLICA_COUNT];
                (scope == PurgeScope::Urgent || identity.get_member() == Some(coordinator))
                    && count_records_without_payload(store.get_group_counts(*group_id)) > 0
            })
            .map(|(group_id, _)| group_id)
            .collect();
        let (mut confirmed_groups, mut candidate_count, mut is_complete) = (Vec::new(), 0, true);
        for group_id in group_ids {
            let Some(confirmed) = self.confirm_group(group_id).await else {
                is_complete = false;
                continue;
            };
            is_complete &= confirmed.is_complete;
            candidate_count += confirmed.candidates.len();
            confirmed_groups.extend((!confirmed.candidates.is_empty()).then_some(confirmed));
            if candidate_count >= CANDIDATES_PER_MAP_UPDATE {
                is_complete &= self.purge_confirmed(mem::take(&mut confirmed_groups)).await;
                candidate_count = 0;
            }
        }
        self.purge_confirmed(confirmed_groups).await && is_complete
    }

    /// Skips a group with a member that is down, because each call to it could take a whole timeout.
    fn get_purgeable_group(&self, group_id: GroupId) -> Option<GroupEntry> {
        let state = self.replica.cluster.state();
        let is_up = |member| get_member_health(&state, member) == MemberHealth::Up;
        (self.replica.voter.get_voting_group(group_id))
            .filter(|group| group.change.is_none() && group.members.into_iter().all(is_up))
    }

    /// Returns this node's candidates, and whether no further record may become one without a write.
    async fn list_candidates(&mut self, group_id: GroupId) -> (Vec<PurgeCandidate>, bool) {
        let replica = self.replica;
        let (mut candidates, mut clone_candidates) = (Vec::new(), Vec::new());
        let mut has_unclean_record = false;
        let visit = |key: BlockKey, state: BlockState| {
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
        let are_parents_read =
            self.parent_blocks.retain_zero_blocks(&replica.cluster, &mut clone_candidates).await;
        candidates.append(&mut clone_candidates);
        (candidates, !has_unclean_record && are_parents_read)
    }

    /// Returns the candidates that all three members durably hold, or `None` if one is unavailable.
    async fn confirm_group(&mut self, group_id: GroupId) -> Option<ConfirmedGroup> {
        let Replica { cluster, identity, voter, log, .. } = self.replica;
        let group = self.get_purgeable_group(group_id)?;
        let (local_candidates, is_listing_final) = self.list_candidates(group_id).await;
        log.wait_until_marks_durable().await;

        let mut candidates = Vec::new();
        for chunk in local_candidates.chunks(CANDIDATES_PER_MESSAGE) {
            let batch =
                PurgeBatch { group_id, group_epoch: group.epoch, candidates: chunk.to_vec() };
            let (mut request, mut positions) = (ConfirmPurge(batch), vec![identity.get_witness()?]);
            for partner_id in voter.list_voting_partners(&group) {
                let (witness, results) = cluster.call_node(partner_id, &request).await.ok()??;
                positions.push(witness);
                let mut results = results.into_iter();
                request.0.candidates.retain(|_| results.next() == Some(true));
            }
            // Three holders are no protection here, because two of them will drop the record. Each
            // start is compared with one partner at least, so the witnesses are not needed (R20).
            if guard!("R20.purge") && !request.0.candidates.is_empty() {
                cluster.store_on_voters(&positions, WitnessPolicy::Required).await.ok()?;
            }
            candidates.append(&mut request.0.candidates);
        }
        let is_complete = candidates.len() == local_candidates.len() && is_listing_final;
        Some(ConfirmedGroup { group_id, group, candidates, is_complete })
    }

    async fn purge_confirmed(&self, confirmed_groups: Vec<ConfirmedGroup>) -> bool {
        if confirmed_groups.is_empty() {
            return true;
        }
        let groups =
            confirmed_groups.iter().map(|confirmed| (confirmed.group_id, confirmed.group.epoch));
        let request = RaiseEpochs { groups: groups.collect() };
        let Ok(Ok(reply)) = self.replica.cluster.call_controller(&request).await else {
            return false;
        };
        self.replica.cluster.merge_state(reply.update);
        let mut is_complete = true;
        for confirmed in &confirmed_groups {
            is_complete &= reply.raised.contains(&confirmed.group_id)
                && self.purge_in_next_epoch(confirmed).await.is_some();
        }
        is_complete
    }

    async fn purge_in_next_epoch(&self, confirmed: &ConfirmedGroup) -> Option<()> {
        let replica @ Replica { cluster, voter, log, .. } = self.replica;
        let ConfirmedGroup { group_id, group, ref candidates, .. } = *confirmed;
        let group_epoch = group.epoch.next();
        self.get_purgeable_group(group_id).filter(|current| current.epoch == group_epoch)?;
        let partner_ids = voter.list_voting_partners(&group);
        let push = PushState { update: cluster.state().select_entries([group_id], []) };
        log.wait_until_metadata_durable().await;
        for &partner_id in &partner_ids {
            cluster.call_node(partner_id, &push).await.ok()?;
        }
        for chunk in candidates.chunks(CANDIDATES_PER_MESSAGE) {
            let request =
                PurgeRecords(PurgeBatch { group_id, group_epoch, candidates: chunk.to_vec() });
            let calls = partner_ids.iter().map(async |&partner_id| {
                retry_on_timeout(replica, || cluster.call_node(partner_id, &request)).await
            });
            let (replies, ()) =
                tokio::join!(biased; join_all(calls), purge_records(replica, self.rows, &request));
            replies.into_iter().collect::<Option<()>>()?;
        }
        Some(())
    }
}
