//! A TLS connection with the frames that it has yet to send. It can move to another thread.
//!
//! This drives rustls directly, because its stream adapters read at most 4 KiB per system call.

use std::io::{self, ErrorKind};
use std::task::{Context, Poll, ready};

use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use super::send_queue::SendQueue;

/// Most bytes per system call. The data stays in the L2 cache between the cipher and the kernel.
pub(super) const BATCH_BYTES: usize = 256 << 10;

pub(super) struct Transport {
    pub socket: TcpStream,
    pub tls: rustls::Connection,
    pub send_queue: SendQueue,
}

impl Transport {
    pub fn new(stream: TlsStream<TcpStream>) -> Self {
        let (socket, mut tls): (_, rustls::Connection) = match stream {
            TlsStream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
            TlsStream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
        };
        tls.set_buffer_limit(Some(BATCH_BYTES));
        Self { socket, tls, send_queue: SendQueue::default() }
    }

    /// Encrypts and sends what the socket takes at once. Returns whether that was everything.
    pub fn try_flush(&mut self) -> io::Result<bool> {
        let socket = SockRef::from(&self.socket);
        loop {
            while self.tls.wants_write() {
                match self.socket.try_io(Interest::WRITABLE, || self.tls.write_tls(&mut &*socket)) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                    result => result?,
                };
            }
            if self.send_queue.queued_bytes() == 0 {
                return Ok(true);
            }
            self.send_queue.write_to(&mut self.tls.writer())?;
        }
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.try_flush()? {
            ready!(self.socket.poll_write_ready(context))?;
        }
        Poll::Ready(Ok(()))
    }
}
