//! Deleted volumes that can be restored.

use qblock_protocol::message::control::{ControlError, OpenTarget};
use qblock_protocol::{ClaimState, Revision, Trash, VolumeEntry, VolumeId, guard};

use super::access::check_closed;
use super::catalog::CommandContext;
use super::{CommandResult, Output, StateMachine};
use crate::validation::ensure_argument;

/// Identifies one deletion of a volume, which can be restored and deleted again.
pub(crate) type TrashKey = (VolumeId, Revision);

pub(crate) fn get_trash_key(volume: &VolumeEntry) -> TrashKey {
    (volume.volume_id, volume.revert_revision)
}

impl StateMachine {
    /// Returns the recorded seconds in the trash, which a rebuild resets to zero.
    pub fn get_trash_age(&self, key: TrashKey) -> u64 {
        self.trash_ages.get(&key).copied().unwrap_or(0)
    }

    /// Moves `volume` to the trash if its pool has one, and else begins its deletion.
    pub(super) fn delete_or_trash_volume(
        &mut self,
        mut volume: VolumeEntry,
        is_forced: bool,
        unix_seconds: u64,
    ) -> CommandResult {
        if volume.is_protected && guard!("protection.protected-volume-stays") {
            return Err(ControlError::VolumeProtected { name: volume.name });
        }
        let pool = volume.pool.as_ref().and_then(|name| self.cluster().pools().get(name));
        let retention_seconds = pool.map_or(0, |pool| pool.trash_retention_seconds);
        let is_kept = retention_seconds > 0 && !volume.is_incomplete;
        let mut clones = self.state.iter_clones(volume.volume_id);
        if !is_kept || clones.any(|clone| clone.trash.is_none()) {
            self.check_no_clones(&volume, None)?;
        }
        drop(clones);
        if !is_forced {
            check_closed(&volume, OpenTarget::Snapshot)?;
        }
        self.roll_back_head(&mut volume, unix_seconds);
        self.revoke_writers(&mut volume, ClaimState::Displaced);
        self.raise_attach_epoch(&mut volume);
        if !is_kept {
            volume.receive = None;
            return Ok(self.begin_deletion(volume, None));
        }
        self.retire_claims(&mut volume);
        self.release_name(volume.name.clone(), &volume);
        // The remaining clients must fail to read, as after any deletion.
        volume.revert_revision = self.state.get_next_revision();
        let name = format!("{}/trash-{}", volume.name, volume.volume_id);
        let trash = Trash {
            original_name: volume.name.clone(),
            deleted_unix_seconds: unix_seconds,
            expires_unix_seconds: unix_seconds + retention_seconds,
        };
        Ok(self.publish_volume(VolumeEntry { name, trash: Some(trash), ..volume }))
    }

    /// No limit of the catalog applies, because the entry does not grow.
    pub(super) fn restore_from_trash(
        &mut self,
        volume: VolumeEntry,
        name: String,
        context: &CommandContext,
    ) -> CommandResult {
        get_trash(&volume)?;
        self.check_new_name(&name)?;
        if let Some(parent) =
            volume.parent.filter(|_| guard!("protection.parent-is-restored-first"))
        {
            let parent = self.get_volume(parent.volume_id)?;
            ensure_argument!(
                parent.trash.is_none(),
                "the volume is a clone of {:?}, which is in the trash; restore that first",
                parent.name
            );
        }
        if let Some(obstacle) = self.find_name_obstacle(&name, context) {
            return Ok(obstacle);
        }
        let volume_id = volume.volume_id;
        self.publish_named_volume(VolumeEntry { name, trash: None, ..volume });
        Ok(Output::Volume(volume_id))
    }

    pub(super) fn purge_from_trash(
        &mut self,
        volume: VolumeEntry,
        requires_expiry: bool,
        unix_seconds: u64,
    ) -> CommandResult {
        let Trash { expires_unix_seconds, .. } = get_trash(&volume)?;
        ensure_argument!(
            !requires_expiry
                || unix_seconds >= *expires_unix_seconds
                || !guard!("protection.purge-needs-expiry"),
            "{:?} has not expired by the leader's clock",
            volume.name
        );
        self.check_no_clones(&volume, None)?;
        Ok(self.begin_deletion(volume, None))
    }
}

fn get_trash(volume: &VolumeEntry) -> Result<&Trash, ControlError> {
    volume.trash.as_ref().ok_or_else(|| ControlError::NotInTrash { name: volume.name.clone() })
}
