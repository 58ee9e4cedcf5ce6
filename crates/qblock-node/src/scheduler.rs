//! The waits of periodic tasks.

use std::rc::Rc;
use std::time::Duration;

use qblock_quorum::Cluster;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

pub(crate) struct Scheduler {
    /// The source of random numbers.
    cluster: Rc<Cluster>,
    heartbeat_interval: Duration,
    start_time: Instant,
}

impl Scheduler {
    pub fn new(cluster: Rc<Cluster>, heartbeat_interval: Duration) -> Self {
        Self { cluster, heartbeat_interval, start_time: Instant::now() }
    }

    /// Returns 75% to 125% of `interval`, so that nodes that started together drift apart.
    pub fn add_jitter(&self, interval: Duration) -> Duration {
        interval.mul_f64(0.75 + (self.cluster.generate_random() % 1024) as f64 / 2048.0)
    }

    /// Shortens `delay` so that it ends together with a heartbeat interval. The periodic tasks then
    /// share one wake-up, which costs an idle node more CPU time than their work.
    pub fn align_delay(&self, delay: Duration) -> Duration {
        let period = self.heartbeat_interval;
        let excess_nanos = (self.start_time.elapsed() + delay).as_nanos() % period.as_nanos();
        if delay < period { delay } else { delay - Duration::from_nanos(excess_nanos as u64) }
    }

    /// Waits for about `interval`.
    pub async fn wait_for_interval(&self, interval: Duration) {
        sleep(self.align_delay(self.add_jitter(interval))).await;
    }

    /// Waits for `event`, or for about `interval`.
    pub async fn wait_for_event(&self, event: &Notify, interval: Duration) {
        timeout(self.align_delay(self.add_jitter(interval)), event.notified()).await.ok();
    }
}
