//! The trailer of each log sector, by which recovery tells a torn write from damage.
//!
//! A sector is written atomically, and the log is formatted before its first use. A power loss
//! therefore leaves every sector valid, with the stamp of either its new frame or an earlier one.

use bytes::Bytes;
use qblock_disk::build_write_data;
use qblock_protocol::PAGE_BYTES;
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::compute_crc;

pub(crate) const SECTOR_BYTES: usize = 512;
/// Bytes of a frame that one sector holds.
pub(crate) const SECTOR_DATA_BYTES: usize = SECTOR_BYTES - size_of::<Stamp>() - size_of::<U32>();
const CRC_OFFSET: usize = SECTOR_BYTES - size_of::<U32>();

/// Identifies the frame that a sector belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Stamp {
    /// The frame's position in pages, modulo 2^32. No sector outlives that many.
    page_position: U32,
    open_count: U32,
}

impl Stamp {
    /// No frame has an open count of 0.
    const FORMATTED: Self = Self { page_position: U32::ZERO, open_count: U32::ZERO };

    pub fn new(position: u64, open_count: u32) -> Self {
        let page_position = (position / PAGE_BYTES as u64) as u32;
        Self { page_position: page_position.into(), open_count: open_count.into() }
    }

    pub fn open_count(self) -> u32 {
        self.open_count.get()
    }

    pub fn is_of_frame_at(self, position: u64) -> bool {
        self != Self::FORMATTED && self == Self::new(position, self.open_count())
    }

    /// Writes the trailers of `sectors`, which belong at `offset_bytes` of the data file.
    pub fn encode(self, sectors: &mut [u8], offset_bytes: u64, salt: u64) {
        let offsets = (offset_bytes..).step_by(SECTOR_BYTES);
        for (sector, offset_bytes) in sectors.as_chunks_mut().0.iter_mut().zip(offsets) {
            let sector: &mut [u8; SECTOR_BYTES] = sector;
            sector[SECTOR_DATA_BYTES..CRC_OFFSET].copy_from_slice(self.as_bytes());
            let crc = compute_sector_crc(sector, offset_bytes, salt);
            sector[CRC_OFFSET..].copy_from_slice(&crc);
        }
    }

    /// Returns `None` if `sector`, which was read from `offset_bytes`, is damaged.
    pub fn decode(sector: &[u8; SECTOR_BYTES], offset_bytes: u64, salt: u64) -> Option<Self> {
        let (stamp, crc) = Self::read_from_prefix(&sector[SECTOR_DATA_BYTES..]).ok()?;
        (crc == compute_sector_crc(sector, offset_bytes, salt)).then_some(stamp)
    }
}

/// Returns `length_bytes` of valid sectors for `offset_bytes` that belong to no frame.
pub(crate) fn create_empty_sectors(offset_bytes: u64, length_bytes: usize, salt: u64) -> Bytes {
    build_write_data(length_bytes, |sectors| {
        sectors.fill(0);
        Stamp::FORMATTED.encode(sectors, offset_bytes, salt);
    })
}

/// Returns whether all of `sectors`, which were read from `offset_bytes`, have a valid trailer.
pub(crate) fn are_sectors_valid(sectors: &[u8], offset_bytes: u64, salt: u64) -> bool {
    (sectors.as_chunks().0.iter().zip((offset_bytes..).step_by(SECTOR_BYTES)))
        .all(|(sector, offset_bytes)| Stamp::decode(sector, offset_bytes, salt).is_some())
}

/// `offset_bytes` and `salt` make a misdirected write damage, instead of proof of a torn one.
fn compute_sector_crc(sector: &[u8; SECTOR_BYTES], offset_bytes: u64, salt: u64) -> [u8; 4] {
    let sector_index = offset_bytes / SECTOR_BYTES as u64;
    let address = sector_index as u32 ^ (sector_index >> u32::BITS) as u32 ^ salt as u32;
    // A sector of zeros must be invalid at every offset.
    (compute_crc(&sector[..CRC_OFFSET]) ^ address).max(1).to_le_bytes()
}
