//! The cost of a volume's started reads, or of its started writes.
//!
//! A request that waits for a group without a quorum, or for space, puts little load
//! on the nodes. It stops counting once another request needs its capacity, and never counts again,
//! because it may hold block locks.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashSet;

#[derive(Default)]
pub(crate) struct StartedRequests {
    /// In the order in which they started.
    requests: BTreeMap<u64, StartedRequest>,
    last_request_id: u64,
    counted_bytes: usize,
    blocked_count: usize,
}

struct StartedRequest {
    stripe_indexes: Range<u32>,
    /// `None` once the request is blocked.
    work_bytes: Option<usize>,
}

impl StartedRequests {
    pub fn counted_bytes(&self) -> usize {
        self.counted_bytes
    }

    pub fn has_blocked_request(&self) -> bool {
        self.blocked_count > 0
    }

    /// Returns the request's identifier.
    pub fn add_request(&mut self, stripe_indexes: Range<u32>, work_bytes: usize) -> u64 {
        self.counted_bytes += work_bytes;
        self.last_request_id += 1;
        let request = StartedRequest { stripe_indexes, work_bytes: Some(work_bytes) };
        self.requests.insert(self.last_request_id, request);
        self.last_request_id
    }

    pub fn remove_request(&mut self, request_id: u64) {
        let request = self.requests.remove(&request_id).expect("request_id has started");
        self.counted_bytes -= request.work_bytes.unwrap_or(0);
        self.blocked_count -= usize::from(request.work_bytes.is_none());
    }

    /// Stops counting the requests for unavailable stripes, and those that share a stripe with an
    /// earlier blocked request, for whose block locks they may wait.
    pub fn discount_blocked_requests(&mut self, is_unavailable: impl Fn(u32) -> bool) {
        let mut blocked_indexes = FxHashSet::default();
        for StartedRequest { stripe_indexes, work_bytes } in self.requests.values_mut() {
            let is_blocked = |index| blocked_indexes.contains(&index) || is_unavailable(index);
            if work_bytes.is_none() || stripe_indexes.clone().any(is_blocked) {
                self.blocked_count += usize::from(work_bytes.is_some());
                self.counted_bytes -= work_bytes.take().unwrap_or(0);
                blocked_indexes.extend(stripe_indexes.clone());
            }
        }
    }
}
