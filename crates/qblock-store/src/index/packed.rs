//! The 25-byte form in which the index keeps an entry. One byte here is 60 MB on a full node.

use qblock_protocol::{
    AttachEpoch, Ballot, BlockKey, BlockState, PayloadStatus, Record, RecordKind, Version,
};
use rustc_hash::FxHashMap;

use super::entry::{Entry, PendingChain};
use crate::format::{RowIndex, SlotIndex};

const NO_SLOT: u32 = u32::MAX;

const STRIPE_OFFSET_MASK: u8 = 0x0f;
const KIND_MASK: u8 = 0x30;
const KIND_ABSENT: u8 = 0x00;
const KIND_TOMBSTONE: u8 = 0x10;
const KIND_PAYLOAD: u8 = 0x20;
const KIND_DAMAGED_PAYLOAD: u8 = 0x30;
const IS_COMMITTED: u8 = 0x40;
const HAS_EXTENSION: u8 = 0x80;

#[derive(Clone, Copy)]
#[repr(C, packed)]
pub(super) struct PackedEntry {
    version_sequence: u64,
    version_attach_epoch: AttachEpoch,
    slot_index: u32,
    pub row_index: RowIndex,
    pub generation: u32,
    flags: u8,
}

const _: () = assert!(size_of::<PackedEntry>() == 25);

impl PackedEntry {
    pub fn get_stripe_offset(&self) -> usize {
        usize::from(self.flags & STRIPE_OFFSET_MASK)
    }
}

/// The fields of an entry that is being overwritten, or that was prepared or resolved.
struct Extension {
    prepared: Ballot,
    ballot: Ballot,
    pending: PendingChain,
}

/// Converts entries to and from their packed form, and keeps the fields that do not fit it.
#[derive(Default)]
pub(super) struct EntryPacker {
    extensions: FxHashMap<RowIndex, Extension>,
}

impl EntryPacker {
    pub fn pack_entry(&mut self, key: BlockKey, entry: &Entry) -> PackedEntry {
        let BlockState { prepared, ballot, record, is_committed, payload_status } = entry.base;
        let mut flags = key.block_index.to_stripe_offset() as u8;
        flags |= match (record.kind, payload_status) {
            (RecordKind::Absent, _) => KIND_ABSENT,
            (RecordKind::Tombstone, _) => KIND_TOMBSTONE,
            (RecordKind::Payload, PayloadStatus::Damaged) => KIND_DAMAGED_PAYLOAD,
            (RecordKind::Payload, _) => KIND_PAYLOAD,
        };
        if is_committed {
            flags |= IS_COMMITTED;
        }
        if prepared > ballot || ballot != record.version.to_ballot() || !entry.pending.is_empty() {
            flags |= HAS_EXTENSION;
            let extension = Extension { prepared, ballot, pending: entry.pending.clone() };
            self.extensions.insert(entry.row_index, extension);
        } else {
            self.remove_extension(entry.row_index);
        }
        PackedEntry {
            version_sequence: record.version.sequence,
            version_attach_epoch: record.version.attach_epoch,
            slot_index: entry.slot_index.map_or(NO_SLOT, |slot_index| slot_index.0),
            row_index: entry.row_index,
            generation: entry.generation,
            flags,
        }
    }

    pub fn unpack_entry(&self, packed: &PackedEntry) -> Entry {
        let PackedEntry { row_index, generation, flags, slot_index, .. } = *packed;
        let slot_index = (slot_index != NO_SLOT).then_some(SlotIndex(slot_index));
        let (kind, payload_status) = match flags & KIND_MASK {
            KIND_ABSENT => (RecordKind::Absent, PayloadStatus::Present),
            KIND_TOMBSTONE => (RecordKind::Tombstone, PayloadStatus::Present),
            KIND_DAMAGED_PAYLOAD => (RecordKind::Payload, PayloadStatus::Damaged),
            _ if slot_index.is_none() => (RecordKind::Payload, PayloadStatus::Missing),
            _ => (RecordKind::Payload, PayloadStatus::Present),
        };
        let version = Version {
            attach_epoch: packed.version_attach_epoch,
            sequence: packed.version_sequence,
        };
        let base = BlockState {
            prepared: Ballot::ZERO,
            ballot: version.to_ballot(),
            record: Record { version, kind },
            is_committed: flags & IS_COMMITTED != 0,
            payload_status,
        };
        let mut entry = Entry { generation, slot_index, ..Entry::new(row_index, base) };
        if flags & HAS_EXTENSION != 0 {
            let extension = &self.extensions[&row_index];
            entry.base.prepared = extension.prepared;
            entry.base.ballot = extension.ballot;
            entry.pending = extension.pending.clone();
        }
        entry
    }

    pub fn remove_extension(&mut self, row_index: RowIndex) {
        self.extensions.remove(&row_index);
    }
}
