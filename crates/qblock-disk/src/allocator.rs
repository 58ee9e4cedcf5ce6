//! mimalloc behind a last-in, first-out cache for each thread.
//!
//! mimalloc cycles through all free blocks of a page, so most allocations are not in the
//! processor's caches. The block that was freed last usually is. See `journal/copies-and-polling.md`.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::c_void;
use std::ptr::{self, NonNull};

use libmimalloc_sys::{
    mi_collect, mi_free, mi_malloc, mi_malloc_aligned, mi_realloc_aligned, mi_zalloc_aligned,
};

use crate::prefault::{clear_used_pages, record_allocation};

/// The alignment of `mi_malloc`, and the size of the first class.
const MIN_BLOCK_BYTES: usize = 16;
const MAX_BLOCK_BYTES: usize = 64 << 10;
/// The alignment of tokio's tasks. Classes whose size is a power of two provide it.
const MAX_ALIGNMENT_BYTES: usize = 128;
const CLASS_COUNT: usize = SizeClass::from_size(MAX_BLOCK_BYTES).index + 1;
/// A free list is full when it has this many blocks, and at least `MIN_LIST_BYTES`.
const MAX_LIST_BLOCKS: usize = 32;
const MIN_LIST_BYTES: usize = 32 << 10;

/// The global allocator of the `qblock` program.
pub struct CachingAllocator;

/// Four classes for each power of two, as in mimalloc, so the rounding wastes no further memory.
#[derive(Clone, Copy, PartialEq, Eq)]
struct SizeClass {
    index: usize,
    block_bytes: usize,
}

/// A free block holds the address of the next one.
struct FreeBlock(Option<NonNull<FreeBlock>>);

struct FreeList {
    head: Cell<Option<NonNull<FreeBlock>>>,
    block_count: Cell<usize>,
}

struct ThreadCache([FreeList; CLASS_COUNT]);

thread_local! {
    static CACHE: ThreadCache = const { ThreadCache([const { FreeList::new() }; CLASS_COUNT]) };
}

/// Returns the calling thread's free heap memory to the kernel.
pub(crate) fn release_free_blocks() {
    CACHE.with(ThreadCache::clear);
    // SAFETY: `mi_collect` has no preconditions and leaves live allocations unchanged.
    unsafe { mi_collect(true) };
    clear_used_pages();
}

fn record_new_block(block: *mut c_void) -> *mut u8 {
    record_allocation(block.addr());
    block.cast()
}

impl SizeClass {
    #[inline]
    const fn from_size(size_bytes: usize) -> Self {
        let last_offset = size_bytes - 1;
        let step_shift = (last_offset | (4 * MIN_BLOCK_BYTES)).ilog2() - 2;
        let step_index = last_offset >> step_shift;
        let index = 4 * (step_shift - MIN_BLOCK_BYTES.ilog2()) as usize + step_index;
        Self { index, block_bytes: (step_index + 1) << step_shift }
    }

    /// Returns `None` if allocations of `layout`, whose size is not zero, bypass the cache.
    #[inline]
    fn from_layout(layout: Layout) -> Option<Self> {
        if layout.size() > MAX_BLOCK_BYTES || layout.align() > MAX_ALIGNMENT_BYTES {
            None
        } else if layout.align() > MIN_BLOCK_BYTES {
            Some(Self::from_size(layout.size().max(layout.align()).next_power_of_two()))
        } else {
            Some(Self::from_size(layout.size()))
        }
    }

    #[inline]
    fn allocate_block(self) -> *mut u8 {
        match CACHE.try_with(|cache| cache.0[self.index].pop_block()) {
            Ok(Some(block)) => block.as_ptr().cast(),
            _ => self.allocate_new_block(),
        }
    }

    fn allocate_new_block(self) -> *mut u8 {
        let Self { block_bytes, .. } = self;
        // SAFETY: the only precondition is that an alignment is a power of two.
        record_new_block(unsafe {
            if block_bytes.is_power_of_two() {
                mi_malloc_aligned(block_bytes, block_bytes.min(MAX_ALIGNMENT_BYTES))
            } else {
                mi_malloc(block_bytes)
            }
        })
    }
}

impl FreeList {
    const fn new() -> Self {
        Self { head: Cell::new(None), block_count: Cell::new(0) }
    }

    #[inline]
    fn pop_block(&self) -> Option<NonNull<FreeBlock>> {
        let block = self.head.get()?;
        // SAFETY: this list owns `block`, and `try_push_block` has initialized it.
        self.head.set(unsafe { block.read() }.0);
        self.block_count.update(|count| count - 1);
        Some(block)
    }

    /// Takes the ownership of `block` and returns `true`, unless the list is full.
    ///
    /// # Safety
    ///
    /// `block` is an unused allocation of this list's class, whose size is `block_bytes`.
    #[inline]
    unsafe fn try_push_block(&self, block: *mut FreeBlock, block_bytes: usize) -> bool {
        let block_count = self.block_count.get();
        if block_count >= MAX_LIST_BLOCKS && block_count * block_bytes >= MIN_LIST_BYTES {
            return false;
        }
        // SAFETY: every class has the size and alignment of a pointer, and `block` is unused.
        unsafe { block.write(FreeBlock(self.head.replace(NonNull::new(block)))) };
        self.block_count.set(block_count + 1);
        true
    }
}

impl ThreadCache {
    fn clear(&self) {
        for list in &self.0 {
            while let Some(block) = list.pop_block() {
                // SAFETY: mimalloc allocated `block`, and the list was its only owner.
                unsafe { mi_free(block.as_ptr().cast()) };
            }
        }
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        self.clear();
    }
}

// SAFETY: every block comes from mimalloc. A layout always maps to the same class, each of whose
// blocks has at least its size and alignment, and a cached block is in exactly one free list.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match SizeClass::from_layout(layout) {
            Some(class) => class.allocate_block(),
            // SAFETY: the alignment of a layout is a power of two.
            None => record_new_block(unsafe { mi_malloc_aligned(layout.size(), layout.align()) }),
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let is_cached = SizeClass::from_layout(layout).is_some_and(|class| {
            // SAFETY: the caller gives up `block`, which was allocated with `layout`.
            let push_block = |cache: &ThreadCache| unsafe {
                cache.0[class.index].try_push_block(block.cast(), class.block_bytes)
            };
            // `CACHE` may already be destroyed during thread exit.
            CACHE.try_with(push_block).unwrap_or(false)
        });
        if !is_cached {
            // SAFETY: mimalloc allocated `block`, and the caller gives it up.
            unsafe { mi_free(block.cast()) };
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let Some(class) = SizeClass::from_layout(layout) else {
            // SAFETY: the alignment of a layout is a power of two.
            return unsafe { mi_zalloc_aligned(layout.size(), layout.align()).cast() };
        };
        let block = class.allocate_block();
        if !block.is_null() {
            // SAFETY: `block` has at least `layout.size()` bytes.
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `block` was allocated with `layout`, and that
        // `new_size` is valid for its alignment. The copy stays within both blocks.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match [layout, new_layout].map(SizeClass::from_layout) {
                [None, None] => mi_realloc_aligned(block.cast(), new_size, layout.align()).cast(),
                [class, new_class] if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::thread;

    use super::{CachingAllocator, GlobalAlloc, Layout, MAX_BLOCK_BYTES, SizeClass};

    #[global_allocator]
    static ALLOCATOR: CachingAllocator = CachingAllocator;

    #[test]
    fn starts_next_class_exactly_where_previous_block_size_ends() {
        for size_bytes in 1..MAX_BLOCK_BYTES {
            let [class, next] = [size_bytes, size_bytes + 1].map(SizeClass::from_size);
            if size_bytes == class.block_bytes {
                assert_eq!(next.index, class.index + 1, "size_bytes={size_bytes}");
            } else {
                assert!(size_bytes < class.block_bytes && next == class, "size_bytes={size_bytes}");
            }
        }
    }

    #[test]
    fn aligns_blocks_that_were_cached_with_smaller_alignment() {
        for size_bytes in (1..2 * MAX_BLOCK_BYTES).step_by(13) {
            for alignment in (0..=12).map(|shift| 1 << shift) {
                let layout = Layout::from_size_align(size_bytes, alignment).unwrap();
                // SAFETY: the size is not zero, and each block is freed once with its layout.
                unsafe {
                    for block in [layout; 3].map(|layout| ALLOCATOR.alloc(layout)) {
                        assert_eq!(block.addr() % alignment, 0, "layout={layout:?}");
                        ALLOCATOR.dealloc(block, layout);
                    }
                }
            }
        }
    }

    #[test]
    fn keeps_contents_of_resized_blocks_from_exited_thread() {
        let create_buffer = |index: usize| {
            drop(black_box(vec![0xff_u8; index * index]));
            let mut buffer = black_box(vec![0; index * index]);
            assert!(buffer.iter().all(|&byte| byte == 0), "index={index}");
            buffer.fill(index as u8);
            buffer
        };
        let thread = thread::spawn(move || (0..400).map(create_buffer).collect());
        let mut buffers: Vec<Vec<u8>> = thread.join().unwrap();

        for (index, buffer) in buffers.iter_mut().enumerate() {
            buffer.resize(index * 7919 % (2 * MAX_BLOCK_BYTES), index as u8);
            buffer.shrink_to_fit();
        }

        for (index, buffer) in buffers.iter().enumerate() {
            assert!(buffer.iter().all(|&byte| byte == index as u8), "index={index}");
        }
    }
}
