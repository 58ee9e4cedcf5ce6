//! Updates the counts per layer between foreground requests, after a group has changed its class.

use std::rc::Rc;

use qblock_protocol::GroupId;
use tokio::task::yield_now;

use super::Engine;
use crate::StoreFailed;

impl Engine {
    pub fn set_group_surplus(&self, group_id: GroupId, is_surplus: bool) {
        self.update_state(|state| state.index.set_group_surplus(group_id, is_surplus));
        self.signals.recounter.notify_one();
    }

    pub(super) async fn run_recounter(self: Rc<Self>) -> Result<(), StoreFailed> {
        loop {
            self.signals.recounter.notified().await;
            while self.state.borrow_mut().index.continue_recount() {
                yield_now().await;
            }
        }
    }
}
