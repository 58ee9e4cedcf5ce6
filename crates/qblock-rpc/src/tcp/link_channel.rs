//! The frames between a link on a network thread and the thread that uses the link.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::mem;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

use smallvec::SmallVec;

use super::link::{DetachedLink, LinkResources, LocalLink, convert_error};
use crate::frame::HEADER_BYTES;
use crate::segments::count_body_bytes;
use crate::{Frame, PartialFrame, RpcError, Segments};

/// The socket is not read while this much has been received and not taken.
const MAX_RECEIVED_BYTES: usize = 512 << 10;

#[derive(Clone, Default)]
pub(super) struct SharedChannel(Arc<Mutex<Channel>>);

#[derive(Default)]
pub(super) struct Channel {
    received_frames: VecDeque<Frame<Segments>>,
    received_bytes: usize,
    pub partial_frame: Option<PartialFrame>,
    error: Option<RpcError>,
    unsent_frames: Vec<Frame<Segments>>,
    unsent_bytes: usize,
    /// The queue of the link itself.
    link_queued_bytes: usize,
    is_closed: bool,
    /// Whether the link should return as soon as it has nothing to send.
    is_recalled: bool,
    returned_link: Option<DetachedLink>,
    receive_waker: Option<Waker>,
    drain_waker: Option<Waker>,
    link_waker: Option<Waker>,
    /// Woken after the lock is released, because waking another thread is a system call.
    due_wakers: SmallVec<[Waker; 2]>,
}

impl SharedChannel {
    pub fn update<T>(&self, update: impl FnOnce(&mut Channel) -> T) -> T {
        let mut channel = self.0.lock().expect("no thread panics while it holds the lock");
        let result = update(&mut channel);
        let wakers = mem::take(&mut channel.due_wakers);
        drop(channel);
        wakers.into_iter().for_each(Waker::wake);
        result
    }

    /// Runs `link` on the calling thread until it is closed or has returned.
    pub async fn serve_link(
        self,
        link: DetachedLink,
        resources: Rc<LinkResources>,
        record_poll: impl Fn(),
    ) {
        let mut link = match LocalLink::attach(link, resources) {
            Ok(link) => Some(link),
            Err(error) => return self.update(|channel| channel.fail(convert_error(&error))),
        };
        let mut frames = Vec::new();
        poll_fn(|context| {
            record_poll();
            self.poll_link(context, &mut link, &mut frames)
        })
        .await;
    }

    fn poll_link(
        &self,
        context: &mut Context<'_>,
        owned_link: &mut Option<LocalLink>,
        frames: &mut Vec<Frame<Segments>>,
    ) -> Poll<()> {
        let link = owned_link.as_ref().expect("the task ends when its link returns");
        let (is_closed, initial_bytes) = self.update(|channel| {
            channel.link_waker = Some(context.waker().clone());
            mem::swap(frames, &mut channel.unsent_frames);
            channel.link_queued_bytes += mem::take(&mut channel.unsent_bytes);
            (channel.is_closed, channel.received_bytes)
        });
        frames.drain(..).for_each(|frame| link.send_frame(frame));
        if is_closed {
            link.close();
            return Poll::Ready(());
        }
        let (mut received_bytes, mut error) = (0, None);
        while error.is_none() && initial_bytes + received_bytes < MAX_RECEIVED_BYTES {
            match link.poll_frame(context) {
                Poll::Ready(Ok(frame)) => {
                    received_bytes += count_frame_bytes(&frame);
                    frames.push(frame);
                }
                Poll::Ready(Err(link_error)) => error = Some(link_error),
                Poll::Pending => break,
            }
        }
        if received_bytes > 0 && initial_bytes + received_bytes >= MAX_RECEIVED_BYTES {
            // The other thread may have taken frames meanwhile.
            context.waker().wake_by_ref();
        }
        link.register_drain_waker(context);
        let (queued_bytes, is_detachable) = (link.count_queued_bytes(), link.is_detachable());
        let partial_frame = link.get_partial_frame();
        self.update(|channel| {
            channel.partial_frame = partial_frame;
            if received_bytes > 0 || error.is_some() {
                channel.received_frames.extend(frames.drain(..));
                channel.received_bytes += received_bytes;
                channel.error = error;
                channel.wake_receiver();
            }
            if queued_bytes < mem::replace(&mut channel.link_queued_bytes, queued_bytes) {
                channel.wake_sender();
            }
            if !(channel.is_recalled && is_detachable && channel.unsent_frames.is_empty()) {
                return Poll::Pending;
            }
            match owned_link.take().expect("it was borrowed above").detach() {
                Ok(link) => channel.returned_link = Some(link),
                Err(error) => channel.fail(convert_error(&error)),
            }
            channel.wake_receiver();
            Poll::Ready(())
        })
    }
}

impl Channel {
    /// Returns the link if it has left the network thread. The channel then has no further use.
    pub fn take_returned_link(&mut self, resources: &Rc<LinkResources>) -> Option<LocalLink> {
        let mut link = self.returned_link.take()?;
        link.receive_queue.prepend_frames(mem::take(&mut self.received_frames));
        LocalLink::attach(link, Rc::clone(resources))
            .inspect_err(|error| self.fail(convert_error(error)))
            .ok()
    }

    pub fn set_recalled(&mut self, is_recalled: bool) {
        if is_recalled != mem::replace(&mut self.is_recalled, is_recalled) {
            self.wake_link();
        }
    }

    pub fn send_frame(&mut self, frame: Frame<Segments>) {
        if !self.is_closed {
            self.unsent_bytes += count_frame_bytes(&frame);
            self.unsent_frames.push(frame);
            self.wake_link();
        }
    }

    pub fn poll_frame(&mut self, context: &Context<'_>) -> Poll<Result<Frame<Segments>, RpcError>> {
        if let Some(frame) = self.received_frames.pop_front() {
            if self.received_bytes >= MAX_RECEIVED_BYTES {
                self.wake_link();
            }
            self.received_bytes -= count_frame_bytes(&frame);
            return Poll::Ready(Ok(frame));
        }
        self.receive_waker = Some(context.waker().clone());
        self.error.clone().map_or(Poll::Pending, |error| Poll::Ready(Err(error)))
    }

    pub fn close(&mut self) {
        self.is_closed = true;
        self.wake_link();
    }

    pub fn fail(&mut self, error: RpcError) {
        (self.error, self.is_closed) = (Some(error), true);
        (self.unsent_frames, self.unsent_bytes, self.link_queued_bytes) = (Vec::new(), 0, 0);
        self.wake_receiver();
        self.wake_sender();
    }

    pub fn count_queued_bytes(&self) -> usize {
        self.unsent_bytes + self.link_queued_bytes
    }

    pub fn register_drain_waker(&mut self, context: &Context<'_>) {
        self.drain_waker = Some(context.waker().clone());
    }

    fn wake_receiver(&mut self) {
        self.due_wakers.extend(self.receive_waker.take());
    }

    fn wake_sender(&mut self) {
        self.due_wakers.extend(self.drain_waker.take());
    }

    fn wake_link(&mut self) {
        self.due_wakers.extend(self.link_waker.take());
    }
}

fn count_frame_bytes(frame: &Frame<Segments>) -> usize {
    HEADER_BYTES + count_body_bytes(&frame.body)
}
