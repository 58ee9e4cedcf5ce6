//! The space that snapshots retain, from a scan of the nodes' indexes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::message::inspect::{MeasureSnapshots, SnapshotUsage};
use qblock_protocol::{Liveness, NodeId, VolumeEntry, VolumeId};
use tokio::time::Instant;

use super::Admin;

/// Number of volumes that one request names.
const BATCH_SIZE: usize = 64;
/// A scan is reused until this multiple of its median duration on a node has passed, which bounds a
/// monitor's load.
const REUSE_FACTOR: u32 = 100;

#[derive(Default)]
pub(super) struct RetainedBytesCache {
    bytes: BTreeMap<VolumeId, u64>,
    expiry_time: Option<Instant>,
}

impl Admin {
    /// Returns the usage of each of `volumes`, counting each block once; `None` if no node replies.
    /// The groups of the nodes that reply stand for those of the others.
    pub async fn measure_snapshots(
        &self,
        volumes: &[Arc<VolumeEntry>],
    ) -> Option<Vec<SnapshotUsage>> {
        if self.is_operator() {
            return None;
        }
        self.scan_nodes(volumes).await.map(|(usages, _)| usages)
    }

    /// Also returns the median duration of a node's scan, which one stalled node does not change.
    async fn scan_nodes(
        &self,
        volumes: &[Arc<VolumeEntry>],
    ) -> Option<(Vec<SnapshotUsage>, Duration)> {
        let start_time = Instant::now();
        let mut node_ids = self.list_node_ids();
        node_ids.retain(|&node_id| {
            self.cluster.state().get_node(node_id).is_some_and(|node| node.liveness == Liveness::Up)
        });
        let scans = node_ids.into_iter().map(async |node_id| {
            Some((node_id, self.scan_node(node_id, volumes).await?, start_time.elapsed()))
        });
        let (mut totals, mut scanned_ids) =
            (vec![SnapshotUsage::default(); volumes.len()], BTreeSet::new());
        let mut durations = Vec::new();
        for (node_id, usages, duration) in join_all(scans).await.into_iter().flatten() {
            durations.push(duration);
            scanned_ids.insert(node_id);
            totals.iter_mut().zip(usages).for_each(|(total, usage)| add_usage(total, usage));
        }
        let coverage = self.measure_coverage(&scanned_ids).await;
        for total in &mut totals {
            for bytes in total.exclusive_bytes.values_mut().chain([&mut total.retained_bytes]) {
                *bytes = coverage.estimate_bytes(*bytes)?;
            }
        }
        durations.sort_unstable();
        Some((totals, *durations.get(durations.len().saturating_sub(1) / 2)?))
    }

    /// Returns `SnapshotUsage::retained_bytes` of the selected volumes that have snapshots.
    pub(super) async fn measure_retained_bytes(
        &self,
        volume_id: Option<VolumeId>,
    ) -> BTreeMap<VolumeId, u64> {
        let start_time = Instant::now();
        let volumes: Vec<_> = (self.cluster.state().iter_volumes())
            .filter(|volume| {
                !volume.snapshots.is_empty() && volume_id.is_none_or(|id| id == volume.volume_id)
            })
            .cloned()
            .collect();
        let volume_ids = volumes.iter().map(|volume| volume.volume_id);
        let is_expired =
            self.retained_bytes.borrow().expiry_time.is_none_or(|time| time <= start_time);
        if volume_id.is_some() || is_expired {
            let (usages, duration) = self.scan_nodes(&volumes).await.unwrap_or_default();
            let cache = &mut *self.retained_bytes.borrow_mut();
            cache.bytes =
                volume_ids.clone().zip(usages.iter().map(|usage| usage.retained_bytes)).collect();
            cache.expiry_time = volume_id.is_none().then(|| start_time + duration * REUSE_FACTOR);
        }
        let cache = self.retained_bytes.borrow();
        volume_ids
            .filter_map(|volume_id| Some((volume_id, *cache.bytes.get(&volume_id)?)))
            .collect()
    }

    async fn scan_node(
        &self,
        node_id: NodeId,
        volumes: &[Arc<VolumeEntry>],
    ) -> Option<Vec<SnapshotUsage>> {
        let mut totals = vec![SnapshotUsage::default(); volumes.len()];
        let (mut index, mut after) = (0, None);
        while index < volumes.len() {
            let volumes = volumes[index..].iter().take(BATCH_SIZE).cloned().collect();
            let page =
                self.cluster.call_node(node_id, &MeasureSnapshots { volumes, after }).await.ok()?;
            let finished_count =
                page.usages.len().checked_sub(1)? + usize::from(page.next.is_none());
            totals[index..]
                .iter_mut()
                .zip(page.usages)
                .for_each(|(total, usage)| add_usage(total, usage));
            (index, after) = (index + finished_count, page.next);
        }
        Some(totals)
    }
}

fn add_usage(total: &mut SnapshotUsage, usage: SnapshotUsage) {
    total.retained_bytes += usage.retained_bytes;
    for (layer_id, bytes) in usage.exclusive_bytes {
        *total.exclusive_bytes.entry(layer_id).or_default() += bytes;
    }
}
