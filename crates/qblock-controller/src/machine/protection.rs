//! Dispatch of the commands behind the trash, schedules, received snapshots and replicas.

#[cfg(test)]
mod tests;

use qblock_protocol::message::control::{ControlError, ProtectionCommand};
use qblock_protocol::{SnapshotCreator, VolumeEntry, VolumeId};

use super::access::restore_closed_claims;
use super::catalog::CommandContext;
use super::receive::check_owner;
use super::snapshot::get_layer_snapshot;
use super::{CommandResult, Output, StateMachine};

impl StateMachine {
    pub(super) fn apply_protection_command(
        &mut self,
        volume_id: VolumeId,
        command: ProtectionCommand,
        context: &CommandContext,
    ) -> CommandResult {
        let unix_seconds = context.unix_seconds;
        let mut volume = restore_closed_claims(match command {
            ProtectionCommand::Restore { .. } | ProtectionCommand::Purge { .. } => {
                self.get_volume(volume_id)?
            }
            _ => self.get_untrashed_volume(volume_id)?,
        });
        match command {
            ProtectionCommand::SetProtected { is_protected } => {
                Ok(self.publish_volume(VolumeEntry { is_protected, ..volume }))
            }
            ProtectionCommand::Restore { name } => {
                // No cycle has shown it a forced promotion of its source meanwhile.
                volume.end_synchronization();
                self.restore_from_trash(volume, name, context)
            }
            ProtectionCommand::Purge { requires_expiry } => {
                self.purge_from_trash(volume, requires_expiry, unix_seconds)
            }
            ProtectionCommand::CreateScheduledSnapshot { schedule_name } => {
                self.create_scheduled_snapshot(volume, schedule_name, context)
            }
            ProtectionCommand::CreateMirrorSnapshot { snapshot_name } => {
                self.create_snapshot(volume, snapshot_name, None, SnapshotCreator::Mirror, context)
            }
            ProtectionCommand::DeleteSnapshot { layer_id } => {
                let name = get_layer_snapshot(&volume, layer_id)?.name.clone();
                self.delete_snapshot(volume, &name)
            }
            ProtectionCommand::BeginReceive {
                owner,
                snapshot_name: name,
                revert_layer_id,
                is_mirror,
            } => self.begin_receive(volume, owner, &name, revert_layer_id, is_mirror, context),
            ProtectionCommand::ResizeReceive { owner, size_bytes } => {
                self.resize_received_volume(volume, &owner, size_bytes)
            }
            ProtectionCommand::FinishReceive {
                owner,
                snapshot,
                loss_change_count: loss_count,
                keeps_head,
                ..
            } => {
                check_owner(&volume, &owner)?;
                self.finish_receive(volume, snapshot, loss_count, keeps_head, context)
            }
            ProtectionCommand::AbortReceive { owner } => match check_owner(&volume, &owner) {
                Ok(()) => self.abort_receive(volume, unix_seconds),
                Err(_) => Ok(Output::Volume(volume_id)),
            },
            ProtectionCommand::Demote => self.demote_volume(volume, false, context),
            ProtectionCommand::Resync => self.demote_volume(volume, true, context),
            ProtectionCommand::Promote { is_forced } => {
                self.promote_volume(volume, is_forced, context)
            }
            ProtectionCommand::MarkOrphaned => self.mark_replica_orphaned(volume),
            ProtectionCommand::RenameSnapshot { layer_id, new_name, origin } => {
                self.rename_replica_snapshot(volume, layer_id, new_name, origin, context)
            }
            ProtectionCommand::AddUnchangedSnapshot {
                base_layer_id: layer_id,
                snapshot,
                loss_change_count: loss_count,
                ..
            } => self.add_unchanged_snapshot(volume, layer_id, snapshot, loss_count, context),
            ProtectionCommand::EnsureTerm => Ok(self.ensure_term(volume, context)),
            ProtectionCommand::AdoptTerm { term, link_id, retained_layer_ids } => {
                self.adopt_term(volume, term, link_id, &retained_layer_ids, context)
            }
            ProtectionCommand::HandOver { successor, cluster_id, end_layer_id } => {
                self.hand_over_volume(volume, successor, cluster_id, end_layer_id)
            }
            ProtectionCommand::MarkSynchronized => self.mark_replica_synchronized(volume),
        }
    }

    pub(super) fn get_untrashed_volume(
        &self,
        volume_id: VolumeId,
    ) -> Result<&VolumeEntry, ControlError> {
        let volume = self.get_volume(volume_id)?;
        volume.trash.is_none().then_some(volume).ok_or(ControlError::VolumeDeleted { volume_id })
    }

    /// The leader's clock names the snapshot, so several schedulers with wrong clocks create one per period.
    fn create_scheduled_snapshot(
        &mut self,
        volume: VolumeEntry,
        name: String,
        context: &CommandContext,
    ) -> CommandResult {
        let pool = volume.pool.as_ref().and_then(|name| self.cluster().pools().get(name));
        let Some(schedule) = pool.and_then(|pool| pool.schedules.get(&name)) else {
            return Err(ControlError::ScheduleNotFound { name });
        };
        let is_missing = |due_name: &String| {
            let mut snapshots = volume.iter_live_snapshots();
            volume.is_scheduled() && snapshots.all(|snapshot| snapshot.name != *due_name)
        };
        match schedule.format_due_name(&name, &volume, context.unix_seconds).filter(is_missing) {
            Some(due_name) => {
                self.create_snapshot(volume, due_name, None, SnapshotCreator::Scheduler, context)
            }
            None => Ok(Output::Volume(volume.volume_id)),
        }
    }
}
