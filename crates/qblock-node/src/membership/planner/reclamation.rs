//! Tells a write that this node refuses for space whether to proceed, to wait or to fail.

use std::time::Duration;

use qblock_protocol::message::change::ChangeReason;
use qblock_protocol::{FailureDomains, ReplicaSetChange};
use qblock_store::{SpaceClass, SpaceUsage};
use tokio::time::Instant;

use super::candidates::get_fetch_interval;
use super::demand::Pressure;
use super::offers::count_needed_slots;
use super::receivers::Obstacle;
use super::{Obstacles, Planner};
use crate::context::NodeContext;

/// Shortest time between two wake-ups by refused writes.
const REFUSAL_WAKEUP_INTERVAL: Duration = Duration::from_millis(10);
/// Allowance for blocks that this node has missed but not yet been told about. A small node uses a
/// part of its capacity instead.
const UNREPORTED_SLOTS: u32 = 512;
const CAPACITY_PER_UNREPORTED_SLOT: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ReclamationForecast {
    /// Nothing can free space, so the cluster has no free space for this node's copy.
    None,
    /// Space may become free, but too little to repair further missed blocks for certain.
    Possible,
    /// Relocation can free more than this node's missed blocks need.
    Sufficient,
}

impl NodeContext {
    /// Records that a request was refused for space, which starts a relocation or a purge, and
    /// returns the prospect. `is_local_reclamation_expected` says that reservations hold the space.
    pub fn request_reclamation(&self, is_local_reclamation_expected: bool) -> ReclamationForecast {
        let (signals, now) = (&self.membership.planner, Instant::now());
        if signals.refusal_time.get().is_none_or(|time| now >= time + REFUSAL_WAKEUP_INTERVAL) {
            signals.refusal_time.set(Some(now));
            self.membership.wakeups.planner.notify_one();
            self.membership.wakeups.purge.notify_one();
        }
        match signals.forecast.get().filter(|&(_, expiry_time)| now < expiry_time) {
            Some((ReclamationForecast::None, _))
                if !is_local_reclamation_expected
                    && !self.membership.is_purge_urgent()
                    && !self.is_row_release_expected()
                    && !self.events.may_have_missed_discards.get() =>
            {
                ReclamationForecast::None
            }
            Some((ReclamationForecast::Sufficient, _)) => ReclamationForecast::Sufficient,
            _ if self.can_repair_missed_blocks(0) => ReclamationForecast::Sufficient,
            _ => ReclamationForecast::Possible,
        }
    }

    /// Returns whether all missed blocks fit below the repair limit once `freed_slots` are free.
    fn can_repair_missed_blocks(&self, freed_slots: u32) -> bool {
        let SpaceUsage { capacity_slots, missing_copy_slots, .. } = self.store.get_usage();
        let needed_slots = count_needed_slots(self.store.get_required_counts())
            + missing_copy_slots
            + UNREPORTED_SLOTS.min(capacity_slots / CAPACITY_PER_UNREPORTED_SLOT);
        needed_slots.saturating_sub(freed_slots) <= self.store.get_slot_limit(SpaceClass::Repair)
    }
}

impl Planner {
    pub(super) fn is_refusing_writes(&self) -> bool {
        let membership = &self.node.membership;
        let refusal_time = membership.planner.refusal_time.get();
        refusal_time.is_some_and(|time| time.elapsed() < membership.config.heartbeat_interval)
    }

    pub(super) fn publish_reclamation_forecast(&self, obstacles: &Obstacles) {
        let is_reclaiming =
            self.offers.in_progress().iter().any(|offer| offer.reason == ChangeReason::Full);
        let forecast = (self.pressure == Pressure::Full || is_reclaiming).then(|| {
            let validity = get_fetch_interval(&self.node) * 2;
            (self.forecast_reclamation(obstacles), Instant::now() + validity)
        });
        self.node.membership.planner.forecast.set(forecast);
    }

    /// A receiver without free space does not count, because it may only be confirming its rows.
    pub(super) fn publish_replacement_forecast(&self, obstacles: &Obstacles) {
        let is_blocked = [ChangeReason::Replacement, ChangeReason::EarlyReplacement]
            .iter()
            .any(|reason| obstacles.get(reason) == Some(&Obstacle::NoFailureDomain));
        self.node.membership.planner.is_replacement_blocked.set(
            (is_blocked || self.candidates.is_unavailable())
                && self.offers.in_progress().is_empty(),
        );
    }

    fn forecast_reclamation(&self, obstacles: &Obstacles) -> ReclamationForecast {
        let membership = &self.node.membership;
        let high_water = self.node.cluster.state().settings().high_water;
        let has_cluster_free_space = membership
            .planner
            .cluster_space
            .get()
            .is_none_or(|space| space.has_free_space && space.min_fill < high_water);
        // Receivers that are full now can be relocating to nodes that this node's groups cannot use.
        let are_others_moving = (membership.planner.change_time.get())
            .is_some_and(|time| time.elapsed() < membership.config.heartbeat_interval * 2);
        // Without controllers nothing moves, but one full node does not make the cluster full.
        if (self.candidates.is_unavailable() && has_cluster_free_space) || self.is_backlog_covered()
        {
            ReclamationForecast::Sufficient
        } else if !self.offers.in_progress().is_empty()
            || obstacles.values().any(|&obstacle| obstacle >= Obstacle::SpaceWithheld)
            || (has_cluster_free_space && are_others_moving)
        {
            ReclamationForecast::Possible
        } else {
            ReclamationForecast::None
        }
    }

    /// Counts only half of the free space that the receivers report, because reports can be
    /// outdated.
    fn is_backlog_covered(&self) -> bool {
        let outgoing_slots = self.offers.count_outgoing_slots(&self.node);
        let freed_slots = outgoing_slots.max(self.count_movable_slots().unwrap_or(0) / 2);
        outgoing_slots > 0 && self.node.can_repair_missed_blocks(freed_slots)
    }

    /// Estimates the slots that fit on other nodes below high water, within the failure domains.
    fn count_movable_slots(&self) -> Option<u32> {
        let node = &self.node;
        let (receivers, leaving) =
            (self.candidates.receivers.as_ref()?, node.membership.get_member()?);
        let state = node.cluster.state();
        let domains = FailureDomains::new(&state);
        // The receivers have filled about as fast as this node since their reports.
        let max_fill = (state.settings().high_water - self.fill_history.compute_growth()).max(0.0);
        let mut movable_slots = 0;
        for group_ids in node.membership.groups.borrow().replica_sets.values() {
            let group = state.get_group(*group_ids.first()?)?;
            let free_slots = receivers.count_shared_free_slots(max_fill, |joining| {
                joining != leaving
                    && domains.permits_change(group, ReplicaSetChange { leaving, joining })
            });
            let counts = group_ids.iter().map(|&group_id| node.store.get_group_counts(group_id));
            movable_slots += free_slots.min(counts.map(count_needed_slots).sum());
        }
        Some(
            movable_slots
                .min(receivers.count_shared_free_slots(max_fill, |joining| joining != leaving)),
        )
    }
}
