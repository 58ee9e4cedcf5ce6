//! A simulated cluster, and the operator's view of it.

mod admin;
mod client;
mod confirmation;
mod controllers;
mod disk_faults;
mod gateway;
mod host;
mod nbd_gateway;
mod node;
mod options;
mod page_format;
mod position_files;
mod sites;

use std::cell::{Ref, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use qblock_controller::ServiceConfig;
use qblock_protocol::{BlockKey, ClusterState, GroupId, Revision, Role};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

pub use self::controllers::ControllerLog;
pub use self::gateway::RequestError;
use self::host::Host;
pub use self::node::RunningNode;
pub use self::options::ClusterOptions;
pub use self::page_format::PageFormat;
pub use self::position_files::MachineImage;
use crate::check::certificates::CertificateLog;
use crate::check::copies::CopyMonitor;
use crate::check::groups::GroupLog;
use crate::check::history::Recorder;
use crate::check::rows::check_rows;
use crate::check::slots::check_slots;
use crate::check::votes::VoteLog;
use crate::{Failure, SimulatedNetwork, wait_until};

const ADMIN_NAME: &str = "admin-0";
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);

/// The result of a run without a violation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// Hash of all messages in the order in which they were sent.
    pub digest: u64,
    /// Faults, results of requests, and the production code's own counters.
    pub counters: BTreeMap<String, u64>,
}

/// Processes named `controller-N`, `node-N` and `gateway-N`. Nodes and gateways are assigned to
/// racks in turn.
pub struct Cluster {
    options: ClusterOptions,
    rng: RefCell<SmallRng>,
    network: Rc<SimulatedNetwork>,
    controller_log: ControllerLog,
    hosts: RefCell<Vec<Rc<Host>>>,
    counters: RefCell<BTreeMap<String, u64>>,
    /// Each unfinished operator command holds a clone.
    command_token: Rc<()>,
    pub(crate) groups: Rc<RefCell<GroupLog>>,
    recorder: Rc<RefCell<Recorder>>,
    pub(crate) votes: RefCell<VoteLog>,
    pub(crate) copies: RefCell<CopyMonitor>,
}

impl Cluster {
    /// Starts a cluster, runs `scenario` once every node votes, and checks the recorded history.
    ///
    /// Panics if a check fails or any task panics. `RUST_LOG=trace` prints every message.
    pub fn run(options: ClusterOptions, scenario: impl AsyncFnOnce(Rc<Self>)) -> Report {
        Self::try_run(options, scenario).unwrap_or_else(|failure| panic!("{failure}"))
    }

    /// Like [`Self::run`], but returns the first failure.
    pub fn try_run(
        options: ClusterOptions,
        scenario: impl AsyncFnOnce(Rc<Self>),
    ) -> Result<Report, Failure> {
        let result = Self::try_run_sites(options, async |[cluster]| scenario(cluster).await);
        result.map(|[report]| report)
    }

    fn finish_run(self: &Rc<Self>, start_time: Instant) -> Report {
        self.copies.borrow_mut().check_cluster(self);
        self.list_process_names().iter().for_each(|name| self.kill_process(name));
        self.recorder.borrow_mut().limit_write_levels(&self.votes.borrow());
        self.recorder.borrow().check_history();
        self.add_run_counters(start_time.elapsed());
        Report { digest: self.network.get_digest(), counters: self.counters.take() }
    }

    fn new(options: ClusterOptions) -> Rc<Self> {
        let mut rng = SmallRng::seed_from_u64(options.seed);
        let service_config = ServiceConfig {
            node_timeout: options.silence_timeout,
            holder_timeout: options.silence_timeout,
            new_cluster_version: options.cluster_version,
            ..ServiceConfig::new(options.node_slot_counts.len(), options.group_count)
        };
        let cluster = Rc::new(Self {
            network: SimulatedNetwork::start(rng.random()),
            controller_log: ControllerLog::new(&options, service_config),
            rng: RefCell::new(rng),
            options,
            hosts: RefCell::default(),
            counters: RefCell::default(),
            command_token: Rc::new(()),
            groups: Rc::default(),
            recorder: Rc::default(),
            votes: RefCell::default(),
            copies: RefCell::default(),
        });
        cluster.add_observers();
        cluster
    }

    fn add_observers(self: &Rc<Self>) {
        let (groups, recorder, mut revision) =
            (self.groups.clone(), self.recorder.clone(), Revision::ZERO);
        let serves_nbd = self.options.serves_nbd;
        self.controller_log.add_state_observer(move |state| {
            let update = state.create_update(std::mem::replace(&mut revision, state.revision()));
            groups.borrow_mut().observe_update(&update);
            // NBD guests have their own history, in which snapshot names are reused.
            if !serves_nbd {
                recorder.borrow_mut().observe_update(&update);
            }
        });
        let (cluster, mut certificates) = (self.clone(), CertificateLog::default());
        self.network.add_observer(move |message| {
            let mut votes = cluster.votes.borrow_mut();
            let acceptances = votes.observe_message(message);
            certificates.observe_message(&cluster, message, &acceptances);
            for acceptance in acceptances {
                let node = cluster.get_node(&message.sender).expect("a voter is running");
                let request_time = votes.get_request_time(message);
                cluster.copies.borrow_mut().record_vote(&node, acceptance, request_time);
            }
        });
    }

    async fn start_processes(self: &Rc<Self>) {
        (0..self.options.controller_count).for_each(|_| drop(self.add_host(Role::Controller, 0)));
        self.options
            .node_slot_counts
            .iter()
            .for_each(|slot_count| drop(self.add_node(*slot_count)));
        (0..self.options.gateway_count).for_each(|_| drop(self.add_gateway()));
        self.add_host(Role::Admin, 0);
        wait_until(STARTUP_TIMEOUT, || self.check_membership()).await;
    }

    async fn check_periodically(&self) {
        loop {
            sleep(self.options.check_interval).await;
            self.copies.borrow_mut().check_cluster(self);
            check_rows(self);
            check_slots(self);
        }
    }

    pub fn network(&self) -> &SimulatedNetwork {
        &self.network
    }

    pub fn controller_log(&self) -> &ControllerLog {
        &self.controller_log
    }

    /// Returns the state that the controllers have committed. The borrow must end before an `await`.
    pub fn borrow_state(&self) -> Ref<'_, ClusterState> {
        self.controller_log.borrow_state()
    }

    pub fn compute_group_id(&self, key: BlockKey) -> GroupId {
        key.compute_group_id(self.options.group_count)
    }

    /// Returns the names of the group's members in the committed state.
    pub fn list_member_names(&self, group_id: GroupId) -> [String; 3] {
        let state = self.borrow_state();
        let members = state.get_group(group_id).expect("group_id is below group_count").members;
        members.map(|member| {
            state.get_node(member.node_id).expect("a member is registered").name.clone()
        })
    }

    pub(crate) fn generate_seed(&self) -> u64 {
        self.rng.borrow_mut().random()
    }

    pub(crate) fn increment_counter(&self, name: &str) {
        self.add_to_counter(name, 1);
    }

    pub(crate) fn add_to_counter(&self, name: &str, count: u64) {
        *self.counters.borrow_mut().entry(name.to_owned()).or_default() += count;
    }

    /// Adds each nonzero integer in `value` under its path.
    fn add_counter_tree(&self, prefix: &str, value: &serde_json::Value) {
        if let Some(count @ 1..) = value.as_u64() {
            self.add_to_counter(prefix, count);
        }
        for (name, child) in value.as_object().into_iter().flatten() {
            self.add_counter_tree(&format!("{prefix}.{name}"), child);
        }
    }

    fn add_run_counters(&self, duration: Duration) {
        let (change_count, activation_count) = self.groups.borrow().count_changes();
        self.add_to_counter("changes.begun", change_count as u64);
        self.add_to_counter("changes.activated", activation_count as u64);
        self.add_to_counter("virtual_milliseconds", duration.as_millis() as u64);
    }
}

/// Breaks the reference cycles between the cluster and its tasks, also after a failure.
struct StopOnDrop(Rc<Cluster>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.network.remove_callbacks();
        self.0.hosts.take().iter().for_each(|host| host.drop_process(Duration::ZERO));
    }
}
