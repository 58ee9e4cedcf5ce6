//! A node whose votes had no certificates takes its partners' latest records before it votes (R9).
//!
//! If all processes stopped directly after a write with two copies, no stored position shows that one
//! member has since lost it. That member and the third would then be a majority without the write.
//!
//! The node has cast no vote in the group since its start, so an adoption equals a write-back that
//! arrived before its stop. It obeys the fences that the node had then, not those that it merged since.

use std::collections::{BTreeMap, BTreeSet};

use futures::{TryStreamExt, stream};
use qblock_protocol::Method;
use qblock_protocol::message::block::ReadCopy;
use qblock_protocol::message::change::{ListRecentEntries, RecentEntries};
use qblock_protocol::message::repair::Entry;
use qblock_protocol::{
    AttachEpoch, BlockKey, BlockState, ClusterState, Content, GroupEntry, GroupId, Member,
    PageMask, PayloadStatus, RecordKind, VolumeId, guard,
};
use qblock_quorum::CallError;
use qblock_store::{AcceptKind, Reservation, Scope, SpaceClass};

use super::CALL_ATTEMPT_COUNT;
use crate::entries::{LISTING_PAGE_SIZE, MUTATIONS_PER_COMMIT};
use crate::replica::Replica;

const CONCURRENT_ADOPTION_COUNT: usize = 16;

pub(super) struct PartnerUnavailable;

/// The fences and groups that this start has recovered.
#[derive(Default)]
pub(crate) struct BootEntries {
    fences: BTreeMap<VolumeId, AttachEpoch>,
    groups: BTreeMap<GroupId, GroupEntry>,
}

impl BootEntries {
    /// Call it before the node merges any state from another process.
    pub(super) fn from_state(state: &ClusterState) -> Self {
        Self {
            fences: state.iter_volumes().map(|it| (it.volume_id, it.attach_epoch)).collect(),
            groups: state.iter_groups().map(|(group_id, &group)| (group_id, group)).collect(),
        }
    }
}

/// Returns the entry of `key`'s group if both this node and `partner` are voters in it.
fn find_shared_group(replica: &Replica, partner: Member, key: BlockKey) -> Option<GroupEntry> {
    let member = replica.identity.get_member()?;
    let group = *replica.cluster.state().get_group(replica.voter.compute_group_id(key))?;
    (group.is_voter(member) && group.is_voter(partner)).then_some(group)
}

/// A record that no stored position covers is pending, or at the end of the recovered log.
pub(super) async fn handle_list_recent_entries(
    replica: &Replica,
    ListRecentEntries { sender, after }: ListRecentEntries,
) -> RecentEntries {
    let mut keys = replica.store.recovered_keys().to_vec();
    replica.entries.visit_entries(&Scope::Pending, |key, _| keys.push(key)).await;
    keys.retain(|&key| Some(key) > after);
    keys.sort();
    keys.dedup();
    let entries: Vec<_> = (keys.into_iter())
        .filter(|&key| find_shared_group(replica, sender, key).is_some())
        .filter_map(|key| Some((key, replica.store.get_state(key)?)))
        .filter(|(_, state)| state.record.kind != RecordKind::Absent)
        .take(LISTING_PAGE_SIZE)
        .collect();
    let keys = entries.iter().map(|&(key, _)| key);
    let update = replica.cluster.state().select_entries(
        BTreeSet::from_iter(keys.clone().map(|key| replica.voter.compute_group_id(key))),
        BTreeSet::from_iter(keys.clone().map(|key| key.volume_id)),
    );
    if let Some(sequence) = keys.map(|key| replica.store.get_block_sequence(key)).max() {
        replica.log.wait_for_sequence(sequence).await;
    }
    RecentEntries { entries, update }
}

/// Does nothing unless the node has uncertified votes, and has yet to adopt from `partner`.
pub(super) async fn adopt_recent_entries(
    replica: &Replica,
    partner: Member,
) -> Result<(), PartnerUnavailable> {
    let mut after = None;
    while let Some(sender) = replica.identity.get_member()
        && guard!("R9.adoption")
        && replica.journal.metadata().has_uncertified_votes
        && !replica.identity.is_compared(partner)
    {
        let request = ListRecentEntries { sender, after };
        let RecentEntries { entries, update } = call_partner(replica, partner, &request).await?;
        let groups = BTreeMap::from_iter(update.groups.iter().copied());
        replica.cluster.merge_state(update);
        let adoptions = entries.iter().filter_map(|&(key, state)| {
            let (group_id, boot) =
                (replica.voter.compute_group_id(key), replica.identity.boot_entries.borrow());
            // A later member has joined from this node, which was voting by then.
            boot.groups.get(&group_id)?.iter_participants().find(|&it| it == partner)?;
            let group = groups.get(&group_id)?;
            let fence = boot.fences.get(&key.volume_id).copied().unwrap_or_default();
            Some(Ok(Adoption { replica, partner, group, fence, key, state }))
        });
        stream::iter(adoptions)
            .try_for_each_concurrent(CONCURRENT_ADOPTION_COUNT, Adoption::store_entry)
            .await?;
        after = entries.get(LISTING_PAGE_SIZE - 1).map(|&(key, _)| key);
        if after.is_none() {
            break;
        }
    }
    Ok(())
}

/// The reply waits for `partner`'s disk, so each attempt has `call_timeout`, not `reply_timeout`.
async fn call_partner<M: Method>(
    replica: &Replica,
    partner: Member,
    request: &M,
) -> Result<M::Reply, PartnerUnavailable> {
    for _ in 0..CALL_ATTEMPT_COUNT {
        match replica.cluster.call_node(partner.node_id, request).await {
            Ok(reply) => return Ok(reply),
            Err(CallError::TimedOut(_)) => {}
            Err(_) => break,
        }
    }
    tracing::warn!(?partner, "cannot adopt the recent records of an unavailable partner");
    Err(PartnerUnavailable)
}

struct Adoption<'a> {
    replica: &'a Replica,
    partner: Member,
    /// The group's entry on `partner` when it reported `state`.
    group: &'a GroupEntry,
    fence: AttachEpoch,
    key: BlockKey,
    state: BlockState,
}

impl Adoption<'_> {
    fn is_permitted(&self) -> bool {
        let Self { replica, partner, group, fence, key, state } = *self;
        let local = replica.entries.get_block_state(key);
        local.ballot < state.ballot
            && (state.is_committed || local.check_ballot(state.ballot, fence).is_ok())
            && find_shared_group(replica, partner, key).is_some_and(|own| own.epoch == group.epoch)
            && !replica.identity.may_vote(group)
            && replica.entries.is_reachable(key)
    }

    /// Skips a record for which this node has no space, or `partner` no intact payload.
    async fn store_entry(self) -> Result<(), PartnerUnavailable> {
        let Self { replica, partner, key, state, .. } = self;
        let (store, BlockState { ballot, record, .. }) = (&replica.store, state);
        if !self.is_permitted() {
            return Ok(());
        }
        let (mut content, mut slot) = (Content::Omitted, Reservation::default());
        if !state.is_committed
            && (record.kind, state.payload_status) == (RecordKind::Payload, PayloadStatus::Present)
        {
            let request = ReadCopy { key, version: record.version, pages: PageMask::ALL };
            let block = call_partner(replica, partner, &request).await?;
            let Some(block) = block.filter(|block| block.verify(key).is_ok()) else {
                return Ok(());
            };
            let class =
                if store.has_slot(key) { SpaceClass::Overwrite } else { SpaceClass::Repair };
            content = Content::Block(block);
            slot = store.reserve(class, 1).await.unwrap_or_default();
        }
        replica.log.wait_for_space(MUTATIONS_PER_COMMIT, 0).await;
        if !self.is_permitted() {
            return Ok(());
        }
        if state.is_committed {
            replica.entries.repair_entry(&Entry { key, state, committed_predecessor: None });
        } else if record.kind == RecordKind::Tombstone || content != Content::Omitted {
            store.accept_as(AcceptKind::Replicated, key, ballot, record, &content, &mut slot).ok();
        }
        Ok(())
    }
}
