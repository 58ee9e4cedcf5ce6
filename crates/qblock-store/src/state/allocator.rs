//! A bitmap allocator for slots and rows. It returns the lowest free index, which keeps the end of
//! the data file free for truncation.

use std::collections::BTreeSet;

const WORD_BITS: u32 = u64::BITS;

#[derive(Default)]
pub(crate) struct Allocator {
    /// A set bit is a used index.
    words: Vec<u64>,
    /// Indexes of the words that have a clear bit.
    open_words: BTreeSet<u32>,
    capacity: u32,
    used_count: u32,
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

    pub fn count_free(&self) -> u32 {
        self.capacity - self.used_count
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
        let word_count = capacity.div_ceil(WORD_BITS);
        self.open_words.split_off(&word_count);
        self.open_words.extend(self.words.len() as u32..word_count);
        self.words.resize(word_count as usize, 0);
        self.capacity = capacity;
    }

    pub fn find_lowest_free(&self) -> Option<u32> {
        let word_index = *self.open_words.first()?;
        let index = word_index * WORD_BITS + self.words[word_index as usize].trailing_ones();
        (index < self.capacity).then_some(index)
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
        if *word == u64::MAX {
            self.open_words.remove(&word_index);
        }
        self.used_count += 1;
        true
    }

    pub fn free(&mut self, index: u32) {
        let (word_index, bit) = (index / WORD_BITS, 1 << (index % WORD_BITS));
        let word = &mut self.words[word_index as usize];
        assert!(*word & bit != 0, "index={index} is already free");
        if *word == u64::MAX {
            self.open_words.insert(word_index);
        }
        *word &= !bit;
        self.used_count -= 1;
    }
}
