//! Writes take one synced round trip without their third member, and wait for work in flight.

use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::message::block::{
    Accept, AcceptMode, Commit, PollCreditRecall, UpdateCredits,
};
use qblock_protocol::message::pending_limit::SetPendingLimit;
use qblock_protocol::timeouts::{QUORUM_TIMEOUT, SPACE_TIMEOUT};
use qblock_sim::{Cluster, RuleAction};
use qblock_store::SpaceClass;
use tokio::time::sleep;

use crate::space::{fill_volume, run_on_full_cluster};
use crate::support::{
    BLOCK, PAGE, STRIPE, assert_content, create_config, create_options, create_volume,
    get_share_slots, measure_duration, open_as, record_requests, run_on_three_nodes, run_scenario,
    write_data,
};

fn slow_down_disk(cluster: &Cluster, node_name: &str) {
    let latency = Duration::from_millis(200);
    cluster.get_disk(node_name).set_latency(latency..=latency);
}

#[test]
fn takes_one_phase_while_member_is_down_paused_or_slow() {
    for inject_fault in [Cluster::kill_process, Cluster::pause_process, slow_down_disk] {
        run_on_three_nodes(async |cluster, client, volume| {
            write_data(&volume, 0, 2 * STRIPE, 0).await;
            cluster.wait_until_healed().await;
            inject_fault(cluster, "node-1");
            let accepts = record_requests::<Accept>(cluster);
            let two_phase_count = client.get_counters().two_phase_stripe_count;

            for index in 0..60 {
                write_data(&volume, index * BLOCK, BLOCK, index).await;
                write_data(&volume, index * BLOCK, PAGE, index + 1).await;
                sleep(Duration::from_millis(100)).await;
            }

            let accepts = accepts.take().into_iter().filter(|(name, _)| **name == *"node-0");
            let modes = Vec::from_iter(accepts.map(|(_, accept)| accept.mode));
            assert_eq!(modes, [AcceptMode::Limited; 120]);
            assert_eq!(client.get_counters().two_phase_stripe_count, two_phase_count);
        });
    }
}

#[test]
fn spends_no_granted_rows_while_all_members_store_new_blocks() {
    run_on_three_nodes(async |cluster, _, volume| {
        let (node, grantor) =
            (cluster.get_node("node-0").unwrap(), cluster.get_node("node-1").unwrap());

        for index in 0..100 {
            write_data(&volume, index * BLOCK, BLOCK, index).await;
        }
        sleep(Duration::from_secs(20)).await;

        let grant = node.get_held_grant(grantor.get_member().unwrap().node_id).unwrap();
        assert_eq!(grant.spent_total, 0);
    });
}

/// Without the suspension, each failed client could leave the same number of versions again.
#[test]
fn reads_blocks_of_successive_failed_clients_after_write_back_has_used_retained_slots() {
    run_scenario(
        create_options(&[400, 400, 100]),
        create_config("first"),
        async |cluster, _, volume| {
            write_data(&volume, 0, 2 * STRIPE, 0).await;
            let names = Vec::from_iter((0..6).map(|index| format!("writer-{index}")));
            let mut writers = Vec::new();
            for name in &names {
                create_volume(cluster, name, false).await;
                writers.push(open_as(cluster, name, name).await);
                writers.last().unwrap().attach().await.unwrap();
            }
            cluster.wait_until_healed().await;
            let network = cluster.network();
            network.add_rule(RuleAction::Drop, |message| {
                message.is_request::<SetPendingLimit>()
                    || message.sender.starts_with("writer")
                        && (message.is_to("node-2") || message.is_request::<Commit>())
            });
            cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
            let store = cluster.get_node("node-2").unwrap().store().clone();
            let slot_count = store.count_available_slots(SpaceClass::AdmittedWrite);
            let _reservation = store.reserve(SpaceClass::LastCopyRepair, slot_count).await.unwrap();

            for (name, writer) in names.iter().zip(&writers) {
                let data = write_data(writer, 0, 6 * BLOCK, 1).await;
                cluster.kill_process("node-0");

                assert_content(&open_as(cluster, "reader", name).await, 0, &data).await;
                cluster.start_process("node-0");
                sleep(Duration::from_secs(10)).await;
            }
        },
    );
}

#[test]
fn completes_overwrites_that_wait_longer_than_space_timeout_for_earlier_ones() {
    assert_overwrites_complete(Duration::from_millis(900));
}

#[test]
fn completes_overwrites_that_stay_pending_for_several_pending_timeouts() {
    for latency_ms in [1500, 2500, 3000, 3500] {
        assert_overwrites_complete(Duration::from_millis(latency_ms));
    }
}

#[test]
fn completes_overwrites_of_many_clients_that_wait_for_each_other_beyond_quorum_timeout() {
    run_scenario(create_options(&[160; 3]), create_config("first"), async |cluster, _, volume| {
        let (share_bytes, mut volumes) = (u64::from(get_share_slots()) * BLOCK, Vec::new());
        for name in (0..24).map(|index| format!("guest-{index}")) {
            create_volume(cluster, &name, false).await;
            let guest_volume = open_as(cluster, &name, &name).await;
            write_data(&guest_volume, 0, share_bytes, 1).await;
            volumes.push(guest_volume);
        }
        fill_volume(cluster, &volume).await;
        let latency = Duration::from_secs(3);
        for name in cluster.list_node_names() {
            cluster.get_disk(&name).set_latency(latency..=latency);
        }

        let writes = volumes.iter().map(|volume| write_data(volume, 0, share_bytes, 2));
        let max_duration = join_all(writes.map(measure_duration)).await.into_iter().max().unwrap();

        assert!(max_duration > QUORUM_TIMEOUT, "max_duration={max_duration:?}");
    });
}

fn assert_overwrites_complete(latency: Duration) {
    run_on_full_cluster(async |cluster, client, volume, end| {
        let share_bytes = u64::from(get_share_slots()) * BLOCK;
        for name in cluster.list_node_names() {
            cluster.get_disk(&name).set_latency(latency..=latency);
        }

        let offsets = (0..end - share_bytes + 1).step_by(share_bytes as usize);
        let writes = offsets
            .flat_map(|offset| [0, 1, 2].map(|seed| write_data(volume, offset, share_bytes, seed)));
        let max_duration = join_all(writes.map(measure_duration)).await.into_iter().max().unwrap();

        assert!(max_duration > SPACE_TIMEOUT, "max_duration={max_duration:?}");
        assert!(client.get_counters().space_wait_count > 0);
        for node in cluster.list_running_nodes() {
            assert_eq!(node.get_counters().resolved_block_count, 0, "latency={latency:?}");
        }
    });
}

#[test]
fn completes_overwrite_whose_slots_another_write_holds_beyond_space_timeout() {
    run_on_full_cluster(async |cluster, _, volume, _| {
        let mut reservations = Vec::new();
        for node in cluster.list_running_nodes() {
            let slot_count = node.store().count_available_slots(SpaceClass::Overwrite);
            reservations
                .push(node.store().reserve(SpaceClass::Overwrite, slot_count).await.unwrap());
        }
        let release = async {
            sleep(2 * SPACE_TIMEOUT).await;
            drop(reservations);
        };

        let (data, ()) = tokio::join!(biased; write_data(volume, 0, BLOCK, 1), release);

        assert_content(volume, 0, &data).await;
    });
}

#[test]
fn sends_no_credit_messages_for_occasional_writes() {
    run_on_three_nodes(async |cluster, client, volume| {
        let updates = record_requests::<UpdateCredits>(cluster);
        let polls = record_requests::<PollCreditRecall>(cluster);

        for seed in 0..5 {
            write_data(&volume, 0, BLOCK, seed).await;
            for page_index in 0..5 {
                sleep(Duration::from_secs(1)).await;
                write_data(&volume, page_index * PAGE, PAGE, seed).await;
            }
        }

        assert_eq!((updates.borrow().len(), polls.borrow().len()), (0, 0));
        assert_eq!(client.get_counters().staged_write_count, 5);
    });
}
