//! A sparse in-memory disk whose latency and faults follow from a seed.

mod device;
mod image;

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::future::Future;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::time::Duration;

use rustix::io::Errno;
use tokio::sync::oneshot;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

use self::device::Device;
use self::image::{FileImage, PAGE_BYTES};
use crate::operation::{Operation, RawFile};
use crate::{Disk, File};

/// A file name, and a range of offsets in bytes.
type FileRange = (Rc<str>, Range<u64>);

/// A disk in memory, on the tokio clock. Clones share the disk.
#[derive(Clone)]
pub struct MemoryDisk {
    device: Rc<RefCell<Device>>,
}

/// The contents of a [`MemoryDisk`] at one instant.
#[derive(Clone, Default)]
pub struct DiskSnapshot {
    files: BTreeMap<Rc<str>, FileImage>,
}

impl DiskSnapshot {
    /// Replaces the file `name`, from the page around `offset_bytes` to its end, with that in `source`.
    pub fn copy_file_end(&mut self, name: &str, offset_bytes: u64, source: &Self) {
        let first_index = (offset_bytes / PAGE_BYTES as u64) as u32;
        let file = self.files.entry(name.into()).or_default();
        file.copy_end(first_index, source.files.get(name).unwrap_or(&FileImage::default()));
    }
}

impl MemoryDisk {
    /// Creates an empty disk of 16 TiB with a latency of 0 to 2 ms.
    pub fn new(seed: u64) -> Self {
        Self { device: Rc::new(RefCell::new(Device::new(seed))) }
    }

    /// Creates a disk with the contents of `snapshot`, including its volatile writes.
    pub fn from_snapshot(seed: u64, snapshot: DiskSnapshot) -> Self {
        let disk = Self::new(seed);
        disk.get_device().files = snapshot.files;
        disk
    }

    fn get_device(&self) -> RefMut<'_, Device> {
        let mut device = self.device.borrow_mut();
        device.complete_due_requests();
        device
    }

    /// Sets the range from which each later operation draws its latency, in whole milliseconds.
    pub fn set_latency(&self, latency: RangeInclusive<Duration>) {
        self.get_device().latency = latency;
    }

    /// Makes later reads and writes share this bandwidth, in order. `None` removes the limit.
    pub fn set_bandwidth(&self, bytes_per_second: Option<u64>) {
        self.get_device().bytes_per_second = bytes_per_second;
    }

    /// Sets the size of the filesystem. Space that is already allocated stays usable.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.get_device().capacity_bytes = capacity_bytes;
    }

    /// Returns the bytes that all files have allocated from the filesystem.
    pub fn get_allocated_bytes(&self) -> u64 {
        self.get_device().get_allocated_bytes()
    }

    /// Simulates the death of the process: open files fail from now on and armed faults are
    /// cancelled. Volatile writes stay readable, and a later [`crash`](Self::crash) can lose them.
    pub fn close_files(&self) {
        self.get_device().close_files();
    }

    /// Simulates a power cycle: [`close_files`](Self::close_files), then the loss of a random subset
    /// of the operations, pages or sectors that are not durable.
    pub fn crash(&self) {
        self.get_device().lose_power();
    }

    /// Accepts `operation_count` more modifying operations, and cuts the power while the next one is
    /// in flight. Every call then fails until [`crash`](Self::crash) restores the power.
    pub fn crash_after_operations(&self, operation_count: u64) {
        self.get_device().remaining_operation_count = operation_count;
    }

    /// Returns whether the failure armed by `crash_after_operations` has occurred.
    pub fn is_powered_off(&self) -> bool {
        self.get_device().is_powered_off
    }

    /// Makes the next sync or durable write fail, and lose some of that file's volatile writes.
    pub fn fail_next_sync(&self) {
        self.get_device().fails_next_sync = true;
    }

    /// Makes every read fail with `EIO`, or ends that. The contents stay intact.
    pub fn set_reads_failing(&self, is_failing: bool) {
        self.get_device().fails_reads = is_failing;
    }

    /// Returns the number of reads that have failed with `EIO`.
    pub fn get_failed_read_count(&self) -> u64 {
        self.get_device().failed_read_count
    }

    /// Inverts bit `bit_index` of the byte at `offset_bytes`, which must exist in the file `name`.
    pub fn flip_bit(&self, name: &str, offset_bytes: u64, bit_index: u8) {
        self.get_image(name).flip_bit(offset_bytes, bit_index);
    }

    /// Fills the 512-byte sector around `offset_bytes`, which must exist in the file `name`, with zeros.
    pub fn zero_sector(&self, name: &str, offset_bytes: u64) {
        self.get_image(name).zero_sector(offset_bytes);
    }

    /// Returns the last few writes that completed, oldest first, unless they were truncated or lost.
    pub fn list_last_writes(&self) -> Vec<FileRange> {
        let device = self.get_device();
        let is_in_file = |(name, range): &&FileRange| {
            let page_count = device.files.get(name).map_or(0, |file| file.page_count);
            range.end <= u64::from(page_count) * PAGE_BYTES as u64
        };
        device.last_writes.iter().filter(is_in_file).cloned().collect()
    }

    /// Returns the writes that were in flight at the last crash.
    pub fn list_interrupted_writes(&self) -> Vec<FileRange> {
        self.get_device().interrupted_writes.clone()
    }

    /// Makes every read of the 4 KiB page around `offset_bytes` fail, until the page is written.
    pub fn make_page_unreadable(&self, name: &str, offset_bytes: u64) {
        self.get_image(name).unreadable_pages.insert((offset_bytes / PAGE_BYTES as u64) as u32);
    }

    /// Ends the errors of [`Self::make_page_unreadable`] in the file `name`. Its contents are intact.
    pub fn make_pages_readable(&self, name: &str) {
        self.get_image(name).unreadable_pages.clear();
    }

    fn get_image(&self, name: &str) -> RefMut<'_, FileImage> {
        RefMut::filter_map(self.get_device(), |device| device.files.get_mut(name))
            .unwrap_or_else(|_| panic!("no file has name={name:?}"))
    }

    /// Returns, for each file name, the offsets in bytes of the 4 KiB pages that are not all zeros.
    pub fn list_nonzero_pages(&self) -> BTreeMap<String, Vec<u64>> {
        let list_offsets = |file: &FileImage| {
            file.list_nonzero_pages()
                .into_iter()
                .map(|index| u64::from(index) * PAGE_BYTES as u64)
                .collect()
        };
        self.get_device()
            .files
            .iter()
            .map(|(name, file)| (name.to_string(), list_offsets(file)))
            .collect()
    }

    /// Captures the contents without copying pages. Writes that are volatile now may be lost from it.
    pub fn take_snapshot(&self) -> DiskSnapshot {
        DiskSnapshot { files: self.get_device().files.clone() }
    }

    /// Crashes, and restores what a crash at the instant of `snapshot` could have left.
    pub fn roll_back(&self, snapshot: &DiskSnapshot) {
        let mut device = self.get_device();
        device.close_files();
        device.files = snapshot.files.clone();
        device.lose_power();
    }
}

impl Disk for MemoryDisk {
    fn open_file(&self, name: &str) -> io::Result<Rc<dyn File>> {
        let mut device = self.get_device();
        if device.is_powered_off {
            return Err(Errno::IO.into());
        }
        let name: Rc<str> = name.into();
        device.files.entry(Rc::clone(&name)).or_default();
        Ok(Rc::new(MemoryFile { disk: self.clone(), name, generation: device.generation }))
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(self.get_device().get_available_bytes())
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    name: Rc<str>,
    generation: u64,
}

impl MemoryFile {
    fn get_device(&self) -> io::Result<RefMut<'_, Device>> {
        let device = self.disk.get_device();
        if device.generation == self.generation { Ok(device) } else { Err(Errno::IO.into()) }
    }
}

impl RawFile for MemoryFile {
    const USES_DMA: bool = false;

    fn submit_operation(
        &self,
        operation: Operation,
    ) -> impl Future<Output = io::Result<Operation>> + 'static {
        let (sender, mut receiver) = oneshot::channel();
        let name = Rc::clone(&self.name);
        let deadline =
            self.get_device().map(|mut device| device.submit_request(name, operation, sender));
        let disk = self.disk.clone();
        async move {
            match deadline? {
                deadline if deadline > Instant::now() => sleep_until(deadline).await,
                _ => yield_now().await,
            }
            disk.device.borrow_mut().complete_due_requests();
            receiver.try_recv().map_err(|_| Errno::IO)?
        }
    }

    fn read_length(&self) -> io::Result<u64> {
        Ok(u64::from(self.get_device()?.files[&self.name].page_count) * PAGE_BYTES as u64)
    }
}
