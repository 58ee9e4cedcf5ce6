//! Refusal of new blocks in a pool that has reached its quota.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use qblock_protocol::message::block::BlockQuery;
use qblock_protocol::message::inspect::{GetPoolUsage, PoolUsage};
use qblock_protocol::message::session::FetchState;
use qblock_protocol::{NodeId, NodeMode, PageMask, Pool};
use qblock_quorum::{Cluster, ReadTarget};
use tokio::time::{Instant, sleep, timeout};

use super::exclusive_blocks::list_payload_keys;
use super::plan::StripeWrite;
use crate::VolumeError;
use crate::session::Session;
use crate::volume_state::VolumeState;

const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);
const NODES_PER_INTERVAL: usize = 32;
const USAGE_REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// Time within which a new leader publishes the pools that are full.
const LEADER_MEASUREMENT_DELAY: Duration = Duration::from_secs(3);

impl VolumeState {
    /// Fails if the pool is full and a block of `stripes` would add to its usage, as zeros in a part
    /// of a shared block do. This sends no message unless the pool is full.
    pub(super) async fn check_pool_quota(
        &self,
        stripes: &[StripeWrite],
    ) -> Result<(), VolumeError> {
        let Err(error) = self.check_pool_space() else { return Ok(()) };
        let create_query =
            |block_index| BlockQuery { block_index, pages: PageMask::EMPTY, cached_version: None };
        let queries: Vec<_> = (stripes.iter().flat_map(|blocks| blocks.iter()))
            .filter(|block| block.adds_payload())
            .map(|block| create_query(block.proposal.key.block_index))
            .collect();
        let reads = queries
            .chunk_by(|left, right| {
                left.block_index.to_stripe_index() == right.block_index.to_stripe_index()
            })
            .map(async |queries| {
                let cluster = &self.context.cluster;
                let stripe = cluster.read_blocks(self.volume_id, ReadTarget::Head, queries).await?;
                self.list_exclusive_keys(list_payload_keys(&stripe.blocks)).await
            });
        let exclusive_keys = Box::pin(try_join_all(reads)).await?;
        let is_overwrite = exclusive_keys.iter().flatten().count() == queries.len();
        if is_overwrite { Ok(()) } else { Err(error) }
    }

    /// Fails if the volume's pool is full according to the latest measurement, or else the cached state.
    pub fn check_pool_space(&self) -> Result<(), VolumeError> {
        let Some((pool_name, pool)) = self.find_limited_pool() else { return Ok(()) };
        let measured_bytes = self.measured_pool_bytes.get();
        let exceeded_bytes =
            measured_bytes.map_or(pool.exceeded_bytes, |bytes| pool.compute_exceeded_bytes(bytes));
        match (pool.quota_bytes, exceeded_bytes) {
            (Some(quota_bytes), Some(used_bytes)) => {
                Err(VolumeError::PoolFull { pool_name, used_bytes, quota_bytes })
            }
            _ => Ok(()),
        }
    }

    /// The result has only the fields of the quota.
    fn find_limited_pool(&self) -> Option<(String, Pool)> {
        let state = self.context.cluster.state();
        let name = state.get_volume(self.volume_id)?.pool.as_ref()?;
        let pool = state.pools().get(name).filter(|pool| pool.quota_bytes.is_some())?;
        let Pool { quota_bytes, exceeded_bytes, .. } = *pool;
        Some((name.clone(), Pool { quota_bytes, exceeded_bytes, ..Pool::default() }))
    }
}

impl Session {
    /// Measures the pools of the attached volumes while no leader does.
    pub async fn run_pool_measurements(&self) -> Infallible {
        loop {
            self.wait_until_leader_silent().await;
            let mut silent_time = Instant::now();
            while silent_time.elapsed() < LEADER_MEASUREMENT_DELAY {
                self.measure_pools().await;
                sleep(MEASUREMENT_INTERVAL).await;
                if self.is_leader_silent() {
                    silent_time = Instant::now();
                }
            }
            self.volumes.borrow().values().for_each(|volume| volume.measured_pool_bytes.set(None));
        }
    }

    async fn measure_pools(&self) {
        let volumes: Vec<_> = (self.volumes.borrow().values())
            .filter(|volume| volume.get_held_epoch().is_some())
            .filter_map(|volume| Some((Rc::downgrade(volume), volume.find_limited_pool()?.0)))
            .collect();
        if volumes.is_empty() {
            return;
        }
        let reports = fetch_pool_usages(&self.context.cluster).await;
        let pool_bytes = PoolUsage::estimate_pool_bytes(&reports, &self.context.cluster.state());
        for (volume, name) in volumes {
            if let Some(volume) = volume.upgrade()
                && let Some(&bytes) = pool_bytes.get(&name)
            {
                volume.measured_pool_bytes.set(Some(bytes));
            }
        }
    }
}

/// Also merges the state of one node.
async fn fetch_pool_usages(cluster: &Rc<Cluster>) -> BTreeMap<NodeId, PoolUsage> {
    let node_ids: Vec<_> = (cluster.state().iter_nodes())
        .filter(|node| node.mode != NodeMode::Removed)
        .map(|node| node.node_id)
        .collect();
    let mut reports = BTreeMap::new();
    for (index, node_ids) in node_ids.chunks(NODES_PER_INTERVAL).enumerate() {
        if index > 0 {
            sleep(MEASUREMENT_INTERVAL).await;
        }
        let calls = node_ids.iter().map(|&node_id| {
            timeout(USAGE_REPLY_TIMEOUT, cluster.call_node(node_id, &GetPoolUsage))
        });
        for (&node_id, reply) in node_ids.iter().zip(join_all(calls).await) {
            if let Ok(Ok(report)) = reply {
                reports.insert(node_id, report);
            }
        }
    }
    // A leader that only this client cannot reach may have changed a quota or a volume's pool.
    if let Some(index) = (cluster.generate_random() as usize).checked_rem(reports.len())
        && let Some(&node_id) = reports.keys().nth(index)
    {
        let request = FetchState { known_revision: cluster.state().revision() };
        if let Ok(update) = cluster.call_node(node_id, &request).await {
            cluster.merge_signed_state(update);
        }
    }
    reports
}
