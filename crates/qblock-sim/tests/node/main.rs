//! Directed tests of a node's background work: repair, resolution and reclamation.

mod catalog_size;
mod floors;
mod hung_disk;
mod many_groups;
mod partition;
mod reclamation;
mod repair;
mod resolution;

use std::fmt::Debug;
use std::ops::Range;
use std::time::Duration;

use qblock_node::NodeCounters;
use qblock_protocol::PAGES_PER_BLOCK;
use qblock_sim::{Cluster, ClusterOptions, wait_until};

const WRITER: &str = "gateway-0";
const READER: &str = "gateway-1";
const VOLUME: &str = "disk";
const NODES: [&str; 3] = ["node-0", "node-1", "node-2"];

/// Returns three nodes, so that each holds every block and no group can move.
fn create_options(slot_count: u32, group_count: u32) -> ClusterOptions {
    ClusterOptions { node_slot_counts: vec![slot_count; 3], group_count, ..Default::default() }
}

fn convert_to_pages(block_indexes: Range<u64>) -> Range<u64> {
    block_indexes.start * PAGES_PER_BLOCK as u64..block_indexes.end * PAGES_PER_BLOCK as u64
}

/// Writes the first page of each block.
async fn write_blocks(cluster: &Cluster, block_indexes: impl IntoIterator<Item = u64>) {
    for block_index in block_indexes {
        let page_index = block_index * PAGES_PER_BLOCK as u64;
        cluster.write(WRITER, VOLUME, page_index..page_index + 1).await.unwrap();
    }
}

fn get_counters(cluster: &Cluster, name: &str) -> NodeCounters {
    cluster.get_node(name).expect("the node is running").get_counters()
}

fn sum_counter(cluster: &Cluster, get_count: fn(NodeCounters) -> u64) -> u64 {
    cluster.list_running_nodes().iter().map(|node| get_count(node.get_counters())).sum()
}

fn count_required_slots(cluster: &Cluster, name: &str) -> Option<u32> {
    Some(cluster.get_node(name)?.store().get_usage().required_slots)
}

async fn wait_until_equal<T: PartialEq + Debug>(get_actual: impl Fn() -> T, expected: T) {
    wait_until(Duration::from_secs(120), || match get_actual() {
        actual if actual == expected => Ok(()),
        actual => Err(format!("actual={actual:?} expected={expected:?}")),
    })
    .await;
}
