//! Initial placement of the groups on the nodes. `journal/placement.md` explains the algorithm.

use std::collections::BTreeMap;
use std::iter::repeat_n;

use qblock_protocol::{ClusterState, FailureDomains, NodeEntry, NodeId, NodeMode, REPLICA_COUNT};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The cluster map of this many groups takes about 16 MiB on the wire.
pub const MAX_GROUP_COUNT: u32 = 1 << 20;

/// The node count for which a cluster on separate machines gets its groups, unless it starts larger.
pub const PLANNED_NODE_COUNT: usize = 1000;

const ROUND_COUNT: usize = 9;
/// Each round gives a node up to four partners.
const MAX_PARTNER_COUNT: usize = 4 * ROUND_COUNT;

/// Returns a group count that gives each of `node_count` nodes about 200 to 400 groups.
pub fn choose_group_count(node_count: usize) -> u32 {
    node_count.saturating_mul(64).clamp(256, MAX_GROUP_COUNT as usize).next_power_of_two() as u32
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum PlacementError {
    #[error("{node_count} of the expected {expected_node_count} nodes have registered")]
    TooFewNodes { node_count: usize, expected_node_count: usize },
    #[error("the nodes are on {host_count} host(s), and a replica set needs {REPLICA_COUNT}")]
    TooFewHosts { host_count: usize },
    #[error("the nodes of host {host:?} name different racks")]
    HostInSeveralRacks { host: String },
}

/// The active nodes, divided into the racks or hosts that may hold one member of a group each.
pub(crate) struct Topology<'a> {
    domains: Vec<Vec<&'a NodeEntry>>,
    rules: FailureDomains<'a>,
}

impl<'a> Topology<'a> {
    pub fn new(
        state: &'a ClusterState,
        expected_node_count: usize,
    ) -> Result<Self, PlacementError> {
        let nodes: Vec<_> =
            state.iter_nodes().filter(|node| node.mode == NodeMode::Active).collect();
        if nodes.len() < expected_node_count {
            return Err(PlacementError::TooFewNodes {
                node_count: nodes.len(),
                expected_node_count,
            });
        }
        let rules = FailureDomains::new(state);
        let mut racks_by_host = BTreeMap::new();
        let mut domains = BTreeMap::<_, Vec<_>>::new();
        for node in nodes {
            if *racks_by_host.entry(&node.host).or_insert(&node.rack) != &node.rack {
                return Err(PlacementError::HostInSeveralRacks { host: node.host.clone() });
            }
            let domain = if rules.are_racks_distinct() { &node.rack } else { &node.host };
            domains.entry(domain).or_default().push(node);
        }
        if domains.len() < REPLICA_COUNT {
            return Err(PlacementError::TooFewHosts { host_count: domains.len() });
        }
        Ok(Self { domains: domains.into_values().collect(), rules })
    }

    /// Returns a replica set for each group.
    ///
    /// A list with one entry per membership, in which each domain's entries are adjacent, is cut
    /// into three rows, and each column is a replica set. No domain is longer than a row, so no
    /// column has a domain twice. Each round does this for a part of the columns, in a new order.
    pub fn place_groups(&self, group_count: u32) -> Vec<[NodeId; REPLICA_COUNT]> {
        let group_count = group_count as usize;
        let mut rounds = vec![Vec::new(); ROUND_COUNT];
        for (index, node) in self.list_memberships(group_count).into_iter().enumerate() {
            rounds[index % group_count % ROUND_COUNT].push(node);
        }
        let mut replica_sets = Vec::with_capacity(group_count);
        for (seed, mut memberships) in (0..).zip(rounds) {
            memberships.sort_by_cached_key(|node| {
                [&node.rack, &node.host, &node.name]
                    .map(|label| xxh3_64_with_seed(label.as_bytes(), seed))
            });
            let columns = iter_columns(&memberships, self.compute_row_offsets(&memberships));
            replica_sets.extend(columns.map(|nodes| nodes.map(|node| node.node_id)));
        }
        replica_sets
    }

    /// Returns rotations that stagger the rows by a third of a node's entries each. A node's groups
    /// then spread evenly over its partners, the busiest of which determines its repair time.
    fn compute_row_offsets(&self, memberships: &[&NodeEntry]) -> [usize; REPLICA_COUNT] {
        let node_count: usize = self.domains.iter().map(Vec::len).sum();
        let run_length = memberships.len() / node_count;
        if node_count <= MAX_PARTNER_COUNT || run_length < REPLICA_COUNT {
            return [0; REPLICA_COUNT];
        }
        let offsets = std::array::from_fn(|row_index| {
            let row = &memberships[row_index * memberships.len() / REPLICA_COUNT..];
            let first_run = row.iter().take_while(|node| node.node_id == row[0].node_id);
            // Descending offsets keep a domain that continues in the next row from meeting itself.
            let step_count = REPLICA_COUNT - 1 - row_index;
            first_run.count() + step_count * (run_length + run_length / REPLICA_COUNT)
        });
        // A rotation can put a domain that is almost as long as a row into one column twice.
        let is_permitted = iter_columns(memberships, offsets).all(|[first, second, third]| {
            let pairs = [(first, second), (first, third), (second, third)];
            pairs.into_iter().all(|(node, other)| self.rules.permits_pair(node, other))
        });
        if is_permitted { offsets } else { [0; REPLICA_COUNT] }
    }

    /// Lists each node once per group that it gets, domain by domain.
    fn list_memberships(&self, group_count: usize) -> Vec<&'a NodeEntry> {
        let sum_quotas =
            |nodes: &[&NodeEntry]| nodes.iter().map(|node| u128::from(node.quota_bytes)).sum();
        let mut domains: Vec<(u128, &[&NodeEntry])> =
            self.domains.iter().map(|nodes| (sum_quotas(nodes), nodes.as_slice())).collect();
        domains.sort_by_key(|&(quota_bytes, _)| quota_bytes);
        let mut total_bytes: u128 = domains.iter().map(|&(quota_bytes, _)| quota_bytes).sum();
        let mut row_count = REPLICA_COUNT;
        let mut memberships = Vec::new();
        // A domain whose share would exceed a row gets exactly one row.
        while let Some((quota_bytes, nodes)) =
            domains.pop_if(|(quota_bytes, _)| *quota_bytes * row_count as u128 > total_bytes)
        {
            memberships.extend(apportion_memberships(nodes, quota_bytes, group_count));
            total_bytes -= quota_bytes;
            row_count -= 1;
        }
        let nodes: Vec<_> = domains.iter().flat_map(|&(_, nodes)| nodes).copied().collect();
        memberships.extend(apportion_memberships(&nodes, total_bytes, row_count * group_count));
        memberships
    }
}

/// Cuts `memberships` into rows, rotates each row left by its offset, and iterates over the columns.
fn iter_columns<'a>(
    memberships: &[&'a NodeEntry],
    row_offsets: [usize; REPLICA_COUNT],
) -> impl Iterator<Item = [&'a NodeEntry; REPLICA_COUNT]> {
    let column_count = memberships.len() / REPLICA_COUNT;
    (0..column_count).map(move |column_index| {
        std::array::from_fn(|row_index| {
            let index = (column_index + row_offsets[row_index]) % column_count;
            memberships[row_index * column_count + index]
        })
    })
}

/// Divides `membership_count` in proportion to quota. Rounding the running sum keeps every run of
/// adjacent nodes, and thus every domain, within one of its exact share.
fn apportion_memberships<'a>(
    nodes: &[&'a NodeEntry],
    total_bytes: u128,
    membership_count: usize,
) -> Vec<&'a NodeEntry> {
    let mut memberships = Vec::with_capacity(membership_count);
    let mut cumulative_bytes = 0;
    for &node in nodes {
        cumulative_bytes += u128::from(node.quota_bytes);
        let end_index = (cumulative_bytes * membership_count as u128 / total_bytes) as usize;
        memberships.extend(repeat_n(node, end_index - memberships.len()));
    }
    memberships
}
