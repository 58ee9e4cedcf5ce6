//! The bytes on disk. A change to any encoding here needs a new [`DISK_FORMAT_VERSION`].

mod checksums;
mod frame;
#[cfg(test)]
mod golden_tests;
mod layout;
mod log_entry;
mod row;
mod row_map;
mod superblock;

use crc_fast::{CrcAlgorithm, checksum};

pub(crate) use checksums::Checksums;
pub(crate) use frame::{FRAME_HEADER_BYTES, Frame, FrameHeader};
pub use layout::SUPERBLOCK_AREA_BYTES;
pub(crate) use layout::{Layout, RowIndex, SlotIndex};
pub(crate) use log_entry::{LogEntry, PendingPayload, PendingVersion, SnapshotLocation};
pub(crate) use row::{ROWS_PER_PAGE, Row, RowHeader};
pub(crate) use row_map::{MapSector, ROWS_PER_MAP_SECTOR, ROWS_PER_SEGMENT, SECTORS_PER_MAP_PAGE};
pub(crate) use superblock::{LogBoundary, SUPERBLOCK_OFFSETS, Superblock};

/// Version of the superblock, log and record table formats.
pub const DISK_FORMAT_VERSION: u32 = 1;
/// File that holds the superblock, the journal snapshots, the log and the slots.
pub const DATA_FILE_NAME: &str = "store.data";
/// File that holds the record table and the row map.
pub const TABLE_FILE_NAME: &str = "store.table";

pub(crate) fn compute_crc(data: &[u8]) -> u32 {
    checksum(CrcAlgorithm::Crc32Iscsi, data) as u32
}
