//! What every long-running process does in the background: it reports itself to the leader, follows
//! replaced controllers, and renews its certificate.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Error, Result, bail};
use qblock_client::ClusterDirectory;
use qblock_gateway::{Gateway, GatewayCounters};
use qblock_protocol::message::control::{ControllerList, ProcessReport, ReportProcess};
use qblock_protocol::message::inspect::VolumeActivity;
use qblock_protocol::message::link::format_admin_gateway_name;
use qblock_protocol::message::traffic::ReportCompletedRequests;
use qblock_protocol::{Role, VersionRange};
use qblock_quorum::{Cluster, ControllersUnavailable};
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use crate::authority::{read_current_certificate, run_renewal};
use crate::export_uri::ServerUri;
use crate::service::read_host_name;
use crate::units::convert_to_unix_seconds;

pub const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Longest time between a gateway's count of its requests and the leader's receipt of that.
const MAX_TOTALS_AGE: Duration = Duration::from_secs(2);
/// A node's counters travel in its heartbeats, so its report rarely changes.
const NODE_REPORT_INTERVAL: Duration = Duration::from_secs(8);
/// Time within which every running process learns of a new controller.
pub const CONTROLLER_DISCOVERY_TIME: Duration =
    NODE_REPORT_INTERVAL.saturating_add(Duration::from_secs(2));

#[derive(Clone)]
pub struct ProcessReporter<'a> {
    directory: &'a ClusterDirectory,
    cluster: Rc<Cluster>,
    host: Option<String>,
    gateway: Option<&'a Gateway>,
    nbd_uri: Option<ServerUri>,
}

impl<'a> ProcessReporter<'a> {
    pub fn new(directory: &'a ClusterDirectory, cluster: Rc<Cluster>) -> Self {
        Self { directory, cluster, host: None, gateway: None, nbd_uri: None }
    }

    /// `None` stands for the machine's host name.
    #[must_use]
    pub fn with_host(self, host: Option<String>) -> Self {
        Self { host, ..self }
    }

    #[must_use]
    pub fn with_gateway(self, gateway: &'a Gateway) -> Self {
        Self { gateway: Some(gateway), ..self }
    }

    #[must_use]
    pub fn with_nbd_uri(self, nbd_uri: Option<ServerUri>) -> Self {
        Self { nbd_uri, ..self }
    }

    /// Returns only once the controllers refuse the process's certificate.
    pub async fn run(self) -> Error {
        let role = self.directory.certificate().identity.role;
        let probes_links = self.gateway.is_some() || role == Role::Controller;
        tokio::select! {
            never = self.cluster.run_link_probes(), if probes_links => match never {},
            never = self.report_completed_requests() => match never {},
            error = self.send_reports() => error,
            never = run_renewal(self.directory) => match never {},
        }
    }

    /// Ends a gateway's recorded stop, so that commands wait for its claims again. Without a leader it gives
    /// up, and each open then announces itself to the nodes (W5, W9).
    pub async fn report_start(&self) {
        let request = ReportProcess { report: Some(self.create_report().await) };
        let result = timeout(REPORT_INTERVAL, self.cluster.call_controller(&request)).await;
        tracing::debug!(has_reply = result.is_ok(), "reported the start");
    }

    /// Tells the controllers that the process stops on purpose, so that it does not count as down.
    pub async fn report_shutdown(&self) {
        let request = ReportProcess { report: None };
        let result = timeout(REPORT_INTERVAL, self.cluster.call_controller(&request)).await;
        tracing::debug!(?result, "reported the shutdown");
    }

    async fn send_reports(&self) -> Error {
        let mut directory = self.directory.clone();
        let is_node = directory.certificate().identity.role == Role::Node;
        let interval = if is_node { NODE_REPORT_INTERVAL } else { REPORT_INTERVAL };
        loop {
            let list = tokio::select! {
                result = self.report_until_reply(interval) => match result {
                    Ok(list) => list,
                    Err(error) => return error,
                },
                never = self.announce_missing_leader(), if self.gateway.is_some() => match never {},
            };
            directory.update_controllers(&self.cluster, &list.controllers).await;
            sleep(interval).await;
        }
    }

    /// Fails only if the controllers refuse the process's certificate.
    async fn report_until_reply(&self, retry_delay: Duration) -> Result<ControllerList> {
        loop {
            let request = ReportProcess { report: Some(self.create_report().await) };
            match self.cluster.call_controller(&request).await {
                Ok(Ok(list)) => return Ok(list),
                Err(ControllersUnavailable { refusal: Some(refusal), .. }) => {
                    bail!("{refusal}; a removed process can return only under a new name");
                }
                result => tracing::debug!(?result, "cannot report to the controllers"),
            }
            sleep(retry_delay).await;
        }
    }

    /// Starts once a report is overdue. The leader may not know that this process runs: its gateway can have
    /// recorded a stop, or another process can report under its name.
    async fn announce_missing_leader(&self) -> Infallible {
        sleep(3 * REPORT_INTERVAL).await;
        let mut addresses = self.directory.read_node_addresses();
        addresses.shuffle(&mut rand::rng());
        let name = select_gateway_name(self.directory);
        self.cluster.announce_leaderless_gateway(name, &addresses).await
    }

    async fn report_completed_requests(&self) -> Infallible {
        let Some(gateway) = self.gateway else { return pending().await };
        let host = read_host_name();
        loop {
            if let Ok(counters) = gateway.collect_counters().await {
                let totals = sum_completed_requests(&counters);
                let request = ReportCompletedRequests { host: host.clone(), totals };
                // The leader dates the totals by their arrival, so outdated ones are not repeated.
                timeout(MAX_TOTALS_AGE, self.cluster.call_controller(&request)).await.ok();
            }
            sleep(REPORT_INTERVAL).await;
        }
    }

    async fn create_report(&self) -> ProcessReport {
        let certificate = read_current_certificate(self.directory).await;
        let counters = match self.gateway {
            Some(gateway) => gateway.collect_counters().await.ok(),
            None => None,
        };
        ProcessReport {
            version: env!("CARGO_PKG_VERSION").into(),
            cluster_versions: VersionRange::get_supported(),
            host: self.host.clone().unwrap_or_else(read_host_name),
            rack: self.cluster.config().rack.clone(),
            certificate_expires_unix_seconds: convert_to_unix_seconds(certificate.expiry_time),
            nbd_uri: self.nbd_uri.clone().map(ServerUri::into_string),
            gateway: counters.map(|counters| Box::new(counters.to_report())),
        }
    }
}

/// The gateways of one name share their claims, and an administrator's certificate can be on many machines.
pub fn select_gateway_name(directory: &ClusterDirectory) -> String {
    match directory.certificate().identity.role {
        Role::Gateway => directory.name().into(),
        _ => format_admin_gateway_name(directory.name(), &read_host_name()),
    }
}

fn sum_completed_requests(counters: &GatewayCounters) -> BTreeMap<String, VolumeActivity> {
    let mut totals = BTreeMap::<_, VolumeActivity>::new();
    for (name, requests) in counters.workers.iter().flat_map(|worker| &worker.client.volumes) {
        let total = totals.entry(name.clone()).or_default();
        total.read_count += requests.read_count;
        total.read_bytes += requests.read_bytes;
        total.write_count += requests.write_count + requests.discard_count;
        total.written_bytes += requests.write_bytes;
    }
    totals.retain(|_, total| *total != VolumeActivity::default());
    totals
}
