//! The status and the finalization of a rolling upgrade.

use std::collections::BTreeSet;

use qblock_audit::Outcome;
use qblock_protocol::message::control::ControlError;
use qblock_protocol::message::upgrade::{
    FinalizeUpgrade, GetUpgradeStatus, ProcessVersion, UpgradeReadiness, UpgradeStatus,
};
use qblock_protocol::{ClusterVersion, NodeMode, Role, VersionRange};
use qblock_rpc::ServerConnection;

use super::HandlerResult;
use super::audit::create_peer_event;
use super::leader::Leader;
use super::process::REPORT_TIMEOUT;
use crate::machine::Command;

const MAX_LISTED_NAME_COUNT: usize = 20;

impl Leader {
    pub async fn handle_get_upgrade_status(
        &self,
        _: &ServerConnection,
        _: GetUpgradeStatus,
    ) -> HandlerResult<UpgradeStatus> {
        self.confirm_state().await?;
        Ok(self.create_upgrade_status())
    }

    pub async fn handle_finalize_upgrade(
        &self,
        connection: &ServerConnection,
        FinalizeUpgrade { version, ignores_down }: FinalizeUpgrade,
    ) -> HandlerResult<()> {
        self.wait_for_revision_check().await?;
        self.confirm_state().await?;
        let status = self.create_upgrade_status();
        if version <= status.cluster_version {
            return Ok(());
        }
        let list_names = |state| {
            let processes = status.processes.iter().filter(|process| process.state == state);
            Vec::from_iter(processes.map(|process| &process.name).take(MAX_LISTED_NAME_COUNT))
        };
        let [current_names, down_names, unknown_names] =
            [UpgradeReadiness::Current, UpgradeReadiness::Down, UpgradeReadiness::Unknown]
                .map(list_names);
        let reason = if !current_names.is_empty() {
            format!("{current_names:?} run a release that lacks it; upgrade and restart them")
        } else if !unknown_names.is_empty() {
            format!("{unknown_names:?} have yet to report to the new leader; try again shortly")
        } else if !down_names.is_empty() && !ignores_down {
            format!("{down_names:?} are down; start them, or pass --ignore-down")
        } else if version != status.cluster_version.next()
            || !VersionRange::get_supported().contains(version)
        {
            format!(
                "the leader can raise cluster_version={} only to a successor that it supports",
                status.cluster_version
            )
        } else {
            self.commit(Command::RaiseClusterVersion(version)).await?;
            let event = create_peer_event("upgrade.finalize", connection.peer());
            let event = event.with_parameter("cluster_version", version);
            self.commit_audit_line(event.format_outcome(Outcome::Ok)).await;
            return Ok(());
        };
        let message = format!("cannot finalize cluster_version={version}: {reason}");
        Err(ControlError::InvalidArgument(message).into())
    }

    #[cfg(feature = "synthetic")]
    pub async fn handle_next_heartbeat(
        &self,
        connection: &ServerConnection,
        request: qblock_protocol::next_version::NextHeartbeat,
    ) -> HandlerResult<qblock_protocol::message::control::HeartbeatReply> {
        static FIRST_CALL: std::sync::Once = std::sync::Once::new();
        let cluster_version = request.cluster_version;
        FIRST_CALL.call_once(|| tracing::info!(%cluster_version, "serving NextHeartbeat"));
        self.handle_heartbeat(connection, request.heartbeat).await
    }

    /// Returns the version of a new cluster, which excludes no process that has reported.
    pub fn select_initial_cluster_version(&self) -> ClusterVersion {
        let reports = self.processes.borrow();
        let newest_versions = reports.values().map(|(_, report)| report.cluster_versions.newest);
        newest_versions.fold(self.replica.config.new_cluster_version, ClusterVersion::min)
    }

    fn create_upgrade_status(&self) -> UpgradeStatus {
        let (machine, reports) = (self.borrow_machine(), self.processes.borrow());
        let cluster_version = machine.cluster().cluster_version();
        let controllers = self.replica.log.list_controllers().controllers.into_iter();
        let nodes = machine.cluster().iter_nodes().filter(|node| node.mode != NodeMode::Removed);
        let running = reports.iter().filter(|(_, (time, _))| time.elapsed() < REPORT_TIMEOUT);
        let identities: BTreeSet<_> = (controllers.map(|it| (Role::Controller, it.name)))
            .chain(nodes.map(|node| (Role::Node, node.name.clone())))
            .chain(machine.list_known_gateway_names().into_iter().map(|name| (Role::Gateway, name)))
            .chain(running.map(|(identity, _)| identity.clone()))
            .filter(|(role, name)| !machine.cluster().revocations().contains(*role, name))
            .collect();
        let processes = Vec::from_iter(identities.into_iter().map(|identity| {
            let report = reports.get(&identity);
            let (role, name) = identity;
            let silence = self.get_silence_start(report.map(|&(time, _)| time)).elapsed();
            let is_stopped = role == Role::Gateway && machine.is_gateway_stopped(&name);
            let state = match report {
                _ if is_stopped || silence >= REPORT_TIMEOUT => UpgradeReadiness::Down,
                None => UpgradeReadiness::Unknown,
                Some((_, report)) if report.cluster_versions.contains(cluster_version.next()) => {
                    UpgradeReadiness::Ready
                }
                Some(_) => UpgradeReadiness::Current,
            };
            ProcessVersion {
                role,
                name,
                state,
                version: report.map(|(_, report)| report.version.clone()),
                cluster_versions: report.map(|(_, report)| report.cluster_versions),
            }
        }));
        let can_finalize = processes.iter().all(|process| process.state == UpgradeReadiness::Ready);
        UpgradeStatus { cluster_version, can_finalize, processes }
    }
}
