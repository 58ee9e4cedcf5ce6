//! Overwrites and discards that create keys, on nodes without free slots or rows (R14, R16).

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all, select};
use qblock_client::{Client, ErrorKind, Volume};
use qblock_protocol::message::block::{Accept, Commit};
use qblock_protocol::message::control::{Heartbeat, NodeCommand, RenewAttachment};
use qblock_protocol::message::repair::{CompareDigests, ReadEntries};
use qblock_protocol::message::rows::{CountFreeRows, GrantRows, RequestRows};
use qblock_sim::{Cluster, ClusterOptions, Message, NetworkConditions, RuleAction};
use qblock_store::SpaceClass;
use tokio::time::{sleep, timeout};

use crate::space::{delete_snapshot, fill_volume, run_on_full_cluster};
use crate::support::{
    BLOCK, STRIPE, TIMEOUT, assert_content, assert_zeros, count_required_slots, create_clone,
    create_config, create_options, create_snapshot, create_volume, generate_data, get_error_kind,
    get_share_slots, measure_duration, open_as, run_scenario, write_data,
};

/// Leaves the blocks of `disk` in a sealed layer that no snapshot shares.
async fn seal_head_layer(cluster: &Cluster) {
    let head_layer_id = cluster.borrow_state().find_volume("disk").unwrap().head_layer_id;
    let snapshot_name = format!("backup-{head_layer_id}");
    create_snapshot(cluster, "disk", &snapshot_name).await;
    delete_snapshot(cluster, &snapshot_name).await;
}

pub async fn set_slot_counts(cluster: &Cluster, slot_count: u32) {
    let quota_bytes = cluster.compute_quota_bytes(slot_count);
    for name in ["node-0", "node-1", "node-2"] {
        cluster.administer_node(name, NodeCommand::SetQuota { quota_bytes }).await.unwrap();
    }
    sleep(TIMEOUT).await;
}

/// Overwrites and then discards the first `end` bytes, each time after a snapshot was deleted.
async fn overwrite_and_discard(cluster: &Rc<Cluster>, volume: &Volume, end: u64) {
    let share_bytes = u64::from(get_share_slots()) * BLOCK;
    let slot_count = count_required_slots(cluster);
    seal_head_layer(cluster).await;
    let writes = (0..end / share_bytes).map(async |index| {
        let data = write_data(volume, index * share_bytes, share_bytes, index + 1).await;
        assert_content(volume, index * share_bytes, &data).await;
    });
    join_all(writes).await;
    sleep(TIMEOUT).await;
    // A node above its repair limit does not fetch the third copies that it has missed.
    let nodes = cluster.list_running_nodes();
    let needed_counts =
        nodes.iter().map(|node| node.store().get_required_counts().count_needed_slots());
    assert_eq!(needed_counts.sum::<u32>(), slot_count);

    seal_head_layer(cluster).await;
    volume.discard(0, end).await.unwrap();
    assert_zeros(volume, 0, end).await;
    cluster.wait_until_healed().await;
    assert_eq!(u64::from(slot_count - count_required_slots(cluster)), 3 * end / BLOCK);
}

#[test]
fn overwrites_and_discards_blocks_of_deleted_snapshot_above_lowered_quota() {
    for slot_count in [190, 170, 100, 40] {
        let options = create_options(&[200; 3]);
        run_scenario(options, create_config("first"), async |cluster, _, volume| {
            let end = fill_volume(cluster, &volume).await;
            set_slot_counts(cluster, slot_count).await;

            overwrite_and_discard(cluster, &volume, end).await;
        });
    }
}

/// Discards the blocks of a deleted snapshot while the messages of `node-1` that `is_lost` selects are lost.
fn discard_before_member_learns_of_deletion(is_lost: fn(&Message) -> bool) {
    run_scenario(create_options(&[200; 3]), create_config("first"), async |cluster, _, volume| {
        let end = fill_volume(cluster, &volume).await;
        set_slot_counts(cluster, 40).await;
        create_snapshot(cluster, "disk", "backup").await;
        sleep(TIMEOUT).await;
        let network = cluster.network();
        network.add_rule(RuleAction::Drop, move |it| it.is_from("node-1") && is_lost(it));
        delete_snapshot(cluster, "backup").await;
        // Repair's `ReadEntries`, which has keys, also fetches the catalog, and can thereby restore
        // the rows within one `check_interval`. It is dropped until `node-1` has the deletion.
        let deletion_revision = cluster.borrow_state().revision();
        network.add_rule(RuleAction::Drop, move |message| {
            message.is_from("node-1")
                && message.decode_request::<ReadEntries>().is_some_and(|request| {
                    !request.keys.is_empty() && request.known_revision < deletion_revision
                })
        });

        volume.discard(0, end).await.unwrap();

        assert_zeros(&volume, 0, end).await;
    });
}

#[test]
fn keeps_granted_rows_on_member_that_has_not_learned_of_snapshot_deletion() {
    discard_before_member_learns_of_deletion(|message| {
        message.is_request::<Heartbeat>() || message.is_request::<CompareDigests>()
    });
}

/// An open bug; see `journal/bugs/granted-rows-before-deletion-arrives.md`.
#[test]
#[should_panic(expected = "R16: node-1 has too few rows")]
fn keeps_granted_rows_on_member_that_nobody_can_tell_of_snapshot_deletion() {
    discard_before_member_learns_of_deletion(|message| {
        message.is_request::<Heartbeat>()
            || message.is_request::<CompareDigests>()
            || message.is_request::<ReadEntries>()
    });
}

/// Uses up the slots with `volume`, and the rows with discards in clones. Returns the written length.
async fn fill_slots_and_rows(cluster: &Rc<Cluster>, volume: &Volume) -> u64 {
    create_volume(cluster, "golden", false).await;
    write_data(&open_as(cluster, "second", "golden").await, 0, STRIPE, 1).await;
    let end = fill_volume(cluster, volume).await;
    for index in 0.. {
        let name = format!("clone-{index}");
        create_clone(cluster, "golden", &name).await;
        let clone = open_as(cluster, &name, &name).await;
        let discards = (0..STRIPE / BLOCK).map(|index| clone.discard(index * BLOCK, BLOCK));
        let mut kinds = join_all(discards).await.into_iter().filter_map(get_error_kind);
        if let Some(kind) = kinds.next() {
            assert_eq!(kind, ErrorKind::OutOfSpace);
            break;
        }
    }
    end
}

#[test]
fn overwrites_and_discards_blocks_of_deleted_snapshot_after_clones_have_filled_table() {
    run_scenario(create_options(&[48; 3]), create_config("first"), async |cluster, _, volume| {
        let end = fill_slots_and_rows(cluster, &volume).await;

        overwrite_and_discard(cluster, &volume, end).await;
    });
}

#[test]
fn delays_snapshot_until_divided_discard_has_ended() {
    run_scenario(
        create_options(&[48; 3]),
        create_config("first"),
        async |cluster, client, volume| {
            let end = fill_slots_and_rows(cluster, &volume).await;
            seal_head_layer(cluster).await;
            let first_part = cluster.network().wait_for_message(Message::is_request::<Accept>);
            let snapshot = first_part.then(|_| create_snapshot(cluster, "disk", "new"));

            join(volume.discard(0, end), snapshot).await.0.unwrap();

            assert_zeros(&client.open_volume("disk@new").await.unwrap(), 0, end).await;
        },
    );
}

#[test]
fn keeps_write_back_share_from_uncommitted_overwrites_of_deleted_snapshot_across_restart() {
    run_on_full_cluster(async |cluster, _, volume, end| {
        set_slot_counts(cluster, 44).await;
        seal_head_layer(cluster).await;
        cluster.network().add_rule(RuleAction::Drop, |message| message.is_request::<Commit>());
        let count_write_back_slots = || {
            let store = cluster.get_node("node-0").unwrap().store().clone();
            store.count_available_slots(SpaceClass::WriteBack)
        };
        let share_bytes = u64::from(get_share_slots()) * BLOCK;
        write_data(volume, 0, share_bytes, 1).await;
        cluster.cut_power("node-0");
        cluster.start_process("node-0");

        let writes = (share_bytes..end).step_by(BLOCK as usize).map(async |offset| {
            volume.write(offset, generate_data(offset, BLOCK)).await.unwrap();
        });
        let mut writes = Box::pin(join_all(writes));
        while timeout(TIMEOUT / 60_000, &mut writes).await.is_err() {
            if cluster.get_node("node-0").is_some() {
                assert!(count_write_back_slots() >= get_share_slots());
            }
        }
    });
}

#[test]
fn serves_requests_that_exceed_planned_grants_of_small_nodes_with_free_space() {
    let options = create_options(&[100; 24]);
    let options = ClusterOptions { group_count: 256, ..options };
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        for index in 0..12 {
            write_data(&volume, 2 * index * STRIPE, 2 * STRIPE, index).await;
        }
        create_snapshot(cluster, "disk", "backup").await;

        volume.discard(0, 24 * STRIPE).await.unwrap();

        assert_zeros(&volume, 0, 24 * STRIPE).await;
    });
}

#[test]
fn grows_table_for_clone_discards_that_exceed_rows_of_free_slots() {
    const IMAGE_BYTES: u64 = 20 * STRIPE;
    run_scenario(
        create_options(&[400; 3]),
        create_config("first"),
        async |cluster, client, volume| {
            write_data(&volume, 0, IMAGE_BYTES, 1).await;
            for name in (0..20).map(|index| format!("clone-{index}")) {
                create_clone(cluster, "disk", &name).await;
                let clone = client.open_volume(&name).await.unwrap();

                clone.discard(0, IMAGE_BYTES).await.unwrap();
            }
        },
    );
}

/// Writes `block_count` blocks, lets `prepare` seal them, and overwrites them without `node-2`.
fn check_overwrites_without_member(block_count: u64, prepare: impl AsyncFnOnce(&Cluster)) {
    run_scenario(create_options(&[200; 3]), create_config("first"), async |cluster, _, volume| {
        write_data(&volume, 0, block_count * BLOCK, 1).await;
        prepare(cluster).await;

        for offset in (0..block_count).map(|index| index * BLOCK) {
            let result = volume.write(offset, generate_data(2, BLOCK)).await;
            assert!(result.is_ok(), "an overwrite is refused: offset={offset} result={result:?}");
        }
    });
}

#[test]
fn overwrites_blocks_of_deleted_snapshots_while_member_is_down() {
    for is_sealed_again in [false, true] {
        check_overwrites_without_member(180, async |cluster| {
            seal_head_layer(cluster).await;
            sleep(TIMEOUT).await;
            cluster.kill_process("node-2");
            if is_sealed_again {
                seal_head_layer(cluster).await;
            }
        });
    }
}

#[test]
fn overwrites_blocks_whose_first_snapshot_is_deleted_while_member_is_down() {
    check_overwrites_without_member(180, async |cluster| {
        sleep(TIMEOUT).await;
        cluster.kill_process("node-2");
        seal_head_layer(cluster).await;
    });
}

#[test]
fn discards_blocks_of_deleted_snapshot_after_clones_have_spent_grants_of_absent_member() {
    run_scenario(
        create_options(&[200; 3]),
        create_config("first"),
        async |cluster, client, volume| {
            create_volume(cluster, "golden", false).await;
            write_data(&client.open_volume("golden").await.unwrap(), 0, STRIPE, 1).await;
            let end = fill_volume(cluster, &volume).await;
            seal_head_layer(cluster).await;
            sleep(TIMEOUT).await;
            cluster.kill_process("node-2");
            'clones: for name in (0..).map(|index| format!("clone-{index}")) {
                create_clone(cluster, "golden", &name).await;
                let clone = client.open_volume(&name).await.unwrap();
                for offset in (0..STRIPE).step_by(BLOCK as usize) {
                    if clone.discard(offset, BLOCK).await.is_err() {
                        break 'clones;
                    }
                }
            }

            for offset in (0..end).step_by(4 * BLOCK as usize) {
                volume.discard(offset, 4 * BLOCK).await.unwrap();
            }

            assert_zeros(&volume, 0, end).await;
        },
    );
}

#[test]
fn reads_replacing_keys_through_member_that_missed_them_and_deletion_without_controllers() {
    run_scenario(create_options(&[100; 3]), create_config("first"), async |cluster, _, volume| {
        let end = fill_slots_and_rows(cluster, &volume).await;
        create_snapshot(cluster, "disk", "old").await;
        let free_rows = cluster.get_node("node-2").unwrap().store().get_usage().count_free_rows();
        assert!(u64::from(free_rows) < end / BLOCK, "free_rows={free_rows} end={end}");
        cluster.kill_process("node-2");
        delete_snapshot(cluster, "old").await;
        for offset in (0..end).step_by(BLOCK as usize) {
            write_data(&volume, offset, BLOCK, offset + 1).await;
        }
        // After an unclean detach, each read stores a record on both remaining members (R5).
        cluster.network().add_rule(RuleAction::Hold, |message| message.is_from("first"));
        cluster.end_attachment("disk").await;
        cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
        cluster.kill_process("node-1");
        cluster.start_process("node-2");

        let reader = open_as(cluster, "reader", "disk").await;

        for offset in (0..end).step_by(BLOCK as usize) {
            assert_content(&reader, offset, &generate_data(offset + 1, BLOCK)).await;
        }
    });
}

#[test]
fn completes_divided_discard_whose_rows_stay_in_use_beyond_all_timeouts() {
    run_scenario(create_options(&[48; 3]), create_config("first"), async |cluster, _, volume| {
        let end = fill_slots_and_rows(cluster, &volume).await;
        seal_head_layer(cluster).await;
        // The first part stays pending on the nodes.
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_request::<Commit>()
                || [&message.sender, &message.receiver].iter().all(|name| name.starts_with("node"))
        });
        let recovery = sleep(2 * TIMEOUT).map(|()| cluster.network().remove_faults());

        join(volume.discard(0, end), recovery).await.0.unwrap();

        assert_zeros(&volume, 0, end).await;
    });
}

#[test]
fn overwrites_unaligned_share_of_deleted_snapshot_while_refused_discards_demand_rows() {
    run_scenario(create_options(&[48; 3]), create_config("first"), async |cluster, _, volume| {
        fill_slots_and_rows(cluster, &volume).await;
        seal_head_layer(cluster).await;
        let nodes = cluster.list_running_nodes();
        let demand_rows = async {
            loop {
                for (grantee, grantor) in
                    nodes.iter().flat_map(|node| nodes.iter().map(move |other| (node, other)))
                {
                    let [member, grantor] =
                        [grantee, grantor].map(|node| node.get_member().unwrap());
                    if member != grantor {
                        let request = RequestRows { grantee: member, account: None, demand: 512 };
                        grantee.cluster().call_node(grantor.node_id, &request).await.unwrap();
                    }
                }
                sleep(TIMEOUT / 600).await;
            }
        };
        let share_bytes = u64::from(get_share_slots()) * BLOCK;
        let write = sleep(TIMEOUT / 10).then(|()| write_data(&volume, BLOCK / 2, share_bytes, 1));

        let data = select(pin!(write), pin!(demand_rows)).await.factor_first().0;

        assert_content(&volume, BLOCK / 2, &data).await;
    });
}

const STRIPE_COUNT: u64 = 200;

/// Lets `prepare` change the cluster, and runs `backup` after the first accept of a large discard.
/// Returns the duration of that discard, which must succeed.
fn measure_discard_during_backup(
    prepare: impl AsyncFnOnce(&Rc<Cluster>, &Client),
    backup: impl AsyncFnOnce(&Rc<Cluster>),
) -> Duration {
    let mut duration = Duration::ZERO;
    run_scenario(
        create_options(&[250; 3]),
        create_config("first"),
        async |cluster, client, volume| {
            for index in 0..STRIPE_COUNT {
                write_data(&volume, index * STRIPE, BLOCK, index).await;
            }
            prepare(cluster, client).await;
            let first_part = cluster.network().wait_for_message(Message::is_request::<Accept>);
            let discard = timeout(4 * TIMEOUT, volume.discard(0, STRIPE_COUNT * STRIPE))
                .map(|result| result.expect("the discard has no reply").unwrap());

            (duration, ()) =
                join(measure_duration(discard), first_part.then(|_| backup(cluster))).await;

            for index in 0..STRIPE_COUNT {
                assert_zeros(&volume, index * STRIPE, BLOCK).await;
            }
        },
    );
    duration
}

/// Takes a snapshot during a large discard on nodes without free rows. Returns the discard's duration.
fn measure_discard_that_delays_snapshot(disk_latency: Duration) -> Duration {
    measure_discard_during_backup(
        async |cluster, client| {
            create_volume(cluster, "filler", false).await;
            fill_slots_and_rows(cluster, &client.open_volume("filler").await.unwrap()).await;
            set_slot_counts(cluster, 100).await;
            for name in cluster.list_node_names() {
                cluster.get_disk(&name).set_latency(disk_latency..=disk_latency);
            }
        },
        async |cluster| create_snapshot(cluster, "disk", "backup").await,
    )
}

#[test]
fn delays_snapshot_that_would_make_large_discard_lack_rows() {
    let duration = measure_discard_that_delays_snapshot(TIMEOUT / 100);

    assert!(duration < TIMEOUT / 4, "the discard lacked rows: duration={duration:?}");
}

#[test]
fn creates_snapshot_after_discard_that_delays_it_beyond_drain_timeout() {
    let duration = measure_discard_that_delays_snapshot(TIMEOUT / 24);

    assert!(duration > TIMEOUT / 4, "the discard was too short: duration={duration:?}");
}

/// Fills the table's initial rows, and leaves free slots into which it can grow.
async fn shrink_grants(cluster: &Rc<Cluster>, client: &Client) {
    create_volume(cluster, "golden", false).await;
    write_data(&client.open_volume("golden").await.unwrap(), 0, STRIPE, 1).await;
    for name in (0..25).map(|index| format!("clone-{index}")) {
        create_clone(cluster, "golden", &name).await;
        client.open_volume(&name).await.unwrap().discard(0, STRIPE).await.unwrap();
    }
}

/// Stops a member after a snapshot, which it deletes after `TIMEOUT`.
///
/// Holds the discard's accepts until its row forecast has passed, so that more stripes than the
/// member has granted rows follow the snapshot.
async fn stop_member_during_backup(cluster: &Rc<Cluster>) {
    let network = cluster.network();
    let rule_id = network.add_rule(RuleAction::Hold, |message| {
        message.decode_request::<Accept>().is_some_and(|accept| {
            let stripe_index = accept.proposals[0].key.block_index.to_stripe_index();
            u64::from(stripe_index.get()) >= STRIPE_COUNT / 3
        })
    });
    // The purge of the first tombstones would raise the grants.
    network.add_rule(RuleAction::Hold, |message| {
        message.is_from("node-2") && message.is_request::<GrantRows>()
    });
    let has_free_rows = |message: &Message| {
        (message.decode_reply::<CountFreeRows>())
            .is_some_and(|reply| u64::from(reply.table_count) > STRIPE_COUNT)
    };
    let stop_member = async {
        network.wait_for_message(has_free_rows).await;
        network.wait_for_message(Message::is_request::<CountFreeRows>).await;
        network.remove_rule(rule_id);
        network.wait_for_message(Message::is_reply::<RenewAttachment>).await;
        cluster.kill_process("node-2");
    };
    join(create_snapshot(cluster, "disk", "backup"), stop_member).await;
    sleep(TIMEOUT).await;
    delete_snapshot(cluster, "backup").await;
}

#[test]
fn completes_large_discard_that_lacks_rows_until_its_concurrent_snapshot_is_deleted() {
    let duration = measure_discard_during_backup(shrink_grants, stop_member_during_backup);

    assert!(duration > TIMEOUT, "the discard did not lack rows: duration={duration:?}");
}

/// An open bug; see `journal/bugs/discard-half-applied-with-node-down.md`.
#[test]
#[should_panic(expected = "the discard has waited for rows")]
fn completes_large_discard_if_member_stops_after_its_concurrent_snapshot() {
    let duration = measure_discard_during_backup(shrink_grants, stop_member_during_backup);

    assert!(duration < TIMEOUT, "the discard has waited for rows: duration={duration:?}");
}

#[test]
fn completes_concurrent_clone_discards_that_each_need_a_whole_grant() {
    const IMAGE_BYTES: u64 = 20 * STRIPE;
    let options = ClusterOptions { check_interval: TIMEOUT, ..create_options(&[400; 3]) };
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        write_data(&volume, 0, IMAGE_BYTES, 1).await;
        let mut clones = Vec::new();
        for name in (0..30).map(|index| format!("clone-{index}")) {
            create_clone(cluster, "disk", &name).await;
            clones.push(open_as(cluster, &name, &name).await);
        }
        cluster.network().set_conditions(NetworkConditions {
            latency_milliseconds: 1..=200,
            ..Default::default()
        });

        let results = join_all(clones.iter().map(|clone| clone.discard(0, IMAGE_BYTES))).await;

        results.into_iter().for_each(Result::unwrap);
    });
}
