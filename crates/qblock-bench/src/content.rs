//! Page content that identifies the write which produced it.

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

pub(crate) const PAGE_BYTES: usize = 4096;
/// Stands for a page of zeros.
pub(crate) const UNWRITTEN: u32 = 0;
const WRITE_ID_BYTES: usize = size_of::<u32>();
/// Small enough to stay in the processor's cache.
const POOL_BYTES: usize = 64 << 10;

/// Generates each page as the XOR of two windows of a random pool and a key. All three depend on
/// the volume, page and write, so pages neither compress nor repeat.
pub struct ContentGenerator {
    pool: Vec<u8>,
}

impl ContentGenerator {
    pub fn new(seed: u64) -> Self {
        let mut pool = vec![0; 2 * (POOL_BYTES + PAGE_BYTES)];
        SmallRng::seed_from_u64(seed).fill_bytes(&mut pool);
        Self { pool }
    }

    /// `page_id` is unique across all volumes.
    pub fn fill_page(&self, page_id: u64, write_id: u32, page: &mut [u8; PAGE_BYTES]) {
        if write_id == UNWRITTEN {
            return page.fill(0);
        }
        let page_seed = SmallRng::seed_from_u64(page_id).next_u64();
        let mut random = SmallRng::seed_from_u64(page_seed ^ u64::from(write_id));
        let key = random.next_u64();
        let (first_half, second_half) = self.pool.split_at(POOL_BYTES + PAGE_BYTES);
        let [first, second] = [first_half, second_half]
            .map(|half| half[random.next_u32() as usize % POOL_BYTES..].as_chunks::<8>().0);
        for ((word, first), second) in page.as_chunks_mut::<8>().0.iter_mut().zip(first).zip(second)
        {
            *word = (u64::from_le_bytes(*first) ^ u64::from_le_bytes(*second) ^ key).to_le_bytes();
        }
        page[..WRITE_ID_BYTES].copy_from_slice(&write_id.to_le_bytes());
    }

    /// Returns the write that produced `page`, or `None` if any byte differs from that write's.
    pub fn identify_page(&self, page_id: u64, page: &[u8; PAGE_BYTES]) -> Option<u32> {
        let write_id = u32::from_le_bytes(*page.first_chunk()?);
        let mut expected = [0; PAGE_BYTES];
        self.fill_page(page_id, write_id, &mut expected);
        (*page == expected).then_some(write_id)
    }
}

#[cfg(test)]
mod tests {
    use super::{ContentGenerator, PAGE_BYTES, UNWRITTEN};

    #[test]
    fn identifies_page_only_if_intact_and_at_its_own_address() {
        let generator = ContentGenerator::new(1);
        let mut page = [0; PAGE_BYTES];
        assert_eq!(generator.identify_page(7, &page), Some(UNWRITTEN));

        generator.fill_page(7, 42, &mut page);
        assert_eq!(generator.identify_page(7, &page), Some(42));
        assert_eq!(generator.identify_page(8, &page), None);

        page[PAGE_BYTES - 1] ^= 1;
        assert_eq!(generator.identify_page(7, &page), None);
    }
}
