//! The requests that one load thread sends to its volumes.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;

use crate::content::PAGE_BYTES;
use crate::pacing::Schedule;
use crate::report::Recorder;
use crate::volume::VerifiedVolume;
use crate::workload::{MAX_REQUEST_PAGES, WRITES_PER_FLUSH, sample_pages};
use crate::{LoadError, Phase, Workload};

/// Requests in flight while a thread fills or verifies its volumes.
const SCAN_DEPTH: usize = 4;
const SEQUENTIAL_WRITE_PAGES: usize = 16;

/// Writes `fraction` of each volume sequentially, from its current position.
pub(crate) async fn fill_volumes(
    volumes: &[VerifiedVolume],
    fraction: f64,
) -> Result<(), LoadError> {
    let writes = volumes.iter().flat_map(|volume| {
        split_pages((volume.page_count() as f64 * fraction) as usize)
            .map(|pages| volume.write_pages(volume.advance_position(pages.len())))
    });
    stream::iter(writes).buffer_unordered(SCAN_DEPTH).map_ok(drop).try_collect().await
}

pub(crate) async fn verify_volumes(volumes: &[VerifiedVolume]) -> Result<(), LoadError> {
    let reads = volumes.iter().flat_map(|volume| {
        split_pages(volume.page_count()).map(|pages| volume.verify_pages(pages))
    });
    stream::iter(reads).buffer_unordered(SCAN_DEPTH).try_collect().await
}

fn split_pages(page_count: usize) -> impl Iterator<Item = Range<usize>> {
    (0..page_count)
        .step_by(MAX_REQUEST_PAGES)
        .map(move |start| start..page_count.min(start + MAX_REQUEST_PAGES))
}

/// One thread's part of a phase.
pub(crate) struct PhaseRun<'a> {
    pub(crate) volumes: &'a [VerifiedVolume],
    pub(crate) phase: Phase,
    /// Sum of the weights of all threads' volumes.
    pub(crate) total_weight: f64,
    pub(crate) start_time: Instant,
    /// Ends the phase on all threads before its duration has passed.
    pub(crate) is_stopped: &'a AtomicBool,
    pub(crate) recorder: RefCell<Recorder>,
}

impl PhaseRun<'_> {
    pub(crate) async fn send_requests(&self, random: &mut SmallRng) -> Result<(), LoadError> {
        let workload = self.phase.workload;
        let weights =
            self.volumes.iter().map(|volume| workload.get_volume_weight(volume.volume_index));
        let weights = WeightedIndex::new(weights).expect("each thread has a volume");
        let schedule = Schedule {
            phase: self.phase,
            share: weights.total_weight() / self.total_weight,
            volume_count: self.volumes.len(),
            start_time: self.start_time,
            is_stopped: self.is_stopped,
        };
        let create_request = |random: &mut SmallRng, send_time| {
            let volume = &self.volumes[random.sample(&weights)];
            let pages = match workload {
                Workload::SequentialWrite | Workload::Growth => {
                    volume.advance_position(SEQUENTIAL_WRITE_PAGES)
                }
                Workload::RandomWrite { page_count } | Workload::RandomRead { page_count } => {
                    let index = random.random_range(0..volume.page_count() / page_count);
                    index * page_count..(index + 1) * page_count
                }
                Workload::Boot => volume.advance_boot(),
                Workload::Workstation | Workload::ReadOnly => {
                    sample_pages(random, volume.page_count())
                }
            };
            let is_write = random.random_bool(workload.get_write_probability());
            self.send_request(volume, pages, is_write, send_time)
        };
        let is_overloaded = schedule.run_requests(random, create_request).await?;
        self.recorder.borrow_mut().is_overloaded = is_overloaded;
        Ok(())
    }

    async fn send_request(
        &self,
        volume: &VerifiedVolume,
        pages: Range<usize>,
        is_write: bool,
        send_time: Instant,
    ) -> Result<(), LoadError> {
        let size_bytes = pages.len() * PAGE_BYTES;
        let request = async {
            if is_write {
                let write_id = volume.write_pages(pages).await?;
                self.recorder.borrow_mut().record_write(
                    self.start_time.elapsed(),
                    size_bytes,
                    send_time.elapsed(),
                );
                if write_id.is_multiple_of(WRITES_PER_FLUSH) {
                    volume.flush().await?;
                }
            } else {
                volume.verify_pages(pages).await?;
                self.recorder.borrow_mut().record_read(size_bytes, send_time.elapsed());
            }
            Ok(())
        };
        request.await.or_else(|error| {
            let mut recorder = self.recorder.borrow_mut();
            recorder.record_error(self.start_time.elapsed(), error)?;
            if self.phase.workload == Workload::Growth && recorder.out_of_space_count > 0 {
                self.is_stopped.store(true, Ordering::Relaxed);
            }
            Ok(())
        })
    }
}
