//! Bursts of concurrent requests to a few blocks on both sides of stripe boundaries.

use std::ops::Range;
use std::time::Duration;

use futures::future::{LocalBoxFuture, join_all};
use futures::{FutureExt, TryFutureExt};
use qblock_client::{ErrorKind, MAX_REQUEST_BYTES};
use qblock_protocol::{BLOCKS_PER_STRIPE, PAGE_BYTES, PAGES_PER_BLOCK};
use rand::rngs::SmallRng;
use tokio::time::sleep;

use super::errors::StartedRequest;
use super::{Driver, pick_item};
use crate::RequestError;

const BLOCK_PAGES: u64 = PAGES_PER_BLOCK as u64;
const STRIPE_PAGES: u64 = BLOCK_PAGES * BLOCKS_PER_STRIPE as u64;

const MAX_COMPACTION_BURST_COUNT: u32 = 30;

/// A discard of this length lists the stored blocks instead of visiting each one.
const LARGE_DISCARD_PAGES: u64 = (MAX_REQUEST_BYTES / PAGE_BYTES) as u64 + 1;

type RequestFuture = LocalBoxFuture<'static, Result<(), RequestError>>;

#[derive(Clone, Debug)]
pub(super) struct Workload {
    volume_count: u32,
    /// Number of stripe boundaries in use in each volume.
    region_count: u32,
    /// Number of blocks in use on each side of a boundary.
    radius_blocks: u32,
    read_probability: f64,
    discard_probability: f64,
    /// Probability per request that another gateway becomes the writer.
    handover_probability: f64,
    is_prefilled: bool,
}

impl Workload {
    pub(super) fn generate(rng: &mut SmallRng) -> Self {
        Self {
            volume_count: pick_item(rng, &[1, 1, 2]),
            region_count: pick_item(rng, &[1, 1, 1, 2, 3, 5]),
            radius_blocks: pick_item(rng, &[1, 1, 2, 3]),
            read_probability: pick_item(rng, &[0.1, 0.4, 0.4, 0.7]),
            discard_probability: pick_item(rng, &[0.0, 0.1, 0.4]),
            handover_probability: pick_item(rng, &[0.0, 0.02, 0.1]),
            is_prefilled: pick_item(rng, &[false, true]),
        }
    }

    pub(super) fn count_blocks(&self) -> u32 {
        self.volume_count * self.region_count * self.radius_blocks * 2
    }

    /// Returns the page ranges that requests use.
    pub(super) fn list_regions(&self) -> Vec<Range<u64>> {
        let radius = u64::from(self.radius_blocks) * BLOCK_PAGES;
        let boundaries =
            (0..u64::from(self.region_count)).map(|index| (2 * index + 1) * STRIPE_PAGES);
        boundaries.map(|boundary| boundary - radius..boundary + radius).collect()
    }
}

impl Driver {
    pub(super) async fn create_volumes(&self) {
        let workload = &self.schedule.workload;
        for index in 0..workload.volume_count {
            let name = format!("volume-{index}");
            self.cluster
                .create_volume(&name, self.draw_bool(0.5))
                .await
                .expect("the cluster is ready");
            if workload.is_prefilled {
                let gateway = self.get_writer(&name);
                let pages = workload.list_regions().into_iter().flatten().step_by(PAGES_PER_BLOCK);
                let writes = pages.map(|page_index| {
                    self.cluster.write(&gateway, &name, page_index..page_index + 1)
                });
                for result in join_all(writes).await {
                    let is_full = |error: &RequestError| {
                        error.get_kind() == Some(ErrorKind::OutOfSpace)
                            && !self.schedule.is_always_available
                    };
                    assert!(
                        result.as_ref().err().is_none_or(is_full),
                        "a write failed without a fault: {result:?}"
                    );
                }
            }
        }
    }

    pub(super) fn get_writer(&self, volume_name: &str) -> String {
        let offset = usize::from(volume_name.bytes().last().unwrap_or(0));
        format!(
            "gateway-{}",
            (self.writer_index.get() + offset) % self.schedule.options.gateway_count
        )
    }

    pub(super) fn change_writer(&self) {
        self.writer_index.update(|index| index + 1);
    }

    pub(super) fn pick_gateway(&self) -> String {
        format!("gateway-{}", self.draw_range(0..self.schedule.options.gateway_count))
    }

    /// Starts a few requests at short intervals, and does not wait for their results.
    pub(super) async fn run_burst(&self) {
        let max_gap_milliseconds = self.pick_item(&[1, 4, 12]);
        for _ in 0..self.draw_range(1..=7) {
            let Some((request, result)) = self.start_request() else { return };
            let checker = self.error_checker.clone();
            self.requests.borrow_mut().spawn_local(
                result.unwrap_or_else(move |error| checker.check_error(&request, &error)),
            );
            sleep(Duration::from_millis(self.draw_range(0..=max_gap_milliseconds))).await;
        }
    }

    /// Runs bursts until the node `name` has moved log entries to its table and slots.
    pub(super) async fn write_until_compaction(&self, name: &str) {
        let count_compactions =
            || self.cluster.get_node(name).map(|node| node.store().get_counters().compaction_count);
        let initial_count = count_compactions();
        for _ in 0..MAX_COMPACTION_BURST_COUNT {
            self.run_burst().await;
            if count_compactions() != initial_count {
                return;
            }
        }
    }

    /// Returns `None` if no volume exists.
    fn start_request(&self) -> Option<(StartedRequest, RequestFuture)> {
        let (cluster, workload) = (&self.cluster, &self.schedule.workload);
        let volume = self.pick_volume()?;
        if self.draw_bool(workload.read_probability) {
            let export = self.pick_export(&volume);
            let (is_block_status, gateway) = (self.draw_bool(0.05), self.pick_gateway());
            let result = if is_block_status {
                let page_index = self.draw_pages(0.5).start;
                cluster.is_hole(&gateway, &export, page_index).map_ok(drop).boxed_local()
            } else {
                cluster.read(&gateway, &export, self.draw_pages(0.6)).map_ok(drop).boxed_local()
            };
            let request = self.error_checker.describe_request(gateway, export, volume, false);
            return Some((request, result));
        }
        if self.draw_bool(workload.handover_probability) {
            if !volume.is_multi_attach || self.draw_bool(0.3) {
                drop(cluster.close_volume(&self.get_writer(&volume.name), &volume.name));
            }
            self.change_writer();
        }
        let gateway =
            if self.draw_bool(0.95) { self.get_writer(&volume.name) } else { self.pick_gateway() };
        let result = match self.draw_bool(workload.discard_probability) {
            true if self.draw_bool(0.05) => {
                cluster.discard(&gateway, &volume.name, 0..LARGE_DISCARD_PAGES).boxed_local()
            }
            true => cluster.discard(&gateway, &volume.name, self.draw_pages(0.7)).boxed_local(),
            false => cluster
                .write(&gateway, &volume.name, self.draw_pages(0.2))
                .map_ok(drop)
                .boxed_local(),
        };
        let export = volume.name.clone();
        Some((self.error_checker.describe_request(gateway, export, volume, true), result))
    }

    pub(super) fn draw_pages(&self, whole_block_probability: f64) -> Range<u64> {
        let region = self.pick_item(&self.schedule.workload.list_regions());
        let block_start = self.draw_range(region.clone()) / BLOCK_PAGES * BLOCK_PAGES;
        let (offset, page_count) = match self.draw_bool(whole_block_probability) {
            true => (0, BLOCK_PAGES * self.pick_item(&[1, 1, 1, 1, 2, 2, 4])),
            false => (
                self.pick_item(&[0, 0, 1, 2, 14, 15, 15]),
                self.pick_item(&[1, 1, 1, 2, 2, 3, 4, 18]),
            ),
        };
        block_start + offset..region.end.min(block_start + offset + page_count)
    }
}
