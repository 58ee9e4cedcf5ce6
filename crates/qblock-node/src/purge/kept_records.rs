//! Finds the volumes whose records an urgent purge had to keep, and a later one may drop.

use std::iter::successors;

use qblock_protocol::VolumeId;

use super::candidate::count_records_without_payload;
use crate::replica::Replica;

/// The swept layers of a volume, whether it has a parent, and the losses of it and its ancestors. A
/// snapshot's deletion, a revert, a flatten and an acceptance of losses each change that once its
/// tombstones can hide less. `None` for a deleted volume.
type LayerState = Option<(u32, bool, usize)>;

/// Each volume's records without payload at the start of a purge.
#[derive(Default)]
pub(super) struct KeptRecords(Vec<(VolumeId, LayerState, u32)>);

fn get_layer_state(replica: &Replica, volume_id: VolumeId) -> LayerState {
    let state = replica.cluster.state();
    let volume = state.get_volume(volume_id)?;
    let chain = successors(Some(volume), |volume| state.get_volume(volume.parent?.volume_id));
    let loss_count = chain.map(|volume| volume.losses.len()).sum();
    Some((replica.journal.get_swept_layer_count(volume_id), volume.parent.is_some(), loss_count))
}

impl KeptRecords {
    pub fn from_store(replica: &Replica) -> Self {
        let layers = replica.store.list_layer_counts().into_iter();
        let entries = layers.filter_map(|(volume_id, _, counts)| {
            let record_count = count_records_without_payload(counts);
            (record_count > 0)
                .then(|| (volume_id, get_layer_state(replica, volume_id), record_count))
        });
        Self(entries.collect())
    }

    /// Removes the volumes whose layers have changed, and returns the number of their records.
    pub fn take_released_count(&mut self, replica: &Replica) -> u32 {
        (self.0.extract_if(.., |&mut (volume_id, state, _)| {
            state != get_layer_state(replica, volume_id)
        }))
        .map(|(.., record_count)| record_count)
        .sum()
    }
}
