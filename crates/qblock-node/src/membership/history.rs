//! Ends the connections that were opened before the node joined another history than the caller's.

use std::cell::RefCell;

use qblock_protocol::{ClusterState, HistoryId};
use qblock_rpc::ServerConnection;

/// The callers whose `Hello` arrived while the node could still change its history.
#[derive(Default)]
pub(crate) struct EarlyCallers(RefCell<Vec<(HistoryId, ServerConnection)>>);

impl EarlyCallers {
    pub fn insert(&self, history_id: HistoryId, connection: &ServerConnection) {
        let mut callers = self.0.borrow_mut();
        callers.retain(|(_, connection)| !connection.is_closed());
        callers.push((history_id, connection.clone()));
    }

    /// Call it after each change of `state`, before any other task sees that.
    pub fn close_other_histories(&self, state: &ClusterState) {
        for (history_id, connection) in self.0.take() {
            if state.is_other_history(Some(history_id)) {
                connection.close();
            } else if state.is_unused() {
                self.0.borrow_mut().push((history_id, connection));
            }
        }
    }
}
