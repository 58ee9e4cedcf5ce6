//! Updates counts between foreground requests, after a group has changed its class or a volume its pool.

use std::collections::BTreeMap;
use std::rc::Rc;

use qblock_protocol::{GroupId, VolumeId};
use tokio::task::yield_now;

use super::Engine;
use crate::StoreFailed;

impl Engine {
    pub fn set_group_surplus(&self, group_id: GroupId, is_surplus: bool) {
        self.update_state(|state| state.index.set_group_surplus(group_id, is_surplus));
        self.signals.recounter.notify_one();
    }

    pub fn set_volume_pools(&self, pools: &BTreeMap<&str, Vec<VolumeId>>) {
        if self.state.borrow_mut().index.set_volume_pools(pools) {
            self.signals.recounter.notify_one();
        }
    }

    fn continue_recounts(&self) -> bool {
        let index = &mut self.state.borrow_mut().index;
        index.continue_recount() || index.continue_pool_recount()
    }

    pub(super) async fn run_recounter(self: Rc<Self>) -> Result<(), StoreFailed> {
        loop {
            self.signals.recounter.notified().await;
            while self.continue_recounts() {
                yield_now().await;
            }
        }
    }
}
