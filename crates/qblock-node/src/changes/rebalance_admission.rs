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

#[cfg(test)]
mod tests {
    use qblock_protocol::{
        GroupEntry, GroupEpoch, GroupId, NodeEntry, ReplicaSetChange, Revision, StateUpdate,
    };

    use super::{ChangeReason, ClusterState, Instant, MembershipConfig, Offer, RebalanceAdmission};
    use crate::test_support::{create_member, create_node_entry};

    /// Nodes 0 to 2 have all 64 groups, and each of the six nodes has a share of 32.
    fn create_state() -> ClusterState {
        let nodes = (0..6)
            .map(|index| NodeEntry { quota_bytes: 1 << 30, ..create_node_entry(index, index) });
        let (revision, members) = (Revision::new(1), [0, 1, 2].map(create_member));
        let group = GroupEntry { revision, epoch: GroupEpoch::ZERO, members, change: None };
        let groups = (0..64).map(|index| (GroupId::new(index), group)).collect();
        StateUpdate { nodes: nodes.collect(), group_count: 64, groups, ..Default::default() }.into()
    }

    fn create_offer(sender_index: u32, group_count: u32, slot_count: u32) -> Offer {
        Offer {
            change: ReplicaSetChange {
                leaving: create_member(sender_index),
                joining: create_member(5),
            },
            reason: ChangeReason::Rebalance,
            groups: (0..group_count).map(|index| (GroupId::new(index), slot_count)).collect(),
            max_fill: 1.0,
            is_deferrable: false,
            prefers_idle_receiver: false,
        }
    }

    #[test]
    fn keeps_slots_for_recent_senders_only_from_other_offers_for_balance() {
        let (config, state, now) = (MembershipConfig::default(), create_state(), Instant::now());
        let mut admission = RebalanceAdmission::default();
        (0..4).for_each(|index| admission.record_join_end(now, &create_offer(index, 1, 1)));
        let mut is_admitted =
            |time, offer| admission.is_admitted(time, &config, &state, [].iter(), &offer);

        assert!(is_admitted(now, create_offer(3, 1, 1)));
        assert!(!is_admitted(now, create_offer(4, 1, 1)));
        assert!(is_admitted(now, Offer { reason: ChangeReason::Full, ..create_offer(4, 1, 1) }));
        assert!(is_admitted(now + config.heartbeat_interval, create_offer(4, 1, 1)));
    }

    #[test]
    fn refuses_empty_groups_that_with_other_joins_would_exceed_share() {
        let (config, state) = (MembershipConfig::default(), create_state());
        let is_admitted = |offer| {
            let joins = [create_offer(0, 20, 0)];
            RebalanceAdmission::default().is_admitted(
                Instant::now(),
                &config,
                &state,
                joins.iter(),
                &offer,
            )
        };

        assert!(is_admitted(create_offer(1, 15, 0)));
        assert!(!is_admitted(create_offer(1, 16, 0)));
        assert!(is_admitted(create_offer(1, 16, 1)));
    }
}
