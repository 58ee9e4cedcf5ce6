use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use qblock_protocol::message::block::RaiseFloor;
use qblock_protocol::message::control::ReportResolved;
use qblock_protocol::message::floor::{ListVolumeEntries, RaiseFloors};
use qblock_protocol::message::position::CheckReboot;
use qblock_protocol::message::repair::{ListEntries, ReadEntries};
use qblock_protocol::{
    AttachEpoch, BLOCKS_PER_STRIPE, BlockIndex, BlockKey, ClusterVersion, GroupId, LayerId,
};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use tokio::time::sleep;

use crate::{
    NODES, READER, VOLUME, WRITER, convert_to_pages, create_options, get_counters, sum_counter,
    wait_until_equal,
};

/// Reads the second block of 200 stripes, which no test has written.
async fn read_unwritten_blocks(cluster: &Cluster, volume_name: &str) {
    for stripe_index in 0..200 {
        let block_index = stripe_index * BLOCKS_PER_STRIPE as u64 + 1;
        let pages = convert_to_pages(block_index..block_index + 1);
        assert_eq!(cluster.read(READER, volume_name, pages).await.unwrap(), [0; 16]);
    }
}

/// Writes the first page of 24 volumes, and detaches them uncleanly. Returns their names and values.
async fn create_unclean_volumes(cluster: &Cluster) -> Vec<(String, u64)> {
    let mut values = Vec::new();
    for name in (0..24).map(|index| format!("volume-{index}")) {
        cluster.create_volume(&name, false).await.unwrap();
        values.push((name.clone(), cluster.write(WRITER, &name, 0..1).await.unwrap()));
        cluster.end_attachment(&name).await;
    }
    values
}

/// Returns the number of matching messages from now on.
fn count_messages(cluster: &Cluster, matches: fn(&Message) -> bool) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let observed_count = count.clone();
    (cluster.network()).add_observer(move |message| {
        observed_count.update(|it| it + usize::from(matches(message)))
    });
    count
}

fn is_listing(message: &Message) -> bool {
    message.is_request::<ListEntries>() || message.is_request::<ListVolumeEntries>()
}

/// Returns the groups of exactly these members, which must be in ascending order.
fn list_groups_of(cluster: &Cluster, names: [&str; 3]) -> Vec<GroupId> {
    let group_ids = (0..cluster.borrow_state().group_count()).map(GroupId::new);
    let group_ids =
        Vec::from_iter(group_ids.filter(|&group_id| {
            BTreeSet::from(cluster.list_member_names(group_id)).iter().eq(names)
        }));
    assert!(!group_ids.is_empty(), "names={names:?}");
    group_ids
}

/// Returns whether `node-0` has a floor of the volume in each of `group_ids`, without duplicates.
fn list_floor_states(
    cluster: &Cluster,
    volume_name: &str,
    group_ids: &[GroupId],
) -> BTreeSet<bool> {
    let volume_id = cluster.borrow_state().find_volume(volume_name).unwrap().volume_id;
    let node = cluster.get_node("node-0").unwrap();
    group_ids.iter().map(|&id| node.get_floor(volume_id, id) > AttachEpoch::ZERO).collect()
}

fn read_more_groups_than_journal_has_floors(options: ClusterOptions) {
    Cluster::run(options, async |cluster| {
        cluster.kill_process("node-2");
        let values = create_unclean_volumes(&cluster).await;

        // The limit is 1,024 floors.
        for (name, value) in values {
            read_unwritten_blocks(&cluster, &name).await;
            assert_eq!(cluster.read(READER, &name, 0..1).await.unwrap(), [value]);
        }

        assert!(sum_counter(&cluster, |counters| counters.merged_floor_count) > 0);
        cluster.start_process("node-2");
        cluster.wait_until_healed().await;
    });
}

#[test]
fn reads_more_unclean_volumes_and_groups_than_journal_has_floors() {
    for cluster_version in [ClusterVersion::V4, ClusterVersion::V5] {
        let options = ClusterOptions { cluster_version, ..create_options(100, 64) };
        read_more_groups_than_journal_has_floors(options);
    }
}

#[test]
fn merges_volume_of_read_that_finds_no_space_for_its_floor() {
    for cluster_version in [ClusterVersion::V4, ClusterVersion::V5] {
        read_more_groups_than_journal_has_floors(ClusterOptions {
            cluster_version,
            configure_node: |config, _| config.floor_merge_fraction = 2.0,
            ..create_options(100, 64)
        });
    }
}

#[test]
fn merges_floors_with_fewer_listings_than_groups() {
    Cluster::run(create_options(100, 4096), async |cluster| {
        cluster.kill_process("node-2");
        let values = create_unclean_volumes(&cluster).await;
        let listing_count = count_messages(&cluster, is_listing);

        join_all(values.iter().map(|(name, _)| read_unwritten_blocks(&cluster, name))).await;

        assert_eq!(sum_counter(&cluster, |counters| counters.merged_floor_count), 2 * 24);
        assert!(listing_count.get() < 2048, "listing_count={listing_count:?}");
    });
}

#[test]
fn raises_floors_of_large_discard_with_few_requests_per_member() {
    Cluster::run(create_options(100, 64), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        cluster.write(WRITER, VOLUME, 0..1).await.unwrap();
        cluster.kill_process("node-2");
        cluster.end_attachment(VOLUME).await;
        let request_count = count_messages(&cluster, |message| {
            message.is_request::<RaiseFloor>()
                || message.is_request::<RaiseFloors>()
                || message.is_request::<CheckReboot>()
        });

        let blocks = BLOCKS_PER_STRIPE as u64..1000 * BLOCKS_PER_STRIPE as u64;
        cluster.discard(READER, VOLUME, convert_to_pages(blocks)).await.unwrap();

        let group_ids = list_groups_of(&cluster, NODES);
        assert_eq!(list_floor_states(&cluster, VOLUME, &group_ids), [true].into());
        assert!(request_count.get() < 64, "request_count={request_count:?}");
    });
}

#[test]
fn replaces_member_without_storing_or_listing_floors_of_each_group() {
    let options = ClusterOptions { node_slot_counts: vec![100; 4], ..create_options(100, 1024) };
    Cluster::run(options, async |cluster| {
        // The unclean marks outlast the replacement.
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<ReportResolved>);
        let joined_ids = list_groups_of(&cluster, ["node-1", "node-2", "node-3"]);
        cluster.kill_process("node-3");
        let values = create_unclean_volumes(&cluster).await;
        join_all(values.iter().map(|(name, _)| read_unwritten_blocks(&cluster, name))).await;
        assert_eq!(list_floor_states(&cluster, "volume-0", &joined_ids), [true].into());
        let listing_count = count_messages(&cluster, is_listing);

        cluster.remove_node("node-3").await.unwrap();

        let is_replaced =
            |index| !cluster.list_member_names(GroupId::new(index)).contains(&"node-3".into());
        wait_until_equal(|| (0..1024).all(is_replaced), true).await;
        assert!(listing_count.get() < 256, "listing_count={listing_count:?}");
        assert_eq!(list_floor_states(&cluster, "volume-0", &joined_ids), [false].into());
        cluster.kill_process("node-2");
        for (name, value) in values {
            read_unwritten_blocks(&cluster, &name).await;
            assert_eq!(cluster.read(READER, &name, 0..1).await.unwrap(), [value]);
        }
    });
}

/// Keeps `node-1` from listing the groups that it shares with `node-0` and the stopped `node-3`.
fn assert_merge_omits_groups(prevent_listing: impl AsyncFn(&Rc<Cluster>)) {
    let options = ClusterOptions {
        node_slot_counts: vec![100; 4],
        configure_node: |config, _| config.floor_merge_fraction = 0.0,
        ..create_options(100, 64)
    };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        let value = cluster.write(WRITER, VOLUME, 0..1).await.unwrap();
        cluster.kill_process("node-3");
        cluster.end_attachment(VOLUME).await;
        assert_eq!(cluster.read(READER, VOLUME, 0..1).await.unwrap(), [value]);
        let volume_id = cluster.borrow_state().find_volume(VOLUME).unwrap().volume_id;
        let listed_ids = list_groups_of(&cluster, ["node-0", "node-2", "node-3"]);
        let mut indexes = (1..).map(|index| index * BLOCKS_PER_STRIPE as u32);
        let index = indexes.find(|&index| {
            let block_index = BlockIndex::new(index);
            let key = BlockKey { volume_id, block_index, layer_id: LayerId::ZERO };
            listed_ids.contains(&cluster.compute_group_id(key))
        });
        let index = u64::from(index.unwrap());
        prevent_listing(&cluster).await;

        cluster.read(READER, VOLUME, convert_to_pages(index..index + 1)).await.unwrap();

        wait_until_equal(|| list_floor_states(&cluster, VOLUME, &listed_ids), [true].into()).await;
        let omitted_ids = list_groups_of(&cluster, ["node-0", "node-1", "node-3"]);
        assert_eq!(list_floor_states(&cluster, VOLUME, &omitted_ids), [false].into());
    });
}

#[test]
fn leaves_groups_of_failed_listing_out_of_merged_floor() {
    assert_merge_omits_groups(async |cluster| {
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_request::<ListVolumeEntries>() && message.is_to("node-1")
        });
    });
}

#[test]
fn leaves_groups_in_which_partner_abstains_out_of_merged_floor() {
    assert_merge_omits_groups(async |cluster| {
        cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
        cluster.reboot_machine("node-1");
        cluster.start_process("node-1");
        sleep(Duration::from_secs(20)).await;
    });
}

#[test]
fn leaves_unlisted_group_out_of_merged_floor_across_power_loss() {
    merge_floors_beside_missed_write(ClusterVersion::V4, false);
}

#[test]
fn leaves_missed_write_out_of_merged_floor_across_power_loss() {
    merge_floors_beside_missed_write(ClusterVersion::V5, true);
}

/// Only the listing of a whole volume can supply the write that `node-0` has missed.
fn merge_floors_beside_missed_write(cluster_version: ClusterVersion, expects_floor: bool) {
    let options = ClusterOptions {
        cluster_version,
        configure_node: |config, _| config.floor_merge_fraction = 0.0,
        ..create_options(100, 8)
    };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        let volume_id = cluster.borrow_state().find_volume(VOLUME).unwrap().volume_id;
        let key = BlockKey { volume_id, block_index: BlockIndex::ZERO, layer_id: LayerId::ZERO };
        let group_id = key.compute_group_id(8);
        cluster.kill_process("node-0");
        let value = cluster.write(WRITER, VOLUME, 0..1).await.unwrap();
        cluster.kill_process("node-2");
        cluster.end_attachment_without_majority(VOLUME).await;
        cluster.network().add_rule(RuleAction::Drop, move |message| {
            let listing = message.decode_request::<ListEntries>();
            listing.is_some_and(|listing| listing.group.group_id == group_id)
                || message.is_request::<ReadEntries>()
        });
        cluster.start_process("node-0");

        let other_indexes =
            (1..40).map(|index| index * BLOCKS_PER_STRIPE as u32).filter(|&index| {
                BlockKey { block_index: BlockIndex::new(index), ..key }.compute_group_id(8)
                    != group_id
            });
        for block_index in other_indexes.map(u64::from) {
            let pages = convert_to_pages(block_index..block_index + 1);
            cluster.read(READER, VOLUME, pages).await.unwrap();
        }
        wait_until_equal(|| get_counters(&cluster, "node-0").merged_floor_count > 0, true).await;
        sleep(Duration::from_secs(1)).await;
        cluster.cut_power("node-0");
        cluster.start_process("node-0");
        cluster.confirm_node("node-0").await;

        let get_floor = || Some(cluster.get_node("node-0")?.get_floor(volume_id, group_id));
        wait_until_equal(|| Some(get_floor()? > AttachEpoch::ZERO), Some(expects_floor)).await;
        let has_entry = cluster.get_node("node-0").unwrap().store().get_state(key).is_some();
        assert_eq!(has_entry, expects_floor);
        cluster.network().remove_faults();
        assert_eq!(cluster.read(READER, VOLUME, 0..1).await.unwrap(), [value]);
    });
}

#[test]
fn merges_floors_without_waiting_for_groups_whose_partners_are_both_silent() {
    [ClusterVersion::V4, ClusterVersion::V5].into_iter().for_each(merge_floors_beside_silent_nodes);
}

fn merge_floors_beside_silent_nodes(cluster_version: ClusterVersion) {
    let options = ClusterOptions {
        cluster_version,
        node_slot_counts: vec![100; 4],
        configure_node: |config, _| config.floor_merge_fraction = 0.0,
        ..create_options(100, 1024)
    };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        cluster.write(WRITER, VOLUME, 0..1).await.unwrap();
        ["node-2", "node-3"].into_iter().for_each(|name| cluster.pause_process(name));
        cluster.end_attachment_without_majority(VOLUME).await;
        sleep(Duration::from_secs(30)).await;
        let volume_id = cluster.borrow_state().find_volume(VOLUME).unwrap().volume_id;

        for block_index in (1..1024).map(|index| BlockIndex::new(index * BLOCKS_PER_STRIPE as u32))
        {
            let key = BlockKey { volume_id, block_index, layer_id: LayerId::ZERO };
            let names = cluster.list_member_names(key.compute_group_id(1024));
            if names.contains(&"node-0".into()) && names.contains(&"node-1".into()) {
                let index = u64::from(block_index.get());
                cluster.read(READER, VOLUME, convert_to_pages(index..index + 1)).await.unwrap();
            }
        }
        sleep(Duration::from_secs(15)).await;

        assert!(get_counters(&cluster, "node-0").merged_floor_count > 0);
        // A merge that waits ends after the reads, which then raise about 300 floors one by one.
        let raised_count = get_counters(&cluster, "node-0").raised_floor_count;
        assert!(raised_count < 100, "raised_count={raised_count}");
    });
}

#[test]
fn reads_groups_with_majority_while_floors_of_groups_without_one_would_fill_journal() {
    let options = ClusterOptions { node_slot_counts: vec![100; 4], ..create_options(100, 256) };
    Cluster::run(options, async |cluster| {
        let names = Vec::from_iter((0..24).map(|index| format!("volume-{index}")));
        for name in &names {
            cluster.create_volume(name, false).await.unwrap();
            cluster.write(WRITER, name, 0..1).await.unwrap();
        }
        ["node-2", "node-3"].into_iter().for_each(|name| cluster.kill_process(name));
        join_all(names.iter().map(|name| cluster.end_attachment_without_majority(name))).await;

        // The limit is 1,024 floors. Each node has 64 groups without a partner.
        for name in &names {
            let volume_id = cluster.borrow_state().find_volume(name).unwrap().volume_id;
            for block_index in (1..400).map(|index| index * BLOCKS_PER_STRIPE as u32) {
                let (index, block_index) = (u64::from(block_index), BlockIndex::new(block_index));
                let key = BlockKey { volume_id, block_index, layer_id: LayerId::ZERO };
                let members = cluster.list_member_names(cluster.compute_group_id(key));
                if members.contains(&"node-0".into()) && members.contains(&"node-1".into()) {
                    let result = cluster.read(READER, name, convert_to_pages(index..index + 1));
                    assert_eq!(result.await.unwrap(), [0; 16]);
                }
            }
        }
    });
}

/// Stops all nodes but `node-0` and `partner_name`, detaches `volume_name`, and reads one unwritten
/// block in each group of those two.
async fn read_groups_of_pair(cluster: &Rc<Cluster>, volume_name: &str, partner_name: &str) {
    for name in &cluster.list_node_names()[1..] {
        if name == partner_name { cluster.start_process(name) } else { cluster.kill_process(name) }
    }
    cluster.end_attachment_without_majority(volume_name).await;
    let volume_id = cluster.borrow_state().find_volume(volume_name).unwrap().volume_id;
    let mut group_ids = BTreeSet::new();
    for block_index in (1..1024).map(|index| index * BLOCKS_PER_STRIPE as u32) {
        let (index, block_index) = (u64::from(block_index), BlockIndex::new(block_index));
        let key = BlockKey { volume_id, block_index, layer_id: LayerId::ZERO };
        let group_id = cluster.compute_group_id(key);
        let members = cluster.list_member_names(group_id);
        if ["node-0", partner_name].iter().all(|&name| members.contains(&name.into()))
            && group_ids.insert(group_id)
        {
            cluster.read(READER, volume_name, convert_to_pages(index..index + 1)).await.unwrap();
        }
    }
}

/// These nodes have space for one set of excluded groups.
#[test]
fn reads_groups_with_majority_after_more_outages_than_excluded_sets_fit() {
    let options = ClusterOptions { node_slot_counts: vec![100; 4], ..create_options(100, 4096) };
    Cluster::run(options, async |cluster| {
        let names = Vec::from_iter((0..8).map(|index| format!("volume-{index}")));
        for name in &names {
            cluster.create_volume(name, false).await.unwrap();
            cluster.write(WRITER, name, 0..1).await.unwrap();
        }

        for (index, name) in names.iter().enumerate() {
            read_groups_of_pair(&cluster, name, if index < 3 { "node-1" } else { "node-2" }).await;
        }

        // The second set has made the node merge the first volume again, which frees sets in general.
        let group_ids = list_groups_of(&cluster, ["node-0", "node-2", "node-3"]);
        wait_until_equal(|| list_floor_states(&cluster, &names[0], &group_ids), [true].into())
            .await;
    });
}

#[test]
fn raises_floor_although_partner_listing_ends_after_refusal() {
    Cluster::run(create_options(100, 8), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        cluster.write(WRITER, VOLUME, 0..1).await.unwrap();
        cluster.kill_process("node-2");
        cluster.end_attachment(VOLUME).await;
        let delay = cluster.get_node("node-0").unwrap().cluster().config().call_timeout * 4 / 5;
        let rule_id = (cluster.network())
            .add_rule(RuleAction::Hold, |message| message.is_request::<ListEntries>());

        // No retry arrives, so only the listings of the refused requests can raise the floors.
        let read = cluster.read(READER, VOLUME, convert_to_pages(1..2));
        tokio::time::timeout(delay / 2, read).await.unwrap_err();
        cluster.network().add_rule(RuleAction::Drop, |message| message.is_request::<RaiseFloor>());
        sleep(delay / 2).await;
        cluster.network().remove_rule(rule_id);

        wait_until_equal(|| sum_counter(&cluster, |counters| counters.raised_floor_count), 2).await;
    });
}

#[test]
fn reads_unwritten_block_of_large_volume_while_syncs_of_member_take_seconds() {
    const BLOCK_COUNT: u64 = 12 << 10;
    let options = ClusterOptions {
        check_interval: Duration::from_hours(1),
        ..create_options(2 * BLOCK_COUNT as u32, 1)
    };
    Cluster::run(options, async |cluster| {
        for name in [VOLUME, "other"] {
            cluster.create_volume(name, false).await.unwrap();
        }
        let writes =
            (0..BLOCK_COUNT).map(|index| cluster.write(WRITER, VOLUME, index * 16..index * 16 + 1));
        stream::iter(writes).for_each_concurrent(64, |write| write.map(|it| _ = it.unwrap())).await;
        cluster.write(WRITER, "other", 0..1).await.unwrap();
        cluster.kill_process("node-2");
        cluster.end_attachment(VOLUME).await;
        // A listing has a dozen pages, and the log always has a frame in flight and a next one.
        let latency = Duration::from_secs(3);
        cluster.get_disk("node-1").set_latency(latency..=latency);
        let writers = (0..4).map(async |index| {
            sleep(latency / 4 * index as u32).await;
            loop {
                cluster.write(WRITER, "other", index * 16..index * 16 + 1).await.ok();
            }
        });
        let read = async {
            sleep(Duration::from_secs(20)).await;
            cluster.read(READER, VOLUME, convert_to_pages(BLOCK_COUNT..BLOCK_COUNT + 1)).await
        };

        tokio::select! {
            biased;
            result = read => assert_eq!(result.unwrap(), [0; 16]),
            _ = join_all(writers) => {}
        }
    });
}
