//! Attach epochs and unclean marks (R5).

use std::collections::BTreeSet;

use qblock_protocol::{Revision, VolumeId};

use super::open_volumes::OpenRecord;
use super::{CommandResult, StateMachine};
use crate::request::{Attach, ControlError, Detach};
use crate::state::VolumeEntry;

/// The value in `unclean_revisions` of a mark that no update carries yet. No report resolves it.
const UNPUBLISHED_REVISION: Revision = Revision::MAX;

impl StateMachine {
    pub fn get_volume(&self, volume_id: VolumeId) -> Result<&VolumeEntry, ControlError> {
        if let Some(volume) = self.cluster().get_volume(volume_id) {
            return Ok(volume);
        }
        // Only an intact catalog proves a deletion.
        self.check_not_lost()?;
        if !self.are_groups_placed() {
            let evidence =
                format!("a client uses volume_id={volume_id}, and they have no cluster map");
            return Err(ControlError::StateLost { evidence });
        }
        Err(ControlError::VolumeDeleted { volume_id })
    }

    pub fn is_transfer_permitted(&self, volume_id: VolumeId, gateway_name: &str) -> bool {
        self.transfers.get(&volume_id).is_some_and(|target_name| target_name == gateway_name)
    }

    pub(super) fn attach_volume(&mut self, request: Attach) -> Result<(), ControlError> {
        let volume = self.start_attachment(request)?;
        self.state.publish_volumes(volume);
        Ok(())
    }

    /// Returns the entry that the caller must publish next, or `None` if the request is outdated.
    pub(super) fn start_attachment(
        &mut self,
        request: Attach,
    ) -> Result<Option<VolumeEntry>, ControlError> {
        let mut volume = self.get_volume(request.volume_id)?.clone();
        if volume.attach_epoch != request.expected_epoch {
            return Ok(None);
        }
        check_unlocked(&volume, &request.holder.name)?;
        if self.is_transfer_permitted(volume.volume_id, &request.holder.name) {
            self.transfers.remove(&volume.volume_id);
        }
        self.raise_attach_epoch(&mut volume);
        (volume.holder, volume.ended_attachment) = (Some(request.holder), None);
        volume.is_open_after_detach = false;
        Ok(Some(volume))
    }

    pub(super) fn detach_volume(&mut self, request: &Detach) {
        let Some(mut volume) = self.get_attached_volume(request).cloned() else { return };
        if request.is_clean {
            self.remove_holder(&mut volume);
        } else {
            self.raise_attach_epoch(&mut volume);
        }
        self.state.publish_volumes([volume]);
    }

    pub(super) fn fence_without_revision(&mut self, request: &Detach) {
        let Some(mut volume) = self.get_attached_volume(request).cloned() else { return };
        self.raise_attach_epoch(&mut volume);
        self.unclean_revisions.insert(volume.volume_id, UNPUBLISHED_REVISION);
        self.state.replace_volume(volume);
    }

    pub(super) fn publish_fences(&mut self) {
        let mut volumes = Vec::new();
        for (&volume_id, revision) in &mut self.unclean_revisions {
            if *revision == UNPUBLISHED_REVISION
                && let Some(volume) = self.state.cluster().get_volume(volume_id)
            {
                *revision = self.state.get_next_revision();
                volumes.push(VolumeEntry::clone(volume));
            }
        }
        self.state.publish_volumes(volumes);
    }

    pub(super) fn renew_attachment<R>(
        &mut self,
        detach: Detach,
        seals: Vec<R>,
        apply_seal: fn(&mut Self, R) -> CommandResult,
    ) -> Result<(), ControlError> {
        if self.get_attached_volume(&detach).is_none() {
            return Ok(());
        }
        self.detach_volume(&detach);
        for seal in seals {
            // The result is recorded under the request's identifier, where its sender finds it.
            let _ = apply_seal(self, seal);
        }
        let Detach { volume_id, holder, .. } = detach;
        let expected_epoch = self.get_volume(volume_id)?.attach_epoch;
        self.attach_volume(Attach { volume_id, holder, expected_epoch })
    }

    /// Locks the holder's gateway, the recorded writers and their transfer's destination, else
    /// every gateway that has the volume open. Only format version 2 reads `silent_names`.
    pub(super) fn force_detach(
        &mut self,
        volume: &mut VolumeEntry,
        silent_names: BTreeSet<String>,
    ) {
        let writers = self.list_writer_names(volume.volume_id);
        let mut destinations = self.list_names(volume.volume_id, OpenRecord::may_have_guest);
        destinations.retain(|name| self.is_transfer_permitted(volume.volume_id, name));
        let names = match &volume.holder {
            Some(holder) if self.is_version_3 => {
                (writers.into_iter().chain(destinations)).chain([holder.name.clone()]).collect()
            }
            Some(holder) => BTreeSet::from([holder.name.clone()]),
            None if !writers.is_empty() => &writers | &destinations,
            None if self.is_version_3 => self.list_gateways_in_use(volume),
            None if !silent_names.is_empty() || !volume.locked_gateways.is_empty() => silent_names,
            None => self.list_gateways_in_use(volume),
        };
        volume.locked_gateways.extend(names);
        self.cancel_transfer(volume);
        self.raise_attach_epoch(volume);
        volume.forced_detach_epoch = volume.attach_epoch;
    }

    /// Starts the next attach epoch, without a holder. The caller must publish `volume` next.
    ///
    /// This is the only function that raises the epoch. A holder that is still attached has not
    /// drained its writes, so its epoch ends uncleanly.
    pub(super) fn raise_attach_epoch(&mut self, volume: &mut VolumeEntry) {
        if volume.holder.is_some() {
            self.remove_holder(volume);
            self.record_source_failure(volume.volume_id);
            // A seal or revert has already replaced the holder's layer in `volume`.
            if volume.unclean_epoch.is_none()
                && let Some(published) = self.state.cluster().get_volume(volume.volume_id)
            {
                volume.first_unclean_layer_id = published.head_layer_id;
            }
            volume.unclean_epoch = Some(volume.attach_epoch);
            self.unclean_revisions.insert(volume.volume_id, self.state.get_next_revision());
        }
        volume.attach_epoch = volume.attach_epoch.next();
    }

    fn remove_holder(&self, volume: &mut VolumeEntry) {
        if self.is_version_3 {
            volume.remove_holder()
        } else {
            volume.holder = None
        }
        volume.is_open_after_detach = self.is_open_after_detach(volume);
    }

    pub(super) fn clear_unclean_marks(&mut self, resolved_revision: Revision) {
        let volumes: Vec<VolumeEntry> = (self.unclean_revisions)
            .extract_if(.., |_, revision| *revision <= resolved_revision)
            .filter_map(|(volume_id, _)| self.state.cluster().get_volume(volume_id))
            .map(|volume| VolumeEntry { unclean_epoch: None, ..VolumeEntry::clone(volume) })
            .collect();
        self.state.publish_volumes(volumes);
    }

    pub(super) fn get_attached_volume(&self, request: &Detach) -> Option<&VolumeEntry> {
        self.get_volume(request.volume_id).ok().filter(|volume| {
            volume.attach_epoch == request.attach_epoch
                && volume.holder.as_ref() == Some(&request.holder)
        })
    }
}

pub(crate) fn check_unlocked(volume: &VolumeEntry, gateway_name: &str) -> Result<(), ControlError> {
    if volume.locked_gateways.contains(gateway_name) {
        let (name, gateway_name) = (volume.name.clone(), gateway_name.into());
        return Err(ControlError::VolumeLocked { name, gateway_name });
    }
    Ok(())
}
