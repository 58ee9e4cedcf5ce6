//! A pipelined NBD client.

mod connection;
mod handshake;
mod reply;

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};

use self::connection::{Connection, Submission};
use self::handshake::{ExportProperties, select_export};
use self::reply::Reply;
use crate::wire::{RequestHeader, command, export_flag};
use crate::{Address, ErrorCode, Extent, RequestError};

#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    /// The server answered the request with an error.
    #[error("NBD request failed with {0}")]
    Request(RequestError),
    #[error("the NBD server refused the export {export_name:?}: {message}")]
    ExportRefused { export_name: String, message: String },
    /// The connection is unusable. A write that gets this error may or may not take effect.
    #[error("NBD connection failed: {0}")]
    Connection(Arc<io::Error>),
}

impl ClientError {
    /// Returns the error code if the server answered the request.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Request(error) => Some(error.code),
            Self::ExportRefused { .. } | Self::Connection(_) => None,
        }
    }
}

impl From<io::Error> for ClientError {
    fn from(error: io::Error) -> Self {
        Self::Connection(Arc::new(error))
    }
}

/// One connection to an export, on any tokio runtime. Concurrent calls are pipelined.
///
/// Clones share the connection, which closes when the last one is dropped. Dropping a call's
/// future does not cancel its request. The client has no timeout and never reconnects. The server
/// must support structured replies.
#[derive(Clone, Debug)]
pub struct NbdClient {
    /// Its length is bounded by the number of calls that the user has started.
    submissions: mpsc::UnboundedSender<Submission>,
    export: ExportProperties,
}

impl NbdClient {
    pub async fn connect(address: &Address, export_name: &str) -> Result<Self, ClientError> {
        let mut socket = (address.connect().await)
            .map_err(|error| io::Error::new(error.kind(), format!("{address}: {error}")))?;
        let export = select_export(&mut socket, export_name).await?;
        let (submissions, receiver) = mpsc::unbounded_channel();
        tokio::spawn(Connection::new(socket, receiver).run());
        Ok(Self { submissions, export })
    }

    pub fn size_bytes(&self) -> u64 {
        self.export.size_bytes
    }

    pub fn is_read_only(&self) -> bool {
        self.export.flags & export_flag::READ_ONLY != 0
    }

    pub async fn read(&self, offset: u64, length: u32) -> Result<Bytes, ClientError> {
        Ok(self.send_request(command::READ, offset, length, Bytes::new()).await?.into_data()?)
    }

    pub async fn write(&self, offset: u64, data: Bytes) -> Result<(), ClientError> {
        let length = u32::try_from(data.len()).map_err(|_| {
            let message = format!("length={} does not fit in 32 bits", data.len());
            ClientError::Request(RequestError::new(ErrorCode::InvalidArgument, message))
        })?;
        self.send_request(command::WRITE, offset, length, data).await.map(drop)
    }

    pub async fn trim(&self, offset: u64, length: u32) -> Result<(), ClientError> {
        self.send_request(command::TRIM, offset, length, Bytes::new()).await.map(drop)
    }

    pub async fn write_zeroes(&self, offset: u64, length: u32) -> Result<(), ClientError> {
        self.send_request(command::WRITE_ZEROES, offset, length, Bytes::new()).await.map(drop)
    }

    pub async fn flush(&self) -> Result<(), ClientError> {
        self.send_request(command::FLUSH, 0, 0, Bytes::new()).await.map(drop)
    }

    /// Returns the block status from `offset` on. The server may describe less than `length`.
    pub async fn list_extents(&self, offset: u64, length: u32) -> Result<Vec<Extent>, ClientError> {
        let reply = self.send_request(command::BLOCK_STATUS, offset, length, Bytes::new()).await?;
        Ok(reply.into_extents()?)
    }

    /// Sends `CMD_DISC` and waits until the server has closed the connection.
    pub async fn disconnect(self) {
        // The command has no reply, so the call ends with the connection's error.
        let _ = self.send_request(command::DISC, 0, 0, Bytes::new()).await;
    }

    async fn send_request(
        &self,
        command: u16,
        offset: u64,
        length: u32,
        payload: Bytes,
    ) -> Result<Reply, ClientError> {
        let (result_sender, result) = oneshot::channel();
        let header = RequestHeader { flags: 0, command, cookie: 0, offset, length };
        // If the connection has ended, this drops `result_sender`.
        let _ = self.submissions.send(Submission { header, payload, result_sender });
        result.await.map_err(|_| io::Error::from(io::ErrorKind::NotConnected))?
    }
}
