//! Builds the index from rows in table order.
//!
//! Inserting rows one by one would miss the CPU cache at every level of a tree. They are collected
//! in buffers by group instead. Each buffer is then sorted, converted and freed, so memory holds only
//! one for each thread in both forms.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat_with;

use qblock_protocol::{BlockKey, GroupId, StripeIndex, VolumeId, compute_group_id};
use rustc_hash::FxHashMap;

use super::demotion_queue::QueueItem;
use super::layer_stripes::LayerStripesBuilder;
use super::packed::PackedEntry;
use super::row_buffer::{LayerTable, LoadedRow, RowBuffer};
use super::stripe_map::{StripeKey, StripeMap, to_stripe_key, to_stripe_layer_key};
use super::totals::Contribution;
use super::{CopyKey, Entry, Index};
use crate::format::{RowDigest, RowHeader, RowIndex, SlotIndex};
use crate::parallel::map_in_parallel;

/// Groups share the buffers of entries, and volumes those of cached copies, modulo these counts. One
/// buffer for each would leave thousands of them half empty.
const ENTRY_BUFFER_COUNT: usize = 512;
const CACHED_BUFFER_COUNT: usize = 16;

/// A row in the form that [`IndexBuilder::add_rows`] takes. Any thread can create it.
pub(crate) struct PackedRow {
    key: BlockKey,
    entry: PackedEntry,
    /// The buffers of cached copies come first.
    buffer_index: u16,
    digest: RowDigest,
    /// Only if `entry` has an extension.
    header: Option<Box<RowHeader>>,
}

impl PackedRow {
    pub fn new(row_index: RowIndex, header: RowHeader, group_count: u32) -> Self {
        let key = header.key;
        let buffer_index = if header.is_cached {
            key.volume_id.get() as usize % CACHED_BUFFER_COUNT
        } else {
            CACHED_BUFFER_COUNT
                + key.compute_group_id(group_count).get() as usize % ENTRY_BUFFER_COUNT
        };
        let entry = PackedEntry::new(key, &create_entry(row_index, &header));
        Self {
            key,
            entry,
            buffer_index: buffer_index as u16,
            digest: RowDigest::of_row(row_index, header),
            header: entry.has_extension().then(|| Box::new(header)),
        }
    }

    pub fn get_row_index(&self) -> RowIndex {
        self.entry.get_row_index()
    }

    pub fn get_slot_index(&self) -> Option<SlotIndex> {
        self.entry.get_slot_index()
    }
}

fn create_entry(row_index: RowIndex, header: &RowHeader) -> Entry {
    Entry { slot_index: header.slot_index, ..Entry::new(row_index, header.state) }
}

pub(crate) struct IndexBuilder {
    index: Index,
    layers: LayerTable,
    buffers: Vec<RowBuffer>,
}

/// A group's entries, and what they add to the totals.
struct LoadedGroup {
    group_id: GroupId,
    map: StripeMap,
    /// For each layer of a stripe, one of its keys and the sum of the entries that are not `listed`.
    sums: Vec<(BlockKey, Contribution)>,
    /// The entries that have an extension, or that belong to a set of keys.
    listed: Vec<(BlockKey, PackedEntry)>,
}

impl IndexBuilder {
    pub fn new(group_count: u32) -> Self {
        let buffer_count = CACHED_BUFFER_COUNT + ENTRY_BUFFER_COUNT.min(group_count as usize);
        Self {
            index: Index { group_count, ..Index::default() },
            layers: LayerTable::default(),
            buffers: repeat_with(RowBuffer::default).take(buffer_count).collect(),
        }
    }

    /// Returns the digest of the rows that were added so far.
    pub fn row_digest(&self) -> RowDigest {
        self.index.row_digest
    }

    pub fn add_rows<'a>(&mut self, rows: impl Iterator<Item = &'a PackedRow>, thread_count: usize) {
        // Each thread appends to its own range of the buffers.
        let range_length = self.buffers.len().div_ceil(thread_count).next_power_of_two();
        let mut ranges =
            Vec::from_iter(self.buffers.chunks_mut(range_length).map(|range| (range, Vec::new())));
        for row in rows {
            self.index.row_digest ^= row.digest;
            if let Some(header) = &row.header {
                self.index.packer.pack_entry(row.key, &create_entry(row.get_row_index(), header));
            }
            let buffer_index = usize::from(row.buffer_index);
            let item = (buffer_index % range_length, self.layers.pack_row(row.key, row.entry));
            ranges[buffer_index / range_length].1.push(item);
        }
        map_in_parallel(ranges, thread_count, |(buffers, rows)| {
            rows.into_iter().for_each(|(index, row)| buffers[index].push(row));
        });
    }

    /// Also returns the entries that were left out because another row has the same key, which only
    /// damage can cause.
    pub fn build_index(self, thread_count: usize) -> (Index, Vec<Entry>) {
        let Self { mut index, layers, mut buffers } = self;
        let mut entry_buffers = buffers.split_off(CACHED_BUFFER_COUNT).into_iter();
        let mut duplicates = Vec::new();
        let cached_maps = map_in_parallel(buffers, thread_count, |buffer| {
            build_stripe_maps(buffer, &layers, |(volume_id, _)| volume_id)
        });
        for (maps, buffer_duplicates) in cached_maps {
            maps.into_iter().for_each(|(volume_id, map)| index.add_cached_copies(volume_id, map));
            duplicates.extend(buffer_duplicates);
        }
        let mut stripes = FxHashMap::<VolumeId, Vec<StripeIndex>>::default();
        let mut layer_stripes = LayerStripesBuilder::default();
        let group_count = index.group_count;
        let load_groups = |buffer| {
            let (maps, duplicates) =
                build_stripe_maps(buffer, &layers, |(volume_id, stripe_index)| {
                    compute_group_id(volume_id, stripe_index, group_count)
                });
            (Vec::from_iter(maps.into_iter().map(LoadedGroup::new)), duplicates)
        };
        while entry_buffers.len() > 0 {
            let batch = entry_buffers.by_ref().take(thread_count).collect();
            for (groups, buffer_duplicates) in map_in_parallel(batch, thread_count, load_groups) {
                for group in groups {
                    index.add_group(group, &mut stripes, &mut layer_stripes);
                }
                duplicates.extend(buffer_duplicates);
            }
        }
        let sets =
            map_in_parallel(Vec::from_iter(stripes), thread_count, |(volume_id, indexes)| {
                (volume_id, BTreeSet::from_iter(indexes))
            });
        index.stripes = sets.into_iter().collect();
        index.layer_stripes = layer_stripes.build_sets(thread_count);
        let duplicates = Vec::from_iter(duplicates.iter().map(|packed| {
            let entry = index.packer.unpack_entry(packed);
            index.packer.remove_extension(entry.row_index);
            entry
        }));
        if !duplicates.is_empty() {
            index.row_digest = index.compute_row_digest();
        }
        (index, duplicates)
    }
}

/// Returns one map for each result of `select_map`, and the entries that repeat a key.
fn build_stripe_maps<K: Ord>(
    buffer: RowBuffer,
    layers: &LayerTable,
    select_map: impl Fn(StripeKey) -> K,
) -> (Vec<(K, StripeMap)>, Vec<PackedEntry>) {
    let (mut rows, mut duplicates) = (buffer.into_rows(layers), Vec::new());
    rows.sort_unstable_by_key(LoadedRow::get_sort_key);
    rows.dedup_by(|later, earlier| {
        let is_duplicate = later.get_sort_key() == earlier.get_sort_key();
        duplicates.extend(is_duplicate.then_some(later.entry));
        is_duplicate
    });
    let mut maps = BTreeMap::<K, Vec<_>>::new();
    for run in rows.chunk_by(|left, right| left.layer_key == right.layer_key) {
        let layer_key = run[0].layer_key;
        let entries = run.iter().map(|row| row.entry).collect();
        maps.entry(select_map(layer_key.0)).or_default().push((layer_key, entries));
    }
    let maps =
        maps.into_iter().map(|(key, stripes)| (key, StripeMap::from_stripes(stripes.into_iter())));
    (maps.collect(), duplicates)
}

impl LoadedGroup {
    fn new((group_id, map): (GroupId, StripeMap)) -> Self {
        let (mut sums, mut listed) = (Vec::<(BlockKey, Contribution)>::new(), Vec::new());
        for (key, packed) in map.iter_entries(..) {
            let mut contribution = Contribution::from_entry(key, &packed.unpack_inline_fields());
            let counts = contribution.counts;
            if packed.has_extension() || counts.pending_count + counts.incomplete_count > 0 {
                listed.push((key, *packed));
                contribution = Contribution::default();
            }
            match sums.last_mut() {
                Some((first, sum)) if to_stripe_layer_key(*first) == to_stripe_layer_key(key) => {
                    *sum = *sum + contribution;
                }
                _ => sums.push((key, contribution)),
            }
        }
        Self { group_id, map, sums, listed }
    }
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

    fn add_cached_copies(&mut self, volume_id: VolumeId, map: StripeMap) {
        for layer_key in map.iter_layer_keys(..) {
            self.demotion_queue.insert(0, QueueItem::CachedStripe(layer_key));
        }
        self.totals.cached_slots += map.iter_entries(..).count() as u32;
        self.cached_copies.insert(volume_id, map);
    }

    /// Also appends the group's stripes to `stripes` and `layer_stripes`.
    fn add_group(
        &mut self,
        group: LoadedGroup,
        stripes: &mut FxHashMap<VolumeId, Vec<StripeIndex>>,
        layer_stripes: &mut LayerStripesBuilder,
    ) {
        let (LoadedGroup { group_id, map, sums, listed }, zero) = (group, Contribution::default());
        for (key, packed) in listed {
            let contribution = Contribution::from_entry(key, &self.packer.unpack_entry(&packed));
            self.update_key_sets(group_id, key, zero.counts, contribution.counts);
            self.update_totals(group_id, key, zero, contribution);
        }
        for layers in sums.chunk_by(|left, right| to_stripe_key(left.0) == to_stripe_key(right.0)) {
            let (volume_id, stripe_index) = to_stripe_key(layers[0].0);
            stripes.entry(volume_id).or_default().push(stripe_index);
            for &(key, sum) in layers {
                self.update_totals(group_id, key, zero, sum);
                layer_stripes.add_stripe(to_stripe_layer_key(key));
            }
        }
        self.groups.insert(group_id, map);
    }
}
