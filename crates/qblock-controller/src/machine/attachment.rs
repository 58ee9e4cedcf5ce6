//! Attach epochs and unclean marks (R5).

use qblock_protocol::message::control::{ControlError, Detach};
use qblock_protocol::{Revision, VolumeEntry, VolumeId, guard};

use super::access::cancel_bare_transfer;
use super::deletion::check_not_deleting;
use super::{AdminRequest, StateMachine};

/// The value in `unclean_revisions` of a mark that no update carries yet. No report resolves it.
const UNPUBLISHED_REVISION: Revision = Revision::MAX;

impl StateMachine {
    pub fn get_volume(&self, volume_id: VolumeId) -> Result<&VolumeEntry, ControlError> {
        if let Some(volume) = self.cluster().get_volume(volume_id) {
            // A client treats a deletion intent like the deletion.
            let result = check_not_deleting(volume).map(|()| &**volume);
            return result.map_err(|_| ControlError::VolumeDeleted { volume_id });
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

    /// Returns the revision at which the oldest unclean mark was set.
    pub fn find_oldest_unclean_revision(&self) -> Option<Revision> {
        self.unclean_revisions.values().copied().min()
    }

    pub(super) fn detach_volume(&mut self, request: &Detach, is_silent: bool) {
        let Some(mut volume) = self.get_attached_volume(request).cloned() else { return };
        if request.is_clean {
            volume.holder = None;
        } else {
            self.fence_holder(&mut volume, is_silent);
        }
        self.state.publish_volumes([volume]);
    }

    /// The guest of a silent source can have been replaced, so its transfer ends too (W6).
    fn fence_holder(&mut self, volume: &mut VolumeEntry, is_silent: bool) {
        self.raise_attach_epoch(volume);
        if is_silent && guard!("W6.fence-cancels-transfer") {
            cancel_bare_transfer(volume);
        }
    }

    pub(super) fn fence_without_revision(&mut self, request: &Detach, is_silent: bool) {
        let Some(mut volume) = self.get_attached_volume(request).cloned() else { return };
        self.fence_holder(&mut volume, is_silent);
        self.unclean_revisions.insert(volume.volume_id, UNPUBLISHED_REVISION);
        self.state.replace_volume(volume);
    }

    pub fn has_unpublished_fence(&self) -> bool {
        self.unclean_revisions.values().any(|&revision| revision == UNPUBLISHED_REVISION)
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

    /// The same writer continues, so claims and transfers do not change.
    pub(super) fn renew_attachment(
        &mut self,
        detach: Detach,
        seals: Vec<AdminRequest>,
    ) -> Result<(), ControlError> {
        if self.get_attached_volume(&detach).is_none() {
            return Ok(());
        }
        self.detach_volume(&detach, false);
        for seal in seals {
            // The result is recorded under the request's identifier, where its sender finds it.
            let _ = self.apply_admin_request(seal);
        }
        let mut volume = self.get_volume(detach.volume_id)?.clone();
        self.raise_attach_epoch(&mut volume);
        volume.holder = Some(detach.holder);
        self.state.publish_volumes([volume]);
        Ok(())
    }

    /// Starts the next attach epoch, without a holder. The caller must publish `volume` next.
    ///
    /// This is the only function that raises the epoch. A holder that is still attached has not
    /// drained its writes, so its epoch ends uncleanly.
    pub(super) fn raise_attach_epoch(&mut self, volume: &mut VolumeEntry) {
        if volume.holder.is_some() {
            volume.holder = None;
            // A seal or revert has already replaced the holder's layer in `volume`.
            if volume.unclean_epoch.is_none()
                && let Some(published) = self.state.cluster().get_volume(volume.volume_id)
            {
                volume.first_unclean_layer_id = published.head_layer_id;
            }
            volume.unclean_epoch = Some(volume.attach_epoch);
            self.unclean_revisions.insert(volume.volume_id, self.state.get_next_revision());
        }
        (volume.attach_epoch, volume.has_reserved_epoch) = (volume.compute_next_epoch(), true);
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
