//! A copy of the database in memory, and the task that makes its changes durable in batches.

use std::cell::{Cell, Ref, RefCell, RefMut};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use futures::future::LocalBoxFuture;
use openraft::type_config::alias::{LogIdOf, VoteOf};
use qblock_disk::is_medium_error;
use qblock_encoding::positional;
use qblock_migration::{DiskPositions, transcode};
use qblock_protocol::message::session::LogPosition;
use serde::{Deserialize, Serialize};
use tokio::sync::{SetOnce, oneshot};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use super::database::{Contents, Database, DatabaseError, Mutation};
use super::database_file::DatabaseFile;
use super::election_hold::ElectionHold;
use super::entry::decode_entry;
use super::history::DiskHistory;
use super::runtime::generate_random;
use super::runtime_position::RuntimePosition;
use super::{RaftId, TypeConfig};
use crate::encoding::{decode_or_convert, encode_value};

/// A disk on which one transaction has run for this long is hung.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// So is one whose last two transactions took this long each, because a command waits 5 s for its commit.
const MAX_TRANSACTION_DURATION: Duration = Duration::from_secs(4);
/// After two transactions of this duration, the metadata waits for the next write or probe.
const MAX_FLUSH_DURATION: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// Every transaction writes the current value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Metadata {
    pub raft_id: RaftId,
    pub history: DiskHistory,
    /// Latest known position of each other controller's disk.
    pub witnesses: BTreeMap<RaftId, LogPosition>,
    /// Whether `raft_id` has ever been a voter. A removed controller must not join again.
    pub has_joined: bool,
    #[serde(with = "positional")]
    pub vote: Option<VoteOf<TypeConfig>>,
    #[serde(with = "positional")]
    pub committed: Option<LogIdOf<TypeConfig>>,
    #[serde(with = "positional")]
    pub purged: Option<LogIdOf<TypeConfig>>,
}

fn convert_metadata(body: &[u8]) -> postcard::Result<Metadata> {
    let (raft_id, DiskPositions { history, witnesses }, has_joined, vote, committed, purged) =
        postcard::from_bytes(body)?;
    let (history, witnesses) = (transcode(&history), transcode(&witnesses));
    Ok(Metadata { raft_id, history, witnesses, has_joined, vote, committed, purged })
}

type Callback = Box<dyn FnOnce(io::Result<()>)>;

/// The durable medium of a [`Storage`].
pub(super) trait Backend {
    /// Writes one transaction, which is durable on success.
    fn write_batch(
        &self,
        metadata: Vec<u8>,
        mutations: Vec<Mutation>,
    ) -> LocalBoxFuture<'_, io::Result<()>>;

    /// Compares the medium with what its transactions have written, and rewrites it if it differs.
    fn verify_contents(
        &self,
        _metadata: Vec<u8>,
        _: Contents,
    ) -> LocalBoxFuture<'_, io::Result<()>> {
        Box::pin(async { Ok(()) })
    }

    /// Releases the medium after the running transaction, if any.
    fn close(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(async {})
    }
}

pub(super) struct Storage {
    backend: Box<dyn Backend>,
    runtime_position: RuntimePosition,
    metadata: RefCell<Metadata>,
    durable_metadata: RefCell<Metadata>,
    contents: RefCell<Contents>,
    queue: RefCell<WriteQueue>,
    /// Set while a transaction runs.
    transaction_start_time: Cell<Option<Instant>>,
    /// The durations of the last two transactions.
    transaction_durations: Cell<[Duration; 2]>,
    pub election_hold: ElectionHold,
    /// After a failed transaction the file has a gap, so no later write may succeed.
    failure: SetOnce<Arc<io::Error>>,
}

#[derive(Default)]
struct WriteQueue {
    mutations: Vec<Mutation>,
    callbacks: Vec<Callback>,
    is_writer_running: bool,
    /// Whether a verification follows the next transaction.
    is_verification_due: bool,
}

impl Storage {
    /// Opens the database and durably starts a new boot.
    pub fn open(directory: &Path, runtime_path: Option<&Path>) -> Result<Rc<Self>, DatabaseError> {
        let database = Database::open(directory)?;
        let (metadata, contents) = database.read_all()?;
        let metadata = Self::start_boot(metadata.as_deref(), &contents)?;
        database.write_batch(&encode_value(&metadata), Vec::new())?;
        let runtime_position = runtime_path.map(|path| RuntimePosition::open(path, &metadata));
        let runtime_position = runtime_position.transpose().map_err(DatabaseError::Io)?;
        let backend = Box::new(DatabaseFile::new(directory, database));
        Ok(Self::new(backend, runtime_position.unwrap_or_default(), metadata, contents))
    }

    /// Verifies what a database holds, and returns the metadata of the next boot.
    pub fn start_boot(
        metadata: Option<&[u8]>,
        contents: &Contents,
    ) -> Result<Metadata, DatabaseError> {
        let mut metadata = match metadata {
            Some(bytes) => decode_or_convert(bytes, |_, body| convert_metadata(body))?,
            // The identifier fits a JSON number exactly.
            None => Metadata { raft_id: generate_random::<u64>() >> 11, ..Metadata::default() },
        };
        for bytes in contents.entries.values() {
            decode_entry(bytes)?;
        }
        metadata.history.start_boot(generate_random());
        Ok(metadata)
    }

    /// `metadata` and `contents` must be durable in `backend`.
    pub fn new(
        backend: Box<dyn Backend>,
        runtime_position: RuntimePosition,
        metadata: Metadata,
        contents: Contents,
    ) -> Rc<Self> {
        Rc::new(Self {
            backend,
            runtime_position,
            durable_metadata: RefCell::new(metadata.clone()),
            metadata: RefCell::new(metadata),
            contents: RefCell::new(contents),
            queue: RefCell::default(),
            transaction_start_time: Cell::default(),
            transaction_durations: Cell::default(),
            election_hold: ElectionHold::default(),
            failure: SetOnce::new(),
        })
    }

    pub fn raft_id(&self) -> RaftId {
        self.metadata.borrow().raft_id
    }

    /// A change becomes durable with the next write or flush.
    pub fn borrow_metadata(&self) -> RefMut<'_, Metadata> {
        self.metadata.borrow_mut()
    }

    pub fn borrow_contents(&self) -> Ref<'_, Contents> {
        self.contents.borrow()
    }

    pub fn get_durable_history(&self) -> DiskHistory {
        self.durable_metadata.borrow().history.clone()
    }

    /// Returns the latest term in which this controller led or followed with a state known to be
    /// current. A restart keeps it unless the machine has rebooted or the disk was rolled back.
    pub fn get_confirmed_term(&self) -> Option<u64> {
        self.runtime_position.get_confirmed_term()
    }

    pub fn set_confirmed_term(&self, term: u64) {
        self.runtime_position.set_confirmed_term(term, &self.durable_metadata.borrow());
    }

    /// Applies `mutations` in memory at once, and calls `callback` when they, all earlier ones and
    /// the metadata are durable.
    pub fn submit_write(self: &Rc<Self>, mutations: Vec<Mutation>, callback: Callback) {
        self.borrow_metadata().history.record_write();
        for mutation in &mutations {
            self.contents.borrow_mut().apply_mutation(mutation);
        }
        self.enqueue_write(mutations, callback);
    }

    pub async fn write_durably(self: &Rc<Self>, mutations: Vec<Mutation>) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.submit_write(mutations, Box::new(|result| drop(sender.send(result))));
        receiver.await.map_err(io::Error::other)?
    }

    /// Returns once the term and the candidate of `vote` are durable.
    ///
    /// That the candidate has won becomes durable with the next write, and so with its first entry. The
    /// flag only restores a lease after a restart, and no read relies on a lease.
    pub async fn write_vote(self: &Rc<Self>, vote: VoteOf<TypeConfig>) -> io::Result<()> {
        self.borrow_metadata().vote = Some(vote);
        let durable_vote = self.durable_metadata.borrow().vote;
        if durable_vote.is_some_and(|durable| durable.leader_id == vote.leader_id) {
            return Ok(());
        }
        self.election_hold.run_operation(self.write_durably(Vec::new())).await
    }

    /// Starts writing the metadata if it has changed. This does not advance the disk's position, or
    /// two controllers would record each other's witnesses forever.
    ///
    /// A slow disk is left alone, since each commit would first wait for such a flush.
    pub fn flush_metadata(self: &Rc<Self>) {
        if self.metadata != self.durable_metadata && !self.is_disk_slower_than(MAX_FLUSH_DURATION) {
            self.enqueue_write(Vec::new(), Box::new(drop));
        }
    }

    /// Returns once a transaction has failed, also one that no caller waits for. The result is never
    /// `Damaged`: only the next open can tell whether the file is.
    pub async fn wait_for_failure(&self) -> DatabaseError {
        let error = self.failure.wait().await;
        match io::Error::from(error.kind()).into() {
            space_error @ DatabaseError::Unavailable(_) => space_error,
            _ if is_medium_error(error) => {
                DatabaseError::Unreadable(io::Error::other(error.clone()))
            }
            _ => DatabaseError::Io(io::Error::other(error.clone())),
        }
    }

    /// Fails all queued and later writes, and releases the database even if a task still refers to it.
    pub async fn close(&self) {
        let _ = self.failure.set(Arc::new(io::Error::other("the database is closed")));
        self.backend.close().await;
    }

    pub fn is_disk_hung(&self) -> bool {
        self.transaction_start_time.get().is_some_and(|time| time.elapsed() >= STALL_TIMEOUT)
            || self.is_disk_slower_than(MAX_TRANSACTION_DURATION)
    }

    fn is_disk_slower_than(&self, limit: Duration) -> bool {
        self.transaction_durations.get().iter().all(|&duration| duration >= limit)
    }

    /// Rewrites the metadata periodically, so that an idle controller notices a hung disk too. Verifies
    /// the database once per `get_verification_interval`, so that damage cannot reach a majority unnoticed.
    pub async fn run_disk_probes(
        self: &Rc<Self>,
        get_verification_interval: impl Fn() -> Duration,
    ) -> Infallible {
        let mut verification_time = Instant::now();
        loop {
            sleep(PROBE_INTERVAL).await;
            if verification_time.elapsed() >= get_verification_interval() {
                verification_time = Instant::now();
                self.queue.borrow_mut().is_verification_due = true;
            }
            if !self.queue.borrow().is_writer_running {
                self.enqueue_write(Vec::new(), Box::new(drop));
            }
        }
    }

    fn enqueue_write(self: &Rc<Self>, mutations: Vec<Mutation>, callback: Callback) {
        let mut queue = self.queue.borrow_mut();
        queue.mutations.extend(mutations);
        queue.callbacks.push(callback);
        if !mem::replace(&mut queue.is_writer_running, true) {
            spawn_local(self.clone().run_writer());
        }
    }

    async fn run_writer(self: Rc<Self>) {
        while !self.queue.borrow().callbacks.is_empty() {
            let callbacks = mem::take(&mut self.queue.borrow_mut().callbacks);
            if !self.failure.initialized()
                && let Err(error) = self.write_queued_mutations().await
            {
                let _ = self.failure.set(Arc::new(error));
            }
            let failure = self.failure.get().cloned();
            for callback in callbacks {
                callback(failure.clone().map_or(Ok(()), |error| Err(io::Error::other(error))));
            }
        }
        self.queue.borrow_mut().is_writer_running = false;
    }

    async fn write_queued_mutations(&self) -> io::Result<()> {
        let mutations = mem::take(&mut self.queue.borrow_mut().mutations);
        let metadata = self.metadata.borrow().clone();
        let is_verified = mem::take(&mut self.queue.borrow_mut().is_verification_due);
        let contents = is_verified.then(|| self.contents.borrow().clone());
        let start_time = Instant::now();
        self.transaction_start_time.set(Some(start_time));
        // A failed transaction leaves it set, because no later one succeeds.
        self.backend.write_batch(encode_value(&metadata), mutations).await?;
        self.transaction_durations.update(|[_, previous]| [previous, start_time.elapsed()]);
        if let Some(contents) = contents {
            self.backend.verify_contents(encode_value(&metadata), contents).await?;
        }
        self.runtime_position.write_record(&metadata)?;
        self.transaction_start_time.set(None);
        self.durable_metadata.replace(metadata);
        Ok(())
    }
}
