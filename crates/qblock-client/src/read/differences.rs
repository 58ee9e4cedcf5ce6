//! The ranges in which a snapshot can differ from a base, for a copy to another cluster.

use std::ops::Range;

use qblock_protocol::message::block::ListStripes;
use qblock_protocol::{LayerId, STRIPE_BYTES, VolumeId};
use qblock_quorum::{ReadTarget, WitnessPolicy};

use super::Reader;
use crate::block_range::get_touched_indexes;
use crate::{Client, VolumeError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DifferenceBase {
    Zeros,
    /// The snapshot of which the volume is a clone. The result is valid only if it is still a clone afterwards.
    Parent,
    /// Another snapshot of the volume, earlier or later.
    Snapshot(LayerId),
}

impl Client {
    /// Lists the blocks in which the snapshot at `layer_id`, or else the head, can differ from `base`, including the doubtful
    /// ones (R21). Returns them as ascending ranges, and the end of the nonempty prefix of `range` that
    /// they cover. `range` must not be empty, and must start at a stripe.
    ///
    /// Unlike [`Volume::list_changes`](crate::Volume::list_changes), it compares the present contents, which
    /// a loss can have changed.
    pub async fn list_differences(
        &self,
        volume_id: VolumeId,
        layer_id: Option<LayerId>,
        base: DifferenceBase,
        range: Range<u64>,
    ) -> Result<(Vec<Range<u64>>, u64), VolumeError> {
        let target = layer_id.map_or(ReadTarget::Head, ReadTarget::Snapshot);
        let reader = Reader::new(self.context(), volume_id, target);
        let indexes = get_touched_indexes(&range, STRIPE_BYTES);
        let list_layers = async |base_layer_id| {
            let policy = WitnessPolicy::IfResponsive;
            let mut candidates =
                reader.list_volume(indexes.clone(), Some(base_layer_id), policy).await?;

            candidates.add_losses(&*self.context().get_volume(volume_id)?, indexes.start);
            Ok::<_, VolumeError>(candidates)
        };
        let candidates = match base {
            DifferenceBase::Zeros => reader.list_candidates(indexes.clone()).await?,
            DifferenceBase::Parent => list_layers(ListStripes::PARENT_LAYER_ID).await?,
            DifferenceBase::Snapshot(base_layer_id) => list_layers(base_layer_id).await?,
        };
        let end = range.end.min(u64::from(candidates.end_index) * STRIPE_BYTES as u64);
        let mut ranges = candidates.list_ranges();
        ranges.retain_mut(|listed| {
            listed.end = listed.end.min(end);
            !listed.is_empty()
        });
        Ok((ranges, end))
    }
}
