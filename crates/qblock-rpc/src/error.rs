//! Errors of connections and calls.

use qblock_protocol::Role;
use serde::{Deserialize, Serialize};

use crate::MAX_MESSAGE_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RpcError {
    #[error("cannot listen on {address}: {reason}")]
    ListenFailed { address: String, reason: String },
    /// The request was not sent.
    #[error("cannot connect to {address}: {reason}")]
    ConnectFailed { address: String, reason: String },
    /// The request may or may not have been handled. The peer's process may still run, because a proxy
    /// or firewall can close or reset a connection.
    #[error("connection closed: {reason}")]
    Closed { reason: String },
    /// Like `Closed`, after the peer became unreachable.
    #[error("connection lost: {reason}")]
    Lost { reason: String },
    /// The request was not sent.
    #[error("the connection's send queue is full")]
    QueueFull,
    /// The request was not sent.
    #[error("the third copy was skipped, because the node lags")]
    Skipped,
    /// The request may or may not have been handled.
    #[error("the call made no progress within its timeout")]
    TimedOut,
    /// The request was not sent.
    #[error("request of {body_bytes} bytes exceeds the limit of {MAX_MESSAGE_BYTES} bytes")]
    RequestTooLarge { body_bytes: usize },
    #[error("request refused: {0}")]
    Refused(#[from] Refusal),
    #[error("malformed reply to {method}")]
    MalformedReply { method: &'static str },
}

impl RpcError {
    pub fn from_close_reason(reason: impl ToString) -> Self {
        Self::Closed { reason: reason.to_string() }
    }

    pub fn from_peer_close() -> Self {
        Self::from_close_reason("closed by the peer")
    }
}

/// Why a server sent no reply of the method's type.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the server does not implement method_id={method_id}")]
    UnknownMethod { method_id: u16 },
    #[error("a certificate with the {role:?} role may not call {method}")]
    PermissionDenied { method: String, role: Role },
    #[error("the certificate of {name:?} has been revoked")]
    CertificateRevoked { name: String },
    #[error("malformed {method} request")]
    MalformedRequest { method: String },
    #[error("reply of {body_bytes} bytes exceeds the limit of {MAX_MESSAGE_BYTES} bytes")]
    ReplyTooLarge { body_bytes: usize },
}
