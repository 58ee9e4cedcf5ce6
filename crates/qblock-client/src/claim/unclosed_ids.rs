//! The attachment IDs whose guest has not disconnected in order, and so can still run (W6).

use std::collections::BTreeMap;

use qblock_protocol::{AttachmentId, ClusterState, VolumeId};
use serde::{Deserialize, Serialize};

/// The `open_sequence` of each ID's newest connection that is open or has lost its client.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct UnclosedIds(BTreeMap<(VolumeId, AttachmentId), u64>);

impl UnclosedIds {
    /// Also removes the IDs that `state` no longer has.
    pub fn insert_id(
        &mut self,
        key: (VolumeId, AttachmentId),
        open_sequence: u64,
        state: &ClusterState,
    ) {
        if !self.0.contains_key(&key) {
            self.0.retain(|&(volume_id, id), _| {
                state.get_volume(volume_id).is_some_and(|it| it.find_attachment(id).is_some())
            });
        }
        let newest_sequence = self.0.entry(key).or_default();
        *newest_sequence = open_sequence.max(*newest_sequence);
    }

    /// One guest uses an ID, so its orderly disconnection also ends the loss of an older connection.
    pub fn record_disconnection(&mut self, key: (VolumeId, AttachmentId), open_sequence: u64) {
        if self.0.get(&key).is_some_and(|&newest_sequence| newest_sequence <= open_sequence) {
            self.0.remove(&key);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_ids(&self, volume_id: VolumeId) -> Vec<AttachmentId> {
        self.0.keys().filter(|key| key.0 == volume_id).map(|key| key.1).collect()
    }
}
