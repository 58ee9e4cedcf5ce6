use qblock_protocol::message::block::{
    Admission, BlockError, Commit, CommitMark, Proposal, RaiseFloor, VoteError, VoteResult,
};
use qblock_protocol::message::repair::{FindSettledGroups, GroupHeader};
use qblock_protocol::{AttachEpoch, Ballot, Content, GroupId, LayerId, Record, Role};

use crate::harness::{ALL_NODES, TestCluster, VOLUME_ID, create_key, run_test, wait_until};

const NEXT_EPOCH: AttachEpoch = AttachEpoch::new(5);

async fn detach_uncleanly(cluster: &TestCluster) {
    cluster
        .change_volume(&ALL_NODES, |volume| {
            (volume.unclean_epoch, volume.attach_epoch) = (Some(volume.attach_epoch), NEXT_EPOCH);
        })
        .await;
}

async fn raise_floor(cluster: &TestCluster) -> VoteResult<()> {
    cluster.connection(0).call(&RaiseFloor { header: cluster.create_header() }).await.unwrap()
}

#[test]
fn excludes_missed_write_from_floor_and_keeps_floor_across_power_loss() {
    run_test(32, async |cluster| {
        let proposal = cluster.create_proposal(0, 1);
        for index in [1, 2] {
            cluster.send_accept(index, Admission::Unreserved, &proposal).await.unwrap();
        }
        detach_uncleanly(cluster).await;
        // Without its mark, node 1 would resolve the record and so raise its ballot on node 0.
        let is_marked = || cluster.node(1).store().get_committed_record(proposal.key).is_some();
        wait_until(is_marked).await;
        cluster.stop_node(2);

        raise_floor(cluster).await.unwrap();

        let missed = cluster.send_prepare(0, proposal.key).await.unwrap();
        let unwritten = cluster.send_prepare(0, create_key(1, 0)).await.unwrap();
        assert!(missed.ballot <= proposal.ballot, "missed={missed:?}");
        assert_eq!(unwritten.ballot, Ballot::from_fence(NEXT_EPOCH));
        assert_eq!(cluster.recover_node(0).await.get_floor(VOLUME_ID, GroupId::ZERO), NEXT_EPOCH);
    });
}

#[test]
fn does_not_vote_absent_for_layer_that_partner_dropped() {
    run_test(32, async |cluster| {
        cluster.write_blocks(&[1, 2], 0..1, 1).await;
        cluster.change_volume(&ALL_NODES, |volume| volume.head_layer_id = LayerId::new(1)).await;
        cluster.write_blocks(&[1, 2], 0..1, 2).await;
        assert_eq!(cluster.node(1).store().get_state(create_key(0, 0)), None);
        detach_uncleanly(cluster).await;

        raise_floor(cluster).await.unwrap();

        assert_eq!(cluster.send_prepare(0, create_key(0, 0)).await, Err(BlockError::Unreachable));
    });
}

#[test]
fn refuses_floor_without_reachable_partner() {
    run_test(32, async |cluster| {
        detach_uncleanly(cluster).await;
        [1, 2].into_iter().for_each(|index| cluster.stop_node(index));

        let reply = raise_floor(cluster).await;

        assert!(matches!(reply, Err(VoteError::Abstained)), "{reply:?}");
        assert_eq!(cluster.node(0).get_floor(VOLUME_ID, GroupId::ZERO), AttachEpoch::ZERO);
    });
}

#[test]
fn drops_floor_once_unclean_mark_is_cleared() {
    run_test(32, async |cluster| {
        detach_uncleanly(cluster).await;
        raise_floor(cluster).await.unwrap();

        cluster.change_volume(&[0], |volume| volume.unclean_epoch = None).await;

        assert_eq!(cluster.node(0).get_floor(VOLUME_ID, GroupId::ZERO), AttachEpoch::ZERO);
        assert!(matches!(raise_floor(cluster).await, Err(VoteError::SenderBehind(_))));
    });
}

#[test]
fn resolves_absent_record_under_floor_ballot_despite_commit_mark() {
    run_test(32, async |cluster| {
        detach_uncleanly(cluster).await;
        let (key, ballot) = (create_key(0, 0), Ballot::from_fence(NEXT_EPOCH));
        let (record, content) = (Record::ABSENT, Content::Omitted);
        let proposal =
            Proposal { key, ballot, record, content, committed_ballot: None, stored_epoch: None };
        let admission = Admission::Repair;
        cluster.send_accept(0, admission, &proposal).await.unwrap();

        let marks = vec![CommitMark { key, ballot, missed_by: None, is_stored_by_all: false }];
        cluster.connection(0).call(&Commit { marks }).await.unwrap();

        let is_resolved = |index| {
            let state = cluster.node(index).store().get_state(key);
            state.is_some_and(|state| state.is_committed && state.ballot > ballot)
        };
        wait_until(|| ALL_NODES.into_iter().all(is_resolved)).await;
    });
}

#[test]
fn keeps_vote_of_floor_for_key_whose_payload_is_persisted() {
    run_test(32, async |cluster| {
        detach_uncleanly(cluster).await;
        raise_floor(cluster).await.unwrap();
        let proposal = cluster.create_proposal(0, 1);

        cluster.persist_proposal(&proposal).await.unwrap();

        let state = cluster.node(0).store().get_state(proposal.key).unwrap();
        assert_eq!((state.ballot, state.record), (Ballot::from_fence(NEXT_EPOCH), Record::ABSENT));
    });
}

async fn is_group_settled(cluster: &TestCluster) -> bool {
    let header = cluster.create_header();
    let request = FindSettledGroups {
        known_revision: cluster.node(0).cluster().state().revision(),
        groups: vec![GroupHeader { group_id: header.group_id, group_epoch: header.group_epoch }],
    };
    let reply = cluster.open_connection_as(Role::Node, 0).call(&request).await;
    reply.unwrap().unwrap().group_ids.contains(&header.group_id)
}

#[test]
fn reports_group_with_floor_as_unsettled() {
    run_test(32, async |cluster| {
        detach_uncleanly(cluster).await;
        assert!(is_group_settled(cluster).await);

        raise_floor(cluster).await.unwrap();

        assert!(!is_group_settled(cluster).await);
    });
}

#[test]
fn reports_group_with_pending_entry_as_unsettled() {
    run_test(32, async |cluster| {
        assert!(is_group_settled(cluster).await);

        cluster
            .send_accept(0, Admission::Unreserved, &cluster.create_proposal(0, 1))
            .await
            .unwrap();

        assert!(!is_group_settled(cluster).await);
    });
}
