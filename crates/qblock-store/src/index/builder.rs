//! Builds the index from rows in table order.
//!
//! Rows are partitioned by group and sorted, because inserting them one by one would miss the CPU
//! cache at every level of a tree.

use std::collections::BTreeSet;

use qblock_protocol::{GroupId, StripeIndex, VolumeId};
use rustc_hash::FxHashMap;

use super::packed::PackedEntry;
use super::stripe_map::{StripeLayerKey, StripeMap, to_stripe_layer_key};
use super::{CopyKey, Entry, Index};
use crate::format::{RowHeader, RowIndex};

pub(crate) struct IndexBuilder {
    index: Index,
    partitions: FxHashMap<GroupId, Vec<(StripeLayerKey, PackedEntry)>>,
    duplicates: Vec<Entry>,
}

impl IndexBuilder {
    pub fn new(group_count: u32) -> Self {
        let index = Index { group_count, ..Index::default() };
        Self { index, partitions: FxHashMap::default(), duplicates: Vec::new() }
    }

    pub fn add_row(&mut self, row_index: RowIndex, header: RowHeader) {
        let RowHeader { key, is_cached, state, slot_index } = header;
        let entry = Entry { slot_index, ..Entry::new(row_index, state) };
        if !is_cached {
            let packed = self.index.packer.pack_entry(key, &entry);
            let group_id = key.compute_group_id(self.index.group_count);
            self.partitions.entry(group_id).or_default().push((to_stripe_layer_key(key), packed));
        } else if self.index.cached_copies.get(key).is_some() {
            self.duplicates.push(entry);
        } else {
            self.index.replace_copy(CopyKey::for_cached_copy(key), None, Some(&entry));
        }
    }

    /// Also returns the entries that were left out because another row has the same key, which only
    /// damage can cause.
    pub fn build_index(self) -> (Index, Vec<Entry>) {
        let Self { mut index, partitions, mut duplicates } = self;
        let get_sort_key =
            |pair: &(StripeLayerKey, PackedEntry)| (pair.0, pair.1.get_stripe_offset());
        let mut stripes = Vec::new();
        for (group_id, mut entries) in partitions {
            entries.sort_unstable_by_key(get_sort_key);
            entries.dedup_by(|later, earlier| {
                let is_duplicate = get_sort_key(later) == get_sort_key(earlier);
                if is_duplicate {
                    duplicates.push(index.packer.unpack_entry(&later.1));
                    index.packer.remove_extension(later.1.row_index);
                }
                is_duplicate
            });
            let map = StripeMap::from_sorted(&entries);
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
