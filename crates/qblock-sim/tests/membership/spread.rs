//! The replacement of one node, when only the receivers' rates limit it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use qblock_protocol::message::control::VolumeCommand;
use qblock_protocol::{
    BLOCK_BYTES, BLOCKS_PER_STRIPE, STRIPE_BYTES, StripeIndex, compute_group_id,
};
use qblock_sim::{Cluster, ClusterOptions};
use tokio::time::{Instant, sleep};

use crate::support::{VOLUME, get_usage, shorten_grace_period, sum_counters, write_block};

const NODE_COUNT: u32 = 24;
const GROUP_COUNT: u32 = 512;
/// A replacement runs at four times the configured rate.
const BLOCK_DURATION: Duration = Duration::from_secs(2);

#[test]
fn replaces_node_within_twice_the_time_of_even_distribution() {
    let options = ClusterOptions {
        node_slot_counts: vec![600; NODE_COUNT as usize],
        rack_count: NODE_COUNT as usize,
        group_count: GROUP_COUNT,
        configure_node: |config, _| {
            config.min_transfer_bytes_per_second =
                BLOCK_BYTES as u64 / BLOCK_DURATION.as_secs() / 4;
            config.max_transfer_bytes_per_second = config.min_transfer_bytes_per_second;
            config.membership.rebalance_delay = Duration::from_hours(1);
        },
        ..ClusterOptions::default()
    };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        let stripe_count = GROUP_COUNT * 16;
        let size_bytes = u64::from(stripe_count) * STRIPE_BYTES as u64;
        cluster.administer_volume(VOLUME, VolumeCommand::Resize { size_bytes }).await.unwrap();
        // The groups of a large node have equal sizes.
        let volume_id = cluster.borrow_state().find_volume(VOLUME).unwrap().volume_id;
        let first_blocks = BTreeMap::from_iter((0..stripe_count).map(|index| {
            let group_id = compute_group_id(volume_id, StripeIndex::new(index), GROUP_COUNT);
            (group_id, u64::from(index) * BLOCKS_PER_STRIPE as u64)
        }));
        stream::iter(first_blocks.into_values().flat_map(|index| index..index + 3))
            .for_each_concurrent(64, async |index| _ = write_block(&cluster, index).await)
            .await;
        let lost_count = get_usage(&cluster, "node-0").required_slots;
        shorten_grace_period(&cluster).await;

        cluster.kill_process("node-0");

        let mut times = Vec::new();
        for block_count in [1, u64::from(lost_count)] {
            while sum_counters(&cluster, "received_bytes_replacement")
                < block_count * BLOCK_BYTES as u64
            {
                sleep(BLOCK_DURATION).await;
            }
            times.push(Instant::now());
        }
        let (duration, even_duration) =
            (times[1] - times[0], BLOCK_DURATION * lost_count / (NODE_COUNT - 1));
        assert!(
            duration < even_duration * 2,
            "duration={duration:?} even_duration={even_duration:?}"
        );
    });
}
