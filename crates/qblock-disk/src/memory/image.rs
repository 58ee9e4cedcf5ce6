//! The contents of one in-memory file, with the older versions that a crash can restore.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use crate::Durability;

pub(super) const PAGE_BYTES: usize = crate::ALIGNMENT_BYTES;
const SECTOR_BYTES: usize = 512;
static ZERO_PAGE: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

/// A page's bytes; `None` is all zeros.
type Page = Option<Bytes>;

/// Replaced values, oldest first, each with the sequence number of the change that replaced it.
/// The first is the durable value.
type Versions<T> = Vec<(u64, T)>;

#[derive(Clone, Default)]
pub(super) struct FileImage {
    /// The pages that are not all zeros, as reads see them.
    pages: FxHashMap<u32, Bytes>,
    pub(super) page_count: u32,
    /// Allocation is durable at once, up to the durable length.
    pub(super) allocated_pages: RoaringBitmap,
    /// Pages whose reads fail until they are written or truncated.
    pub(super) unreadable_pages: RoaringBitmap,
    /// Sequence number of the last applied change.
    pub(super) sequence: u64,
    old_pages: BTreeMap<u32, Versions<Page>>,
    old_page_counts: Versions<u32>,
}

impl FileImage {
    pub(super) fn read_pages(&self, first_index: u32, buffer: &mut [u8]) {
        for (index, target) in (first_index..).zip(buffer.chunks_exact_mut(PAGE_BYTES)) {
            target.copy_from_slice(self.pages.get(&index).map_or(&ZERO_PAGE, |page| page));
        }
    }

    pub(super) fn write_pages(
        &mut self,
        indices: Range<u32>,
        data: &Bytes,
        durability: Durability,
    ) {
        self.allocate_pages(indices.clone());
        for (index, page) in indices.clone().zip(data.chunks_exact(PAGE_BYTES)) {
            self.replace_page(index, (page != ZERO_PAGE).then(|| data.slice_ref(page)), durability);
        }
        if durability == Durability::Durable {
            self.old_page_counts.iter_mut().for_each(|(_, count)| *count = indices.end.max(*count));
        }
    }

    pub(super) fn allocate_pages(&mut self, indices: Range<u32>) {
        if indices.end > self.page_count && !indices.is_empty() {
            self.set_page_count(indices.end);
        }
        self.allocated_pages.insert_range(indices);
    }

    pub(super) fn set_page_count(&mut self, page_count: u32) {
        for index in self.allocated_pages.range(page_count..).collect::<Vec<_>>() {
            self.replace_page(index, None, Durability::Volatile);
        }
        self.allocated_pages.remove_range(page_count..);
        self.old_page_counts.push((self.sequence, mem::replace(&mut self.page_count, page_count)));
    }

    fn replace_page(&mut self, index: u32, page: Page, durability: Durability) {
        self.unreadable_pages.remove(index);
        let is_zero = page.is_none();
        let old_page = match page {
            Some(page) => self.pages.insert(index, page),
            None => self.pages.remove(&index),
        };
        if durability == Durability::Durable {
            self.old_pages.remove(&index);
        } else if !is_zero || old_page.is_some() {
            self.old_pages.entry(index).or_default().push((self.sequence, old_page));
        }
    }

    /// Makes the changes up to `last_sequence` durable.
    pub(super) fn sync_changes(&mut self, last_sequence: u64) {
        self.old_page_counts.retain(|(sequence, _)| *sequence > last_sequence);
        self.old_pages.retain(|_, versions| {
            versions.retain(|(sequence, _)| *sequence > last_sequence);
            !versions.is_empty()
        });
    }

    /// Keeps a random subset of the changes that are not durable, and makes the result durable.
    pub(super) fn lose_volatile_changes(&mut self, rng: &mut SmallRng) {
        let mut loss = Loss {
            unit: [Unit::Operation, Unit::Page, Unit::Sector][rng.random_range(0..3)],
            keep_probability: [0.0, 0.5, 0.5, 0.9, 0.98, 1.0][rng.random_range(0..6)],
            operation_seed: rng.random(),
            rng,
        };
        for (index, versions) in mem::take(&mut self.old_pages) {
            let current = self.pages.get(&index).cloned();
            let mut source = loss.choose_version(&versions, &current);
            let mut page = Vec::with_capacity(PAGE_BYTES);
            while page.len() < PAGE_BYTES {
                let source_bytes = source.as_deref().unwrap_or(&ZERO_PAGE);
                page.extend_from_slice(&source_bytes[page.len()..][..SECTOR_BYTES]);
                if loss.unit == Unit::Sector {
                    source = loss.choose_version(&versions, &current);
                }
            }
            let page = (page != ZERO_PAGE).then(|| Bytes::from(page));
            if page.is_some() {
                self.allocated_pages.insert(index);
            }
            self.replace_page(index, page, Durability::Durable);
        }
        self.set_page_count(*loss.choose_version(&self.old_page_counts, &self.page_count));
        self.sync_changes(u64::MAX);
    }

    /// Replaces the length, and the pages from `first_index` on, with those of `source`. Both files'
    /// volatile changes become durable, as in a copy.
    pub(super) fn copy_end(&mut self, first_index: u32, source: &Self) {
        self.set_page_count(first_index);
        self.allocate_pages(first_index..source.page_count);
        let pages = source.pages.iter().filter(|(index, _)| **index >= first_index);
        self.pages.extend(pages.map(|(index, page)| (*index, page.clone())));
        self.sync_changes(u64::MAX);
    }

    pub(super) fn flip_bit(&mut self, offset_bytes: u64, bit_index: u8) {
        self.damage_page(offset_bytes, |page, index| page[index] ^= 1 << bit_index);
    }

    pub(super) fn zero_sector(&mut self, offset_bytes: u64) {
        self.damage_page(offset_bytes, |page, index| {
            page[index - index % SECTOR_BYTES..][..SECTOR_BYTES].fill(0);
        });
    }

    /// Calls `damage` with the page around `offset_bytes`, and the index of that byte in it.
    fn damage_page(&mut self, offset_bytes: u64, damage: impl FnOnce(&mut [u8], usize)) {
        let index = (offset_bytes / PAGE_BYTES as u64) as u32;
        assert!(index < self.page_count, "offset_bytes={offset_bytes} is past the end of the file");
        let mut page = vec![0; PAGE_BYTES];
        self.read_pages(index, &mut page);
        damage(&mut page, offset_bytes as usize % PAGE_BYTES);
        self.allocated_pages.insert(index);
        self.pages.insert(index, page.into());
    }

    /// Returns the indices, in order, of the pages that are not all zeros.
    pub(super) fn list_nonzero_pages(&self) -> Vec<u32> {
        let mut indices: Vec<u32> = self.pages.keys().copied().collect();
        indices.sort_unstable();
        indices
    }
}

/// The granularity at which one crash keeps or loses changes.
#[derive(Clone, Copy, PartialEq)]
enum Unit {
    Operation,
    Page,
    Sector,
}

struct Loss<'a> {
    unit: Unit,
    keep_probability: f64,
    operation_seed: u64,
    rng: &'a mut SmallRng,
}

impl Loss<'_> {
    /// Returns the value written by the newest change that is kept.
    fn choose_version<'v, T>(&mut self, versions: &'v Versions<T>, current: &'v T) -> &'v T {
        let lost = versions.iter().rev().take_while(|(sequence, _)| !self.is_kept(*sequence));
        lost.last().map_or(current, |(_, value)| value)
    }

    fn is_kept(&mut self, sequence: u64) -> bool {
        match self.unit {
            Unit::Operation => SmallRng::seed_from_u64(self.operation_seed ^ sequence)
                .random_bool(self.keep_probability),
            Unit::Page | Unit::Sector => self.rng.random_bool(self.keep_probability),
        }
    }
}
