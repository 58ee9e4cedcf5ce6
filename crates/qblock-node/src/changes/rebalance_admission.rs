//! The receiver's limits on offers for balance, which many nodes make at once from outdated maps.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::message::change::{ChangeReason, Offer};
use qblock_protocol::{ClusterState, NodeId};
use tokio::time::Instant;

use crate::MembershipConfig;
use crate::group_shares::GroupShares;

#[derive(Default)]
pub(crate) struct RebalanceAdmission {
    /// The time at which each recent sender's last batch ended.
    end_times: BTreeMap<NodeId, Instant>,
}

impl RebalanceAdmission {
    pub fn record_join_end(&mut self, now: Instant, offer: &Offer) {
        if offer.reason == ChangeReason::Rebalance {
            self.end_times.insert(offer.change.leaving.node_id, now);
        }
    }

    /// Returns whether `offer` may start beside `joins`. Only an offer for balance is ever refused.
    ///
    /// A sender keeps its slot between two batches. Otherwise hundreds of senders would give this
    /// node one batch each, and each batch would be a replica set with two new partners.
    pub fn is_admitted<'a>(
        &mut self,
        now: Instant,
        config: &MembershipConfig,
        state: &ClusterState,
        joins: impl Iterator<Item = &'a Offer> + Clone,
        offer: &Offer,
    ) -> bool {
        if offer.reason != ChangeReason::Rebalance {
            return true;
        }
        self.end_times.retain(|_, &mut time| now < time + config.heartbeat_interval);
        let offers = joins.clone().filter(|join| join.reason == ChangeReason::Rebalance);
        let mut sender_ids = BTreeSet::from_iter(offers.map(|join| join.change.leaving.node_id));
        sender_ids.extend(self.end_times.keys());
        let has_sender_slot = sender_ids.contains(&offer.change.leaving.node_id)
            || sender_ids.len() < config.max_concurrent_batches;
        // R13 limits the groups that hold data, but would admit any number of empty ones.
        let has_empty_group = offer.groups.iter().any(|&(_, slot_count)| slot_count == 0);
        let group_count = offer.groups.len() + joins.map(|join| join.groups.len()).sum::<usize>();
        has_sender_slot
            && (!has_empty_group
                || (GroupShares::compute(state).get_share(offer.change.joining.node_id))
                    .is_some_and(|share| group_count <= share.count_receivable_groups()))
    }
}
