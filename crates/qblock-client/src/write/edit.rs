//! The changes that a batch of requests makes to each block, and the pages that result.

use std::ops::Range;

use bytes::Bytes;
use qblock_protocol::{BlockIndex, BlockKey, PAGE_BYTES, PageMask, Pages, ZERO_PAGE};
use smallvec::SmallVec;

use crate::block_range::{
    get_block_offset, get_covered_pages, get_packed_offset, get_touched_pages, split_into_blocks,
};

pub(super) struct BlockEdit {
    pub block_index: BlockIndex,
    /// Pages in which any byte is written.
    pub changed: PageMask,
    /// Changed pages that do not depend on the block's previous content.
    pub covered: PageMask,
    /// Whether all written bytes are zeros.
    pub is_zero: bool,
    /// A later part overrides an earlier one.
    parts: SmallVec<[Part; 1]>,
}

struct Part {
    /// Byte range within the block.
    range: Range<usize>,
    /// `None` for zeros.
    data: Option<Bytes>,
}

/// Returns the edits of `writes` in ascending order of blocks. A write without data writes zeros.
pub(super) fn collect_edits<'a>(
    writes: impl Iterator<Item = (&'a Range<u64>, Option<&'a Bytes>)>,
) -> SmallVec<[BlockEdit; 2]> {
    let mut edits = SmallVec::<[BlockEdit; 2]>::new();
    for (write_range, data) in writes {
        for (block_index, range) in split_into_blocks(write_range.clone()) {
            let index = edits.partition_point(|edit| edit.block_index < block_index);
            if edits.get(index).is_none_or(|edit| edit.block_index != block_index) {
                edits.insert(index, BlockEdit::new(block_index));
            }
            let start = get_block_offset(block_index).saturating_sub(write_range.start) as usize;
            let data = data.map(|data| data.slice(start..start + range.len()));
            edits[index].add_part(Part { range, data: data.filter(|data| !is_all_zeros(data)) });
        }
    }
    edits
}

fn is_all_zeros(data: &[u8]) -> bool {
    data.chunks(PAGE_BYTES).all(|chunk| chunk == &ZERO_PAGE[..chunk.len()])
}

impl BlockEdit {
    fn new(block_index: BlockIndex) -> Self {
        let (changed, covered, parts) = Default::default();
        Self { block_index, changed, covered, is_zero: true, parts }
    }

    fn add_part(&mut self, part: Part) {
        let Range { start, end } = part.range;
        self.parts.retain(|earlier| earlier.range.start < start || earlier.range.end > end);
        self.changed = self.changed | get_touched_pages(&part.range);
        self.covered = self.covered | get_covered_pages(&part.range);
        self.parts.push(part);
        self.is_zero = self.parts.iter().all(|part| part.data.is_none());
    }

    /// Returns whether the edit writes each of the block's first `length_bytes`.
    pub fn covers_prefix(&self, length_bytes: usize) -> bool {
        let mut ranges = Vec::from_iter(self.parts.iter().map(|part| part.range.clone()));
        ranges.sort_by_key(|range| range.start);
        let extend = |end: usize, range: Range<usize>| {
            if range.start <= end { end.max(range.end) } else { end }
        };
        ranges.into_iter().fold(0, extend) >= length_bytes
    }

    /// Returns the nonzero pages in `selection` after the edit, with checksums for `key`.
    ///
    /// `selection` includes the changed pages. `previous` has the block's nonzero pages among those
    /// in `selection` that are not covered; it may come from another layer or volume.
    pub fn build_pages(&self, key: BlockKey, selection: PageMask, previous: &Pages) -> Pages {
        let retained = previous.mask() & selection & !self.covered;
        match &*self.parts {
            _ if !retained.is_empty() => {}
            _ if self.is_zero => return Pages::default(),
            [Part { data: Some(data), .. }] if self.changed == self.covered => {
                return Pages::new(key, self.changed, data.clone()).select_nonzero_pages();
            }
            _ => {}
        }
        let mask = self.changed | retained;
        let mut buffer = vec![0; mask.len() * PAGE_BYTES];
        for page in previous.iter().filter(|page| retained.contains(page.index)) {
            let start = get_packed_offset(mask, page.index * PAGE_BYTES);
            buffer[start..][..PAGE_BYTES].copy_from_slice(page.data);
        }
        for Part { range, data } in &self.parts {
            let destination = &mut buffer[get_packed_offset(mask, range.start)..][..range.len()];
            match data {
                Some(data) => destination.copy_from_slice(data),
                None => destination.fill(0),
            }
        }
        Pages::new(key, mask, buffer.into()).select_nonzero_pages()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::{Strategy, any};
    use proptest::{prop_oneof, proptest};
    use qblock_protocol::{BLOCK_BYTES, LayerId, VolumeId};

    use super::{BlockIndex, BlockKey, Bytes, PAGE_BYTES, PageMask, Pages, collect_edits};

    const KEY: BlockKey = BlockKey {
        volume_id: VolumeId::ZERO,
        block_index: BlockIndex::ZERO,
        layer_id: LayerId::ZERO,
    };

    fn generate_offset() -> impl Strategy<Value = usize> {
        prop_oneof![0..=BLOCK_BYTES, (0..=16usize).prop_map(|index| index * PAGE_BYTES)]
    }

    fn create_block(key: BlockKey, data: &[u8]) -> Pages {
        Pages::new(key, PageMask::ALL, Bytes::copy_from_slice(data)).select_nonzero_pages()
    }

    proptest! {
        #[test]
        fn builds_same_nonzero_pages_as_writes_to_byte_array(
            stored_bits in any::<u16>(),
            writes in vec((generate_offset(), generate_offset(), 0u8..3), 1..5),
        ) {
            let stored = PageMask::from_bits(stored_bits);
            let mut model: Vec<u8> = (0..BLOCK_BYTES)
                .map(|offset| if stored.contains(offset / PAGE_BYTES) { offset as u8 } else { 0 })
                .collect();
            let previous = create_block(BlockKey { layer_id: LayerId::MAX, ..KEY }, &model);
            let mut requests = Vec::new();
            for (first, second, value) in writes.into_iter().filter(|write| write.0 != write.1) {
                let range = first.min(second)..first.max(second);
                model[range.clone()].fill(value);
                let data = Bytes::copy_from_slice(&model[range.clone()]);
                requests.push((range.start as u64..range.end as u64, data));
            }

            for edit in collect_edits(requests.iter().map(|(range, data)| (range, Some(data)))) {
                for selection in [edit.changed, PageMask::ALL] {
                    let previous = previous.select_pages(selection & !edit.covered);
                    let expected = create_block(KEY, &model).select_pages(selection);
                    assert_eq!(edit.build_pages(KEY, selection, &previous), expected);
                }
            }
        }
    }
}
