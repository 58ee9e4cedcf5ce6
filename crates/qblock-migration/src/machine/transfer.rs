//! Permissions to hand an open volume over to another gateway.

use std::collections::BTreeSet;

use qblock_protocol::{AttachEpoch, Revision, VolumeId};

use super::{CommandResult, Output, StateMachine, Usage, check_unlocked};
use crate::machine::validation::validate_label;
use crate::request::{Attach, ControlError, OpenTarget};
use crate::state::{Holder, VolumeEntry};

impl StateMachine {
    /// Permits a hand-over to `gateway_name`. If that gateway still runs the guest, this withdraws
    /// the permission instead, and returns `Output::Done`.
    pub(super) fn permit_transfer(
        &mut self,
        volume: &VolumeEntry,
        gateway_name: String,
    ) -> CommandResult {
        validate_label("gateway name", &gateway_name)?;
        let volume_id = volume.volume_id;
        self.open_volumes.retain_records(volume_id, |session, record| {
            record.has_destination_opened &= session.name != gateway_name;
            true
        });
        if self.is_transfer_source(volume, &gateway_name) {
            self.end_transfer(volume_id);
            return Ok(if self.is_version_3 { Output::Done } else { Output::Volume(volume_id) });
        }
        if self.is_version_3 {
            check_unlocked(volume, &gateway_name)?;
            self.mark_transfer_sources(volume, &gateway_name);
            // The new revision distinguishes the later handles from the earlier ones.
            self.transfer_revisions.insert(volume_id, self.cluster().revision());
            let transfer_destination = Some(gateway_name.clone());
            self.state.publish_volumes([VolumeEntry { transfer_destination, ..volume.clone() }]);
        }
        self.transfers.insert(volume_id, gateway_name);
        Ok(Output::Volume(volume_id))
    }

    /// Removes the pending transfer, also from the volume's entry.
    pub(super) fn end_transfer(&mut self, volume_id: VolumeId) {
        self.transfers.remove(&volume_id);
        if let Ok(volume) = self.get_volume(volume_id)
            && volume.transfer_destination.is_some()
        {
            let volume = VolumeEntry { transfer_destination: None, ..volume.clone() };
            self.state.publish_volumes([volume]);
        }
    }

    /// Withdraws the permission for a guest that a revert or forced detach has stopped.
    pub(super) fn cancel_transfer(&mut self, volume: &mut VolumeEntry) {
        if self.is_version_3 {
            volume.transfer_destination = None;
            self.transfers.remove(&volume.volume_id);
        }
    }

    /// Returns whether a handle with `open_revision` was opened after the pending transfer was permitted.
    pub fn follows_transfer(&self, volume_id: VolumeId, open_revision: Revision) -> bool {
        self.transfers.contains_key(&volume_id)
            && open_revision > self.transfer_revisions.get(&volume_id).copied().unwrap_or_default()
    }

    pub(super) fn mark_absent_sessions(
        &mut self,
        volume_id: VolumeId,
        sessions: &BTreeSet<Holder>,
    ) {
        self.open_volumes.retain_records(volume_id, |session, record| {
            record.was_absent_at_transfer = sessions.contains(session);
            true
        });
    }

    /// Makes `writer` the transfer's source if the sources had failed, and it had the head open, before
    /// the transfer was permitted. A destination that was already open can have a failed source's guest.
    pub(super) fn replace_absent_sources(
        &mut self,
        volume_id: VolumeId,
        writer: &Holder,
        silent_sessions: &BTreeSet<Holder>,
    ) {
        let sources = self.list_sessions(volume_id, |record| record.is_transfer_source);
        let absent_sessions = self.list_sessions(volume_id, |record| record.was_absent_at_transfer);
        let earlier_names = self.list_names(volume_id, |record| record.precedes_transfer);
        if !sources.is_empty()
            && self.transfers.get(&volume_id).is_none_or(|name| !earlier_names.contains(name))
            && sources.is_subset(&(&absent_sessions & silent_sessions))
            && self
                .open_volumes
                .get_record(writer, volume_id)
                .is_some_and(|record| record.precedes_transfer)
        {
            self.open_volumes.retain_records(volume_id, |session, record| {
                record.is_transfer_source = session == writer;
                true
            });
        }
    }

    pub(super) fn demote_writer(&mut self, volume_id: VolumeId, attach_epoch: AttachEpoch) {
        let writer = (self.get_volume(volume_id).ok())
            .filter(|volume| volume.attach_epoch == attach_epoch)
            .and_then(|volume| Some(volume.ended_attachment.clone()?.0));
        self.open_volumes.retain_records(volume_id, |session, record| {
            if record.usage == Usage::Writer && Some(session) == writer.as_ref() {
                record.usage = Usage::Reader;
            }
            true
        });
    }

    pub(super) fn record_destination_open(&mut self, volume_id: VolumeId, gateway_name: &str) {
        if self.is_transfer_permitted(volume_id, gateway_name) {
            self.open_volumes.retain_records(volume_id, |session, record| {
                record.has_destination_opened |=
                    record.is_superseded && session.name != gateway_name;
                true
            });
        }
    }

    pub(super) fn record_source_failure(&mut self, volume_id: VolumeId) {
        let destination_name = self.transfers.get(&volume_id).filter(|_| self.is_version_3);
        let Some(destination_name) = destination_name else { return };
        self.open_volumes.retain_records(volume_id, |session, record| {
            record.has_failed_source |=
                session.name == *destination_name && record.may_have_guest();
            true
        });
    }

    pub(super) fn displace_destination(
        &mut self,
        request: &Attach,
        sessions: BTreeSet<Holder>,
    ) -> Result<(), ControlError> {
        let mut volume = self.get_volume(request.volume_id)?.clone();
        if volume.attach_epoch == request.expected_epoch {
            self.cancel_transfer(&mut volume);
            // The waiting writes arrived in the current epoch.
            self.raise_attach_epoch(&mut volume);
            let epoch = volume.attach_epoch;
            volume.displaced_sessions.extend(sessions.into_iter().map(|session| (session, epoch)));
            self.state.publish_volumes([volume]);
        }
        Ok(())
    }

    fn is_transfer_source(&self, volume: &VolumeEntry, gateway_name: &str) -> bool {
        let is_pending = self.transfers.contains_key(&volume.volume_id);
        // One of several readers can be the next destination. A transfer to it also ends the pending one.
        let sources = self.list_sessions(volume.volume_id, |record| {
            is_pending
                && record.is_transfer_source
                && (record.is_only_source || record.usage == Usage::Writer)
        });
        sources.iter().chain(&volume.holder).any(|session| session.name == gateway_name)
    }

    /// The guest runs on the writer or, if it has not written, on one of the readers.
    fn mark_transfer_sources(&mut self, volume: &VolumeEntry, destination_name: &str) {
        let mut writer_names = self.list_writer_names(volume.volume_id);
        writer_names.remove(destination_name);
        self.open_volumes.retain_records(volume.volume_id, |session, record| {
            record.has_failed_source = false;
            record.precedes_transfer = record.is_blocking(OpenTarget::Head);
            record.is_transfer_source = session.name != destination_name
                && record.may_have_guest()
                && (writer_names.is_empty() || writer_names.contains(&session.name));
            true
        });
        let source_count =
            self.list_names(volume.volume_id, |record| record.is_transfer_source).len();
        self.open_volumes.retain_records(volume.volume_id, |_, record| {
            record.is_only_source = source_count == 1;
            true
        });
    }
}
