//! Starts one thread's requests at the times that a phase's pacing prescribes.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Exp1;

use crate::timer::Timer;
use crate::{LoadError, Pacing, Phase};

/// The larger of these bounds a thread's memory under overload. A request that waits for the limit
/// keeps its scheduled time.
const MAX_PENDING_REQUESTS: usize = 1024;
const MAX_PENDING_REQUESTS_PER_VOLUME: usize = 64;

pub(crate) struct Schedule<'a> {
    pub(crate) phase: Phase,
    /// This thread's fraction of the phase's rate or depth.
    pub(crate) share: f64,
    pub(crate) volume_count: usize,
    pub(crate) start_time: Instant,
    /// Ends the phase before its duration has passed.
    pub(crate) is_stopped: &'a AtomicBool,
}

impl Schedule<'_> {
    /// Calls `create_request` with the scheduled time of each request, and waits for all of them.
    /// Returns whether scheduled requests were still unsent at the end.
    pub(crate) async fn run_requests<F: Future<Output = Result<(), LoadError>>>(
        &self,
        random: &mut SmallRng,
        mut create_request: impl FnMut(&mut SmallRng, Instant) -> F,
    ) -> Result<bool, LoadError> {
        let (mean_interval, depth) = match self.phase.pacing {
            Pacing::OpenLoop { requests_per_second } => (
                Some(1.0 / (requests_per_second * self.share)),
                MAX_PENDING_REQUESTS.max(MAX_PENDING_REQUESTS_PER_VOLUME * self.volume_count),
            ),
            Pacing::ClosedLoop { depth } => {
                (None, ((depth as f64 * self.share).round() as usize).max(1))
            }
        };
        let add_interval = |time: Instant, random: &mut SmallRng| {
            mean_interval
                .map(|mean| time + Duration::from_secs_f64(mean * random.sample::<f64, _>(Exp1)))
        };
        let mut end_time = self.start_time + self.phase.duration;
        let timer = Timer::new()?;
        let mut timer_deadline = None;
        let mut send_time = add_interval(self.start_time, random);
        let mut requests = FuturesUnordered::new();
        loop {
            let now = Instant::now();
            if self.is_stopped.load(Ordering::Relaxed) {
                end_time = end_time.min(now);
            }
            while requests.len() < depth && send_time.unwrap_or(now) <= now.min(end_time) {
                requests.push(create_request(random, send_time.unwrap_or(now)));
                send_time = send_time.and_then(|time| add_interval(time, random));
            }
            if now >= end_time {
                break;
            }
            let deadline =
                send_time.filter(|&time| time > now).map_or(end_time, |time| time.min(end_time));
            if timer_deadline.replace(deadline) != Some(deadline) {
                timer.set_deadline(deadline)?;
            }
            tokio::select! {
                biased;
                Some(result) = requests.next() => result?,
                result = timer.wait_for_expiry() => result?,
            }
        }
        requests.try_collect::<()>().await?;
        Ok(send_time.is_some_and(|time| time < end_time))
    }
}
