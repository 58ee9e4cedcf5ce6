//! Sequences of random requests.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use qblock_history::{Outcome, PAGES_PER_BLOCK};
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::time::{Instant, sleep};

use super::Workload;
use crate::command::RETRY_INTERVAL;
use crate::session::{PAGES_PER_STRIPE, Session, WriteKind};

const BLOCK_PAGE_COUNT: u64 = PAGES_PER_BLOCK as u64;
/// Four blocks in two placement groups, on which requests collide.
const HOT_PAGES: Range<u64> =
    PAGES_PER_STRIPE - 2 * BLOCK_PAGE_COUNT..PAGES_PER_STRIPE + 2 * BLOCK_PAGE_COUNT;
const RECENT_WRITE_COUNT: usize = 32;
/// A request that takes this long has probably met a fault.
const STALL_THRESHOLD: Duration = Duration::from_millis(500);

impl Workload<'_> {
    pub(super) async fn run_read_stream(
        &self,
        session: &Session<'_>,
        is_stopping: &Cell<bool>,
    ) -> Result<()> {
        let rng = &mut self.create_rng();
        while !is_stopping.get() {
            session.read_pages(choose_pages(rng, session.device.page_count)).await?;
            self.pause_after_request(rng).await;
        }
        Ok(())
    }

    pub(super) async fn run_write_stream(
        &self,
        session: &Session<'_>,
        is_stopping: &Cell<bool>,
    ) -> Result<()> {
        let rng = &mut self.create_rng();
        let mut recent_writes = VecDeque::new();
        while !is_stopping.get() {
            let pages = choose_pages(rng, session.device.page_count);
            let start_time = Instant::now();
            let outcome = match choose_write_kind(rng) {
                Some(kind) => {
                    recent_writes.push_front(pages.clone());
                    recent_writes.truncate(RECENT_WRITE_COUNT);
                    session.write_pages(pages, kind).await?
                }
                None => session.read_pages(pages).await.map(|_| Outcome::Acknowledged)?,
            };
            // The writes just before a fault are the likeliest to be lost or half-applied, and a
            // later write to their pages would hide that.
            let suspect_count = match outcome {
                _ if start_time.elapsed() > STALL_THRESHOLD => recent_writes.len(),
                Outcome::Indeterminate => recent_writes.len(),
                Outcome::Refused => 1,
                Outcome::Acknowledged => 0,
            };
            for pages in recent_writes.drain(..suspect_count) {
                session.read_pages(pages).await?;
            }
            if session.needs_unlock.take() {
                let arguments = format!("volume unlock {}", session.device.export_name);
                // After a failure, the next refused write causes another attempt.
                self.command_line.run_command(&arguments).await.ok();
            }
            if outcome == Outcome::Refused {
                sleep(RETRY_INTERVAL).await;
            }
            self.pause_after_request(rng).await;
        }
        Ok(())
    }

    pub(super) async fn pause_after_request(&self, rng: &mut SmallRng) {
        if !self.options.request_pause.is_zero() {
            sleep(self.options.request_pause.mul_f64(rng.random_range(0.0..2.0))).await;
        }
    }
}

/// Returns `None` for a read.
fn choose_write_kind(rng: &mut SmallRng) -> Option<WriteKind> {
    match rng.random_range(0..100) {
        0..60 => Some(WriteKind::Data),
        60..66 => Some(WriteKind::Trim),
        66..70 => Some(WriteKind::WriteZeroes),
        _ => None,
    }
}

fn choose_pages(rng: &mut SmallRng, page_count: u64) -> Range<u64> {
    let candidates = if rng.random_bool(0.3) { HOT_PAGES } else { 0..page_count };
    let start = rng.random_range(candidates);
    let block_start = start - start % BLOCK_PAGE_COUNT;
    let (start, length) = match rng.random_range(0..100) {
        0..50 => (start, rng.random_range(1..=4)),
        50..85 => (block_start, BLOCK_PAGE_COUNT),
        85..99 => (start, rng.random_range(5..=3 * BLOCK_PAGE_COUNT)),
        _ => (start, rng.random_range(1..=PAGES_PER_STRIPE)),
    };
    start..page_count.min(start + length)
}
