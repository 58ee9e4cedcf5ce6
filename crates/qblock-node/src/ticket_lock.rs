//! A first-in, first-out lock whose holders usually release it without waiting.
//!
//! A mutex wakes one waiter per release, so a queue advances by one per pass of the scheduler and
//! never drains on a busy node. This lock wakes several, which then run one after the other.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::{Poll, Waker};

/// Waiters that one release wakes. At most this many are polled needlessly if a holder waits.
const WAKE_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct TicketLock {
    /// The holder and the waiters, in ticket order. A waiter that is already scheduled has no waker.
    wakers: RefCell<VecDeque<(u64, Option<Waker>)>>,
}

pub(crate) struct TicketGuard<'a> {
    lock: &'a TicketLock,
    ticket: u64,
}

impl TicketLock {
    pub async fn lock(&self) -> TicketGuard<'_> {
        let ticket = self.wakers.borrow().back().map_or(0, |(last, _)| last + 1);
        self.wakers.borrow_mut().push_back((ticket, None));
        let guard = TicketGuard { lock: self, ticket };
        poll_fn(|context| match guard.find_index() {
            0 => Poll::Ready(()),
            index => {
                self.wakers.borrow_mut()[index].1 = Some(context.waker().clone());
                Poll::Pending
            }
        })
        .await;
        guard
    }
}

impl TicketGuard<'_> {
    fn find_index(&self) -> usize {
        self.lock.wakers.borrow().partition_point(|&(ticket, _)| ticket < self.ticket)
    }
}

impl Drop for TicketGuard<'_> {
    fn drop(&mut self) {
        let (index, mut wakers) = (self.find_index(), self.lock.wakers.borrow_mut());
        wakers.remove(index);
        let next_wakers = wakers.iter_mut().take(WAKE_COUNT);
        next_wakers.filter_map(|(_, waker)| waker.take()).for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::rc::Rc;

    use tokio::task::{LocalSet, spawn_local};

    use super::TicketLock;

    #[tokio::test]
    async fn admits_waiters_in_order_within_one_scheduler_pass() {
        let scenario = async {
            let state = Rc::new((TicketLock::default(), RefCell::new(Vec::new())));
            let guard = state.0.lock().await;
            let tasks = [0, 1, 2, 3].map(|index| {
                let state = Rc::clone(&state);
                spawn_local(async move {
                    let _guard = state.0.lock().await;
                    state.1.borrow_mut().push(index);
                })
            });
            let take_indexes = || {
                let state = Rc::clone(&state);
                spawn_local(async move { state.1.take() })
            };
            assert!(take_indexes().await.unwrap().is_empty());

            tasks[1].abort();
            drop(guard);

            assert_eq!(take_indexes().await.unwrap(), [0, 2, 3]);
        };
        LocalSet::new().run_until(scenario).await;
    }
}
