use std::time::Duration;

use qblock_protocol::message::block::{Admission, BlockError, CacheCopy, ReadCopy};
use qblock_protocol::message::inspect::LocateBlock;
use qblock_protocol::message::session::PushState;
use qblock_protocol::{
    AttachEpoch, BlockIndex, DeletedVolumes, LayerId, PageMask, Revised, Revision, Role,
    StateUpdate, Version, VolumeEntry,
};
use tokio::time::sleep;

use crate::harness::{
    ALL_NODES, TestCluster, VOLUME_ID, create_key, create_pages, run_test, wait_until,
};

const VERSION: Version = Version { attach_epoch: AttachEpoch::new(1), sequence: 1 };

async fn cache_block(cluster: &TestCluster, block_index: u32) {
    let key = create_key(block_index, 0);
    let request = CacheCopy { key, version: VERSION, pages: create_pages(key) };
    for _ in 0..100 {
        if cluster.connection(0).call(&request).await.unwrap() {
            return;
        }
        // The node does not wait for its file to grow.
        sleep(Duration::from_millis(10)).await;
    }
    panic!("the node refuses a cached copy of {key}");
}

async fn is_readable(cluster: &TestCluster, block_index: u32) -> bool {
    let request =
        ReadCopy { key: create_key(block_index, 0), version: VERSION, pages: PageMask::ALL };
    cluster.connection(0).call(&request).await.unwrap().is_some()
}

#[test]
fn demotes_least_recently_read_copies_from_high_water_to_low_water() {
    run_test(200, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..150, 1).await;
        for block_index in 150..192 {
            cache_block(cluster, block_index).await;
        }
        assert!(is_readable(cluster, 150).await);
        assert_eq!(cluster.get_usage(0).count_copies(), 192);

        cache_block(cluster, 192).await;

        wait_until(|| cluster.get_usage(0).count_copies() == 190).await;
        for block_index in 0..193 {
            let is_kept = !(151..154).contains(&block_index);
            assert_eq!(
                is_readable(cluster, block_index).await,
                is_kept,
                "block_index={block_index}"
            );
        }
    });
}

#[test]
fn refuses_vote_on_dropped_layer_while_hiding_layer_has_pending_write() {
    run_test(32, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..1, 1).await;
        cluster.change_volume(&ALL_NODES, |volume| volume.head_layer_id = LayerId::new(1)).await;
        cluster.write_blocks(&ALL_NODES, 0..1, 2).await;
        cluster
            .send_accept(0, Admission::Unreserved, &cluster.create_proposal(0, 3))
            .await
            .unwrap();

        let result = cluster.send_prepare(0, create_key(0, 0)).await;

        assert_eq!(result, Err(BlockError::Unreachable));
    });
}

#[test]
fn keeps_lower_layer_until_hiding_record_is_committed() {
    run_test(32, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..1, 1).await;
        let create_snapshot = |volume: &mut VolumeEntry| {
            volume.snapshots.push(Default::default());
            volume.head_layer_id = LayerId::new(1);
        };
        cluster.change_volume(&ALL_NODES, create_snapshot).await;
        [1, 2].into_iter().for_each(|index| cluster.stop_node(index));
        cluster
            .send_accept(0, Admission::Unreserved, &cluster.create_proposal(0, 2))
            .await
            .unwrap();

        cluster.change_volume(&[0], |volume| volume.snapshots.clear()).await;

        sleep(Duration::from_secs(30)).await;
        assert!(is_readable(cluster, 0).await);
    });
}

#[test]
fn ignores_volume_deletion_pushed_by_gateway() {
    run_test(32, async |cluster| {
        let mut value = DeletedVolumes::default();
        value.insert(VOLUME_ID);
        let deleted_volumes = Some(Revised { revision: Revision::MAX, value });
        let update = StateUpdate { deleted_volumes, ..Default::default() };

        cluster.connection(0).call(&PushState { update }).await.unwrap();

        assert!(!cluster.node(0).cluster().state().is_volume_deleted(VOLUME_ID));
    });
}

#[test]
fn keeps_cached_copies_when_required_copies_take_94_percent() {
    run_test(400, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..376, 1).await;

        for block_index in 376..380 {
            cache_block(cluster, block_index).await;
        }

        sleep(Duration::from_secs(30)).await;
        assert_eq!(cluster.get_usage(0).cached_slots, 4);
    });
}

#[test]
fn keeps_entry_of_volume_that_catalog_does_not_list() {
    run_test(32, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..1, 1).await;
        let node = cluster.node(0);
        let mut unlisted_key = create_key(0, 0);
        unlisted_key.volume_id = VOLUME_ID.next();
        let record = cluster.create_proposal(0, 1).record;
        node.store().accept_without_payload(unlisted_key, VERSION.to_ballot(), record).unwrap();
        let mut update = StateUpdate::default();
        update.deleted_volumes.get_or_insert_default().value.insert(VOLUME_ID);

        cluster.nodes.iter().for_each(|node| _ = node.cluster().merge_state(update.clone()));

        sleep(Duration::from_secs(30)).await;
        assert_eq!(node.store().list_volume_ids(), [unlisted_key.volume_id]);
    });
}

#[test]
fn locates_cached_copy_without_visiting_every_layer_id() {
    run_test(32, async |cluster| {
        cache_block(cluster, 0).await;
        cluster.change_volume(&[0], |volume| volume.head_layer_id = LayerId::MAX).await;
        let request = LocateBlock { volume_id: VOLUME_ID, block_index: BlockIndex::ZERO };

        let copies = cluster.open_connection_as(Role::Admin, 0).call(&request).await.unwrap();

        assert_eq!(Vec::from_iter(copies.iter().map(|copy| copy.key)), [create_key(0, 0)]);
    });
}

#[test]
fn frees_payload_cache_only_after_node_becomes_idle() {
    run_test(32, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..1, 1).await;
        let count_misses_after = async |delay| {
            sleep(delay).await;
            assert!(is_readable(cluster, 0).await);
            cluster.node(0).store().get_counters().payload_cache_miss_count
        };
        for _ in 0..30 {
            assert_eq!(count_misses_after(Duration::from_secs(1)).await, 1);
        }

        assert_eq!(count_misses_after(Duration::from_secs(30)).await, 2);
    });
}
