//! The layout of the journal's snapshot and records: a format version byte, then a sequence of
//! `Item`s in the tagged encoding.
//!
//! A snapshot holds the whole state and contents; a record holds changes. Each has its own version,
//! so those of earlier versions stay until a snapshot replaces them, and an upgrade rewrites nothing.

use bytes::Bytes;
use miniz_oxide::deflate::{CompressionLevel, compress_to_vec};
use miniz_oxide::inflate::decompress_to_vec;
use qblock_encoding::{append_value, take_value};
use qblock_protocol::StateUpdate;
use serde::{Deserialize, Serialize};

use super::contents::{Change, Contents};
use super::conversion::replay_earlier_items;
use crate::NodeError;

const FORMAT_VERSION: u8 = 4;
/// First byte of a snapshot whose remainder is compressed with DEFLATE. No format has version 0.
const COMPRESSION_PREFIX: &[u8] = &[0];

#[derive(Serialize, Deserialize)]
pub(super) enum Item<S = StateUpdate, C = Contents, D = Change> {
    State(S),
    Contents(C),
    Change(D),
}

pub(super) type BorrowedItem<'a> = Item<&'a StateUpdate, &'a Contents, &'a Change>;

pub(super) fn encode_item(record: &mut Vec<u8>, item: &BorrowedItem) {
    if record.is_empty() {
        record.push(FORMAT_VERSION);
    }
    append_value(record, item);
}

/// Applies the items of `record` to `contents`, and passes its cluster state to `merge_state`.
pub(super) fn replay_record(
    record: &[u8],
    contents: &mut Contents,
    merge_state: &mut dyn FnMut(StateUpdate),
) -> Result<(), NodeError> {
    let (version, mut items) = take_value::<u8>(record)?;
    if qblock_migration::FORMAT_VERSIONS.contains(&version.into()) {
        return Ok(replay_earlier_items(version.into(), items, contents, merge_state)?);
    }
    if version != FORMAT_VERSION {
        let (stored_version, supported_version) = (version.into(), FORMAT_VERSION.into());
        return Err(NodeError::UnsupportedJournalVersion { stored_version, supported_version });
    }
    while !items.is_empty() {
        let item: Item;
        (item, items) = take_value(items)?;
        match item {
            Item::State(update) => {
                contents.apply_state(&update);
                merge_state(update);
            }
            Item::Contents(snapshot) => *contents = snapshot,
            Item::Change(change) => contents.apply_change(change),
        }
    }
    Ok(())
}

pub(super) fn compress_snapshot(snapshot: &[u8]) -> Bytes {
    let compressed = compress_to_vec(snapshot, CompressionLevel::BestSpeed as u8);
    [COMPRESSION_PREFIX, &compressed].concat().into()
}

pub(super) fn decompress_snapshot(snapshot: Bytes) -> Result<Bytes, NodeError> {
    let Some(compressed) = snapshot.strip_prefix(COMPRESSION_PREFIX) else { return Ok(snapshot) };
    decompress_to_vec(compressed)
        .map(Bytes::from)
        .map_err(|error| NodeError::MalformedSnapshot(error.status))
}
