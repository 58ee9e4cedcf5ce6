//! Adding and accepting the losses of volumes (R21).
//!
//! The limit for new volumes does not apply here: without its loss, a block could not be recovered at all.

use std::collections::BTreeSet;
use std::slice;

use qblock_protocol::message::control::{AddBlockLoss, ControlError};
use qblock_protocol::{
    GroupId, GroupSet, Loss, LossScope, NodeId, Record, RecordKind, VolumeEntry, guard,
};

use super::{StateCapacity, StateMachine};
use crate::validation::ensure_argument;

impl StateMachine {
    /// Precedes a rebuild's change of each of `group_ids`. It covers all groups without a majority
    /// at once, so that each volume is fenced and published once.
    pub(super) fn add_group_losses(
        &mut self,
        mut group_ids: impl Iterator<Item = GroupId>,
        capacity: Option<&StateCapacity>,
    ) -> Result<(), ControlError> {
        if group_ids.all(|group_id| self.rebuilding_group_ids.contains(&group_id)) {
            return Ok(());
        }
        let state = self.cluster();
        // The members of a change in progress can have activated it, and then still accept writes.
        let lost_groups = state.iter_groups().filter(|(group_id, group)| {
            state.is_majority_lost(group)
                && group.change.is_none()
                && !self.rebuilding_group_ids.contains(group_id)
        });
        let group_ids: GroupSet = lost_groups.map(|(group_id, _)| group_id).collect();
        let group_count = state.group_count();
        let mut volumes: Vec<VolumeEntry> = (state.iter_volumes())
            .filter(|volume| volume.may_have_writes_in(&group_ids, group_count))
            .map(|volume| VolumeEntry::clone(volume))
            .collect();
        if let Some(capacity) = capacity.filter(|_| !volumes.is_empty()) {
            let state_bytes = self.state.estimate_bytes_with_losses(&group_ids, volumes.len());
            capacity.check_state_bytes(state_bytes, state.cluster_version())?;
        }
        for volume in &mut volumes {
            let (group_ids, size_bytes) = (group_ids.clone(), volume.size_bytes);
            self.add_loss(volume, LossScope::Groups { group_ids, group_count, size_bytes });
        }
        volumes.extend(self.record_change_in_clones(&volumes));
        self.state.publish_volumes(volumes);
        self.rebuilding_group_ids.extend(group_ids.iter());
        Ok(())
    }

    /// Follows each recorded outcome. A group with a majority accepts writes, so the next loss of its
    /// majority needs a later attach epoch.
    pub(super) fn end_finished_rebuilds(&mut self) {
        let state = self.state.cluster();
        self.rebuilding_group_ids.retain(|&group_id| {
            !guard!("R21.second-loss")
                || state.get_group(group_id).is_some_and(|group| state.is_majority_lost(group))
        });
    }

    pub(super) fn add_block_loss(
        &mut self,
        sender_id: NodeId,
        AddBlockLoss { key, version, loss_change_count }: AddBlockLoss,
    ) -> Result<(), ControlError> {
        let mut volume = self.get_volume(key.volume_id)?.clone();
        let group = self.cluster().get_group(key.compute_group_id(self.cluster().group_count()));
        ensure_argument!(
            group.is_some_and(|group| group.involves_node(sender_id))
                && version.attach_epoch <= volume.attach_epoch
                && key.layer_id <= volume.head_layer_id,
            "node_id={sender_id} cannot hold version={version} of {key}"
        );
        // Each remaining loss has raised the count since the latest acceptance.
        let accepted_count = volume.loss_change_count.saturating_sub(volume.losses.len() as u32);
        let record = Record { version, kind: RecordKind::Payload };
        if loss_change_count >= accepted_count && !volume.is_doubtful(key.layer_id, key, record) {
            let (block_index, layer_id) = (key.block_index, key.layer_id);
            self.add_loss(&mut volume, LossScope::Block { block_index, layer_id });
            let clones = self.record_change_in_clones(slice::from_ref(&volume));
            self.state.publish_volumes(clones.into_iter().chain([volume]));
        }
        Ok(())
    }

    /// Keeps the attach epoch, so the holder's writes in flight are not affected. The caller must
    /// publish `volume` next.
    pub(super) fn accept_losses(
        &mut self,
        volume: &mut VolumeEntry,
        loss_change_count: u32,
    ) -> Result<(), ControlError> {
        let (state, name) = (self.cluster(), &volume.name);
        ensure_argument!(
            loss_change_count == volume.loss_change_count,
            "the losses of volume {name:?} have changed meanwhile; check `qblock loss list {name}`, \
             and run the command again"
        );
        let is_majority_lost =
            |group_id| state.get_group(group_id).is_some_and(|group| state.is_majority_lost(group));
        let is_unfinished = |loss: &Loss| match &loss.scope {
            LossScope::Groups { group_ids, .. } => group_ids.iter().any(is_majority_lost),
            LossScope::Block { .. } => false,
        };
        ensure_argument!(
            !(guard!("R21.accept-after-rebuild") && volume.losses.iter().any(is_unfinished)),
            "a group of volume {name:?} still has no majority; run `qblock group rebuild --yes` first"
        );
        if !std::mem::take(&mut volume.losses).is_empty() {
            record_loss_change(volume);
            let clones = self.record_change_in_clones(slice::from_ref(volume));
            self.state.publish_volumes(clones);
        }
        Ok(())
    }

    /// Returns the next entries of the other volumes that read through one of `volumes`.
    fn record_change_in_clones(&self, volumes: &[VolumeEntry]) -> Vec<VolumeEntry> {
        let mut known_ids = BTreeSet::from_iter(volumes.iter().map(|volume| volume.volume_id));
        let (mut parent_ids, mut clones) = (Vec::from_iter(known_ids.clone()), Vec::new());
        while let Some(parent_id) = parent_ids.pop().filter(|_| guard!("R21.clone-backups")) {
            for clone in self.state.iter_clones(parent_id) {
                if known_ids.insert(clone.volume_id) {
                    parent_ids.push(clone.volume_id);
                    clones.push(VolumeEntry::clone(clone));
                }
            }
        }
        clones.iter_mut().for_each(record_loss_change);
        clones
    }

    /// The caller must publish `volume` next. The new attach epoch separates the later writes from the
    /// doubtful ones, and makes every member that serves them pass the loss on to each reader.
    fn add_loss(&mut self, volume: &mut VolumeEntry, scope: LossScope) {
        if guard!("R21.fence") {
            self.raise_attach_epoch(volume);
        }
        volume.losses.push(Loss { scope, attach_epoch: volume.attach_epoch });
        record_loss_change(volume);
    }
}

/// Records that a backup or a cache of any existing snapshot can differ from its later content.
fn record_loss_change(volume: &mut VolumeEntry) {
    if guard!("M6.loss-ends-synchronization") {
        volume.end_synchronization();
    }
    volume.loss_layer_id = volume.head_layer_id;
    volume.loss_change_count = volume.loss_change_count.saturating_add(1);
}
