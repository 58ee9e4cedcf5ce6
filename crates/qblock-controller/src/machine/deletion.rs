//! The two revisions of a deletion (R22).
//!
//! A rebuild of the controllers undoes a revision that it finds on no node. The first revision therefore
//! frees nothing, and the second one follows only once every rebuild would find the first.

use qblock_protocol::message::control::{ControlError, VolumeCommand};
use qblock_protocol::{
    AttachEpoch, DeletionIntent, LayerId, Revision, Snapshot, VolumeEntry, VolumeId, guard,
};

use super::catalog::CommandContext;
use super::released_names::format_snapshot_key;
use super::{CommandResult, Output, StateMachine};

/// Name of the snapshot that keeps a reverted head. No other snapshot's name contains a space.
pub(super) const REVERTED_HEAD_NAME: &str = "reverted head";

impl StateMachine {
    /// Records the intent to delete a snapshot or, with `None`, the whole volume.
    pub(super) fn begin_deletion(
        &mut self,
        mut volume: VolumeEntry,
        snapshot_layer_id: Option<LayerId>,
    ) -> Output {
        let volume_id = volume.volume_id;
        self.temporary_snapshots.retain(|&(other_id, layer_id), _| {
            other_id != volume_id || snapshot_layer_id.is_some_and(|id| id != layer_id)
        });
        self.add_deletion_intent(&mut volume, snapshot_layer_id);
        self.publish_volume(volume)
    }

    /// The caller must publish `volume` next.
    pub(super) fn add_deletion_intent(
        &self,
        volume: &mut VolumeEntry,
        snapshot_layer_id: Option<LayerId>,
    ) {
        let revision = self.state.get_next_revision();
        volume.deletion_intents.push(DeletionIntent { revision, snapshot_layer_id });
    }

    /// A volume that was never attached has no block that a rebuild could bring back, so an import that
    /// fails for lack of nodes leaves nothing behind.
    pub(super) fn abort_import(
        &mut self,
        volume_id: VolumeId,
        context: CommandContext,
    ) -> CommandResult {
        let VolumeEntry { name, attach_epoch, .. } = self.get_incomplete_volume(volume_id)?.clone();
        let output =
            self.apply_volume_command(name, VolumeCommand::Delete { is_forced: false }, context)?;
        if let Some(volume) = self.cluster().get_volume(volume_id)
            && volume.is_deleting()
            && attach_epoch == AttachEpoch::ZERO
        {
            self.delete_volume(VolumeEntry::clone(volume));
        }
        Ok(output)
    }

    /// Turns the head into a snapshot with a deletion intent, so that the revert which the caller
    /// publishes next frees nothing.
    pub(super) fn retain_reverted_head(&self, volume: &mut VolumeEntry, unix_seconds: u64) {
        if !guard!("R22.retain-reverted-head") {
            return;
        }
        let layer_id = volume.head_layer_id;
        volume.snapshots.push(Snapshot {
            name: REVERTED_HEAD_NAME.into(),
            layer_id,
            size_bytes: volume.size_bytes,
            created_unix_seconds: unix_seconds,
            ..Snapshot::default()
        });
        self.add_deletion_intent(volume, Some(layer_id));
    }

    pub fn find_oldest_intent_revision(&self) -> Option<Revision> {
        let intents = self.state.iter_volumes_with_intents().flat_map(|it| &it.deletion_intents);
        intents.map(|intent| intent.revision).min()
    }

    /// Completes the intents up to `stored_revision`, to which two members of one group are complete.
    pub(super) fn complete_deletions(&mut self, stored_revision: Revision) {
        let volumes = Vec::from_iter(self.state.iter_volumes_with_intents().cloned());
        // A clone has a higher identifier than its parent.
        for volume in volumes.iter().rev() {
            let mut volume = VolumeEntry::clone(volume);
            let is_stored = |intent: &mut DeletionIntent| {
                !guard!("R22.complete-only-stored-intents") || intent.revision <= stored_revision
            };
            let intents = Vec::from_iter(volume.deletion_intents.extract_if(.., is_stored));
            if !intents.is_empty() {
                self.apply_intents(volume, &intents);
            }
        }
    }

    /// Drops an intent whose target has a clone. That needs a rebuild which has found the intent
    /// without the clone's earlier flatten or deletion, so no node has freed the target's blocks.
    fn apply_intents(&mut self, mut volume: VolumeEntry, intents: &[DeletionIntent]) {
        for intent in intents {
            let index = (volume.snapshots.iter())
                .position(|snapshot| Some(snapshot.layer_id) == intent.snapshot_layer_id);
            let snapshot = index.map(|index| &volume.snapshots[index]);
            if guard!("R22.keep-parent-of-clone")
                && self.check_no_clones(&volume, snapshot).is_err()
            {
                continue;
            }
            if intent.snapshot_layer_id.is_none() {
                self.delete_volume(volume);
                return;
            }
            let snapshot = volume.snapshots.remove(index.expect("an intent's snapshot exists"));
            if snapshot.name != REVERTED_HEAD_NAME {
                self.release_name(format_snapshot_key(&volume, &snapshot.name), &volume);
            }
        }
        self.publish_volume(volume);
    }
}

/// Refuses a volume that has a deletion intent.
pub(super) fn check_not_deleting(volume: &VolumeEntry) -> Result<(), ControlError> {
    if guard!("R22.refuse-deleting-volume") && volume.is_deleting() {
        return Err(ControlError::BeingDeleted { name: volume.name.clone() });
    }
    Ok(())
}

/// Refuses the name of a snapshot that has a deletion intent.
pub(super) fn check_snapshot_not_deleting(
    volume: &VolumeEntry,
    snapshot_name: &str,
) -> Result<(), ControlError> {
    let mut snapshots = volume.snapshots.iter().filter(|snapshot| snapshot.name == snapshot_name);
    if snapshots.any(|snapshot| volume.is_snapshot_deleting(snapshot)) {
        return Err(ControlError::BeingDeleted {
            name: format!("{}@{snapshot_name}", volume.name),
        });
    }
    Ok(())
}
