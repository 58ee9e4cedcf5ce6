//! A thread with one cluster client, which serves the exports assigned to it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::convert::Infallible;
use std::error::Error;
use std::future::pending;
use std::io;
use std::io::ErrorKind::{BrokenPipe, ConnectionReset, NotConnected, TimedOut};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use qblock_client::{Client, ErrorKind, Volume};
use qblock_nbd::{ExportInfo, Session, WriteTracker};
use qblock_protocol::message::control::{ClientState, ReportEndedSessions};
use qblock_protocol::{Holder, VolumeId};
use tokio::runtime::LocalRuntime;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{Instant, interval, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::assignment::Assignment;
use crate::device::VolumeDevice;
use crate::local_clients::{LocalClient, LocalClients};
use crate::polling::RequestPoller;
use crate::predecessors::Predecessors;
use crate::{GatewayError, NbdCounters, WorkerCounters};

const COMMAND_QUEUE_CAPACITY: usize = 256;
const EXPORT_RELEASE_INTERVAL: Duration = Duration::from_secs(10);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Time that a client has between the close of its old socket and its next open.
const RECONNECT_TIMEOUT: Duration = Duration::from_millis(200);
const REPORT_RETRY_DELAY: Duration = Duration::from_secs(1);
const REOPEN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The kernel dates an acknowledgement in ticks of at most this length.
const KERNEL_TICK: Duration = Duration::from_millis(10);
pub const SESSION_DRAIN_TIMEOUT: Duration = Duration::from_secs(4);

/// An export that a worker keeps open until it receives the session or `session_sender` is dropped.
///
/// The session is thus served by the volume that `info` describes, even if the name is reused.
pub struct OpenExport {
    pub info: ExportInfo,
    pub session_sender: oneshot::Sender<Session>,
}

/// An `Err` in a reply is a message for the NBD client.
pub enum Command {
    OpenExport(Assignment, oneshot::Sender<Result<OpenExport, String>>),
    ReopenExport(Assignment, LocalClient),
    ReportEndedSessions,
    ListExports(oneshot::Sender<Vec<String>>),
    GetCounters(oneshot::Sender<WorkerCounters>),
}

pub struct WorkerHandle {
    commands: mpsc::Sender<Command>,
}

impl WorkerHandle {
    /// Starts the thread, and calls `create_client` on it. The thread stops after `shutdown` is
    /// cancelled or the handle is dropped, once all its volumes are closed.
    pub async fn spawn<E: Into<Box<dyn Error + Send + Sync>>>(
        worker_index: usize,
        create_client: impl FnOnce() -> Result<Client, E> + Send + 'static,
        predecessors: Arc<Predecessors>,
        local_clients: Arc<LocalClients>,
        shutdown: CancellationToken,
    ) -> Result<Self, Box<dyn Error + Send + Sync>> {
        let (commands, command_receiver) = mpsc::channel(COMMAND_QUEUE_CAPACITY);
        let (start_sender, start_result) = oneshot::channel();
        let run_worker = move || {
            let (runtime, client) = match start_client(create_client) {
                Ok(started) => started,
                Err(error) => return drop(start_sender.send(Err(error))),
            };
            predecessors.add_own_session(client.holder());
            let _ = start_sender.send(Ok(()));
            let (exports, counters, poller) = Default::default();
            let worker = Rc::new(Worker {
                client,
                predecessors,
                local_clients,
                shutdown,
                exports,
                counters,
                poller,
            });
            runtime.block_on(worker.run(command_receiver));
        };
        std::thread::Builder::new().name(format!("worker-{worker_index}")).spawn(run_worker)?;
        start_result.await??;
        Ok(Self { commands })
    }

    pub async fn send_command<T>(
        &self,
        create_command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Result<T, GatewayError> {
        let (reply_sender, reply) = oneshot::channel();
        // If the worker has stopped, this drops `reply_sender`.
        let _ = self.commands.send(create_command(reply_sender)).await;
        reply.await.map_err(|_| GatewayError::WorkerStopped)
    }

    pub async fn reopen_export(&self, assignment: Assignment, client: LocalClient) {
        let _ = self.commands.send(Command::ReopenExport(assignment, client)).await;
    }

    pub async fn report_ended_sessions(&self) {
        let _ = self.commands.send(Command::ReportEndedSessions).await;
    }

    pub async fn wait_until_stopped(&self) {
        self.commands.closed().await;
    }
}

fn start_client<E: Into<Box<dyn Error + Send + Sync>>>(
    create_client: impl FnOnce() -> Result<Client, E>,
) -> Result<(LocalRuntime, Client), Box<dyn Error + Send + Sync>> {
    let runtime = LocalRuntime::new()?;
    let client = runtime.block_on(async { create_client() }).map_err(Into::into)?;
    Ok((runtime, client))
}

struct Worker {
    client: Client,
    local_clients: Arc<LocalClients>,
    predecessors: Arc<Predecessors>,
    shutdown: CancellationToken,
    /// The exports that are open, attached or recently closed, by name.
    exports: RefCell<HashMap<String, Rc<Export>>>,
    counters: RefCell<NbdCounters>,
    poller: RequestPoller,
}

/// State that all connections to one export name share.
struct Export {
    assignment: Assignment,
    /// The volume that had the name when it was last opened.
    volume_id: Cell<VolumeId>,
    write_tracker: WriteTracker,
    /// The handles of connections that have timed out or were reset, until the controllers have recorded them.
    timed_out_handles: RefCell<Vec<Rc<Volume>>>,
    /// The sessions that the controllers have recorded for those handles, by volume.
    silent_sessions: RefCell<HashMap<VolumeId, BTreeSet<Holder>>>,
    /// For each unidentified client's `format_key`, the latest first write of a connection.
    first_write_times: RefCell<HashMap<String, Instant>>,
    /// The connections of remote clients. Each can be half-open, and its client can have reconnected.
    remote_connections: RefCell<Vec<(LocalClient, Weak<Volume>)>>,
    /// The writable handles of `keep_export_open` that no connection has taken yet.
    placeholders: RefCell<Vec<(LocalClient, Weak<Volume>)>>,
}

impl Export {
    fn has_remote_connection(&self, is_selected: impl Fn(&LocalClient, &Volume) -> bool) -> bool {
        (self.remote_connections.borrow().iter()).any(|(client, volume)| {
            volume.upgrade().is_some_and(|volume| is_selected(client, &volume))
        })
    }

    fn list_placeholders(&self) -> Vec<Rc<Volume>> {
        self.placeholders.borrow().iter().filter_map(|(_, volume)| volume.upgrade()).collect()
    }

    /// Returns the handle that was kept open for `client`, if this is its reconnection. Unlike a new
    /// handle, it is stale after a takeover, revert or deletion while the client was idle.
    fn take_placeholder(&self, client: &LocalClient) -> Option<Rc<Volume>> {
        let mut placeholders = self.placeholders.borrow_mut();
        let index = placeholders.iter().position(|(other, volume)| {
            volume.strong_count() > 0
                && other.has_same_process_and_export(client)
                && !other.is_idle()
        })?;
        placeholders.swap_remove(index).1.upgrade().inspect(|volume| volume.unmark_placeholder())
    }
}

impl Worker {
    async fn run(self: Rc<Self>, mut commands: mpsc::Receiver<Command>) {
        let mut tasks = JoinSet::new();
        let mut release_timer = interval(EXPORT_RELEASE_INTERVAL);
        loop {
            tokio::select! {
                biased;
                Some(result) = tasks.join_next() => result.expect("a worker task must not panic"),
                command = self.shutdown.run_until_cancelled(commands.recv()) => {
                    let Some(command) = command.flatten() else { break };
                    tasks.spawn_local(Rc::clone(&self).handle_command(command));
                }
                _ = release_timer.tick() => self.release_unused_exports(),
            }
        }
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

    /// The client keeps a closed volume attached for a while. Its export stays on this worker as
    /// long, so a reconnecting guest can write without the controllers.
    fn release_unused_exports(&self) {
        self.exports.borrow_mut().retain(|_, export| {
            Rc::strong_count(export) > 1 || self.client.is_attached(export.volume_id.get())
        });
    }

    /// A reply is discarded if its connection has closed meanwhile.
    async fn handle_command(self: Rc<Self>, command: Command) {
        match command {
            Command::OpenExport(assignment, reply) => {
                // The lookup and the handshake can take longer than `RECONNECT_TIMEOUT`.
                let placeholders = (self.exports.borrow().get(&assignment.export_name))
                    .map_or_else(Vec::new, |export| export.list_placeholders());
                match self.client.open_volume(&assignment.export_name).await {
                    Ok(volume) => {
                        let export = self.register_export(assignment, volume.volume_id());
                        self.serve_export(&export, Rc::new(volume), placeholders, reply).await;
                    }
                    Err(error) => drop(reply.send(Err(error.to_string()))),
                }
            }
            Command::ReopenExport(assignment, client) => {
                self.keep_export_open(assignment, &client).await;
            }
            Command::ReportEndedSessions => {
                let report_states = self.local_clients.report_states(&self.client);
                let watch_unlocks =
                    self.local_clients.watch_unlocks(&self.client, &self.predecessors);
                self.shutdown.run_until_cancelled(join(report_states, watch_unlocks)).await;
            }
            Command::ListExports(reply) => drop(reply.send(self.client.list_exports().await)),
            Command::GetCounters(reply) => {
                let nbd = *self.counters.borrow();
                let _ = reply.send(WorkerCounters { nbd, client: self.client.get_counters() });
            }
        }
    }

    fn register_export(&self, assignment: Assignment, volume_id: VolumeId) -> Rc<Export> {
        let mut exports = self.exports.borrow_mut();
        let export = exports.entry(assignment.export_name.clone()).or_insert_with(|| {
            let write_tracker = WriteTracker::default();
            Rc::new(Export {
                assignment,
                volume_id: volume_id.into(),
                write_tracker,
                timed_out_handles: RefCell::default(),
                silent_sessions: RefCell::default(),
                first_write_times: RefCell::default(),
                remote_connections: RefCell::default(),
                placeholders: RefCell::default(),
            })
        });
        export.volume_id.set(volume_id);
        Rc::clone(export)
    }

    /// Has the export open for a client of an earlier process until it reconnects or exits.
    async fn keep_export_open(&self, assignment: Assignment, client: &LocalClient) {
        let open_volume = async {
            while client.is_idle() {
                match self.client.open_volume(&client.export_name).await {
                    Err(error) if error.kind() == ErrorKind::Io => sleep(REOPEN_RETRY_DELAY).await,
                    result => return result.ok().filter(|volume| client.has_target(volume)),
                }
            }
            None
        };
        let Some(Some(volume)) = self.shutdown.run_until_cancelled(open_volume).await else {
            return;
        };
        volume.mark_placeholder();
        let export = self.register_export(assignment, volume.volume_id());
        let volume = Rc::new(volume);
        if !volume.is_read_only() {
            export.placeholders.borrow_mut().push((client.clone(), Rc::downgrade(&volume)));
        }
        let wait_for_client = async {
            while client.is_idle() && client.is_running() {
                sleep(IDLE_CHECK_INTERVAL).await;
            }
            if client.is_running() {
                sleep(RECONNECT_TIMEOUT).await;
            }
        };
        if self.shutdown.run_until_cancelled(wait_for_client).await.is_none() {
            self.client.retain_open_volume(&volume);
        }
    }

    fn create_device<'a>(&'a self, export: &'a Export, volume: &'a Volume) -> VolumeDevice<'a> {
        VolumeDevice::new(
            &export.assignment.export_name,
            &self.client,
            volume,
            &self.predecessors,
            &export.timed_out_handles,
            &self.counters,
            &self.poller,
        )
    }

    fn is_transfer_destination(&self, client: &LocalClient) -> bool {
        (client.find_entry(&self.client.cluster().state())).is_some_and(|entry| {
            entry.transfer_destination.as_ref() == Some(&self.client.holder().name)
        })
    }

    fn may_be_lost_guest(&self, export: &Export, client: &LocalClient) -> bool {
        let may_be_stale = || {
            client.find_entry(&self.client.cluster().state()).is_some_and(|entry| {
                self.local_clients.lost_clients.may_be_stale(
                    client,
                    entry,
                    &self.client.holder().name,
                ) || export.has_remote_connection(|other, volume| {
                    other.has_same_process_and_export(client)
                        && other.open_epoch < client.open_epoch
                        && other.unlock_count >= entry.unlock_count
                        && volume.is_stale()
                })
            })
        };
        // This worker can know of an unlock before the one that watches for them.
        may_be_stale() && {
            self.local_clients.apply_unlocks(&self.client, &self.predecessors);
            may_be_stale()
        }
    }

    /// Ends the controllers' records of the volume's silent clients, if none is lost any more. An `Attach`
    /// would too, but a client can reconnect and write under its earlier attachment.
    fn close_silent_sessions(&self, export: &Export, volume: &Volume) {
        let volume_id = volume.volume_id();
        if self.local_clients.lost_clients.has_records(volume) {
            return;
        }
        let Some(sessions) = export.silent_sessions.borrow_mut().remove(&volume_id) else { return };
        let states = [(volume_id, ClientState::Reconnected)].into();
        let report = ReportEndedSessions {
            sessions,
            states,
            open_epochs: BTreeMap::new(),
            is_complete: true,
        };
        let cluster = Rc::clone(self.client.cluster());
        spawn_local(async move {
            while cluster.call_controller(&report).await.is_err() {
                sleep(REPORT_RETRY_DELAY).await;
            }
        });
    }

    async fn serve_export(
        &self,
        export: &Export,
        volume: Rc<Volume>,
        placeholders: Vec<Rc<Volume>>,
        reply: oneshot::Sender<Result<OpenExport, String>>,
    ) {
        let export_name = &export.assignment.export_name;
        let info = self.create_device(export, &volume).describe_export();
        let size_bytes = info.size_bytes;
        let (session_sender, session) = oneshot::channel();
        let _ = reply.send(Ok(OpenExport { info, session_sender }));
        let Ok(mut session) = session.await else { return };
        let placeholder = (!placeholders.is_empty())
            .then(|| LocalClient::from_session(&mut session, export_name, &volume))
            .and_then(|client| export.take_placeholder(&client));
        drop(placeholders);
        let volume = &placeholder.inspect(|handle| handle.copy_lookup(&volume)).unwrap_or(volume);
        let mut device = self.create_device(export, volume);
        let mut client = LocalClient::from_session(&mut session, export_name, volume);
        client.update_unlock_count(&self.client.cluster().state());
        self.local_clients.apply_unlocks(&self.client, &self.predecessors);
        device.admitted_epoch = self.local_clients.find_admitted_epoch(&client).unwrap_or_default();
        device.admitted_epochs_by_session = self.local_clients.list_tcp_admitted_epochs(&client);
        device.earlier_admission = self.local_clients.find_earlier_admission(&client);
        device.is_report_pending.set(self.local_clients.may_be_unreported(&client));
        if volume.is_lookup_unconfirmed() {
            self.local_clients.mark_unconfirmed(&mut client, size_bytes);
        }
        device.set_client_start(client.get_start_ticks());
        client.admitted_epoch = device.admitted_epoch;
        let registration = self
            .local_clients
            .add_client(&client, volume, device.may_be_stale(), device.is_name_unlocked())
            .await;
        device.is_target_replaced = registration.is_target_replaced
            || export.has_remote_connection(|other, _| other.is_former_user(&client))
            || self.local_clients.may_be_unrecorded_former_user(
                &client,
                &self.client.cluster().state(),
                &self.client.holder().name,
                &self.predecessors,
            );
        if client.is_remote() {
            let mut connections = export.remote_connections.borrow_mut();
            connections.retain(|(_, volume)| volume.strong_count() > 0);
            connections.push((client.clone(), Rc::downgrade(volume)));
        }
        device.is_former_user_running = registration.is_former_user_running;
        let confirm_size = || self.local_clients.confirm_size(&registration);
        if volume.is_lookup_unconfirmed() {
            device.confirm_size.set(Some(&confirm_size));
        }

        let (lost_clients, first_write_time) = (&self.local_clients.lost_clients, Cell::new(None));
        let record_first_write = || {
            // The writers of a multi-attach volume coexist, so one is no evidence about another.
            let entry = self.client.cluster().state().get_volume(volume.volume_id()).cloned();
            if entry.is_some_and(|entry| entry.is_multi_attach) {
                return;
            }
            let time = Instant::now();
            first_write_time.set(Some(time));
            export.first_write_times.borrow_mut().insert(client.format_key(), time);
            lost_clients.remove_record(&client);
            self.close_silent_sessions(export, volume);
        };
        // Only a pending transfer declares that a new guest is expected: an ended one can have been withdrawn.
        let may_be_lost_guest =
            || !self.is_transfer_destination(&client) && self.may_be_lost_guest(export, &client);
        if !client.is_identified() {
            device.record_first_write.set(Some(&record_first_write));
            device.may_be_lost_guest = Some(&may_be_lost_guest);
        }

        self.counters.borrow_mut().open_connection_count += 1;
        // A session polls its token on every pass, which takes a lock: a child token is uncontended.
        let shutdown = self.shutdown.child_token().cancelled_owned();
        let clear_flag = async {
            tokio::join!(
                self.local_clients.clear_unreported_flag(&client, &registration, volume),
                self.local_clients.store_open_revision(&registration, volume)
            );
            pending::<Infallible>().await
        };
        let result = tokio::select! {
            biased;
            result = session.serve(&device, &export.write_tracker, shutdown) => result,
            never = clear_flag => match never {},
        };
        self.counters.borrow_mut().open_connection_count -= 1;
        let (end_time, silence) = (Instant::now(), session.measure_silence() + KERNEL_TICK);
        let is_silent = result.as_ref().is_err_and(is_silent_end);
        let may_be_proxy_close =
            client.may_be_proxy() && session.may_reconnect() && first_write_time.get().is_some();
        drop(session);
        // Returns `false` if the client has written again, which can long precede this connection's timeout.
        let record_loss = || {
            let latest_time = export.first_write_times.borrow().get(&client.format_key()).copied();
            if latest_time != first_write_time.get()
                && latest_time.is_some_and(|time| time + silence > end_time)
            {
                return false;
            }
            let mut client = client.clone();
            client.update_unlock_count(&self.client.cluster().state());
            lost_clients.add_record(&client, !is_silent);
            lost_clients.store_record(&client);
            true
        };
        let is_lost = (is_silent || may_be_proxy_close) && record_loss();
        if let Err(error) = result {
            tracing::info!(export_name, %error, "NBD connection ended with an error");
        }
        if is_silent && is_lost {
            export.timed_out_handles.borrow_mut().push(Rc::clone(volume));
            let session = self.shutdown.run_until_cancelled(volume.report_silent_user()).await;
            export
                .silent_sessions
                .borrow_mut()
                .entry(volume.volume_id())
                .or_default()
                .extend(session);
            // An unlock that this gateway has seen only now can have preceded the loss.
            if !record_loss() {
                self.close_silent_sessions(export, volume);
            }
            export.timed_out_handles.borrow_mut().retain(|other| !Rc::ptr_eq(other, volume));
        }
        if self.shutdown.is_cancelled() {
            self.client.retain_open_volume(volume);
        } else {
            let is_stale = device.may_be_stale();
            self.local_clients.remove_client(registration, is_stale);
        }
    }
}

/// Neither silence nor a reset, which a firewall can send, shows that the client has ended. The kernel
/// reports a timeout with the error number of the latest ICMP message.
fn is_silent_end(error: &io::Error) -> bool {
    matches!(error.kind(), ConnectionReset | TimedOut)
        || (error.raw_os_error().is_some() && !matches!(error.kind(), BrokenPipe | NotConnected))
}
