//! Drops surplus and cached copies, oldest first, from high water down to low water.

use std::rc::Rc;

use qblock_protocol::Settings;
use qblock_store::{CopyClass, DropEvidence, SpaceUsage};

use super::{BatchPacer, DROP_BATCH_SIZE};
use crate::entries::count_excess_copies;
use crate::replica::Replica;

/// Starts above high water and continues until low water, or until nothing can be dropped.
#[derive(Default)]
struct Demotion {
    is_running: bool,
}

impl Demotion {
    /// Returns the number of copies to drop next.
    fn plan_batch(&mut self, usage: &SpaceUsage, settings: &Settings) -> usize {
        let water_mark = if self.is_running { settings.low_water } else { settings.high_water };
        self.is_running = count_excess_copies(usage, water_mark) > 0;
        let excess_count = count_excess_copies(usage, settings.low_water);
        if self.is_running { excess_count.min(DROP_BATCH_SIZE) } else { 0 }
    }

    fn handle_batch_end(&mut self, dropped_count: usize) {
        self.is_running &= dropped_count > 0;
    }
}

pub(crate) async fn run_demotion(replica: Rc<Replica>) {
    let Replica { store, cluster, log, scheduler, events, config, .. } = &*replica;
    let (mut demotion, mut pacer) = (Demotion::default(), BatchPacer::default());
    loop {
        log.wait_for_space(DROP_BATCH_SIZE, 0).await;
        let batch_size = demotion.plan_batch(&store.get_usage(), cluster.state().settings());
        let dropped = store.select_oldest_copies(batch_size).into_iter().filter(|&candidate| {
            assert_ne!(candidate.class, CopyClass::Required, "candidate={candidate:?}");
            store.drop_copy(candidate, DropEvidence::Demotion).is_ok()
        });
        demotion.handle_batch_end(dropped.count());
        if demotion.is_running {
            pacer.pause().await;
        } else {
            // No event reports that another program has filled the filesystem.
            scheduler.wait_for_event(&events.demotion_needed, config.maintenance_interval).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{DROP_BATCH_SIZE, Demotion, Settings, SpaceUsage};

    fn plan_batch(demotion: &mut Demotion, cached_slots: u32) -> usize {
        let usage = SpaceUsage {
            capacity_slots: 1000,
            max_row_count: 1000,
            cached_slots,
            ..Default::default()
        };
        demotion.plan_batch(
            &usage,
            &Settings { low_water: 0.5, high_water: 0.75, ..Default::default() },
        )
    }

    #[test]
    fn drops_from_above_high_water_down_to_low_water() {
        let mut demotion = Demotion::default();

        let batch_sizes = [750, 751, 503, 500, 600].map(|count| plan_batch(&mut demotion, count));

        assert_eq!(batch_sizes, [0, DROP_BATCH_SIZE, 3, 0, 0]);
    }

    #[test]
    fn waits_for_high_water_again_after_batch_without_drop() {
        let mut demotion = Demotion::default();
        plan_batch(&mut demotion, 800);

        demotion.handle_batch_end(0);

        assert_eq!(plan_batch(&mut demotion, 700), 0);
    }
}
