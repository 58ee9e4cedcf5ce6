//! What a store reports about its recovery, contents, space and activity.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Number of log entries since the store was formatted. Entries become durable in this order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogSequence(pub(crate) u64);

impl LogSequence {
    pub const fn get(self) -> u64 {
        self.0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryOutcome {
    /// The disk held no store, and was formatted.
    Empty,
    /// No metadata is damaged, so every mutation that was reported durable is recovered.
    Intact,
    /// Records, promises or journal contents may be lost, so the node must rejoin as a new
    /// incarnation (R9), and verify a copy before reusing it. Every later open reports this too,
    /// until [`Store::acknowledge_damage`](crate::Store::acknowledge_damage).
    Damaged,
}

/// Result of opening a store. All recovered state is durable.
#[derive(Clone, Debug)]
pub struct Recovery {
    pub outcome: RecoveryOutcome,
    /// End of the recovered log: at least every sequence that was ever reported durable.
    pub sequence: LogSequence,
    pub journal_snapshot: Option<Bytes>,
    /// Records appended after `journal_snapshot`, oldest first.
    pub journal_records: Vec<Bytes>,
}

/// Totals over a set of keys, by the state that each key reports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryCounts {
    pub entry_count: u32,
    /// Slots of all versions, pending ones included.
    pub slot_count: u32,
    pub tombstone_count: u32,
    pub absent_count: u32,
    /// Entries that are not known committed, or have prepared a ballot above the accepted one.
    pub pending_count: u32,
    /// Entries whose payload is missing or damaged.
    pub incomplete_count: u32,
}

impl EntryCounts {
    /// Returns the slots that the entries take once their missing payloads are repaired.
    pub fn count_needed_slots(self) -> u32 {
        self.slot_count + self.incomplete_count
    }
}

/// Use of space, in slots of `BLOCK_BYTES` unless a name says otherwise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceUsage {
    pub quota_bytes: u64,
    /// The quota, or the files' length and the filesystem's free space if their sum is less.
    pub effective_quota_bytes: u64,
    /// Total length of the store's files.
    pub file_bytes: u64,
    /// The part of `file_bytes` that the record table takes.
    pub table_bytes: u64,
    /// What the quota and the filesystem permit. After the quota is lowered, use can exceed it.
    pub capacity_slots: u32,
    pub required_slots: u32,
    pub surplus_slots: u32,
    pub cached_slots: u32,
    pub reserved_slots: u32,
    /// Free slots that only a write-back may take.
    pub retained_slots: u32,
    /// Free slots that only a repair or a replacement may take.
    pub missing_copy_slots: u32,
    /// Dropped slots that become reusable when the drop is durable.
    pub unreferenced_slots: u32,
    /// Keys in the record table, with or without payload.
    pub row_count: u32,
    /// Free rows that only the keys of partners may take.
    pub granted_row_count: u32,
    /// The table's present length, and the length that it can reach without taking further slots.
    pub allocated_row_count: u32,
    pub max_row_count: u32,
    /// The length to which the table returns once it has few keys without payload.
    pub base_row_count: u32,
}

impl SpaceUsage {
    /// Returns the slots of all copies, which the water marks apply to.
    pub fn count_copies(&self) -> u32 {
        self.required_slots + self.surplus_slots + self.cached_slots
    }

    /// Returns the allocated rows that hold no key, granted or not.
    pub fn count_free_rows(&self) -> u32 {
        self.allocated_row_count - self.row_count
    }
}

/// Dropped copies by reason. `purged` counts records; the others count payloads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DropCounts {
    pub superseded: u64,
    /// Staged, but never accepted.
    pub abandoned: u64,
    pub deleted_volume: u64,
    pub unreachable_layer: u64,
    pub surplus: u64,
    pub cached: u64,
    /// Written to another slot, to repair damage or to shrink the data file.
    pub rewritten: u64,
    pub purged: u64,
}

/// Activity since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreCounters {
    pub drops: DropCounts,
    pub refused_drop_count: u64,
    pub log_sync_count: u64,
    pub log_written_bytes: u64,
    pub block_written_bytes: u64,
    /// Patch pages that compaction wrote to their slots.
    pub patch_written_bytes: u64,
    pub table_written_bytes: u64,
    /// Zeros written ahead of demand when the data file grew.
    pub prewritten_bytes: u64,
    pub compaction_count: u64,
    /// Times that a caller had to wait for log space.
    pub log_wait_count: u64,
    pub payload_read_bytes: u64,
    pub payload_cache_hit_count: u64,
    pub payload_cache_miss_count: u64,
    pub table_read_count: u64,
    pub damaged_copy_count: u64,
}
