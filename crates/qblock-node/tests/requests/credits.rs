use std::time::Duration;

use qblock_protocol::message::block::{
    Admission, BlockError, PollCreditRecall, Shortage, UpdateCredits, VoteError,
};
use qblock_rpc::Connection;
use qblock_store::SpaceClass;
use tokio::time::sleep;

use crate::harness::{ALL_NODES, RESERVE_SLOTS, run_test, wait_until};

/// Asks until the node's file has grown, and returns the total granted on `connection`.
pub async fn request_credits(connection: &Connection, requested_count: u32) -> u64 {
    let request = UpdateCredits { requested_count, ..Default::default() };
    for _ in 0..10 {
        connection.call(&request).await.unwrap();
        sleep(Duration::from_millis(20)).await;
    }
    connection.call(&request).await.unwrap().granted_total
}

#[test]
fn grants_fewer_credits_as_space_falls_and_leaves_slots_for_staging() {
    run_test(112, async |cluster| {
        let connections = Vec::from_iter((0..20).map(|_| cluster.open_connection(0)));
        let mut grants = Vec::new();

        for connection in &connections {
            grants.push(request_credits(connection, u32::MAX).await);
        }

        assert!(grants[0] > 16 && grants[19] == 0, "grants={grants:?}");
        assert!(grants.iter().rev().is_sorted(), "grants={grants:?}");
        assert!(cluster.node(0).store().count_available_slots(SpaceClass::NewBlock) >= 4);
    });
}

#[test]
fn releases_credits_when_returned_or_connection_ends() {
    run_test(112, async |cluster| {
        let connection = cluster.open_connection(0);
        assert_eq!(request_credits(&connection, 8).await, 8);

        connection
            .call(&UpdateCredits { spent_total: 5, returned_total: 5, ..Default::default() })
            .await
            .unwrap();
        let delayed = UpdateCredits { requested_count: 8, ..Default::default() };
        assert_eq!(connection.call(&delayed).await.unwrap().granted_total, 8);
        assert_eq!(cluster.get_usage(0).reserved_slots, 3);

        connection.close();
        wait_until(|| cluster.get_usage(0).reserved_slots == 0).await;
    });
}

#[test]
fn revokes_idle_credits_early_only_when_client_ignores_their_recall() {
    run_test(64, async |cluster| {
        let idle_connection = cluster.open_connection(0);
        assert_eq!(request_credits(&idle_connection, 8).await, 8);
        cluster.write_blocks(&ALL_NODES, 0..64 - RESERVE_SLOTS - 8, 1).await;
        sleep(Duration::from_secs(10)).await;
        assert!(!idle_connection.is_closed());
        let proposal = cluster.create_proposal(100, 1);

        let first_result = cluster.send_stage(0, &proposal).await;

        let shortage = Shortage::InFlight { needed_slots: 1, settled_slots: 8 };
        let refusal = Err(BlockError::OutOfSpace {
            shortage,
            is_reclamation_expected: true,
            is_repair_expected: true,
        });
        assert_eq!(first_result, refusal);
        assert!(idle_connection.call(&PollCreditRecall).await.unwrap());
        sleep(Duration::from_secs(1)).await;
        assert_eq!(cluster.send_stage(0, &proposal).await, refusal);
        assert_eq!(cluster.node(0).get_counters().credit_revocation_count, 1);
        wait_until(|| idle_connection.is_closed()).await;
        assert_eq!(cluster.send_stage(0, &proposal).await, Ok(()));
    });
}

#[test]
fn covers_every_stripe_overwrite_with_credits_at_94_percent_of_256_mib() {
    const SLOT_COUNT: u32 = 3936;
    run_test(SLOT_COUNT, async |cluster| {
        // Only one node holds the data, which keeps the test small.
        for index in [1, 2] {
            wait_until(|| cluster.count_granted_rows(0, index) >= SLOT_COUNT * 94 / 100).await;
            cluster.stop_node(index);
        }
        cluster.write_blocks(&[0], 0..SLOT_COUNT * 94 / 100, 1).await;
        let mut granted_total = request_credits(cluster.connection(0), 32).await;

        for sequence in 2..22 {
            let spent_total = (sequence - 1) * 16;
            assert!(granted_total >= spent_total, "sequence={sequence} {granted_total}");
            let mut proposals =
                Vec::from_iter((0..16).map(|index| cluster.create_proposal(index, sequence)));
            for proposal in &mut proposals {
                proposal.committed_ballot = Some(cluster.create_proposal(0, sequence - 1).ballot);
            }
            let mut accept = cluster.create_accept(Admission::Reserved, proposals);
            accept.credits = Some(UpdateCredits {
                owner: None,
                spent_total,
                returned_total: 0,
                attached_count: 16,
                requested_count: 32,
            });
            let reply = cluster.connection(0).call(&accept).await.unwrap().unwrap().value;
            assert_eq!(reply.results[..], [Ok(()); 16]);
            granted_total = reply.credits.granted_total;
        }
    });
}

#[test]
fn uses_credit_of_request_that_found_node_behind_exactly_once() {
    for attached_count in [0, 1] {
        run_test(112, async |cluster| {
            let connection = cluster.connection(0);
            assert_eq!(request_credits(connection, 2).await, 2);
            let credits = UpdateCredits { spent_total: 2, attached_count: 1, ..Default::default() };
            let mut accept =
                cluster.create_accept(Admission::Reserved, vec![cluster.create_proposal(0, 1)]);
            (accept.credits, accept.header.attach_epoch) =
                (Some(credits), accept.header.attach_epoch.next());
            assert!(matches!(connection.call(&accept).await.unwrap(), Err(VoteError::NodeBehind)));

            accept.header = cluster.create_header();
            accept.credits = Some(UpdateCredits { attached_count, ..credits });
            connection.call(&accept).await.unwrap().unwrap().value.results[0].unwrap();

            assert_eq!(cluster.get_usage(0).reserved_slots, 1, "attached_count={attached_count}");
        });
    }
}
