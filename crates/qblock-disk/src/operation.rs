//! Argument validation and the operation type that all backends share.

use std::future::{self, Future};
use std::io;

use bytes::{BufMut, Bytes};

use crate::write_arena::{build_write_data, is_directly_writable};
use crate::{ALIGNMENT_BYTES, AlignedBuffer, Durability, File, IoFuture};

/// A file operation that owns its buffer until it completes.
pub(crate) enum Operation {
    Read { offset_bytes: u64, buffer: AlignedBuffer },
    Write { offset_bytes: u64, data: Bytes, durability: Durability },
    Sync,
    Allocate { offset_bytes: u64, length_bytes: u64 },
    SetLength { length_bytes: u64 },
}

impl Operation {
    /// Returns the offset and length, in bytes, of the range that the operation names.
    pub(crate) fn get_range(&self) -> (u64, u64) {
        match self {
            Self::Read { offset_bytes, buffer } => (*offset_bytes, buffer.len() as u64),
            Self::Write { offset_bytes, data, .. } => (*offset_bytes, data.len() as u64),
            Self::Sync => (0, 0),
            Self::Allocate { offset_bytes, length_bytes } => (*offset_bytes, *length_bytes),
            Self::SetLength { length_bytes } => (0, *length_bytes),
        }
    }

    /// Adds one system call's `result_bytes` to `done_bytes`, and returns whether the operation is
    /// complete. A read that reached the end of the file is completed with zeros.
    pub(crate) fn record_transfer(
        &mut self,
        done_bytes: &mut usize,
        result_bytes: usize,
    ) -> io::Result<bool> {
        *done_bytes += result_bytes;
        match self {
            Self::Read { buffer, .. } => {
                if result_bytes == 0 || !result_bytes.is_multiple_of(ALIGNMENT_BYTES) {
                    buffer[*done_bytes..].fill(0);
                    return Ok(true);
                }
                Ok(*done_bytes == buffer.len())
            }
            Self::Write { .. } if result_bytes == 0 => Err(io::ErrorKind::WriteZero.into()),
            Self::Write { data, .. } => Ok(*done_bytes == data.len()),
            _ => Ok(true),
        }
    }
}

/// A backend's open file. It receives only aligned operations with a non-empty range.
pub(crate) trait RawFile {
    /// Whether a device reads the data of a write, and releases it on completion.
    const USES_DMA: bool = true;

    /// Starts `operation`. The future returns it, with the buffer of a read filled.
    fn submit_operation(
        &self,
        operation: Operation,
    ) -> impl Future<Output = io::Result<Operation>> + 'static;

    fn read_length(&self) -> io::Result<u64>;
}

fn validate_and_submit<T: 'static>(
    file: &impl RawFile,
    operation: Operation,
    get_output: fn(Operation) -> T,
) -> IoFuture<T> {
    let (offset_bytes, length_bytes) = operation.get_range();
    let is_in_range =
        offset_bytes.checked_add(length_bytes).is_some_and(|end| end <= i64::MAX as u64);
    if !is_in_range || !(offset_bytes | length_bytes).is_multiple_of(ALIGNMENT_BYTES as u64) {
        let message = format!(
            "offset_bytes={offset_bytes} and length_bytes={length_bytes} must be multiples of \
             {ALIGNMENT_BYTES} with a sum below 2^63"
        );
        return Box::pin(future::ready(Err(io::Error::new(io::ErrorKind::InvalidInput, message))));
    }
    if length_bytes == 0 && !matches!(operation, Operation::Sync | Operation::SetLength { .. }) {
        return Box::pin(future::ready(Ok(get_output(operation))));
    }
    let completion = file.submit_operation(operation);
    Box::pin(async move { completion.await.map(get_output) })
}

impl<F: RawFile> File for F {
    fn read(&self, offset_bytes: u64, length_bytes: usize) -> IoFuture<AlignedBuffer> {
        let buffer = AlignedBuffer::for_overwrite(length_bytes);
        validate_and_submit(self, Operation::Read { offset_bytes, buffer }, |operation| {
            match operation {
                Operation::Read { buffer, .. } => buffer,
                _ => unreachable!("a backend returns the operation that it was given"),
            }
        })
    }

    fn write_vectored(
        &self,
        offset_bytes: u64,
        parts: &[&Bytes],
        durability: Durability,
    ) -> IoFuture<()> {
        let length_bytes = parts.iter().map(|part| part.len()).sum();
        let copy_parts = |mut destination: &mut [u8]| {
            parts.iter().for_each(|part| destination.put_slice(part));
        };
        let data = match parts {
            &[part] if F::USES_DMA && is_directly_writable(part) => part.clone(),
            _ if F::USES_DMA => build_write_data(length_bytes, copy_parts),
            _ => {
                let mut buffer = AlignedBuffer::for_overwrite(length_bytes);
                copy_parts(&mut buffer);
                buffer.into_bytes()
            }
        };
        validate_and_submit(self, Operation::Write { offset_bytes, data, durability }, drop)
    }

    fn sync(&self) -> IoFuture<()> {
        validate_and_submit(self, Operation::Sync, drop)
    }

    fn allocate(&self, offset_bytes: u64, length_bytes: u64) -> IoFuture<()> {
        validate_and_submit(self, Operation::Allocate { offset_bytes, length_bytes }, drop)
    }

    fn set_length(&self, length_bytes: u64) -> IoFuture<()> {
        validate_and_submit(self, Operation::SetLength { length_bytes }, drop)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.read_length()
    }
}
