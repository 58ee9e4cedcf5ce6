//! The groups that lack a quorum at present, as far as this process has seen.
//!
//! Requests that wait behind others use this, so that they neither take the capacity of requests
//! for other groups nor start a timeout of their own.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use futures::future::join_all;
use qblock_protocol::message::block::BlockQuery;
use qblock_protocol::{
    GroupEntry, GroupId, Liveness, PageMask, Role, StripeIndex, VolumeId, is_majority,
};
use tokio::sync::Notify;
use tokio::sync::futures::Notified;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::{CallError, Cluster, FailurePeriod, QuorumError};

#[derive(Default)]
pub(crate) struct Outages {
    groups: RefCell<BTreeMap<GroupId, Outage>>,
    started: Notify,
}

/// Consecutive attempts that found no quorum of one group.
#[derive(Clone)]
struct Outage {
    period: FailurePeriod,
    source: CallError,
}

impl Cluster {
    /// Records that so many members of `group_id` failed that the others are no majority.
    pub fn record_missing_quorum(&self, group_id: GroupId, source: &CallError) {
        let previous = self.get_outage(group_id).map(|outage| outage.period);
        if previous.is_none() {
            self.outages.started.notify_waiters();
        }
        let outage =
            Outage { period: FailurePeriod::add_attempt(previous), source: source.clone() };
        self.outages.groups.borrow_mut().insert(group_id, outage);
    }

    /// Records that a majority of `group_id` has replied.
    pub fn record_quorum(&self, group_id: GroupId) {
        self.outages.groups.borrow_mut().remove(&group_id);
    }

    pub(crate) fn record_attempt<T>(&self, group_id: GroupId, result: &Result<T, QuorumError>) {
        match result {
            Err(QuorumError::NoQuorum { source, .. }) => {
                self.record_missing_quorum(group_id, source)
            }
            Err(QuorumError::StateChanged) => {}
            _ => self.record_quorum(group_id),
        }
    }

    fn get_outage(&self, group_id: GroupId) -> Option<Outage> {
        self.outages
            .groups
            .borrow()
            .get(&group_id)
            .filter(|outage| outage.period.is_current())
            .cloned()
    }

    pub fn has_outage(&self) -> bool {
        let groups = &mut *self.outages.groups.borrow_mut();
        while let Some(entry) =
            groups.first_entry().filter(|entry| !entry.get().period.is_current())
        {
            entry.remove();
        }
        !groups.is_empty()
    }

    /// Returns whether this process is cut off from a majority that is up according to the cached map.
    /// A node that answers the probe is only slow, and is so for other processes too.
    pub async fn has_local_outage(&self) -> bool {
        let Some(group) = self.find_suspected_group() else { return false };
        let deadline = Instant::now() + self.config.call_timeout;
        let probes = group.iter_voters().map(async |voter| {
            let Some(node) = self.state().get_node(voter.node_id).cloned() else { return false };
            let target = (Role::Node, node.name.clone());
            timeout_at(deadline, self.probe_link(&target, &node.address)).await == Ok(true)
        });
        if is_majority(join_all(probes).await.into_iter().filter(|&has_reply| has_reply)) {
            return false;
        }
        // A node that has crashed, or whose disk hangs, refuses connections before the map shows it as down.
        sleep_until(deadline).await;
        self.find_suspected_group().is_some()
    }

    /// Returns a group whose quorum this process lacks, although it has one according to the cached map.
    fn find_suspected_group(&self) -> Option<GroupEntry> {
        let state = self.state();
        let is_group_up = |group: &GroupEntry| {
            let nodes = group.iter_voters().filter_map(|voter| state.get_node(voter.node_id));
            is_majority(nodes.filter(|node| node.liveness == Liveness::Up))
        };
        if !self.has_outage() {
            return None;
        }
        (self.outages.groups.borrow().keys())
            .filter_map(|&group_id| state.get_group(group_id))
            .find(|group| self.is_majority_suspected(group) && is_group_up(group))
            .copied()
    }

    /// Completes when a group next loses its quorum, even if it is polled later.
    pub fn wait_for_outage(&self) -> Notified<'_> {
        self.outages.started.notified()
    }

    /// Returns whether a request for the stripe is expected to find no quorum. One group's outage
    /// predicts that of the others, each of which could take a call timeout to show it.
    pub fn is_stripe_unavailable(&self, volume_id: VolumeId, stripe_index: StripeIndex) -> bool {
        self.has_outage()
            && self.create_vote_context(volume_id, stripe_index).is_ok_and(|context| {
                self.get_outage(context.group_id).is_some()
                    || self.is_majority_suspected(&context.group)
            })
    }

    /// Returns whether the voters of `group` that are not suspected are no majority.
    pub fn is_majority_suspected(&self, group: &GroupEntry) -> bool {
        !is_majority(group.iter_voters().filter(|voter| !self.is_node_suspected(voter.node_id)))
    }

    /// Waits while the stripe's group has an outage. Fails once it has lasted for `quorum_timeout`
    /// after `arrival_time`, so that the timeouts of consecutive requests do not add up.
    pub async fn wait_for_quorum(
        self: &Rc<Self>,
        volume_id: VolumeId,
        stripe_index: StripeIndex,
        arrival_time: Instant,
    ) -> Result<(), QuorumError> {
        let block_index = stripe_index.to_block_index(0);
        let query = BlockQuery { block_index, pages: PageMask::EMPTY, cached_version: None };
        let mut backoff = None;
        loop {
            let context = self.create_vote_context(volume_id, stripe_index)?;
            let group_id = context.group_id;
            let Some(Outage { period, source }) = self.get_outage(group_id) else { return Ok(()) };
            let timeout = self.config.quorum_timeout;
            if period.last_attempt_time >= period.compute_deadline(arrival_time, timeout) {
                return Err(QuorumError::NoQuorum { group_id, source });
            }
            let result =
                self.read_in_context(&context, context.volume.head_layer_id, &[query]).await;
            if let Err(QuorumError::NoQuorum { .. }) = result {
                sleep(backoff.get_or_insert_with(|| self.create_backoff(timeout)).next_delay())
                    .await;
            }
        }
    }
}
