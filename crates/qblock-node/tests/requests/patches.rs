use futures::future::join_all;
use qblock_protocol::message::block::{Accept, Admission, Proposal, UpdateCredits};
use qblock_protocol::{Content, PAGE_BYTES, PageMask, Pages, Version};
use qblock_store::SpaceClass;

use crate::harness::{ALL_NODES, TestCluster, create_pages, run_test};

/// Returns a patch of `page_count` pages, from page 1, on the version before `sequence`.
fn create_patch(
    cluster: &TestCluster,
    block_index: u32,
    sequence: u64,
    page_count: usize,
) -> (Proposal, Pages) {
    let proposal = cluster.create_proposal(block_index, sequence);
    let changed = PageMask::from_range(1..1 + page_count);
    let pages = Pages::new(proposal.key, changed, vec![2; page_count * PAGE_BYTES].into());
    let base_version = Version { sequence: sequence - 1, ..proposal.record.version };
    let content = Content::Patch { base_version, changed, pages: pages.clone() };
    (Proposal { content, ..proposal }, pages)
}

#[test]
fn stores_whole_blocks_when_pending_patches_exceed_their_share_of_log() {
    run_test(100, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..4, 1).await;
        let credits = UpdateCredits { requested_count: 4, ..Default::default() };
        cluster.connection(0).call(&credits).await.unwrap();
        let patches = [0, 1, 2, 3].map(|block_index| create_patch(cluster, block_index, 2, 6));
        let proposals = patches.iter().map(|(proposal, _)| proposal.clone()).collect();
        let credits =
            Some(UpdateCredits { spent_total: 4, attached_count: 4, ..Default::default() });
        let request = Accept { credits, ..cluster.create_accept(Admission::Reserved, proposals) };

        let vote = cluster.connection(0).call(&request).await.unwrap().unwrap();

        assert_eq!(vote.value.results[..], [Ok(()); 4]);
        assert_eq!(cluster.node(0).get_counters().expanded_patch_count, 3);
        let node = cluster.recover_node(0).await;
        for (Proposal { key, record, .. }, pages) in patches {
            let block = node.store().read_block_uncached(key, record.version).await.unwrap();
            assert_eq!(block, create_pages(key).apply_patch(pages.mask(), &pages));
        }
    });
}

/// Leaves patches of `page_counts` pending on the first blocks, and returns whether each was expanded.
async fn list_expansions(cluster: &TestCluster, page_counts: &[usize]) -> Vec<bool> {
    let count_expansions = || cluster.node(0).get_counters().expanded_patch_count;
    let mut are_expanded = Vec::new();
    for (block_index, &page_count) in (0..).zip(page_counts) {
        let (previous_count, patch) =
            (count_expansions(), create_patch(cluster, block_index, 2, page_count).0);
        assert_eq!(cluster.send_accept(0, Admission::Reserved, &patch).await, Ok(()));
        are_expanded.push(count_expansions() > previous_count);
    }
    are_expanded
}

#[test]
fn expands_large_patch_that_would_leave_no_share_of_log_to_small_ones() {
    run_test(100, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..5, 1).await;

        // The share has eight pages.
        let are_expanded = list_expansions(cluster, &[2, 5, 1, 1, 1]).await;

        assert_eq!(are_expanded, [false, true, false, false, false]);
    });
}

#[test]
fn logs_large_patch_that_fits_share_of_log_on_full_node() {
    run_test(100, async |cluster| {
        let slot_count = cluster.node(0).store().get_slot_limit(SpaceClass::NewBlock);
        cluster.write_blocks(&ALL_NODES, 0..slot_count, 1).await;

        assert_eq!(list_expansions(cluster, &[2, 5]).await, [false, false]);
    });
}

#[test]
fn accepts_chain_of_patches_in_order_while_log_is_full() {
    run_test(100, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..1, 1).await;

        let results = join_all((2..30).map(async |sequence| {
            let (proposal, _) = create_patch(cluster, 0, sequence, [1, 6][sequence as usize % 2]);
            cluster.send_accept(0, Admission::Reserved, &proposal).await
        }))
        .await;

        assert!(cluster.node(0).store().get_counters().log_wait_count > 0);
        assert_eq!(results, [Ok(()); 28]);
    });
}

#[test]
fn accepts_patch_after_earlier_patch_that_waits_for_its_base() {
    run_test(100, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..1, 1).await;
        // The node reads the base of the first patch, which is too large for the log.
        let patches =
            [(2, 15), (3, 1)].map(|(sequence, count)| create_patch(cluster, 0, sequence, count).0);

        let results = join_all(
            patches.iter().map(|patch| cluster.send_accept(0, Admission::Reserved, patch)),
        )
        .await;

        assert_eq!(cluster.node(0).get_counters().expanded_patch_count, 1);
        assert_eq!(results, [Ok(()); 2]);
    });
}

#[test]
fn accepts_patch_whose_share_of_log_is_taken_while_its_request_writes_block() {
    run_test(100, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..2, 1).await;
        let [first, second] = [0, 1].map(|block_index| create_patch(cluster, block_index, 2, 6).0);
        // A single block would be left to its frame, without a wait.
        let [third, fourth] = [2, 3].map(|block_index| cluster.create_proposal(block_index, 2));
        let requests = [vec![first, third, fourth], vec![second]]
            .map(|proposals| cluster.create_accept(Admission::Reserved, proposals));

        let votes =
            join_all(requests.iter().map(|request| cluster.connection(0).call(request))).await;

        let results = votes.into_iter().flat_map(|vote| vote.unwrap().unwrap().value.results);
        assert_eq!(Vec::from_iter(results), [Ok(()); 4]);
        assert_eq!(cluster.node(0).get_counters().expanded_patch_count, 1);
    });
}
