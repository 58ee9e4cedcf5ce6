//! The requests that one load thread sends to its volumes.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand_distr::Exp1;

use crate::content::PAGE_BYTES;
use crate::report::Recorder;
use crate::timer::Timer;
use crate::volume::VerifiedVolume;
use crate::workload::{MAX_REQUEST_PAGES, WRITES_PER_FLUSH, sample_pages};
use crate::{LoadError, Pacing, Phase, Workload};

/// The larger of these bounds a thread's memory under overload. A request that waits for the limit
/// keeps its scheduled time.
const MAX_PENDING_REQUESTS: usize = 1024;
const MAX_PENDING_REQUESTS_PER_VOLUME: usize = 64;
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
        let Phase { workload, pacing, duration } = self.phase;
        let weights =
            self.volumes.iter().map(|volume| workload.get_volume_weight(volume.volume_index));
        let weights = WeightedIndex::new(weights).expect("each thread has a volume");
        let share = weights.total_weight() / self.total_weight;
        let (mean_interval, depth) = match pacing {
            Pacing::OpenLoop { requests_per_second } => {
                let depth = MAX_PENDING_REQUESTS_PER_VOLUME * self.volumes.len();
                (Some(1.0 / (requests_per_second * share)), depth.max(MAX_PENDING_REQUESTS))
            }
            Pacing::ClosedLoop { depth } => {
                (None, ((depth as f64 * share).round() as usize).max(1))
            }
        };
        let add_interval = |time: Instant, random: &mut SmallRng| {
            mean_interval
                .map(|mean| time + Duration::from_secs_f64(mean * random.sample::<f64, _>(Exp1)))
        };
        let mut end_time = self.start_time + duration;
        let timer = Timer::new()?;
        let mut timer_deadline = None;
        let mut send_time = add_interval(self.start_time, random);
        let mut requests = FuturesUnordered::new();
        loop {
            let now = Instant::now();
            if workload == Workload::Growth && self.recorder.borrow().out_of_space_count > 0 {
                self.is_stopped.store(true, Ordering::Relaxed);
            }
            if self.is_stopped.load(Ordering::Relaxed) {
                end_time = end_time.min(now);
            }
            while requests.len() < depth && send_time.unwrap_or(now) <= now.min(end_time) {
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
                requests.push(self.send_request(volume, pages, is_write, send_time.unwrap_or(now)));
                send_time = send_time.and_then(|time| add_interval(time, random));
            }
            if now >= end_time {
                break;
            }
            let deadline =
                send_time.filter(|&time| time > now).map_or(end_time, |time| time.min(end_time));
            if timer_deadline.replace(deadline) != Some(deadline) {
                timer.set_deadline(deadline)?;
            }
            tokio::select! {
                biased;
                Some(result) = requests.next() => result?,
                result = timer.wait_for_expiry() => result?,
            }
        }
        self.recorder.borrow_mut().is_overloaded = send_time.is_some_and(|time| time < end_time);
        requests.try_collect().await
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
            self.recorder.borrow_mut().record_error(self.start_time.elapsed(), error)
        })
    }
}
