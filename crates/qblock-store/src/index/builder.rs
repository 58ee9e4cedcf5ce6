//! Builds the index from rows in table order.
//!
//! Inserting rows one by one would miss the CPU cache at every level of a tree. They are collected
//! in buffers by group instead. Each buffer is then sorted, converted and freed, so memory holds only
//! one in both forms.

use std::collections::BTreeMap;
use std::iter::repeat_with;

use qblock_protocol::{GroupId, StripeIndex, VolumeId, compute_group_id};
use rustc_hash::FxHashMap;

use super::demotion_queue::QueueItem;
use super::row_buffer::{LayerTable, LoadedRow, RowBuffer};
use super::stripe_map::{StripeKey, StripeMap, to_stripe_layer_key};
use super::totals::Contribution;
use super::{CopyKey, Entry, Index};
use crate::format::{RowDigest, RowHeader, RowIndex};

/// Groups share the buffers of entries, and volumes those of cached copies, modulo these counts. One
/// buffer for each would leave thousands of them half empty.
const ENTRY_BUFFER_COUNT: usize = 512;
const CACHED_BUFFER_COUNT: usize = 16;

pub(crate) struct IndexBuilder {
    index: Index,
    layers: LayerTable,
    entry_rows: Vec<RowBuffer>,
    cached_rows: [RowBuffer; CACHED_BUFFER_COUNT],
}

impl IndexBuilder {
    pub fn new(group_count: u32) -> Self {
        let buffer_count = ENTRY_BUFFER_COUNT.min(group_count as usize);
        Self {
            index: Index { group_count, ..Index::default() },
            layers: LayerTable::default(),
            entry_rows: repeat_with(RowBuffer::default).take(buffer_count).collect(),
            cached_rows: Default::default(),
        }
    }

    /// Returns the digest of the rows that were added so far.
    pub fn row_digest(&self) -> RowDigest {
        self.index.row_digest
    }

    pub fn add_row(&mut self, row_index: RowIndex, header: RowHeader) {
        self.index.row_digest ^= RowDigest::of_row(row_index, header);
        let RowHeader { key, is_cached, state, slot_index } = header;
        let rows = if is_cached {
            &mut self.cached_rows[key.volume_id.get() as usize % CACHED_BUFFER_COUNT]
        } else {
            let group_id = key.compute_group_id(self.index.group_count);
            &mut self.entry_rows[group_id.get() as usize % ENTRY_BUFFER_COUNT]
        };
        let entry = Entry { slot_index, ..Entry::new(row_index, state) };
        rows.push(self.layers.pack_row(key, self.index.packer.pack_entry(key, &entry)));
    }

    /// Also returns the entries that were left out because another row has the same key, which only
    /// damage can cause.
    pub fn build_index(self) -> (Index, Vec<Entry>) {
        let Self { mut index, layers, entry_rows, cached_rows } = self;
        let (mut rows, mut duplicates) = (Vec::new(), Vec::new());
        for buffer in cached_rows {
            buffer.move_rows(&layers, &mut rows);
            index.sort_rows(&mut rows, &mut duplicates);
            for (volume_id, map) in build_stripe_maps(&rows, |(volume_id, _)| volume_id) {
                for layer_key in map.iter_layer_keys(..) {
                    index.demotion_queue.insert(0, QueueItem::CachedStripe(layer_key));
                }
                index.cached_copies.insert(volume_id, map);
            }
            index.totals.cached_slots += rows.len() as u32;
        }
        let mut stripes = FxHashMap::<VolumeId, Vec<StripeIndex>>::default();
        let group_count = index.group_count;
        let get_group_id =
            |(volume_id, stripe_index)| compute_group_id(volume_id, stripe_index, group_count);
        for buffer in entry_rows {
            buffer.move_rows(&layers, &mut rows);
            index.sort_rows(&mut rows, &mut duplicates);
            for (group_id, map) in build_stripe_maps(&rows, get_group_id) {
                index.count_group(group_id, &map);
                for (volume_id, stripe_index) in map.iter_stripes(Default::default()) {
                    stripes.entry(volume_id).or_default().push(stripe_index);
                }
                index.groups.insert(group_id, map);
            }
        }
        index.stripes = (stripes.into_iter())
            .map(|(volume_id, stripe_indexes)| (volume_id, stripe_indexes.into_iter().collect()))
            .collect();
        if !duplicates.is_empty() {
            index.row_digest = index.compute_row_digest();
        }
        (index, duplicates)
    }
}

/// Returns one map for each result of `select_map`. `rows` must be sorted.
fn build_stripe_maps<K: Ord>(
    rows: &[LoadedRow],
    select_map: impl Fn(StripeKey) -> K,
) -> impl Iterator<Item = (K, StripeMap)> {
    let mut maps = BTreeMap::<K, Vec<_>>::new();
    for run in rows.chunk_by(|left, right| left.layer_key == right.layer_key) {
        let layer_key = run[0].layer_key;
        let entries = run.iter().map(|row| row.entry).collect();
        maps.entry(select_map(layer_key.0)).or_default().push((layer_key, entries));
    }
    maps.into_iter().map(|(key, stripes)| (key, StripeMap::from_stripes(stripes.into_iter())))
}

impl Index {
    fn compute_row_digest(&self) -> RowDigest {
        let entry_maps = self.groups.values().map(|map| (map, false));
        let mut digest = RowDigest::default();
        for (map, is_cached) in entry_maps.chain(self.cached_copies.values().map(|map| (map, true)))
        {
            for (key, packed) in map.iter_entries(..) {
                let entry = self.packer.unpack_entry(packed);
                digest ^= RowDigest::of_row(
                    entry.row_index,
                    CopyKey { key, is_cached }.to_row_header(&entry),
                );
            }
        }
        digest
    }

    /// Moves the rows that repeat a key to `duplicates`.
    fn sort_rows(&mut self, rows: &mut Vec<LoadedRow>, duplicates: &mut Vec<Entry>) {
        rows.sort_unstable_by_key(LoadedRow::get_sort_key);
        rows.dedup_by(|later, earlier| {
            let is_duplicate = later.get_sort_key() == earlier.get_sort_key();
            if is_duplicate {
                duplicates.push(self.packer.unpack_entry(&later.entry));
                self.packer.remove_extension(later.entry.get_row_index());
            }
            is_duplicate
        });
    }

    /// Adds a group's entries to the totals, with one update per layer of a stripe.
    fn count_group(&mut self, group_id: GroupId, map: &StripeMap) {
        let mut entries = map.iter_entries(..).peekable();
        let (zero, mut sum) = (Contribution::default(), Contribution::default());
        while let Some((key, packed)) = entries.next() {
            let contribution = Contribution::from_entry(key, &self.packer.unpack_entry(packed));
            self.update_key_sets(group_id, key, zero.counts, contribution.counts);
            sum = sum + contribution;
            if entries
                .peek()
                .is_none_or(|next| to_stripe_layer_key(next.0) != to_stripe_layer_key(key))
            {
                self.update_totals(group_id, key, zero, sum);
                sum = zero;
            }
        }
    }
}
