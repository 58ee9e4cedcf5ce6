//! Names that a gateway which is cut off can still resolve to their previous volume or snapshot.
//!
//! Such a gateway confirms a name with a majority of one group. A name is therefore reused only once
//! a majority of every group has stored its release.

use qblock_protocol::{AttachEpoch, Revision, VolumeEntry, VolumeId};
use serde::{Deserialize, Serialize};

use super::catalog::CommandContext;
use super::{Output, StateMachine};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct NameRelease {
    volume_id: VolumeId,
    attach_epoch: AttachEpoch,
    revision: Revision,
}

/// Returns the name under which a snapshot is released. No volume's name contains `@`.
pub(super) fn format_snapshot_key(volume: &VolumeEntry, snapshot_name: &str) -> String {
    format!("{}@{snapshot_name}", volume.volume_id)
}

impl StateMachine {
    /// The caller must publish the rename or deletion next.
    pub(super) fn release_name(&mut self, name: String, volume: &VolumeEntry) {
        // No gateway exports an incomplete volume.
        if !volume.is_incomplete {
            let VolumeEntry { volume_id, attach_epoch, .. } = *volume;
            let revision = self.state.get_next_revision();
            self.released_names.insert(name, NameRelease { volume_id, attach_epoch, revision });
        }
    }

    /// Returns the fence that must be stored before `name` is reused.
    pub(super) fn find_name_obstacle(
        &self,
        name: &str,
        context: &CommandContext,
    ) -> Option<Output> {
        let release = self.released_names.get(name)?;
        let is_stored = context.stored_fence.is_some_and(|(volume_id, attach_epoch)| {
            volume_id == release.volume_id && attach_epoch >= release.attach_epoch
        });
        (!is_stored).then_some(Output::FenceRequired(release.volume_id))
    }

    pub fn find_oldest_release_revision(&self) -> Option<Revision> {
        self.released_names.values().map(|release| release.revision).min()
    }

    pub(super) fn clear_released_names(&mut self, stored_revision: Revision) {
        self.released_names.retain(|_, release| release.revision > stored_revision);
    }
}
