//! Coalescing of concurrent reads of one snapshot block.
//!
//! Clones that boot together ask for the same block before the first reply has filled any cache.
//! Without coalescing, all those reads reach the three members of one group.

use std::pin::pin;
use std::rc::Rc;

use tokio::sync::Notify;

use super::cache::HistoryKey;
use super::{BlockRequest, Reader};

/// The first awaited read finds the record, and the second fills the memory cache.
const MAX_WAIT_COUNT: usize = 2;

/// Makes later readers of its blocks wait until it is dropped.
pub(super) struct RunningRead<'a> {
    reader: Reader<'a>,
    keys: Vec<HistoryKey>,
    ended: Rc<Notify>,
}

impl<'a> Reader<'a> {
    /// Waits for the running reads of the requested blocks, which thereby count as hot.
    pub(super) async fn wait_for_running_reads(self, requests: &[BlockRequest]) {
        for _ in 0..MAX_WAIT_COUNT {
            let find_read = |key| self.context.read_cache.borrow().running_reads.get(&key).cloned();
            let Some(ended) = self.iter_keys(requests).find_map(find_read) else { return };
            // That read may take a whole timeout, which would precede this one's.
            let (cluster, stripe_index) = (&self.context.cluster, requests[0].0.to_stripe_index());
            let mut end = pin!(ended.notified());
            loop {
                if cluster.is_stripe_unavailable(self.volume_id, stripe_index) {
                    return;
                }
                tokio::select! {
                    biased;
                    () = &mut end => break,
                    () = cluster.wait_for_outage() => {}
                }
            }
            self.iter_keys(requests)
                .for_each(|key| self.context.read_cache.borrow_mut().mark_hot(key));
        }
    }

    pub(super) fn register_running_read(self, requests: &[BlockRequest]) -> RunningRead<'a> {
        let running_reads = &mut self.context.read_cache.borrow_mut().running_reads;
        let keys: Vec<_> =
            self.iter_keys(requests).filter(|key| !running_reads.contains_key(key)).collect();
        let ended = Rc::new(Notify::new());
        running_reads.extend(keys.iter().map(|&key| (key, Rc::clone(&ended))));
        RunningRead { reader: self, keys, ended }
    }

    pub(super) fn iter_keys(self, requests: &[BlockRequest]) -> impl Iterator<Item = HistoryKey> {
        let payload_requests = requests.iter().filter(|(_, mask)| !mask.is_empty());
        payload_requests.map(move |&(block_index, _)| (self.volume_id, self.target, block_index))
    }
}

impl Drop for RunningRead<'_> {
    fn drop(&mut self) {
        let running_reads = &mut self.reader.context.read_cache.borrow_mut().running_reads;
        for key in &self.keys {
            running_reads.remove(key);
        }
        self.ended.notify_waiters();
    }
}
