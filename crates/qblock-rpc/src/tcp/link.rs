//! Moves frames over an established TLS connection.
//!
//! One task of each thread sends the frames of all its links. It runs after the tasks that are
//! already scheduled, so their frames share a system call. A link has a task of its own only while
//! its socket is full or its queue is large.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;
use std::{io, mem, net};

use bytes::{Buf, Bytes};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::{spawn_blocking, spawn_local, yield_now};
use tokio::time::Instant;

use super::delayed_ack::DelayedAck;
use super::handshake::describe_error;
use super::poller::{HintPredictor, PollReason, Poller, is_polling_for_client};
use super::receive_queue::ReceiveQueue;
use super::record::{RecordDecrypter, RecordEncrypter};
use super::send_queue::SendQueue;
use super::stream::{TlsReader, TlsWriter};
use crate::{Frame, FrameKind, PartialFrame, RpcError, Segments};

/// Another thread encrypts and sends a queue of this size. It takes several times as long as the
/// two wake-ups, and the three copies of a large write then leave in parallel.
const MIN_OFFLOADED_BYTES: usize = 512 << 10;
const MAX_OFFLOADED_SENDS: usize = 6;

/// What the links of one thread share.
pub(super) struct LinkResources {
    scheduler: Rc<SendScheduler>,
    is_task_started: Cell<bool>,
    poller: Poller,
    /// Time for which the thread polls after each message. It lowers the latency at short queues by
    /// a third, for three to four times the CPU time. It is zero by default, because it does not
    /// lower the p99 of the main workload, and raises the latency on a machine without spare cores.
    /// See `journal/copies-and-polling.md`.
    poll_duration: Duration,
    /// `None` on a network thread, whose CPU time decides whether the links stay there.
    hint_poller: Option<Poller>,
    hint_predictor: RefCell<HintPredictor>,
}

struct SendScheduler {
    scheduled_links: RefCell<Vec<Rc<RefCell<LinkState>>>>,
    waker: RefCell<Waker>,
    is_closed: Cell<bool>,
    offload_permits: Semaphore,
}

/// A link that belongs to the calling thread. Its owner must close or detach it.
pub(super) struct LocalLink {
    resources: Rc<LinkResources>,
    state: Rc<RefCell<LinkState>>,
}

/// A link that has nothing to send and belongs to no thread.
pub(super) struct DetachedLink {
    pub socket: net::TcpStream,
    encrypter: RecordEncrypter,
    decrypter: RecordDecrypter,
    partial_record: Box<[u8]>,
    pub receive_queue: ReceiveQueue,
}

struct LinkState {
    reader: TlsReader,
    receive_queue: ReceiveQueue,
    /// Set after a read that filled the buffer, so that a large frame delays no other link.
    must_yield: bool,
    delayed_ack: DelayedAck,
    /// `None` while [`send_backlog`] runs, and once the socket is closed.
    writer: Option<TlsWriter>,
    send_queue: SendQueue,
    /// Whether the thread's task or [`send_backlog`] is going to send `send_queue`.
    is_scheduled: bool,
    /// Size of the earlier frames that [`send_backlog`] has taken.
    backlog_bytes: usize,
    backlog_waker: Option<Waker>,
    drain_waker: Option<Waker>,
    is_closed: bool,
    error: Option<RpcError>,
}

impl LinkResources {
    /// Without a `poll_duration`, the thread does not even poll for hints.
    pub(super) fn new(poll_duration: Option<Duration>) -> Self {
        let scheduler = Rc::new(SendScheduler {
            scheduled_links: RefCell::default(),
            waker: RefCell::new(Waker::noop().clone()),
            is_closed: Cell::new(false),
            offload_permits: Semaphore::new(MAX_OFFLOADED_SENDS),
        });
        Self {
            scheduler,
            is_task_started: Cell::new(false),
            poller: Poller::new(PollReason::Configuration),
            poll_duration: poll_duration.unwrap_or_default(),
            hint_poller: poll_duration.map(|_| Poller::new(PollReason::Hint)),
            hint_predictor: RefCell::default(),
        }
    }

    fn record_frame(&self, kind: FrameKind) {
        let mut predictor = self.hint_predictor.borrow_mut();
        match (kind, &self.hint_poller) {
            (FrameKind::PollHint, _) => predictor.is_hinted = true,
            (FrameKind::Request, Some(poller)) => {
                poller.set_poll_duration(predictor.handle_request(Instant::now));
            }
            _ => {}
        }
    }
}

impl Drop for LinkResources {
    fn drop(&mut self) {
        self.scheduler.is_closed.set(true);
        self.scheduler.waker.borrow().wake_by_ref();
    }
}

impl SendScheduler {
    fn schedule_link(&self, link: &Rc<RefCell<LinkState>>) {
        if !mem::replace(&mut link.borrow_mut().is_scheduled, true) {
            let links = &mut *self.scheduled_links.borrow_mut();
            links.push(Rc::clone(link));
            if links.len() == 1 {
                self.waker.borrow().wake_by_ref();
            }
        }
    }

    fn poll_links(self: &Rc<Self>, context: &mut Context<'_>) -> Poll<()> {
        self.waker.borrow_mut().clone_from(context.waker());
        for link in self.scheduled_links.borrow_mut().drain(..) {
            self.send_frames(&link);
        }
        if self.is_closed.get() { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Sends the queue of a link that has its writer. After a close, sends only what the socket
    /// takes at once.
    fn send_frames(self: &Rc<Self>, link: &Rc<RefCell<LinkState>>) {
        let state = &mut *link.borrow_mut();
        let writer = state.writer.as_mut().expect("a closed link stays scheduled");
        writer.encrypter.is_update_requested |=
            mem::take(&mut state.reader.decrypter.is_update_requested);
        let is_offloaded = !state.is_closed && state.send_queue.remaining() >= MIN_OFFLOADED_BYTES;
        match if is_offloaded { Ok(false) } else { writer.try_send(&mut state.send_queue) } {
            Ok(true) if !state.is_closed => state.is_scheduled = false,
            Ok(false) if !state.is_closed => {
                let writer = state.writer.take().expect("the writer was borrowed above");
                let backlog = mem::take(&mut state.send_queue);
                state.backlog_bytes = backlog.remaining();
                spawn_local(send_backlog(Rc::clone(self), Rc::clone(link), writer, backlog));
            }
            result => state.close_socket(result.err()),
        }
        wake_task(&mut state.drain_waker);
    }
}

/// Sends `backlog` and the writer's unsent records, and then returns the writer to `link`.
async fn send_backlog(
    scheduler: Rc<SendScheduler>,
    link: Rc<RefCell<LinkState>>,
    mut writer: TlsWriter,
    mut backlog: SendQueue,
) {
    let result = loop {
        let mut result;
        if backlog.remaining() >= MIN_OFFLOADED_BYTES
            && let Ok(_permit) = scheduler.offload_permits.try_acquire()
        {
            let task = spawn_blocking(move || (writer.try_send(&mut backlog), writer, backlog));
            // The task fails only if the runtime shuts down.
            let Ok(output) = task.await else { return };
            (result, writer, backlog) = output;
        } else {
            result = writer.try_send(&mut backlog);
        }
        link.borrow_mut().set_backlog_bytes(backlog.remaining());
        if let Ok(false) = result {
            let is_open = poll_fn(|context| link.borrow_mut().poll_writable(context, &writer));
            result = match is_open.await {
                Ok(true) => continue,
                other => other,
            };
        }
        break result;
    };
    link.borrow_mut().writer = Some(writer);
    match result {
        Ok(true) => scheduler.send_frames(&link),
        result => link.borrow_mut().close_socket(result.err()),
    }
}

impl DetachedLink {
    pub fn new(
        socket: net::TcpStream,
        encrypter: RecordEncrypter,
        decrypter: RecordDecrypter,
    ) -> Self {
        let (partial_record, receive_queue) = Default::default();
        Self { socket, encrypter, decrypter, partial_record, receive_queue }
    }
}

impl LocalLink {
    pub fn attach(link: DetachedLink, resources: Rc<LinkResources>) -> io::Result<Self> {
        let DetachedLink { socket, encrypter, decrypter, partial_record, receive_queue } = link;
        if !resources.is_task_started.replace(true) {
            let scheduler = Rc::clone(&resources.scheduler);
            spawn_local(poll_fn(move |context| scheduler.poll_links(context)));
        }
        let (read_half, write_half) = TcpStream::from_std(socket)?.into_split();
        let state = LinkState {
            reader: TlsReader::new(read_half, decrypter, partial_record),
            receive_queue,
            must_yield: false,
            delayed_ack: DelayedAck::default(),
            writer: Some(TlsWriter::new(write_half, encrypter)),
            send_queue: SendQueue::default(),
            is_scheduled: false,
            backlog_bytes: 0,
            backlog_waker: None,
            drain_waker: None,
            is_closed: false,
            error: None,
        };
        Ok(Self { resources, state: Rc::new(RefCell::new(state)) })
    }

    /// Returns whether the link is open and has sent everything.
    pub fn is_detachable(&self) -> bool {
        let state = self.state.borrow();
        !state.is_scheduled && state.error.is_none()
    }

    /// The link must be detachable.
    pub fn detach(self) -> io::Result<DetachedLink> {
        let state = Rc::into_inner(self.state).expect("only a scheduled link is shared");
        let LinkState { reader, writer, receive_queue, .. } = state.into_inner();
        let TlsReader { socket, decrypter, partial_record, .. } = reader;
        let TlsWriter { socket: write_half, encrypter, .. } = writer.expect("the link is idle");
        let socket = socket.reunite(write_half).map_err(io::Error::other)?.into_std()?;
        Ok(DetachedLink { socket, encrypter, decrypter, partial_record, receive_queue })
    }

    pub fn send_frame(&self, frame: Frame<Segments>) {
        if !self.state.borrow().is_closed {
            if frame.kind == FrameKind::Request && is_polling_for_client() {
                let (kind, body) = (FrameKind::PollHint, Bytes::new());
                self.send_frame(Frame { kind, method_id: 0, call_id: 0, body }.into_segments());
            }
            self.state.borrow_mut().send_queue.push_frame(frame);
            self.resources.scheduler.schedule_link(&self.state);
        }
    }

    pub fn poll_frame(&self, context: &mut Context<'_>) -> Poll<Result<Frame<Segments>, RpcError>> {
        let state = &mut *self.state.borrow_mut();
        loop {
            while let Some(frame) = state.receive_queue.pop_frame() {
                self.resources.record_frame(frame.kind);
                state.delayed_ack.record_frame(frame.kind);
                if frame.kind != FrameKind::PollHint {
                    return Poll::Ready(Ok(frame));
                }
            }
            if let Some(error) = &state.error {
                return Poll::Ready(Err(error.clone()));
            }
            if mem::take(&mut state.must_yield) {
                // After `wake_by_ref`, the runtime would not check its sockets and disk ring first.
                ready!(pin!(yield_now()).poll(context));
            }
            let decode_frames = |plaintext: &[u8]| state.receive_queue.decode_plaintext(plaintext);
            match state.reader.poll_plaintext(context, decode_frames) {
                Poll::Ready(Ok(is_buffer_full)) => state.must_yield = is_buffer_full,
                Poll::Ready(Err(error)) => state.record_error(&error),
                Poll::Pending => {
                    state.delayed_ack.flush_after_notification(state.reader.socket.as_ref());
                    return Poll::Pending;
                }
            }
            self.resources.poller.set_poll_duration(self.resources.poll_duration);
        }
    }

    pub fn get_partial_frame(&self) -> Option<PartialFrame> {
        self.state.borrow().receive_queue.partial_frame
    }

    pub fn close(&self) {
        self.state.borrow_mut().is_closed = true;
        wake_task(&mut self.state.borrow_mut().backlog_waker);
        self.resources.scheduler.schedule_link(&self.state);
    }

    pub fn count_queued_bytes(&self) -> usize {
        let state = self.state.borrow();
        state.backlog_bytes + state.send_queue.remaining()
    }

    /// Wakes the task when the link has next sent something or has failed.
    pub fn register_drain_waker(&self, context: &Context<'_>) {
        self.state.borrow_mut().drain_waker = Some(context.waker().clone());
    }
}

impl LinkState {
    /// Returns `true` once the socket has space, or `false` if the link is closed before that.
    fn poll_writable(
        &mut self,
        context: &mut Context<'_>,
        writer: &TlsWriter,
    ) -> Poll<io::Result<bool>> {
        if self.is_closed {
            return Poll::Ready(Ok(false));
        }
        self.backlog_waker = Some(context.waker().clone());
        writer.poll_writable(context).map_ok(|()| true)
    }

    fn set_backlog_bytes(&mut self, backlog_bytes: usize) {
        self.backlog_bytes = backlog_bytes;
        wake_task(&mut self.drain_waker);
    }

    /// Discards the unsent frames.
    fn close_socket(&mut self, error: Option<io::Error>) {
        (self.is_closed, self.send_queue) = (true, SendQueue::default());
        self.set_backlog_bytes(0);
        let writer = self.writer.take().expect("only its holder closes the writer");
        writer.close(self.reader.closing_alert);
        if let Some(error) = error {
            self.record_error(&error);
        }
    }

    fn record_error(&mut self, error: &io::Error) {
        self.error.get_or_insert_with(|| convert_error(error));
    }
}

pub(super) fn convert_error(error: &io::Error) -> RpcError {
    let reason = describe_error(error);
    match error.kind() {
        io::ErrorKind::TimedOut
        | io::ErrorKind::HostUnreachable
        | io::ErrorKind::NetworkUnreachable
        | io::ErrorKind::NetworkDown => RpcError::Lost { reason },
        io::ErrorKind::UnexpectedEof => RpcError::from_peer_close(),
        _ => RpcError::from_close_reason(reason),
    }
}

fn wake_task(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}
