//! The two catalog changes of a flatten. Between them a client copies the parent's blocks.

use qblock_protocol::{LayerId, VolumeId};

use super::catalog::CommandContext;
use super::{CommandResult, Output, StateMachine};
use crate::machine::validation::ensure_argument;
use crate::state::VolumeEntry;

impl StateMachine {
    /// The new attach epoch outranks every ballot of an earlier, interrupted flatten.
    pub(super) fn begin_flatten(
        &mut self,
        mut volume: VolumeEntry,
        context: &CommandContext,
    ) -> CommandResult {
        if volume.parent.is_none() {
            return Ok(Output::Volume(volume.volume_id));
        }
        if let Some(obstacle) = context.find_seal_obstacle(&volume) {
            return Ok(obstacle);
        }
        volume.head_layer_id = volume.head_layer_id.max(LayerId::ZERO.next());
        self.raise_attach_epoch(&mut volume);
        Ok(self.publish_volume(volume))
    }

    /// Without a parent, nodes purge tombstones. The new attach epoch keeps a slower copier from
    /// then storing the parent's block in the place of a discarded one.
    pub(super) fn finish_flatten(
        &mut self,
        volume_id: VolumeId,
        context: &CommandContext,
    ) -> CommandResult {
        let mut volume = self.get_volume(volume_id)?.clone();
        if volume.parent.is_none() {
            return Ok(Output::Volume(volume_id));
        }
        ensure_argument!(
            volume.head_layer_id > LayerId::ZERO,
            "the flatten of volume {:?} has not begun",
            volume.name
        );
        if let Some(obstacle) = context.find_seal_obstacle(&volume) {
            return Ok(obstacle);
        }
        (volume.parent, volume.is_flattened) = (None, true);
        self.raise_attach_epoch(&mut volume);
        Ok(self.publish_volume(volume))
    }
}
