//! A client that sends arbitrary messages. Its constants come from the specification, not from the
//! crate under test.

use bytes::{Buf, BufMut};
use qblock_nbd::{Address, Socket};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

pub const OPT_EXPORT_NAME: u32 = 1;
pub const OPT_ABORT: u32 = 2;
pub const OPT_LIST: u32 = 3;
pub const OPT_STARTTLS: u32 = 5;
pub const OPT_INFO: u32 = 6;
pub const OPT_GO: u32 = 7;
pub const OPT_STRUCTURED_REPLY: u32 = 8;
pub const OPT_LIST_META_CONTEXT: u32 = 9;
pub const OPT_SET_META_CONTEXT: u32 = 10;

pub const REP_ACK: u32 = 1;
pub const REP_SERVER: u32 = 2;
pub const REP_INFO: u32 = 3;
pub const REP_META_CONTEXT: u32 = 4;
pub const REP_ERR_UNSUP: u32 = 0x8000_0001;
pub const REP_ERR_POLICY: u32 = 0x8000_0002;
pub const REP_ERR_INVALID: u32 = 0x8000_0003;
pub const REP_ERR_TLS_REQD: u32 = 0x8000_0005;
pub const REP_ERR_UNKNOWN: u32 = 0x8000_0006;
pub const REP_ERR_TOO_BIG: u32 = 0x8000_0009;

pub const CMD_READ: u16 = 0;
pub const CMD_WRITE: u16 = 1;
pub const CMD_DISC: u16 = 2;
pub const CMD_FLUSH: u16 = 3;
pub const CMD_TRIM: u16 = 4;
pub const CMD_CACHE: u16 = 5;
pub const CMD_WRITE_ZEROES: u16 = 6;
pub const CMD_BLOCK_STATUS: u16 = 7;

pub const CMD_FLAG_FAST_ZERO: u16 = 1 << 4;

pub const EPERM: u32 = 1;
pub const EIO: u32 = 5;
pub const EINVAL: u32 = 22;
pub const ENOSPC: u32 = 28;
pub const ENOTSUP: u32 = 95;

const INFO_BLOCK_SIZE: u8 = 3;
const COOKIE: u64 = 0x0102_0304_0506_0708;

pub fn encode_string(string: &[u8]) -> Vec<u8> {
    [&(string.len() as u32).to_be_bytes(), string].concat()
}

pub fn encode_option(option: u32, payload: &[u8]) -> Vec<u8> {
    [&b"IHAVEOPT"[..], &option.to_be_bytes(), &encode_string(payload)].concat()
}

/// Returns the payload of `OPT_INFO` and `OPT_GO`.
pub fn encode_export_query(export_name: &[u8]) -> Vec<u8> {
    [encode_string(export_name), vec![0, 0]].concat()
}

pub fn encode_context_query(export_name: &str, queries: &[&str]) -> Vec<u8> {
    let mut payload = encode_string(export_name.as_bytes());
    payload.put_u32(queries.len() as u32);
    payload.extend(queries.iter().flat_map(|query| encode_string(query.as_bytes())));
    payload
}

pub fn encode_request(command: u16, flags: u16, offset: u64, length: u32) -> Vec<u8> {
    let mut request = vec![0x25, 0x60, 0x95, 0x13];
    request.put_u16(flags);
    request.put_u16(command);
    request.put_u64(COOKIE);
    request.put_u64(offset);
    request.put_u32(length);
    request
}

pub fn encode_write(offset: u64, data: &[u8]) -> Vec<u8> {
    [&encode_request(CMD_WRITE, 0, offset, data.len() as u32), data].concat()
}

pub struct RawClient {
    pub socket: Socket,
}

impl RawClient {
    pub async fn connect_with_flags(address: &Address, client_flags: u32) -> Self {
        let mut client = Self { socket: address.connect().await.unwrap() };
        assert_eq!(client.receive_bytes(18).await, b"NBDMAGICIHAVEOPT\0\x03");
        client.send_bytes(&client_flags.to_be_bytes()).await;
        client
    }

    pub async fn connect(address: &Address) -> Self {
        Self::connect_with_flags(address, 0b11).await
    }

    /// Enters the transmission phase with simple replies.
    pub async fn open_export(address: &Address, export_name: &str) -> Self {
        let mut client = Self::connect(address).await;
        client.select_export(export_name).await;
        client
    }

    /// Negotiates structured replies, and no metadata context.
    pub async fn open_as_fio(address: &Address, export_name: &str) -> Self {
        let mut client = Self::connect(address).await;
        client.send_option(OPT_STRUCTURED_REPLY, &[]).await;
        client.select_export(export_name).await;
        client
    }

    /// Negotiates as QEMU does. Successful writes still get simple replies.
    pub async fn open_as_qemu(address: &Address, export_name: &str) -> Self {
        let mut client = Self::connect(address).await;
        client.send_option(OPT_STRUCTURED_REPLY, &[]).await;
        let query = encode_context_query(export_name, &["base:allocation"]);
        client.send_option(OPT_SET_META_CONTEXT, &query).await;
        let query =
            [encode_string(export_name.as_bytes()), vec![0, 1, 0, INFO_BLOCK_SIZE]].concat();
        assert_eq!(client.send_option(OPT_GO, &query).await, [REP_INFO, REP_INFO, REP_ACK]);
        client
    }

    pub async fn select_export(&mut self, export_name: &str) {
        let replies = self.send_option(OPT_GO, &encode_export_query(export_name.as_bytes())).await;
        assert_eq!(replies, [REP_INFO, REP_INFO, REP_ACK]);
    }

    pub async fn send_bytes(&mut self, bytes: &[u8]) {
        self.socket.write_all(bytes).await.unwrap();
    }

    pub async fn receive_bytes(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.socket.read_exact(&mut bytes).await.unwrap();
        bytes
    }

    /// Returns the types of the replies, up to the final one.
    pub async fn send_option(&mut self, option: u32, payload: &[u8]) -> Vec<u32> {
        self.send_bytes(&encode_option(option, payload)).await;
        let mut reply_types = Vec::new();
        while !matches!(reply_types.last(), Some(&REP_ACK | 0x8000_0000..)) {
            let header = self.receive_bytes(20).await;
            let mut header = &header[..];
            assert_eq!((header.get_u64(), header.get_u32()), (0x3e889045565a9, option));
            reply_types.push(header.get_u32());
            self.receive_bytes(header.get_u32() as usize).await;
        }
        reply_types
    }

    /// Returns the reply's error number.
    pub async fn receive_simple_reply(&mut self) -> u32 {
        let reply = self.receive_bytes(16).await;
        let mut reply = &reply[..];
        let (magic, error_number, cookie) = (reply.get_u32(), reply.get_u32(), reply.get_u64());
        assert_eq!((magic, cookie), (0x6744_6698, COOKIE));
        error_number
    }

    /// Returns the error number of the simple reply.
    pub async fn send_request(&mut self, request: &[u8]) -> u32 {
        self.send_bytes(request).await;
        self.receive_simple_reply().await
    }

    pub async fn assert_closed(mut self) {
        let result = self.socket.read_u8().await;
        assert!(result.is_err(), "expected a closed connection, result={result:?}");
    }
}
