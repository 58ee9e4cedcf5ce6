//! Builds the index from rows in table order.
//!
//! Inserting rows one by one would miss the CPU cache at every level of a tree. They are collected
//! per group instead. Each group is then sorted, converted and freed, so memory holds only one group
//! in both forms.

use std::mem;

use qblock_disk::release_unused_memory;
use qblock_protocol::{GroupId, StripeIndex, VolumeId};
use rustc_hash::FxHashMap;

use super::demotion_queue::QueueItem;
use super::packed::{PackedEntry, PackedRow};
use super::stripe_map::{StripeLayerKey, StripeMap, to_stripe_layer_key};
use super::totals::Contribution;
use super::{Entry, Index};
use crate::format::{RowHeader, RowIndex};

/// Its size determines the peak memory of a restart.
struct LoadedRow {
    layer_key: StripeLayerKey,
    row: PackedRow,
}

const _: () = assert!(size_of::<LoadedRow>() == 28);

impl LoadedRow {
    /// One integer compares without branches.
    fn get_sort_key(&self) -> u128 {
        let ((volume_id, stripe_index), layer_id) = self.layer_key;
        u128::from(volume_id.get()) << 96
            | u128::from(stripe_index.get()) << 64
            | u128::from(layer_id.get()) << 32
            | self.row.get_stripe_offset() as u128
    }

    fn get_volume_id(&self) -> VolumeId {
        self.layer_key.0.0
    }

    fn to_packed_entry(&self) -> PackedEntry {
        PackedEntry { row: self.row, generation: 0 }
    }
}

/// Capacities of a [`RowBuffer`]'s chunks. The last one repeats, and is large enough for the
/// allocator to return each chunk to the system by itself.
const CHUNK_CAPACITIES: [usize; 4] = [40, 320, 2560, 20_480];

const CACHED_BUFFER_COUNT: usize = 16;
/// Rows after whose conversion the freed chunks are returned to the system.
const ROWS_PER_RELEASE: usize = 1 << 19;

/// Grows without reallocation, which would leave the earlier allocations resident.
#[derive(Default)]
struct RowBuffer {
    full_chunks: Vec<Vec<LoadedRow>>,
    open_chunk: Vec<LoadedRow>,
}

impl RowBuffer {
    fn push(&mut self, row: LoadedRow) {
        if self.open_chunk.len() == self.open_chunk.capacity() {
            let capacity = CHUNK_CAPACITIES[self.full_chunks.len().min(CHUNK_CAPACITIES.len() - 1)];
            self.full_chunks.push(mem::replace(&mut self.open_chunk, Vec::with_capacity(capacity)));
        }
        self.open_chunk.push(row);
    }

    /// Replaces the contents of `rows`.
    fn move_rows(self, rows: &mut Vec<LoadedRow>) {
        rows.clear();
        self.full_chunks.into_iter().chain([self.open_chunk]).for_each(|chunk| rows.extend(chunk));
    }
}

#[derive(Default)]
pub(crate) struct IndexBuilder {
    index: Index,
    group_rows: FxHashMap<GroupId, RowBuffer>,
    /// By volume, modulo their count. One for each volume would leave thousands of chunks half empty.
    cached_rows: [RowBuffer; CACHED_BUFFER_COUNT],
}

impl IndexBuilder {
    pub fn new(group_count: u32) -> Self {
        Self { index: Index { group_count, ..Index::default() }, ..Self::default() }
    }

    pub fn add_row(&mut self, row_index: RowIndex, header: RowHeader) {
        let RowHeader { key, is_cached, state, slot_index } = header;
        let rows = if is_cached {
            &mut self.cached_rows[key.volume_id.get() as usize % CACHED_BUFFER_COUNT]
        } else {
            self.group_rows.entry(key.compute_group_id(self.index.group_count)).or_default()
        };
        let entry = Entry { slot_index, ..Entry::new(row_index, state) };
        let row = self.index.packer.pack_row(key, &entry);
        rows.push(LoadedRow { layer_key: to_stripe_layer_key(key), row });
    }

    /// Also returns the entries that were left out because another row has the same key, which only
    /// damage can cause.
    pub fn build_index(self) -> (Index, Vec<Entry>) {
        let Self { mut index, group_rows, cached_rows } = self;
        let (mut rows, mut duplicates) = (Vec::new(), Vec::new());
        let mut freed_count = 0;
        let mut take_rows = |buffer: RowBuffer, rows: &mut Vec<LoadedRow>| {
            buffer.move_rows(rows);
            freed_count += rows.len();
            if freed_count >= ROWS_PER_RELEASE {
                freed_count = 0;
                release_unused_memory();
            }
        };
        for buffer in cached_rows {
            take_rows(buffer, &mut rows);
            index.sort_rows(&mut rows, &mut duplicates);
            for rows in rows.chunk_by(|left, right| left.get_volume_id() == right.get_volume_id()) {
                let map = build_stripe_map(rows);
                for layer_key in map.iter_layer_keys(..) {
                    index.demotion_queue.insert(0, QueueItem::CachedStripe(layer_key));
                }
                index.totals.cached_slots += rows.len() as u32;
                index.cached_copies.insert(rows[0].get_volume_id(), map);
            }
        }
        let mut stripes = FxHashMap::<VolumeId, Vec<StripeIndex>>::default();
        for (group_id, buffer) in group_rows {
            take_rows(buffer, &mut rows);
            index.sort_rows(&mut rows, &mut duplicates);
            let map = build_stripe_map(&rows);
            index.count_group(group_id, &map);
            for (volume_id, stripe_index) in map.iter_stripes(Default::default()) {
                stripes.entry(volume_id).or_default().push(stripe_index);
            }
            index.groups.insert(group_id, map);
        }
        index.stripes = (stripes.into_iter())
            .map(|(volume_id, stripe_indexes)| (volume_id, stripe_indexes.into_iter().collect()))
            .collect();
        (index, duplicates)
    }
}

/// `rows` must be sorted.
fn build_stripe_map(rows: &[LoadedRow]) -> StripeMap {
    StripeMap::from_stripes(
        (rows.chunk_by(|left, right| left.layer_key == right.layer_key))
            .map(|run| (run[0].layer_key, run.iter().map(LoadedRow::to_packed_entry).collect())),
    )
}

impl Index {
    /// Moves the rows that repeat a key to `duplicates`.
    fn sort_rows(&mut self, rows: &mut Vec<LoadedRow>, duplicates: &mut Vec<Entry>) {
        rows.sort_unstable_by_key(LoadedRow::get_sort_key);
        rows.dedup_by(|later, earlier| {
            let is_duplicate = later.get_sort_key() == earlier.get_sort_key();
            if is_duplicate {
                duplicates.push(self.packer.unpack_entry(&later.to_packed_entry()));
                self.packer.remove_extension(later.row.row_index);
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
