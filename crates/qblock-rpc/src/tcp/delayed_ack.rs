//! Keeps the kernel's ACK of a request in the packet of its reply.
//!
//! Linux delays ACKs only while data follows them. If the delay expires, as it does after a
//! notification, it acknowledges the next request in a packet of its own. See `journal/packets-per-request.md`.

use std::time::Duration;

use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::Instant;

use crate::FrameKind;

/// The kernel's shortest delay of an ACK. Among more frequent notifications, one ACK serves several.
const MIN_FLUSH_INTERVAL: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(super) struct DelayedAck {
    is_last_frame_notification: bool,
    flush_time: Option<Instant>,
}

impl DelayedAck {
    pub fn record_frame(&mut self, kind: FrameKind) {
        self.is_last_frame_notification = kind == FrameKind::Notification;
    }

    /// Call it when `socket` has no further input. Sends the ACK now if no reply is going to carry it.
    pub fn flush_after_notification(&mut self, socket: &TcpStream) {
        if !std::mem::take(&mut self.is_last_frame_notification) {
            return;
        }
        let now = Instant::now();
        if self.flush_time.is_none_or(|time| now >= time + MIN_FLUSH_INTERVAL) {
            self.flush_time = Some(now);
            let socket = SockRef::from(socket);
            // A failure only costs a packet.
            socket.set_tcp_quickack(true).and_then(|()| socket.set_tcp_quickack(false)).ok();
        }
    }
}
