//! Finding the payloads that the head reads and no snapshot shares.

use std::collections::BTreeSet;

use qblock_protocol::message::block::BlockQuery;
use qblock_protocol::{BlockKey, PageMask, RecordKind};
use qblock_quorum::{BlockValue, QuorumError, ReadTarget};

use crate::volume_state::VolumeState;

pub(super) fn list_payload_keys(values: &[BlockValue]) -> Vec<BlockKey> {
    let payloads = values.iter().filter(|value| value.record.kind == RecordKind::Payload);
    payloads.map(|value| value.key).collect()
}

impl VolumeState {
    /// Returns those of `keys`, the head's payloads in one stripe, that an overwrite frees. This
    /// reads only the snapshots of branches that a revert has left, whose own records can hide a key.
    pub(super) async fn list_exclusive_keys(
        &self,
        mut keys: Vec<BlockKey>,
    ) -> Result<Vec<BlockKey>, QuorumError> {
        let volume = self.context.get_volume(self.volume_id)?;
        let is_in_head_chain = |layer_id| volume.is_in_chain(layer_id, volume.head_layer_id);
        keys.retain(|key| !volume.iter_nearest_snapshots(key.layer_id).any(is_in_head_chain));
        let snapshot_layer_ids: BTreeSet<_> =
            keys.iter().flat_map(|key| volume.iter_nearest_snapshots(key.layer_id)).collect();
        for target in snapshot_layer_ids.into_iter().map(ReadTarget::Snapshot) {
            if keys.is_empty() {
                break;
            }
            let queries = Vec::from_iter(keys.iter().map(|key| BlockQuery {
                block_index: key.block_index,
                pages: PageMask::EMPTY,
                cached_version: None,
            }));
            let result = self.context.cluster.read_blocks(self.volume_id, target, &queries).await;
            // A snapshot that was deleted during the read shares nothing.
            if target.find_top_layer(&*self.context.get_volume(self.volume_id)?).is_ok() {
                let shared_keys = list_payload_keys(&result?.blocks);
                keys.retain(|key| !shared_keys.contains(key));
            }
        }
        Ok(keys)
    }
}
