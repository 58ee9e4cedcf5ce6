//! Allocation of rows, and the pages of the row map that differ from it.

use bytes::Bytes;

use super::State;
use crate::LogSequence;
use crate::format::{MapSector, RowIndex};

/// Pages that one batch encodes, which bounds the delay of foreground requests.
const BATCH_PAGE_COUNT: usize = 128;

impl State {
    /// Call it in the step that logs the row's first `PutRow`.
    pub(super) fn allocate_row(&mut self, row_index: RowIndex) {
        assert!(self.rows.mark_used(row_index.0), "row_index={row_index:?} is in use");
        self.mark_segment_dirty(row_index);
    }

    /// Call it in the step that logs the row's `ClearRow`.
    pub(super) fn free_row(&mut self, row_index: RowIndex) {
        self.rows.free(row_index.0);
        self.mark_segment_dirty(row_index);
    }

    /// Returns the next map pages that depend on the log before `position`, with their segment
    /// indexes, and marks them clean. They reflect the log up to its last sequence.
    pub fn take_map_pages(&mut self, position: u64) -> Vec<(u32, Bytes)> {
        let (used_rows, sequence) = (self.rows.words(), self.log.get_last_sequence());
        let checkpoint_position = self.checkpoint_position;
        (self.dirty_segments.extract_if(.., |_, oldest| *oldest < position).take(BATCH_PAGE_COUNT))
            .map(|(index, _)| {
                (
                    index,
                    MapSector::encode_page(
                        index,
                        used_rows,
                        sequence,
                        checkpoint_position,
                        self.salt,
                    ),
                )
            })
            .collect()
    }

    pub fn has_map_pages_before(&self, position: u64) -> bool {
        self.dirty_segments.values().any(|&oldest| oldest < position)
    }

    /// Returns the first map page with `position` as its checkpoint, and the sequence that must be
    /// proven before it is written. [`Self::take_map_pages`] then omits it.
    pub fn take_checkpoint_page(&mut self, position: u64) -> (Bytes, LogSequence) {
        let sequence = match self.dirty_segments.contains_key(&0) {
            true => self.log.get_last_sequence(),
            false => self.log.get_proven_sequence(),
        };
        self.checkpoint_position = position;
        self.dirty_segments.retain(|&index, &mut oldest| index > 0 || oldest >= position);
        (MapSector::encode_page(0, self.rows.words(), sequence, position, self.salt), sequence)
    }

    /// Makes the segment's map page depend on position 0, so that the next write includes it.
    pub fn mark_segment_damaged(&mut self, segment_index: u32) {
        self.dirty_segments.insert(segment_index, 0);
    }

    fn mark_segment_dirty(&mut self, row_index: RowIndex) {
        let position = self.log.get_head().position;
        self.dirty_segments.entry(row_index.to_segment_index()).or_insert(position);
    }
}
