//! Slots that stay free after their reservations ended without an accept (R15).

use std::time::Duration;

use qblock_protocol::message::block::{
    Accept, AcceptMode, Admission, BlockError, FenceReservations, Prepare, Proposal, UpdateCredits,
    VoteHeader,
};
use qblock_protocol::{AttachEpoch, Content, GroupEntry, GroupId, ReservationEpoch, Role};
use qblock_store::SpaceClass;
use tokio::time::sleep;

use crate::credits::request_credits;
use crate::harness::{ALL_NODES, TestCluster, run_test, wait_until};

const OBSERVATION_PERIOD: Duration = Duration::from_secs(60);
const CREDIT_COUNT: u32 = 20;

/// Ends a connection that holds credits of node 0, and returns their epoch.
async fn abandon_credits(cluster: &TestCluster) -> ReservationEpoch {
    let connection = cluster.open_connection(0);
    assert_eq!(request_credits(&connection, CREDIT_COUNT).await, u64::from(CREDIT_COUNT));
    let request = UpdateCredits { requested_count: CREDIT_COUNT, ..Default::default() };
    let epoch = connection.call(&request).await.unwrap().epoch;
    connection.close();
    wait_until(|| cluster.get_usage(0).reserved_slots == 0).await;
    epoch
}

fn get_group(cluster: &TestCluster) -> GroupEntry {
    *cluster.node(0).cluster().state().get_group(GroupId::ZERO).unwrap()
}

#[test]
fn refuses_one_phase_write_whose_credits_partner_has_released() {
    run_test(112, async |cluster| {
        let mode = AcceptMode::OnePhase([abandon_credits(cluster).await; 3]);
        assert_eq!(cluster.get_usage(0).retained_slots, CREDIT_COUNT);

        wait_until(|| cluster.get_usage(0).retained_slots == 0).await;

        let proposal = cluster.create_proposal(0, 1);
        let result = cluster.send_accept_in_mode(1, Admission::Reserved, mode, &proposal).await;
        assert_eq!(result, Err(BlockError::ReservationFenced));
    });
}

#[test]
fn confirms_no_fence_while_shared_record_stays_pending() {
    run_test(112, async |cluster| {
        let member = cluster.node(0).get_member().unwrap();
        let request = FenceReservations { member, epoch: ReservationEpoch::ZERO };
        let connection = cluster.open_connection_as(Role::Node, 1);
        assert!(connection.call(&request).await.unwrap());
        [0, 2].into_iter().for_each(|index| cluster.stop_node(index));

        cluster
            .send_accept(1, Admission::Unreserved, &cluster.create_proposal(0, 1))
            .await
            .unwrap();

        assert!(!connection.call(&request).await.unwrap());
    });
}

#[test]
fn retains_only_slots_from_before_exclusion_while_partner_is_down() {
    run_test(160, async |cluster| {
        cluster.stop_node(2);
        abandon_credits(cluster).await;
        sleep(OBSERVATION_PERIOD).await;

        abandon_credits(cluster).await;
        sleep(OBSERVATION_PERIOD).await;

        assert_eq!(cluster.get_usage(0).retained_slots, CREDIT_COUNT);
        let grant = cluster.connection(0).call(&UpdateCredits::default()).await.unwrap();
        assert_eq!(grant.get_epoch(&get_group(cluster)), None);
    });
}

#[test]
fn grants_no_epoch_for_group_entry_of_later_revision() {
    run_test(112, async |cluster| {
        let grant = cluster.connection(0).call(&UpdateCredits::default()).await.unwrap();

        let later_group = GroupEntry { revision: grant.revision.next(), ..get_group(cluster) };

        assert_eq!(grant.get_epoch(&get_group(cluster)), Some(grant.epoch));
        assert_eq!(grant.get_epoch(&later_group), None);
    });
}

#[test]
fn keeps_retained_slots_from_admitted_writes_and_lowered_quota() {
    run_test(112, async |cluster| {
        [1, 2].into_iter().for_each(|index| cluster.stop_node(index));
        abandon_credits(cluster).await;
        let mut proposals = (0..).map(|block_index| cluster.create_proposal(block_index, 1));
        while cluster.send_accept(0, Admission::Reserved, &proposals.next().unwrap()).await.is_ok()
        {
        }
        let store = cluster.node(0).store();

        store.set_quota(store.get_usage().quota_bytes / 2);
        sleep(Duration::from_millis(200)).await;

        let available_slots = store.count_available_slots(SpaceClass::WriteBack);
        assert!(available_slots > CREDIT_COUNT, "available_slots={available_slots}");
    });
}

#[test]
fn retains_slots_of_credits_after_power_loss() {
    run_test(112, async |cluster| {
        request_credits(cluster.connection(0), CREDIT_COUNT).await;

        let usage = cluster.recover_node(0).await.store().get_usage();

        assert!(usage.retained_slots >= CREDIT_COUNT, "usage={usage:?}");
    });
}

#[test]
fn retains_expired_slots_but_not_returned_credits() {
    run_test(112, async |cluster| {
        cluster.stop_node(2);
        request_credits(cluster.connection(0), 8).await;
        let update = UpdateCredits { spent_total: 8, returned_total: 5, ..Default::default() };
        cluster.connection(0).call(&update).await.unwrap();
        cluster.send_stage(0, &cluster.create_proposal(0, 1)).await.unwrap();

        wait_until(|| cluster.get_usage(0).reserved_slots == 0).await;

        assert_eq!(cluster.get_usage(0).retained_slots, 3 + 1);
    });
}

#[test]
fn retains_only_reserved_slots_of_refused_one_phase_writes() {
    run_test(112, async |cluster| {
        [1, 2].into_iter().for_each(|index| cluster.stop_node(index));
        request_credits(cluster.connection(0), 2).await;
        let send_accept = async |proposal, header, spent_total, attached_count| {
            let credits = Some(UpdateCredits { spent_total, attached_count, ..Default::default() });
            let mode = AcceptMode::OnePhase(Default::default());
            let request = Accept {
                header,
                mode,
                credits,
                ..cluster.create_accept(Admission::Reserved, vec![proposal])
            };
            let reply = cluster.connection(0).call(&request).await.unwrap();
            assert!(!reply.is_ok_and(|vote| vote.value.results[0].is_ok()));
        };
        let header = cluster.create_header();
        let [rejected, fenced, unreserved] =
            [0, 1, 2].map(|index| cluster.create_proposal(index, 1));
        let (key, ballot) = (rejected.key, rejected.ballot.to_next_round(1));
        cluster
            .connection(0)
            .call(&Prepare { header, key, ballot, stored_epoch: None })
            .await
            .unwrap()
            .unwrap();

        send_accept(rejected, header, 1, 1).await;
        send_accept(fenced, VoteHeader { attach_epoch: AttachEpoch::ZERO, ..header }, 2, 1).await;
        send_accept(Proposal { content: Content::Omitted, ..unreserved }, header, 2, 0).await;

        wait_until(|| cluster.get_usage(0).reserved_slots == 0).await;
        assert_eq!(cluster.get_usage(0).retained_slots, 2);
    });
}

#[test]
fn retains_no_staged_slot_whose_version_is_superseded() {
    run_test(112, async |cluster| {
        cluster.send_stage(0, &cluster.create_proposal(0, 1)).await.unwrap();

        cluster.write_blocks(&ALL_NODES, 0..1, 2).await;

        wait_until(|| cluster.get_usage(0).reserved_slots == 0).await;
        assert_eq!(cluster.get_usage(0).retained_slots, 0);
    });
}

#[test]
fn retains_staged_slots_of_missed_overwrites_after_power_loss() {
    run_test(112, async |cluster| {
        for index in 0..8 {
            let committed_ballot = Some(cluster.create_proposal(index, 1).ballot);
            let proposal = Proposal { committed_ballot, ..cluster.create_proposal(index, 2) };
            cluster.send_stage(0, &proposal).await.unwrap();
        }

        let usage = cluster.recover_node(0).await.store().get_usage();

        assert!(usage.retained_slots >= 8, "usage={usage:?}");
    });
}

#[test]
fn retains_slot_of_unsynced_accept_after_power_loss() {
    run_test(112, async |cluster| {
        let proposals = Vec::from_iter((0..8).map(|index| cluster.create_proposal(index, 1)));
        let (accepted, staged) = proposals.split_at(4);
        for proposal in accepted {
            cluster.send_stage(0, proposal).await.unwrap();
        }
        let mode = AcceptMode::OnePhase([ReservationEpoch::MAX; 3]);
        let accept = Accept { mode, ..cluster.create_accept(Admission::Reserved, accepted.into()) };
        cluster.connection(0).notify(&accept).unwrap();
        for proposal in staged {
            cluster.send_stage(0, proposal).await.unwrap();
        }

        let usage = cluster.recover_node(0).await.store().get_usage();

        assert!(usage.required_slots + usage.retained_slots >= 8, "usage={usage:?}");
    });
}
