//! Reaches the leader through a follower while the direct link to it has failed.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::Role;
use qblock_protocol::message::control::ListControllers;
use qblock_protocol::message::relay::OpenRelay;
use qblock_rpc::{Connection, Network, RpcError};
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{sleep, timeout};

use crate::controller_pool::LEADER_PROBE_INTERVAL;

/// One attempt to open a relay, and then that relay until the direct link works again.
pub(crate) struct ControllerRelay {
    route: Rc<Route>,
    task: AbortHandle,
}

struct Route {
    network: Rc<dyn Network>,
    leader_address: String,
    follower_address: String,
    call_timeout: Duration,
    /// Set while it replaces the direct connection.
    connection: RefCell<Option<Connection>>,
}

impl ControllerRelay {
    /// Closes `direct`, the connection to `leader_address`, if only the relay works.
    pub fn start(
        network: Rc<dyn Network>,
        direct: Connection,
        leader_address: String,
        follower_address: String,
        call_timeout: Duration,
    ) -> Self {
        let connection = RefCell::default();
        let route =
            Rc::new(Route { network, leader_address, follower_address, call_timeout, connection });
        let task = spawn_local(Rc::clone(&route).run_relay(direct)).abort_handle();
        Self { route, task }
    }

    /// Returns whether this is still a possible or actual route to `leader_address`.
    pub fn is_running(&self, leader_address: &str) -> bool {
        self.route.leader_address == leader_address && !self.task.is_finished()
    }

    pub fn get_connection(&self, address: &str) -> Option<Connection> {
        let connection = self.route.connection.borrow().clone();
        connection.filter(|it| self.route.leader_address == address && !it.is_closed())
    }
}

impl Drop for ControllerRelay {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Route {
    async fn run_relay(self: Rc<Self>, direct: Connection) {
        // A leader that has only stalled answers this probe before it accepts the relay.
        let relayed = tokio::select! {
            biased;
            true = is_answering(&direct) => return,
            relayed = self.open_relay(&direct) => relayed,
        };
        let Some(relayed) = relayed else { return };
        let Self { leader_address, follower_address, .. } = &*self;
        tracing::warn!(leader_address, follower_address, "reaching the leader through a follower");
        self.connection.replace(Some(relayed.clone()));
        // This moves the waiting calls to the relay.
        direct.close();
        let return_to_direct_link = async {
            self.wait_for_direct_link().await;
            self.connection.take();
            // The leader must not see the relay close before the session has moved.
            sleep(self.call_timeout).await;
        };
        tokio::select! {
            biased;
            _ = relayed.wait_until_closed() => {}
            () = return_to_direct_link => {}
        }
    }

    async fn open_relay(&self, direct: &Connection) -> Option<Connection> {
        sleep(LEADER_PROBE_INTERVAL).await;
        // The reply to the probe waits behind a transfer.
        if direct.get_transfer_time().is_some() {
            return None;
        }
        let relayed = Connection::connect(&self.network, &self.follower_address, Role::Controller);
        let request = OpenRelay { leader_address: self.leader_address.clone() };
        let reply = timeout(self.call_timeout, relayed.call(&request)).await;
        matches!(reply, Ok(Ok(true))).then_some(relayed)
    }

    async fn wait_for_direct_link(&self) {
        loop {
            sleep(self.call_timeout).await;
            let direct = Connection::connect(&self.network, &self.leader_address, Role::Controller);
            if timeout(self.call_timeout, is_answering(&direct)).await == Ok(true) {
                return;
            }
        }
    }
}

async fn is_answering(connection: &Connection) -> bool {
    matches!(connection.call(&ListControllers).await, Ok(_) | Err(RpcError::Refused(_)))
}
