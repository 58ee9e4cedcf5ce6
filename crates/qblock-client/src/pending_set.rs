//! A barrier over operations that start and end continuously.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

/// Only counts the operations without a range, so that they cost no allocation or lookup.
#[derive(Default)]
pub(crate) struct PendingSet {
    next_id: Cell<u64>,
    pending_count: Cell<usize>,
    ranges: RefCell<FxHashMap<u64, Range<u64>>>,
    barriers: RefCell<Vec<Barrier>>,
}

struct Barrier {
    end_id: u64,
    /// If set, only the operations that overlap it count.
    range: Option<Range<u64>>,
    /// Operations below `end_id` that have not ended.
    pending_count: usize,
    /// Dropping it completes the wait.
    sender: oneshot::Sender<()>,
}

impl PendingSet {
    /// Returns the identifier to pass, once, to [`Self::end_operation`].
    pub fn begin_operation(&self) -> u64 {
        self.pending_count.update(|count| count + 1);
        self.next_id.replace(self.next_id.get() + 1)
    }

    /// Like [`Self::begin_operation`], for one that [`Self::wait_for_overlapping_operations`] can await.
    pub fn begin_range_operation(&self, range: Range<u64>) -> u64 {
        let id = self.begin_operation();
        self.ranges.borrow_mut().insert(id, range);
        id
    }

    pub fn end_operation(&self, id: u64) {
        self.pending_count.update(|count| count - 1);
        let range = self.ranges.borrow_mut().remove(&id);
        self.barriers.borrow_mut().retain_mut(|barrier| {
            let is_awaited = (barrier.range.as_ref())
                .is_none_or(|awaited| range.as_ref().is_some_and(|it| is_overlapping(it, awaited)));
            barrier.pending_count -= usize::from(id < barrier.end_id && is_awaited);
            barrier.pending_count > 0 && !barrier.sender.is_closed()
        });
    }

    pub fn is_empty(&self) -> bool {
        self.pending_count.get() == 0
    }

    /// Waits for the operations that began before this call, and for no later one.
    pub fn wait_for_earlier_operations(&self) -> impl Future<Output = ()> + use<> {
        self.add_barrier(None, self.pending_count.get())
    }

    /// Like [`Self::wait_for_earlier_operations`], for those that overlap `range`.
    pub fn wait_for_overlapping_operations(
        &self,
        range: Range<u64>,
    ) -> impl Future<Output = ()> + use<> {
        let count = self.ranges.borrow().values().filter(|it| is_overlapping(it, &range)).count();
        self.add_barrier(Some(range), count)
    }

    fn add_barrier(
        &self,
        range: Option<Range<u64>>,
        pending_count: usize,
    ) -> impl Future<Output = ()> + use<> {
        let (end_id, (sender, receiver)) = (self.next_id.get(), oneshot::channel());
        if pending_count > 0 {
            self.barriers.borrow_mut().push(Barrier { end_id, range, pending_count, sender });
        }
        async { _ = receiver.await }
    }
}

fn is_overlapping(first: &Range<u64>, second: &Range<u64>) -> bool {
    first.start < second.end && second.start < first.end
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::PendingSet;

    #[test]
    fn waits_for_all_earlier_operations_and_no_later_one() {
        let set = PendingSet::default();
        let earlier_ids = [set.begin_operation(), set.begin_operation()];
        let mut barrier = pin!(set.wait_for_earlier_operations());
        assert_eq!(barrier.as_mut().now_or_never(), None);
        let later_ids = [set.begin_operation(), set.begin_operation()];

        set.end_operation(later_ids[0]);
        set.end_operation(earlier_ids[1]);
        assert_eq!(barrier.as_mut().now_or_never(), None);
        set.end_operation(earlier_ids[0]);

        assert_eq!((barrier.now_or_never(), set.is_empty()), (Some(()), false));
    }

    #[test]
    fn waits_only_for_earlier_operations_that_overlap_range() {
        let set = PendingSet::default();
        let ids = [0..10, 9..11, 20..30].map(|range| set.begin_range_operation(range));
        let mut barrier = pin!(set.wait_for_overlapping_operations(10..20));

        set.end_operation(ids[0]);
        set.end_operation(set.begin_range_operation(10..20));
        assert_eq!(barrier.as_mut().now_or_never(), None);
        set.end_operation(ids[1]);

        assert_eq!(barrier.now_or_never(), Some(()));
    }
}
