//! The offers that this node has made, and what their results say about receivers and groups.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qblock_protocol::GroupId;
use qblock_protocol::message::change::{ChangeReason, Offer, OfferStatus};
use qblock_protocol::message::control::SpaceReport;
use qblock_quorum::RetryDelay;
use tokio::time::Instant;

use super::receivers::Receiver;
use super::view::NodeView;

/// Bounds the search for an idle receiver, which is in vain after the loss of a rack.
const MAX_IDLE_REFUSAL_COUNT: u32 = 3;
/// A group whose moves keep failing is retried after at most this many heartbeat intervals.
const MAX_RETRY_INTERVAL_COUNT: u32 = 16;
/// From this retry delay on, a group moves even if one of its members is slow. The delays up to it
/// add up to less than the time for which a write waits for space.
const MAX_DEFERRAL_INTERVAL_COUNT: u32 = 4;
/// A busy receiver is asked again after this fraction of a heartbeat interval.
pub(super) const BUSY_DELAY_DIVISOR: u32 = 16;

/// `None` if the receiver did not reply.
pub(super) type OfferResult = Option<(OfferStatus, SpaceReport)>;

pub(super) struct Offers {
    heartbeat_interval: Duration,
    in_progress: Vec<Offer>,
    failures: BTreeMap<GroupId, Failure>,
    /// Offers that found no idle receiver, and after which none has accepted a busy one.
    idle_refusal_count: u32,
}

struct Failure {
    reason: String,
    delay: RetryDelay,
    is_deferrable: bool,
    retry_time: Instant,
}

impl Offers {
    pub fn new(heartbeat_interval: Duration) -> Self {
        Self {
            heartbeat_interval,
            in_progress: Vec::new(),
            failures: BTreeMap::new(),
            idle_refusal_count: 0,
        }
    }

    pub fn in_progress(&self) -> &[Offer] {
        &self.in_progress
    }

    pub fn iter_group_ids(&self) -> impl Iterator<Item = GroupId> {
        self.in_progress.iter().flat_map(Offer::iter_group_ids)
    }

    pub fn has_failures(&self) -> bool {
        !self.failures.is_empty()
    }

    /// Returns why the group's last move failed, until it may be retried.
    pub fn find_failure(&self, group_id: GroupId, now: Instant) -> Option<&str> {
        let failure = self.failures.get(&group_id)?;
        (now < failure.retry_time).then_some(&failure.reason)
    }

    fn iter_outgoing_ids(&self, view: &NodeView<'_>) -> impl Iterator<Item = GroupId> {
        (self.in_progress.iter())
            .filter(|offer| view.member == Some(offer.change.leaving))
            .flat_map(Offer::iter_group_ids)
    }

    /// Returns the groups that this node will leave through the offers in progress.
    pub fn count_outgoing_groups(&self, view: &NodeView<'_>) -> u32 {
        let groups = self.iter_outgoing_ids(view).filter_map(|id| view.state.get_group(id));
        groups.filter(|group| view.member.is_some_and(|it| group.members.contains(&it))).count()
            as u32
    }

    /// Returns the required slots that the offers in progress will make surplus.
    pub fn count_outgoing_slots(&self, view: &NodeView<'_>) -> u32 {
        self.iter_outgoing_ids(view)
            .filter(|&group_id| !view.queries.is_group_surplus(group_id))
            .map(|group_id| view.count_needed_slots(group_id))
            .sum()
    }

    /// Returns the offer to send.
    pub fn add_offer(&mut self, mut offer: Offer) -> Offer {
        if offer.prefers_idle_receiver && self.idle_refusal_count >= MAX_IDLE_REFUSAL_COUNT {
            self.idle_refusal_count -= MAX_IDLE_REFUSAL_COUNT;
            offer.prefers_idle_receiver = false;
        }
        let offered_ids = BTreeSet::from_iter(self.iter_group_ids());
        let is_offered = offer.iter_group_ids().any(|id| offered_ids.contains(&id));
        assert!(!is_offered, "R6: offer={offer:?} overlaps in_progress={:?}", self.in_progress);
        offer.is_deferrable = offer.reason >= ChangeReason::Full
            && (offer.iter_group_ids().filter_map(|group_id| self.failures.get(&group_id)))
                .all(|failure| failure.is_deferrable);
        self.in_progress.push(offer.clone());
        offer
    }

    pub fn handle_result(
        &mut self,
        now: Instant,
        offer: &Offer,
        result: &OfferResult,
        receiver: Option<&mut Receiver>,
    ) {
        self.in_progress.retain(|other| other != offer);
        if offer.prefers_idle_receiver {
            let is_refused = matches!(result, Some((OfferStatus::Busy, _)));
            self.idle_refusal_count = if is_refused { self.idle_refusal_count + 1 } else { 0 };
        }
        let interval = self.heartbeat_interval;
        if let Some(receiver) = receiver {
            if let Some((_, space)) = result {
                receiver.space = *space;
            }
            match result {
                Some((OfferStatus::Completed, _)) => {}
                Some((OfferStatus::NoFreeSpace, _)) if offer.count_slots() > 0 => {
                    // The next offer takes account of a refusal that the new report explains.
                    let fill = receiver.get_fill_with(offer.count_slots());
                    if !(offer.max_fill..1.0).contains(&fill) {
                        receiver.max_batch_slots = Some(offer.count_slots() / 2);
                    }
                }
                Some((OfferStatus::Busy, _)) => {
                    receiver.busy_until = Some(now + interval / BUSY_DELAY_DIVISOR);
                }
                _ => receiver.busy_until = Some(now + interval),
            }
        }
        let max_delay = interval * MAX_RETRY_INTERVAL_COUNT;
        self.failures.retain(|_, failure| now < failure.retry_time + max_delay);
        let Some((OfferStatus::Failed(reason), _)) = result else { return };
        for group_id in offer.iter_group_ids() {
            let mut delay = (self.failures.get(&group_id))
                .map_or(RetryDelay::new(interval / 2, max_delay), |failure| failure.delay);
            let duration = delay.take_delay();
            let is_deferrable = duration < interval * MAX_DEFERRAL_INTERVAL_COUNT;
            let failure = Failure {
                reason: reason.clone(),
                delay,
                is_deferrable,
                retry_time: now + duration,
            };
            self.failures.insert(group_id, failure);
        }
    }
}
