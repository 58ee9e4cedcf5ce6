//! Blocking system calls on tokio's blocking pool, whose threads exist only while there is I/O.

use std::fs;
use std::future::Future;
use std::io::{self, IoSlice};
use std::rc::Rc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, fallocate, fdatasync, ftruncate};
use rustix::io::{Errno, ReadWriteFlags, pread, pwritev2, retry_on_intr};
use tokio::task::spawn_blocking;

use crate::Durability;
use crate::descriptors::Descriptors;
use crate::operation::{Operation, RawFile};

/// `EAGAIN` means that the kernel lacks a resource. It fails an operation once it has lasted this long.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(10);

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
        let result_bytes = retry_system_call(RETRY_TIMEOUT, || match &mut operation {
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

/// Repeats `call` after `EINTR`, and after `EAGAIN` with a delay until `timeout`. Both backends use it.
fn retry_system_call(
    timeout: Duration,
    mut call: impl FnMut() -> Result<usize, Errno>,
) -> Result<usize, Errno> {
    let mut first_failure_time = None;
    loop {
        match retry_on_intr(&mut call) {
            Err(Errno::AGAIN)
                if first_failure_time.get_or_insert_with(Instant::now).elapsed() < timeout =>
            {
                sleep(RETRY_DELAY)
            }
            result => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Errno, RETRY_DELAY, RETRY_TIMEOUT, retry_system_call};

    #[test]
    fn repeats_call_after_transient_errors_only() {
        let mut results = [Err(Errno::AGAIN), Err(Errno::INTR), Ok(7), Err(Errno::IO)].into_iter();
        let mut call = || results.next().unwrap();

        assert_eq!(retry_system_call(RETRY_TIMEOUT, &mut call), Ok(7));
        assert_eq!(retry_system_call(RETRY_TIMEOUT, &mut call), Err(Errno::IO));
    }

    #[test]
    fn fails_after_few_attempts_if_eagain_lasts() {
        let mut call_count = 0;

        let result = retry_system_call(3 * RETRY_DELAY, || {
            call_count += 1;
            Err(Errno::AGAIN)
        });

        assert_eq!(result, Err(Errno::AGAIN));
        assert!((2..=4).contains(&call_count), "call_count={call_count}");
    }
}
