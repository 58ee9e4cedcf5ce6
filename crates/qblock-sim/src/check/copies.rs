//! Comparison of the nodes' stores with what they have accepted and what is committed.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::rc::Rc;
use std::sync::Arc;

use qblock_protocol::{
    Ballot, BlockKey, BlockState, ClusterState, GroupEpoch, LayerId, Member, Parent, PayloadStatus,
    QUORUM_SIZE, Record, RecordKind, Version, VolumeEntry, VolumeId,
};
use qblock_store::{DropCounts, LogSequence};
use tokio::time::Instant;

use super::groups::{Activation, GroupLog};
use super::votes::Acceptance;
use crate::{Cluster, RunningNode};

#[derive(Default)]
pub(crate) struct CopyMonitor {
    nodes: BTreeMap<Rc<str>, NodeView>,
    keys: BTreeMap<BlockKey, KeyHistory>,
    /// Checked again after each recovery, because the new member's copies must be durable.
    activations: Vec<Activation>,
    /// The latest entry in which each volume had losses. No record that they cover is required (R21).
    entries_with_losses: BTreeMap<VolumeId, Arc<VolumeEntry>>,
}

/// What a node held when it was last seen running.
#[derive(Default)]
struct NodeView {
    entries: BTreeMap<BlockKey, BlockState>,
    /// Includes the versions that are persisted, which `entries` does not show.
    pending_payloads: BTreeSet<(BlockKey, Version)>,
    obligations: BTreeMap<(BlockKey, Ballot), Obligation>,
    sequence: Option<LogSequence>,
    drops: Option<DropCounts>,
    last_purge_time: Option<Instant>,
}

struct Obligation {
    acceptance: Acceptance,
    member: Member,
    /// Whether the node has reported the record. Otherwise a crash may lose it.
    is_durable: bool,
}

#[derive(Default)]
struct KeyHistory {
    /// The highest ballot that each node was ever seen to hold.
    ballots: BTreeMap<Rc<str>, Ballot>,
    /// The newest record that a node has treated as committed, and the group's epoch at that time.
    committed: Option<(Record, GroupEpoch)>,
    /// The newest such record that was durable on that node. A crash can undo a later one.
    durably_committed: Option<(Record, GroupEpoch)>,
}

impl KeyHistory {
    fn record_ballot(&mut self, name: &Rc<str>, ballot: Ballot) {
        let highest = self.ballots.entry(name.clone()).or_default();
        *highest = ballot.max(*highest);
    }

    fn record_commit(&mut self, record: Record, group_epoch: GroupEpoch, is_durable: bool) {
        let is_older = |(other, _): (Record, GroupEpoch)| other.version < record.version;
        if self.committed.is_none_or(is_older) {
            self.committed = Some((record, group_epoch));
        }
        if is_durable && self.durably_committed.is_none_or(is_older) {
            let first_commit = self.committed.filter(|(newest, _)| *newest == record);
            self.durably_committed = first_commit.or(Some((record, group_epoch)));
        }
    }

    fn count_holders(&self, is_counted: impl Fn(Ballot) -> bool) -> usize {
        self.ballots.values().filter(|ballot| is_counted(**ballot)).count()
    }
}

impl CopyMonitor {
    pub(crate) fn record_vote(
        &mut self,
        node: &RunningNode,
        acceptance: Acceptance,
        request_time: Instant,
    ) {
        self.keys.entry(acceptance.key).or_default().record_ballot(&node.name, acceptance.ballot);
        let view = self.nodes.entry(node.name.clone()).or_default();
        // A purge can remove the record while its reply waits for a sync.
        let has_purged_since_request = view.last_purge_time >= Some(request_time)
            || node.store().get_counters().drops.purged > view.drops.unwrap_or_default().purged;
        // The first phase of the next write can then create the key again, without a record.
        let is_later_promise = |state: BlockState| {
            state.record.kind == RecordKind::Absent && state.prepared > acceptance.ballot
        };
        let is_purged = acceptance.record.kind != RecordKind::Payload
            && has_purged_since_request
            && node.store().get_state(acceptance.key).is_none_or(is_later_promise);
        if !is_purged && let Some(member) = node.get_member() {
            view.obligations.insert(
                (acceptance.key, acceptance.ballot),
                Obligation { acceptance, member, is_durable: true },
            );
        }
    }

    /// Takes the last view of a node that is about to stop.
    pub(crate) fn record_stop(&mut self, cluster: &Cluster, node: &RunningNode) {
        let view = self.scan_node(&cluster.groups.borrow(), node);
        view.obligations.retain(|_, obligation| obligation.is_durable);
        (view.sequence, view.drops) = (None, None);
    }

    /// Checks `node` if it has just recovered or dropped a copy, and checks new activations.
    pub(crate) fn check_step(&mut self, cluster: &Cluster, node: &RunningNode) {
        let drops = node.store().get_counters().drops;
        let previous_drops = self.nodes.entry(node.name.clone()).or_default().drops.replace(drops);
        if previous_drops != Some(drops) {
            let has_purged = drops.purged > previous_drops.unwrap_or_default().purged;
            let view = self.scan_node(&cluster.groups.borrow(), node);
            if has_purged {
                view.last_purge_time = Some(Instant::now());
            }
            self.check_obligations(cluster, node, has_purged);
        }
        if previous_drops.is_none() {
            for activation @ &Activation { group_id, change_epoch, joining } in &self.activations {
                if node.get_member() == Some(joining)
                    && !cluster.groups.borrow().is_excluded_since(
                        group_id,
                        change_epoch.next(),
                        joining,
                    )
                {
                    self.check_activation(cluster, activation);
                }
            }
        }
        let activations = mem::take(&mut cluster.groups.borrow_mut().unchecked_activations);
        if !activations.is_empty() {
            self.scan_nodes(cluster);
            activations.iter().for_each(|activation| self.check_activation(cluster, activation));
            self.activations.extend(activations);
            self.check_copy_counts(cluster);
        }
    }

    /// Checks everything, unless no store has changed since the last call.
    pub(crate) fn check_cluster(&mut self, cluster: &Cluster) {
        let mut is_changed = false;
        for node in cluster.list_running_nodes() {
            let sequence = node.store().get_latest_sequence();
            if self.nodes.entry(node.name.clone()).or_default().sequence.replace(sequence)
                != Some(sequence)
            {
                self.check_obligations(cluster, &node, false);
                is_changed = true;
            }
        }
        if is_changed {
            self.scan_nodes(cluster);
            self.check_copy_counts(cluster);
        }
    }

    fn scan_nodes(&mut self, cluster: &Cluster) {
        let catalog = cluster.borrow_state();
        let volumes = catalog.iter_volumes().filter(|volume| !volume.losses.is_empty());
        self.entries_with_losses.extend(volumes.map(|volume| (volume.volume_id, volume.clone())));
        for node in cluster.list_running_nodes() {
            self.scan_node(&cluster.groups.borrow(), &node);
        }
    }

    fn scan_node(&mut self, groups: &GroupLog, node: &RunningNode) -> &mut NodeView {
        let view = self.nodes.entry(node.name.clone()).or_default();
        view.entries.clear();
        view.pending_payloads.clear();
        for group_id in node.store().list_group_ids() {
            let group = groups.get_latest_entry(group_id);
            let member = node.get_member().filter(|member| group.members.contains(member));
            for (key, state) in node.list_entries(group_id) {
                let BlockState { ballot, payload_status, .. } = state;
                let is_intact = payload_status == PayloadStatus::Damaged && node.is_powered_off();
                let payload_status =
                    if is_intact { PayloadStatus::Present } else { payload_status };
                view.entries.insert(key, BlockState { payload_status, ..state });
                let versions = node.store().list_pending_payloads(key).into_iter();
                view.pending_payloads.extend(versions.map(|version| (key, version)));
                let history = self.keys.entry(key).or_default();
                history.record_ballot(&node.name, ballot);
                if let Some((_, committed)) = node.store().get_committed_record(key) {
                    let is_durable =
                        node.store().get_block_sequence(key) <= node.store().get_durable_sequence();
                    history.record_commit(committed, group.epoch, is_durable);
                }
                if let Some(member) = member {
                    let acceptance = Acceptance::from_state(key, state, group.epoch);
                    view.obligations.entry((key, ballot)).or_insert(Obligation {
                        acceptance,
                        member,
                        is_durable: false,
                    });
                }
            }
        }
        view
    }

    /// Checks that there is evidence for each record or payload that `node` no longer holds.
    pub(crate) fn check_obligations(
        &mut self,
        cluster: &Cluster,
        node: &RunningNode,
        has_purged: bool,
    ) {
        let (store, is_damaged) = (node.store(), cluster.is_damaged(&node.name));
        let is_dropped = |_: &_, obligation: &mut Obligation| {
            let Acceptance { key, ballot, record, has_payload, .. } = obligation.acceptance;
            let lacks_record = store.get_state(key).is_none_or(|state| state.ballot < ballot);
            if is_damaged {
                // Injected damage may destroy anything, but the node must then abstain (R9).
                return lacks_record
                    && (has_purged || node.is_voting(cluster.compute_group_id(key)));
            }
            lacks_record
                || (has_payload
                    && !store.has_payload(key, record.version)
                    && !node.is_powered_off())
        };
        let obligations = &mut self.nodes.entry(node.name.clone()).or_default().obligations;
        let dropped = Vec::from_iter(obligations.extract_if(.., is_dropped));
        for (_, obligation) in dropped {
            // A purge follows durable commit marks, which no scan need have seen in between.
            let Acceptance { key, record, .. } = obligation.acceptance;
            let history = self.keys.entry(key).or_default();
            if has_purged
                && record.kind != RecordKind::Payload
                && history.committed.is_some_and(|(committed, _)| committed == record)
            {
                history.durably_committed = history.committed;
            }
            if self.has_drop_evidence(cluster, &obligation, has_purged) {
                continue;
            }
            self.scan_nodes(cluster);
            let (acceptance, key) = (obligation.acceptance, obligation.acceptance.key);
            if node.get_member() == Some(obligation.member)
                && cluster.is_member_rolled_back(&node.name, obligation.member)
                && self.is_vote_redundant(&node.name, acceptance)
            {
                cluster.increment_counter("node.redundant_lost_vote_count");
                continue;
            }
            assert!(
                self.has_drop_evidence(cluster, &obligation, has_purged)
                    || (is_damaged && !node.is_voting(cluster.compute_group_id(key))),
                "promise 1 or 5: {} lost {acceptance:?} without evidence; {}",
                node.name,
                self.describe_key(key)
            );
        }
    }

    /// Returns whether a rollback may undo a vote of `name` unnoticed (R9): no node has committed the
    /// record, or two others hold it.
    fn is_vote_redundant(&self, name: &str, Acceptance { key, record, .. }: Acceptance) -> bool {
        let has_record = |view: &NodeView| {
            view.entries.get(&key).is_some_and(|state| state.record.version >= record.version)
        };
        let holders =
            self.nodes.iter().filter(|(other, view)| ***other != *name && has_record(view));
        self.keys[&key].committed.is_none_or(|(committed, _)| committed != record)
            || holders.count() >= QUORUM_SIZE
    }

    fn has_drop_evidence(
        &self,
        cluster: &Cluster,
        obligation: &Obligation,
        has_purged: bool,
    ) -> bool {
        let Acceptance { key, ballot, record, group_epoch, .. } = obligation.acceptance;
        self.keys[&key].count_holders(|held| held > ballot) >= QUORUM_SIZE
            || (has_purged && record.kind != RecordKind::Payload)
            || !self.is_reachable(&cluster.borrow_state(), key)
            || cluster.groups.borrow().is_excluded_since(
                cluster.compute_group_id(key),
                group_epoch,
                obligation.member,
            )
    }

    pub(super) fn is_reachable(&self, catalog: &ClusterState, key: BlockKey) -> bool {
        let layers = self.keys.range(key..=BlockKey { layer_id: LayerId::MAX, ..key });
        let hiding_layers = layers.filter(|(_, history)| {
            history.committed.is_some_and(|(record, _)| record.kind != RecordKind::Absent)
        });
        let hiding_layer_ids = Vec::from_iter(hiding_layers.map(|(key, _)| key.layer_id));
        catalog
            .get_volume(key.volume_id)
            .is_some_and(|volume| volume.is_reachable(key.layer_id, &hiding_layer_ids))
    }

    /// Returns whether the parent snapshot of `key`'s volume has a payload for its block.
    pub(super) fn has_parent_payload(&self, catalog: &ClusterState, key: BlockKey) -> bool {
        let parent = catalog.get_volume(key.volume_id).and_then(|volume| volume.parent);
        let Some(Parent { volume_id, layer_id }) = parent else { return false };
        let (Some(volume), top_key) =
            (catalog.get_volume(volume_id), BlockKey { volume_id, layer_id, ..key })
        else {
            return false;
        };
        (self.keys.range(BlockKey { layer_id: LayerId::ZERO, ..top_key }..=top_key).rev())
            .filter(|(key, _)| volume.is_in_chain(key.layer_id, layer_id))
            .filter_map(|(_, history)| Some(history.committed?.0.kind))
            .find(|&kind| kind != RecordKind::Absent)
            .map_or_else(
                || self.has_parent_payload(catalog, top_key),
                |kind| kind == RecordKind::Payload,
            )
    }

    /// Iterates over the committed payload records that a read can reach.
    fn iter_required_records<'a>(
        &'a self,
        catalog: &'a ClusterState,
    ) -> impl Iterator<Item = (BlockKey, Record, GroupEpoch)> + 'a {
        self.keys.iter().filter_map(|(&key, history)| {
            let (record, group_epoch) = history.durably_committed?;
            let is_lost = (self.entries_with_losses.get(&key.volume_id))
                .is_some_and(|volume| volume.is_doubtful(key.layer_id, key, record));
            (record.kind == RecordKind::Payload && !is_lost && self.is_reachable(catalog, key))
                .then_some((key, record, group_epoch))
        })
    }

    /// Returns whether the node has the payload of `record`, or a complete successor.
    fn has_copy(&self, name: &str, key: BlockKey, record: Record) -> bool {
        let Some(view) = self.nodes.get(name) else { return false };
        view.pending_payloads.contains(&(key, record.version))
            || view.entries.get(&key).is_some_and(|state| {
                state.record.version >= record.version
                    && state.payload_status == PayloadStatus::Present
            })
    }

    /// Checks that every majority of each current replica set has a copy of each required record.
    fn check_copy_counts(&self, cluster: &Cluster) {
        let (catalog, groups) = (cluster.borrow_state(), cluster.groups.borrow());
        for (key, record, _) in self.iter_required_records(&catalog) {
            let group = groups.get_latest_entry(cluster.compute_group_id(key));
            let nodes = group.members.iter().filter_map(|member| catalog.get_node(member.node_id));
            let copy_count = nodes
                .clone()
                .filter(|node| {
                    !cluster.is_damaged(&node.name) && self.has_copy(&node.name, key, record)
                })
                .count();
            assert!(
                copy_count + cluster.count_damaged_nodes() >= QUORUM_SIZE,
                "promise 3: members={:?} have copy_count={copy_count} of committed {record:?}; {}",
                Vec::from_iter(nodes.map(|node| &node.name)),
                self.describe_key(key)
            );
        }
    }

    /// Checks that the new member has every payload that was committed before the change (R8).
    fn check_activation(&self, cluster: &Cluster, activation: &Activation) {
        let catalog = cluster.borrow_state();
        let name =
            &catalog.get_node(activation.joining.node_id).expect("a member is registered").name;
        for (key, record, group_epoch) in self.iter_required_records(&catalog) {
            assert!(
                cluster.compute_group_id(key) != activation.group_id
                    || group_epoch >= activation.change_epoch
                    || self.has_copy(name, key, record)
                    || self.has_voted_for_successor(name, key, record, activation)
                    || cluster.is_member_damaged(name, activation.joining)
                    // No survivor could read the payload.
                    || (cluster.had_read_outage() && cluster.count_damaged_nodes() >= QUORUM_SIZE),
                "R8: {name} was activated without committed {record:?}; {}",
                self.describe_key(key)
            );
        }
    }

    /// Returns whether the node has replaced `record` in a vote after `activation`. R1 lets such a
    /// vote omit the payload of a replicated version.
    fn has_voted_for_successor(
        &self,
        name: &str,
        key: BlockKey,
        record: Record,
        activation: &Activation,
    ) -> bool {
        let obligation = (self.nodes.get(name))
            .and_then(|view| view.obligations.get(&(key, view.entries.get(&key)?.ballot)));
        obligation.is_some_and(|Obligation { acceptance, is_durable, .. }| {
            *is_durable
                && !acceptance.has_payload
                && acceptance.record.version > record.version
                && acceptance.group_epoch > activation.change_epoch
        })
    }

    fn describe_key(&self, key: BlockKey) -> String {
        let states = self
            .nodes
            .iter()
            .filter_map(|(name, view)| Some(format!("\n  {name}: {:?}", view.entries.get(&key)?)));
        format!("states of {key}:{}", String::from_iter(states))
    }
}
