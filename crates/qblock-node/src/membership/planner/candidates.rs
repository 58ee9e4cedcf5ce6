//! Fetches the candidates' space from the controllers, only while this node has groups to move.

use std::time::Duration;

use qblock_protocol::ClusterState;
use qblock_protocol::message::control::ListCandidates;
use rustc_hash::FxHashSet;
use tokio::time::{Instant, timeout};

use super::receivers::Receivers;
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
        let state = node.cluster.state();
        self.receivers = match reply {
            Ok(Ok(Ok(candidates))) => Some(Receivers::new(&state, candidates)),
            _ => None,
        };
        let degraded_count = count_degraded_groups(&state);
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

fn count_degraded_groups(state: &ClusterState) -> usize {
    let retained: FxHashSet<_> = (state.iter_nodes().map(|node| node.to_member()))
        .filter(|&member| !get_member_health(state, member).needs_replacement())
        .collect();
    let groups = state.iter_groups();
    groups
        .filter(|(_, group)| !group.members.iter().all(|member| retained.contains(member)))
        .count()
}
