//! Writes of large replies on another thread.
//!
//! The kernel's copy into the socket is half of a reading volume's CPU time, and all connections of
//! a volume share one thread. See `journal/one-volume-on-several-cores.md`.

use std::io::{self, IoSlice};
use std::os::fd::OwnedFd;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::FutureExt;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg};
use tokio::task::{JoinHandle, spawn_blocking};

/// A socket that stays full for this long is left to its own thread, so that a stalled client occupies
/// no other thread and delays no pause.
const FULL_SOCKET_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 2_000_000 };

/// It continues if it is dropped.
pub struct BackgroundWrite(JoinHandle<io::Result<WriteProgress>>);

pub struct WriteProgress {
    pub written_bytes: usize,
    /// Whether the socket has not taken all buffers.
    pub is_socket_full: bool,
}

impl BackgroundWrite {
    /// `socket` must be nonblocking, and nothing else may write to it until this write has ended.
    pub fn start(socket: OwnedFd, buffers: Vec<Bytes>) -> Self {
        Self(spawn_blocking(move || write_buffers(&socket, &buffers)))
    }

    pub fn poll_progress(&mut self, context: &mut Context<'_>) -> Poll<io::Result<WriteProgress>> {
        Poll::Ready(ready!(self.0.poll_unpin(context))?)
    }
}

fn write_buffers(socket: &OwnedFd, buffers: &[Bytes]) -> io::Result<WriteProgress> {
    let mut slices = &mut Vec::from_iter(buffers.iter().map(|buffer| IoSlice::new(buffer)))[..];
    let mut written_bytes = 0;
    while !slices.is_empty() {
        match sendmsg(socket, slices, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL) {
            Ok(sent_bytes) => {
                written_bytes += sent_bytes;
                IoSlice::advance_slices(&mut slices, sent_bytes);
            }
            Err(Errno::WOULDBLOCK) if wait_until_writable(socket) => {}
            Err(Errno::WOULDBLOCK) => break,
            Err(error) => return Err(error.into()),
        }
    }
    Ok(WriteProgress { written_bytes, is_socket_full: !slices.is_empty() })
}

fn wait_until_writable(socket: &OwnedFd) -> bool {
    poll(&mut [PollFd::new(socket, PollFlags::OUT)], Some(&FULL_SOCKET_TIMEOUT)) == Ok(1)
}
