//! The storage behind an export, and the results of requests to it.

use std::fmt;

use bytes::Bytes;

/// Storage behind an export. The server passes only nonempty ranges that lie within the export.
///
/// A write or discard must be durable and visible to every connection when it completes, so flush
/// and FUA need no method. The server polls each future to completion, also after a disconnect.
pub trait BlockDevice {
    /// The device's state at the arrival of a write or discard, which can start much later.
    type Stamp: Clone;

    fn create_stamp(&self) -> Self::Stamp;

    /// Reports that the connection has ended without `CMD_DISC`. Its unfinished writes may then fail.
    fn abandon_writes(&self);

    /// Returns consecutive segments whose lengths add up to `length`.
    fn read(
        &self,
        offset: u64,
        length: u32,
    ) -> impl Future<Output = Result<Vec<Segment>, RequestError>>;

    fn write(
        &self,
        stamp: Self::Stamp,
        offset: u64,
        data: Bytes,
    ) -> impl Future<Output = Result<(), RequestError>>;

    /// Makes exactly this range read as zeros. Serves both trim and write-zeroes.
    fn discard(
        &self,
        stamp: Self::Stamp,
        offset: u64,
        length: u32,
    ) -> impl Future<Output = Result<(), RequestError>>;

    /// Returns consecutive nonempty extents that cover a nonempty prefix of the range.
    fn list_extents(
        &self,
        offset: u64,
        length: u32,
    ) -> impl Future<Output = Result<Vec<Extent>, RequestError>>;

    /// Like [`Self::list_extents`], for one of the export's dirty bitmaps. Adjacent extents differ,
    /// and there are at most `max_count`.
    fn list_dirty_extents(
        &self,
        bitmap_name: &str,
        offset: u64,
        length: u32,
        max_count: usize,
    ) -> impl Future<Output = Result<Vec<DirtyExtent>, RequestError>>;
}

/// Part of the result of a read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Segment {
    Data(Bytes),
    /// This many zero bytes.
    Hole(u32),
}

impl Segment {
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Data(data) => data.len(),
            Self::Hole(length) => *length as usize,
        }
    }
}

/// Allocation status of a byte range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub length: u32,
    /// The range is unallocated and reads as zeros.
    pub is_hole: bool,
}

/// State of a byte range in a dirty bitmap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DirtyExtent {
    pub length: u32,
    pub is_dirty: bool,
}

/// Error numbers that the protocol defines. They equal Linux's `errno` values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum ErrorCode {
    NotPermitted = 1,
    Io = 5,
    OutOfMemory = 12,
    InvalidArgument = 22,
    NoSpace = 28,
    Overflow = 75,
    NotSupported = 95,
    Shutdown = 108,
}

impl ErrorCode {
    /// The specification tells clients to treat an undefined number as `EINVAL`.
    pub(crate) fn from_number(number: u32) -> Self {
        match number {
            1 => Self::NotPermitted,
            5 => Self::Io,
            12 => Self::OutOfMemory,
            28 => Self::NoSpace,
            75 => Self::Overflow,
            95 => Self::NotSupported,
            108 => Self::Shutdown,
            _ => Self::InvalidArgument,
        }
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::NotPermitted => "EPERM",
            Self::Io => "EIO",
            Self::OutOfMemory => "ENOMEM",
            Self::InvalidArgument => "EINVAL",
            Self::NoSpace => "ENOSPC",
            Self::Overflow => "EOVERFLOW",
            Self::NotSupported => "ENOTSUP",
            Self::Shutdown => "ESHUTDOWN",
        })
    }
}

/// Failure of one request. The connection stays usable, unless `code` is [`ErrorCode::Shutdown`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{code}: {message}")]
pub struct RequestError {
    pub code: ErrorCode,
    /// Reaches only clients that negotiated structured replies.
    pub message: String,
}

impl RequestError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    /// Makes the server close the connection and send no further reply. QEMU then reconnects and resends
    /// its requests, whereas it passes every error number to the guest.
    pub fn new_disconnection(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::Shutdown, message)
    }
}
