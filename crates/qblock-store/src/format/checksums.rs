//! The page checksums of a block, or a change to some of them.

use qblock_protocol::{PAGES_PER_BLOCK, PageMask, Pages};
use serde::{Deserialize, Serialize};

/// For each page in `known`, either its checksum or the fact that it is all zeros and not stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Checksums {
    pub known: PageMask,
    pub nonzero: PageMask,
    /// 0 for pages outside `nonzero`, which takes one byte in the log.
    pub values: [u32; PAGES_PER_BLOCK],
}

impl Checksums {
    /// Replaces the checksums of a damaged row. Every page fails verification against them.
    pub const LOST: Self =
        Self { known: PageMask::ALL, nonzero: PageMask::ALL, values: [0; PAGES_PER_BLOCK] };

    pub fn from_pages(known: PageMask, pages: &Pages) -> Self {
        let mut values = [0; PAGES_PER_BLOCK];
        for page in pages.iter() {
            values[page.index] = page.checksum;
        }
        Self { known, nonzero: pages.mask(), values }
    }

    pub fn apply_change(&mut self, change: &Self) {
        self.known = self.known | change.known;
        self.nonzero = (self.nonzero & !change.known) | change.nonzero;
        for page_index in change.known.iter() {
            self.values[page_index] = change.values[page_index];
        }
    }
}
