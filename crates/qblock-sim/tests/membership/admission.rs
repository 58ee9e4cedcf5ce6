//! The receiver's decision on an offer, whatever the sender has predicted (R13).

use futures::future::join_all;
use qblock_protocol::ReplicaSetChange;
use qblock_protocol::message::change::{ChangeReason, Offer, OfferGroups, OfferStatus};
use qblock_protocol::message::inspect::FindDiscardedBlocks;
use qblock_protocol::message::repair::FindSettledGroups;
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use tokio::time::sleep;

use crate::support::{
    GROUP_ID, OBSERVATION_PERIOD, Roles, VOLUME, create_volume_and_assign_roles, discard_block,
    get_group, get_usage, set_slot_count, write_block,
};

/// Slots below the write limit of a default node, which has 200.
const AVAILABLE_SLOTS: u32 = 188;

async fn offer_group(
    cluster: &Cluster,
    roles: &Roles,
    slot_count: u32,
    max_fill: f64,
) -> OfferStatus {
    let [leaving, joining] = [&roles.leaving, &roles.joining]
        .map(|name| cluster.borrow_state().find_node(name).unwrap().to_member());
    let offer = Offer {
        is_deferrable: false,
        prefers_idle_receiver: false,
        change: ReplicaSetChange { leaving, joining },
        reason: ChangeReason::HighWater,
        groups: vec![(GROUP_ID, slot_count)],
        max_fill,
    };
    let request = OfferGroups { update: Default::default(), offer };
    let sender = cluster.get_node(&roles.leaving).unwrap().cluster().clone();
    sender.call_node(joining.node_id, &request).await.unwrap().status
}

#[test]
fn refuses_relocation_above_write_limit() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;

        assert_eq!(
            offer_group(&cluster, &roles, AVAILABLE_SLOTS + 1, 1.0).await,
            OfferStatus::NoFreeSpace
        );
        assert_eq!(
            offer_group(&cluster, &roles, AVAILABLE_SLOTS, 1.0).await,
            OfferStatus::Completed
        );
    });
}

#[test]
fn refuses_relocation_that_reaches_fill_of_source() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;

        assert_eq!(offer_group(&cluster, &roles, 50, 0.25).await, OfferStatus::NoFreeSpace);
        assert_eq!(offer_group(&cluster, &roles, 49, 0.25).await, OfferStatus::Completed);
    });
}

#[test]
fn counts_admitted_slots_as_used_during_transfer() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        cluster.network().add_rule(RuleAction::Hold, Message::is_request::<FindSettledGroups>);

        assert_eq!(offer_group(&cluster, &roles, 100, 1.0).await, OfferStatus::InProgress);

        assert_eq!(get_usage(&cluster, &roles.joining).reserved_slots, 100);
    });
}

#[test]
fn keeps_group_whose_move_would_leave_receiver_fuller_than_source() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        for block_index in 0..30 {
            write_block(&cluster, block_index).await;
        }
        let group = get_group(&cluster);

        set_slot_count(&cluster, &roles.leaving, 36).await;
        sleep(OBSERVATION_PERIOD).await;

        assert_eq!(get_group(&cluster), group);
    });
}

#[test]
fn admits_group_whose_outdated_surplus_copies_exceed_fill_of_offer() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        // Keeps the surplus copies of the discarded blocks until the second offer.
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<FindDiscardedBlocks>);
        let roles = create_volume_and_assign_roles(&cluster).await;
        for block_index in 0..20 {
            write_block(&cluster, block_index).await;
        }
        assert_eq!(offer_group(&cluster, &roles, 20, 1.0).await, OfferStatus::Completed);
        for block_index in 2..20 {
            discard_block(&cluster, VOLUME, block_index).await;
        }
        cluster.wait_until_healed().await;
        let roles = Roles { leaving: roles.joining, joining: roles.leaving, ..roles };

        assert_eq!(offer_group(&cluster, &roles, 2, 0.05).await, OfferStatus::Completed);
    });
}

/// Offers node-0 one group for each `(index, reason, prefers_idle_receiver)`. No join ends.
fn check_concurrent_offers(
    group_count: u32,
    offers: &[(usize, ChangeReason, bool)],
    expected_statuses: &[OfferStatus],
) {
    Cluster::run(ClusterOptions { group_count, ..Default::default() }, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        sleep(OBSERVATION_PERIOD).await;
        cluster.network().add_rule(RuleAction::Hold, Message::is_request::<FindSettledGroups>);
        let joining = cluster.borrow_state().find_node("node-0").unwrap().to_member();
        let groups = Vec::from_iter(
            (cluster.borrow_state().iter_groups())
                .filter(|(_, group)| !group.involves_node(joining.node_id))
                .map(|(group_id, group)| (group_id, group.members[0])),
        );

        let calls = offers.iter().map(async |&(index, reason, prefers_idle_receiver)| {
            let (group_id, leaving) = groups[index];
            let offer = Offer {
                change: ReplicaSetChange { leaving, joining },
                reason,
                groups: vec![(group_id, 10)],
                max_fill: 1.0,
                is_deferrable: false,
                prefers_idle_receiver,
            };
            let request = OfferGroups { update: Default::default(), offer };
            let sender = cluster.get_node("node-1").unwrap().cluster().clone();
            sender.call_node(joining.node_id, &request).await.unwrap().status
        });

        assert_eq!(join_all(calls).await, expected_statuses);
    });
}

#[test]
fn queues_second_replacement_only_if_sender_accepts_busy_receiver() {
    let offers = [(0, true), (1, true), (1, false)]
        .map(|(index, prefers_idle)| (index, ChangeReason::Replacement, prefers_idle));
    let statuses = [OfferStatus::InProgress, OfferStatus::Busy, OfferStatus::InProgress];

    check_concurrent_offers(8, &offers, &statuses);
}

#[test]
fn admits_replacement_while_relocations_take_all_joins() {
    let mut offers = Vec::from_iter((0..5).map(|index| (index, ChangeReason::Full, false)));
    offers.push((5, ChangeReason::Replacement, false));
    let mut statuses = vec![OfferStatus::InProgress; 6];
    statuses[4] = OfferStatus::Busy;

    check_concurrent_offers(32, &offers, &statuses);
}
