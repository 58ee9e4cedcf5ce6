//! What a Raft entry carries, and its stored form.

use std::fmt;

use bytes::Bytes;
use openraft::type_config::alias::{EntryOf, LogIdOf};
use openraft::{EntryPayload, Membership};
use postcard::{from_bytes, take_from_bytes};
use qblock_encoding::positional;
use serde::{Deserialize, Serialize};

use super::{ControllerAddress, RaftId, TypeConfig};
use crate::encoding::{DecodeError, decode_or_convert, encode_value};

pub(super) type Entry = EntryOf<TypeConfig>;

/// Raft and its messages pass the bytes on without decoding them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum LogRecord {
    /// A command of formats 1 to 3. A controller may still have to receive and commit it.
    EarlierCommand(Bytes),
    /// An encoded `Effect`, computed from the state at `base_index`. It is void if a record between
    /// that index and its own has changed the state.
    Effect { base_index: u64, bytes: Bytes },
}

impl fmt::Display for LogRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A record can hold the whole state, which is too much for openraft's log lines.
        write!(formatter, "{} bytes", self.len())
    }
}

impl LogRecord {
    pub fn len(&self) -> usize {
        let (Self::EarlierCommand(bytes) | Self::Effect { bytes, .. }) = self;
        bytes.len()
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredEntry(#[serde(with = "positional")] Entry);

pub(super) fn encode_entry(entry: Entry) -> Bytes {
    encode_value(&StoredEntry(entry)).into()
}

pub(super) fn decode_entry(bytes: &[u8]) -> Result<Entry, DecodeError> {
    Ok(decode_or_convert(bytes, |_, body| convert_entry(body).map(StoredEntry))?.0)
}

fn convert_entry(body: &[u8]) -> postcard::Result<Entry> {
    let ((log_id, variant_index), bytes) = take_from_bytes::<(LogIdOf<TypeConfig>, u32)>(body)?;
    let payload = match variant_index {
        0 => EntryPayload::Blank,
        1 => {
            qblock_migration::check_command(bytes)?;
            EntryPayload::Normal(LogRecord::EarlierCommand(Bytes::copy_from_slice(bytes)))
        }
        _ => EntryPayload::Membership(from_bytes::<Membership<RaftId, ControllerAddress>>(bytes)?),
    };
    Ok(Entry { log_id, payload })
}
