//! The recorded requests, and their division into blocks.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::PAGES_PER_BLOCK;
use crate::block::{BlockHistory, Violation};

/// What the client learned about a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It took effect within its interval.
    Acknowledged,
    /// In each block, it takes effect at one instant after its start, or never.
    Indeterminate,
    /// It must never take effect.
    Refused,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// A successful read, with one value per page. Failed reads are not recorded.
    Read { values: Vec<u64> },
    /// A write of a `value` that no other write to these blocks uses, or of 0 for a discard.
    Write { value: u64, page_count: u32, outcome: Outcome },
}

/// One request to consecutive pages. It may span blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub volume_index: u32,
    pub first_page_index: u64,
    /// Send and receive times on one monotonic clock. Intervals that share an instant are concurrent.
    pub interval: RangeInclusive<u64>,
    /// Known bounds of the attach epoch, for R5: a request never takes effect after one whose lower
    /// bound exceeds its upper bound. An attached reader sets only the lower bound.
    pub attach_epochs: RangeInclusive<u64>,
    pub action: Action,
}

impl Request {
    /// Creates a request whose attach epoch is unknown.
    pub fn new(
        volume_index: u32,
        first_page_index: u64,
        interval: RangeInclusive<u64>,
        action: Action,
    ) -> Self {
        Self { volume_index, first_page_index, interval, attach_epochs: 0..=u64::MAX, action }
    }

    /// Returns the index after the request's last page.
    pub fn get_end_page_index(&self) -> u64 {
        self.first_page_index
            + match &self.action {
                Action::Read { values } => values.len() as u64,
                Action::Write { page_count, .. } => u64::from(*page_count),
            }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Every write that was sent and every read that succeeded, in any order.
    pub requests: Vec<Request>,
    /// Values before the first request, by volume index and page index. Other pages start as 0.
    pub initial_values: BTreeMap<u32, BTreeMap<u64, u64>>,
}

impl History {
    /// Returns one violation for each block whose history is not linearizable.
    pub fn find_violations(&self) -> Vec<Violation> {
        let mut blocks = BTreeMap::new();
        for request in &self.requests {
            let volume_index = request.volume_index;
            let end_block_index = request.get_end_page_index().div_ceil(PAGES_PER_BLOCK as u64);
            for block_index in request.first_page_index / PAGES_PER_BLOCK as u64..end_block_index {
                blocks
                    .entry((volume_index, block_index))
                    .or_insert_with(|| {
                        BlockHistory::new(
                            volume_index,
                            block_index,
                            self.initial_values.get(&volume_index),
                        )
                    })
                    .add_request(request);
            }
        }
        blocks.into_values().filter_map(BlockHistory::find_violation).collect()
    }
}
