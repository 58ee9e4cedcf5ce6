//! Attachments, transfers and unlocks, and the list of gateways.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use qblock_protocol::message::control::{
    AdminCommand, ControlError, GatewayReport, GetStatus, VolumeCommand,
};
use qblock_protocol::{AttachmentId, ClaimState, Role, Transfer, VolumeEntry};
use serde::Serialize;

use super::push::FenceScope;
use super::{Admin, AdminError};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum GatewayState {
    Running,
    /// It has recorded its stop, and so delays no command.
    Stopped,
    /// It has stopped reporting, and can still serve clients.
    Down,
}

impl fmt::Display for GatewayState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct GatewaySummary {
    pub name: String,
    pub state: GatewayState,
    /// `None` unless the gateway has reported to the present leader since its last stop.
    pub version: Option<String>,
    /// The volumes on which it has an attachment or an active claim.
    pub open_volume_count: usize,
    /// Since its process started. It is 0 while `version` is `None`.
    pub reload_count: u64,
}

impl Admin {
    /// Returns the ID with which `gateway_name` exports the volume (W1).
    ///
    /// With `is_forced`, it also offers the fence to every group. The new writer's first request fences
    /// a group that misses it, so that only causes a warning (W8).
    pub async fn attach_volume(
        &self,
        name: &str,
        gateway_name: &str,
        is_forced: bool,
    ) -> Result<AttachmentId, AdminError> {
        let command = VolumeCommand::Attach { gateway_name: gateway_name.into(), is_forced };
        let command = AdminCommand::Volume { name: name.into(), command };
        let reply = self.run_request(command, None).await?;
        if is_forced {
            match self
                .store_command_fence(reply.update, reply.volume_id, FenceScope::AvailableGroups)
                .await
            {
                Ok(node_names) if node_names.is_empty() => {}
                Ok(node_names) => tracing::warn!(
                    ?node_names,
                    "some groups have not stored the fence; the old guest can write there until the \
                     new one uses them, but overwrites none of its data"
                ),
                Err(error) => tracing::warn!(%error, "cannot offer the fence to every group"),
            }
        }
        let error = || ControlError::InvalidArgument("the controllers issued no ID".into()).into();
        reply.attachment_id.ok_or_else(error)
    }

    /// Revokes the ID of `gateway_name`, or all. See `VolumeCommand::Detach`.
    pub async fn detach_volume(
        &self,
        name: &str,
        gateway_name: Option<&str>,
        is_forced: bool,
    ) -> Result<(), AdminError> {
        let gateway_name = gateway_name.map(Into::into);
        self.change_volume(name, VolumeCommand::Detach { gateway_name, is_forced }).await
    }

    /// Returns the pending transfer, or `None` if the guest stays on `destination_name` (W6).
    pub async fn transfer_volume(
        &self,
        name: &str,
        source_name: Option<&str>,
        destination_name: &str,
    ) -> Result<Option<Transfer>, AdminError> {
        let command = VolumeCommand::Transfer {
            gateway_name: destination_name.into(),
            source_name: source_name.map(Into::into),
        };
        let command = AdminCommand::Volume { name: name.into(), command };
        let reply = self.run_request(command, None).await?;
        Ok(reply.update.volumes.first().and_then(|volume| volume.transfer.clone()))
    }

    /// See `AdminCommand::UnlockVolumes`. With `ends_stale_claims`, it fails unless a group stores the result.
    pub async fn unlock_volumes(&self, ends_stale_claims: bool) -> Result<(), AdminError> {
        self.run_command(AdminCommand::UnlockVolumes { ends_stale_claims }).await?;
        // The reply has no volumes. A repetition must also store what an earlier call has changed.
        match self.push_volumes().await {
            Err(error) if !ends_stale_claims => tracing::warn!("{error}"),
            result => result?,
        }
        Ok(())
    }

    /// Lists the gateways that have ever reported, and were not removed.
    pub async fn fetch_gateways(&self) -> Result<Vec<GatewaySummary>, AdminError> {
        let request = GetStatus { known_revision: self.cluster.state().revision() };
        let (status, processes) =
            tokio::try_join!(self.query_leader(&request), self.fetch_processes())?;
        self.cluster.merge_state(status.update);
        let state = self.cluster.state();
        let table = &state.gateways().value;
        let reports: BTreeMap<_, _> = (processes.into_iter())
            .filter(|process| process.role == Role::Gateway)
            .map(|process| (process.name, process.report))
            .collect();
        let mut volume_counts = BTreeMap::<_, usize>::new();
        for volume in state.iter_volumes() {
            for name in BTreeSet::from_iter(volume.iter_user_names()) {
                *volume_counts.entry(name).or_default() += 1;
            }
        }
        let names = BTreeSet::from_iter(table.names.iter().chain(reports.keys()).cloned());
        let summaries = names.into_iter().map(|name| GatewaySummary {
            state: if status.down_gateway_names.contains(&name) {
                GatewayState::Down
            } else if table.stopped_names.contains(&name) {
                GatewayState::Stopped
            } else {
                GatewayState::Running
            },
            version: reports.get(&name).map(|report| report.version.clone()),
            open_volume_count: volume_counts.get(&name).copied().unwrap_or(0),
            reload_count: (reports.get(&name).and_then(|report| report.gateway.as_ref()))
                .and_then(|report| report.counters.get(GatewayReport::RELOADS).copied())
                .unwrap_or(0),
            name,
        });
        Ok(summaries.collect())
    }
}

/// What the first step of a forced revert has changed. It stops the writer before the fence.
#[derive(Clone, Debug)]
pub struct RevertProgress {
    locked_names: Vec<String>,
}

impl RevertProgress {
    /// Returns `None` if the entry that a revert's fence needs shows no such step.
    pub(super) fn from_volume(volume: &VolumeEntry) -> Option<Self> {
        let claims = volume.claims.iter().filter(|claim| claim.state == ClaimState::Locked);
        let locked_names = Vec::from_iter(claims.map(|claim| claim.owner.name.clone()));
        // That step ends the holder's attach epoch uncleanly.
        let is_writer_stopped = volume.unclean_epoch.is_some()
            && volume.attachments.is_empty()
            && volume.iter_head_claims().all(|claim| claim.state != ClaimState::Writer);
        (is_writer_stopped || !locked_names.is_empty()).then_some(Self { locked_names })
    }
}

impl fmt::Display for RevertProgress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.locked_names[..] {
            [] => write!(formatter, "the writer is stopped and any attachment ID is revoked")?,
            names => write!(
                formatter,
                "any attachment ID is revoked, and the gateways {names:?} are locked until `qblock volume unlock`"
            )?,
        }
        write!(formatter, ", but the data is not reverted")
    }
}
