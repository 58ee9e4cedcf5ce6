//! Protocol constants, named as in the specification without the `NBD_` prefix, and the layouts
//! that the client and the server share. All integers are big-endian.

use std::io;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

/// Largest read or write that is served.
pub const MAX_PAYLOAD_BYTES: u32 = 32 << 20;
pub const MAX_STRING_BYTES: usize = 4096;
pub const ALLOCATION_CONTEXT: &[u8] = b"base:allocation";

pub const INIT_MAGIC: u64 = u64::from_be_bytes(*b"NBDMAGIC");
pub const OPTION_MAGIC: u64 = u64::from_be_bytes(*b"IHAVEOPT");
pub const OPTION_REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
pub const REQUEST_MAGIC: u32 = 0x2560_9513;
pub const SIMPLE_REPLY_MAGIC: u32 = 0x6744_6698;
pub const STRUCTURED_REPLY_MAGIC: u32 = 0x668e_33ef;

/// The server's handshake flags and the client's flags use the same bits.
pub mod handshake_flag {
    pub const FIXED_NEWSTYLE: u16 = 1 << 0;
    pub const NO_ZEROES: u16 = 1 << 1;
    pub const ALL: u16 = FIXED_NEWSTYLE | NO_ZEROES;
}

pub mod option {
    pub const EXPORT_NAME: u32 = 1;
    pub const ABORT: u32 = 2;
    pub const LIST: u32 = 3;
    pub const STARTTLS: u32 = 5;
    pub const INFO: u32 = 6;
    pub const GO: u32 = 7;
    pub const STRUCTURED_REPLY: u32 = 8;
    pub const LIST_META_CONTEXT: u32 = 9;
    pub const SET_META_CONTEXT: u32 = 10;
}

pub mod option_reply {
    pub const ACK: u32 = 1;
    pub const SERVER: u32 = 2;
    pub const INFO: u32 = 3;
    pub const META_CONTEXT: u32 = 4;
    pub const ERROR_BIT: u32 = 1 << 31;
    pub const ERR_UNSUP: u32 = ERROR_BIT | 1;
    pub const ERR_POLICY: u32 = ERROR_BIT | 2;
    pub const ERR_INVALID: u32 = ERROR_BIT | 3;
    pub const ERR_TLS_REQD: u32 = ERROR_BIT | 5;
    pub const ERR_UNKNOWN: u32 = ERROR_BIT | 6;
    pub const ERR_TOO_BIG: u32 = ERROR_BIT | 9;
}

pub mod info {
    pub const EXPORT: u16 = 0;
    pub const BLOCK_SIZE: u16 = 3;
}

pub mod export_flag {
    pub const HAS_FLAGS: u16 = 1 << 0;
    pub const READ_ONLY: u16 = 1 << 1;
    pub const SEND_FLUSH: u16 = 1 << 2;
    pub const SEND_FUA: u16 = 1 << 3;
    pub const SEND_TRIM: u16 = 1 << 5;
    pub const SEND_WRITE_ZEROES: u16 = 1 << 6;
    pub const SEND_DF: u16 = 1 << 7;
    pub const CAN_MULTI_CONN: u16 = 1 << 8;
    pub const SEND_CACHE: u16 = 1 << 10;
    pub const SEND_FAST_ZERO: u16 = 1 << 11;
}

pub mod command {
    pub const READ: u16 = 0;
    pub const WRITE: u16 = 1;
    pub const DISC: u16 = 2;
    pub const FLUSH: u16 = 3;
    pub const TRIM: u16 = 4;
    pub const CACHE: u16 = 5;
    pub const WRITE_ZEROES: u16 = 6;
    pub const BLOCK_STATUS: u16 = 7;
}

pub mod command_flag {
    pub const FUA: u16 = 1 << 0;
    pub const NO_HOLE: u16 = 1 << 1;
    pub const DF: u16 = 1 << 2;
    pub const REQ_ONE: u16 = 1 << 3;
    pub const FAST_ZERO: u16 = 1 << 4;
}

pub mod chunk {
    pub const FLAG_DONE: u16 = 1 << 0;

    pub const NONE: u16 = 0;
    pub const OFFSET_DATA: u16 = 1;
    pub const OFFSET_HOLE: u16 = 2;
    pub const BLOCK_STATUS: u16 = 5;
    pub const ERROR_BIT: u16 = 1 << 15;
    pub const ERROR: u16 = ERROR_BIT | 1;
}

/// `STATE_HOLE | STATE_ZERO` of the `base:allocation` context.
pub const STATE_ZERO_HOLE: u32 = 0b11;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestHeader {
    pub flags: u16,
    pub command: u16,
    pub cookie: u64,
    pub offset: u64,
    pub length: u32,
}

impl RequestHeader {
    pub const BYTES: usize = 28;

    pub fn encode(&self, output: &mut impl BufMut) {
        output.put_u32(REQUEST_MAGIC);
        output.put_u16(self.flags);
        output.put_u16(self.command);
        output.put_u64(self.cookie);
        output.put_u64(self.offset);
        output.put_u32(self.length);
    }

    pub fn decode(bytes: &[u8; Self::BYTES]) -> io::Result<Self> {
        let mut input = &bytes[..];
        check_magic("request", input.get_u32(), REQUEST_MAGIC)?;
        Ok(Self {
            flags: input.get_u16(),
            command: input.get_u16(),
            cookie: input.get_u64(),
            offset: input.get_u64(),
            length: input.get_u32(),
        })
    }
}

/// Returns `string` with its 32-bit length in front.
pub fn encode_string(string: &[u8]) -> Vec<u8> {
    [&(string.len() as u32).to_be_bytes(), string].concat()
}

/// Returns the error for a protocol violation after which the stream cannot be interpreted.
pub fn create_protocol_error(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

pub fn check_magic<T: Into<u64>>(message_name: &str, actual: T, expected: T) -> io::Result<()> {
    let (actual, expected) = (actual.into(), expected.into());
    if actual == expected {
        return Ok(());
    }
    Err(create_protocol_error(format!(
        "invalid NBD {message_name}: magic={actual:#x}, expected {expected:#x}"
    )))
}
