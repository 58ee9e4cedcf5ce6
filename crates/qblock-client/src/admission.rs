//! The queue in which a volume's requests wait before they take any lock or reservation.
//!
//! It applies the volume's rate limits, and bounds the work that the volume has started. Reads and
//! writes wait separately, each in the order of their arrival.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use qblock_protocol::message::demand::MESSAGE_COST_BYTES;
use qblock_protocol::{BLOCK_BYTES, PAGE_BYTES, STRIPE_BYTES, StripeIndex, VolumeLimits};
use qblock_quorum::ReadTarget;
use tokio::sync::{Mutex, Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::VolumeError;
use crate::block_range::get_touched_indexes;
use crate::handle::HandleState;
use crate::read::Reader;
use crate::started_requests::StartedRequests;
use crate::volume_state::VolumeState;
use crate::write::VolumeSpaceHistory;

/// Cost of the started reads of one volume, and that of its started writes.
const MAX_STARTED_BYTES: usize = 8 << 20;
/// A write's payload counts at this fraction, so that one volume keeps the disks busy while its writes
/// wait for their slowest members. See `journal/closed-loop-writes.md`.
const WRITE_PAYLOAD_DIVISOR: usize = 2;
/// A volume that was idle for this long may use that time's allowance at once.
const BURST_DURATION: Duration = Duration::from_millis(250);
/// Interval at which a request that waits for the rate limits checks whether it is abandoned.
const ABANDON_CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub(crate) struct RequestCost {
    is_write: bool,
    /// What counts against `max_iops` and `max_bandwidth`.
    request_count: u64,
    transfer_bytes: u64,
    /// What counts against [`MAX_STARTED_BYTES`].
    work_bytes: usize,
}

impl RequestCost {
    pub fn from_transfer(is_write: bool, length_bytes: usize) -> Self {
        let divisor = if is_write { WRITE_PAYLOAD_DIVISOR } else { 1 };
        let work_bytes = MESSAGE_COST_BYTES + length_bytes / divisor;
        Self { is_write, request_count: 1, transfer_bytes: length_bytes as u64, work_bytes }
    }

    /// A discard transfers nothing, but reads and writes a record for each block.
    pub fn from_discard(request_count: u64, length_bytes: u64) -> Self {
        let work_bytes = MESSAGE_COST_BYTES + length_bytes as usize / BLOCK_BYTES * PAGE_BYTES;
        Self { is_write: true, request_count, transfer_bytes: 0, work_bytes }
    }
}

/// Applies [`VolumeLimits`]. A request of any size starts once the earlier ones are paid for.
#[derive(Default)]
struct RateLimiter {
    limits: VolumeLimits,
    /// For each limit, the time until which the admitted requests have used it up.
    paid_times: [Option<Instant>; 2],
}

impl RateLimiter {
    /// Charges the request, or returns the time at which it may start.
    fn admit_request(
        &mut self,
        limits: VolumeLimits,
        cost: RequestCost,
        now: Instant,
    ) -> Result<(), Instant> {
        if limits != self.limits {
            *self = Self { limits, paid_times: [None; 2] };
        }
        let charges =
            [(limits.max_iops, cost.request_count), (limits.max_bandwidth, cost.transfer_bytes)];
        let awaited = self.paid_times.iter().zip(charges).filter(|(_, (_, amount))| *amount > 0);
        if let Some(paid_time) = awaited.filter_map(|(time, _)| *time).max()
            && paid_time >= now + BURST_DURATION
        {
            return Err(paid_time - BURST_DURATION + Duration::from_nanos(1));
        }
        for (paid_time, (rate, amount)) in self.paid_times.iter_mut().zip(charges) {
            if let Some(rate) = rate {
                let debt = paid_time.map_or(Duration::ZERO, |time| time - now);
                assert!(
                    amount == 0 || debt < BURST_DURATION,
                    "debt={debt:?} at rate={rate} is not below {BURST_DURATION:?}"
                );
                let duration = Duration::from_secs_f64(amount as f64 / rate.max(1) as f64);
                *paid_time = Some(now + debt + duration);
            }
        }
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct VolumeAdmission {
    /// For reads and for writes.
    lanes: [Lane; 2],
    limiter: RefCell<RateLimiter>,
    /// Makes the first read and the first write take turns at the limiter.
    limiter_lock: Mutex<()>,
    space_queue: SpaceQueue,
    pub space_history: VolumeSpaceHistory,
}

/// Bounds the bytes of the writes that ask the nodes again for the space of new blocks.
struct SpaceQueue(Arc<Semaphore>);

impl Default for SpaceQueue {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_STARTED_BYTES)))
    }
}

#[derive(Default)]
struct Lane {
    started: RefCell<StartedRequests>,
    request_ended: Notify,
    waiting_count: Cell<usize>,
    /// Held by the first waiting request.
    order_lock: Mutex<()>,
}

/// Counts a started request until it is dropped.
pub(crate) struct AdmissionPermit<'a> {
    lane: &'a Lane,
    request_id: u64,
}

impl Drop for AdmissionPermit<'_> {
    fn drop(&mut self) {
        self.lane.started.borrow_mut().remove_request(self.request_id);
        if self.lane.waiting_count.get() > 0 {
            self.lane.request_ended.notify_one();
        }
    }
}

/// Keeps later requests from overtaking a waiting one, until it is dropped.
pub(crate) struct QueuePosition {
    volume: Rc<VolumeState>,
    cost: RequestCost,
    range: Range<u64>,
}

impl Drop for QueuePosition {
    fn drop(&mut self) {
        let waiting_count = &self.volume.admission.get_lane(self.cost).waiting_count;
        waiting_count
            .update(|count| count.checked_sub(1).expect("waiting_count includes this position"));
    }
}

impl VolumeAdmission {
    /// Lets later writes start while those of `stripe_index` wait for their refusal to become final.
    pub fn discount_writes(&self, stripe_index: StripeIndex) {
        let [_, lane] = &self.lanes;
        lane.discount_requests(stripe_index);
    }

    /// Moves a refused write of `stripe_index` from the started writes to the queue for space, so that it
    /// delays no overwrite or discard. That queue limits the demand for space, which avoids `ENOSPC`.
    pub async fn enter_space_queue(
        &self,
        stripe_index: StripeIndex,
        new_block_count: usize,
    ) -> OwnedSemaphorePermit {
        self.discount_writes(stripe_index);
        let cost_bytes = MAX_STARTED_BYTES.min(new_block_count * BLOCK_BYTES) as u32;
        let permit = Arc::clone(&self.space_queue.0).acquire_many_owned(cost_bytes).await;
        permit.expect("the semaphore is never closed")
    }

    pub fn count_started_read_bytes(&self) -> usize {
        let [lane, _] = &self.lanes;
        lane.started.borrow().counted_bytes()
    }

    fn get_lane(&self, cost: RequestCost) -> &Lane {
        &self.lanes[usize::from(cost.is_write)]
    }
}

impl Lane {
    fn has_capacity(&self) -> bool {
        self.started.borrow().counted_bytes() < MAX_STARTED_BYTES
    }

    fn discount_requests(&self, stripe_index: StripeIndex) {
        self.started.borrow_mut().discount_blocked_requests(|index| index == stripe_index.get());
        self.request_ended.notify_one();
    }

    fn start_request(&self, work_bytes: usize, range: &Range<u64>) -> AdmissionPermit<'_> {
        let started_bytes = self.started.borrow().counted_bytes();
        assert!(
            self.has_capacity(),
            "started_bytes={started_bytes} is not below {MAX_STARTED_BYTES}"
        );
        let stripe_indexes = get_touched_indexes(range, STRIPE_BYTES);
        let request_id = self.started.borrow_mut().add_request(stripe_indexes, work_bytes);
        AdmissionPermit { lane: self, request_id }
    }
}

impl VolumeState {
    /// Starts the request if it need not wait, and gives it a position in the queue otherwise.
    pub fn try_admit_request(
        self: &Rc<Self>,
        cost: RequestCost,
        range: &Range<u64>,
    ) -> Result<AdmissionPermit<'_>, QueuePosition> {
        let (admission, limits) = (&self.admission, self.get_limits());
        let lane = admission.get_lane(cost);
        let is_within_limits = || {
            limits == VolumeLimits::default()
                || (admission.limiter_lock.try_lock().is_ok()
                    && admission
                        .limiter
                        .borrow_mut()
                        .admit_request(limits, cost, Instant::now())
                        .is_ok())
        };
        if lane.waiting_count.get() == 0 && lane.has_capacity() && is_within_limits() {
            return Ok(lane.start_request(cost.work_bytes, range));
        }
        lane.waiting_count.update(|count| count + 1);
        Err(QueuePosition { volume: self.clone(), cost, range: range.clone() })
    }

    /// Requests start in the order in which these futures are first polled. One that
    /// `is_abandoned` will fail, so it does not wait for the volume's limits.
    pub async fn wait_for_admission(
        &self,
        position: QueuePosition,
        is_abandoned: impl Fn() -> bool,
    ) -> AdmissionPermit<'_> {
        let (admission, cost, start_time) = (&self.admission, position.cost, Instant::now());
        let lane = admission.get_lane(cost);
        let _order_guard = lane.order_lock.lock().await;
        self.wait_for_capacity(lane).await;
        let _limiter_guard = admission.limiter_lock.lock().await;
        while !is_abandoned() {
            let (limits, now) = (self.get_limits(), Instant::now());
            let Err(time) = admission.limiter.borrow_mut().admit_request(limits, cost, now) else {
                break;
            };
            let time = time.min(now + ABANDON_CHECK_INTERVAL);
            timeout_at(time, self.context.cluster.wait_for_state_change()).await.ok();
        }
        self.record_queue_time(start_time.elapsed());
        lane.start_request(cost.work_bytes, &position.range)
    }

    async fn wait_for_capacity(&self, lane: &Lane) {
        let cluster = &self.context.cluster;
        // Reads, and the plans of writes, can fall through to each ancestor.
        let is_unavailable = |index| {
            let mut readers =
                Reader::new(&self.context, self.volume_id, ReadTarget::Head).iter_chain();
            readers.any(|reader| {
                cluster.is_stripe_unavailable(reader.volume_id, StripeIndex::new(index))
            })
        };
        loop {
            if !lane.has_capacity() && cluster.has_outage() {
                lane.started.borrow_mut().discount_blocked_requests(is_unavailable);
            } else if !lane.has_capacity() && lane.started.borrow().has_blocked_request() {
                // Requests that have started since then can wait for its block locks.
                lane.started.borrow_mut().discount_blocked_requests(|_| false);
            }
            if lane.has_capacity() {
                return;
            }
            tokio::select! {
                biased;
                () = lane.request_ended.notified() => {}
                () = cluster.wait_for_outage() => {}
            }
        }
    }

    /// Fails if `handle` is abandoned while the request waits on a volume that has limits.
    pub async fn admit_request(
        self: &Rc<Self>,
        handle: &HandleState,
        cost: RequestCost,
        range: &Range<u64>,
    ) -> Result<AdmissionPermit<'_>, VolumeError> {
        let position = match self.try_admit_request(cost, range) {
            Ok(permit) => return Ok(permit),
            Err(position) => position,
        };
        let is_abandoned = || handle.is_abandoned();
        // Boxed to keep the future of the common case small.
        let permit = Box::pin(self.wait_for_admission(position, is_abandoned)).await;
        if is_abandoned() && self.has_rate_limits() {
            return Err(VolumeError::StaleRequest { holder_name: None });
        }
        Ok(permit)
    }

    pub fn record_queue_time(&self, duration: Duration) {
        let microseconds = duration.as_micros() as u64;
        self.counters.borrow_mut().queued_microseconds += microseconds;
        self.context.counters.borrow_mut().requests.queued_microseconds += microseconds;
    }

    pub fn has_rate_limits(&self) -> bool {
        self.get_limits() != VolumeLimits::default()
    }

    fn get_limits(&self) -> VolumeLimits {
        let state = self.context.cluster.state();
        state.get_volume(self.volume_id).map(|entry| entry.limits).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::{Duration, Instant, Lane, RateLimiter, RequestCost, VolumeLimits};

    const MIB: usize = 1 << 20;

    /// Returns how many requests start within `duration` after `time`, and advances it.
    fn count_admitted(
        limiter: &mut RateLimiter,
        limits: VolumeLimits,
        cost: RequestCost,
        time: &mut Instant,
        duration: Duration,
    ) -> usize {
        let (end_time, mut count) = (*time + duration, 0);
        while *time < end_time {
            match limiter.admit_request(limits, cost, *time) {
                Ok(()) => count += 1,
                Err(start_time) => *time = start_time.min(end_time),
            }
        }
        count
    }

    #[test]
    fn starts_twice_as_many_large_writes_as_reads() {
        let counts = [false, true].map(|is_write| {
            let (lane, cost) = (Lane::default(), RequestCost::from_transfer(is_write, MIB));
            let start_request =
                || lane.has_capacity().then(|| lane.start_request(cost.work_bytes, &(0..1)));
            Vec::from_iter(std::iter::from_fn(start_request)).len()
        });

        assert_eq!(counts, [8, 16]);
    }

    #[test]
    fn admits_burst_and_then_lower_of_both_rates() {
        let limits = VolumeLimits { max_iops: Some(100), max_bandwidth: Some(8 * MIB as u64) };
        let counts = [4096, MIB].map(|length_bytes| {
            let (mut limiter, mut time) = (RateLimiter::default(), Instant::now());
            let cost = RequestCost::from_transfer(true, length_bytes);
            [(); 2].map(|()| {
                count_admitted(&mut limiter, limits, cost, &mut time, Duration::from_secs(1))
            })
        });

        assert_eq!(counts, [[125, 100], [10, 8]]);
    }

    #[test]
    fn forgets_debt_of_large_request_when_limit_changes() {
        let (mut limiter, now) = (RateLimiter::default(), Instant::now());
        let cost = RequestCost::from_transfer(false, 32 * MIB);
        let create_limits = |rate| VolumeLimits { max_iops: None, max_bandwidth: Some(rate) };
        assert_eq!(limiter.admit_request(create_limits(1 << 16), cost, now), Ok(()));
        assert!(limiter.admit_request(create_limits(1 << 16), cost, now).is_err());

        assert_eq!(limiter.admit_request(create_limits(1 << 30), cost, now), Ok(()));
    }

    #[test]
    fn admits_discard_while_bandwidth_is_used_up() {
        let (mut limiter, now) = (RateLimiter::default(), Instant::now());
        let limits = VolumeLimits { max_iops: None, max_bandwidth: Some(1 << 16) };
        limiter.admit_request(limits, RequestCost::from_transfer(true, MIB), now).unwrap();

        let result = limiter.admit_request(limits, RequestCost::from_discard(1, 1 << 25), now);

        assert_eq!(result, Ok(()));
    }
}
