//! Reserving and freeing space.

use qblock_protocol::{BlockKey, GroupId, Settings, VolumeId};

use crate::{
    DropCandidate, DropError, DropEvidence, LogSequence, Reservation, SpaceClass, SpaceUsage,
    Store, WriteError,
};

impl Store {
    /// Reserves `slot_count` slots, or none. Only required and reserved slots count against the
    /// class's limit. Waits for file growth, for drops to become durable, and for the demotion of
    /// surplus and cached copies that occupy the slots, but never for another reservation.
    pub async fn reserve(
        &self,
        class: SpaceClass,
        slot_count: u32,
    ) -> Result<Reservation, WriteError> {
        self.engine.reserve(class, slot_count).await
    }

    /// Like [`Self::reserve`], but gives `WriteError::Busy` instead of waiting. The store then
    /// prepares the slots in the background.
    pub fn try_reserve(
        &self,
        class: SpaceClass,
        slot_count: u32,
    ) -> Result<Reservation, WriteError> {
        self.engine.update_state(|state| state.try_reserve(class, slot_count))
    }

    /// Returns the largest `slot_count` that [`Self::reserve`] would admit for `class`.
    pub fn count_available_slots(&self, class: SpaceClass) -> u32 {
        self.engine.state().count_available_slots(class)
    }

    /// Returns the required and reserved slots up to which `class` is admitted.
    pub fn get_slot_limit(&self, class: SpaceClass) -> u32 {
        self.engine.state().get_slot_limit(class)
    }

    /// Returns the fill at which a store of `capacity_slots` refuses new blocks. The minimum size of
    /// the recovery reserve puts it below the configured `write_limit` for a small store.
    pub fn compute_write_limit(&self, capacity_slots: u32) -> f64 {
        self.engine.state().compute_write_limit(capacity_slots)
    }

    /// Keeps `slot_count` slots free for write-back, also if the quota is lowered.
    pub fn set_retained_slots(&self, slot_count: u32) {
        // The count includes partners' reports. No store has this many slots, and no sum overflows.
        let slot_count = slot_count.min(u32::MAX / 4);
        self.engine.update_state(|state| state.space.retained_slots = slot_count);
    }

    /// Keeps `slot_count` slots from new blocks and relocations, for missing third copies (R18).
    pub fn set_missing_copy_slots(&self, slot_count: u32) {
        self.engine.update_state(|state| state.space.missing_copy_slots = slot_count);
    }

    /// While `is_replacing`, the table may grow up to the repair limit instead of the write limit.
    pub fn set_replacing(&self, is_replacing: bool) {
        self.engine.update_state(|state| state.space.is_replacing = is_replacing);
    }

    /// Returns the slots that are reserved for credits, new blocks and overwrites.
    pub fn count_write_reservations(&self) -> u32 {
        let totals = &self.engine.state().space.totals;
        totals.new_block_slots.get()
            + totals.overwrite_slots.get()
            + totals.missed_overwrite_slots.get()
    }

    /// Keeps `row_count` rows from reservations and joins, for the keys of partners (R16).
    pub fn set_granted_rows(&self, row_count: u32) {
        self.engine.update_state(|state| state.space.granted_rows = Some(row_count));
    }

    /// Has the table make up for `row_count` granted rows that depend on an absent partner.
    pub fn set_withheld_rows(&self, row_count: u32) {
        self.engine.update_state(|state| state.space.withheld_rows = row_count);
    }

    /// Returns the allocated rows that are free, and neither granted nor reserved.
    pub fn count_spare_rows(&self) -> u32 {
        self.engine.state().count_spare_rows()
    }

    /// Returns whether the table is about to gain rows, for which the data file may have to shrink.
    pub fn is_table_growing(&self) -> bool {
        self.engine.state().is_table_growing()
    }

    /// Applies the filesystem's present free space to the capacity, and returns it.
    pub fn probe_filesystem(&self) -> Option<u64> {
        self.engine.probe_filesystem()
    }

    pub fn get_usage(&self) -> SpaceUsage {
        self.engine.state().get_usage()
    }

    /// Applies `high_water`, `write_limit` and `repair_limit` to later reservations.
    pub fn set_limits(&self, settings: &Settings) {
        self.engine.update_state(|state| state.space.settings = settings.clone());
    }

    /// Changes the capacity at once. Files above the quota shrink in the background, as far as the
    /// caller's demotion and relocation allow. The capacity never falls below the recovery reserve.
    pub fn set_quota(&self, quota_bytes: u64) {
        self.engine.update_state(|state| state.set_quota(quota_bytes));
    }

    /// Returns the size below which the files cannot shrink: the metadata and the recovery reserve.
    pub fn get_min_quota_bytes(&self) -> u64 {
        self.engine.state().get_min_quota_bytes()
    }

    /// Makes all entries of a group surplus, once an activated replica set excludes this node, or
    /// required again. This is not stored: the node repeats it after each open.
    pub fn set_group_surplus(&self, group_id: GroupId, is_surplus: bool) {
        self.engine.set_group_surplus(group_id, is_surplus);
    }

    pub fn is_group_surplus(&self, group_id: GroupId) -> bool {
        self.engine.state().index.is_group_surplus(group_id)
    }

    /// Selects the cached copies of `key`'s block, from `key.layer_id` down.
    pub fn select_cached_layers(&self, key: BlockKey) -> Vec<DropCandidate> {
        self.engine.state().index.select_cached_layers(key)
    }

    /// Selects the key's required or surplus entry.
    pub fn select_entry(&self, key: BlockKey) -> Option<DropCandidate> {
        self.engine.state().index.select_entry(key)
    }

    pub fn select_cached_copy(&self, key: BlockKey) -> Option<DropCandidate> {
        self.engine.state().index.select_cached_copy(key)
    }

    /// Selects up to `limit` entries and cached copies of a volume. Drop them to get the next ones.
    pub fn select_volume_copies(&self, volume_id: VolumeId, limit: usize) -> Vec<DropCandidate> {
        self.engine.state().index.select_volume_copies(volume_id, limit)
    }

    /// Selects up to `limit` surplus entries and cached copies, longest since renewal first. A
    /// surplus entry counts as renewed when its group became surplus.
    pub fn select_oldest_copies(&self, limit: usize) -> Vec<DropCandidate> {
        self.engine.state().index.select_oldest_copies(limit)
    }

    /// Removes the selected entry with all its versions and its promise, or the selected cached
    /// copy, if it is unchanged (R12) and `evidence` applies to it (R11). It needs no free space
    /// (R14), and starts no sync unless space is awaited.
    pub fn drop_copy(
        &self,
        candidate: DropCandidate,
        evidence: DropEvidence,
    ) -> Result<LogSequence, DropError> {
        self.engine.update_state(|state| state.drop_copy(candidate, evidence))
    }
}
