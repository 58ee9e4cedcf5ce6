//! The controllers' log: the production Raft adapter, or a model of it with one shared state.

use std::cell::Ref;
use std::rc::Rc;
use std::time::Duration;

use qblock_controller::{
    MemoryLog, MemoryRaft, RebuildOptions, RecoveryError, ServiceConfig, rebuild_controllers,
};
use qblock_protocol::ClusterState;
use qblock_rpc::{Listener, Network};

use super::host::format_address;
use super::{Cluster, ClusterOptions};

pub enum ControllerLog {
    /// Changes its leader at once and only on request, which suits a scripted scenario.
    Model(MemoryLog),
    Raft(MemoryRaft),
}

macro_rules! delegate {
    ($log:expr, $method:ident($($argument:expr),*)) => {
        match $log {
            ControllerLog::Model(log) => log.$method($($argument),*),
            ControllerLog::Raft(log) => log.$method($($argument),*),
        }
    };
}

impl ControllerLog {
    pub(super) fn new(options: &ClusterOptions, config: ServiceConfig) -> Self {
        if !options.uses_raft {
            return Self::Model(MemoryLog::new(config, options.list_controller_addresses()));
        }
        let names = (0..options.controller_count).map(|index| format!("controller-{index}"));
        let controllers = names.zip(options.list_controller_addresses()).collect();
        let node_addresses = (0..options.node_slot_counts.len())
            .map(|index| format_address(&format!("node-{index}")))
            .collect();
        let config = ServiceConfig { node_addresses, ..config };
        Self::Raft(MemoryRaft::new(config, controllers, options.seed))
    }

    pub(super) fn serve(
        &self,
        network: Rc<dyn Network>,
        listener: Box<dyn Listener>,
    ) -> futures::future::LocalBoxFuture<'static, ()> {
        match self {
            Self::Model(log) => Box::pin(log.clone().serve(network, listener)),
            Self::Raft(log) => Box::pin(log.clone().serve(network, listener)),
        }
    }

    /// Sets the time that a commit takes before it is durable, and again before it is reported.
    pub fn set_commit_delay(&self, delay: Duration) {
        match self {
            Self::Model(log) => log.set_commit_delay(delay),
            Self::Raft(log) => log.set_write_latency(delay),
        }
    }

    /// See [`MemoryLog::set_restart_ignored`]. Raft controllers always notice their restart.
    pub fn set_restart_ignored(&self, is_restart_ignored: bool) {
        if let Self::Model(log) = self {
            log.set_restart_ignored(is_restart_ignored);
        }
    }

    /// Starts a new term in the model.
    pub fn rotate_leader(&self) {
        let Self::Model(log) = self else { panic!("with Raft, stop or cut off the leader") };
        log.rotate_leader();
    }

    pub fn get_leader_address(&self) -> Option<String> {
        delegate!(self, get_leader_address())
    }

    /// Calls `observer` after each command, before any process can learn of its effect.
    pub fn add_state_observer(&self, observer: impl FnMut(&ClusterState) + 'static) {
        delegate!(self, add_state_observer(observer));
    }

    pub(super) fn borrow_state(&self) -> Ref<'_, ClusterState> {
        delegate!(self, borrow_state())
    }
}

impl Cluster {
    pub fn get_leader_name(&self) -> Option<String> {
        let address = self.controller_log.get_leader_address()?;
        self.list_controller_names().into_iter().find(|name| format_address(name) == address)
    }

    /// Stops the controller `name` and empties its disk. It needs `ClusterOptions::uses_raft`.
    pub fn wipe_controller(&self, name: &str) {
        let ControllerLog::Raft(log) = &self.controller_log else { panic!("uses_raft is false") };
        self.kill_process(name);
        log.wipe_database(&format_address(name));
    }

    /// Slows the disk of the controller `name`. It needs `ClusterOptions::uses_raft`.
    pub fn set_controller_sync_latency(&self, name: &str, latency: Duration) {
        let ControllerLog::Raft(log) = &self.controller_log else { panic!("uses_raft is false") };
        log.set_sync_latency(&format_address(name), latency);
    }

    /// Replaces all controllers by empty ones, and runs `qblock controller rebuild`.
    pub async fn rebuild_controllers(self: &Rc<Self>) -> Result<(), RecoveryError> {
        let names = self.list_controller_names();
        names.iter().for_each(|name| self.wipe_controller(name));
        names.iter().for_each(|name| self.start_process(name));
        let (view, network) = self.create_admin_view();
        let result = rebuild_controllers(&view, &network, RebuildOptions::default()).await;
        tracing::info!(?result, "the rebuild of the controllers ends");
        result.map(drop)
    }
}
