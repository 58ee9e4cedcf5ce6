//! A model of the replicated log for tests and the simulator.

use std::cell::{Cell, Ref, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use qblock_protocol::ClusterState;
use qblock_protocol::message::control::{ControllerInfo, ControllerList};
use qblock_protocol::message::session::{LeaderReply, NotLeader};
use qblock_rpc::{Listener, Network};
use tokio::time::sleep;

use crate::ServiceConfig;
use crate::log::ReplicatedLog;
use crate::machine::{Command, CommandResult, StateMachine};
use crate::service::Service;

/// The durable state of a group of controllers. Clones share it, and it outlives their restarts.
///
/// One running controller leads while a majority is running. The controllers exchange no messages,
/// so a network partition or a pause changes the leader only through [`Self::rotate_leader`].
#[derive(Clone)]
pub struct MemoryLog(Rc<Shared>);

struct Shared {
    config: ServiceConfig,
    addresses: Vec<String>,
    /// Number of `serve` futures for each address.
    server_counts: Vec<Cell<usize>>,
    /// Whether each address has a server with the record of `record_confirmation`.
    confirmations: Vec<Cell<bool>>,
    confirmed_term: Cell<Option<u64>>,
    is_restart_ignored: Cell<bool>,
    /// The latest service at each address.
    leader_index: Cell<Option<usize>>,
    term: Cell<u64>,
    commit_delay: Cell<Duration>,
    machine: RefCell<StateMachine>,
    observers: RefCell<Vec<StateObserver>>,
}

type StateObserver = Box<dyn FnMut(&ClusterState)>;

impl MemoryLog {
    /// Creates the empty log of the controllers that will listen on `addresses`.
    pub fn new(config: ServiceConfig, addresses: impl IntoIterator<Item: Into<String>>) -> Self {
        let addresses: Vec<String> = addresses.into_iter().map(Into::into).collect();
        Self(Rc::new(Shared {
            config,
            server_counts: vec![Cell::new(0); addresses.len()],
            confirmations: vec![Cell::new(false); addresses.len()],
            confirmed_term: Cell::default(),
            is_restart_ignored: Cell::default(),
            addresses,
            leader_index: Cell::default(),
            term: Cell::default(),
            commit_delay: Cell::default(),
            machine: RefCell::default(),
            observers: RefCell::default(),
        }))
    }

    /// Runs the controller at the listener's address until the future is dropped.
    pub async fn serve(self, network: Rc<dyn Network>, listener: Box<dyn Listener>) {
        let address = listener.local_address();
        let index = self.0.addresses.iter().position(|candidate| candidate == address);
        let index = index.unwrap_or_else(|| panic!("address={address} is not a controller's"));
        let _running = RunningGuard::new(&self, index);
        let view = Rc::new(ControllerView { shared: self.0.clone(), index });
        let service = Service::new(self.0.config.clone(), view, network);
        service.serve(listener).await;
    }

    /// Sets the time that a commit takes before it is applied, and again before it is reported.
    pub fn set_commit_delay(&self, delay: Duration) {
        self.0.commit_delay.set(delay);
    }

    /// While set, the controllers act as if they had never restarted, and so need no confirmation
    /// from the nodes.
    pub fn set_restart_ignored(&self, is_restart_ignored: bool) {
        self.0.is_restart_ignored.set(is_restart_ignored);
    }

    /// Starts a new term with the next running controller as leader. The soft state is lost.
    pub fn rotate_leader(&self) {
        let Shared { server_counts, leader_index, term, .. } = &*self.0;
        let running_indexes: Vec<usize> =
            (0..server_counts.len()).filter(|&index| server_counts[index].get() > 0).collect();
        let has_majority = running_indexes.len() * 2 > server_counts.len();
        let successor = running_indexes.iter().find(|&&index| Some(index) > leader_index.get());
        leader_index.set(successor.or(running_indexes.first()).copied().filter(|_| has_majority));
        term.update(|term| term + 1);
    }

    pub fn get_leader_address(&self) -> Option<String> {
        self.0.get_leader_address()
    }

    /// Calls `observer` after each command, before any process can learn of its effect.
    pub fn add_state_observer(&self, observer: impl FnMut(&ClusterState) + 'static) {
        self.0.observers.borrow_mut().push(Box::new(observer));
    }

    /// Returns the committed cluster state.
    pub fn borrow_state(&self) -> Ref<'_, ClusterState> {
        Ref::map(self.0.machine.borrow(), StateMachine::cluster)
    }
}

impl Shared {
    fn get_leader_address(&self) -> Option<String> {
        self.leader_index.get().map(|index| self.addresses[index].clone())
    }
}

struct RunningGuard {
    log: MemoryLog,
    index: usize,
}

impl RunningGuard {
    fn new(log: &MemoryLog, index: usize) -> Self {
        log.0.server_counts[index].update(|count| count + 1);
        if log.0.leader_index.get().is_none() {
            log.rotate_leader();
        }
        log.0.confirmations[index].set(log.0.confirmed_term.get() == Some(log.0.term.get()));
        Self { log: log.clone(), index }
    }
}

impl Drop for RunningGuard {
    fn drop(&mut self) {
        self.log.0.server_counts[self.index].update(|count| count - 1);
        self.log.0.confirmations[self.index].set(false);
        self.log.rotate_leader();
    }
}

struct ControllerView {
    shared: Rc<Shared>,
    index: usize,
}

impl ControllerView {
    /// Models a round trip to a majority, which fails if the term ends in the meantime.
    async fn contact_majority(&self) -> LeaderReply<()> {
        let term = self.get_leader_term()?;
        let delay = self.shared.commit_delay.get();
        if !delay.is_zero() {
            sleep(delay).await;
        }
        if self.shared.term.get() != term {
            return Err(NotLeader { leader_address: self.shared.get_leader_address() });
        }
        Ok(())
    }
}

impl ReplicatedLog for ControllerView {
    fn borrow_machine(&self) -> Ref<'_, StateMachine> {
        self.shared.machine.borrow()
    }

    fn get_leader_term(&self) -> LeaderReply<u64> {
        if self.shared.leader_index.get() != Some(self.index) {
            return Err(NotLeader { leader_address: self.shared.get_leader_address() });
        }
        Ok(self.shared.term.get())
    }

    fn confirm_leadership(&self) -> LocalBoxFuture<'_, LeaderReply<()>> {
        Box::pin(self.contact_majority())
    }

    fn commit(&self, command: Command) -> LocalBoxFuture<'_, LeaderReply<CommandResult>> {
        Box::pin(async move {
            self.contact_majority().await?;
            let result = self.shared.machine.borrow_mut().apply_command(command);
            for observer in self.shared.observers.borrow_mut().iter_mut() {
                observer(self.borrow_machine().cluster());
            }
            self.contact_majority().await?;
            Ok(result)
        })
    }

    fn record_confirmation(&self, term: u64) {
        let Shared { server_counts, confirmations, confirmed_term, .. } = &*self.shared;
        if term == self.shared.term.get() {
            confirmed_term.set(Some(term));
            for (confirmation, server_count) in confirmations.iter().zip(server_counts) {
                confirmation.set(server_count.get() > 0);
            }
        }
    }

    fn is_majority_confirmed(&self) -> bool {
        let confirmations = &self.shared.confirmations;
        self.shared.is_restart_ignored.get()
            || confirmations.iter().filter(|it| it.get()).count() * 2 > confirmations.len()
    }

    /// This log has no disk that could fail.
    fn probe_disk(&self) -> LocalBoxFuture<'_, bool> {
        Box::pin(async { true })
    }

    fn list_controllers(&self) -> ControllerList {
        let Shared { addresses, server_counts, leader_index, .. } = &*self.shared;
        let controllers = addresses.iter().enumerate().map(|(index, address)| ControllerInfo {
            raft_id: index as u64,
            name: format!("controller-{index}"),
            address: address.clone(),
            is_leader: leader_index.get() == Some(index),
            is_voter: true,
            is_reachable: Some(server_counts[index].get() > 0),
            is_disk_hung: false,
        });
        ControllerList { controllers: controllers.collect() }
    }
}
