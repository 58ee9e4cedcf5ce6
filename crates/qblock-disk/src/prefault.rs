//! A thread that takes the page faults of a growing heap.
//!
//! The first access to a huge page can take 10 ms if the kernel must compact memory, or a hypervisor
//! must provide it. mimalloc fills its memory in ascending order, so the first allocation in one huge
//! page predicts the use of the following ones. See `journal/copies-and-polling.md`.

#![allow(unsafe_code)]

use std::ptr;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Thread};

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

use crate::write_arena::HUGE_PAGE_BYTES;

/// mimalloc takes 4 MiB at a time for large blocks, and may use only the start of them.
const PREFAULTED_BYTES: usize = 4 * HUGE_PAGE_BYTES;
/// An idle process allocates from fewer huge pages, and so gets no further memory.
const MIN_USED_PAGE_COUNT: usize = 12;
const TABLE_LENGTH: usize = 8192;
/// Flag of a page whose successors have yet to be prefaulted.
const IS_PENDING: usize = 1;

/// `mi_option_purge_delay`, which the bindings omit.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// With the default of 1 s, most bursts fault their memory in again.
const PURGE_DELAY_MILLISECONDS: libc::c_long = 60_000;

static USED_PAGES: UsedPages = UsedPages::new();
static PREFAULT_THREAD: OnceLock<Thread> = OnceLock::new();

/// The huge pages that have had an allocation. It never allocates, because the allocator calls it.
struct UsedPages {
    /// Addresses with their flag, by page number modulo the length.
    table: [AtomicUsize; TABLE_LENGTH],
    page_count: AtomicUsize,
}

/// Starts the thread and keeps free memory longer, unless huge pages are disabled for this process.
/// Call it at most once.
pub fn start_heap_prefaulting() {
    // SAFETY: `PR_GET_THP_DISABLE` only returns a flag.
    if unsafe { libc::prctl(libc::PR_GET_THP_DISABLE, 0_usize, 0_usize, 0_usize, 0_usize) } == 0 {
        extend_purge_delay();
        match thread::Builder::new().name("prefault".into()).spawn(prefault_pages) {
            Ok(handle) => drop(PREFAULT_THREAD.set(handle.thread().clone())),
            Err(error) => tracing::warn!(%error, "cannot start the prefault thread"),
        }
    }
}

fn extend_purge_delay() {
    // SAFETY: this only stores an integer, which mimalloc reads when it frees a page.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MILLISECONDS) };
}

pub(crate) fn record_allocation(address: usize) {
    if let Some(thread) = PREFAULT_THREAD.get()
        && USED_PAGES.insert_page(address)
    {
        thread.unpark();
    }
}

/// Makes pages that were returned to the kernel count as new.
pub(crate) fn clear_used_pages() {
    USED_PAGES.clear();
}

fn prefault_pages() {
    loop {
        thread::park();
        for address in USED_PAGES.take_pending_pages() {
            let successor = ptr::without_provenance_mut(address + HUGE_PAGE_BYTES);
            // SAFETY: this advice changes no contents. It fails for an unmapped or read-only range,
            // and before Linux 5.14, which only costs speed.
            unsafe { libc::madvise(successor, PREFAULTED_BYTES, libc::MADV_POPULATE_WRITE) };
        }
    }
}

impl UsedPages {
    const fn new() -> Self {
        Self {
            table: [const { AtomicUsize::new(0) }; TABLE_LENGTH],
            page_count: AtomicUsize::new(0),
        }
    }

    /// Adds the page that contains `address`, and returns whether the thread has work.
    fn insert_page(&self, address: usize) -> bool {
        let page_number = address / HUGE_PAGE_BYTES;
        let entry = &self.table[page_number % TABLE_LENGTH];
        if entry.load(Relaxed) / HUGE_PAGE_BYTES == page_number {
            return false;
        }
        entry.store((page_number * HUGE_PAGE_BYTES) | IS_PENDING, Relaxed);
        self.page_count.fetch_add(1, Relaxed) >= MIN_USED_PAGE_COUNT
    }

    fn take_pending_pages(&self) -> impl Iterator<Item = usize> {
        let pending = self.table.iter().filter(|entry| entry.load(Relaxed) & IS_PENDING != 0);
        pending.map(|entry| entry.fetch_and(!IS_PENDING, Relaxed) & !IS_PENDING)
    }

    fn clear(&self) {
        if self.page_count.swap(0, Relaxed) > 0 {
            self.table.iter().for_each(|entry| entry.store(0, Relaxed));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ffi::{CStr, c_char, c_void};

    use super::{HUGE_PAGE_BYTES, MIN_USED_PAGE_COUNT, UsedPages, extend_purge_delay};

    #[test]
    fn sets_option_that_mimalloc_names_purge_delay() {
        unsafe extern "C" {
            fn mi_options_print_out(output: libmimalloc_sys::mi_output_fun, argument: *mut c_void);
        }
        unsafe extern "C" fn append_text(text: *const c_char, options: *mut c_void) {
            // SAFETY: mimalloc passes a C string and the address of `options` below.
            unsafe { *options.cast::<String>() += &CStr::from_ptr(text).to_string_lossy() };
        }
        let mut options = String::new();

        extend_purge_delay();

        // SAFETY: `options` outlives the call.
        unsafe { mi_options_print_out(Some(append_text), (&raw mut options).cast()) };
        assert!(options.contains("'purge_delay': 60000"), "{options}");
    }

    #[test]
    fn reports_each_page_once_after_heap_has_grown() {
        let pages = UsedPages::new();
        let addresses = (1..=MIN_USED_PAGE_COUNT + 2).map(|number| number * HUGE_PAGE_BYTES);
        let count_wake_ups =
            || addresses.clone().filter(|address| pages.insert_page(address + 17)).count();
        for _ in 0..2 {
            assert_eq!(count_wake_ups(), 2);
            assert!(pages.take_pending_pages().eq(addresses.clone()));
            assert_eq!((count_wake_ups(), pages.take_pending_pages().count()), (0, 0));
            pages.clear();
        }
    }
}
