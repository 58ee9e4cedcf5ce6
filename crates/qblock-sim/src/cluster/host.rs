//! Starting, pausing and stopping processes. A fault has no effect on a stopped process.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use qblock_disk::MemoryDisk;
use qblock_protocol::message::control::{ProcessReport, ReportProcess};
use qblock_protocol::timeouts::CALL_TIMEOUT;
use qblock_protocol::{Role, VersionRange, VolumeId};
use qblock_quorum::{Cluster as ClusterView, ClusterConfig};
use qblock_rpc::Network;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::disk_faults::DiskDamage;
use super::gateway::Gateway;
use super::nbd_gateway::{EventSender, Inheritance};
use super::position_files::MemoryFile;
use super::{Cluster, RunningNode};
use crate::network::{DEAD_PEER_TIMEOUT, Endpoint, MIN_OUTAGE_DURATION, draw_duration};
use crate::process::Process;

/// A machine that runs one process. Its disk outlives the process.
pub(super) struct Host {
    pub(super) name: Rc<str>,
    pub(super) role: Role,
    pub(super) rack: String,
    pub(super) address: RefCell<String>,
    pub(super) slot_count: u32,
    pub(super) disk: MemoryDisk,
    pub(super) damage: Cell<DiskDamage>,
    pub(super) runtime_file: Rc<MemoryFile>,
    pub(super) witness_file: Rc<MemoryFile>,
    /// Set from a reboot until a process of the node is confirmed.
    pub(super) needs_confirmation: Cell<bool>,
    /// Whether an injected disk fault may end the running process.
    pub(super) may_exit: Cell<bool>,
    pub(super) has_exited: Cell<bool>,
    was_stopped: Cell<bool>,
    was_paused: Cell<bool>,
    pub(super) needs_restart: Cell<bool>,
    /// The time by which every peer has noticed the earlier stops of the process.
    close_time: Cell<Instant>,
    /// The latest time at which the process became able to answer, after a start or a long pause.
    pub(super) stall_end_time: Cell<Instant>,
    pause_time: Cell<Option<Instant>>,
    process: RefCell<Option<(Process, Endpoint)>>,
    /// The process's own tasks hold the strong references, so that a crash drops everything.
    pub(super) node: RefCell<Weak<RunningNode>>,
    pub(super) gateway: RefCell<Weak<Gateway>>,
    pub(super) nbd_events: RefCell<Option<EventSender>>,
    pub(super) nbd_inheritance: RefCell<Option<Inheritance>>,
}

impl Host {
    pub(super) fn is_running(&self) -> bool {
        self.process.borrow().is_some()
    }

    /// Returns `None` if the process is stopped.
    pub(super) fn spawn<T: 'static>(
        &self,
        future: impl Future<Output = T> + 'static,
    ) -> Option<JoinHandle<T>> {
        Some(self.process.borrow().as_ref()?.0.spawn(future))
    }

    /// Cuts the process off first, so that its destructors have no effect.
    pub(super) fn drop_process(&self, close_delay: Duration) {
        if let Some((process, endpoint)) = self.process.take() {
            endpoint.disconnect(close_delay);
            self.close_time.update(|time| time.max(Instant::now() + close_delay));
            self.disk.close_files();
            self.may_exit.set(false);
            self.was_stopped.set(true);
            drop(process);
        }
    }

    pub(super) fn erase_memory(&self) {
        self.runtime_file.record.take();
        self.needs_confirmation.set(true);
    }

    /// Returns whether the running process has been starting or paused at some time since `time`.
    pub(super) fn is_stalled_since(&self, time: Instant) -> bool {
        self.pause_time.get().is_some() || self.stall_end_time.get() >= time
    }

    fn set_paused(&self, is_paused: bool) {
        let pause_time = self.pause_time.take().unwrap_or_else(Instant::now);
        self.was_paused.update(|was_paused| was_paused || is_paused);
        self.pause_time.set(is_paused.then_some(pause_time));
        if pause_time.elapsed() >= MIN_OUTAGE_DURATION {
            self.stall_end_time.set(Instant::now());
        }
        self.process.borrow().iter().for_each(|(process, _)| process.set_paused(is_paused));
    }
}

pub(super) fn format_address(name: &str) -> String {
    format!("{name}:1")
}

impl Cluster {
    pub(super) fn get_host(&self, name: &str) -> Rc<Host> {
        let host = self.hosts.borrow().iter().find(|host| *host.name == *name).cloned();
        host.unwrap_or_else(|| panic!("no process has name={name:?}"))
    }

    fn list_names(&self, has_role: impl Fn(Role) -> bool) -> Vec<String> {
        self.hosts
            .borrow()
            .iter()
            .filter(|host| has_role(host.role))
            .map(|host| host.name.to_string())
            .collect()
    }

    /// Returns the names of all controllers, nodes and gateways, running or not.
    pub fn list_process_names(&self) -> Vec<String> {
        self.list_names(|role| role != Role::Admin)
    }

    pub fn list_node_names(&self) -> Vec<String> {
        self.list_names(|role| role == Role::Node)
    }

    pub fn list_controller_names(&self) -> Vec<String> {
        self.list_names(|role| role == Role::Controller)
    }

    /// Starts a new node with an empty disk, and returns its name.
    pub fn add_node(self: &Rc<Self>, slot_count: u32) -> String {
        self.add_host(Role::Node, slot_count)
    }

    /// Starts a new gateway, and returns its name.
    pub fn add_gateway(self: &Rc<Self>) -> String {
        self.add_host(Role::Gateway, 0)
    }

    pub(super) fn add_host(self: &Rc<Self>, role: Role, slot_count: u32) -> String {
        let index = self.list_names(|other| other == role).len();
        let name = format!("{role:?}-{index}").to_lowercase();
        self.hosts.borrow_mut().push(Rc::new(Host {
            name: name.as_str().into(),
            role,
            rack: format!("rack-{}", index % self.options.rack_count),
            address: RefCell::new(format_address(&name)),
            slot_count,
            disk: MemoryDisk::new(self.generate_seed()),
            damage: Cell::default(),
            may_exit: Cell::new(false),
            has_exited: Cell::new(false),
            was_stopped: Cell::new(false),
            was_paused: Cell::new(false),
            needs_restart: Cell::new(false),
            close_time: Cell::new(Instant::now()),
            runtime_file: Rc::default(),
            witness_file: Rc::default(),
            needs_confirmation: Cell::new(true),
            stall_end_time: Cell::new(Instant::now()),
            pause_time: Cell::new(None),
            process: RefCell::default(),
            node: RefCell::default(),
            gateway: RefCell::default(),
            nbd_events: RefCell::default(),
            nbd_inheritance: RefCell::default(),
        }));
        self.reset_disk_latency(&name);
        self.start_process(&name);
        name
    }

    /// Starts the process with whatever its disk holds, unless it is running.
    pub fn start_process(self: &Rc<Self>, name: &str) {
        let (cluster, host) = (self.clone(), self.get_host(name));
        if host.is_running() {
            return;
        }
        tracing::info!("starting {name}");
        host.stall_end_time.set(Instant::now());
        host.pause_time.set(None);
        let endpoint = Endpoint::new(&self.network, host.role, name);
        let network: Rc<dyn Network> = Rc::new(endpoint.clone());
        let listen =
            || network.listen(&host.address.borrow()).expect("a simulated address is free");
        let process = Process::start(host.name.clone(), {
            let (cluster, host) = (cluster.clone(), host.clone());
            move || cluster.check_node_step(&host)
        });
        match host.role {
            Role::Controller => process.spawn(self.controller_log.serve(network.clone(), listen())),
            Role::Node => process.spawn(cluster.run_node(host.clone(), listen(), network)),
            Role::Gateway if self.options.serves_nbd => {
                process.spawn(self.run_nbd_gateway(&host, network))
            }
            Role::Gateway | Role::Admin | Role::Monitor | Role::Token | Role::Operator => {
                process.spawn(cluster.run_gateway(host.clone(), network))
            }
        };
        host.process.replace(Some((process, endpoint)));
    }

    /// Makes the running process report the cluster versions of its build, as `qblock` does periodically.
    pub fn start_process_report(&self, name: &str) {
        let host = self.get_host(name);
        let Some((process, endpoint)) = &*host.process.borrow() else { return };
        let config = self.create_cluster_config(&host);
        let view = ClusterView::new(Rc::new(endpoint.clone()), config, self.generate_seed());
        process.spawn(async move {
            let cluster_versions = VersionRange::get_supported();
            let report = Some(ProcessReport { cluster_versions, ..ProcessReport::default() });
            view.call_controller(&ReportProcess { report }).await.ok()
        });
    }

    /// Restarts the node on another address.
    pub fn change_node_address(self: &Rc<Self>, name: &str) {
        self.kill_process(name);
        self.get_host(name).address.borrow_mut().push('0');
        self.start_process(name);
    }

    /// Ends the process like `SIGKILL`: its connections close at once, and its disk keeps its cache.
    pub fn kill_process(&self, name: &str) {
        self.stop_process(name, Duration::ZERO);
    }

    /// Ends the process and loses unsynced writes and the machine's memory. Its peers notice after a random delay.
    pub fn cut_power(&self, name: &str) {
        self.get_disk(name).crash();
        let close_delay = draw_duration(&mut self.rng.borrow_mut(), DEAD_PEER_TIMEOUT);
        self.stop_process(name, close_delay);
        self.get_host(name).erase_memory();
    }

    fn stop_process(&self, name: &str, close_delay: Duration) {
        let host = self.get_host(name);
        tracing::info!(?close_delay, "stopping {name}");
        if host.disk.is_powered_off() {
            host.erase_memory();
        }
        if let Some(node) = self.get_node(name) {
            self.record_node_stop(&host, &node);
        }
        if let Some(gateway) = host.gateway.take().upgrade() {
            self.add_counter_tree("client", &gateway.get_counters());
        }
        host.drop_process(close_delay);
    }

    /// Stops scheduling the process like `SIGSTOP`.
    pub fn pause_process(&self, name: &str) {
        tracing::info!("pausing {name}");
        self.get_host(name).set_paused(true);
    }

    pub fn resume_process(&self, name: &str) {
        tracing::info!("resuming {name}");
        self.get_host(name).set_paused(false);
    }

    /// Leaves the process running, without a pause, a slow disk or an armed disk fault.
    pub fn restore_process(self: &Rc<Self>, name: &str) {
        let host = self.get_host(name);
        if host.may_exit.get() {
            self.kill_process(name);
        }
        self.reset_disk_latency(name);
        host.set_paused(false);
        self.start_process(name);
    }

    pub(crate) fn was_stopped(&self, name: &str) -> bool {
        self.get_host(name).was_stopped.get()
    }

    /// Returns whether `gateway` knows the volume, and the latest attachment or fence in the catalog.
    pub(crate) fn is_attach_epoch_known(&self, gateway: &str, volume_id: VolumeId) -> bool {
        let committed_epoch = self.borrow_state().get_volume(volume_id).map(|it| it.attach_epoch);
        self.get_host(gateway).gateway.borrow().upgrade().is_some_and(|gateway| {
            gateway.view.state().get_volume(volume_id).map(|it| it.attach_epoch) >= committed_epoch
        })
    }

    /// Returns whether no fault can have failed a call from `gateway` to the process `name` since `time`.
    /// A call or connection attempt that a fault has affected takes up to `CALL_TIMEOUT` to fail.
    pub(crate) fn is_reachable_since(&self, name: &str, gateway: &str, time: Instant) -> bool {
        let (host, time) = (self.get_host(name), time - CALL_TIMEOUT);
        let had_fault = host.was_stopped.get() || host.was_paused.get();
        host.is_running()
            && (host.role != Role::Node || self.get_node(name).is_some())
            && !(had_fault && (host.is_stalled_since(time) || host.close_time.get() >= time))
            && !self.network.has_fault_since([&host.name, &gateway.into()], time)
    }

    pub(super) fn create_cluster_config(&self, host: &Host) -> ClusterConfig {
        ClusterConfig {
            controller_addresses: self.options.list_controller_addresses(),
            node_addresses: self
                .list_node_names()
                .iter()
                .map(|name| format_address(name))
                .collect(),
            rack: Some(host.rack.clone()),
            max_window_bytes: self.options.max_window_bytes,
            min_forwarding_node_count: self.options.min_forwarding_node_count,
            ..ClusterConfig::default()
        }
    }
}
