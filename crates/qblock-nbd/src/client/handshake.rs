//! The client's side of negotiation.

use std::io;

use bytes::{Buf, BufMut, TryGetError};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::ClientError;
use crate::Socket;
use crate::wire::{
    ALLOCATION_CONTEXT, INIT_MAGIC, OPTION_MAGIC, OPTION_REPLY_MAGIC, check_magic,
    create_protocol_error, encode_string, handshake_flag, info, option, option_reply,
};

const MAX_OPTION_REPLY_BYTES: u32 = 64 << 10;

#[derive(Clone, Copy, Debug)]
pub struct ExportProperties {
    pub size_bytes: u64,
    pub flags: u16,
}

/// Negotiates structured replies and `base:allocation`, and enters the transmission phase.
pub async fn select_export(
    socket: &mut Socket,
    export_name: &str,
) -> Result<ExportProperties, ClientError> {
    check_magic("greeting", socket.read_u64().await?, INIT_MAGIC)?;
    check_magic("greeting", socket.read_u64().await?, OPTION_MAGIC)?;
    let server_flags = socket.read_u16().await?;
    socket.write_u32((server_flags & handshake_flag::ALL).into()).await?;

    let name = encode_string(export_name.as_bytes());
    let context_query =
        [&name[..], &1u32.to_be_bytes(), &encode_string(ALLOCATION_CONTEXT)].concat();
    let export_query = [&name[..], &0u16.to_be_bytes()].concat();
    let mut properties = None;
    for (option, payload) in [
        (option::STRUCTURED_REPLY, Vec::new()),
        (option::SET_META_CONTEXT, context_query),
        (option::GO, export_query),
    ] {
        let mut message = OPTION_MAGIC.to_be_bytes().to_vec();
        message.put_u32(option);
        message.extend(encode_string(&payload));
        socket.write_all(&message).await?;
        loop {
            match read_option_reply(socket).await? {
                (option_reply::ACK, _) => break,
                (option_reply::INFO, reply) => {
                    properties = properties.or(decode_export(&reply).map_err(io::Error::from)?);
                }
                (option_reply::ERROR_BIT.., reply) => {
                    return Err(ClientError::ExportRefused {
                        export_name: export_name.to_owned(),
                        message: String::from_utf8_lossy(&reply).into_owned(),
                    });
                }
                _ => {}
            }
        }
    }
    Ok(properties.ok_or_else(|| create_protocol_error("the server sent no INFO_EXPORT"))?)
}

/// Returns the reply's type and payload.
async fn read_option_reply(socket: &mut Socket) -> io::Result<(u32, Vec<u8>)> {
    let mut header = [0; 20];
    socket.read_exact(&mut header).await?;
    let mut header = &header[..];
    check_magic("option reply", header.get_u64(), OPTION_REPLY_MAGIC)?;
    let (option, reply_type, length) = (header.get_u32(), header.get_u32(), header.get_u32());
    if length > MAX_OPTION_REPLY_BYTES {
        return Err(create_protocol_error(format!(
            "reply to option {option}: length={length} exceeds {MAX_OPTION_REPLY_BYTES} bytes"
        )));
    }
    let mut payload = vec![0; length as usize];
    socket.read_exact(&mut payload).await?;
    Ok((reply_type, payload))
}

fn decode_export(mut reply: &[u8]) -> Result<Option<ExportProperties>, TryGetError> {
    if reply.try_get_u16()? != info::EXPORT {
        return Ok(None);
    }
    Ok(Some(ExportProperties { size_bytes: reply.try_get_u64()?, flags: reply.try_get_u16()? }))
}
