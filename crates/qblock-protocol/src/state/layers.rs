//! The tree of a volume's layers: which of them a read passes, and which nothing can see (R11).
//!
//! No function here takes time in proportion to the number of snapshots.

use std::iter;
use std::ops::RangeInclusive;

use smallvec::SmallVec;

use crate::{LayerId, VolumeEntry};

fn get_previous_id(layer_id: LayerId) -> Option<LayerId> {
    layer_id.get().checked_sub(1).map(LayerId::new)
}

impl VolumeEntry {
    /// Iterates over the layers at which a read can start: the head and each snapshot.
    pub fn iter_top_layers(&self) -> impl Iterator<Item = LayerId> {
        [self.head_layer_id]
            .into_iter()
            .chain(self.snapshots.iter().map(|snapshot| snapshot.layer_id))
    }

    pub fn is_snapshot_layer(&self, layer_id: LayerId) -> bool {
        self.snapshots.binary_search_by_key(&layer_id, |snapshot| snapshot.layer_id).is_ok()
    }

    pub fn is_top_layer(&self, layer_id: LayerId) -> bool {
        layer_id == self.head_layer_id || self.is_snapshot_layer(layer_id)
    }

    /// Returns the layer to which a read of `layer_id` falls through.
    pub fn get_lower_layer(&self, layer_id: LayerId) -> Option<LayerId> {
        self.branches.get(&layer_id).copied().or(get_previous_id(layer_id))
    }

    /// Iterates over the layers that a read from `top_layer_id` passes, the highest range first.
    pub fn iter_chain(
        &self,
        top_layer_id: LayerId,
    ) -> impl Iterator<Item = RangeInclusive<LayerId>> {
        let mut next_end = Some(top_layer_id);
        iter::from_fn(move || {
            let end = next_end?;
            let branch =
                self.branches.range(..=end).next_back().filter(|(start, base)| base < start);
            next_end = branch.map(|(_, &base)| base);
            Some(branch.map_or(LayerId::ZERO, |(&start, _)| start)..=end)
        })
    }

    /// Returns whether a read that starts at `top_layer_id` can fall through to `layer_id`.
    pub fn is_in_chain(&self, layer_id: LayerId, top_layer_id: LayerId) -> bool {
        let range = self.iter_chain(top_layer_id).find(|range| *range.start() <= layer_id);
        range.is_some_and(|range| layer_id <= *range.end())
    }

    /// Lists the layers that a read from exactly one of `top_layer_ids` passes. Layer 0 is never among them.
    pub fn list_differing_layers(
        &self,
        top_layer_ids: [LayerId; 2],
    ) -> Vec<RangeInclusive<LayerId>> {
        let [first, second] = top_layer_ids.map(|it| Vec::from_iter(self.iter_chain(it)));
        let find_overlap_end = |range: &RangeInclusive<LayerId>| {
            let other = second.get(second.partition_point(|it| it.start() > range.end()))?;
            (other.end() >= range.start()).then(|| *range.end().min(other.end()))
        };
        // Both chains end at layer 0, and are equal from their highest common layer down.
        let common_id = first.iter().find_map(find_overlap_end).unwrap_or_default();
        let ranges = first.iter().chain(&second).filter(|range| *range.end() > common_id);
        ranges.map(|range| common_id.next().max(*range.start())..=*range.end()).collect()
    }

    /// Returns whether a commit in the head layer frees every payload that the head reads in `layer_id`.
    /// That layer can be sealed, if its snapshots have been deleted. Otherwise the result depends on
    /// the block's records in [`Self::iter_nearest_snapshots`].
    pub fn is_freed_by_overwrite(&self, layer_id: LayerId) -> bool {
        let index = self.snapshots.partition_point(|snapshot| snapshot.layer_id < layer_id);
        !self.snapshots[index..]
            .iter()
            .any(|snapshot| self.is_in_chain(layer_id, snapshot.layer_id))
    }

    /// Iterates over the layers of the snapshots that can fall through to `layer_id` without passing
    /// another snapshot. A record that none of them reads is in no snapshot.
    pub fn iter_nearest_snapshots(&self, layer_id: LayerId) -> impl Iterator<Item = LayerId> {
        let index = self.snapshots.partition_point(|snapshot| snapshot.layer_id < layer_id);
        self.snapshots[index..].iter().map(|snapshot| snapshot.layer_id).filter(move |&top| {
            top == layer_id || self.iter_merged_chain(top).any(|range| range.contains(&layer_id))
        })
    }

    /// Iterates over the chain below `layer_id` down to the next snapshot, which it excludes. A new
    /// record in `layer_id` can make only these layers unreachable.
    pub fn iter_merged_chain(
        &self,
        layer_id: LayerId,
    ) -> impl Iterator<Item = RangeInclusive<LayerId>> {
        let ranges =
            self.get_lower_layer(layer_id).into_iter().flat_map(|top| self.iter_chain(top));
        let ranges = ranges.scan(false, |has_ended, range| {
            (!*has_ended).then(|| {
                let count =
                    self.snapshots.partition_point(|snapshot| snapshot.layer_id <= *range.end());
                let snapshot = self.snapshots[..count]
                    .last()
                    .filter(|snapshot| range.contains(&snapshot.layer_id));
                *has_ended = snapshot.is_some();
                snapshot.map_or(*range.start(), |snapshot| snapshot.layer_id.next())..=*range.end()
            })
        });
        ranges.filter(|range| !range.is_empty())
    }

    /// Returns whether the head or a snapshot can see a block's record in `layer_id`.
    ///
    /// `hiding_layer_ids` lists the layers in which this replica holds a payload or tombstone
    /// record of the block that it knows is committed. A layer above the head is reachable, since
    /// this entry predates it.
    pub fn is_reachable(&self, layer_id: LayerId, hiding_layer_ids: &[LayerId]) -> bool {
        self.is_reachable_with(layer_id, |range| {
            hiding_layer_ids.iter().copied().filter(|hiding| range.contains(hiding)).min()
        })
    }

    /// Like [`Self::is_reachable`]. `find_hiding_layer` returns the lowest one in a nonempty range.
    pub fn is_reachable_with(
        &self,
        layer_id: LayerId,
        find_hiding_layer: impl Fn(RangeInclusive<LayerId>) -> Option<LayerId>,
    ) -> bool {
        if layer_id > self.head_layer_id || self.is_top_layer(layer_id) {
            return true;
        }
        // The layers from which a read would fall through to the record, in ascending order.
        let mut visible_ranges = SmallVec::<[RangeInclusive<LayerId>; 2]>::new();
        let branches =
            (self.branches.range(layer_id.next()..)).map(|(&start, &base)| (start, Some(base)));
        let mut branches = iter::once((layer_id, None)).chain(branches).peekable();
        while let Some((start, base)) = branches.next() {
            let is_base_visible = base.is_none_or(|base| {
                let index = visible_ranges.partition_point(|range| *range.end() < base);
                base >= start
                    || visible_ranges.get(index).is_some_and(|range| range.contains(&base))
            });
            if !is_base_visible {
                continue;
            }
            let index = self.snapshots.partition_point(|snapshot| snapshot.layer_id < start);
            let top =
                self.snapshots.get(index).map_or(self.head_layer_id, |snapshot| snapshot.layer_id);
            let end = branches
                .peek()
                .and_then(|&(next, _)| get_previous_id(next))
                .map_or(top, |end| end.min(top));
            let above = Some(start.max(layer_id.next())..=end).filter(|range| !range.is_empty());
            match above.and_then(&find_hiding_layer) {
                None if end == top => return true,
                None => visible_ranges.push(start..=end),
                Some(hiding) => visible_ranges.extend(
                    get_previous_id(hiding).filter(|&end| end >= start).map(|end| start..=end),
                ),
            }
        }
        false
    }
}
