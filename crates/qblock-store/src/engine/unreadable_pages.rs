//! Reads of metadata in which an unreadable page counts as zeros, and so fails its checksum.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;
use std::{io, mem};

use qblock_disk::{AlignedBuffer, is_medium_error};
use qblock_protocol::PAGE_BYTES;
use tokio::time::sleep;

use super::store_file::StoreFile;

/// More errors in one file mean that the whole device fails. It may return with its data intact, so
/// the store stops instead of discarding them.
const MAX_UNREADABLE_PAGES: usize = 128;
/// The store overwrites a page that counts as zeros, so a transient error must have time to end.
const RETRY_DELAYS_MS: [u64; 4] = [0, 100, 400, 1500];

/// The offsets of a file's metadata pages whose read has failed since the store was opened.
pub(super) type UnreadablePages = RefCell<BTreeSet<u64>>;

impl StoreFile {
    /// Like `File::read`, but returns zeros for each page that has a medium error in every retry.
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
            for (offset_bytes, page) in mem::take(&mut pages) {
                match self.read(offset_bytes, PAGE_BYTES).await {
                    Err(error)
                        if is_medium_error(&error)
                            && self.unreadable_pages.borrow().len() + pages.len()
                                < MAX_UNREADABLE_PAGES =>
                    {
                        if attempt_index + 1 < RETRY_DELAYS_MS.len() {
                            pages.push((offset_bytes, page));
                        } else {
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
}
