//! How a gateway's report on the clients of its earlier processes changes their records.

use qblock_protocol::{AttachEpoch, VolumeId};

use super::open_volumes::OpenRecord;
use super::{StateMachine, Usage};
use crate::request::{ClientState, Detach, ReportEndedSessions};
use crate::state::{Holder, VolumeEntry};

impl StateMachine {
    pub(super) fn set_client_states(&mut self, report: &ReportEndedSessions) {
        for (&volume_id, &open_epoch) in &report.open_epochs {
            self.add_unreported_client(report, volume_id, open_epoch);
        }
        for volume_id in self.list_forgotten_volumes(report) {
            let record = OpenRecord::new(true, Usage::Reader);
            let session = report.sessions.first().expect("the list is otherwise empty");
            self.open_volumes.insert_record(session.clone(), volume_id, record);
        }
        // A later fence would have to assume an unreported client.
        for detach in self.list_unused_attachments(report) {
            self.detach_volume(&detach);
        }
        for (session, volume_id) in self.list_outdated_records(report) {
            self.set_client_state(session, volume_id, report.get_state(volume_id));
        }
    }

    /// Creates the record that the ended process could not, with the effect of a late report.
    fn add_unreported_client(
        &mut self,
        report: &ReportEndedSessions,
        volume_id: VolumeId,
        open_epoch: AttachEpoch,
    ) {
        let (Some(session), Ok(volume)) = (report.sessions.first(), self.get_volume(volume_id))
        else {
            return;
        };
        if !self
            .list_sessions(volume_id, |record| record.usage != Usage::Snapshot)
            .is_disjoint(&report.sessions)
        {
            return;
        }
        let (change_epoch, mut usage) =
            (self.find_change_epoch(volume, &session.name), Usage::Reader);
        if open_epoch < change_epoch {
            let mut volume = volume.clone();
            volume.displaced_sessions.insert(session.clone(), change_epoch);
            self.state.publish_volumes([volume]);
            usage = Usage::Displaced;
        }
        self.open_volumes.insert_record(session.clone(), volume_id, OpenRecord::new(true, usage));
    }

    /// Lists the volumes of unobservable clients whose record a rebuild has lost, and no attachment,
    /// revert or unlock would have ended since. The gateway has the volumes of other clients open.
    fn list_forgotten_volumes(&self, report: &ReportEndedSessions) -> Vec<VolumeId> {
        let is_forgotten = |volume: &VolumeEntry| {
            (volume.rebuild_takeovers.last_key_value()).is_some_and(|(&epoch, takeovers)| {
                takeovers.count_writers() == 0 && volume.revert_epoch < epoch
            }) && self.list_sessions(volume.volume_id, |_| true).is_disjoint(&report.sessions)
        };
        (report.states.iter())
            .filter(|&(_, &state)| {
                state == ClientState::Unobservable && !report.sessions.is_empty()
            })
            .map(|(&volume_id, _)| volume_id)
            .filter(|&volume_id| self.get_volume(volume_id).is_ok_and(is_forgotten))
            .collect()
    }

    fn list_outdated_records(&self, report: &ReportEndedSessions) -> Vec<(Holder, VolumeId)> {
        (self.open_volumes.iter_all_records())
            .filter(|&(session, volume_id, record)| {
                report.sessions.contains(session)
                    && record.client_state != report.get_state(volume_id)
            })
            .map(|(session, volume_id, _)| (session.clone(), volume_id))
            .collect()
    }

    fn list_unused_attachments(&self, report: &ReportEndedSessions) -> Vec<Detach> {
        let detaches = self.cluster().iter_volumes().filter_map(|volume| {
            let (volume_id, attach_epoch) = (volume.volume_id, volume.attach_epoch);
            let holder = volume.holder.as_ref().filter(|holder| {
                report.sessions.contains(holder)
                    && report.get_state(volume_id) == ClientState::Ended
                    && self.open_volumes.get_record(holder, volume_id).is_none()
            })?;
            Some(Detach { volume_id, holder: holder.clone(), attach_epoch, is_clean: false })
        });
        detaches.collect()
    }

    fn set_client_state(&mut self, session: Holder, volume_id: VolumeId, state: ClientState) {
        let is_displaced = (self.get_volume(volume_id))
            .is_ok_and(|volume| volume.displaced_sessions.contains_key(&session));
        // A gateway reports a silent user only once that has written again.
        let is_silent_user = self.open_volumes.has_final_report(&session);
        let mut is_closed = false;
        self.open_volumes.retain_records(volume_id, |other, record| {
            if *other == session {
                record.client_state = state;
                is_closed = if is_displaced || record.usage == Usage::Displaced {
                    state == ClientState::Ended
                } else {
                    (record.has_successor_attached || is_silent_user)
                        && state <= ClientState::Reconnected
                };
            }
            true
        });
        if is_closed {
            self.close_volume(volume_id, &[session]);
        } else if state == ClientState::Ended {
            self.supersede_records(volume_id, |other| *other == session);
        }
    }
}
