//! How reports, takeovers, deletions and rebuilds change the records of open volumes.

use std::collections::BTreeSet;

use qblock_protocol::{AttachEpoch, VolumeId};

use super::StateMachine;
use super::open_volumes::{OpenRecord, Usage};
use crate::request::{
    Attach, ClientState, ControlError, Detach, HandleOrigin, OpenTarget, Reattach,
    ReportOpenVolumes,
};
use crate::state::{Holder, VolumeEntry};

impl StateMachine {
    /// Fails while the volume has a holder, or a session has `target` or the head open.
    pub fn check_closed(
        &self,
        volume: &VolumeEntry,
        target: OpenTarget,
    ) -> Result<(), ControlError> {
        let sessions = self.list_blocking_sessions(volume, target);
        let mut names: BTreeSet<_> = sessions.into_iter().map(|session| session.name).collect();
        if volume.has_unrecorded_guests {
            names.insert("any gateway of release 0.1.0, until `qblock volume unlock`".into());
        }
        if names.is_empty() {
            return Ok(());
        }
        Err(ControlError::VolumeOpen {
            name: volume.name.clone(),
            client_names: Vec::from_iter(names),
        })
    }

    pub fn list_blocking_sessions(
        &self,
        volume: &VolumeEntry,
        target: OpenTarget,
    ) -> BTreeSet<Holder> {
        let sessions = self.list_sessions(volume.volume_id, |record| record.is_blocking(target));
        sessions.into_iter().chain(volume.holder.clone()).collect()
    }

    pub fn list_sessions(
        &self,
        volume_id: VolumeId,
        is_selected: impl Fn(&OpenRecord) -> bool,
    ) -> BTreeSet<Holder> {
        let records = self.open_volumes.iter_records(volume_id);
        records
            .filter(|(_, record)| is_selected(record))
            .map(|(session, _)| session.clone())
            .collect()
    }

    /// Lists the recorded writers that may still run the guest, in that session or a later one.
    pub(super) fn list_writer_names(&self, volume_id: VolumeId) -> BTreeSet<String> {
        let mut names = self.list_names(volume_id, |record| record.usage == Usage::Writer);
        names.retain(|name| {
            self.get_volume(volume_id).is_ok_and(|volume| !volume.locked_gateways.contains(name))
        });
        &names & &self.list_names(volume_id, OpenRecord::may_have_guest)
    }

    pub fn list_names(
        &self,
        volume_id: VolumeId,
        is_selected: impl Fn(&OpenRecord) -> bool,
    ) -> BTreeSet<String> {
        self.list_sessions(volume_id, is_selected).into_iter().map(|session| session.name).collect()
    }

    /// Returns the destination of the pending transfer from `source_name`. While the source writes,
    /// the destination has yet to run the guest.
    pub fn find_destination(&self, volume_id: VolumeId, source_name: &str) -> Option<String> {
        let sources = self.list_names(volume_id, |record| record.is_transfer_source);
        self.transfers.get(&volume_id).filter(|_| sources.contains(source_name)).cloned()
    }

    pub(super) fn supersede_records(
        &mut self,
        volume_id: VolumeId,
        is_selected: impl Fn(&Holder) -> bool,
    ) {
        self.open_volumes.retain_records(volume_id, |session, record| {
            if record.is_gateway && is_selected(session) {
                (record.is_superseded, record.is_transfer_source) = (true, false);
            }
            true
        });
    }

    /// A silent holder that has reported a close can have opened the volume again. The record lets the
    /// next attachment displace it.
    pub(super) fn record_silent_holder(&mut self, volume_id: VolumeId, holder: Holder) {
        if self.get_volume(volume_id).is_ok_and(|volume| volume.holder.as_ref() == Some(&holder)) {
            self.open_volumes.insert_record(
                holder,
                volume_id,
                OpenRecord::new(true, Usage::Displaced),
            );
        }
    }

    /// Gives the record of a gateway's silent user the state of that gateway's own records, and
    /// removes its equals.
    fn inherit_records(
        &mut self,
        user: &Holder,
        volume_id: VolumeId,
        origin: Option<&HandleOrigin>,
    ) {
        let Ok(mut volume) = self.get_volume(volume_id).cloned() else { return };
        let displaced =
            volume.displaced_sessions.iter().filter(|(session, _)| session.name == user.name);
        let takeover_epoch = (displaced.map(|(_, &epoch)| epoch).max())
            .filter(|&epoch| origin.is_some_and(|origin| origin.open_epoch < epoch));
        let usage = match (origin, takeover_epoch) {
            (None, _) => Usage::Snapshot,
            (_, Some(_)) => Usage::Displaced,
            _ if self.list_writer_names(volume_id).contains(&user.name) => Usage::Writer,
            _ => Usage::Reader,
        };
        let mut equals = self.list_sessions(volume_id, |record| {
            record.usage == usage && usage != Usage::Displaced && record.former_name.is_none()
        });
        equals.retain(|other| other.name == user.name && self.open_volumes.has_final_report(other));
        self.open_volumes.retain_records(volume_id, |session, record| {
            if session == user {
                record.usage = usage;
            }
            session == user || !equals.contains(session)
        });
        if let Some(epoch) = takeover_epoch {
            volume.displaced_sessions.insert(user.clone(), epoch);
            self.state.publish_volumes([volume]);
        }
    }

    /// Returns whether `user` is a silent user whose gateway has reported the head as open. A revert
    /// has then locked or displaced that gateway, and an unlock applies to `user` too.
    fn is_user_of_recorded_gateway(&self, user: &Holder, volume_id: VolumeId) -> bool {
        self.open_volumes.has_final_report(user)
            && self.list_sessions(volume_id, may_reconnect).iter().any(|session| {
                session.name == user.name && !self.open_volumes.has_final_report(session)
            })
    }

    pub fn is_holder_gateway(&self, volume_id: VolumeId) -> bool {
        !self.client_attached_ids.contains(&volume_id)
    }

    /// Iterates over the sessions whose guests opened another volume under the name of `volume`,
    /// each with that other volume.
    pub fn iter_former_users(
        &self,
        volume: &VolumeEntry,
    ) -> impl Iterator<Item = (&Holder, VolumeId)> {
        self.open_volumes.iter_all_records().filter_map(|(session, volume_id, record)| {
            (volume_id != volume.volume_id && record.former_name.as_ref() == Some(&volume.name))
                .then_some((session, volume_id))
        })
    }

    /// Lists the holder and the gateways that may have a guest with the head open. A holder counts
    /// as such a gateway because it can open the volume again without the controllers.
    pub(super) fn list_gateways_in_use(&self, volume: &VolumeEntry) -> BTreeSet<String> {
        let sessions = self.list_sessions(volume.volume_id, may_reconnect);
        let names = sessions.iter().chain(&volume.holder).map(|session| session.name.clone());
        match volume.has_unrecorded_guests {
            true => names.chain(self.list_known_gateway_names()).collect(),
            false => names.collect(),
        }
    }

    /// Returns the epoch of the latest change that makes the earlier guests of `gateway_name` stale.
    pub(super) fn find_change_epoch(
        &self,
        volume: &VolumeEntry,
        gateway_name: &str,
    ) -> AttachEpoch {
        let has_other_writer = !volume.is_multi_attach
            && !self.is_transfer_permitted(volume.volume_id, gateway_name)
            && volume.get_last_attachment().is_some_and(|(writer, _)| writer.name != gateway_name);
        (volume.revert_epoch.max(volume.forced_detach_epoch)).max(if has_other_writer {
            volume.writer_epoch
        } else {
            AttachEpoch::ZERO
        })
    }

    pub(super) fn set_open_volumes(&mut self, report: &ReportOpenVolumes, is_gateway: bool) {
        let is_new = |volume_id: &VolumeId| {
            self.open_volumes
                .get_record(&report.holder, *volume_id)
                .is_none_or(|record| record.usage == Usage::Snapshot)
        };
        let new_ids: BTreeSet<_> = report.origins.keys().copied().filter(is_new).collect();
        let closed_ids = self.open_volumes.apply_report(report, is_gateway, self.state.cluster());
        let Some(mut closed_ids) = closed_ids else { return };
        for &volume_id in closed_ids.iter().filter(|_| is_gateway) {
            let mut sessions =
                self.list_sessions(volume_id, |record| !record.has_unobservable_guest());
            sessions.retain(|session| {
                session.name == report.holder.name && !self.open_volumes.has_final_report(session)
            });
            self.supersede_records(volume_id, |session| sessions.contains(session));
            // The guest has migrated and stopped without a write.
            if self.is_transfer_permitted(volume_id, &report.holder.name)
                && self
                    .list_sessions(volume_id, |record| record.is_blocking(OpenTarget::Head))
                    .is_empty()
            {
                self.end_transfer(volume_id);
            }
        }
        if report.sequence == ReportOpenVolumes::FINAL_SEQUENCE {
            for volume_id in report.targets.keys() {
                self.inherit_records(&report.holder, *volume_id, report.origins.get(volume_id));
            }
        }
        for (volume_id, origin) in &report.origins {
            let Ok(volume) = self.get_volume(*volume_id) else { continue };
            let change_epoch = self.find_change_epoch(volume, &report.holder.name);
            if is_gateway
                && new_ids.contains(volume_id)
                && origin.open_epoch < change_epoch
                && !self.is_user_of_recorded_gateway(&report.holder, *volume_id)
            {
                // That change did not know this guest, and so has neither locked nor displaced its gateway.
                let mut volume = volume.clone();
                volume.displaced_sessions.entry(report.holder.clone()).or_insert(change_epoch);
                self.state.publish_volumes([volume]);
            } else if (volume.displaced_sessions.get(&report.holder))
                .is_some_and(|&epoch| epoch <= origin.open_epoch)
            {
                // Every stale handle is closed.
                closed_ids.insert(*volume_id);
            }
        }
        for &volume_id in report.origins.keys() {
            self.record_destination_open(volume_id, &report.holder.name);
        }
        // The report can follow the `Attach`.
        for &volume_id in report.targets.keys() {
            let volume = self.state.cluster().get_volume(volume_id);
            if volume.is_some_and(|volume| volume.holder.as_ref() == Some(&report.holder)) {
                self.open_volumes.mark_writer(&report.holder, volume_id);
            }
        }
        self.remove_displaced_sessions(closed_ids, |session| *session == report.holder);
    }

    pub(super) fn close_volume(&mut self, volume_id: VolumeId, sessions: &[Holder]) {
        let mut writers = self
            .list_sessions(volume_id, |record| record.is_gateway && record.usage == Usage::Writer);
        writers.retain(|writer| self.is_version_3 && sessions.contains(writer));
        self.open_volumes.retain_records(volume_id, |session, record| {
            // The writer's guest can have reconnected to this session.
            if record.usage == Usage::Reader
                && writers.iter().any(|writer| writer.name == session.name)
            {
                record.usage = Usage::Writer;
            }
            !sessions.contains(session)
        });
        self.remove_displaced_sessions([volume_id].into(), |_| false);
    }

    /// Ends every record of the selected sessions, which can never use a volume again.
    pub(super) fn end_sessions(&mut self, is_selected: impl Fn(&Holder) -> bool) {
        self.open_volumes.remove_sessions(&is_selected);
        let volumes = self.cluster().iter_volumes();
        let volumes = volumes
            .filter(|volume| volume.is_open_after_detach || !volume.displaced_sessions.is_empty());
        let volume_ids = volumes.map(|volume| volume.volume_id).collect();
        self.remove_displaced_sessions(volume_ids, is_selected);
    }

    pub(super) fn is_open_after_detach(&self, volume: &VolumeEntry) -> bool {
        (volume.ended_attachment.as_ref())
            .and_then(|(session, _)| self.open_volumes.get_record(session, volume.volume_id))
            .is_some_and(|record| record.is_gateway && record.is_blocking(OpenTarget::Head))
    }

    /// Also clears `is_open_after_detach` where that record has ended.
    pub(super) fn remove_displaced_sessions(
        &mut self,
        volume_ids: BTreeSet<VolumeId>,
        is_selected: impl Fn(&Holder) -> bool,
    ) {
        let mut volumes: Vec<VolumeEntry> = (volume_ids.into_iter())
            .filter_map(|volume_id| self.get_volume(volume_id).ok())
            .filter(|volume| {
                volume.displaced_sessions.keys().any(&is_selected)
                    || (volume.is_open_after_detach && !self.is_open_after_detach(volume))
            })
            .cloned()
            .collect();
        for volume in &mut volumes {
            volume.displaced_sessions.retain(|session, _| !is_selected(session));
            volume.is_open_after_detach = self.is_open_after_detach(volume);
        }
        self.state.publish_volumes(volumes);
    }

    pub(super) fn reattach_writer(
        &mut self,
        Reattach { detach, is_released, open_revision }: Reattach,
        is_gateway: bool,
        silent_sessions: BTreeSet<Holder>,
    ) -> Result<(), ControlError> {
        if self.get_attached_volume(&detach).is_none() {
            return Ok(());
        }
        self.detach_volume(&detach);
        let (volume_id, holder) = (detach.volume_id, detach.holder.clone());
        let expected_epoch = self.get_volume(volume_id)?.attach_epoch;
        if self.follows_transfer(volume_id, open_revision) {
            self.transfers.remove(&volume_id);
        }
        let request = Attach { volume_id, holder, expected_epoch };
        self.attach_writer(request, is_gateway, silent_sessions, true)?;
        if is_released {
            let attach_epoch = expected_epoch.next();
            self.detach_volume(&Detach { attach_epoch, is_clean: true, ..detach });
        }
        Ok(())
    }

    /// Attaches like `attach_volume`, and makes the requester the volume's writer.
    pub(super) fn attach_writer(
        &mut self,
        request: Attach,
        is_gateway: bool,
        mut silent_sessions: BTreeSet<Holder>,
        mut is_reattach: bool,
    ) -> Result<(), ControlError> {
        let (volume_id, writer) = (request.volume_id, request.holder.clone());
        let previous = self.get_volume(volume_id)?;
        let previous_holder = previous.holder.clone();
        // A session attaches directly after its own clean detach for a new guest.
        is_reattach |= previous.ended_attachment == Some((writer.clone(), previous.attach_epoch));
        let Some(mut volume) = self.start_attachment(request)? else { return Ok(()) };
        volume.writer_epoch = volume.attach_epoch;
        // The writers of a multi-attach volume coexist, so one is no evidence about another.
        if !volume.is_multi_attach {
            if let Some(holder) = previous_holder.filter(|holder| *holder != writer) {
                let record = OpenRecord::new(self.is_holder_gateway(volume_id), Usage::Writer);
                self.open_volumes.insert_record(holder.clone(), volume_id, record);
                silent_sessions.insert(holder);
            }
            let earlier_names = self.list_names(volume_id, |record| {
                record.precedes_transfer && record.client_state != ClientState::Ended
            });
            if !earlier_names.contains(&writer.name) {
                self.transfers.remove(&volume_id);
            }
            self.replace_absent_sources(volume_id, &writer, &silent_sessions);
            let is_stale = |session: &Holder,
                            record: &OpenRecord,
                            permitted_name: &Option<String>,
                            destination_name: &Option<String>| {
                // A record from before the transfer can be that of a guest which the new one replaces.
                let is_exempt = session.name == writer.name
                    || record.usage == Usage::Snapshot
                    || (!(is_reattach && record.precedes_transfer)
                        && destination_name.as_ref() == Some(&session.name));
                // A session that replies is no evidence that its guest is the current one. Only a
                // writer has released the volume, and only a transfer's destination awaits it.
                !is_exempt
                    && (silent_sessions.contains(session)
                        || (record.usage == Usage::Reader
                            && record.is_gateway
                            && permitted_name.as_ref() != Some(&session.name)))
            };
            let mut permitted_name = self.transfers.get(&volume_id).cloned();
            let mut destination_name = self.find_destination(volume_id, &writer.name);
            // A failover ends the migration, and with it the destination's exemption. The attachment of
            // another possible source only shows that the others were readers. If its handle is later
            // than the transfer, a `Reattach` follows.
            let is_failover = self.open_volumes.iter_records(volume_id).any(|(session, record)| {
                let is_source = record.is_transfer_source
                    && ((is_reattach && silent_sessions.contains(session))
                        || destination_name.is_none());
                let is_destination =
                    permitted_name.as_ref() == Some(&session.name) && record.may_have_guest();
                (is_source || is_destination)
                    && is_stale(session, record, &permitted_name, &destination_name)
            });
            if is_failover {
                self.transfers.remove(&volume_id);
                (permitted_name, destination_name) = (None, None);
            }
            self.open_volumes.retain_records(volume_id, |session, record| {
                let is_silent = silent_sessions.contains(session);
                if session.name == writer.name && record.is_gateway {
                    record.is_transfer_source = destination_name.is_some();
                    record.precedes_transfer = permitted_name.is_some();
                    // A displaced guest is not the one that writes now, and can still reconnect.
                    if *session != writer && volume.displaced_sessions.contains_key(session) {
                        (record.usage, record.is_transfer_source) = (Usage::Displaced, false);
                        return true;
                    }
                    record.has_successor_attached = *session != writer;
                    return *session == writer
                        || record.has_unobservable_guest()
                        || record.client_state == ClientState::Running;
                }
                if is_stale(session, record, &permitted_name, &destination_name) {
                    record.is_transfer_source = false;
                    if record.client_state == ClientState::Ended {
                        return false;
                    }
                    volume.displaced_sessions.insert(session.clone(), volume.attach_epoch);
                }
                if record.usage == Usage::Writer {
                    record.usage = if is_silent { Usage::Displaced } else { Usage::Reader };
                }
                true
            });
        }
        if !volume.is_multi_attach {
            volume.has_unrecorded_guests &= !is_gateway;
            for takeovers in volume.rebuild_takeovers.values_mut() {
                let sessions =
                    self.open_volumes.iter_records(volume_id).map(|(session, _)| session);
                // A later record cannot exempt the guests that an earlier writer has made stale.
                let session_ids: Vec<_> = (sessions.chain([&writer]))
                    .filter(|session| !takeovers.has_other_writer(&session.name))
                    .map(|session| session.session_id)
                    .collect();
                takeovers.add_writer(&writer.name, session_ids.into_iter());
            }
        }
        self.open_volumes.mark_writer(&writer, volume_id);
        volume.transfer_destination = self.transfers.get(&volume_id).cloned();
        if is_gateway {
            self.client_attached_ids.remove(&volume_id);
        } else {
            self.client_attached_ids.insert(volume_id);
        }
        self.state.publish_volumes([volume]);
        Ok(())
    }

    /// Records that the guests of `volume` would reconnect to a name that it is about to lose.
    pub(super) fn record_former_name(&mut self, volume: &VolumeEntry) {
        if volume.has_unrecorded_guests {
            // Each of these sessions never polls, and represents a gateway's process of release 0.1.0.
            for name in self.list_known_gateway_names() {
                let record = OpenRecord::new(true, Usage::Reader);
                self.open_volumes.insert_record(
                    Holder { name, session_id: 0 },
                    volume.volume_id,
                    record,
                );
            }
        }
        self.open_volumes.retain_records(volume.volume_id, |_, record| {
            if self.is_version_3 && may_reconnect(record) {
                record.former_name.get_or_insert_with(|| volume.name.clone());
            }
            true
        });
    }

    /// Recreates the records that a rebuilt catalog implies. A session that is alive corrects them.
    pub(super) fn restore_open_records(&mut self, volume_id: VolumeId) {
        if let Some(volume) =
            self.state.cluster().get_volume(volume_id).filter(|it| !it.is_incomplete)
        {
            let writer = (volume.ended_attachment.as_ref())
                .filter(|_| volume.is_open_after_detach)
                .map(|(session, _)| (session, Usage::Writer));
            let displaced =
                volume.displaced_sessions.keys().map(|session| (session, Usage::Displaced));
            for (session, usage) in writer.into_iter().chain(displaced) {
                let record = OpenRecord::new(true, usage);
                self.open_volumes.insert_record(session.clone(), volume.volume_id, record);
            }
        }
    }
}

/// Returns whether the record's guest can open the head again through a later session.
fn may_reconnect(record: &OpenRecord) -> bool {
    record.is_gateway && record.get_target() == OpenTarget::Head
}
