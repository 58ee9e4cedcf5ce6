//! The group epochs, and the serialization of replica set changes (R6, R7).

use std::collections::BTreeMap;

use qblock_protocol::message::control::{
    ChangeRefusal, ChangeRequest, ControlError, DecidedChange,
};
use qblock_protocol::{
    FailureDomains, GroupEntry, GroupEpoch, GroupId, Liveness, Member, NodeId, NodeMode,
    REPLICA_COUNT, ReplicaSetChange, Revision, guard,
};

use super::{StateCapacity, StateMachine};

impl StateMachine {
    pub(super) fn place_groups(&mut self, replica_sets: Vec<[NodeId; REPLICA_COUNT]>) {
        if self.are_groups_placed() {
            return;
        }
        let groups = replica_sets.into_iter().map(|node_ids| GroupEntry {
            revision: Revision::ZERO,
            epoch: GroupEpoch::new(1),
            members: node_ids.map(|node_id| {
                self.cluster()
                    .get_node(node_id)
                    .expect("node entries are never deleted")
                    .to_member()
            }),
            change: None,
        });
        self.state.publish_groups((0..).map(GroupId::new).zip(groups).collect());
    }

    pub(super) fn begin_changes(
        &mut self,
        sender: Option<NodeId>,
        requests: Vec<ChangeRequest>,
        capacity: Option<&StateCapacity>,
    ) -> Result<Vec<Result<(), ChangeRefusal>>, ControlError> {
        let domains = FailureDomains::new(self.cluster());
        let mut changed = BTreeMap::<GroupId, GroupEntry>::new();
        let results =
            requests.into_iter().map(|ChangeRequest { group_id, expected_epoch, change }| {
                let group = changed.get(&group_id).or(self.cluster().get_group(group_id));
                let group = *group.ok_or(ChangeRefusal::UnknownGroup(group_id))?;
                if group.change == Some(change) && group.epoch.get() - 1 == expected_epoch.get() {
                    return Ok(());
                }
                if group.epoch != expected_epoch {
                    return Err(ChangeRefusal::EpochMismatch { actual_epoch: group.epoch });
                }
                let next = GroupEntry { epoch: group.epoch.next(), change: Some(change), ..group };
                if !is_sender_involved(sender, &next) {
                    return Err(ChangeRefusal::SenderNotInvolved);
                }
                self.check_change(domains, &group, change)?;
                if !self.is_rebuild(sender, &group) {
                    self.check_remaining_members(&group, change.leaving)?;
                }
                changed.insert(group_id, next);
                Ok(())
            });
        let results = results.collect();
        let rebuilt_groups = changed.iter().filter(|(_, group)| self.is_rebuild(sender, group));
        let rebuilt_ids: Vec<GroupId> = rebuilt_groups.map(|(&group_id, _)| group_id).collect();
        if guard!("R21.rebuild-adds-loss") {
            self.add_group_losses(rebuilt_ids.into_iter(), capacity)?;
        }
        self.state.publish_groups(changed);
        Ok(results)
    }

    pub(super) fn record_outcomes(&mut self, sender: Option<NodeId>, changes: Vec<DecidedChange>) {
        let groups = changes.into_iter().filter_map(|change| {
            let group = self
                .get_group_at_epoch(sender, change.group_id, change.change_epoch)
                .filter(|group| sender.is_some() || self.is_rebuild(sender, group))?;
            Some((change.group_id, group.apply_outcome(change.outcome)?))
        });
        self.state.publish_groups(groups.collect());
        self.end_finished_rebuilds();
    }

    pub(super) fn raise_epochs(
        &mut self,
        sender: Option<NodeId>,
        groups: Vec<(GroupId, GroupEpoch)>,
    ) -> Vec<GroupId> {
        let groups = groups.into_iter().filter_map(|(group_id, epoch)| {
            let group = self.get_group_at_epoch(sender, group_id, epoch)?;
            // The decision of a change in progress defines the next epoch (R6).
            group.change.is_none().then(|| (group_id, GroupEntry { epoch: epoch.next(), ..*group }))
        });
        let groups: BTreeMap<_, _> = groups.collect();
        let group_ids = groups.keys().copied().collect();
        self.state.publish_groups(groups);
        group_ids
    }

    fn get_group_at_epoch(
        &self,
        sender: Option<NodeId>,
        group_id: GroupId,
        epoch: GroupEpoch,
    ) -> Option<&GroupEntry> {
        let group = self.cluster().get_group(group_id)?;
        (group.epoch == epoch && is_sender_involved(sender, group)).then_some(group)
    }

    fn check_change(
        &self,
        domains: FailureDomains<'_>,
        group: &GroupEntry,
        change: ReplicaSetChange,
    ) -> Result<(), ChangeRefusal> {
        let ReplicaSetChange { leaving, joining } = change;
        if group.change.is_some() {
            return Err(ChangeRefusal::ChangeInProgress);
        }
        if !group.members.contains(&leaving) {
            return Err(ChangeRefusal::NotAMember);
        }
        let is_target_available = self.get_current_node(joining).is_some_and(|node| {
            node.liveness == Liveness::Up
                && (node.mode == NodeMode::Active || node.node_id == leaving.node_id)
        });
        if !is_target_available || joining == leaving {
            return Err(ChangeRefusal::TargetUnavailable);
        }
        if !domains.permits_change(group, change) {
            return Err(ChangeRefusal::FailureDomainConflict);
        }
        if self.get_current_node(leaving).is_some_and(|node| node.liveness == Liveness::Held) {
            return Err(ChangeRefusal::ReplacementHeld);
        }
        Ok(())
    }

    /// An administrator stands in for the members of a group that has lost its majority (R9).
    fn is_rebuild(&self, sender: Option<NodeId>, group: &GroupEntry) -> bool {
        sender.is_none() && self.cluster().is_majority_lost(group)
    }

    fn check_remaining_members(
        &self,
        group: &GroupEntry,
        leaving: Member,
    ) -> Result<(), ChangeRefusal> {
        let is_voluntary = self.is_member_up(leaving);
        for member in group.members.into_iter().filter(|&member| member != leaving) {
            if self.get_current_node(member).is_none()
                || (is_voluntary && !self.is_member_up(member))
            {
                return Err(ChangeRefusal::MemberUnhealthy(member.node_id));
            }
        }
        Ok(())
    }
}

fn is_sender_involved(sender: Option<NodeId>, group: &GroupEntry) -> bool {
    sender.is_none_or(|node_id| group.involves_node(node_id))
}
