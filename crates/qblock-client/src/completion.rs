//! Runs a write in its caller's task, and in a task of its own only if the caller abandons it.

use std::future::poll_fn;
use std::task::{Poll, ready};

use futures::future::LocalBoxFuture;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::spawn_local;

use crate::VolumeError;

type WriteFuture = LocalBoxFuture<'static, Result<(), VolumeError>>;

/// A future can be dropped outside its runtime, so it cannot start the task itself.
pub(crate) struct WriteRunner {
    abandoned_writes: UnboundedSender<WriteFuture>,
}

struct RunningWrite<'a> {
    runner: &'a WriteRunner,
    /// `None` once it has ended.
    future: Option<WriteFuture>,
}

impl WriteRunner {
    pub fn new() -> Self {
        let (abandoned_writes, mut receiver) = unbounded_channel();
        spawn_local(async move {
            while let Some(write) = receiver.recv().await {
                spawn_local(write);
            }
        });
        Self { abandoned_writes }
    }

    /// Returns the result of `write`, which continues if this future is dropped after its first poll.
    pub async fn run_to_completion(&self, write: WriteFuture) -> Result<(), VolumeError> {
        let mut write = RunningWrite { runner: self, future: Some(write) };
        poll_fn(|task_context| {
            let future = write.future.as_mut().expect("the write has not ended");
            let result = ready!(future.as_mut().poll(task_context));
            write.future = None;
            Poll::Ready(result)
        })
        .await
    }
}

impl Drop for RunningWrite<'_> {
    fn drop(&mut self) {
        if let Some(future) = self.future.take() {
            // This fails only if the runtime has ended.
            self.runner.abandoned_writes.send(future).ok();
        }
    }
}
