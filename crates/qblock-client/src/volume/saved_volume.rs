//! An open handle of a saved session.

use qblock_protocol::{LayerId, Revision, guard};
use qblock_quorum::ReadTarget;
use serde::{Deserialize, Serialize};

use super::Volume;
use crate::claim::SavedHandle;
use crate::{Client, RequestStamp};

/// See [`Client::save_session`].
#[derive(Serialize, Deserialize)]
pub struct SavedVolume {
    handle: SavedHandle,
    snapshot_layer_id: Option<LayerId>,
    initial_size_bytes: u64,
    initial_revert_revision: Revision,
    /// Whether the waiting requests have arrived before a takeover (W3).
    is_stamp_outdated: bool,
}

impl Volume {
    /// `stamp` is that of the requests that have arrived, and were not yet submitted.
    pub fn save_handle(&self, stamp: &RequestStamp) -> SavedVolume {
        self.state.observe_catalog();
        let current = self.create_stamp();
        SavedVolume {
            handle: self.handle.save_handle(),
            snapshot_layer_id: match self.target {
                ReadTarget::Head => None,
                ReadTarget::Snapshot(layer_id) => Some(layer_id),
            },
            initial_size_bytes: self.initial_size_bytes,
            initial_revert_revision: self.initial_revert_revision,
            is_stamp_outdated: stamp.takeover_count != current.takeover_count,
        }
    }

    /// `client` must have the state of the handle's volume.
    pub(crate) fn restore(client: &Client, saved: SavedVolume) -> (Self, RequestStamp) {
        let SavedVolume {
            handle,
            snapshot_layer_id,
            initial_size_bytes,
            initial_revert_revision,
            is_stamp_outdated,
        } = saved;
        let handle = client.context().restore_handle(handle);
        let state = client.session.volumes.borrow()[&handle.volume_id].clone();
        let target = snapshot_layer_id.map_or(ReadTarget::Head, ReadTarget::Snapshot);
        let volume = Self::from_parts(
            client.clone(),
            state,
            handle,
            target,
            initial_size_bytes,
            initial_revert_revision,
        );
        let mut stamp = volume.create_stamp();
        if is_stamp_outdated && guard!("W3.reload-keeps-outdated-stamp") {
            stamp.takeover_count = u64::MAX;
        }
        (volume, stamp)
    }
}
