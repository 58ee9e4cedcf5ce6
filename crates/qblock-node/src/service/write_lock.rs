//! The order of one write's phases on one connection.
//!
//! A client starts the next phase once a majority has replied. On the third member that request
//! must not overtake the one that still waits for slots, because it omits the content.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::future::poll_fn;
use std::task::{Poll, Waker};

use qblock_protocol::message::block::Proposal;
use qblock_protocol::{BlockKey, Version};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(super) struct WriteLocks {
    /// The waiters of each locked write, by its first key and its version.
    wakers: RefCell<FxHashMap<(BlockKey, Version), Vec<Waker>>>,
}

pub(super) struct WriteGuard<'a> {
    locks: &'a WriteLocks,
    write_id: (BlockKey, Version),
}

impl WriteLocks {
    /// Panics if `proposals` is empty.
    pub async fn lock_write(&self, proposals: &[Proposal]) -> WriteGuard<'_> {
        let write_id = (proposals[0].key, proposals[0].record.version);
        poll_fn(|context| match self.wakers.borrow_mut().entry(write_id) {
            Entry::Vacant(entry) => {
                entry.insert(Vec::new());
                Poll::Ready(())
            }
            Entry::Occupied(entry) => {
                entry.into_mut().push(context.waker().clone());
                Poll::Pending
            }
        })
        .await;
        WriteGuard { locks: self, write_id }
    }
}

impl Drop for WriteGuard<'_> {
    fn drop(&mut self) {
        let wakers = self.locks.wakers.borrow_mut().remove(&self.write_id);
        wakers.into_iter().flatten().for_each(Waker::wake);
    }
}
