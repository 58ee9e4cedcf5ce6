//! Messages that measure each volume's requests and growth.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::control::ControlReply;
use super::inspect::VolumeActivity;
use crate::{VolumeEntry, VolumeId, define_methods};

define_methods! {
    295: ReportCompletedRequests => ControlReply<()>, [Admin, Gateway];
    296: ListRequestRates => ControlReply<RequestRateList>, [Admin, Monitor];
    297: ListRepairedBytes => BTreeMap<VolumeId, u64>, [Admin, Monitor];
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

/// Iterates over the gateways that have an attachment of `volume`, or an active claim on it.
pub fn iter_serving_gateway_names(volume: &VolumeEntry) -> impl Iterator<Item = &String> {
    let claims = volume.claims.iter().filter(|it| it.is_gateway && it.state.is_active());
    (volume.attachments.iter().flat_map(|it| volume.iter_gateway_names(it)))
        .chain(claims.map(|claim| &claim.owner.name))
}
