//! The envelope of every value that a controller stores, and of backup files.
//!
//! | Bytes | Content |
//! | --- | --- |
//! | 0..4 | CRC-32C of all following bytes, little-endian |
//! | 4..8 | Format version, little-endian |
//! | 8.. | The value, in the tagged encoding |

use crc_fast::crc32_iscsi;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// `docs/formats.md` lists the changes of stored types that keep it.
const FORMAT_VERSION: u32 = 4;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the checksum does not match, so the data is damaged or of another kind")]
    Damaged,
    #[error(
        "the data has format_version={0}, and this program reads versions 1 to {FORMAT_VERSION}"
    )]
    UnsupportedVersion(u32),
    #[error("the data is not a value of the expected type: {0}")]
    Malformed(#[from] qblock_encoding::Error),
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = [[0; 4], FORMAT_VERSION.to_le_bytes()].concat();
    qblock_encoding::append_value(&mut bytes, value);
    let checksum = crc32_iscsi(&bytes[4..]);
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    bytes
}

/// Verifies `bytes`, and returns their format version and their body.
pub(crate) fn open_envelope(bytes: &[u8]) -> Result<(u32, &[u8]), DecodeError> {
    let (version, body) = (bytes.split_first_chunk())
        .filter(|(checksum, rest)| u32::from_le_bytes(**checksum) == crc32_iscsi(rest))
        .and_then(|(_, rest)| rest.split_first_chunk())
        .ok_or(DecodeError::Damaged)?;
    match u32::from_le_bytes(*version) {
        version @ 1..=FORMAT_VERSION => Ok((version, body)),
        version => Err(DecodeError::UnsupportedVersion(version)),
    }
}

/// `convert` receives the version and the body of a value in an earlier format.
pub(crate) fn decode_or_convert<T: DeserializeOwned>(
    bytes: &[u8],
    convert: impl FnOnce(u32, &[u8]) -> postcard::Result<T>,
) -> Result<T, DecodeError> {
    Ok(match open_envelope(bytes)? {
        (FORMAT_VERSION, body) => qblock_encoding::decode_value(body)?,
        (version, body) => convert(version, body).map_err(qblock_encoding::Error::from)?,
    })
}
