//! The data that the dashboard's script draws.

use qblock_client::admin::UsageSummary;
use serde_json::json;
use tokio::time::Instant;

use super::{Observation, Samples};
use crate::output::format_timestamp;

const LISTED_VOLUME_COUNT: usize = 10;

pub(super) fn render_dashboard_data(samples: &Samples) -> String {
    let Observation { time, status, settings, pool_names, .. } = match &samples.latest {
        Ok(observation) => observation,
        Err(error) => {
            return json!({ "error": error, "is_starting": !samples.has_observed }).to_string();
        }
    };
    let mut status = status.clone();
    status.nodes.iter_mut().for_each(|node| node.counters.clear());
    let usage = samples.usage.as_ref().filter(|_| Instant::now() < samples.usage_expiry_time);
    let mut volumes: Vec<_> = samples.iter_volumes().filter(|_| usage.is_some()).collect();
    let sum_requests = |volume: &UsageSummary| {
        volume.reads_per_second.unwrap_or(0.0) + volume.writes_per_second.unwrap_or(0.0)
    };
    let sum_bytes = |volume: &UsageSummary| volume.exclusive_bytes + volume.snapshot_bytes;
    volumes.sort_by(|first, second| {
        (second.growth_bytes_per_second.total_cmp(&first.growth_bytes_per_second))
            .then(sum_requests(second).total_cmp(&sum_requests(first)))
            .then(sum_bytes(second).cmp(&sum_bytes(first)))
    });
    volumes.truncate(LISTED_VOLUME_COUNT);
    let data = json!({
        "age_seconds": time.elapsed().as_secs_f32(),
        "status": status,
        "holds": Vec::from_iter(status.holds.iter().map(|hold| {
            let time = format_timestamp(hold.expires_unix_seconds);
            format!("maintenance hold on {} until {time}", hold.scope)
        })),
        "settings": settings,
        "history": samples.history,
        "volumes": volumes,
        "unreachable_node_count": usage.map(|usage| usage.unreachable_nodes.len()),
        "unmeasured_group_count": usage.map(|usage| usage.unmeasured_group_count),
        "is_usage_measured": usage.map(|usage| usage.is_measured),
        "pool_names": pool_names,
    });
    data.to_string()
}
