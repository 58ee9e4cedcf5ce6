//! Builds the state from the record table and the replayed log, and detects their inconsistencies.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::hint::black_box;
use std::mem;
use std::ops::Range;

use qblock_disk::AlignedBuffer;
use qblock_protocol::{PAGE_BYTES, PageMask, guard};
use rustc_hash::FxHashSet;

use super::cache::{PayloadCache, create_table_cache};
use super::{Allocator, Log, Overlay, Slots, Space, State};
use crate::format::{
    LogBoundary, LogEntry, MapSector, PendingPayload, PendingVersion, ROWS_PER_MAP_SECTOR,
    ROWS_PER_PAGE, Row, RowDigest, RowIndex, SECTORS_PER_MAP_PAGE, Superblock,
};
use crate::index::{CopyKey, Entry, IndexBuilder, PackedRow};
use crate::parallel::map_in_parallel;
use crate::{LogSequence, StoreConfig, StoreCounters};

pub(crate) struct StateLoader {
    superblock: Superblock,
    overlay: Overlay,
    builder: IndexBuilder,
    slots: Allocator,
    rows: Allocator,
    /// The row map as it is on disk. `None` is a damaged sector.
    map_sectors: Vec<Option<MapSector>>,
    /// The rows that the log sets or frees, whatever the table says.
    logged_rows: Allocator,
    /// Rows under a damaged sector of the map. Each is in use, or was before a drop.
    unmapped_rows: Vec<(LogSequence, PackedRow)>,
    /// Highest sequence of any row or map sector that was read.
    pub table_sequence: LogSequence,
    discarded_rows: Vec<RowIndex>,
}

/// The rows of one sector of the map that the log does not replace.
#[derive(Default)]
struct DecodedRows {
    used: Vec<PackedRow>,
    unmapped: Vec<(LogSequence, PackedRow)>,
    discarded: Vec<RowIndex>,
    max_sequence: LogSequence,
}

pub(crate) struct LoadedState {
    pub state: State,
    pub is_damaged: bool,
    /// Entries to append, which erase from the disk what the state leaves out.
    pub corrections: Box<dyn Iterator<Item = LogEntry>>,
}

impl StateLoader {
    pub fn new(superblock: &Superblock, overlay: Overlay, cleared_rows: Vec<RowIndex>) -> Self {
        let mut logged_rows = Allocator::new(superblock.row_count);
        for row_index in cleared_rows.iter().chain(overlay.rows.keys()) {
            logged_rows.mark_used(row_index.0);
        }
        let mut slots = Allocator::new(superblock.slot_count);
        let lent_indexes = superblock.log_extents.iter_slot_runs(superblock.layout).flatten();
        lent_indexes
            .filter(|_| guard!("R14.start-restores-borrowed-slots"))
            .for_each(|index| slots.lend(index));
        Self {
            superblock: superblock.clone(),
            overlay,
            builder: IndexBuilder::new(superblock.group_count),
            slots,
            rows: Allocator::new(superblock.row_count),
            map_sectors: Vec::new(),
            logged_rows,
            unmapped_rows: Vec::new(),
            table_sequence: LogSequence::default(),
            discarded_rows: Vec::new(),
        }
    }

    /// Call it for each segment in ascending order.
    pub fn load_map_page(&mut self, segment_index: u32, page: &[u8]) {
        for sector_index in MapSector::get_segment_sectors(segment_index) {
            let sector = MapSector::decode(sector_index, self.superblock.salt, page);
            let sequence = sector.as_ref().map(MapSector::sequence).unwrap_or_default();
            self.table_sequence = self.table_sequence.max(sequence);
            self.map_sectors.push(sector);
        }
    }

    /// Returns whether the table may lack entries that the log has truncated. A copy of a running
    /// store reads the first map page before any row, so no row is older than that page.
    pub fn is_table_stale(&self) -> bool {
        let sectors = self.map_sectors.iter().take(SECTORS_PER_MAP_PAGE as usize).flatten();
        let position = sectors.map(MapSector::checkpoint_position).min().unwrap_or(0);
        position < self.superblock.checkpoint_position
    }

    /// Returns the digest of the loaded table with the log's rows applied.
    pub fn compute_row_digest(&self) -> RowDigest {
        let mut digest = self.builder.row_digest();
        for (&row_index, dirty) in &self.overlay.rows {
            if let Some(header) = dirty.row.header {
                digest ^= RowDigest::of_row(row_index, header);
            }
        }
        digest
    }

    /// Returns the rows to load after the map: those of each sector that may have one in use.
    pub fn list_row_ranges(&self) -> Vec<Range<u32>> {
        let row_count = self.superblock.row_count;
        let dirty_sectors: FxHashSet<_> =
            self.overlay.rows.keys().map(|row_index| row_index.0 / ROWS_PER_MAP_SECTOR).collect();
        ((0..row_count).step_by(ROWS_PER_MAP_SECTOR as usize).zip(&self.map_sectors))
            .filter_map(|(start, sector)| {
                let end = row_count.min(start + ROWS_PER_MAP_SECTOR);
                let is_dirty = dirty_sectors.contains(&(start / ROWS_PER_MAP_SECTOR));
                (is_dirty || sector.as_ref().is_none_or(MapSector::has_used_rows))
                    .then_some(start..end)
            })
            .collect()
    }

    /// Takes results of [`Self::list_row_ranges`], each with its pages.
    pub fn load_rows(&mut self, chunks: &[(Range<u32>, AlignedBuffer)], thread_count: usize) {
        let Self { superblock, map_sectors, logged_rows, .. } = &*self;
        let decoded = map_in_parallel(chunks.iter().collect(), thread_count, |(rows, pages)| {
            let sector = map_sectors[(rows.start / ROWS_PER_MAP_SECTOR) as usize].as_ref();
            decode_rows(rows.clone(), pages, sector, logged_rows, superblock)
        });
        let mut used_rows = Vec::with_capacity(decoded.len());
        for DecodedRows { used, unmapped, discarded, max_sequence } in decoded {
            self.table_sequence = self.table_sequence.max(max_sequence);
            self.unmapped_rows.extend(unmapped);
            self.discarded_rows.extend(discarded);
            used_rows.push(used);
        }
        self.add_rows(used_rows, thread_count);
    }

    /// Adds the log's rows and pending versions, after all table pages. `is_log_incomplete` says
    /// that the table may reflect entries after the log's end, or lack entries before its tail.
    pub fn build_state(
        mut self,
        config: StoreConfig,
        mut boundaries: VecDeque<LogBoundary>,
        is_log_incomplete: bool,
    ) -> LoadedState {
        let is_table_stale = self.is_table_stale();
        let mut dirty_rows: Vec<_> =
            self.overlay.rows.iter().map(|(&index, dirty)| (index, *dirty.row)).collect();
        dirty_rows.sort_unstable_by_key(|&(row_index, _)| row_index);
        let mut rows = Vec::new();
        for (row_index, Row { header, checksums, .. }) in dirty_rows {
            let Some(header) = header else { continue };
            // Checksums of another version in the table would pass its pages off as this one's.
            let needs_table = header.slot_index.is_some() && checksums.known != PageMask::ALL;
            if is_log_incomplete && needs_table {
                self.discarded_rows.push(row_index);
            } else {
                rows.push(PackedRow::new(row_index, header, self.superblock.group_count));
            }
        }
        // Of two rows with the same slot, the older one was dropped.
        self.unmapped_rows.sort_by_key(|&(sequence, ..)| Reverse(sequence));
        rows.extend(mem::take(&mut self.unmapped_rows).into_iter().map(|(_, row)| row));
        self.add_rows(vec![rows], config.load_thread_count);
        let (index, duplicates) = self.builder.build_index(config.load_thread_count);
        for entry in duplicates {
            entry.iter_slots().for_each(|slot_index| self.slots.free(slot_index.0));
            self.rows.free(entry.row_index.0);
            self.discarded_rows.push(entry.row_index);
        }
        // Compaction can run before the corrections are appended, and must not write these rows.
        for row_index in &self.discarded_rows {
            self.overlay.rows.remove(row_index);
            self.overlay.slots.remove(row_index);
        }

        boundaries.back_mut().expect("the tail is a boundary").row_digest =
            Some(index.row_digest());
        let is_map_damaged = self.map_sectors.iter().any(Option::is_none);
        let dirty_segments = ((0..).zip(self.map_sectors))
            .filter(|(index, sector)| {
                (*index == 0 && is_table_stale)
                    || !sector
                        .as_ref()
                        .is_some_and(|sector| sector.is_current(*index, self.rows.words()))
            })
            .map(|(index, _)| (index / SECTORS_PER_MAP_PAGE, self.superblock.log_tail.position))
            .collect();
        let mut state = State {
            layout: self.superblock.layout,
            salt: self.superblock.salt,
            index,
            log: Log::new(&self.superblock, boundaries, self.overlay),
            slots: Slots::new(self.slots),
            rows: self.rows,
            dirty_segments,
            checkpoint_position: self.superblock.checkpoint_position,
            min_tail_position: 0,
            is_snapshot_damaged: false,
            loan: Default::default(),
            space: Space::default(),
            table_cache: create_table_cache(config.table_cache_bytes),
            damaged_table_pages: Default::default(),
            deferred_table_pages: Default::default(),
            payload_cache: PayloadCache::new(config.payload_cache_bytes),
            counters: StoreCounters::default(),
            config,
        };
        state.set_quota(state.config.quota_bytes);
        let removals = load_pending_versions(&mut state);
        let is_damaged = is_log_incomplete
            || is_map_damaged
            || !self.discarded_rows.is_empty()
            || !removals.is_empty();
        let clears =
            self.discarded_rows.into_iter().map(|row_index| LogEntry::ClearRow { row_index });
        LoadedState { state, is_damaged, corrections: Box::new(removals.into_iter().chain(clears)) }
    }

    /// Discards each row whose slot an earlier one has.
    fn add_rows(&mut self, mut lists: Vec<Vec<PackedRow>>, thread_count: usize) {
        for rows in &mut lists {
            // Each slot's bit misses the CPU cache. In a loop of their own, these misses overlap.
            let slot_indexes = rows.iter().filter_map(PackedRow::get_slot_index);
            black_box(slot_indexes.filter(|slot_index| self.slots.is_used(slot_index.0)).count());
            rows.retain(|row| {
                if row
                    .get_slot_index()
                    .is_some_and(|slot_index| !self.slots.mark_used(slot_index.0))
                {
                    self.discarded_rows.push(row.get_row_index());
                    return false;
                }
                self.rows.mark_used(row.get_row_index().0);
                true
            });
        }
        self.builder.add_rows(lists.iter().flatten(), thread_count);
    }
}

/// `pages` holds `rows`, which belong to `sector` of the map. `None` is a damaged sector.
fn decode_rows(
    rows: Range<u32>,
    pages: &[u8],
    sector: Option<&MapSector>,
    logged_rows: &Allocator,
    superblock: &Superblock,
) -> DecodedRows {
    let mut decoded = DecodedRows { used: Vec::with_capacity(rows.len()), ..Default::default() };
    for row_index in rows.clone().map(RowIndex) {
        let page = &pages[((row_index.0 - rows.start) / ROWS_PER_PAGE) as usize * PAGE_BYTES..];
        let Row { sequence, header, .. } =
            Row::decode(row_index, superblock.salt, page).unwrap_or_default();
        decoded.max_sequence = decoded.max_sequence.max(sequence);
        let pack_row = |header| PackedRow::new(row_index, header, superblock.group_count);
        match (sector.map(|sector| sector.is_row_used(row_index.0)), header) {
            _ if logged_rows.is_used(row_index.0) => {}
            (Some(true), Some(header)) => decoded.used.push(pack_row(header)),
            (Some(true), None) => decoded.discarded.push(row_index),
            (None, Some(header)) => decoded.unmapped.push((sequence, pack_row(header))),
            (Some(false), _) | (None, None) => {}
        }
    }
    decoded
}

/// Adds the pending versions to their entries, and returns removals for those that fit none.
fn load_pending_versions(state: &mut State) -> Vec<LogEntry> {
    let mut removals = Vec::new();
    for entry in state.log.overlay.list_resident_entries() {
        let LogEntry::PutPending { key, ref pending } = *entry else { continue };
        if let Some(old) = state.index.get_entry(key)
            && can_follow_base(pending, &old)
            && (pending.payload.get_slot_index())
                .is_none_or(|slot_index| state.slots.allocator.mark_used(slot_index.0))
        {
            let mut new = old.clone();
            new.put_pending(PendingVersion::clone(pending));
            state.index.replace_copy(CopyKey::for_entry(key), Some(&old), Some(&new));
        } else {
            removals.push(LogEntry::RemovePending { key, version: pending.record.version });
        }
    }
    removals
}

fn can_follow_base(pending: &PendingVersion, entry: &Entry) -> bool {
    let has_patch_base = match pending.payload {
        PendingPayload::Patch { base_version, .. } => {
            entry.slot_index.is_some() && base_version == entry.base.record.version
        }
        PendingPayload::None | PendingPayload::Slot { .. } => true,
    };
    has_patch_base && pending.ballot > entry.base.ballot
}
