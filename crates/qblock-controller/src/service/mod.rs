//! Request handlers and timers on top of a replicated log. Everything here is deterministic.

mod access;
mod admin;
mod attach_queue;
mod attachment;
mod audit;
mod audit_output;
mod confirmation;
mod deletion;
mod group;
mod history;
mod holds;
mod leader;
mod links;
mod liveness;
mod losses;
mod margin;
mod migration;
mod node;
mod node_processes;
mod omitted_volumes;
mod operator;
mod pool;
mod positions;
mod process;
mod rates;
mod replica;
mod report_check;
mod resolution;
mod session;
mod state_size;
mod status;
mod survey;
mod tick;
mod traffic;
mod trash_ages;
mod updates;
mod upgrade;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join5;
use qblock_protocol::Method;
use qblock_protocol::message::control::{
    ControlError, ControlReply, ListControllers, ProbeControllerDisk,
};
use qblock_protocol::message::link::ProbeLink;
use qblock_protocol::message::relay::{OpenRelay, SetRelayedPeer};
use qblock_protocol::message::session::{FetchState, LeaderReply, NotLeader};
use qblock_protocol::timeouts::CALL_TIMEOUT;
use qblock_rpc::{Listener, Network, PeerIdentity, Router, ServerConnection};
use tokio::time::{sleep, timeout};

use self::leader::{Leader, MAJORITY_CHECK_INTERVAL};
use self::migration::MIGRATION_CHECK_INTERVAL;
use self::replica::Replica;
use self::updates::VolumeForm;
#[cfg(feature = "raft")]
pub(crate) use self::{audit::create_peer_event, audit_output::commit_audit_line};
use crate::ServiceConfig;
use crate::log::ReplicatedLog;

/// A leader that cannot reach a majority within this time fails the request.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug)]
enum HandlerError {
    NotLeader(NotLeader),
    Refused(ControlError),
}

impl From<NotLeader> for HandlerError {
    fn from(error: NotLeader) -> Self {
        Self::NotLeader(error)
    }
}

impl From<ControlError> for HandlerError {
    fn from(error: ControlError) -> Self {
        Self::Refused(error)
    }
}

type HandlerResult<T> = Result<T, HandlerError>;

pub(crate) struct Service {
    replica: Rc<Replica>,
    leader: RefCell<Option<Rc<Leader>>>,
}

impl Service {
    pub fn new(
        config: ServiceConfig,
        log: Rc<dyn ReplicatedLog>,
        network: Rc<dyn Network>,
    ) -> Rc<Self> {
        let replica = Rc::new(Replica::new(config, log, network));
        Rc::new(Self { replica, leader: RefCell::default() })
    }

    /// Serves `listener` and runs the timers until the future is dropped.
    pub async fn serve(self: Rc<Self>, listener: Box<dyn Listener>) {
        self.serve_with_router(Router::new(|connection| connection), listener).await;
    }

    /// Like [`Self::serve`], and also serves the methods that `router` already has.
    pub async fn serve_with_router(
        self: Rc<Self>,
        router: Router<ServerConnection>,
        listener: Box<dyn Listener>,
    ) {
        let replica = self.replica.clone();
        let router = router.refuse_revoked_peers(move |peer| {
            replica.borrow_machine().cluster().revocations().contains(peer.role, &peer.name)
        });
        let router = add_relay_routes(router, self.replica.clone());
        let routes = Routes { service: &self, router };
        #[cfg(feature = "synthetic")]
        let routes = match qblock_protocol::next_version::is_next_build() {
            true => routes.add_leader_route(Leader::handle_next_heartbeat),
            false => routes,
        };
        let Routes { router, .. } = routes
            .add_replica_route(async |replica, request: FetchState| {
                replica.create_signed_update(request.known_revision, VolumeForm::Whole).await
            })
            .add_replica_route(async |replica, _: ListControllers| replica.log.list_controllers())
            .add_replica_route(async |replica, _: ProbeControllerDisk| {
                replica.log.probe_disk().await
            })
            .add_replica_route(async |_, request: ProbeLink| request)
            .add_leader_route(Leader::handle_fetch_latest_state)
            .add_leader_route(Leader::handle_get_status)
            .add_leader_route(Leader::handle_get_rate_window)
            .add_leader_route(Leader::handle_administer)
            .add_leader_route(Leader::handle_administer_with_options)
            .add_leader_route(Leader::handle_administer_mirror)
            .add_leader_route(Leader::handle_record_action)
            .add_leader_route(Leader::handle_report_process)
            .add_leader_route(Leader::handle_list_processes)
            .add_leader_route(Leader::handle_report_links)
            .add_leader_route(Leader::handle_check_links)
            .add_leader_route(Leader::handle_report_completed_requests)
            .add_leader_route(Leader::handle_list_request_rates)
            .add_leader_route(Leader::handle_get_link_status)
            .add_leader_route(Leader::handle_list_pools)
            .add_leader_route(Leader::handle_get_upgrade_status)
            .add_leader_route(Leader::handle_finalize_upgrade)
            .add_leader_route(Leader::handle_prepare_rebuild)
            .add_leader_route(Leader::handle_begin_rebuild)
            .add_leader_route(Leader::handle_restore_state)
            .add_leader_route(Leader::handle_register_node)
            .add_leader_route(Leader::handle_heartbeat)
            .add_leader_route(Leader::handle_record_position)
            .add_leader_route(Leader::handle_list_candidates)
            .add_leader_route(Leader::handle_begin_changes)
            .add_leader_route(Leader::handle_record_outcomes)
            .add_leader_route(Leader::handle_raise_epochs)
            .add_leader_route(Leader::handle_report_resolved)
            .add_leader_route(Leader::handle_poll_session)
            .add_leader_route(Leader::handle_report_claims)
            .add_leader_route(Leader::handle_report_connections)
            .add_leader_route(Leader::handle_report_lost_connections)
            .add_leader_route(Leader::handle_attach_writer)
            .add_leader_route(Leader::handle_detach)
            .add_leader_route(Leader::handle_renew_attachment)
            .add_leader_route(Leader::handle_renew_session)
            .add_leader_route(Leader::handle_decline_release)
            .add_leader_route(Leader::handle_defer_seal)
            .add_leader_route(Leader::handle_add_block_loss)
            .add_leader_route(Leader::handle_list_outdated_clients)
            .add_leader_route(Leader::handle_fence_silent_holder);
        join5(
            router.serve_scoped(listener),
            self.run_ticks(),
            self.run_majority_checks(),
            self.run_audit_output(),
            self.run_migration_checks(),
        )
        .await;
    }

    async fn run_majority_checks(&self) {
        loop {
            if let Ok(leader) = self.get_leader().await
                && wait_for_majority(self.replica.log.confirm_leadership()).await.is_ok()
            {
                leader.record_majority_contact();
            }
            sleep(MAJORITY_CHECK_INTERVAL).await;
        }
    }

    /// A check waits for gateways, so it is no part of a tick.
    async fn run_migration_checks(&self) {
        loop {
            sleep(MIGRATION_CHECK_INTERVAL).await;
            let leader = self.leader.borrow().clone();
            if let Some(leader) = leader {
                leader.check_migrations().await;
            }
        }
    }

    async fn run_ticks(&self) {
        loop {
            if let Ok(leader) = self.get_leader().await
                && let Err(error) = leader.run_tick().await
            {
                tracing::debug!(?error, "the leader's periodic work failed");
            }
            let Replica { config, tick_requested, .. } = &*self.replica;
            let _ = timeout(config.tick_interval, tick_requested.notified()).await;
        }
    }

    /// Returns the soft state of the current term, once the log's earlier terms are applied.
    async fn get_leader(&self) -> LeaderReply<Rc<Leader>> {
        self.replica.raise_network_version();
        let term = self.replica.log.get_leader_term().inspect_err(|_| drop(self.leader.take()))?;
        let find_leader = || self.leader.borrow().clone().filter(|leader| leader.term >= term);
        if find_leader().is_none() {
            wait_for_majority(self.replica.log.confirm_leadership()).await?;
        }
        let leader = find_leader().unwrap_or_else(|| {
            tracing::info!(term, "this controller is the leader");
            self.leader
                .borrow_mut()
                .insert(Rc::new(Leader::new(self.replica.clone(), term)))
                .clone()
        });
        leader.detect_stall();
        Ok(leader)
    }
}

async fn wait_for_majority<T>(future: impl Future<Output = LeaderReply<T>>) -> LeaderReply<T> {
    timeout(MAJORITY_TIMEOUT, future).await.unwrap_or(Err(NotLeader { leader_address: None }))
}

/// Lets a client whose link to the leader has failed reach it through this controller.
fn add_relay_routes(
    router: Router<ServerConnection>,
    replica: Rc<Replica>,
) -> Router<ServerConnection> {
    router
        .route(async move |connection, OpenRelay { leader_address }| {
            let controllers = replica.log.list_controllers().controllers;
            let relay = connection.start_relay(&*replica.network, &leader_address);
            controllers.iter().any(|info| info.is_leader && info.address == leader_address)
                && matches!(timeout(CALL_TIMEOUT, relay).await, Ok(Ok(())))
        })
        .route(async |connection, SetRelayedPeer { role, name, certificate_serial }| {
            connection.set_relayed_peer(PeerIdentity::new(role, name, certificate_serial));
        })
}

struct Routes<'a> {
    service: &'a Rc<Service>,
    router: Router<ServerConnection>,
}

impl Routes<'_> {
    fn add_replica_route<M: Method>(
        self,
        handler: impl AsyncFn(&Replica, M) -> M::Reply + 'static,
    ) -> Self {
        let replica = self.service.replica.clone();
        let router =
            self.router.route::<M>(async move |_, request| handler(&replica, request).await);
        Self { router, ..self }
    }

    fn add_leader_route<T, M: Method<Reply = ControlReply<T>>>(
        self,
        handler: impl AsyncFn(&Leader, &ServerConnection, M) -> HandlerResult<T> + 'static,
    ) -> Self {
        let service = self.service.clone();
        let router = self.router.route::<M>(async move |connection, request| {
            match handler(&*service.get_leader().await?, &connection, request).await {
                Ok(reply) => Ok(Ok(reply)),
                Err(HandlerError::Refused(error)) => Ok(Err(error)),
                Err(HandlerError::NotLeader(error)) => Err(error),
            }
        });
        Self { router, ..self }
    }
}
