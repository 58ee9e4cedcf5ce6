//! The candidates' space, which a node fetches from the controllers only while it has groups to move.

use std::time::Duration;

use qblock_protocol::message::control::Candidate;
use qblock_protocol::{ClusterState, GroupId};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::receivers::{Partners, Receivers, add_shared_groups};
use crate::member_health::get_member_health;

/// The list has one item per node, so a larger cluster fetches it less often: once per heartbeat
/// interval for each multiple of this node count.
const NODES_PER_INTERVAL: u32 = 200;
const MAX_FETCHES_PER_INTERVAL: u32 = 4;
/// Limit of the factor by which a node that finds no receiver fetches less often.
const MAX_BACKOFF_FACTOR: u32 = 16;
/// Groups that are surveyed between two foreground requests.
const GROUPS_PER_BATCH: u32 = 1024;

#[derive(Default)]
pub(super) struct CandidateCache {
    /// `None` if the controllers did not reply.
    pub receivers: Option<Receivers>,
    fetch_time: Option<Instant>,
    /// Fetches since an offer was last completed or the topology changed.
    fruitless_count: u32,
    /// Groups in the whole cluster that need a replacement, and the time since which that holds.
    degraded_groups: Option<(usize, Instant)>,
}

/// Returns the shortest time between two fetches.
pub(super) fn get_fetch_interval(state: &ClusterState, heartbeat_interval: Duration) -> Duration {
    let node_count = state.iter_nodes().count() as u32;
    (heartbeat_interval * node_count / NODES_PER_INTERVAL)
        .max(heartbeat_interval / MAX_FETCHES_PER_INTERVAL)
}

impl CandidateCache {
    pub fn reset_backoff(&mut self) {
        self.fruitless_count = 0;
    }

    pub fn is_unavailable(&self) -> bool {
        self.fetch_time.is_some() && self.receivers.is_none()
    }

    /// Frees the memory of a list that is too old to be used again.
    pub fn expire(&mut self, now: Instant, fetch_interval: Duration) {
        if self.fetch_time.is_some_and(|time| now - time > fetch_interval * MAX_BACKOFF_FACTOR) {
            *self = Self::default();
        }
    }

    /// `is_urgent` ignores the backoff.
    pub fn is_outdated(&self, now: Instant, fetch_interval: Duration, is_urgent: bool) -> bool {
        let exponent = if is_urgent { 0 } else { self.fruitless_count / 2 };
        let max_age = fetch_interval * 2u32.saturating_pow(exponent).min(MAX_BACKOFF_FACTOR);
        self.fetch_time.is_none_or(|time| now - time >= max_age)
    }

    pub fn store_candidates(
        &mut self,
        now: Instant,
        candidates: Option<Vec<Candidate>>,
        survey: MapSurvey,
    ) {
        let MapSurvey { partners, degraded_count, .. } = survey;
        self.fetch_time = Some(now);
        self.fruitless_count = self.fruitless_count.saturating_add(1);
        self.receivers = candidates.map(|candidates| Receivers::new(candidates, partners));
        self.degraded_groups.take_if(|(previous_count, _)| *previous_count != degraded_count);
        self.degraded_groups.get_or_insert((degraded_count, now));
    }

    /// Returns the time at which the number of groups that need a replacement last changed, unless
    /// it is zero.
    pub fn get_replacement_time(&self) -> Option<Instant> {
        self.degraded_groups.filter(|&(count, _)| count > 0).map(|(_, time)| time)
    }
}

/// All nodes' partners and the number of groups that need a replacement. Both only guide the plan,
/// so the map may change between two batches.
#[derive(Clone, Default)]
pub(super) struct MapSurvey {
    partners: Partners,
    degraded_count: usize,
    next_index: u32,
}

impl MapSurvey {
    /// Returns whether groups remain.
    pub fn add_batch(&mut self, state: &ClusterState) -> bool {
        let mut set_sizes = FxHashMap::<_, usize>::default();
        for index in self.next_index..self.next_index + GROUPS_PER_BATCH {
            let Some(group) = state.get_group(GroupId::new(index)) else { break };
            *set_sizes.entry(group.members).or_default() += 1;
        }
        for (members, group_count) in set_sizes {
            if members.iter().any(|&member| get_member_health(state, member).needs_replacement()) {
                self.degraded_count += group_count;
            }
            let [first, second, third] = members.map(|member| member.node_id);
            for node_ids in [[first, second], [first, third], [second, third]] {
                add_shared_groups(&mut self.partners, node_ids, group_count);
            }
        }
        self.next_index += GROUPS_PER_BATCH;
        self.next_index < state.group_count()
    }
}
