//! The transmission phase of one connection.
//!
//! One task reads requests, polls them and writes the replies, so requests that complete in the
//! same scheduler pass share one system call.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use futures::future::{Fuse, LocalBoxFuture, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use qblock_guard::guard;
use tokio::io::AsyncWriteExt;
use tokio::task::coop::has_budget_remaining;
use tokio::task::yield_now;

use super::export::SessionParameters;
use super::memory_limit::MemoryAccount;
use super::pause::{PauseControl, PausedSession, SavedSession};
use super::probe::Probe;
use super::reply::{ReplyQueue, Response};
use super::request::{Request, RequestDecoder, is_modification, validate_request};
use super::tls::{Stream, get_socket};
use super::write_tracker::{ConnectionOrder, TrackedConnection, WriteRegistration, WriteTracker};
use crate::transport::{OutputQueue, poll_input};
use crate::wire::{RequestHeader, command};
use crate::{BlockDevice, ByteStream, ErrorCode, ListenerKind, RequestError, Socket};

const MAX_IN_FLIGHT_REQUESTS: usize = 1024;

type Completion = (RequestHeader, Result<Response, RequestError>);

/// A connection that has selected an export. It can be sent to another thread.
pub struct Session<S = Socket> {
    stream: Stream<S>,
    kind: ListenerKind,
    parameters: SessionParameters,
    input: BytesMut,
    input_state: InputState,
    has_disconnect_command: bool,
    /// Whether the server or the network has ended the connection, and not the client.
    is_interrupted: bool,
    decoder: RequestDecoder,
    replies: ReplyQueue,
    /// The first failure to send. The input is still read, because it can end with `CMD_DISC`.
    output_error: Option<io::Error>,
    memory: MemoryAccount,
    /// Whether open input starts no request.
    is_pausing: bool,
    restored_order: Option<ConnectionOrder>,
}

enum InputState {
    Open,
    /// The client has closed its side. From the first write on, these requests run only if `CMD_DISC`
    /// follows them.
    Closing(Vec<Request>),
    /// No more input is read. Holds the requests that have yet to start.
    Ended(std::vec::IntoIter<Request>),
}

/// The requests of a connection that have been read and not yet answered.
struct ActiveRequests<'a, D: BlockDevice, F> {
    device: &'a D,
    in_flight: FuturesUnordered<F>,
    /// A write that starts once the probe succeeds. No input is read until then.
    probed_write: Option<(F, Probe)>,
    /// The write whose probe has found the connection closed. It runs only if `CMD_DISC` follows it.
    held_write: Option<(F, RequestHeader)>,
    /// Taken when a limit stopped the reading of input, and used until that input has been read.
    backlog_stamp: Option<D::Stamp>,
    /// Wakes the session for a hangup while it reads no input. Created at the first backlog.
    hangup: Option<Fuse<LocalBoxFuture<'a, io::Result<()>>>>,
    /// Orders new connections after the writes that precede `CMD_DISC` and have yet to start.
    final_writes: Option<WriteRegistration<'a>>,
}

impl<S: ByteStream> Session<S> {
    pub(super) fn new(mut stream: Stream<S>, parameters: SessionParameters) -> Self {
        Self {
            kind: get_socket(&mut stream).get_kind(),
            stream,
            replies: ReplyQueue::new(parameters.has_structured_replies),
            parameters,
            input: BytesMut::new(),
            input_state: InputState::Open,
            has_disconnect_command: false,
            is_interrupted: false,
            decoder: RequestDecoder::default(),
            output_error: None,
            memory: MemoryAccount::new(),
            is_pausing: false,
            restored_order: None,
        }
    }

    /// Continues a paused session. It must be served with the saved tracker of its export.
    pub fn restore(stream: S, saved: SavedSession) -> Self {
        let SavedSession { parameters, input, decoder, output, early_magic_bytes, order } = saved;
        let mut session = Self {
            input: input.into(),
            decoder,
            restored_order: Some(order),
            ..Self::new(Stream::Left(stream), parameters)
        };
        output.into_iter().for_each(|buffer| session.replies.output.push_payload(buffer));
        session.replies.early_magic_bytes = early_magic_bytes;
        session
    }

    /// Returns the size that the client was told.
    pub fn get_export_bytes(&self) -> u64 {
        self.parameters.export.size_bytes
    }

    /// Returns whether the client of an ended session can still be running, and return with a write
    /// that is based on what it has read (W2).
    pub fn has_lost_client(&self) -> bool {
        !self.has_disconnect_command
            && (self.is_interrupted
                // Linux's `nbd-client` has no structured replies, and can reconnect by itself.
                || (guard!("W2.kernel-client-is-lost") && !self.parameters.has_structured_replies)
                || (guard!("W2.reconnecting-client-is-lost") && self.parameters.is_reconnecting))
    }

    /// Serves requests until the client disconnects or `shutdown` completes. Every started request
    /// has finished on return, also on error.
    ///
    /// All sessions of an export must share one thread and one `write_tracker`. A resent request
    /// is then never overtaken by its original: it waits for the overlapping writes in flight, and
    /// a session discards its unread input if its client has closed without `CMD_DISC`. An original
    /// that arrives later still, as from a proxy, closes its connection with `ConnectionAborted` (W7).
    ///
    /// Requests that arrive after `shutdown` get no reply. QEMU resends those when it reconnects,
    /// whereas it would pass `ESHUTDOWN` to the guest as an I/O error.
    pub async fn serve<D: BlockDevice>(
        &mut self,
        device: &D,
        write_tracker: &WriteTracker,
        pause: &PauseControl<S, D::Stamp>,
        shutdown: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let connection = &self.register_connection(write_tracker).await?;

        let parameters = &self.parameters.clone();
        let start_request = |request: Request, backlog_stamp: &Option<D::Stamp>| {
            let header = request.header;
            let stamp = is_modification(header.command)
                .then(|| backlog_stamp.clone().unwrap_or_else(|| device.create_stamp()));
            let registration =
                is_modification(header.command).then(|| connection.register_write(&header));
            async move {
                let _registration = registration;
                connection.wait_for_earlier_writes(&header).await;
                (header, execute_request(device, connection, request, stamp, parameters).await)
            }
        };
        let mut requests = ActiveRequests {
            device,
            in_flight: FuturesUnordered::new(),
            probed_write: None,
            held_write: None,
            backlog_stamp: pause.initial_stamp.take(),
            hangup: None,
            final_writes: None,
        };
        let mut shutdown = pin!(shutdown.fuse());
        let result = poll_fn(|context| {
            if shutdown.as_mut().poll(context).is_ready() {
                self.is_interrupted |= matches!(self.input_state, InputState::Open);
                self.end_input(Vec::new());
            }
            self.is_pausing = pause.poll_request(context);
            if pause.is_paused() {
                return Poll::Pending;
            }
            let result = self.poll_transmission(context, connection, &mut requests, start_request);
            if result.is_pending() && self.is_pausing && self.is_drained(&requests) {
                pause.record_pause(self.save_state(connection, &requests));
            }
            result
        })
        .await;
        let is_reset = |error: &io::Error| error.kind() == io::ErrorKind::ConnectionReset;
        let result = result.or_else(|error| {
            let is_close = is_reset(&error)
                && (self.has_disconnect_command || self.kind != ListenerKind::Remote);
            if is_close { Ok(()) } else { Err(error) }
        });
        self.is_interrupted |= result.as_ref().is_err_and(is_interruption);
        connection.may_be_abandoned.set(true);
        device.abandon_writes();
        (requests.probed_write, requests.held_write) = (None, None);
        while requests.in_flight.next().await.is_some() {}
        // Sends the TLS close notification if the client can still receive it.
        let _ = self.stream.shutdown().now_or_never();
        result
    }

    async fn register_connection<'a>(
        &mut self,
        write_tracker: &'a WriteTracker,
    ) -> io::Result<TrackedConnection<'a>> {
        let socket = get_socket(&mut self.stream);
        let Some(order) = self.restored_order else {
            socket.register_with_thread().await?;
            let is_checked = self.is_tcp() || self.parameters.is_replaceable();
            return Ok(write_tracker.add_connection(is_checked));
        };
        // This socket can be unwritable for any time. One turn of the reactor shows its input and hangup.
        *socket = socket.duplicate_stream()?;
        yield_now().await;
        Ok(write_tracker.restore_connection(order))
    }

    /// Returns whether only unread input and unsent replies remain.
    fn is_drained<D: BlockDevice, F>(&self, requests: &ActiveRequests<'_, D, F>) -> bool {
        let has_unstarted_request = match &self.input_state {
            InputState::Open => false,
            InputState::Closing(_) => true,
            InputState::Ended(remaining) => remaining.len() > 0,
        };
        !has_unstarted_request
            && requests.in_flight.is_empty()
            && requests.probed_write.is_none()
            && requests.held_write.is_none()
            && !self.replies.output.has_background_write()
    }

    fn save_state<D: BlockDevice, F>(
        &mut self,
        connection: &TrackedConnection<'_>,
        requests: &ActiveRequests<'_, D, F>,
    ) -> PausedSession<S, D::Stamp> {
        let is_open = matches!(self.input_state, InputState::Open);
        let connection = match &self.stream {
            Stream::Left(socket) if is_open => Some((
                socket.duplicate_stream(),
                SavedSession {
                    parameters: self.parameters.clone(),
                    input: Bytes::copy_from_slice(&self.input),
                    decoder: self.decoder.clone(),
                    output: self.replies.output.list_buffers(),
                    early_magic_bytes: self.replies.early_magic_bytes,
                    order: connection.save_order(),
                },
            )),
            _ => None,
        };
        let backlog_stamp = requests.backlog_stamp.clone();
        PausedSession {
            backlog_stamp: backlog_stamp.unwrap_or_else(|| requests.device.create_stamp()),
            connection,
            is_client_lost: is_open || self.has_lost_client(),
        }
    }

    fn poll_transmission<'a, D: BlockDevice, F: Future<Output = Completion>>(
        &mut self,
        context: &mut Context<'_>,
        connection: &'a TrackedConnection<'_>,
        requests: &mut ActiveRequests<'a, D, F>,
        start_request: impl Fn(Request, &Option<D::Stamp>) -> F,
    ) -> Poll<io::Result<()>> {
        let ActiveRequests {
            device,
            in_flight,
            probed_write,
            held_write,
            backlog_stamp,
            hangup,
            final_writes,
        } = requests;
        loop {
            // Stays `None` if a limit stops the loop before the input does.
            let mut input_end = None;
            loop {
                // The probed write already has its memory, so its probe must not wait for capacity.
                if let Some((_, probe)) = probed_write {
                    let Self { stream, replies, .. } = self;
                    let result = match self.output_error.take() {
                        Some(error) => Poll::Ready(Err(error)),
                        None => probe.poll_confirmation(context, stream, replies, connection),
                    };
                    match result {
                        Poll::Pending => break,
                        Poll::Ready(Ok(())) => {
                            in_flight.extend(probed_write.take().map(|(write, _)| write));
                        }
                        Poll::Ready(Err(error)) if error.kind() == io::ErrorKind::TimedOut => {
                            return Poll::Ready(Err(error));
                        }
                        Poll::Ready(Err(error)) => {
                            *held_write =
                                probed_write.take().map(|(write, probe)| (write, probe.header));
                            connection.is_overtaken.set(true);
                            self.output_error = Some(error);
                            self.close_input_after_error();
                        }
                    }
                }
                // A closed connection is read to its end at once, which decides the fate of its writes.
                if input_end.is_some() || !(self.has_capacity(in_flight.len()) || self.is_closing())
                {
                    break;
                }
                let request = self.poll_request(context, *device, connection)?;
                if let Some((write, header)) = held_write.take_if(|_| request.is_ready()) {
                    if self.has_disconnect_command {
                        in_flight.push(write);
                    } else {
                        self.memory.remove_request(&header);
                    }
                }
                match request {
                    Poll::Ready(Some(request)) => {
                        self.memory.add_request(&request.header);
                        if self.may_miss_hangup(&request)
                            && (connection.may_have_successor()
                                || connection.overlaps_successor_write(&request.header))
                        {
                            let probe = Probe::new(request.header, connection);
                            *probed_write = Some((start_request(request, backlog_stamp), probe));
                        } else {
                            in_flight.push(start_request(request, backlog_stamp));
                        }
                    }
                    other => input_end = Some(other.map(drop)),
                }
            }
            if input_end.is_none() {
                backlog_stamp.get_or_insert_with(|| device.create_stamp());
            } else if self.input.is_empty()
                && self.decoder.get_payload_bytes().is_none()
                && has_budget_remaining()
            {
                *backlog_stamp = None;
            }
            if final_writes.is_none() && self.has_final_writes() {
                *final_writes = Some(connection.register_range(0..u64::MAX));
            }
            if input_end.is_none() && probed_write.is_none() {
                let socket = get_socket(&mut self.stream);
                let hangup = hangup.get_or_insert_with(|| socket.wait_for_hangup().fuse());
                if matches!(hangup.poll_unpin(context), Poll::Ready(Ok(()))) && self.begin_closing()
                {
                    continue;
                }
            }
            while let Poll::Ready(Some((header, result))) = in_flight.poll_next_unpin(context) {
                self.memory.remove_request(&header);
                if let Err(RequestError { code: ErrorCode::Shutdown, message }) = result {
                    return Poll::Ready(Err(io::Error::new(
                        io::ErrorKind::ConnectionAborted,
                        message,
                    )));
                }
                self.replies.push_reply(&header, result);
            }
            let flush = self.poll_replies(context);
            if self.output_error.is_some() && self.close_input_after_error() {
                continue;
            }
            let has_capacity = self.has_capacity(in_flight.len());
            match input_end {
                Some(Poll::Ready(())) if in_flight.is_empty() => {
                    return flush.map(|()| self.output_error.take().map_or(Ok(()), Err));
                }
                None if probed_write.is_none() && has_capacity => continue,
                _ => {}
            }
            let is_open = matches!(self.input_state, InputState::Open)
                && probed_write.is_none()
                && !get_socket(&mut self.stream).has_hangup();
            connection.may_be_abandoned.set(!is_open);
            return Poll::Pending;
        }
    }

    /// Sends the queued replies, or discards them after the first failure.
    fn poll_replies(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if self.output_error.is_none() {
            let output = &mut self.replies.output;
            let flush = match &mut self.stream {
                Stream::Left(socket) if !self.is_pausing => {
                    output.poll_flush_in_background(socket, context)
                }
                stream => output.poll_flush(stream, context),
            };
            self.output_error = ready!(flush).err();
        }
        if self.output_error.is_some() {
            self.replies.output = OutputQueue::default();
        }
        Poll::Ready(())
    }

    /// Returns whether the input was open until now.
    fn begin_closing(&mut self) -> bool {
        let is_open = matches!(self.input_state, InputState::Open);
        if is_open {
            self.input_state = InputState::Closing(Vec::new());
        }
        is_open
    }

    /// Like [`Self::begin_closing`], and makes the input end after the bytes that have arrived.
    fn close_input_after_error(&mut self) -> bool {
        let was_open = self.begin_closing();
        if was_open {
            // This fails only for a socket that is reset, whose input has ended as well.
            get_socket(&mut self.stream).shut_down_input().ok();
        }
        was_open
    }

    fn is_closing(&self) -> bool {
        matches!(self.input_state, InputState::Closing(_))
    }

    fn has_final_writes(&self) -> bool {
        let InputState::Ended(requests) = &self.input_state else { return false };
        requests.as_slice().iter().any(|request| is_modification(request.header.command))
    }

    /// Returns whether `request` is a write that its client may have abandoned by a close that has
    /// not arrived. The close of a Unix socket arrives at once, and W7 needs no such evidence.
    fn may_miss_hangup(&self, request: &Request) -> bool {
        is_modification(request.header.command)
            && matches!(self.input_state, InputState::Open)
            && self.is_tcp()
            && !self.parameters.is_replaceable()
    }

    fn is_tcp(&self) -> bool {
        self.kind != ListenerKind::Unix
    }

    fn has_capacity(&mut self, in_flight_count: usize) -> bool {
        self.memory.update_capacity(self.replies.output.count_bytes())
            && in_flight_count < MAX_IN_FLIGHT_REQUESTS
            && !(self.is_pausing && matches!(self.input_state, InputState::Open))
    }

    /// Returns the next request to start, or `None` if there will be no more.
    fn poll_request(
        &mut self,
        context: &mut Context<'_>,
        device: &impl BlockDevice,
        connection: &TrackedConnection<'_>,
    ) -> Poll<io::Result<Option<Request>>> {
        loop {
            if let InputState::Ended(requests) = &mut self.input_state {
                return Poll::Ready(Ok(requests.next()));
            }
            let Some(request) = self.decoder.decode(&mut self.input)? else {
                let frame_bytes = self.decoder.get_payload_bytes();
                if ready!(poll_input(&mut self.stream, context, &mut self.input, frame_bytes))? == 0
                {
                    self.abandon_input(device);
                }
                continue;
            };
            let is_disconnect = request.header.command == command::DISC;
            // Over TCP, the rest of a closed connection can arrive after its successor's writes.
            if is_disconnect && self.is_closing() && self.is_tcp() {
                connection.is_overtaken.set(true);
            }
            self.has_disconnect_command |= is_disconnect;
            match &mut self.input_state {
                InputState::Closing(requests) if is_disconnect => {
                    let requests = std::mem::take(requests);
                    self.end_input(requests);
                }
                // The socket's receive buffer bounds the size of `requests`.
                InputState::Closing(requests) => requests.push(request),
                _ if is_disconnect => self.end_input(Vec::new()),
                _ if is_modification(request.header.command)
                    && get_socket(&mut self.stream).has_hangup() =>
                {
                    self.input_state = InputState::Closing(vec![request]);
                }
                _ => return Poll::Ready(Ok(Some(request))),
            }
        }
    }

    /// Ends the input, and starts none of its remaining writes.
    fn abandon_input(&mut self, device: &impl BlockDevice) {
        device.abandon_writes();
        let requests = match &mut self.input_state {
            InputState::Closing(requests) => std::mem::take(requests),
            _ => Vec::new(),
        };
        let is_read = |request: &Request| !is_modification(request.header.command);
        self.end_input(requests.into_iter().take_while(is_read).collect());
    }

    fn end_input(&mut self, remaining_requests: Vec<Request>) {
        self.input_state = InputState::Ended(remaining_requests.into_iter());
    }
}

/// Returns whether a client can outlive a connection that has failed with `error`. The kernel reports a
/// timeout with the error number of the latest ICMP message, and a reset after the client's close as `EPIPE`.
fn is_interruption(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionAborted, ConnectionReset, NotConnected, TimedOut};
    guard!("W2.interrupted-client-is-lost")
        && (matches!(error.kind(), ConnectionAborted | ConnectionReset | TimedOut)
            || (error.raw_os_error().is_some()
                && !matches!(error.kind(), BrokenPipe | NotConnected)))
}

async fn execute_request<D: BlockDevice>(
    device: &D,
    connection: &TrackedConnection<'_>,
    request: Request,
    stamp: Option<D::Stamp>,
    parameters: &SessionParameters,
) -> Result<Response, RequestError> {
    validate_request(&request.header, parameters)?;
    // The device orders writes as they start, so no `await` may separate this check from the write.
    if is_modification(request.header.command) {
        let is_replaceable = guard!("W7.close-after-overlap") && parameters.is_replaceable();
        if (is_replaceable || connection.is_overtaken.get())
            && connection.overlaps_successor_write(&request.header)
        {
            let message = "a newer connection has written to the same range";
            return Err(match is_replaceable {
                true => RequestError::new_disconnection(message),
                false => RequestError::new(
                    ErrorCode::Io,
                    format!("this connection was closed, and {message}"),
                ),
            });
        }
        connection.record_write(&request.header);
    }
    let Request { header, payload } = request;
    let RequestHeader { command, offset, length, .. } = header;
    match (command, stamp) {
        (command::READ, _) => return device.read(offset, length).await.map(Response::Segments),
        (command::BLOCK_STATUS, _) => {
            let contexts = parameters.contexts.iter();
            let lists = contexts.map(|context| context.list_descriptors(device, &header));
            return try_join_all(lists).await.map(Response::BlockStatus);
        }
        (command::WRITE, Some(stamp)) => device.write(stamp, offset, payload).await?,
        (command::TRIM | command::WRITE_ZEROES, Some(stamp)) => {
            device.discard(stamp, offset, length).await?
        }
        // Every acknowledged write is already durable, and `CMD_CACHE` is only a hint.
        _ => {}
    }
    Ok(Response::Empty)
}
