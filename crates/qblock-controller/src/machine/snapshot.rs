//! Seals, snapshots and reverts. Each is fenced before it is committed.

use std::collections::BTreeSet;

use qblock_protocol::message::control::{ControlError, HolderAction, OpenTarget};
use qblock_protocol::{ClaimState, Holder, LayerId, Snapshot, SnapshotCreator, VolumeEntry};
use shell_words::quote;

use super::access::{check_closed, retire_snapshot_claims};
use super::catalog::{CommandContext, check_complete};
use super::deletion::check_snapshot_not_deleting;
use super::receive::check_not_receiving;
use super::released_names::format_snapshot_key;
use super::{CommandResult, Output, StateMachine};
use crate::validation::{ensure_argument, validate_label, validate_name};

/// Each process copies a volume's snapshots at every change of its entry.
const MAX_SNAPSHOTS_PER_VOLUME: usize = 1024;
/// Temporary snapshots have their own limit, so that a volume can always be exported.
const MAX_TEMPORARY_SNAPSHOTS_PER_VOLUME: usize = 16;

impl CommandContext {
    /// Returns whether the request shows that a majority of every group has stored an attach epoch
    /// above each one that ended uncleanly.
    fn has_fence(&self, volume: &VolumeEntry) -> bool {
        self.stored_fence.is_some_and(|(volume_id, attach_epoch)| {
            volume_id == volume.volume_id && volume.unclean_epoch < Some(attach_epoch)
        })
    }

    /// Returns what must happen before no client can write under an existing attach epoch. A holder
    /// that ended its attachment cleanly has given up its epoch, and needs no fence.
    pub(super) fn find_seal_obstacle(&self, volume: &VolumeEntry) -> Option<Output> {
        self.find_writer_obstacle(volume, HolderAction::Seal)
    }

    /// Like [`Self::find_seal_obstacle`], for a command after which the holder must not continue.
    pub(super) fn find_release_obstacle(&self, volume: &VolumeEntry) -> Option<Output> {
        self.find_writer_obstacle(volume, HolderAction::Release)
    }

    fn find_writer_obstacle(&self, volume: &VolumeEntry, action: HolderAction) -> Option<Output> {
        let VolumeEntry { volume_id, attach_epoch, .. } = *volume;
        if volume.unclean_epoch.is_some() && !self.has_fence(volume) {
            return Some(Output::FenceRequired(volume_id));
        }
        volume.holder.is_some().then_some(Output::HolderRequired {
            volume_id,
            attach_epoch,
            action,
        })
    }
}

impl StateMachine {
    /// The snapshot is temporary if it has an `owner`.
    pub(super) fn create_snapshot(
        &mut self,
        mut volume: VolumeEntry,
        snapshot_name: String,
        owner: Option<Holder>,
        creator: SnapshotCreator,
        context: &CommandContext,
    ) -> CommandResult {
        check_not_receiving(&volume)?;
        check_snapshot_name(&volume, &snapshot_name)?;
        match &owner {
            Some(owner) => self.check_temporary_snapshot(&volume, owner)?,
            None => self.check_snapshot_limit(&volume)?,
        }
        let name_obstacle =
            self.find_name_obstacle(&format_snapshot_key(&volume, &snapshot_name), context);
        if let Some(obstacle) = name_obstacle.or_else(|| context.find_seal_obstacle(&volume)) {
            return Ok(obstacle);
        }
        let key = (volume.volume_id, volume.head_layer_id);
        self.temporary_snapshots.extend(owner.map(|owner| (key, owner)));
        self.seal_as_snapshot(&mut volume, snapshot_name, context.unix_seconds);
        volume.snapshots.last_mut().expect("the seal has added a snapshot").creator = creator;
        Ok(self.publish_volume(volume))
    }

    pub(super) fn seal_as_snapshot(
        &mut self,
        volume: &mut VolumeEntry,
        name: String,
        unix_seconds: u64,
    ) {
        volume.snapshots.push(Snapshot {
            name,
            layer_id: volume.head_layer_id,
            size_bytes: volume.size_bytes,
            created_unix_seconds: unix_seconds,
            ..Snapshot::default()
        });
        self.start_layer(volume);
    }

    pub(super) fn start_layer(&mut self, volume: &mut VolumeEntry) {
        volume.head_layer_id = volume.head_layer_id.next();
        self.raise_attach_epoch(volume);
    }

    pub(super) fn delete_snapshot(&mut self, mut volume: VolumeEntry, name: &str) -> CommandResult {
        let snapshot = get_snapshot(&volume, name)?;
        self.check_no_clones(&volume, Some(snapshot))?;
        let layer_id = snapshot.layer_id;
        let received = volume.iter_live_snapshots().filter(|it| it.origin.is_some()).last();
        volume.is_unwritten_since_receive &= received.is_some_and(|it| it.layer_id != layer_id);
        retire_snapshot_claims(&mut volume, name);
        Ok(self.begin_deletion(volume, Some(layer_id)))
    }

    pub fn iter_snapshot_owners(&self) -> impl Iterator<Item = &Holder> {
        self.temporary_snapshots.values()
    }

    pub(super) fn delete_temporary_snapshots(&mut self, owners: &BTreeSet<Holder>) {
        let expired = self.temporary_snapshots.extract_if(.., |_, owner| owners.contains(owner));
        for ((volume_id, layer_id), _) in expired.collect::<Vec<_>>() {
            let volume = self.get_volume(volume_id).expect("a deletion removes the owners").clone();
            let snapshot = volume.snapshots.iter().find(|snapshot| snapshot.layer_id == layer_id);
            let name = snapshot.expect("a deletion removes the owner").name.clone();
            // A snapshot that has a clone becomes permanent.
            let _ = self.delete_snapshot(volume, &name);
        }
    }

    /// A revert always needs a fence, so that one which cannot reach the readers of every group
    /// fails before it discards anything.
    pub(super) fn revert_volume(
        &mut self,
        mut volume: VolumeEntry,
        snapshot_name: &str,
        is_forced: bool,
        context: &CommandContext,
    ) -> CommandResult {
        let (volume_id, base_layer_id) =
            (volume.volume_id, get_snapshot(&volume, snapshot_name)?.layer_id);
        self.check_catalog_limit()?;
        if !is_forced {
            check_closed(&volume, OpenTarget::Head)?;
        }
        if volume.holder.is_none() && !context.has_fence(&volume) {
            return Ok(Output::FenceRequired(volume_id));
        }
        let state = if is_forced { ClaimState::Locked } else { ClaimState::Displaced };
        self.revoke_writers(&mut volume, state);
        if volume.holder.is_some() {
            self.raise_attach_epoch(&mut volume);
            self.publish_volume(volume);
            return Ok(Output::FenceRequired(volume_id));
        }
        self.retain_reverted_head(&mut volume, context.unix_seconds);
        self.start_branch(&mut volume, base_layer_id);
        volume.is_unwritten_since_receive = false;
        volume.revert_revision = self.state.get_next_revision();
        Ok(self.publish_volume(volume))
    }

    pub(super) fn start_branch(&mut self, volume: &mut VolumeEntry, base_layer_id: LayerId) {
        self.start_layer(volume);
        volume.branches.insert(volume.head_layer_id, base_layer_id);
    }

    pub(super) fn check_snapshot_limit(&self, volume: &VolumeEntry) -> Result<(), ControlError> {
        ensure_argument!(
            volume.snapshots.len() - self.count_temporary_snapshots(volume)
                < MAX_SNAPSHOTS_PER_VOLUME,
            "volume {:?} has reached the limit of {MAX_SNAPSHOTS_PER_VOLUME} snapshots",
            volume.name
        );
        self.check_catalog_limit()
    }

    fn check_temporary_snapshot(
        &self,
        volume: &VolumeEntry,
        owner: &Holder,
    ) -> Result<(), ControlError> {
        ensure_argument!(
            self.count_temporary_snapshots(volume) < MAX_TEMPORARY_SNAPSHOTS_PER_VOLUME,
            "volume {:?} has {MAX_TEMPORARY_SNAPSHOTS_PER_VOLUME} running exports; wait for one",
            volume.name
        );
        validate_label("owner name", &owner.name)
    }

    fn count_temporary_snapshots(&self, VolumeEntry { volume_id, .. }: &VolumeEntry) -> usize {
        self.temporary_snapshots
            .range((*volume_id, LayerId::ZERO)..=(*volume_id, LayerId::MAX))
            .count()
    }
}

pub(super) fn check_snapshot_name(
    volume: &VolumeEntry,
    snapshot_name: &str,
) -> Result<(), ControlError> {
    validate_name("snapshot name", snapshot_name)?;
    check_complete(volume)?;
    check_snapshot_not_deleting(volume, snapshot_name)?;
    if volume.find_snapshot(snapshot_name).is_some() {
        let (name, snapshot_name) = (volume.name.clone(), snapshot_name.into());
        return Err(ControlError::SnapshotExists { name, snapshot_name });
    }
    ensure_argument!(
        !volume.reserved_snapshot_names.contains(snapshot_name),
        "a client from before an upgrade or a restore can reconnect to the earlier snapshot \
         {snapshot_name:?}; choose another name, or stop such clients and run `qblock volume unlock {}`",
        quote(&volume.name)
    );
    Ok(())
}

pub(super) fn get_snapshot<'a>(
    volume: &'a VolumeEntry,
    snapshot_name: &str,
) -> Result<&'a Snapshot, ControlError> {
    check_snapshot_not_deleting(volume, snapshot_name)?;
    volume.find_snapshot(snapshot_name).ok_or_else(|| ControlError::SnapshotNotFound {
        name: volume.name.clone(),
        snapshot_name: snapshot_name.into(),
    })
}

pub(super) fn get_layer_snapshot(
    volume: &VolumeEntry,
    layer_id: LayerId,
) -> Result<&Snapshot, ControlError> {
    volume.find_layer_snapshot(layer_id).ok_or_else(|| ControlError::SnapshotNotFound {
        name: volume.name.clone(),
        snapshot_name: format!("with layer_id={layer_id}"),
    })
}
