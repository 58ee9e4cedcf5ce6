//! Decoding and validation of transmission requests.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use serde::{Deserialize, Serialize};

use super::export::SessionParameters;
use crate::wire::{MAX_PAYLOAD_BYTES, RequestHeader, command, command_flag};
use crate::{ErrorCode, RequestError};

pub struct Request {
    pub header: RequestHeader,
    /// Empty unless the request is a write of at most `MAX_PAYLOAD_BYTES`.
    pub payload: Bytes,
}

/// Splits a byte stream into requests. Payloads share the input buffer.
#[derive(Clone, Default, Serialize, Deserialize)]
pub enum RequestDecoder {
    #[default]
    Header,
    Payload(RequestHeader),
    /// Skips an oversized payload without buffering it, to reach the next header.
    Skip {
        header: RequestHeader,
        remaining_bytes: usize,
    },
}

impl RequestDecoder {
    /// Removes the next complete request from `input`.
    pub fn decode(&mut self, input: &mut BytesMut) -> io::Result<Option<Request>> {
        let (header, payload) = match self {
            Self::Header => {
                let Some(bytes) = input.first_chunk() else { return Ok(None) };
                let header = RequestHeader::decode(bytes)?;
                input.advance(RequestHeader::BYTES);
                if header.command == command::WRITE {
                    *self = if header.length <= MAX_PAYLOAD_BYTES {
                        Self::Payload(header)
                    } else {
                        Self::Skip { header, remaining_bytes: header.length as usize }
                    };
                    return self.decode(input);
                }
                (header, Bytes::new())
            }
            Self::Payload(header) if input.len() < header.length as usize => return Ok(None),
            Self::Payload(header) => (*header, input.split_to(header.length as usize).freeze()),
            Self::Skip { header, remaining_bytes } => {
                let skipped_bytes = input.len().min(*remaining_bytes);
                input.advance(skipped_bytes);
                *remaining_bytes -= skipped_bytes;
                if *remaining_bytes > 0 {
                    return Ok(None);
                }
                (*header, Bytes::new())
            }
        };
        *self = Self::Header;
        Ok(Some(Request { header, payload }))
    }

    /// Returns the size of the payload that is being received.
    pub fn get_payload_bytes(&self) -> Option<usize> {
        match self {
            Self::Payload(header) => Some(header.length as usize),
            Self::Header | Self::Skip { .. } => None,
        }
    }
}

/// Returns the error that the specification assigns to an invalid request.
pub fn validate_request(
    header: &RequestHeader,
    parameters: &SessionParameters,
) -> Result<(), RequestError> {
    let &RequestHeader { flags, command, offset, length, .. } = header;
    let reject = |code, message: String| Err(RequestError::new(code, message));
    let command_flags = match command {
        command::READ if parameters.has_structured_replies => command_flag::DF,
        command::READ | command::WRITE | command::FLUSH | command::TRIM | command::CACHE => 0,
        command::WRITE_ZEROES => command_flag::NO_HOLE | command_flag::FAST_ZERO,
        command::BLOCK_STATUS if !parameters.contexts.is_empty() => command_flag::REQ_ONE,
        _ => {
            let message = format!("command={command} is unknown or was not negotiated");
            return reject(ErrorCode::InvalidArgument, message);
        }
    };
    if flags & !(command_flags | command_flag::FUA) != 0 {
        let message = format!("flags={flags:#x} are invalid for command={command}");
        return reject(ErrorCode::InvalidArgument, message);
    }
    if command == command::FLUSH {
        return Ok(());
    }
    if is_modification(command) && parameters.export.is_read_only {
        return reject(ErrorCode::NotPermitted, "the export is read-only".into());
    }
    if length == 0 {
        return reject(ErrorCode::InvalidArgument, "length must not be 0".into());
    }
    if has_payload(command) && length > MAX_PAYLOAD_BYTES {
        let is_overflow = command == command::READ && parameters.has_structured_replies;
        let code = if is_overflow { ErrorCode::Overflow } else { ErrorCode::InvalidArgument };
        return reject(code, format!("length={length} exceeds {MAX_PAYLOAD_BYTES} bytes"));
    }
    let size_bytes = parameters.export.size_bytes;
    if offset.checked_add(length.into()).is_none_or(|end| end > size_bytes) {
        let is_write = matches!(command, command::WRITE | command::WRITE_ZEROES);
        let code = if is_write { ErrorCode::NoSpace } else { ErrorCode::InvalidArgument };
        let message = format!("offset={offset} plus length={length} exceeds size={size_bytes}");
        return reject(code, message);
    }
    // Zeroing a part of a block takes as long as writing that part.
    let block_bytes = u64::from(parameters.export.preferred_block_bytes);
    if flags & command_flag::FAST_ZERO != 0
        && offset.next_multiple_of(block_bytes) + block_bytes > offset + u64::from(length)
    {
        let message = format!("offset={offset} and length={length} cover no whole block");
        return reject(ErrorCode::NotSupported, message);
    }
    Ok(())
}

pub fn is_modification(command: u16) -> bool {
    matches!(command, command::WRITE | command::TRIM | command::WRITE_ZEROES)
}

/// Returns whether the request or its reply carries `length` bytes of data.
pub fn has_payload(command: u16) -> bool {
    matches!(command, command::READ | command::WRITE)
}
