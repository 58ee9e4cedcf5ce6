//! The client that fills the cluster until `ENOSPC`, frees a part of it, and repeats.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use qblock_history::Outcome;
use rand::Rng;
use tokio::time::sleep;

use super::Workload;
use crate::session::{PAGES_PER_STRIPE, WriteKind};

/// Each request spans two placement groups, so a refusal must hold on several replica sets.
const EXTENT_PAGE_COUNT: u64 = PAGES_PER_STRIPE * 5 / 4;
const MAX_FREED_FRACTION: f64 = 0.12;
/// Longest time for which the cluster stays full, and for which it stays below that.
const MAX_PHASE_DURATION: Duration = Duration::from_secs(6);

impl Workload<'_> {
    pub(super) async fn keep_cluster_full(&self) -> Result<()> {
        let rng = &mut self.create_rng();
        let session = self.open_on_any_gateway(&self.fill).into_only_writer();
        let mut free_extents: Vec<_> = self.iter_extents().collect();
        let mut written_extents = Vec::new();
        while !self.is_stopping.get() {
            while let Some(extent) = free_extents.last().filter(|_| !self.is_stopping.get()) {
                let outcome = session.write_pages(extent.clone(), WriteKind::Data).await?;
                session.read_pages(extent.clone()).await?;
                if outcome == Outcome::Refused {
                    break;
                }
                written_extents.extend(free_extents.pop());
                self.pause_after_request(rng).await;
            }
            sleep(MAX_PHASE_DURATION.mul_f64(rng.random())).await;
            let freed_fraction = rng.random_range(0.0..MAX_FREED_FRACTION);
            for _ in 0..(written_extents.len() as f64 * freed_fraction).ceil() as usize {
                let extent =
                    written_extents.swap_remove(rng.random_range(0..written_extents.len()));
                session.read_pages(extent.clone()).await?;
                session.write_pages(extent.clone(), WriteKind::Trim).await?;
                free_extents.push(extent);
            }
            sleep(MAX_PHASE_DURATION.mul_f64(rng.random())).await;
        }
        Ok(())
    }

    /// Discards a quarter of the fill volume, so that every missing copy has free space.
    pub async fn free_space(&self) -> Result<()> {
        let session = self.open_on_any_gateway(&self.fill).into_only_writer();
        for extent in self.iter_extents().step_by(4) {
            session.write_pages(extent, WriteKind::Trim).await?;
        }
        Ok(())
    }

    fn iter_extents(&self) -> impl Iterator<Item = Range<u64>> {
        (0..self.fill.page_count / EXTENT_PAGE_COUNT)
            .map(|index| index * EXTENT_PAGE_COUNT..(index + 1) * EXTENT_PAGE_COUNT)
    }
}
