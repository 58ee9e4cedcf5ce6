//! A disk that counts its operations, so that its user can tell a hung disk from a slow one.

use std::cell::Cell;
use std::io;
use std::rc::Rc;

use bytes::Bytes;

use crate::{AlignedBuffer, Disk, Durability, File, IoFuture};

/// The operations of one kind since the disk was wrapped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OperationCounts {
    pub pending_count: u32,
    pub completed_count: u64,
}

/// Clones share the counts.
#[derive(Clone)]
pub struct WatchedDisk {
    disk: Rc<dyn Disk>,
    reads: Rc<Cell<OperationCounts>>,
    modifications: Rc<Cell<OperationCounts>>,
}

impl WatchedDisk {
    pub fn new(disk: Rc<dyn Disk>) -> Self {
        Self { disk, reads: Rc::default(), modifications: Rc::default() }
    }

    /// Returns the reads and the other operations apart, because a frozen filesystem still reads.
    pub fn get_counts(&self) -> [OperationCounts; 2] {
        [self.reads.get(), self.modifications.get()]
    }
}

impl Disk for WatchedDisk {
    fn open_file(&self, name: &str) -> io::Result<Rc<dyn File>> {
        Ok(Rc::new(WatchedFile { file: self.disk.open_file(name)?, disk: self.clone() }))
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.disk.get_available_bytes()
    }

    fn check_paths(&self) -> IoFuture<()> {
        self.disk.check_paths()
    }
}

struct WatchedFile {
    file: Rc<dyn File>,
    disk: WatchedDisk,
}

impl File for WatchedFile {
    fn read(&self, offset_bytes: u64, length_bytes: usize) -> IoFuture<AlignedBuffer> {
        count_operation(&self.disk.reads, self.file.read(offset_bytes, length_bytes))
    }

    fn write_vectored(
        &self,
        offset_bytes: u64,
        parts: &[&Bytes],
        durability: Durability,
    ) -> IoFuture<()> {
        let write = self.file.write_vectored(offset_bytes, parts, durability);
        count_operation(&self.disk.modifications, write)
    }

    fn sync(&self) -> IoFuture<()> {
        count_operation(&self.disk.modifications, self.file.sync())
    }

    fn allocate(&self, offset_bytes: u64, length_bytes: u64) -> IoFuture<()> {
        count_operation(&self.disk.modifications, self.file.allocate(offset_bytes, length_bytes))
    }

    fn set_length(&self, length_bytes: u64) -> IoFuture<()> {
        count_operation(&self.disk.modifications, self.file.set_length(length_bytes))
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }
}

/// An operation is pending from its first poll, since only then is its completion noticed.
fn count_operation<T: 'static>(
    counts: &Rc<Cell<OperationCounts>>,
    operation: IoFuture<T>,
) -> IoFuture<T> {
    let counts = Rc::clone(counts);
    Box::pin(async move {
        counts.update(|old| OperationCounts { pending_count: old.pending_count + 1, ..old });
        let _pending = PendingOperation(&counts);
        let result = operation.await;
        counts.update(|old| OperationCounts { completed_count: old.completed_count + 1, ..old });
        result
    })
}

struct PendingOperation<'a>(&'a Cell<OperationCounts>);

impl Drop for PendingOperation<'_> {
    fn drop(&mut self) {
        self.0.update(|old| OperationCounts { pending_count: old.pending_count - 1, ..old });
    }
}
