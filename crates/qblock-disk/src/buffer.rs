//! Page-aligned buffers for direct I/O, recycled through a bounded pool per thread.

use std::cell::RefCell;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::{fmt, mem};

use bytes::Bytes;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// Alignment of buffer addresses, file offsets and lengths.
pub const ALIGNMENT_BYTES: usize = 4096;

/// Size class `n` holds allocations of `2^n` pages. Larger allocations are not pooled.
const SIZE_CLASS_COUNT: usize = 9;
/// Upper bound of the idle memory in one thread's pool.
const MAX_POOLED_PAGES: usize = 1024;

#[derive(Clone, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(4096))]
struct Page([u8; ALIGNMENT_BYTES]);

#[derive(Default)]
struct Pool {
    size_classes: [Vec<Box<[Page]>>; SIZE_CLASS_COUNT],
    page_count: usize,
    /// Sum of the thread's [`BufferPoolExtension`]s.
    extension_pages: usize,
}

thread_local! {
    static POOL: RefCell<Pool> = RefCell::default();
}

impl Pool {
    fn take_pages(&mut self, mut page_count: usize) -> Box<[Page]> {
        let class_page_count = page_count.next_power_of_two();
        if let Some(size_class) = self.size_classes.get_mut(class_page_count.ilog2() as usize) {
            if let Some(pages) = size_class.pop() {
                self.page_count -= pages.len();
                return pages;
            }
            page_count = class_page_count;
        }
        vec![Page([0; ALIGNMENT_BYTES]); page_count].into_boxed_slice()
    }

    fn return_pages(&mut self, pages: Box<[Page]>) {
        let class_index = pages.len().next_power_of_two().ilog2() as usize;
        if class_index < SIZE_CLASS_COUNT
            && self.page_count + pages.len() <= MAX_POOLED_PAGES + self.extension_pages
        {
            self.page_count += pages.len();
            self.size_classes[class_index].push(pages);
        }
    }

    fn clear(&mut self) {
        *self = Self { extension_pages: self.extension_pages, ..Self::default() };
    }
}

/// Lets the calling thread's pool hold more memory until it is dropped. A caller that frees many
/// large buffers at once then reuses them, instead of allocating and zeroing new ones.
pub struct BufferPoolExtension {
    page_count: usize,
    thread_affinity: PhantomData<*const ()>,
}

impl BufferPoolExtension {
    pub fn new(length_bytes: usize) -> Self {
        let page_count = length_bytes / ALIGNMENT_BYTES;
        POOL.with_borrow_mut(|pool| pool.extension_pages += page_count);
        Self { page_count, thread_affinity: PhantomData }
    }
}

impl Drop for BufferPoolExtension {
    fn drop(&mut self) {
        POOL.with_borrow_mut(|pool| {
            pool.extension_pages -= self.page_count;
            pool.clear();
        });
    }
}

/// Frees the calling thread's unused buffers, and returns its free heap memory to the kernel.
pub fn release_unused_memory() {
    POOL.with_borrow_mut(Pool::clear);
    crate::write_arena::clear_write_arena();
    // mimalloc otherwise does this only after thousands of further allocations.
    #[cfg(feature = "mimalloc")]
    crate::allocator::release_free_blocks();
}

/// A mutable byte buffer whose address is a multiple of [`ALIGNMENT_BYTES`].
pub struct AlignedBuffer {
    pages: Box<[Page]>,
    length_bytes: usize,
}

impl AlignedBuffer {
    /// Returns a buffer with the contents of an earlier buffer. The caller must overwrite all of it.
    pub fn for_overwrite(length_bytes: usize) -> Self {
        let page_count = length_bytes.div_ceil(ALIGNMENT_BYTES);
        Self { pages: POOL.with_borrow_mut(|pool| pool.take_pages(page_count)), length_bytes }
    }

    /// Returns a buffer of `length_bytes` zeros.
    pub fn zeroed(length_bytes: usize) -> Self {
        let mut buffer = Self::for_overwrite(length_bytes);
        buffer.fill(0);
        buffer
    }

    /// Returns a copy of `data`.
    pub fn from_slice(data: &[u8]) -> Self {
        let mut buffer = Self::for_overwrite(data.len());
        buffer.copy_from_slice(data);
        buffer
    }

    /// Converts without a copy. The memory returns to the pool when the last clone is dropped.
    pub fn into_bytes(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.pages.as_bytes()[..self.length_bytes]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.pages.as_mut_bytes()[..self.length_bytes]
    }
}

impl AsRef<[u8]> for AlignedBuffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl From<AlignedBuffer> for Bytes {
    fn from(buffer: AlignedBuffer) -> Self {
        buffer.into_bytes()
    }
}

impl fmt::Debug for AlignedBuffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "AlignedBuffer(length_bytes={})", self.length_bytes)
    }
}

impl Drop for AlignedBuffer {
    fn drop(&mut self) {
        let pages = mem::take(&mut self.pages);
        // `POOL` may already be destroyed during thread exit; `pages` is then freed.
        let _ = POOL.try_with(|pool| pool.borrow_mut().return_pages(pages));
    }
}
