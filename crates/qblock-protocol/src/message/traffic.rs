//! Messages that measure each volume's requests and growth.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::control::ControlReply;
use super::inspect::{VolumeActivity, VolumeUsage};
use crate::{VolumeEntry, VolumeId, define_methods};

define_methods! {
    295: ReportCompletedRequests => ControlReply<()>, [Admin, Gateway];
    296: ListRequestRates => ControlReply<RequestRateList>, [Admin, Monitor];
    297: ListRepairedBytes => BTreeMap<VolumeId, u64>, [Admin, Monitor];
    298: MeasureGrowth => GrowthWindow, [Admin, Monitor];
}

/// Time for which the leader keeps the reported requests.
pub const MAX_RATE_WINDOW: Duration = Duration::from_mins(1);

/// A gateway's totals of successful requests, by volume name. They restart when it reopens a volume.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportCompletedRequests {
    pub host: String,
    pub totals: BTreeMap<String, VolumeActivity>,
}

/// Asks for the means over the latest `window`, or over as much of it as this leader has observed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRequestRates {
    pub window: Duration,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RequestRateList {
    /// By volume name. It omits the volumes without requests.
    pub volumes: BTreeMap<String, RequestRates>,
    /// The gateways that `volumes` covers.
    pub gateway_names: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestRates {
    pub reads_per_second: f64,
    pub read_bytes_per_second: f64,
    pub writes_per_second: f64,
    pub written_bytes_per_second: f64,
}

/// Asks a node for the size of the copies that repairs and replacements have added since its start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRepairedBytes;

/// Asks a node for the growth in about the latest [`MAX_RATE_WINDOW`] in which it was not full. Needs
/// cluster version 5.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MeasureGrowth;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GrowthWindow {
    pub duration: Duration,
    /// It may omit the volumes without a change.
    pub volumes: BTreeMap<VolumeId, VolumeGrowth>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct VolumeGrowth {
    /// Of the required copies, without repair.
    pub growth_bytes: f64,
    /// The write requests that the node has accepted.
    pub accept_count: u64,
}

/// One volume's counters on one node.
#[derive(Clone, Copy, Default)]
pub struct VolumeCounters {
    required_bytes: u64,
    repaired_bytes: u64,
    accept_count: u64,
}

impl VolumeCounters {
    pub fn collect(
        usages: &[VolumeUsage],
        repaired_bytes: &BTreeMap<VolumeId, u64>,
    ) -> BTreeMap<VolumeId, Self> {
        let counters = usages.iter().map(|usage| {
            let counters = Self {
                required_bytes: usage.layers.iter().map(|layer| layer.required_bytes).sum(),
                repaired_bytes: repaired_bytes.get(&usage.volume_id).copied().unwrap_or(0),
                accept_count: usage.activity.write_count,
            };
            (usage.volume_id, counters)
        });
        counters.collect()
    }
}

impl GrowthWindow {
    /// Returns the difference between one node's counters, which were taken `duration` apart.
    pub fn compute(
        duration: Duration,
        earlier: &BTreeMap<VolumeId, VolumeCounters>,
        later: &BTreeMap<VolumeId, VolumeCounters>,
    ) -> Self {
        let volumes = earlier.keys().chain(later.keys()).filter_map(|&volume_id| {
            let [earlier, later] = [earlier, later]
                .map(|counters| counters.get(&volume_id).copied().unwrap_or_default());
            let change_bytes = later.required_bytes as f64 - earlier.required_bytes as f64;
            // The other counters return to zero when the node restarts.
            let repaired_bytes = later.repaired_bytes.saturating_sub(earlier.repaired_bytes) as f64;
            let growth = VolumeGrowth {
                // The repair of an overwritten block takes no additional space.
                growth_bytes: change_bytes - change_bytes.clamp(0.0, repaired_bytes),
                accept_count: later.accept_count.saturating_sub(earlier.accept_count),
            };
            (growth != VolumeGrowth::default()).then_some((volume_id, growth))
        });
        Self { duration, volumes: volumes.collect() }
    }
}

/// Iterates over the gateways that have an attachment of `volume`, or an active claim on it.
pub fn iter_serving_gateway_names(volume: &VolumeEntry) -> impl Iterator<Item = &String> {
    let claims = volume.claims.iter().filter(|it| it.is_gateway && it.state.is_active());
    (volume.attachments.iter().flat_map(|it| volume.iter_gateway_names(it)))
        .chain(claims.map(|claim| &claim.owner.name))
}
