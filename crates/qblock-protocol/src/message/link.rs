//! Messages that find the links which no heartbeat uses, and which fail or lose large packets.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::control::ControlReply;
use crate::{Role, define_methods};

define_methods! {
    288: AnnounceLeaderlessGateway => (), [Admin, Gateway];
    289: ListLeaderlessGateways => BTreeSet<String>, [Admin];
    290: ProbeLink => ProbeLink, [Admin, Controller, Gateway];
    291: ReportLinks => ControlReply<LinkAssignment>, [Admin, Controller, Gateway];
    292: CheckLinks => ControlReply<LinkStatus>, [Admin];
    293: GetLinkStatus => ControlReply<LinkStatus>, [Admin, Controller, Gateway, Monitor];
    294: ListConnectedGateways => BTreeSet<String>, [Admin];
}

/// More than a jumbo frame.
pub const PROBE_BYTES: usize = 16 << 10;

/// The role and name in a process's certificate, or the result of [`format_admin_gateway_name`].
pub type ProcessName = (Role, String);

/// Returns the name of a gateway with an administrator's certificate, which can be on many machines.
pub fn format_admin_gateway_name(certificate_name: &str, host_name: &str) -> String {
    format!("{certificate_name}.{host_name}")
}

/// A node or controller returns the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeLink {
    pub padding: Vec<u8>,
}

/// Gives the leader the result of one assignment, and asks for the next.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReportLinks {
    pub assignment_id: Option<AssignmentId>,
    pub failed_targets: BTreeSet<ProcessName>,
}

/// The leader's term, and a counter.
pub type AssignmentId = (u64, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkAssignment {
    pub assignment_id: AssignmentId,
    /// The processes to probe, with their addresses.
    pub targets: BTreeMap<ProcessName, String>,
    /// Whether a [`CheckLinks`] waits for the result.
    pub is_awaited: bool,
}

/// Has each controller and gateway probe all its links, unless it has within `max_age`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckLinks {
    pub max_age: Duration,
}

/// Asks for the results of the background probes, without the failures that have only just begun.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLinkStatus;

/// Asks a node for the names in the gateway certificates of its open connections.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListConnectedGateways;

/// Tells a node that a gateway's process reaches no leader. It holds until the connection ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceLeaderlessGateway {
    pub name: String,
}

/// Asks a node for the names in the [`AnnounceLeaderlessGateway`] requests of its open connections.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListLeaderlessGateways;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkStatus {
    /// The targets that each source cannot reach. A source without a current result has no entry.
    /// Processes of one name have one entry, which needs a result of each.
    pub failed_targets: BTreeMap<ProcessName, BTreeSet<ProcessName>>,
    /// The gateways that have a volume open, also across a restart. Only [`CheckLinks`] lists them.
    pub serving_gateway_names: BTreeSet<String>,
}

impl LinkStatus {
    /// Returns the names of the nodes with which most controllers, and also most gateways, cannot
    /// exchange full packets.
    pub fn find_unreachable_nodes(&self) -> BTreeSet<&String> {
        let [controller_names, gateway_names] = [true, false].map(|is_controller| {
            let sources = (self.failed_targets.iter())
                .filter(|((role, _), _)| (*role == Role::Controller) == is_controller);
            let (source_count, mut failure_counts) =
                (sources.clone().count(), BTreeMap::<_, usize>::new());
            for (_, name) in sources.flat_map(|(_, it)| it).filter(|(role, _)| *role == Role::Node)
            {
                *failure_counts.entry(name).or_default() += 1;
            }
            failure_counts.retain(|_, count| 2 * *count > source_count);
            BTreeSet::from_iter(failure_counts.into_keys())
        });
        &controller_names & &gateway_names
    }
}
