//! Whatever a node has reported survives a power loss at the instant of the reply (R1, R3).

use std::time::Duration;

use qblock_protocol::message::block::{Admission, BlockQuery, Read, VoteHeader};
use qblock_protocol::message::repair::{GroupHeader, ListEntries, Selection};
use qblock_protocol::{BlockKey, BlockState, PageMask, Revision, Role};
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::harness::{TestCluster, create_key, run_test};

/// A power loss keeps an unsynced write by chance, which depends on the disk's earlier operations.
fn run_after_varied_writes(scenario: impl AsyncFn(&TestCluster)) {
    for end_index in 1..=16 {
        run_test(32, async |cluster| {
            cluster.write_blocks(&[0], 1..end_index, 1).await;
            scenario(cluster).await;
        });
    }
}

/// Returns once node 0 has accepted a block in memory. The clock stands still, so no I/O completes.
async fn start_accept(cluster: &TestCluster) -> BlockKey {
    let proposal = cluster.create_proposal(0, 1);
    let key = proposal.key;
    cluster.send_stage(0, &proposal).await.unwrap();
    // The accept would wait for the node's earlier I/O.
    sleep(Duration::from_secs(1)).await;
    let accept = cluster.create_accept(Admission::Reserved, vec![proposal]);
    cluster.connection(0).notify(&accept).unwrap();
    for _ in 0..10_000 {
        if cluster.node(0).store().get_state(key).is_some() {
            return key;
        }
        yield_now().await;
    }
    panic!("the accept waits for I/O: key={key:?}")
}

async fn recover_state(cluster: &TestCluster, key: BlockKey) -> Option<BlockState> {
    cluster.recover_node(0).await.store().get_state(key)
}

#[test]
fn keeps_accepted_record_after_power_loss_at_reply() {
    run_after_varied_writes(async |cluster| {
        let proposal = cluster.create_proposal(0, 1);

        cluster.send_accept(0, Admission::Unreserved, &proposal).await.unwrap();

        let node = cluster.recover_node(0).await;
        node.store().read_block_uncached(proposal.key, proposal.record.version).await.unwrap();
    });
}

#[test]
fn keeps_promise_after_power_loss_at_reply() {
    run_after_varied_writes(async |cluster| {
        let key = create_key(0, 0);

        let state = cluster.send_prepare(0, key).await.unwrap();

        assert_eq!(recover_state(cluster, key).await, Some(state));
    });
}

#[test]
fn keeps_record_that_read_reported_during_its_accept() {
    run_after_varied_writes(async |cluster| {
        let key = start_accept(cluster).await;
        let query = BlockQuery {
            block_index: key.block_index,
            pages: PageMask::EMPTY,
            cached_version: None,
        };
        let request = Read {
            header: cluster.create_header(),
            top_layer_id: key.layer_id,
            blocks: [query].into(),
        };

        let vote = cluster.connection(0).call(&request).await.unwrap().unwrap();

        assert_eq!(recover_state(cluster, key).await, Some(vote.value.blocks[0].layers[0].1));
    });
}

fn check_listing_during_accept(create_selection: impl Fn(VoteHeader) -> Selection) {
    run_after_varied_writes(async |cluster| {
        let (key, header) = (start_accept(cluster).await, cluster.create_header());
        let request = ListEntries {
            group: GroupHeader { group_id: header.group_id, group_epoch: header.group_epoch },
            known_revision: Revision::ZERO,
            selection: create_selection(header),
            after: None,
        };

        let page = cluster.open_connection_as(Role::Node, 0).call(&request).await.unwrap().unwrap();

        let entry = page.entries.iter().find(|entry| entry.key == key).unwrap();
        assert_eq!(recover_state(cluster, key).await, Some(entry.state));
    });
}

#[test]
fn keeps_record_that_listing_reported_during_its_accept() {
    check_listing_during_accept(|_| Selection::Unsettled);
}

#[test]
fn keeps_record_that_volume_listing_reported_during_its_accept() {
    check_listing_during_accept(|VoteHeader { volume_id, attach_epoch, .. }| Selection::Volume {
        volume_id,
        attach_epoch,
    });
}
