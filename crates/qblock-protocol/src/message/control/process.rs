//! What each running process tells the leader about itself, for operators.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{LatencyHistogram, Role, VersionRange};

/// Sent every few seconds. The reply lets the process follow replaced controllers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportProcess {
    /// `None` at a shutdown, after which the controllers no longer expect reports.
    pub report: Option<ProcessReport>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProcessReport {
    pub version: String,
    pub cluster_versions: VersionRange,
    pub host: String,
    pub rack: Option<String>,
    pub certificate_expires_unix_seconds: u64,
    /// A gateway's first listener without TLS, as an NBD URI without an export name.
    pub nbd_uri: Option<String>,
    pub gateway: Option<Box<GatewayReport>>,
}

/// Totals since the gateway started, over all its threads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GatewayReport {
    pub open_connection_count: u64,
    pub counters: BTreeMap<String, u64>,
    pub read_latency: LatencyHistogram,
    pub write_latency: LatencyHistogram,
    /// The open and recently closed volumes that have had a request, by name.
    pub volumes: BTreeMap<String, VolumeTraffic>,
}

impl GatewayReport {
    /// The counter of the failures since the claim file was last opened or written.
    pub const CLAIM_FILE_FAILURES: &str = "claim_file_failures";
    /// The counter of the process's reloads, which reset the others.
    pub const RELOADS: &str = "reloads";
}

/// Totals of one volume's successful requests. They restart when the gateway reopens the volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeTraffic {
    pub request_count: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// The sum of the requests' latencies, and the part that they waited for limits and windows.
    pub latency_microseconds: u64,
    pub queued_microseconds: u64,
}

/// Lists the processes that have reported to this leader in the last hour, by role and name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListProcesses {
    /// Adds, with an empty report, the gateways that may run and have yet to find this leader.
    pub includes_unreported: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessStatus {
    pub role: Role,
    pub name: String,
    /// False once several reports in a row are missing.
    pub is_running: bool,
    pub report: ProcessReport,
}
