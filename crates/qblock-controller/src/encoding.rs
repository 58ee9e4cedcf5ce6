//! The envelope of every value that a controller stores, and of backup files.
//!
//! | Bytes | Content |
//! | --- | --- |
//! | 0..4 | CRC-32C of all following bytes, little-endian |
//! | 4..8 | Format version, little-endian |
//! | 8.. | The value, encoded with postcard |

use crc_fast::crc32_iscsi;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Must change with the encoding of any stored type, and with the effect of any command.
const FORMAT_VERSION: u32 = 3;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the checksum does not match, so the data is damaged or of another kind")]
    Damaged,
    #[error(
        "the data has format_version={0}, and this program reads versions 1 to {FORMAT_VERSION}"
    )]
    UnsupportedVersion(u32),
    #[error("the data is not a value of the expected type: {0}")]
    Malformed(#[from] postcard::Error),
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let header = [[0; 4], FORMAT_VERSION.to_le_bytes()].concat();
    let mut bytes = postcard::to_io(value, header).expect("every stored type has an encoding");
    let checksum = crc32_iscsi(&bytes[4..]);
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    bytes
}

#[cfg(test)]
pub(crate) fn encode_as_hex(value: &impl Serialize) -> String {
    encode_value(value).iter().map(|byte| format!("{byte:02x}")).collect()
}

#[cfg(test)]
pub(crate) fn parse_hex(line: &str) -> Vec<u8> {
    let parse_byte = |index| u8::from_str_radix(&line[index..index + 2], 16).unwrap();
    (0..line.len()).step_by(2).map(parse_byte).collect()
}

/// Decodes a type whose encodings in versions 1 and 2 are valid in the current version.
#[cfg(any(test, feature = "raft"))]
pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    decode_and_migrate(bytes, |value: T| value, |value: T| value)
}

/// Decodes a type that version 1 stored as `V1`, and version 2 as `V2`.
pub(crate) fn decode_and_migrate<
    V1: DeserializeOwned,
    V2: DeserializeOwned,
    T: DeserializeOwned,
>(
    bytes: &[u8],
    migrate_v1: impl FnOnce(V1) -> T,
    migrate_v2: impl FnOnce(V2) -> T,
) -> Result<T, DecodeError> {
    let (version, body) = (bytes.split_first_chunk())
        .filter(|(checksum, rest)| u32::from_le_bytes(**checksum) == crc32_iscsi(rest))
        .and_then(|(_, rest)| rest.split_first_chunk())
        .ok_or(DecodeError::Damaged)?;
    match u32::from_le_bytes(*version) {
        1 => Ok(migrate_v1(postcard::from_bytes(body)?)),
        2 => Ok(migrate_v2(postcard::from_bytes(body)?)),
        FORMAT_VERSION => Ok(postcard::from_bytes(body)?),
        version => Err(DecodeError::UnsupportedVersion(version)),
    }
}
