//! Connections to the other controllers, and the rollback check on every message between them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use postcard::ser_flavors::Size;
use qblock_protocol::message::session::LogPosition;
use qblock_protocol::{Method, Role};
use qblock_rpc::{Connection, Network, RpcError};
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use tokio::time::timeout;

use super::RaftId;
use super::history::DiskHistory;
use super::storage::Storage;

/// A larger request gets its own connection, so that it delays no probe or heartbeat, whose timeout
/// would close the connection and abort the transfer.
const MAX_SHARED_REQUEST_BYTES: usize = 64 << 10;
/// The timeout of such a request grows by the time of its transfer at this rate.
const MIN_BYTES_PER_SECOND: f64 = 64e3;

/// What a controller knows about its own disk and about those of the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct DiskReport {
    pub raft_id: RaftId,
    history: DiskHistory,
    witnesses: BTreeMap<RaftId, LogPosition>,
    is_hung: bool,
    /// See [`Storage::get_confirmed_term`].
    pub confirmed_term: Option<u64>,
}

pub(super) struct Peers {
    network: Rc<dyn Network>,
    pub storage: Rc<Storage>,
    connections: RefCell<BTreeMap<String, Connection>>,
    /// The addresses that this controller and those that answered a probe advertise.
    addresses: RefCell<BTreeMap<RaftId, String>>,
    /// The other controllers whose latest report shows a hung disk.
    hung_ids: RefCell<BTreeSet<RaftId>>,
    /// The other controllers whose latest report has a `confirmed_term`.
    confirmed_ids: RefCell<BTreeSet<RaftId>>,
    /// Set once this disk has been compared with every reachable controller's witness.
    compared: SetOnce<()>,
    rolled_back: SetOnce<()>,
}

impl Peers {
    pub fn new(network: Rc<dyn Network>, storage: Rc<Storage>, own_address: String) -> Self {
        let addresses = RefCell::new([(storage.raft_id(), own_address)].into());
        Self {
            network,
            storage,
            connections: RefCell::default(),
            addresses,
            hung_ids: RefCell::default(),
            confirmed_ids: RefCell::default(),
            compared: SetOnce::new(),
            rolled_back: SetOnce::new(),
        }
    }

    pub fn network(&self) -> &Rc<dyn Network> {
        &self.network
    }

    pub fn record_address(&self, raft_id: RaftId, address: String) {
        self.addresses.borrow_mut().insert(raft_id, address);
    }

    /// Prefers the advertised address to `stored_address`, which is from the Raft membership. Only
    /// a leader can update that one, and none is elected with it after a majority has moved.
    pub fn resolve_address(&self, raft_id: RaftId, stored_address: &str) -> String {
        self.addresses.borrow().get(&raft_id).map_or(stored_address, String::as_str).to_owned()
    }

    pub fn raft_id(&self) -> RaftId {
        self.storage.raft_id()
    }

    pub fn create_report(&self) -> DiskReport {
        let witnesses = self.storage.borrow_metadata().witnesses.clone();
        DiskReport {
            raft_id: self.raft_id(),
            history: self.storage.get_durable_history(),
            witnesses,
            is_hung: self.storage.is_disk_hung(),
            confirmed_term: self.storage.get_confirmed_term(),
        }
    }

    /// Returns whether neither this controller's disk nor the sender's is known to be rolled back,
    /// and if so records the sender's position.
    pub fn verify_report(&self, report: &DiskReport) -> bool {
        let is_confirmed = report.confirmed_term.is_some();
        for (ids, is_set) in [(&self.hung_ids, report.is_hung), (&self.confirmed_ids, is_confirmed)]
        {
            if is_set {
                ids.borrow_mut().insert(report.raft_id);
            } else {
                ids.borrow_mut().remove(&report.raft_id);
            }
        }
        let mut metadata = self.storage.borrow_metadata();
        let own_witness = report.witnesses.get(&metadata.raft_id);
        if own_witness.is_some_and(|&witness| !metadata.history.is_consistent_with(witness)) {
            let _ = self.rolled_back.set(());
        }
        let position = report.history.position();
        let witness = metadata.witnesses.entry(report.raft_id).or_insert(position);
        // Within one boot, a lower position only means that two messages were reordered.
        let is_same_boot =
            (position.boot_count, position.boot_id) == (witness.boot_count, witness.boot_id);
        if !is_same_boot && !report.history.is_consistent_with(*witness) {
            return false;
        }
        *witness = position.max(*witness);
        !self.is_rolled_back()
    }

    pub fn is_disk_hung(&self, raft_id: RaftId) -> bool {
        if raft_id == self.raft_id() {
            return self.storage.is_disk_hung();
        }
        self.hung_ids.borrow().contains(&raft_id)
    }

    /// Returns whether the state of `raft_id` was known to be current, and was not rolled back since.
    pub fn is_confirmed(&self, raft_id: RaftId) -> bool {
        if raft_id == self.raft_id() {
            return self.storage.get_confirmed_term().is_some();
        }
        self.confirmed_ids.borrow().contains(&raft_id)
    }

    pub fn is_rolled_back(&self) -> bool {
        self.rolled_back.initialized()
    }

    pub fn finish_comparison(&self) {
        let _ = self.compared.set(());
    }

    /// No Raft message is sent or handled before this returns.
    pub async fn wait_for_comparison(&self) {
        self.compared.wait().await;
    }

    pub async fn wait_for_rollback(&self) {
        self.rolled_back.wait().await;
    }

    pub async fn call_peer<M: Method>(
        &self,
        address: &str,
        request: &M,
        call_timeout: Duration,
    ) -> Result<M::Reply, RpcError> {
        let request_bytes = postcard::serialize_with_flavor(request, Size::default()).unwrap_or(0);
        let (connection, call_timeout) = if request_bytes > MAX_SHARED_REQUEST_BYTES {
            let transfer_time =
                Duration::from_secs_f64(request_bytes as f64 / MIN_BYTES_PER_SECOND);
            let connection = Connection::connect(&self.network, address, Role::Controller);
            (connection, call_timeout + transfer_time)
        } else {
            (self.connect_peer(address), call_timeout)
        };
        timeout(call_timeout, connection.call(request)).await.unwrap_or_else(|_| {
            connection.close();
            Err(RpcError::from_close_reason(format!("no reply within {call_timeout:?}")))
        })
    }

    fn connect_peer(&self, address: &str) -> Connection {
        let mut connections = self.connections.borrow_mut();
        connections.retain(|_, connection| !connection.is_closed());
        let connect = || Connection::connect(&self.network, address, Role::Controller);
        connections.entry(address.to_owned()).or_insert_with(connect).clone()
    }
}
