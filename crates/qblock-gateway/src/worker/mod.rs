//! One cluster client, which serves the exports of the volumes that are assigned to it.

mod saved_worker;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use qblock_client::{Client, ClientConfig, ExportName, VolumeError};
use qblock_nbd::{ByteStream, ExportInfo, Session, WriteTracker};
use qblock_protocol::{VolumeId, guard};
use qblock_quorum::{Cluster, StateCheckpoint};
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{Instant, interval, sleep, timeout};
use tokio_util::sync::CancellationToken;

pub use self::saved_worker::{SavedWorker, WorkerSnapshot};
use crate::assignment::Assignment;
use crate::claim_file::ClaimFile;
use crate::connections::{Connection, ConnectionTable, PauseScope, Registration};
use crate::device::{VolumeDevice, create_export_info};
use crate::polling::RequestPoller;
use crate::{GatewayError, NbdCounters, ReloadError, WorkerCounters};

const COMMAND_QUEUE_CAPACITY: usize = 256;
const VOLUME_RELEASE_INTERVAL: Duration = Duration::from_secs(10);
const LOOKUP_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Time for which a query about an export waits for the cluster, so that an inspection ends with the cause.
/// The option that selects an export waits as long as its client does.
const QUERY_TIMEOUT: Duration = Duration::from_secs(120);
/// Time for which a reload waits for third members and commit marks. Repair replaces those that it misses.
const RELOAD_FLUSH_TIMEOUT: Duration = Duration::from_millis(30);
pub const SESSION_DRAIN_TIMEOUT: Duration = Duration::from_secs(4);

/// An export that a worker keeps open until it receives the session or `session_sender` is dropped.
///
/// The session is thus served by the volume that `info` describes, even if the name is reused.
pub struct OpenExport<S> {
    pub info: ExportInfo,
    pub session_sender: oneshot::Sender<Session<S>>,
}

/// An `Err` in a reply is a message for the NBD client.
pub enum Command<S> {
    FindExport {
        assignment: Assignment,
        name: ExportName,
        reply: oneshot::Sender<Result<ExportInfo, String>>,
    },
    OpenExport {
        assignment: Assignment,
        name: ExportName,
        is_reconnecting: bool,
        reply: oneshot::Sender<Result<OpenExport<S>, String>>,
    },
    ListExports(oneshot::Sender<Vec<String>>),
    GetCounters(oneshot::Sender<WorkerCounters>),
    CheckLeader(oneshot::Sender<bool>),
    CreateCheckpoint(oneshot::Sender<Option<StateCheckpoint>>),
    /// See [`ConnectionTable::pause_connections`].
    Pause {
        scope: PauseScope,
        max_wait: Duration,
        reply: oneshot::Sender<Vec<String>>,
    },
    FlushReplicas(oneshot::Sender<()>),
    /// Blocks the worker's thread from the save until the sender of `release` is dropped.
    Save {
        checkpoint: Option<Arc<StateCheckpoint>>,
        reply: oneshot::Sender<Result<WorkerSnapshot<S>, ReloadError>>,
        release: std::sync::mpsc::Receiver<()>,
    },
    Resume(oneshot::Sender<()>),
}

pub struct WorkerHandle<S> {
    commands: mpsc::Sender<Command<S>>,
}

/// What a worker needs besides its client. It can be sent to the worker's thread.
pub struct WorkerStartup<S> {
    worker_index: usize,
    assignments: Vec<Assignment>,
    snapshot: Option<WorkerSnapshot<S>>,
    claim_file: ClaimFile,
    shutdown: CancellationToken,
    commands: mpsc::Receiver<Command<S>>,
}

impl<S: ByteStream> WorkerHandle<S> {
    /// `assignments` are those of the volumes in `snapshot`, or else of the worker's claims in `claim_file`.
    pub fn new(
        worker_index: usize,
        assignments: Vec<Assignment>,
        snapshot: Option<WorkerSnapshot<S>>,
        claim_file: ClaimFile,
        shutdown: CancellationToken,
    ) -> (Self, WorkerStartup<S>) {
        let (sender, commands) = mpsc::channel(COMMAND_QUEUE_CAPACITY);
        (
            Self { commands: sender },
            WorkerStartup { worker_index, assignments, snapshot, claim_file, shutdown, commands },
        )
    }

    pub async fn send_command<T>(
        &self,
        create_command: impl FnOnce(oneshot::Sender<T>) -> Command<S>,
    ) -> Result<T, GatewayError> {
        let (reply_sender, reply) = oneshot::channel();
        // If the worker has stopped, this drops `reply_sender`.
        let _ = self.commands.send(create_command(reply_sender)).await;
        reply.await.map_err(|_| GatewayError::WorkerStopped)
    }

    pub async fn wait_until_stopped(&self) {
        self.commands.closed().await;
    }
}

impl<S: ByteStream> WorkerStartup<S> {
    /// The future runs until `shutdown` is cancelled or the handle is dropped, and then closes all volumes.
    pub fn start_worker(
        self,
        cluster: Rc<Cluster>,
        config: ClientConfig,
    ) -> (Rc<Worker<S>>, impl Future<Output = ()>) {
        let Self { worker_index, assignments, snapshot, claim_file, shutdown, commands } = self;
        let (store, mut lost_claims) = claim_file.create_store(worker_index);
        let (client, restored) = match snapshot {
            Some(snapshot) => {
                lost_claims.clear();
                let (client, restored) = snapshot.restore_client(cluster, config);
                (client, Some(restored))
            }
            None => (Client::new(cluster, config), None),
        };
        client.set_claim_store(store, lost_claims);
        let (connections, (volumes, counters, poller)) =
            (ConnectionTable::new(), Default::default());
        let worker = Rc::new(Worker { client, connections, shutdown, volumes, counters, poller });
        assignments.into_iter().for_each(|assignment| drop(worker.register_volume(assignment)));
        let sessions = restored.map(|restored| worker.restore_connections(restored));
        (Rc::clone(&worker), worker.run(commands, sessions.unwrap_or_default()))
    }
}

pub struct Worker<S> {
    pub client: Client,
    connections: Rc<ConnectionTable<S>>,
    shutdown: CancellationToken,
    /// The volumes that are open, attached or recently closed, by name.
    volumes: RefCell<BTreeMap<String, Rc<AssignedVolume>>>,
    counters: RefCell<NbdCounters>,
    poller: RequestPoller,
}

/// State that all connections to the exports of one volume name share.
struct AssignedVolume {
    _assignment: Assignment,
    /// The volume that had the name when it was last opened.
    volume_id: Cell<Option<VolumeId>>,
    /// Each export name has its own, so that a refused write under one closes no connection of another.
    write_trackers: RefCell<BTreeMap<ExportName, Weak<WriteTracker>>>,
}

impl AssignedVolume {
    fn get_write_tracker(&self, name: &ExportName) -> Rc<WriteTracker> {
        let mut trackers = self.write_trackers.borrow_mut();
        trackers.retain(|_, tracker| tracker.strong_count() > 0);
        let tracker: Rc<_> = trackers.get(name).and_then(Weak::upgrade).unwrap_or_default();
        trackers.insert(name.clone(), Rc::downgrade(&tracker));
        tracker
    }
}

impl<S: ByteStream> Worker<S> {
    async fn run(
        self: Rc<Self>,
        mut commands: mpsc::Receiver<Command<S>>,
        restored_sessions: Vec<(Session<S>, Registration<S>)>,
    ) {
        let mut tasks = JoinSet::new();
        for (session, registration) in restored_sessions {
            let assigned = self.volumes.borrow()[&registration.connection.name.volume_name].clone();
            let worker = Rc::clone(&self);
            tasks.spawn_local(async move {
                let _assigned = assigned;
                worker.serve_session(session, registration).await;
            });
        }
        let mut release_timer = interval(VOLUME_RELEASE_INTERVAL);
        loop {
            tokio::select! {
                biased;
                Some(result) = tasks.join_next() => result.expect("a worker task must not panic"),
                command = self.shutdown.run_until_cancelled(commands.recv()) => {
                    let Some(command) = command.flatten() else { break };
                    tasks.spawn_local(Rc::clone(&self).handle_command(command));
                }
                _ = release_timer.tick() => self.release_unused_volumes(),
            }
        }
        self.connections.resume_connections();
        // A session that cannot finish must not keep the other volumes from detaching cleanly.
        let drain_sessions = async {
            while let Some(result) = tasks.join_next().await {
                result.expect("a worker task must not panic");
            }
        };
        if timeout(SESSION_DRAIN_TIMEOUT, drain_sessions).await.is_err() {
            tracing::warn!("detaching while NBD connections have unanswered requests");
        }
        self.client.detach_volumes().await;
        // A write runs until this thread stops, and can attach again. If its connection closed
        // earlier, it could follow whatever the NBD client or an operator does next (R5).
        drop(tasks);
    }

    /// A volume stays on this worker until the end of its claims is committed, or the next worker would
    /// take them for lost. It also stays while it is attached, so that a reconnecting guest can write
    /// without the controllers.
    fn release_unused_volumes(&self) {
        self.volumes.borrow_mut().retain(|name, volume| {
            Rc::strong_count(volume) > 1
                || self.client.is_using_volume(name, volume.volume_id.get())
        });
    }

    fn register_volume(&self, assignment: Assignment) -> Rc<AssignedVolume> {
        let mut volumes = self.volumes.borrow_mut();
        Rc::clone(volumes.entry(assignment.volume_name.clone()).or_insert_with(|| {
            let (volume_id, write_trackers) = Default::default();
            Rc::new(AssignedVolume { _assignment: assignment, volume_id, write_trackers })
        }))
    }

    /// A reply is discarded if its connection has closed meanwhile.
    async fn handle_command(self: Rc<Self>, command: Command<S>) {
        match command {
            Command::FindExport { assignment: _assignment, name, mut reply } => {
                let describe_export = async || self.client.describe_export(&name).await;
                let lookup =
                    self.wait_for_cluster(&name, &mut reply, QUERY_TIMEOUT, describe_export);
                let Some(result) = lookup.await else { return };
                let _ =
                    reply.send(result.map(|description| create_export_info(&name, description)));
            }
            Command::OpenExport { assignment, name, is_reconnecting, mut reply } => {
                let assigned = self.register_volume(assignment);
                let open_export = async || self.client.open_export(&name, is_reconnecting).await;
                let volume = match self
                    .wait_for_cluster(&name, &mut reply, Duration::MAX, open_export)
                    .await
                {
                    Some(Ok(volume)) => volume,
                    Some(Err(message)) => return drop(reply.send(Err(message))),
                    None => return,
                };
                assigned.volume_id.set(Some(volume.volume_id()));
                let (session_sender, session) = oneshot::channel();
                let info = create_export_info(&name, volume.describe_export());
                let _ = reply.send(Ok(OpenExport { info, session_sender }));
                if let Ok(session) = session.await {
                    let tracker = assigned.get_write_tracker(&name);
                    let registration = self.connections.add_connection(name, volume, tracker, None);
                    self.serve_session(session, registration).await;
                }
            }
            Command::ListExports(reply) => drop(reply.send(self.client.list_exports().await)),
            Command::GetCounters(reply) => {
                let nbd = *self.counters.borrow();
                let _ = reply.send(WorkerCounters { nbd, client: self.client.get_counters() });
            }
            Command::CheckLeader(reply) => _ = reply.send(self.client.fetch_leader_state().await),
            Command::CreateCheckpoint(reply) => {
                _ = reply.send(self.client.cluster().create_checkpoint());
            }
            Command::Pause { scope, max_wait, reply } => {
                _ = reply.send(self.connections.pause_connections(scope, max_wait).await);
            }
            Command::FlushReplicas(reply) => {
                timeout(RELOAD_FLUSH_TIMEOUT, self.client.flush_replicas()).await.ok();
                _ = reply.send(());
            }
            Command::Save { checkpoint, reply, release } => {
                _ = reply.send(self.save_state(checkpoint.as_deref()));
                _ = release.recv();
            }
            Command::Resume(reply) => {
                self.connections.resume_connections();
                _ = reply.send(());
            }
        }
    }

    /// Repeats `look_up` for `max_wait` while the cluster is unreachable, as after a power loss: an error
    /// would tell the client that its export does not exist. Returns `None` if the client has left, or the
    /// gateway stops.
    async fn wait_for_cluster<T, R>(
        &self,
        name: &ExportName,
        reply: &mut oneshot::Sender<R>,
        max_wait: Duration,
        look_up: impl AsyncFn() -> Result<T, VolumeError>,
    ) -> Option<Result<T, String>> {
        let repeat_lookup = async {
            let (start_time, mut is_logged) = (Instant::now(), false);
            loop {
                match look_up().await {
                    Err(error @ VolumeError::ClusterUnreachable(_))
                        if guard!("W5.open-waits-for-cluster")
                            && start_time.elapsed() < max_wait =>
                    {
                        if !std::mem::replace(&mut is_logged, true) {
                            tracing::warn!(export_name = %name, %error, "NBD client waits for the cluster");
                        }
                        sleep(LOOKUP_RETRY_DELAY).await;
                    }
                    result => return result,
                }
            }
        };
        tokio::select! {
            biased;
            () = self.shutdown.cancelled() => None,
            () = reply.closed() => None,
            result = repeat_lookup => Some(result.map_err(|error| {
                tracing::info!(export_name = %name, %error, "NBD export refused");
                error.to_string()
            })),
        }
    }

    async fn serve_session(&self, mut session: Session<S>, registration: Registration<S>) {
        let Connection { name, volume, write_tracker, pause, .. } = &*registration.connection;
        // This stays set if the task is dropped.
        volume.set_user_lost(true);
        // A session polls its token on every pass, which takes a lock: a child token is uncontended.
        let stop = self.shutdown.child_token();
        let _stop_guard = stop.drop_guard_ref();
        if let Some(revocation) =
            volume.wait_for_revocation().filter(|_| guard!("W1.revocation-closes-connection"))
        {
            spawn_cancellation(stop.clone(), revocation);
        }
        let request = volume.wait_for_reconnection_request(session.get_export_bytes());
        let export_name = name.to_string();
        spawn_cancellation(stop.clone(), async move {
            request.await;
            tracing::info!(
                export_name,
                "closing an NBD connection, so that it learns the new size"
            );
        });
        let device = VolumeDevice::new(name, volume, &self.counters, &self.poller);
        self.counters.borrow_mut().open_connection_count += 1;
        let result = session.serve(&device, write_tracker, pause, stop.cancelled()).await;
        self.counters.borrow_mut().open_connection_count -= 1;
        let is_client_lost = session.has_lost_client();
        volume.set_user_lost(is_client_lost);
        if volume.is_revoked() {
            tracing::warn!(export_name = %name, "closed an NBD connection whose attachment was revoked");
        } else if let Err(error) = result {
            tracing::info!(export_name = %name, %error, is_client_lost, "NBD connection ended with an error");
        } else if is_client_lost {
            tracing::info!(export_name = %name, is_client_lost, "NBD connection ended without NBD_CMD_DISC");
        }
    }
}

/// Cancels `token` once `event` completes.
fn spawn_cancellation(token: CancellationToken, event: impl Future<Output = ()> + 'static) {
    spawn_local(async move {
        token.run_until_cancelled(event).await;
        token.cancel();
    });
}
