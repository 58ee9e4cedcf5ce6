//! The position of a controller's database, in a file on tmpfs that no disk image contains.
//!
//! A database that contains this position was not rolled back, so the restarted process is as confirmed
//! as its predecessor. Only a reboot, which erases the file, makes the controllers wait for the nodes.

use std::cell::Cell;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use qblock_protocol::guard;
use qblock_protocol::message::session::LogPosition;
use serde::{Deserialize, Serialize};

use super::RaftId;
use super::storage::Metadata;

/// Exceeds the size of each encoded record. Every write has this size, so only the first one allocates.
const RECORD_BYTES: usize = 64;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Record {
    raft_id: RaftId,
    position: LogPosition,
    confirmed_term: Option<u64>,
}

/// The default value has no file, so that every start counts as a reboot.
#[derive(Default)]
pub(super) struct RuntimePosition {
    file: Option<File>,
    /// The latest term in which the controller led or followed with a state known to be current.
    confirmed_term: Cell<Option<u64>>,
}

impl RuntimePosition {
    /// Inherits the previous process's confirmation if `metadata`, which is durable, contains its position.
    pub fn open(path: &Path, metadata: &Metadata) -> io::Result<Self> {
        let mut options = File::options();
        let file = options.write(true).create(true).truncate(false).mode(0o600).open(path)?;
        let previous = postcard::from_bytes(&fs::read(path)?).ok().filter(|record: &Record| {
            !guard!("R22.controller-compares-runtime-position")
                || (record.raft_id == metadata.raft_id
                    && metadata.history.is_consistent_with(record.position))
        });
        let confirmed_term = previous
            .and_then(|record| record.confirmed_term)
            .filter(|_| guard!("R22.controller-inherits-confirmation"));
        let position = Self { file: Some(file), confirmed_term: Cell::new(confirmed_term) };
        position.write_record(metadata)?;
        Ok(position)
    }

    pub fn get_confirmed_term(&self) -> Option<u64> {
        self.confirmed_term.get()
    }

    pub fn set_confirmed_term(&self, term: u64, durable_metadata: &Metadata) {
        if self.confirmed_term.replace(Some(term)) != Some(term) {
            // After a failure the next start merely waits for the nodes, and the next transaction fails.
            self.write_record(durable_metadata).ok();
        }
    }

    /// Must follow each transaction, before anything reports it as durable.
    pub fn write_record(&self, durable_metadata: &Metadata) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let record = Record {
            raft_id: durable_metadata.raft_id,
            position: durable_metadata.history.position(),
            confirmed_term: self.confirmed_term.get(),
        };
        let mut buffer = [0; RECORD_BYTES];
        postcard::to_slice(&record, &mut buffer).expect("a record fits RECORD_BYTES");
        file.write_all_at(&buffer, 0)
    }
}
