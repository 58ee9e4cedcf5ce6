//! Further cores for a thread that one core cannot keep up with.
//!
//! Sockets and ciphers take about half of a busy thread's time. While the thread is overloaded by
//! large frames, its links run on network threads. Otherwise they do not, because each frame then
//! costs another wake-up. See `journal/request-path.md` and `journal/transport-costs.md`.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::LocalRuntime;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::{JoinSet, yield_now};

use super::link::{DetachedLink, LinkResources};
use super::link_channel::SharedChannel;
use super::poller::take_has_polled;

/// From each mean size of a frame, the share of one core for all threads together above which the
/// links move. A thread that competes for its core reaches neither. Passing smaller frames between the
/// threads takes longer than their sockets and ciphers do.
const MAX_UTILIZATIONS: [(u64, f64); 2] = [(4 << 10, 0.8), (64 << 10, 0.5)];
/// The mean share of a core above which the network threads get another one.
const MAX_NETWORK_UTILIZATION: f64 = 0.6;
/// That many keep up with the rest of a thread's work for large frames.
const MAX_THREAD_COUNT: usize = 3;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Frames, or polls of a link, between two readings of a clock.
const EVENTS_PER_CHECK: u64 = 32;

type MovedLink = (DetachedLink, SharedChannel);
type LinkSender = UnboundedSender<MovedLink>;

/// The network threads of one thread. Each starts when it is first needed, and ends when this is dropped.
pub(super) struct NetworkThreads {
    max_thread_count: usize,
    /// The number of threads over which the links should be spread.
    pub thread_count: Cell<usize>,
    moved_link_count: Cell<usize>,
    /// The frames that were sent or received since the last sample.
    traffic: Cell<Traffic>,
    last_sample: Cell<Sample>,
    /// The CPU time of the network threads since the last sample.
    network_nanoseconds: Arc<AtomicU64>,
    /// Each holds `None` if its thread could not start.
    link_senders: [OnceCell<Option<LinkSender>>; MAX_THREAD_COUNT],
}

#[derive(Clone, Copy, Default)]
struct Traffic {
    frame_count: u64,
    body_bytes: u64,
}

#[derive(Clone, Copy)]
struct Sample {
    time: Instant,
    own_cpu_time: Duration,
}

impl NetworkThreads {
    /// With a `core_count` of 1, only a change of `thread_count` moves links.
    pub fn new(core_count: usize) -> Self {
        let sample = Sample { time: Instant::now(), own_cpu_time: read_thread_cpu_time() };
        Self {
            max_thread_count: (core_count / 2).min(MAX_THREAD_COUNT),
            thread_count: Cell::new(0),
            moved_link_count: Cell::new(0),
            traffic: Cell::default(),
            last_sample: Cell::new(sample),
            network_nanoseconds: Arc::default(),
            link_senders: Default::default(),
        }
    }

    /// Counts a sent or received frame, and occasionally updates `thread_count`.
    pub fn record_frame(&self, body_bytes: usize) {
        self.traffic.update(|traffic| Traffic {
            frame_count: traffic.frame_count + 1,
            body_bytes: traffic.body_bytes + body_bytes as u64,
        });
        if self.traffic.get().frame_count.is_multiple_of(EVENTS_PER_CHECK)
            && self.max_thread_count > 0
            && let time = Instant::now()
            && time >= self.last_sample.get().time + SAMPLE_INTERVAL
        {
            self.update_thread_count(Sample { time, own_cpu_time: read_thread_cpu_time() });
        }
    }

    fn update_thread_count(&self, sample: Sample) {
        let last_sample = self.last_sample.replace(sample);
        let [own_utilization, network_utilization] = [
            sample.own_cpu_time - last_sample.own_cpu_time,
            Duration::from_nanos(self.network_nanoseconds.swap(0, Relaxed)),
        ]
        .map(|cpu_time| cpu_time.div_duration_f64(sample.time - last_sample.time));
        let Traffic { frame_count, body_bytes } = self.traffic.take();
        let is_exceeded = |(frame_bytes, max_utilization)| {
            body_bytes >= frame_count * frame_bytes
                && own_utilization + network_utilization > max_utilization
        };
        // A thread that polls has time to spare.
        let is_overloaded = !take_has_polled() && MAX_UTILIZATIONS.into_iter().any(is_exceeded);
        let required_count = (network_utilization / MAX_NETWORK_UTILIZATION).ceil() as usize;
        let thread_count = required_count.clamp(1, self.max_thread_count);
        self.thread_count.set(if is_overloaded { thread_count } else { 0 });
    }

    /// Returns the queue into which the next link moves, if it should.
    pub fn select_link_sender(&self) -> Option<&LinkSender> {
        let index = self.moved_link_count.get().checked_rem(self.thread_count.get())?;
        self.moved_link_count.update(|count| count + 1);
        let start_thread = || {
            start_thread(Arc::clone(&self.network_nanoseconds))
                .inspect_err(|error| tracing::warn!(%error, "cannot start a network thread"))
                .ok()
        };
        self.link_senders[index].get_or_init(start_thread).as_ref()
    }
}

fn start_thread(cpu_nanoseconds: Arc<AtomicU64>) -> io::Result<LinkSender> {
    let (link_sender, links) = unbounded_channel();
    let (result_sender, result) = mpsc::channel();
    thread::Builder::new().name("network".into()).spawn(move || match LocalRuntime::new() {
        Ok(runtime) => {
            drop(result_sender);
            runtime.block_on(serve_links(links, cpu_nanoseconds));
        }
        Err(error) => drop(result_sender.send(error)),
    })?;
    result.recv().map_or(Ok(link_sender), Err)
}

/// Returns once the sender is dropped and the last link has sent what its socket takes.
async fn serve_links(mut links: UnboundedReceiver<MovedLink>, cpu_nanoseconds: Arc<AtomicU64>) {
    let resources = Rc::new(LinkResources::new(None));
    let (poll_count, published_time) = (Cell::new(0_u64), Cell::new(Duration::ZERO));
    let publish_cpu_time = Rc::new(move || {
        poll_count.update(|count| count + 1);
        if poll_count.get().is_multiple_of(EVENTS_PER_CHECK) {
            let cpu_time = read_thread_cpu_time();
            let increase = cpu_time - published_time.replace(cpu_time);
            cpu_nanoseconds.fetch_add(increase.as_nanos() as u64, Relaxed);
        }
    });
    let mut tasks = JoinSet::new();
    while let Some((link, channel)) = links.recv().await {
        while tasks.try_join_next().is_some() {}
        let record_poll = Rc::clone(&publish_cpu_time);
        tasks.spawn_local(channel.serve_link(link, Rc::clone(&resources), move || record_poll()));
    }
    tasks.join_all().await;
    yield_now().await;
}

pub(super) fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

#[cfg(test)]
mod tests {
    use super::{NetworkThreads, Relaxed, SAMPLE_INTERVAL, Sample, Traffic};

    /// Ends one interval with the given percentages of a core, and returns the new `thread_count`.
    fn run_interval(threads: &NetworkThreads, frame_bytes: u64, percents: [u32; 2]) -> usize {
        let [own_time, network_time] = percents.map(|percent| SAMPLE_INTERVAL * percent / 100);
        let Sample { time, own_cpu_time } = threads.last_sample.get();
        threads.traffic.set(Traffic { frame_count: 10, body_bytes: 10 * frame_bytes });
        threads.network_nanoseconds.store(network_time.as_nanos() as u64, Relaxed);
        let (time, own_cpu_time) = (time + SAMPLE_INTERVAL, own_cpu_time + own_time);
        threads.update_thread_count(Sample { time, own_cpu_time });
        threads.thread_count.get()
    }

    #[test]
    fn moves_links_of_busy_thread_only_while_mean_frame_is_large() {
        let threads = NetworkThreads::new(2);

        let counts = [95, 60].map(|percent| {
            [128 << 10, 2 << 10, 8 << 10].map(|size| run_interval(&threads, size, [percent, 0]))
        });

        assert_eq!(counts, [[1, 0, 1], [1, 0, 0]]);
    }

    #[test]
    fn adapts_thread_count_to_load_of_network_threads_and_to_core_count() {
        let loads = [[40, 0], [95, 0], [50, 95], [80, 190], [90, 290], [50, 40], [20, 20]];
        for (core_count, expected) in [(32, [0, 1, 2, 3, 3, 1, 0]), (4, [0, 1, 2, 2, 2, 1, 0])] {
            let threads = NetworkThreads::new(core_count);

            let counts = loads.map(|percents| run_interval(&threads, 1 << 20, percents));

            assert_eq!(counts, expected, "core_count={core_count}");
        }
    }
}
