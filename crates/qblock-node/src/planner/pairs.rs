//! Keeps a replica set's receiver for several batches of a rebalancing or a drain.
//!
//! Each further receiver of a set's groups makes a new replica set, and each replica set is three
//! disks whose loss loses data. See `journal/growth.md`.

use std::collections::BTreeMap;

use qblock_protocol::Member;
use qblock_protocol::message::change::{ChangeReason, Offer};

use super::demand::Goal;
use crate::local_groups::{LocalGroups, ReplicaSet};

/// The initial placement gives a node about this many replica sets.
pub(super) const REPLICA_SETS_PER_NODE: usize = 24;

/// The receiver of a replica set's next batches.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pair {
    pub joining: Member,
    /// Its `excess_slots` are those that remain.
    pub goal: Goal,
    pub remaining_count: usize,
}

/// Returns how many of a set's `group_count` groups go to one receiver. No smaller set remains.
/// `node_group_count` is the group count of the smaller of sender and receiver.
pub(super) fn compute_pair_size(group_count: usize, node_group_count: usize) -> usize {
    let size = node_group_count.div_ceil(REPLICA_SETS_PER_NODE).max(1);
    if group_count < 2 * size { group_count } else { size }
}

#[derive(Default)]
pub(super) struct Pairs(BTreeMap<ReplicaSet, Pair>);

impl Pairs {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn find_pair(&self, members: &ReplicaSet, reason: ChangeReason) -> Option<Pair> {
        self.0.get(members).copied().filter(|pair| pair.goal.reason == reason)
    }

    /// Stores what remains of `pair` after `offer`.
    pub fn record_offer(&mut self, members: ReplicaSet, mut pair: Pair, offer: &Offer) {
        pair.remaining_count = pair.remaining_count.saturating_sub(offer.groups.len());
        let excess_slots = &mut pair.goal.excess_slots;
        *excess_slots = excess_slots.map(|slots| slots.saturating_sub(offer.count_slots()));
        if pair.remaining_count == 0 || (*excess_slots == Some(0) && !pair.goal.balances_groups) {
            self.0.remove(&members);
        } else {
            self.0.insert(members, pair);
        }
    }

    pub fn remove_pair(&mut self, members: &ReplicaSet) {
        self.0.remove(members);
    }

    pub fn remove_receiver(&mut self, joining: Member) {
        self.0.retain(|_, pair| pair.joining != joining);
    }

    pub fn retain_local_sets(&mut self, groups: &LocalGroups) {
        self.0.retain(|members, _| groups.replica_sets().contains_key(members));
    }
}
