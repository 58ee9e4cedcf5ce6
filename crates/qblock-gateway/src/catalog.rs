//! Negotiation with the cluster's exports, and the hand-over of its session to a worker.

use std::cell::Cell;
use std::io;

use qblock_audit::{Event, Outcome};
use qblock_client::ExportName;
use qblock_nbd::{ByteStream, ExportCatalog, ExportInfo, Session, negotiate};
use tokio::sync::oneshot;
use tokio_rustls::TlsAcceptor;

use crate::assignment::{Assignment, AssignmentTable};
use crate::worker::{Command, WorkerHandle};

pub struct WorkerPool<S> {
    pub workers: Vec<WorkerHandle<S>>,
    pub assignments: AssignmentTable,
}

/// The exports as one negotiating connection sees them.
struct ConnectionCatalog<'a, S> {
    pool: &'a WorkerPool<S>,
    /// The client, for the audit trail.
    origin: Option<String>,
    session_sender: Cell<Option<oneshot::Sender<Session<S>>>>,
}

impl<S: ByteStream> WorkerPool<S> {
    /// Returns once a worker serves the connection, or the client has left.
    pub async fn negotiate_connection(
        &self,
        stream: S,
        tls_acceptor: Option<&TlsAcceptor>,
    ) -> io::Result<()> {
        let origin = stream.describe_peer();
        let catalog = ConnectionCatalog { pool: self, origin, session_sender: Cell::new(None) };
        if let Some(session) = negotiate(stream, &catalog, tls_acceptor).await? {
            let sender = catalog.session_sender.take().expect("a session has opened its export");
            // If the worker has stopped, this closes the connection.
            let _ = sender.send(session);
        }
        Ok(())
    }

    /// Sends a command to the worker of the export's volume.
    async fn send_export_command<T>(
        &self,
        name: &str,
        create_command: impl FnOnce(
            Assignment,
            ExportName,
            oneshot::Sender<Result<T, String>>,
        ) -> Command<S>,
    ) -> Result<T, String> {
        if name.is_empty() {
            return Err("there is no default export; name a volume, as in nbd://HOST/NAME".into());
        }
        let name = ExportName::parse(name).map_err(|error| error.to_string())?;
        let assignment = self.assignments.assign_volume(&name.volume_name);
        let worker = &self.workers[assignment.worker_index];
        let reply = worker.send_command(|reply| create_command(assignment, name, reply)).await;
        reply.map_err(|error| error.to_string())?
    }
}

impl<S: ByteStream> ExportCatalog for ConnectionCatalog<'_, S> {
    async fn list_exports(&self) -> Result<Vec<String>, String> {
        let reply = self.pool.workers[0].send_command(Command::ListExports).await;
        reply.map_err(|error| error.to_string())
    }

    async fn find_export(&self, name: &str) -> Result<ExportInfo, String> {
        let create_command =
            |assignment, name, reply| Command::FindExport { assignment, name, reply };
        self.pool.send_export_command(name, create_command).await
    }

    async fn open_export(&self, name: &str, is_reconnecting: bool) -> Result<ExportInfo, String> {
        let create_command = |assignment, name, reply| Command::OpenExport {
            assignment,
            name,
            is_reconnecting,
            reply,
        };
        let result = self.pool.send_export_command(name, create_command).await;
        let event = Event::new("nbd.open", Some(name)).with_origin(self.origin.clone());
        let export = result.inspect_err(|error| event.record_error(Outcome::Failed, error))?;
        event.record(Outcome::Ok);
        self.session_sender.set(Some(export.session_sender));
        Ok(export.info)
    }
}
