//! The contract that every disk backend implements.

use std::future::Future;
use std::io;
use std::pin::Pin;
use std::rc::Rc;

use bytes::Bytes;
use rustix::io::Errno;

use crate::AlignedBuffer;

/// Upper bound of one file's [`Durability::Durable`] writes in flight. A further one can fail.
pub const MAX_DURABLE_WRITES: usize = 20;

/// Result of an operation that was already submitted. Dropping it does not cancel the operation.
pub type IoFuture<T> = Pin<Box<dyn Future<Output = io::Result<T>>>>;

/// What the successful completion of a write guarantees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// Later reads return the data. It is durable after a [`File::sync`] submitted afterwards.
    Volatile,
    /// This write is durable, with the file length that it needs (`RWF_DSYNC`). Other writes may not be.
    Durable,
}

/// One directory of named files, used by one thread inside a tokio `LocalSet`.
pub trait Disk {
    /// Opens the file `name`, first creating it durably and empty if it does not exist. Blocks until
    /// every other opener has closed it and has no operation in flight.
    fn open_file(&self, name: &str) -> io::Result<Rc<dyn File>>;

    /// Returns the bytes that the filesystem can still allocate.
    fn get_available_bytes(&self) -> io::Result<u64>;

    /// Fails if a file that was opened is no longer the one at its path, so that no restart would
    /// find what is written to it.
    /// The call submits the check, which does not block this thread.
    fn check_paths(&self) -> IoFuture<()> {
        Box::pin(async { Ok(()) })
    }
}

/// An open file.
///
/// Each operation is submitted by the call, not by the first poll. Operations in flight complete in
/// any order, so the caller must not overlap a write with another operation on the same range. A
/// crash keeps any subset of the 512-byte sectors of writes that are not yet durable.
///
/// Offsets and lengths must be multiples of [`ALIGNMENT_BYTES`](crate::ALIGNMENT_BYTES), else the
/// result is `InvalidInput`. A full filesystem gives `StorageFull`, possibly after applying a part
/// of the operation.
pub trait File {
    /// Reads exactly `length_bytes`. Holes and bytes past the end of the file read as zeros.
    fn read(&self, offset_bytes: u64, length_bytes: usize) -> IoFuture<AlignedBuffer>;

    /// Writes the concatenation of `parts`, extending the file if needed. Only their total length
    /// must be aligned. They are copied, except for one from [`build_write_data`](crate::build_write_data).
    fn write_vectored(
        &self,
        offset_bytes: u64,
        parts: &[&Bytes],
        durability: Durability,
    ) -> IoFuture<()>;

    /// Like [`Self::write_vectored`], with one part.
    fn write(&self, offset_bytes: u64, data: Bytes, durability: Durability) -> IoFuture<()> {
        self.write_vectored(offset_bytes, &[&data], durability)
    }

    /// Makes every operation on this file that completed before this call durable (`fdatasync`).
    /// After an error those operations may be lost even if a later sync succeeds.
    fn sync(&self) -> IoFuture<()>;

    /// Allocates the range from the filesystem, extending the file if needed and keeping its data.
    fn allocate(&self, offset_bytes: u64, length_bytes: u64) -> IoFuture<()>;

    /// Truncates the file, or extends it with a hole.
    fn set_length(&self, length_bytes: u64) -> IoFuture<()>;

    /// Returns the file length in bytes.
    fn get_length(&self) -> io::Result<u64>;
}

/// Returns whether a read's `error` can mean that the device has lost a sector. Linux reports a
/// medium error as `ENODATA`, a failed integrity check as `EILSEQ`, and either as `EIO`.
pub fn is_medium_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::NODATA | Errno::ILSEQ))
}
