//! The NBD connections that one worker serves, and pausing them for a reload.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use qblock_client::{ExportName, RequestStamp, Volume};
use qblock_nbd::{PauseControl, WriteTracker};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

pub struct Connection<S> {
    pub name: ExportName,
    pub volume: Volume,
    pub write_tracker: Rc<WriteTracker>,
    pub pause: PauseControl<S, RequestStamp>,
    /// Whether its requests have outlasted a pause of all connections in this reload.
    is_slow: Cell<bool>,
    ended: CancellationToken,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PauseScope {
    All,
    /// The other connections continue.
    Slow,
}

pub struct ConnectionTable<S> {
    connections: RefCell<BTreeMap<u64, Rc<Connection<S>>>>,
    last_id: Cell<u64>,
}

/// Keeps a connection in its table.
pub struct Registration<S> {
    table: Rc<ConnectionTable<S>>,
    id: u64,
    pub connection: Rc<Connection<S>>,
}

impl<S> ConnectionTable<S> {
    pub fn new() -> Rc<Self> {
        Rc::new(Self { connections: RefCell::default(), last_id: Cell::new(0) })
    }

    /// `backlog_stamp` is that of a restored connection.
    pub fn add_connection(
        self: &Rc<Self>,
        name: ExportName,
        volume: Volume,
        write_tracker: Rc<WriteTracker>,
        backlog_stamp: Option<RequestStamp>,
    ) -> Registration<S> {
        let (pause, (is_slow, ended)) = (PauseControl::new(backlog_stamp), Default::default());
        let connection = Rc::new(Connection { name, volume, write_tracker, pause, is_slow, ended });
        self.last_id.update(|id| id + 1);
        let id = self.last_id.get();
        self.connections.borrow_mut().insert(id, Rc::clone(&connection));
        Registration { table: Rc::clone(self), id, connection }
    }

    pub fn list_connections(&self) -> Vec<Rc<Connection<S>>> {
        self.connections.borrow().values().cloned().collect()
    }

    /// Pauses exactly the connections in `scope`. Returns the exports of those that still have a request
    /// in flight after `max_wait`, which count as slow from then on.
    pub async fn pause_connections(&self, scope: PauseScope, max_wait: Duration) -> Vec<String> {
        let is_selected =
            |connection: &Connection<S>| scope == PauseScope::All || connection.is_slow.get();
        let waits = self.list_connections().into_iter().map(async |connection| {
            if !is_selected(&connection) {
                return connection.pause.resume_session();
            }
            connection.pause.request_pause();
            connection.ended.run_until_cancelled(connection.pause.wait_until_paused()).await;
        });
        timeout(max_wait, join_all(waits)).await.ok();
        (self.list_connections().into_iter())
            .filter(|connection| is_selected(connection) && !connection.pause.is_paused())
            .inspect(|connection| connection.is_slow.set(true))
            .map(|connection| connection.name.to_string())
            .collect()
    }

    pub fn resume_connections(&self) {
        for connection in self.list_connections() {
            connection.is_slow.set(false);
            connection.pause.resume_session();
        }
    }
}

impl<S> Drop for Registration<S> {
    fn drop(&mut self) {
        self.table.connections.borrow_mut().remove(&self.id);
        self.connection.ended.cancel();
    }
}
