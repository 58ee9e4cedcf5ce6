//! Decides from the catalog and local commits whether anything can still see a key (R11).

use std::iter;
use std::ops::RangeInclusive;

use qblock_protocol::{BlockKey, BlockState, LayerId, RecordKind, VolumeEntry};
use qblock_store::{DropError, DropEvidence, Scope};

use super::Entries;
use crate::journal::Change;

/// Returns the number of layers at which no read starts. Only they can hold unreachable entries.
///
/// Each snapshot deletion and each revert adds one, and nothing lowers the number.
pub(crate) fn count_merged_layers(volume: &VolumeEntry) -> u32 {
    volume.head_layer_id.get().saturating_sub(volume.snapshots.len() as u32)
}

impl Entries {
    /// Returns whether the volume is known to exist and its head or a snapshot can see `key`.
    pub fn is_reachable(&self, key: BlockKey) -> bool {
        let state = self.cluster.state();
        state.get_volume(key.volume_id).is_some_and(|volume| self.is_reachable_in(volume, key))
    }

    /// A layer keeps hiding while a pending record lies above its committed one, because the
    /// layers below it may already have been dropped.
    pub fn is_reachable_in(&self, volume: &VolumeEntry, key: BlockKey) -> bool {
        volume.is_reachable_with(key.layer_id, |layer_ids| {
            self.counters.borrow_mut().examined_layer_count += 1;
            self.store.find_hiding_layer(key, layer_ids)
        })
    }

    /// Iterates over the entries of `key`'s block in the descending ranges of `chain`.
    pub fn iter_layers(
        &self,
        key: BlockKey,
        chain: impl Iterator<Item = RangeInclusive<LayerId>>,
    ) -> impl Iterator<Item = (LayerId, BlockState)> {
        chain.flat_map(move |layer_ids| {
            let (first, mut last) = (*layer_ids.start(), Some(*layer_ids.end()));
            iter::from_fn(move || {
                let (layer_id, state) = self.store.find_highest_layer(key, first..=last?)?;
                self.counters.borrow_mut().examined_layer_count += 1;
                last = layer_id.get().checked_sub(1).map(LayerId::new);
                Some((layer_id, state))
            })
        })
    }

    pub fn needs_layer_sweep(&self, volume: &VolumeEntry) -> bool {
        count_merged_layers(volume) > self.journal.get_swept_layer_count(volume.volume_id)
    }

    /// Returns whether a commit of `key` frees a slot that its block occupies in a lower layer.
    pub fn frees_lower_slot(&self, key: BlockKey) -> bool {
        self.find_freed_key(key, |lower_key, _| self.store.has_slot(lower_key)).is_some()
    }

    /// Returns a key with a payload record that a commit of `key` removes from every member.
    pub fn find_replaced_key(&self, key: BlockKey) -> Option<BlockKey> {
        self.find_freed_key(key, |_, state| state.record.kind == RecordKind::Payload)
    }

    fn find_freed_key(
        &self,
        key: BlockKey,
        is_selected: impl Fn(BlockKey, BlockState) -> bool,
    ) -> Option<BlockKey> {
        let cluster_state = self.cluster.state();
        let volume = cluster_state.get_volume(key.volume_id)?;
        let mut layers = self.iter_layers(key, volume.iter_merged_chain(key.layer_id));
        layers.find_map(|(layer_id, state)| {
            let lower_key = BlockKey { layer_id, ..key };
            (is_selected(lower_key, state) && !self.is_in_snapshot(volume, lower_key))
                .then_some(lower_key)
        })
    }

    fn is_in_snapshot(&self, volume: &VolumeEntry, key: BlockKey) -> bool {
        volume.iter_nearest_snapshots(key.layer_id).any(|top_layer_id| {
            (volume.iter_chain(top_layer_id))
                .map(|range| key.layer_id.next().max(*range.start())..=*range.end())
                .take_while(|range| !range.is_empty())
                .all(|range| self.store.find_hiding_layer(key, range).is_none())
        })
    }

    /// Has a store that was just opened count such keys against the overwrite share again (R15).
    pub async fn restore_layer_overwrites(&self) {
        let mark_key = |key, state: BlockState| {
            if !state.is_committed && self.store.has_slot(key) && self.frees_lower_slot(key) {
                self.store.mark_layer_overwrite(key);
            }
        };
        self.visit_entries(&Scope::Pending, mark_key).await;
    }

    /// Drops the lower layers of a block that the committed record of `key` has made unreachable.
    pub fn drop_hidden_layers(&self, key: BlockKey) {
        if key.layer_id == LayerId::ZERO {
            return;
        }
        let (state, volume_id) = (self.cluster.state(), key.volume_id);
        let Some(volume) = state.get_volume(volume_id) else { return };
        let result = (self.iter_layers(key, volume.iter_merged_chain(key.layer_id)))
            .try_for_each(|(layer_id, _)| self.drop_if_unreachable(BlockKey { layer_id, ..key }));
        if result.is_err() {
            self.sweep_bases.borrow_mut().remove_base(volume_id);
            self.journal.append(Change::SweptLayers { volume_id, merged_layer_count: 0 });
            self.events.collection_needed.notify_one();
        }
    }

    /// Keeps the entries of a volume that the catalog does not list, which is no evidence (R11).
    pub fn drop_if_unreachable(&self, key: BlockKey) -> Result<(), DropError> {
        if let Some(volume) = self.cluster.state().get_volume(key.volume_id)
            && !self.is_reachable_in(volume, key)
            && let Some(candidate) = self.store.select_entry(key)
        {
            let evidence = DropEvidence::UnreachableLayer(key.volume_id, key.layer_id);
            self.store.drop_copy(candidate, evidence)?;
        }
        Ok(())
    }
}
