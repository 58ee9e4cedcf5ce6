//! Totals since the gateway started or was reloaded.

use qblock_client::ClientCounters;
use qblock_protocol::message::control::GatewayReport;
use serde::Serialize;

#[derive(Clone, Debug, Serialize)]
pub struct GatewayCounters {
    pub accepted_connection_count: u64,
    /// Includes the clients that TLS refused.
    pub failed_negotiation_count: u64,
    /// Since the claim file was last opened or written.
    pub claim_file_failure_count: u64,
    pub reload_count: u64,
    pub workers: Vec<WorkerCounters>,
}

impl GatewayCounters {
    /// Sums the workers' counters that operators monitor.
    pub fn to_report(&self) -> GatewayReport {
        let mut report = GatewayReport::default();
        report.counters.extend([
            ("accepted_connections".into(), self.accepted_connection_count),
            ("failed_negotiations".into(), self.failed_negotiation_count),
            (GatewayReport::CLAIM_FILE_FAILURES.into(), self.claim_file_failure_count),
            (GatewayReport::RELOADS.into(), self.reload_count),
        ]);
        for WorkerCounters { nbd, client } in &self.workers {
            report.open_connection_count += nbd.open_connection_count;
            report.read_latency.merge(&client.read_latency);
            report.write_latency.merge(&client.write_latency);
            for (name, counters) in &client.volumes {
                let request_count =
                    counters.read_count + counters.write_count + counters.discard_count;
                if request_count > 0 {
                    let traffic = report.volumes.entry(name.clone()).or_default();
                    traffic.request_count += request_count;
                    traffic.read_bytes += counters.read_bytes;
                    traffic.written_bytes += counters.write_bytes;
                    traffic.latency_microseconds += counters.latency_microseconds;
                    traffic.queued_microseconds += counters.queued_microseconds;
                }
            }
            for (name, value) in [
                ("reads", client.requests.read_count),
                ("read_bytes", client.requests.read_bytes),
                ("writes", client.requests.write_count),
                ("written_bytes", client.requests.write_bytes),
                ("discards", client.requests.discard_count),
                ("memory_read_bytes", client.memory_read_bytes),
                ("copy_read_bytes", client.copy_read_bytes),
                ("cross_rack_read_bytes", client.cross_rack_read_bytes),
                ("write_retries", client.write_retry_count),
                ("missed_copies", client.missed_block_count),
                ("skipped_messages", client.skipped_message_count),
                ("space_waits", client.space_wait_count),
                ("errors_out_of_space", nbd.out_of_space_error_count),
                ("errors_permission", nbd.permission_error_count),
                ("errors_other", nbd.other_error_count),
            ] {
                *report.counters.entry(name.into()).or_default() += value;
            }
        }
        report
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct WorkerCounters {
    pub nbd: NbdCounters,
    pub client: ClientCounters,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct NbdCounters {
    pub open_connection_count: u64,
    pub out_of_space_error_count: u64,
    pub permission_error_count: u64,
    pub other_error_count: u64,
}
