//! Node registration, liveness and the operator's node commands.

use std::collections::BTreeSet;

use qblock_protocol::message::control::{ControlError, NodeCommand, NodeDescription};
use qblock_protocol::message::session::Witness;
use qblock_protocol::{Liveness, Member, NodeEntry, NodeMode, Revision, Role, is_majority};
use serde::{Deserialize, Serialize};

use super::labels::{Labels, resolve_labels};
use super::{CommandResult, NodeRegistration, Output, StateMachine};
use crate::validation::{validate_description, validate_label, validate_quota};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Registration {
    /// `request_id` and `replaces` of the request that created the current incarnation.
    request: Option<(u64, Option<Member>)>,
    /// Boot from which the node's description was last taken.
    boot_count: u32,
    /// `None` after a rebuild, until the node's next heartbeat.
    configured_quota_bytes: Option<u64>,
}

impl StateMachine {
    /// Returns the entry of `member` if it is the current incarnation of a node in the cluster.
    pub fn get_current_node(&self, member: Member) -> Option<&NodeEntry> {
        let node = self.cluster().get_node(member.node_id)?;
        (node.incarnation == member.incarnation && node.mode != NodeMode::Removed).then_some(node)
    }

    pub fn find_current_node(&self, name: &str) -> Result<&NodeEntry, ControlError> {
        match self.cluster().find_node(name) {
            None => Err(ControlError::NodeNotFound { name: name.into() }),
            Some(node) if node.mode == NodeMode::Removed => {
                Err(ControlError::NodeRemoved { name: name.into() })
            }
            Some(node) => Ok(node),
        }
    }

    /// Checks that `member` is the current incarnation of the node called `name`.
    pub fn authenticate_member(
        &self,
        name: &str,
        member: Member,
    ) -> Result<&NodeEntry, ControlError> {
        let node = match self.cluster().get_node(member.node_id).filter(|node| node.name == name) {
            Some(node) if node.mode == NodeMode::Removed => {
                return Err(ControlError::NodeRemoved { name: name.into() });
            }
            Some(node) => node,
            None => self.find_current_node(name)?,
        };
        if node.to_member() != member {
            return Err(ControlError::IncarnationMismatch { current: node.to_member() });
        }
        Ok(node)
    }

    /// Returns whether a heartbeat's description is new. One from an earlier boot is not.
    pub fn is_description_new(&self, witness: Witness, description: &NodeDescription) -> bool {
        let Some(node) = self.get_current_node(witness.member) else { return false };
        let NodeDescription { address, quota_bytes, .. } = description;
        self.registrations.get(&node.node_id).is_none_or(|registration| {
            witness.position.boot_count >= registration.boot_count
                && (*address != node.address
                    || !(description.is_host_default
                        || description.host.eq_ignore_ascii_case(&node.host))
                    || !(description.is_rack_default
                        || description.rack.eq_ignore_ascii_case(&node.rack))
                    || registration.configured_quota_bytes != Some(*quota_bytes))
        })
    }

    /// Returns the quota of `member` if its configured quota is unknown, as after a rebuild from
    /// entries of an earlier format.
    pub fn find_quota_without_configuration(&self, member: Member) -> Option<u64> {
        let registration = self.registrations.get(&member.node_id);
        let is_unknown = registration.is_none_or(|known| known.configured_quota_bytes.is_none());
        self.get_current_node(member)
            .filter(|node| is_unknown && node.configured_quota_bytes.is_none())
            .map(|node| node.quota_bytes)
    }

    pub(super) fn register_node(
        &mut self,
        name: String,
        request: NodeRegistration,
    ) -> CommandResult {
        let NodeRegistration { request_id, replaces, description } = request;
        validate_label("node name", &name)?;
        validate_description(&description)?;
        let previous = self.cluster().find_node(&name);
        let registration = previous.and_then(|node| self.registrations.get(&node.node_id));
        let is_repeated =
            registration.is_some_and(|old| old.request == Some((request_id, replaces)));
        let is_configuration_lost = previous
            .is_some_and(|node| self.find_quota_without_configuration(node.to_member()).is_some());
        let mut node = match previous {
            Some(node) if node.mode != NodeMode::Removed => {
                if is_repeated {
                    return Ok(Output::Node(node.to_member()));
                }
                if replaces != Some(node.to_member()) {
                    return Err(ControlError::IncarnationMismatch { current: node.to_member() });
                }
                node.clone()
            }
            Some(_) => return Err(ControlError::NodeRemoved { name }),
            // The identifier that this node would get can belong to another node in its stored map.
            None if replaces.is_some() && !self.are_groups_placed() => {
                let evidence = format!("node {name:?} has an incarnation that they did not issue");
                return Err(ControlError::StateLost { evidence });
            }
            None => self.allocate_node(name, description.clone()),
        };
        node.incarnation = node.incarnation.max(self.incarnation_floor).next();
        node.liveness = Liveness::Up;
        if is_configuration_lost {
            // Either value can be the operator's latest, and the lower one exceeds neither.
            node.quota_bytes = node.quota_bytes.min(description.quota_bytes);
        }
        let member = node.to_member();
        self.registrations.entry(node.node_id).or_default().request = Some((request_id, replaces));
        self.boot_ids.remove(&node.node_id);
        self.publish_description(node, 0, description);
        Ok(Output::Node(member))
    }

    pub(super) fn describe_node(
        &mut self,
        witness: Witness,
        description: NodeDescription,
    ) -> Result<(), ControlError> {
        validate_description(&description)?;
        if self.is_description_new(witness, &description)
            && let Some(node) = self.get_current_node(witness.member).cloned()
        {
            self.publish_description(node, witness.position.boot_count, description);
        }
        Ok(())
    }

    pub(super) fn set_liveness(&mut self, changes: Vec<(Member, Liveness)>) {
        let nodes = changes.into_iter().filter_map(|(member, liveness)| {
            let node = self.get_current_node(member).filter(|node| node.liveness != liveness)?;
            Some(NodeEntry { liveness, ..node.clone() })
        });
        self.state.publish_nodes(nodes.collect());
    }

    pub(super) fn apply_node_command(&mut self, name: &str, command: NodeCommand) -> CommandResult {
        let mut node = self.find_current_node(name)?.clone();
        match command {
            NodeCommand::SetQuota { quota_bytes } => {
                validate_quota(quota_bytes)?;
                node.quota_bytes = quota_bytes;
            }
            NodeCommand::Drain => node.mode = NodeMode::Draining,
            NodeCommand::CancelDrain => node.mode = NodeMode::Active,
            NodeCommand::Remove { is_forced } => {
                node.liveness = match self.find_removal_risk(&node) {
                    Some(reason) if !is_forced => {
                        return Err(ControlError::NodeRequired { name: node.name, reason });
                    }
                    None if !is_forced && self.has_unavailable_group() => {
                        let reason =
                            "a group has no majority, and the node can hold the last copies for \
                                      `qblock group rebuild`"
                                .into();
                        return Err(ControlError::NodeRequired { name: node.name, reason });
                    }
                    None => Liveness::Down,
                    Some(_) => Liveness::Dead,
                };
                node.mode = NodeMode::Removed;
            }
        }
        let (member, mode) = (node.to_member(), node.mode);
        let mut nodes = self.mark_removed_partners(&node);
        nodes.push(node);
        self.state.publish_nodes(nodes);
        if mode == NodeMode::Removed {
            self.state.publish_revocation(Role::Node, name);
        }
        Ok(Output::Node(member))
    }

    /// Lists the nodes of `names` that are not yet removed. Fails if a name is unknown.
    pub fn list_removable_nodes(&self, names: &[String]) -> Result<Vec<&NodeEntry>, ControlError> {
        let results = names.iter().map(|name| self.find_current_node(name));
        results.filter(|result| !matches!(result, Err(ControlError::NodeRemoved { .. }))).collect()
    }

    pub(super) fn remove_nodes(&mut self, names: &[String]) -> CommandResult {
        let nodes = self.list_removable_nodes(names)?;
        for name in BTreeSet::from_iter(nodes.into_iter().map(|node| node.name.clone())) {
            self.apply_node_command(&name, NodeCommand::Remove { is_forced: true })?;
        }
        Ok(Output::Done)
    }

    pub fn is_member_up(&self, member: Member) -> bool {
        self.get_current_node(member).is_some_and(|node| node.liveness == Liveness::Up)
    }

    /// Returns the nodes that were removed earlier and form a majority of a group with `node`, changed
    /// so that they are told of their removal too.
    fn mark_removed_partners(&self, node: &NodeEntry) -> Vec<NodeEntry> {
        let is_partner = |other: &NodeEntry| {
            (self.cluster().iter_groups()).any(|(_, group)| {
                group.involves_node(node.node_id) && group.involves_node(other.node_id)
            })
        };
        (self.cluster().iter_nodes())
            .filter(|other| other.mode == NodeMode::Removed && !other.may_return_unaware())
            .filter(|other| node.may_return_unaware() && is_partner(other))
            .map(|other| NodeEntry { liveness: Liveness::Dead, ..other.clone() })
            .collect()
    }

    fn has_unavailable_group(&self) -> bool {
        self.cluster().iter_groups().any(|(_, group)| {
            !is_majority(group.members.iter().filter(|&&member| self.is_member_up(member)))
        })
    }

    fn find_removal_risk(&self, node: &NodeEntry) -> Option<String> {
        let group_count = self.state.get_group_count(node.node_id);
        if group_count > 0 && node.liveness == Liveness::Up {
            return Some(format!(
                "it is up and belongs to {group_count} group(s); \
                 run `qblock node drain` and wait until it has none"
            ));
        }
        let degraded_count = (self.cluster().iter_groups())
            .filter(|(_, group)| group.involves_node(node.node_id))
            .filter(|(_, group)| {
                let mut others = group.members.iter().filter(|other| other.node_id != node.node_id);
                others.any(|&other| !self.is_member_up(other))
            })
            .count();
        (degraded_count > 0).then(|| {
            format!(
                "{degraded_count} of its groups have another member that is not up, \
                 and would lose their majority"
            )
        })
    }

    fn allocate_node(&mut self, name: String, description: NodeDescription) -> NodeEntry {
        self.last_node_id = self.last_node_id.next();
        NodeEntry {
            revision: Revision::ZERO,
            node_id: self.last_node_id,
            incarnation: self.incarnation_floor,
            name,
            address: description.address,
            host: description.host,
            rack: description.rack,
            quota_bytes: description.quota_bytes,
            mode: NodeMode::Active,
            liveness: Liveness::Up,
            configured_quota_bytes: None,
            witness_ids: Default::default(),
            witness_revision: Revision::ZERO,
            position: None,
        }
    }

    fn publish_description(
        &mut self,
        mut node: NodeEntry,
        boot_count: u32,
        description: NodeDescription,
    ) {
        let Labels { host, rack } = resolve_labels(self.cluster(), node.node_id, &description);
        let NodeDescription { address, quota_bytes, .. } = description;
        let registration = self.registrations.entry(node.node_id).or_default();
        registration.boot_count = boot_count;
        // An unchanged configuration must not undo the operator's `SetQuota`.
        let previous_bytes = registration
            .configured_quota_bytes
            .replace(quota_bytes)
            .or(node.configured_quota_bytes);
        node.configured_quota_bytes = Some(quota_bytes);
        if previous_bytes.is_some_and(|previous_bytes| previous_bytes != quota_bytes) {
            node.quota_bytes = quota_bytes;
        }
        self.state.publish_nodes(vec![NodeEntry { address, host, rack, ..node }]);
    }
}
