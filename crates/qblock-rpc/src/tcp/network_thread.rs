//! A second core for a thread that one core cannot keep up with.
//!
//! Sockets and ciphers take about half of a busy thread's time. While the thread is overloaded by
//! large frames, its links run on a network thread. Otherwise they do not, because each frame then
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

/// The share of one core, for both threads together, above which the links move. A thread that
/// competes for its core does not reach it.
const MAX_UTILIZATION: f64 = 0.8;
/// Passing smaller frames between the threads takes longer than their sockets and ciphers do.
const MIN_MEAN_FRAME_BYTES: u64 = 4 << 10;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Frames, or polls of a link, between two readings of a clock.
const EVENTS_PER_CHECK: u64 = 32;

type MovedLink = (DetachedLink, SharedChannel);
type LinkSender = UnboundedSender<MovedLink>;

/// The thread starts at the first overload, and ends when this is dropped.
pub(super) struct NetworkThread {
    is_enabled: bool,
    pub is_overloaded: Cell<bool>,
    /// The frames that were sent or received since the last sample.
    traffic: Cell<Traffic>,
    /// The time of the last sample, and the CPU time of both threads until then.
    last_sample: Cell<(Instant, Duration)>,
    cpu_nanoseconds: Arc<AtomicU64>,
    /// Holds `None` if the thread could not start.
    links: OnceCell<Option<LinkSender>>,
}

#[derive(Clone, Copy, Default)]
struct Traffic {
    frame_count: u64,
    body_bytes: u64,
}

impl NetworkThread {
    pub fn new(is_enabled: bool) -> Self {
        Self {
            is_enabled,
            is_overloaded: Cell::new(false),
            traffic: Cell::default(),
            last_sample: Cell::new((Instant::now(), read_thread_cpu_time())),
            cpu_nanoseconds: Arc::default(),
            links: OnceCell::new(),
        }
    }

    /// Counts a sent or received frame, and occasionally updates `is_overloaded`.
    pub fn record_frame(&self, body_bytes: usize) {
        self.traffic.update(|traffic| Traffic {
            frame_count: traffic.frame_count + 1,
            body_bytes: traffic.body_bytes + body_bytes as u64,
        });
        if !self.traffic.get().frame_count.is_multiple_of(EVENTS_PER_CHECK) || !self.is_enabled {
            return;
        }
        let (now, (last_time, last_cpu_time)) = (Instant::now(), self.last_sample.get());
        if now >= last_time + SAMPLE_INTERVAL {
            let cpu_time =
                read_thread_cpu_time() + Duration::from_nanos(self.cpu_nanoseconds.load(Relaxed));
            let utilization = (cpu_time - last_cpu_time).div_duration_f64(now - last_time);
            let Traffic { frame_count, body_bytes } = self.traffic.take();
            let has_large_frames = body_bytes >= frame_count * MIN_MEAN_FRAME_BYTES;
            // A thread that polls has time to spare.
            let is_busy = !take_has_polled() && utilization > MAX_UTILIZATION;
            self.is_overloaded.set(is_busy && has_large_frames);
            self.last_sample.set((now, cpu_time));
        }
    }

    /// Returns the queue into which links move, if they should.
    pub fn get_link_sender(&self) -> Option<&LinkSender> {
        let start_thread = || {
            start_thread(Arc::clone(&self.cpu_nanoseconds))
                .inspect_err(|error| tracing::warn!(%error, "cannot start a network thread"))
                .ok()
        };
        self.is_overloaded.get().then(|| self.links.get_or_init(start_thread).as_ref())?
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
    let (mut tasks, poll_count) = (JoinSet::new(), Rc::new(Cell::new(0_u64)));
    while let Some((link, channel)) = links.recv().await {
        while tasks.try_join_next().is_some() {}
        let (cpu_nanoseconds, poll_count) = (cpu_nanoseconds.clone(), Rc::clone(&poll_count));
        let publish_cpu_time = move || {
            poll_count.update(|count| count + 1);
            if poll_count.get().is_multiple_of(EVENTS_PER_CHECK) {
                cpu_nanoseconds.store(read_thread_cpu_time().as_nanos() as u64, Relaxed);
            }
        };
        tasks.spawn_local(channel.serve_link(link, Rc::clone(&resources), publish_cpu_time));
    }
    tasks.join_all().await;
    yield_now().await;
}

pub(super) fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

#[cfg(test)]
mod tests {
    use super::{EVENTS_PER_CHECK, Instant, NetworkThread, Relaxed, SAMPLE_INTERVAL};

    #[test]
    fn moves_links_of_busy_thread_only_while_mean_frame_is_large() {
        let thread = NetworkThread::new(true);
        for (request_bytes, expected) in [(64 << 10, true), (4 << 10, false), (16 << 10, true)] {
            thread.last_sample.update(|(_, cpu_time)| (Instant::now() - SAMPLE_INTERVAL, cpu_time));
            thread.cpu_nanoseconds.fetch_add(1 << 50, Relaxed);

            for _ in 0..EVENTS_PER_CHECK / 2 {
                thread.record_frame(request_bytes);
                thread.record_frame(50);
            }

            assert_eq!(thread.is_overloaded.get(), expected, "request_bytes={request_bytes}");
        }
    }
}
