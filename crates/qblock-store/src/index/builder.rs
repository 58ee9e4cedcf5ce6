//! Builds the index from rows in table order.
//!
//! Rows are sorted first, because inserting them one by one would miss the CPU cache at every level
//! of a tree. They share one allocation, which the allocator can return to the system.

use std::collections::BTreeSet;

use qblock_protocol::{GroupId, StripeIndex, VolumeId};

use super::packed::PackedEntry;
use super::stripe_map::{StripeLayerKey, StripeMap, to_stripe_layer_key};
use super::{CopyKey, Entry, Index};
use crate::format::{RowHeader, RowIndex};

struct LoadedRow {
    group_id: GroupId,
    layer_key: StripeLayerKey,
    packed: PackedEntry,
}

impl LoadedRow {
    fn get_sort_key(&self) -> (GroupId, StripeLayerKey, usize) {
        (self.group_id, self.layer_key, self.packed.get_stripe_offset())
    }
}

pub(crate) struct IndexBuilder {
    index: Index,
    rows: Vec<LoadedRow>,
    duplicates: Vec<Entry>,
}

impl IndexBuilder {
    pub fn new(group_count: u32, max_row_count: u32) -> Self {
        let index = Index { group_count, ..Index::default() };
        Self { index, rows: Vec::with_capacity(max_row_count as usize), duplicates: Vec::new() }
    }

    pub fn add_row(&mut self, row_index: RowIndex, header: RowHeader) {
        let RowHeader { key, is_cached, state, slot_index } = header;
        let entry = Entry { slot_index, ..Entry::new(row_index, state) };
        if !is_cached {
            self.rows.push(LoadedRow {
                group_id: key.compute_group_id(self.index.group_count),
                layer_key: to_stripe_layer_key(key),
                packed: self.index.packer.pack_entry(key, &entry),
            });
        } else if self.index.cached_copies.get(key).is_some() {
            self.duplicates.push(entry);
        } else {
            self.index.replace_copy(CopyKey::for_cached_copy(key), None, Some(&entry));
        }
    }

    /// Also returns the entries that were left out because another row has the same key, which only
    /// damage can cause.
    pub fn build_index(self) -> (Index, Vec<Entry>) {
        let Self { mut index, mut rows, mut duplicates } = self;
        rows.sort_unstable_by_key(LoadedRow::get_sort_key);
        rows.dedup_by(|later, earlier| {
            let is_duplicate = later.get_sort_key() == earlier.get_sort_key();
            if is_duplicate {
                duplicates.push(index.packer.unpack_entry(&later.packed));
                index.packer.remove_extension(later.packed.row_index);
            }
            is_duplicate
        });
        let mut stripes = Vec::new();
        while let Some(&LoadedRow { group_id, .. }) = rows.last() {
            let group_start = rows.partition_point(|row| row.group_id < group_id);
            let map = StripeMap::from_stripes(
                (rows[group_start..].chunk_by(|left, right| left.layer_key == right.layer_key))
                    .map(|run| (run[0].layer_key, run.iter().map(|row| row.packed).collect())),
            );
            rows.truncate(group_start);
            if rows.len() < rows.capacity() / 16 * 15 {
                rows.shrink_to_fit();
            }
            for (key, packed) in map.iter_entries(..) {
                index.update_totals(group_id, key, None, Some(&index.packer.unpack_entry(packed)));
            }
            stripes.extend(map.iter_stripes((VolumeId::ZERO, StripeIndex::ZERO)));
            index.groups.insert(group_id, map);
        }
        index.stripes = BTreeSet::from_iter(stripes);
        (index, duplicates)
    }
}
