//! The open file descriptions of one file.
//!
//! Linux reports a writeback error once to each description. If concurrent syncs shared one, a sync
//! could succeed because another had received the error for its data. Each durable write in flight
//! therefore has a description of its own.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::OFlags;

use crate::location::FileLocation;
use crate::operation::Operation;
use crate::{Durability, MAX_DURABLE_WRITES};

pub(crate) struct Descriptors {
    shared: Arc<File>,
    /// One is in use while an operation holds a clone of it.
    durable: Vec<Arc<File>>,
    pub(crate) location: Arc<FileLocation>,
}

impl Descriptors {
    /// Opens or creates `path`, after the operations of its previous user have ended.
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        options.custom_flags(OFlags::DIRECT.bits() as i32);
        let shared = options.open(path)?;
        // The io_uring writes of a killed process outlive it, and could overwrite this process's
        // own. They keep its descriptions, and so their locks, until they complete.
        if shared.try_lock().is_err() {
            tracing::warn!(?path, "waiting for the disk writes of the previous process");
            shared.lock()?;
        }
        let hold_lock = |file: File| file.lock_shared().map(|()| Arc::new(file));
        let shared = hold_lock(shared)?;
        let durable = (0..MAX_DURABLE_WRITES).map(|_| hold_lock(options.open(path)?));
        let durable = durable.collect::<io::Result<_>>()?;
        let location = FileLocation::new(path, &shared)?;
        Ok(Self { shared, durable, location: location.into() })
    }

    /// Returns the description for `operation`, which must hold it until it completes.
    pub(crate) fn select_file(&self, operation: &Operation) -> io::Result<Arc<File>> {
        if !matches!(operation, Operation::Write { durability: Durability::Durable, .. }) {
            return Ok(Arc::clone(&self.shared));
        }
        self.durable.iter().find(|file| Arc::strong_count(file) == 1).cloned().ok_or_else(|| {
            io::Error::other(format!("more than {MAX_DURABLE_WRITES} durable writes are in flight"))
        })
    }

    pub(crate) fn read_length(&self) -> io::Result<u64> {
        Ok(self.shared.metadata()?.len())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::os::fd::AsRawFd;

    use super::{Descriptors, Durability, File, MAX_DURABLE_WRITES, Operation};

    #[test]
    fn gives_each_durable_write_its_own_locked_description() {
        let path = tempfile::NamedTempFile::new_in("/var/tmp").unwrap().into_temp_path();
        let descriptors = Descriptors::open(&path).unwrap();
        let write =
            Operation::Write { offset_bytes: 0, data: "".into(), durability: Durability::Durable };

        let mut files: Vec<_> = (0..).map_while(|_| descriptors.select_file(&write).ok()).collect();

        let numbers: BTreeSet<_> = files.iter().map(|file| file.as_raw_fd()).collect();
        assert_eq!(numbers.len(), MAX_DURABLE_WRITES);
        files.truncate(1);
        assert!(descriptors.select_file(&write).is_ok());
        drop(descriptors);
        assert!(File::open(&path).unwrap().try_lock().is_err());
    }
}
