//! A sparse in-memory device whose writes can be suspended or made to fail.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use qblock_nbd::{BlockDevice, DirtyExtent, Extent, RequestError, Segment};
use tokio::sync::{RwLock, RwLockWriteGuard};

pub const DEVICE_BYTES: u64 = 64 << 20;
const PAGE_BYTES: u64 = 4096;

#[derive(Default)]
pub struct MemoryDevice {
    pages: RefCell<BTreeMap<u64, Vec<u8>>>,
    write_lock: RwLock<()>,
    pub write_error: RefCell<Option<RequestError>>,
    pub started_write_count: Cell<usize>,
    pub started_read_count: Cell<usize>,
    /// The stamp of the requests that arrive now.
    pub epoch: Cell<u64>,
    /// The stamp of each started write.
    pub write_stamps: RefCell<Vec<u64>>,
    pub has_abandoned_writes: Cell<bool>,
}

impl MemoryDevice {
    /// Keeps writes in flight until the result is dropped.
    pub async fn suspend_writes(&self) -> RwLockWriteGuard<'_, ()> {
        self.write_lock.write().await
    }
}

/// Returns the index of each page in the range, and the byte range within that page.
fn split_range(offset: u64, length: u32) -> impl Iterator<Item = (u64, Range<usize>)> {
    let end = offset + u64::from(length);
    assert!(length > 0 && end <= DEVICE_BYTES, "offset={offset} length={length}");
    (offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |page_index| {
        let page_start = page_index * PAGE_BYTES;
        let start = offset.saturating_sub(page_start) as usize;
        (page_index, start..(end - page_start).min(PAGE_BYTES) as usize)
    })
}

impl BlockDevice for MemoryDevice {
    type Stamp = u64;

    fn create_stamp(&self) -> u64 {
        self.epoch.get()
    }

    fn abandon_writes(&self) {
        self.has_abandoned_writes.set(true);
    }

    async fn read(&self, offset: u64, length: u32) -> Result<Vec<Segment>, RequestError> {
        self.started_read_count.update(|count| count + 1);
        let pages = self.pages.borrow();
        let segments = split_range(offset, length).map(|(index, range)| match pages.get(&index) {
            Some(page) => Segment::Data(Bytes::copy_from_slice(&page[range])),
            None => Segment::Hole(range.len() as u32),
        });
        Ok(segments.collect())
    }

    async fn write(&self, stamp: u64, offset: u64, mut data: Bytes) -> Result<(), RequestError> {
        self.started_write_count.update(|count| count + 1);
        self.write_stamps.borrow_mut().push(stamp);
        let _guard = self.write_lock.read().await;
        self.write_error.borrow().clone().map_or(Ok(()), Err)?;
        let mut pages = self.pages.borrow_mut();
        for (index, range) in split_range(offset, data.len() as u32) {
            let page = pages.entry(index).or_insert_with(|| vec![0; PAGE_BYTES as usize]);
            page[range.clone()].copy_from_slice(&data.split_to(range.len()));
        }
        Ok(())
    }

    async fn discard(&self, _: u64, offset: u64, length: u32) -> Result<(), RequestError> {
        let mut pages = self.pages.borrow_mut();
        for (index, range) in split_range(offset, length) {
            if range.len() == PAGE_BYTES as usize {
                pages.remove(&index);
            } else if let Some(page) = pages.get_mut(&index) {
                page[range].fill(0);
            }
        }
        Ok(())
    }

    async fn list_extents(&self, offset: u64, length: u32) -> Result<Vec<Extent>, RequestError> {
        let pages = self.pages.borrow();
        let extents = split_range(offset, length).map(|(index, range)| Extent {
            length: range.len() as u32,
            is_hole: !pages.contains_key(&index),
        });
        Ok(extents.collect())
    }

    async fn list_dirty_extents(
        &self,
        bitmap_name: &str,
        _: u64,
        _: u32,
        _: usize,
    ) -> Result<Vec<DirtyExtent>, RequestError> {
        panic!("the export does not offer bitmap_name={bitmap_name:?}");
    }
}
