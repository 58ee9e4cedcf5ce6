//! Passes changes of the cluster map to the store and to the subsystems that they concern.

use std::rc::Rc;

use qblock_protocol::{GroupEntry, GroupId, Liveness, Revision, StateUpdate};
use tokio::time::Instant;

use crate::changes::Changes;
use crate::membership::{check_incarnation, extend_reboot_epoch};
use crate::planner::Planning;
use crate::release::{is_group_required, release_groups, schedule_release};
use crate::replica::Replica;
use crate::rows::Rows;

pub(crate) struct MapObserver {
    pub replica: Rc<Replica>,
    pub rows: Rc<Rows>,
    pub changes: Rc<Changes>,
    pub planning: Rc<Planning>,
}

impl MapObserver {
    /// Applies the recovered cluster state, and then every update before any other task sees it.
    pub async fn start(self: &Rc<Self>) {
        let replica = &self.replica;
        self.apply_whole_state();
        schedule_release(replica, replica.store.list_group_ids());
        release_groups(replica).await;
        let observer = Rc::downgrade(self);
        replica.cluster.add_state_observer(move |update| {
            if let Some(observer) = observer.upgrade() {
                observer.apply_update(update);
            }
        });
    }

    /// Call it again after a registration.
    pub fn apply_whole_state(&self) {
        self.replica.groups.borrow_mut().clear_groups();
        for (group_id, &group) in self.replica.cluster.state().iter_groups() {
            self.apply_group(group_id, group);
        }
        self.apply_nodes_and_settings();
    }

    fn apply_update(&self, update: &StateUpdate) {
        self.replica.identity.early_callers.close_other_histories(&self.replica.cluster.state());
        if !update.groups.is_empty() && update.base_revision > Revision::ZERO {
            self.planning.record_group_change(Instant::now());
        }
        let events = &self.replica.events;
        for &(group_id, group) in &update.groups {
            // A join can have installed entries that are unreachable, pending or incomplete.
            if self.apply_group(group_id, group) {
                events.demotion_needed.notify_one();
                events.collection_needed.notify_one();
                events.resolution_needed.notify_one();
                events.payload_needed.notify_one();
            }
        }
        update.volumes.iter().for_each(|volume| extend_reboot_epoch(&self.replica, volume));
        let is_own_node = |node_id| self.replica.identity.is_own_node(node_id);
        if update.nodes.iter().any(|it| is_own_node(it.node_id) && it.liveness != Liveness::Up)
            && !events.may_have_missed_writes.replace(true)
        {
            events.report_changed.notify_one();
            events.absence_detected.notify_one();
        }
        if update.settings.is_some() || !update.nodes.is_empty() {
            self.apply_nodes_and_settings();
        }
    }

    /// Returns whether `group` makes this node a voter.
    fn apply_group(&self, group_id: GroupId, group: GroupEntry) -> bool {
        let replica = &self.replica;
        let Some(member) = replica.identity.get_member() else { return false };
        let previous = replica.groups.borrow_mut().remove(group_id);
        if group.involves_node(member.node_id) {
            replica.groups.borrow_mut().insert(group_id, group);
            if is_group_required(replica, member, group_id, &group) {
                replica.set_group_surplus(group_id, false);
            }
            if previous.is_some_and(|previous| previous.members != group.members) {
                replica.request_pool_report();
            }
            if group.change.is_some() {
                self.changes.restart_abort_timer((group_id, group.epoch));
                if previous.is_some_and(|previous| previous.epoch < group.epoch)
                    && replica.identity.is_trusted_member(&group.members)
                {
                    replica.groups.borrow_mut().record_observed_change((group_id, group.epoch));
                }
            }
            replica.events.partners_changed.notify_one();
            self.rows.request_review();
        } else if let Some(previous) = &previous {
            self.rows.end_refunds(previous);
            schedule_release(replica, [group_id]);
        }
        group.is_voter(member) && !previous.is_some_and(|previous| previous.is_voter(member))
    }

    fn apply_nodes_and_settings(&self) {
        let Replica { store, cluster, identity, events, .. } = &*self.replica;
        let own_entry = (identity.get_member())
            .and_then(|member| cluster.state().get_node(member.node_id).cloned());
        if let Some(entry) = own_entry {
            if entry.quota_bytes != store.get_usage().quota_bytes {
                store.set_quota(entry.quota_bytes);
                self.replica.entries.check_high_water();
            }
            check_incarnation(&self.replica, entry.to_member());
        }
        self.rows.request_review();
        self.planning.record_topology_change();
        events.partners_changed.notify_one();
    }
}
