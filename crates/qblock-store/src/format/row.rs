//! Rows of the record table. None crosses a sector, so a torn page has only old and new rows.

use qblock_protocol::{
    AttachEpoch, Ballot, BlockIndex, BlockKey, BlockState, LayerId, PAGE_BYTES, PAGES_PER_BLOCK,
    PageMask, PayloadStatus, Record, RecordKind, Version, VolumeId,
};
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use super::{Checksums, RowIndex, SECTOR_BYTES, SlotIndex, compute_crc};
use crate::LogSequence;

const ROWS_PER_SECTOR: usize = SECTOR_BYTES / size_of::<StoredRow>();
pub(crate) const ROWS_PER_PAGE: u32 = (PAGE_BYTES / SECTOR_BYTES * ROWS_PER_SECTOR) as u32;

const DIGESTED_BYTES: usize = std::mem::offset_of!(StoredRow, nonzero_pages);
const USAGE_FREE: u8 = 1;
const USAGE_ENTRY: u8 = 2;
const USAGE_CACHED_COPY: u8 = 3;
const IS_COMMITTED: u8 = 1;
const IS_REPLICATED: u8 = 2;
const NO_SLOT: u32 = u32::MAX;

/// A row without its checksums: the part that the index holds in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RowHeader {
    pub key: BlockKey,
    pub is_cached: bool,
    pub state: BlockState,
    pub slot_index: Option<SlotIndex>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Row {
    /// Sequence of the last log entry that changed the row.
    pub sequence: LogSequence,
    /// `None` in a row that was never used.
    pub header: Option<RowHeader>,
    pub checksums: Checksums,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct StoredRow {
    crc: U32,
    sequence: U64,
    /// Never 0, so a zeroed sector is detected.
    usage: u8,
    kind: u8,
    payload_status: u8,
    flags: u8,
    volume_id: U32,
    block_index: U32,
    layer_id: U32,
    version_attach_epoch: U32,
    version_sequence: U64,
    ballot: StoredBallot,
    prepared: StoredBallot,
    slot_index: U32,
    nonzero_pages: U16,
    checksums: [U32; PAGES_PER_BLOCK],
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct StoredBallot {
    attach_epoch: U32,
    sequence: U64,
    round: U32,
    proposer: U64,
}

impl RowHeader {
    /// Returns the stored row without its checksums, with `row_index` in place of its CRC.
    pub(super) fn encode_for_digest(self, row_index: RowIndex) -> [u8; DIGESTED_BYTES] {
        let stored = StoredRow { crc: row_index.0.into(), ..self.to_stored() };
        *stored.as_bytes().first_chunk().expect("the checksums follow")
    }

    #[inline]
    fn to_stored(self) -> StoredRow {
        let Self { key, is_cached, state, slot_index } = self;
        StoredRow {
            usage: if is_cached { USAGE_CACHED_COPY } else { USAGE_ENTRY },
            kind: state.record.kind as u8,
            payload_status: state.payload_status as u8,
            flags: u8::from(state.is_committed) * IS_COMMITTED
                + u8::from(state.is_replicated) * IS_REPLICATED,
            volume_id: key.volume_id.get().into(),
            block_index: key.block_index.get().into(),
            layer_id: key.layer_id.get().into(),
            version_attach_epoch: state.record.version.attach_epoch.get().into(),
            version_sequence: state.record.version.sequence.into(),
            ballot: state.ballot.into(),
            prepared: state.prepared.into(),
            slot_index: slot_index.map_or(NO_SLOT, |slot_index| slot_index.0).into(),
            ..StoredRow::new_zeroed()
        }
    }
}

impl Row {
    /// Writes the row into `page`, the table page that contains `row_index`.
    pub fn encode(&self, row_index: RowIndex, salt: u64, page: &mut [u8]) {
        let mut stored = StoredRow::new_zeroed();
        stored.sequence = self.sequence.0.into();
        stored.usage = USAGE_FREE;
        if let Some(header) = self.header {
            stored = StoredRow {
                sequence: stored.sequence,
                nonzero_pages: self.checksums.nonzero.to_bits().into(),
                checksums: self.checksums.values.map(U32::new),
                ..header.to_stored()
            };
        }
        stored.crc = stored.compute_crc(row_index, salt).into();
        stored.write_to_prefix(&mut page[get_row_offset(row_index)..]).expect("page has 4 KiB");
    }

    /// Reads the row from `page`. Returns `None` if it is damaged.
    pub fn decode(row_index: RowIndex, salt: u64, page: &[u8]) -> Option<Self> {
        let (stored, _) = StoredRow::ref_from_prefix(&page[get_row_offset(row_index)..]).ok()?;
        if stored.crc != stored.compute_crc(row_index, salt) {
            return None;
        }
        let header = match stored.usage {
            USAGE_FREE => None,
            USAGE_ENTRY | USAGE_CACHED_COPY => Some(stored.decode_header()?),
            _ => return None,
        };
        let checksums = Checksums {
            known: PageMask::ALL,
            nonzero: PageMask::from_bits(stored.nonzero_pages.get()),
            values: stored.checksums.map(U32::get),
        };
        Some(Self { sequence: LogSequence(stored.sequence.get()), header, checksums })
    }

    /// Returns the row's checksums in `page` with `change` applied. A row with another `key` or
    /// `slot_index` is outdated, and counts as damaged.
    pub fn merge_checksums(
        row_index: RowIndex,
        salt: u64,
        page: &[u8],
        change: &Checksums,
        key: BlockKey,
        slot_index: Option<SlotIndex>,
    ) -> Checksums {
        let is_expected = |header: RowHeader| (header.key, header.slot_index) == (key, slot_index);
        let mut checksums = match Self::decode(row_index, salt, page) {
            _ if slot_index.is_none() => Checksums::default(),
            Some(row) if row.header.is_some_and(is_expected) => row.checksums,
            _ => Checksums::LOST,
        };
        checksums.apply_change(change);
        checksums
    }
}

impl StoredRow {
    /// `row_index` and `salt` detect a misdirected write and the table of another store.
    fn compute_crc(&self, row_index: RowIndex, salt: u64) -> u32 {
        compute_crc(&self.as_bytes()[size_of::<U32>()..]) ^ row_index.0 ^ salt as u32
    }

    fn decode_header(&self) -> Option<RowHeader> {
        let kinds = [RecordKind::Absent, RecordKind::Tombstone, RecordKind::Payload];
        let statuses = [PayloadStatus::Present, PayloadStatus::Missing, PayloadStatus::Damaged];
        let version = Version {
            attach_epoch: AttachEpoch::new(self.version_attach_epoch.get()),
            sequence: self.version_sequence.get(),
        };
        Some(RowHeader {
            key: BlockKey {
                volume_id: VolumeId::new(self.volume_id.get()),
                block_index: BlockIndex::new(self.block_index.get()),
                layer_id: LayerId::new(self.layer_id.get()),
            },
            is_cached: self.usage == USAGE_CACHED_COPY,
            state: BlockState {
                prepared: self.prepared.into(),
                ballot: self.ballot.into(),
                record: Record { version, kind: *kinds.get(usize::from(self.kind))? },
                is_committed: self.flags & IS_COMMITTED != 0,
                is_replicated: self.flags & IS_REPLICATED != 0,
                payload_status: *statuses.get(usize::from(self.payload_status))?,
            },
            slot_index: (self.slot_index != NO_SLOT).then(|| SlotIndex(self.slot_index.get())),
        })
    }
}

impl From<Ballot> for StoredBallot {
    fn from(ballot: Ballot) -> Self {
        Self {
            attach_epoch: ballot.attach_epoch.get().into(),
            sequence: ballot.sequence.into(),
            round: ballot.round.into(),
            proposer: ballot.proposer.into(),
        }
    }
}

impl From<StoredBallot> for Ballot {
    fn from(stored: StoredBallot) -> Self {
        Self {
            attach_epoch: AttachEpoch::new(stored.attach_epoch.get()),
            sequence: stored.sequence.get(),
            round: stored.round.get(),
            proposer: stored.proposer.get(),
        }
    }
}

fn get_row_offset(row_index: RowIndex) -> usize {
    let index_in_page = (row_index.0 % ROWS_PER_PAGE) as usize;
    index_in_page / ROWS_PER_SECTOR * SECTOR_BYTES
        + index_in_page % ROWS_PER_SECTOR * size_of::<StoredRow>()
}
