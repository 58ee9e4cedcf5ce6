//! The production controller on databases in memory, for the simulator.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use openraft::type_config::alias::LogIdOf;
use qblock_protocol::ClusterState;
use qblock_rpc::{Listener, Network};
use tokio::time::sleep;

use super::database::{Contents, DatabaseError, Mutation};
use super::environment::Environment;
use super::log::RaftLog;
use super::runtime::set_thread_seed;
use super::runtime_position::RuntimePosition;
use super::state_store::StateStore;
use super::storage::{Backend, Storage};
use super::{ControllerConfig, TypeConfig, run_in_environment};
use crate::ServiceConfig;
use crate::log::ReplicatedLog;

/// The disks of a group of controllers, which outlive their processes. Clones share them.
///
/// Each controller has its own log and state, and learns of the others only through the network.
#[derive(Clone)]
pub struct MemoryRaft(Rc<Shared>);

struct Shared {
    config: ServiceConfig,
    controllers: Vec<Controller>,
    write_latency: Cell<Duration>,
    /// The entry that the controllers have applied at each index.
    applied_log_ids: RefCell<BTreeMap<u64, LogIdOf<TypeConfig>>>,
    latest_state: RefCell<ClusterState>,
    observers: RefCell<Vec<StateObserver>>,
}

type StateObserver = Box<dyn FnMut(&ClusterState)>;

struct Controller {
    name: String,
    address: String,
    /// The durable metadata and contents.
    database: RefCell<(Option<Bytes>, Contents)>,
    /// Adds to [`Shared::write_latency`].
    sync_latency: Cell<Duration>,
    log: RefCell<Weak<RaftLog>>,
}

impl MemoryRaft {
    /// Creates the empty disks of `controllers`, which are names and addresses. `seed` fixes the
    /// random choices of all controllers on this thread.
    pub fn new(config: ServiceConfig, controllers: Vec<(String, String)>, seed: u64) -> Self {
        set_thread_seed(seed);
        let controllers = controllers.into_iter().map(|(name, address)| Controller {
            name,
            address,
            database: RefCell::default(),
            sync_latency: Cell::default(),
            log: RefCell::default(),
        });
        Self(Rc::new(Shared {
            config,
            controllers: controllers.collect(),
            write_latency: Cell::default(),
            applied_log_ids: RefCell::default(),
            latest_state: RefCell::default(),
            observers: RefCell::default(),
        }))
    }

    /// Runs the controller at the listener's address, until its `LocalSet` is dropped.
    pub async fn serve(self, network: Rc<dyn Network>, listener: Box<dyn Listener>) {
        let Shared { config, controllers, .. } = &*self.0;
        let index = self.get_index(listener.local_address());
        let config = ControllerConfig {
            name: controllers[index].name.clone(),
            advertised_address: controllers[index].address.clone(),
            data_directory: PathBuf::new(),
            runtime_path: None,
            initial_controllers: (controllers.iter())
                .map(|controller| (controller.name.clone(), controller.address.clone()))
                .collect(),
            expected_node_count: config.expected_node_count,
            group_count: config.group_count,
            node_addresses: config.node_addresses.clone(),
        };
        let environment = MemoryEnvironment { shared: self.0.clone(), index };
        let result =
            run_in_environment(network, listener, &config, &environment, &|router| router).await;
        panic!("controller {:?} has stopped: result={result:?}", config.name);
    }

    fn get_index(&self, address: &str) -> usize {
        let index = self.0.controllers.iter().position(|controller| controller.address == address);
        index.unwrap_or_else(|| panic!("address={address} is not a controller's"))
    }

    /// Sets the time that a transaction takes before it is durable, and again before it returns.
    pub fn set_write_latency(&self, latency: Duration) {
        self.0.write_latency.set(latency);
    }

    /// Sets the time of each of a transaction's two syncs, for the controller at `address`.
    pub fn set_sync_latency(&self, address: &str, latency: Duration) {
        self.0.controllers[self.get_index(address)].sync_latency.set(latency);
    }

    /// Returns the highest term of any running controller.
    pub fn get_highest_term(&self) -> u64 {
        let logs = self.0.controllers.iter().filter_map(|it| it.log.borrow().upgrade());
        logs.map(|log| log.read_metrics(|metrics| metrics.current_term)).max().unwrap_or(0)
    }

    /// Returns the number of controllers on which the leader lets `maintenance check` rely.
    pub fn count_reachable_controllers(&self) -> usize {
        let members = self.find_leader().map(|(_, log)| log.list_members()).unwrap_or_default();
        members.iter().filter(|member| member.is_reachable == Some(true)).count()
    }

    /// Empties the disk of the stopped controller at `address`.
    pub fn wipe_database(&self, address: &str) {
        let controllers = &self.0.controllers;
        controllers[self.get_index(address)].database.take();
        if controllers.iter().all(|controller| controller.database.borrow().0.is_none()) {
            self.0.applied_log_ids.take();
        }
    }

    /// Returns the running controller that believes that it leads the highest term.
    fn find_leader(&self) -> Option<(&Controller, Rc<RaftLog>)> {
        let running = (self.0.controllers.iter())
            .filter_map(|controller| Some((controller, controller.log.borrow().upgrade()?)));
        let leaders = running.filter(|(_, log)| log.get_leader_term().is_ok());
        leaders.max_by_key(|(_, log)| log.get_leader_term().ok())
    }

    pub fn get_leader_address(&self) -> Option<String> {
        self.find_leader().map(|(controller, _)| controller.address.clone())
    }

    /// Calls `observer` at the first application of each entry, before any process can learn of
    /// its effect.
    pub fn add_state_observer(&self, observer: impl FnMut(&ClusterState) + 'static) {
        self.0.observers.borrow_mut().push(Box::new(observer));
    }

    /// Returns the latest committed state. It outlasts the loss of all controllers.
    pub fn borrow_state(&self) -> Ref<'_, ClusterState> {
        self.0.latest_state.borrow()
    }
}

impl Shared {
    fn observe_entry(&self, log_id: LogIdOf<TypeConfig>, state: &ClusterState) {
        if let Some(first_log_id) = self.applied_log_ids.borrow_mut().insert(log_id.index, log_id) {
            return assert_eq!(log_id, first_log_id, "two entries were applied at one index");
        }
        // Empty controllers that await a rebuild have no map.
        if state.group_count() >= self.latest_state.borrow().group_count() {
            self.latest_state.replace(state.clone());
            self.observers.borrow_mut().iter_mut().for_each(|observer| observer(state));
        }
    }
}

#[derive(Clone)]
struct MemoryEnvironment {
    shared: Rc<Shared>,
    index: usize,
}

impl MemoryEnvironment {
    fn controller(&self) -> &Controller {
        &self.shared.controllers[self.index]
    }
}

impl Environment for MemoryEnvironment {
    fn open_state_store(&self) -> Result<StateStore, DatabaseError> {
        let (metadata, contents) = &mut *self.controller().database.borrow_mut();
        let boot_metadata = Storage::start_boot(metadata.as_deref(), contents)?;
        *metadata = Some(crate::encoding::encode_value(&boot_metadata).into());
        let contents =
            Contents { entries: contents.entries.clone(), snapshot: contents.snapshot.clone() };
        let storage = Storage::new(
            Box::new(self.clone()),
            RuntimePosition::default(),
            boot_metadata,
            contents,
        );
        let shared = self.shared.clone();
        let observer = move |log_id, state: &ClusterState| shared.observe_entry(log_id, state);
        Ok(StateStore::new(storage)?.with_observer(Rc::new(observer)))
    }

    fn has_read_error(&self) -> bool {
        false
    }

    fn discard_database(&self) -> io::Result<()> {
        self.controller().database.take();
        Ok(())
    }

    fn create_service_config(&self, log: &Rc<RaftLog>) -> io::Result<ServiceConfig> {
        self.controller().log.replace(Rc::downgrade(log));
        Ok(self.shared.config.clone())
    }
}

impl Backend for MemoryEnvironment {
    fn write_batch(
        &self,
        metadata: Vec<u8>,
        mutations: Vec<Mutation>,
    ) -> LocalBoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            let latency = self.shared.write_latency.get() + self.controller().sync_latency.get();
            sleep(latency).await;
            self.controller().database.replace_with(|(_, contents)| {
                mutations.iter().for_each(|mutation| contents.apply_mutation(mutation));
                (Some(metadata.into()), std::mem::take(contents))
            });
            sleep(latency).await;
            Ok(())
        })
    }
}
