//! The bytes that stand for a written value.

use crc_fast::crc32_iscsi;
use qblock_history::{CorruptPage, decode_pages, fill_pages};
use qblock_protocol::PAGE_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageFormat {
    Plain,
    /// Each page ends in its own CRC-32C, like ext4's metadata, so all pages have the same CRC-32C.
    TrailingCrc,
}

impl PageFormat {
    pub(super) fn fill_pages(self, buffer: &mut [u8], first_page_index: u64, value: u64) {
        fill_pages(buffer, first_page_index, value);
        if self == Self::TrailingCrc && value != 0 {
            for page in buffer.chunks_exact_mut(PAGE_BYTES) {
                let (body, crc) = page.split_last_chunk_mut().expect("a page is longer than a CRC");
                *crc = crc32_iscsi(body).to_le_bytes();
            }
        }
    }

    /// Verifies every byte of `buffer`, and returns the value of each page.
    pub(super) fn decode_pages(
        self,
        buffer: &[u8],
        first_page_index: u64,
    ) -> Result<Vec<u64>, CorruptPage> {
        if self == Self::Plain {
            return decode_pages(buffer, first_page_index);
        }
        let mut expected = [0; PAGE_BYTES];
        let decode_page = |(page_index, page): (u64, &[u8])| {
            let first_word = u64::from_le_bytes(page.as_chunks().0[0]);
            self.fill_pages(&mut expected, page_index, first_word);
            (page == expected).then_some(first_word).ok_or(CorruptPage { page_index, first_word })
        };
        (first_page_index..).zip(buffer.chunks(PAGE_BYTES)).map(decode_page).collect()
    }
}
