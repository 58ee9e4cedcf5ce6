//! The task that owns a client's socket and matches replies to requests.

use std::collections::hash_map::Entry;
use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};

use super::ClientError;
use super::reply::{Reply, peek_cookie, peek_frame_bytes};
use crate::Socket;
use crate::transport::{OutputQueue, poll_input};
use crate::wire::{RequestHeader, create_protocol_error};

/// The task yields after replies of this size. With many connections on a thread, it would otherwise
/// receive replies faster than their callers consume them.
const MAX_BYTES_PER_POLL: usize = 1 << 20;

type ResultSender = oneshot::Sender<Result<Reply, ClientError>>;

pub struct Submission {
    /// The connection assigns the cookie.
    pub header: RequestHeader,
    pub payload: Bytes,
    pub result_sender: ResultSender,
}

pub struct Connection {
    socket: Socket,
    submissions: mpsc::UnboundedReceiver<Submission>,
    submission_batch: Vec<Submission>,
    next_cookie: u64,
    pending: FxHashMap<u64, (Reply, ResultSender)>,
    input: BytesMut,
    output: OutputQueue,
}

impl Connection {
    pub fn new(socket: Socket, submissions: mpsc::UnboundedReceiver<Submission>) -> Self {
        Self {
            socket,
            submissions,
            submission_batch: Vec::new(),
            next_cookie: 0,
            pending: FxHashMap::default(),
            input: BytesMut::new(),
            output: OutputQueue::default(),
        }
    }

    /// Runs until the connection fails or the last client handle is dropped.
    pub async fn run(mut self) {
        if let Err(error) = poll_fn(|context| self.poll_connection(context)).await {
            let error = ClientError::from(error);
            for (_, result_sender) in self.pending.into_values() {
                let _ = result_sender.send(Err(error.clone()));
            }
        }
    }

    fn poll_connection(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while let Poll::Ready(submission_count) =
            self.submissions.poll_recv_many(context, &mut self.submission_batch, usize::MAX)
        {
            if submission_count == 0 {
                return Poll::Ready(Ok(()));
            }
            self.encode_submissions();
        }
        // Replies are read while the output is blocked, or both sides could wait for each other.
        let _ = self.output.poll_flush(&mut self.socket, context)?;
        let mut received_bytes = 0;
        while received_bytes < MAX_BYTES_PER_POLL {
            let frame_bytes = peek_frame_bytes(&self.input)?;
            if let Some(frame_bytes) = frame_bytes.filter(|&bytes| bytes <= self.input.len()) {
                let frame = self.input.split_to(frame_bytes).freeze();
                received_bytes += frame_bytes;
                self.handle_frame(frame)?;
            } else if ready!(poll_input(&mut self.socket, context, &mut self.input, frame_bytes))?
                == 0
            {
                let message = "the server closed the connection";
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, message)));
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    fn encode_submissions(&mut self) {
        for Submission { mut header, payload, result_sender } in self.submission_batch.drain(..) {
            header.cookie = self.next_cookie;
            self.next_cookie += 1;
            header.encode(self.output.reserve_header());
            self.output.push_payload(payload);
            self.pending.insert(header.cookie, (Reply::new(header), result_sender));
        }
    }

    fn handle_frame(&mut self, frame: Bytes) -> io::Result<()> {
        let cookie = peek_cookie(&frame);
        let Entry::Occupied(mut entry) = self.pending.entry(cookie) else {
            return Err(create_protocol_error(format!("reply with unknown cookie={cookie}")));
        };
        if entry.get_mut().0.add_frame(frame)? {
            let (reply, result_sender) = entry.remove();
            // The caller may have dropped its future.
            let _ = result_sender.send(reply.into_result().map_err(ClientError::Request));
        }
        Ok(())
    }
}
