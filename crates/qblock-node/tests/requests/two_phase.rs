//! The first phase of a write beyond a pending limit (R15).

use qblock_protocol::message::block::{AcceptMode, Admission, BlockError, Proposal};
use qblock_protocol::{Content, PageMask, Record};

use crate::harness::{ALL_NODES, TestCluster, create_pages, run_test, wait_until};

fn create_patch(cluster: &TestCluster, base: &Proposal, sequence: u64) -> Proposal {
    let content = Content::Patch {
        base_version: base.record.version,
        changed: PageMask::from_index(0),
        pages: create_pages(base.key),
    };
    Proposal { content, ..cluster.create_proposal(0, sequence) }
}

/// Has node 0 accept the absent record in the round after `proposal`, and returns that proposal.
async fn accept_absent_record(cluster: &TestCluster, proposal: &Proposal) -> Proposal {
    let ballot = proposal.ballot.to_next_round(1);
    let absent =
        Proposal { ballot, record: Record::ABSENT, content: Content::Omitted, ..*proposal };
    cluster.send_accept(0, Admission::Repair, &absent).await.unwrap();
    absent
}

#[test]
fn keeps_payload_and_promise_but_reports_predecessor_after_power_loss() {
    run_test(64, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..1, 1).await;
        let proposal = cluster.create_proposal(0, 2);

        cluster.persist_proposal(&proposal).await.unwrap();

        let node = cluster.recover_node(0).await;
        let state = node.store().get_state(proposal.key).unwrap();
        assert_eq!((state.record.version.sequence, state.prepared), (1, proposal.ballot));
        assert!(node.store().has_payload(proposal.key, proposal.record.version));
    });
}

#[test]
fn frees_persisted_payload_that_no_accept_follows() {
    run_test(64, async |cluster| {
        cluster.persist_proposal(&cluster.create_proposal(0, 1)).await.unwrap();
        assert_eq!(cluster.get_usage(0).required_slots, 1);

        wait_until(|| cluster.get_usage(0).required_slots == 0).await;
    });
}

#[test]
fn keeps_earlier_vote_when_version_is_persisted_under_higher_ballot() {
    run_test(64, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..1, 1).await;
        let proposal = cluster.create_proposal(0, 2);
        cluster.send_accept(0, Admission::Unreserved, &proposal).await.unwrap();
        let retry = Proposal { ballot: cluster.create_proposal(0, 3).ballot, ..proposal.clone() };

        cluster.persist_proposal(&retry).await.unwrap();

        let state = cluster.node(0).store().get_state(proposal.key).unwrap();
        assert_eq!((state.ballot, state.record), (proposal.ballot, proposal.record));
    });
}

#[test]
fn keeps_persisted_payload_when_earlier_resolution_commits() {
    run_test(64, async |cluster| {
        let proposal = cluster.create_proposal(0, 1);
        cluster.persist_proposal(&proposal).await.unwrap();
        let absent = accept_absent_record(cluster, &proposal).await;
        let retry = Proposal { ballot: cluster.create_proposal(0, 2).ballot, ..proposal.clone() };
        cluster.persist_proposal(&retry).await.unwrap();

        cluster.node(0).store().commit(absent.key, absent.ballot).unwrap();

        assert!(cluster.node(0).store().has_payload(proposal.key, proposal.record.version));
    });
}

#[test]
fn keeps_patch_when_resolution_that_outranked_its_base_commits() {
    run_test(64, async |cluster| {
        let base = cluster.create_proposal(0, 1);
        cluster.send_accept(0, Admission::Unreserved, &base).await.unwrap();
        let absent = accept_absent_record(cluster, &base).await;
        // The other members have since committed the base under the ballot of sequence 2.
        let patch = create_patch(cluster, &base, 3);
        cluster.send_accept(0, Admission::Unreserved, &patch).await.unwrap();

        cluster.node(0).store().commit(absent.key, absent.ballot).unwrap();

        assert!(cluster.node(0).store().has_payload(patch.key, patch.record.version));
    });
}

#[test]
fn refuses_to_persist_patch_of_base_without_commit_mark() {
    run_test(64, async |cluster| {
        let base = cluster.create_proposal(0, 1);
        cluster.send_accept(0, Admission::Unreserved, &base).await.unwrap();
        let patch = create_patch(cluster, &base, 2);

        assert_eq!(cluster.persist_proposal(&patch).await, Err(BlockError::BlockRequired));

        let patch = Proposal { committed_ballot: Some(base.ballot), ..patch };
        assert_eq!(cluster.persist_proposal(&patch).await, Ok(()));
    });
}

#[test]
fn reports_record_as_replicated_after_power_loss() {
    run_test(64, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..1, 1).await;
        let proposals = [0, 1].map(|block_index| cluster.create_proposal(block_index, 2));
        for proposal in &proposals {
            let mode = AcceptMode::Replicated;
            cluster.send_accept_in_mode(0, Admission::Unreserved, mode, proposal).await.unwrap();
        }

        let node = cluster.recover_node(0).await;

        for proposal in proposals {
            assert!(node.store().get_state(proposal.key).unwrap().is_replicated);
        }
    });
}
