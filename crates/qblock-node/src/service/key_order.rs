//! Applies the requests for one key in the order of their arrival.
//!
//! A handler can wait for log space, a slot, the base of a patch or the write of a block. A patch
//! that overtook its base meanwhile would be refused, and a mark that overtook its accept lost.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use qblock_protocol::{BlockKey, guard};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::sync::oneshot;

#[derive(Default)]
pub(super) struct KeyLocks {
    /// Has an entry for each locked key. Dropping a sender passes the key to that waiter.
    waiters: RefCell<FxHashMap<BlockKey, VecDeque<oneshot::Sender<()>>>>,
}

pub(super) struct KeyGuard<'a> {
    locks: &'a KeyLocks,
    keys: SmallVec<[BlockKey; 2]>,
    pub has_waited: bool,
}

impl KeyLocks {
    pub fn is_locked(&self, key: BlockKey) -> bool {
        self.waiters.borrow().contains_key(&key)
    }

    /// Joins the queues of all `keys` when first polled, so that requests cannot deadlock. The
    /// future must run to completion, as every handler does.
    pub async fn lock_keys(&self, keys: impl IntoIterator<Item = BlockKey>) -> KeyGuard<'_> {
        let (mut keys, mut receivers) = (SmallVec::from_iter(keys), Vec::new());
        keys.sort_unstable();
        keys.dedup();
        for &key in &keys {
            match self.waiters.borrow_mut().entry(key) {
                Entry::Vacant(entry) => _ = entry.insert(VecDeque::new()),
                Entry::Occupied(mut entry) => {
                    let (sender, receiver) = oneshot::channel();
                    entry.get_mut().push_back(sender);
                    if guard!("key-order.patch-follows-base") {
                        receivers.push(receiver);
                    }
                }
            }
        }
        let has_waited = !receivers.is_empty();
        for receiver in receivers {
            receiver.await.ok();
        }
        KeyGuard { locks: self, keys, has_waited }
    }
}

impl Drop for KeyGuard<'_> {
    fn drop(&mut self) {
        let waiters = &mut *self.locks.waiters.borrow_mut();
        for &key in &self.keys {
            if let Entry::Occupied(mut entry) = waiters.entry(key)
                && entry.get_mut().pop_front().is_none()
            {
                entry.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use qblock_protocol::{BlockIndex, LayerId, VolumeId};

    use super::{BlockKey, KeyLocks};

    fn create_key(index: u32) -> BlockKey {
        let block_index = BlockIndex::new(index);
        BlockKey { volume_id: VolumeId::ZERO, block_index, layer_id: LayerId::ZERO }
    }

    #[test]
    fn keeps_request_behind_earlier_request_that_waits_for_another_key() {
        let locks = KeyLocks::default();
        let lock_keys = |indexes: &'static [u32]| {
            Box::pin(locks.lock_keys(indexes.iter().copied().map(create_key)))
        };
        let first = lock_keys(&[0]).now_or_never().expect("key 0 is free");
        let (mut second, mut third) = (lock_keys(&[0, 1]), lock_keys(&[1]));
        assert!((&mut second).now_or_never().is_none() && (&mut third).now_or_never().is_none());
        assert!(lock_keys(&[2]).now_or_never().is_some());

        drop(first);

        assert!((&mut third).now_or_never().is_none());
        assert!(second.now_or_never().is_some() && third.now_or_never().is_some());
        assert!(locks.waiters.borrow().is_empty());
    }
}
