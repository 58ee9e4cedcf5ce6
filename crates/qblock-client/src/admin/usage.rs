//! Space and activity of each volume, from the counters of the nodes and gateways.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join3};
use futures::stream::FuturesUnordered;
use qblock_protocol::message::control::{ClientAction, VolumeTraffic};
use qblock_protocol::message::inspect::{GetVolumeUsage, VolumeUsage};
use qblock_protocol::message::traffic::{
    GrowthWindow, ListRepairedBytes, ListRequestRates, MAX_RATE_WINDOW, MeasureGrowth,
    RequestRateList, VolumeCounters, iter_serving_gateway_names,
};
use qblock_protocol::{
    ClusterState, ClusterVersion, LayerId, NodeId, STRIPE_BYTES, VolumeEntry, VolumeId,
    compute_device_bytes,
};
use qblock_quorum::CallError;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use super::coverage::Coverage;
use super::{Admin, AdminError};

/// The latency, and the growth on a node without a history, are measured for this long.
const RECENT_USAGE_INTERVAL: Duration = Duration::from_secs(1);
/// Without a leader, the usage is reported without latencies and request rates.
const TRAFFIC_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize)]
pub struct UsageReport {
    pub volumes: Vec<UsageSummary>,
    /// Sizes and growth are extrapolated from the other nodes.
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
    pub pool: Option<String>,
    /// The gateways that have an attachment of the volume, or an active claim on it.
    pub gateways: Vec<String>,
    pub size_bytes: u64,
    /// The volume's own blocks that its current content uses.
    pub exclusive_bytes: u64,
    /// Blocks that only its snapshots use, and which deleting them all would free.
    pub snapshot_bytes: u64,
    /// Blocks in the layers of other volumes on which this clone is based.
    pub shared_bytes: u64,
    pub growth_bytes_per_second: f64,
    /// Requests that gateways have completed. Unknown without a leader, and while a gateway that has
    /// the volume open does not report.
    pub reads_per_second: Option<f64>,
    /// Includes discards.
    pub writes_per_second: Option<f64>,
    pub read_bytes_per_second: Option<f64>,
    pub written_bytes_per_second: Option<f64>,
    /// Mean over the requests that the gateways have reported meanwhile, if any.
    pub latency_seconds: Option<f64>,
    /// The part of the latency that the requests waited for the volume's limits and share.
    pub queued_seconds: Option<f64>,
}

/// One volume's figures, summed over the nodes.
#[derive(Default)]
struct Totals {
    layer_bytes: BTreeMap<LayerId, u64>,
    growth_bytes_per_second: f64,
    /// The write requests that the nodes have accepted.
    accepts_per_second: f64,
}

/// Keyed by volume and gateway name.
type GatewayTraffic = BTreeMap<(String, String), VolumeTraffic>;

struct NodeSamples {
    growth: GrowthWindow,
    usages: Vec<VolumeUsage>,
}

impl Admin {
    /// Samples every node twice, `interval` apart, for one volume or for all. The request rates cover
    /// the latest `rate_window`.
    pub async fn measure_usage(
        &self,
        volume_name: Option<&str>,
        interval: Duration,
        rate_window: Duration,
    ) -> Result<UsageReport, AdminError> {
        self.collect_usage(volume_name, Some(interval), rate_window).await
    }

    /// Reports the rates of the last minute. For the growth, time in which a node was full does not count.
    pub async fn measure_recent_usage(
        &self,
        volume_name: Option<&str>,
    ) -> Result<UsageReport, AdminError> {
        self.collect_usage(volume_name, None, MAX_RATE_WINDOW).await
    }

    async fn collect_usage(
        &self,
        volume_name: Option<&str>,
        interval: Option<Duration>,
        rate_window: Duration,
    ) -> Result<UsageReport, AdminError> {
        self.check_action(ClientAction::InspectCluster).await?;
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
        let measure_requests = async {
            let traffic = self.measure_traffic(interval.unwrap_or(RECENT_USAGE_INTERVAL)).await;
            let request = ListRequestRates { window: rate_window };
            let rates = timeout(TRAFFIC_TIMEOUT, self.query_leader(&request)).await;
            (traffic, rates.ok().and_then(Result::ok))
        };
        let ((), (traffic, rates), retained_bytes) =
            join3(sample_nodes, measure_requests, self.measure_retained_bytes(volume_id)).await;
        unreachable_nodes.sort();
        let coverage = self.measure_coverage(&answered_ids).await;
        let state = self.cluster.state();
        let volumes = (state.iter_volumes())
            .filter(|volume| volume_id.is_none_or(|volume_id| volume.volume_id == volume_id))
            .map(|volume| {
                let retained_bytes = retained_bytes.get(&volume.volume_id).copied().unwrap_or(0);
                let traffic = traffic.get(&volume.name);
                summarize_usage(
                    &state,
                    volume,
                    &totals,
                    coverage,
                    retained_bytes,
                    traffic,
                    rates.as_ref(),
                )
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
        interval: Option<Duration>,
    ) -> Result<NodeSamples, CallError> {
        let (_, earlier) = self.fetch_node_counters(node_id, request).await?;
        let start_time = Instant::now();
        sleep(interval.unwrap_or(RECENT_USAGE_INTERVAL)).await;
        let (usages, later) = self.fetch_node_counters(node_id, request).await?;
        let mut growth = GrowthWindow::compute(start_time.elapsed(), &earlier, &later);
        if interval.is_none() && self.cluster.state().cluster_version() >= ClusterVersion::V5 {
            let history = self.cluster.call_node(node_id, &MeasureGrowth).await?;
            // A node that has been full since its start has no history.
            if history.duration > growth.duration {
                growth = history;
            }
        }
        Ok(NodeSamples { growth, usages })
    }

    async fn fetch_node_counters(
        &self,
        node_id: NodeId,
        request: &GetVolumeUsage,
    ) -> Result<(Vec<VolumeUsage>, BTreeMap<VolumeId, VolumeCounters>), CallError> {
        let (usages, repaired_bytes) = join(
            self.cluster.call_node(node_id, request),
            self.cluster.call_node(node_id, &ListRepairedBytes),
        )
        .await;
        // A node of an earlier build lacks the second method.
        let (usages, repaired_bytes) = (usages?, repaired_bytes.unwrap_or_default());
        let counters = VolumeCounters::collect(&usages, &repaired_bytes);
        Ok((usages, counters))
    }
}

fn add_samples(totals: &mut BTreeMap<VolumeId, Totals>, samples: &NodeSamples) {
    let seconds = samples.growth.duration.as_secs_f64();
    for (&volume_id, growth) in &samples.growth.volumes {
        let totals = totals.entry(volume_id).or_default();
        totals.growth_bytes_per_second += growth.growth_bytes / seconds;
        totals.accepts_per_second += growth.accept_count as f64 / seconds;
    }
    for usage in &samples.usages {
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
    rate_list: Option<&RequestRateList>,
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
    let Totals { growth_bytes_per_second, accepts_per_second, .. } = *get_totals(volume);
    // A move adds copies before it releases others, but a write adds at most one stripe.
    let growth_bytes = growth_bytes_per_second.min(accepts_per_second * STRIPE_BYTES as f64);
    let rates = rate_list
        .filter(|list| {
            let stopped_names = &state.gateways().value.stopped_names;
            iter_serving_gateway_names(volume)
                .all(|name| list.gateway_names.contains(name) || stopped_names.contains(name))
        })
        .map(|list| list.volumes.get(&volume.name).copied().unwrap_or_default());
    let compute_mean_seconds = |get_microseconds: fn(&VolumeTraffic) -> u64| {
        traffic.map(|sum| get_microseconds(sum) as f64 / 1e6 / sum.request_count as f64)
    };
    // The scan and the counters are from different moments.
    let snapshot_bytes =
        sum_layers(volume, &|layer_id| layer_id < volume.head_layer_id).min(retained_bytes);
    UsageSummary {
        name: volume.name.clone(),
        pool: volume.pool.clone(),
        gateways: Vec::from_iter(BTreeSet::from_iter(iter_serving_gateway_names(volume).cloned())),
        size_bytes: compute_device_bytes(volume.size_bytes),
        exclusive_bytes: sum_layers(volume, &|_| true) - snapshot_bytes,
        snapshot_bytes,
        shared_bytes,
        growth_bytes_per_second: coverage.estimate_rate(growth_bytes),
        reads_per_second: rates.map(|it| it.reads_per_second),
        writes_per_second: rates.map(|it| it.writes_per_second),
        read_bytes_per_second: rates.map(|it| it.read_bytes_per_second),
        written_bytes_per_second: rates.map(|it| it.written_bytes_per_second),
        latency_seconds: compute_mean_seconds(|sum| sum.latency_microseconds),
        queued_seconds: compute_mean_seconds(|sum| {
            sum.queued_microseconds.min(sum.latency_microseconds)
        }),
    }
}
