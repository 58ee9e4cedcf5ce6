//! The newest connection that has written each byte range, in bounded memory.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Above this count, half of the ranges are merged with a neighbor, gaps included.
const MAX_RANGE_COUNT: usize = 1 << 14;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct WrittenRanges {
    /// Maps the start of each range to its end and its connection's sequence. The ranges are disjoint.
    ranges: BTreeMap<u64, (u64, u64)>,
}

impl WrittenRanges {
    /// Returns at least the highest sequence that was recorded for any byte of `range`.
    pub fn find_newest_sequence(&self, range: &Range<u64>) -> Option<u64> {
        self.iter_overlaps(range).map(|(_, sequence)| sequence).max()
    }

    pub fn record_write(&mut self, range: Range<u64>, sequence: u64) {
        let mut unrecorded = range.clone();
        for (other, other_sequence) in Vec::from_iter(self.iter_overlaps(&range)) {
            if other_sequence < sequence {
                self.ranges.remove(&other.start);
                self.insert_range(other.start..range.start, other_sequence);
                self.insert_range(range.end..other.end, other_sequence);
            } else {
                self.insert_range(other.end..unrecorded.end, sequence);
                unrecorded.end = other.start;
            }
        }
        self.insert_range(unrecorded, sequence);
        if self.ranges.len() > MAX_RANGE_COUNT {
            self.merge_ranges();
        }
    }

    /// Iterates in descending order of offset.
    fn iter_overlaps(&self, range: &Range<u64>) -> impl Iterator<Item = (Range<u64>, u64)> {
        (self.ranges.range(..range.end).rev())
            .map(|(&start, &(end, sequence))| (start..end, sequence))
            .take_while(|(other, _)| other.end > range.start)
    }

    fn insert_range(&mut self, range: Range<u64>, sequence: u64) {
        if !range.is_empty() {
            self.ranges.insert(range.start, (range.end, sequence));
        }
    }

    /// Prefers the closest neighbors of one connection, so that connections which write separate
    /// regions stay separate.
    fn merge_ranges(&mut self) {
        let mut gaps: Vec<_> = (self.ranges.values().zip(self.ranges.iter().skip(1)))
            .map(|(&(end, sequence), (&next_start, &(_, next_sequence)))| {
                (sequence != next_sequence, next_start - end, next_start)
            })
            .collect();
        gaps.sort_unstable();
        for &(_, _, start) in &gaps[..gaps.len() / 2] {
            let (end, sequence) = self.ranges.remove(&start).expect("each start is listed once");
            let (_, previous) =
                self.ranges.range_mut(..start).next_back().expect("the first range remains");
            *previous = (end, sequence.max(previous.1));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::{MAX_RANGE_COUNT, WrittenRanges};

    #[test]
    fn finds_highest_sequence_of_overlapping_writes() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut ranges, mut expected) = (WrittenRanges::default(), [None; 1040]);
        for _ in 0..2000 {
            let (start, sequence) = (rng.random_range(0..1024), rng.random_range(0..100));
            let range = start..start + rng.random_range(1..=16);
            let bytes = &mut expected[start as usize..range.end as usize];
            assert_eq!(ranges.find_newest_sequence(&range), *bytes.iter().max().unwrap());

            ranges.record_write(range, sequence);
            bytes.iter_mut().for_each(|byte| *byte = Some(sequence).max(*byte));
        }
    }

    #[test]
    fn keeps_every_write_and_separate_regions_beyond_range_limit() {
        let mut ranges = WrittenRanges::default();
        let writes = (0..2 * MAX_RANGE_COUNT as u64)
            .flat_map(|index| [1, 3].map(|sequence| ((sequence << 20) + 2 * index, sequence)));

        writes
            .clone()
            .for_each(|(start, sequence)| ranges.record_write(start..start + 1, sequence));

        assert!(ranges.ranges.len() <= MAX_RANGE_COUNT);
        for (start, sequence) in writes {
            assert_eq!(ranges.find_newest_sequence(&(start..start + 1)), Some(sequence));
        }
        assert_eq!(ranges.find_newest_sequence(&(2 << 20..3 << 20)), None);
    }
}
