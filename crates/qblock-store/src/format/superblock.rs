//! The superblock: identity, file lengths and the start of the log.

use qblock_disk::AlignedBuffer;
use qblock_protocol::{ClusterId, PAGE_BYTES};
use serde::{Deserialize, Serialize};

use super::{DISK_FORMAT_VERSION, Layout, compute_crc};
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Superblock {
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
}

impl Superblock {
    pub fn encode(&self) -> AlignedBuffer {
        let mut page = AlignedBuffer::zeroed(PAGE_BYTES);
        page[..VERSION_OFFSET].copy_from_slice(MAGIC);
        page[VERSION_OFFSET..BODY_OFFSET].copy_from_slice(&DISK_FORMAT_VERSION.to_le_bytes());
        postcard::to_slice(self, &mut page[BODY_OFFSET..CRC_OFFSET]).expect("it fits in a sector");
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
        if stored_version != supported_version {
            return Err(OpenError::UnsupportedVersion { stored_version, supported_version });
        }
        Ok(postcard::from_bytes(&page[BODY_OFFSET..CRC_OFFSET]).ok())
    }
}
