//! A bitmap allocator for slots and rows. It returns the lowest free index, which keeps the end of
//! the data file free for truncation.

use std::collections::BTreeSet;
use std::ops::Range;

const WORD_BITS: u32 = u64::BITS;
/// Words that one element of `open_chunks` stands for, which keeps that set far smaller than them.
const CHUNK_WORDS: usize = 16;
const CHUNK_BITS: u32 = CHUNK_WORDS as u32 * WORD_BITS;
/// Chunks that one search for a run examines at most.
const MAX_SEARCHED_CHUNKS: usize = 4;
/// Indexes below the capacity that a search for a high run examines.
const MAX_HIGH_INDEXES: u32 = 1 << 16;

#[derive(Default)]
pub(crate) struct Allocator {
    /// A set bit is a used index. Holds whole chunks.
    words: Vec<u64>,
    /// Indexes of the chunks that have a clear bit.
    open_chunks: BTreeSet<u32>,
    /// Index of the chunk in which the last search for a run ended.
    search_chunk: u32,
    capacity: u32,
    /// Set bits, without the `lent_count` indexes that the log has borrowed.
    used_count: u32,
    lent_count: u32,
}

impl Allocator {
    pub fn new(capacity: u32) -> Self {
        let mut allocator = Self::default();
        allocator.set_capacity(capacity);
        allocator
    }

    pub fn capacity(&self) -> u32 {
        self.capacity
    }

    pub fn used_count(&self) -> u32 {
        self.used_count
    }

    pub fn words(&self) -> &[u64] {
        &self.words
    }

    /// Returns the lowest used index from `start_index` on.
    pub fn find_next_used(&self, start_index: u32) -> Option<u32> {
        let words = self.words().iter().enumerate().skip((start_index / u64::BITS) as usize);
        (words.filter(|&(_, &word)| word != 0))
            .flat_map(|(index, _)| index as u32 * u64::BITS..(index as u32 + 1) * u64::BITS)
            .take_while(|&index| index < self.capacity)
            .find(|&index| index >= start_index && self.is_used(index))
    }

    pub fn is_used(&self, index: u32) -> bool {
        let word = self.words.get((index / WORD_BITS) as usize);
        word.is_some_and(|word| word >> (index % WORD_BITS) & 1 != 0)
    }

    /// Includes the lent indexes.
    pub fn count_free(&self) -> u32 {
        self.capacity - self.used_count
    }

    pub fn lent_count(&self) -> u32 {
        self.lent_count
    }

    /// Returns the number of indexes that can be allocated at once.
    pub fn count_unlent_free(&self) -> u32 {
        self.count_free() - self.lent_count
    }

    /// Withholds `index` from allocation until [`Self::take_back`], unless it is already taken.
    pub fn lend(&mut self, index: u32) {
        if self.mark_used(index) {
            (self.used_count, self.lent_count) = (self.used_count - 1, self.lent_count + 1);
        }
    }

    pub fn take_back(&mut self, index: u32) {
        (self.used_count, self.lent_count) = (self.used_count + 1, self.lent_count - 1);
        self.free(index);
    }

    /// Returns the highest `length` consecutive free indexes, or else the longest such run, that a
    /// bounded search finds.
    pub fn find_high_free_run(&self, length: u32) -> Range<u32> {
        let (mut longest, mut end) = (0..0, self.capacity);
        for index in (self.capacity.saturating_sub(MAX_HIGH_INDEXES)..self.capacity).rev() {
            if longest.len() as u32 >= length {
                break;
            } else if self.is_used(index) {
                end = index;
            } else if end - index > longest.len() as u32 {
                longest = index..end;
            }
        }
        longest
    }

    /// Returns the smallest capacity that contains every used index.
    pub fn find_used_end(&self) -> u32 {
        self.words.iter().rposition(|&word| word != 0).map_or(0, |word_index| {
            (word_index as u32 + 1) * WORD_BITS - self.words[word_index].leading_zeros()
        })
    }

    pub fn set_capacity(&mut self, capacity: u32) {
        assert!(
            capacity >= self.capacity || capacity >= self.find_used_end(),
            "capacity={capacity} excludes a used index"
        );
        let chunk_count = capacity.div_ceil(CHUNK_BITS);
        self.open_chunks.split_off(&chunk_count);
        self.open_chunks.extend(self.capacity.div_ceil(CHUNK_BITS)..chunk_count);
        self.words.resize(chunk_count as usize * CHUNK_WORDS, 0);
        self.capacity = capacity;
    }

    pub fn find_lowest_free(&self) -> Option<u32> {
        let index = self.find_clear_bit(*self.open_chunks.first()?)?;
        (index < self.capacity).then_some(index)
    }

    /// Returns `length` consecutive free indexes, or else the longest such run, that a bounded next-fit
    /// search finds. The run ends at most `max_distance` above the number of used indexes.
    pub fn find_free_run(&mut self, length: u32, max_distance: u32) -> Range<u32> {
        let end = self.capacity.min(self.used_count + max_distance);
        let chunk_end = end.div_ceil(CHUNK_BITS);
        let first_chunk = self.search_chunk.min(chunk_end);
        let (later, earlier) =
            (self.open_chunks.range(first_chunk..chunk_end), self.open_chunks.range(..first_chunk));
        let word_indexes = (later.chain(earlier).take(MAX_SEARCHED_CHUNKS))
            .flat_map(|&chunk_index| (chunk_index as usize * CHUNK_WORDS..).take(CHUNK_WORDS));
        let mut longest = 0..0;
        for word_index in word_indexes {
            if longest.len() as u32 == length {
                break;
            }
            self.search_chunk = (word_index / CHUNK_WORDS) as u32;
            let word_start = word_index as u32 * WORD_BITS;
            let excluded_bits = u64::MAX.unbounded_shl(end.saturating_sub(word_start));
            // Has a bit for each index at which `run_length` free ones start.
            let (mut start_bits, mut run_length) = (!(self.words[word_index] | excluded_bits), 1);
            while start_bits != 0 && run_length <= length {
                if run_length > longest.len() as u32 {
                    let start = word_start + start_bits.trailing_zeros();
                    longest = start..start + run_length;
                }
                (start_bits, run_length) = (start_bits & start_bits >> 1, run_length + 1);
            }
        }
        longest
    }

    pub fn allocate(&mut self) -> Option<u32> {
        self.find_lowest_free().filter(|&index| self.mark_used(index))
    }

    /// Returns `false` if `index` is out of range or already used.
    pub fn mark_used(&mut self, index: u32) -> bool {
        let (word_index, bit) = (index / WORD_BITS, 1 << (index % WORD_BITS));
        if index >= self.capacity || self.words[word_index as usize] & bit != 0 {
            return false;
        }
        let word = &mut self.words[word_index as usize];
        *word |= bit;
        if *word == u64::MAX && self.find_clear_bit(index / CHUNK_BITS).is_none() {
            self.open_chunks.remove(&(index / CHUNK_BITS));
        }
        self.used_count += 1;
        true
    }

    pub fn free(&mut self, index: u32) {
        let (word_index, bit) = (index / WORD_BITS, 1 << (index % WORD_BITS));
        let word = &mut self.words[word_index as usize];
        assert!(*word & bit != 0, "index={index} is already free");
        if *word == u64::MAX {
            self.open_chunks.insert(index / CHUNK_BITS);
        }
        *word &= !bit;
        self.used_count -= 1;
    }

    fn find_clear_bit(&self, chunk_index: u32) -> Option<u32> {
        let chunk = &self.words[chunk_index as usize * CHUNK_WORDS..][..CHUNK_WORDS];
        let word_offset = chunk.iter().position(|&word| word != u64::MAX)?;
        Some(
            chunk_index * CHUNK_BITS
                + word_offset as u32 * WORD_BITS
                + chunk[word_offset].trailing_ones(),
        )
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::Allocator;

    #[test]
    fn allocates_lowest_free_index_across_chunks_and_growth() {
        let mut allocator = Allocator::new(3000);
        assert!(from_fn(|| allocator.allocate()).eq(0..3000));

        [2999, 5, 1024, 1023].into_iter().for_each(|index| allocator.free(index));
        allocator.set_capacity(5000);

        assert!(from_fn(|| allocator.allocate()).eq([5, 1023, 1024].into_iter().chain(2999..5000)));
    }

    #[test]
    fn finds_first_whole_run_or_longest_one_below_capacity_and_max_distance() {
        let mut allocator = Allocator::new(70);
        for index in (0..66).filter(|index| ![1, 2, 10, 11, 12].contains(index)) {
            allocator.mark_used(index);
        }

        let runs = [(3, 32), (4, 32), (5, 32), (5, 7)]
            .map(|(length, max_distance)| allocator.find_free_run(length, max_distance));

        assert_eq!(runs, [10..13, 66..70, 66..70, 10..13]);
    }

    #[test]
    fn leaves_indexes_below_a_loan_consecutive_for_next_loan() {
        let mut allocator = Allocator::new(4000);
        (3000..4000).for_each(|index| allocator.lend(index));

        // One index of each run stays in use, as after overwrites of the others.
        while let run = allocator.find_free_run(2, 32)
            && run.len() == 2
        {
            allocator.mark_used(run.start + 1);
        }

        assert_eq!(allocator.find_high_free_run(2400), 600..3000);
    }
}
