//! The client's side of NBD, written from the specification. It shares no code with the server.

use bytes::{Buf, BufMut};
use qblock_protocol::PAGE_BYTES;

use super::connection::Connection;

const OPTION_MAGIC: &[u8] = b"IHAVEOPT";
const FIXED_NEWSTYLE_AND_NO_ZEROES: u32 = 0b11;
const OPT_GO: u32 = 7;
const OPT_STRUCTURED_REPLY: u32 = 8;
const OPT_SET_META_CONTEXT: u32 = 10;
const OPT_EXTENDED_HEADERS: u32 = 11;
const REP_ACK: u32 = 1;
const REP_INFO: u32 = 3;
const REP_ERROR_BIT: u32 = 1 << 31;
const INFO_EXPORT: u16 = 0;
const INFO_BLOCK_SIZE: u16 = 3;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const SIMPLE_REPLY_MAGIC: u32 = 0x6744_6698;
const STRUCTURED_REPLY_MAGIC: u32 = 0x668e_33ef;
const CMD_READ: u16 = 0;
const CMD_WRITE: u16 = 1;
const CMD_DISC: u16 = 2;
const REPLY_FLAG_DONE: u16 = 1;
const REPLY_TYPE_OFFSET_DATA: u16 = 1;
const REPLY_TYPE_ERROR_BIT: u16 = 1 << 15;
const EPERM: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GuestError {
    #[error("the gateway refused the export: {0}")]
    HandshakeRefused(String),
    #[error("EPERM: {0}")]
    NotPermitted(String),
    #[error("error_number={error_number}: {message}")]
    Failed { error_number: u32, message: String },
    #[error("the connection has ended")]
    Disconnected,
    #[error("the guest has stopped")]
    Stopped,
}

async fn receive_bytes(connection: &Connection, length: usize) -> Result<Vec<u8>, GuestError> {
    connection.receive_bytes(length).await.ok_or(GuestError::Disconnected)
}

fn encode_string(text: &str) -> Vec<u8> {
    [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()
}

/// Sends an option, and reads its replies up to the last one. Returns the export's size if one has it.
async fn send_option(connection: &Connection, option: u32, data: &[u8]) -> Result<u64, GuestError> {
    let mut size_bytes = 0;
    let length = data.len() as u32;
    connection
        .send_bytes(&[OPTION_MAGIC, &option.to_be_bytes(), &length.to_be_bytes(), data].concat());
    loop {
        let header = receive_bytes(connection, 20).await?;
        let mut header = &header[8..];
        assert_eq!(header.get_u32(), option, "the reply is for another option");
        let reply_type = header.get_u32();
        let payload = receive_bytes(connection, header.get_u32() as usize).await?;
        if reply_type & REP_ERROR_BIT != 0 {
            return Err(GuestError::HandshakeRefused(String::from_utf8_lossy(&payload).into()));
        } else if reply_type == REP_ACK {
            return Ok(size_bytes);
        } else if reply_type == REP_INFO && payload.starts_with(&INFO_EXPORT.to_be_bytes()) {
            size_bytes = (&payload[2..]).get_u64();
        }
    }
}

/// Returns the size in bytes. QEMU asks for a metadata context, and continues without it. fio, through libnbd, asks for none.
pub(super) async fn negotiate_export(
    connection: &Connection,
    export_name: &str,
    is_qemu: bool,
) -> Result<u64, GuestError> {
    assert_eq!(receive_bytes(connection, 18).await?[..16], *b"NBDMAGICIHAVEOPT");
    connection.send_bytes(&FIXED_NEWSTYLE_AND_NO_ZEROES.to_be_bytes());
    let name = encode_string(export_name);
    let context = [&name[..], &1u32.to_be_bytes(), &encode_string("base:allocation")].concat();
    let options = [
        (OPT_EXTENDED_HEADERS, &[][..]),
        (OPT_STRUCTURED_REPLY, &[]),
        (OPT_SET_META_CONTEXT, &context),
    ];
    for (option, data) in &options[..if is_qemu { 3 } else { 2 }] {
        if send_option(connection, *option, data).await == Err(GuestError::Disconnected) {
            return Err(GuestError::Disconnected);
        }
    }
    let request = [&name[..], &1u16.to_be_bytes(), &INFO_BLOCK_SIZE.to_be_bytes()].concat();
    send_option(connection, OPT_GO, &request).await
}

fn send_request(connection: &Connection, command: u16, offset: u64, length: usize, data: &[u8]) {
    let mut request = Vec::new();
    request.put_u32(REQUEST_MAGIC);
    request.put_u16(0);
    request.put_u16(command);
    // A guest has one request in flight, so the cookie need not differ.
    request.put_u64(0);
    request.put_u64(offset);
    request.put_u32(length as u32);
    request.extend(data);
    connection.send_bytes(&request);
}

pub(super) fn send_disconnect(connection: &Connection) {
    send_request(connection, CMD_DISC, 0, 0, &[]);
}

/// Writes `data` to the page at `offset`, or reads it if `data` is empty. Returns what was read.
pub(super) async fn transfer_page(
    connection: &Connection,
    offset: u64,
    data: &[u8],
) -> Result<Vec<u8>, GuestError> {
    let command = if data.is_empty() { CMD_READ } else { CMD_WRITE };
    send_request(connection, command, offset, PAGE_BYTES, data);
    let create_error = |error_number, message| match error_number {
        EPERM => GuestError::NotPermitted(message),
        _ => GuestError::Failed { error_number, message },
    };
    let mut result = Ok(vec![0; PAGE_BYTES]);
    loop {
        let header = receive_bytes(connection, 16).await?;
        let mut header = &header[..];
        match header.get_u32() {
            STRUCTURED_REPLY_MAGIC => {}
            SIMPLE_REPLY_MAGIC if command == CMD_WRITE => {
                let error_number = header.get_u32();
                return if error_number == 0 {
                    result
                } else {
                    Err(create_error(error_number, String::new()))
                };
            }
            magic => panic!("the reply to command={command} has magic={magic:#x}"),
        }
        let (flags, reply_type) = (header.get_u16(), header.get_u16());
        let length = receive_bytes(connection, 4).await?.as_slice().get_u32();
        let payload = receive_bytes(connection, length as usize).await?;
        if reply_type & REPLY_TYPE_ERROR_BIT != 0 {
            let message = String::from_utf8_lossy(&payload[6..]).into();
            result = Err(create_error(payload.as_slice().get_u32(), message));
        } else if reply_type == REPLY_TYPE_OFFSET_DATA {
            result = Ok(payload[8..].to_vec());
        }
        if flags & REPLY_FLAG_DONE != 0 {
            return result;
        }
    }
}
