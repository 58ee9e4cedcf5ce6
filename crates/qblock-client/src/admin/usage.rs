//! Space and activity of each volume, summed from the nodes' counters.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join3};
use futures::stream::FuturesUnordered;
use qblock_protocol::message::control::VolumeTraffic;
use qblock_protocol::message::inspect::{GetVolumeUsage, VolumeActivity, VolumeUsage};
use qblock_protocol::{
    ClusterState, LayerId, NodeId, STRIPE_BYTES, VolumeEntry, VolumeId, compute_device_bytes,
};
use qblock_quorum::CallError;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use super::coverage::Coverage;
use super::{Admin, AdminError};

const COUNTER_COUNT: usize = 5;
/// Without a leader, the usage is reported without latencies.
const TRAFFIC_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize)]
pub struct UsageReport {
    pub volumes: Vec<UsageSummary>,
    /// Sizes and writes are extrapolated from the other nodes. The reads of these are omitted.
    pub unreachable_nodes: Vec<String>,
    /// Groups of which no member has answered. A volume's figures can then be far too low.
    pub unmeasured_group_count: u32,
    /// False if no member of any group has answered. Only the volumes' names and sizes are known then.
    pub is_measured: bool,
}

/// Sizes count each block once; the cluster stores three times as much.
#[derive(Clone, Debug, Serialize)]
pub struct UsageSummary {
    pub name: String,
    pub size_bytes: u64,
    /// The volume's own blocks that its current content uses.
    pub exclusive_bytes: u64,
    /// Blocks that only its snapshots use, and which deleting them all would free.
    pub snapshot_bytes: u64,
    /// Blocks in the layers of other volumes on which this clone is based.
    pub shared_bytes: u64,
    pub growth_bytes_per_second: f64,
    /// Requests that reach the nodes. Reads from a gateway's memory are not included.
    pub reads_per_second: f64,
    pub writes_per_second: f64,
    pub read_bytes_per_second: f64,
    pub written_bytes_per_second: f64,
    /// Mean over the requests that the gateways have reported meanwhile, if any.
    pub latency_seconds: Option<f64>,
    /// The part of the latency that the requests waited for the volume's limits and share.
    pub queued_seconds: Option<f64>,
}

/// One volume's figures, summed over the nodes.
#[derive(Default)]
struct Totals {
    layer_bytes: BTreeMap<LayerId, u64>,
    rates: [f64; COUNTER_COUNT],
}

/// Keyed by volume and gateway name.
type GatewayTraffic = BTreeMap<(String, String), VolumeTraffic>;

struct NodeSamples {
    earlier: Vec<(VolumeId, [u64; COUNTER_COUNT])>,
    later: Vec<VolumeUsage>,
    interval: Duration,
}

impl Admin {
    /// Samples every node twice, `interval` apart, for one volume or for all.
    pub async fn measure_usage(
        &self,
        volume_name: Option<&str>,
        interval: Duration,
    ) -> Result<UsageReport, AdminError> {
        let selected_volume = match volume_name {
            Some(name) => Some(self.fetch_volume(name).await?),
            None => self.fetch_state().await.map(|_| None)?,
        };
        let volume_id = selected_volume.as_ref().map(|volume| volume.volume_id);
        // A clone's shared bytes come from the counters of its ancestors.
        let is_clone = selected_volume.is_some_and(|volume| volume.parent.is_some());
        let request = GetVolumeUsage { volume_id: volume_id.filter(|_| !is_clone) };
        let node_ids = self.list_node_ids();
        let request = &request;
        let mut samplers: FuturesUnordered<_> = (node_ids.into_iter())
            .map(async |node_id| (node_id, self.sample_node(node_id, request, interval).await))
            .collect();
        let (mut totals, mut unreachable_nodes) = (BTreeMap::new(), Vec::new());
        let mut answered_ids = BTreeSet::new();
        let sample_nodes = async {
            while let Some((node_id, samples)) = samplers.next().await {
                match samples {
                    Ok(samples) => {
                        answered_ids.insert(node_id);
                        add_samples(&mut totals, &samples);
                    }
                    Err(_) => unreachable_nodes.push(self.get_node_name(node_id)),
                }
            }
        };
        let ((), traffic, retained_bytes) = join3(
            sample_nodes,
            self.measure_traffic(interval),
            self.measure_retained_bytes(volume_id),
        )
        .await;
        unreachable_nodes.sort();
        let state = self.cluster.state();
        let coverage = Coverage::compute(&state, &answered_ids);
        let volumes = (state.iter_volumes())
            .filter(|volume| volume_id.is_none_or(|volume_id| volume.volume_id == volume_id))
            .map(|volume| {
                let retained_bytes = retained_bytes.get(&volume.volume_id).copied().unwrap_or(0);
                let traffic = traffic.get(&volume.name);
                summarize_usage(&state, volume, &totals, coverage, retained_bytes, traffic)
            });
        let unmeasured_group_count = coverage.unmeasured_group_count;
        let is_measured = unmeasured_group_count < state.group_count();
        Ok(UsageReport {
            volumes: volumes.collect(),
            unreachable_nodes,
            unmeasured_group_count,
            is_measured,
        })
    }

    /// Returns the request count and the time sums that the gateways report within `interval`.
    async fn measure_traffic(&self, interval: Duration) -> BTreeMap<String, VolumeTraffic> {
        let mut sums = BTreeMap::<_, VolumeTraffic>::new();
        let (Some(earlier), ()) = join(self.fetch_traffic(), sleep(interval)).await else {
            return sums;
        };
        for (key, later) in self.fetch_traffic().await.unwrap_or_default() {
            // The totals restart when a gateway reopens the volume.
            let earlier =
                earlier.get(&key).filter(|earlier| earlier.request_count <= later.request_count);
            let earlier = earlier.copied().unwrap_or_default();
            let sum = sums.entry(key.0).or_default();
            sum.request_count += later.request_count - earlier.request_count;
            sum.latency_microseconds +=
                later.latency_microseconds.saturating_sub(earlier.latency_microseconds);
            sum.queued_microseconds +=
                later.queued_microseconds.saturating_sub(earlier.queued_microseconds);
        }
        sums.retain(|_, sum| sum.request_count > 0);
        sums
    }

    async fn fetch_traffic(&self) -> Option<GatewayTraffic> {
        let mut traffic = GatewayTraffic::new();
        for process in timeout(TRAFFIC_TIMEOUT, self.fetch_processes()).await.ok()?.ok()? {
            let volumes = process.report.gateway.into_iter().flat_map(|report| report.volumes);
            traffic.extend(volumes.map(|(name, totals)| ((name, process.name.clone()), totals)));
        }
        Some(traffic)
    }

    async fn sample_node(
        &self,
        node_id: NodeId,
        request: &GetVolumeUsage,
        interval: Duration,
    ) -> Result<NodeSamples, CallError> {
        let earlier =
            self.cluster.call_node(node_id, request).await?.iter().map(extract_counters).collect();
        let start_time = Instant::now();
        sleep(interval).await;
        let later = self.cluster.call_node(node_id, request).await?;
        Ok(NodeSamples { earlier, later, interval: start_time.elapsed() })
    }
}

fn extract_counters(usage: &VolumeUsage) -> (VolumeId, [u64; COUNTER_COUNT]) {
    let VolumeActivity { read_count, read_bytes, write_count, written_bytes } = usage.activity;
    let required_bytes = usage.layers.iter().map(|layer| layer.required_bytes).sum();
    (usage.volume_id, [required_bytes, read_count, read_bytes, write_count, written_bytes])
}

fn add_samples(totals: &mut BTreeMap<VolumeId, Totals>, samples: &NodeSamples) {
    let mut differences = BTreeMap::<_, [i128; COUNTER_COUNT]>::new();
    let earlier = samples.earlier.iter().map(|&counters| (counters, -1));
    let later = samples.later.iter().map(|usage| (extract_counters(usage), 1));
    for ((volume_id, values), sign) in earlier.chain(later) {
        for (sum, value) in differences.entry(volume_id).or_default().iter_mut().zip(values) {
            *sum += sign * i128::from(value);
        }
    }
    for (volume_id, differences) in differences {
        let rates = &mut totals.entry(volume_id).or_default().rates;
        for (index, difference) in differences.into_iter().enumerate() {
            // A node's request counters return to zero when it restarts.
            let difference = if index == 0 { difference } else { difference.max(0) };
            rates[index] += difference as f64 / samples.interval.as_secs_f64();
        }
    }
    for usage in &samples.later {
        let layer_bytes = &mut totals.entry(usage.volume_id).or_default().layer_bytes;
        for layer in &usage.layers {
            *layer_bytes.entry(layer.layer_id).or_default() += layer.required_bytes;
        }
    }
}

fn summarize_usage(
    state: &ClusterState,
    volume: &VolumeEntry,
    totals: &BTreeMap<VolumeId, Totals>,
    coverage: Coverage,
    retained_bytes: u64,
    traffic: Option<&VolumeTraffic>,
) -> UsageSummary {
    let no_totals = Totals::default();
    let get_totals = |volume: &VolumeEntry| totals.get(&volume.volume_id).unwrap_or(&no_totals);
    let sum_layers = |volume: &VolumeEntry, is_selected: &dyn Fn(LayerId) -> bool| {
        let layers = get_totals(volume).layer_bytes.iter();
        let sizes = layers.filter_map(|(&layer_id, bytes)| is_selected(layer_id).then_some(bytes));
        coverage.estimate_bytes(sizes.sum()).unwrap_or(0)
    };
    let (mut shared_bytes, mut next_parent) = (0, volume.parent);
    while let Some(parent) = next_parent
        && let Some(source) = state.get_volume(parent.volume_id)
    {
        shared_bytes +=
            sum_layers(source, &|layer_id| source.is_in_chain(layer_id, parent.layer_id));
        next_parent = source.parent;
    }
    let [growth_bytes, reads, read_bytes, writes, written_bytes] = get_totals(volume).rates;
    // Repair and moves also add copies, but a write adds at most one stripe.
    let growth_bytes = growth_bytes.min(writes * STRIPE_BYTES as f64);
    let compute_mean_seconds = |get_microseconds: fn(&VolumeTraffic) -> u64| {
        traffic.map(|sum| get_microseconds(sum) as f64 / 1e6 / sum.request_count as f64)
    };
    // The scan and the counters are from different moments.
    let snapshot_bytes =
        sum_layers(volume, &|layer_id| layer_id < volume.head_layer_id).min(retained_bytes);
    UsageSummary {
        name: volume.name.clone(),
        size_bytes: compute_device_bytes(volume.size_bytes),
        exclusive_bytes: sum_layers(volume, &|_| true) - snapshot_bytes,
        snapshot_bytes,
        shared_bytes,
        growth_bytes_per_second: coverage.estimate_rate(growth_bytes),
        reads_per_second: reads,
        writes_per_second: coverage.estimate_rate(writes),
        read_bytes_per_second: read_bytes,
        written_bytes_per_second: coverage.estimate_rate(written_bytes),
        latency_seconds: compute_mean_seconds(|sum| sum.latency_microseconds),
        queued_seconds: compute_mean_seconds(|sum| {
            sum.queued_microseconds.min(sum.latency_microseconds)
        }),
    }
}
