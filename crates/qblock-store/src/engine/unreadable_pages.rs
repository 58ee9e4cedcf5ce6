//! Reads of metadata in which an unreadable page counts as zeros, and so fails its checksum.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;
use std::{io, mem};

use qblock_disk::{AlignedBuffer, is_medium_error};
use qblock_protocol::PAGE_BYTES;
use tokio::time::sleep;

use super::store_file::StoreFile;
use crate::format::SUPERBLOCK_OFFSETS;

/// More errors in one file mean that the whole device fails. It may return with its data intact, so
/// the store stops instead of discarding them.
const MAX_UNREADABLE_PAGES: usize = 128;
/// The store overwrites a page that counts as zeros, so a transient error must have time to end.
pub(super) const RETRY_DELAYS_MS: [u64; 4] = [0, 100, 400, 1500];

/// The offsets of a file's metadata pages whose read has failed since the store was opened.
pub(super) type UnreadablePages = RefCell<BTreeSet<u64>>;

impl StoreFile {
    /// Like `File::read`, but returns zeros for each page that has a medium error in every retry.
    /// Fails instead if the superblocks are unreadable too, since the page may then be intact.
    pub fn read_metadata(
        &self,
        offset_bytes: u64,
        length_bytes: usize,
    ) -> impl Future<Output = io::Result<AlignedBuffer>> {
        let read = self.read(offset_bytes, length_bytes);
        async move {
            match read.await {
                Err(error) if is_medium_error(&error) => {
                    Box::pin(self.read_each_page(offset_bytes, length_bytes)).await
                }
                result => result,
            }
        }
    }

    async fn read_each_page(
        &self,
        start_bytes: u64,
        length_bytes: usize,
    ) -> io::Result<AlignedBuffer> {
        let mut buffer = AlignedBuffer::zeroed(length_bytes);
        let mut pages =
            Vec::from_iter((start_bytes..).step_by(PAGE_BYTES).zip(buffer.chunks_mut(PAGE_BYTES)));
        for (attempt_index, delay_ms) in RETRY_DELAYS_MS.into_iter().enumerate() {
            if !pages.is_empty() {
                sleep(Duration::from_millis(delay_ms)).await;
            }
            let is_last_attempt = attempt_index + 1 == RETRY_DELAYS_MS.len();
            for (offset_bytes, page) in mem::take(&mut pages) {
                // An outage can start or end during the last attempt, so a probe is on each side.
                if is_last_attempt {
                    self.check_device_readable().await?;
                }
                match self.read(offset_bytes, PAGE_BYTES).await {
                    Err(error)
                        if is_medium_error(&error)
                            && self.unreadable_pages.borrow().len() + pages.len()
                                < MAX_UNREADABLE_PAGES =>
                    {
                        if !is_last_attempt {
                            pages.push((offset_bytes, page));
                        } else {
                            self.check_device_readable().await?;
                            tracing::warn!(file = self.name, offset_bytes, %error, "a metadata page is unreadable");
                            self.unreadable_pages.borrow_mut().insert(offset_bytes);
                        }
                    }
                    result => page.copy_from_slice(&result?),
                }
            }
        }
        Ok(buffer)
    }

    /// Fails unless a superblock is readable. Unlike a free slot, a superblock has been written, so
    /// its read reaches the device.
    async fn check_device_readable(&self) -> io::Result<()> {
        let [first_offset, second_offset] = SUPERBLOCK_OFFSETS;
        if self.data_file.read(first_offset, PAGE_BYTES).await.is_ok() {
            return Ok(());
        }
        self.data_file.read(second_offset, PAGE_BYTES).await.map(drop).map_err(|error| {
            let message = format!(
                "no copy of the superblock is readable: {error}; check the disk, or replace it"
            );
            io::Error::new(error.kind(), message)
        })
    }
}
