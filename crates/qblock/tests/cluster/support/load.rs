//! Concurrent reads and writes that are checked against a copy of the volume in memory.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;

use bytes::Bytes;
use qblock_nbd::ClientError;
use qblock_protocol::{BLOCK_BYTES, PAGE_BYTES};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{MIB, TestCluster, TestVolume, generate_data, wait_until};

const CONNECTION_COUNT: usize = 8;
const REQUEST_PAGE_COUNTS: [usize; 8] = [1, 1, 1, 2, 4, 16, 64, 256];

/// A volume and its expected content. Each connection has its own range, so every read is exact.
pub struct VerifiedVolume<'a> {
    cluster: &'a TestCluster,
    name: &'a str,
    ranges: Vec<VerifiedRange>,
}

struct VerifiedRange {
    offset: usize,
    content: Vec<u8>,
    /// The position in `content` and the data of each block of a write that got no reply.
    unanswered_blocks: Vec<(usize, Bytes)>,
    random: SmallRng,
}

#[derive(Default)]
pub struct LoadProgress {
    written_bytes: AtomicUsize,
    is_stopped: AtomicBool,
    is_disconnect_expected: AtomicBool,
}

impl LoadProgress {
    /// Waits until writes of another `byte_count` bytes are acknowledged.
    #[track_caller]
    pub fn wait_for_writes(&self, byte_count: usize) {
        let get_written_bytes = || {
            assert!(!self.is_stopped.load(Ordering::SeqCst), "the load has failed");
            self.written_bytes.load(Ordering::SeqCst)
        };
        let mut written_bytes = get_written_bytes();
        let target_bytes = written_bytes + byte_count;
        while written_bytes < target_bytes {
            written_bytes = wait_until(get_written_bytes, |&total| total > written_bytes);
        }
    }

    /// Lets the load end without a failure when its connections break.
    pub fn expect_disconnect(&self) {
        self.is_disconnect_expected.store(true, Ordering::SeqCst);
    }
}

struct StopOnDrop<'a>(&'a LoadProgress);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Ordering::SeqCst);
    }
}

impl<'a> VerifiedVolume<'a> {
    /// Creates a volume and writes all of it.
    pub fn create(cluster: &'a TestCluster, name: &'a str, size_mib: usize) -> Self {
        let volume = cluster.create_volume(name, &format!("{size_mib}MiB"));
        let range_bytes = size_mib * MIB / CONNECTION_COUNT;
        let ranges = (0..CONNECTION_COUNT).map(|index| {
            let mut random = SmallRng::seed_from_u64(index as u64);
            let (offset, data) = (index * range_bytes, generate_data(random.random(), range_bytes));
            volume.write_all(offset, &data);
            VerifiedRange { offset, content: data.into(), unanswered_blocks: Vec::new(), random }
        });
        Self { cluster, name, ranges: ranges.collect() }
    }

    /// Continues with a clone of the volume's new snapshot `base`.
    pub fn into_clone(self, name: &'a str) -> Self {
        self.cluster.run(&format!("snapshot create {}@base", self.name));
        self.cluster.run(&format!("volume clone {}@base {name}", self.name));
        Self { name, ..self }
    }

    /// Runs `action` under load. Panics if a request fails or a read returns other data.
    pub fn run_load(&mut self, action: impl FnOnce(&LoadProgress)) {
        let progress = &LoadProgress::default();
        thread::scope(|scope| {
            let _stop = StopOnDrop(progress);
            for range in &mut self.ranges {
                let volume = self.cluster.open_volume(0, self.name);
                scope.spawn(move || {
                    let _stop = StopOnDrop(progress);
                    if let Err(error) = range.send_requests(&volume, progress) {
                        let is_expected = progress.is_disconnect_expected.load(Ordering::SeqCst);
                        assert!(is_expected && error.get_code().is_none(), "{error}");
                    }
                });
            }
            progress.wait_for_writes(MIB);
            action(progress);
        });
    }

    /// Reads every byte. Each block of an unanswered write must be wholly old or wholly new.
    #[track_caller]
    pub fn verify_content(&mut self) {
        self.verify_content_without_attachment();
        self.ranges.iter_mut().for_each(|range| range.unanswered_blocks.clear());
    }

    /// Like [`Self::verify_content`], but an old block may still become new in a later call, since
    /// R5 starts with the next attachment. A new block must stay new.
    #[track_caller]
    pub fn verify_content_without_attachment(&mut self) {
        let volume = self.cluster.open_volume(0, self.name);
        for range in &mut self.ranges {
            range.apply_visible_blocks(&volume);
            volume.assert_content(range.offset, &range.content);
        }
    }
}

impl VerifiedRange {
    fn send_requests(
        &mut self,
        volume: &TestVolume,
        progress: &LoadProgress,
    ) -> Result<(), ClientError> {
        while !progress.is_stopped.load(Ordering::SeqCst) {
            let length = REQUEST_PAGE_COUNTS.choose(&mut self.random).unwrap() * PAGE_BYTES;
            let length = length.min(self.content.len());
            let start =
                self.random.random_range(0..=self.content.len() - length) / PAGE_BYTES * PAGE_BYTES;
            let (offset, expected) = (self.offset + start, &self.content[start..][..length]);
            if self.random.random_ratio(1, 4) {
                let actual = volume.read(offset, length)?;
                assert!(actual == *expected, "wrong data in the {length} bytes at {offset}");
            } else {
                let data = generate_data(self.random.random(), length);
                (volume.write(offset, &data))
                    .inspect_err(|_| self.record_unanswered_write(start, data.clone()))?;
                self.content[start..][..length].copy_from_slice(&data);
                progress.written_bytes.fetch_add(length, Ordering::SeqCst);
            }
        }
        Ok(())
    }

    fn record_unanswered_write(&mut self, mut start: usize, mut data: Bytes) {
        while !data.is_empty() {
            let length = data.len().min(BLOCK_BYTES - start % BLOCK_BYTES);
            self.unanswered_blocks.push((start, data.split_to(length)));
            start += length;
        }
    }

    fn apply_visible_blocks(&mut self, volume: &TestVolume) {
        self.unanswered_blocks.retain(|(start, data)| {
            let is_visible = volume.read(self.offset + start, data.len()).unwrap() == data;
            if is_visible {
                self.content[*start..][..data.len()].copy_from_slice(data);
            }
            !is_visible
        });
    }
}
