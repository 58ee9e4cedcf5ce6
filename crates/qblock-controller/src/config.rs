//! Parameters of the controller service.

use std::time::Duration;

use qblock_protocol::{ClusterVersion, HistoryId, VersionRange};

#[derive(Clone, Debug)]
pub struct ServiceConfig {
    /// The groups are placed once this many nodes have registered.
    pub expected_node_count: usize,
    /// Number of placement groups. It has no effect once they are placed.
    pub group_count: u32,
    /// Identifies the history if this controller starts one. It must differ at every start.
    pub new_history_id: HistoryId,
    /// Becomes active when the groups are placed. It has no effect afterwards.
    pub new_cluster_version: ClusterVersion,
    /// Nodes that are asked for an earlier map before the groups are placed.
    pub node_addresses: Vec<String>,
    /// Time without a heartbeat after which a node is down.
    pub node_timeout: Duration,
    /// Time without a poll after which a session's attachments can be taken over. It must be well
    /// above `MAX_CONTROL_WAIT`, the interval between the polls of an idle session.
    pub holder_timeout: Duration,
    /// Interval at which the leader updates liveness, witnesses and unclean marks.
    pub tick_interval: Duration,
    /// Returns the wall-clock time, which dates snapshots and holds. With `None`, the time
    /// since the service started takes its place.
    pub read_unix_time: Option<fn() -> Duration>,
}

impl ServiceConfig {
    pub fn new(expected_node_count: usize, group_count: u32) -> Self {
        Self {
            expected_node_count,
            group_count,
            new_history_id: HistoryId::ZERO,
            new_cluster_version: VersionRange::RELEASED.newest,
            node_addresses: Vec::new(),
            node_timeout: Duration::from_secs(5),
            holder_timeout: Duration::from_secs(4),
            tick_interval: Duration::from_millis(500),
            read_unix_time: None,
        }
    }
}
