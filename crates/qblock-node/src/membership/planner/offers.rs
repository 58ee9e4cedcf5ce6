//! The offers that this node has made, and what their results say about receivers and groups.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::GroupId;
use qblock_protocol::message::change::{ChangeReason, Offer, OfferGroups, OfferStatus};
use qblock_protocol::message::control::SpaceReport;
use qblock_quorum::{CallError, Cluster};
use qblock_store::EntryCounts;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::receivers::Receivers;
use crate::context::NodeContext;

/// A group whose moves keep failing is retried after at most this many heartbeat intervals.
const MAX_RETRY_INTERVAL_COUNT: u32 = 16;
/// From this retry delay on, a group moves even if one of its members is slow. The delays up to it
/// add up to less than the time for which a write waits for space.
const MAX_DEFERRAL_INTERVAL_COUNT: u32 = 4;

type OfferResult = Result<(OfferStatus, SpaceReport), CallError>;

/// Returns the slots that the entries take once their missing payloads are repaired.
pub(in crate::membership) fn count_needed_slots(counts: EntryCounts) -> u32 {
    counts.slot_count + counts.incomplete_count
}

#[derive(Default)]
pub(super) struct Offers {
    in_progress: Vec<Offer>,
    calls: JoinSet<(Offer, OfferResult)>,
    failures: BTreeMap<GroupId, Failure>,
}

struct Failure {
    reason: String,
    retry_delay: Duration,
    retry_time: Instant,
}

impl Offers {
    pub fn in_progress(&self) -> &[Offer] {
        &self.in_progress
    }

    pub fn contains_group(&self, group_id: GroupId) -> bool {
        self.in_progress.iter().flat_map(Offer::iter_group_ids).any(|other| other == group_id)
    }

    /// Returns why the group's last move failed, until it may be retried.
    pub fn find_failure(&self, group_id: GroupId) -> Option<&str> {
        let failure = self.failures.get(&group_id)?;
        (Instant::now() < failure.retry_time).then_some(&failure.reason)
    }

    /// Returns the required slots that the offers in progress will make surplus.
    pub fn count_outgoing_slots(&self, node: &NodeContext) -> u32 {
        (self.in_progress.iter())
            .filter(|offer| node.membership.get_member() == Some(offer.change.leaving))
            .flat_map(Offer::iter_group_ids)
            .filter(|&group_id| !node.store.is_group_surplus(group_id))
            .map(|group_id| count_needed_slots(node.store.get_group_counts(group_id)))
            .sum()
    }

    pub fn start_offer(&mut self, node: &NodeContext, mut offer: Offer) {
        let max_delay = node.membership.config.heartbeat_interval * MAX_DEFERRAL_INTERVAL_COUNT;
        offer.is_deferrable = offer.reason >= ChangeReason::Full
            && (offer.iter_group_ids().filter_map(|group_id| self.failures.get(&group_id)))
                .all(|failure| failure.retry_delay < max_delay);
        tracing::debug!(?offer, "offering groups");
        self.in_progress.push(offer.clone());
        let cluster = Rc::clone(&node.cluster);
        self.calls.spawn_local(async move {
            let result = send_offer(&cluster, &offer).await;
            (offer, result)
        });
    }

    /// Waits until an offer ends, and returns whether it was completed. Safe to cancel.
    pub async fn receive_result(
        &mut self,
        node: &NodeContext,
        receivers: Option<&mut Receivers>,
    ) -> Option<bool> {
        let (offer, result) = self.calls.join_next().await?.ok()?;
        self.in_progress.retain(|other| *other != offer);
        let (now, interval) = (Instant::now(), node.membership.config.heartbeat_interval);
        if let Some(receiver) = receivers.and_then(|all| all.find_receiver(offer.change.joining)) {
            if let Ok((_, space)) = result {
                receiver.space = space;
            }
            match result {
                Ok((OfferStatus::Completed, _)) => {}
                Ok((OfferStatus::NoFreeSpace, _)) if offer.count_slots() > 0 => {
                    // The next offer takes account of a refusal that the new report explains.
                    let fill = receiver.get_fill_with(offer.count_slots());
                    if !(offer.max_fill..1.0).contains(&fill) {
                        receiver.max_batch_slots = Some(offer.count_slots() / 2);
                    }
                }
                Ok((OfferStatus::Busy, _)) => receiver.busy_until = Some(now + interval / 16),
                _ => receiver.busy_until = Some(now + interval),
            }
        }
        let max_delay = interval * MAX_RETRY_INTERVAL_COUNT;
        self.failures.retain(|_, failure| now < failure.retry_time + max_delay);
        if let Ok((OfferStatus::Failed(reason), _)) = &result {
            for group_id in offer.iter_group_ids() {
                let retry_delay = (self.failures.get(&group_id))
                    .map_or(interval / 2, |failure| max_delay.min(failure.retry_delay * 2));
                let failure =
                    Failure { reason: reason.clone(), retry_delay, retry_time: now + retry_delay };
                self.failures.insert(group_id, failure);
            }
        }
        Some(matches!(result, Ok((OfferStatus::Completed, _))))
    }
}

async fn send_offer(cluster: &Rc<Cluster>, offer: &Offer) -> OfferResult {
    loop {
        let update = cluster.state().select_entries(offer.iter_group_ids(), []);
        let request = OfferGroups { update, offer: offer.clone() };
        let reply = cluster.call_node(offer.change.joining.node_id, &request).await?;
        cluster.merge_state(reply.update);
        let has_leaving_member = |group_id| {
            cluster
                .state()
                .get_group(group_id)
                .is_some_and(|group| group.members.contains(&offer.change.leaving))
        };
        // The planner would repeat a completed offer without delay.
        if reply.status == OfferStatus::Completed && offer.iter_group_ids().any(has_leaving_member)
        {
            let reason = "the receiver's cluster map conflicts with this node's".into();
            return Ok((OfferStatus::Failed(reason), reply.space));
        }
        if reply.status != OfferStatus::InProgress {
            return Ok((reply.status, reply.space));
        }
    }
}
