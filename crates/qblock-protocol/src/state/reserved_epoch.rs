//! The attach epoch with which a restarted gateway fences its previous process without a leader (R5).
//!
//! The controllers skip one epoch after each that they issue. A node starts that epoch under the
//! entry's revision. It has no writer, and no layer of its own.

use std::sync::Arc;

use super::{ClusterState, StateUpdate, VolumeEntry};
use crate::{AttachEpoch, guard};

impl VolumeEntry {
    /// Returns the latest attach epoch that the controllers have issued, by which requests to them name it.
    pub fn get_issued_epoch(&self) -> AttachEpoch {
        AttachEpoch::new(self.attach_epoch.get().saturating_sub(self.is_epoch_reserved.into()))
    }

    /// Returns the attach epoch that the controllers issue next.
    pub fn compute_next_epoch(&self) -> AttachEpoch {
        let reserved_epoch = self.get_issued_epoch().next();
        guard!("R5.skip-reserved-epoch", reserved_epoch.next(), else reserved_epoch)
    }

    /// Returns this entry in its reserved epoch. It keeps the holder, which only the controllers detach.
    pub fn start_reserved_epoch(&self) -> Self {
        let (issued_epoch, mut volume) = (self.get_issued_epoch(), self.clone());
        (volume.attach_epoch, volume.is_epoch_reserved) = (issued_epoch.next(), true);
        if self.holder.is_some() && volume.unclean_epoch.replace(issued_epoch).is_none() {
            volume.first_unclean_layer_id = self.head_layer_id;
        }
        volume
    }
}

impl ClusterState {
    /// Moves each entry of `update` into the reserved epoch if it or this copy's has started that. The
    /// controllers do not know of it, so a later revision would otherwise lower the fence (R3).
    pub(super) fn keep_reserved_epochs(&self, update: &mut StateUpdate) {
        for volume in &mut update.volumes {
            if let Some(known) = self.get_volume(volume.volume_id)
                && known.is_epoch_reserved != volume.is_epoch_reserved
                && known.get_issued_epoch() == volume.get_issued_epoch()
                && guard!("R5.keep-reserved-epoch")
            {
                let latest = if known.revision > volume.revision { known } else { &*volume };
                *volume = Arc::new(latest.start_reserved_epoch());
            }
        }
    }
}
