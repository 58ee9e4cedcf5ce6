//! A barrier over operations that start and end continuously.

use std::cell::{Cell, RefCell};

use tokio::sync::oneshot;

/// Only counts the operations, so that they cost no allocation or lookup.
#[derive(Default)]
pub(crate) struct PendingSet {
    next_id: Cell<u64>,
    pending_count: Cell<usize>,
    barriers: RefCell<Vec<Barrier>>,
}

struct Barrier {
    end_id: u64,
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

    pub fn end_operation(&self, id: u64) {
        self.pending_count.update(|count| count - 1);
        self.barriers.borrow_mut().retain_mut(|barrier| {
            barrier.pending_count -= usize::from(id < barrier.end_id);
            barrier.pending_count > 0 && !barrier.sender.is_closed()
        });
    }

    pub fn is_empty(&self) -> bool {
        self.pending_count.get() == 0
    }

    /// Waits for the operations that began before this call, and for no later one.
    pub fn wait_for_earlier_operations(&self) -> impl Future<Output = ()> + use<> {
        let (sender, receiver) = oneshot::channel();
        if !self.is_empty() {
            let (end_id, pending_count) = (self.next_id.get(), self.pending_count.get());
            self.barriers.borrow_mut().push(Barrier { end_id, pending_count, sender });
        }
        async { _ = receiver.await }
    }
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
}
