//! Finds out whether a TCP client has closed its socket, even if its FIN has not arrived.
//!
//! A FIN waits behind unsent and lost data. But a closed socket answers new data with a reset, so
//! the acknowledgement of new data proves that the socket was still open.

use std::io;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Instant, Interval, interval};
use tokio_util::either::Either;

use super::reply::ReplyQueue;
use super::tls::{Stream, get_socket};
use crate::socket::count_unacknowledged_bytes;

/// An acknowledgement causes no readiness event.
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Probe {
    is_sent: bool,
    poll_timer: Interval,
    deadline: Instant,
}

impl Probe {
    pub fn new() -> Self {
        let deadline = Instant::now() + PROBE_TIMEOUT;
        Self { is_sent: false, poll_timer: interval(POLL_INTERVAL), deadline }
    }

    /// Succeeds once the client has acknowledged a byte that was sent after [`Self::new`].
    pub fn poll_acknowledgement(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut Stream,
        replies: &mut ReplyQueue,
    ) -> Poll<io::Result<()>> {
        loop {
            self.is_sent = self.is_sent || replies.ensure_unsent_byte();
            let is_flushed = replies.output.poll_flush(stream, context)?.is_ready();
            if let Either::Left(socket) = get_socket(stream) {
                socket.take_error()?.map_or(Ok(()), Err)?;
                if self.is_sent && is_flushed && count_unacknowledged_bytes(socket)? == 0 {
                    return Poll::Ready(Ok(()));
                }
            }
            if ready!(self.poll_timer.poll_tick(context)) > self.deadline {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
        }
    }
}
