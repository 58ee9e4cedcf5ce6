use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use qblock_protocol::message::block::Accept;
use qblock_protocol::message::control::{AdminCommand, NodeCommand, Setting, VolumeCommand};
use qblock_protocol::message::repair::{CompareDigests, ListEntries, ReadEntries, ReportMissed};
use qblock_sim::{Cluster, Message, RuleAction};
use qblock_store::DATA_FILE_NAME;
use tokio::time::sleep;

use crate::{
    NODES, READER, VOLUME, WRITER, convert_to_pages, count_required_slots, create_options,
    get_counters, sum_counter, wait_until_equal, write_blocks,
};

/// Returns one block of each of the first `stripe_count` stripes.
fn list_stripe_starts(stripe_count: u64) -> impl Iterator<Item = u64> {
    (0..stripe_count).map(|stripe_index| stripe_index * 16)
}

#[test]
fn repairs_exactly_missed_blocks_from_hints_without_digests() {
    Cluster::run(create_options(200, 4), async |cluster| {
        cluster
            .network()
            .add_rule(RuleAction::Drop, |message| message.is_request::<CompareDigests>());
        cluster.create_volume(VOLUME, false).await.unwrap();
        write_blocks(&cluster, 0..100).await;
        cluster.wait_until_healed().await;
        cluster.kill_process("node-2");
        write_blocks(&cluster, (95..105).chain(95..105)).await;

        cluster.start_process("node-2");

        wait_until_equal(|| count_required_slots(&cluster, "node-2"), Some(105)).await;
        cluster.wait_until_healed().await;
        assert_eq!(get_counters(&cluster, "node-2").repaired_block_count, 10);
    });
}

#[test]
fn lists_only_differing_buckets_when_hints_are_lost() {
    Cluster::run(create_options(600, 2), async |cluster| {
        cluster
            .network()
            .add_rule(RuleAction::Drop, |message| message.is_request::<ReportMissed>());
        cluster.create_volume(VOLUME, false).await.unwrap();
        write_blocks(&cluster, list_stripe_starts(512)).await;
        cluster.wait_until_healed().await;
        cluster.kill_process("node-2");
        write_blocks(&cluster, [0, 161, 3200]).await;

        cluster.start_process("node-2");

        let get_repaired_count =
            || Some(cluster.get_node("node-2")?.get_counters().repaired_block_count);
        wait_until_equal(get_repaired_count, Some(3)).await;
        let listed_count = get_counters(&cluster, "node-2").listed_entry_count;
        assert!((3..=32).contains(&listed_count), "listed_count={listed_count}");
    });
}

#[test]
fn finds_missed_writes_of_empty_group_without_hints_or_partner_comparisons() {
    Cluster::run(create_options(200, 2), async |cluster| {
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_request::<ReportMissed>()
                || message.is_request::<CompareDigests>() && !message.is_from("node-2")
        });
        cluster.create_volume(VOLUME, false).await.unwrap();
        cluster.wait_until_healed().await;
        cluster.kill_process("node-2");
        write_blocks(&cluster, 0..3).await;

        cluster.start_process("node-2");

        wait_until_equal(|| count_required_slots(&cluster, "node-2"), Some(3)).await;
    });
}

#[test]
fn reports_missed_writes_until_comparison_and_its_repair_succeed() {
    let filters: [fn(&Message) -> bool; 3] = [
        Message::is_request::<CompareDigests>,
        Message::is_request::<ListEntries>,
        Message::is_request::<ReadEntries>,
    ];
    for is_dropped in filters {
        Cluster::run(create_options(200, 2), async |cluster| {
            cluster.network().add_rule(RuleAction::Drop, Message::is_request::<ReportMissed>);
            cluster.create_volume(VOLUME, false).await.unwrap();
            cluster.wait_until_healed().await;
            cluster.kill_process("node-2");
            write_blocks(&cluster, 0..3).await;
            sleep(Duration::from_secs(10)).await;
            let rule_id = cluster.network().add_rule(RuleAction::Drop, is_dropped);
            let has_flag =
                || cluster.get_node("node-2").unwrap().get_report().may_have_missed_writes;

            cluster.start_process("node-2");
            sleep(Duration::from_secs(60)).await;

            assert_eq!(count_required_slots(&cluster, "node-2"), Some(0));
            assert!(has_flag(), "node-2 lacks copies and does not report may_have_missed_writes");
            // One partner is enough, because a missed write is on both.
            cluster.kill_process("node-0");
            cluster.network().remove_rule(rule_id);
            wait_until_equal(has_flag, false).await;
            wait_until_equal(|| count_required_slots(&cluster, "node-2"), Some(3)).await;
        });
    }
}

#[test]
fn repairs_missed_writes_although_each_comparison_ends_during_garbage_collection() {
    Cluster::run(create_options(1700, 2), async |cluster| {
        let network = cluster.network();
        network.add_rule(RuleAction::Drop, Message::is_request::<ReportMissed>);
        cluster.create_volume("large", false).await.unwrap();
        for block_index in list_stripe_starts(96) {
            let pages = convert_to_pages(block_index..block_index + 16);
            cluster.write(WRITER, "large", pages).await.unwrap();
        }
        let command = VolumeCommand::CreateSnapshot { snapshot_name: "base".into() };
        cluster.administer_volume("large", command).await.unwrap();
        cluster.close_volume(WRITER, "large").await.unwrap();
        cluster.create_volume(VOLUME, false).await.unwrap();
        cluster.wait_until_healed().await;
        let hold_replies = || {
            network.add_rule(RuleAction::Hold, |message| {
                message.is_reply::<CompareDigests>() && message.is_to("node-2")
            })
        };
        let mut rule_id = hold_replies();
        network.add_rule(RuleAction::Drop, |it| it.is_request::<Accept>() && it.is_to("node-2"));
        write_blocks(&cluster, 0..3).await;

        // Each revert starts a sweep of the whole volume, during which the replies arrive.
        for _ in 0..60 {
            sleep(Duration::from_secs(1)).await;
            let count_scanned = || get_counters(&cluster, "node-2").scanned_entry_count;
            let previous_count = count_scanned();
            let release_replies = async {
                while count_scanned() == previous_count {
                    sleep(Duration::from_millis(1)).await;
                }
                network.remove_rule(rule_id);
                hold_replies()
            };
            let command = VolumeCommand::Revert { snapshot_name: "base".into(), is_forced: false };
            let revert = async { cluster.administer_volume("large", command).await.unwrap() };
            (rule_id, ()) = join(release_replies, revert).await;
        }

        assert_eq!(get_counters(&cluster, "node-2").repaired_block_count, 3);
    });
}

#[test]
fn lists_few_entries_under_continuous_writes() {
    Cluster::run(create_options(600, 2), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        write_blocks(&cluster, list_stripe_starts(512)).await;

        let create_writer =
            |index| list_stripe_starts(512).skip(index).step_by(8).collect::<Vec<_>>().repeat(20);
        join_all((0..8).map(|index| write_blocks(&cluster, create_writer(index)))).await;

        let compared_count = sum_counter(&cluster, |counters| counters.compared_digest_count);
        let listed_count = sum_counter(&cluster, |counters| counters.listed_entry_count);
        assert!(compared_count > 50, "compared_count={compared_count}");
        assert!(listed_count < compared_count * 2, "listed_count={listed_count}");
    });
}

#[test]
fn exchanges_no_digests_when_idle() {
    Cluster::run(create_options(200, 8), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        write_blocks(&cluster, list_stripe_starts(32)).await;
        sleep(Duration::from_secs(10)).await;
        assert!(sum_counter(&cluster, |counters| counters.compared_digest_count) > 0);
        let request_count = Rc::new(Cell::new(0));
        cluster.network().add_observer({
            let request_count = request_count.clone();
            move |message| {
                request_count
                    .update(|count| count + u32::from(message.is_request::<CompareDigests>()))
            }
        });

        sleep(Duration::from_secs(60)).await;

        assert_eq!(request_count.get(), 0);
    });
}

#[test]
fn repairs_one_block_per_missed_write_when_node_flaps() {
    let report = Cluster::run(create_options(200, 4), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        write_blocks(&cluster, 0..150).await;

        for block_index in 0..100 {
            cluster.kill_process("node-2");
            write_blocks(&cluster, [block_index]).await;
            cluster.start_process("node-2");
            sleep(Duration::from_millis(block_index * 20)).await;
        }

        sleep(Duration::from_secs(10)).await;
        cluster.wait_until_healed().await;
    });
    let repaired_count = report.counters["node.repaired_block_count"];
    assert!((90..=110).contains(&repaired_count), "repaired_count={repaired_count}");
}

#[test]
fn stops_repair_at_its_limit_and_exceeds_it_only_for_last_copies() {
    Cluster::run(create_options(100, 1), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        let set_quota = async |slot_count| {
            let quota_bytes = cluster.compute_quota_bytes(slot_count);
            cluster.administer_node("node-2", NodeCommand::SetQuota { quota_bytes }).await.unwrap();
        };
        set_quota(40).await;
        wait_until_equal(
            || cluster.get_node("node-2").unwrap().store().get_usage().capacity_slots,
            40,
        )
        .await;
        cluster.kill_process("node-2");
        write_blocks(&cluster, 0..40).await;

        cluster.start_process("node-2");
        sleep(Duration::from_secs(30)).await;
        assert_eq!(count_required_slots(&cluster, "node-2"), Some(30));
        assert_eq!(cluster.get_node("node-2").unwrap().get_report().repair_backlog_count, 10);

        cluster.kill_process("node-1");
        sleep(Duration::from_secs(30)).await;
        assert_eq!(count_required_slots(&cluster, "node-2"), Some(32));
        assert_eq!(get_counters(&cluster, "node-2").repaired_last_copy_count, 2);
        cluster.read(READER, VOLUME, convert_to_pages(0..40)).await.unwrap();

        cluster.start_process("node-1");
        set_quota(100).await;
        cluster.wait_until_healed().await;
    });
}

#[test]
fn keeps_discarded_blocks_empty_after_absent_node_returns() {
    Cluster::run(create_options(100, 2), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        write_blocks(&cluster, 0..40).await;
        cluster.wait_until_healed().await;
        let rule_id = (cluster.network()).add_rule(RuleAction::Drop, |message| {
            message.is_to("node-2") && message.is_request::<Accept>()
        });
        cluster.discard(WRITER, VOLUME, convert_to_pages(0..30)).await.unwrap();

        cluster.network().remove_rule(rule_id);

        wait_until_equal(|| NODES.map(|name| count_required_slots(&cluster, name)), [Some(10); 3])
            .await;
        cluster.kill_process("node-0");
        let values = cluster.read(READER, VOLUME, convert_to_pages(0..30)).await.unwrap();
        assert!(values.iter().all(|&value| value == 0));
    });
}

#[test]
fn scrubs_every_copy_within_one_interval_despite_restarts() {
    Cluster::run(create_options(100, 2), async |cluster| {
        let interval = Duration::from_secs(1000);
        cluster
            .administer(AdminCommand::ChangeSetting(Setting::ScrubInterval(interval)))
            .await
            .unwrap();
        cluster.create_volume(VOLUME, false).await.unwrap();
        write_blocks(&cluster, 0..60).await;
        sleep(Duration::from_secs(5)).await;
        let offsets = &cluster.get_disk("node-1").list_nonzero_pages()[DATA_FILE_NAME];
        for &offset_bytes in &offsets[offsets.len() - 40..] {
            cluster.flip_bit("node-1", DATA_FILE_NAME, offset_bytes, 0);
        }

        for _ in 0..12 {
            sleep(interval / 8).await;
            cluster.kill_process("node-1");
            cluster.start_process("node-1");
        }

        sleep(Duration::from_secs(5)).await;
        let node = cluster.get_node("node-1").unwrap();
        for group_id in node.store().list_group_ids() {
            for (key, state) in node.list_entries(group_id) {
                node.store().read_block_uncached(key, state.record.version).await.unwrap();
            }
        }
    });
}

#[test]
fn repairs_damaged_payload_that_only_scrub_reads() {
    Cluster::run(create_options(100, 2), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        write_blocks(&cluster, 0..40).await;
        cluster.wait_until_healed().await;

        cluster.flip_last_payload_bit("node-1");

        cluster.wait_until_healed().await;
        assert_eq!(get_counters(&cluster, "node-1").repaired_block_count, 1);
    });
}
