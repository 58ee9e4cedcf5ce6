//! The rate limits of a volume, and the counters of its traffic.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use qblock_protocol::message::control::VolumeCommand;
use tokio::time::{sleep, timeout};

use crate::load::{KIB, Load, MIB, Testbed, create_writes, run_load, run_testbed};

const SECOND: Duration = Duration::from_secs(1);

async fn set_limits(testbed: &Testbed, max_iops: u64, max_bandwidth: usize) {
    let (max_iops, max_bandwidth) = (Some(max_iops), Some(max_bandwidth as u64));
    let command = VolumeCommand::Set { max_iops, max_bandwidth, pool: None };
    testbed.cluster.administer_volume("volume-0", command).await.unwrap();
    sleep(SECOND / 10).await;
}

#[test]
fn applies_and_removes_limits_of_open_volume_without_affecting_another() {
    run_testbed(3, 1, 2, async |testbed| {
        let loads = [create_writes(64 * KIB, 4); 2];
        for (max_iops, max_bandwidth, expected) in
            [(0, 4 * MIB, 4.0..4.5), (32, 4 * MIB, 2.0..2.25), (0, 0, 20.0..100.0)]
        {
            set_limits(testbed, max_iops, max_bandwidth).await;

            let reports = testbed.run_loads(&loads, 4 * SECOND).await;

            let rates = [0, 1].map(|index| reports[index].mib_per_second);
            assert!(expected.contains(&rates[0]) && rates[1] > 20.0, "rates={rates:?}");
        }
    });
}

#[test]
fn shares_limit_between_reads_and_writes_and_counts_time_queued() {
    run_testbed(3, 1, 1, async |testbed| {
        set_limits(testbed, 0, 4 * MIB).await;
        let (volume, writes) = (&testbed.volumes[0], create_writes(64 * KIB, 32));
        let reads = Load { is_write: false, ..create_writes(64 * KIB, 1) };

        let (write_report, read_report) =
            join(run_load(volume, writes, 4 * SECOND, 0), run_load(volume, reads, 4 * SECOND, 1))
                .await;

        let rates = [write_report.mib_per_second, read_report.mib_per_second];
        assert!(rates[0] + rates[1] < 4.5 && rates[1] > 1.5, "rates={rates:?}");
        let counters = testbed.clients[0].get_counters().volumes["volume-0"];
        let queued_share =
            counters.queued_microseconds as f64 / counters.latency_microseconds as f64;
        assert!((0.9..1.0).contains(&queued_share), "counters={counters:?}");
    });
}

#[test]
fn starts_waiting_write_as_soon_as_limit_is_removed() {
    run_testbed(3, 1, 1, async |testbed| {
        let volume = &testbed.volumes[0];
        set_limits(testbed, 0, 64 * KIB).await;
        volume.write(0, vec![3; 2 * MIB].into()).await.unwrap();
        let mut write = Box::pin(volume.write(0, vec![4; KIB].into()));
        timeout(5 * SECOND, &mut write).await.expect_err("the first write used 32 s");

        set_limits(testbed, 0, 0).await;

        assert!(matches!(write.now_or_never(), Some(Ok(()))));
    });
}

#[test]
fn applies_waiting_writes_in_order_even_if_their_futures_are_dropped() {
    run_testbed(3, 1, 1, async |testbed| {
        let volume = &testbed.volumes[0];
        set_limits(testbed, 0, 4 * MIB).await;
        // A discard uses no bandwidth, so only the order keeps it behind the writes.
        let writes = (1..=8).map(|value| volume.write(0, vec![value; MIB].into()).boxed_local());
        let requests = writes.chain([volume.discard(0, 4096).boxed_local()]);
        assert!(join_all(requests).now_or_never().is_none());

        volume.drain().await;

        let data = volume.read_bytes(4095, 2).await.unwrap();
        assert_eq!(data[..], [0, 8]);
    });
}
