//! The usage of each pool, from the nodes' reports.

use std::collections::BTreeMap;
use std::time::Duration;

use qblock_protocol::message::control::{ControlError, ListPools, PoolStatus};
use qblock_protocol::message::inspect::PoolUsage;
use qblock_protocol::{Liveness, NodeEntry, NodeMode};
use qblock_rpc::ServerConnection;

use super::HandlerResult;
use super::leader::Leader;
use crate::machine::Command;

/// A full pool's published usage is renewed once it differs by this fraction of the quota.
const USAGE_STEP_DIVISOR: u64 = 20;
/// Time for which a new leader awaits the reports of all nodes that are up.
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_secs(2);

impl Leader {
    pub async fn handle_list_pools(
        &self,
        connection: &ServerConnection,
        _: ListPools,
    ) -> HandlerResult<Vec<PoolStatus>> {
        self.confirm_state().await?;
        if let Some(reason) = self.explain_placement_wait() {
            return Err(ControlError::NotReady { reason }.into());
        }
        let (caller, mut pools) = (connection.peer().to_caller(), self.list_pools());
        pools.retain(|pool| caller.can_access_pool(Some(&pool.name)));
        Ok(pools)
    }

    pub fn list_pools(&self) -> Vec<PoolStatus> {
        let (machine, usages) = (self.borrow_machine(), self.measure_pool_usage());
        let mut volume_counts = BTreeMap::<_, u64>::new();
        let volumes = machine.cluster().iter_volumes().filter(|volume| volume.trash.is_none());
        for name in volumes.filter_map(|volume| volume.pool.as_ref()) {
            *volume_counts.entry(name).or_default() += 1;
        }
        let pools = machine.cluster().pools().iter().map(|(name, pool)| PoolStatus {
            name: name.clone(),
            quota_bytes: pool.quota_bytes,
            used_bytes: usages.get(name).copied(),
            is_full: pool.exceeded_bytes.is_some(),
            volume_count: volume_counts.get(name).copied().unwrap_or(0),
        });
        pools.collect()
    }

    pub fn plan_pool_usage(&self) -> Option<Command> {
        let is_new_leader = self.get_silence_start(None).elapsed() < FIRST_REPORT_TIMEOUT;
        let machine = self.borrow_machine();
        let lacks_report = |node: &NodeEntry| {
            is_node_measured(node) && self.nodes.borrow().get_report(node.node_id).is_none()
        };
        if is_new_leader && machine.cluster().iter_nodes().any(lacks_report) {
            return None;
        }
        let is_outdated = |(name, used_bytes): &(String, u64)| {
            let pool = &machine.cluster().pools()[name];
            let step_bytes = pool.quota_bytes.unwrap_or(0) / USAGE_STEP_DIVISOR;
            match (pool.exceeded_bytes, pool.compute_exceeded_bytes(*used_bytes)) {
                (Some(published), Some(measured)) => published.abs_diff(measured) > step_bytes,
                (published, measured) => published != measured,
            }
        };
        let usages: Vec<_> = self.measure_pool_usage().into_iter().filter(is_outdated).collect();
        (!usages.is_empty()).then_some(Command::SetPoolUsage(usages))
    }

    /// Returns nothing while no node has reported.
    fn measure_pool_usage(&self) -> BTreeMap<String, u64> {
        let (machine, monitor) = (self.borrow_machine(), self.nodes.borrow());
        let state = machine.cluster();
        let reports = (state.iter_nodes())
            .filter(|node| is_node_measured(node))
            .filter_map(|node| {
                Some((node.node_id, PoolUsage::from_report(monitor.get_report(node.node_id)?)))
            })
            .collect();
        PoolUsage::estimate_pool_bytes(&reports, state)
    }
}

fn is_node_measured(node: &NodeEntry) -> bool {
    node.liveness == Liveness::Up && node.mode != NodeMode::Removed
}
