//! The redb file. Every value has the envelope of `crate::encoding`.
//!
//! | Table | Key | Value |
//! | --- | --- | --- |
//! | `entries` | Log index | `entry::StoredEntry` |
//! | `singletons` | `metadata` | `storage::Metadata` |
//! | `singletons` | `snapshot` | `applied_state::AppliedState` |

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::Bytes;
use qblock_disk::is_medium_error;
use redb::backends::InMemoryBackend;
use redb::{ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};

use crate::DecodeError;
use crate::encoding::open_envelope;

const FILE_NAME: &str = "raft.redb";
/// The latest database that was damaged or rolled back. Nothing reads it.
const DISCARDED_FILE_NAME: &str = "raft.redb.discarded";
/// A new database until it is complete.
const REPLACEMENT_FILE_NAME: &str = "raft.redb.new";
/// The file is read only when it is opened or verified.
const CACHE_BYTES: usize = 4 << 20;
const RESERVE_BYTES: u64 = 16 << 20;

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const SINGLETONS: TableDefinition<&str, &[u8]> = TableDefinition::new("singletons");
const METADATA_KEY: &str = "metadata";
const SNAPSHOT_KEY: &str = "snapshot";

#[derive(Debug)]
pub(super) enum DatabaseError {
    /// The content cannot be trusted, and the controller must rejoin without it.
    Damaged(String),
    /// The device reports an error, which can be permanent or not.
    Unreadable(io::Error),
    /// The filesystem is full, or the previous Raft instance has yet to close the file.
    Unavailable(io::Error),
    Io(io::Error),
}

impl From<io::Error> for DatabaseError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof => Self::Damaged(error.to_string()),
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Self::Unavailable(error),
            _ if is_medium_error(&error) => Self::Unreadable(error),
            _ => Self::Io(error),
        }
    }
}

impl From<redb::Error> for DatabaseError {
    fn from(error: redb::Error) -> Self {
        match error {
            redb::Error::Corrupted(reason) => Self::Damaged(reason),
            redb::Error::Io(error) => error.into(),
            // No release has written an earlier file format, and redb reads the version before its checksum.
            redb::Error::UpgradeRequired(_) => Self::Damaged(error.to_string()),
            redb::Error::DatabaseAlreadyOpen => Self::Unavailable(io::Error::other(error)),
            error => Self::Io(io::Error::other(error)),
        }
    }
}

impl From<DecodeError> for DatabaseError {
    fn from(error: DecodeError) -> Self {
        match error {
            DecodeError::Damaged => Self::Damaged(error.to_string()),
            // Another version of the program wrote the value, and may still need it.
            DecodeError::UnsupportedVersion(_) | DecodeError::Malformed(_) => {
                Self::Io(io::Error::other(error))
            }
        }
    }
}

pub(super) enum Mutation {
    InsertEntry(u64, Bytes),
    RemoveEntries(RangeInclusive<u64>),
    ReplaceSnapshot(Bytes),
}

/// Everything in the database except the metadata.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Contents {
    pub entries: BTreeMap<u64, Bytes>,
    pub snapshot: Option<Bytes>,
}

impl Contents {
    pub fn apply_mutation(&mut self, mutation: &Mutation) {
        match mutation {
            Mutation::InsertEntry(index, bytes) => drop(self.entries.insert(*index, bytes.clone())),
            Mutation::RemoveEntries(indexes) => {
                self.entries.retain(|index, _| !indexes.contains(index))
            }
            Mutation::ReplaceSnapshot(bytes) => self.snapshot = Some(bytes.clone()),
        }
    }
}

pub(super) struct Database {
    tables: redb::Database,
    /// Dropped last, because redb can shrink the file when it closes.
    reserve: SpaceReserve,
}

/// Keeps filesystem blocks allocated in and beyond the file, so that a volume can still be attached
/// or deleted after another program has filled the filesystem (R14).
struct SpaceReserve(File);

impl SpaceReserve {
    /// Must follow each use of the file, since shrinking it also frees the blocks beyond its end.
    fn allocate_blocks(&self) {
        let result = self.0.metadata().and_then(|metadata| {
            Ok(fallocate(&self.0, FallocateFlags::KEEP_SIZE, 0, metadata.len() + RESERVE_BYTES)?)
        });
        if let Err(error) = result {
            tracing::debug!(%error, "cannot allocate the database's whole reserve");
        }
    }
}

impl Drop for SpaceReserve {
    fn drop(&mut self) {
        self.allocate_blocks();
    }
}

impl Database {
    /// Opens or creates the database, and verifies the checksums of all its pages.
    pub fn open(directory: &Path) -> Result<Self, DatabaseError> {
        Ok(Self::open_file(directory, FILE_NAME)?)
    }

    /// Atomically replaces the database of `directory` by one with `metadata` and `contents`.
    pub fn replace(
        directory: &Path,
        metadata: &[u8],
        contents: Contents,
    ) -> Result<Self, redb::Error> {
        let path = directory.join(REPLACEMENT_FILE_NAME);
        // An interrupted replacement has left its file.
        File::create(&path).and_then(|_| fs::remove_file(&path))?;
        let database = Self::open_file(directory, REPLACEMENT_FILE_NAME)?;
        let entries = contents.entries.into_iter();
        let mutations = (entries.map(|(index, bytes)| Mutation::InsertEntry(index, bytes)))
            .chain(contents.snapshot.map(Mutation::ReplaceSnapshot));
        database.write_batch(metadata, mutations.collect())?;
        fs::rename(path, directory.join(FILE_NAME))?;
        File::open(directory)?.sync_all()?;
        Ok(database)
    }

    /// Fails unless the disk has intact pages with exactly `metadata` and `contents`.
    pub fn verify_contents(
        &mut self,
        metadata: &[u8],
        contents: &Contents,
    ) -> Result<(), redb::Error> {
        fadvise(&self.reserve.0, 0, None, Advice::DontNeed).map_err(io::Error::from)?;
        let is_intact = self.tables.check_integrity()?;
        self.reserve.allocate_blocks();
        let (stored_metadata, stored_contents) = self.read_all()?;
        if is_intact && stored_metadata.as_deref() == Some(metadata) && stored_contents == *contents
        {
            return Ok(());
        }
        Err(redb::Error::Corrupted("the file differs from the copy in memory".into()))
    }

    fn open_file(directory: &Path, file_name: &str) -> Result<Self, redb::Error> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let reserve = SpaceReserve(options.open(directory.join(file_name))?);
        File::open(directory)?.sync_all()?;
        // After a failed sync Linux keeps the unwritten pages in its cache and marks them clean.
        // The integrity check must read what the disk holds.
        reserve.0.sync_data()?;
        fadvise(&reserve.0, 0, None, Advice::DontNeed).map_err(io::Error::from)?;
        let mut builder = redb::Database::builder();
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
        let tables = builder.create(directory.join(file_name))?;
        Ok(Self { tables, reserve })
    }

    /// Returns the encoded metadata, which a new database lacks, and the other contents.
    pub fn read_all(&self) -> Result<(Option<Bytes>, Contents), redb::Error> {
        // Unlike a read transaction, this one also opens tables that do not exist yet.
        let transaction = self.tables.begin_write()?;
        let singletons = transaction.open_table(SINGLETONS)?;
        let read_singleton = |key| {
            singletons
                .get(key)
                .map(|value| value.map(|value| Bytes::copy_from_slice(value.value())))
        };
        let mut contents =
            Contents { snapshot: read_singleton(SNAPSHOT_KEY)?, ..Contents::default() };
        for row in transaction.open_table(ENTRIES)?.iter()? {
            let (index, entry) = row?;
            contents.entries.insert(index.value(), Bytes::copy_from_slice(entry.value()));
        }
        Ok((read_singleton(METADATA_KEY)?, contents))
    }

    /// Writes one transaction, which is durable on return.
    pub fn write_batch(
        &self,
        metadata: &[u8],
        mutations: Vec<Mutation>,
    ) -> Result<(), redb::Error> {
        let mut transaction = self.tables.begin_write()?;
        // After a one-phase commit and a crash, redb takes a damaged last transaction for a torn one
        // and silently returns to its predecessor, which would undo a vote or an acknowledged entry.
        transaction.set_two_phase_commit(true);
        {
            let mut singletons = transaction.open_table(SINGLETONS)?;
            let mut entries = transaction.open_table(ENTRIES)?;
            singletons.insert(METADATA_KEY, metadata)?;
            for mutation in mutations {
                match mutation {
                    Mutation::InsertEntry(index, bytes) => drop(entries.insert(index, &*bytes)?),
                    Mutation::RemoveEntries(indexes) => entries.retain_in(indexes, |_, _| false)?,
                    Mutation::ReplaceSnapshot(bytes) => {
                        drop(singletons.insert(SNAPSHOT_KEY, &*bytes)?)
                    }
                }
            }
        }
        transaction.commit()?;
        self.reserve.allocate_blocks();
        Ok(())
    }
}

/// Returns whether `directory` has an intact database that the next start converts. It opens a copy in
/// memory, because redb writes to a file that it opens.
pub fn has_earlier_format(directory: &Path) -> bool {
    let read_metadata = || -> Result<_, redb::Error> {
        let (bytes, copy) = (fs::read(directory.join(FILE_NAME))?, InMemoryBackend::new());
        copy.set_len(bytes.len() as u64)?;
        copy.write(0, &bytes)?;
        let tables = redb::Database::builder()
            .set_check_integrity_on_open(true)
            .create_with_backend(copy)?;
        let singletons = tables.begin_read()?.open_table(SINGLETONS)?;
        Ok(singletons.get(METADATA_KEY)?.map(|value| value.value().to_vec()))
    };
    read_metadata().ok().flatten().is_some_and(|bytes| {
        open_envelope(&bytes)
            .is_ok_and(|(version, _)| qblock_migration::FORMAT_VERSIONS.contains(&version))
    })
}

/// Distinguishes an unreadable file from one whose writes or syncs fail with the same error.
pub(super) fn has_read_error(directory: &Path) -> bool {
    let read_file = || {
        let (file, mut buffer, mut offset) =
            (File::open(directory.join(FILE_NAME))?, vec![0; 1 << 20], 0);
        while let length @ 1.. = file.read_at(&mut buffer, offset)? {
            offset += length as u64;
        }
        io::Result::Ok(())
    };
    read_file().is_err_and(|error| is_medium_error(&error))
}

/// Makes the stopped controller of `directory` empty, and keeps its database under another name.
pub fn discard_database(directory: &Path) -> io::Result<()> {
    match fs::rename(directory.join(FILE_NAME), directory.join(DISCARDED_FILE_NAME)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| File::open(directory)?.sync_all()),
    }
}
