//! Latency, fairness, memory and repair debt at saturation, also with slow and silent nodes.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use qblock_protocol::message::block::{Accept, Proposal, Read};
use qblock_protocol::message::control::VolumeCommand;
use qblock_protocol::timeouts::CALL_TIMEOUT;
use qblock_sim::RuleAction;
use tokio::time::{sleep, timeout};

use crate::load::{
    DISK_BYTES_PER_SECOND, KIB, LIGHT_WRITES, Load, MIB, Pacing, Testbed, VOLUME_BYTES,
    create_writes, run_testbed, sum_throughput,
};

const SECOND: Duration = Duration::from_secs(1);
const DISK_MIB_PER_SECOND: f64 = (DISK_BYTES_PER_SECOND >> 20) as f64;

/// Returns the number of connections to nodes that the first client has opened.
fn count_connections(testbed: &Testbed) -> u64 {
    let cluster = testbed.clients[0].cluster();
    let node_ids: Vec<_> = cluster.state().iter_nodes().map(|node| node.node_id).collect();
    node_ids.into_iter().map(|id| cluster.connect_node(id).unwrap().connection_id()).max().unwrap()
}

#[test]
fn keeps_latency_of_light_volume_beside_large_writer_on_same_or_other_gateway() {
    for client_count in [1, 2] {
        run_testbed(3, client_count, 2, async |testbed| {
            let loads = [LIGHT_WRITES, create_writes(MIB, 64)];
            let alone = testbed.run_loads(&loads[..1], SECOND).await[0].get_percentile(99);
            testbed.run_loads(&loads, SECOND).await;

            let reports = testbed.run_loads(&loads, 2 * SECOND).await;

            let latency = reports[0].get_percentile(99);
            assert!(latency <= 2 * alone, "latency={latency:?} alone={alone:?}");
            let rate = reports[1].mib_per_second;
            assert!(rate >= 0.4 * DISK_MIB_PER_SECOND, "rate={rate}");
        });
    }
}

#[test]
fn shares_saturated_nodes_by_volume_and_skips_nothing() {
    // The first gateway has two volumes, and the depths differ by a factor of four.
    run_testbed(3, 3, 4, async |testbed| {
        let loads = [16, 64, 16, 32].map(|depth| create_writes(128 * KIB, depth));
        testbed.run_loads(&loads, SECOND).await;

        let reports = testbed.run_loads(&loads, 3 * SECOND).await;

        let rates: Vec<_> = reports.iter().map(|report| report.mib_per_second).collect();
        let fair_rate = sum_throughput(&reports) / 4.0;
        assert!(fair_rate * 4.0 >= 0.8 * DISK_MIB_PER_SECOND, "rates={rates:?}");
        assert!(rates.iter().all(|rate| (rate / fair_rate - 1.0).abs() < 0.2), "rates={rates:?}");
        assert!(testbed.peaks.borrow().node_in_flight_bytes < 12 * MIB, "{:?}", testbed.peaks);
        assert_eq!(testbed.sum_counter(|counters| counters.missed_block_count), 0);
    });
}

#[test]
fn slows_writers_instead_of_skipping_member_that_is_somewhat_slower() {
    run_testbed(3, 2, 2, async |testbed| {
        testbed.cluster.get_disk("node-0").set_bandwidth(Some(DISK_BYTES_PER_SECOND / 2));
        let loads = [create_writes(64 * KIB, 32); 2];
        testbed.run_loads(&loads, SECOND).await;

        let reports = testbed.run_loads(&loads, 4 * SECOND).await;

        let rate = sum_throughput(&reports) / DISK_MIB_PER_SECOND;
        assert!((0.35..0.55).contains(&rate), "rate={rate}");
        assert_eq!(testbed.sum_counter(|counters| counters.missed_block_count), 0);
        assert_eq!(testbed.peaks.borrow().slow_node_count, 0);
    });
}

#[test]
fn repairs_no_patch_that_is_queued_for_lagging_member() {
    run_testbed(3, 2, 2, async |testbed| {
        testbed.cluster.get_disk("node-0").set_bandwidth(Some(DISK_BYTES_PER_SECOND / 2));

        testbed.run_loads(&[create_writes(32 * KIB, 32); 2], 4 * SECOND).await;

        testbed.cluster.wait_until_healed().await;
        let counters = testbed.cluster.get_node("node-0").unwrap().get_counters();
        assert!(counters.listed_entry_count > 0, "no digest has differed");
        assert_eq!((counters.repaired_record_count, counters.block_required_count), (0, 0));
        assert_eq!(testbed.sum_counter(|counters| counters.missed_block_count), 0);
    });
}

#[test]
fn bounds_queue_of_saturated_link() {
    run_testbed(3, 4, 5, async |testbed| {
        for name in testbed.cluster.list_node_names() {
            testbed.cluster.network().set_bandwidth(&name, Some(20 << 20));
        }
        let mut loads = [create_writes(64 * KIB, 64); 5];
        loads[0] = LIGHT_WRITES;
        testbed.run_loads(&loads, 2 * SECOND).await;

        let reports = testbed.run_loads(&loads, 3 * SECOND).await;

        let (rate, latency) = (sum_throughput(&reports), reports[0].get_percentile(100));
        assert!(rate > 17.0 && latency < SECOND / 10, "rate={rate} latency={latency:?}");
        assert_eq!(testbed.sum_counter(|counters| counters.missed_block_count), 0);
    });
}

#[test]
fn keeps_repair_debt_of_slow_node_within_limit_and_names_node() {
    run_testbed(3, 2, 9, async |testbed| {
        let mut loads = [create_writes(64 * KIB, 16); 9];
        loads[0] = Load { pacing: Pacing::Interval(SECOND / 10), ..LIGHT_WRITES };
        testbed.run_loads(&loads, 2 * SECOND).await;
        testbed.cluster.get_disk("node-0").set_bandwidth(Some(DISK_BYTES_PER_SECOND / 10));
        testbed.run_loads(&loads, 5 * SECOND).await;

        let reports = testbed.run_loads(&loads, 20 * SECOND).await;

        let peaks = *testbed.peaks.borrow();
        assert!(peaks.repair_backlog_count > 0 && peaks.excess_debt_count == 0, "peaks={peaks:?}");
        assert_eq!(peaks.slow_node_count, 1);
        assert!(testbed.sum_counter(|counters| counters.skipped_message_count) > 0);
        assert!(reports[1..].iter().all(|report| report.mib_per_second > 0.1), "a volume starved");
        let latency = reports[0].get_percentile(99);
        assert!(latency < SECOND / 20, "latency={latency:?}");
    });
}

#[test]
fn serves_light_volume_at_saturation_with_slow_and_silent_member() {
    run_testbed(3, 2, 5, async |testbed| {
        let mut loads = [create_writes(64 * KIB, 32); 5];
        loads[0] = Load { pacing: Pacing::Interval(SECOND / 4), ..LIGHT_WRITES };
        let pause = async {
            sleep(3 * SECOND).await;
            testbed.cluster.pause_process("node-1");
        };

        let run = join(testbed.run_loads(&loads, 10 * SECOND), pause);
        let (reports, ()) = testbed.run_with_slow_node("node-0", run).await;

        let latency = reports[0].get_percentile(100);
        assert!(latency <= SECOND / 2, "latency={latency:?}");
    });
}

#[test]
fn serves_quorums_before_third_copies_of_many_volumes_on_slow_disk() {
    run_testbed(3, 2, 24, async |testbed| {
        testbed.cluster.get_disk("node-0").set_bandwidth(Some(20 << 20));
        let loads = [create_writes(64 * KIB, 8); 24];
        testbed.run_loads(&loads, 5 * SECOND).await;
        testbed.cluster.pause_process("node-1");

        let reports = testbed.run_loads(&loads, 5 * SECOND).await;

        // The disk needs 0.6 s for the writes that are outstanding at any time.
        let latency = reports.iter().map(|report| report.get_percentile(100)).max().unwrap();
        assert!(latency < 2 * SECOND, "latency={latency:?}");
    });
}

#[test]
fn delays_no_write_for_long_when_member_pauses_and_resumes_under_load() {
    run_testbed(3, 1, 2, async |testbed| {
        let loads =
            [Load { pacing: Pacing::Interval(SECOND / 200), ..create_writes(64 * KIB, 0) }; 2];
        let pause = async {
            sleep(SECOND / 2).await;
            testbed.cluster.pause_process("node-1");
            sleep(2 * SECOND).await;
            testbed.cluster.resume_process("node-1");
        };

        let (reports, ()) = join(testbed.run_loads(&loads, 4 * SECOND), pause).await;

        let latency = reports.iter().map(|report| report.get_percentile(100)).max().unwrap();
        assert!(latency <= SECOND / 20, "latency={latency:?}");
        assert!(testbed.sum_counter(|counters| counters.skipped_message_count) > 0);
    });
}

#[test]
fn repeats_no_read_that_waits_longer_than_call_timeout_on_slow_nodes() {
    run_testbed(3, 1, 12, async |testbed| {
        let connection_count = count_connections(testbed);
        let sent_bytes = Rc::new(Cell::new(0));
        let counter = sent_bytes.clone();
        testbed.cluster.network().add_observer(move |message| {
            if message.is_reply::<Read>() {
                counter.update(|bytes| bytes + message.frame.as_ref().unwrap().body.len());
            }
        });
        for name in testbed.cluster.list_node_names() {
            testbed.cluster.get_disk(&name).set_bandwidth(Some(4 << 20));
        }
        let load = Load { is_write: false, request_bytes: MIB, pacing: Pacing::Depth(16) };

        let reports = testbed.run_loads(&[load; 12], SECOND / 100).await;

        assert!(reports[0].get_percentile(100) > 2 * CALL_TIMEOUT);
        assert_eq!(count_connections(testbed), connection_count);
        let sent_mib = sent_bytes.get() / MIB;
        assert!(sent_mib < 12 * 16 * 9 / 8, "sent_mib={sent_mib}");
    });
}

#[test]
fn repeats_no_write_that_is_queued_longer_than_call_timeout() {
    run_testbed(3, 1, 8, async |testbed| {
        for name in testbed.cluster.list_node_names() {
            testbed.cluster.network().set_bandwidth(&name, Some(4 << 20));
        }
        // A write whose record a node has resolved meanwhile is repeated under a new ballot.
        let mut sent_blocks = BTreeSet::new();
        testbed.cluster.network().add_observer(move |message| {
            let accept = message.decode_request::<Accept>().filter(|_| message.is_from("client-0"));
            for Proposal { key, ballot, content, .. } in
                accept.into_iter().flat_map(|accept| accept.proposals)
            {
                let is_repeated = content.count_page_bytes() > 0
                    && !sent_blocks.insert((message.receiver.clone(), key, ballot));
                assert!(!is_repeated, "receiver={} key={key}", message.receiver);
            }
        });

        let reports = testbed.run_loads(&[create_writes(MIB, 8); 8], SECOND / 100).await;
        sleep(CALL_TIMEOUT).await;

        assert!(reports.iter().any(|report| report.get_percentile(100) > 2 * CALL_TIMEOUT));
    });
}

#[test]
fn repeats_no_write_whose_disk_operations_together_exceed_call_timeout() {
    run_testbed(3, 1, 1, async |testbed| {
        let connection_count = count_connections(testbed);
        for name in testbed.cluster.list_node_names() {
            testbed.cluster.get_disk(&name).set_latency(3 * SECOND..=3 * SECOND);
        }

        let reports = testbed.run_loads(&[create_writes(MIB, 1)], SECOND).await;

        assert!(reports[0].get_percentile(100) > CALL_TIMEOUT);
        assert_eq!(count_connections(testbed), connection_count);
        assert_eq!(testbed.sum_counter(|counters| counters.write_retry_count), 0);
    });
}

#[test]
fn fails_only_lost_call_while_node_answers_others() {
    run_testbed(3, 1, 1, async |testbed| {
        let (network, connection_count) = (testbed.cluster.network(), count_connections(testbed));
        let rule_id = network.add_rule(RuleAction::Drop, |message| {
            message.is_to("node-0") && message.is_request::<Accept>()
        });
        testbed.volumes[0].write(0, vec![3; 4 * KIB].into()).await.unwrap();
        network.remove_rule(rule_id);

        testbed.run_loads(&[LIGHT_WRITES], CALL_TIMEOUT + SECOND).await;

        assert_eq!(testbed.sum_counter(|counters| counters.missed_block_count), 1);
        assert_eq!(count_connections(testbed), connection_count);
    });
}

#[test]
fn starts_few_of_many_large_discards_at_once() {
    run_testbed(3, 1, 1, async |testbed| {
        let (volume, cluster) = (&testbed.volumes[0], testbed.clients[0].cluster());
        let resize = VolumeCommand::Resize { size_bytes: 1 << 40 };
        testbed.cluster.administer_volume("volume-0", resize).await.unwrap();
        sleep(SECOND).await;
        let rule_id = testbed
            .cluster
            .network()
            .add_rule(RuleAction::Hold, |message| message.is_reply::<Read>());
        let length = 2 * VOLUME_BYTES as u64;
        let mut discards =
            Box::pin(join_all((0..256).map(|index| volume.discard(index * length, length))));

        timeout(SECOND, &mut discards).await.expect_err("the reads are held");

        let node_ids: Vec<_> = cluster.state().iter_nodes().map(|node| node.node_id).collect();
        let call_count: usize =
            node_ids.into_iter().map(|id| cluster.count_pending_calls(id)).sum();
        assert!(call_count <= 4 * 32 * 3, "call_count={call_count}");
        testbed.cluster.network().remove_rule(rule_id);
        assert!(discards.await.iter().all(Result::is_ok));
    });
}

/// The excess at the start is a known issue; see `journal/bugs/stalls-and-resource-limits.md`.
#[test]
fn exceeds_repair_debt_limit_only_at_start_of_repeated_pauses() {
    run_testbed(3, 2, 9, async |testbed| {
        let loads = [create_writes(64 * KIB, 16); 9];
        testbed.run_loads(&loads, SECOND).await;
        let pauses = async {
            loop {
                sleep(SECOND / 10).await;
                testbed.cluster.pause_process("node-0");
                sleep(9 * SECOND / 10).await;
                testbed.cluster.resume_process("node-0");
            }
        };
        let measure_excess = async |duration| {
            testbed.run_loads(&loads, duration).await;
            testbed.peaks.borrow().excess_debt_count
        };
        let measurements =
            async { (measure_excess(25 * SECOND).await, measure_excess(5 * SECOND).await) };

        let (initial_count, later_count) = tokio::select! {
            biased;
            counts = measurements => counts,
            never = pauses => never,
        };

        testbed.cluster.resume_process("node-0");
        assert!(initial_count > 0, "the known issue no longer shows, so update the README");
        assert_eq!(later_count, 0);
    });
}
