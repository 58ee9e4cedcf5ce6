//! Reads a partner's entries and applies them to this node's.

use std::collections::BTreeSet;
use std::mem;

use qblock_protocol::message::repair::{
    Entry, EntryPage, FindSettledGroups, GroupHeader, ListEntries, ReadEntries, Selection,
};
use qblock_protocol::{Ballot, BlockKey, GroupId, NodeId, RecordKind, Revision, guard};
use qblock_quorum::{CallError, VoterPosition, WitnessPolicy};
use qblock_store::WriteError;
use tokio::task::yield_now;

use super::{RepairError, cast_member_vote};
use crate::entries::{
    LISTING_PAGE_SIZE, MUTATION_BATCH_SIZE, MUTATIONS_PER_COMMIT, is_floor_ballot,
};
use crate::replica::Replica;
use crate::voted_sequences::VoteScope;

/// A listing of a partner's entries, which the partner serves only as a voter of `group`.
pub(crate) struct EntryPager<'a> {
    replica: &'a Replica,
    partner_id: NodeId,
    /// `None` after the last page.
    request: Option<ListEntries>,
}

impl<'a> EntryPager<'a> {
    pub fn new(
        replica: &'a Replica,
        partner_id: NodeId,
        group: GroupHeader,
        selection: Selection,
    ) -> Self {
        let request = ListEntries { group, known_revision: Revision::ZERO, selection, after: None };
        Self { replica, partner_id, request: Some(request) }
    }

    /// Returns the next page, or `None` at the end. Merges the partner's newer cluster state.
    pub async fn fetch_page(&mut self) -> Result<Option<EntryPage>, CallError> {
        let Some(request) = &mut self.request else { return Ok(None) };
        let cluster = &self.replica.cluster;
        request.known_revision = cluster.state().revision();
        let volume_id = match request.selection {
            Selection::Volume { volume_id, .. } => Some(volume_id),
            Selection::Buckets(_) | Selection::Unsettled => None,
        };
        let connection = cluster.connect_node(self.partner_id)?;
        let mut page = cluster
            .call_with_state(&connection, request, &[request.group.group_id], volume_id.as_slice())
            .await?;
        cluster.merge_state(mem::take(&mut page.update));
        self.replica.counters.borrow_mut().listed_entry_count += page.entries.len() as u64;
        request.after = page.next;
        self.request.take_if(|request| request.after.is_none());
        Ok(Some(page))
    }
}

/// Returns the groups in which the partner has no floor and no unsettled entry. Merges its newer
/// cluster state.
pub(crate) async fn find_settled_groups(
    replica: &Replica,
    partner_id: NodeId,
    headers: &[GroupHeader],
) -> Result<BTreeSet<GroupId>, CallError> {
    let cluster = &replica.cluster;
    let request =
        FindSettledGroups { known_revision: cluster.state().revision(), groups: headers.to_vec() };
    let group_ids = Vec::from_iter(headers.iter().map(|header| header.group_id));
    let connection = cluster.connect_node(partner_id)?;
    let reply = cluster.call_with_state(&connection, &request, &group_ids, &[]).await?;
    cluster.merge_state(reply.update);
    Ok(reply.group_ids)
}

/// Returns whether `entry` may restore a key that all members have purged since it was requested, at
/// `reply_count`. A partner that has compared digests since then keeps no row for it (R16).
fn may_be_purged(replica: &Replica, entry: &Entry, reply_count: u64) -> bool {
    entry.state.record.kind != RecordKind::Payload
        && entry.state.is_committed
        && replica.comparisons.borrow().reply_count() != reply_count
        && replica.store.get_state(entry.key).is_none()
}

/// Calls `apply` for each of the partner's selected entries, as long as this node votes in `group`.
/// Its second argument is [`may_be_purged`].
pub(crate) async fn apply_partner_listing(
    replica: &Replica,
    partner_id: NodeId,
    group: GroupHeader,
    selection: Selection,
    apply: impl Fn(&Entry, bool) -> Result<(), WriteError>,
) -> Result<(), RepairError> {
    let mut pager = EntryPager::new(replica, partner_id, group, selection);
    let get_reply_count = || replica.comparisons.borrow().reply_count();
    while let (reply_count, Some(page)) = (get_reply_count(), pager.fetch_page().await?) {
        for entries in page.entries.chunks(MUTATION_BATCH_SIZE) {
            replica.log.wait_for_space(entries.len() * MUTATIONS_PER_COMMIT, 0).await;
            if !replica.voter.is_voting_in(group) {
                return Err(RepairError::EpochChanged);
            }
            entries
                .iter()
                .try_for_each(|entry| apply(entry, may_be_purged(replica, entry, reply_count)))?;
            yield_now().await;
        }
    }
    Ok(())
}

/// The pending records in one reply of a partner.
pub(crate) struct PendingRecords {
    partner: VoterPosition,
    pub ballots: Vec<(BlockKey, Ballot)>,
}

/// Marks the records that are pending under the same ballot on the partner and on this node, once
/// both positions are stored (R20).
pub(crate) async fn recover_marks(replica: &Replica, records: &PendingRecords) -> Option<()> {
    let is_shared = |&(key, ballot): &(BlockKey, Ballot)| {
        let state = replica.store.get_state(key);
        !is_floor_ballot(ballot) && state.is_some_and(|it| it.ballot == ballot && !it.is_committed)
    };
    let ballots = Vec::from_iter(records.ballots.iter().copied().filter(is_shared));
    if ballots.is_empty() {
        return None;
    }
    let vote = cast_member_vote(replica, VoteScope::Witnesses).await?;
    let voters = [VoterPosition::from_vote(vote.value, &vote), records.partner];
    if guard!("R20.recovered-mark") {
        replica.cluster.certify_votes(&voters, WitnessPolicy::Required).await.ok()?;
    }
    for ballots in ballots.chunks(MUTATION_BATCH_SIZE) {
        replica.log.wait_for_space(ballots.len() * MUTATIONS_PER_COMMIT, 0).await;
        for &(key, ballot) in ballots.iter().filter(|&pending| is_shared(pending)) {
            let is_marked = replica.entries.apply_commit_mark(key, ballot);
            replica.counters.borrow_mut().recovered_commit_mark_count += u64::from(is_marked);
        }
        yield_now().await;
    }
    Some(())
}

/// Takes the commit marks and newer committed records that the partner has for `keys`. Returns its
/// pending records.
pub(crate) async fn synchronize_keys(
    replica: &Replica,
    partner_id: NodeId,
    keys: &[BlockKey],
) -> Result<Vec<PendingRecords>, CallError> {
    let mut pending_records = Vec::new();
    for keys in keys.chunks(LISTING_PAGE_SIZE) {
        let keys = (keys.iter())
            .filter_map(|&key| {
                Some((
                    key,
                    replica.voter.get_voting_group(replica.voter.compute_group_id(key))?.epoch,
                ))
            })
            .collect();
        let request = ReadEntries { known_revision: replica.cluster.state().revision(), keys };
        let reply_count = replica.comparisons.borrow().reply_count();
        let reply = replica.cluster.call_node(partner_id, &request).await?;
        replica.cluster.merge_state(reply.update);
        let mut ballots = Vec::new();
        for entries in reply.entries.chunks(MUTATION_BATCH_SIZE) {
            replica.log.wait_for_space(entries.len() * MUTATIONS_PER_COMMIT, 0).await;
            for &(ref entry, group_epoch) in entries {
                let group_id = replica.voter.compute_group_id(entry.key);
                if replica.voter.is_voting_in(GroupHeader { group_id, group_epoch })
                    && !may_be_purged(replica, entry, reply_count)
                {
                    replica.entries.repair_entry(entry);
                    ballots.extend(
                        (!entry.state.is_committed).then_some((entry.key, entry.state.ballot)),
                    );
                }
            }
            yield_now().await;
        }
        let partner = reply.vote.map(|vote| VoterPosition::from_vote(vote.value, &vote));
        pending_records.extend(partner.map(|partner| PendingRecords { partner, ballots }));
    }
    Ok(pending_records)
}
