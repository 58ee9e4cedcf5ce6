//! The cluster's exports, as one negotiating connection sees them.

use std::cell::RefCell;

use qblock_nbd::{ExportCatalog, ExportInfo, Session};

use crate::assignment::AssignmentTable;
use crate::worker::{Command, OpenExport, WorkerHandle};

pub struct ConnectionCatalog<'a> {
    workers: &'a [WorkerHandle],
    assignments: &'a AssignmentTable,
    /// The export that the client named last. Most clients name it in several options.
    last_export: RefCell<Option<(String, OpenExport)>>,
}

impl<'a> ConnectionCatalog<'a> {
    pub fn new(workers: &'a [WorkerHandle], assignments: &'a AssignmentTable) -> Self {
        Self { workers, assignments, last_export: RefCell::new(None) }
    }

    /// Passes the result of negotiation with this catalog to the worker of its export.
    pub fn dispatch_session(self, session: Session) {
        let (_, export) = self.last_export.into_inner().expect("a session has found its export");
        // If the worker has stopped, this closes the connection.
        let _ = export.session_sender.send(session);
    }

    async fn open_export(&self, name: &str) -> Result<OpenExport, String> {
        if name.is_empty() {
            return Err("there is no default export; name a volume, as in nbd://HOST/NAME".into());
        }
        let assignment = self.assignments.assign_export(name);
        let worker = &self.workers[assignment.worker_index];
        let reply = worker.send_command(|reply| Command::OpenExport(assignment, reply)).await;
        reply.map_err(|error| error.to_string())?
    }
}

impl ExportCatalog for ConnectionCatalog<'_> {
    async fn list_exports(&self) -> Result<Vec<String>, String> {
        let reply = self.workers[0].send_command(Command::ListExports).await;
        reply.map_err(|error| error.to_string())
    }

    async fn find_export(&self, name: &str) -> Result<ExportInfo, String> {
        let export = match self.last_export.take() {
            Some((last_name, export)) if last_name == name => export,
            _ => self.open_export(name).await?,
        };
        let info = export.info.clone();
        self.last_export.replace(Some((name.to_owned(), export)));
        Ok(info)
    }
}
