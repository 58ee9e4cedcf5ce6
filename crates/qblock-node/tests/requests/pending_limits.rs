//! The limit on the unreplicated versions that a partner may have to store for a reader (R15).

use std::time::Duration;

use qblock_protocol::message::block::{AcceptMode, Admission, BlockError, Proposal, Shortage};
use qblock_protocol::message::pending_limit::{PendingLimit, SetPendingLimit};
use qblock_protocol::message::session::LogPosition;
use qblock_protocol::{Content, GroupId, RecordKind, Revision, Role};
use qblock_store::SpaceClass;
use tokio::time::sleep;

use crate::credits::request_credits;
use crate::harness::{ALL_NODES, TestCluster, run_test, wait_until};

const SLOT_COUNT: u32 = 112;
const SETTLING_TIME: Duration = Duration::from_secs(12);

fn get_limit(cluster: &TestCluster, grantee_index: usize, grantor_index: usize) -> u32 {
    let node = cluster.node(grantee_index);
    let group = *node.cluster().state().get_group(GroupId::ZERO).unwrap();
    node.get_pending_limit(cluster.node(grantor_index).get_member().unwrap(), &group)
}

/// Writes a block, so that the files grow, and waits for the limits that follow from that.
async fn settle_limits(cluster: &TestCluster) {
    cluster.write_blocks(&ALL_NODES, 1000..1001, 1).await;
    sleep(SETTLING_TIME).await;
}

/// Returns whether node 0 votes for `proposal`, and does not only persist it.
async fn send_limited_accept(cluster: &TestCluster, proposal: Proposal) -> bool {
    let mut request = cluster.create_accept(Admission::Unreserved, vec![proposal]);
    request.mode = AcceptMode::Limited;
    let reply = cluster.connection(0).call(&request).await.unwrap().unwrap().value;
    assert_eq!(reply.results[0], Ok(()));
    !reply.is_persisted_only
}

/// Returns the number of blocks from 0 on for which node 0 votes.
async fn count_votes(cluster: &TestCluster) -> u32 {
    let mut block_index = 0;
    while send_limited_accept(cluster, cluster.create_proposal(block_index, 1)).await {
        block_index += 1;
    }
    block_index
}

/// Takes all slots of node 0 that are not retained for write-back.
async fn fill_node(cluster: &TestCluster) {
    let mut proposals = (2000..).map(|block_index| {
        let stored_epoch = Some(cluster.create_header().group_epoch);
        Proposal { stored_epoch, ..cluster.create_proposal(block_index, 1) }
    });
    while cluster.send_accept(0, Admission::Reserved, &proposals.next().unwrap()).await.is_ok() {}
}

#[test]
fn votes_up_to_limit_of_stopped_partners_and_again_after_commit() {
    run_test(SLOT_COUNT, async |cluster| {
        settle_limits(cluster).await;
        [1, 2].into_iter().for_each(|index| cluster.stop_node(index));
        let limit = get_limit(cluster, 0, 1).min(get_limit(cluster, 0, 2));

        assert_eq!(count_votes(cluster).await, limit);

        assert!(limit >= 4, "limit={limit}");
        let first = cluster.create_proposal(0, 1);
        cluster.node(0).store().commit(first.key, first.ballot).unwrap();
        assert!(send_limited_accept(cluster, cluster.create_proposal(100, 1)).await);
    });
}

#[test]
fn keeps_limits_and_counts_after_power_loss() {
    run_test(SLOT_COUNT, async |cluster| {
        settle_limits(cluster).await;
        [1, 2].into_iter().for_each(|index| cluster.stop_node(index));
        let (vote_count, usage) = (count_votes(cluster).await, cluster.get_usage(0));

        let node = cluster.recover_node(0).await;

        assert_eq!(node.store().count_unreplicated_versions(), vote_count);
        assert_eq!(node.store().get_usage().retained_slots, usage.retained_slots);
        assert_eq!(usage.retained_slots, get_limit(cluster, 1, 0) + get_limit(cluster, 2, 0));
    });
}

#[test]
fn retains_no_more_slots_after_connections_end_with_credits() {
    run_test(SLOT_COUNT, async |cluster| {
        settle_limits(cluster).await;
        cluster.stop_node(2);
        let retained_slots = cluster.get_usage(0).retained_slots;

        for _ in 0..4 {
            let connection = cluster.open_connection(0);
            assert_eq!(request_credits(&connection, 8).await, 8);
            connection.close();
            wait_until(|| cluster.get_usage(0).reserved_slots == 0).await;
        }

        assert_eq!(cluster.get_usage(0).retained_slots, retained_slots);
    });
}

#[test]
fn keeps_retained_slots_from_admitted_writes_and_lowered_quota() {
    run_test(SLOT_COUNT, async |cluster| {
        settle_limits(cluster).await;
        [1, 2].into_iter().for_each(|index| cluster.stop_node(index));
        let limit_total = get_limit(cluster, 1, 0) + get_limit(cluster, 2, 0);
        fill_node(cluster).await;
        let store = cluster.node(0).store();

        store.set_quota(store.get_usage().quota_bytes / 2);
        sleep(Duration::from_millis(200)).await;

        let available_slots = store.count_available_slots(SpaceClass::WriteBack);
        assert!(available_slots > limit_total, "available_slots={available_slots}");
    });
}

#[test]
fn lowers_limits_so_that_new_blocks_reach_write_limit() {
    run_test(400, async |cluster| {
        settle_limits(cluster).await;
        let store = cluster.node(0).store();
        assert!(store.count_withheld_slots(SpaceClass::NewBlock) > 0);

        for block_index in 1..store.get_slot_limit(SpaceClass::NewBlock) {
            cluster.write_blocks(&ALL_NODES, block_index..block_index + 1, 1).await;
        }

        assert_eq!(store.count_available_slots(SpaceClass::NewBlock), 0);
    });
}

#[test]
fn keeps_suspension_after_power_loss() {
    // A power loss keeps an unsynced write by chance, which depends on the disk's earlier operations.
    for block_count in 0..16 {
        run_test(SLOT_COUNT, async |cluster| {
            cluster.write_blocks(&ALL_NODES, 0..block_count, 1).await;
            settle_limits(cluster).await;
            let grantor = cluster.node(1).get_member().unwrap();

            cluster.suspend_limit(0, 1).await;

            let node = cluster.recover_node(0).await;
            let group = *node.cluster().state().get_group(GroupId::ZERO).unwrap();
            assert_eq!(node.get_pending_limit(grantor, &group), 0, "block_count={block_count}");
        });
    }
}

#[test]
fn refuses_retained_slot_for_suspension_that_grantor_has_ended() {
    run_test(SLOT_COUNT, async |cluster| {
        settle_limits(cluster).await;
        let outdated = Admission::WriteBack(cluster.suspend_limit(1, 0).await);
        assert_eq!(get_limit(cluster, 1, 0), 0);
        wait_until(|| get_limit(cluster, 1, 0) > 0).await;
        let current = Admission::WriteBack(cluster.suspend_limit(2, 0).await);
        [1, 2].into_iter().for_each(|index| cluster.stop_node(index));
        fill_node(cluster).await;
        let stored_epoch = Some(cluster.create_header().group_epoch);
        let proposal = Proposal { stored_epoch, ..cluster.create_proposal(0, 1) };

        let result = cluster.send_accept(0, outdated, &proposal).await;

        assert!(matches!(result, Err(BlockError::OutOfSpace { .. })), "result={result:?}");
        assert_eq!(cluster.send_accept(0, current, &proposal).await, Ok(()));
    });
}

#[test]
fn counts_no_written_back_version() {
    run_test(SLOT_COUNT, async |cluster| {
        cluster.send_accept(0, Admission::Repair, &cluster.create_proposal(0, 1)).await.unwrap();

        assert_eq!(cluster.node(0).store().count_unreplicated_versions(), 0);
    });
}

#[test]
fn reports_no_fewer_versions_than_it_holds_after_power_loss() {
    run_test(SLOT_COUNT, async |cluster| {
        settle_limits(cluster).await;
        [1, 2].into_iter().for_each(|index| cluster.stop_node(index));
        let vote_count = count_votes(cluster).await;
        let [grantee, grantor] = [0, 1].map(|index| cluster.node(index).get_member().unwrap());
        let connection = cluster.open_connection_as(Role::Node, 0);
        let first = cluster.create_proposal(0, 1);
        cluster.node(0).store().commit(first.key, first.ballot).unwrap();
        let limit = PendingLimit { version_count: 0, revision: Revision::MAX };
        let (position, expected_sequence) = (LogPosition::default(), u64::MAX);
        let request = SetPendingLimit { grantor, grantee, position, expected_sequence, limit };

        let held_count = connection.call(&request).await.unwrap().unwrap().value.held_count;

        assert_eq!(held_count, vote_count - 1);
        assert_eq!(cluster.recover_node(0).await.store().count_unreplicated_versions(), held_count);
    });
}

#[test]
fn accepts_write_back_under_ballot_of_writer_although_chain_of_pending_versions_is_full() {
    run_test(SLOT_COUNT, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..1, 1).await;
        [1, 2].into_iter().for_each(|index| cluster.stop_node(index));
        let mut proposals = (2..).map(|sequence| cluster.create_proposal(0, sequence));
        let refusal = loop {
            let proposal = proposals.next().unwrap();
            if let Err(error) = cluster.send_accept(0, Admission::Unreserved, &proposal).await {
                break error;
            }
        };
        assert!(matches!(refusal, BlockError::OutOfSpace { shortage: Shortage::Buffers, .. }));
        let [block, mut tombstone] = [(); 2].map(|()| proposals.next().unwrap());
        (tombstone.record.kind, tombstone.content) = (RecordKind::Tombstone, Content::Omitted);

        for proposal in [block, tombstone] {
            assert_eq!(cluster.send_accept(0, Admission::Repair, &proposal).await, Ok(()));
        }
    });
}
