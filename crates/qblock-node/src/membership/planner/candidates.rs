//! Fetches the candidates' space from the controllers, only while this node has groups to move.

use std::time::Duration;

use qblock_protocol::GroupId;
use qblock_protocol::message::control::ListCandidates;
use tokio::task::yield_now;
use tokio::time::{Instant, timeout};

use super::receivers::{Partners, Receivers};
use crate::context::NodeContext;
use crate::membership::health::get_member_health;

/// The list has one item per node, so a larger cluster fetches it less often: once per heartbeat
/// interval for each multiple of this node count.
const NODES_PER_INTERVAL: u32 = 200;
const MAX_FETCHES_PER_INTERVAL: u32 = 4;
/// Limit of the factor by which a node that finds no receiver fetches less often.
const MAX_BACKOFF_FACTOR: u32 = 16;
/// Heartbeat intervals without progress after which replacements no longer postpone relocation.
const STALL_INTERVAL_COUNT: u32 = 60;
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
pub(super) fn get_fetch_interval(node: &NodeContext) -> Duration {
    let node_count = node.cluster.state().iter_nodes().count() as u32;
    let interval = node.membership.config.heartbeat_interval;
    (interval * node_count / NODES_PER_INTERVAL).max(interval / MAX_FETCHES_PER_INTERVAL)
}

impl CandidateCache {
    pub fn reset_backoff(&mut self) {
        self.fruitless_count = 0;
    }

    pub fn is_unavailable(&self) -> bool {
        self.fetch_time.is_some() && self.receivers.is_none()
    }

    /// Frees the memory of a list that is too old to be used again.
    pub fn expire(&mut self, node: &NodeContext) {
        let is_expired =
            |time: Instant| time.elapsed() > get_fetch_interval(node) * MAX_BACKOFF_FACTOR;
        if self.fetch_time.is_some_and(is_expired) {
            *self = Self::default();
        }
    }

    /// Fetches the candidates if they are outdated. `is_urgent` ignores the backoff.
    pub async fn refresh(&mut self, node: &NodeContext, is_urgent: bool) {
        let exponent = if is_urgent { 0 } else { self.fruitless_count / 2 };
        let max_age =
            get_fetch_interval(node) * 2u32.saturating_pow(exponent).min(MAX_BACKOFF_FACTOR);
        if self.fetch_time.is_some_and(|time| time.elapsed() < max_age) {
            return;
        }
        let call = node.cluster.call_controller(&ListCandidates);
        let reply = timeout(node.membership.config.reply_timeout, call).await;
        self.fetch_time = Some(Instant::now());
        self.fruitless_count = self.fruitless_count.saturating_add(1);
        let (partners, degraded_count) = survey_groups(node).await;
        self.receivers = match reply {
            Ok(Ok(Ok(candidates))) => Some(Receivers::new(candidates, partners)),
            _ => None,
        };
        self.degraded_groups.take_if(|(previous_count, _)| *previous_count != degraded_count);
        self.degraded_groups.get_or_insert((degraded_count, Instant::now()));
    }

    /// Redundancy outranks balance, and receivers that cross high water during a repair would
    /// otherwise pass its copies on to receivers that are about to cross it too.
    pub fn is_replacement_progressing(&self, node: &NodeContext) -> bool {
        let stall_timeout = node.membership.config.heartbeat_interval * STALL_INTERVAL_COUNT;
        self.degraded_groups
            .is_some_and(|(count, time)| count > 0 && time.elapsed() < stall_timeout)
    }
}

/// Returns all nodes' partners and the number of groups that need a replacement. Both only guide the
/// plan, so the map may change between two batches.
async fn survey_groups(node: &NodeContext) -> (Partners, usize) {
    let (mut partners, mut degraded_count) = (Partners::default(), 0);
    let group_count = node.cluster.state().group_count();
    for start_index in (0..group_count).step_by(GROUPS_PER_BATCH as usize) {
        if start_index > 0 {
            yield_now().await;
        }
        let state = node.cluster.state();
        let replica_sets: Vec<_> = (start_index..start_index + GROUPS_PER_BATCH)
            .filter_map(|index| Some(state.get_group(GroupId::new(index))?.members))
            .collect();
        // The initial placement gives consecutive groups the same members.
        for equal_sets in replica_sets.chunk_by(PartialEq::eq) {
            let members = equal_sets[0];
            if members.iter().any(|&member| get_member_health(&state, member).needs_replacement()) {
                degraded_count += equal_sets.len();
            }
            let node_ids = members.map(|member| member.node_id);
            for node_id in node_ids {
                let other_ids = node_ids.into_iter().filter(|&other_id| other_id != node_id);
                partners.entry(node_id).or_default().extend(other_ids);
            }
        }
    }
    (partners, degraded_count)
}
