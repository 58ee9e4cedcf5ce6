//! The limits of the state's size. Every node stores the whole state.
//!
//! New volumes and snapshots end at the space that the nodes have allocated. Other commands end at the
//! larger [`StateCapacity`], so that the existing volumes stay usable with a full catalog.

use std::time::Duration;

use qblock_protocol::message::control::{
    AdminCommand, PoolCommand, ProtectionCommand, VolumeCommand,
};
use qblock_protocol::{Liveness, MAX_STATE_BYTES, NodeEntry, NodeMode};
use tokio::time::Instant;

use super::HandlerResult;
use super::leader::Leader;
use crate::machine::{StateCapacity, StateMachine};
use crate::validation::ensure_condition;

/// Time for a node to receive the state, allocate more space for it and report its new limit.
const STATE_ALLOCATION_TIMEOUT: Duration = Duration::from_secs(5);

impl Leader {
    /// Fails if `command` can enlarge a state that has reached its limit.
    pub fn check_state_growth(&self, command: &AdminCommand) -> HandlerResult<()> {
        let machine = self.borrow_machine();
        if adds_volume_or_snapshot(command) {
            self.check_allocated_space()?;
        } else if can_enlarge_entries(&machine, command)
            && let Some(capacity) = self.find_state_capacity()
        {
            let state_bytes = machine.state().estimate_encoded_bytes();
            capacity.check_state_bytes(state_bytes, machine.cluster().cluster_version())?;
        }
        Ok(())
    }

    /// Returns `None` until the groups are placed.
    pub fn find_state_capacity(&self) -> Option<StateCapacity> {
        let machine = self.borrow_machine();
        let capacities = iter_members(&machine).map(|node| {
            // Reverses `compute_state_limit_bytes`.
            let allocated_bytes = self.get_reported_state_limit(node).unwrap_or(0) / 15;
            (compute_quota_limit_bytes(node).max(allocated_bytes.saturating_mul(16)), &node.name)
        });
        let (max_bytes, node_name) = capacities.min()?;
        Some(StateCapacity { max_bytes, node_name: node_name.clone() })
    }

    fn check_allocated_space(&self) -> HandlerResult<()> {
        let machine = self.borrow_machine();
        let state_bytes = machine.state().estimate_encoded_bytes();
        for node in iter_members(&machine) {
            let max_bytes =
                self.get_reported_state_limit(node).unwrap_or(compute_quota_limit_bytes(node));
            if state_bytes >= max_bytes && self.is_state_limit_recent(max_bytes) {
                return Err(self.create_retry_error());
            }
            ensure_condition!(
                CatalogFull,
                state_bytes < max_bytes,
                "the cluster map and catalog have reached the {max_bytes} bytes that node {:?} can \
                 store; delete volumes or snapshots, or give that node more space",
                node.name
            );
        }
        Ok(())
    }

    /// A node that is down cannot raise its reported limit, and a new leader has no report of it.
    fn get_reported_state_limit(&self, node: &NodeEntry) -> Option<u64> {
        let max_bytes = self.nodes.borrow().get_report(node.node_id)?.max_state_bytes;
        max_bytes.filter(|_| node.liveness == Liveness::Up)
    }

    /// Records that the state has reached `max_bytes`, and returns whether the node may still be
    /// allocating more.
    fn is_state_limit_recent(&self, max_bytes: u64) -> bool {
        let reached = self.reached_state_limit.get().filter(|&(bytes, _)| bytes == max_bytes);
        let reached_time = reached.map_or_else(Instant::now, |(_, time)| time);
        self.reached_state_limit.set(Some((max_bytes, reached_time)));
        reached_time.elapsed() < STATE_ALLOCATION_TIMEOUT
    }
}

/// A node that cannot store the state stops before it has joined a group.
fn iter_members(machine: &StateMachine) -> impl Iterator<Item = &NodeEntry> {
    machine.cluster().iter_nodes().filter(|node| {
        node.mode != NodeMode::Removed && machine.state().get_group_count(node.node_id) > 0
    })
}

/// A node stores twice this if it must.
fn compute_quota_limit_bytes(node: &NodeEntry) -> u64 {
    (node.quota_bytes / 8).min(MAX_STATE_BYTES)
}

fn adds_volume_or_snapshot(command: &AdminCommand) -> bool {
    matches!(
        command,
        AdminCommand::CreateVolume { .. }
            | AdminCommand::CreateReceivedVolume(_)
            | AdminCommand::Protection {
                command: ProtectionCommand::CreateScheduledSnapshot { .. }
                    | ProtectionCommand::CreateMirrorSnapshot { .. }
                    | ProtectionCommand::AddUnchangedSnapshot { .. }
                    | ProtectionCommand::BeginReceive { .. },
                ..
            }
            | AdminCommand::Volume {
                command: VolumeCommand::CreateSnapshot { .. } | VolumeCommand::Clone { .. },
                ..
            }
    )
}

/// Returns whether repeating `command` for many volumes, pools or gateways can multiply the state's size.
/// Every other command adds a few bytes to an entry once, or is a revocation, which must not be refused.
fn can_enlarge_entries(machine: &StateMachine, command: &AdminCommand) -> bool {
    match command {
        AdminCommand::Pool { command, .. } => {
            matches!(command, PoolCommand::Create { .. } | PoolCommand::CreateSchedule { .. })
        }
        AdminCommand::Volume { name, command } => match command {
            VolumeCommand::Rename { new_name } | VolumeCommand::ForceRename { new_name } => {
                new_name.len() > name.len()
            }
            VolumeCommand::Attach { gateway_name, .. } => {
                machine.state().find_volume(name).is_some_and(|volume| {
                    let mut names = volume.attachments.iter().map(|it| &it.gateway_name);
                    volume.is_multi_attach && !names.any(|name| name == gateway_name)
                })
            }
            VolumeCommand::Set { pool: Some(Some(_)), .. }
            | VolumeCommand::CreateTemporarySnapshot { .. }
            | VolumeCommand::Revert { .. } => true,
            _ => false,
        },
        _ => false,
    }
}
