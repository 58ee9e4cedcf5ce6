//! Volumes and clones.

use std::collections::BTreeSet;
use std::iter::successors;

use qblock_protocol::SnapshotCreator::User;
use qblock_protocol::message::control::{ControlError, OpenTarget, VolumeCommand};
use qblock_protocol::{
    AttachEpoch, BLOCK_BYTES, MAX_CATALOG_BYTES, MAX_CLONE_DEPTH, Parent, Snapshot, VolumeEntry,
    VolumeId, VolumeLimits, guard,
};

use super::access::{check_closed, check_no_active_claim, restore_closed_claims};
use super::deletion::check_not_deleting;
use super::receive::check_not_receiving;
use super::snapshot::get_snapshot;
use super::{CommandResult, Output, StateMachine, Survey};
use crate::validation::{
    ensure_argument, ensure_condition, ensure_value, validate_name, validate_volume_size,
};

const MAX_LISTED_CLONES: usize = 20;

/// The parts of an `AdminRequest` that a command needs besides its own arguments.
#[derive(Default)]
pub(super) struct CommandContext {
    pub request_id: u64,
    pub pool: Option<String>,
    pub omits_parent_pool: bool,
    pub stored_fence: Option<(VolumeId, AttachEpoch)>,
    pub unix_seconds: u64,
    pub survey: Survey,
}

impl StateMachine {
    /// Gives `volume` the next identifier and adds it to the catalog.
    pub(super) fn create_volume(
        &mut self,
        volume: VolumeEntry,
        context: &CommandContext,
    ) -> CommandResult {
        self.check_new_name(&volume.name)?;
        validate_volume_size(volume.size_bytes)?;
        volume.pool.as_deref().map(|name| self.get_pool(name)).transpose()?;
        self.check_catalog_limit()?;
        if let Some(obstacle) = self.find_name_obstacle(&volume.name, context) {
            return Ok(obstacle);
        }
        self.last_volume_id = self.last_volume_id.next();
        let is_locked =
            guard!("R23.lock-new-volumes") && self.cluster().gateways().value.locks_new_volumes;
        self.publish_named_volume(VolumeEntry {
            volume_id: self.last_volume_id,
            permitted_gateways: is_locked.then(BTreeSet::new),
            creation_id: context.request_id,
            ..volume
        });
        Ok(Output::Volume(self.last_volume_id))
    }

    pub(super) fn complete_volume(
        &mut self,
        volume_id: VolumeId,
        size_bytes: u64,
    ) -> CommandResult {
        validate_volume_size(size_bytes)?;
        let volume = self.get_incomplete_volume(volume_id)?.clone();
        self.state.publish_volumes([VolumeEntry { is_incomplete: false, size_bytes, ..volume }]);
        Ok(Output::Volume(volume_id))
    }

    pub(super) fn get_incomplete_volume(
        &self,
        volume_id: VolumeId,
    ) -> Result<&VolumeEntry, ControlError> {
        let volume = self.get_volume(volume_id)?;
        check_not_receiving(volume)?;
        ensure_argument!(volume.is_incomplete, "volume {:?} is not being imported", volume.name);
        Ok(volume)
    }

    pub(super) fn apply_volume_command(
        &mut self,
        name: String,
        command: VolumeCommand,
        context: CommandContext,
    ) -> CommandResult {
        let mut volume = restore_closed_claims(self.find_volume(name)?);
        // A loss keeps the health degraded, also in the trash.
        if volume.trash.is_some() && !matches!(command, VolumeCommand::AcceptLosses { .. }) {
            return Err(ControlError::VolumeNotFound { name: volume.name });
        }
        if let VolumeCommand::Attach { .. }
        | VolumeCommand::Transfer { .. }
        | VolumeCommand::RequestTransfer { .. }
        | VolumeCommand::Revert { .. }
        | VolumeCommand::Resize { .. } = command
        {
            volume.check_receiver(None)?;
        }
        match command {
            VolumeCommand::Delete { is_forced } => {
                return self.delete_or_trash_volume(volume, is_forced, context.unix_seconds);
            }
            VolumeCommand::Clone { snapshot_name, clone_name: name, is_multi_attach } => {
                let parent_pool = volume.pool.clone().filter(|_| !context.omits_parent_pool);
                let pool = context.pool.clone().or(parent_pool);
                let clone = VolumeEntry { name, is_multi_attach, pool, ..VolumeEntry::default() };
                return self.clone_snapshot(&volume, &snapshot_name, clone, &context);
            }
            VolumeCommand::Attach { gateway_name, is_forced } => {
                return self.issue_attachment(volume, gateway_name, is_forced, &context);
            }
            VolumeCommand::Detach { gateway_name, is_forced } => {
                return self.detach_gateways(
                    volume,
                    gateway_name.as_deref(),
                    is_forced,
                    &context.survey,
                );
            }
            VolumeCommand::Transfer { gateway_name, source_name } => {
                return self.transfer_volume(volume, source_name, gateway_name, &context.survey);
            }
            VolumeCommand::RequestTransfer { gateway_name, attachment_id } => {
                return self.request_transfer(volume, gateway_name, attachment_id, &context.survey);
            }
            VolumeCommand::ConfirmTransfer { gateway_name } => {
                return self.confirm_transfer(volume, &gateway_name);
            }
            VolumeCommand::DeclineTransfer { gateway_name, attachment_id } => {
                return self.decline_transfer(
                    volume,
                    &gateway_name,
                    attachment_id,
                    &context.survey,
                );
            }
            VolumeCommand::Unlock => return self.unlock_name(volume.name, &context.survey),
            VolumeCommand::CreateSnapshot { snapshot_name } => {
                return self.create_snapshot(volume, snapshot_name, None, User, &context);
            }
            VolumeCommand::CreateTemporarySnapshot { snapshot_name, owner } => {
                return self.create_snapshot(volume, snapshot_name, Some(owner), User, &context);
            }
            VolumeCommand::DeleteSnapshot { snapshot_name } => {
                return self.delete_snapshot(volume, &snapshot_name);
            }
            VolumeCommand::Revert { snapshot_name, is_forced } => {
                return self.revert_volume(volume, &snapshot_name, is_forced, &context);
            }
            VolumeCommand::BeginFlatten => {
                check_not_receiving(&volume)?;
                return self.begin_flatten(volume, &context);
            }
            VolumeCommand::FinishFlatten { volume_id } => {
                return self.finish_flatten(volume_id, &context);
            }
            VolumeCommand::AcceptLosses { loss_change_count } => {
                self.accept_losses(&mut volume, loss_change_count)?
            }
            VolumeCommand::Resize { size_bytes } => resize_volume(&mut volume, size_bytes)?,
            VolumeCommand::RequestReconnection => {
                volume.reconnection_size_bytes = volume.size_bytes;
                // A connection that the gateway closes does not show its guest's end (W6).
                volume.migration_sources.iter_mut().for_each(|source| source.session_id = None);
                return Ok(self.publish_access_change(volume, None));
            }
            VolumeCommand::Set { max_iops, max_bandwidth, pool } => {
                set_limits(&mut volume.limits, max_iops, max_bandwidth)?;
                volume.pool = pool.unwrap_or(volume.pool);
                volume.pool.as_deref().map(|name| self.get_pool(name)).transpose()?;
            }
            VolumeCommand::Rename { new_name } | VolumeCommand::ForceRename { new_name } => {
                self.check_new_name(&new_name)?;
                check_not_receiving(&volume)?;
                check_complete(&volume)?;
                check_closed(&volume, OpenTarget::Head)?;
                // A gateway's client of a snapshot reconnects to the name too.
                check_no_active_claim(&volume, |claim| claim.is_gateway)?;
                if let Some(obstacle) = self.find_name_obstacle(&new_name, &context) {
                    return Ok(obstacle);
                }
                self.retire_claims(&mut volume);
                self.release_name(volume.name.clone(), &volume);
                let volume_id = volume.volume_id;
                self.publish_named_volume(VolumeEntry { name: new_name, ..volume });
                return Ok(Output::Volume(volume_id));
            }
        }
        Ok(self.publish_volume(volume))
    }

    pub(super) fn find_volume(&self, name: String) -> Result<&VolumeEntry, ControlError> {
        let volume = self.state.find_volume(&name).ok_or(ControlError::VolumeNotFound { name })?;
        check_not_deleting(volume)?;
        Ok(volume)
    }

    pub(super) fn publish_volume(&mut self, mut volume: VolumeEntry) -> Output {
        let volume_id = volume.volume_id;
        prune_branches(&mut volume);
        self.state.publish_volumes([volume]);
        Output::Volume(volume_id)
    }

    /// The second revision of a volume's deletion (R22).
    pub(super) fn delete_volume(&mut self, mut volume: VolumeEntry) {
        let volume_id = volume.volume_id;
        self.retire_claims(&mut volume);
        self.release_name(volume.name.clone(), &volume);
        self.unclean_revisions.remove(&volume_id);
        self.state.publish_deletion(volume_id);
    }

    pub(super) fn check_new_name(&self, name: &str) -> Result<(), ControlError> {
        validate_name("volume name", name)?;
        ensure_value!(
            !matches!(name, "." | ".."),
            "volume name {name:?} is a dot segment, which QEMU removes from a URI; choose another"
        );
        match self.state.find_volume(name) {
            Some(volume) => check_not_deleting(volume)
                .and(Err(ControlError::VolumeExists { name: name.into() })),
            None => Ok(()),
        }
    }

    fn clone_snapshot(
        &mut self,
        volume: &VolumeEntry,
        snapshot_name: &str,
        clone: VolumeEntry,
        context: &CommandContext,
    ) -> CommandResult {
        let snapshot = get_snapshot(volume, snapshot_name)?;
        self.check_clone_depth(volume)?;
        self.create_volume(
            VolumeEntry {
                size_bytes: snapshot.size_bytes,
                parent: Some(Parent { volume_id: volume.volume_id, layer_id: snapshot.layer_id }),
                ..clone
            },
            context,
        )
    }

    pub(super) fn check_clone_depth(&self, volume: &VolumeEntry) -> Result<(), ControlError> {
        let ancestors =
            successors(Some(volume), |child| self.get_volume(child.parent?.volume_id).ok());
        ensure_argument!(
            ancestors.count() <= MAX_CLONE_DEPTH,
            "a clone of {:?} would have more than {MAX_CLONE_DEPTH} ancestors; \
             run `qblock volume flatten` on it first",
            volume.name
        );
        Ok(())
    }

    pub(super) fn check_catalog_limit(&self) -> Result<(), ControlError> {
        ensure_condition!(
            CatalogFull,
            self.state.catalog_bytes() < MAX_CATALOG_BYTES,
            "the catalog has reached its limit of {MAX_CATALOG_BYTES} bytes; delete volumes or snapshots"
        );
        Ok(())
    }

    /// Refuses if `snapshot` has clones, or any snapshot of `volume` if it is `None`.
    pub(super) fn check_no_clones(
        &self,
        volume: &VolumeEntry,
        snapshot: Option<&Snapshot>,
    ) -> Result<(), ControlError> {
        let volume_id = volume.volume_id;
        let parent = snapshot.map(|snapshot| Parent { volume_id, layer_id: snapshot.layer_id });
        let clone_names: Vec<&String> = (self.state.iter_clones(volume_id))
            .filter(|clone| parent.is_none() || clone.parent == parent)
            .map(|clone| &clone.name)
            .collect();
        if clone_names.is_empty() {
            return Ok(());
        }
        Err(ControlError::HasClones {
            name: match snapshot {
                Some(snapshot) => format!("{}@{}", volume.name, snapshot.name),
                None => volume.name.clone(),
            },
            clone_count: clone_names.len() as u32,
            clone_names: clone_names.into_iter().take(MAX_LISTED_CLONES).cloned().collect(),
        })
    }
}

pub(super) fn check_complete(volume: &VolumeEntry) -> Result<(), ControlError> {
    if volume.is_incomplete {
        return Err(ControlError::VolumeIncomplete { name: volume.name.clone() });
    }
    Ok(())
}

fn resize_volume(volume: &mut VolumeEntry, size_bytes: u64) -> Result<(), ControlError> {
    check_complete(volume)?;
    validate_volume_size(size_bytes)?;
    ensure_argument!(
        size_bytes >= volume.size_bytes,
        "volume {:?} has {} bytes and cannot shrink to {size_bytes} bytes",
        volume.name,
        volume.size_bytes
    );
    volume.size_bytes = size_bytes;
    Ok(())
}

fn set_limits(
    limits: &mut VolumeLimits,
    max_iops: Option<u64>,
    max_bandwidth: Option<u64>,
) -> Result<(), ControlError> {
    limits.max_iops = max_iops.or(limits.max_iops).filter(|&limit| limit > 0);
    limits.max_bandwidth = max_bandwidth.or(limits.max_bandwidth).filter(|&limit| limit > 0);
    let bytes_per_second = limits.max_bandwidth.unwrap_or(u64::MAX);
    ensure_value!(
        bytes_per_second >= BLOCK_BYTES as u64,
        "a bandwidth of {bytes_per_second} bytes per second is less than one block of 64 KiB; add \
         a unit, as in 100MiB, or give 0 for no limit"
    );
    Ok(())
}

/// Removes the branches that no chain passes through, so repeated reverts do not grow the entry.
fn prune_branches(volume: &mut VolumeEntry) {
    let used = volume.branches.iter().filter(|&(&start, _)| volume.is_reachable(start, &[]));
    volume.branches = used.map(|(&start, &base)| (start, base)).collect();
}
