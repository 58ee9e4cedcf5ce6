//! The data that the dashboard's script draws.

use qblock_client::admin::UsageSummary;
use serde_json::json;

use super::{Observation, Samples};

const LISTED_VOLUME_COUNT: usize = 10;

pub(super) fn render_dashboard_data(samples: &Samples) -> String {
    let Observation { status, settings, .. } = match &samples.latest {
        Ok(observation) => observation,
        Err(error) => return json!({ "error": error }).to_string(),
    };
    let mut status = status.clone();
    status.nodes.iter_mut().for_each(|node| node.counters.clear());
    let mut volumes: Vec<_> = samples.volumes.iter().collect();
    let sum_requests = |volume: &UsageSummary| volume.reads_per_second + volume.writes_per_second;
    volumes.sort_by(|first, second| {
        (second.growth_bytes_per_second.total_cmp(&first.growth_bytes_per_second))
            .then(sum_requests(second).total_cmp(&sum_requests(first)))
            .then(second.exclusive_bytes.cmp(&first.exclusive_bytes))
    });
    volumes.truncate(LISTED_VOLUME_COUNT);
    json!({ "status": status, "settings": settings, "history": samples.history, "volumes": volumes })
        .to_string()
}
