//! Decides what must be written before the oldest part of the log can be truncated.
//!
//! Only what depends on that part is written. A page that is patched again in the meantime depends
//! on the newer patch, so a frequently written page never reaches its slot.

use qblock_protocol::{PAGE_BYTES, PAGES_PER_BLOCK, PageMask, Pages, guard};
use smallvec::SmallVec;
use tokio::time::Instant;

use super::overlay::ResidentEntry;
use super::{State, estimate_log_bytes};
use crate::LogSequence;
use crate::format::{LogBoundary, LogEntry, ROWS_PER_PAGE, Row, RowIndex, SlotIndex};

/// One compaction truncates at least this much, and at least an eighth of the log.
const MIN_TRUNCATION_BYTES: u64 = 96 << 10;
/// Passes that truncate a long log once, and how many of them it keeps free.
const PASSES_PER_CYCLE: u64 = 32;
const FREE_PASS_COUNT: u64 = 3;
const MIN_BATCH_WRITES: usize = 2;
const MAX_BATCH_WRITES: usize = 96;
const MIN_HEADROOM_FOR_DEFERRAL: f64 = 0.45;
/// A table page with fewer dirty rows is not worth a write while they can be logged again.
const MIN_DIRTY_ROWS_PER_WRITE: usize = ROWS_PER_PAGE as usize / 2;
const MAX_ROW_ENTRY_BYTES: u64 = 256;
/// Log space that a deferred table write leaves for padding, a proof and a recovery's frames.
const DEFERRAL_SLACK_BYTES: u64 = 6 * PAGE_BYTES as u64;

/// Committed pages to write to their slot.
pub(crate) struct PatchWrite {
    pub row_index: RowIndex,
    pub slot_index: SlotIndex,
    pub pages: Pages,
    /// Sequence of the entry that applied the patch.
    pub sequence: LogSequence,
}

/// The dirty rows of one table page, as of the log's head `position`.
pub(crate) struct TablePageWrite {
    pub page_index: u32,
    pub rows: Vec<(RowIndex, Row)>,
    position: u64,
}

impl State {
    pub fn is_compaction_due(&self) -> bool {
        !self.log.has_space(self.get_free_space_target())
            || self.log.overlay.rows.len() > 2 * self.get_dirty_row_budget()
            || self.count_excess_lent_slots() > 0
            || self.log.get_tail().position < self.min_tail_position
    }

    /// Returns 1 when compaction becomes due, and 0 when no mutation fits.
    fn compute_headroom(&self) -> f64 {
        let row_budget = self.get_dirty_row_budget();
        let spare_rows = (4 * row_budget).saturating_sub(self.log.overlay.rows.len());
        f64::min(
            self.log.count_available_bytes() as f64 / self.get_free_space_target() as f64,
            spare_rows as f64 / (2 * row_budget) as f64,
        )
        .min(self.compute_slot_headroom())
    }

    /// Returns how many writes compaction starts together. They delay the frames behind them in the
    /// disk queue, so their number rises only as mutations come close to waiting.
    pub fn compute_batch_writes(&self) -> usize {
        let write_count = MIN_BATCH_WRITES as f64 / self.compute_headroom().powi(2);
        (write_count as usize).clamp(MIN_BATCH_WRITES, MAX_BATCH_WRITES)
    }

    /// Returns whether the next writes of patches wait for the next frame to complete. The log's free
    /// space then absorbs a short congestion of the disk; see `journal/deferred-write-back.md`.
    pub fn should_defer_write_back(&self, now: Instant) -> bool {
        guard!("flow.write-back-awaits-slow-frame")
            && self.log.is_disk_congested(now)
            && self.compute_headroom() >= MIN_HEADROOM_FOR_DEFERRAL
    }

    /// Returns whether a step may append `required_bytes`. If not, compaction is due.
    pub fn can_grant_log_space(&self, required_bytes: u64) -> bool {
        self.log.has_space(required_bytes.min(self.get_max_grant_bytes()))
            && self.log.overlay.rows.len() <= 4 * self.get_dirty_row_budget()
    }

    /// Chooses the new tail, and appends the resident entries before it again.
    pub fn start_compaction(&mut self) -> LogBoundary {
        self.log.overlay.release_capacity();
        // A pass has a fixed cost in syncs, so one that starts late truncates more.
        let shortage_bytes =
            self.get_max_grant_bytes().saturating_sub(self.log.count_available_bytes());
        let step_bytes =
            (self.log.log_bytes() / 8).max(self.log.capacity_bytes() / PASSES_PER_CYCLE);
        let truncation_bytes = (step_bytes + shortage_bytes).max(MIN_TRUNCATION_BYTES);
        let tail = self.log.find_boundary(self.log.get_tail().position + truncation_bytes);
        let expiring: Vec<&ResidentEntry> = (self.log.overlay.resident.values())
            .take_while(|resident| resident.position < tail.position)
            .collect();
        let encoded_bytes: u64 = expiring.iter().map(|resident| resident.encoded_bytes).sum();
        // Padding, a proof and a recovery's frames must fit as well. They may not after a crash
        // that followed this step; the entries before that step's tail are then appended already.
        if encoded_bytes + 4 * PAGE_BYTES as u64 > self.log.count_free_bytes()
            && let Some(oldest) = expiring.first()
        {
            return self.log.find_boundary(oldest.position);
        }
        let entries: Vec<_> = expiring.iter().map(|resident| resident.entry.clone()).collect();
        for entry in entries {
            self.log.append(entry);
        }
        tail
    }

    /// Returns the rows with committed pages that are logged before `tail`, in the order of their
    /// slots. After [`Self::start_compaction`], no further row gets such pages.
    pub fn list_expiring_slots(&self, tail: LogBoundary) -> Vec<RowIndex> {
        let mut slots: Vec<_> = (self.log.overlay.slots.iter())
            .filter(|(_, slot)| slot.get_oldest_position() < tail.position)
            .map(|(&row_index, slot)| (slot.slot_index, row_index))
            .collect();
        slots.sort_unstable();
        slots.into_iter().map(|(_, row_index)| row_index).collect()
    }

    /// Returns the committed pages of `row_indexes` that are logged before `tail`. Later pages that
    /// adjoin them are included if they are proven, because they need no request of their own.
    pub fn plan_patch_writes(
        &self,
        tail: LogBoundary,
        row_indexes: &[RowIndex],
    ) -> Vec<PatchWrite> {
        let mut writes = Vec::new();
        for &row_index in row_indexes {
            let Some(slot) = self.log.overlay.slots.get(&row_index) else { continue };
            let (mut expiring, mut available) = (PageMask::EMPTY, PageMask::EMPTY);
            for fragment in &slot.fragments {
                if fragment.position < tail.position {
                    expiring = expiring | fragment.current;
                } else if fragment.sequence <= self.log.get_proven_sequence() {
                    available = available | fragment.current;
                }
            }
            let selection = extend_runs(expiring, expiring | available);
            let fragments = slot.fragments.iter();
            let selected = fragments.filter(|fragment| !(fragment.current & selection).is_empty());
            writes.extend(selected.map(|fragment| PatchWrite {
                row_index,
                slot_index: slot.slot_index,
                pages: fragment.pages.select_pages(fragment.current & selection),
                sequence: fragment.sequence,
            }));
        }
        writes
    }

    pub fn complete_patch_write(&mut self, write: &PatchWrite) {
        self.counters.patch_written_bytes += write.pages.data().len() as u64;
        self.log.overlay.remove_pages(
            write.row_index,
            write.pages.mask(),
            write.sequence..=write.sequence,
        );
    }

    /// Returns the indexes of the table pages with a row that depends on the log before `tail`.
    ///
    /// With too many dirty rows it returns all their pages. Rows that become dirty during the pass
    /// would delay the truncation, and so increase recovery's memory.
    pub fn list_expiring_table_pages(&self, tail: LogBoundary) -> Vec<u32> {
        let is_far_over_budget = self.log.overlay.rows.len() > self.get_dirty_row_budget() * 3 / 2;
        let mut page_indexes: Vec<_> = (self.log.overlay.rows.iter())
            .filter(|(_, dirty)| is_far_over_budget || dirty.position < tail.position)
            .map(|(row_index, _)| row_index.to_page_index())
            .collect();
        page_indexes.sort_unstable();
        page_indexes.dedup();
        page_indexes
    }

    /// Returns those of `page_indexes` that must be written. Rows that depend on the log before `tail`
    /// but would fill little of a page write are logged again instead.
    pub fn plan_table_writes(
        &mut self,
        tail: LogBoundary,
        page_indexes: &[u32],
    ) -> Vec<TablePageWrite> {
        let (row_count, row_budget) = (self.log.overlay.rows.len(), self.get_dirty_row_budget());
        // Each row of a large table has its own page, so writing them all takes seconds. A pass
        // leaves the rest to later ones before the log runs out of space.
        let is_deferred = self.log.count_available_bytes() < self.get_max_grant_bytes() / 2
            && (row_budget + 1..=self.count_loggable_rows()).contains(&row_count);
        let is_over_budget = row_count > row_budget;
        let is_far_over_budget = row_count > row_budget * 3 / 2;
        let mut writes = Vec::new();
        for &page_index in page_indexes {
            let page_rows: SmallVec<[_; ROWS_PER_PAGE as usize]> = (page_index * ROWS_PER_PAGE
                ..(page_index + 1) * ROWS_PER_PAGE)
                .filter_map(|index| self.log.overlay.rows.get_key_value(&RowIndex(index)))
                .collect();
            let copy_rows = |before_position: u64| -> Vec<_> {
                (page_rows.iter().filter(|(_, dirty)| dirty.position < before_position))
                    .map(|&(&row_index, dirty)| (row_index, *dirty.row))
                    .collect()
            };
            let expiring = copy_rows(tail.position);
            if page_rows.is_empty() || (expiring.is_empty() && !is_far_over_budget) {
                continue;
            }
            let is_worthwhile = is_over_budget || page_rows.len() >= MIN_DIRTY_ROWS_PER_WRITE;
            if (is_worthwhile && !is_deferred) || !self.can_log_rows_again(expiring.len()) {
                let position = self.log.get_head().position;
                writes.push(TablePageWrite { page_index, rows: copy_rows(u64::MAX), position });
                continue;
            }
            drop(page_rows);
            expiring.iter().for_each(|&(row_index, _)| self.log_row_again(row_index));
        }
        writes
    }

    fn log_row_again(&mut self, row_index: RowIndex) {
        let Some(dirty) = self.log.overlay.rows.get(&row_index) else { return };
        let Row { header, checksums, .. } = *dirty.row;
        self.log.append(match header {
            Some(header) => LogEntry::PutRow { row_index, header, checksums },
            None => LogEntry::ClearRow { row_index },
        });
    }

    /// Returns whether `write` has every used row of its page, each with all its checksums.
    pub fn replaces_all_rows(&self, write: &TablePageWrite) -> bool {
        let is_complete = |row: &Row| {
            row.checksums.known == PageMask::ALL
                || row.header.is_none_or(|header| header.slot_index.is_none())
        };
        (write.page_index * ROWS_PER_PAGE..(write.page_index + 1) * ROWS_PER_PAGE).all(|index| {
            !self.rows.is_used(index)
                || write
                    .rows
                    .iter()
                    .any(|(row_index, row)| row_index.0 == index && is_complete(row))
        })
    }

    /// Logs the rows of `write` again, because their page is unreadable. Returns `false` if the log
    /// has no space for them, or if so many rows could keep compaction due forever.
    pub fn defer_table_write(&mut self, write: &TablePageWrite) -> bool {
        self.deferred_table_pages.insert(write.page_index);
        let required_bytes = write.rows.len() as u64 * MAX_ROW_ENTRY_BYTES + DEFERRAL_SLACK_BYTES;
        let is_possible = required_bytes <= self.log.count_free_bytes()
            && self.deferred_table_pages.len() * ROWS_PER_PAGE as usize
                <= self.get_dirty_row_budget();
        if is_possible {
            write.rows.iter().for_each(|&(row_index, _)| self.log_row_again(row_index));
        }
        is_possible
    }

    pub fn complete_table_write(&mut self, write: &TablePageWrite) {
        self.deferred_table_pages.remove(&write.page_index);
        let dirty_rows = &mut self.log.overlay.rows;
        for (row_index, written) in &write.rows {
            let Some(dirty) = dirty_rows.get_mut(row_index) else { continue };
            dirty.position = dirty.position.max(write.position);
            if dirty.row.sequence == written.sequence {
                dirty_rows.remove(row_index);
            }
        }
    }

    /// Rows and many resident entries together could keep compaction due forever.
    fn can_log_rows_again(&self, row_count: usize) -> bool {
        self.log.overlay.count_resident_bytes() <= self.log.log_bytes() / 8
            && self.log.has_space(estimate_log_bytes(row_count, 0))
    }

    pub(super) fn get_max_grant_bytes(&self) -> u64 {
        self.log.log_bytes() / 4
    }

    /// Returns the available bytes below which compaction is due. A pass frees its space only at its
    /// end, so with less than a few passes' worth, each would end in a burst of writes.
    pub(super) fn get_free_space_target(&self) -> u64 {
        self.get_max_grant_bytes()
            .max(self.log.capacity_bytes() / PASSES_PER_CYCLE * FREE_PASS_COUNT)
    }

    /// Returns the number of dirty rows that may be logged again. They take under a fifth of the log.
    fn count_loggable_rows(&self) -> usize {
        (self.log.log_bytes() / 1024) as usize
    }

    /// Returns the number of dirty rows above which compaction prefers to write them.
    fn get_dirty_row_budget(&self) -> usize {
        self.count_loggable_rows().min(32 << 10)
    }
}

/// Returns the runs of consecutive pages in `available` that contain a page of `selection`.
fn extend_runs(selection: PageMask, available: PageMask) -> PageMask {
    let add_neighbors = |bits: u16| (bits | bits << 1 | bits >> 1) & available.to_bits();
    PageMask::from_bits(
        (1..PAGES_PER_BLOCK).fold(selection.to_bits(), |bits, _| add_neighbors(bits)),
    )
}
