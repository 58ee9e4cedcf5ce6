//! The catalog's size, and the size at which the controllers refuse new volumes and snapshots.

use std::collections::BTreeMap;

use qblock_protocol::message::control::NodeReport;
use qblock_protocol::{
    ClusterState, MAX_CATALOG_BYTES, NodeId, NodeMode, compute_state_limit_bytes,
    compute_state_space_bytes, estimate_catalog_bytes,
};
use serde::Serialize;

const WARNING_PERCENT: u64 = 80;

#[derive(Clone, Debug, Default, Serialize)]
pub struct CatalogSize {
    /// The controllers' estimate, which includes a writer for each volume.
    pub catalog_bytes: u64,
    pub catalog_limit_bytes: u64,
    /// The node whose space sets the limit, if that is below `MAX_CATALOG_BYTES`.
    pub catalog_limit_node: Option<String>,
}

impl CatalogSize {
    pub(super) fn compute(state: &ClusterState, reports: &BTreeMap<NodeId, NodeReport>) -> Self {
        let catalog_bytes = estimate_catalog_bytes(state.iter_volumes(), state.cluster_version());
        let map_bytes = state.estimate_map_bytes(state.group_count());
        let members = (state.iter_nodes()).filter(|node| {
            node.mode != NodeMode::Removed && state.count_node_groups(node.node_id) > 0
        });
        let limits = members.map(|node| {
            let planned_bytes =
                compute_state_limit_bytes(compute_state_space_bytes(node.quota_bytes));
            let max_bytes = match reports.get(&node.node_id).and_then(|it| it.max_state_bytes) {
                // The node has been unable to allocate ahead of the growth.
                Some(reported_bytes) if reported_bytes <= map_bytes + catalog_bytes => {
                    reported_bytes
                }
                reported_bytes => planned_bytes.max(reported_bytes.unwrap_or(0)),
            };
            (max_bytes.saturating_sub(map_bytes), &node.name)
        });
        let limit = limits.min().filter(|&(bytes, _)| bytes < MAX_CATALOG_BYTES);
        Self {
            catalog_bytes,
            catalog_limit_bytes: limit.map_or(MAX_CATALOG_BYTES, |(bytes, _)| bytes),
            catalog_limit_node: limit.map(|(_, name)| name.clone()),
        }
    }

    pub(super) fn format_warning(&self) -> Option<String> {
        let percent = 100 * self.catalog_bytes / self.catalog_limit_bytes.max(1);
        (percent >= WARNING_PERCENT).then(|| {
            let alternative = (self.catalog_limit_node.as_ref())
                .map_or(String::new(), |name| format!(", or give node {name:?} more space"));
            format!(
                "the catalog is at {percent}% of the size at which new volumes and snapshots are \
                 refused; delete volumes or snapshots{alternative}"
            )
        })
    }
}
