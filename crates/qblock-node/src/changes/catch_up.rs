//! Makes a joining node's entries for each group the highest of both remaining members' (R8).
//!
//! The same pass serves the background copy and the last difference. It compares the members with
//! what this node holds, so it needs no record of earlier passes, and corrects any earlier state.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use qblock_protocol::message::block::{CopyStatus, ReadCopy, VerifyCopy};
use qblock_protocol::message::change::{
    ChangeReason, CurrentBlock, FetchCurrentBlock, ReadUnverifiedCopy,
};
use qblock_protocol::message::repair::{GroupHeader, Selection};
use qblock_protocol::message::session::FetchEntries;
use qblock_protocol::{
    AttachEpoch, BlockKey, BlockState, GroupEntry, GroupId, Member, NodeId, PageMask, Pages,
    PayloadStatus, VolumeId, guard,
};
use qblock_store::{
    DIGEST_BUCKET_COUNT, Reservation, Scope, SpaceClass, WriteError, compute_bucket_index,
};

use super::admission::get_space_class;
use super::earlier_copies::drop_entry;
use super::join::{CONCURRENT_BLOCK_COUNT, Join, JoinError, check_epoch};
use super::key_copy::{CopyAction, KeyCopy, SourceStates};
use crate::entries::MUTATIONS_PER_COMMIT;
use crate::floor_transfer::{
    RequiredFloors, SourceFloors, fetch_source_floors, has_floor_space, replace_floors,
};
use crate::member_health::{MemberHealth, get_member_health};
use crate::pacer::TransferKind;
use crate::repair::{EntryPager, find_different_buckets};
use crate::replica::Replica;

/// Approximate number of keys that are listed and held in memory at once.
const KEYS_PER_CHUNK: usize = 4096;

/// Groups whose floors are requested at once, and groups that are copied at once in the background.
const CONCURRENT_SURVEY_COUNT: usize = 16;
const CONCURRENT_GROUP_COUNT: usize = 4;

/// What a pass learns about a batch of groups before it lists the entries.
#[derive(Default)]
struct Survey<'a> {
    /// Of each remaining member.
    floors: [SourceFloors; 2],
    /// Each group with the buckets in which a remaining member's entries may differ from this node's.
    bucket_masks: Vec<(CatchUp<'a>, u64)>,
}

#[derive(Clone, Copy)]
pub(super) struct CatchUp<'a> {
    replica: &'a Replica,
    join: &'a Join<'a>,
    pub header: GroupHeader,
    /// Whether the change has begun, so that the group waits for this pass.
    is_last_pass: bool,
    /// The two remaining members.
    pub sources: [Member; 2],
}

fn get_bucket_bit(key: BlockKey) -> u64 {
    1 << compute_bucket_index(key.volume_id, key.block_index.to_stripe_index())
}

impl<'a> CatchUp<'a> {
    /// `group` must contain the offer's leaving member.
    pub fn new(join: &'a Join<'a>, group_id: GroupId, group: GroupEntry) -> Self {
        let mut members = group.members;
        members.sort_by_key(|&member| (member == join.offer.change.leaving, member));
        Self {
            replica: join.replica,
            join,
            header: GroupHeader { group_id, group_epoch: group.epoch },
            is_last_pass: group.change.is_some(),
            sources: [members[0], members[1]],
        }
    }

    /// Makes one pass over each group, and returns those that succeed with the number of blocks
    /// copied. The result is not yet durable.
    pub async fn run_passes(mut catch_ups: Vec<Self>) -> Vec<(Self, usize)> {
        catch_ups.sort_by_key(|catch_up| catch_up.sources);
        let mut passes = Vec::new();
        for batch in catch_ups.chunk_by(|first, second| first.sources == second.sources) {
            let Self { join, is_last_pass, .. } = batch[0];
            let Survey { floors, bucket_masks } =
                join.record_result(Self::survey_groups(batch).await).unwrap_or_default();
            let required_floors = RequiredFloors::new(&floors);
            let copies = stream::iter(bucket_masks).map(async |(catch_up, mask): (Self, _)| {
                let result = catch_up.copy_differences(mask, &floors, &required_floors).await;
                Some((catch_up, join.record_result(result)?))
            });
            let concurrent_count = if is_last_pass { batch.len() } else { CONCURRENT_GROUP_COUNT };
            let copies = copies.buffer_unordered(concurrent_count).flat_map(stream::iter);
            passes.extend(copies.collect::<Vec<_>>().await);
        }
        passes
    }

    /// Takes groups with equal sources, and leaves out those that a source refuses. A group without
    /// unsettled entries needs no request of its own.
    async fn survey_groups(batch: &[Self]) -> Result<Survey<'a>, JoinError> {
        let Self { replica, join, sources, .. } = batch[0];
        let [first_id, second_id] = sources.map(|source| source.node_id);
        let headers = Vec::from_iter(batch.iter().map(|catch_up| catch_up.header));
        let mut floors = fetch_source_floors(replica, [first_id, second_id], &headers).await?;
        let listings = stream::iter(batch).map(async |catch_up| {
            let result = try_join(
                catch_up.list_unsettled_entries(first_id, &floors[0].settled_group_ids),
                catch_up.list_unsettled_entries(second_id, &floors[1].settled_group_ids),
            );
            join.record_result(result.await)
        });
        let listings: Vec<_> = listings.buffered(CONCURRENT_SURVEY_COUNT).collect().await;
        let (first, second) = try_join(
            find_different_buckets(replica, first_id, &headers),
            find_different_buckets(replica, second_id, &headers),
        )
        .await?;
        let bucket_masks = listings.into_iter().enumerate().filter_map(|(index, listing)| {
            let ((first_floors, first_mask), (second_floors, second_mask)) = listing?;
            let mut bucket_mask = first_mask | second_mask;
            for (node_id, differences) in [(first_id, &first), (second_id, &second)] {
                let mask = differences.bucket_masks[index];
                bucket_mask |=
                    join.record_result(mask.ok_or(JoinError::MemberUnavailable(node_id)))?;
            }
            floors[0].add_group_floors(headers[index].group_id, first_floors);
            floors[1].add_group_floors(headers[index].group_id, second_floors);
            Some((batch[index], bucket_mask))
        });
        Ok(Survey { bucket_masks: bucket_masks.collect(), floors })
    }

    /// Returns the number of blocks copied.
    async fn copy_differences(
        &self,
        bucket_mask: u64,
        floors: &[SourceFloors; 2],
        required_floors: &RequiredFloors<'_>,
    ) -> Result<usize, JoinError> {
        let bucket_mask = bucket_mask | self.find_unsettled_local_buckets().await;

        let (mut copied_count, space_error) = (0, OnceCell::new());
        for chunk_mask in self.split_buckets(bucket_mask) {
            copied_count += stream::iter(self.list_states(chunk_mask).await?)
                .map(|(key, states)| self.copy_key(key, states, floors, &space_error))
                .buffer_unordered(CONCURRENT_BLOCK_COUNT)
                .try_fold(0, async |count, is_copied| Ok(count + usize::from(is_copied)))
                .await?;
        }
        space_error.into_inner().map_or(Ok(()), Err)?;
        check_epoch(self.replica, self.header)?;
        if self.is_last_pass {
            let highest_floors = required_floors.list_floors(self.header.group_id);
            if !highest_floors.is_empty() && !has_floor_space(self.replica) {
                return Err(JoinError::FloorOutOfSpace);
            }
            replace_floors(self.replica, self.header.group_id, highest_floors);
        }
        Ok(copied_count)
    }

    /// Returns the member's floors, and the buckets of its unsettled entries. The replies also carry
    /// the member's fences.
    ///
    /// The floors are read before any entry. A later floor could outrank a record that was
    /// committed after the listing, and so make this node vote that the block is absent.
    async fn list_unsettled_entries(
        &self,
        source_id: NodeId,
        settled_ids: &BTreeSet<GroupId>,
    ) -> Result<(Vec<(VolumeId, AttachEpoch)>, u64), JoinError> {
        let (mut floors, mut bucket_mask) = (Vec::new(), 0);
        if settled_ids.contains(&self.header.group_id) {
            return Ok((floors, bucket_mask));
        }
        // Digests leave out promises, so the entries that can hold one are always compared.
        let mut pager = EntryPager::new(self.replica, source_id, self.header, Selection::Unsettled);
        while let Some(page) = pager.fetch_page().await? {
            floors.extend(page.floors);
            page.entries.iter().for_each(|entry| bucket_mask |= get_bucket_bit(entry.key));
        }
        Ok((floors, bucket_mask))
    }

    /// Returns the buckets in which this node lacks a commit mark or a payload.
    async fn find_unsettled_local_buckets(&self) -> u64 {
        let group_id = self.header.group_id;
        let counts = self.replica.store.get_group_counts(group_id);
        let mut bucket_mask = 0;
        if counts.pending_count > 0 || counts.incomplete_count > 0 {
            let visit = |key, state: BlockState| {
                if !state.is_committed || state.payload_status != PayloadStatus::Present {
                    bucket_mask |= get_bucket_bit(key);
                }
            };
            self.replica.entries.visit_entries(&Scope::Group(group_id), visit).await;
        }
        bucket_mask
    }

    fn split_buckets(&self, bucket_mask: u64) -> Vec<u64> {
        let offered = self.join.offer.groups.iter().find(|(id, _)| *id == self.header.group_id);
        let slot_count = offered.map_or(0, |&(_, slot_count)| slot_count as usize);
        let buckets_per_chunk = (KEYS_PER_CHUNK * DIGEST_BUCKET_COUNT).div_ceil(slot_count.max(1));
        let bits = (0..DIGEST_BUCKET_COUNT).map(|bucket_index| bucket_mask & (1 << bucket_index));
        let bits: Vec<u64> = bits.filter(|&bit| bit != 0).collect();
        bits.chunks(buckets_per_chunk).map(|chunk| chunk.iter().sum()).collect()
    }

    /// Returns every key of the buckets that this node or a remaining member has an entry for.
    async fn list_states(
        &self,
        bucket_mask: u64,
    ) -> Result<BTreeMap<BlockKey, SourceStates>, JoinError> {
        let mut states = BTreeMap::<BlockKey, SourceStates>::new();
        let scope = Scope::GroupBuckets(self.header.group_id, bucket_mask);
        self.replica
            .entries
            .visit_entries(&scope, |key, _| _ = states.insert(key, [None; 2]))
            .await;
        for (source_index, source) in self.sources.iter().enumerate() {
            let selection = Selection::Buckets(bucket_mask);
            let mut pager = EntryPager::new(self.replica, source.node_id, self.header, selection);
            while let Some(page) = pager.fetch_page().await? {
                let volume_ids = page.entries.iter().map(|entry| entry.key.volume_id).collect();
                self.fetch_unknown_volumes(source.node_id, volume_ids).await?;
                for entry in page.entries {
                    states.entry(entry.key).or_default()[source_index] = Some(entry.state);
                }
            }
        }
        Ok(states)
    }

    /// No update has the entry of a volume that a forced rebuild of the controllers has omitted, and
    /// without it this node would not copy that volume's blocks.
    async fn fetch_unknown_volumes(
        &self,
        source_id: NodeId,
        mut volume_ids: BTreeSet<VolumeId>,
    ) -> Result<(), JoinError> {
        let cluster = &self.replica.cluster;
        volume_ids.retain(|&volume_id| {
            let state = cluster.state();
            state.get_volume(volume_id).is_none() && !state.is_volume_deleted(volume_id)
        });
        if !volume_ids.is_empty() {
            let volume_ids = Vec::from_iter(volume_ids);
            let request = FetchEntries { node_ids: Vec::new(), group_ids: Vec::new(), volume_ids };
            cluster.merge_state(cluster.call_node(source_id, &request).await?.decode());
        }
        Ok(())
    }

    /// Brings one key up to date, and returns whether that took a payload transfer.
    ///
    /// After a `space_error`, a background pass fetches nothing, but still removes outdated copies.
    /// Those of a restored disk can occupy the slots that the next attempt needs.
    async fn copy_key(
        &self,
        key: BlockKey,
        states: SourceStates,
        floors: &[SourceFloors; 2],
        space_error: &OnceCell<WriteError>,
    ) -> Result<bool, JoinError> {
        let get_floor =
            |floors: &SourceFloors| floors.get_floor(key.volume_id, self.header.group_id);
        let mut copy = KeyCopy::new(states, floors.each_ref().map(get_floor));
        loop {
            let has_payload = |version| self.replica.store.has_payload(key, version);
            let merged = match copy.poll_action(self.replica.entries.is_reachable(key), has_payload)
            {
                CopyAction::Drop => {
                    return drop_entry(self.replica, self.header, key).await.map(|()| false);
                }
                CopyAction::Install(state, block) => {
                    let is_copied = block.is_some();
                    return match self.install_state(key, state, block).await {
                        Err(JoinError::Write(error @ WriteError::OutOfSpace { .. }))
                            if !self.is_last_pass =>
                        {
                            space_error.get_or_init(|| error);
                            Ok(false)
                        }
                        result => result.map(|()| is_copied),
                    };
                }
                CopyAction::Fetch(_) if space_error.get().is_some() => return Ok(false),
                CopyAction::Fetch(state) => state,
                CopyAction::Fail => return Err(JoinError::PayloadUnavailable(key)),
            };
            let reason = self.join.offer.reason;
            let is_last_copy =
                reason == ChangeReason::Replacement && !(copy.is_holder(0) && copy.is_holder(1));
            let is_urgent = self.is_last_pass || is_last_copy || reason == ChangeReason::Full;
            let kind = match reason {
                ChangeReason::Replacement => TransferKind::Replacement,
                _ => TransferKind::Relocation,
            };
            if !is_urgent {
                self.replica.pacer.wait_for_turn(kind).await;
            }
            let count_calls = |index: usize| {
                self.replica.cluster.count_pending_calls(self.sources[index].node_id)
            };
            let Some(holder_index) = copy.select_holder(key, count_calls) else {
                let block =
                    self.fetch_unlisted_payload(key, &merged, copy.is_on_both_sources()).await?;
                return self.install_state(key, merged, block).await.map(|()| true);
            };
            let current = self.fetch_current_block(self.sources[holder_index], key).await?;
            copy.handle_current_block(holder_index, current);
        }
    }

    async fn fetch_current_block(
        &self,
        source: Member,
        key: BlockKey,
    ) -> Result<CurrentBlock, JoinError> {
        let request = FetchCurrentBlock { group_epoch: self.header.group_epoch, key };
        let reply = self
            .replica
            .pacer
            .measure_fetch(self.replica.cluster.call_node(source.node_id, &request))
            .await?;
        let mut current = reply.ok_or(JoinError::MemberUnavailable(source.node_id))?;
        current.pages.take_if(|pages| pages.verify(key).is_err());
        Ok(current)
    }

    /// Asks for a payload that no remaining member lists. Returns `None` if the change may be
    /// activated without it, which needs the same report from every surviving member (R8).
    async fn fetch_unlisted_payload(
        &self,
        key: BlockKey,
        state: &BlockState,
        is_on_both_sources: bool,
    ) -> Result<Option<Pages>, JoinError> {
        let leaving = self.join.offer.change.leaving;
        let request = ReadCopy { key, version: state.record.version, pages: PageMask::ALL };
        // A member that lists another record can still hold this version below it.
        for source in self.sources {
            let block = self.replica.cluster.call_node(source.node_id, &request).await?;
            if block.as_ref().is_some_and(|block| block.verify(key).is_ok()) {
                return Ok(block);
            }
        }
        let is_lost =
            get_member_health(&self.replica.cluster.state(), leaving) == MemberHealth::Lost;
        let reply = if is_lost {
            let request = ReadUnverifiedCopy { key, version: request.version };
            self.replica.cluster.call_node(leaving.node_id, &request).await
        } else {
            self.replica.cluster.call_node(leaving.node_id, &request).await
        };
        let has_status = async |member: Member, expected| {
            let request = VerifyCopy { key, version: request.version };
            self.replica.cluster.call_node(member.node_id, &request).await.ok() == Some(expected)
        };
        let is_unreadable =
            async |index| has_status(self.sources[index], CopyStatus::Unreadable).await;
        match reply {
            Ok(Some(block)) if block.verify(key).is_ok() => {
                // `ReadCopy` refuses a copy from before a rollback.
                let is_unverified = is_lost
                    && block.can_have_legacy_checksums(key)
                    && self.replica.cluster.call_node(leaving.node_id, &request).await?.is_none()
                    && guard!("R8.join-refuses-unverified-source");
                if is_unverified { Err(JoinError::CopyUnverified(key)) } else { Ok(Some(block)) }
            }
            // The lost member may have acknowledged it. Its holder keeps it, and supplies it if the
            // error ends.
            _ if is_lost && (is_unreadable(0).await || is_unreadable(1).await) => Ok(None),
            // A second vote for a pending record would commit it over its intact predecessor. Its
            // holder gives it up instead (R17).
            _ if !state.is_committed && !is_on_both_sources => {
                Err(JoinError::PayloadUnavailable(key))
            }
            // The activation permits the leaving member to drop a copy that is only unreadable.
            Ok(None) if state.is_committed && has_status(leaving, CopyStatus::Absent).await => {
                Ok(None)
            }
            _ if is_lost => Ok(None),
            _ => Err(JoinError::PayloadUnavailable(key)),
        }
    }

    async fn install_state(
        &self,
        key: BlockKey,
        state: BlockState,
        block: Option<Pages>,
    ) -> Result<(), JoinError> {
        let replica = self.replica;
        let is_installed = replica.store.get_state(key).is_some_and(|local| {
            let prepared = local.prepared.max(local.ballot);
            BlockState { prepared, payload_status: state.payload_status, ..local } == state
        });
        let mut reservation = match block {
            Some(_) => self.reserve_slot(key).await?,
            None if is_installed => return Ok(()),
            None => Reservation::default(),
        };
        // This also keeps a slow disk from getting more blocks than are copied at once.
        let _written = replica.store.write_blocks_ahead(block.as_ref().as_slice()).await;
        replica.log.wait_for_space(MUTATIONS_PER_COMMIT, 0).await;
        check_epoch(self.replica, self.header)?;
        if replica.entries.is_reachable(key) {
            replica.store.replace_state(key, state, block.as_ref(), &mut reservation)?;
            replica.entries.drop_hidden_layers(key);
            self.join.changes.rows.check_grant_drift(&replica.store.get_usage());
            replica.entries.check_high_water();
        }
        if block.is_some() {
            self.join.changes.record_received_block(self.join.offer.reason);
            // After any other change, the leaving member releases as much.
            if let ChangeReason::Replacement | ChangeReason::EarlyReplacement =
                self.join.offer.reason
            {
                replica.activity.record_repaired_copy(key.volume_id);
            }
        }
        Ok(())
    }

    /// Takes an admitted slot for a new block. A block that replaces another, or that was written
    /// after the admission, is reserved under the ordinary limit for its kind.
    async fn reserve_slot(&self, key: BlockKey) -> Result<Reservation, WriteError> {
        let store = &self.replica.store;
        let class = match store.has_slot(key) {
            true => SpaceClass::Overwrite,
            false if self.join.reservation.borrow().slot_count() > 0 => {
                return Ok(self.join.reservation.borrow_mut().split_off(1));
            }
            false => get_space_class(self.join.offer.reason),
        };
        let mut backoff =
            self.replica.cluster.create_backoff(self.replica.config.membership.reply_timeout);
        loop {
            match store.reserve(class, 1).await {
                Err(WriteError::OutOfSpace { is_reclamation_expected: true, .. })
                    if backoff.wait_for_retry().await => {}
                result => return result,
            }
        }
    }
}
