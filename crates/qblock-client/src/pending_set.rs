//! A barrier over operations that start and end continuously.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct PendingSet {
    next_id: Cell<u64>,
    pending_ids: RefCell<BTreeSet<u64>>,
    operation_ended: Notify,
}

impl PendingSet {
    /// Returns the identifier to pass to [`Self::end_operation`].
    pub fn begin_operation(&self) -> u64 {
        let id = self.next_id.replace(self.next_id.get() + 1);
        self.pending_ids.borrow_mut().insert(id);
        id
    }

    pub fn end_operation(&self, id: u64) {
        self.pending_ids.borrow_mut().remove(&id);
        self.operation_ended.notify_waiters();
    }

    pub fn is_empty(&self) -> bool {
        self.pending_ids.borrow().is_empty()
    }

    /// Waits for the operations that began before this call, and for no later one.
    pub async fn wait_for_earlier_operations(&self) {
        let end_id = self.next_id.get();
        while self.pending_ids.borrow().first().is_some_and(|&id| id < end_id) {
            self.operation_ended.notified().await;
        }
    }
}
