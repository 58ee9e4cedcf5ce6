//! openraft's Tokio runtime, without its two sources of randomness that a seed cannot fix.

use std::cell::{Cell, Ref, RefCell};
use std::rc::Rc;
use std::time::Duration;

use openraft::rt::{AsyncRuntime, RecvError, Watch, WatchReceiver, WatchSender, watch};
use openraft_rt_tokio::TokioRuntime;
use rand::distr::{Distribution, StandardUniform};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Notify;

thread_local! {
    /// openraft draws election timeouts in a function without arguments.
    static GENERATOR: RefCell<StdRng> = RefCell::new(StdRng::from_os_rng());
}

/// Fixes all later results of [`generate_random`] on this thread.
pub(super) fn set_thread_seed(seed: u64) {
    GENERATOR.set(StdRng::seed_from_u64(seed));
}

pub(super) fn generate_random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    GENERATOR.with_borrow_mut(Rng::random)
}

#[derive(Debug)]
pub(super) struct Runtime(TokioRuntime);

impl AsyncRuntime for Runtime {
    type JoinError = <TokioRuntime as AsyncRuntime>::JoinError;
    type JoinHandle<T: 'static> = <TokioRuntime as AsyncRuntime>::JoinHandle<T>;
    type Sleep = <TokioRuntime as AsyncRuntime>::Sleep;
    type Instant = <TokioRuntime as AsyncRuntime>::Instant;
    type TimeoutError = <TokioRuntime as AsyncRuntime>::TimeoutError;
    type Timeout<R, T: Future<Output = R>> = <TokioRuntime as AsyncRuntime>::Timeout<R, T>;
    type ThreadLocalRng = openraft_rand::rngs::SmallRng;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = OrderedWatch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn spawn<T: Future<Output: 'static> + 'static>(future: T) -> Self::JoinHandle<T::Output> {
        TokioRuntime::spawn(future)
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        TokioRuntime::sleep(duration)
    }

    fn sleep_until(deadline: Self::Instant) -> Self::Sleep {
        TokioRuntime::sleep_until(deadline)
    }

    fn timeout<R, F: Future<Output = R>>(duration: Duration, future: F) -> Self::Timeout<R, F> {
        TokioRuntime::timeout(duration, future)
    }

    fn timeout_at<R, F: Future<Output = R>>(
        deadline: Self::Instant,
        future: F,
    ) -> Self::Timeout<R, F> {
        TokioRuntime::timeout_at(deadline, future)
    }

    fn is_panic(join_error: &Self::JoinError) -> bool {
        TokioRuntime::is_panic(join_error)
    }

    fn thread_rng() -> Self::ThreadLocalRng {
        openraft_rand::SeedableRng::seed_from_u64(generate_random())
    }

    fn new(thread_count: usize) -> Self {
        Self(TokioRuntime::new(thread_count))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, future: F) -> T {
        self.0.block_on(future)
    }
}

/// Like `tokio::sync::watch`, which wakes its receivers in a random order.
pub(super) struct OrderedWatch;

struct Channel<T> {
    value: RefCell<T>,
    version: Cell<u64>,
    sender_count: Cell<usize>,
    changed: Notify,
}

pub(super) struct Sender<T>(Rc<Channel<T>>);

pub(super) struct Receiver<T> {
    channel: Rc<Channel<T>>,
    seen_version: u64,
}

impl Watch for OrderedWatch {
    type Sender<T> = Sender<T>;
    type Receiver<T> = Receiver<T>;
    type Ref<'a, T: 'a> = Ref<'a, T>;

    fn channel<T>(value: T) -> (Sender<T>, Receiver<T>) {
        let sender = Sender(Rc::new(Channel {
            value: RefCell::new(value),
            version: Cell::new(0),
            sender_count: Cell::new(1),
            changed: Notify::new(),
        }));
        let receiver = sender.subscribe();
        (sender, receiver)
    }
}

impl<T> WatchSender<OrderedWatch, T> for Sender<T> {
    fn send(&self, value: T) -> Result<(), watch::SendError<T>> {
        if Rc::strong_count(&self.0) == self.0.sender_count.get() {
            return Err(watch::SendError(value));
        }
        self.send_if_modified(|current| {
            *current = value;
            true
        });
        Ok(())
    }

    fn send_if_modified<F: FnOnce(&mut T) -> bool>(&self, modify: F) -> bool {
        let is_modified = modify(&mut self.0.value.borrow_mut());
        if is_modified {
            self.0.version.update(|version| version + 1);
            self.0.changed.notify_waiters();
        }
        is_modified
    }

    fn borrow_watched(&self) -> Ref<'_, T> {
        self.0.value.borrow()
    }

    fn subscribe(&self) -> Receiver<T> {
        Receiver { channel: self.0.clone(), seen_version: self.0.version.get() }
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        self.0.sender_count.update(|count| count + 1);
        Self(self.0.clone())
    }
}

impl<T> Drop for Sender<T> {
    fn drop(&mut self) {
        self.0.sender_count.update(|count| count - 1);
        if self.0.sender_count.get() == 0 {
            self.0.changed.notify_waiters();
        }
    }
}

impl<T> WatchReceiver<OrderedWatch, T> for Receiver<T> {
    async fn changed(&mut self) -> Result<(), RecvError> {
        // A receiver whose channel always has a new value must still let other tasks run.
        tokio::task::coop::consume_budget().await;
        while self.seen_version == self.channel.version.get() {
            if self.channel.sender_count.get() == 0 {
                return Err(RecvError(()));
            }
            self.channel.changed.notified().await;
        }
        self.seen_version = self.channel.version.get();
        Ok(())
    }

    fn borrow_watched(&self) -> Ref<'_, T> {
        self.channel.value.borrow()
    }

    fn borrow_and_update(&mut self) -> Ref<'_, T> {
        self.seen_version = self.channel.version.get();
        self.channel.value.borrow()
    }
}

impl<T> Clone for Receiver<T> {
    fn clone(&self) -> Self {
        Self { channel: self.channel.clone(), seen_version: self.seen_version }
    }
}

#[cfg(test)]
mod tests {
    use openraft::rt::testing::Suite;

    use super::Runtime;

    #[test]
    fn passes_runtime_test_suite_of_openraft() {
        Suite::<Runtime>::test_all();
    }
}
