//! Finds the guests of a volume, and follows the transfers that destinations have requested (W6).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::message::control::{ControlError, MAX_CONTROL_WAIT};
use qblock_protocol::{Claim, Holder, Revision, VolumeEntry, VolumeId};
use tokio::time::Instant;

use super::leader::Leader;
use super::{HandlerError, HandlerResult};
use crate::machine::{Command, Survey};

pub(super) const MIGRATION_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Time in which a destination must connect after its latest request. The libvirt hook ends that limit
/// directly before QEMU starts.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(8);

/// The revision of each transfer that awaits a connection, and the start of its `CONNECTION_TIMEOUT`.
pub(super) type TransferTimers = BTreeMap<VolumeId, (Revision, Instant)>;

impl Leader {
    /// Surveys every gateway that can have a guest of `volume`, for a transfer without a source.
    pub async fn survey_guests(
        &self,
        volume: &VolumeEntry,
        destination_name: &str,
        request_id: u64,
    ) -> HandlerResult<Survey> {
        self.transfer_timers.borrow_mut().remove(&volume.volume_id);
        let compute_deadline = || Instant::now() + MAX_CONTROL_WAIT;
        // An operator has named the source of such a transfer, or its guest has connected.
        let is_confirmed =
            volume.find_transfer_to(destination_name).is_some_and(|it| !it.awaits_connection);
        let mut unconfirmed_names = Vec::new();
        if volume.attachments.is_empty() && !is_confirmed {
            let name = volume.name.clone();
            match self.confirm_gateway_reports(name, request_id, compute_deadline()).await {
                Err(HandlerError::Refused(ControlError::GatewaysSilent {
                    gateway_names, ..
                })) => {
                    unconfirmed_names = gateway_names;
                }
                result => result?,
            }
        }
        let volume = &self.borrow_machine().get_volume(volume.volume_id)?.clone();
        let deadline = compute_deadline();
        let mut sessions = self.list_source_sessions(volume);
        // The catalog does not list the gateways that still have a connection of an ID.
        if !volume.attachments.is_empty() {
            self.wait_for_session_reports(deadline).await?;
            let names = self.list_gateway_names();
            let all_sessions = names.iter().flat_map(|name| self.list_sessions(name));
            sessions.extend(all_sessions.filter(|session| self.is_session_connected(session)));
        }
        let mut survey = self.survey_transfer(volume, deadline).await?;
        self.survey_sessions(sessions, volume.volume_id, &mut survey, deadline).await?;
        Ok(Survey { unconfirmed_names, ..survey })
    }

    /// Expires the requested transfers that no guest uses, and forgets the sources that their guests have left.
    pub async fn check_migrations(&self) {
        let volumes: Vec<_> = {
            let machine = self.borrow_machine();
            let volumes = machine.cluster().iter_volumes().filter(|volume| {
                awaits_connection(volume) || !self.list_source_sessions(volume).is_empty()
            });
            volumes.cloned().collect()
        };
        let volume_ids = BTreeSet::from_iter(volumes.iter().map(|volume| volume.volume_id));
        self.transfer_timers.borrow_mut().retain(|volume_id, _| volume_ids.contains(volume_id));
        // The next round repeats a check that fails.
        join_all(volumes.iter().map(|volume| self.check_migration(volume))).await;
    }

    async fn check_migration(&self, volume: &VolumeEntry) -> HandlerResult<()> {
        let (volume_id, start_time) = (volume.volume_id, Instant::now());
        let deadline = start_time + MAX_CONTROL_WAIT;
        let transfer_revision = volume.transfer.as_ref().map(|transfer| transfer.revision);
        let mut survey = match awaits_connection(volume) {
            true => self.survey_transfer(volume, deadline).await?,
            false => Survey::default(),
        };
        self.survey_sessions(self.list_source_sessions(volume), volume_id, &mut survey, deadline)
            .await?;
        let is_overdue = volume.transfer.as_ref().is_some_and(|transfer| {
            let mut timers = self.transfer_timers.borrow_mut();
            let timer = timers.entry(volume_id).or_insert((transfer.revision, start_time));
            if timer.0 != transfer.revision {
                *timer = (transfer.revision, start_time);
            }
            // A destination that this leader does not hear can have connected without it.
            let sessions = self.list_sessions(&transfer.destination_name);
            if sessions.iter().all(|session| self.is_session_absent(session)) {
                timer.1 = start_time;
            }
            start_time >= self.get_silence_start(Some(timer.1)) + CONNECTION_TIMEOUT
        });
        let updated = (self.borrow_machine()).compute_migration_update(
            volume,
            transfer_revision,
            is_overdue,
            &survey,
        );
        if updated != *volume {
            let command =
                Command::UpdateMigration { volume_id, transfer_revision, is_overdue, survey };
            self.commit(command).await?;
        }
        Ok(())
    }

    /// Surveys the bare name's claims that are not stale, or the IDs if a transfer is pending.
    async fn survey_transfer(
        &self,
        volume: &VolumeEntry,
        deadline: Instant,
    ) -> HandlerResult<Survey> {
        let is_selected = |claim: &Claim| {
            volume.attachments.is_empty() && claim.is_head() && !claim.state.is_stale()
        };
        let mut survey = self.survey_claims(volume, is_selected, deadline).await?;
        if volume.transfer.is_some() {
            self.survey_attachments(volume, &mut survey, deadline).await?;
        }
        Ok(survey)
    }

    /// Lists the sessions of `VolumeEntry::migration_sources` that can reply.
    fn list_source_sessions(&self, volume: &VolumeEntry) -> BTreeSet<Holder> {
        let sessions = volume.migration_sources.iter().filter_map(|source| source.get_session());
        sessions.filter(|session| !self.is_session_absent(session)).collect()
    }
}

fn awaits_connection(volume: &VolumeEntry) -> bool {
    volume.transfer.as_ref().is_some_and(|transfer| transfer.awaits_connection)
}
