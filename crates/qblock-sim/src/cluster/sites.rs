//! Several clusters on one virtual clock, as the sites of a mirror.

use std::array;
use std::rc::Rc;

use futures::future::join_all;
use tokio::time::Instant;

use super::{Cluster, ClusterOptions, Report, StopOnDrop};
use crate::Failure;
use crate::logging::initialize_logging;
use crate::runtime::run_on_virtual_clock;

impl Cluster {
    /// Like [`Self::try_run`], with `N` clusters. Each has its own network, and the seed of `options` plus its index.
    pub fn try_run_sites<const N: usize>(
        options: ClusterOptions,
        scenario: impl AsyncFnOnce([Rc<Self>; N]),
    ) -> Result<[Report; N], Failure> {
        initialize_logging();
        run_on_virtual_clock(async {
            let start_time = Instant::now();
            let sites: [_; N] = array::from_fn(|index| {
                let seed = options.seed.wrapping_add(index as u64);
                StopOnDrop(Self::new(ClusterOptions { seed, ..options.clone() }))
            });
            let clusters = sites.each_ref().map(|site| site.0.clone());
            for cluster in &clusters {
                cluster.start_processes().await;
            }
            tokio::select! {
                biased;
                _ = join_all(clusters.iter().map(|it| it.check_periodically())) => {
                    unreachable!("the periodic check never ends")
                }
                () = Box::pin(scenario(clusters.clone())) => {}
            }
            clusters.map(|cluster| cluster.finish_run(start_time))
        })
    }
}
