//! The production log: openraft over the cluster's RPC, stored in redb.
//!
//! A controller's Raft identifier is created with its database. A controller whose disk is empty,
//! damaged or rolled back therefore returns as a new learner, and its old identity never votes.

mod applied_state;
mod compaction;
mod database;
mod database_file;
mod duplicate;
mod election_hold;
mod entry;
mod environment;
mod history;
mod leadership;
mod log;
mod log_store;
mod membership;
mod memory;
mod network;
mod outage;
mod peers;
mod proposer;
mod runtime;
mod runtime_position;
#[cfg(test)]
mod schemas;
mod state_store;
mod storage;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::io;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use openraft::errors::Fatal;
use openraft::{Config, SnapshotPolicy};
use qblock_protocol::HistoryId;
use qblock_rpc::{Link, Listener, Network, Router, ServerConnection};
use serde::{Deserialize, Serialize};
use tokio::select;

use self::compaction::run_compaction;
use self::database::DatabaseError;
pub use self::database::{discard_database, has_earlier_format};
use self::entry::LogRecord;
use self::environment::Environment;
use self::leadership::LeadershipMonitor;
use self::log::RaftLog;
use self::log_store::LogStore;
use self::membership::{JoinRefusal, Membership};
pub use self::memory::MemoryRaft;
use self::network::{NetworkFactory, add_raft_routes};
use self::outage::{is_state_kept_by_others, refuse_connections_during, wait_before_reopening};
use self::peers::Peers;
use self::runtime::{Runtime, generate_random};
use self::state_store::StateStore;
use crate::service::Service;
use crate::{MAX_GROUP_COUNT, ServiceConfig};

openraft::declare_raft_types!(
    TypeConfig: D = LogRecord, R = bool, Node = ControllerAddress, AsyncRuntime = Runtime
);

type Raft = openraft::Raft<TypeConfig, StateStore>;
type RaftId = u64;

const MIN_ELECTION_TIMEOUT: Duration = Duration::from_millis(600);
/// Also the lease: the time after a heartbeat in which a follower votes for no other controller.
const MAX_ELECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// Consecutive failures to read the database after which it counts as lost.
const MAX_READ_FAILURE_COUNT: u32 = 6;
/// The database is small, so it is verified more often than a node's blocks.
const MAX_VERIFICATION_INTERVAL: Duration = Duration::from_hours(1);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ControllerAddress {
    name: String,
    address: String,
}

#[derive(Clone, Debug)]
pub struct ControllerConfig {
    /// The name in the controller's certificate.
    pub name: String,
    pub advertised_address: String,
    pub data_directory: PathBuf,
    /// A file on tmpfs, through which a restart without a reboot needs no confirmation by the nodes.
    pub runtime_path: Option<PathBuf>,
    /// Names and addresses. If all these controllers are empty, they form a new group; otherwise
    /// an empty controller joins their group, whether or not it is listed.
    pub initial_controllers: Vec<(String, String)>,
    pub expected_node_count: usize,
    pub group_count: u32,
    /// Nodes that are asked for an earlier map before the groups are placed.
    pub node_addresses: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum ControllerError {
    #[error("group_count={0} is not between 1 and {MAX_GROUP_COUNT}")]
    InvalidGroupCount(u32),
    #[error("cannot use the controller's database in {data_directory:?}")]
    Storage { data_directory: PathBuf, source: io::Error },
    #[error(
        "controller {name:?} is already running at {address}; give a copied machine its own \
         credentials and an empty data directory"
    )]
    Duplicate { name: String, address: String },
    #[error("the controller's Raft instance has stopped")]
    Raft(#[source] Box<dyn std::error::Error + Send + Sync>),
}

/// Adds the routes that a controller serves for another crate.
type AddRoutes<'a> = &'a dyn Fn(Router<ServerConnection>) -> Router<ServerConnection>;

/// Runs a controller until its storage fails. Must be called inside a tokio `LocalSet`.
pub async fn run_controller(
    network: Rc<dyn Network>,
    listener: Box<dyn Listener>,
    config: ControllerConfig,
    add_routes: AddRoutes<'_>,
) -> Result<(), ControllerError> {
    run_in_environment(network, listener, &config, &config, add_routes).await
}

async fn run_in_environment(
    network: Rc<dyn Network>,
    listener: Box<dyn Listener>,
    config: &ControllerConfig,
    environment: &dyn Environment,
    add_routes: AddRoutes<'_>,
) -> Result<(), ControllerError> {
    if !(1..=MAX_GROUP_COUNT).contains(&config.group_count) {
        return Err(ControllerError::InvalidGroupCount(config.group_count));
    }
    let address = listener.local_address().to_owned();
    let mut listener = SharedListener { address, listener: Rc::new(RefCell::new(listener)) };
    let convert_error =
        |source| ControllerError::Storage { data_directory: config.data_directory.clone(), source };
    // A second discard without a successful open would overwrite the first one's file.
    let (mut read_failure_count, mut is_discarded) = (0, false);
    loop {
        let error = match environment.open_state_store() {
            Ok(state_store) => {
                is_discarded = false;
                let storage = state_store.storage().clone();
                let error = run_until_rollback(
                    &network,
                    listener.clone(),
                    config,
                    environment,
                    add_routes,
                    state_store,
                )
                .await?;
                refuse_connections_during(&mut listener, storage.close()).await;
                error
            }
            Err(error) => error,
        };
        let is_unreadable = matches!(error, DatabaseError::Unreadable(_))
            && !is_discarded
            && environment.has_read_error();
        read_failure_count = if is_unreadable { read_failure_count + 1 } else { 0 };
        let reason = match error {
            DatabaseError::Damaged(reason) => reason,
            DatabaseError::Unreadable(error)
                if read_failure_count >= MAX_READ_FAILURE_COUNT
                    && is_state_kept_by_others(&network, &mut listener, config).await =>
            {
                error.to_string()
            }
            DatabaseError::Unreadable(error) | DatabaseError::Unavailable(error) => {
                tracing::error!(%error, directory = ?config.data_directory, "cannot use the database; retrying");
                wait_before_reopening(&mut listener).await;
                continue;
            }
            DatabaseError::Io(source) => return Err(convert_error(source)),
        };
        tracing::warn!(reason, "discarding the database and rejoining as a new learner");
        environment.discard_database().map_err(convert_error)?;
        is_discarded = true;
    }
}

/// Also returns if a transaction fails. The result says why the database must be opened again.
async fn run_until_rollback(
    network: &Rc<dyn Network>,
    listener: SharedListener,
    config: &ControllerConfig,
    environment: &dyn Environment,
    add_routes: AddRoutes<'_>,
    state_store: StateStore,
) -> Result<DatabaseError, ControllerError> {
    let storage = state_store.storage().clone();
    let peers =
        Rc::new(Peers::new(network.clone(), storage.clone(), config.advertised_address.clone()));
    let raft = Raft::new(
        storage.raft_id(),
        Arc::new(create_raft_config()),
        NetworkFactory(peers.clone()),
        LogStore(storage.clone()),
        state_store.clone(),
    );
    let raft = raft.await.map_err(|error| ControllerError::Raft(error.into()))?;
    let log = Rc::new(RaftLog {
        raft: raft.clone(),
        state_store,
        peers: peers.clone(),
        proposer: Default::default(),
    });
    let membership = Membership::new(config.clone(), log.clone(), peers.clone());
    let leadership = LeadershipMonitor::new(log.clone());
    let router = membership.add_routes(add_raft_routes(
        add_routes(leadership.create_router()),
        &raft,
        &peers,
    ));
    let service_config = environment.create_service_config(&log).map_err(|source| {
        ControllerError::Storage { data_directory: config.data_directory.clone(), source }
    })?;
    let service_config =
        ServiceConfig { new_history_id: HistoryId::new(generate_random()), ..service_config };
    let service = Service::new(service_config, log.clone(), network.clone());
    let get_verification_interval = || {
        let scrub_interval = log.state_store.borrow_machine().cluster().settings().scrub_interval;
        scrub_interval.min(MAX_VERIFICATION_INTERVAL)
    };
    let wait = raft.wait(None);
    let (mut is_superseded, mut write_error) = (false, None);
    select! {
        biased;
        () = peers.wait_for_rollback() => {}
        error = storage.wait_for_failure() => write_error = Some(error),
        _ = wait.metrics(|metrics| metrics.running_state.is_err(), "fatal error") => {}
        () = service.serve_with_router(router, Box::new(listener)) => {}
        refusal = membership.run_maintenance() => match refusal {
            JoinRefusal::Duplicate { address } => {
                return Err(ControllerError::Duplicate { name: config.name.clone(), address });
            }
            _ => is_superseded = true,
        },
        never = log.proposer.run(&raft, &log.state_store) => match never {},
        never = leadership.run_quorum_checks() => match never {},
        never = leadership.run_connection_checks() => match never {},
        never = run_compaction(&raft, &log.state_store) => match never {},
        never = storage.run_disk_probes(get_verification_interval) => match never {},
    }
    if let Some(error) = write_error {
        raft.try_shutdown().await.ok();
        return Ok(error);
    }
    // Only a rollback may return `Damaged`, because the caller then discards the database.
    if !peers.is_rolled_back() && !is_superseded {
        let error = raft.is_initialized().await.err().unwrap_or(Fatal::Stopped);
        return Err(ControllerError::Raft(error.into()));
    }
    raft.try_shutdown().await.map_err(|error| ControllerError::Raft(error.into()))?;
    Ok(DatabaseError::Damaged("another controller has seen a later state of this disk".into()))
}

fn create_raft_config() -> Config {
    let config = Config {
        heartbeat_interval: 150,
        election_timeout_min: MIN_ELECTION_TIMEOUT.as_millis() as u64,
        election_timeout_max: MAX_ELECTION_TIMEOUT.as_millis() as u64,
        // A controller that returns from a pause or a partition must not depose the leader.
        enable_pre_vote: Some(true),
        install_snapshot_timeout: 60_000,
        // The log is also kept in memory. `compaction` limits its size in bytes.
        snapshot_policy: SnapshotPolicy::LogsSinceLast(2048),
        max_in_snapshot_log_to_keep: 512,
        backoff: Some("20ms ...300ms".into()),
        ..Config::default()
    };
    config.validate().expect("the Raft configuration is constant")
}

/// Lets one listener serve the successive Raft instances of a process.
#[derive(Clone)]
struct SharedListener {
    address: String,
    listener: Rc<RefCell<Box<dyn Listener>>>,
}

impl Listener for SharedListener {
    fn local_address(&self) -> &str {
        &self.address
    }

    fn poll_accept(&mut self, context: &mut Context<'_>) -> Poll<Rc<dyn Link>> {
        self.listener.borrow_mut().poll_accept(context)
    }
}
