//! The row map: one bit per row, set if the row is in use. A drop clears the bit and leaves the row.
//!
//! The table file is a series of segments: one page of the map, then the rows that it covers.

use std::mem::offset_of;
use std::ops::Range;

use bytes::Bytes;
use qblock_disk::AlignedBuffer;
use qblock_protocol::PAGE_BYTES;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::compute_crc;
use super::{ROWS_PER_PAGE, SECTOR_BYTES};
use crate::LogSequence;

/// The most words that fit in a sector and cover whole table pages.
const WORDS_PER_SECTOR: usize = 60;
pub(crate) const SECTORS_PER_MAP_PAGE: u32 = (PAGE_BYTES / SECTOR_BYTES) as u32;
pub(crate) const ROWS_PER_MAP_SECTOR: u32 = WORDS_PER_SECTOR as u32 * u64::BITS;
pub(crate) const ROWS_PER_SEGMENT: u32 = SECTORS_PER_MAP_PAGE * ROWS_PER_MAP_SECTOR;

const _: () = assert!(ROWS_PER_MAP_SECTOR.is_multiple_of(ROWS_PER_PAGE));

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct MapSector {
    crc: U32,
    /// End of the log when the bits were copied.
    sequence: U64,
    words: [U64; WORDS_PER_SECTOR],
    /// When this sector was written, the table reflected the log before this position. It is 0 before
    /// format 3, and outside `crc`, so that earlier sectors stay valid.
    checkpoint_position: U64,
}

impl MapSector {
    /// Returns the indexes of the sectors in a segment's map page.
    pub fn get_segment_sectors(segment_index: u32) -> Range<u32> {
        segment_index * SECTORS_PER_MAP_PAGE..(segment_index + 1) * SECTORS_PER_MAP_PAGE
    }

    /// Returns a segment's map page. `used_rows` holds the bits of the whole table.
    pub fn encode_page(
        segment_index: u32,
        used_rows: &[u64],
        sequence: LogSequence,
        checkpoint_position: u64,
        salt: u64,
    ) -> Bytes {
        let mut page = AlignedBuffer::zeroed(PAGE_BYTES);
        for (sector_index, output) in
            Self::get_segment_sectors(segment_index).zip(page.chunks_mut(SECTOR_BYTES))
        {
            let words = copy_words(sector_index, used_rows);
            let mut sector = Self {
                crc: U32::ZERO,
                sequence: sequence.0.into(),
                words,
                checkpoint_position: checkpoint_position.into(),
            };
            sector.crc = sector.compute_crc(sector_index, salt).into();
            sector.write_to_prefix(output).expect("it fits in a sector");
        }
        page.into_bytes()
    }

    /// Reads the sector from `page`, its segment's map page. Returns `None` if it is damaged.
    pub fn decode(sector_index: u32, salt: u64, page: &[u8]) -> Option<Self> {
        let offset = (sector_index % SECTORS_PER_MAP_PAGE) as usize * SECTOR_BYTES;
        let (sector, _) = Self::read_from_prefix(&page[offset..]).ok()?;
        (sector.crc == sector.compute_crc(sector_index, salt)).then_some(sector)
    }

    pub fn sequence(&self) -> LogSequence {
        LogSequence(self.sequence.get())
    }

    pub fn checkpoint_position(&self) -> u64 {
        self.checkpoint_position.get()
    }

    pub fn has_used_rows(&self) -> bool {
        self.words.iter().any(|&word| word != 0)
    }

    /// `row_index` must be one of the sector's rows.
    pub fn is_row_used(&self, row_index: u32) -> bool {
        let word = self.words[(row_index % ROWS_PER_MAP_SECTOR / u64::BITS) as usize];
        word.get() >> (row_index % u64::BITS) & 1 != 0
    }

    /// Returns whether the sector holds its part of `used_rows`.
    pub fn is_current(&self, sector_index: u32, used_rows: &[u64]) -> bool {
        self.words == copy_words(sector_index, used_rows)
    }

    /// `sector_index` and `salt` detect a misdirected write and the table of another store.
    fn compute_crc(&self, sector_index: u32, salt: u64) -> u32 {
        compute_crc(&self.as_bytes()[size_of::<U32>()..offset_of!(Self, checkpoint_position)])
            ^ sector_index
            ^ salt as u32
    }
}

fn copy_words(sector_index: u32, used_rows: &[u64]) -> [U64; WORDS_PER_SECTOR] {
    let mut words = <[U64; WORDS_PER_SECTOR]>::new_zeroed();
    let sources = used_rows.iter().skip(sector_index as usize * WORDS_PER_SECTOR);
    words.iter_mut().zip(sources).for_each(|(word, &source)| word.set(source));
    words
}
