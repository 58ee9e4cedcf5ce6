//! The node's own log position, in two files that a restore of its data directory leaves unchanged (R9).

use std::cell::Cell;
use std::fmt::Debug;
use std::io;
use std::path::Path;
use std::rc::Rc;

use futures::future::LocalBoxFuture;
use qblock_disk::OperationCounts;
use qblock_protocol::message::session::Witness;
use qblock_protocol::{ClusterId, HistoryId};
use qblock_quorum::Cluster;
use serde::{Deserialize, Serialize};

use crate::identity::Identity;
use crate::ticket_lock::TicketLock;
use crate::{NodeConfig, NodeError};

/// Exceeds the size of each encoded record.
pub(crate) const MAX_RECORD_BYTES: usize = 96;

/// One record in the machine's memory. It outlives the process, no disk image contains it, and a
/// reboot erases it.
pub trait RuntimeFile: Debug {
    /// Returns the record that the file had when it was opened. Zeros can follow it.
    fn get_initial_record(&self) -> Vec<u8>;

    /// Replaces the record atomically, without waiting for a device.
    fn write_record(&self, record: &[u8]);
}

/// One durable record outside the data directory.
pub trait WitnessFile: Debug {
    fn path(&self) -> &Path;

    /// Returns the last record that was written, and possibly earlier ones. Zeros can follow each.
    fn read_records(&self) -> LocalBoxFuture<'_, io::Result<Vec<Vec<u8>>>>;

    /// Durably replaces the record. Writes take effect in the order of the calls.
    fn write_record(&self, record: Vec<u8>) -> LocalBoxFuture<'_, io::Result<()>>;

    /// Returns whether the latest write needs the operator's attention, even if it succeeded.
    fn has_failed(&self) -> bool {
        false
    }
}

/// The record of a [`WitnessFile`]. Each cluster and history issues its own node identifiers.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct OwnPosition {
    pub cluster_id: ClusterId,
    pub history_id: Option<HistoryId>,
    pub witness: Witness,
}

/// The record of a [`RuntimeFile`].
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct RuntimePosition {
    pub position: OwnPosition,
    pub is_confirmed: bool,
}

impl RuntimePosition {
    pub fn write_to(&self, file: &dyn RuntimeFile) {
        let mut buffer = [0; MAX_RECORD_BYTES];
        file.write_record(postcard::to_slice(self, &mut buffer).expect("a position fits a record"));
    }
}

pub(crate) struct PositionFiles {
    cluster_id: ClusterId,
    runtime_file: Option<Rc<dyn RuntimeFile>>,
    witness_file: Option<Rc<dyn WitnessFile>>,
    cluster: Rc<Cluster>,
    identity: Rc<Identity>,
    /// Set once this start has compared its log with the files.
    is_writable: Cell<bool>,
    runtime_position: Cell<Option<RuntimePosition>>,
    witness_lock: TicketLock,
    requested_sequence: Cell<u64>,
    /// Covered by the witness file.
    stored_sequence: Cell<u64>,
    /// Counts the writes of the witness file that have succeeded or failed.
    ended_write_count: Cell<u64>,
}

impl PositionFiles {
    pub fn new(config: &NodeConfig, cluster: Rc<Cluster>, identity: Rc<Identity>) -> Self {
        Self {
            cluster_id: config.store.cluster_id,
            runtime_file: config.runtime_file.clone(),
            witness_file: config.witness_file.clone(),
            cluster,
            identity,
            is_writable: Cell::new(false),
            runtime_position: Cell::new(None),
            witness_lock: TicketLock::default(),
            requested_sequence: Cell::new(0),
            stored_sequence: Cell::new(0),
            ended_write_count: Cell::new(0),
        }
    }

    fn is_of_this_history(&self, position: &OwnPosition) -> bool {
        position.cluster_id == self.cluster_id
            && !self.cluster.state().is_other_history(position.history_id)
    }

    /// A retired node has no position until its retirement is durable, so the evidence for that is
    /// not overwritten earlier.
    fn get_own_position(&self) -> Option<OwnPosition> {
        let witness =
            Witness { member: self.identity.get_member()?, position: self.identity.get_position() };
        let history_id = self.cluster.state().history_id();
        Some(OwnPosition { cluster_id: self.cluster_id, history_id, witness })
    }

    /// Returns what the previous process has left, unless the machine has rebooted since.
    pub fn read_runtime_file(&self) -> Option<RuntimePosition> {
        let record = self.runtime_file.as_ref()?.get_initial_record();
        let runtime: RuntimePosition = postcard::from_bytes(&record).ok()?;
        self.is_of_this_history(&runtime.position).then_some(runtime)
    }

    pub async fn read_witness_file(&self) -> Result<Vec<Witness>, NodeError> {
        let Some(file) = &self.witness_file else { return Ok(Vec::new()) };
        let records = file.read_records().await.map_err(|error| convert_error(&**file, error))?;
        let positions = records.iter().filter_map(|record| postcard::from_bytes(record).ok());
        Ok(positions.filter(|it| self.is_of_this_history(it)).map(|it| it.witness).collect())
    }

    /// Replaces what the files have from earlier starts. A node whose witness file cannot be written
    /// starts all the same, because reads need it.
    pub async fn start_writing(&self) {
        self.is_writable.set(true);
        self.update_runtime_file();
        if let Some(file) = &self.witness_file {
            self.write_witness_file(&**file).await.ok();
        }
    }

    /// Must precede each reply that reports durable state.
    pub fn update_runtime_file(&self) {
        if let Some(file) = self.runtime_file.as_ref().filter(|_| self.is_writable.get())
            && let Some(position) = self.get_own_position()
        {
            let runtime = RuntimePosition { position, is_confirmed: self.identity.is_confirmed() };
            if self.runtime_position.replace(Some(runtime)) != Some(runtime) {
                runtime.write_to(&**file);
            }
        }
    }

    /// Returns whether the witness file covers `sequence`, which must be durable. One write serves
    /// all waiting callers. It fails if that write does, or if the incarnation has ended.
    pub async fn sync_witness_file(&self, sequence: u64) -> bool {
        let Some(file) = &self.witness_file else { return true };
        self.requested_sequence.update(|requested| requested.max(sequence));
        while self.stored_sequence.get() < sequence {
            let _guard = self.witness_lock.lock().await;
            if self.identity.get_member().is_none() {
                return false;
            }
            if self.stored_sequence.get() < sequence
                && self.write_witness_file(&**file).await.is_err()
            {
                // The disk watchdog takes the node out of service only for a write that hangs.
                self.requested_sequence.set(self.stored_sequence.get());
                return false;
            }
        }
        true
    }

    /// Like [`Self::sync_witness_file`], and also completes the requests of cancelled callers.
    pub async fn flush_witness_file(&self, sequence: u64) {
        self.sync_witness_file(sequence.max(self.requested_sequence.get())).await;
    }

    /// Writes the witness file even if it is current, so that an idle node finds its failure.
    pub async fn probe_witness_file(&self) {
        if let Some(file) = self.witness_file.as_ref().filter(|_| self.is_writable.get()) {
            let _guard = self.witness_lock.lock().await;
            self.write_witness_file(&**file).await.ok();
        }
    }

    async fn write_witness_file(&self, file: &dyn WitnessFile) -> io::Result<()> {
        if let Some(position) = self.get_own_position() {
            let record = postcard::to_stdvec(&position).expect("a position serializes");
            let result = file.write_record(record).await;
            self.ended_write_count.update(|count| count + 1);
            result?;
            self.stored_sequence.set(position.witness.position.sequence);
        }
        Ok(())
    }

    pub fn has_witness_file_failed(&self) -> bool {
        self.witness_file.as_ref().is_some_and(|file| file.has_failed())
    }

    /// Returns the progress of the witness file's writes, for the disk watchdog.
    pub fn get_witness_file_counts(&self) -> OperationCounts {
        let completed_count = self.ended_write_count.get();
        let is_pending = self.stored_sequence.get() < self.requested_sequence.get()
            && self.identity.get_member().is_some();
        OperationCounts { pending_count: is_pending.into(), completed_count }
    }
}

fn convert_error(file: &dyn WitnessFile, source: io::Error) -> NodeError {
    NodeError::WitnessFile { path: file.path().into(), source }
}
