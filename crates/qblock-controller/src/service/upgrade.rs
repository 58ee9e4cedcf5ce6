//! The status and the finalization of a rolling upgrade.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qblock_audit::Outcome;
use qblock_protocol::message::control::{ControlError, ProcessReport};
use qblock_protocol::message::upgrade::{
    FinalizeUpgrade, GetUpgradeStatus, ProcessVersion, UpgradeReadiness, UpgradeStatus,
};
use qblock_protocol::{ClusterVersion, NodeMode, Role, VersionRange};
use qblock_rpc::ServerConnection;
use tokio::time::Instant;

use super::HandlerResult;
use super::audit::create_peer_event;
use super::leader::Leader;
use super::process::REPORT_TIMEOUT;
use crate::machine::Command;

const MAX_LISTED_NAME_COUNT: usize = 20;
/// Time in which a new leader hears from the running processes of which it has no record.
const DISCOVERY_TIME: Duration = Duration::from_secs(8);

/// The build behind each connection that reports. Several processes can have one name.
#[derive(Default)]
pub(super) struct ConnectedBuilds(BTreeMap<(Role, String), Vec<ConnectedBuild>>);

struct ConnectedBuild {
    connection: ServerConnection,
    report_time: Instant,
    version: String,
    cluster_versions: VersionRange,
}

impl ConnectedBuild {
    fn is_running(&self) -> bool {
        !self.connection.is_closed() && self.report_time.elapsed() < REPORT_TIMEOUT
    }
}

impl ConnectedBuilds {
    /// `report` is `None` at a shutdown.
    pub fn record_report(&mut self, connection: &ServerConnection, report: Option<&ProcessReport>) {
        let peer = connection.peer();
        let builds = self.0.entry((peer.role, peer.name.clone())).or_default();
        builds.retain(|build| build.is_running() && build.connection != *connection);
        builds.extend(report.map(|report| ConnectedBuild {
            connection: connection.clone(),
            report_time: Instant::now(),
            version: report.version.clone(),
            cluster_versions: report.cluster_versions,
        }));
    }

    /// Returns the running process of `identity` that supports the lowest cluster version.
    fn find_oldest_build(&self, identity: &(Role, String)) -> Option<&ConnectedBuild> {
        let builds = self.0.get(identity)?.iter().filter(|build| build.is_running());
        builds.min_by_key(|build| build.cluster_versions.newest)
    }

    fn iter_running_identities(&self) -> impl Iterator<Item = &(Role, String)> {
        self.0.keys().filter(|identity| self.find_oldest_build(identity).is_some())
    }
}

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
        } else if self.get_silence_start(None).elapsed() < DISCOVERY_TIME {
            self.wait_until(|| self.get_silence_start(None).elapsed() >= DISCOVERY_TIME).await;
            return Err(self.create_retry_error());
        } else {
            self.commit(Command::RaiseClusterVersion(version)).await?;
            self.replica.raise_network_version();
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
        let (cluster_version, builds) =
            (machine.cluster().cluster_version(), self.connected_builds.borrow());
        let controllers = self.replica.log.list_controllers().controllers.into_iter();
        let nodes = machine.cluster().iter_nodes().filter(|node| node.mode != NodeMode::Removed);
        let running = reports.iter().filter(|(_, (time, _))| time.elapsed() < REPORT_TIMEOUT);
        let identities: BTreeSet<_> = (controllers.map(|it| (Role::Controller, it.name)))
            .chain(nodes.map(|node| (Role::Node, node.name.clone())))
            .chain(machine.list_known_gateway_names().into_iter().map(|name| (Role::Gateway, name)))
            .chain(running.map(|(identity, _)| identity.clone()))
            .chain(builds.iter_running_identities().cloned())
            .filter(|(role, name)| !machine.cluster().revocations().contains(*role, name))
            .collect();
        let processes = Vec::from_iter(identities.into_iter().map(|identity| {
            let build = builds.find_oldest_build(&identity);
            let report =
                build.map(|it| (it.report_time, &it.version, it.cluster_versions)).or_else(|| {
                    reports
                        .get(&identity)
                        .map(|(time, it)| (*time, &it.version, it.cluster_versions))
                });
            let (role, name) = identity;
            let silence = self.get_silence_start(report.map(|(time, ..)| time)).elapsed();
            let is_stopped =
                role == Role::Gateway && machine.is_gateway_stopped(&name) && build.is_none();
            let state = match report {
                _ if is_stopped || silence >= REPORT_TIMEOUT => UpgradeReadiness::Down,
                None => UpgradeReadiness::Unknown,
                Some((.., versions)) if versions.contains(cluster_version.next()) => {
                    UpgradeReadiness::Ready
                }
                Some(_) => UpgradeReadiness::Current,
            };
            ProcessVersion {
                role,
                name,
                state,
                version: report.map(|(_, version, _)| version.clone()),
                cluster_versions: report.map(|(.., versions)| versions),
            }
        }));
        let can_finalize = processes.iter().all(|process| process.state == UpgradeReadiness::Ready);
        UpgradeStatus { cluster_version, can_finalize, processes }
    }
}
