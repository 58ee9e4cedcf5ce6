//! Estimates how much space relocation will free on a full node.

use std::time::Duration;

use qblock_protocol::message::change::ChangeReason;
use qblock_protocol::timeouts::{FULL_SPACE_TIMEOUT, NEARLY_FULL_SPACE_TIMEOUT};
use qblock_protocol::{FailureDomains, ReplicaSetChange};

use super::demand::Pressure;
use super::plan::{BlockedReasons, Planner};
use super::receivers::BlockedReason;
use super::view::NodeView;

/// Fractions of the cluster's write limits.
const FULL_FRACTION: f64 = 0.975;
const NEARLY_FULL_FRACTION: f64 = 0.9;
/// From each of these fractions on, the longest wait for reclamation.
const RECLAMATION_TIMEOUTS: [(f64, Duration); 2] =
    [(FULL_FRACTION, FULL_SPACE_TIMEOUT), (NEARLY_FULL_FRACTION, NEARLY_FULL_SPACE_TIMEOUT)];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ReclamationEstimate {
    /// Nothing can free space, so the cluster has no free space for this node's copy.
    None,
    /// Space may become free, but too little to repair further missed blocks for certain.
    Possible,
    /// Relocation can free more than this node's missed blocks need.
    Sufficient,
}

impl Planner {
    /// Returns `None` unless the node is full.
    pub(super) fn estimate_reclamation(
        &self,
        view: &NodeView<'_>,
        blocked_reasons: &BlockedReasons,
    ) -> Option<ReclamationEstimate> {
        let offers = self.offers.in_progress();
        if self.pressure != Pressure::Full
            && offers.iter().all(|offer| offer.reason != ChangeReason::Full)
        {
            return None;
        }
        let high_water = view.state.settings().high_water;
        let has_cluster_free_space = (view.observations.cluster_space)
            .is_none_or(|space| space.has_free_space && space.min_fill < high_water);
        // Receivers that are full now can be relocating to nodes that this node's groups cannot use.
        let are_others_moving =
            view.is_recent(view.observations.change_time, self.config.heartbeat_interval * 2);
        // Without controllers nothing moves, but one full node does not make the cluster full.
        if (self.candidates.is_unavailable() && has_cluster_free_space)
            || self.is_backlog_covered(view)
        {
            Some(ReclamationEstimate::Sufficient)
        } else if !offers.is_empty()
            || blocked_reasons.values().any(|&reason| reason >= BlockedReason::SpaceWithheld)
            || (has_cluster_free_space && are_others_moving)
        {
            Some(ReclamationEstimate::Possible)
        } else {
            Some(ReclamationEstimate::None)
        }
    }

    /// Returns the time for which a new block may wait for reclamation, unless the cluster has ample
    /// space. In a busy cluster that is nearly full, some move is always in progress, and frees little.
    pub(super) fn select_reclamation_timeout(&self, view: &NodeView<'_>) -> Option<Duration> {
        let (fill, write_limit) = self.estimate_cluster_fill(view)?;
        let mut timeouts = RECLAMATION_TIMEOUTS.into_iter();
        timeouts.find(|(fraction, _)| fill >= fraction * write_limit).map(|(_, timeout)| timeout)
    }

    /// Returns whether the cluster is full, and has no node with ample space such as a new one.
    pub(super) fn is_cluster_evenly_full(&self, view: &NodeView<'_>) -> bool {
        let fills = self.estimate_cluster_fill(view).zip(view.observations.cluster_space);
        fills.is_some_and(|((fill, write_limit), space)| {
            fill >= FULL_FRACTION * write_limit
                && space.min_fill >= NEARLY_FULL_FRACTION * write_limit
        })
    }

    /// Returns the cluster's fill with the missing copies and without reservations, and its write limit.
    pub(super) fn estimate_cluster_fill(&self, view: &NodeView<'_>) -> Option<(f64, f64)> {
        let (write_limit, reserved_fraction) = (self.candidates.receivers.as_ref()).map_or_else(
            || (view.queries.compute_write_limit(view.space.capacity_slots), 0.0),
            |receivers| (receivers.mean_write_limit, receivers.reserved_fraction),
        );
        let missing_fraction =
            f64::from(view.space.missing_copy_slots) / f64::from(view.space.capacity_slots.max(1));
        let mean_fill = view.observations.cluster_space?.mean_fill;
        Some((mean_fill - reserved_fraction + missing_fraction, write_limit))
    }

    /// A receiver without free space does not count, because it may only be confirming its rows.
    pub(super) fn is_replacement_blocked(&self, blocked_reasons: &BlockedReasons) -> bool {
        let is_blocked = [ChangeReason::Replacement, ChangeReason::EarlyReplacement]
            .iter()
            .any(|reason| blocked_reasons.get(reason) == Some(&BlockedReason::NoFailureDomain));
        (is_blocked || self.candidates.is_unavailable()) && self.offers.in_progress().is_empty()
    }

    /// Counts only half of the free space that the receivers report, because reports can be
    /// outdated.
    fn is_backlog_covered(&self, view: &NodeView<'_>) -> bool {
        let outgoing_slots = self.offers.count_outgoing_slots(view);
        let freed_slots = outgoing_slots.max(self.count_movable_slots(view).unwrap_or(0) / 2);
        outgoing_slots > 0 && view.space.can_repair_missed_blocks(freed_slots)
    }

    /// Estimates the slots that fit on other nodes below high water, within the failure domains.
    fn count_movable_slots(&self, view: &NodeView<'_>) -> Option<u32> {
        let (receivers, leaving) = (self.candidates.receivers.as_ref()?, view.member?);
        let domains = FailureDomains::new(view.state);
        // The receivers have filled about as fast as this node since their reports.
        let max_fill =
            (view.state.settings().high_water - self.fill_history.compute_growth()).max(0.0);
        let mut movable_slots = 0;
        for group_ids in view.groups.replica_sets().values() {
            let group = view.state.get_group(*group_ids.first()?)?;
            let free_slots = receivers.count_shared_free_slots(max_fill, |joining| {
                joining != leaving
                    && domains.permits_change(group, ReplicaSetChange { leaving, joining })
            });
            let slot_counts = group_ids.iter().map(|&group_id| view.count_needed_slots(group_id));
            movable_slots += free_slots.min(slot_counts.sum());
        }
        let free_slots = receivers.count_shared_free_slots(max_fill, |joining| joining != leaving);
        Some(movable_slots.min(free_slots))
    }
}
