//! Decides when each request of one connection is sent.
//!
//! A request holds its part of the windows only from its transmission to its reply. Volumes that
//! wait for the connection's window are served by self-clocked fair queueing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::ops::Range;
use std::time::Duration;

use qblock_protocol::message::demand::{Demand, MAX_SMALL_COST_BYTES, MIN_PART_BYTES};
use qblock_protocol::timeouts::{SILENT_MEMBER_TIMEOUT, TARGET_REPLICA_LAG};
use qblock_protocol::{QUORUM_SIZE, REPLICA_COUNT, VolumeId, guard};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::Feedback;
use super::heavy_volume::MIN_WINDOW_BYTES as MIN_HEAVY_WINDOW_BYTES;
use super::path::{PathSample, PathWindow};
use super::volume_queue::{LagTicket, QueuedRequest, VolumeQueue};
use super::window::INITIAL_WINDOW_BYTES;

/// Cost that volumes with hardly anything in flight may send beyond the windows, all together.
const UNSCHEDULED_BYTES: usize = 128 << 10;
/// Cost of the third copies that all volumes together may queue without waiting.
const MAX_SHARED_LAG_BYTES: usize = 8 << 20;
/// Bounds on one volume's part of that.
const MIN_LAG_SHARE_BYTES: usize = 128 << 10;
const MAX_LAG_SHARE_BYTES: usize = 2 << 20;
/// While a connection's third copies cost less, a volume that was idle may queue the largest share.
const MAX_BURST_LAG_BYTES: usize = 2 * MAX_SHARED_LAG_BYTES;
/// On a slow node, a volume that has waited this long may use the whole window of the connection.
const OVERDUE_TIME: Duration = Duration::from_millis(500);
const MAX_COMPARED_VOLUMES: usize = 64;
/// Third copies get one turn in this many, so that they cannot starve.
const COPY_TURN_PERIOD: u64 = 8;
/// Cost of the third copies that are kept for a node that has stalled.
const MAX_LAG_BYTES: usize = 64 << 20;
/// A node has stalled once it is silent for this multiple of its latency, and for the minimum.
const STALL_LATENCY_FACTOR: u32 = 4;
const MIN_STALL_TIME: Duration = Duration::from_millis(25);
/// A write that is still required after this time is unlikely to become a third copy.
const EXTRA_REQUEST_DELAY: Duration = Duration::from_millis(25);
/// A request delays the next by this time for each multiple of the window beyond two that it costs.
const PACING_PERIOD: Duration = Duration::from_millis(10);
const MAX_PACING_DELAY: Duration = Duration::from_millis(250);
/// Time constant of the mean latency.
const LATENCY_PERIOD: Duration = Duration::from_millis(500);
/// A reply with this latency shows that the node is working through a long queue.
const QUEUED_REPLY_LATENCY: Duration = Duration::from_secs(1);

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum SchedulerAction<T> {
    Send(T),
    /// The request will never be sent.
    Skip {
        call_id: u64,
    },
    /// The request was sent, and its reply is no longer awaited.
    Expire {
        call_id: u64,
    },
    ReleaseWrite(LagTicket),
    /// Call [`Scheduler::handle_timer`] at this time.
    StartTimer(Instant),
}

/// The state of one connection's flow control.
#[derive(Clone, Copy, Debug)]
pub struct FlowStatus {
    /// The node's latest grant for each volume, plus the part in transit.
    pub granted_bytes: usize,
    pub path_window_bytes: usize,
    pub in_flight_cost: usize,
    /// Cost of the requests that wait for a window, and of the third copies among them.
    pub queued_cost: usize,
    pub lag_cost: usize,
    /// Time from transmission to reply, averaged over time and not over requests.
    pub latency: Duration,
    /// Whether the node reports that it is saturated at a small part of its earlier speed.
    pub is_degraded: bool,
    /// Whether the latest reply reported small requests of another volume than its own.
    pub is_shared: bool,
    /// The start of the period in which the node has owed a reply and sent none.
    pub silence_start_time: Option<Instant>,
    /// Time from which the caller should ask whether the node's disk works.
    pub probe_time: Option<Instant>,
    /// Time from which the node counts as stalled unless it replies. `None` if it owes no reply.
    pub stall_time: Option<Instant>,
}

/// What flow control has done since these totals were last taken.
#[derive(Debug, Default)]
pub struct FlowTotals {
    pub skipped_count: u64,
    /// The time that each volume's requests waited for windows. A message counts for its share of
    /// the members that a request asks.
    pub queue_times: BTreeMap<VolumeId, Duration>,
}

impl FlowTotals {
    pub fn merge(&mut self, other: Self) {
        self.skipped_count += other.skipped_count;
        for (volume_id, duration) in other.queue_times {
            *self.queue_times.entry(volume_id).or_default() += duration;
        }
    }
}

pub(crate) struct Scheduler<T> {
    pub totals: FlowTotals,
    /// Has an entry for each volume with a request that is queued or in flight.
    volumes: FxHashMap<VolumeId, Volume<T>>,
    /// The volumes that wait only for the connection's window.
    ready_volumes: BTreeSet<ReadyKey>,
    sent_count: u64,
    virtual_time: u64,
    sent_requests: FxHashMap<u64, SentRequest>,
    granted_bytes: usize,
    /// Caps the windows and the unscheduled cost.
    pub max_window_bytes: usize,
    path: PathWindow,
    is_degraded: bool,
    is_shared: bool,
    /// Volumes with a backlog send nothing before this time.
    pacing_time: Instant,
    timer_time: Option<Instant>,
    /// The queued writes that were their volume's only required request, with the time from which they
    /// need no window. The earliest is first.
    lone_requests: VecDeque<(Instant, VolumeId, u64)>,
    /// Set while nothing may be sent, to the start of that period.
    suspension_time: Option<Instant>,
    scheduled_cost: usize,
    unscheduled_cost: usize,
    queued_cost: usize,
    lag_cost: usize,
    /// For reads and for writes, because a node with a hung disk still answers some reads.
    progress: [Progress; 2],
    latency: Duration,
    last_reply_time: Instant,
    /// The latest time at which the node's disk was known to work.
    pub disk_progress_time: Instant,
    /// The latest sign that the node is working through a long queue, which extends all timeouts.
    pub last_progress_time: Option<Instant>,
    last_ticket_id: u64,
    actions: VecDeque<SchedulerAction<T>>,
}

struct Volume<T> {
    queue: VolumeQueue<T>,
    in_flight_cost: usize,
    /// Set while the volume is in `ready_volumes`.
    ready_key: Option<ReadyKey>,
    sent_count: u64,
    /// Set until a request has waited in the queue.
    is_new: bool,
    /// The latest request that was sent beyond the windows because it had waited alone.
    extra_call_id: Option<u64>,
}

/// The order in which volumes are served.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct ReadyKey {
    /// Set if the volume has only third copies, and no write waits for them.
    is_deferred: bool,
    finish_tag: u64,
    volume_id: VolumeId,
}

struct SentRequest {
    volume_id: VolumeId,
    cost: usize,
    is_write: bool,
    is_scheduled: bool,
    send_time: Instant,
}

#[derive(Clone, Copy)]
struct Progress {
    in_flight_count: usize,
    /// The latest reply, or the first request after all were answered.
    time: Instant,
}

impl<T> Default for Volume<T> {
    fn default() -> Self {
        Self {
            queue: VolumeQueue::default(),
            in_flight_cost: 0,
            ready_key: None,
            sent_count: 0,
            is_new: true,
            extra_call_id: None,
        }
    }
}

impl<T> Scheduler<T> {
    pub fn new(now: Instant) -> Self {
        Self {
            totals: FlowTotals::default(),
            volumes: FxHashMap::default(),
            ready_volumes: BTreeSet::new(),
            sent_count: 0,
            virtual_time: 0,
            sent_requests: FxHashMap::default(),
            granted_bytes: INITIAL_WINDOW_BYTES,
            max_window_bytes: usize::MAX,
            path: PathWindow::new(now),
            is_degraded: false,
            is_shared: false,
            pacing_time: now,
            timer_time: None,
            lone_requests: VecDeque::new(),
            suspension_time: None,
            scheduled_cost: 0,
            unscheduled_cost: 0,
            queued_cost: 0,
            lag_cost: 0,
            progress: [Progress { in_flight_count: 0, time: now }; 2],
            latency: Duration::ZERO,
            last_reply_time: now,
            disk_progress_time: now,
            last_progress_time: None,
            last_ticket_id: 0,
            actions: VecDeque::new(),
        }
    }

    pub fn clear_requests(&mut self, now: Instant) {
        *self = Self { totals: mem::take(&mut self.totals), ..Self::new(now) };
    }

    pub fn poll_action(&mut self) -> Option<SchedulerAction<T>> {
        self.actions.pop_front()
    }

    pub fn get_status(&self) -> FlowStatus {
        let stall_duration = self.get_stall_duration();
        FlowStatus {
            granted_bytes: self.granted_bytes,
            path_window_bytes: self.path.bytes(),
            in_flight_cost: self.scheduled_cost + self.unscheduled_cost,
            queued_cost: self.queued_cost,
            lag_cost: self.lag_cost,
            latency: self.latency,
            is_degraded: self.is_degraded,
            is_shared: self.is_shared,
            silence_start_time: self.get_silence_start(),
            probe_time: self.get_stall_start().map(|time| time + stall_duration / 2),
            stall_time: self.get_stall_start().map(|time| time + stall_duration),
        }
    }

    pub fn set_suspended(&mut self, is_suspended: bool, now: Instant) {
        self.suspension_time = is_suspended.then_some(now);
        self.send_queued_requests(now);
    }

    /// Returns `message` if it is to be sent at once, and queues it otherwise.
    pub fn submit_request(
        &mut self,
        call_id: u64,
        demand: Demand,
        message: T,
        now: Instant,
    ) -> Option<T> {
        let (volume_id, cost) = (demand.volume_id, demand.compute_cost());
        // A node that has become slow would otherwise receive full windows from all connections, and
        // could lower its grant only after seconds of work.
        if self.get_silence_start().is_some_and(|time| now >= time + self.get_stall_duration()) {
            self.path.restart();
        }
        if self.volumes.is_empty() {
            self.path.record_idleness();
        }
        let has_connection_window = self.ready_volumes.is_empty() && self.has_window(1);
        let volume = self.volumes.entry(volume_id).or_default();
        let is_scheduled = has_connection_window
            && volume.in_flight_cost < self.granted_bytes
            && (volume.is_new || now >= self.pacing_time);
        let is_light = volume.in_flight_cost.max(self.unscheduled_cost) + cost
            <= UNSCHEDULED_BYTES.min(self.max_window_bytes);
        if volume.queue.is_empty() && self.suspension_time.is_none() && (is_scheduled || is_light) {
            volume.in_flight_cost += cost;
            self.record_transmission(call_id, &demand, is_scheduled, now);
            return Some(message);
        }
        if demand.is_write()
            && !volume.queue.is_awaited()
            && guard!("flow.lone-request-needs-no-window")
        {
            self.lone_requests.push_back((now + EXTRA_REQUEST_DELAY, volume_id, call_id));
        }
        volume.queue.push_request(call_id, demand, message, now);
        self.queued_cost += cost;
        self.update_volume(volume_id);
        self.send_queued_requests(now);
        self.send_lone_requests(now);
        None
    }

    /// Returns the payload beyond which the volume should split a write into several requests.
    ///
    /// A volume that does not yet wait for a slow or congested node sends it whole stripes. The windows
    /// would admit one part in each round trip, and each of those takes as long as the first.
    pub fn get_part_bytes(&self, volume_id: VolumeId) -> usize {
        let is_waiting = self.volumes.get(&volume_id).is_some_and(|it| it.queue.is_awaited());
        let is_congested = self.granted_bytes < MIN_HEAVY_WINDOW_BYTES;
        match self.granted_bytes {
            _ if !is_waiting && (is_congested || self.latency >= MIN_STALL_TIME) => usize::MAX,
            ..INITIAL_WINDOW_BYTES => MIN_PART_BYTES,
            granted_bytes => granted_bytes,
        }
    }

    pub fn is_in_flight(&self, call_id: u64) -> bool {
        self.sent_requests.contains_key(&call_id)
    }

    /// Frees the request's windows. A refusal has no `feedback`.
    pub fn handle_reply(&mut self, call_id: u64, feedback: Option<Feedback>, now: Instant) {
        let Some(request) = self.sent_requests.remove(&call_id) else { return };
        let latency = now - request.send_time;
        let interval = now - self.last_reply_time;
        let weight = interval.div_duration_f64(interval + LATENCY_PERIOD);
        self.latency = self.latency.mul_f64(1.0 - weight) + latency.mul_f64(weight);
        self.last_reply_time = now;
        self.progress[usize::from(request.is_write)].time = now;
        if latency >= QUEUED_REPLY_LATENCY {
            self.last_progress_time = Some(now);
        }
        if let Some(Feedback { window_bytes, service_time, is_degraded, is_shared }) = feedback {
            self.is_shared = is_shared;
            (self.granted_bytes, self.is_degraded) =
                (self.path.extend_grant(window_bytes.max(1)), is_degraded);
            let sample = PathSample {
                send_time: request.send_time,
                service_time,
                in_flight_cost: self.scheduled_cost,
                volume_count: self.volumes.len(),
                waiting_count: self.ready_volumes.len(),
            };
            self.path.record_reply(sample, now);
        }
        if self.lag_cost > 0 {
            let share_bytes = self.get_lag_share();
            self.remove_requests(request.volume_id, |queue| {
                queue.remove_expired_copy(share_bytes, now)
            });
        }
        self.release_windows(&request);
        self.send_queued_requests(now);
    }

    pub fn handle_timer(&mut self, now: Instant) {
        self.timer_time = None;
        self.send_queued_requests(now);
        self.send_lone_requests(now);
    }

    /// Removes a request from its queue, if it is still there.
    pub fn withdraw_request(&mut self, call_id: u64, volume_id: VolumeId) {
        if self.queued_cost > 0 {
            self.remove_requests(volume_id, |queue| {
                queue.remove_last_match(|request| request.call_id == call_id)
            });
        }
    }

    /// Returns the latest time at which a call that started at `start_time` came closer to its
    /// reply. `is_flow_controlled` tells whether it was passed to [`Self::submit_request`].
    pub fn get_progress_time(
        &self,
        call_id: u64,
        is_flow_controlled: bool,
        start_time: Instant,
    ) -> Instant {
        let own_time = match self.sent_requests.get(&call_id) {
            Some(request) => request.send_time,
            None if is_flow_controlled && guard!("flow.progress-extends-timeout") => {
                self.last_reply_time.max(start_time)
            }
            None => start_time,
        };
        self.last_progress_time.map_or(own_time, |time| time.max(own_time))
    }

    /// Frees the windows of the requests that have made no progress for `timeout`, which the node
    /// or the network must have lost.
    pub fn expire_requests(&mut self, timeout: Duration, now: Instant) {
        if self.last_progress_time.is_some_and(|time| now < time + timeout) {
            return;
        }
        let is_expired = |_: &u64, request: &mut SentRequest| now >= request.send_time + timeout;
        let expired: Vec<_> = self.sent_requests.extract_if(is_expired).collect();
        for (call_id, request) in expired {
            self.release_windows(&request);
            self.actions.push_back(SchedulerAction::Expire { call_id });
        }
        self.send_queued_requests(now);
    }

    pub fn is_write_queued(&self, volume_id: VolumeId, block_indexes: &Range<u32>) -> bool {
        self.volumes
            .get(&volume_id)
            .is_some_and(|volume| volume.queue.has_required_write(block_indexes))
    }

    /// Makes the queued writes to `block_indexes` third copies, because their write has its certificate.
    /// Returns a ticket if the write must wait for its `ReleaseWrite` or be skipped. Sends
    /// `follower` directly after the last of them.
    ///
    /// A stalled node delays no write. Its third copies are kept for `SILENT_MEMBER_TIMEOUT`.
    pub fn handle_quorum(
        &mut self,
        volume_id: VolumeId,
        block_indexes: &Range<u32>,
        follower: Option<T>,
        now: Instant,
    ) -> Option<LagTicket> {
        let queue = &mut self.volumes.get_mut(&volume_id)?.queue;
        let cost = queue.mark_third_copies(block_indexes, follower, now);
        self.lag_cost += cost;
        if cost == 0 || self.check_stall(volume_id, now) {
            return None;
        }
        self.last_ticket_id += 1;
        let ticket = LagTicket(self.last_ticket_id);
        let share_bytes = self.get_lag_share();
        let queue = &mut self.volumes.get_mut(&volume_id)?.queue;
        let is_burst = queue.get_total_lag_cost() <= MAX_LAG_SHARE_BYTES
            && self.lag_cost <= MAX_BURST_LAG_BYTES
            && guard!("flow.burst-of-idle-volume");
        let must_wait = !is_burst && queue.add_waiting_write(ticket, cost, share_bytes, now);
        self.update_volume(volume_id);
        must_wait.then_some(ticket).filter(|_| guard!("flow.bounded-lag"))
    }

    /// If the node has stalled, releases the volume's waiting writes, skips the third copies beyond
    /// the limits of time and memory, and returns `true`.
    pub fn check_stall(&mut self, volume_id: VolumeId, now: Instant) -> bool {
        if self.get_status().stall_time.is_none_or(|time| now < time) {
            return false;
        }
        let expiry_time = now.checked_sub(SILENT_MEMBER_TIMEOUT);
        let mut excess_cost = self.lag_cost.saturating_sub(MAX_LAG_BYTES);
        let expiry_time = expiry_time.filter(|&time| self.get_stall_start() <= Some(time));
        self.remove_requests(volume_id, |queue| {
            queue.handle_stall();
            let request =
                queue.remove_copy_before(if excess_cost > 0 { now } else { expiry_time? })?;
            excess_cost = excess_cost.saturating_sub(request.demand.compute_cost());
            Some(request)
        });
        true
    }

    /// Skips the queued third copies that touch `block_indexes`.
    pub fn skip_third_copies(&mut self, volume_id: VolumeId, block_indexes: &Range<u32>) {
        self.remove_requests(volume_id, |queue| {
            queue.remove_last_match(|request| {
                request.quorum_time.is_some() && request.demand.overlaps(block_indexes)
            })
        });
    }

    /// Returns a volume's part of the cost that the connection sends within `TARGET_REPLICA_LAG`.
    fn get_lag_share(&self) -> usize {
        let round_trip_count = TARGET_REPLICA_LAG.div_duration_f64(self.latency);
        let lag_bytes =
            ((self.scheduled_cost as f64 * round_trip_count) as usize).min(MAX_SHARED_LAG_BYTES);
        (lag_bytes / self.volumes.len()).clamp(MIN_LAG_SHARE_BYTES, MAX_LAG_SHARE_BYTES)
    }

    /// Skips each request that `remove_request` returns.
    fn remove_requests(
        &mut self,
        volume_id: VolumeId,
        mut remove_request: impl FnMut(&mut VolumeQueue<T>) -> Option<QueuedRequest<T>>,
    ) {
        while let Some(volume) = self.volumes.get_mut(&volume_id)
            && let Some(request) = remove_request(&mut volume.queue)
        {
            self.record_removal(&request);
            self.totals.skipped_count += u64::from(request.quorum_time.is_some());
            self.actions.push_back(SchedulerAction::Skip { call_id: request.call_id });
        }
        self.update_volume(volume_id);
    }

    fn get_stall_duration(&self) -> Duration {
        (self.latency * STALL_LATENCY_FACTOR).max(MIN_STALL_TIME)
    }

    fn get_stall_start(&self) -> Option<Instant> {
        self.get_silence_start().map(|time| time.max(self.disk_progress_time))
    }

    fn get_silence_start(&self) -> Option<Instant> {
        let awaited = self.progress.iter().filter(|progress| progress.in_flight_count > 0);
        self.suspension_time.or_else(|| awaited.map(|progress| progress.time).min())
    }

    /// A grant below half the cost of a request limits the connection, which always has room for one.
    fn has_window(&self, new_volume_count: usize) -> bool {
        let granted_bytes =
            self.granted_bytes.saturating_mul(2 * (self.volumes.len() + new_volume_count));
        self.suspension_time.is_none()
            && self.scheduled_cost < self.path.bytes().min(granted_bytes).min(self.max_window_bytes)
    }

    fn send_queued_requests(&mut self, now: Instant) {
        while !self.ready_volumes.is_empty() && self.has_window(0) {
            let key = self.select_volume(now);
            let volume_id = key.volume_id;
            let volume = self.volumes.get_mut(&volume_id).expect("a ready volume has an entry");
            if now < self.pacing_time && (key.is_deferred || !volume.is_new) {
                return self.start_timer(self.pacing_time);
            }
            self.ready_volumes.remove(&key);
            self.virtual_time = self.virtual_time.max(key.finish_tag);
            self.sent_count += 1;
            (volume.ready_key, volume.is_new) = (None, false);
            // Within the volume the turn is its own, so that it cannot always miss the connection's.
            volume.sent_count += 1;
            let prefers_oldest = volume.sent_count.is_multiple_of(COPY_TURN_PERIOD);
            let request = volume.queue.pop_request(prefers_oldest).expect("it has a request");
            self.send_request(request, now);
        }
    }

    /// A volume that needs the node for one write would otherwise wait a round trip for its own third
    /// copies, or for other volumes. It has one such request in flight, and those that must precede it.
    fn send_lone_requests(&mut self, now: Instant) {
        while let Some(&(time, volume_id, call_id)) = self.lone_requests.front() {
            if now < time {
                return self.start_timer(time);
            }
            self.lone_requests.pop_front();
            while self.suspension_time.is_none()
                && self.scheduled_cost < self.max_window_bytes
                && let Some(volume) = self.volumes.get_mut(&volume_id)
                && volume.extra_call_id.is_none_or(|id| !self.sent_requests.contains_key(&id))
                && let Some(request) = volume.queue.pop_for_lone_request(call_id)
            {
                volume.extra_call_id = Some(call_id);
                self.send_request(request, now);
            }
        }
    }

    fn start_timer(&mut self, time: Instant) {
        if self.timer_time.is_none_or(|timer_time| time < timer_time) {
            self.timer_time = Some(time);
            self.actions.push_back(SchedulerAction::StartTimer(time));
        }
    }

    /// `request` has left its queue.
    fn send_request(&mut self, request: QueuedRequest<T>, now: Instant) {
        let volume_id = request.demand.volume_id;
        let volume = self.volumes.get_mut(&volume_id).expect("a queued request has its volume");
        volume.in_flight_cost += request.demand.compute_cost();
        self.record_removal(&request);
        self.record_transmission(request.call_id, &request.demand, true, now);
        let member_count = if request.demand.is_write() { REPLICA_COUNT } else { QUORUM_SIZE };
        *self.totals.queue_times.entry(volume_id).or_default() +=
            (request.quorum_time.unwrap_or(now) - request.submit_time) / member_count as u32;
        self.actions.push_back(SchedulerAction::Send(request.message));
        self.actions.extend(request.follower.map(SchedulerAction::Send));
        self.update_volume(volume_id);
    }

    /// Returns the ready volume that is served next.
    fn select_volume(&self, now: Instant) -> ReadyKey {
        let first = *self.ready_volumes.first().expect("a volume is ready");
        let first_deferred = ReadyKey { is_deferred: true, ..ReadyKey::default() };
        let key = match self.sent_count % COPY_TURN_PERIOD {
            0 => None,
            turn if turn == COPY_TURN_PERIOD - 1 => {
                self.ready_volumes.range(first_deferred..).next()
            }
            _ if self.latency < MIN_STALL_TIME || self.volumes[&first.volume_id].is_new => None,
            // On a slow node, equal shares would make a volume wait longer with each request that
            // it adds. Volumes that have waited for long are therefore served in order.
            _ => (self.ready_volumes.range(..first_deferred).take(MAX_COMPARED_VOLUMES))
                .filter_map(|key| Some((self.volumes[&key.volume_id].queue.get_wait_start()?, key)))
                .min()
                .and_then(|(time, key)| (now > time + OVERDUE_TIME).then_some(key)),
        };
        key.copied().unwrap_or(first)
    }

    /// Releases the volume's writes, and restores the invariants of `volumes` and `ready_volumes`.
    fn update_volume(&mut self, volume_id: VolumeId) {
        let Some(volume) = self.volumes.get_mut(&volume_id) else { return };
        while let Some(ticket) = volume.queue.pop_released_write() {
            self.actions.push_back(SchedulerAction::ReleaseWrite(ticket));
        }
        let previous_key = volume.ready_key;
        let cost = volume.queue.get_first_cost();
        let is_overdue = |time| self.last_reply_time > time + OVERDUE_TIME;
        let has_window = previous_key.is_some()
            || volume.in_flight_cost < self.granted_bytes
            || (self.latency >= MIN_STALL_TIME
                && volume.queue.get_wait_start().is_some_and(is_overdue));
        volume.ready_key = cost.filter(|_| has_window).map(|cost| {
            // A volume that was idle has not used its share, so even a large request goes early.
            let cost = if volume.is_new { cost.min(MAX_SMALL_COST_BYTES) } else { cost };
            let finish_tag =
                previous_key.map_or(self.virtual_time + cost as u64, |key| key.finish_tag);
            ReadyKey { is_deferred: !volume.queue.is_awaited(), finish_tag, volume_id }
        });
        if volume.ready_key != previous_key {
            previous_key.inspect(|key| _ = self.ready_volumes.remove(key));
            self.ready_volumes.extend(volume.ready_key);
        }
        if cost.is_none() && volume.in_flight_cost == 0 {
            assert!(
                !volume.queue.is_awaited(),
                "a write waits for the empty queue of volume_id={volume_id}"
            );
            self.volumes.remove(&volume_id);
            let costs =
                [self.scheduled_cost, self.unscheduled_cost, self.queued_cost, self.lag_cost];
            assert!(
                !self.volumes.is_empty() || costs == [0; 4],
                "an idle connection has costs={costs:?}"
            );
        }
    }

    fn record_removal(&mut self, request: &QueuedRequest<T>) {
        let cost = request.demand.compute_cost();
        self.queued_cost -= cost;
        self.lag_cost -= request.quorum_time.map_or(0, |_| cost);
    }

    fn record_transmission(
        &mut self,
        call_id: u64,
        demand: &Demand,
        is_scheduled: bool,
        send_time: Instant,
    ) {
        let (volume_id, cost, is_write) =
            (demand.volume_id, demand.compute_cost(), demand.is_write());
        *self.get_in_flight_cost(is_scheduled) += cost;
        // One request from each of many connections would otherwise form a long queue on the node.
        let granted_bytes = self.granted_bytes.saturating_mul(self.volumes.len());
        if is_scheduled && granted_bytes < cost / 2 {
            let delay = PACING_PERIOD.mul_f64(cost as f64 / granted_bytes as f64 - 2.0);
            self.pacing_time = send_time + delay.min(MAX_PACING_DELAY);
        }
        let progress = &mut self.progress[usize::from(is_write)];
        if progress.in_flight_count == 0 {
            progress.time = send_time;
        }
        progress.in_flight_count += 1;
        let request = SentRequest { volume_id, cost, is_write, is_scheduled, send_time };
        self.sent_requests.insert(call_id, request);
    }

    fn release_windows(&mut self, request: &SentRequest) {
        *self.get_in_flight_cost(request.is_scheduled) -= request.cost;
        self.progress[usize::from(request.is_write)].in_flight_count -= 1;
        let volume = self.volumes.get_mut(&request.volume_id).expect("it has a request in flight");
        volume.in_flight_cost -= request.cost;
        self.update_volume(request.volume_id);
    }

    fn get_in_flight_cost(&mut self, is_scheduled: bool) -> &mut usize {
        if is_scheduled { &mut self.scheduled_cost } else { &mut self.unscheduled_cost }
    }
}
