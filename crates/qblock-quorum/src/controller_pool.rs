//! Connections to the controllers, and calls that follow their leader.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qblock_protocol::message::control::{ControllerInfo, ListControllers, ProbeControllerDisk};
use qblock_protocol::message::relay::OpenRelay;
use qblock_protocol::message::session::{LeaderReply, NotLeader};
use qblock_protocol::{Method, Role};
use qblock_rpc::{Connection, Refusal, RpcError};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::controller_relay::ControllerRelay;
use crate::{CallError, Cluster, ControllersUnavailable};

/// Time after which a call tries another controller if the connection is not yet established.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// Interval at which an overdue poll asks the other controllers whether they lead.
pub(crate) const LEADER_PROBE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct ControllerPool {
    controllers: Vec<(String, Option<Connection>)>,
    leader_index: usize,
    relay: Option<ControllerRelay>,
}

impl ControllerPool {
    pub(crate) fn new(addresses: &[String]) -> Self {
        let controllers = addresses.iter().map(|address| (address.clone(), None)).collect();
        Self { controllers, leader_index: 0, relay: None }
    }

    /// Starts with the leader's.
    pub(crate) fn iter_connections(&self) -> impl Iterator<Item = Connection> {
        let (before, from_leader) = self.controllers.split_at(self.leader_index);
        from_leader.iter().chain(before).filter_map(|(address, connection)| {
            self.get_relayed_connection(address).or_else(|| connection.clone())
        })
    }

    fn get_relayed_connection(&self, address: &str) -> Option<Connection> {
        self.relay.as_ref()?.get_connection(address)
    }

    pub(crate) fn list_addresses(&self) -> Vec<String> {
        self.controllers.iter().map(|(address, _)| address.clone()).collect()
    }

    fn find_index(&self, address: &str) -> Option<usize> {
        self.controllers.iter().position(|(known, _)| known == address)
    }

    fn add_address(&mut self, address: &str) -> usize {
        self.find_index(address).unwrap_or_else(|| {
            self.controllers.push((address.to_owned(), None));
            self.controllers.len() - 1
        })
    }
}

impl Cluster {
    /// Replaces the known controllers, and keeps the connections to those that remain.
    pub fn set_controller_addresses(&self, addresses: &[String]) {
        let pool = &mut *self.controllers.borrow_mut();
        let leader = pool.controllers.get(pool.leader_index).map(|(address, _)| address.clone());
        pool.controllers.retain(|(address, _)| addresses.contains(address));
        for address in addresses {
            pool.add_address(address);
        }
        let leader = leader.filter(|address| addresses.contains(address));
        pool.leader_index = leader.map_or(0, |address| pool.add_address(&address));
    }

    /// Sends `request` to the leader, repeating it for up to `controller_timeout`.
    pub async fn call_controller<M, T>(&self, request: &M) -> Result<T, ControllersUnavailable>
    where
        M: Method<Reply = LeaderReply<T>>,
    {
        self.poll_controller(request, Duration::ZERO).await
    }

    /// Like [`Self::call_controller`], for a request that the leader may hold for `hold_time`.
    pub async fn poll_controller<M, T>(
        &self,
        request: &M,
        hold_time: Duration,
    ) -> Result<T, ControllersUnavailable>
    where
        M: Method<Reply = LeaderReply<T>>,
    {
        let total_timeout = self.config.controller_timeout + hold_time;
        let mut backoff = self.create_backoff(total_timeout);
        let mut reason = "no controller address is configured".to_owned();
        let mut failed_addresses = BTreeSet::new();
        while !self.controllers.borrow().controllers.is_empty() {
            let index = self.controllers.borrow().leader_index;
            let call_timeout = self.config.call_timeout + hold_time;
            let mut leader_address = None;
            let connection = self.connect_controller(index);
            let address = self.controllers.borrow().controllers[index].0.clone();
            let result = tokio::select! {
                biased;
                result = self.call_once(&connection, request, call_timeout) => result,
                address = self.find_other_leader(&address, hold_time), if !hold_time.is_zero() => {
                    // This also moves the other calls to the new leader.
                    connection.close();
                    Ok(Err(NotLeader { leader_address: Some(address) }))
                }
            };
            match result {
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(NotLeader { leader_address: named_address })) => {
                    reason = "the reachable controllers have no leader".to_owned();
                    leader_address = named_address;
                    if let Some(leader_address) = &leader_address
                        && failed_addresses.contains(leader_address)
                    {
                        self.start_controller_relay(leader_address, &address);
                    }
                }
                Err(CallError::Rpc(RpcError::Refused(
                    refusal @ (Refusal::PermissionDenied { .. }
                    | Refusal::CertificateRevoked { .. }),
                ))) => {
                    let (reason, refusal) = (refusal.to_string(), Some(refusal));
                    return Err(ControllersUnavailable { timeout: total_timeout, reason, refusal });
                }
                Err(error) => {
                    reason = error.to_string();
                    failed_addresses.insert(address);
                }
            }
            self.replace_leader(index, leader_address);
            if !backoff.wait_for_retry().await {
                break;
            }
        }
        Err(ControllersUnavailable { timeout: total_timeout, reason, refusal: None })
    }

    /// Once a poll is overdue, asks the other controllers until one of them leads. A leader that is
    /// cut off fails no call, and its successor would take the polling session for silent. If they
    /// still follow the polled one, the link to it may have failed.
    async fn find_other_leader(&self, polled_address: &str, hold_time: Duration) -> String {
        sleep(hold_time + LEADER_PROBE_INTERVAL).await;
        loop {
            let next_probe_time = Instant::now() + LEADER_PROBE_INTERVAL;
            let addresses = self.controllers.borrow().list_addresses();
            let mut probes: FuturesUnordered<_> = (addresses.into_iter().enumerate())
                .filter(|(_, address)| address != polled_address)
                .map(|(index, address)| {
                    let connection = self.connect_controller(index);
                    async move {
                        let list = connection.call(&ListControllers).await.ok()?;
                        let is_polled_leader = |info: &ControllerInfo| {
                            info.is_leader && info.address == polled_address
                        };
                        if list.controllers.iter().any(is_polled_leader) {
                            self.start_controller_relay(polled_address, &address);
                        }
                        // Only a leader knows which controllers are reachable.
                        let is_leader = |info: &ControllerInfo| {
                            info.is_leader
                                && info.is_reachable.is_some()
                                && info.address != polled_address
                        };
                        list.controllers.iter().any(is_leader).then_some(address)
                    }
                })
                .collect();
            while let Ok(Some(result)) = timeout_at(next_probe_time, probes.next()).await {
                if let Some(address) = result {
                    return address;
                }
            }
            sleep_until(next_probe_time).await;
        }
    }

    fn start_controller_relay(&self, leader_address: &str, follower_address: &str) {
        let is_running = |relay: &ControllerRelay| relay.is_running(leader_address);
        if self.may_call::<OpenRelay>()
            && !self.controllers.borrow().relay.as_ref().is_some_and(is_running)
        {
            let relay = ControllerRelay::start(
                self.network.clone(),
                self.get_controller_connection(leader_address),
                leader_address.to_owned(),
                follower_address.to_owned(),
                self.config.call_timeout,
            );
            self.controllers.borrow_mut().relay = Some(relay);
        }
    }

    /// Returns a connection to each known controller, leader or not.
    pub fn connect_controllers(&self) -> Vec<Connection> {
        let controller_count = self.controllers.borrow().controllers.len();
        (0..controller_count).map(|index| self.connect_controller(index)).collect()
    }

    /// Sends `notification` to the leader each `interval` for which a reply from it is arriving. It
    /// uses another connection, because a server reads no requests while it has much to send.
    pub async fn notify_leader_during_transfers(
        &self,
        notification: &impl Method,
        interval: Duration,
    ) -> Infallible {
        let mut connection: Option<Connection> = None;
        loop {
            sleep(interval).await;
            let pool = self.controllers.borrow();
            match pool.controllers.get(pool.leader_index) {
                Some((address, Some(leader))) if self.is_receiving(leader) => {
                    connection.take_if(|connection| connection.is_closed());
                    let connect = || self.connect_controller_address(address);
                    connection.get_or_insert_with(connect).notify(notification).ok();
                }
                _ => connection = None,
            }
        }
    }

    /// Sends `notification` to the leader each `interval` in which it answers a probe. Run it beside an
    /// overdue poll, whose connection the probes use.
    pub async fn notify_answering_leader(
        &self,
        notification: &impl Method,
        interval: Duration,
    ) -> Infallible {
        loop {
            sleep(interval).await;
            let leader = self.controllers.borrow().iter_connections().next();
            if let Some(leader) = leader
                && let Ok(Ok(_)) = timeout(interval, leader.call(&ListControllers)).await
            {
                leader.notify(notification).ok();
            }
        }
    }

    /// Opens a connection outside the pool.
    pub(crate) fn connect_controller_address(&self, address: &str) -> Connection {
        Connection::connect(&self.network, address, Role::Controller)
    }

    /// Returns the pool's connection, or a new one if `address` has left the pool.
    pub(crate) fn get_controller_connection(&self, address: &str) -> Connection {
        let index = self.controllers.borrow().find_index(address);
        index.map_or_else(
            || self.connect_controller_address(address),
            |index| self.connect_controller(index),
        )
    }

    /// Returns whether a controller at `address` completes a synced write.
    pub async fn probe_controller(&self, address: &str) -> bool {
        let connection = self.connect_controller_address(address);
        let result = timeout(self.config.call_timeout, connection.call(&ProbeControllerDisk)).await;
        matches!(result, Ok(Ok(true)))
    }

    fn connect_controller(&self, index: usize) -> Connection {
        let pool = &mut *self.controllers.borrow_mut();
        if let Some(connection) = pool.get_relayed_connection(&pool.controllers[index].0) {
            return connection;
        }
        let (address, connection) = &mut pool.controllers[index];
        connection.take_if(|connection| connection.is_closed());
        connection.get_or_insert_with(|| self.connect_controller_address(address)).clone()
    }

    /// Has no effect if a concurrent call has already moved past `failed_index`.
    fn replace_leader(&self, failed_index: usize, leader_address: Option<String>) {
        let mut pool = self.controllers.borrow_mut();
        if pool.leader_index == failed_index {
            pool.leader_index = match leader_address {
                Some(address) => pool.add_address(&address),
                None => (failed_index + 1) % pool.controllers.len(),
            };
        }
    }

    async fn call_once<M: Method>(
        &self,
        connection: &Connection,
        request: &M,
        call_timeout: Duration,
    ) -> Result<M::Reply, CallError> {
        if timeout(CONNECT_TIMEOUT, connection.wait_until_connected()).await.is_err() {
            return Err(CallError::TimedOut(CONNECT_TIMEOUT));
        }
        let result = self.call_until_stalled(connection, request, call_timeout).await;
        if let Err(CallError::TimedOut(_)) = result {
            connection.close();
        }
        result
    }
}
