//! The order of one write's phases on one connection.
//!
//! A client starts the next phase once a majority has replied. On the third member that request
//! must not overtake the one that still waits for slots, because it omits the content.

use std::cell::RefCell;

use qblock_protocol::message::block::Proposal;
use qblock_protocol::{BlockKey, Version};
use rustc_hash::FxHashSet;
use tokio::sync::Notify;

#[derive(Default)]
pub(super) struct WriteLocks {
    /// The first key and the version of each locked write.
    write_ids: RefCell<FxHashSet<(BlockKey, Version)>>,
    released: Notify,
}

pub(super) struct WriteGuard<'a> {
    locks: &'a WriteLocks,
    write_id: (BlockKey, Version),
}

impl WriteLocks {
    /// Panics if `proposals` is empty.
    pub async fn lock_write(&self, proposals: &[Proposal]) -> WriteGuard<'_> {
        let write_id = (proposals[0].key, proposals[0].record.version);
        while !self.write_ids.borrow_mut().insert(write_id) {
            self.released.notified().await;
        }
        WriteGuard { locks: self, write_id }
    }
}

impl Drop for WriteGuard<'_> {
    fn drop(&mut self) {
        self.locks.write_ids.borrow_mut().remove(&self.write_id);
        self.locks.released.notify_waiters();
    }
}
