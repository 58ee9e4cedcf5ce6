//! Checksummed pages of one block: the form in which payload travels between processes.

use std::fmt;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, checksum};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use twox_hash::XxHash3_64;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::shared_payload::{self, DecodedPayload};
use crate::{BlockKey, PAGE_BYTES, PAGES_PER_BLOCK, PageMask};

pub type PageChecksums = SmallVec<[u32; PAGES_PER_BLOCK]>;

pub static ZERO_PAGE: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PagesError {
    #[error(
        "page_count={page_count} does not match data_bytes={data_bytes} and \
         checksum_count={checksum_count}"
    )]
    LengthMismatch { page_count: usize, data_bytes: usize, checksum_count: usize },
    #[error("checksum mismatch: {key} page_index={page_index}")]
    ChecksumMismatch { key: BlockKey, page_index: usize },
}

/// Returns a hash of `page` XOR a hash of its address, so a misdirected page is detected.
///
/// The hash is not a CRC, which would be equal for all versions of a page that ends in its own CRC.
pub fn compute_page_checksum(key: BlockKey, page_index: usize, page: &[u8]) -> u32 {
    // The same hash as `xxh3_64`, which is half as fast because it does not detect AVX2 at run time.
    (XxHash3_64::oneshot(page) ^ hash_address(key, page_index)) as u32
}

/// Returns the checksum that releases up to 0.2.0 stored. A page keeps it until it is overwritten.
pub fn compute_legacy_checksum(key: BlockKey, page_index: usize, page: &[u8]) -> u32 {
    (checksum(CrcAlgorithm::Crc32Iscsi, page) ^ hash_address(key, page_index)) as u32
}

fn hash_address(key: BlockKey, page_index: usize) -> u64 {
    let address = u128::from(key.volume_id.get()) << 96
        | u128::from(key.layer_id.get()) << 64
        | u128::from(key.block_index.get()) << 32
        | page_index as u128;
    xxh3_64(&address.to_le_bytes())
}

/// One page borrowed from [`Pages`].
#[derive(Clone, Copy)]
pub struct Page<'a> {
    pub index: usize,
    pub checksum: u32,
    pub data: &'a [u8],
}

/// Some pages of a block, concatenated in ascending order, with one checksum each.
///
/// The writer computes the checksums, and they stay with the pages up to the reader. In a whole
/// block or a read reply, a page that is left out is all zeros.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(PageMask, PageChecksums, DecodedPayload)")]
pub struct Pages {
    mask: PageMask,
    checksums: PageChecksums,
    #[serde(serialize_with = "shared_payload::serialize")]
    data: Bytes,
}

impl Pages {
    /// Computes the checksums of `data`, which must hold exactly the pages in `mask`.
    pub fn new(key: BlockKey, mask: PageMask, data: Bytes) -> Self {
        assert_eq!(data.len(), mask.len() * PAGE_BYTES, "mask={mask:?}");
        let checksums = (mask.iter().zip(data.chunks_exact(PAGE_BYTES)))
            .map(|(page_index, page)| compute_page_checksum(key, page_index, page))
            .collect();
        Self { mask, checksums, data }
    }

    /// Combines stored checksums with their pages. Checks the lengths only; see [`Self::verify`].
    pub fn from_parts(
        mask: PageMask,
        checksums: PageChecksums,
        data: Bytes,
    ) -> Result<Self, PagesError> {
        let (page_count, data_bytes, checksum_count) = (mask.len(), data.len(), checksums.len());
        if data_bytes != page_count * PAGE_BYTES || checksum_count != page_count {
            return Err(PagesError::LengthMismatch { page_count, data_bytes, checksum_count });
        }
        Ok(Self { mask, checksums, data })
    }

    pub fn mask(&self) -> PageMask {
        self.mask
    }

    pub fn checksums(&self) -> &[u32] {
        &self.checksums
    }

    pub fn data(&self) -> &Bytes {
        &self.data
    }

    pub fn iter(&self) -> impl Iterator<Item = Page<'_>> {
        (self.mask.iter().zip(&self.checksums).zip(self.data.chunks_exact(PAGE_BYTES)))
            .map(|((index, &checksum), data)| Page { index, checksum, data })
    }

    pub fn get_page(&self, index: usize) -> Option<Page<'_>> {
        self.mask.contains(index).then(|| {
            let position = self.count_pages_before(index);
            let data = &self.data[position * PAGE_BYTES..][..PAGE_BYTES];
            Page { index, checksum: self.checksums[position], data }
        })
    }

    pub fn verify(&self, key: BlockKey) -> Result<(), PagesError> {
        let is_invalid = |page: &Page| {
            compute_page_checksum(key, page.index, page.data) != page.checksum
                && compute_legacy_checksum(key, page.index, page.data) != page.checksum
        };
        match self.iter().find(is_invalid) {
            Some(page) => Err(PagesError::ChecksumMismatch { key, page_index: page.index }),
            None => Ok(()),
        }
    }

    /// Returns whether the checksums of this verified block can be from 0.2.0 or earlier. Another version
    /// of a page can then have the same one, and an outdated row can report all pages as zeros.
    pub fn can_have_legacy_checksums(&self, key: BlockKey) -> bool {
        let is_legacy =
            |page: Page| compute_page_checksum(key, page.index, page.data) != page.checksum;
        self.mask.is_empty() || self.iter().any(is_legacy)
    }

    /// Returns the pages that are also in `selection`. Shares the buffer if they are adjacent in it.
    #[must_use]
    pub fn select_pages(&self, selection: PageMask) -> Self {
        let mask = self.mask & selection;
        let (Some(first), Some(last)) = (mask.iter().next(), mask.iter().last()) else {
            return Self::default();
        };
        let positions = self.count_pages_before(first)..self.count_pages_before(last + 1);
        if positions.len() != mask.len() {
            return Self::collect_pages(mask, |index| self.get_page(index));
        }
        let data = self.data.slice(positions.start * PAGE_BYTES..positions.end * PAGE_BYTES);
        Self { mask, checksums: self.checksums[positions].into(), data }
    }

    /// Returns the pages that contain a nonzero byte.
    #[must_use]
    pub fn select_nonzero_pages(&self) -> Self {
        let nonzero_pages = self.iter().filter(|page| page.data != ZERO_PAGE);
        self.select_pages(
            nonzero_pages
                .fold(PageMask::EMPTY, |mask, page| mask | PageMask::from_index(page.index)),
        )
    }

    /// Returns a hash of a whole block that depends on neither its checksums nor which zero pages it omits.
    pub fn compute_content_hash(&self) -> u64 {
        let nonzero = self.select_nonzero_pages();
        xxh3_64_with_seed(&nonzero.data, nonzero.mask.to_bits().into())
    }

    /// Replaces the pages in `changed` with those of `patch`, or with zeros where it has none.
    #[must_use]
    pub fn apply_patch(&self, changed: PageMask, patch: &Self) -> Self {
        let mask = (self.mask & !changed) | (patch.mask & changed);
        Self::collect_pages(mask, |index| {
            if changed.contains(index) { patch } else { self }.get_page(index)
        })
    }

    fn count_pages_before(&self, page_index: usize) -> usize {
        (self.mask & PageMask::from_range(0..page_index)).len()
    }

    /// Copies the pages in `mask`, each of which `get_page` must return, into one buffer.
    pub fn collect_pages<'a>(mask: PageMask, get_page: impl Fn(usize) -> Option<Page<'a>>) -> Self {
        let mut data = Vec::with_capacity(mask.len() * PAGE_BYTES);
        let mut checksums = PageChecksums::new();
        for page in mask.iter().filter_map(get_page) {
            data.extend_from_slice(page.data);
            checksums.push(page.checksum);
        }
        Self { mask, checksums, data: data.into() }
    }
}

impl TryFrom<(PageMask, PageChecksums, DecodedPayload)> for Pages {
    type Error = PagesError;

    fn try_from(
        (mask, checksums, DecodedPayload(data)): (PageMask, PageChecksums, DecodedPayload),
    ) -> Result<Self, PagesError> {
        Self::from_parts(mask, checksums, data)
    }
}

/// Omits the data, which belongs to users and must not reach a log.
impl fmt::Debug for Pages {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Pages({:#06x})", self.mask.to_bits())
    }
}
