//! A node whose log can lack votes that no stored position shows takes its partners' newer records
//! before it votes (R9).
//!
//! No position covers a decision with three votes before the next report, or any vote of format 3 or
//! earlier. If two members have lost such a decision, they would be a majority without it.
//!
//! The node has cast no vote in the group since its start, so an adoption equals a write-back that
//! arrived before its stop. It obeys the fences that the node had then, not those that it merged since,
//! also after a restart. A partner does not count while the node lacks the space for one of its records.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::time::Duration;

use futures::{TryStreamExt, stream};
use qblock_protocol::message::block::VoteError;
use qblock_protocol::message::change::{
    DifferentEntries, ListDifferentEntries, ListRecentEntries, ReadPartialCopy, ReadUnverifiedCopy,
    RecentEntries,
};
use qblock_protocol::message::pending_limit::SuspendPendingLimit;
use qblock_protocol::message::repair::Entry;
use qblock_protocol::message::session::Witness;
use qblock_protocol::{
    AttachEpoch, BlockKey, BlockState, ClusterVersion, Content, GroupEntry, GroupEpoch, GroupId,
    Member, Method, NodeId, Pages, PayloadStatus, RecordKind, VolumeId, guard,
};
use qblock_quorum::CallError;
use qblock_store::{AcceptKind, Reservation, SpaceClass, WriteError};
use tokio::time::sleep;

use super::CALL_ATTEMPT_COUNT;
use super::metadata::{AdoptionProgress, MetadataChange};
use super::partial_copies::complete_copy;
use super::positions::is_same_boot;
use crate::entries::{LISTING_PAGE_SIZE, MUTATIONS_PER_COMMIT, is_floor_ballot};
use crate::replica::Replica;

/// Approximate size of one request. A group without entries takes 4 bytes, and a full one about 640.
const MAX_REQUEST_BYTES: usize = 256 << 10;
/// Below this rate of listings from all partners together, the start stops waiting for them.
const MIN_LISTINGS_PER_SECOND: f64 = 10.0;
const CONCURRENT_ADOPTION_COUNT: usize = 16;

#[derive(Debug, thiserror::Error)]
pub(super) enum AdoptionError {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error("the store has refused a listed record: {0}")]
    Store(#[from] WriteError),
}

/// What this start has recovered.
#[derive(Default)]
pub(crate) struct BootEntries {
    fences: BTreeMap<VolumeId, AttachEpoch>,
    groups: BTreeMap<GroupId, GroupEntry>,
    /// Empty if an earlier start has stored positions without completing its adoption.
    positions: BTreeMap<NodeId, Witness>,
    /// The partners whose process has run since before the end of the recovered log. Such a partner
    /// has every decision with three votes that the log lacks.
    uninterrupted_partners: BTreeSet<Member>,
    /// The partners that have listed a record which the store has refused.
    refused_partners: BTreeSet<Member>,
    /// The listings that all partners together have returned.
    listing_count: u64,
}

/// Makes an unconfirmed start adopt, and every later one until a confirmation. Call it before the node
/// stores a position or merges any state from another process.
pub(crate) fn prepare_adoption(replica: &Replica) {
    let positions = if replica.journal.metadata().has_uncertified_votes {
        guard!("R9.interrupted-adoption", BTreeMap::new(), else collect_positions(replica))
    } else if !replica.identity.is_confirmed() && guard!("R9.adoption-after-reboot") {
        replica.journal.append_metadata(MetadataChange::SetUncertifiedVotes(true));
        collect_positions(replica)
    } else {
        return;
    };
    let state = replica.cluster.state();
    let fences =
        BTreeMap::from_iter(state.iter_volumes().map(|it| (it.volume_id, it.attach_epoch)));
    if replica.journal.metadata().adoption.is_none() && guard!("R9.adoption-keeps-first-fences") {
        let progress =
            AdoptionProgress { fences: fences.clone(), counted_partners: BTreeSet::new() };
        replica.journal.append_metadata(MetadataChange::SetAdoption(Some(progress)));
    }
    replica.identity.boot_entries.replace(BootEntries {
        fences,
        groups: state.iter_groups().map(|(group_id, &group)| (group_id, group)).collect(),
        positions,
        ..BootEntries::default()
    });
}

/// Call it before `partner`'s comparison counts. Each later vote awaits the journal.
pub(super) fn record_counted_partner(replica: &Replica, partner: Member) {
    let is_new = (replica.journal.metadata().adoption.as_ref())
        .is_some_and(|progress| !progress.counted_partners.contains(&partner));
    if is_new && guard!("R9.adoption-records-counted-partner") {
        replica.journal.append_metadata(MetadataChange::AddCountedPartner(partner));
    }
}

/// Call it before a confirmed start votes, which it may do without having counted both partners.
pub(super) fn clear_adoption_progress(replica: &Replica) {
    if replica.journal.metadata().adoption.is_some() {
        replica.journal.append_metadata(MetadataChange::SetAdoption(None));
    }
}

/// Returns whether the store has refused a record of a partner that has yet to count.
pub(super) fn has_refused_record(replica: &Replica) -> bool {
    let boot = replica.identity.boot_entries.borrow();
    boot.refused_partners.iter().any(|&partner| !replica.identity.is_compared(partner))
}

/// Returns the highest fence under which this node can have voted in a group of `partner`.
fn get_voted_fence(replica: &Replica, partner: Member, volume_id: VolumeId) -> AttachEpoch {
    let (metadata, boot) = (replica.journal.metadata(), replica.identity.boot_entries.borrow());
    let fences = match &metadata.adoption {
        Some(progress) if !progress.counted_partners.contains(&partner) => &progress.fences,
        _ => &boot.fences,
    };
    fences.get(&volume_id).copied().unwrap_or_default()
}

fn collect_positions(replica: &Replica) -> BTreeMap<NodeId, Witness> {
    let metadata = replica.journal.metadata();
    metadata.positions.iter().map(|(&node_id, stored)| (node_id, stored.witness)).collect()
}

/// Returns the entry of `key`'s group if both this node and `partner` are voters in it.
pub(super) fn find_shared_group(
    replica: &Replica,
    partner: Member,
    key: BlockKey,
) -> Option<GroupEntry> {
    let member = replica.identity.get_member()?;
    let group = *replica.cluster.state().get_group(replica.voter.compute_group_id(key))?;
    (group.is_voter(member) && group.is_voter(partner)).then_some(group)
}

/// Does nothing unless the node has uncertified votes, and has yet to adopt from `partner`, whose
/// present boot this node must have compared.
pub(super) async fn adopt_entries(
    replica: &Replica,
    partner: Witness,
) -> Result<(), AdoptionError> {
    {
        let mut boot = replica.identity.boot_entries.borrow_mut();
        let recovered = boot.positions.get(&partner.member.node_id);
        if recovered.is_some_and(|&recovered| is_same_boot(recovered, partner)) {
            boot.uninterrupted_partners.insert(partner.member);
        }
    }
    // A refusal ends no listing, because a later record can free the space for the next attempt.
    let refusal = Cell::new(None);
    let adoption = async {
        match adopt_different_entries(replica, partner, &refusal).await {
            Err(error) if error.is_unknown_method() => {
                adopt_recent_entries(replica, partner.member, &refusal).await
            }
            result => result,
        }
    };
    let result = tokio::select! {
        biased;
        result = adoption => result,
        duration = wait_until_start_stalls(replica) => Err(CallError::TimedOut(duration)),
    };
    let result = match refusal.take() {
        Some(error) if guard!("R9.adoption-awaits-space") => Err(AdoptionError::Store(error)),
        _ => result.map_err(AdoptionError::Call),
    };
    result.inspect_err(|error| {
        tracing::warn!(partner = ?partner.member, %error, "cannot adopt the records of a partner");
    })
}

/// Returns once the listings have delayed the start as long as a silent partner does, with little
/// progress, and returns that time. Time alone would also end those of healthy partners with much data.
/// The adoption is repeated after the start, without a limit.
async fn wait_until_start_stalls(replica: &Replica) -> Duration {
    let interval = replica.config.cluster.call_timeout;
    let min_listing_count = (interval.as_secs_f64() * MIN_LISTINGS_PER_SECOND) as u64;
    let count_listings = || replica.identity.boot_entries.borrow().listing_count;
    let mut stalled_interval_count = 0;
    while stalled_interval_count < CALL_ATTEMPT_COUNT {
        let previous_count = count_listings();
        sleep(interval).await;
        let is_stalled = count_listings() < previous_count + min_listing_count;
        stalled_interval_count = if is_stalled { stalled_interval_count + 1 } else { 0 };
    }
    if replica.identity.get_checked_member().is_some() || !guard!("R9.start-skips-slow-adoption") {
        return pending().await;
    }
    interval * CALL_ATTEMPT_COUNT as u32
}

/// Returns the digests of as many leading groups as fit one request.
fn collect_digests(replica: &Replica, group_ids: &[GroupId]) -> Vec<(GroupId, Vec<u64>)> {
    let (mut groups, mut request_bytes) = (Vec::new(), 0);
    for &group_id in group_ids {
        let digests = replica.store.get_bucket_digests(group_id);
        let digest_count = digests.iter().rposition(|&it| it != 0).map_or(0, |index| index + 1);
        let digests = digests[..digest_count].to_vec();
        request_bytes += 4 + digests.iter().map(|&it| if it == 0 { 1 } else { 10 }).sum::<usize>();
        groups.push((group_id, digests));
        if request_bytes >= MAX_REQUEST_BYTES {
            break;
        }
    }
    groups
}

fn is_adopting(replica: &Replica, partner: Member) -> bool {
    guard!("R9.adoption")
        && replica.journal.metadata().has_uncertified_votes
        && !replica.identity.is_compared(partner)
}

/// Returns whether `partner` can be the only member that has a decision of the group. A member that
/// is not in the recovered map has joined from this node, which was voting by then.
fn needs_adoption(replica: &Replica, partner: Member, group_id: GroupId) -> bool {
    let boot = replica.identity.boot_entries.borrow();
    let is_other_holder = |member: &Member| {
        *member != partner
            && boot.uninterrupted_partners.contains(member)
            && guard!("R9.uninterrupted-partner")
    };
    boot.groups.get(&group_id).is_some_and(|group| {
        group.iter_participants().any(|member| member == partner)
            && !group.members.iter().any(is_other_holder)
    })
}

async fn adopt_different_entries(
    replica: &Replica,
    partner: Witness,
    refusal: &Cell<Option<WriteError>>,
) -> Result<(), CallError> {
    if !is_adopting(replica, partner.member) {
        return Ok(());
    }
    let is_needed = |group_id: &GroupId| needs_adoption(replica, partner.member, *group_id);
    let local_ids = Vec::from_iter(replica.groups.borrow().iter().map(|(group_id, _)| group_id));
    let mut group_ids = Vec::from_iter(local_ids.into_iter().filter(is_needed));
    let mut after = None;
    while !group_ids.is_empty() && is_adopting(replica, partner.member) {
        let request = ListDifferentEntries {
            boot_id: partner.position.boot_id,
            known_revision: replica.cluster.state().revision(),
            groups: collect_digests(replica, &group_ids),
            after,
        };
        let reply = call_partner(replica, partner.member, &request).await?;
        let DifferentEntries { entries, completed_group_count, next, update } =
            reply.ok_or(CallError::Refused(VoteError::Abstained))?;
        replica.identity.boot_entries.borrow_mut().listing_count += 1;
        replica.cluster.merge_state(update);
        store_entries(replica, partner.member, &entries, refusal).await?;
        group_ids.drain(..request.groups.len().min(completed_group_count as usize));
        after = next.filter(|_| group_ids.first().is_some_and(is_needed));
        group_ids.retain(is_needed);
    }
    Ok(())
}

async fn adopt_recent_entries(
    replica: &Replica,
    partner: Member,
    refusal: &Cell<Option<WriteError>>,
) -> Result<(), CallError> {
    let mut after = None;
    while let Some(sender) = replica.identity.get_member()
        && is_adopting(replica, partner)
    {
        let request = ListRecentEntries { sender, after };
        let RecentEntries { entries, update } = call_partner(replica, partner, &request).await?;
        let groups = BTreeMap::from_iter(update.groups.iter().copied());
        replica.cluster.merge_state(update);
        after = entries.get(LISTING_PAGE_SIZE - 1).map(|&(key, _)| key);
        let entries = entries.into_iter().filter_map(|(key, state)| {
            let group = groups.get(&replica.voter.compute_group_id(key))?;
            Some((Entry { key, state, committed_predecessor: None }, group.epoch))
        });
        store_entries(replica, partner, &Vec::from_iter(entries), refusal).await?;
        if after.is_none() {
            break;
        }
    }
    Ok(())
}

/// Stores the highest acceptable entry of each key. Sets `refusal` if the store refuses one.
async fn store_entries(
    replica: &Replica,
    partner: Member,
    entries: &[(Entry, GroupEpoch)],
    refusal: &Cell<Option<WriteError>>,
) -> Result<(), CallError> {
    stream::iter(entries.chunk_by(|(first, _), (second, _)| first.key == second.key).map(Ok))
        .try_for_each_concurrent(CONCURRENT_ADOPTION_COUNT, async |key_entries| {
            for &(entry, group_epoch) in key_entries {
                match (Adoption { replica, partner, group_epoch, entry }).store_entry().await {
                    Err(AdoptionError::Call(error)) => return Err(error),
                    Err(AdoptionError::Store(error)) => {
                        replica.identity.boot_entries.borrow_mut().refused_partners.insert(partner);
                        refusal.set(Some(error));
                        break;
                    }
                    Ok(()) => {}
                }
            }
            Ok(())
        })
        .await
}

/// The reply waits for `partner`'s disk, so each attempt has `call_timeout`, not `reply_timeout`.
async fn call_partner<M: Method>(
    replica: &Replica,
    partner: Member,
    request: &M,
) -> Result<M::Reply, CallError> {
    for _ in 1..CALL_ATTEMPT_COUNT {
        match replica.cluster.call_node(partner.node_id, request).await {
            Err(CallError::TimedOut(_)) => {}
            result => return result,
        }
    }
    replica.cluster.call_node(partner.node_id, request).await
}

struct Adoption<'a> {
    replica: &'a Replica,
    partner: Member,
    /// The group's epoch on `partner` when it reported `entry`.
    group_epoch: GroupEpoch,
    entry: Entry,
}

impl Adoption<'_> {
    fn is_permitted(&self) -> bool {
        let Self { replica, partner, group_epoch, entry: Entry { key, state, .. } } = *self;
        replica.entries.get_block_state(key).ballot < state.ballot
            && needs_adoption(replica, partner, replica.voter.compute_group_id(key))
            && find_shared_group(replica, partner, key).is_some_and(|group| {
                group.epoch == group_epoch && !replica.identity.may_vote(&group)
            })
            && replica.entries.is_reachable(key)
    }

    /// Returns whether the entry is pending under a ballot that the node could accept before its stop.
    fn is_pending_record_acceptable(&self) -> bool {
        let Self { replica, partner, entry: Entry { key, state, .. }, .. } = *self;
        let fence = get_voted_fence(replica, partner, key.volume_id);
        let local = replica.entries.get_block_state(key);
        guard!("R9.adoption-of-pending-record")
            && !state.is_committed
            && !is_floor_ballot(state.ballot)
            && local.check_ballot(state.ballot, fence).is_ok()
    }

    /// Reserves a slot as a write-back does, falling back to those that R15 retains. The suspension stays
    /// current, because this node sends `partner` no limit before that partner counts.
    async fn reserve_slot(&self) -> Result<Reservation, AdoptionError> {
        let Self { replica, partner, entry: Entry { key, .. }, .. } = *self;
        let store = &replica.store;
        let class = if store.has_slot(key) { SpaceClass::Overwrite } else { SpaceClass::Repair };
        let result = store.reserve(class, 1).await;
        if result.is_err()
            && guard!("R9.adoption-uses-retained-slots")
            && let Some(grantor) = replica.identity.get_member()
            && call_partner(replica, partner, &SuspendPendingLimit { grantor }).await?.is_some()
            && is_adopting(replica, partner)
        {
            return Ok(store.reserve(SpaceClass::WriteBack, 1).await?);
        }
        Ok(result?)
    }

    async fn fetch_block(&self) -> Result<Option<Pages>, CallError> {
        let Self { replica, partner, entry: Entry { key, state, .. }, .. } = *self;
        // A partner that has rebooted too does not know yet that this node has compared its log.
        let request = ReadUnverifiedCopy { key, version: state.record.version };
        let block = call_partner(replica, partner, &request).await?;
        let block = block.filter(|block| block.verify(key).is_ok());
        if block.is_none()
            && replica.cluster.state().cluster_version() >= ClusterVersion::V5
            && guard!("R9.adoption-completes-damaged-copy")
            && let Some(copy) = call_partner(replica, partner, &ReadPartialCopy(request)).await?
        {
            return Ok(complete_copy(replica, key, copy).await);
        }
        Ok(block)
    }

    /// Skips an unreplicated pending record of which a page is intact neither on `partner` nor here.
    async fn store_entry(self) -> Result<(), AdoptionError> {
        let Self { replica, entry: Entry { key, state, .. }, .. } = self;
        let (store, BlockState { ballot, record, .. }) = (&replica.store, state);
        if !self.is_permitted() {
            return Ok(());
        }
        let (mut content, mut slot) = (None, Ok(Reservation::default()));
        if record.kind != RecordKind::Payload || store.has_payload(key, record.version) {
            content = Some(Content::Omitted);
        } else if state.payload_status != PayloadStatus::Missing
            && self.is_pending_record_acceptable()
        {
            content = self.fetch_block().await?.map(Content::Block);
            if content.is_some() {
                slot = self.reserve_slot().await;
            }
        }
        replica.log.wait_for_space(MUTATIONS_PER_COMMIT + 1, 0).await;
        if !self.is_permitted() {
            return Ok(());
        }
        replica.entries.apply_partner_entry(&self.entry)?;
        if !self.is_pending_record_acceptable() {
            return Ok(());
        }
        match (content, slot) {
            (Some(content), Ok(mut slot)) => {
                store.accept_as(
                    AcceptKind::Replicated,
                    key,
                    ballot,
                    record,
                    &content,
                    &mut slot,
                )?;
            }
            // R15 retains no slot for a replicated version, which needs none (R1).
            _ if state.is_replicated && guard!("R9.adoption-without-payload") => {
                store.accept_without_payload(key, ballot, record)?;
                replica.events.report_incomplete_key(key);
            }
            (_, Err(error)) => return Err(error),
            (None, Ok(_)) => {}
        }
        Ok(())
    }
}
