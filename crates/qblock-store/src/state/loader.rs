//! Builds the state from the record table and the replayed log, and detects their inconsistencies.

use std::collections::VecDeque;

use qblock_protocol::PageMask;

use super::cache::{PayloadCache, create_table_cache};
use super::{Allocator, Log, Overlay, Slots, Space, State};
use crate::format::{
    LogBoundary, LogEntry, PendingPayload, PendingVersion, ROWS_PER_PAGE, Row, RowHeader, RowIndex,
    Superblock,
};
use crate::index::{CopyKey, Entry, IndexBuilder};
use crate::{LogSequence, StoreConfig, StoreCounters};

pub(crate) struct StateLoader {
    superblock: Superblock,
    overlay: Overlay,
    builder: IndexBuilder,
    slots: Allocator,
    rows: Allocator,
    /// Highest sequence of any row in the table.
    pub table_sequence: LogSequence,
    discarded_rows: Vec<RowIndex>,
}

pub(crate) struct LoadedState {
    pub state: State,
    pub is_damaged: bool,
    /// Entries to append, which erase from the disk what the state leaves out.
    pub corrections: Box<dyn Iterator<Item = LogEntry>>,
}

impl StateLoader {
    pub fn new(superblock: &Superblock, overlay: Overlay) -> Self {
        Self {
            superblock: superblock.clone(),
            overlay,
            builder: IndexBuilder::new(superblock.group_count),
            slots: Allocator::new(superblock.slot_count),
            rows: Allocator::new(superblock.row_count),
            table_sequence: LogSequence::default(),
            discarded_rows: Vec::new(),
        }
    }

    pub fn load_table_page(&mut self, page_index: u32, page: &[u8]) {
        let first_row = page_index * ROWS_PER_PAGE;
        let dirty_mask = (self.overlay.rows)
            .range(RowIndex(first_row)..RowIndex(first_row + ROWS_PER_PAGE))
            .fold(0u32, |mask, (row_index, _)| mask | 1 << (row_index.0 - first_row));
        for index_in_page in 0..ROWS_PER_PAGE {
            let row_index = RowIndex(first_row + index_in_page);
            let row = Row::decode(row_index, self.superblock.salt, page);
            if let Some(row) = &row {
                self.table_sequence = self.table_sequence.max(row.sequence);
            }
            match row {
                _ if dirty_mask >> index_in_page & 1 != 0 => {}
                None => self.discarded_rows.push(row_index),
                Some(Row { header: None, .. }) => {}
                Some(Row { header: Some(header), .. }) => self.add_row(row_index, header),
            }
        }
    }

    /// Adds the log's rows and pending versions, after all table pages. `is_log_incomplete` says
    /// that the log may end before entries that the table already reflects.
    pub fn build_state(
        mut self,
        config: StoreConfig,
        boundaries: VecDeque<LogBoundary>,
        is_log_incomplete: bool,
    ) -> LoadedState {
        let dirty_rows: Vec<_> =
            self.overlay.rows.iter().map(|(&index, dirty)| (index, dirty.row)).collect();
        for (row_index, Row { header, checksums, .. }) in dirty_rows {
            let Some(header) = header else { continue };
            // Checksums of a later version in the table would pass its pages off as this one's.
            let needs_table = header.slot_index.is_some() && checksums.known != PageMask::ALL;
            if is_log_incomplete && needs_table {
                self.discarded_rows.push(row_index);
            } else {
                self.add_row(row_index, header);
            }
        }
        let (index, duplicates) = self.builder.build_index();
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

        let mut state = State {
            layout: self.superblock.layout,
            salt: self.superblock.salt,
            index,
            log: Log::new(&self.superblock, boundaries, self.overlay),
            slots: Slots::new(self.slots),
            rows: self.rows,
            space: Space::default(),
            table_cache: create_table_cache(config.table_cache_bytes),
            payload_cache: PayloadCache::new(config.payload_cache_bytes),
            counters: StoreCounters::default(),
            config,
        };
        state.set_quota(state.config.quota_bytes);
        let removals = load_pending_versions(&mut state);
        let is_damaged =
            is_log_incomplete || !self.discarded_rows.is_empty() || !removals.is_empty();
        let clears =
            self.discarded_rows.into_iter().map(|row_index| LogEntry::ClearRow { row_index });
        LoadedState { state, is_damaged, corrections: Box::new(removals.into_iter().chain(clears)) }
    }

    fn add_row(&mut self, row_index: RowIndex, header: RowHeader) {
        if header.slot_index.is_some_and(|slot_index| !self.slots.mark_used(slot_index.0)) {
            return self.discarded_rows.push(row_index);
        }
        self.rows.mark_used(row_index.0);
        self.builder.add_row(row_index, header);
    }
}

/// Adds the pending versions to their entries, and returns removals for those that fit none.
fn load_pending_versions(state: &mut State) -> Vec<LogEntry> {
    let mut removals = Vec::new();
    for resident in state.log.overlay.resident.values() {
        let LogEntry::PutPending { key, ref pending } = *resident.entry else { continue };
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
