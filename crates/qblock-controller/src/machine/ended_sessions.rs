//! How a gateway's report on the clients of its earlier processes changes their records.

use qblock_protocol::message::control::{ClientState, Detach, ReportEndedSessions};
use qblock_protocol::{Holder, VolumeId};

use super::{StateMachine, Usage};

impl StateMachine {
    pub(super) fn set_client_states(&mut self, report: &ReportEndedSessions) {
        // A later fence would have to assume an unreported client.
        for detach in self.list_unused_attachments(report) {
            self.detach_volume(&detach);
        }
        for (session, volume_id) in self.list_outdated_records(report) {
            self.set_client_state(session, volume_id, report.get_state(volume_id));
        }
    }

    pub fn has_client_states(&self, report: &ReportEndedSessions) -> bool {
        self.list_outdated_records(report).is_empty()
            && self.list_unused_attachments(report).is_empty()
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
        let mut is_closed = false;
        self.open_volumes.retain_records(volume_id, |other, record| {
            if *other == session {
                record.client_state = state;
                is_closed = if is_displaced || record.usage == Usage::Displaced {
                    state == ClientState::Ended
                } else {
                    record.has_successor_attached && state <= ClientState::Reconnected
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
