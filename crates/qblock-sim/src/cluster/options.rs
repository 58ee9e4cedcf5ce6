//! Parameters of a simulated cluster.

use std::time::Duration;

use qblock_client::ClientConfig;
use qblock_node::NodeConfig;
use qblock_protocol::{ClusterVersion, VersionRange};
use qblock_quorum::ClusterConfig;
use rand::rngs::SmallRng;

use super::PageFormat;
use super::host::format_address;

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// Determines every latency, torn write and random choice of the run.
    pub seed: u64,
    /// Capacity of each initial node. New blocks can take all but 12 of its slots.
    pub node_slot_counts: Vec<u32>,
    pub rack_count: usize,
    pub group_count: u32,
    /// The version at which the cluster starts.
    pub cluster_version: ClusterVersion,
    pub gateway_count: usize,
    /// Whether the gateways run the production worker for NBD guests. Otherwise each is a bare client.
    pub serves_nbd: bool,
    pub controller_count: usize,
    /// Whether each controller runs Raft on its own log. Otherwise they share one state.
    pub uses_raft: bool,
    /// Time after which the controllers count a node as down, or let a gateway be replaced.
    pub silence_timeout: Duration,
    /// Time for which a gateway retries a request.
    pub request_timeout: Duration,
    /// Caps the cost in flight on each connection, so that few requests form a queue.
    pub max_window_bytes: usize,
    /// Number of nodes from which writers forward positions. The default lets small clusters do that.
    pub min_forwarding_node_count: usize,
    /// Time between two checks of all copies, which dominate a run with much data.
    pub check_interval: Duration,
    pub client_config: ClientConfig,
    pub page_format: PageFormat,
    /// Adjusts a node's configuration at each start.
    pub configure_node: fn(&mut NodeConfig, &mut SmallRng),
}

impl Default for ClusterOptions {
    /// Returns four nodes with ample space and one group.
    fn default() -> Self {
        Self {
            seed: 0,
            node_slot_counts: vec![200; 4],
            rack_count: 4,
            group_count: 1,
            cluster_version: VersionRange::RELEASED.newest,
            gateway_count: 2,
            serves_nbd: false,
            controller_count: 3,
            uses_raft: false,
            silence_timeout: Duration::from_secs(3),
            request_timeout: Duration::from_secs(60),
            max_window_bytes: usize::MAX,
            min_forwarding_node_count: 4,
            check_interval: Duration::from_millis(100),
            client_config: ClientConfig::default(),
            page_format: PageFormat::Plain,
            configure_node: |_, _| {},
        }
    }
}

impl ClusterOptions {
    /// Uses the product's threshold, below which the members report their positions to each other.
    pub fn with_product_forwarding(self) -> Self {
        Self {
            min_forwarding_node_count: ClusterConfig::default().min_forwarding_node_count,
            ..self
        }
    }

    pub(super) fn list_controller_addresses(&self) -> Vec<String> {
        (0..self.controller_count)
            .map(|index| format_address(&format!("controller-{index}")))
            .collect()
    }
}
