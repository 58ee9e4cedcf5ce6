//! Each volume's recent growth on this node, by which an operator finds the one that has filled the cluster.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use qblock_protocol::message::inspect::GetVolumeUsage;
use qblock_protocol::message::traffic::{GrowthWindow, MAX_RATE_WINDOW, VolumeCounters};
use qblock_protocol::{BLOCKS_PER_STRIPE, VolumeId};
use qblock_store::SpaceClass;
use tokio::time::{Instant, sleep};

use super::inspect::handle_get_volume_usage;
use crate::replica::Replica;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// A node is full if fewer slots remain for new blocks, as in `qblock status`.
const MIN_FREE_SLOTS: u32 = 2 * BLOCKS_PER_STRIPE as u32;

struct Sample {
    time: Instant,
    is_full: bool,
    /// The node's required slots and accepted writes. While both are equal, so is `volumes`.
    totals: (u32, u64),
    volumes: BTreeMap<VolumeId, VolumeCounters>,
}

#[derive(Default)]
pub(super) struct GrowthHistory {
    latest: RefCell<Option<Sample>>,
    /// The differences between successive samples, oldest first.
    windows: RefCell<VecDeque<GrowthWindow>>,
}

impl GrowthHistory {
    pub async fn run(&self, replica: &Replica) {
        loop {
            self.take_sample(replica).await;
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    pub async fn measure_growth(&self, replica: &Replica) -> GrowthWindow {
        self.take_sample(replica).await;
        let mut sum = GrowthWindow::default();
        for window in self.windows.borrow().iter() {
            sum.duration += window.duration;
            for (&volume_id, growth) in &window.volumes {
                let total = sum.volumes.entry(volume_id).or_default();
                total.growth_bytes += growth.growth_bytes;
                total.accept_count += growth.accept_count;
            }
        }
        sum
    }

    async fn take_sample(&self, replica: &Replica) {
        let usage = replica.store.get_usage();
        let free_slots = replica.store.count_available_slots(SpaceClass::NewBlock);
        let is_full = free_slots + usage.reserved_slots < MIN_FREE_SLOTS;
        let totals = (usage.required_slots, replica.counters.borrow().write_count);
        let unchanged_volumes = (self.latest.borrow().as_ref())
            .and_then(|latest| (latest.totals == totals).then(|| latest.volumes.clone()));
        let volumes = match unchanged_volumes {
            Some(volumes) => volumes,
            None => {
                let usages = handle_get_volume_usage(replica, GetVolumeUsage { volume_id: None });
                VolumeCounters::collect(&usages.await, &replica.activity.list_repaired_bytes())
            }
        };
        self.record_sample(Sample { time: Instant::now(), is_full, totals, volumes });
    }

    /// The time in which the node is full does not count, because no volume can grow then.
    fn record_sample(&self, later: Sample) {
        let earlier = self.latest.take();
        if let Some(earlier) = earlier.filter(|earlier| !(earlier.is_full && later.is_full)) {
            let windows = &mut *self.windows.borrow_mut();
            let duration = later.time - earlier.time;
            windows.push_back(GrowthWindow::compute(duration, &earlier.volumes, &later.volumes));
            while windows.iter().skip(1).map(|it| it.duration).sum::<Duration>() >= MAX_RATE_WINDOW
            {
                windows.pop_front();
            }
        }
        self.latest.replace(Some(later));
    }
}
