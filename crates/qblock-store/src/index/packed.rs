//! The 16-byte form in which the index keeps an entry. One byte here is 60 MB on a full node.

use qblock_protocol::{
    AttachEpoch, Ballot, BlockKey, BlockState, PayloadStatus, Record, RecordKind, Version,
};
use rustc_hash::FxHashMap;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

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

/// A version that exceeds these widths is kept in an extension.
const SEQUENCE_BITS: u32 = 38;
const ATTACH_EPOCH_BITS: u32 = u64::BITS - SEQUENCE_BITS - u8::BITS;

const SHARD_COUNT: usize = 32;
/// A table of this capacity does not shrink.
const MIN_SHARD_CAPACITY: usize = 32;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed)]
pub(super) struct PackedEntry {
    /// From the highest bit down: attach epoch, sequence, flags.
    bits: u64,
    slot_index: u32,
    row_index: u32,
}

const _: () = assert!(size_of::<PackedEntry>() == 16);

impl PackedEntry {
    pub fn get_row_index(&self) -> RowIndex {
        RowIndex(self.row_index)
    }

    pub fn get_slot_index(&self) -> Option<SlotIndex> {
        (self.slot_index != NO_SLOT).then_some(SlotIndex(self.slot_index))
    }

    pub fn has_extension(&self) -> bool {
        self.bits as u8 & HAS_EXTENSION != 0
    }

    pub fn get_stripe_offset(&self) -> usize {
        usize::from(self.bits as u8 & STRIPE_OFFSET_MASK)
    }
}

/// The fields of an entry that is being overwritten, or that was prepared or resolved.
struct Extension {
    prepared: Ballot,
    ballot: Ballot,
    version: Version,
    is_replicated: bool,
    pending: PendingChain,
}

/// Converts entries to and from their packed form, and keeps the fields that do not fit it.
#[derive(Default)]
pub(super) struct EntryPacker {
    /// One table would stall the node while it grows, and a tree misses the cache at every level.
    extensions: [FxHashMap<RowIndex, Box<Extension>>; SHARD_COUNT],
}

fn select_shard(row_index: RowIndex) -> usize {
    row_index.0 as usize % SHARD_COUNT
}

fn pack_version(Version { attach_epoch, sequence }: Version) -> Option<u64> {
    (attach_epoch.get() >> ATTACH_EPOCH_BITS == 0 && sequence >> SEQUENCE_BITS == 0)
        .then(|| u64::from(attach_epoch.get()) << SEQUENCE_BITS | sequence)
}

fn unpack_version(bits: u64) -> Version {
    let attach_epoch = AttachEpoch::new((bits >> SEQUENCE_BITS) as u32);
    Version { attach_epoch, sequence: bits & ((1 << SEQUENCE_BITS) - 1) }
}

impl PackedEntry {
    /// The result lacks some fields of `entry` if it [has an extension](Self::has_extension).
    pub fn new(key: BlockKey, entry: &Entry) -> Self {
        let BlockState { prepared, ballot, record, is_committed, is_replicated, payload_status } =
            entry.base;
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
        let (version, version_bits) = (record.version, pack_version(record.version));
        if version_bits.is_none()
            || prepared > ballot
            || ballot != version.to_ballot()
            || is_replicated
            || !entry.pending.is_empty()
        {
            flags |= HAS_EXTENSION;
        }
        Self {
            bits: version_bits.unwrap_or(0) << u8::BITS | u64::from(flags),
            slot_index: entry.slot_index.map_or(NO_SLOT, |slot_index| slot_index.0),
            row_index: entry.row_index.0,
        }
    }

    /// Returns the entry without the fields of its extension.
    #[inline]
    pub fn unpack_inline_fields(&self) -> Entry {
        let (bits, slot_index, row_index) =
            (self.bits, self.get_slot_index(), self.get_row_index());
        let (flags, version) = (bits as u8, unpack_version(bits >> u8::BITS));
        let (kind, payload_status) = match flags & KIND_MASK {
            KIND_ABSENT => (RecordKind::Absent, PayloadStatus::Present),
            KIND_TOMBSTONE => (RecordKind::Tombstone, PayloadStatus::Present),
            KIND_DAMAGED_PAYLOAD => (RecordKind::Payload, PayloadStatus::Damaged),
            _ if slot_index.is_none() => (RecordKind::Payload, PayloadStatus::Missing),
            _ => (RecordKind::Payload, PayloadStatus::Present),
        };
        let base = BlockState {
            prepared: Ballot::ZERO,
            ballot: version.to_ballot(),
            record: Record { version, kind },
            is_committed: flags & IS_COMMITTED != 0,
            is_replicated: false,
            payload_status,
        };
        Entry { slot_index, ..Entry::new(row_index, base) }
    }
}

impl EntryPacker {
    pub fn pack_entry(&mut self, key: BlockKey, entry: &Entry) -> PackedEntry {
        let packed = PackedEntry::new(key, entry);
        if packed.has_extension() {
            let BlockState { prepared, ballot, record, is_replicated, .. } = entry.base;
            let (version, pending) = (record.version, entry.pending.clone());
            let extension = Extension { prepared, ballot, version, is_replicated, pending };
            self.extensions[select_shard(entry.row_index)]
                .insert(entry.row_index, extension.into());
        } else {
            self.remove_extension(entry.row_index);
        }
        packed
    }

    #[inline]
    pub fn unpack_entry(&self, packed: &PackedEntry) -> Entry {
        let (mut entry, row_index) = (packed.unpack_inline_fields(), packed.get_row_index());
        if packed.has_extension() {
            let extension = &self.extensions[select_shard(row_index)][&row_index];
            entry.base.prepared = extension.prepared;
            entry.base.ballot = extension.ballot;
            entry.base.record.version = extension.version;
            entry.base.is_replicated = extension.is_replicated;
            entry.pending = extension.pending.clone();
        }
        entry
    }

    pub fn remove_extension(&mut self, row_index: RowIndex) {
        let shard = &mut self.extensions[select_shard(row_index)];
        if !shard.is_empty()
            && shard.remove(&row_index).is_some()
            && shard.capacity() > MIN_SHARD_CAPACITY.max(4 * shard.len())
        {
            shard.shrink_to(2 * shard.len());
        }
    }
}
