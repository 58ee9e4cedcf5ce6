//! The two directions of a TLS connection, between plaintext and the socket.

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use rustix::io::Errno;
use rustix::net::{SendFlags, send};
use rustls::AlertDescription;
use socket2::SockRef;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use super::record::{
    MAX_RECORD_BYTES, RecordDecrypter, RecordEncrypter, parse_record_bytes, select_alert,
};

/// Most bytes per system call. The data stays in the L2 cache between the cipher and the kernel.
const BUFFER_BYTES: usize = (256 << 10) + 2 * MAX_RECORD_BYTES;

thread_local! {
    /// The ciphertext of one system call. All links and both directions share it.
    static BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; BUFFER_BYTES].into());
}

pub(super) struct TlsReader {
    pub socket: OwnedReadHalf,
    pub decrypter: RecordDecrypter,
    /// The start of a record whose end has not arrived.
    pub partial_record: Box<[u8]>,
    /// The alert that tells the peer why the connection ends.
    pub closing_alert: AlertDescription,
}

/// It can move to another thread.
pub(super) struct TlsWriter {
    pub socket: OwnedWriteHalf,
    pub encrypter: RecordEncrypter,
    /// Records that the socket did not take.
    unsent_records: Bytes,
}

impl TlsReader {
    pub fn new(
        socket: OwnedReadHalf,
        decrypter: RecordDecrypter,
        partial_record: Box<[u8]>,
    ) -> Self {
        Self { socket, decrypter, partial_record, closing_alert: AlertDescription::CloseNotify }
    }

    /// Reads once, and passes the data of each complete record to `handle_plaintext`. Returns
    /// whether the read was limited by the buffer.
    pub fn poll_plaintext(
        &mut self,
        context: &mut Context<'_>,
        mut handle_plaintext: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> Poll<io::Result<bool>> {
        BUFFER.with_borrow_mut(|buffer| {
            let (prefix, free_space) = buffer.split_at_mut(self.partial_record.len());
            let mut free_space = ReadBuf::new(free_space);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut free_space))?;
            if free_space.filled().is_empty() {
                return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
            }
            prefix.copy_from_slice(&self.partial_record);
            let input_bytes = prefix.len() + free_space.filled().len();
            let mut input = &mut buffer[..input_bytes];
            let mut record_error = |error| {
                self.closing_alert = select_alert(&error);
                io::Error::other(error)
            };
            while let Some(header) = input.first_chunk()
                && let record_bytes = parse_record_bytes(header).map_err(&mut record_error)?
                && record_bytes <= input.len()
            {
                let record;
                (record, input) = input.split_at_mut(record_bytes);
                handle_plaintext(
                    self.decrypter.decrypt_record(record).map_err(&mut record_error)?,
                )?;
            }
            self.partial_record = (*input).into();
            Poll::Ready(Ok(input_bytes == BUFFER_BYTES))
        })
    }
}

impl TlsWriter {
    pub fn new(socket: OwnedWriteHalf, encrypter: RecordEncrypter) -> Self {
        Self { socket, encrypter, unsent_records: Bytes::new() }
    }

    /// Encrypts and sends what the socket takes at once. Returns whether that was everything.
    pub fn try_send(&mut self, plaintext: &mut impl Buf) -> io::Result<bool> {
        if !self.unsent_records.is_empty() {
            let sent_bytes = self.try_write(&self.unsent_records)?;
            self.unsent_records.advance(sent_bytes);
        }
        BUFFER.with_borrow_mut(|buffer| {
            while self.unsent_records.is_empty() && plaintext.has_remaining() {
                let output_bytes =
                    self.encrypter.encrypt_records(plaintext, buffer).map_err(io::Error::other)?;
                let sent_bytes = self.try_write(&buffer[..output_bytes])?;
                self.unsent_records = Bytes::copy_from_slice(&buffer[sent_bytes..output_bytes]);
            }
            Ok(self.unsent_records.is_empty())
        })
    }

    pub fn poll_writable(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.as_ref().poll_write_ready(context)
    }

    /// Closes both directions, which wakes the reading task. `alert` is omitted if the socket is full.
    pub fn close(mut self, alert: AlertDescription) {
        if self.unsent_records.is_empty()
            && let Ok(record) = self.encrypter.encrypt_alert(alert)
        {
            let _ = self.try_write(&record);
        }
        // This fails only if the connection is already gone.
        let _ = SockRef::from(self.socket.as_ref()).shutdown(Shutdown::Both);
    }

    fn try_write(&self, records: &[u8]) -> io::Result<usize> {
        match self.socket.try_write(records) {
            // Tokio also reports this for an empty socket that its reactor has not yet polled.
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                match send(self.socket.as_ref(), records, SendFlags::NOSIGNAL) {
                    Err(Errno::WOULDBLOCK) => Ok(0),
                    result => Ok(result?),
                }
            }
            result => result,
        }
    }
}
