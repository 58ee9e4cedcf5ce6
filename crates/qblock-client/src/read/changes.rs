//! The blocks that were written or discarded between two snapshots of a volume.
//!
//! Such a block has a record in a layer that only one of the snapshots can see. Deleting a snapshot
//! between them keeps its layer's records unless a higher layer has one for the same block.

use std::cell::Cell;
use std::ops::Range;

use qblock_protocol::{LayerId, STRIPE_BYTES, Snapshot, VolumeEntry, guard};
use qblock_quorum::{QuorumError, ReadTarget, WitnessPolicy};

use super::Reader;
use crate::block_range::get_touched_indexes;

/// A nonempty byte range, and whether it was written or discarded between two snapshots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangeExtent {
    pub length_bytes: u64,
    pub is_changed: bool,
}

/// The result of one listing, which stays valid because snapshots never change.
pub(crate) struct ChangeList {
    base_layer_id: LayerId,
    listed_range: Range<u64>,
    /// Ascending, and neither overlapping nor adjacent.
    changed_ranges: Vec<Range<u64>>,
}

/// Iterates over the snapshots that precede `target`, if that is a snapshot.
pub(crate) fn iter_earlier_snapshots(
    volume: &VolumeEntry,
    target: ReadTarget,
) -> impl Iterator<Item = &Snapshot> {
    volume.iter_listed_snapshots().filter(
        move |snapshot| matches!(target, ReadTarget::Snapshot(layer_id) if snapshot.layer_id < layer_id),
    )
}

impl Reader<'_> {
    /// Returns at most `max_count` extents of a nonempty prefix of a nonempty `range`.
    ///
    /// QEMU asks for one extent at a time, so `last_list` keeps a listing for the next calls.
    pub async fn list_changes(
        self,
        base_layer_id: LayerId,
        range: Range<u64>,
        max_count: usize,
        last_list: &Cell<Option<ChangeList>>,
    ) -> Result<Vec<ChangeExtent>, QuorumError> {
        // A loss leaves no record of the blocks that it has changed (R21).
        let precedes_loss = || {
            let volume = self.context.get_volume(self.volume_id)?;
            Ok::<_, QuorumError>(base_layer_id < volume.loss_layer_id)
        };
        let whole_range = ChangeExtent { length_bytes: range.end - range.start, is_changed: true };
        if precedes_loss()? {
            return Ok(vec![whole_range]);
        }
        let list = match last_list.take() {
            Some(list)
                if list.base_layer_id == base_layer_id
                    && list.listed_range.contains(&range.start) =>
            {
                list
            }
            _ => {
                let listing = self.fetch_changes(base_layer_id, &range);
                self.run_listing(&range, listing).await?
            }
        };
        // The members' replies can have brought the loss.
        if guard!("R21.change-listing") && precedes_loss()? {
            return Ok(vec![whole_range]);
        }
        let extents = list.iter_extents(range).take(max_count).collect();
        last_list.set(Some(list));
        Ok(extents)
    }

    async fn fetch_changes(
        self,
        base_layer_id: LayerId,
        range: &Range<u64>,
    ) -> Result<ChangeList, QuorumError> {
        let stripe_indexes = get_touched_indexes(range, STRIPE_BYTES);
        let candidates = self
            .list_volume(stripe_indexes.clone(), Some(base_layer_id), WitnessPolicy::IfResponsive)
            .await?;
        let changed_ranges = candidates.list_ranges();
        let get_offset = |stripe_index| u64::from(stripe_index) * STRIPE_BYTES as u64;
        let listed_range = get_offset(stripe_indexes.start)..get_offset(candidates.end_index);
        Ok(ChangeList { base_layer_id, listed_range, changed_ranges })
    }
}

impl ChangeList {
    fn iter_extents(&self, range: Range<u64>) -> impl Iterator<Item = ChangeExtent> {
        let (mut position, end) = (range.start, range.end.min(self.listed_range.end));
        let first_index = self.changed_ranges.partition_point(|changed| changed.end <= position);
        let boundaries = (self.changed_ranges[first_index..].iter())
            .take_while(move |changed| changed.start < end)
            .flat_map(|changed| [(changed.start, false), (changed.end, true)]);
        boundaries.chain([(end, false)]).filter_map(move |(boundary, is_changed)| {
            let length_bytes = boundary.min(end).saturating_sub(position);
            position += length_bytes;
            (length_bytes > 0).then_some(ChangeExtent { length_bytes, is_changed })
        })
    }
}
