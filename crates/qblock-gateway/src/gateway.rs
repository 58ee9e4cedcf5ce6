//! Startup, the accept loop and shutdown.

use std::cell::Cell;
use std::error::Error;
use std::fs::TryLockError;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;
use std::{fs, io, thread};

use futures::future::{join_all, select_all, try_join_all};
use futures::{StreamExt, stream};
use qblock_client::ClientConfig;
use qblock_disk::{Backend, File, open_disk};
use qblock_nbd::{Address, Listener, Socket, load_tls_acceptor};
use qblock_quorum::Cluster;
use tokio::runtime::LocalRuntime;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::assignment::AssignmentTable;
use crate::catalog::WorkerPool;
use crate::claim_file::{CLAIM_FILE_NAME, ClaimFile, ClaimList, decode_slots, open_claim_file};
use crate::listener::{bind_listener, check_address};
use crate::worker::{Command, SESSION_DRAIN_TIMEOUT, WorkerHandle, WorkerStartup};
use crate::{GatewayCounters, GatewayError, Inheritance};

type StartError = Box<dyn Error + Send + Sync>;

/// Further connections to a listener wait in its backlog.
const MAX_CONCURRENT_NEGOTIATIONS: usize = 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Time for which a reload waits for the running negotiations.
const NEGOTIATION_DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
const DETACH_TIMEOUT: Duration = Duration::from_millis(2500);
/// The process exits within 8 s, which also covers 1 s for reporting the shutdown after this.
const SHUTDOWN_TIMEOUT: Duration = SESSION_DRAIN_TIMEOUT.saturating_add(DETACH_TIMEOUT);

#[derive(Clone, Debug)]
pub struct GatewayConfig {
    pub addresses: Vec<Address>,
    /// Makes every TCP listener require TLS with a client certificate. The files are read for each
    /// connection, so renewal and revocation need no restart.
    pub tls_directory: Option<PathBuf>,
    pub worker_count: NonZeroUsize,
    /// The directory of the claim file.
    pub state_directory: PathBuf,
    /// For the client of each worker.
    pub client: ClientConfig,
}

pub struct Gateway {
    pub(crate) config: GatewayConfig,
    /// One for each address of `config`.
    pub(crate) listeners: Vec<Listener>,
    pub(crate) pool: WorkerPool<Socket>,
    pub(crate) reload_count: u64,
    claim_file: ClaimFile,
    shutdown: CancellationToken,
    accepted_connection_count: Cell<u64>,
    failed_negotiation_count: Cell<u64>,
}

impl GatewayConfig {
    pub(crate) fn check_listeners(&self) -> Result<(), GatewayError> {
        let has_tls = self.tls_directory.as_deref().map(load_tls_acceptor).transpose()?.is_some();
        self.addresses.iter().try_for_each(|address| check_address(address, has_tls))
    }
}

impl Gateway {
    /// Binds or inherits the listeners, and starts the workers, each of which calls `connect_cluster` once.
    /// It must run in a `LocalSet`.
    pub async fn start<E: Into<StartError>>(
        config: GatewayConfig,
        connect_cluster: impl FnOnce() -> Result<Rc<Cluster>, E> + Clone + Send + 'static,
    ) -> Result<Self, GatewayError> {
        config.check_listeners()?;
        let worker_count = config.worker_count.get();
        let (assignments, mut restored) = (AssignmentTable::new(worker_count), Vec::new());
        let (listeners, claim_file, snapshots, reload_count) = match Inheritance::take(&config)? {
            Some(Inheritance { reload_count, listeners, workers }) => {
                for (index, worker) in workers.iter().enumerate() {
                    restored.extend(worker.saved.assign_volumes(&assignments, index));
                }
                let claims = workers.iter().map(|it| it.saved.list_stored_claims()).collect();
                let directory = config.state_directory.clone();
                let open_file = async move {
                    let result = load_claim_file(&directory).await;
                    result.unwrap_or_else(|error| {
                        (Err(io::Error::other(error)), ClaimList::default())
                    })
                };
                (listeners, ClaimFile::resume(open_file, claims), workers, reload_count)
            }
            None => {
                let listeners = try_join_all(config.addresses.iter().map(bind_listener)).await?;
                let (file, list) = load_claim_file(&config.state_directory).await?;
                let claim_file = ClaimFile::start(file, list, worker_count, |claim| {
                    let assignment = assignments.assign_volume(&claim.change.volume_name);
                    restored.push_mut(assignment).worker_index
                });
                (listeners, claim_file, Vec::new(), 0)
            }
        };
        let (shutdown, mut snapshots) = (CancellationToken::new(), snapshots.into_iter());
        let client_config =
            ClientConfig { sibling_session_ids: Some(Default::default()), ..config.client.clone() };
        let (workers, starts): (_, Vec<_>) = (0..worker_count)
            .map(|index| {
                let own = restored
                    .extract_if(.., |assignment| assignment.worker_index == index)
                    .collect();
                let (worker, startup) = WorkerHandle::new(
                    index,
                    own,
                    snapshots.next(),
                    claim_file.clone(),
                    shutdown.clone(),
                );
                (
                    worker,
                    spawn_worker(index, startup, client_config.clone(), connect_cluster.clone()),
                )
            })
            .unzip();
        try_join_all(starts).await.map_err(GatewayError::WorkerStart)?;
        Ok(Self {
            config,
            listeners,
            pool: WorkerPool { workers, assignments },
            reload_count,
            claim_file,
            shutdown,
            accepted_connection_count: Cell::new(0),
            failed_negotiation_count: Cell::new(0),
        })
    }

    pub fn get_reload_count(&self) -> u64 {
        self.reload_count
    }

    /// Returns whether the catalog has all claims. Only then may the gateway report a clean stop, after
    /// which no command waits for it (W9).
    pub fn has_reported_claims(&self) -> bool {
        !self.claim_file.has_unreported_claims()
    }

    /// Accepts connections until `end` completes, and then lets the running negotiations finish or closes
    /// them. Further connections wait in the backlog.
    pub async fn accept_until<T>(&self, end: impl Future<Output = T>) -> T {
        let ended = CancellationToken::new();
        let listeners = self.listeners.iter().map(|listener| self.serve_listener(listener, &ended));
        let mut listeners = pin!(join_all(listeners));
        let output = tokio::select! {
            biased;
            output = end => output,
            _ = &mut listeners => unreachable!("a listener accepts until the token is cancelled"),
        };
        ended.cancel();
        if timeout(NEGOTIATION_DRAIN_TIMEOUT, listeners).await.is_err() {
            tracing::warn!("closing the NBD connections that have not selected an export");
        }
        output
    }

    /// Serves the accepted connections until `stop` completes, then answers the requests in flight and
    /// detaches the volumes.
    pub async fn serve(&self, stop: impl Future<Output = ()>) -> Result<(), GatewayError> {
        let watch_workers =
            || self.pool.workers.iter().map(|worker| Box::pin(worker.wait_until_stopped()));
        let result = tokio::select! {
            biased;
            () = stop => Ok(()),
            _ = select_all(watch_workers()) => Err(GatewayError::WorkerStopped),
        };
        self.shutdown.cancel();
        if timeout(SHUTDOWN_TIMEOUT, join_all(watch_workers())).await.is_err() {
            tracing::warn!(timeout = ?SHUTDOWN_TIMEOUT, "stopping before every volume is detached");
        }
        result
    }

    pub async fn collect_counters(&self) -> Result<GatewayCounters, GatewayError> {
        let replies =
            self.pool.workers.iter().map(|worker| worker.send_command(Command::GetCounters));
        Ok(GatewayCounters {
            accepted_connection_count: self.accepted_connection_count.get(),
            failed_negotiation_count: self.failed_negotiation_count.get(),
            claim_file_failure_count: self.claim_file.get_failure_count(),
            reload_count: self.reload_count,
            workers: try_join_all(replies).await?,
        })
    }

    async fn serve_listener(&self, listener: &Listener, ended: &CancellationToken) {
        let tls_directory = match listener {
            Listener::Tcp(_) => self.config.tls_directory.as_deref(),
            Listener::Unix(_) => None,
        };
        let handle_connection = async |socket| {
            self.accepted_connection_count.update(|count| count + 1);
            if let Err(error) = self.negotiate_connection(socket, tls_directory).await {
                self.failed_negotiation_count.update(|count| count + 1);
                tracing::warn!(error = error.to_string(), "NBD negotiation failed");
            }
        };
        let sockets =
            stream::repeat(listener).then(accept_connection).take_until(ended.cancelled());
        sockets.for_each_concurrent(MAX_CONCURRENT_NEGOTIATIONS, handle_connection).await;
    }

    async fn negotiate_connection(
        &self,
        socket: Socket,
        tls_directory: Option<&Path>,
    ) -> io::Result<()> {
        let tls_acceptor =
            tls_directory.map(load_tls_acceptor).transpose().map_err(io::Error::other)?;
        self.pool.negotiate_connection(socket, tls_acceptor.as_ref()).await
    }
}

/// A gateway that cannot write the file still serves every open that reaches the leader.
async fn load_claim_file(
    directory: &Path,
) -> Result<(io::Result<Rc<dyn File>>, ClaimList), GatewayError> {
    let path = directory.join(CLAIM_FILE_NAME);
    // Each of two processes would take the other's claims for lost.
    if fs::File::open(&path)
        .is_ok_and(|file| matches!(file.try_lock(), Err(TryLockError::WouldBlock)))
    {
        return Err(GatewayError::DirectoryInUse { directory: directory.into() });
    }
    let open_file = async { open_claim_file(&*open_disk(directory, Backend::ThreadPool)?).await };
    let error = match open_file.await {
        Ok((file, list)) => return Ok((Ok(file), list)),
        Err(error) => error,
    };
    tracing::warn!(?path, %error, "cannot write the claim file; a bare name opened without a leader can only be read");
    let list = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(ClaimList::default()),
        result => result.and_then(|bytes| decode_slots(&bytes)),
    };
    Ok((Err(error), list.map_err(|source| GatewayError::ClaimFile { path, source })?))
}

/// Starts a worker's thread, and calls `connect_cluster` on it.
async fn spawn_worker<E: Into<StartError>>(
    worker_index: usize,
    startup: WorkerStartup<Socket>,
    config: ClientConfig,
    connect_cluster: impl FnOnce() -> Result<Rc<Cluster>, E> + Send + 'static,
) -> Result<(), StartError> {
    let (start_sender, start_result) = oneshot::channel();
    let run_worker = move || match LocalRuntime::new() {
        Err(error) => drop(start_sender.send(Err(error.into()))),
        Ok(runtime) => runtime.block_on(async {
            match connect_cluster() {
                Err(error) => drop(start_sender.send(Err(error.into()))),
                Ok(cluster) => {
                    let _ = start_sender.send(Ok(()));
                    startup.start_worker(cluster, config).1.await;
                }
            }
        }),
    };
    thread::Builder::new().name(format!("worker-{worker_index}")).spawn(run_worker)?;
    start_result.await?
}

/// Retries after an error such as `EMFILE`, because existing connections must keep working.
async fn accept_connection(listener: &Listener) -> Socket {
    loop {
        match listener.accept().await {
            Ok(socket) => return socket,
            Err(error) => tracing::warn!(%error, "cannot accept an NBD connection"),
        }
        sleep(ACCEPT_RETRY_DELAY).await;
    }
}
