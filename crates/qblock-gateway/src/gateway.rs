//! Startup, the accept loop and shutdown.

use std::cell::Cell;
use std::error::Error;
use std::io;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select_all, try_join_all};
use futures::{StreamExt, stream};
use qblock_client::Client;
use qblock_nbd::{Address, Listener, Socket, load_tls_acceptor, negotiate};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::assignment::AssignmentTable;
use crate::catalog::ConnectionCatalog;
use crate::listener::bind_listener;
use crate::local_clients::LocalClients;
use crate::predecessors::{Predecessors, read_current_time};
use crate::worker::{Command, SESSION_DRAIN_TIMEOUT, WorkerHandle};
use crate::{GatewayCounters, GatewayError};

const NEGOTIATION_TIMEOUT: Duration = Duration::from_secs(60);
/// Further connections to a listener wait in its backlog.
const MAX_CONCURRENT_NEGOTIATIONS: usize = 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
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
    /// The file that records when the displaced sessions of earlier processes had ended.
    pub predecessors_path: PathBuf,
    /// The directory that records the connections to the Unix socket.
    pub clients_directory: PathBuf,
}

pub struct Gateway {
    listeners: Vec<Listener>,
    tls_directory: Option<PathBuf>,
    workers: Vec<WorkerHandle>,
    assignments: AssignmentTable,
    shutdown: CancellationToken,
    accepted_connection_count: Cell<u64>,
    failed_negotiation_count: Cell<u64>,
}

impl Gateway {
    /// Binds the listeners and starts the workers, each of which calls `create_client` once.
    pub async fn start<E: Into<Box<dyn Error + Send + Sync>>>(
        config: GatewayConfig,
        create_client: impl FnOnce() -> Result<Client, E> + Clone + Send + 'static,
    ) -> Result<Self, GatewayError> {
        let GatewayConfig {
            addresses,
            tls_directory,
            worker_count,
            predecessors_path,
            clients_directory,
        } = config;
        let has_tls = tls_directory.as_deref().map(load_tls_acceptor).transpose()?.is_some();
        let start_time = read_current_time();
        let listeners =
            try_join_all(addresses.iter().map(|address| bind_listener(address, has_tls))).await?;
        let local_clients = LocalClients::load(clients_directory)
            .map(Arc::new)
            .map_err(|error| GatewayError::WorkerStart(error.into()))?;
        let file_tasks = local_clients.files.tasks.clone();
        let predecessors = Arc::new(Predecessors::load(predecessors_path, start_time, file_tasks));
        let shutdown = CancellationToken::new();
        let workers = (0..worker_count.get()).map(|index| {
            WorkerHandle::spawn(
                index,
                create_client.clone(),
                Arc::clone(&predecessors),
                Arc::clone(&local_clients),
                shutdown.clone(),
            )
        });
        let workers = try_join_all(workers).await.map_err(GatewayError::WorkerStart)?;
        let assignments = AssignmentTable::new(worker_count.get());
        local_clients.files.write_sessions(&predecessors.lock_own_sessions());
        workers[0].report_ended_sessions().await;
        for client in local_clients.list_idle_clients() {
            let assignment = assignments.assign_export(&client.export_name);
            workers[assignment.worker_index].reopen_export(assignment, client).await;
        }
        Ok(Self {
            listeners,
            tls_directory,
            workers,
            assignments,
            shutdown,
            accepted_connection_count: Cell::new(0),
            failed_negotiation_count: Cell::new(0),
        })
    }

    /// Serves connections until `stop` completes, then answers the requests in flight and detaches
    /// the volumes.
    pub async fn serve(&self, stop: impl Future<Output = ()>) -> Result<(), GatewayError> {
        let watch_workers =
            || self.workers.iter().map(|worker| Box::pin(worker.wait_until_stopped()));
        let result = tokio::select! {
            biased;
            () = stop => Ok(()),
            _ = select_all(watch_workers()) => Err(GatewayError::WorkerStopped),
            _ = join_all(self.listeners.iter().map(|listener| self.serve_listener(listener))) => Ok(()),
        };
        self.shutdown.cancel();
        if timeout(SHUTDOWN_TIMEOUT, join_all(watch_workers())).await.is_err() {
            tracing::warn!(timeout = ?SHUTDOWN_TIMEOUT, "stopping before every volume is detached");
        }
        result
    }

    pub async fn collect_counters(&self) -> Result<GatewayCounters, GatewayError> {
        let replies = self.workers.iter().map(|worker| worker.send_command(Command::GetCounters));
        Ok(GatewayCounters {
            accepted_connection_count: self.accepted_connection_count.get(),
            failed_negotiation_count: self.failed_negotiation_count.get(),
            workers: try_join_all(replies).await?,
        })
    }

    async fn serve_listener(&self, listener: &Listener) {
        let tls_directory = match listener {
            Listener::Tcp(_) => self.tls_directory.as_deref(),
            Listener::Unix(_) => None,
        };
        let handle_connection = async |socket| {
            self.accepted_connection_count.update(|count| count + 1);
            if let Err(error) = self.negotiate_connection(socket, tls_directory).await {
                self.failed_negotiation_count.update(|count| count + 1);
                tracing::warn!(error = error.to_string(), "NBD negotiation failed");
            }
        };
        let sockets = stream::repeat(listener).then(accept_connection);
        sockets.for_each_concurrent(MAX_CONCURRENT_NEGOTIATIONS, handle_connection).await;
    }

    async fn negotiate_connection(
        &self,
        socket: Socket,
        tls_directory: Option<&Path>,
    ) -> io::Result<()> {
        let tls_acceptor =
            tls_directory.map(load_tls_acceptor).transpose().map_err(io::Error::other)?;
        let catalog = ConnectionCatalog::new(&self.workers, &self.assignments);
        let negotiation = negotiate(socket, &catalog, tls_acceptor.as_ref());
        if let Some(session) = timeout(NEGOTIATION_TIMEOUT, negotiation).await?? {
            catalog.dispatch_session(session);
        }
        Ok(())
    }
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
