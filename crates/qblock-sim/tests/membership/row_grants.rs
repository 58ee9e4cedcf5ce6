//! The rows that each node keeps free for the keys that it lacks (R16).
//!
//! The cluster's periodic check compares those rows with the missing keys throughout each test.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use qblock_client::ErrorKind;
use qblock_protocol::PAGES_PER_BLOCK;
use qblock_protocol::message::block::{Accept, AcceptMode, Commit, Prepare};
use qblock_protocol::message::change::PurgeRecords;
use qblock_protocol::message::control::{NodeCommand, VolumeCommand};
use qblock_protocol::message::pending_limit::SetPendingLimit;
use qblock_protocol::message::repair::{CompareDigests, ListEntries, ReadEntries};
use qblock_protocol::message::rows::GrantRows;
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use tokio::time::{sleep, timeout};

use crate::support::{
    GROUP_ID, OBSERVATION_PERIOD, READER, TIMEOUT, VOLUME, WRITER, create_volume_and_assign_roles,
    discard_block, drain_node, drop_requests, get_first_page, get_usage, kill_controllers,
    read_block, set_slot_count, sum_counters, wait_for_reason, wait_until_member, wait_until_true,
    write_block,
};

const SMALL_SLOT_COUNT: u32 = 32;

/// Runs `scenario` on three nodes, of which node-2 has fewer rows than the others have slots.
fn run_with_small_member(scenario: impl AsyncFnOnce(Rc<Cluster>) + 'static) {
    let node_slot_counts = vec![400, 400, SMALL_SLOT_COUNT];
    Cluster::run(ClusterOptions { node_slot_counts, ..Default::default() }, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        scenario(cluster).await;
    });
}

async fn write_until_refused(cluster: &Cluster, values: &mut Vec<u64>) {
    loop {
        match cluster.write(WRITER, VOLUME, get_first_page(values.len() as u64)).await {
            Ok(value) => values.push(value),
            Err(error) => return assert_eq!(error.get_kind(), Some(ErrorKind::OutOfSpace)),
        }
    }
}

async fn assert_values(cluster: &Cluster, gateway: &str, values: &[u64]) {
    for (block_index, &value) in (0..).zip(values) {
        assert_eq!(read_block(cluster, gateway, block_index).await, value);
    }
}

fn prevent_repair(cluster: &Cluster) {
    cluster.network().add_rule(RuleAction::Drop, |message| {
        message.is_request::<ListEntries>() || message.is_request::<ReadEntries>()
    });
}

#[test]
fn reads_every_block_of_failed_gateway_through_small_member_that_missed_them_all() {
    for has_controllers in [true, false] {
        run_with_small_member(async move |cluster| {
            cluster.kill_process("node-2");
            cluster.network().add_rule(RuleAction::Drop, Message::is_request::<Commit>);
            let mut values = Vec::new();
            write_until_refused(&cluster, &mut values).await;
            assert!(values.len() as u32 >= SMALL_SLOT_COUNT * 7 / 8, "count={}", values.len());

            cluster.kill_process("node-0");
            cluster.end_attachment_without_majority(VOLUME).await;
            cluster.kill_process(WRITER);
            cluster.fill_filesystem("node-2", 0);
            cluster.start_process("node-2");
            if !has_controllers {
                kill_controllers(&cluster);
            }

            values.push(0);
            assert_values(&cluster, &cluster.add_gateway(), &values).await;
        });
    }
}

#[test]
fn changes_nothing_for_request_that_exceeds_rows_of_absent_member() {
    run_with_small_member(async |cluster| {
        cluster.kill_process("node-2");
        let pages = |blocks: std::ops::Range<u64>| {
            blocks.start * PAGES_PER_BLOCK as u64..blocks.end * PAGES_PER_BLOCK as u64
        };
        // This also obtains credits for the next request.
        cluster.write(WRITER, VOLUME, pages(0..12)).await.unwrap();

        let write = timeout(TIMEOUT, cluster.write(WRITER, VOLUME, pages(12..36)));
        let error = write.await.expect("the write must be refused within TIMEOUT").unwrap_err();

        assert_eq!(error.get_kind(), Some(ErrorKind::OutOfSpace));
        let values = cluster.read(READER, VOLUME, pages(12..36)).await.unwrap();
        assert!(values.iter().all(|&value| value == 0));
        wait_for_reason(&cluster, "few or no rows of node-2 remain").await;
        cluster.write(WRITER, VOLUME, pages(0..24)).await.unwrap();
    });
}

#[test]
fn spends_no_row_twice_after_power_loss() {
    run_with_small_member(async |cluster| {
        cluster.kill_process("node-2");
        let mut values = Vec::new();
        write_until_refused(&cluster, &mut values).await;
        let block_count = values.len();

        for name in ["node-0", "node-1"] {
            cluster.cut_power(name);
            cluster.start_process(name);
            cluster.confirm_node(name).await;
        }
        write_until_refused(&cluster, &mut values).await;

        assert_eq!(values.len(), block_count);
        cluster.administer_volume(VOLUME, VolumeCommand::Delete { is_forced: true }).await.unwrap();
        wait_until_true(|| get_usage(&cluster, "node-0").row_count == 0).await;
        cluster.create_volume("other", false).await.unwrap();
        cluster.write(WRITER, "other", 0..24 * PAGES_PER_BLOCK as u64).await.unwrap();
    });
}

#[test]
fn reuses_rows_of_deleted_snapshots_during_outage() {
    // The running members' tables are small too, so they must confirm each other's rows.
    let options = ClusterOptions { node_slot_counts: vec![40; 3], ..Default::default() };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        cluster.kill_process("node-2");
        let pages = 0..10 * PAGES_PER_BLOCK as u64;
        cluster.write(WRITER, VOLUME, pages.clone()).await.unwrap();

        for name in (0..30).map(|index| format!("hour-{index}")) {
            let command = VolumeCommand::CreateSnapshot { snapshot_name: name.clone() };
            cluster.administer_volume(VOLUME, command).await.unwrap();
            cluster.write(WRITER, VOLUME, pages.clone()).await.unwrap();
            let command = VolumeCommand::DeleteSnapshot { snapshot_name: name.clone() };
            cluster.administer_volume(VOLUME, command).await.unwrap();
            wait_until_true(|| get_usage(&cluster, "node-0").row_count == 10).await;
        }
    });
}

#[test]
fn replaces_absent_member_before_grace_period_when_its_rows_run_out() {
    run_with_small_member(async |cluster| {
        cluster.kill_process("node-2");
        let spare_name = cluster.add_node(400);

        for block_index in 0..200 {
            write_block(&cluster, block_index).await;
        }

        assert!(cluster.list_member_names(GROUP_ID).contains(&spare_name));
    });
}

#[test]
fn waits_for_replacement_whose_receiver_briefly_has_no_space() {
    run_with_small_member(async |cluster| {
        cluster.kill_process("node-2");
        let spare_name = cluster.add_node(16);
        let mut values = Vec::new();
        write_until_refused(&cluster, &mut values).await;

        let free_space = async {
            sleep(Duration::from_secs(4)).await;
            set_slot_count(&cluster, &spare_name, 400).await;
        };
        join(write_block(&cluster, values.len() as u64), free_space).await;

        assert!(cluster.list_member_names(GROUP_ID).contains(&spare_name));
    });
}

#[test]
fn writes_and_discards_many_tables_of_keys_while_absent_member_is_replaced() {
    for inject_fault in [Cluster::kill_process, Cluster::pause_process] {
        let options = ClusterOptions {
            node_slot_counts: vec![100; 4],
            group_count: 16,
            ..Default::default()
        };
        Cluster::run(options, async move |cluster| {
            cluster.create_volume(VOLUME, false).await.unwrap();

            for stripe_index in 0..200 {
                if stripe_index == 20 {
                    inject_fault(&cluster, "node-3");
                }
                let page_index = get_first_page(stripe_index * 16).start;
                let pages = page_index..page_index + 8 * PAGES_PER_BLOCK as u64;
                cluster.write(WRITER, VOLUME, pages.clone()).await.unwrap();
                cluster.discard(WRITER, VOLUME, pages).await.unwrap();
            }

            assert!(sum_counters(&cluster, "drops_purged") > 3000);
        });
    }
}

#[test]
fn renews_grants_until_hiding_discards_have_filled_disks() {
    let options = ClusterOptions { node_slot_counts: vec![45; 3], ..Default::default() };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        cluster.write(WRITER, VOLUME, 0..30 * PAGES_PER_BLOCK as u64).await.unwrap();
        let command = VolumeCommand::CreateSnapshot { snapshot_name: "golden".into() };
        cluster.administer_volume(VOLUME, command).await.unwrap();

        let mut clone_names = Vec::new();
        'clones: for clone_index in 0.. {
            let clone_name = format!("clone-{clone_index}");
            clone_names.push(clone_name.clone());
            let command = VolumeCommand::Clone {
                snapshot_name: "golden".into(),
                clone_name: clone_name.clone(),
                is_multi_attach: false,
            };
            cluster.administer_volume(VOLUME, command).await.unwrap();
            for page_index in (0..30).map(|block_index| get_first_page(block_index).start) {
                let pages = page_index..page_index + PAGES_PER_BLOCK as u64;
                if let Err(error) = cluster.discard(WRITER, &clone_name, pages).await {
                    assert_eq!(error.get_kind(), Some(ErrorKind::OutOfSpace));
                    break 'clones;
                }
            }
        }

        let usage = get_usage(&cluster, "node-0");
        assert!(usage.row_count >= usage.max_row_count * 9 / 10, "usage={usage:?}");
        assert_eq!(usage.capacity_slots, 30 + 12, "only the recovery reserve is free");
        wait_for_reason(&cluster, "records of discarded blocks take").await;

        for clone_name in &clone_names {
            let command = VolumeCommand::Delete { is_forced: true };
            cluster.administer_volume(clone_name, command).await.unwrap();
        }
        wait_until_true(|| get_usage(&cluster, "node-0").capacity_slots == 45).await;
        let reasons = cluster.get_node("node-0").unwrap().get_report().wait_reasons;
        assert!(!reasons.iter().any(|reason| reason.contains("discarded")), "reasons={reasons:?}");
        write_block(&cluster, 30).await;
    });
}

#[test]
fn keeps_rows_of_released_slots_until_missed_keys_are_repaired() {
    run_with_small_member(async |cluster| {
        write_block(&cluster, 0).await;
        prevent_repair(&cluster);
        drop_requests::<Accept>(&cluster, "node-2");
        for block_index in 1..4 {
            write_block(&cluster, block_index).await;
        }
        cluster.kill_process(WRITER);

        wait_until_true(|| get_usage(&cluster, "node-2").reserved_slots == 0).await;
        sleep(OBSERVATION_PERIOD).await;

        assert_eq!(get_usage(&cluster, "node-2").row_count, 1);
    });
}

#[test]
fn keeps_rows_of_purged_keys_that_partner_still_holds() {
    run_with_small_member(async |cluster| {
        prevent_repair(&cluster);
        drop_requests::<PurgeRecords>(&cluster, "node-0");

        for block_index in 0..20 {
            write_block(&cluster, block_index).await;
            discard_block(&cluster, VOLUME, block_index).await;
        }
        wait_until_true(|| sum_counters(&cluster, "drops_purged") > 0).await;
        sleep(OBSERVATION_PERIOD).await;

        assert_eq!(get_usage(&cluster, "node-0").row_count, 20);
    });
}

#[test]
fn restores_no_key_from_listing_that_precedes_purge_and_confirmation() {
    run_with_small_member(async |cluster| {
        let network = cluster.network();
        let held_purges = network.add_rule(RuleAction::Hold, |message| {
            message.is_request::<PurgeRecords>() && message.is_to("node-0")
        });
        let held_listings = network.add_rule(RuleAction::Hold, Message::is_reply::<ListEntries>);
        for block_index in 0..17 {
            write_block(&cluster, block_index).await;
            discard_block(&cluster, VOLUME, block_index).await;
        }
        wait_until_true(|| get_usage(&cluster, "node-1").row_count == 0).await;
        let is_stale_listing =
            |message: &Message| message.is_reply::<ListEntries>() && message.is_to("node-1");
        network.wait_for_message(is_stale_listing).await;

        network.remove_rule(held_purges);
        network
            .wait_for_message(|message| {
                message.is_reply::<CompareDigests>() && message.is_from("node-1")
            })
            .await;
        network.remove_rule(held_listings);
        sleep(Duration::from_millis(20)).await;

        assert_eq!(get_usage(&cluster, "node-1").row_count, 0);
    });
}

#[test]
fn keeps_rows_of_keys_that_partners_have_only_persisted() {
    run_with_small_member(async |cluster| {
        cluster.network().add_rule(RuleAction::Drop, |message| {
            let accept = message.decode_request::<Accept>();
            accept.is_some_and(|accept| accept.mode != AcceptMode::Limited)
                // The limits of empty nodes are below every part of a stripe.
                || message.is_request::<SetPendingLimit>()
                || message.is_request::<Prepare>()
                || (message.is_from(WRITER) && message.is_to("node-2"))
        });

        let write = cluster.write(WRITER, VOLUME, 0..16 * PAGES_PER_BLOCK as u64);
        timeout(OBSERVATION_PERIOD, write).await.unwrap_err();
        // The next claim finds the grant partly spent, and has it renewed.
        let write =
            cluster.write(WRITER, VOLUME, get_first_page(16).start..get_first_page(32).start);
        timeout(OBSERVATION_PERIOD, write).await.unwrap_err();

        assert_eq!(get_usage(&cluster, "node-0").row_count, 32);
        assert!(cluster.get_node("node-2").unwrap().get_counters().row_confirmation_count > 0);
    });
}

#[test]
fn activates_no_change_without_grants_in_both_directions() {
    for is_joining_node_grantor in [true, false] {
        Cluster::run(ClusterOptions::default(), async move |cluster| {
            let roles = create_volume_and_assign_roles(&cluster).await;
            drain_node(&cluster, &roles.leaving).await;
            wait_until_member(&cluster, &roles.joining).await;
            cluster.administer_node(&roles.leaving, NodeCommand::CancelDrain).await.unwrap();
            sleep(OBSERVATION_PERIOD).await;
            let former_name = roles.leaving.clone();
            cluster.network().add_rule(RuleAction::Drop, move |message| {
                let name =
                    if is_joining_node_grantor { &message.sender } else { &message.receiver };
                message.is_request::<GrantRows>() && **name == former_name
            });

            drain_node(&cluster, &roles.joining).await;
            sleep(OBSERVATION_PERIOD).await;

            assert!(!cluster.list_member_names(GROUP_ID).contains(&roles.leaving));
            cluster.network().remove_faults();
            wait_until_member(&cluster, &roles.leaving).await;
        });
    }
}
