//! The order in which the store's mutations, the cluster state and the metadata become durable.
//!
//! A change of the cluster state or metadata takes effect in memory at once and is queued for the
//! journal. Every store mutation follows [`DurableLog::wait_for_space`], which logs the queue
//! first, so no crash keeps a mutation without the state that permitted it.

use std::cell::{RefCell, RefMut};
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::guard;
use qblock_quorum::Cluster;
use qblock_store::{JournalError, LogSequence, Store, WriteError};
use tokio::time::sleep;

use crate::journal::Journal;
use crate::position_files::PositionFiles;
use crate::ticket_lock::TicketLock;
use crate::voted_sequences::{VoteScope, VotedSequences};

/// Delay before a journal write that the store refused as busy is repeated.
const JOURNAL_RETRY_DELAY: Duration = Duration::from_millis(1);
/// Interval between checks of a filesystem that has no space for the journal's snapshot.
const SPACE_RETRY_DELAY: Duration = Duration::from_millis(500);

/// No wait returns after a failure that stops the node.
pub(crate) struct DurableLog {
    store: Store,
    cluster: Rc<Cluster>,
    journal: Rc<Journal>,
    /// Held by the first of the client requests that wait for log space.
    queue: TicketLock,
    position_files: PositionFiles,
    voted_sequences: RefCell<VotedSequences>,
}

impl DurableLog {
    pub fn new(
        store: Store,
        cluster: Rc<Cluster>,
        journal: Rc<Journal>,
        position_files: PositionFiles,
    ) -> Self {
        Self {
            store,
            cluster,
            journal,
            queue: TicketLock::default(),
            position_files,
            voted_sequences: RefCell::default(),
        }
    }

    pub fn position_files(&self) -> &PositionFiles {
        &self.position_files
    }

    /// Must precede each vote. The witnesses, the witness file and the partners of `scope` soon cover
    /// `sequence`.
    pub fn record_vote(&self, sequence: u64, scope: VoteScope) {
        self.voted_sequences().record_vote(sequence, scope, &self.cluster);
        self.update_runtime_file();
    }

    fn update_runtime_file(&self) {
        if guard!("R9.vote-follows-runtime-position") {
            self.position_files.update_runtime_file();
        }
    }

    pub fn voted_sequences(&self) -> RefMut<'_, VotedSequences> {
        self.voted_sequences.borrow_mut()
    }

    /// Waits until the witness file covers every vote so far.
    pub async fn flush_witness_file(&self) {
        let sequence = self.voted_sequences().get_latest_sequence();
        let sequence = guard!("R9.background-file-sync", sequence, else 0);
        self.position_files.flush_witness_file(sequence).await;
    }

    /// Logs the queued journal changes, then waits like `Store::wait_for_log_space`.
    pub async fn wait_for_space(&self, mutation_count: usize, data_bytes: usize) {
        loop {
            self.wait_until_journal_logged().await;
            suspend_on_error(self.store.wait_for_log_space(mutation_count, data_bytes).await).await;
            if self.journal.get_queued_bytes() == 0 {
                return;
            }
        }
    }

    /// Like [`Self::wait_for_space`], but callers continue in the order of their calls. They thus
    /// take their key locks in order, and no backlog of accepts overtakes the marks between them.
    pub async fn queue_for_space(&self, mutation_count: usize, data_bytes: usize) {
        let _guard = self.queue.lock().await;
        self.wait_for_space(mutation_count, data_bytes).await;
    }

    /// Waits until `sequence` and the present cluster state and metadata are durable.
    pub async fn wait_until_durable(&self, sequence: LogSequence) {
        self.wait_for_sequence(self.include_metadata(sequence).await).await;
    }

    /// Logs the queued journal changes, and returns a sequence that covers them and `sequence`.
    pub async fn include_metadata(&self, sequence: LogSequence) -> LogSequence {
        self.wait_until_journal_logged().await;
        sequence.max(self.journal.get_sequence())
    }

    /// Waits until a result of [`Self::include_metadata`] is durable.
    pub async fn wait_for_sequence(&self, sequence: LogSequence) {
        suspend_on_error(self.store.wait_until_durable(sequence).await).await;
        self.update_runtime_file();
    }

    /// Waits until the other nodes' positions in the journal are durable, which no vote awaits.
    pub async fn wait_until_positions_durable(&self) {
        self.wait_until_journal_logged().await;
        self.wait_for_sequence(self.journal.get_end_sequence()).await;
    }

    pub fn is_metadata_durable(&self) -> bool {
        self.journal.get_queued_bytes() == 0
            && self.journal.get_sequence() <= self.store.get_durable_sequence()
    }

    /// Waits until the present cluster state and metadata are durable.
    pub async fn wait_until_metadata_durable(&self) {
        self.wait_until_durable(LogSequence::default()).await;
    }

    /// Waits until the present entries, cluster state and metadata are durable.
    pub async fn wait_until_all_durable(&self) {
        self.wait_until_durable(self.store.get_latest_sequence()).await;
    }

    /// Waits until the commit marks are durable too, which no other wait covers.
    pub async fn wait_until_marks_durable(&self) {
        suspend_on_error(self.store.flush().await).await;
    }

    /// Calls `Store::verify_log`, and replaces a damaged snapshot of the journal from memory.
    pub async fn verify_metadata(&self) {
        suspend_on_error(self.store.verify_log().await).await;
        if self.store.is_snapshot_damaged() {
            self.wait_for_space(1, 0).await;
            // After a refusal, the next call retries.
            let result = self.journal.write_snapshot(&self.store, &self.cluster.state());
            tracing::warn!(?result, "replacing the journal's damaged snapshot");
            self.wait_until_all_durable().await;
        }
    }

    /// Makes changes durable that no request waits for. Returns the error that stops the node.
    pub async fn run_journal_writer(&self, group_count: u32) -> JournalError {
        loop {
            if let Err(error) = self.log_journal_changes().await {
                return error;
            }
            self.journal.reserve_state_space(&self.store, &self.cluster.state(), group_count);
            if let Err(failure) =
                self.store.wait_until_durable(self.journal.get_end_sequence()).await
            {
                return WriteError::from(failure).into();
            }
            self.journal.wait_for_change().await;
        }
    }

    async fn wait_until_journal_logged(&self) {
        if self.journal.get_queued_bytes() > 0 {
            // Boxed to keep the futures of the request handlers small.
            suspend_on_error(Box::pin(self.log_journal_changes()).await).await;
        }
    }

    async fn log_journal_changes(&self) -> Result<(), JournalError> {
        while let queued_bytes @ 1.. = self.journal.get_queued_bytes() {
            self.store.wait_for_log_space(1, queued_bytes).await.map_err(WriteError::from)?;
            let result = self.journal.write_queue(&self.store, &self.cluster.state());
            match result {
                Err(JournalError::Write(WriteError::Busy { .. })) => {
                    sleep(JOURNAL_RETRY_DELAY).await;
                }
                Err(JournalError::SnapshotSpaceRequired { snapshot_bytes }) => {
                    self.store.wait_for_state_space().await.map_err(WriteError::from)?;
                    while self.store.get_max_state_bytes() < snapshot_bytes
                        && self.journal.get_queued_bytes() == queued_bytes
                    {
                        sleep(SPACE_RETRY_DELAY).await;
                        self.store.probe_filesystem();
                    }
                }
                result => result?,
            }
        }
        Ok(())
    }
}

/// `Node::run` reports the error. Nothing becomes durable after it, so no reply may follow.
async fn suspend_on_error<E>(result: Result<(), E>) {
    if result.is_err() {
        pending().await
    }
}
