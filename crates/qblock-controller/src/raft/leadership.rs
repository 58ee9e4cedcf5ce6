//! Ends the term of a leader that cannot serve, but whose heartbeats keep the others from electing one.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use openraft::Instant;
use qblock_protocol::{ClusterVersion, Role, define_methods};
use qblock_rpc::{Router, ServerConnection};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::log::RaftLog;
use super::storage::STALL_TIMEOUT;
use super::{MAX_ELECTION_TIMEOUT, RaftId};
use crate::log::ReplicatedLog;

const QUORUM_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const QUORUM_LOSS_TIMEOUT: Duration = Duration::from_secs(2);
const CONNECTION_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

define_methods! {
    163: CheckConnections => BTreeSet<RaftId>, [Controller];
}

/// Returns those of `target_ids` that accept a new connection from the receiver. Needs cluster version 5.
#[derive(Serialize, Deserialize)]
pub(super) struct CheckConnections {
    target_ids: BTreeSet<RaftId>,
}

/// For each voter that has answered, the other voters that accept its connections.
type ConnectionMatrix = BTreeMap<RaftId, BTreeSet<RaftId>>;

pub(super) struct LeadershipMonitor {
    log: Rc<RaftLog>,
    accepted_connection_count: Cell<u64>,
}

impl LeadershipMonitor {
    pub fn new(log: Rc<RaftLog>) -> Rc<Self> {
        Rc::new(Self { log, accepted_connection_count: Cell::new(0) })
    }

    /// Returns the controller's router, which reports each accepted connection to this monitor.
    pub fn create_router(self: &Rc<Self>) -> Router<ServerConnection> {
        let (for_accept, for_check) = (self.clone(), self.clone());
        let router = Router::new(move |connection| {
            for_accept.accepted_connection_count.update(|count| count + 1);
            connection
        });
        router.route(async move |_, CheckConnections { target_ids }| {
            for_check.check_connections(&target_ids).await
        })
    }

    /// Steps down if only a minority answers. That minority would refuse its votes to a majority.
    ///
    /// openraft's `quorum_loss_probe_interval` would also force an election after every stall of 1 s.
    pub async fn run_quorum_checks(&self) -> Infallible {
        let (mut loss_duration, mut resigned_term) = (Duration::ZERO, None);
        loop {
            sleep(QUORUM_CHECK_INTERVAL).await;
            let term = self.find_term_with_minority().filter(|&term| Some(term) != resigned_term);
            // Counts checks instead of time, so that a pause of this process does not end its term.
            loss_duration = term.map_or(Duration::ZERO, |_| loss_duration + QUORUM_CHECK_INTERVAL);
            // The first replies of a term wait for the followers' disks.
            let had_quorum = self.log.read_metrics(|metrics| metrics.last_quorum_acked.is_some());
            if loss_duration >= if had_quorum { QUORUM_LOSS_TIMEOUT } else { STALL_TIMEOUT } {
                tracing::warn!(term, "only a minority of the controllers answers; stepping down");
                resigned_term = term;
                // Any transfer ends the heartbeats and the followers' leases. As no other controller is
                // its target, none starts a term without a pre-vote.
                self.log.raft.trigger().transfer_leader(self.log.peers.raft_id()).await.ok();
            }
        }
    }

    /// Returns the term if this controller leads it, and holds the lease of a follower but not of a quorum.
    fn find_term_with_minority(&self) -> Option<u64> {
        self.log.read_metrics(|metrics| {
            let contact_times = metrics.heartbeat.as_ref()?;
            let has_follower = metrics.membership_config.voter_ids().any(|raft_id| {
                let contact_time = contact_times.get(&raft_id).copied().flatten();
                raft_id != metrics.id
                    && contact_time.is_some_and(|it| it.elapsed() < MAX_ELECTION_TIMEOUT)
            });
            let has_quorum =
                metrics.last_quorum_acked.is_some_and(|it| it.elapsed() < MAX_ELECTION_TIMEOUT);
            (has_follower && !has_quorum).then_some(metrics.current_term)
        })
    }

    /// Hands the leadership over if this controller accepts no new connection, as after the expiry of
    /// its certificate. Its established connections would keep the term for good.
    pub async fn run_connection_checks(&self) -> Infallible {
        let mut is_suspected = false;
        loop {
            let accepted_count = self.accepted_connection_count.get();
            sleep(CONNECTION_CHECK_INTERVAL).await;
            let is_check_needed = || {
                self.accepted_connection_count.get() == accepted_count
                    && self.log.get_leader_term().is_ok()
                    && self.log.borrow_machine().cluster().cluster_version() >= ClusterVersion::V5
            };
            if is_suspected && is_check_needed() {
                let matrix = self.fetch_connection_matrix().await;
                if let Some(successor_id) =
                    select_successor(self.log.peers.raft_id(), &matrix, self.list_voter_ids().len())
                    && is_check_needed()
                {
                    tracing::warn!(
                        successor_id,
                        "no controller can connect to this leader; transferring the leadership"
                    );
                    self.log.raft.trigger().transfer_leader(successor_id).await.ok();
                }
            } else {
                is_suspected = is_check_needed() && !self.can_any_voter_connect().await;
            }
        }
    }

    fn list_voter_ids(&self) -> BTreeSet<RaftId> {
        self.log.read_metrics(|metrics| metrics.membership_config.voter_ids().collect())
    }

    /// Asks one voter after the other, so that a check usually costs one handshake.
    async fn can_any_voter_connect(&self) -> bool {
        let own_id = self.log.peers.raft_id();
        for member in self.log.list_members() {
            if member.raft_id != own_id && member.is_voter && member.is_reachable == Some(true) {
                let accepting_ids = self.request_check(member.raft_id, [own_id].into()).await;
                if accepting_ids.is_some_and(|ids| ids.contains(&own_id)) {
                    return true;
                }
            }
        }
        false
    }

    async fn fetch_connection_matrix(&self) -> ConnectionMatrix {
        let voter_ids = self.list_voter_ids();
        let rows = voter_ids.iter().map(async |&raft_id| {
            let mut target_ids = voter_ids.clone();
            target_ids.remove(&raft_id);
            Some((raft_id, self.request_check(raft_id, target_ids).await?))
        });
        let mut matrix = ConnectionMatrix::from_iter(join_all(rows).await.into_iter().flatten());
        matrix.retain(|&raft_id, _| !self.log.peers.is_disk_hung(raft_id));
        matrix
    }

    async fn request_check(
        &self,
        raft_id: RaftId,
        target_ids: BTreeSet<RaftId>,
    ) -> Option<BTreeSet<RaftId>> {
        if raft_id == self.log.peers.raft_id() {
            return Some(self.check_connections(&target_ids).await);
        }
        let (address, request) = (self.find_address(raft_id)?, CheckConnections { target_ids });
        self.log.peers.call_peer(&address, &request, CONNECT_TIMEOUT * 2).await.ok()
    }

    fn find_address(&self, raft_id: RaftId) -> Option<String> {
        let mut controllers = self.log.list_controllers().controllers.into_iter();
        controllers.find(|info| info.raft_id == raft_id).map(|info| info.address)
    }

    async fn check_connections(&self, target_ids: &BTreeSet<RaftId>) -> BTreeSet<RaftId> {
        let checks = target_ids.iter().map(async |&raft_id| {
            let address = self.find_address(raft_id)?;
            let connection = self.log.peers.network().connect(&address, Role::Controller);
            timeout(CONNECT_TIMEOUT, connection).await.ok()?.ok()?.close();
            Some(raft_id)
        });
        join_all(checks).await.into_iter().flatten().collect()
    }
}

/// Returns a voter that accepts connections and can connect to a majority, unless `leader_id` accepts
/// connections itself. A transfer to any other voter would only be followed by another one.
fn select_successor(
    leader_id: RaftId,
    matrix: &ConnectionMatrix,
    voter_count: usize,
) -> Option<RaftId> {
    let is_accepting = |raft_id| matrix.values().any(|target_ids| target_ids.contains(&raft_id));
    if is_accepting(leader_id) {
        return None;
    }
    let mut candidates = matrix.iter().filter(|&(&raft_id, target_ids)| {
        is_accepting(raft_id) && (target_ids.len() + 1) * 2 > voter_count
    });
    candidates.next().map(|(&raft_id, _)| raft_id)
}
