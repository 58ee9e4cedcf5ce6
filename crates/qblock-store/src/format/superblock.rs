//! The superblock: identity, file lengths and the start of the log.

use qblock_disk::AlignedBuffer;
use qblock_protocol::{ClusterId, PAGE_BYTES};
use serde::{Deserialize, Serialize};

use super::{DISK_FORMAT_VERSION, Layout, LogExtents, RowDigest, compute_crc};
use crate::{LogSequence, OpenError};

/// Offsets of the two identical copies in the data file.
pub(crate) const SUPERBLOCK_OFFSETS: [u64; 2] = [0, 32 << 10];

// Magic, version and CRC keep these offsets in all versions, within one atomically written sector.
const MAGIC: &[u8; 8] = b"QBLKSTOR";
const VERSION_OFFSET: usize = 8;
const BODY_OFFSET: usize = 12;
const CRC_OFFSET: usize = 508;

/// The start of a log frame, with what recovery must know about the frames before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogBoundary {
    pub position: u64,
    /// Sequence of the last entry before `position`.
    pub sequence: LogSequence,
    /// Open count of the last frame before `position`.
    pub open_count: u32,
    /// Of the rows before `position`, if the last frame there has one. It follows the superblock's
    /// other fields, where earlier formats have zeros.
    #[serde(skip)]
    pub row_digest: Option<RowDigest>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Superblock {
    #[serde(skip)]
    pub format_version: u32,
    /// Incremented by each update. The valid copy with the higher count is current.
    pub update_count: u64,
    pub cluster_id: ClusterId,
    pub group_count: u32,
    pub salt: u64,
    pub layout: Layout,
    pub slot_count: u32,
    pub row_count: u32,
    pub log_tail: LogBoundary,
    pub durable_sequence: LogSequence,
    pub is_damaged: bool,
    // Format 1 has zeros here, which decode as no extents and position 0.
    pub log_extents: LogExtents,
    /// The frames before this position have format 1.
    pub version_1_end: u64,
    /// The log's tail after the last compaction that wrote to the table. Earlier formats have 0.
    pub checkpoint_position: u64,
    /// Length of each of the two snapshot files. Earlier formats have 0, also if they exist.
    pub snapshot_file_bytes: u64,
    /// Set by a benchmark whose files are larger than its disk. Their holes are not allocated.
    pub is_sparse: bool,
}

impl Superblock {
    /// Returns the length of the frames of format 1 at the log's tail.
    pub fn count_version_1_bytes(&self) -> u64 {
        self.version_1_end.saturating_sub(self.log_tail.position)
    }

    pub fn truncate_log(&mut self, tail: LogBoundary) {
        let truncated_bytes = tail.position - self.log_tail.position;
        self.log_extents =
            self.log_extents.rotate_extents(truncated_bytes, self.count_version_1_bytes());
        self.log_tail = tail;
    }

    pub fn encode(&self) -> AlignedBuffer {
        let mut page = AlignedBuffer::zeroed(PAGE_BYTES);
        page[..VERSION_OFFSET].copy_from_slice(MAGIC);
        page[VERSION_OFFSET..BODY_OFFSET].copy_from_slice(&self.format_version.to_le_bytes());
        postcard::to_slice(&(self, self.log_tail.row_digest), &mut page[BODY_OFFSET..CRC_OFFSET])
            .expect("it fits in a sector");
        let crc = compute_crc(&page[..CRC_OFFSET]);
        page[CRC_OFFSET..][..4].copy_from_slice(&crc.to_le_bytes());
        page
    }

    /// Returns `None` if `page` holds no valid superblock.
    pub fn decode(page: &[u8]) -> Result<Option<Self>, OpenError> {
        let read_u32 = |offset: usize| {
            u32::from_le_bytes(*page[offset..].first_chunk().expect("a page exceeds a sector"))
        };
        if !page.starts_with(MAGIC) || read_u32(CRC_OFFSET) != compute_crc(&page[..CRC_OFFSET]) {
            return Ok(None);
        }
        let (stored_version, supported_version) = (read_u32(VERSION_OFFSET), DISK_FORMAT_VERSION);
        if !(1..=supported_version).contains(&stored_version) {
            return Err(OpenError::UnsupportedVersion { stored_version, supported_version });
        }
        let fields = postcard::from_bytes::<(Self, _)>(&page[BODY_OFFSET..CRC_OFFSET]).ok();
        Ok(fields.map(|(superblock, row_digest)| Self {
            format_version: stored_version,
            log_tail: LogBoundary { row_digest, ..superblock.log_tail },
            ..superblock
        }))
    }
}
