//! Block locks that keep one version in flight per block, and merging of the requests that wait.

use std::collections::VecDeque;
use std::ops::Range;
use std::task::Waker;

use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};
use tokio::sync::oneshot;

/// Merging never extends a batch beyond this many blocks, which always fit the overwrite share.
const MAX_MERGED_BLOCKS: usize = 32;

/// Requests that run as one write. The batch holds the locks of `block_indexes`.
pub(crate) struct Batch<T> {
    pub block_indexes: Range<u32>,
    /// Requests that share a block are in the order of their submission.
    pub requests: SmallVec<[T; 1]>,
}

/// A request joins the queues of all its blocks at once and starts when it is first in each, so
/// requests cannot deadlock or starve.
pub(crate) struct WriteQueue<T> {
    /// Has an entry for each block that is locked or awaited.
    blocks: FxHashMap<u32, BlockQueue>,
    waiting_requests: FxHashMap<u64, (Range<u32>, T)>,
    /// Requests for blocks that are not consecutive. They are never merged.
    waiting_locks: FxHashMap<u64, (Vec<u32>, oneshot::Sender<()>)>,
    last_request_id: u64,
    /// The paced writes that hold unsent blocks.
    wakers: Vec<Waker>,
}

#[derive(Default)]
struct BlockQueue {
    is_locked: bool,
    request_ids: VecDeque<u64>,
}

impl<T> WriteQueue<T> {
    pub fn new() -> Self {
        let (blocks, waiting_requests, waiting_locks, wakers) = Default::default();
        Self { blocks, waiting_requests, waiting_locks, last_request_id: 0, wakers }
    }

    pub fn is_locked(&self, block_index: u32) -> bool {
        self.blocks.get(&block_index).is_some_and(|block| block.is_locked)
    }

    pub fn is_awaited(&self, block_index: u32) -> bool {
        self.get_first_id(block_index).is_some()
    }

    /// Has `waker` woken when the next request is queued, unless all locks are released before that.
    pub fn set_waker(&mut self, waker: &Waker) {
        if !self.wakers.iter().any(|other| other.will_wake(waker)) {
            self.wakers.push(waker.clone());
        }
    }

    /// Locks the blocks, unless one is locked or awaited. `block_indexes` must not be empty.
    pub fn try_lock_blocks(&mut self, block_indexes: Range<u32>) -> bool {
        let is_free = !block_indexes.clone().any(|index| self.blocks.contains_key(&index));
        if is_free {
            block_indexes.for_each(|index| self.blocks.entry(index).or_default().is_locked = true);
        }
        is_free
    }

    /// Queues a request for which [`Self::try_lock_blocks`] has just failed.
    pub fn add_waiting_request(&mut self, block_indexes: Range<u32>, request: T) {
        let request_id = self.join_queues(block_indexes.clone());
        self.waiting_requests.insert(request_id, (block_indexes, request));
    }

    /// Queues a request for any distinct blocks. The receiver completes once all are locked, and
    /// the caller must then release each.
    pub fn lock_block_set(&mut self, block_indexes: Vec<u32>) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let request_id = self.join_queues(block_indexes.iter().copied());
        self.waiting_locks.insert(request_id, (block_indexes, sender));
        self.try_grant_lock(request_id);
        receiver
    }

    fn join_queues(&mut self, block_indexes: impl Iterator<Item = u32>) -> u64 {
        self.last_request_id += 1;
        self.wakers.drain(..).for_each(Waker::wake);
        for index in block_indexes {
            self.blocks.entry(index).or_default().request_ids.push_back(self.last_request_id);
        }
        self.last_request_id
    }

    fn get_first_id(&self, block_index: u32) -> Option<u64> {
        self.blocks.get(&block_index)?.request_ids.front().copied()
    }

    /// Gives each block to the first request in its queue.
    fn pass_locks(&mut self, block_indexes: impl IntoIterator<Item = u32>) {
        for index in block_indexes {
            let block = self.blocks.entry(index).or_default();
            block.is_locked = true;
            block.request_ids.pop_front();
        }
    }

    /// Has an effect only on a request of [`Self::lock_block_set`] whose blocks are all available.
    fn try_grant_lock(&mut self, request_id: u64) {
        let is_available =
            |&index: &u32| self.get_first_id(index) == Some(request_id) && !self.is_locked(index);
        if (self.waiting_locks.get(&request_id))
            .is_some_and(|(indexes, _)| indexes.iter().all(is_available))
            && let Some((indexes, sender)) = self.waiting_locks.remove(&request_id)
        {
            self.pass_locks(indexes);
            // The receiver is dropped only with its runtime.
            sender.send(()).ok();
        }
    }

    /// Unlocks the blocks of a finished batch, and returns the batches that can start now.
    pub fn release_blocks(&mut self, block_indexes: Range<u32>) -> Vec<Batch<T>> {
        for index in block_indexes.clone() {
            let block = self.blocks.get_mut(&index).expect("a locked block has an entry");
            block.is_locked = false;
            if block.request_ids.is_empty() {
                self.blocks.remove(&index);
            }
        }
        if self.blocks.is_empty() {
            self.wakers.clear();
        }
        block_indexes.filter_map(|index| self.collect_batch(index)).collect()
    }

    /// Starts the first request of a block, with every request that waits only for this batch.
    fn collect_batch(&mut self, block_index: u32) -> Option<Batch<T>> {
        self.try_grant_lock(self.get_first_id(block_index)?);
        let mut batch = Batch { block_indexes: block_index..block_index, requests: smallvec![] };
        if !self.extend_batch(&mut batch, block_index) {
            return None;
        }
        while batch.block_indexes.clone().any(|index| self.extend_batch(&mut batch, index)) {}
        Some(batch)
    }

    /// Moves the first request of a block into `batch`. Returns `false` if it has to wait.
    fn extend_batch(&mut self, batch: &mut Batch<T>, block_index: u32) -> bool {
        let Some(request_id) = self.get_first_id(block_index) else { return false };
        let Some((indexes, _)) = self.waiting_requests.get(&request_id) else { return false };
        let indexes = indexes.clone();
        let locked = &batch.block_indexes;
        let merged = locked.start.min(indexes.start)..locked.end.max(indexes.end);
        let is_too_large = !locked.is_empty() && merged.len() > locked.len().max(MAX_MERGED_BLOCKS);
        let is_available = |index| {
            self.get_first_id(index) == Some(request_id)
                && (locked.contains(&index) || !self.is_locked(index))
        };
        if is_too_large || !indexes.clone().all(is_available) {
            return false;
        }
        self.pass_locks(indexes);
        batch.block_indexes = merged;
        batch
            .requests
            .extend(self.waiting_requests.remove(&request_id).map(|(_, request)| request));
        true
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::proptest;

    use super::{Batch, Range, WriteQueue, smallvec};

    impl WriteQueue<usize> {
        fn submit_request(&mut self, indexes: Range<u32>, request: usize) -> Option<Batch<usize>> {
            if self.try_lock_blocks(indexes.clone()) {
                return Some(Batch { block_indexes: indexes, requests: smallvec![request] });
            }
            self.add_waiting_request(indexes, request);
            None
        }
    }

    /// Submits the ranges in order, and returns the batches that follow the first one.
    fn list_second_batches(ranges: &[Range<u32>]) -> Vec<Vec<usize>> {
        let mut queue = WriteQueue::new();
        for (request, range) in ranges.iter().enumerate() {
            queue.submit_request(range.clone(), request);
        }
        let batches = queue.release_blocks(ranges[0].clone());
        batches.into_iter().map(|batch| batch.requests.into_vec()).collect()
    }

    #[test]
    fn merges_waiting_requests_that_share_blocks() {
        assert_eq!(list_second_batches(&[0..4, 0..1, 0..2, 3..4, 1..2]), [vec![1, 2, 4], vec![3]]);
    }

    #[test]
    fn keeps_request_behind_earlier_request_that_waits_for_another_block() {
        assert!(list_second_batches(&[0..1, 1..2, 0..2, 0..1]).is_empty());
    }

    #[test]
    fn stops_merging_at_block_limit() {
        assert_eq!(list_second_batches(&[0..1, 0..20, 19..32, 31..33]), [vec![1, 2]]);
    }

    #[test]
    fn locks_block_set_after_earlier_requests_and_before_later_ones() {
        let mut queue = WriteQueue::new();
        queue.submit_request(9..10, 0);
        let mut lock = queue.lock_block_set(vec![0, 9]);
        assert!(queue.submit_request(0..1, 1).is_none());
        assert!(queue.submit_request(1..9, 2).is_some());
        assert!(lock.try_recv().is_err());

        assert!(queue.release_blocks(9..10).is_empty());

        assert_eq!(lock.try_recv(), Ok(()));
        assert_eq!(queue.release_blocks(0..1)[0].requests[..], [1]);
    }

    proptest! {
        #[test]
        fn runs_every_request_in_order_under_exclusive_locks(
            steps in vec((0u32..60, 1u32..24, 0usize..8), 1..80),
        ) {
            let mut queue = WriteQueue::new();
            let mut running: Vec<Batch<usize>> = Vec::new();
            let mut finished = Vec::new();
            let ranges: Vec<_> = steps.iter().map(|&(start, count, _)| start..start + count).collect();
            for (request, &(_, _, finished_index)) in steps.iter().enumerate() {
                running.extend(queue.submit_request(ranges[request].clone(), request));
                if finished_index < running.len() {
                    let batch = running.remove(finished_index);
                    finished.extend(batch.requests);
                    running.extend(queue.release_blocks(batch.block_indexes));
                }
                for index in 0..84 {
                    let holders = running.iter().filter(|batch| {
                        batch.requests.iter().any(|&request| ranges[request].contains(&index))
                    });
                    assert_eq!(holders.count(), usize::from(queue.is_locked(index)));
                }
            }
            while let Some(batch) = running.pop() {
                finished.extend(batch.requests);
                running.extend(queue.release_blocks(batch.block_indexes));
            }

            assert_eq!(finished.len(), steps.len());
            assert!(queue.blocks.is_empty());
            for index in 0..84 {
                let writers = finished.iter().filter(|&&request| ranges[request].contains(&index));
                assert!(writers.is_sorted(), "index={index} finished={finished:?}");
            }
        }
    }
}
