//! Limits the log's size in bytes, because one effect can hold every volume's entry.

use std::convert::Infallible;

use super::Raft;
use super::state_store::StateStore;

/// The log stays within twice this, or twice the snapshot, and so within the database's reserve.
const MIN_LOG_BYTES: usize = 4 << 20;

pub(super) async fn run_compaction(raft: &Raft, store: &StateStore) -> Infallible {
    let mut previous_index = None;
    loop {
        store.wait_for_applied_bytes(MIN_LOG_BYTES).await;
        // An error means that Raft has stopped, which ends this task too.
        let _ = raft.trigger().snapshot().await;
        // The entries since the previous snapshot stay for followers that lag.
        if let Some(index) = previous_index.replace(store.get_indexes().0) {
            let _ = raft.trigger().purge_log(index).await;
        }
    }
}
