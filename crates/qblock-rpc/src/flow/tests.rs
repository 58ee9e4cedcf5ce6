//! The grantor and the scheduler, on a virtual clock.

use std::time::Duration;

use qblock_protocol::message::demand::{Demand, DemandKind};
use qblock_protocol::timeouts::SILENT_MEMBER_TIMEOUT;
use qblock_protocol::{BLOCK_BYTES, PAGE_BYTES, VolumeId};
use tokio::time::Instant;

use super::{Feedback, LagTicket, Scheduler, SchedulerAction, WindowGrantor};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
const MILLISECOND: Duration = Duration::from_millis(1);

fn create_write(volume_index: u32, block_index: u32, payload_bytes: usize) -> Demand {
    let (kind, volume_id) = (DemandKind::Write, VolumeId::new(volume_index));
    Demand { kind, volume_id, block_indexes: block_index..block_index + 1, payload_bytes }
}

/// A scheduler whose messages are their call identifiers.
struct Connection {
    scheduler: Scheduler<u64>,
    now: Instant,
    demands: Vec<Demand>,
    sent_ids: Vec<u64>,
    answered_count: usize,
    skipped_ids: Vec<u64>,
    released_tickets: Vec<LagTicket>,
    timer_time: Option<Instant>,
}

impl Connection {
    fn new(max_window_bytes: usize) -> Self {
        let now = Instant::now();
        let mut scheduler = Scheduler::new(now);
        scheduler.max_window_bytes = max_window_bytes;
        let (demands, sent_ids, skipped_ids, released_tickets) = Default::default();
        let (answered_count, timer_time) = (0, None);
        Self {
            scheduler,
            now,
            demands,
            sent_ids,
            answered_count,
            skipped_ids,
            released_tickets,
            timer_time,
        }
    }

    fn submit_request(&mut self, demand: Demand) -> u64 {
        let call_id = self.demands.len() as u64;
        self.demands.push(demand.clone());
        self.sent_ids.extend(self.scheduler.submit_request(call_id, demand, call_id, self.now));
        self.perform_actions();
        call_id
    }

    fn submit_third_copy(&mut self, demand: Demand) -> Option<LagTicket> {
        self.submit_request(demand.clone());
        let Demand { volume_id, block_indexes, .. } = demand;
        let ticket = self.scheduler.handle_quorum(volume_id, &block_indexes, None, self.now);
        self.perform_actions();
        ticket
    }

    /// Answers the oldest request in flight.
    fn answer_request(&mut self, window_bytes: usize) {
        let feedback = Feedback {
            window_bytes,
            service_time: Duration::ZERO,
            is_degraded: false,
            is_shared: false,
        };
        self.scheduler.handle_reply(self.sent_ids[self.answered_count], Some(feedback), self.now);
        self.answered_count += 1;
        self.perform_actions();
    }

    fn perform_actions(&mut self) {
        while let Some(action) = self.scheduler.poll_action() {
            match action {
                SchedulerAction::Send(call_id) => self.sent_ids.push(call_id),
                SchedulerAction::Skip { call_id } | SchedulerAction::Expire { call_id } => {
                    self.skipped_ids.push(call_id);
                }
                SchedulerAction::ReleaseWrite(ticket) => self.released_tickets.push(ticket),
                SchedulerAction::StartTimer(time) => self.timer_time = Some(time),
            }
        }
    }
}

#[test]
fn sends_small_request_of_idle_volume_while_another_fills_window() {
    let mut connection = Connection::new(usize::MAX);
    (0..8).for_each(|index| _ = connection.submit_request(create_write(1, index, MIB)));

    let call_id = connection.submit_request(create_write(2, 0, PAGE_BYTES));

    assert_eq!(connection.sent_ids, [0, call_id]);
}

#[test]
fn shares_connection_by_cost_and_not_by_request_count() {
    let mut connection = Connection::new(1);
    for (volume_index, payload_bytes) in [(1, 512 * KIB), (2, PAGE_BYTES)] {
        for index in 0..1000 {
            connection.submit_request(create_write(volume_index, index, payload_bytes));
        }
    }

    (0..900).for_each(|_| connection.answer_request(MIB));

    let [first_cost, second_cost] = [1, 2].map(|index| {
        let demands = connection.sent_ids.iter().map(|&id| &connection.demands[id as usize]);
        let own = demands.filter(|demand| demand.volume_id == VolumeId::new(index));
        own.map(Demand::compute_cost).sum::<usize>()
    });
    assert!(first_cost.abs_diff(second_cost) < 2 * MIB, "{first_cost} {second_cost}");
}

#[test]
fn pauses_between_requests_that_exceed_window() {
    let mut connection = Connection::new(usize::MAX);
    (0..4).for_each(|index| _ = connection.submit_request(create_write(1, index, MIB)));
    let cost = connection.demands[0].compute_cost();
    connection.answer_request(cost / 4);

    connection.answer_request(cost / 4);

    assert_eq!(connection.sent_ids, [0, 1]);
    assert_eq!(connection.timer_time, Some(connection.now + 20 * MILLISECOND));
    connection.scheduler.handle_timer(connection.now + 20 * MILLISECOND);
    connection.perform_actions();
    assert_eq!(connection.sent_ids, [0, 1, 2]);
}

#[test]
fn sends_third_copies_after_required_requests_without_starving_them() {
    let mut connection = Connection::new(1);
    (0..3).for_each(|index| _ = connection.submit_third_copy(create_write(1, index, PAGE_BYTES)));
    (3..12).for_each(|index| _ = connection.submit_request(create_write(1, index, PAGE_BYTES)));

    (0..11).for_each(|_| connection.answer_request(MIB));

    assert_eq!(connection.sent_ids, [0, 3, 4, 5, 6, 7, 8, 9, 1, 10, 11, 2]);
}

#[test]
fn sends_required_request_before_third_copies_of_other_volumes() {
    let mut connection = Connection::new(1);
    (0..100).for_each(|index| _ = connection.submit_third_copy(create_write(index, 0, PAGE_BYTES)));
    let call_id = connection.submit_request(create_write(100, 0, MIB));

    connection.answer_request(MIB);

    assert_eq!(connection.sent_ids, [0, call_id]);
}

#[test]
fn serves_overdue_volume_of_slow_node_beyond_its_share() {
    let mut connection = Connection::new(1);
    (0..40).for_each(|index| _ = connection.submit_request(create_write(1, index, PAGE_BYTES)));
    connection.now += 600 * MILLISECOND;
    (0..40).for_each(|index| _ = connection.submit_request(create_write(2, index, PAGE_BYTES)));

    (0..32).for_each(|_| connection.answer_request(MIB));

    let later_count = connection.sent_ids.iter().filter(|&&call_id| call_id >= 40).count();
    assert!((4..=10).contains(&later_count), "sent_ids={:?}", connection.sent_ids);
}

#[test]
fn delays_write_until_lag_of_its_volume_is_within_limit() {
    let mut connection = Connection::new(1);
    let mut submit_copy = |volume_index, index| {
        connection.submit_third_copy(create_write(volume_index, index, 900 * KIB))
    };
    let tickets = [0, 1, 2, 3].map(|index| submit_copy(1, index));
    assert_eq!(tickets.map(|ticket| ticket.is_some()), [false, false, false, true]);
    assert_eq!(submit_copy(2, 0), None);

    (0..2).for_each(|_| connection.answer_request(MIB));

    assert_eq!(connection.released_tickets, [tickets[3].unwrap()]);
    assert_eq!(connection.skipped_ids, [0; 0]);
}

#[test]
fn sends_third_copies_of_waiting_write_before_later_required_requests() {
    let mut connection = Connection::new(1);
    let tickets =
        [0, 1, 2, 3].map(|index| connection.submit_third_copy(create_write(1, index, 900 * KIB)));
    connection.now += MILLISECOND;
    (4..8).for_each(|index| _ = connection.submit_request(create_write(1, index, PAGE_BYTES)));

    (0..2).for_each(|_| connection.answer_request(MIB));

    assert_eq!(connection.released_tickets, [tickets[3].unwrap()]);
    assert_eq!(connection.sent_ids, [0, 1, 4]);
}

#[test]
fn delays_no_burst_of_idle_volume_until_lag_of_connection_reaches_limit() {
    let mut connection = Connection::new(1);
    connection.submit_request(create_write(0, 0, PAGE_BYTES));
    connection.submit_request(create_write(0, 1, PAGE_BYTES));
    // This latency reduces each volume's share to its minimum.
    connection.now += 900 * MILLISECOND;
    connection.answer_request(MIB);

    let mut must_wait =
        |volume_index, index| connection.submit_third_copy(create_write(volume_index, index, MIB));
    assert_eq!([0, 1].map(|index| must_wait(1, index).is_some()), [false, true]);
    assert_eq!((2..40).find(|&volume_index| must_wait(volume_index, 0).is_some()), Some(15));
}

#[test]
fn keeps_copies_for_stalled_node_without_delay_and_skips_them_after_timeout() {
    let mut connection = Connection::new(1);
    connection.submit_request(create_write(1, 0, MIB));
    connection.now += 30 * MILLISECOND;
    assert!(
        (1..=8).all(|index| connection.submit_third_copy(create_write(1, index, MIB)).is_none())
    );
    assert_eq!(connection.skipped_ids, [0; 0]);
    connection.now += SILENT_MEMBER_TIMEOUT;

    connection.submit_third_copy(create_write(1, 9, MIB));

    assert_eq!(connection.skipped_ids, Vec::from_iter(1..=8));
}

#[test]
fn bounds_memory_of_copies_for_stalled_node() {
    let mut connection = Connection::new(1);
    connection.submit_request(create_write(1, 0, MIB));
    connection.now += 30 * MILLISECOND;

    (1..200).for_each(|index| _ = connection.submit_third_copy(create_write(1, index, MIB)));

    assert!((63 * MIB - 64 * KIB..=64 * MIB).contains(&connection.scheduler.get_status().lag_cost));
}

/// Runs a disk of `bytes_per_second` for two seconds, on which each heavy volume fills its window.
/// Returns the last feedback and the last delay of a light volume.
fn run_disk(
    grantor: &mut WindowGrantor,
    now: &mut Instant,
    bytes_per_second: usize,
    heavy_count: u32,
    has_light_volume: bool,
) -> (Feedback, Duration) {
    let end_time = *now + Duration::from_secs(2);
    loop {
        let block_count = grantor.get_window_bytes().div_ceil(BLOCK_BYTES) as u32;
        let heavy = (0..heavy_count * block_count)
            .map(|index| create_write(1 + index % heavy_count, 0, 2 * BLOCK_BYTES));
        let light = has_light_volume.then(|| create_write(0, 0, PAGE_BYTES));
        let arrivals: Vec<_> =
            heavy.chain(light).map(|demand| grantor.record_arrival(&demand, true, *now)).collect();
        let queued_bytes = (heavy_count * block_count) as usize * BLOCK_BYTES;
        let delay = Duration::from_secs_f64(queued_bytes as f64 / bytes_per_second as f64);
        *now += delay;
        let replies = arrivals.into_iter().map(|arrival| grantor.record_reply(arrival, *now));
        let feedback = replies.reduce(|_, last| last).expect("a heavy volume has a request");
        if *now >= end_time {
            return (feedback, delay);
        }
    }
}

#[test]
fn keeps_delay_near_target_at_any_speed_and_volume_count() {
    for (bytes_per_second, heavy_count) in [(50 * MIB, 1), (200 * MIB, 1), (1000 * MIB, 20)] {
        let (mut grantor, mut now) = (WindowGrantor::default(), Instant::now());

        let (_, delay) = run_disk(&mut grantor, &mut now, bytes_per_second, heavy_count, false);

        assert!((25 * MILLISECOND..75 * MILLISECOND).contains(&delay), "delay={delay:?}");
    }
}

#[test]
fn lowers_window_of_heavy_volume_only_while_it_delays_light_volume() {
    let (mut grantor, mut now) = (WindowGrantor::default(), Instant::now());
    // The first request shows that an idle disk takes no time.
    let arrival = grantor.record_arrival(&create_write(0, 0, PAGE_BYTES), true, now);
    grantor.record_reply(arrival, now);
    let mut get_delay = |has_light| run_disk(&mut grantor, &mut now, 500 * MIB, 1, has_light).1;

    let delays = [false, true, false, false].map(&mut get_delay);

    assert!(delays[1] < 2 * MILLISECOND, "delays={delays:?}");
    assert!(delays[0].min(delays[3]) > 5 * MILLISECOND, "delays={delays:?}");
}

#[test]
fn reports_degradation_only_while_saturated_at_fraction_of_earlier_speed() {
    let (mut grantor, mut now) = (WindowGrantor::default(), Instant::now());

    let results = [400, 200, 40, 40, 400].map(|mib_per_second| {
        run_disk(&mut grantor, &mut now, mib_per_second * MIB, 4, false).0.is_degraded
    });

    assert_eq!([results[0], results[1], results[3], results[4]], [false, false, true, false]);
}

/// Runs `requests`, which all arrive at once and take `latency`, and returns the window.
fn run_batch(
    grantor: &mut WindowGrantor,
    now: &mut Instant,
    requests: impl Iterator<Item = Demand>,
    latency: Duration,
) -> usize {
    let arrivals =
        Vec::from_iter(requests.map(|demand| grantor.record_arrival(&demand, true, *now)));
    *now += latency;
    arrivals.into_iter().for_each(|arrival| _ = grantor.record_reply(arrival, *now));
    grantor.get_window_bytes()
}

#[test]
fn keeps_window_of_node_whose_pauses_delay_minority_of_requests() {
    let (mut grantor, mut now) = (WindowGrantor::default(), Instant::now());

    // The node runs for 20 ms, and then pauses for 180 ms with one batch in flight.
    let windows = [4, 4, 4, 4, 184].into_iter().cycle().take(500).map(|milliseconds| {
        let requests = (0..24).map(|index| create_write(index, 0, BLOCK_BYTES));
        run_batch(&mut grantor, &mut now, requests, milliseconds * MILLISECOND)
    });

    let window_bytes = windows.min().unwrap();
    assert!(window_bytes >= MIB, "window_bytes={window_bytes}");
}

#[test]
fn admits_several_stripes_of_busy_volume_whose_bursts_delay_light_volume() {
    let (mut grantor, mut now) = (WindowGrantor::default(), Instant::now());

    // Eight busy volumes take turns, so that one of them causes most of each interval's cost.
    let windows = (0..400).map(|index| {
        let requests = [create_write(0, 0, PAGE_BYTES), create_write(1 + index % 8, 0, 2 * MIB)];
        run_batch(&mut grantor, &mut now, requests.into_iter(), 10 * MILLISECOND)
    });

    let window_bytes = windows.skip(100).min().unwrap();
    assert!(window_bytes >= 3 * MIB, "window_bytes={window_bytes}");
}

#[test]
fn spreads_lag_of_stall_over_following_writes() {
    let mut connection = Connection::new(1);
    connection.submit_request(create_write(1, 0, MIB));
    connection.now += 30 * MILLISECOND;
    (1..40).for_each(|index| _ = connection.submit_third_copy(create_write(1, index, MIB)));
    connection.answer_request(MIB);
    let ticket = (40..).find_map(|index| connection.submit_third_copy(create_write(1, index, MIB)));

    (0..2).for_each(|_| connection.answer_request(MIB));

    assert_eq!(connection.released_tickets, [ticket.unwrap()]);
    assert!(connection.scheduler.get_status().lag_cost > 38 * MIB);
}

#[test]
fn lowers_window_of_connection_whose_node_has_stalled() {
    let mut connection = Connection::new(usize::MAX);
    for index in 0..4 {
        connection.now += 200 * MILLISECOND;
        connection.submit_request(create_write(1, index, PAGE_BYTES));
        connection.answer_request(MIB);
    }
    connection.submit_request(create_write(1, 0, PAGE_BYTES));
    assert_eq!(connection.scheduler.get_status().path_window_bytes, 3 * MIB);
    connection.now += 30 * MILLISECOND;

    connection.submit_request(create_write(1, 1, PAGE_BYTES));

    assert_eq!(connection.scheduler.get_status().path_window_bytes, MIB);
}

#[test]
fn keeps_window_of_idle_connection_whose_single_requests_are_late() {
    let mut connection = Connection::new(usize::MAX);

    for milliseconds in [1, 200, 200, 200] {
        connection.now += 1000 * MILLISECOND;
        connection.submit_request(create_write(1, 0, PAGE_BYTES));
        connection.now += milliseconds * MILLISECOND;
        connection.answer_request(MIB);
    }

    assert!(connection.scheduler.get_status().path_window_bytes >= MIB);
}

#[test]
fn sends_whole_stripes_to_congested_node_unless_volume_waits_for_it() {
    let (mut connection, volume_id) = (Connection::new(usize::MAX), VolumeId::new(1));
    connection.submit_request(create_write(1, 0, PAGE_BYTES));
    connection.answer_request(PAGE_BYTES);
    (0..2).for_each(|index| _ = connection.submit_third_copy(create_write(1, index, MIB)));
    assert_eq!(connection.scheduler.get_part_bytes(volume_id), usize::MAX);

    connection.submit_request(create_write(1, 2, MIB));

    assert!(connection.scheduler.get_part_bytes(volume_id) < MIB);
}

#[test]
fn sends_one_lone_required_write_beyond_windows_after_delay() {
    let mut connection = Connection::new(usize::MAX);
    (0..3).for_each(|index| _ = connection.submit_third_copy(create_write(1, index, 512 * KIB)));
    let mut wait_for_request = |block_index| {
        connection.submit_request(create_write(1, block_index, PAGE_BYTES));
        connection.now += 25 * MILLISECOND;
        assert_eq!(connection.timer_time, Some(connection.now));
        connection.scheduler.handle_timer(connection.now);
        connection.perform_actions();
    };

    [2, 3].into_iter().for_each(&mut wait_for_request);

    assert_eq!(connection.sent_ids, [0, 1, 2, 3]);
}
