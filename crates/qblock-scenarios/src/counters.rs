//! Sums and differences of the nodes' reports.

use qblock_client::admin::{NodeSummary, Status};

pub fn sum_nodes(status: &Status, get_bytes: impl Fn(&NodeSummary) -> u64) -> f64 {
    status.nodes.iter().map(get_bytes).sum::<u64>() as f64
}

/// Returns the node's required copies as a fraction of its slot capacity.
pub fn compute_fill(node: &NodeSummary) -> f64 {
    node.space.required_bytes as f64 / node.space.capacity_bytes.max(1) as f64
}

/// Returns all required copies as a fraction of the total slot capacity.
pub fn compute_mean_fill(status: &Status) -> f64 {
    sum_nodes(status, |node| node.space.required_bytes)
        / sum_nodes(status, |node| node.space.capacity_bytes)
}

/// Iterates over each running node's increase of the counters in `names` since `before`.
pub fn iter_increases(
    before: &Status,
    after: &Status,
    names: &[&str],
) -> impl Iterator<Item = u64> {
    let sum_counters = move |node: &NodeSummary| -> u64 {
        names.iter().filter_map(|&name| node.counters.get(name)).sum()
    };
    (after.nodes.iter().filter(|node| node.state.is_running())).map(move |node| {
        sum_counters(node).saturating_sub(before.find_node(node.node_id).map_or(0, sum_counters))
    })
}
