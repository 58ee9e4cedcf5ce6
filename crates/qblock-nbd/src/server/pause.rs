//! Pausing a session between requests, so that another process can continue it.

use std::cell::{Cell, RefCell};
use std::io;
use std::task::{Context, Waker};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::export::SessionParameters;
use super::request::RequestDecoder;
use super::write_tracker::ConnectionOrder;

/// Pauses and resumes one session from its own thread. `S` is the stream, and `T` the device's stamp.
pub struct PauseControl<S, T> {
    is_requested: Cell<bool>,
    paused_session: RefCell<Option<PausedSession<S, T>>>,
    /// The stamp of the input that has arrived before the session starts.
    pub(super) initial_stamp: Cell<Option<T>>,
    session_waker: RefCell<Waker>,
    paused: Notify,
}

/// A session that has no request in flight, and neither reads nor writes its stream.
pub struct PausedSession<S, T> {
    /// The stamp of the input that no request has started from.
    pub backlog_stamp: T,
    /// A duplicate of the stream. It is `None` for a TLS connection, whose keys cannot be saved, and
    /// for one whose input has ended.
    pub connection: Option<(io::Result<S>, SavedSession)>,
    /// Whether the client is lost if its connection is closed now (W2).
    pub is_client_lost: bool,
}

/// What [`Session::restore`](crate::Session::restore) needs besides the stream.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedSession {
    pub(super) parameters: SessionParameters,
    /// The received bytes that follow those in `decoder`. They can end within a request.
    pub(super) input: Bytes,
    pub(super) decoder: RequestDecoder,
    /// The replies that the client has yet to take. They can start within one.
    pub(super) output: Vec<Bytes>,
    pub(super) early_magic_bytes: usize,
    pub(super) order: ConnectionOrder,
}

impl SavedSession {
    /// Leaves at most one byte of input and of output, so the encoding still has every type. The
    /// session cannot be restored afterwards.
    pub fn truncate_buffers(&mut self) {
        self.input.truncate(1);
        self.output.truncate(1);
        self.output.iter_mut().for_each(|bytes| bytes.truncate(1));
    }
}

impl<S, T> PauseControl<S, T> {
    /// `initial_stamp` is the `backlog_stamp` of a restored session.
    pub fn new(initial_stamp: Option<T>) -> Self {
        Self {
            is_requested: Cell::new(false),
            paused_session: RefCell::new(None),
            initial_stamp: Cell::new(initial_stamp),
            session_waker: RefCell::new(Waker::noop().clone()),
            paused: Notify::new(),
        }
    }

    /// Makes the session start no further request, and pause once the started ones have finished.
    pub fn request_pause(&self) {
        self.is_requested.set(true);
        self.session_waker.borrow().wake_by_ref();
    }

    pub fn resume_session(&self) {
        self.is_requested.set(false);
        self.paused_session.take();
        self.session_waker.borrow().wake_by_ref();
    }

    pub fn is_paused(&self) -> bool {
        self.paused_session.borrow().is_some()
    }

    pub async fn wait_until_paused(&self) {
        while !self.is_paused() {
            self.paused.notified().await;
        }
    }

    /// Returns `None` unless the session is paused.
    pub fn inspect_session<R>(&self, inspect: impl FnOnce(&PausedSession<S, T>) -> R) -> Option<R> {
        self.paused_session.borrow().as_ref().map(inspect)
    }

    /// Returns whether a pause is requested, and wakes the task when that changes.
    pub(super) fn poll_request(&self, context: &Context<'_>) -> bool {
        self.session_waker.borrow_mut().clone_from(context.waker());
        self.is_requested.get()
    }

    pub(super) fn record_pause(&self, session: PausedSession<S, T>) {
        self.paused_session.replace(Some(session));
        self.paused.notify_waiters();
    }
}
