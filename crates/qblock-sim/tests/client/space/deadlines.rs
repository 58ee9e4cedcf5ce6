//! A full cluster answers promptly, and one that has space makes a write wait instead of refusing it.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join, join_all, join3};
use qblock_client::{ErrorKind, Volume};
use qblock_protocol::message::block::Stage;
use qblock_protocol::timeouts::{MIN_SPACE_TIMEOUT, SPACE_TIMEOUT};
use qblock_sim::Cluster;
use qblock_store::{Reservation, SpaceClass};
use tokio::time::{Instant, sleep};

use super::{fill_volume, run_on_full_cluster};
use crate::support::{
    BLOCK, PAGE, STRIPE, assert_content, assert_zeros, create_config, create_options,
    create_volume, generate_data, get_error_kind, get_share_slots, measure_duration,
    record_requests, run_on_three_nodes, run_scenario, write_data,
};

const MAX_REPLY_DURATION: Duration = Duration::from_secs(10);

async fn assert_write_refused(volume: &Volume, offset: u64, length: u64) {
    let result = volume.write(offset, generate_data(offset, length)).await;
    assert_eq!(get_error_kind(result), Some(ErrorKind::OutOfSpace), "offset={offset}");
}

async fn reserve_free_slots(cluster: &Cluster, class: SpaceClass) -> Vec<Reservation> {
    let mut reservations = Vec::new();
    for node in cluster.list_running_nodes() {
        let slot_count = node.store().count_available_slots(class);
        reservations.push(node.store().reserve(class, slot_count).await.unwrap());
    }
    reservations
}

#[test]
fn refuses_writes_that_wait_for_each_others_blocks_after_one_timeout() {
    run_on_full_cluster(async |_, _, volume, _| {
        let get_offset = |index: u64| (8 + 2 * index) * STRIPE + PAGE;
        let writes =
            (0..24).map(|index| assert_write_refused(volume, get_offset(index), 2 * STRIPE));
        let other_requests = async {
            sleep(MIN_SPACE_TIMEOUT / 6).await;
            measure_duration(join(write_data(volume, 0, PAGE, 1), volume.discard(BLOCK, BLOCK)))
                .await
        };

        let (duration, other_duration) =
            join(measure_duration(join_all(writes)), other_requests).await;

        assert!(duration < 2 * MIN_SPACE_TIMEOUT, "duration={duration:?}");
        assert!(other_duration < MIN_SPACE_TIMEOUT / 6, "other_duration={other_duration:?}");
        assert_zeros(volume, 8 * STRIPE, 4 * STRIPE).await;
    });
}

#[test]
fn refuses_new_blocks_without_wait_while_guests_keep_trying_and_accepts_them_after_discard() {
    run_on_full_cluster(async |cluster, client, volume, end| {
        create_volume(cluster, "other", false).await;
        let other_volume = client.open_volume("other").await.unwrap();
        let guests = (0..4).map(async |index| {
            for _ in 0..20 {
                assert_write_refused(&other_volume, index * STRIPE, BLOCK).await;
                sleep(Duration::from_millis(100)).await;
            }
        });
        let duration = measure_duration(join_all(guests)).await;

        let refusal_duration = measure_duration(assert_write_refused(volume, end, BLOCK)).await;
        volume.discard(0, 2 * BLOCK).await.unwrap();
        let data = write_data(volume, end, 2 * BLOCK, 1).await;

        assert!(duration < MAX_REPLY_DURATION, "duration={duration:?}");
        assert!(refusal_duration < MIN_SPACE_TIMEOUT / 30, "refusal_duration={refusal_duration:?}");
        assert_content(volume, end, &data).await;
    });
}

#[test]
fn refuses_new_block_promptly_while_other_reservations_keep_last_slots() {
    run_on_full_cluster(async |cluster, _, volume, end| {
        volume.discard(0, 2 * BLOCK).await.unwrap();
        cluster.wait_until_healed().await;
        let _reservations = reserve_free_slots(cluster, SpaceClass::NewBlock).await;

        let duration = measure_duration(assert_write_refused(volume, end, BLOCK)).await;

        assert!(duration < MAX_REPLY_DURATION, "duration={duration:?}");
    });
}

#[test]
fn completes_new_blocks_while_other_reservations_keep_ample_free_space_for_long() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, 21 * STRIPE, 1).await;
        cluster.wait_until_healed().await;
        let reservations = reserve_free_slots(cluster, SpaceClass::NewBlock).await;
        let writes = (0..8).map(|index| write_data(&volume, (30 + index) * STRIPE, BLOCK, index));

        join(join_all(writes), async {
            sleep(2 * SPACE_TIMEOUT).await;
            drop(reservations);
        })
        .await;
    });
}

#[test]
fn stages_nothing_on_other_members_while_exhausted_member_refuses_write() {
    let options = create_options(&[400, 400, 48]);
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        let end = fill_volume(cluster, &volume).await;
        assert_write_refused(&volume, end, BLOCK).await;
        let stages = record_requests::<Stage>(cluster);

        assert_write_refused(&volume, end, BLOCK).await;

        let receivers = Vec::from_iter(stages.take().into_iter().map(|(receiver, _)| receiver));
        assert!(receivers.iter().all(|name| &**name == "node-2"), "receivers={receivers:?}");
    });
}

#[test]
fn defers_overwrite_beyond_its_share_to_new_block_that_waits_for_other_overwrites() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, 20 * STRIPE, 1).await;
        cluster.wait_until_healed().await;
        let mut reservations = Vec::new();
        for node in cluster.list_running_nodes() {
            let slot_count =
                node.store().count_available_slots(SpaceClass::NewBlock) + get_share_slots() - 1;
            reservations
                .push(node.store().reserve(SpaceClass::Overwrite, slot_count).await.unwrap());
            assert!(node.store().count_available_slots(SpaceClass::Overwrite) > 0);
        }

        let (_, duration, ()) = join3(
            write_data(&volume, 30 * STRIPE, 2 * BLOCK, 2),
            async {
                sleep(Duration::from_secs(2)).await;
                measure_duration(write_data(&volume, 0, BLOCK, 3)).await
            },
            async {
                sleep(Duration::from_secs(3)).await;
                drop(reservations);
            },
        )
        .await;

        assert!(duration >= Duration::from_secs(1), "duration={duration:?}");
    });
}

#[test]
fn answers_each_new_block_promptly_while_many_volumes_fill_cluster() {
    run_scenario(create_options(&[200; 8]), create_config("first"), async |cluster, _, _| {
        let mut volumes = Vec::new();
        for client_index in 0..3 {
            let client =
                cluster.connect_client("rack-1", create_config(&format!("c{client_index}")));
            for name in (0..8).map(|index| format!("guest-{client_index}-{index}")) {
                create_volume(cluster, &name, false).await;
                volumes.push(client.open_volume(&name).await.unwrap());
            }
        }
        let (end_time, refusal_count) = (Instant::now() + SPACE_TIMEOUT, Cell::new(0));
        let run_guest = async |volume: &Volume, index: u64| {
            let mut offset = index << 30;
            while Instant::now() < end_time {
                let start_time = Instant::now();
                let kind = get_error_kind(volume.write(offset, generate_data(1, 2 * BLOCK)).await);
                let duration = start_time.elapsed();
                assert!(duration < MAX_REPLY_DURATION, "duration={duration:?} kind={kind:?}");
                if kind.is_some() {
                    assert_eq!(kind, Some(ErrorKind::OutOfSpace));
                    refusal_count.update(|count| count + 1);
                    assert_zeros(volume, offset, 2 * BLOCK).await;
                }
                offset += STRIPE;
                sleep(Duration::from_millis(700)).await;
            }
        };

        join_all(volumes.iter().flat_map(|volume| (0..6).map(|index| run_guest(volume, index))))
            .await;

        assert!(refusal_count.get() > 0);
    });
}
