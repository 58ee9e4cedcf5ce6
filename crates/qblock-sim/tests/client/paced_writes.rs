//! Large writes that are sent in consecutive parts.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use qblock_client::{ErrorKind, Volume};
use qblock_protocol::message::block::Accept;
use qblock_protocol::message::position::StorePositions;
use qblock_sim::{Cluster, Message, NetworkConditions, RuleAction};
use tokio::time::{Instant, sleep, timeout};

use crate::space::run_on_full_cluster;
use crate::support::{
    BLOCK, PAGE, STRIPE, assert_content, create_config, create_options, create_volume,
    generate_data, get_error_kind, open_as, record_requests, run_scenario, write_data,
};

const MILLISECOND: Duration = Duration::from_millis(1);

async fn open_other_volume(cluster: &Cluster) -> Volume {
    create_volume(cluster, "other", false).await;
    open_as(cluster, "second", "other").await
}

/// Ends with concurrent requests, so that the nodes count as busy also if each write is slow.
async fn write_pages(volumes: &[&Volume]) {
    for seed in 0..4 {
        for volume in volumes {
            write_data(volume, 0, PAGE, seed).await;
        }
    }
    let volume = volumes.last().unwrap();
    join_all((0..4).map(|index| write_data(volume, 2 * index * BLOCK, PAGE, 4))).await;
}

/// Runs `scenario` with two volumes. The first stripe of the first one is written.
fn run_with_two_volumes(scenario: impl AsyncFnOnce(&Rc<Cluster>, &Volume, &Volume)) {
    let mut options = create_options(&[2000; 3]);
    options.configure_node = |config, _| config.store.reserve_share_slots = 64;
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        write_data(&volume, 0, STRIPE, 1).await;
        let other_volume = open_other_volume(cluster).await;
        cluster.wait_until_healed().await;
        scenario(cluster, &volume, &other_volume).await;
    });
}

/// Overwrites the first stripe, and returns the most blocks that it had in flight to node-0.
async fn measure_blocks_in_flight(cluster: &Cluster, volume: &Volume, seed: u64) -> usize {
    let (block_count, max_count) = (Cell::new(0usize), Rc::new(Cell::new(0)));
    let observed_count = Rc::clone(&max_count);
    cluster.network().add_observer(move |message| {
        if message.is_from("first")
            && message.is_to("node-0")
            && let Some(accept) = message.decode_request::<Accept>()
        {
            block_count.update(|count| count + accept.proposals.len());
            observed_count.update(|count| count.max(block_count.get()));
        } else if message.is_from("node-0")
            && let Some(Ok(vote)) = message.decode_reply::<Accept>()
        {
            block_count.update(|count| count.saturating_sub(vote.value.results.len()));
        }
    });
    let data = write_data(volume, 0, STRIPE, seed).await;
    assert_content(volume, 0, &data).await;
    max_count.get()
}

fn is_accept_of_block(message: &Message, block_index: u32) -> bool {
    message.decode_request::<Accept>().is_some_and(|accept| {
        accept.proposals.iter().any(|proposal| proposal.key.block_index.get() == block_index)
    })
}

#[test]
fn paces_only_occasional_large_writes_beside_small_requests_of_another_volume() {
    run_with_two_volumes(async |cluster, volume, other_volume| {
        write_pages(&[volume]).await;
        let lone_count = measure_blocks_in_flight(cluster, volume, 2).await;
        write_pages(&[other_volume, volume]).await;
        let shared_count = measure_blocks_in_flight(cluster, volume, 3).await;
        for seed in 4..8 {
            write_pages(&[other_volume]).await;
            write_data(volume, 0, STRIPE, seed).await;
        }
        let sequential_count = measure_blocks_in_flight(cluster, volume, 8).await;

        assert_eq!([lone_count, sequential_count], [16, 16]);
        assert!(shared_count <= 4, "shared_count={shared_count}");
    });
}

#[test]
fn sends_awaited_part_first_and_unlocks_its_blocks_while_another_part_is_in_flight() {
    run_with_two_volumes(async |cluster, volume, other_volume| {
        write_pages(&[other_volume, volume]).await;
        let accepts = record_requests::<Accept>(cluster);
        let rule = cluster.network().add_rule(RuleAction::Hold, |it| is_accept_of_block(it, 0));
        let first_accept = cluster.network().wait_for_message(|it| is_accept_of_block(it, 0));

        let (large_data, small_data) = join(write_data(volume, 0, STRIPE, 2), async {
            first_accept.await;
            let data = write_data(volume, STRIPE - PAGE, PAGE, 3).await;
            cluster.network().remove_rule(rule);
            data
        })
        .await;

        let last_block = accepts.borrow()[3].1.proposals.last().unwrap().key.block_index;
        assert_eq!(last_block.get(), 15);
        assert_content(volume, 0, &large_data[..(STRIPE - PAGE) as usize]).await;
        assert_content(volume, STRIPE - PAGE, &small_data).await;
    });
}

#[test]
fn sends_all_parts_in_bounded_time_while_first_part_has_no_reply() {
    run_with_two_volumes(async |cluster, volume, other_volume| {
        write_pages(&[other_volume, volume]).await;
        let accepts = record_requests::<Accept>(cluster);
        let rule = cluster.network().add_rule(RuleAction::Hold, |it| it.is_request::<Accept>());

        let (data, block_count) = join(write_data(volume, 0, STRIPE, 2), async {
            sleep(25 * MILLISECOND).await;
            cluster.network().remove_rule(rule);
            accepts.borrow().iter().map(|(_, accept)| accept.proposals.len()).sum::<usize>()
        })
        .await;

        assert!(accepts.borrow().len() > 3, "the write was not paced");
        assert_eq!(block_count, 3 * 16);
        assert_content(volume, 0, &data).await;
    });
}

#[test]
fn completes_paced_write_whose_member_stops_between_parts() {
    for inject_fault in [Cluster::kill_process, Cluster::pause_process] {
        run_with_two_volumes(async |cluster, volume, other_volume| {
            write_pages(&[other_volume, volume]).await;
            let accept = cluster.network().wait_for_message(|it| is_accept_of_block(it, 6));

            let (data, ()) = join(write_data(volume, 0, STRIPE, 2), async {
                assert_ne!(accept.await.decode_request::<Accept>().unwrap().proposals.len(), 16);
                inject_fault(cluster, "node-0");
            })
            .await;

            cluster.restore_process("node-0");
            cluster.kill_process("node-1");
            assert_content(&open_as(cluster, "third", "disk").await, 0, &data).await;
        });
    }
}

#[test]
fn acknowledges_paced_write_with_two_votes_only_after_positions_are_stored() {
    run_with_two_volumes(async |cluster, volume, other_volume| {
        cluster.kill_process("node-0");
        write_pages(&[other_volume, volume]).await;
        let accepts = record_requests::<Accept>(cluster);
        let rule =
            cluster.network().add_rule(RuleAction::Hold, |it| it.is_request::<StorePositions>());
        let mut write = pin!(write_data(volume, 0, STRIPE, 2));

        assert!(timeout(500 * MILLISECOND, &mut write).await.is_err());

        assert!(accepts.borrow()[0].1.proposals.len() < 16, "the write was not paced");
        cluster.network().remove_rule(rule);
        assert_content(volume, 0, &write.await).await;
    });
}

#[test]
fn sends_next_part_while_positions_of_previous_part_are_stored() {
    run_with_two_volumes(async |cluster, volume, other_volume| {
        cluster.kill_process("node-0");
        write_pages(&[other_volume, volume]).await;
        let (network, start_time) = (cluster.network(), Instant::now());
        let conditions = NetworkConditions { latency_milliseconds: 0..=0, ..Default::default() };
        network.set_conditions(conditions);
        for name in ["node-1", "node-2"] {
            cluster.get_disk(name).set_latency(Duration::ZERO..=Duration::ZERO);
        }
        let rule = network.add_rule(RuleAction::Hold, |it| it.is_request::<StorePositions>());
        let last_accept = network.wait_for_message(|it| is_accept_of_block(it, 15));

        let (_, duration) = join(write_data(volume, 0, STRIPE, 2), async {
            assert!(last_accept.await.decode_request::<Accept>().unwrap().proposals.len() < 16);
            network.remove_rule(rule);
            start_time.elapsed()
        })
        .await;

        assert!(duration < 10 * MILLISECOND, "the timer sent the parts, in duration={duration:?}");
    });
}

#[test]
fn sends_remaining_parts_together_once_a_part_is_certified_without_a_silent_member() {
    run_with_two_volumes(async |cluster, volume, other_volume| {
        cluster.pause_process("node-1");
        write_pages(&[other_volume, volume]).await;

        let block_count = measure_blocks_in_flight(cluster, volume, 2).await;

        assert!((8..16).contains(&block_count), "block_count={block_count}");
    });
}

#[test]
fn sends_no_part_of_paced_write_whose_last_block_does_not_fit() {
    run_on_full_cluster(async |cluster, _, volume, end| {
        volume.discard(BLOCK, BLOCK).await.unwrap();
        cluster.wait_until_healed().await;
        write_pages(&[&open_other_volume(cluster).await, volume]).await;
        let accepts = record_requests::<Accept>(cluster);

        let result = volume.write(end - 3 * BLOCK, generate_data(1, 4 * BLOCK)).await;

        assert_eq!(get_error_kind(result), Some(ErrorKind::OutOfSpace));
        assert_eq!(accepts.borrow().len(), 0);
    });
}
