//! Offsets within the files, and the division of the quota.

use std::ops::Range;

use qblock_protocol::{BLOCK_BYTES, PAGE_BYTES};
use serde::{Deserialize, Serialize};

use super::{ROWS_PER_PAGE, ROWS_PER_SEGMENT};
use crate::StoreConfig;

/// Length of the start of the data file, which holds the two copies of the superblock.
pub const SUPERBLOCK_AREA_BYTES: u64 = 64 << 10;
/// The second row is for keys without payload: tombstones, and keys that the node has missed.
const ROWS_PER_SLOT: u32 = 2;
/// The first 1 GiB of slots has a third row, so that partners can fill them all during an outage.
const MAX_THIRD_ROWS: u32 = 1 << 14;
/// Part of the quota that is left for the data directory itself and the process's lock file.
pub(crate) const DIRECTORY_BYTES: u64 = 2 * PAGE_BYTES as u64;
/// 64 TiB, which keeps sums of row and slot counts within `u32`.
const MAX_SLOT_COUNT: u32 = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SlotIndex(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct RowIndex(pub u32);

impl RowIndex {
    pub fn to_page_index(self) -> u32 {
        self.0 / ROWS_PER_PAGE
    }

    pub fn to_segment_index(self) -> u32 {
        self.0 / ROWS_PER_SEGMENT
    }
}

/// Lengths that are fixed when a store is formatted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub snapshot_area_bytes: u64,
    pub log_bytes: u64,
}

impl Layout {
    pub fn from_config(config: &StoreConfig) -> Self {
        let &StoreConfig { snapshot_area_bytes, log_bytes, .. } = config;
        assert!(
            log_bytes >= 256 << 10
                && (log_bytes | snapshot_area_bytes).is_multiple_of(PAGE_BYTES as u64),
            "log_bytes={log_bytes} snapshot_area_bytes={snapshot_area_bytes}"
        );
        Self { snapshot_area_bytes, log_bytes }
    }

    pub fn get_snapshot_offset(self, area_index: u8) -> u64 {
        SUPERBLOCK_AREA_BYTES + u64::from(area_index) * self.snapshot_area_bytes
    }

    /// Returns the range of the data file that always belongs to the log.
    pub fn get_log_area(self) -> Range<u64> {
        self.get_snapshot_offset(2)..self.get_snapshot_offset(2) + self.log_bytes
    }

    pub fn get_page_offset(self, slot_index: SlotIndex, page_index: usize) -> u64 {
        self.compute_data_bytes(slot_index.0) + (page_index * PAGE_BYTES) as u64
    }

    pub fn compute_data_bytes(self, slot_count: u32) -> u64 {
        self.get_log_area().end + u64::from(slot_count) * BLOCK_BYTES as u64
    }

    pub fn get_map_page_offset(segment_index: u32) -> u64 {
        Self::compute_table_bytes(segment_index * ROWS_PER_SEGMENT)
    }

    /// `page_index` counts only the pages that hold rows.
    pub fn get_table_page_offset(page_index: u32) -> u64 {
        Self::compute_table_bytes((page_index + 1) * ROWS_PER_PAGE) - PAGE_BYTES as u64
    }

    pub fn compute_table_bytes(row_count: u32) -> u64 {
        let page_count = row_count.div_ceil(ROWS_PER_PAGE) + row_count.div_ceil(ROWS_PER_SEGMENT);
        u64::from(page_count) * PAGE_BYTES as u64
    }

    /// Returns the number of rows that the quota provides for `slot_count` slots.
    pub fn compute_row_count(slot_count: u32) -> u32 {
        (slot_count * ROWS_PER_SLOT + slot_count.min(MAX_THIRD_ROWS))
            .next_multiple_of(ROWS_PER_PAGE)
    }

    /// Returns the quota for `slot_count` slots with their rows. The table takes at least
    /// `row_count` rows.
    pub fn compute_quota_bytes(self, slot_count: u32, row_count: u32) -> u64 {
        self.compute_data_bytes(slot_count)
            + Self::compute_table_bytes(Self::compute_row_count(slot_count).max(row_count))
            + DIRECTORY_BYTES
    }

    /// The inverse of [`Self::compute_quota_bytes`].
    pub fn compute_slot_count(self, quota_bytes: u64, row_count: u32) -> u32 {
        let is_within_quota =
            |slot_count| self.compute_quota_bytes(slot_count, row_count) <= quota_bytes;
        // A binary search, which decides one bit of the result at a time.
        (0..MAX_SLOT_COUNT.ilog2()).rev().fold(0, |slot_count, bit_index| {
            let larger_count = slot_count | 1 << bit_index;
            if is_within_quota(larger_count) { larger_count } else { slot_count }
        })
    }
}
