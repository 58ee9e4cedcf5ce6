//! One NBD connection and the model against which its reads are verified.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::Arc;

use qblock_nbd::{ClientError, NbdClient};

use crate::content::{ContentGenerator, PAGE_BYTES, UNWRITTEN};
use crate::workload::{MAX_REQUEST_PAGES, compute_boot_pages};
use crate::{LoadError, Target};

/// The oldest write that a read may still return for each page.
///
/// NBD does not order concurrent writes, so an acknowledged write supersedes only those that had
/// been acknowledged when it was sent.
#[derive(Clone)]
struct WriteModel {
    min_write_ids: Vec<u32>,
    /// In ascending order of write identifier.
    pending_writes: Vec<(u32, Range<usize>)>,
    last_write_id: u32,
}

impl WriteModel {
    fn new(page_count: usize) -> Self {
        Self {
            min_write_ids: vec![UNWRITTEN; page_count],
            pending_writes: Vec::new(),
            last_write_id: UNWRITTEN,
        }
    }

    /// Returns the write's identifier and that of the oldest write concurrent with it.
    fn start_write(&mut self, pages: &Range<usize>) -> (u32, u32) {
        self.last_write_id += 1;
        let overlapping = self
            .pending_writes
            .iter()
            .find(|(_, other)| other.start < pages.end && pages.start < other.end);
        let oldest_write_id = overlapping.map_or(self.last_write_id, |&(write_id, _)| write_id);
        self.pending_writes.push((self.last_write_id, pages.clone()));
        (self.last_write_id, oldest_write_id)
    }

    fn finish_write(&mut self, write_id: u32, min_write_id: u32) {
        let index = self.pending_writes.partition_point(|&(other_id, _)| other_id < write_id);
        let (_, pages) = self.pending_writes.remove(index);
        self.min_write_ids[pages].iter_mut().for_each(|id| *id = min_write_id.max(*id));
    }
}

pub(crate) struct VerifiedVolume {
    pub(crate) volume_index: usize,
    export_name: String,
    client: NbdClient,
    content: Arc<ContentGenerator>,
    model: RefCell<WriteModel>,
    sequential_page_index: Cell<usize>,
    boot_request_index: Cell<u64>,
    /// The volume from which page identifiers derive: this one, or the parent of a clone.
    content_volume_index: usize,
}

/// The content of a volume at the time of a snapshot.
pub(crate) struct VolumeImage {
    content: Arc<ContentGenerator>,
    content_volume_index: usize,
    model: WriteModel,
}

impl VerifiedVolume {
    pub(crate) async fn connect(
        volume_index: usize,
        target: &Target,
        content: Arc<ContentGenerator>,
    ) -> Result<Self, LoadError> {
        let export_name = target.export_name.clone();
        let client = match NbdClient::connect(&target.address, &export_name).await {
            Ok(client) => client,
            Err(source) => return Err(LoadError::Request { export_name, source }),
        };
        let page_count = client.size_bytes() as usize / PAGE_BYTES;
        if page_count < MAX_REQUEST_PAGES {
            return Err(LoadError::ExportTooSmall { export_name, size_bytes: client.size_bytes() });
        }
        let model = RefCell::new(WriteModel::new(page_count));
        Ok(Self {
            volume_index,
            export_name,
            client,
            content,
            model,
            sequential_page_index: Cell::new(0),
            boot_request_index: Cell::new(0),
            content_volume_index: volume_index,
        })
    }

    /// Connects to an export that reads as `image`.
    pub(crate) async fn connect_clone(
        volume_index: usize,
        target: &Target,
        image: &VolumeImage,
    ) -> Result<Self, LoadError> {
        Ok(Self {
            model: RefCell::new(image.model.clone()),
            content_volume_index: image.content_volume_index,
            ..Self::connect(volume_index, target, image.content.clone()).await?
        })
    }

    pub(crate) fn to_image(&self) -> VolumeImage {
        VolumeImage {
            content: self.content.clone(),
            content_volume_index: self.content_volume_index,
            model: self.model.borrow().clone(),
        }
    }

    /// Returns the pages of the next read in the boot sequence.
    pub(crate) fn advance_boot(&self) -> Range<usize> {
        self.boot_request_index.update(|index| index + 1);
        compute_boot_pages(self.boot_request_index.get(), self.page_count())
    }

    pub(crate) fn page_count(&self) -> usize {
        self.model.borrow().min_write_ids.len()
    }

    /// Returns the next `length` pages after the previous sequential write, wrapping at the end.
    pub(crate) fn advance_position(&self, length: usize) -> Range<usize> {
        let start = self.sequential_page_index.get() % self.page_count();
        let end = (start + length).min(self.page_count());
        self.sequential_page_index.set(end);
        start..end
    }

    /// Returns the write's identifier, which counts this volume's writes from 1.
    pub(crate) async fn write_pages(&self, pages: Range<usize>) -> Result<u32, LoadError> {
        let (write_id, oldest_write_id) = self.model.borrow_mut().start_write(&pages);
        let mut data = vec![0; pages.len() * PAGE_BYTES];
        for (page_index, page) in pages.clone().zip(data.as_chunks_mut().0) {
            self.content.fill_page(self.get_page_id(page_index), write_id, page);
        }
        let result = self.client.write((pages.start * PAGE_BYTES) as u64, data.into()).await;
        self.model
            .borrow_mut()
            .finish_write(write_id, if result.is_ok() { oldest_write_id } else { UNWRITTEN });
        result.map(|()| write_id).map_err(|error| self.wrap_error(error))
    }

    pub(crate) async fn verify_pages(&self, pages: Range<usize>) -> Result<(), LoadError> {
        let min_write_ids = self.model.borrow().min_write_ids[pages.clone()].to_vec();
        let read =
            self.client.read((pages.start * PAGE_BYTES) as u64, (pages.len() * PAGE_BYTES) as u32);
        let data = read.await.map_err(|error| self.wrap_error(error))?;
        assert_eq!(data.len(), pages.len() * PAGE_BYTES, "the client checks the reply's length");
        for ((page_index, min_write_id), page) in pages.zip(min_write_ids).zip(data.as_chunks().0) {
            let actual_write_id = self.content.identify_page(self.get_page_id(page_index), page);
            if actual_write_id.is_none_or(|write_id| write_id < min_write_id) {
                let export_name = self.export_name.clone();
                return Err(LoadError::WrongData {
                    export_name,
                    page_index,
                    actual_write_id,
                    min_write_id,
                });
            }
        }
        Ok(())
    }

    pub(crate) async fn flush(&self) -> Result<(), LoadError> {
        self.client.flush().await.map_err(|error| self.wrap_error(error))
    }

    pub(crate) async fn disconnect(&self) {
        self.client.clone().disconnect().await;
    }

    fn get_page_id(&self, page_index: usize) -> u64 {
        (self.content_volume_index as u64) << 40 | page_index as u64
    }

    fn wrap_error(&self, source: ClientError) -> LoadError {
        LoadError::Request { export_name: self.export_name.clone(), source }
    }
}

#[cfg(test)]
mod tests {
    use super::WriteModel;

    #[test]
    fn supersedes_only_writes_acknowledged_before_the_send() {
        let mut model = WriteModel::new(4);
        let first = model.start_write(&(0..2));
        let concurrent = model.start_write(&(1..2));
        model.finish_write(concurrent.0, concurrent.1);
        model.finish_write(first.0, first.1);
        assert_eq!(model.min_write_ids, [1, 1, 0, 0]);

        let later = model.start_write(&(1..3));
        model.finish_write(later.0, later.1);
        assert_eq!(model.min_write_ids, [1, 3, 3, 0]);
    }
}
