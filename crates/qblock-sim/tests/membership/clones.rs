//! The tombstones of clones.

use std::ops::Range;
use std::rc::Rc;

use futures::future::join_all;
use qblock_protocol::message::control::VolumeCommand;
use qblock_protocol::{BLOCK_BYTES, PAGES_PER_BLOCK};
use qblock_sim::{Cluster, ClusterOptions};

use crate::support::{READER, VOLUME, WRITER, get_usage, wait_until_true};

const SLOT_COUNT: u32 = 300;

fn get_pages(block_indexes: Range<u64>) -> Range<u64> {
    block_indexes.start * PAGES_PER_BLOCK as u64..block_indexes.end * PAGES_PER_BLOCK as u64
}

async fn create_clones(cluster: &Rc<Cluster>, parent: &str, clone_count: u64) -> Vec<String> {
    let command = VolumeCommand::CreateSnapshot { snapshot_name: "golden".into() };
    cluster.administer_volume(parent, command).await.unwrap();
    let names = Vec::from_iter((0..clone_count).map(|index| format!("{parent}-{index}")));
    for name in &names {
        let (snapshot_name, clone_name) = ("golden".into(), name.clone());
        let command = VolumeCommand::Clone { snapshot_name, clone_name, is_multi_attach: false };
        cluster.administer_volume(parent, command).await.unwrap();
    }
    names
}

#[test]
fn bounds_rows_while_200_clones_write_and_discard_20_times_capacity() {
    const PARENT_BLOCK_COUNT: u64 = 16;
    let node_slot_counts = vec![SLOT_COUNT; 3];
    let options = ClusterOptions { node_slot_counts, group_count: 4, ..Default::default() };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        cluster.write(WRITER, VOLUME, get_pages(0..PARENT_BLOCK_COUNT)).await.unwrap();
        let names = create_clones(&cluster, VOLUME, 200).await;

        let mut max_row_count = 0;
        for step in 0..20 * u64::from(SLOT_COUNT) / 200 {
            let pages = get_pages(PARENT_BLOCK_COUNT + step..PARENT_BLOCK_COUNT + step + 1);
            for names in names.chunks(20) {
                join_all(names.iter().map(async |name| {
                    cluster.write(WRITER, name, pages.start..pages.start + 1).await.unwrap();
                    cluster.discard(WRITER, name, pages.clone()).await.unwrap();
                }))
                .await;
                max_row_count = max_row_count.max(get_usage(&cluster, "node-0").row_count);
            }
        }

        assert!(max_row_count < 4 * SLOT_COUNT, "max_row_count={max_row_count}");
        wait_until_true(|| get_usage(&cluster, "node-0").row_count < SLOT_COUNT * 2 / 3).await;
        let store = cluster.get_node("node-0").unwrap().store().clone();
        // The catalog of 201 volumes takes two journal files. The table returns all other slots.
        let journal_slots = (2 * store.get_max_state_bytes()).div_ceil(BLOCK_BYTES as u64) as u32;
        assert!(journal_slots <= 4, "journal_slots={journal_slots}");
        wait_until_true(|| {
            let usage = store.get_usage();
            usage.allocated_row_count == usage.base_row_count
                && usage.capacity_slots + journal_slots == SLOT_COUNT
        })
        .await;
    });
}

#[test]
fn purges_only_tombstones_over_blocks_that_all_ancestors_leave_zero() {
    let options = ClusterOptions {
        node_slot_counts: vec![200; 3],
        configure_node: |config, _| config.membership.purge_interval /= 3600,
        ..Default::default()
    };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        cluster.write(WRITER, VOLUME, get_pages(0..2)).await.unwrap();
        let parent = create_clones(&cluster, VOLUME, 1).await.remove(0);
        cluster.discard(WRITER, &parent, get_pages(1..2)).await.unwrap();
        cluster.write(WRITER, &parent, get_pages(2..3)).await.unwrap();
        let clone = create_clones(&cluster, &parent, 1).await.remove(0);
        // The snapshot does not see this write.
        cluster.write(WRITER, &parent, get_pages(3..4)).await.unwrap();

        cluster.write(WRITER, &clone, get_pages(0..4)).await.unwrap();
        cluster.discard(WRITER, &clone, get_pages(0..4)).await.unwrap();

        let store = cluster.get_node("node-0").unwrap().store().clone();
        wait_until_true(|| store.get_counters().drops.purged >= 2).await;
        assert_eq!(cluster.read(READER, &clone, get_pages(0..4)).await.unwrap(), [0; 64]);
        // The parent's tombstone over block 1, and the clone's over blocks 0 and 2.
        assert_eq!(store.get_required_counts().tombstone_count, 3);
    });
}
