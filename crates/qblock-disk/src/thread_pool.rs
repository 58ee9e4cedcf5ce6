//! Blocking system calls on tokio's blocking pool, whose threads exist only while there is I/O.

use std::fs;
use std::future::Future;
use std::io::{self, IoSlice};
use std::rc::Rc;

use rustix::fs::{FallocateFlags, fallocate, fdatasync, ftruncate};
use rustix::io::{ReadWriteFlags, pread, pwritev2, retry_on_intr};
use tokio::task::spawn_blocking;

use crate::Durability;
use crate::descriptors::Descriptors;
use crate::operation::{Operation, RawFile};

pub(crate) fn get_write_flags(durability: Durability) -> ReadWriteFlags {
    match durability {
        Durability::Volatile => ReadWriteFlags::empty(),
        Durability::Durable => ReadWriteFlags::DSYNC,
    }
}

pub(crate) struct ThreadPoolFile {
    pub(crate) descriptors: Rc<Descriptors>,
}

impl RawFile for ThreadPoolFile {
    fn submit_operation(
        &self,
        operation: Operation,
    ) -> impl Future<Output = io::Result<Operation>> + 'static {
        let file = self.descriptors.select_file(&operation);
        let task = spawn_blocking(move || execute_operation(&*file?, operation));
        async move { task.await? }
    }

    fn read_length(&self) -> io::Result<u64> {
        self.descriptors.read_length()
    }
}

/// Blocks until `operation` is complete, continuing after short reads and writes.
pub(crate) fn execute_operation(
    file: &fs::File,
    mut operation: Operation,
) -> io::Result<Operation> {
    let (offset_bytes, length_bytes) = operation.get_range();
    let mut done_bytes = 0;
    loop {
        let position = offset_bytes + done_bytes as u64;
        let result_bytes = retry_on_intr(|| match &mut operation {
            Operation::Read { buffer, .. } => pread(file, &mut buffer[done_bytes..], position),
            Operation::Write { data, durability, .. } => {
                let slices = [IoSlice::new(&data[done_bytes..])];
                pwritev2(file, &slices, position, get_write_flags(*durability))
            }
            Operation::Sync => fdatasync(file).map(|()| 0),
            Operation::Allocate { .. } => {
                fallocate(file, FallocateFlags::empty(), position, length_bytes).map(|()| 0)
            }
            Operation::SetLength { .. } => ftruncate(file, length_bytes).map(|()| 0),
        })?;
        if operation.record_transfer(&mut done_bytes, result_bytes)? {
            return Ok(operation);
        }
    }
}
