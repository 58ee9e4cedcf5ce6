//! R9: only a rebooted node waits for its confirmation, and only a rolled-back one is retired.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use qblock_protocol::NodeId;
use tokio::time::{Instant, sleep};

use super::host::Host;
use super::{Cluster, RunningNode, STARTUP_TIMEOUT};
use crate::wait_until;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Time for which a node waits before the operator confirms it.
const OPERATOR_DELAY: Duration = Duration::from_secs(10);

impl Cluster {
    pub(super) fn check_confirmation(&self, host: &Host, node: &RunningNode) {
        let (name, damage) = (&host.name, host.damage.get());
        if node.is_confirmed() {
            // The runtime position has no confirmation until it has an incarnation.
            host.needs_confirmation.set(node.get_member().is_none());
        }
        if !damage.was_replaced && !damage.has_bit_flips {
            assert!(
                node.is_confirmed() || host.needs_confirmation.get(),
                "R9: {name} is unconfirmed without a reboot"
            );
            let rollback_count = node.get_counters().detected_rollbacks;
            assert_eq!(rollback_count, 0, "R9: {name} was retired without a rollback");
        }
    }

    /// Has the effect of `qblock node confirm` as soon as the node has recovered.
    pub async fn confirm_node(&self, name: &str) {
        let confirm_start = || self.get_node(name).is_some_and(|node| node.confirm_start());
        wait_until(STARTUP_TIMEOUT, || {
            confirm_start().then_some(()).ok_or(format!("{name} is down"))
        })
        .await;
    }

    /// Acts as the operator: confirms each node that waits for the reasons which R9 lists, unless its
    /// disk was replaced. Any other wait then fails the checks of availability and healing.
    pub(crate) async fn confirm_waiting_nodes(&self) -> Infallible {
        let mut wait_times = BTreeMap::new();
        loop {
            sleep(POLL_INTERVAL).await;
            let previous_times = std::mem::take(&mut wait_times);
            for node in self.list_running_nodes().iter().filter(|node| !node.is_confirmed()) {
                let awaited_ids = node.get_report().awaited_partner_ids;
                if self.get_host(&node.name).damage.get().lost_member.is_some()
                    || !awaited_ids.into_iter().any(|id| self.is_partner_absent(node, id))
                {
                    continue;
                }
                let wait_time = previous_times.get(&node.name).copied().unwrap_or(Instant::now());
                wait_times.insert(node.name.clone(), wait_time);
                if wait_time.elapsed() >= OPERATOR_DELAY && !self.can_witnesses_confirm(node) {
                    tracing::info!("confirming {}", node.name);
                    self.increment_counter("operator.confirmation_count");
                    node.confirm_start();
                }
            }
        }
    }

    /// Returns whether the partner is stopped, or one of its incarnations in a group of `node` is lost.
    fn is_partner_absent(&self, node: &RunningNode, partner_id: NodeId) -> bool {
        let state = node.cluster().state();
        let partner = state.get_node(partner_id).and_then(|entry| self.get_node(&entry.name));
        let running_member = partner.and_then(|partner| partner.get_member());
        let mut members = state.iter_groups().flat_map(|(_, group)| group.members);
        members.any(|member| {
            member.node_id == partner_id
                && (running_member != Some(member) || state.is_member_lost(member))
        })
    }

    /// Returns whether `node` has lately reached the controllers and two witnesses that count.
    fn can_witnesses_confirm(&self, node: &RunningNode) -> bool {
        let is_reachable = |name: &str| self.is_reachable_since(name, &node.name, Instant::now());
        let state = self.borrow_state();
        let Some(entry) = state.find_node(&node.name) else { return false };
        self.list_controller_names().iter().all(|name| is_reachable(name))
            && entry.has_current_witnesses(state.revision())
            && entry.witness_ids.is_majority(|witness_id| {
                let witness = state
                    .get_node(witness_id)
                    .filter(|it| !state.is_member_lost(it.to_member()) && is_reachable(&it.name));
                let witness = witness.and_then(|witness| self.get_node(&witness.name));
                witness
                    .and_then(|witness| witness.get_stored_position(entry.node_id))
                    .is_some_and(|stored| entry.is_witness_counted(stored.witness_revision))
            })
    }
}
