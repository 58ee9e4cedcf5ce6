//! One thread's view of the cluster: its configuration and cached state.

use std::cell::{Cell, Ref, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::time::Duration;

use qblock_protocol::timeouts::{CALL_TIMEOUT, QUORUM_TIMEOUT};
use qblock_protocol::{
    AttachEpoch, ClusterState, GroupId, HistoryId, NodeId, StateUpdate, VolumeId,
};
use qblock_rpc::{Connection, Network};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Notify;
use tokio::sync::futures::Notified;

use crate::Backoff;
use crate::commit::CommitQueue;
use crate::controller_pool::ControllerPool;
use crate::host_latency::HostLatencies;
use crate::leader_positions::LeaderPositions;
use crate::node_pool::NodePool;
use crate::outage::Outages;
use crate::position_queue::PositionQueues;
use crate::proofs::Proofs;
use crate::relay::Relay;
use crate::slow_history::SlowHistory;

#[derive(Clone, Debug)]
pub struct ClusterConfig {
    pub controller_addresses: Vec<String>,
    /// Nodes from which the first state is fetched if no controller replies.
    pub node_addresses: Vec<String>,
    /// Rack of this process. Reads prefer its members.
    pub rack: Option<String>,
    /// Time after which a call without progress fails.
    pub call_timeout: Duration,
    /// Caps the cost in flight on each connection. Only tests lower it, to make short queues long.
    pub max_window_bytes: usize,
    /// Time for which a read is retried while it has no quorum.
    pub quorum_timeout: Duration,
    /// Time for which a call to the controllers is retried while they have no leader.
    pub controller_timeout: Duration,
    /// Lower bound of the delay after which a read also asks the third member.
    pub min_hedge_delay: Duration,
    /// Shortest time for which a commit mark waits for a request to its node.
    pub commit_delay: Duration,
    /// Size of a cluster from which writers forward the members' positions (R9). In a smaller one, a
    /// node has so few partners that its own reports cost less; see `journal/position-reports.md`.
    pub min_forwarding_node_count: usize,
    /// Whether this process carries signed packets and entries to nodes. Nodes do not.
    pub is_relay: bool,
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self {
            controller_addresses: Vec::new(),
            node_addresses: Vec::new(),
            rack: None,
            call_timeout: CALL_TIMEOUT,
            max_window_bytes: usize::MAX,
            quorum_timeout: QUORUM_TIMEOUT,
            controller_timeout: Duration::from_secs(15),
            min_hedge_delay: Duration::from_millis(3),
            commit_delay: Duration::from_millis(20),
            min_forwarding_node_count: 16,
            is_relay: true,
        }
    }
}

type StateObserver = Box<dyn Fn(&StateUpdate)>;

/// Cached cluster state, and connections to nodes and controllers that open on first use.
pub struct Cluster {
    pub(crate) network: Rc<dyn Network>,
    pub(crate) config: ClusterConfig,
    pub(crate) nodes: RefCell<NodePool>,
    pub(crate) controllers: RefCell<ControllerPool>,
    pub(crate) commits: RefCell<CommitQueue>,
    pub(crate) position_queues: RefCell<PositionQueues>,
    pub(crate) host_latencies: RefCell<HostLatencies>,
    pub(crate) leader_positions: RefCell<LeaderPositions>,
    /// Moving average of the time until a majority has answered a read.
    pub(crate) read_latency: Cell<Duration>,
    /// The running requests for a group's entry.
    pub(crate) group_refreshes: RefCell<BTreeSet<(GroupId, NodeId)>>,
    pub(crate) outages: Outages,
    /// The connections of the running requests for the state, oldest first.
    pub(crate) state_connections: RefCell<Vec<Weak<Connection>>>,
    pub(crate) slow_histories: RefCell<BTreeMap<NodeId, SlowHistory>>,
    pub(crate) proofs: RefCell<Proofs>,
    pub(crate) relay: RefCell<Relay>,
    /// The attach epoch of each volume whose holder may have died without being fenced.
    pub(crate) unchecked_holders: RefCell<BTreeMap<VolumeId, AttachEpoch>>,
    state: RefCell<ClusterState>,
    state_observers: RefCell<Vec<StateObserver>>,
    state_changed: Notify,
    random: RefCell<SmallRng>,
}

impl Cluster {
    /// `seed` must differ between instances, because proposer identifiers derive from it.
    pub fn new(network: Rc<dyn Network>, config: ClusterConfig, seed: u64) -> Rc<Self> {
        Rc::new(Self {
            network,
            nodes: RefCell::default(),
            controllers: RefCell::new(ControllerPool::new(&config.controller_addresses)),
            commits: RefCell::default(),
            position_queues: RefCell::default(),
            host_latencies: RefCell::default(),
            leader_positions: RefCell::default(),
            read_latency: Cell::default(),
            group_refreshes: RefCell::default(),
            outages: Outages::default(),
            state_connections: RefCell::default(),
            slow_histories: RefCell::default(),
            proofs: RefCell::default(),
            relay: RefCell::default(),
            unchecked_holders: RefCell::default(),
            config,
            state: RefCell::default(),
            state_observers: RefCell::default(),
            state_changed: Notify::new(),
            random: RefCell::new(SmallRng::seed_from_u64(seed)),
        })
    }

    pub fn config(&self) -> &ClusterConfig {
        &self.config
    }

    /// The borrow must end before the next `await` or merge.
    pub fn state(&self) -> Ref<'_, ClusterState> {
        self.state.borrow()
    }

    /// Merges `update` into the cached state and returns whether that changed it.
    ///
    /// A client that knows no volume follows `update` into another history. A node never does.
    pub fn merge_state(&self, update: StateUpdate) -> bool {
        if self.config.is_relay && !self.state().has_volumes() {
            self.discard_other_history(update.history_id);
        }
        let get_identity = || (self.state().history_id(), self.state().cluster_version());
        let previous_identity = get_identity();
        let applied = self.state.borrow_mut().merge_update(update, !self.config.is_relay);
        if applied.is_empty() && get_identity() == previous_identity {
            return false;
        }
        self.network.raise_cluster_version(applied.cluster_version);
        self.state_observers.borrow().iter().for_each(|observe| observe(&applied));
        self.state_changed.notify_waiters();
        true
    }

    /// Fills an empty cache without a merge, and so without calling the observers.
    pub(crate) fn install_state(&self, state: ClusterState) {
        self.network.raise_cluster_version(state.cluster_version());
        self.state.replace(state);
    }

    /// Empties the state and forgets all nodes, unless they belong to `history_id`.
    pub fn discard_other_history(&self, history_id: Option<HistoryId>) {
        if self.state().is_other_history(history_id) {
            self.discard_state();
        }
    }

    /// Empties the state and forgets all nodes, so that the next update decides the history.
    pub fn discard_state(&self) {
        self.state.take();
        self.proofs.take();
        self.forget_nodes();
    }

    /// Calls `observer` with the applied entries of each merge, before any other task sees them.
    /// It must not hold a strong reference to this cluster.
    pub fn add_state_observer(&self, observer: impl Fn(&StateUpdate) + 'static) {
        self.state_observers.borrow_mut().push(Box::new(observer));
    }

    /// Completes at the first state change after this call, even if it is polled later.
    pub fn wait_for_state_change(&self) -> Notified<'_> {
        self.state_changed.notified()
    }

    pub fn generate_random(&self) -> u64 {
        self.random.borrow_mut().random()
    }

    pub fn create_backoff(&self, timeout: Duration) -> Backoff {
        Backoff::new(timeout, self.generate_random())
    }
}
