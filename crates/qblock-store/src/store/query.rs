//! Queries that the in-memory index answers. Their results may not be durable yet (R1).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use qblock_protocol::{
    Ballot, BlockIndex, BlockKey, BlockState, GroupId, LayerId, PayloadStatus, Record, RecordKind,
    Version, VolumeId, guard,
};
use smallvec::SmallVec;

use crate::format::PendingPayload;
use crate::{DIGEST_BUCKET_COUNT, DropCandidate, EntryCounts, Scope, Store, StoreCounters};

impl Store {
    /// Returns the key's state with its highest accepted ballot, or `None` if it has no entry.
    pub fn get_state(&self, key: BlockKey) -> Option<BlockState> {
        self.engine.state().index.get_state(key)
    }

    /// Returns the key's latest record that is known committed, also below pending ones. The ballot
    /// is the one under which this store accepted it, which need not be the committed one.
    pub fn get_committed_record(&self, key: BlockKey) -> Option<(Ballot, Record)> {
        let base = self.engine.state().index.get_entry(key)?.base;
        base.is_committed.then_some((base.ballot, base.record))
    }

    /// Returns the state that the key would report without its uncommitted versions whose payload is
    /// missing or damaged (R17). Returns `None` unless it reports such a version under `ballot`.
    pub fn get_fallback_state(&self, key: BlockKey, ballot: Ballot) -> Option<BlockState> {
        let is_lost = |state: BlockState| {
            !state.is_committed && state.payload_status != PayloadStatus::Present
        };
        let states = self.list_accepted_states(key);
        states.first().filter(|&&state| state.ballot == ballot && is_lost(state))?;
        Some(states.into_iter().find(|&state| !is_lost(state)).unwrap_or(BlockState::UNWRITTEN))
    }

    /// Returns the key's state, followed by each state that it would report without the preceding ones.
    pub fn list_accepted_states(&self, key: BlockKey) -> Vec<BlockState> {
        let Some(mut entry) = self.engine.state().index.get_entry(key) else { return Vec::new() };
        let mut states = Vec::new();
        loop {
            let state = entry.get_state();
            states.push(state);
            match entry.pending.iter().position(|pending| pending.accepted_ballot == state.ballot) {
                Some(index) => entry.pending.remove(index),
                None => return states,
            };
        }
    }

    /// Returns the state of every stored layer of a block, highest layer first.
    pub fn get_layers(
        &self,
        volume_id: VolumeId,
        block_index: BlockIndex,
    ) -> SmallVec<[(LayerId, BlockState); 1]> {
        self.engine.state().index.get_layers(volume_id, block_index)
    }

    /// Returns the highest of `layer_ids` in which `key`'s block has an entry, with its state.
    pub fn find_highest_layer(
        &self,
        key: BlockKey,
        layer_ids: RangeInclusive<LayerId>,
    ) -> Option<(LayerId, BlockState)> {
        let (layer_id, entry) =
            self.engine.state().index.iter_layer_range(key, layer_ids).next_back()?;
        Some((layer_id, entry.get_state()))
    }

    /// Returns the lowest of `layer_ids` in which `key`'s block has a committed payload or
    /// tombstone, also below pending records.
    pub fn find_hiding_layer(
        &self,
        key: BlockKey,
        layer_ids: RangeInclusive<LayerId>,
    ) -> Option<LayerId> {
        let state = self.engine.state();
        let mut layers = state.index.iter_layer_range(key, layer_ids);
        let (layer_id, _) = layers.find(|(_, entry)| {
            !guard!("R11.only-committed-record-hides-layer")
                || entry.base.is_committed && entry.base.record.kind != RecordKind::Absent
        })?;
        Some(layer_id)
    }

    /// Returns whether the key's entry has the payload of `version`, not known to be damaged. Then
    /// accepting or installing that version needs no slot, and neither does a patch of it.
    pub fn has_payload(&self, key: BlockKey, version: Version) -> bool {
        let entry = self.engine.state().index.get_entry(key);
        entry.is_some_and(|entry| entry.find_intact_payload(version).is_some())
    }

    /// Returns the versions whose payload the key's entry holds above its base, intact or not.
    pub fn list_pending_payloads(&self, key: BlockKey) -> Vec<Version> {
        let entry = self.engine.state().index.get_entry(key);
        (entry.iter().flat_map(|entry| &entry.pending))
            .filter(|pending| pending.payload != PendingPayload::None)
            .map(|pending| pending.record.version)
            .collect()
    }

    /// Returns the versions whose payload the key's entry holds, intact or not, oldest first.
    pub fn list_stored_versions(&self, key: BlockKey) -> Vec<Version> {
        let entry = self.engine.state().index.get_entry(key);
        let base = entry.filter(|entry| entry.slot_index.is_some()).map(|entry| entry.base);
        let base_version = base.map(|base| base.record.version);
        base_version.into_iter().chain(self.list_pending_payloads(key)).collect()
    }

    /// Returns, in order, the keys of the last rows that the log had set when the store was opened.
    pub fn recovered_keys(&self) -> &[BlockKey] {
        &self.engine.recovered_keys
    }

    /// Returns whether the key's entry occupies a slot, which makes a whole block an overwrite.
    pub fn has_slot(&self, key: BlockKey) -> bool {
        self.engine.state().index.get_entry(key).is_some_and(|entry| entry.count_slots() > 0)
    }

    /// Returns the first `limit` entries of `scope` whose keys are above `after`, in key order. A
    /// shorter result ends the scope; otherwise its last key resumes the listing.
    /// `Scope::Pending` and `Scope::Incomplete` are ordered by group first.
    pub fn list_entries(
        &self,
        scope: &Scope,
        after: Option<BlockKey>,
        limit: usize,
    ) -> Vec<(BlockKey, BlockState)> {
        self.engine.state().index.list_entries(scope, after, limit)
    }

    /// Lists up to `limit` cached copies. Pass the last one's key as `after` to get the next ones.
    pub fn select_cached_copies(
        &self,
        after: Option<BlockKey>,
        limit: usize,
    ) -> Vec<DropCandidate> {
        self.engine.state().index.select_cached_copies(after, limit)
    }

    /// Returns the number of free slots that the log uses until something needs them.
    pub fn count_borrowed_slots(&self) -> u32 {
        self.engine.state().slots.allocator.lent_count()
    }

    /// Returns the groups that have entries, required or surplus, in ascending order.
    pub fn list_group_ids(&self) -> Vec<GroupId> {
        self.engine.state().index.list_group_ids()
    }

    /// Returns the volumes that have entries or cached copies, in ascending order.
    pub fn list_volume_ids(&self) -> Vec<VolumeId> {
        self.engine.state().index.list_volume_ids()
    }

    /// Returns a hash of the keys and accepted ballots of the group's entries; 0 if it has none.
    /// Promises, commit marks and payload status do not affect it.
    pub fn get_group_digest(&self, group_id: GroupId) -> u64 {
        self.get_bucket_digests(group_id).iter().fold(0, |digest, bucket| digest ^ bucket)
    }

    /// Returns the groups whose digests have changed since the previous call. The first call also
    /// returns all that had entries when the store was opened.
    pub fn take_changed_group_ids(&self) -> BTreeSet<GroupId> {
        self.engine.update_state(|state| state.index.take_changed_group_ids())
    }

    /// Returns the digests whose XOR is [`Self::get_group_digest`]. See [`Scope::GroupBuckets`].
    pub fn get_bucket_digests(&self, group_id: GroupId) -> [u64; DIGEST_BUCKET_COUNT] {
        self.engine.state().index.totals().get_bucket_digests(group_id)
    }

    pub fn get_group_counts(&self, group_id: GroupId) -> EntryCounts {
        self.engine.state().index.totals().get_group_counts(group_id)
    }

    /// Returns the totals of all required groups.
    pub fn get_required_counts(&self) -> EntryCounts {
        self.engine.state().index.totals().required
    }

    /// Returns the totals of each layer that has entries in required groups, in ascending order.
    /// They follow [`Self::set_group_surplus`] of a large group in the background.
    pub fn list_layer_counts(&self) -> Vec<(VolumeId, LayerId, EntryCounts)> {
        self.engine.state().index.totals().list_layer_counts(VolumeId::ZERO..=VolumeId::MAX)
    }

    /// Like [`Self::list_layer_counts`], for one volume.
    pub fn list_volume_layer_counts(
        &self,
        volume_id: VolumeId,
    ) -> Vec<(VolumeId, LayerId, EntryCounts)> {
        self.engine.state().index.totals().list_layer_counts(volume_id..=volume_id)
    }

    /// Names the volumes of each pool, for [`Self::visit_pool_slots`]. This is not stored.
    pub fn set_volume_pools(&self, pools: &BTreeMap<&str, Vec<VolumeId>>) {
        self.engine.set_volume_pools(pools);
    }

    /// Calls `visit` with the slots that each pool has in each group, required or surplus. They follow
    /// [`Self::set_volume_pools`] in the background.
    pub fn visit_pool_slots(&self, mut visit: impl FnMut(&str, GroupId, u32)) {
        let state = self.engine.state();
        state
            .index
            .iter_pool_slots()
            .for_each(|(name, group_id, count)| visit(name, group_id, count));
    }

    pub fn get_counters(&self) -> StoreCounters {
        self.engine.state().get_counters()
    }
}
