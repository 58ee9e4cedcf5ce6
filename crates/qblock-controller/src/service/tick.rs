//! The leader's periodic work. An idle cluster commits nothing.

use qblock_protocol::{NodeEntry, NodeId, REPLICA_COUNT};

use super::HandlerResult;
use super::leader::Leader;
use crate::machine::Command;
use crate::placement::Topology;
use crate::witness_lists::plan_witness_lists;

impl Leader {
    pub async fn run_tick(&self) -> HandlerResult<()> {
        self.borrow_machine().check_not_lost()?;
        let is_confirmed = self.update_revision_check();
        self.nodes.borrow_mut().expire_space_summary();
        self.nodes.borrow_mut().handle_tick();
        self.remove_ended_sessions();
        if !is_confirmed {
            return self.wait_for_revision_check().await;
        }
        for plan_command in [
            Self::plan_entry_publication,
            Self::plan_placement,
            Self::plan_liveness,
            Self::plan_witness_lists,
            Self::plan_volume_adoption,
            Self::plan_hold_countdown,
            Self::plan_trash_ages,
            Self::plan_distributed_revision,
            Self::plan_fence_publication,
            Self::plan_mark_clearing,
            Self::plan_name_clearing,
            Self::plan_boots,
            Self::plan_pool_usage,
            Self::plan_snapshot_expiry,
            Self::plan_receive_expiry,
            Self::plan_claim_expiry,
            Self::plan_audit_line_removal,
        ] {
            if let Some(command) = plan_command(self) {
                if let Command::PlaceGroups { replica_sets, .. } = &command {
                    self.check_for_earlier_map().await?;
                    // The nodes then have their witnesses before their first vote.
                    if let Some(lists) = self.plan_witnesses_for(replica_sets.iter().copied()) {
                        self.commit(lists).await?;
                    }
                }
                self.commit(command).await?;
            }
        }
        Ok(())
    }

    /// Returns why the groups are not placed, or `None` if they are.
    pub fn explain_placement_wait(&self) -> Option<String> {
        let machine = self.borrow_machine();
        (!machine.are_groups_placed()).then(|| {
            match Topology::new(machine.cluster(), self.replica.config.expected_node_count) {
                Ok(_) => "the groups are being placed".into(),
                Err(error) => error.to_string(),
            }
        })
    }

    /// The log holds the placement itself, so controllers of different versions cannot diverge.
    fn plan_placement(&self) -> Option<Command> {
        let (machine, config) = (self.borrow_machine(), &self.replica.config);
        if machine.are_groups_placed() {
            return None;
        }
        let topology = Topology::new(machine.cluster(), config.expected_node_count).ok()?;
        tracing::info!(group_count = config.group_count, "placing the groups");
        Some(Command::PlaceGroups {
            replica_sets: topology.place_groups(config.group_count),
            cluster_version: self.select_initial_cluster_version(),
        })
    }

    fn plan_liveness(&self) -> Option<Command> {
        let changes = self.compute_liveness_changes();
        (!changes.is_empty()).then_some(Command::SetLiveness(changes))
    }

    fn plan_entry_publication(&self) -> Option<Command> {
        self.borrow_machine().has_unpublished_entries().then_some(Command::PublishEntries)
    }

    fn plan_fence_publication(&self) -> Option<Command> {
        self.borrow_machine().has_unpublished_fence().then_some(Command::PublishFences)
    }

    fn plan_mark_clearing(&self) -> Option<Command> {
        let oldest_revision = self.borrow_machine().find_oldest_unclean_revision()?;
        let revision = self.resolution.borrow().compute_resolved_revision();
        (revision >= oldest_revision).then_some(Command::ClearUncleanMarks(revision))
    }

    /// A node that joins a group later takes the entries from its members (R8).
    fn plan_name_clearing(&self) -> Option<Command> {
        let (machine, monitor) = (self.borrow_machine(), self.nodes.borrow());
        let oldest_revision = machine.find_oldest_release_revision()?;
        let node_ids = machine.cluster().iter_nodes().map(|node| node.node_id);
        let revision = (node_ids.filter(|&node_id| machine.state().get_group_count(node_id) > 0))
            .map(|node_id| monitor.stored_revisions.get(&node_id).copied())
            .min()??;
        (revision >= oldest_revision).then_some(Command::ClearReleasedNames(revision))
    }

    fn plan_boots(&self) -> Option<Command> {
        let (machine, nodes) = (self.borrow_machine(), self.nodes.borrow());
        let boot_ids: Vec<_> = (nodes.processes.iter_boot_ids())
            .filter(|&(node_id, boot_id)| machine.get_boot_id(node_id) != Some(boot_id))
            .collect();
        (!boot_ids.is_empty()).then_some(Command::RecordBoots(boot_ids))
    }

    fn plan_witness_lists(&self) -> Option<Command> {
        let machine = self.borrow_machine();
        let groups = machine.cluster().iter_groups();
        let replica_sets = groups.map(|(_, group)| group.members.map(|member| member.node_id));
        machine.are_groups_placed().then(|| self.plan_witnesses_for(replica_sets))?
    }

    fn plan_witnesses_for(
        &self,
        replica_sets: impl Iterator<Item = [NodeId; REPLICA_COUNT]>,
    ) -> Option<Command> {
        // A node that has failed together with a witness is not yet down when that one is.
        let max_silence = self.replica.config.node_timeout / 2;
        let can_report = |node: &NodeEntry| {
            self.nodes.borrow().get_report(node.node_id).is_some_and(|report| report.is_confirmed)
                && self.measure_node_silence(node.node_id) < max_silence
        };
        let is_reachable = |node: &NodeEntry| {
            !self.links.borrow().is_node_unreachable(&node.name, self.replica.config.node_timeout)
        };
        let machine = self.borrow_machine();
        let lists = plan_witness_lists(machine.cluster(), replica_sets, can_report, is_reachable);
        (!lists.is_empty()).then_some(Command::SetWitnessLists(lists))
    }
}
