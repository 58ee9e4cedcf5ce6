//! Totals since the client was created, for metrics and benchmarks.

use std::collections::BTreeMap;
use std::time::Duration;

use qblock_protocol::LatencyHistogram;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClientCounters {
    /// Requests to all volumes.
    pub requests: RequestCounters,
    /// Requests to each open or recently closed volume and its snapshots, by volume name.
    pub volumes: BTreeMap<String, RequestCounters>,
    pub read_latency: LatencyHistogram,
    pub write_latency: LatencyHistogram,

    /// Batches of requests that were reserved by credits.
    pub one_round_trip_write_count: u64,
    /// Batches of requests that were reserved by staging.
    pub staged_write_count: u64,
    /// Requests that shared the batch of an earlier request.
    pub merged_request_count: u64,
    /// Committed blocks, by the form in which they were proposed.
    pub whole_block_count: u64,
    pub patch_count: u64,
    pub tombstone_count: u64,
    /// Whole blocks sent to a member that lacked a patch's base or its payload.
    pub resent_block_count: u64,
    /// Committed blocks that one member refused or did not answer, unless it held a later version.
    pub missed_block_count: u64,
    /// Third copies that were never sent, because their node was slow or silent.
    pub skipped_message_count: u64,
    /// Stripes that took two phases, because a member had reached a pending limit.
    pub two_phase_stripe_count: u64,
    /// Repeated reservations and accepts, for any reason.
    pub write_retry_count: u64,
    /// Reservations that were repeated because a node expected to free space.
    pub space_wait_count: u64,
    /// Quorum reads that a write needed to learn its base versions.
    pub version_read_count: u64,
    pub out_of_space_count: u64,
    pub indeterminate_count: u64,
    pub attach_count: u64,

    /// Payload read from members of the block's group.
    pub member_read_bytes: u64,
    /// Payload read from cached copies in the client's rack.
    pub copy_read_bytes: u64,
    /// Payload read from the client's memory.
    pub memory_read_bytes: u64,
    /// The part of `member_read_bytes` that is not known to come from the client's rack.
    pub cross_rack_read_bytes: u64,
    /// Cached copies that a node admitted.
    pub created_copy_count: u64,
}

/// Failed requests count only in `error_count`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestCounters {
    pub read_count: u64,
    pub read_bytes: u64,
    pub write_count: u64,
    pub write_bytes: u64,
    pub discard_count: u64,
    pub discard_bytes: u64,
    pub error_count: u64,
    /// The sum of the requests' latencies, and the part that they waited for flow control.
    pub latency_microseconds: u64,
    pub queued_microseconds: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum RequestKind {
    Read,
    Write,
    Discard,
}

impl RequestCounters {
    pub(crate) fn record_request(
        &mut self,
        kind: RequestKind,
        length_bytes: u64,
        latency: Duration,
        is_ok: bool,
    ) {
        let (count, total_bytes) = match kind {
            _ if !is_ok => return self.error_count += 1,
            RequestKind::Read => (&mut self.read_count, &mut self.read_bytes),
            RequestKind::Write => (&mut self.write_count, &mut self.write_bytes),
            RequestKind::Discard => (&mut self.discard_count, &mut self.discard_bytes),
        };
        *count += 1;
        self.latency_microseconds += latency.as_micros() as u64;
        *total_bytes = total_bytes.wrapping_add(length_bytes);
    }
}
