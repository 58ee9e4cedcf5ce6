use std::time::Duration;

use qblock_protocol::message::block::{
    Admission, BlockError, Proposal, Release, Shortage, SlotDemand,
};
use qblock_protocol::{Content, PageMask, RecordKind};
use tokio::time::sleep;

use crate::harness::{ALL_NODES, RESERVE_SLOTS, create_pages, run_test, wait_until};

#[test]
fn accepts_staged_block_after_node_has_filled() {
    run_test(32, async |cluster| {
        let proposal = cluster.create_proposal(100, 1);
        cluster.send_stage(0, &proposal).await.unwrap();
        cluster.send_stage(0, &proposal).await.unwrap();
        assert_eq!(cluster.node(0).store().get_state(proposal.key), None);
        cluster.write_blocks(&ALL_NODES, 0..32 - RESERVE_SLOTS - 1, 1).await;

        let result = cluster.send_accept(0, Admission::Unreserved, &proposal).await;

        assert_eq!(result, Ok(()));
        assert!(cluster.node(0).store().has_payload(proposal.key, proposal.record.version));
        assert_eq!(cluster.get_usage(0).reserved_slots, 0);
    });
}

#[test]
fn refuses_late_accept_after_release_or_timeout() {
    run_test(32, async |cluster| {
        let proposals = [0, 1].map(|block_index| cluster.create_proposal(block_index, 1));
        for proposal in &proposals {
            cluster.send_stage(0, proposal).await.unwrap();
        }

        let versions = vec![(proposals[0].key, proposals[0].record.version)];
        cluster.connection(0).call(&Release { versions }).await.unwrap();
        assert_eq!(cluster.get_usage(0).reserved_slots, 1);
        wait_until(|| cluster.get_usage(0).reserved_slots == 0).await;
        assert_eq!(cluster.node(0).store().get_counters().drops.abandoned, 2);
        for proposal in proposals {
            let omitted = Proposal { content: Content::Omitted, ..proposal };
            let result = cluster.send_accept(0, Admission::Reserved, &omitted).await;
            assert_eq!(result, Err(BlockError::BlockRequired));
        }
    });
}

#[test]
fn expects_no_reclamation_when_own_staged_blocks_fill_the_node() {
    run_test(32, async |cluster| {
        for block_index in 0..32 - RESERVE_SLOTS {
            cluster.send_stage(0, &cluster.create_proposal(block_index, 1)).await.unwrap();
        }

        let proposal = cluster.create_proposal(100, 1);
        let demand = SlotDemand { new_count: 32 - RESERVE_SLOTS + 1, overwrite_count: 0 };
        // The first refusal makes the node look for a relocation, of which three nodes have none.
        cluster.send_stage_with_demand(0, &proposal, demand).await.unwrap_err();
        sleep(Duration::from_millis(20)).await;

        let result = cluster.send_stage_with_demand(0, &proposal, demand).await;

        assert_eq!(
            result,
            Err(BlockError::OutOfSpace {
                shortage: Shortage::Slots { used_slots: 32 - RESERVE_SLOTS, capacity_slots: 32 },
                is_reclamation_expected: false,
                is_repair_expected: false
            })
        );
    });
}

#[test]
fn reserves_slot_for_patch_only_on_member_without_its_base() {
    run_test(32, async |cluster| {
        cluster.write_blocks(&[0, 1], 0..1, 1).await;
        let base = cluster.create_proposal(0, 1);
        let (base_version, pages) = (base.record.version, create_pages(base.key));
        let content = Content::Patch { base_version, changed: PageMask::from_index(0), pages };
        let patch = Proposal { content, ..cluster.create_proposal(0, 2) };

        for index in ALL_NODES {
            cluster.send_stage(index, &patch).await.unwrap();
        }

        assert_eq!(ALL_NODES.map(|index| cluster.get_usage(index).reserved_slots), [0, 0, 1]);
    });
}

#[test]
fn keeps_no_slot_for_stage_that_its_accept_has_overtaken() {
    run_test(64, async |cluster| {
        let proposal = cluster.create_proposal(0, 1);

        let results = tokio::join!(
            biased;
            cluster.send_accept(0, Admission::Unreserved, &proposal),
            cluster.send_stage(0, &proposal),
        );

        assert_eq!(results, (Ok(()), Ok(())));
        assert_eq!(cluster.get_usage(0).reserved_slots, 0);
    });
}

#[test]
fn reports_work_in_flight_while_discard_on_full_node_is_pending() {
    run_test(32, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..32 - RESERVE_SLOTS, 1).await;
        let mut discard = cluster.create_proposal(0, 2);
        (discard.record.kind, discard.content) = (RecordKind::Tombstone, Content::Omitted);
        cluster.send_accept(0, Admission::Unreserved, &discard).await.unwrap();

        let result = cluster.send_stage(0, &cluster.create_proposal(100, 1)).await;

        let Err(BlockError::OutOfSpace { shortage, .. }) = result else {
            panic!("result={result:?}")
        };
        assert_eq!(shortage, Shortage::InFlight { needed_slots: 1, settled_slots: 1 });
    });
}

#[test]
fn reports_written_block_as_progress_before_it_frees_a_slot() {
    run_test(32, async |cluster| {
        let proposal = cluster.create_proposal(100, 1);
        let fetch_total = async || {
            cluster.fetch_stage_reply(0, &proposal, SlotDemand::default()).await.freed_slot_total
        };
        let initial_total = fetch_total().await;

        cluster.write_blocks(&[0], 0..2, 1).await;
        sleep(Duration::from_secs(1)).await;

        assert!(fetch_total().await > initial_total);
    });
}
