//! Parameters of a node.

use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::PAGES_PER_BLOCK;
use qblock_protocol::message::control::NodeDescription;
use qblock_protocol::timeouts::{CREDIT_TIMEOUT, PENDING_TIMEOUT, STAGE_TIMEOUT};
use qblock_quorum::ClusterConfig;
use qblock_store::StoreConfig;

use crate::{ClusterRestore, MembershipConfig, RuntimeFile, WitnessFile};

/// Parameters of [`Node::open`](crate::Node::open).
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// The advertised address, failure domains and configured quota.
    pub description: NodeDescription,
    /// The name in the node's certificate. If set, the store of another node is refused.
    pub name: Option<String>,
    /// Without it, every start counts as a reboot (R9).
    pub runtime_file: Option<Rc<dyn RuntimeFile>>,
    pub witness_file: Option<Rc<dyn WitnessFile>>,
    /// Set until a start has completed after a restore of the whole cluster (R23).
    pub cluster_restore: Option<ClusterRestore>,
    pub store: StoreConfig,
    /// Equal for the nodes whose files share a filesystem, if that is known.
    pub filesystem_id: Option<u64>,
    pub cluster: ClusterConfig,
    pub membership: MembershipConfig,
    /// Period of digest comparison, scrub and the other checks that no event triggers.
    pub maintenance_interval: Duration,
    /// Delay before background work that needs another process is repeated.
    pub retry_delay: Duration,
    /// Idle time after which the node writes to its disk, to notice a hung one.
    pub disk_probe_interval: Option<Duration>,
    /// Time without a completed operation after which a disk with pending ones counts as hung.
    pub disk_timeout: Duration,
    /// Age at which the node resolves a pending record itself.
    pub pending_timeout: Duration,
    /// Age at which staged blocks may be dropped.
    pub stage_timeout: Duration,
    /// Age at which unspent credits are revoked if the client ignores their recall.
    pub credit_timeout: Duration,
    /// Fraction of the limit on absence floors above which the node merges them by volume.
    pub floor_merge_fraction: f64,
    /// A patch with more pages is merged with its base and written to a new slot. That saves log
    /// bytes but adds a read on every member, so it is off; lower it only where write endurance
    /// matters more than latency. See `journal/patches-or-whole-blocks.md`.
    pub max_logged_patch_pages: usize,
    /// Background transfers slow down while over 1% of foreground requests take longer than this.
    pub foreground_latency_target: Duration,
    /// Rate that background transfers keep whatever the foreground latency.
    pub min_transfer_bytes_per_second: u64,
    pub max_transfer_bytes_per_second: u64,
}

impl NodeConfig {
    /// Returns the production defaults for all other fields.
    pub fn new(description: NodeDescription, store: StoreConfig, cluster: ClusterConfig) -> Self {
        Self {
            description,
            name: None,
            runtime_file: None,
            witness_file: None,
            cluster_restore: None,
            store,
            filesystem_id: None,
            cluster,
            membership: MembershipConfig::default(),
            maintenance_interval: Duration::from_secs(5),
            retry_delay: Duration::from_secs(1),
            disk_probe_interval: None,
            disk_timeout: Duration::from_secs(4),
            pending_timeout: PENDING_TIMEOUT,
            stage_timeout: STAGE_TIMEOUT,
            credit_timeout: CREDIT_TIMEOUT,
            floor_merge_fraction: 0.5,
            max_logged_patch_pages: PAGES_PER_BLOCK,
            foreground_latency_target: Duration::from_millis(3),
            min_transfer_bytes_per_second: 16 << 20,
            max_transfer_bytes_per_second: 1 << 30,
        }
    }
}
