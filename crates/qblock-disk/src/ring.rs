//! The io_uring backend.
//!
//! A call queues its operation and wakes the driver task. That task runs after the other ready
//! tasks, so one `io_uring_enter` submits everything that they queued. The tokio reactor watches the
//! ring's file descriptor, and completions are read from shared memory without a system call.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::{Future, poll_fn};
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::{fs, io};

use io_uring::types::{Fd, FsyncFlags};
use io_uring::{IoUring, opcode, squeue};
use rustix::fd::AsRawFd;
use slab::Slab;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::spawn_local;

use crate::descriptors::Descriptors;
use crate::operation::{Operation, RawFile};
use crate::thread_pool::{execute_operation, get_write_flags};

/// Upper bound of the operations in the kernel. It keeps both ring queues from overflowing.
const QUEUE_DEPTH: usize = 256;
/// Upper bound of one submission entry's length, whose field has 32 bits.
const MAX_TRANSFER_BYTES: u64 = 1 << 30;

pub(crate) struct Ring {
    driver: RefCell<Driver>,
}

struct Driver {
    ring: AsyncFd<IoUring>,
    /// Unfinished requests. The key is the `user_data` of the submission entry.
    requests: Slab<Request>,
    /// Keys of the requests that are not in the submission queue or the kernel.
    queued_keys: VecDeque<usize>,
    waker: Waker,
}

struct Request {
    file: Arc<fs::File>,
    operation: Operation,
    done_bytes: usize,
    sender: oneshot::Sender<io::Result<Operation>>,
}

pub(crate) struct RingFile {
    pub(crate) ring: Rc<Ring>,
    pub(crate) descriptors: Rc<Descriptors>,
}

impl Ring {
    /// Creates a ring and spawns its driver task, which ends when the ring is dropped.
    #[allow(unsafe_code)]
    pub(crate) fn start() -> io::Result<Rc<Self>> {
        // Without `setup_coop_taskrun`, each completion interrupts this thread while it runs.
        let ring = IoUring::builder().setup_coop_taskrun().build(QUEUE_DEPTH as u32)?;
        // SAFETY: `ring` owns its descriptor and never replaces or closes it before it is dropped.
        let ring = unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?;
        let driver = RefCell::new(Driver {
            ring,
            requests: Slab::new(),
            queued_keys: VecDeque::new(),
            waker: Waker::noop().clone(),
        });
        let ring = Rc::new(Self { driver });
        let weak_ring = Rc::downgrade(&ring);
        spawn_local(poll_fn(move |context| match weak_ring.upgrade() {
            Some(ring) => ring.driver.borrow_mut().poll_ring(context),
            None => Poll::Ready(()),
        }));
        Ok(ring)
    }
}

impl RawFile for RingFile {
    fn submit_operation(
        &self,
        operation: Operation,
    ) -> impl Future<Output = io::Result<Operation>> + 'static {
        let (sender, receiver) = oneshot::channel();
        match self.descriptors.select_file(&operation) {
            Err(error) => drop(sender.send(Err(error))),
            Ok(file) if matches!(operation, Operation::SetLength { .. }) => {
                // `IORING_OP_FTRUNCATE` would require Linux 6.9.
                Request { file, operation, done_bytes: 0, sender }.execute_on_thread_pool();
            }
            Ok(file) => {
                let mut driver = self.ring.driver.borrow_mut();
                let key =
                    driver.requests.insert(Request { file, operation, done_bytes: 0, sender });
                driver.queued_keys.push_back(key);
                if driver.queued_keys.len() == 1 {
                    driver.waker.wake_by_ref();
                }
            }
        }
        async move { receiver.await.map_err(io::Error::other)? }
    }

    fn read_length(&self) -> io::Result<u64> {
        self.descriptors.read_length()
    }
}

impl Driver {
    /// Submits and completes what it can. Returns `Ready` only when the runtime shuts down.
    fn poll_ring(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.waker.clone_from(context.waker());
        // Readiness is cleared before the completion queue is read, so no completion is missed.
        while let Poll::Ready(readiness) = self.ring.poll_read_ready(context) {
            let Ok(mut readiness) = readiness else { return Poll::Ready(()) };
            readiness.clear_ready();
        }
        self.submit_queued_requests(0);
        self.handle_completions();
        if self.can_submit() || !self.ring.get_mut().submission().is_empty() {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn can_submit(&self) -> bool {
        !self.queued_keys.is_empty() && self.requests.len() - self.queued_keys.len() < QUEUE_DEPTH
    }

    /// Enters the kernel if there is work, and blocks for `completion_count` completions.
    #[allow(unsafe_code)]
    fn submit_queued_requests(&mut self, completion_count: usize) {
        while self.can_submit()
            && let Some(key) = self.queued_keys.pop_front()
        {
            let entry = self.requests[key].build_entry().user_data(key as u64);
            // SAFETY: `entry` refers to a heap buffer and a descriptor that `requests[key]` owns.
            // Only its completion accesses or removes that request, and `drop` waits for all of them.
            unsafe { self.ring.get_mut().submission().push(&entry) }
                .expect("can_submit limits the entries to QUEUE_DEPTH");
        }
        if completion_count == 0 && self.ring.get_mut().submission().is_empty() {
            return;
        }
        if let Err(error) = self.ring.get_ref().submit_and_wait(completion_count)
            && !is_transient(&error)
        {
            // Unwinding would free buffers that the kernel may still access.
            tracing::error!(%error, "io_uring_enter failed");
            std::process::abort();
        }
    }

    fn handle_completions(&mut self) {
        for completion in self.ring.get_mut().completion() {
            let key = completion.user_data() as usize;
            let Request { operation, done_bytes, .. } = &mut self.requests[key];
            let is_complete = match usize::try_from(completion.result()) {
                Ok(result_bytes) => operation.record_transfer(done_bytes, result_bytes),
                Err(_) => Err(io::Error::from_raw_os_error(-completion.result())),
            };
            match is_complete {
                Ok(false) => self.queued_keys.push_back(key),
                // The thread pool delays and limits the further attempts.
                Err(error) if is_transient(&error) => {
                    self.requests.remove(key).execute_on_thread_pool()
                }
                result => {
                    let Request { operation, sender, .. } = self.requests.remove(key);
                    // The caller may have dropped its future.
                    let _ = sender.send(result.map(|_| operation));
                }
            }
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        while !self.requests.is_empty() {
            self.submit_queued_requests(1);
            self.handle_completions();
        }
        self.waker.wake_by_ref();
    }
}

fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::Interrupted | io::ErrorKind::WouldBlock)
}

impl Request {
    /// Executes the whole operation. Without a runtime, no caller waits for it.
    fn execute_on_thread_pool(self) {
        let Self { file, operation, sender, .. } = self;
        if let Ok(runtime) = Handle::try_current() {
            runtime.spawn_blocking(move || drop(sender.send(execute_operation(&file, operation))));
        }
    }

    /// Returns the submission entry for the part of the operation after `done_bytes`.
    fn build_entry(&mut self) -> squeue::Entry {
        let descriptor = Fd(self.file.as_raw_fd());
        let (offset_bytes, length_bytes) = self.operation.get_range();
        let position = offset_bytes + self.done_bytes as u64;
        let transfer_bytes = (length_bytes - self.done_bytes as u64).min(MAX_TRANSFER_BYTES) as u32;
        match &mut self.operation {
            Operation::Read { buffer, .. } => {
                let address = buffer[self.done_bytes..].as_mut_ptr();
                opcode::Read::new(descriptor, address, transfer_bytes).offset(position).build()
            }
            Operation::Write { data, durability, .. } => {
                opcode::Write::new(descriptor, data[self.done_bytes..].as_ptr(), transfer_bytes)
                    .offset(position)
                    .rw_flags(get_write_flags(*durability).bits() as i32)
                    .build()
            }
            Operation::Sync => opcode::Fsync::new(descriptor).flags(FsyncFlags::DATASYNC).build(),
            Operation::Allocate { .. } => {
                opcode::Fallocate::new(descriptor, length_bytes).offset(position).build()
            }
            Operation::SetLength { .. } => unreachable!("SetLength runs on the thread pool"),
        }
    }
}
