//! `qblock status`.

use anyhow::Result;
use qblock_client::admin::{Capacity, NodeSummary, ProtectionStatus, ScheduleStatus, Status};
use qblock_protocol::REPLICA_COUNT;
use qblock_rpc::list_failed_lookups;

use super::GlobalOptions;
use crate::output::{format_fields, format_table, format_timestamp};
use crate::units::{format_estimate, format_size};

/// `status` shows this many nodes of a larger cluster: those that are not up, then the fullest.
const MAX_LISTED_NODES: usize = 40;

pub(super) async fn print_status(options: &GlobalOptions) -> Result<()> {
    let admin = options.connect_admin()?;
    let mut status = admin.fetch_status().await?;
    status.activities.extend(list_failed_lookups().into_iter().map(|host| {
        format!("the lookup of host {host:?} fails on this machine, so its last address is used")
    }));
    if !status.controllers.is_empty() {
        options.open_directory()?.update_controllers(admin.cluster(), &status.controllers).await;
    }
    options.output.print_report(&status, |status| {
        format!("{}\n\n{}", format_summary(status), format_notable_nodes(&status.nodes))
    })
}

fn format_summary(status: &Status) -> String {
    let running_nodes = || status.nodes.iter().filter(|node| node.state.is_running());
    let has_leader = status.controller_error.is_none();
    let mut fields = vec![("Health", status.health.to_string())];
    fields.extend(status.reasons.iter().map(|reason| ("Reason", reason.clone())));
    fields.extend(status.controller_error.clone().map(|error| ("Detail", error)));
    fields.extend(status.activities.iter().map(|activity| ("Activity", activity.clone())));
    fields.extend(format_repair(status).map(|repair| ("Repair", repair)));
    fields.extend(status.holds.iter().map(|hold| {
        ("Hold", format!("{} until {}", hold.scope, format_timestamp(hold.expires_unix_seconds)))
    }));
    fields.extend((!has_leader).then(|| ("Holds, pools", "unknown".into())));
    let controllers = match status.controllers.iter().find(|controller| controller.is_leader) {
        Some(leader) => format!("{}, led by {}", status.controllers.len(), leader.name),
        None if status.is_leader_refusing => "the leader is not ready".into(),
        None => "no leader".into(),
    };
    let Capacity { stored_bytes, free_bytes, usable_bytes } = status.capacity;
    let [stored, free, usable] = [stored_bytes, free_bytes, usable_bytes]
        .map(|size_bytes| size_bytes.map_or("unknown".into(), format_size));
    let space = format!("{free} free, {stored} stored, {usable} usable, each with three copies");
    let [catalog, catalog_limit] =
        [status.catalog.catalog_bytes, status.catalog.catalog_limit_bytes].map(format_size);
    let gateways = match (status.gateways.len(), status.unreported_gateways.len()) {
        _ if !has_leader => "unknown".into(),
        (running_count, 0) => running_count.to_string(),
        (running_count, unknown_count) => format!("{running_count}, and {unknown_count} unknown"),
    };
    let placement = format!(
        "{} groups in {} replica set(s), at most {} partners per node",
        status.group_count, status.replica_set_count, status.max_partner_count
    );
    let headroom = match (status.can_absorb_host_loss, status.can_absorb_rack_loss) {
        _ if status.availability.missing_member_count > 0 => {
            "none until every group has three members"
        }
        (_, true) => "three copies can be restored after the loss of any one rack",
        (true, false) => "three copies can be restored after the loss of a host, but not of a rack",
        (false, false) => "too few hosts or too little space to absorb the loss of a host",
    };
    fields.extend([
        ("Controllers", controllers),
        ("Nodes", format!("{} of {} running", running_nodes().count(), status.nodes.len())),
        ("Gateways", gateways),
        ("Volumes", status.volume_count.to_string()),
        ("Placement", placement),
        ("Catalog", format!("{catalog} of at most {catalog_limit}")),
        ("Space", space),
        ("Growth", format_growth(status)),
        ("Headroom", headroom.into()),
    ]);
    fields.extend(format_protection(&status.protection));
    format_fields(fields)
}

fn format_protection(protection: &ProtectionStatus) -> Vec<(&'static str, String)> {
    let ProtectionStatus { trash_volume_count, trash_bytes, schedules, mirrors } = protection;
    let size = trash_bytes.map_or("an unknown size".into(), format_size);
    let trash = (*trash_volume_count > 0)
        .then(|| ("Trash", format!("{size} in {trash_volume_count} volume(s)")));
    let schedules =
        schedules.iter().map(|ScheduleStatus { name, snapshot_age_seconds, .. }| {
            let text = match snapshot_age_seconds.map(format_estimate) {
                Some(age) => {
                    format!("{name:?}: each volume's latest snapshot is at most {age} old")
                }
                None => format!("{name:?}: no snapshot yet"),
            };
            ("Schedule", text)
        });
    let mirrors = mirrors.iter().map(|mirror| {
        (
            "Mirror",
            format!("pool {:?} is {} behind", mirror.pool, format_estimate(mirror.lag_seconds)),
        )
    });
    trash.into_iter().chain(schedules).chain(mirrors).collect()
}

fn format_repair(status: &Status) -> Option<String> {
    let remaining_bytes = status.forecast.repair_remaining_bytes;
    let rate = format_size(status.rates.repair_bytes_per_second as u64);
    let progress = match status.forecast.seconds_until_repaired {
        Some(seconds) => format!("restoring {rate}/s, done in {}", format_estimate(seconds)),
        None if status.rate_window_seconds.is_none() => "progress unknown".into(),
        None => "stalled, none restored in the last 10 s".into(),
    };
    (remaining_bytes > 0)
        .then(|| format!("about {} of copies missing; {progress}", format_size(remaining_bytes)))
}

fn format_growth(status: &Status) -> String {
    let growth_rate = status.rates.growth_bytes_per_second / REPLICA_COUNT as f64;
    let rate = format_size(growth_rate as u64);
    let Some(window_seconds) = status.rate_window_seconds else { return "unknown".into() };
    match status.forecast.seconds_until_full {
        Some(seconds) => format!(
            "{rate}/s, averaged over up to a minute; full in {} at this rate",
            format_estimate(seconds)
        ),
        None if growth_rate > 0.0 => format!("{rate}/s"),
        None => format!("none in the last {window_seconds} s"),
    }
}

fn format_notable_nodes(nodes: &[NodeSummary]) -> String {
    if nodes.len() <= MAX_LISTED_NODES {
        return format_node_table(nodes);
    }
    let mut sorted_nodes: Vec<_> = nodes.iter().collect();
    sorted_nodes.sort_by(|first, second| {
        let by_fill = second.space.get_fill().total_cmp(&first.space.get_fill());
        second.state.cmp(&first.state).then(by_fill)
    });
    let table = format_node_table(sorted_nodes.into_iter().take(MAX_LISTED_NODES));
    format!("{table}\n`qblock node list` shows all {} nodes.", nodes.len())
}

pub(super) fn format_node_table<'a>(nodes: impl IntoIterator<Item = &'a NodeSummary>) -> String {
    let header =
        ["NODE", "STATE", "RACK", "QUOTA", "FILL", "REQUIRED", "SURPLUS", "CACHED", "UNREFERENCED"];
    let rows = nodes.into_iter().map(|node| {
        [
            node.name.clone(),
            node.state.to_string(),
            node.rack.clone(),
            format_size(node.quota_bytes),
            format!("{:.1}%", node.space.get_fill() * 100.0),
            format_size(node.space.required_bytes),
            format_size(node.space.surplus_bytes),
            format_size(node.space.cached_bytes),
            format_size(node.space.unreferenced_bytes),
        ]
    });
    format_table(header, rows)
}
