//! One call between its request and its reply.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use qblock_protocol::message::demand::DemandKind;
use qblock_protocol::{Method, VolumeId};
use tokio::time::Instant;

use crate::segments::decode_body;
use crate::{Connection, Frame, FrameKind, RpcError, Segments};

/// Identifies a call within its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallId(pub(crate) u64);

pub(crate) type ReplyCallback = Box<dyn FnOnce(Result<Frame<Segments>, RpcError>)>;

pub(crate) struct PendingCall {
    /// `None` once the call is cancelled.
    pub callback: Option<ReplyCallback>,
    /// `None` if the request has no demand.
    pub flow: Option<(DemandKind, VolumeId)>,
    pub start_time: Instant,
    pub timeout: Duration,
}

pub(crate) fn create_reply_callback<M: Method>(
    on_reply: impl FnOnce(Result<M::Reply, RpcError>) + 'static,
) -> ReplyCallback {
    Box::new(|frame| on_reply(frame.and_then(decode_reply::<M>)))
}

fn decode_reply<M: Method>(frame: Frame<Segments>) -> Result<M::Reply, RpcError> {
    let outcome = match frame.kind {
        FrameKind::Reply => decode_body(&frame.body).map(Ok),
        FrameKind::Refusal => decode_body(&frame.body).map(RpcError::Refused).map(Err),
        _ => None,
    };
    outcome.unwrap_or(Err(RpcError::MalformedReply { method: M::NAME }))
}

/// The future reply to a request that [`Connection::call`] has already queued.
#[must_use = "use `Connection::notify` if the reply is not needed"]
pub struct Call<M: Method> {
    connection: Connection,
    call_id: Result<CallId, RpcError>,
    receiver: oneshot::Receiver<Result<M::Reply, RpcError>>,
}

impl<M: Method> Call<M> {
    pub(crate) fn start(connection: &Connection, request: &M, timeout: Duration) -> Self {
        let (sender, receiver) = oneshot::channel();
        let call_id = connection.start_call(request, timeout, |reply| drop(sender.send(reply)));
        Self { connection: connection.clone(), call_id, receiver }
    }
}

impl<M: Method> Future for Call<M> {
    type Output = Result<M::Reply, RpcError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.call_id.clone()?;
        let reply = ready!(self.receiver.poll_unpin(context));
        Poll::Ready(reply.map_err(|_| RpcError::from_close_reason("the runtime has ended"))?)
    }
}

impl<M: Method> Drop for Call<M> {
    fn drop(&mut self) {
        if let Ok(call_id) = self.call_id {
            self.connection.cancel_call(call_id);
        }
    }
}
