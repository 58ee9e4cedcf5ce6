//! Sends the workstation workload of `qblock bench pressure` to an engine, and verifies every read.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use qblock_bench::{ContentGenerator, Timer, Workload, sample_pages};
use qblock_disk::AlignedBuffer;
use qblock_protocol::{PAGE_BYTES, PAGES_PER_BLOCK};
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;

use crate::engine::Engine;

pub const VOLUME_COUNT: usize = 40;
const SCAN_DEPTH: usize = 32;

pub struct Phase {
    /// Most requests in flight.
    pub depth: usize,
    /// Time between scheduled requests, from which latency counts. `None` is a closed loop.
    pub interval: Option<Duration>,
    /// The phase ends at either limit.
    pub max_duration: Duration,
    pub max_written_bytes: u64,
}

#[derive(Default)]
pub struct Measurement {
    pub written_bytes: u64,
    pub read_bytes: u64,
    /// Of writes of at most one block.
    pub write_latencies: Vec<Duration>,
    pub read_latencies: Vec<Duration>,
}

pub struct Driver<'a, E> {
    engine: &'a E,
    content: ContentGenerator,
    write_ids: Vec<Cell<u32>>,
    last_write_id: Cell<u32>,
    busy_blocks: RefCell<Vec<bool>>,
    measurement: RefCell<Measurement>,
}

fn to_blocks(pages: &Range<usize>) -> Range<usize> {
    pages.start / PAGES_PER_BLOCK..pages.end.div_ceil(PAGES_PER_BLOCK)
}

fn split_at_blocks(pages: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    to_blocks(&pages).map(move |index| {
        pages.start.max(index * PAGES_PER_BLOCK)..pages.end.min((index + 1) * PAGES_PER_BLOCK)
    })
}

impl<'a, E: Engine> Driver<'a, E> {
    /// Writes all `page_count` pages.
    pub async fn fill_engine(engine: &'a E, page_count: usize) -> Result<Self> {
        let driver = Self {
            engine,
            content: ContentGenerator::new(1),
            write_ids: vec![Cell::new(0); page_count],
            last_write_id: Cell::new(0),
            busy_blocks: vec![false; page_count / PAGES_PER_BLOCK].into(),
            measurement: RefCell::default(),
        };
        (stream::iter(split_at_blocks(0..page_count)).map(Ok))
            .try_for_each_concurrent(SCAN_DEPTH, |pages| driver.write_pages(pages))
            .await?;
        Ok(driver)
    }

    pub async fn verify_all_pages(&self) -> Result<()> {
        (stream::iter(split_at_blocks(0..self.write_ids.len())).map(Ok))
            .try_for_each_concurrent(SCAN_DEPTH, |pages| self.verify_pages(pages))
            .await
    }

    pub async fn run_phase(&self, phase: &Phase, rng: &mut SmallRng) -> Result<Measurement> {
        let weights = WeightedIndex::new(
            (0..VOLUME_COUNT).map(|index| Workload::Workstation.get_volume_weight(index)),
        )?;
        let (timer, start_time) = (Timer::new()?, Instant::now());
        let mut send_time = start_time;
        let mut requests = FuturesUnordered::new();
        while start_time.elapsed() < phase.max_duration
            && self.measurement.borrow().written_bytes < phase.max_written_bytes
        {
            let now = Instant::now();
            while requests.len() < phase.depth && send_time <= now {
                let is_write = rng.random_bool(Workload::Workstation.get_write_probability());
                let pages = self.lock_random_pages(&weights, rng);
                requests.push(self.send_request(
                    pages,
                    is_write,
                    phase.interval.map_or(now, |_| send_time),
                ));
                send_time += phase.interval.unwrap_or_default();
            }
            if send_time > now {
                timer.set_deadline(send_time)?;
            }
            tokio::select! {
                biased;
                Some(result) = requests.next() => result?,
                result = timer.wait_for_expiry(), if send_time > now => result?,
            }
        }
        requests.try_collect::<()>().await?;
        Ok(self.measurement.take())
    }

    /// Draws again while a block is in use. A gateway would merge such writes.
    fn lock_random_pages(&self, weights: &WeightedIndex<f64>, rng: &mut SmallRng) -> Range<usize> {
        let volume_pages = self.write_ids.len() / VOLUME_COUNT;
        loop {
            let (first_page, pages) =
                (rng.sample(weights) * volume_pages, sample_pages(rng, volume_pages));
            let pages = first_page + pages.start..first_page + pages.end;
            let busy_blocks = &mut self.busy_blocks.borrow_mut()[to_blocks(&pages)];
            if !busy_blocks.contains(&true) {
                busy_blocks.fill(true);
                return pages;
            }
        }
    }

    async fn send_request(
        &self,
        pages: Range<usize>,
        is_write: bool,
        send_time: Instant,
    ) -> Result<()> {
        let (parts, size_bytes) =
            (split_at_blocks(pages.clone()), (pages.len() * PAGE_BYTES) as u64);
        if is_write {
            try_join_all(parts.map(|part| self.write_pages(part))).await?;
            let mut measurement = self.measurement.borrow_mut();
            measurement.written_bytes += size_bytes;
            if pages.len() <= PAGES_PER_BLOCK {
                measurement.write_latencies.push(send_time.elapsed());
            }
        } else {
            try_join_all(parts.map(|part| self.verify_pages(part))).await?;
            let mut measurement = self.measurement.borrow_mut();
            measurement.read_bytes += size_bytes;
            measurement.read_latencies.push(send_time.elapsed());
        }
        self.busy_blocks.borrow_mut()[to_blocks(&pages)].fill(false);
        Ok(())
    }

    async fn write_pages(&self, pages: Range<usize>) -> Result<()> {
        self.last_write_id.update(|write_id| write_id + 1);
        let mut data = AlignedBuffer::for_overwrite(pages.len() * PAGE_BYTES);
        for (page_index, page) in pages.clone().zip(data.as_chunks_mut().0) {
            self.content.fill_page(page_index as u64, self.last_write_id.get(), page);
            self.write_ids[page_index].set(self.last_write_id.get());
        }
        self.engine.write_pages(pages, data.into_bytes()).await
    }

    async fn verify_pages(&self, pages: Range<usize>) -> Result<()> {
        let data = self.engine.read_pages(pages.clone()).await?;
        let actual = (pages.clone().zip(data.as_chunks().0))
            .map(|(page_index, page)| self.content.identify_page(page_index as u64, page));
        let expected = self.write_ids[pages.clone()].iter().map(|write_id| Some(write_id.get()));
        ensure!(actual.eq(expected), "wrong data: pages={pages:?}");
        Ok(())
    }
}
