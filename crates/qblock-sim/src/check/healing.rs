//! The state that a cluster must reach by itself once its faults have ended.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::control::{AdminCommand, Setting};
use qblock_protocol::{BlockKey, GroupId, Liveness, PayloadStatus, Record, RecordKind, Settings};
use qblock_store::ReadError;
use tokio::time::sleep;

use crate::{Cluster, RunningNode, wait_until};

pub(super) const HEALING_TIMEOUT: Duration = Duration::from_secs(600);
const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
/// A heartbeat that was lost during the faults delays the next one by its call timeout.
const SETTING_TIMEOUT: Duration = Duration::from_secs(15);
/// Time in which a node that has the new interval completes a whole pass.
const SCRUB_DURATION: Duration = Duration::from_secs(3);

macro_rules! require {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(format!($($message)*));
        }
    };
}
pub(super) use require;

impl Cluster {
    /// Waits until every block has three intact, committed copies, no change or unclean mark
    /// remains, and no running node holds a slot or a reservation that nothing needs.
    pub async fn wait_until_healed(&self) {
        wait_until(HEALING_TIMEOUT, || self.check_healed()).await;
        if self.list_node_names().iter().any(|name| self.has_bit_flips(name)) {
            self.set_scrub_interval(SCRUB_INTERVAL).await;
            wait_until(SETTING_TIMEOUT, || self.check_scrub_interval()).await;
            sleep(SCRUB_DURATION).await;
            self.set_scrub_interval(Settings::default().scrub_interval).await;
            wait_until(HEALING_TIMEOUT, || self.check_healed()).await;
        }
        self.verify_payloads().await;
        self.clear_data_loss();
        self.increment_counter("checks.healing");
    }

    async fn set_scrub_interval(&self, interval: Duration) {
        let command = AdminCommand::ChangeSetting(Setting::ScrubInterval(interval));
        self.administer(command).await.expect("the interval is valid");
    }

    fn check_scrub_interval(&self) -> Result<(), String> {
        for node in self.list_running_nodes().iter().filter(|node| self.has_bit_flips(&node.name)) {
            let interval = node.cluster().state().settings().scrub_interval;
            require!(interval == SCRUB_INTERVAL, "{} has scrub_interval={interval:?}", node.name);
        }
        Ok(())
    }

    /// Checks that all members of all groups vote under the committed cluster map.
    pub(crate) fn check_membership(&self) -> Result<(), String> {
        let state = self.borrow_state();
        require!(state.group_count() > 0, "the groups are not placed");
        for (group_id, group) in state.iter_groups() {
            require!(
                group.change.is_none(),
                "a change is unfinished: group_id={group_id} {group:?}"
            );
            for (member, node) in group.members.iter().zip(self.list_members(group_id)?) {
                let name = &node.name;
                require!(
                    node.get_member() == Some(*member),
                    "a lost incarnation of {name} is in group_id={group_id}"
                );
                require!(
                    node.get_group_epoch(group_id) == Some(group.epoch),
                    "{name} has an old epoch of group_id={group_id}"
                );
                require!(node.is_voting(group_id), "{name} abstains in group_id={group_id}");
                for grantor in group.members.iter().filter(|&grantor| grantor != member) {
                    let account = node.get_held_grant(grantor.node_id).map(|grant| grant.account);
                    require!(
                        account.is_some_and(
                            |account| (account.grantor, account.grantee) == (*grantor, *member)
                        ),
                        "{name} has no rows of grantor={grantor:?}"
                    );
                }
                let entry =
                    state.get_node(member.node_id).filter(|entry| entry.to_member() == *member);
                require!(
                    entry.is_some_and(|entry| entry.liveness == Liveness::Up),
                    "{name} is not up: {entry:?}"
                );
            }
        }
        Ok(())
    }

    fn list_members(&self, group_id: GroupId) -> Result<Vec<Rc<RunningNode>>, String> {
        let names = self.list_member_names(group_id);
        names
            .iter()
            .map(|name| {
                self.get_node(name).ok_or_else(|| format!("the member {name} is not running"))
            })
            .collect()
    }

    fn check_healed(&self) -> Result<(), String> {
        self.check_membership()?;
        let state = self.borrow_state();
        for node in self.list_running_nodes() {
            self.check_space(&node)?;
        }
        for volume in state.iter_volumes() {
            require!(volume.unclean_epoch.is_none(), "an unclean mark remains: {volume:?}");
        }
        for (group_id, _) in state.iter_groups() {
            let members = self.list_members(group_id)?;
            let records = members
                .iter()
                .map(|node| self.list_live_records(node, group_id))
                .collect::<Result<Vec<_>, _>>()?;
            for (key, _) in records.iter().flatten() {
                let copies = Vec::from_iter(
                    members
                        .iter()
                        .zip(&records)
                        .map(|(node, records)| (&node.name, records.get(key))),
                );
                require!(
                    copies.iter().all(|(_, record)| *record == copies[0].1),
                    "members disagree on {key}: {copies:?}"
                );
            }
        }
        Ok(())
    }

    fn check_space(&self, node: &RunningNode) -> Result<(), String> {
        let (name, store, state) = (&node.name, node.store(), self.borrow_state());
        let (usage, counts) = (store.get_usage(), store.get_required_counts());
        require!(counts.pending_count == 0, "{name} has pending records: {counts:?}");
        require!(counts.incomplete_count == 0, "{name} lacks payloads: {counts:?}");
        require!(
            usage.reserved_slots + usage.unreferenced_slots == 0,
            "{name} leaks a reservation: {usage:?}"
        );
        self.check_retained_slots(node)?;
        let deleted_id =
            store.list_volume_ids().into_iter().find(|id| state.is_volume_deleted(*id));
        require!(deleted_id.is_none(), "{name} has copies of the deleted {deleted_id:?}");
        let member = node.get_member();
        let own_groups = state
            .iter_groups()
            .filter(|(_, group)| member.is_some_and(|member| group.is_voter(member)));
        let entries = own_groups.flat_map(|(group_id, _)| node.list_entries(group_id));
        let payload_count =
            entries.filter(|(_, state)| state.record.kind == RecordKind::Payload).count();
        require!(
            usage.required_slots as usize == payload_count,
            "{name} leaks a slot: payload_count={payload_count} {usage:?}"
        );
        let allocated_bytes = self.get_disk(name).get_allocated_bytes();
        require!(
            allocated_bytes <= usage.quota_bytes,
            "{name} exceeds its quota: allocated_bytes={allocated_bytes} {usage:?}"
        );
        Ok(())
    }

    /// R15: a node retains slots only for its current partners. Each accounts for its pending limit,
    /// or for the versions that it held when that limit was set, if those were more.
    fn check_retained_slots(&self, node: &RunningNode) -> Result<(), String> {
        let state = self.borrow_state();
        let Some(member) = node.get_member().filter(|&member| !state.is_member_lost(member)) else {
            return Ok(());
        };
        let mut limits = BTreeMap::new();
        for (group_id, group) in state.iter_groups().filter(|(_, group)| group.is_voter(member)) {
            for partner in self.list_members(group_id)? {
                if partner.name != node.name {
                    limits.insert(partner.name.clone(), partner.get_pending_limit(member, group));
                }
            }
        }
        let slot_counts = limits.iter().map(|(partner_name, &limit)| {
            let report = self.votes.borrow().get_limit_report(partner_name, &node.name);
            // A relayed report is not observed. The limit and the slots then differ from the
            // planned limit by at most a quarter each.
            (report.filter(|report| report.limit.version_count == limit))
                .map_or(limit + 2 * (limit / 3), |report| limit.max(report.held_count))
        });
        let (max_slots, usage) = (slot_counts.sum::<u32>(), node.store().get_usage());
        require!(
            usage.retained_slots <= max_slots,
            "{} retains more than max_slots={max_slots} for limits={limits:?}: {usage:?}",
            node.name
        );
        Ok(())
    }

    /// Returns the node's payload records, and the tombstones that may hide another record.
    fn list_live_records(
        &self,
        node: &RunningNode,
        group_id: GroupId,
    ) -> Result<BTreeMap<BlockKey, Record>, String> {
        let (name, catalog) = (&node.name, self.borrow_state());
        let mut records = BTreeMap::new();
        for (key, state) in node.list_entries(group_id) {
            require!(
                state.is_committed && state.payload_status == PayloadStatus::Present,
                "{name} has {state:?} for {key}"
            );
            let volume = catalog
                .get_volume(key.volume_id)
                .ok_or_else(|| format!("{name} has deleted {key}"))?;
            let layers = node.store().get_layers(key.volume_id, key.block_index);
            let hiding_layers =
                layers.iter().filter(|(_, state)| state.record.kind != RecordKind::Absent);
            let hiding_layer_ids = Vec::from_iter(hiding_layers.map(|(layer_id, _)| *layer_id));
            require!(
                volume.is_reachable(key.layer_id, &hiding_layer_ids),
                "{name} keeps unreachable {key}: {state:?}"
            );
            let has_lower_data = self.copies.borrow().has_parent_payload(&catalog, key)
                || layers.iter().any(|(layer_id, state)| {
                    state.record.kind == RecordKind::Payload
                        && volume.is_in_chain(*layer_id, key.layer_id)
                });
            if has_lower_data && state.record.kind != RecordKind::Absent {
                records.insert(key, state.record);
            }
        }
        Ok(records)
    }

    /// Reads every required payload from each disk, and compares the copies of each version.
    async fn verify_payloads(&self) {
        let group_count = self.borrow_state().group_count();
        let mut first_checksums = BTreeMap::new();
        for group_id in (0..group_count).map(GroupId::new) {
            for node in
                self.list_member_names(group_id).iter().filter_map(|name| self.get_node(name))
            {
                for (key, state) in node.list_entries(group_id) {
                    let (name, version) = (&node.name, state.record.version);
                    // The node itself can have found latent damage since it counted as healed.
                    wait_until(HEALING_TIMEOUT, || {
                        let status = node.store().get_state(key).map(|state| state.payload_status);
                        require!(
                            status != Some(PayloadStatus::Damaged),
                            "{name} has damaged {key}"
                        );
                        Ok(())
                    })
                    .await;
                    let pages = match node.store().read_block_uncached(key, version).await {
                        // The record has no payload, or a relocation has just moved it.
                        Err(ReadError::NotFound { .. }) => continue,
                        result => {
                            result.unwrap_or_else(|error| panic!("{name} is not repaired: {error}"))
                        }
                    };
                    let expected = first_checksums
                        .entry((key, version))
                        .or_insert_with(|| pages.checksums().to_vec());
                    assert!(
                        expected == pages.checksums(),
                        "{name} has other content for version={version} of {key}"
                    );
                }
            }
        }
    }
}
