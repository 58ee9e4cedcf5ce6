//! Finds out whether a TCP client has closed its socket, even if its FIN has not arrived. It serves the
//! clients that W7 cannot disconnect, because they do not reconnect and can use several connections.
//!
//! A FIN waits behind unsent and lost data. But a closed socket answers new data with a reset, so
//! the acknowledgement of new data proves that the socket was still open.
//!
//! A proxy acknowledges data in its client's place. The first byte that it forwards causes the reset,
//! the second one fails, and it then closes. A write that would replace a successor's data therefore
//! needs several acknowledgements, with delays between them.

use std::io;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Instant, Interval, interval};

use super::reply::ReplyQueue;
use super::tls::{Stream, get_socket};
use super::write_tracker::TrackedConnection;
use crate::ByteStream;
use crate::wire::RequestHeader;

/// An acknowledgement causes no readiness event.
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(60);
/// One for each byte of a reply's magic.
const PROXY_PROBE_COUNT: usize = 4;
const PROXY_PROBE_INTERVAL: Duration = Duration::from_millis(400);

pub struct Probe {
    /// The write that waits for this probe.
    pub header: RequestHeader,
    /// The tracker's sequence before the first byte was sent.
    start_sequence: u64,
    acknowledgement_count: usize,
    /// The time at which the next byte is due.
    send_time: Instant,
    is_sent: bool,
    poll_timer: Interval,
    deadline: Instant,
}

impl Probe {
    pub fn new(header: RequestHeader, connection: &TrackedConnection<'_>) -> Self {
        Self {
            header,
            start_sequence: connection.get_current_sequence(),
            acknowledgement_count: 0,
            send_time: Instant::now(),
            is_sent: false,
            poll_timer: interval(POLL_INTERVAL),
            deadline: Instant::now() + PROBE_TIMEOUT,
        }
    }

    /// Succeeds once the write may start.
    pub fn poll_confirmation(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut Stream<impl ByteStream>,
        replies: &mut ReplyQueue,
        connection: &TrackedConnection<'_>,
    ) -> Poll<io::Result<()>> {
        while self.acknowledgement_count < PROXY_PROBE_COUNT {
            while Instant::now() < self.send_time {
                ready!(self.poll_timer.poll_tick(context));
            }
            ready!(self.poll_acknowledgement(context, stream, replies))?;
            if !connection.overlaps_successor_write(&self.header) {
                return Poll::Ready(Ok(()));
            }
            self.acknowledgement_count += 1;
            (self.send_time, self.is_sent) = (Instant::now() + PROXY_PROBE_INTERVAL, false);
        }
        connection.confirm_client(self.start_sequence);
        Poll::Ready(Ok(()))
    }

    /// Succeeds once the peer has acknowledged a byte that was sent after `is_sent` was last cleared.
    fn poll_acknowledgement(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut Stream<impl ByteStream>,
        replies: &mut ReplyQueue,
    ) -> Poll<io::Result<()>> {
        loop {
            if !self.is_sent {
                // The bytes of an earlier background write can already have been acknowledged.
                ready!(replies.output.poll_background_write(context))?;
            }
            self.is_sent = self.is_sent || replies.ensure_unsent_byte();
            let is_flushed = replies.output.poll_flush(stream, context)?.is_ready();
            let unacknowledged_bytes = get_socket(stream).count_unacknowledged_bytes()?;
            if self.is_sent && is_flushed && unacknowledged_bytes == 0 {
                return Poll::Ready(Ok(()));
            }
            if ready!(self.poll_timer.poll_tick(context)) > self.deadline {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::io::AsyncReadExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::{ByteStream, Probe, ReplyQueue, RequestHeader, Stream};
    use crate::wire::command;
    use crate::{Listener, WriteTracker};

    #[tokio::test]
    async fn fails_if_client_has_closed_after_receiving_background_write() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = Listener::Tcp(listener).accept().await.unwrap();
        let mut replies = ReplyQueue::new(false);
        replies.output.push_payload("reply".into());
        replies.output.start_background_write(socket.duplicate_descriptor().unwrap());
        client.read_exact(&mut [0; 5]).await.unwrap();
        drop(client);
        let (tracker, mut stream) = (WriteTracker::default(), Stream::Left(socket));
        let connection = tracker.add_connection(true);
        let header =
            RequestHeader { flags: 0, command: command::WRITE, cookie: 0, offset: 0, length: 1 };
        let mut probe = Probe::new(header, &connection);

        let result = poll_fn(|context| {
            probe.poll_confirmation(context, &mut stream, &mut replies, &connection)
        });

        assert!(result.await.is_err());
    }
}
