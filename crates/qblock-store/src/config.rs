//! Parameters of a store.

use std::num::NonZero;
use std::thread::available_parallelism;
use std::time::Duration;

use qblock_protocol::{BLOCK_BYTES, ClusterId};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
/// A start takes one thread for each million slots. More than this many would wait for the disk.
const MAX_LOAD_THREADS: u64 = 8;
/// A group's map entry, and its share of the node entries and the catalog.
const SNAPSHOT_BYTES_PER_GROUP: u64 = 32;
/// The same with thousands of volumes, which applies as far as an area takes this part of the quota.
/// A state that outgrows the areas needs two files of twice its size in addition to them.
const LARGE_SNAPSHOT_BYTES_PER_GROUP: u64 = 56;
const QUOTA_BYTES_PER_AREA_BYTE: u64 = 90;

/// Parameters of [`Store::open`](crate::Store::open).
#[derive(Clone, Debug)]
pub struct StoreConfig {
    pub cluster_id: ClusterId,
    pub group_count: u32,
    /// Upper bound of the total length of the store's files. It is not stored on disk.
    pub quota_bytes: u64,
    /// Random value that salts a new store's checksums, so payload cannot pass as a log frame.
    pub seed: u64,
    /// Length of a new store's log: a multiple of 4 KiB, at least 256 KiB.
    pub log_bytes: u64,
    /// Free slots that the log may borrow. Their patches are also in memory, and a start reads them.
    pub max_borrowed_slots: u32,
    /// Length of each of a new store's two journal snapshot areas: a multiple of 4 KiB.
    pub snapshot_area_bytes: u64,
    /// Minimum size of the overwrite share and of the write-back share of the recovery reserve.
    pub reserve_share_slots: u32,
    /// Number of slots by which the data file grows at once, at least and at most.
    pub growth_step_slots: u32,
    pub max_growth_step_slots: u32,
    /// Rows that an empty store allocates if its quota has them; the rest follow its first key. Only
    /// allocated rows can be granted to partners, because another program may fill the filesystem.
    pub preallocated_rows: u32,
    /// Length of a key's chain of pending versions at which only resolution is still accepted.
    pub max_pending_versions: usize,
    /// Memory for record table pages.
    pub table_cache_bytes: u64,
    /// Memory for recently read payload.
    pub payload_cache_bytes: u64,
    /// Delay after which log entries that nobody waits for, such as commit marks, are synced.
    pub lazy_sync_delay: Duration,
    /// Threads that build the index at a start, at least 1. The index does not depend on it.
    pub load_thread_count: usize,
}

impl StoreConfig {
    /// Returns the production defaults for `quota_bytes`.
    pub fn new(cluster_id: ClusterId, group_count: u32, quota_bytes: u64, seed: u64) -> Self {
        // Log, snapshot areas and record table take under 12 MiB of 256 MiB and 1% from 8 GiB up.
        let small_log_bytes = (quota_bytes / 64).clamp(MIB, 32 * MIB);
        let log_bytes = (quota_bytes / 320).clamp(small_log_bytes, 256 * MIB) / MIB * MIB;
        let map_bytes = (u64::from(group_count) * SNAPSHOT_BYTES_PER_GROUP).min(quota_bytes / 8);
        let small_area_bytes = (quota_bytes / 32).clamp(MIB, 2 * MIB).max(map_bytes);
        let large_map_bytes = (u64::from(group_count) * LARGE_SNAPSHOT_BYTES_PER_GROUP)
            .min(quota_bytes / QUOTA_BYTES_PER_AREA_BYTE);
        let area_bytes = (quota_bytes / 4096).min(64 * MIB).max(small_area_bytes) / MIB * MIB;
        let compute_step_slots =
            |divisor: u64| (quota_bytes / divisor / BLOCK_BYTES as u64).clamp(16, 1024) as u32;
        Self {
            cluster_id,
            group_count,
            quota_bytes,
            seed,
            log_bytes,
            max_borrowed_slots: ((quota_bytes / 8).min(256 * MIB) / BLOCK_BYTES as u64) as u32,
            snapshot_area_bytes: area_bytes.max(large_map_bytes / (64 * KIB) * (64 * KIB)),
            reserve_share_slots: 32,
            growth_step_slots: compute_step_slots(128),
            max_growth_step_slots: compute_step_slots(32),
            // 128 MiB, of which each partner can fill a third with the keys of 16 GiB.
            preallocated_rows: 3 << 18,
            max_pending_versions: 16,
            table_cache_bytes: (quota_bytes / 256).min(32 * MIB),
            payload_cache_bytes: (quota_bytes / 8).min(256 * MIB),
            lazy_sync_delay: Duration::from_secs(1),
            load_thread_count: ((quota_bytes >> 36).clamp(1, MAX_LOAD_THREADS) as usize)
                .min(available_parallelism().map_or(1, NonZero::get)),
        }
    }

    /// Returns the smallest log and reserve, with a quota that holds `slot_count` slots. New blocks
    /// can take all but 12 of them. For tests and the simulator.
    pub fn with_slot_count(
        cluster_id: ClusterId,
        group_count: u32,
        slot_count: u32,
        seed: u64,
    ) -> Self {
        let config = Self {
            log_bytes: 256 * KIB,
            max_borrowed_slots: 0,
            snapshot_area_bytes: 64 * KIB,
            reserve_share_slots: 4,
            growth_step_slots: 8,
            max_growth_step_slots: 8,
            preallocated_rows: 12_000,
            table_cache_bytes: 8 * KIB,
            payload_cache_bytes: 64 * KIB,
            ..Self::new(cluster_id, group_count, 0, seed)
        };
        Self { quota_bytes: config.compute_quota_bytes(slot_count), ..config }
    }

    /// Returns the free rows that are kept for keys whose commit removes another key (R14). Grants
    /// leave a third of them, which holds one overwrite share for the node and for two partners.
    pub fn count_reserve_rows(&self) -> u32 {
        9 * self.reserve_share_slots
    }

    /// Returns the smallest quota that gives a new store a capacity of `slot_count` slots.
    pub fn compute_quota_bytes(&self, slot_count: u32) -> u64 {
        crate::format::Layout::from_config(self).compute_quota_bytes(slot_count, 0)
    }
}
