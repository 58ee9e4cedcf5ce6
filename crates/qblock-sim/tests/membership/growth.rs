//! Nodes are added to a cluster that serves writes and has faults.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::control::{NodeCommand, VolumeCommand};
use qblock_protocol::{BLOCK_BYTES, BLOCKS_PER_STRIPE, BlockIndex, BlockKey, LayerId};
use qblock_sim::{Cluster, ClusterOptions, wait_until};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::support::{
    OBSERVATION_PERIOD, READER, TIMEOUT, VOLUME, drain_node, get_usage, read_block, write_block,
};

const SLOT_COUNT: u32 = 600;
const GROUP_COUNT: u32 = 256;
const FINAL_NODE_COUNT: usize = 9;

fn create_options(seed: u64) -> ClusterOptions {
    ClusterOptions {
        seed,
        node_slot_counts: vec![SLOT_COUNT; 3],
        rack_count: [3, FINAL_NODE_COUNT][seed as usize % 2],
        group_count: GROUP_COUNT,
        check_interval: Duration::from_secs(1),
        ..ClusterOptions::default()
    }
}

/// Each block is in its own stripe.
fn get_block_index(index: u64) -> u64 {
    index * BLOCKS_PER_STRIPE as u64
}

/// Writes `block_count` blocks on three nodes, and adds the other nodes.
async fn fill_and_grow_cluster(cluster: &Rc<Cluster>, block_count: u64) {
    cluster.create_volume(VOLUME, false).await.unwrap();
    cluster.administer_volume(VOLUME, VolumeCommand::Resize { size_bytes: 1 << 40 }).await.unwrap();
    for index in 0..block_count {
        write_block(cluster, get_block_index(index)).await;
    }
    for _ in 3..FINAL_NODE_COUNT {
        cluster.add_node(SLOT_COUNT);
    }
}

fn check_counts(counts: Vec<u32>) -> Result<(), String> {
    let mean = f64::from(counts.iter().sum::<u32>()) / FINAL_NODE_COUNT as f64;
    let is_even = counts.iter().all(|&count| (f64::from(count) - mean).abs() <= 0.2 * mean);
    is_even.then_some(()).ok_or(format!("counts={counts:?}"))
}

fn check_group_counts(cluster: &Cluster) -> Result<(), String> {
    let state = cluster.borrow_state();
    check_counts(state.iter_nodes().map(|node| state.count_node_groups(node.node_id)).collect())
}

fn check_slot_counts(cluster: &Cluster) -> Result<(), String> {
    let names = cluster.list_node_names();
    check_counts(names.iter().map(|name| get_usage(cluster, name).required_slots).collect())
}

/// Returns once no group has changed its members for a whole observation period.
async fn wait_until_groups_stay(cluster: &Cluster) {
    let list_members =
        || Vec::from_iter(cluster.borrow_state().iter_groups().map(|(_, group)| group.members));
    for _ in 0..4 {
        let members = list_members();
        sleep(OBSERVATION_PERIOD).await;
        if members == list_members() {
            return;
        }
    }
    panic!("groups keep moving");
}

/// Writes and reads random blocks below `block_count`, and records the longest write.
async fn run_load(cluster: &Cluster, block_count: u64, max_duration: &mut Duration) -> ! {
    let mut random = SmallRng::seed_from_u64(block_count);
    loop {
        let (block_index, start_time) =
            (get_block_index(random.random_range(0..block_count)), Instant::now());
        let value = write_block(cluster, block_index).await;
        *max_duration = start_time.elapsed().max(*max_duration);
        assert_eq!(read_block(cluster, READER, block_index).await, value);
        sleep(Duration::from_millis(50)).await;
    }
}

#[test]
fn spreads_empty_groups_so_that_later_blocks_fill_all_nodes_evenly() {
    Cluster::run(create_options(0), async |cluster| {
        fill_and_grow_cluster(&cluster, 0).await;

        wait_until_groups_stay(&cluster).await;

        check_group_counts(&cluster).unwrap();
        for index in 0..1024 {
            write_block(&cluster, get_block_index(index)).await;
        }
        wait_until_groups_stay(&cluster).await;
        check_slot_counts(&cluster).unwrap();
    });
}

/// Grows a cluster with `block_count` blocks under load, and checks write latency and group counts.
async fn check_growth_under_load(cluster: &Rc<Cluster>, block_count: u64) {
    fill_and_grow_cluster(cluster, block_count).await;
    let mut max_duration = Duration::ZERO;

    tokio::select! {
        biased;
        () = wait_until_groups_stay(cluster) => {}
        never = run_load(cluster, block_count, &mut max_duration) => never,
    }

    // The time is virtual, and the shortest timeout is one second.
    assert!(max_duration < Duration::from_millis(500), "max_duration={max_duration:?}");
    cluster.wait_until_healed().await;
    check_group_counts(cluster).unwrap();
}

#[test]
fn balances_groups_and_slots_under_load_without_stalling_writes() {
    Cluster::run(create_options(1), async |cluster| {
        check_growth_under_load(&cluster, 560).await;
        check_slot_counts(&cluster).unwrap();
    });
}

#[test]
fn balances_groups_at_low_fill_under_load_without_stalling_writes() {
    Cluster::run(create_options(0), async |cluster| check_growth_under_load(&cluster, 150).await);
}

/// Writes 150 blocks, of which node-0 stores 64. The others spread evenly over the other nodes.
async fn write_uneven_blocks(cluster: &Cluster) {
    let volume_id = cluster.borrow_state().find_volume(VOLUME).unwrap().volume_id;
    let list_member_names = |index| {
        let block_index = BlockIndex::new(get_block_index(index) as u32);
        let key = BlockKey { volume_id, block_index, layer_id: LayerId::ZERO };
        cluster.list_member_names(cluster.compute_group_id(key))
    };
    let (mut indexes, mut slot_counts) = (0.., BTreeMap::<String, u32>::new());
    for written_count in 0..150 {
        let has_first_node = |&index: &u64| list_member_names(index).contains(&"node-0".into());
        let candidates = indexes.by_ref().filter(|it| has_first_node(it) == (written_count < 64));
        let count_slots = |&index: &u64| -> u32 {
            list_member_names(index).iter().filter_map(|name| slot_counts.get(name)).sum()
        };
        let index = candidates.take(64).min_by_key(count_slots).unwrap();
        write_block(cluster, get_block_index(index)).await;
        for name in list_member_names(index) {
            *slot_counts.entry(name).or_default() += 1;
        }
    }
}

/// An open bug: see `journal/growth.md`. The planner stops with 64 slots on one node and a mean of
/// 50, because the group counts and the fills are both within their margins.
#[test]
#[should_panic(expected = "slot counts are not within 20% of the mean")]
fn balances_slots_at_low_fill() {
    Cluster::run(create_options(0), async |cluster| {
        fill_and_grow_cluster(&cluster, 0).await;
        wait_until_groups_stay(&cluster).await;

        write_uneven_blocks(&cluster).await;
        wait_until_groups_stay(&cluster).await;

        check_slot_counts(&cluster).expect("slot counts are not within 20% of the mean");
    });
}

/// Stops one node or controller at a time, from just before the first move on.
async fn inject_faults(cluster: &Rc<Cluster>, seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let names = [cluster.list_node_names(), cluster.list_controller_names()].concat();
    sleep(Duration::from_secs(10)).await;
    for _ in 0..8 {
        sleep(Duration::from_millis(random.random_range(0..2000))).await;
        let name = names.choose(&mut random).unwrap();
        match random.random_range(0..3) {
            0 => cluster.kill_process(name),
            1 => cluster.cut_power(name),
            _ => cluster.pause_process(name),
        }
        sleep(Duration::from_millis(random.random_range(100..5000))).await;
        cluster.restore_process(name);
    }
}

#[test]
fn finishes_growth_under_load_while_nodes_and_controllers_fail() {
    for seed in 0..4 {
        let options = ClusterOptions { uses_raft: seed >= 2, ..create_options(seed) };
        Cluster::run(options, async |cluster| {
            fill_and_grow_cluster(&cluster, 300).await;
            let mut max_duration = Duration::ZERO;

            tokio::select! {
                biased;
                () = inject_faults(&cluster, seed) => {}
                never = run_load(&cluster, 300, &mut max_duration) => never,
            }

            wait_until_groups_stay(&cluster).await;
            cluster.wait_until_healed().await;
            check_group_counts(&cluster).and(check_slot_counts(&cluster)).unwrap();
        });
    }
}

#[test]
fn returns_empty_groups_to_node_whose_drain_is_cancelled() {
    Cluster::run(create_options(1), async |cluster| {
        fill_and_grow_cluster(&cluster, 0).await;
        wait_until_groups_stay(&cluster).await;
        drain_node(&cluster, "node-0").await;
        wait_until_groups_stay(&cluster).await;
        assert!(check_group_counts(&cluster).is_err());

        cluster.administer_node("node-0", NodeCommand::CancelDrain).await.unwrap();

        wait_until(TIMEOUT, || check_group_counts(&cluster)).await;
    });
}

#[test]
fn estimates_missing_and_stored_bytes_although_few_groups_hold_all_data() {
    let options = ClusterOptions { node_slot_counts: vec![SLOT_COUNT; 9], ..create_options(1) };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        for block_index in 0..BLOCKS_PER_STRIPE as u64 {
            write_block(&cluster, block_index).await;
        }
        cluster.wait_until_healed().await;
        let mut names = cluster.list_node_names().into_iter();
        let name = names.find(|name| get_usage(&cluster, name).required_slots > 0).unwrap();

        cluster.kill_process(&name);
        sleep(Duration::from_secs(10)).await;

        let stripe_bytes = (BLOCKS_PER_STRIPE * BLOCK_BYTES) as u64;
        let status = cluster.fetch_status().await.unwrap();
        assert_eq!(status.forecast.repair_remaining_bytes, stripe_bytes);
        assert_eq!(status.capacity.stored_bytes, Some(stripe_bytes));
        let (admin, interval) = (cluster.connect_admin(), Duration::from_secs(1));
        let usage = admin.measure_usage(Some(VOLUME), interval, interval).await.unwrap();
        assert_eq!(usage.volumes[0].exclusive_bytes, stripe_bytes);
    });
}

#[test]
fn reports_replica_sets_and_partners_before_and_after_growth() {
    Cluster::run(create_options(0), async |cluster| {
        let status = cluster.fetch_status().await.unwrap();
        assert_eq!((status.replica_set_count, status.max_partner_count), (1, 2));

        fill_and_grow_cluster(&cluster, 0).await;
        wait_until_groups_stay(&cluster).await;

        // Three racks of three nodes permit 27 sets, and six partners.
        let status = cluster.fetch_status().await.unwrap();
        assert!((9..=27).contains(&status.replica_set_count), "{}", status.replica_set_count);
        assert_eq!(status.max_partner_count, 6);
    });
}
