//! Moves groups from nodes above their share of the groups to nodes below it.
//!
//! New blocks spread over the groups, so a node's group count determines its future fill. Empty
//! groups move whenever the counts differ. Groups with data move only while the fills differ too, and
//! under R13, so balancing the counts never unbalances the fills.

use qblock_protocol::message::change::ChangeReason;
use qblock_protocol::message::control::SpaceSummary;
use qblock_protocol::{BLOCK_BYTES, GroupId, NodeId, Settings};

use super::demand::{Goal, LocalSpace, OVERFULL_MARGIN};
use super::pairs::{Pair, compute_pair_size};
use super::receivers::Receiver;
use crate::group_shares::{GroupShare, GroupShares};

/// Data moves with the groups until the sender is at most this part above its expected fill. In a nearly
/// full cluster that equals `OVERFULL_MARGIN`, so a relocation under pressure causes no further moves.
const SENDER_MARGIN_RATIO: f64 = 0.12;
/// Data also moves to a receiver that is this part below its expected fill.
const RECEIVER_MARGIN_RATIO: f64 = 0.1;
/// Neither passes its expected fill by more than this part.
const FILL_OVERSHOOT_RATIO: f64 = 0.09;
/// A receiver's share shrinks once its quota yields this many times less space than the sender's,
/// as on a full filesystem.
const MAX_SPACE_RATIO: f64 = 2.0;
/// A node with this multiple of its share makes several offers at once.
const BULK_SHARE_FACTOR: f64 = 2.0;

/// This node's position among the others, without the groups that it is already relocating.
pub(super) struct GroupBalance {
    shares: GroupShares,
    own_share: GroupShare,
    space: LocalSpace,
    cluster: SpaceSummary,
}

impl GroupBalance {
    /// Returns `None` if the node has no share.
    pub fn new(
        shares: GroupShares,
        node_id: NodeId,
        outgoing_count: u32,
        space: LocalSpace,
        cluster: SpaceSummary,
    ) -> Option<Self> {
        let mut own_share = shares.get_share(node_id)?;
        own_share.actual_count = own_share.actual_count.saturating_sub(outgoing_count);
        Some(Self { shares, own_share, space, cluster })
    }

    pub fn find_goal(
        &self,
        settings: &Settings,
        has_empty_group: impl Fn() -> bool,
    ) -> Option<Goal> {
        let max_slots = self.count_movable_slots(self.cluster.min_fill, self.cluster.mean_fill);
        let is_needed = self.shares.iter_shares().any(|share| self.is_move_needed(share))
            && (max_slots > 0 || has_empty_group());
        is_needed.then_some(Goal {
            reason: ChangeReason::Rebalance,
            max_fill: settings.low_water,
            excess_slots: Some(max_slots),
            is_fallback: false,
            balances_groups: true,
        })
    }

    /// Returns the slots that may move to a receiver with `fill` in place of `expected_fill`.
    fn count_movable_slots(&self, fill: f64, expected_fill: f64) -> u32 {
        let own_expected_fill = self.get_expected_fill(self.own_share);
        let is_receiver_underfull = fill < expected_fill * (1.0 - RECEIVER_MARGIN_RATIO);
        let ratio = match is_receiver_underfull && self.space.get_fill() > own_expected_fill {
            true => 1.0 - FILL_OVERSHOOT_RATIO,
            false => 1.0 + SENDER_MARGIN_RATIO,
        };
        self.space.count_slots_above(own_expected_fill * ratio)
    }

    pub fn is_far_above_share(&self) -> bool {
        f64::from(self.own_share.actual_count) > self.own_share.expected_count * BULK_SHARE_FACTOR
    }

    fn get_expected_fill(&self, share: GroupShare) -> f64 {
        self.cluster.mean_fill * share.fill_factor
    }

    /// One of the two nodes must be unbalanced, so that every move reduces the imbalance.
    fn is_move_needed(&self, share: GroupShare) -> bool {
        share.is_up
            && (self.own_share.get_excess() > 0.0 && share.get_excess() < 0.0)
            && (self.own_share.is_overfull() || share.is_underfull())
    }

    fn get_receiver_share(&self, receiver: &Receiver) -> Option<GroupShare> {
        let mut share = self.shares.get_share(receiver.member.node_id)?;
        let own_slots = self.space.write_limit * f64::from(self.space.capacity_slots);
        let own_ratio = own_slots * BLOCK_BYTES as f64 / self.own_share.quota_bytes as f64;
        let ratio = receiver.space.write_limit_bytes as f64 / share.quota_bytes as f64;
        share.expected_count *= (ratio * MAX_SPACE_RATIO / own_ratio.max(f64::EPSILON)).min(1.0);
        Some(share)
    }

    /// Returns how many more groups `receiver` may take from this node.
    pub fn count_movable_groups(&self, receiver: &Receiver) -> usize {
        let receivable_count =
            self.get_receiver_share(receiver).map_or(0, GroupShare::count_receivable_groups);
        receivable_count.min(self.own_share.count_sendable_groups())
    }

    /// Returns the groups that `receiver` lacks of its share.
    pub fn get_deficit(&self, receiver: &Receiver) -> f64 {
        self.get_receiver_share(receiver).map_or(0.0, |share| -share.get_excess())
    }

    /// Returns what `receiver` may take of a set with `group_count` groups, of which the smallest with
    /// data has `min_slots`.
    pub fn create_pair(
        &self,
        goal: Goal,
        group_count: usize,
        min_slots: u32,
        receiver: &Receiver,
    ) -> Option<Pair> {
        let share = self.get_receiver_share(receiver).filter(|&it| self.is_move_needed(it))?;
        let (fill, expected_fill) = (receiver.space.get_fill(), self.get_expected_fill(share));
        // More groups would give more new blocks to a node that already has too many.
        let max_fill = goal.max_fill.min(expected_fill + OVERFULL_MARGIN / 2.0);
        if fill >= max_fill || receiver.space.available_bytes == 0 {
            return None;
        }
        let excess_slots = match self.count_movable_slots(fill, expected_fill) {
            0 => 0,
            slot_count => slot_count.max(min_slots),
        };
        let node_group_count = share.expected_count.min(self.own_share.expected_count);
        let size = compute_pair_size(group_count, node_group_count as usize);
        Some(Pair {
            joining: receiver.member,
            goal: Goal {
                max_fill: max_fill.min(expected_fill * (1.0 + FILL_OVERSHOOT_RATIO)),
                excess_slots: Some(excess_slots),
                ..goal
            },
            remaining_count: size.min(self.count_movable_groups(receiver)),
        })
    }

    /// Returns the mean size of the moved groups at which both nodes reach their expected fills
    /// together with their shares.
    pub fn compute_group_slots(&self, receiver: &Receiver) -> f64 {
        let Some(share) = self.get_receiver_share(receiver) else { return 0.0 };
        let missing_fill = (self.get_expected_fill(share) - receiver.space.get_fill()).max(0.0);
        let missing_slots =
            missing_fill * receiver.space.capacity_bytes as f64 / BLOCK_BYTES as f64;
        let excess_slots = self.space.count_slots_above(self.get_expected_fill(self.own_share));
        let group_count = self.own_share.get_excess().max(0.0) + (-share.get_excess()).max(0.0);
        (missing_slots + f64::from(excess_slots)) / group_count.max(1.0)
    }
}

/// Returns at most `max_count` of `groups` whose mean size is about `group_slots`, or smaller ones
/// where `is_admitted` refuses their total. Data is added only up to `max_slots`, or one group.
///
/// `groups` must be sorted by descending size.
pub(super) fn select_proportional_batch(
    groups: &[(GroupId, u32)],
    max_count: usize,
    max_slots: u32,
    group_slots: f64,
    is_admitted: impl Fn(u32) -> bool,
) -> Vec<(GroupId, u32)> {
    let (mut groups, mut batch, mut batch_slots) = (groups.to_vec(), Vec::new(), 0);
    while batch.len() < max_count {
        let missing_slots = group_slots * (batch.len() + 1) as f64 - f64::from(batch_slots);
        let is_allowed = |slots: u32| slots == 0 || is_admitted(batch_slots + slots);
        let first_index = groups.partition_point(|&(_, slots)| !is_allowed(slots));
        // The smallest group that covers `missing_slots`, or else the largest allowed one.
        let end_index = groups.partition_point(|&(_, slots)| f64::from(slots) >= missing_slots);
        let index = end_index.saturating_sub(1).max(first_index);
        let Some(&(_, slots)) = groups.get(index) else { break };
        if batch_slots > 0 && slots > 0 && batch_slots + slots > max_slots {
            break;
        }
        batch.push(groups.remove(index));
        batch_slots += slots;
    }
    batch
}
