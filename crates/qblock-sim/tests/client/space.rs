//! Reservations, and writes on full nodes (R2).

mod deadlines;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all, join3};
use qblock_client::{Client, ErrorKind, Volume};
use qblock_protocol::message::block::{Accept, AcceptMode, Admission};
use qblock_protocol::message::change::OfferGroups;
use qblock_protocol::message::control::{AdminCommand, Setting, VolumeCommand};
use qblock_protocol::timeouts::{MAX_RETRY_DELAY, MIN_SPACE_TIMEOUT};
use qblock_sim::{Cluster, RuleAction};
use qblock_store::SpaceClass;
use tokio::time::{Instant, sleep, timeout};

use crate::support::{
    BLOCK, PAGE, STRIPE, TIMEOUT, assert_content, assert_zeros, count_required_slots,
    create_config, create_options, create_snapshot, create_volume, generate_data, get_error_kind,
    get_share_slots, measure_duration, open_as, record_requests, run_on_three_nodes, run_scenario,
    write_data,
};

/// Writes blocks from offset 0 until one is refused, and returns the offset of that block.
pub async fn fill_volume(cluster: &Cluster, volume: &Volume) -> u64 {
    let mut offset = 0;
    while timeout(2 * TIMEOUT, volume.write(offset, generate_data(offset, BLOCK)))
        .await
        .expect("each write must complete or be refused within 2 * TIMEOUT")
        .map_err(|error| {
            assert_eq!(error.kind(), ErrorKind::OutOfSpace, "error={error}");
        })
        .is_ok()
    {
        offset += BLOCK;
    }
    cluster.wait_until_healed().await;
    offset
}

/// Runs `scenario` with the length of the written part of a volume that fills the cluster.
pub fn run_on_full_cluster(scenario: impl AsyncFnOnce(&Rc<Cluster>, &Client, &Volume, u64)) {
    run_scenario(
        create_options(&[48; 3]),
        create_config("first"),
        async |cluster, client, volume| {
            scenario(cluster, client, &volume, fill_volume(cluster, &volume).await).await;
        },
    );
}

#[test]
fn returns_credits_when_idle() {
    run_on_three_nodes(async |cluster, client, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        write_data(&volume, 0, BLOCK, 2).await;
        let node_id = cluster.borrow_state().find_node("node-0").unwrap().node_id;
        let connection = client.cluster().connect_node(node_id).unwrap();
        assert!(cluster.get_node("node-0").unwrap().store().get_usage().reserved_slots > 0);

        cluster.wait_until_healed().await;

        assert!(connection.is_ready());
    });
}

#[test]
fn sends_no_accept_for_request_whose_last_stripe_does_not_fit() {
    run_on_full_cluster(async |cluster, _, volume, end| {
        let offset = STRIPE - PAGE;
        let old_data = volume.read_bytes(offset, PAGE as usize).await.unwrap();
        let discard = timeout(TIMEOUT, volume.discard(STRIPE, end - STRIPE));
        discard.await.expect("the discard must not wait for a free slot").unwrap();
        cluster.wait_until_healed().await;
        let accepts = record_requests::<Accept>(cluster);

        let write = timeout(TIMEOUT, volume.write(offset, generate_data(1, end + BLOCK - offset)));
        let result = write.await.expect("the write must be refused within TIMEOUT");

        assert_eq!(get_error_kind(result), Some(ErrorKind::OutOfSpace));
        assert_eq!(accepts.borrow().len(), 0);
        assert_content(volume, offset, &old_data).await;
        assert_zeros(volume, STRIPE, end).await;
        assert_content(volume, offset, &write_data(volume, offset, end - offset, 2).await).await;
    });
}

#[test]
fn refuses_new_block_after_minimum_wait_when_no_reclamation_is_expected() {
    run_on_full_cluster(async |_, _, volume, end| {
        let start_time = Instant::now();

        let error = volume.write(end, "x".into()).await.unwrap_err();

        let (duration, message) = (start_time.elapsed(), error.to_string());
        assert!(
            (MIN_SPACE_TIMEOUT..MIN_SPACE_TIMEOUT + 2 * MAX_RETRY_DELAY).contains(&duration),
            "duration={duration:?}"
        );
        assert_eq!(error.kind(), ErrorKind::OutOfSpace);
        assert!(message.contains("used_slots=36 of capacity_slots=48"), "message={message}");
    });
}

#[test]
fn applies_request_that_was_merged_with_refused_request() {
    run_on_full_cluster(async |_, _, volume, end| {
        let old_data = volume.read_bytes(end - PAGE, PAGE as usize).await.unwrap();

        let (first, refused, third) = join3(
            write_data(volume, end - 3 * PAGE, PAGE, 1),
            volume.write(end - PAGE, generate_data(2, 2 * PAGE)),
            write_data(volume, end - 2 * PAGE, PAGE, 3),
        )
        .await;

        assert_eq!(get_error_kind(refused), Some(ErrorKind::OutOfSpace));
        assert_content(volume, end - 3 * PAGE, &[first, third, old_data].concat()).await;
    });
}

#[test]
fn refuses_merged_requests_without_a_wait_for_each() {
    run_on_full_cluster(async |_, _, volume, end| {
        let start_time = Instant::now();

        let writes =
            (0..16).map(|index| volume.write(end + index * PAGE, generate_data(index, PAGE)));
        let kinds = Vec::from_iter(join_all(writes).await.into_iter().map(get_error_kind));

        assert_eq!(kinds, [Some(ErrorKind::OutOfSpace); 16]);
        assert!(
            start_time.elapsed() < 3 * MIN_SPACE_TIMEOUT,
            "duration={:?}",
            start_time.elapsed()
        );
    });
}

#[test]
fn completes_large_overwrites_that_compete_with_small_ones_on_full_cluster() {
    run_on_full_cluster(async |cluster, _, volume, _| {
        let share_bytes = u64::from(get_share_slots()) * BLOCK;

        let unfinished_count = Cell::new(3);
        let small_writers = join_all((3..8).map(async |index| {
            while unfinished_count.get() > 0 {
                write_data(volume, index * share_bytes, BLOCK, index).await;
            }
        }));
        let large_writers = join_all((0..3).map(async |index| {
            for round in 0..10 {
                let write = write_data(volume, index * share_bytes, share_bytes, round);
                let duration = measure_duration(write).await;
                assert!(duration < create_config("").space_timeout / 20, "duration={duration:?}");
            }
            assert_content(volume, index * share_bytes, &generate_data(9, share_bytes)).await;
            unfinished_count.update(|count| count - 1);
        }));

        join(small_writers, large_writers).await;

        cluster.wait_until_healed().await;
    });
}

#[test]
fn refuses_overwrite_after_snapshot_on_full_cluster() {
    run_on_full_cluster(async |cluster, _, volume, _| {
        create_snapshot(cluster, "disk", "old").await;

        let result = volume.write(0, generate_data(1, BLOCK)).await;

        assert_eq!(get_error_kind(result), Some(ErrorKind::OutOfSpace));
        assert_content(volume, 0, &generate_data(0, BLOCK)).await;
    });
}

pub async fn delete_snapshot(cluster: &Cluster, snapshot_name: &str) {
    let command = VolumeCommand::DeleteSnapshot { snapshot_name: snapshot_name.into() };
    cluster.administer_volume("disk", command).await.unwrap();
}

#[test]
fn overwrites_and_discards_blocks_of_deleted_snapshots_on_full_cluster() {
    run_on_full_cluster(async |cluster, _, volume, end| {
        let share_bytes = u64::from(get_share_slots()) * BLOCK;
        let mut expected = volume.read_bytes(0, end as usize).await.unwrap().to_vec();
        let patterns = [(BLOCK, BLOCK), (PAGE, BLOCK), (share_bytes, share_bytes)];
        for (seed, (length, stride)) in (1..).zip(patterns.repeat(2)) {
            let snapshot_name = format!("backup-{seed}");
            create_snapshot(cluster, "disk", &snapshot_name).await;
            delete_snapshot(cluster, &snapshot_name).await;

            let offsets = (0..end / stride).map(|index| index * stride);
            let writes = offsets.map(async |offset| {
                (offset as usize, write_data(volume, offset, length, seed + offset).await)
            });
            for (offset, data) in join_all(writes).await {
                expected[offset..][..data.len()].copy_from_slice(&data);
            }

            assert_content(volume, 0, &expected).await;
            cluster.wait_until_healed().await;
            assert_eq!(u64::from(count_required_slots(cluster)), 3 * end / BLOCK);
        }
        create_snapshot(cluster, "disk", "old").await;
        delete_snapshot(cluster, "old").await;

        volume.discard(0, PAGE).await.unwrap();
        assert_zeros(volume, 0, PAGE).await;
        volume.discard(0, end).await.unwrap();

        assert_zeros(volume, 0, end).await;
        cluster.wait_until_healed().await;
        assert_eq!(count_required_slots(cluster), 0);
    });
}

#[test]
fn refuses_overwrite_on_full_cluster_until_last_sharing_snapshot_is_deleted() {
    run_on_full_cluster(async |cluster, _, volume, _| {
        create_snapshot(cluster, "disk", "first").await;
        create_snapshot(cluster, "disk", "second").await;
        delete_snapshot(cluster, "first").await;

        let result = volume.write(0, generate_data(1, BLOCK)).await;
        delete_snapshot(cluster, "second").await;

        assert_eq!(get_error_kind(result), Some(ErrorKind::OutOfSpace));
        assert_content(volume, 0, &write_data(volume, 0, BLOCK, 2).await).await;
    });
}

#[test]
fn refuses_new_blocks_when_no_node_has_free_space_for_third_copy() {
    run_scenario(
        create_options(&[400, 400, 48]),
        create_config("first"),
        async |cluster, _, volume| {
            let block_count = fill_volume(cluster, &volume).await / BLOCK;

            assert!((30..48).contains(&block_count), "block_count={block_count}");
            assert_eq!(u64::from(count_required_slots(cluster)), 3 * block_count);
        },
    );
}

#[test]
fn writes_new_blocks_without_exhausted_member_only_after_long_pause() {
    let options = create_options(&[400, 400, 48]);
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        let end = fill_volume(cluster, &volume).await;
        let member_timeout = create_config("").exhausted_member_timeout;

        cluster.pause_process("node-2");
        let (result, ()) = join(volume.write(end, generate_data(1, BLOCK)), async {
            sleep(member_timeout / 2).await;
            cluster.resume_process("node-2");
        })
        .await;
        cluster.pause_process("node-2");
        let duration = measure_duration(async {
            for index in 0..8 {
                write_data(&volume, end + index * BLOCK, BLOCK, index).await;
            }
        })
        .await;

        assert_eq!(get_error_kind(result), Some(ErrorKind::OutOfSpace));
        assert!((member_timeout..2 * member_timeout).contains(&duration), "duration={duration:?}");
    });
}

#[test]
fn misses_no_copy_on_nearly_full_member_that_persists_after_majority() {
    let options = create_options(&[400, 400, 48]);
    run_scenario(options, create_config("first"), async |cluster, client, volume| {
        let end = fill_volume(cluster, &volume).await;
        volume.discard(0, 2 * BLOCK).await.unwrap();
        cluster.wait_until_healed().await;
        write_data(&volume, 0, BLOCK, 1).await;
        let accepts = record_requests::<Accept>(cluster);

        let rule = cluster.network().add_rule(RuleAction::Hold, |it| it.is_from("node-2"));
        write_data(&volume, BLOCK, BLOCK, 2).await;
        cluster.network().remove_rule(rule);
        cluster.wait_until_healed().await;

        assert_eq!(accepts.borrow()[0].1.mode, AcceptMode::PersistOnly);
        assert_eq!(client.get_counters().missed_block_count, 0);
        assert_eq!(u64::from(count_required_slots(cluster)), 3 * end / BLOCK);
    });
}

#[test]
fn misses_no_copy_on_member_whose_last_slots_are_credits_of_another_client() {
    let options = create_options(&[1000, 1000, 400]);
    run_scenario(options, create_config("first"), async |cluster, client, volume| {
        write_data(&volume, 0, 20 * STRIPE, 1).await;
        cluster.wait_until_healed().await;
        create_volume(cluster, "other", false).await;
        let other_volume = open_as(cluster, "second", "other").await;
        for index in 0..2 {
            write_data(&other_volume, index * BLOCK, BLOCK, index).await;
        }
        let rule = cluster.network().add_rule(RuleAction::Hold, |it| it.is_from("second"));
        let node = cluster.get_node("node-2").unwrap();
        let block_count = u64::from(node.store().count_available_slots(SpaceClass::NewBlock)) + 4;
        let is_repeated_vote = |accept: &Accept| {
            (accept.admission, accept.mode) == (Admission::Repair, AcceptMode::Limited)
        };
        let accepts = record_requests::<Accept>(cluster);
        let vote_rule = cluster.network().add_rule(RuleAction::Hold, move |message| {
            message.decode_request().as_ref().is_some_and(is_repeated_vote)
        });
        // A repair cannot take the slots that pending limits borrow (R15), until the partners return them.
        let deliver_repeated_vote = timeout(Duration::from_millis(500), async {
            while !accepts.borrow().iter().any(|(_, accept)| is_repeated_vote(accept))
                || node.store().count_available_slots(SpaceClass::Repair) < 4
            {
                sleep(Duration::from_millis(1)).await;
            }
            cluster.network().remove_rule(vote_rule);
        });

        let write = write_data(&volume, 20 * STRIPE, block_count * BLOCK, 2);
        join(write, deliver_repeated_vote).await.1.expect("node-2 is asked again and has 4 slots");
        cluster.network().remove_rule(rule);
        cluster.wait_until_healed().await;

        assert_eq!(client.get_counters().missed_block_count, 0);
        assert_eq!(u64::from(count_required_slots(cluster)), 3 * (20 * 16 + 2 + block_count));
    });
}

#[test]
fn gives_freed_space_to_waiting_write_before_later_writes_of_another_client() {
    run_on_full_cluster(async |cluster, client, volume, end| {
        // The cluster has free space, but relocation makes no progress, so the members keep writes
        // waiting.
        cluster.network().add_rule(RuleAction::Drop, |message| message.is_request::<OfferGroups>());
        (0..3).for_each(|_| drop(cluster.add_node(400)));
        sleep(Duration::from_secs(3)).await;
        create_volume(cluster, "other", false).await;
        let other = open_as(cluster, "second", "other").await;
        volume.discard(0, 4 * BLOCK).await.unwrap();
        let later_writers = join_all((0..4).map(async |index| {
            loop {
                write_data(&other, index * BLOCK, BLOCK, index).await;
                sleep(Duration::from_millis(100 + 17 * index)).await;
                other.discard(index * BLOCK, BLOCK).await.unwrap();
            }
        }));
        let waiting_writer = async {
            sleep(Duration::from_secs(3)).await;
            write_data(volume, end, 3 * BLOCK, 9).await
        };

        let data = tokio::select! {
            biased;
            data = waiting_writer => data,
            _ = later_writers => unreachable!("the loops never end"),
        };

        assert!(client.get_counters().space_wait_count > 0);
        assert_content(volume, end, &data).await;
    });
}

#[test]
fn completes_admitted_write_whose_holders_fill_while_its_accepts_are_lost() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, STRIPE, 1).await;
        cluster.cut_power("node-2");
        write_data(&volume, STRIPE, BLOCK, 2).await;
        sleep(TIMEOUT / 4).await;
        let network = cluster.network();
        let rule_id = network.add_rule(RuleAction::Drop, |message| message.is_request::<Accept>());
        let accept = network.wait_for_message(|message| message.is_request::<Accept>());

        let (data, ()) = join(write_data(&volume, 3 * STRIPE - BLOCK, 2 * BLOCK, 3), async {
            accept.await;
            let command = AdminCommand::ChangeSetting(Setting::WriteLimit(0.03));
            cluster.administer(command).await.unwrap();
            network.remove_rule(rule_id);
        })
        .await;

        assert_content(&volume, 3 * STRIPE - BLOCK, &data).await;
    });
}

#[test]
fn reports_constant_usable_space_while_writes_fill_nodes() {
    run_on_three_nodes(async |cluster, _, volume| {
        sleep(TIMEOUT / 4).await;
        let initial = cluster.fetch_status().await.unwrap().capacity;
        let mut end = 0;

        while end + STRIPE <= initial.free_bytes.unwrap() {
            write_data(&volume, end, STRIPE, end).await;
            end += STRIPE;
            sleep(Duration::from_secs(1)).await;
            let capacity = cluster.fetch_status().await.unwrap().capacity;
            assert_eq!(capacity.usable_bytes, initial.usable_bytes, "end={end}");
        }
        let end = fill_volume(cluster, &volume).await;

        let capacity = cluster.fetch_status().await.unwrap().capacity;
        assert_eq!((capacity.usable_bytes, capacity.free_bytes), (Some(end), Some(0)));
        assert_eq!(initial.usable_bytes, Some(end));
    });
}

/// An open bug; see `journal/bugs/stopped-full-node-admits-new-blocks.md`.
#[test]
#[should_panic(expected = "the stopped member has no slots for")]
fn refuses_new_blocks_while_full_member_without_replacement_is_down() {
    let options = create_options(&[400, 400, 100]);
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        let end = fill_volume(cluster, &volume).await;
        cluster.kill_process("node-2");
        sleep(TIMEOUT / 4).await;

        let mut block_count = 0;
        while volume.write(end + block_count * BLOCK, generate_data(1, BLOCK)).await.is_ok() {
            block_count += 1;
        }

        let is_repairable = block_count <= u64::from(get_share_slots());
        assert!(is_repairable, "the stopped member has no slots for block_count={block_count}");
    });
}
