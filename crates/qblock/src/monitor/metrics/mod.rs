//! The Prometheus metrics of the cluster and of all its processes.

mod encoding;
mod protection;

use std::collections::BTreeMap;

use qblock_client::admin::{Health, NodeSummary, Status, UsageSummary};
use qblock_protocol::Settings;
use qblock_protocol::message::control::{ControllerInfo, GatewayReport, PoolStatus, ProcessStatus};

use self::encoding::{Labels, Metrics, Value};
use super::Samples;

/// The rest of a counter's name after one of these prefixes becomes its `reason` label.
const REASON_PREFIXES: [&str; 3] = ["drops", "received_bytes", "errors"];

pub(super) fn render_metrics(samples: &Samples) -> String {
    let mut metrics = Metrics::default();
    let is_reachable = samples.latest.is_ok().into();
    metrics.add_gauge("cluster_reachable", "1 if a controller or node answered", &[], is_reachable);
    if let Ok(observation) = &samples.latest {
        let status = &observation.status;
        metrics.add_cluster(status);
        metrics.add_protection(&status.protection);
        metrics.add_limits(&observation.settings);
        status.nodes.iter().for_each(|node| metrics.add_node(node));
        status.pools.iter().for_each(|pool| metrics.add_pool(pool));
        status.controllers.iter().for_each(|controller| metrics.add_controller(controller));
        observation.processes.iter().flatten().for_each(|process| metrics.add_process(process));
        observation.iter_gateways().for_each(|(name, report)| metrics.add_gateway(name, report));
        let is_measured =
            samples.usage.as_ref().is_some_and(|usage| usage.unmeasured_group_count == 0);
        samples.iter_volumes().for_each(|volume| metrics.add_volume(volume, is_measured));
    }
    metrics.into_text()
}

impl Metrics {
    fn add_cluster(&mut self, status: &Status) {
        for health in [Health::Ok, Health::Degraded, Health::Full, Health::Unavailable] {
            let value = (status.health == health).into();
            self.add_gauge(
                "health",
                "1 for the current health",
                &[("health", &health.to_string())],
                value,
            );
        }
        let help = "1 if three copies fit after the loss of any one such domain";
        for (domain, value) in
            [("host", status.can_absorb_host_loss), ("rack", status.can_absorb_rack_loss)]
        {
            self.add_gauge("can_absorb_loss", help, &[("domain", domain)], value.into());
        }
        let Status { availability, capacity, catalog, forecast, rates, .. } = status;
        let mut add_gauge = |name, help, value| self.add_gauge(name, help, &[], value);
        let has_leader = status.controller_error.is_none();
        add_gauge("controllers_available", "1 if a leader serves requests", has_leader.into());
        add_gauge("volumes", "Volumes in the catalog", status.volume_count as f64);
        let [size, limit] =
            [catalog.catalog_bytes, catalog.catalog_limit_bytes].map(|it| it as f64);
        add_gauge("catalog_bytes", "Size of the catalog of volumes and snapshots", size);
        add_gauge("catalog_limit_bytes", "Size at which the catalog stops growing", limit);
        let volume_count = status.volumes_with_losses.len() as f64;
        add_gauge("volumes_with_losses", "Volumes whose latest writes may be lost", volume_count);
        add_gauge("groups", "Placement groups", status.group_count.into());
        let set_count = status.replica_set_count as f64;
        add_gauge("replica_sets", "Distinct triples of nodes that hold a group", set_count);
        let partner_count = status.max_partner_count as f64;
        add_gauge("max_partners", "Most nodes with which one node shares a group", partner_count);
        let group_count = availability.degraded_group_count as f64;
        add_gauge("degraded_groups", "Groups that lack one member", group_count);
        let group_count = availability.unavailable_group_count as f64;
        add_gauge("unavailable_groups", "Groups without a majority", group_count);
        let remaining_bytes = forecast.repair_remaining_bytes as f64;
        add_gauge("repair_remaining_bytes", "Estimated size of missing copies", remaining_bytes);
        for (name, help, size_bytes) in [
            ("stored_bytes", "Size of all blocks, each counted once", capacity.stored_bytes),
            ("free_bytes", "Size of the new blocks that fit three times", capacity.free_bytes),
        ] {
            size_bytes.into_iter().for_each(|size_bytes| add_gauge(name, help, size_bytes as f64));
        }
        let has_rates = status.rate_window_seconds.is_some();
        if has_rates {
            let rate = rates.growth_bytes_per_second;
            add_gauge("growth_bytes_per_second", "Growth of required copies, without repair", rate);
        }
        if has_rates && capacity.free_bytes.is_some() {
            let seconds =
                forecast.seconds_until_full.map_or(f64::INFINITY, |seconds| seconds as f64);
            add_gauge("time_until_full_seconds", "Time until full at the current growth", seconds);
        }
        let down_gateways = status.down_gateways.iter().map(|name| (name, 0.0));
        for (name, value) in status.gateways.iter().map(|name| (name, 1.0)).chain(down_gateways) {
            self.add_gauge("gateway_up", "1 if the gateway reports", &[("gateway", name)], value);
        }
    }

    fn add_limits(&mut self, settings: &Settings) {
        for (limit, fraction) in [
            ("low_water", settings.low_water),
            ("high_water", settings.high_water),
            ("write_limit", settings.write_limit),
            ("repair_limit", settings.repair_limit),
        ] {
            self.add_gauge("limit_ratio", "Space limit of a node", &[("limit", limit)], fraction);
        }
    }

    fn add_node(&mut self, node: &NodeSummary) {
        let labels = [("node", &*node.name), ("host", &node.host), ("rack", &node.rack)];
        let mut add_gauge =
            |name, help, value: u64| self.add_gauge(name, help, &labels, value as f64);
        add_gauge("node_up", "1 if the node is running", node.state.is_running().into());
        let seconds = node.disk_stall_seconds.unwrap_or(0);
        add_gauge("node_disk_stall_seconds", "Time for which its disk has been hung", seconds);
        let space = &node.space;
        if !node.state.is_running() || space.capacity_bytes == 0 {
            return;
        }
        add_gauge("node_voting", "1 if it votes in all its groups", node.state.is_voting().into());
        let group_count = node.unconfirmed_group_count;
        add_gauge("node_unconfirmed_groups", "Groups that await its confirmation", group_count);
        add_gauge("node_quota_bytes", "Most bytes that the node stores", node.quota_bytes);
        add_gauge("node_capacity_bytes", "Size of the usable slots", space.capacity_bytes);
        add_gauge("node_file_bytes", "Size of the node's files", space.file_bytes);
        add_gauge("node_available_bytes", "Space for new blocks", space.available_bytes);
        add_gauge("node_repair_backlog", "Blocks to repair", node.repair_backlog_count);
        add_gauge("node_change_backlog", "Groups to move or join", node.change_backlog_count);
        let seconds = node.slow_seconds.unwrap_or(0);
        add_gauge("node_slow_seconds", "Time for which it has lagged its partners", seconds);
        add_gauge(
            "node_repair_debt_bytes",
            "Size of the copies that it has missed",
            node.repair_debt_bytes,
        );
        let seconds = node.queueing_delay_microseconds as f64 / 1e6;
        self.add_gauge("node_queueing_delay_seconds", "Mean wait of requests", &labels, seconds);
        for (class, size_bytes) in [
            ("required", space.required_bytes),
            ("surplus", space.surplus_bytes),
            ("cached", space.cached_bytes),
            ("unreferenced", space.unreferenced_bytes),
        ] {
            let labels = [&labels[..], &[("class", class)]].concat();
            self.add_gauge(
                "node_copy_bytes",
                "Size of copies by class",
                &labels,
                size_bytes as f64,
            );
        }
        self.add_counters("node", &labels, &node.counters);
    }

    fn add_pool(&mut self, pool: &PoolStatus) {
        let labels = [("pool", &*pool.name)];
        if pool.is_full || pool.used_bytes.is_some() {
            let help = "1 if the pool refuses new blocks";
            self.add_gauge("pool_full", help, &labels, pool.is_full.into());
        }
        for (name, help, size_bytes) in [
            ("pool_quota_bytes", "Quota of the pool", pool.quota_bytes),
            ("pool_used_bytes", "Size of its blocks, each counted once", pool.used_bytes),
        ] {
            if let Some(size_bytes) = size_bytes {
                self.add_gauge(name, help, &labels, size_bytes as f64);
            }
        }
    }

    fn add_controller(&mut self, controller: &ControllerInfo) {
        // A learner can have the name of the voter that it replaces.
        if controller.is_voter {
            let labels = [("controller", &*controller.name)];
            let (is_up, is_leader) = (controller.is_reachable == Some(true), controller.is_leader);
            self.add_gauge("controller_up", "1 if the leader reaches it", &labels, is_up.into());
            self.add_gauge("controller_leader", "1 for the leader", &labels, is_leader.into());
        }
    }

    fn add_process(&mut self, process: &ProcessStatus) {
        let ProcessStatus { role, name, is_running, report } = process;
        let role = role.to_string();
        let labels = [("role", &*role), ("name", name), ("version", &report.version)];
        self.add_gauge("process_up", "1 if the process reports", &labels, (*is_running).into());
        let expiry = report.certificate_expires_unix_seconds as f64;
        self.add_gauge(
            "certificate_expiry_timestamp_seconds",
            "Unix time of expiry",
            &labels,
            expiry,
        );
    }

    fn add_gateway(&mut self, name: &str, report: &GatewayReport) {
        let labels = [("gateway", name)];
        let connection_count = report.open_connection_count as f64;
        self.add_gauge("gateway_connections", "Open NBD connections", &labels, connection_count);
        self.add_counters("gateway", &labels, &report.counters);
        for (operation, latency) in
            [("read", &report.read_latency), ("write", &report.write_latency)]
        {
            let labels = [labels[0], ("operation", operation)];
            let value = Value::Histogram(Box::new(latency.clone()));
            self.add_sample("gateway_latency_seconds", "Latency of requests", &labels, value);
        }
    }

    fn add_volume(&mut self, volume: &UsageSummary, is_measured: bool) {
        let labels = [("volume", &*volume.name)];
        let mut add_gauge = |name, help, value| self.add_gauge(name, help, &labels, value);
        add_gauge("volume_size_bytes", "Size of the volume", volume.size_bytes as f64);
        if let Some((latency, queued)) = volume.latency_seconds.zip(volume.queued_seconds) {
            add_gauge("volume_latency_seconds", "Mean latency of requests", latency);
            add_gauge(
                "volume_queued_seconds",
                "Mean wait for the volume's limits and share",
                queued,
            );
        }
        if !is_measured {
            return;
        }
        add_gauge(
            "volume_exclusive_bytes",
            "Size of the head layer",
            volume.exclusive_bytes as f64,
        );
        add_gauge(
            "volume_snapshot_bytes",
            "Size of the blocks that only snapshots use",
            volume.snapshot_bytes as f64,
        );
        add_gauge("volume_growth_bytes_per_second", "Net growth", volume.growth_bytes_per_second);
        for (name, help, rate) in [
            ("volume_reads_per_second", "Completed reads", volume.reads_per_second),
            ("volume_writes_per_second", "Completed writes and discards", volume.writes_per_second),
            ("volume_read_bytes_per_second", "Bytes read", volume.read_bytes_per_second),
            ("volume_written_bytes_per_second", "Bytes written", volume.written_bytes_per_second),
        ] {
            if let Some(rate) = rate {
                add_gauge(name, help, rate);
            }
        }
    }

    fn add_counters(&mut self, subsystem: &str, labels: &Labels, counters: &BTreeMap<String, u64>) {
        for (name, &value) in counters {
            let split_name = |prefix| Some((prefix, name.strip_prefix(prefix)?.strip_prefix('_')?));
            let (name, labels) = match REASON_PREFIXES.into_iter().find_map(split_name) {
                Some((prefix, reason)) => (prefix, [labels, &[("reason", reason)]].concat()),
                None => (name.trim_end_matches("_count"), labels.to_vec()),
            };
            let (name, help) = (format!("{subsystem}_{name}"), "Total since the process started");
            self.add_sample(&name, help, &labels, Value::Counter(value));
        }
    }
}
