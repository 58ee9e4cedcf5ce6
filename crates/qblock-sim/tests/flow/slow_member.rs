//! A write that has its certificate waits for a slow third member only briefly, or not at all.

use std::time::Duration;

use qblock_protocol::message::block::Accept;
use qblock_sim::Message;

use crate::load::{KIB, LIGHT_WRITES, Load, LoadReport, MIB, Pacing, create_writes, run_testbed};

const SECOND: Duration = Duration::from_secs(1);

fn create_paced_writes(request_bytes: usize, interval: Duration) -> Load {
    Load { request_bytes, pacing: Pacing::Interval(interval), ..LIGHT_WRITES }
}

fn list_longest_writes(reports: &[LoadReport]) -> Vec<Duration> {
    reports.iter().map(|report| report.get_percentile(100)).collect()
}

#[test]
fn delays_no_light_volume_at_any_latency_of_third_disk() {
    for latency in [SECOND / 20, SECOND / 2, 2 * SECOND] {
        run_testbed(3, 1, 4, async |testbed| {
            testbed.cluster.get_disk("node-0").set_latency(latency / 2..=latency * 3 / 2);
            let loads = [
                create_paced_writes(4 * KIB, SECOND / 50),
                create_paced_writes(64 * KIB, SECOND / 20),
                create_paced_writes(MIB, SECOND / 2),
                create_writes(64 * KIB, 1),
            ];

            let durations = list_longest_writes(&testbed.run_loads(&loads, 10 * SECOND).await);

            let is_prompt = durations[..3].iter().all(|&duration| duration < SECOND * 3 / 10);
            assert!(is_prompt, "latency={latency:?} durations={durations:?}");
        });
    }
}

#[test]
fn delays_no_heavy_volume_once_third_member_takes_seconds() {
    run_testbed(3, 1, 1, async |testbed| {
        testbed.cluster.get_disk("node-0").set_latency(2 * SECOND..=3 * SECOND);
        let loads = [create_writes(4 * KIB, 8)];
        testbed.run_loads(&loads, 3 * SECOND).await;

        let durations = list_longest_writes(&testbed.run_loads(&loads, 10 * SECOND).await);

        assert!(durations[0] < SECOND / 5, "durations={durations:?}");
    });
}

#[test]
fn bounds_wait_of_heavy_volumes_for_third_member_with_slow_link() {
    run_testbed(3, 1, 2, async |testbed| {
        testbed.cluster.network().set_bandwidth("node-0", Some(1 << 20));

        let reports = testbed.run_loads(&[create_writes(64 * KIB, 64); 2], 15 * SECOND).await;

        let durations = list_longest_writes(&reports);
        assert!(durations.iter().all(|&it| it < SECOND * 5 / 2), "durations={durations:?}");
    });
}

/// The windows of that member would admit the parts of a paced write in consecutive round trips.
#[test]
fn sends_occasional_large_write_whole_to_group_with_slow_member() {
    run_testbed(3, 1, 2, async |testbed| {
        testbed.cluster.get_disk("node-0").set_latency(SECOND / 10..=SECOND / 10);
        testbed.run_loads(&[LIGHT_WRITES; 2], SECOND).await;
        let accept = testbed.cluster.network().wait_for_message(Message::is_request::<Accept>);

        testbed.volumes[0].write(8 * MIB as u64, vec![3; MIB].into()).await.unwrap();

        assert_eq!(accept.await.decode_request::<Accept>().unwrap().proposals.len(), 16);
    });
}
