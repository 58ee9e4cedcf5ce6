//! The tree of a volume's layers: which of them a read passes, and which nothing can see (R11).
//!
//! No function here takes time in proportion to the number of snapshots.

use std::iter;
use std::ops::RangeInclusive;

use qblock_protocol::LayerId;
use smallvec::SmallVec;

use crate::state::VolumeEntry;

fn get_previous_id(layer_id: LayerId) -> Option<LayerId> {
    layer_id.get().checked_sub(1).map(LayerId::new)
}

impl VolumeEntry {
    pub fn is_snapshot_layer(&self, layer_id: LayerId) -> bool {
        self.snapshots.binary_search_by_key(&layer_id, |snapshot| snapshot.layer_id).is_ok()
    }

    pub fn is_top_layer(&self, layer_id: LayerId) -> bool {
        layer_id == self.head_layer_id || self.is_snapshot_layer(layer_id)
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
