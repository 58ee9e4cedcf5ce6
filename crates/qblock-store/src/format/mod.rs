//! The bytes on disk. A change to any encoding here needs a new [`DISK_FORMAT_VERSION`].

mod checksums;
mod frame;
mod frame_scanner;
#[cfg(test)]
mod golden_tests;
mod layout;
mod log_entry;
mod log_extents;
mod row;
mod row_digest;
mod row_map;
mod sector;
mod superblock;
mod version_1;

use crc_fast::{CrcAlgorithm, checksum};

pub(crate) use checksums::Checksums;
pub(crate) use frame::{FRAME_HEADER_BYTES, Frame, FrameBuilder, FrameHeader, PAGE_DATA_BYTES};
pub(crate) use frame_scanner::{FrameScanner, LogEnd};
pub use layout::SUPERBLOCK_AREA_BYTES;
pub(crate) use layout::{DIRECTORY_BYTES, Layout, RowIndex, SlotIndex};
pub(crate) use log_entry::{LogEntry, PendingPayload, PendingVersion, SnapshotLocation};
pub(crate) use log_extents::{LogExtents, MAX_LOG_EXTENTS};
pub(crate) use row::{ROWS_PER_PAGE, Row, RowHeader};
pub(crate) use row_digest::RowDigest;
pub(crate) use row_map::{MapSector, ROWS_PER_MAP_SECTOR, ROWS_PER_SEGMENT, SECTORS_PER_MAP_PAGE};
use sector::{SECTOR_BYTES, SECTOR_DATA_BYTES, Stamp};
pub(crate) use sector::{are_sectors_valid, create_empty_sectors};
pub(crate) use superblock::{LogBoundary, SUPERBLOCK_OFFSETS, Superblock};
pub(crate) use version_1::{decode_version_1_frame, is_version_1_frame_damaged};

/// Version of the superblock, log and record table formats.
pub const DISK_FORMAT_VERSION: u32 = 4;
/// File that holds the superblock, the journal snapshots, the log and the slots.
pub const DATA_FILE_NAME: &str = "store.data";
/// File that holds the record table and the row map.
pub const TABLE_FILE_NAME: &str = "store.table";
/// The snapshot areas from `FIRST_FILE_AREA_INDEX` on. They exist only once a snapshot needs them.
pub(crate) const SNAPSHOT_FILE_NAMES: [&str; 2] = ["store.journal-0", "store.journal-1"];
pub(crate) const FIRST_FILE_AREA_INDEX: u8 = 2;

pub(crate) fn compute_crc(data: &[u8]) -> u32 {
    checksum(CrcAlgorithm::Crc32Iscsi, data) as u32
}
