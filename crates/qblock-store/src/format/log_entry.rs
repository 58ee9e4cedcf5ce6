//! Log entries. They describe results, not operations, so replay over a newer table is harmless.

use std::rc::Rc;

use bytes::Bytes;
use qblock_protocol::{Ballot, BlockKey, PageMask, Pages, Record, Version};
use serde::{Deserialize, Serialize};

use super::{Checksums, RowHeader, RowIndex, SlotIndex};

/// An accepted or persisted record whose predecessor is still in the key's row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingVersion {
    /// The version stays until this ballot or a higher one commits.
    pub ballot: Ballot,
    /// Below `ballot` if the version was only persisted under it; zero if it was never accepted.
    pub accepted_ballot: Ballot,
    pub record: Record,
    pub is_replicated: bool,
    pub payload: PendingPayload,
}

impl PendingVersion {
    /// Returns a version that is accepted under `ballot`.
    pub fn new(
        ballot: Ballot,
        record: Record,
        is_replicated: bool,
        payload: PendingPayload,
    ) -> Self {
        Self { ballot, accepted_ballot: ballot, record, is_replicated, payload }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PendingPayload {
    /// The record needs no payload, or its payload is missing.
    None,
    Slot {
        slot_index: SlotIndex,
        checksums: Checksums,
        is_damaged: bool,
    },
    /// A change to the row's payload. It is empty if the row has the same version.
    Patch {
        base_version: Version,
        changed: PageMask,
        pages: Pages,
    },
}

impl PendingPayload {
    pub fn get_slot_index(&self) -> Option<SlotIndex> {
        match self {
            Self::Slot { slot_index, .. } => Some(*slot_index),
            Self::None | Self::Patch { .. } => None,
        }
    }

    /// Returns the change to a row's checksums when this payload replaces the row's.
    pub fn to_checksums(&self) -> Checksums {
        match self {
            Self::None => Checksums::default(),
            Self::Slot { checksums, .. } => *checksums,
            Self::Patch { changed, pages, .. } => Checksums::from_pages(*changed, pages),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotLocation {
    pub area_index: u8,
    pub length_bytes: u32,
    pub crc: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LogEntry {
    /// Sets a row's header, and the checksums of the pages in `checksums.known`.
    PutRow {
        row_index: RowIndex,
        header: RowHeader,
        checksums: Checksums,
    },
    ClearRow {
        row_index: RowIndex,
    },
    /// Adds a pending version, or replaces the one with the same version.
    PutPending {
        key: BlockKey,
        pending: Rc<PendingVersion>,
    },
    RemovePending {
        key: BlockKey,
        version: Version,
    },
    /// Makes the pages of a pending patch part of the slot. Compaction writes them there.
    ApplyPatch {
        key: BlockKey,
        version: Version,
        row_index: RowIndex,
        slot_index: SlotIndex,
    },
    /// Only in frames of format 1, which wrote these pages concurrently with the frame.
    WriteSlot {
        key: BlockKey,
        slot_index: SlotIndex,
        checksums: Checksums,
    },
    AppendJournal {
        record_index: u64,
        record: Bytes,
    },
    /// Sets the journal's snapshot and removes the records below `first_record_index`.
    ReplaceJournal {
        first_record_index: u64,
        location: Option<SnapshotLocation>,
    },
    /// A block that is written to its slot after this frame. Recovery writes it again unless a proof
    /// follows. Any other block is durable before the frame that refers to it is written.
    CopyBlock {
        slot_index: SlotIndex,
        block: Pages,
    },
}
