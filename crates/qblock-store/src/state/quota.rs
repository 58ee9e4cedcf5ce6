//! The bytes that the files may take: the quota, or less if the filesystem is smaller.

use qblock_protocol::{BLOCK_BYTES, guard};

use super::State;
use crate::format::{DIRECTORY_BYTES, Layout};

impl State {
    pub fn set_quota(&mut self, quota_bytes: u64) {
        self.space.quota_bytes = quota_bytes;
        self.space.table_share_rows = 0;
        self.divide_quota();
    }

    /// The table shrinks as the node's groups move away.
    pub fn get_min_quota_bytes(&self) -> u64 {
        self.layout.compute_quota_bytes(2 * self.config.reserve_share_slots, 0)
            + self.space.snapshot_share_bytes * 2
    }

    /// Limits the files to their length and `available_bytes`. No file may be changing its length.
    ///
    /// The limit rises only by whole growth steps, so a full filesystem causes no repeated attempts.
    /// After a refusal it does not rise, because `available_bytes` ignores a user's disk quota.
    pub fn set_filesystem_available_bytes(&mut self, available_bytes: u64) {
        let step_bytes = u64::from(self.config.growth_step_slots) * BLOCK_BYTES as u64;
        let total_bytes = self.count_file_bytes().saturating_add(available_bytes);
        let limit_bytes = self.space.filesystem_limit_bytes.get_or_insert(total_bytes);
        let can_rise = !self.space.is_growth_refused;
        if total_bytes < *limit_bytes
            || (can_rise && total_bytes >= limit_bytes.saturating_add(step_bytes))
        {
            *limit_bytes = total_bytes;
        }
        self.space.is_growth_refused &= *limit_bytes <= self.count_file_bytes();
        self.divide_quota();
    }

    /// Limits the files to their length, because the filesystem has refused to extend one.
    pub fn record_refused_growth(&mut self) {
        self.space.is_growth_refused = true;
        self.space.filesystem_limit_bytes = Some(self.count_file_bytes());
        self.divide_quota();
    }

    /// Returns the quota, or the smaller amount that the filesystem provides.
    pub fn get_effective_quota_bytes(&self) -> u64 {
        let limit_bytes = self.space.filesystem_limit_bytes.unwrap_or(u64::MAX);
        self.space.quota_bytes.min(limit_bytes.saturating_add(DIRECTORY_BYTES))
    }

    pub(super) fn count_file_bytes(&self) -> u64 {
        self.layout.compute_data_bytes(self.slots.allocator.capacity())
            + Layout::compute_table_bytes(self.rows.capacity())
            + 2 * self.space.snapshot_file_bytes
    }

    pub fn set_snapshot_file_bytes(&mut self, length_bytes: u64) {
        self.space.snapshot_file_bytes = length_bytes;
        self.raise_snapshot_share(length_bytes);
    }

    pub(super) fn raise_snapshot_share(&mut self, length_bytes: u64) {
        self.space.snapshot_share_bytes = self.space.snapshot_share_bytes.max(length_bytes);
        self.divide_quota();
    }

    /// Gives the slots what the table's share leaves of the effective quota.
    pub(super) fn divide_quota(&mut self) {
        let row_count = self.space.table_share_rows.max(self.rows.capacity());
        let quota_bytes = self.get_effective_quota_bytes().saturating_sub(guard!(
            "space.quota-includes-snapshot-files",
            2 * self.space.snapshot_share_bytes,
            else 0
        ));
        let [slot_count, base_slots] =
            [row_count, 0].map(|row_count| self.layout.compute_slot_count(quota_bytes, row_count));
        let min_slots = 2 * self.config.reserve_share_slots;
        self.space.base_rows = Layout::compute_row_count(base_slots.max(min_slots));
        self.space.table_share_rows = row_count;
        self.space.quota_slots = slot_count.max(min_slots);
    }
}
