//! The parts of the data file that form the log's ring.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Ranges of file offsets in log order. The first byte is the log's tail, and the ranges after the
/// log's head are free. All bounds are multiples of a page.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogExtents(VecDeque<Range<u64>>);

impl LogExtents {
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

#[cfg(test)]
mod tests {
    use super::LogExtents;

    #[test]
    fn locates_bytes_across_extents() {
        let extents = LogExtents::from_iter([50..60, 10..30]);

        assert!(extents.locate_bytes(4..15).eq([54..60, 10..15]));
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
