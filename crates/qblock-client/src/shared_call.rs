//! One call that serves all the callers which wait for it together.

use std::cell::Cell;

use tokio::sync::Mutex;

#[derive(Default)]
pub(crate) struct SharedCall<T> {
    started_count: Cell<u64>,
    /// Number and result of the latest finished call. A running call holds the lock.
    finished: Mutex<(u64, T)>,
}

impl<T: Clone> SharedCall<T> {
    /// Returns the result of a call that started after this function did: `call`, or another caller's.
    pub async fn run_call(&self, call: impl Future<Output = T>) -> T {
        let earlier_count = self.started_count.get();
        let (call_number, result) = &mut *self.finished.lock().await;
        if *call_number <= earlier_count {
            self.started_count.update(|count| count + 1);
            *result = call.await;
            *call_number = self.started_count.get();
        }
        result.clone()
    }
}
