//! The parts of the data file that form the log's ring.

use std::collections::VecDeque;
use std::ops::Range;

use qblock_protocol::{BLOCK_BYTES, PAGE_BYTES};
use serde::{Deserialize, Serialize};

use super::Layout;

/// The number of extents that always fits in the superblock.
pub(crate) const MAX_LOG_EXTENTS: usize = 40;

/// Ranges of file offsets in log order: the log area and the slots that the log has borrowed. The
/// first byte is the log's tail, and the ranges after the log's head are free.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredExtents", into = "StoredExtents")]
pub(crate) struct LogExtents(VecDeque<Range<u64>>);

/// Offset and length of each extent, in pages.
type StoredExtents = Vec<(u64, u64)>;

impl LogExtents {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Iterates over the indexes of the slots that each extent touches.
    pub fn iter_slot_runs(&self, layout: Layout) -> impl Iterator<Item = Range<u32>> {
        let (first_offset, slot_bytes) = (layout.compute_data_bytes(0), BLOCK_BYTES as u64);
        self.0.iter().filter(move |extent| extent.start >= first_offset).map(move |extent| {
            let (start, end) = (extent.start - first_offset, extent.end - first_offset);
            (start / slot_bytes) as u32..end.div_ceil(slot_bytes) as u32
        })
    }

    pub fn count_bytes(&self) -> u64 {
        self.0.iter().map(|extent| extent.end - extent.start).sum()
    }

    /// Returns the file ranges of `bytes`, which count from the tail.
    pub fn locate_bytes(&self, bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let mut extent_end = 0;
        self.0.iter().filter_map(move |extent| {
            let extent_start = extent_end;
            extent_end += extent.end - extent.start;
            let (start, end) = (bytes.start.max(extent_start), bytes.end.min(extent_end));
            let to_offset = |distance_bytes| extent.start + distance_bytes - extent_start;
            (start < end).then(|| to_offset(start)..to_offset(end))
        })
    }

    /// Appends `extent`, all of whose sectors must be valid, to the free space.
    pub fn push_extent(&mut self, extent: Range<u64>) {
        match self.0.back_mut() {
            Some(last) if last.end == extent.start => last.end = extent.end,
            _ => self.0.push_back(extent),
        }
    }

    /// Moves the tail by `truncated_bytes`. They become the end of the free space, except for the
    /// first `unformatted_bytes`, which leave the log.
    #[must_use]
    pub fn rotate_extents(&self, truncated_bytes: u64, unformatted_bytes: u64) -> Self {
        let remaining = self.locate_bytes(truncated_bytes..u64::MAX);
        remaining.chain(self.locate_bytes(unformatted_bytes..truncated_bytes)).collect()
    }

    /// Removes up to `max_bytes` that lie after the first `used_bytes` and at or above `min_offset`,
    /// the last ones first. Returns the distance from the tail up to which nothing has changed.
    pub fn remove_bytes(&mut self, used_bytes: u64, mut max_bytes: u64, min_offset: u64) -> u64 {
        let (mut start_bytes, mut unchanged_bytes) = (self.count_bytes(), u64::MAX);
        // The next rotation continues the last extent. After a cut at its end, it adds one instead.
        let mut can_cut_end = self.len() + 2 <= MAX_LOG_EXTENTS;
        for extent in self.0.iter_mut().rev() {
            let end_bytes = start_bytes;
            start_bytes -= extent.end - extent.start;
            let removed_bytes =
                end_bytes.saturating_sub(start_bytes.max(used_bytes)).min(max_bytes);
            if extent.start >= min_offset && removed_bytes > 0 {
                if start_bytes >= used_bytes {
                    (extent.start, unchanged_bytes) = (extent.start + removed_bytes, start_bytes);
                } else if can_cut_end {
                    extent.end -= removed_bytes;
                    unchanged_bytes = end_bytes - removed_bytes;
                }
                max_bytes -= removed_bytes;
            }
            can_cut_end = true;
        }
        *self = self.locate_bytes(0..u64::MAX).collect();
        unchanged_bytes
    }

    /// Returns the parts of `area` that are not in the log.
    pub fn list_gaps(&self, area: Range<u64>) -> Vec<Range<u64>> {
        let mut extents = Vec::from_iter(self.0.iter().cloned());
        extents.sort_unstable_by_key(|extent| extent.start);
        let mut start = area.start;
        (extents.into_iter().chain(Some(area.end..area.end)))
            .filter_map(|extent| {
                let gap = start..extent.start.min(area.end);
                start = start.max(extent.end);
                (!gap.is_empty()).then_some(gap)
            })
            .collect()
    }
}

impl FromIterator<Range<u64>> for LogExtents {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut extents = Self::default();
        ranges.into_iter().for_each(|range| extents.push_extent(range));
        extents
    }
}

impl From<StoredExtents> for LogExtents {
    fn from(stored: StoredExtents) -> Self {
        let page_bytes = PAGE_BYTES as u64;
        stored
            .iter()
            .map(|(start, count)| start * page_bytes..(start + count) * page_bytes)
            .collect()
    }
}

impl From<LogExtents> for StoredExtents {
    fn from(extents: LogExtents) -> Self {
        let to_pages = |bytes| bytes / PAGE_BYTES as u64;
        extents
            .0
            .iter()
            .map(|range| (to_pages(range.start), to_pages(range.end - range.start)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::LogExtents;

    #[test]
    fn locates_bytes_across_extents() {
        let extents = LogExtents::from_iter([50..60, 10..30]);

        assert!(extents.locate_bytes(4..15).eq([54..60, 10..15]));
    }

    #[test]
    fn removes_only_free_bytes_above_log_area() {
        let extents = LogExtents::from_iter([100..120, 10..30, 200..210]);

        let results = [4, 100].map(|max_bytes| {
            let mut extents = extents.clone();
            (extents.remove_bytes(5, max_bytes, 30), extents)
        });

        assert_eq!(results[0], (40, LogExtents::from_iter([100..120, 10..30, 204..210])));
        assert_eq!(results[1], (5, LogExtents::from_iter([100..105, 10..30])));
    }

    #[test]
    fn appends_only_formatted_bytes_to_free_space_on_rotation() {
        let extents = LogExtents::from_iter([50..60, 10..50]);

        let rotated = [0, 3].map(|unformatted_bytes| extents.rotate_extents(8, unformatted_bytes));

        assert_eq!(rotated[0], LogExtents::from_iter([58..60, 10..58]));
        assert_eq!(rotated[1], LogExtents::from_iter([58..60, 10..50, 53..58]));
        assert_eq!(rotated[1].list_gaps(5..65), [5..10, 50..53, 60..65]);
    }
}
