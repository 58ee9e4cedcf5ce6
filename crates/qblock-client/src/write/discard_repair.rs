//! The nodes that have missed a discard, and free its slots only when repair reaches them.

use std::cell::RefCell;
use std::time::Duration;

use qblock_protocol::NodeId;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// Covers two attempts of a partner to deliver its hints.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(3);

/// For each node, the time of its first refusal since its latest missed discard.
#[derive(Default)]
pub(crate) struct MissedDiscards(RefCell<FxHashMap<NodeId, Option<Instant>>>);

impl MissedDiscards {
    pub fn record_miss(&self, node_id: NodeId) {
        self.0.borrow_mut().insert(node_id, None);
    }

    /// Records that `node_id` is out of space, and returns whether repair may still free slots. The
    /// timeout starts with a refusal, because the node may have been unreachable until then.
    pub fn record_refusal(&self, node_id: NodeId) -> bool {
        (self.0.borrow_mut().get_mut(&node_id))
            .is_some_and(|time| time.get_or_insert_with(Instant::now).elapsed() < REPAIR_TIMEOUT)
    }
}
