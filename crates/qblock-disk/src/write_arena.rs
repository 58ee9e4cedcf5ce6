//! Physically contiguous memory for the data of writes in flight.
//!
//! A device needs one descriptor for each contiguous range of a request. From heap pages, a write of
//! 1 MiB takes 256 of them, which is the whole queue of a virtio disk. From a huge page it takes one.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;
use std::{io, slice};

use bytes::Bytes;
use memmap2::{Advice, MmapMut, MmapRaw};

use crate::{ALIGNMENT_BYTES, AlignedBuffer};

/// Smaller writes need few descriptors, so a node that makes only those maps no huge page.
const MIN_ARENA_WRITE_BYTES: usize = 16 << 10;
pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Regions that one thread keeps for reuse.
const MAX_REGION_COUNT: usize = 8;

/// Allocates consecutively from the last region. A region is reused once all its writes have ended.
#[derive(Default)]
struct WriteArena {
    regions: Vec<Region>,
}

struct Region {
    mapping: Arc<MmapRaw>,
    /// The part of `mapping` that is aligned to huge pages.
    aligned_range: Range<usize>,
    free_offset: usize,
}

struct Allocation {
    mapping: Arc<MmapRaw>,
    range: Range<usize>,
}

thread_local! {
    static ARENA: RefCell<WriteArena> = RefCell::default();
}

/// Returns `length_bytes` in memory from which a file writes without a copy. `fill_data` must
/// overwrite all of it. The result can keep a region from being reused, so it must be short-lived.
#[allow(unsafe_code)]
pub fn build_write_data(length_bytes: usize, fill_data: impl FnOnce(&mut [u8])) -> Bytes {
    let is_large =
        length_bytes >= MIN_ARENA_WRITE_BYTES && length_bytes.is_multiple_of(ALIGNMENT_BYTES);
    // If the kernel refuses a region, the heap serves the write, which only costs speed.
    let allocate = || ARENA.with_borrow_mut(|arena| arena.allocate_range(length_bytes)).ok();
    let Some(allocation) = is_large.then(allocate).flatten() else {
        let mut buffer = AlignedBuffer::for_overwrite(length_bytes);
        fill_data(&mut buffer);
        return buffer.into_bytes();
    };
    let address = allocation.mapping.as_mut_ptr().wrapping_add(allocation.range.start);
    // SAFETY: the range is inside the mapping, and no other allocation that still exists overlaps it.
    fill_data(unsafe { slice::from_raw_parts_mut(address, length_bytes) });
    Bytes::from_owner(allocation)
}

/// Returns whether `data` is aligned, and is small or in the calling thread's arena.
pub(crate) fn is_directly_writable(data: &[u8]) -> bool {
    let address = data.as_ptr().addr();
    let contains_data = |region: &Region| {
        region.aligned_range.contains(&address.wrapping_sub(region.mapping.as_ptr().addr()))
    };
    address.is_multiple_of(ALIGNMENT_BYTES)
        && (data.len() < MIN_ARENA_WRITE_BYTES
            || ARENA.with_borrow(|arena| arena.regions.iter().any(contains_data)))
}

/// Unmaps the calling thread's regions, each as soon as its writes have ended.
pub(crate) fn clear_write_arena() {
    ARENA.take();
}

impl WriteArena {
    fn allocate_range(&mut self, length_bytes: usize) -> io::Result<Allocation> {
        let index =
            self.regions.iter_mut().rposition(|region| region.reclaim_space() >= length_bytes);
        let mut region = match index {
            Some(index) => self.regions.remove(index),
            None => Region::new(length_bytes.next_multiple_of(HUGE_PAGE_BYTES))?,
        };
        let range = region.free_offset..region.free_offset + length_bytes;
        region.free_offset = range.end;
        let mapping = Arc::clone(&region.mapping);
        if self.regions.len() == MAX_REGION_COUNT {
            self.regions.remove(0);
        }
        self.regions.push(region);
        Ok(Allocation { mapping, range })
    }
}

impl Region {
    fn new(capacity_bytes: usize) -> io::Result<Self> {
        let mapping = MmapRaw::from(MmapMut::map_anon(capacity_bytes + HUGE_PAGE_BYTES)?);
        // A kernel without transparent huge pages refuses this, which only costs speed.
        mapping.advise(Advice::HugePage).ok();
        let start = mapping.as_ptr().align_offset(HUGE_PAGE_BYTES);
        let aligned_range = start..start + capacity_bytes;
        Ok(Self { mapping: Arc::new(mapping), aligned_range, free_offset: start })
    }

    /// Frees the whole region if it has no allocation, and returns the free bytes.
    fn reclaim_space(&mut self) -> usize {
        if Arc::get_mut(&mut self.mapping).is_some() {
            self.free_offset = self.aligned_range.start;
        }
        self.aligned_range.end - self.free_offset
    }
}

impl AsRef<[u8]> for Allocation {
    #[allow(unsafe_code)]
    fn as_ref(&self) -> &[u8] {
        let address = self.mapping.as_ptr().wrapping_add(self.range.start);
        // SAFETY: the range is inside the mapping, and is not written again while `self` exists.
        unsafe { slice::from_raw_parts(address, self.range.len()) }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::{
        AlignedBuffer, Bytes, HUGE_PAGE_BYTES, MIN_ARENA_WRITE_BYTES, build_write_data,
        is_directly_writable,
    };

    fn copy_to_arena(data: &[u8]) -> Bytes {
        build_write_data(data.len(), |destination| destination.copy_from_slice(data))
    }

    #[test]
    fn keeps_each_copy_intact_until_it_is_dropped() {
        let mut copies = VecDeque::new();
        for index in 1..200usize {
            let expected = vec![index as u8; index * 7919 % (3 * HUGE_PAGE_BYTES / 8192) * 4096];
            copies.push_back((copy_to_arena(&expected), expected));
            while copies.len() > index % 32 {
                let (copy, expected) = copies.remove(index * 13 % copies.len()).unwrap();
                assert!(copy == expected && copy.as_ptr().addr() % 4096 == 0, "index={index}");
            }
        }
    }

    #[test]
    fn reuses_region_after_its_last_copy_is_dropped() {
        let get_address = || copy_to_arena(&[1; MIN_ARENA_WRITE_BYTES]).as_ptr();
        assert_eq!(get_address(), get_address());
    }

    #[test]
    fn needs_copy_of_unaligned_data_and_of_large_data_on_heap() {
        let heap = AlignedBuffer::zeroed(MIN_ARENA_WRITE_BYTES);
        let arena = copy_to_arena(&heap);

        let results = [&arena, &heap[..4096], &arena[1..], &heap].map(is_directly_writable);

        assert_eq!(results, [true, true, false, false]);
    }
}
