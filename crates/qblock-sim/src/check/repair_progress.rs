//! The state that a cluster must reach without added space: only a full node lacks copies.

use std::collections::BTreeMap;

use qblock_protocol::{GroupEntry, GroupId, NodeMode, PayloadStatus, RecordKind};
use qblock_store::SpaceClass;

use super::healing::{HEALING_TIMEOUT, require};
use crate::{Cluster, RunningNode, wait_until};

impl Cluster {
    /// Waits until every member votes and has every payload record, and each missing copy and each
    /// lost member has no node with space for it. All nodes that are not removed must be running.
    pub(crate) async fn wait_until_repair_ends(&self) {
        wait_until(HEALING_TIMEOUT, || {
            let state = self.borrow_state();
            (state.iter_groups())
                .try_for_each(|(group_id, group)| self.check_group(group_id, group))
        })
        .await;
        self.increment_counter("checks.repair_without_added_space");
    }

    /// Checks that the members' readable copies of each version are equal.
    pub(crate) async fn compare_readable_copies(&self) {
        let group_count = self.borrow_state().group_count();
        let mut first_hashes = BTreeMap::new();
        for group_id in (0..group_count).map(GroupId::new) {
            for node in self.list_running_nodes().iter().filter(|node| node.is_voting(group_id)) {
                for (key, state) in node.list_entries(group_id) {
                    let version = state.record.version;
                    if let Ok(pages) = node.store().read_block_uncached(key, version).await {
                        let hash = pages.compute_content_hash();
                        assert!(
                            *first_hashes.entry((key, version)).or_insert(hash) == hash,
                            "{} has other content for version={version} of {key}",
                            node.name
                        );
                    }
                }
            }
        }
    }

    fn check_group(&self, group_id: GroupId, group: &GroupEntry) -> Result<(), String> {
        require!(group.change.is_none(), "a change is unfinished: group_id={group_id} {group:?}");
        let state = self.borrow_state();
        let (members, others): (Vec<_>, Vec<_>) =
            self.list_running_nodes().into_iter().partition(|node| {
                node.get_member()
                    .is_some_and(|member| group.is_voter(member) && !state.is_member_lost(member))
            });
        let list_payload_records = |node: &RunningNode| {
            let entries = node.list_entries(group_id).into_iter();
            let records = entries.map(|(key, state)| (key, state.record));
            Vec::from_iter(records.filter(|(_, record)| record.kind == RecordKind::Payload))
        };
        let first = members.first().ok_or("no member is running")?;
        let records = list_payload_records(first);
        for node in &members {
            let name = &node.name;
            require!(node.is_voting(group_id), "{name} abstains in group_id={group_id}");
            require!(
                list_payload_records(node) == records,
                "{name} and {} disagree on group_id={group_id}",
                first.name
            );
            check_store(node, group_id)?;
        }
        let get_entry = |node: &RunningNode| state.find_node(&node.name);
        let get_rack = |node: &RunningNode| get_entry(node).map(|entry| &entry.rack);
        let has_one_rack = state.iter_nodes().all(|entry| Some(&entry.rack) == get_rack(first));
        for node in others.iter().filter(|_| members.len() < group.members.len()) {
            let is_eligible = get_entry(node).is_some_and(|entry| entry.mode == NodeMode::Active)
                && (has_one_rack
                    || members.iter().all(|member| get_rack(member) != get_rack(node)));
            let available_slots = node.store().count_available_slots(SpaceClass::Repair);
            require!(
                !is_eligible || (available_slots as usize) < records.len(),
                "group_id={group_id} with payload_count={} lacks a member, although {} has \
                 available_slots={available_slots}: {:?}",
                records.len(),
                node.name,
                node.store().get_usage()
            );
        }
        Ok(())
    }
}

fn check_store(node: &RunningNode, group_id: GroupId) -> Result<(), String> {
    let (name, store) = (&node.name, node.store());
    let (usage, counts) = (store.get_usage(), store.get_required_counts());
    let is_settled = (node.list_entries(group_id).iter())
        .all(|(_, state)| state.is_committed && state.prepared <= state.ballot);
    require!(is_settled, "{name} has pending records: {counts:?} {usage:?}");
    require!(
        usage.reserved_slots + usage.unreferenced_slots == 0,
        "{name} leaks a reservation: {usage:?}"
    );
    let is_complete = (node.list_entries(group_id).iter())
        .all(|(_, state)| state.payload_status == PayloadStatus::Present);
    require!(
        is_complete || store.count_available_slots(SpaceClass::Repair) == 0,
        "{name} lacks payloads for which it has space: {counts:?} {usage:?}"
    );
    Ok(())
}
