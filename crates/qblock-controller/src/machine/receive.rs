//! The steps of a receive. It ends with a complete snapshot, or with the head that it started from.

use std::collections::BTreeSet;

use qblock_protocol::message::control::{
    ControlError, OpenTarget, ReceivedSnapshot, ReceivedVolume,
};
use qblock_protocol::{
    ClaimState, ClusterVersion, Holder, LayerId, Receive, Snapshot, VolumeEntry, guard,
};
use shell_words::quote;

use super::access::{check_closed, restore_closed_claims};
use super::catalog::CommandContext;
use super::deletion::REVERTED_HEAD_NAME;
use super::released_names::format_snapshot_key;
use super::replica::get_replica;
use super::snapshot::{check_snapshot_name, get_layer_snapshot};
use super::{CommandResult, StateMachine};
use crate::validation::{ensure_argument, validate_label, validate_volume_size};

impl StateMachine {
    pub(super) fn create_received_volume(
        &mut self,
        received: ReceivedVolume,
        context: &CommandContext,
    ) -> CommandResult {
        let ReceivedVolume { name, size_bytes, is_multi_attach, parent, owner, replica } = received;
        validate_label("owner name", &owner.name)?;
        if let Some(parent) = parent {
            let source = self.get_untrashed_volume(parent.volume_id)?;
            let parent_bytes = get_layer_snapshot(source, parent.layer_id)?.size_bytes;
            ensure_argument!(
                size_bytes >= parent_bytes,
                "a clone of {size_bytes} bytes is smaller than its parent of {parent_bytes} bytes"
            );
            self.check_clone_depth(source)?;
        }
        let volume = VolumeEntry {
            name,
            size_bytes,
            is_multi_attach,
            is_incomplete: true,
            parent,
            pool: context.pool.clone(),
            receive: Some(Receive { owner, rollback_layer_id: None }),
            replica: replica.map(|(replica, _)| replica),
            lineage_id: replica.map(|(_, lineage_id)| lineage_id),
            ..VolumeEntry::default()
        };
        self.create_volume(volume, context)
    }

    pub(super) fn begin_receive(
        &mut self,
        mut volume: VolumeEntry,
        owner: Holder,
        snapshot_name: &str,
        revert_layer_id: Option<LayerId>,
        is_mirror: bool,
        context: &CommandContext,
    ) -> CommandResult {
        validate_label("owner name", &owner.name)?;
        check_not_receiving(&volume)?;
        if !is_mirror {
            volume.check_receiver(None)?;
            check_closed(&volume, OpenTarget::Head)?;
        } else if guard!("protection.mirror-writes-only-replicas") {
            get_replica(&volume)?;
        }
        check_snapshot_name(&volume, snapshot_name)?;
        self.check_snapshot_limit(&volume)?;
        revert_layer_id.map(|layer_id| get_layer_snapshot(&volume, layer_id)).transpose()?;
        if let Some(obstacle) = context.find_release_obstacle(&volume) {
            return Ok(obstacle);
        }
        self.revoke_writers(&mut volume, ClaimState::Displaced);
        volume.receive = Some(Receive { owner, rollback_layer_id: Some(volume.head_layer_id) });
        self.seal_as_snapshot(&mut volume, REVERTED_HEAD_NAME.into(), context.unix_seconds);
        volume.branches.extend(revert_layer_id.map(|layer_id| (volume.head_layer_id, layer_id)));
        // The readers of a replica's head would otherwise see partial content.
        volume.revert_revision = self.state.get_next_revision();
        Ok(self.publish_volume(volume))
    }

    pub(super) fn resize_received_volume(
        &mut self,
        mut volume: VolumeEntry,
        owner: &Holder,
        size_bytes: u64,
    ) -> CommandResult {
        check_owner(&volume, owner)?;
        validate_volume_size(size_bytes)?;
        volume.size_bytes = volume.size_bytes.max(size_bytes);
        Ok(self.publish_volume(volume))
    }

    /// The caller has checked that the head has the content of `snapshot`.
    pub(super) fn finish_receive(
        &mut self,
        mut volume: VolumeEntry,
        snapshot: ReceivedSnapshot,
        loss_change_count: u32,
        keeps_head: bool,
        context: &CommandContext,
    ) -> CommandResult {
        let ReceivedSnapshot { name, size_bytes, created_unix_seconds, creator, origin } = snapshot;
        ensure_argument!(
            loss_change_count == volume.loss_change_count
                || !guard!("protection.loss-fails-receive"),
            "the losses of volume {:?} changed during the receive; check `qblock loss list {}`, and \
             run the command again",
            volume.name,
            quote(&volume.name)
        );
        ensure_argument!(
            (1..=volume.size_bytes).contains(&size_bytes),
            "a snapshot of {size_bytes} bytes does not fit volume {:?}",
            volume.name
        );
        volume.is_incomplete = false;
        check_snapshot_name(&volume, &name)?;
        let name_obstacle = self.find_name_obstacle(&format_snapshot_key(&volume, &name), context);
        if let Some(obstacle) = name_obstacle.or_else(|| context.find_release_obstacle(&volume)) {
            return Ok(obstacle);
        }
        let (layer_id, origin) = (volume.head_layer_id, Some(origin));
        let snapshot =
            Snapshot { name, layer_id, size_bytes, created_unix_seconds, creator, origin };
        volume.snapshots.push(snapshot);
        self.start_layer(&mut volume);
        self.end_receive(&mut volume, keeps_head);
        if !keeps_head {
            volume.end_synchronization();
        }
        volume.is_unwritten_since_receive =
            volume.replica.is_none() && self.cluster().cluster_version() >= ClusterVersion::V5;
        Ok(self.publish_volume(volume))
    }

    pub(super) fn abort_receive(
        &mut self,
        mut volume: VolumeEntry,
        unix_seconds: u64,
    ) -> CommandResult {
        if volume.is_incomplete {
            volume.is_protected = false;
            return self.delete_or_trash_volume(volume, true, unix_seconds);
        }
        self.roll_back_head(&mut volume, unix_seconds);
        Ok(self.publish_volume(volume))
    }

    pub fn iter_receive_owners(&self) -> impl Iterator<Item = &Holder> {
        self.state.iter_receiving_volumes().filter_map(|it| Some(&it.receive.as_ref()?.owner))
    }

    pub(super) fn abort_ended_receives(&mut self, owners: &BTreeSet<Holder>, unix_seconds: u64) {
        let volumes = (self.state.iter_receiving_volumes())
            .filter(|volume| volume.receive.as_ref().is_some_and(|it| owners.contains(&it.owner)));
        for volume in Vec::from_iter(volumes.map(|volume| restore_closed_claims(volume))) {
            // Only a clone prevents this, and an incomplete volume has none.
            let _ = self.abort_receive(volume, unix_seconds);
        }
    }

    /// Ends any unfinished receive into an existing volume. The caller must publish `volume` next.
    pub(super) fn roll_back_head(&mut self, volume: &mut VolumeEntry, unix_seconds: u64) {
        if volume.receive.as_ref().is_some_and(|receive| receive.rollback_layer_id.is_some()) {
            self.retain_reverted_head(volume, unix_seconds);
            self.start_layer(volume);
            self.end_receive(volume, true);
        }
    }

    /// The caller has started a new head layer.
    fn end_receive(&self, volume: &mut VolumeEntry, restores_head: bool) {
        let Some(receive) = volume.receive.take() else { return };
        self.revoke_writers(volume, ClaimState::Displaced);
        let Some(layer_id) = receive.rollback_layer_id else { return };
        if restores_head && guard!("protection.rollback-restores-head") {
            volume.branches.insert(volume.head_layer_id, layer_id);
        }
        self.add_deletion_intent(volume, Some(layer_id));
    }
}

pub(super) fn check_not_receiving(volume: &VolumeEntry) -> Result<(), ControlError> {
    match volume.receive {
        Some(_) => Err(ControlError::VolumeReceiving { name: volume.name.clone() }),
        None => Ok(()),
    }
}

pub(super) fn check_owner(volume: &VolumeEntry, owner: &Holder) -> Result<(), ControlError> {
    let is_owner = volume.receive.as_ref().is_some_and(|receive| receive.owner == *owner);
    match is_owner || !guard!("protection.only-owner-finishes") {
        true => Ok(()),
        false => Err(ControlError::from_rolled_back_receive(&volume.name)),
    }
}
