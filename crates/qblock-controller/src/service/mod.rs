//! Request handlers and timers on top of a replicated log. Everything here is deterministic.

mod admin;
mod attachment;
mod group;
mod leader;
mod liveness;
mod node;
mod process;
mod rates;
mod resolution;
mod session;
mod status;
mod tick;

use std::cell::{Ref, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use qblock_protocol::message::control::{
    ControlError, ControlReply, FetchWitnesses, ListControllers,
};
use qblock_protocol::message::session::{
    FetchEntries, FetchState, LeaderReply, NotLeader, ReportWitnesses, Witness,
};
use qblock_protocol::{Member, Method, Revision, StateUpdate};
use qblock_rpc::{Listener, Router, ServerConnection};
use tokio::sync::{Mutex, Notify};
use tokio::task::yield_now;
use tokio::time::{Instant, timeout};

use self::leader::Leader;
use crate::ServiceConfig;
use crate::log::ReplicatedLog;
use crate::machine::StateMachine;
use crate::witness::WitnessTable;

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

/// What a controller has whether or not it leads.
struct Replica {
    config: ServiceConfig,
    log: Rc<dyn ReplicatedLog>,
    started_at: Instant,
    /// Witnesses that this controller has received itself. The leader commits them.
    witnesses: RefCell<WitnessTable>,
    full_scan_lock: Mutex<()>,
    /// The latest result of `encode_state`, with its revision.
    encoded_state: RefCell<Option<(Revision, Bytes)>>,
    tick_requested: Notify,
}

impl Service {
    pub fn new(config: ServiceConfig, log: Rc<dyn ReplicatedLog>) -> Rc<Self> {
        let replica = Rc::new(Replica {
            config,
            log,
            started_at: Instant::now(),
            witnesses: RefCell::default(),
            full_scan_lock: Mutex::default(),
            encoded_state: RefCell::default(),
            tick_requested: Notify::new(),
        });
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
        let Routes { router, .. } = Routes { service: &self, router }
            .add_replica_route(async |replica, request: FetchState| {
                replica.create_update(request.known_revision).await
            })
            .add_replica_route(async |replica, request: FetchEntries| {
                let machine = replica.borrow_machine();
                let select_entries =
                    |()| machine.cluster().select_entries(request.group_ids, request.volume_ids);
                machine.check_not_lost().map(select_entries).unwrap_or_default()
            })
            .add_replica_route(async |replica, request: FetchWitnesses| {
                replica.list_witnesses(request.member)
            })
            .add_replica_route(async |replica, request: ReportWitnesses| {
                request.witnesses.into_iter().for_each(|witness| replica.record_witness(witness));
            })
            .add_replica_route(async |replica, _: ListControllers| replica.log.list_controllers())
            .add_leader_route(Leader::handle_fetch_latest_state)
            .add_leader_route(Leader::handle_get_status)
            .add_leader_route(Leader::handle_administer)
            .add_leader_route(Leader::handle_report_process)
            .add_leader_route(Leader::handle_list_processes)
            .add_leader_route(Leader::handle_prepare_rebuild)
            .add_leader_route(Leader::handle_restore_state)
            .add_leader_route(Leader::handle_register_node)
            .add_leader_route(Leader::handle_heartbeat)
            .add_leader_route(Leader::handle_list_candidates)
            .add_leader_route(Leader::handle_begin_changes)
            .add_leader_route(Leader::handle_record_outcomes)
            .add_leader_route(Leader::handle_raise_epochs)
            .add_leader_route(Leader::handle_report_resolved)
            .add_leader_route(Leader::handle_poll_session)
            .add_leader_route(Leader::handle_attach)
            .add_leader_route(Leader::handle_detach)
            .add_leader_route(Leader::handle_renew_attachment)
            .add_leader_route(Leader::handle_decline_release)
            .add_leader_route(Leader::handle_fence_silent_holder);
        join(router.serve(listener), self.run_ticks()).await;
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

impl Replica {
    fn borrow_machine(&self) -> Ref<'_, StateMachine> {
        self.log.borrow_machine()
    }

    fn get_unix_seconds(&self) -> u64 {
        self.config
            .read_unix_time
            .map_or_else(|| self.started_at.elapsed(), |read| read())
            .as_secs()
    }

    /// Returns the entries changed after `known_revision`.
    async fn create_update(&self, known_revision: Revision) -> StateUpdate {
        if self.borrow_machine().check_not_lost().is_err() {
            return StateUpdate::default();
        }
        if let Some(update) = self.borrow_machine().state().create_recent_update(known_revision) {
            return update;
        }
        self.wait_for_scan_turn().await;
        self.borrow_machine().cluster().create_update(known_revision)
    }

    /// Returns the whole state, encoded once per revision: after the placement every node needs it.
    async fn encode_state(&self) -> Option<Bytes> {
        self.wait_for_scan_turn().await;
        let machine = self.borrow_machine();
        machine.check_not_lost().ok()?;
        let (state, mut cached) = (machine.cluster(), self.encoded_state.borrow_mut());
        cached.take_if(|(revision, _)| *revision != state.revision());
        let (_, bytes) = cached.get_or_insert_with(|| {
            let bytes = postcard::to_stdvec(&state.create_update(Revision::ZERO));
            (state.revision(), bytes.expect("the state has a postcard encoding").into())
        });
        Some(bytes.clone())
    }

    /// Lets other tasks run between two replies with the whole map, so that the leader keeps its
    /// followers while many processes ask for it.
    async fn wait_for_scan_turn(&self) {
        let _guard = self.full_scan_lock.lock().await;
        yield_now().await;
    }

    fn record_witness(&self, witness: Witness) {
        if self.borrow_machine().get_current_node(witness.member).is_some() {
            self.witnesses.borrow_mut().insert(witness);
        }
    }

    fn list_witnesses(&self, member: Member) -> Vec<Witness> {
        let (machine, received) = (self.borrow_machine(), self.witnesses.borrow());
        let committed = machine.witnesses().iter_member(member);
        committed
            .filter(|&witness| !received.covers(witness))
            .chain(received.iter_member(member))
            .collect()
    }
}

async fn wait_for_majority<T>(future: impl Future<Output = LeaderReply<T>>) -> LeaderReply<T> {
    timeout(MAJORITY_TIMEOUT, future).await.unwrap_or(Err(NotLeader { leader_address: None }))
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
