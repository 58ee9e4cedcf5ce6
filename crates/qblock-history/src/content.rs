//! Page contents that name their write and detect damage and misdirection.

use crate::PAGE_BYTES;

/// A page that no call of [`fill_pages`] produces at this index.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("corrupt or misdirected page: page_index={page_index}, first_word={first_word}")]
pub struct CorruptPage {
    pub page_index: u64,
    pub first_word: u64,
}

/// Returns an arithmetic sequence that starts at `value`. It is all zeros if `value` is 0.
fn generate_words(page_index: u64, value: u64) -> impl Iterator<Item = u64> {
    let step = value.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_mul(page_index << 1 | 1);
    (0..PAGE_BYTES / 8)
        .map(move |word_index| value.wrapping_add(step.wrapping_mul(word_index as u64)))
}

/// Fills `buffer`, a whole number of pages, for a write of `value` at `first_page_index`.
pub fn fill_pages(buffer: &mut [u8], first_page_index: u64, value: u64) {
    assert!(buffer.len().is_multiple_of(PAGE_BYTES), "length_bytes={}", buffer.len());
    for (page_index, page) in (first_page_index..).zip(buffer.chunks_exact_mut(PAGE_BYTES)) {
        for (target, word) in
            page.as_chunks_mut().0.iter_mut().zip(generate_words(page_index, value))
        {
            *target = word.to_le_bytes();
        }
    }
}

/// Verifies every byte of `buffer`, a whole number of pages, and returns the value of each page.
pub fn decode_pages(buffer: &[u8], first_page_index: u64) -> Result<Vec<u64>, CorruptPage> {
    assert!(buffer.len().is_multiple_of(PAGE_BYTES), "length_bytes={}", buffer.len());
    let decode_page = |(page_index, page): (u64, &[u8])| {
        let words = page.as_chunks().0;
        let first_word = u64::from_le_bytes(words[0]);
        let pairs = words.iter().zip(generate_words(page_index, first_word));
        match pairs
            .fold(0, |bits, (actual, expected)| bits | (u64::from_le_bytes(*actual) ^ expected))
        {
            0 => Ok(first_word),
            _ => Err(CorruptPage { page_index, first_word }),
        }
    };
    (first_page_index..).zip(buffer.chunks_exact(PAGE_BYTES)).map(decode_page).collect()
}
