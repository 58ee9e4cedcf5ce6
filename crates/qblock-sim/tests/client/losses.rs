//! Reads and writes of the blocks in a volume's losses (R21).

use std::rc::Rc;
use std::time::Duration;

use futures::future::join3;
use qblock_client::admin::{AdminError, DoubtfulRange, Health, RebuildOptions};
use qblock_client::{Client, Extent, Volume, VolumeError};
use qblock_protocol::message::control::{AdminCommand, VolumeCommand};
use qblock_protocol::{BlockIndex, GroupId, RecordKind};
use qblock_quorum::QuorumError;
use qblock_sim::{Cluster, ClusterOptions, wait_until};
use tokio::time::sleep;

use crate::group_rebuild::{accept_losses, cut_off_controllers, erase_nodes, rebuild_groups};
use crate::support::{
    BLOCK, PAGE, STRIPE, TIMEOUT, assert_content, assert_zeros, create_clone, create_config,
    create_options, create_snapshot, generate_data, get_entry, get_head_key, open_as, write_data,
};

/// Ends within a page of its last block. A discard of this length lists the stored blocks first.
const DISK_BYTES: u64 = 40 * STRIPE + BLOCK + 512;
/// Several intervals of the nodes' purges.
const PURGE_DURATION: Duration = Duration::from_secs(10);

fn run_with_nodes(
    node_count: usize,
    is_multi_attach: bool,
    scenario: impl AsyncFnOnce(&Rc<Cluster>, &Client, Volume),
) {
    let options = ClusterOptions {
        configure_node: |config, _| config.membership.purge_interval = Duration::from_millis(500),
        ..create_options(&vec![1600; node_count])
    };
    Cluster::run(options, async |cluster| {
        let (name, size_bytes) = ("disk".into(), DISK_BYTES);
        let command =
            AdminCommand::CreateVolume { name, size_bytes, is_multi_attach, is_incomplete: false };
        cluster.administer(command).await.unwrap();
        let client = cluster.connect_client("rack-0", create_config("first"));
        scenario(&cluster, &client, client.open_volume("disk").await.unwrap()).await;
    });
}

/// Every group has the three nodes as its members.
fn run_scenario(scenario: impl AsyncFnOnce(&Rc<Cluster>, &Client, Volume)) {
    run_with_nodes(3, false, scenario);
}

/// Runs `writes` without `node-0`, erases the disks of the other two nodes, and rebuilds the groups.
async fn lose_writes(cluster: &Rc<Cluster>, writes: impl Future<Output = ()>) {
    cluster.wait_until_healed().await;
    cluster.kill_process("node-0");
    writes.await;
    erase_nodes(cluster, &["node-1", "node-2"]).await;
    cluster.start_process("node-0");
    rebuild_groups(cluster, RebuildOptions::default()).await.unwrap();
}

/// Leaves block 0 with the candidate of seed 1, and loses the first write of block 1.
async fn lose_two_blocks(cluster: &Rc<Cluster>, volume: &Volume) {
    write_data(volume, 0, BLOCK, 1).await;
    lose_writes(cluster, async { drop(write_data(volume, 0, 2 * BLOCK, 2).await) }).await;
}

#[track_caller]
pub fn assert_lost<T>(result: Result<T, VolumeError>, expected_name: &str, offset: u64) {
    let error = result.err();
    assert!(
        matches!(&error, Some(VolumeError::Quorum(QuorumError::BlockLost { volume_name, offset_bytes }))
            if (volume_name.as_str(), *offset_bytes) == (expected_name, offset)),
        "offset={offset} error={error:?}"
    );
}

/// Asserts that a read of the block at `offset` fails with a loss of the volume `disk`.
pub async fn assert_doubtful(volume: &Volume, offset: u64) {
    assert_lost(volume.read(offset, 512).await, "disk", offset);
}

async fn list_ranges(cluster: &Cluster, name: &str) -> Vec<(u64, u64, Option<bool>)> {
    let report = cluster.connect_admin().find_losses(name).await.unwrap();
    let convert = |range: DoubtfulRange| {
        (range.offset_bytes, range.offset_bytes + range.length_bytes, range.has_candidate)
    };
    report.into_iter().flat_map(|report| report.ranges).map(convert).collect()
}

fn count_tombstones(cluster: &Cluster) -> usize {
    let group_count = cluster.borrow_state().group_count();
    let nodes = cluster.list_running_nodes();
    (nodes.iter())
        .flat_map(|node| (0..group_count).flat_map(|index| node.list_entries(GroupId::new(index))))
        .filter(|(_, state)| state.record.kind == RecordKind::Tombstone)
        .count()
}

#[test]
fn fails_reads_of_rebuilt_groups_until_losses_are_accepted() {
    run_scenario(async |cluster, _, volume| {
        lose_two_blocks(cluster, &volume).await;

        let reader = open_as(cluster, "second", "disk").await;
        for offset in [0, BLOCK, 2 * BLOCK] {
            assert_doubtful(&volume, offset).await;
            assert_doubtful(&reader, offset).await;
        }
        let expected = [(0, BLOCK, Some(true)), (BLOCK, DISK_BYTES, Some(false))];
        assert_eq!(list_ranges(cluster, "disk").await, expected);
        cluster.wait_until_healed().await;
        let status = cluster.fetch_status().await.unwrap();
        assert_eq!(
            (status.health, status.volumes_with_losses),
            (Health::Degraded, vec!["disk".into()])
        );

        accept_losses(cluster, "disk").await.unwrap();

        for volume in [&volume, &reader] {
            assert_content(volume, 0, &generate_data(1, BLOCK)).await;
            assert_zeros(volume, BLOCK, BLOCK).await;
        }
        assert_eq!(list_ranges(cluster, "disk").await, []);
        assert!(cluster.fetch_status().await.unwrap().volumes_with_losses.is_empty());
    });
}

#[test]
fn fails_reads_through_client_that_only_members_inform() {
    run_scenario(async |cluster, _, volume| {
        let reader = open_as(cluster, "second", "disk").await;
        write_data(&volume, 0, BLOCK, 1).await;
        assert_content(&reader, 0, &generate_data(1, BLOCK)).await;

        lose_writes(cluster, async {
            write_data(&volume, 0, BLOCK, 2).await;
            assert_content(&reader, 0, &generate_data(2, BLOCK)).await;
            cut_off_controllers(cluster, "second");
        })
        .await;

        assert_doubtful(&reader, 0).await;
    });
}

#[test]
fn serves_other_groups_later_volumes_and_added_size() {
    run_with_nodes(6, false, async |cluster, _, volume| {
        for index in 0..40 {
            write_data(&volume, index * STRIPE, BLOCK, index).await;
        }
        crate::support::create_volume(cluster, "unused", false).await;
        cluster.wait_until_healed().await;
        let list_names = |offset| {
            cluster
                .list_member_names(cluster.compute_group_id(get_head_key(cluster, &volume, offset)))
        };
        let [first, second, _] = list_names(0);
        let is_lost =
            |offset| [&first, &second].iter().all(|name| list_names(offset).contains(name));
        let (lost_indexes, intact_indexes): (Vec<u64>, Vec<u64>) =
            (0..40).partition(|index| is_lost(index * STRIPE));
        assert!(!intact_indexes.is_empty());

        erase_nodes(cluster, &[&first, &second]).await;
        rebuild_groups(cluster, RebuildOptions::default()).await.unwrap();

        for index in lost_indexes {
            assert_doubtful(&volume, index * STRIPE).await;
        }
        for index in intact_indexes {
            assert_content(&volume, index * STRIPE, &generate_data(index, BLOCK)).await;
        }
        assert_eq!(cluster.fetch_status().await.unwrap().volumes_with_losses, ["disk"]);
        let size_bytes = 200 * STRIPE;
        cluster.administer_volume("disk", VolumeCommand::Resize { size_bytes }).await.unwrap();
        let resized = open_as(cluster, "second", "disk").await;
        for index in 41..200 {
            assert_zeros(&resized, index * STRIPE, PAGE).await;
        }
    });
}

#[test]
fn heals_block_only_by_write_of_all_its_bytes() {
    run_scenario(async |cluster, _, volume| {
        lose_two_blocks(cluster, &volume).await;
        let last_offset = 40 * STRIPE + BLOCK;

        for offset in [0, BLOCK] {
            assert_lost(volume.write(offset, generate_data(3, PAGE)).await, "disk", offset);
            assert_lost(volume.write(offset, generate_data(3, BLOCK - 1)).await, "disk", offset);
            assert_lost(volume.discard(offset, PAGE).await, "disk", offset);
            assert_doubtful(&volume, offset).await;
        }
        assert_lost(volume.write(0, generate_data(3, BLOCK + 1)).await, "disk", BLOCK);
        assert_lost(volume.write(last_offset, generate_data(3, 511)).await, "disk", last_offset);
        assert_doubtful(&volume, 0).await;

        let mut expected = write_data(&volume, 0, 2 * BLOCK, 4).await.to_vec();
        let last_data = write_data(&volume, last_offset, 512, 5).await;
        expected[..PAGE as usize].copy_from_slice(&write_data(&volume, 0, PAGE, 6).await);

        assert_content(&volume, 0, &expected).await;
        assert_content(&volume, last_offset, &last_data).await;
        assert_eq!(list_ranges(cluster, "disk").await, [(2 * BLOCK, last_offset, Some(false))]);
        accept_losses(cluster, "disk").await.unwrap();
        assert_content(&volume, 0, &expected).await;
    });
}

#[test]
fn patches_candidate_after_acceptance_under_same_attachment() {
    run_scenario(async |cluster, _, volume| {
        lose_two_blocks(cluster, &volume).await;
        assert_lost(volume.write(0, generate_data(3, PAGE)).await, "disk", 0);
        let attach_epoch = get_entry(cluster, &volume).attach_epoch;

        accept_losses(cluster, "disk").await.unwrap();

        let mut expected = generate_data(1, BLOCK).to_vec();
        expected[..PAGE as usize].copy_from_slice(&write_data(&volume, 0, PAGE, 3).await);
        assert_content(&volume, 0, &expected).await;
        assert_eq!(get_entry(cluster, &volume).attach_epoch, attach_epoch);
    });
}

#[test]
fn applies_write_that_was_merged_with_partial_write_of_doubtful_block() {
    run_scenario(async |cluster, _, volume| {
        lose_two_blocks(cluster, &volume).await;
        let data = generate_data(5, PAGE);

        // The second and third request wait for block 0, and then form one batch.
        let (first, second, third) = join3(
            volume.write(0, generate_data(3, BLOCK)),
            volume.write(BLOCK - PAGE, generate_data(4, 2 * PAGE)),
            volume.write(0, data.clone()),
        )
        .await;

        first.and(third).unwrap();
        assert_lost(second, "disk", BLOCK);
        assert_content(&volume, 0, &data).await;
    });
}

#[test]
fn keeps_tombstones_of_discarded_doubtful_blocks_until_acceptance() {
    run_scenario(async |cluster, _, volume| {
        lose_two_blocks(cluster, &volume).await;

        volume.discard(0, 2 * BLOCK).await.unwrap();
        cluster.wait_until_healed().await;
        sleep(PURGE_DURATION).await;

        assert_zeros(&volume, 0, 2 * BLOCK).await;
        accept_losses(cluster, "disk").await.unwrap();
        let check_purge =
            || (count_tombstones(cluster) == 0).then_some(()).ok_or("no purge".into());
        wait_until(TIMEOUT, check_purge).await;
        assert_zeros(&volume, 0, 2 * BLOCK).await;
    });
}

#[test]
fn heals_blocks_without_records_by_large_discard() {
    run_scenario(async |cluster, _, volume| {
        lose_two_blocks(cluster, &volume).await;

        volume.discard(0, DISK_BYTES).await.unwrap();

        assert_eq!(list_ranges(cluster, "disk").await, []);
        assert_zeros(&volume, 0, 2 * STRIPE).await;
    });
}

#[test]
fn reports_doubtful_blocks_as_data() {
    run_scenario(async |cluster, _, volume| {
        lose_two_blocks(cluster, &volume).await;
        volume.discard(2 * BLOCK, BLOCK).await.unwrap();

        let extents = volume.list_extents(0, 4 * BLOCK).await.unwrap();

        let expected = [(2 * BLOCK, false), (BLOCK, true), (BLOCK, false)]
            .map(|(length_bytes, is_hole)| Extent { length_bytes, is_hole });
        assert_eq!(extents, expected);
    });
}

#[test]
fn fails_reads_of_snapshots_clones_and_reverted_head() {
    run_scenario(async |cluster, client, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        create_clone(cluster, "disk", "earlier").await;
        lose_writes(cluster, async {}).await;
        let data = write_data(&volume, 0, BLOCK, 2).await;
        create_clone(cluster, "disk", "later").await;
        volume.close().await;

        for name in ["disk@earlier", "earlier"] {
            assert_doubtful(&client.open_volume(name).await.unwrap(), 0).await;
            assert_eq!(list_ranges(cluster, name).await[0], (0, BLOCK, Some(true)));
        }
        for name in ["disk@later", "later"] {
            let volume = client.open_volume(name).await.unwrap();
            assert_content(&volume, 0, &data).await;
            assert_doubtful(&volume, BLOCK).await;
        }
        let reports = cluster.connect_admin().list_losses().await.unwrap();
        let names = Vec::from_iter(reports.iter().map(|report| report.name.as_str()));
        assert_eq!(names, ["disk", "earlier", "later"]);
        let command = VolumeCommand::Revert { snapshot_name: "earlier".into(), is_forced: false };
        cluster.administer_volume("disk", command).await.unwrap();
        assert_doubtful(&client.open_volume("disk").await.unwrap(), 0).await;
    });
}

#[test]
fn keeps_tombstone_of_clone_over_doubtful_block_of_parent() {
    run_scenario(async |cluster, client, volume| {
        lose_two_blocks(cluster, &volume).await;
        create_clone(cluster, "disk", "clone").await;
        let clone = client.open_volume("clone").await.unwrap();
        assert_lost(clone.write(BLOCK, generate_data(3, PAGE)).await, "disk", BLOCK);

        clone.discard(0, 2 * BLOCK).await.unwrap();
        cluster.wait_until_healed().await;
        sleep(PURGE_DURATION).await;

        assert_zeros(&clone, 0, 2 * BLOCK).await;
        assert_doubtful(&clone, 2 * BLOCK).await;
    });
}

#[test]
fn does_not_flatten_parent_over_lost_first_write_of_clone() {
    run_scenario(async |cluster, client, volume| {
        let data = write_data(&volume, 0, BLOCK, 1).await;
        create_clone(cluster, "disk", "clone").await;
        let clone = client.open_volume("clone").await.unwrap();
        lose_writes(cluster, async { drop(write_data(&clone, 0, BLOCK, 2).await) }).await;
        accept_losses(cluster, "disk").await.unwrap();

        let result = cluster.flatten_volume("flatten", "clone").await;

        let Err(AdminError::Volume(error)) = result else { panic!("result={result:?}") };
        assert_lost(Err::<(), _>(error), "clone", 0);
        assert_lost(clone.read(0, 512).await, "clone", 0);
        accept_losses(cluster, "clone").await.unwrap();
        cluster.flatten_volume("flatten-2", "clone").await.unwrap();
        assert_content(&clone, 0, &data).await;
    });
}

#[test]
fn does_not_flatten_clone_whose_parent_has_lost_first_write() {
    run_scenario(async |cluster, client, volume| {
        lose_writes(cluster, async { drop(write_data(&volume, 0, BLOCK, 1).await) }).await;
        create_clone(cluster, "disk", "clone").await;

        let result = cluster.flatten_volume("flatten", "clone").await;

        assert!(result.is_err(), "result={result:?}");
        assert_doubtful(&client.open_volume("clone").await.unwrap(), 0).await;
    });
}

#[test]
fn lists_lost_change_through_client_that_only_members_inform() {
    run_scenario(async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        create_snapshot(cluster, "disk", "base").await;
        cluster.wait_until_healed().await;
        cluster.kill_process("node-0");
        write_data(&volume, BLOCK, BLOCK, 2).await;
        create_snapshot(cluster, "disk", "next").await;
        let snapshot = open_as(cluster, "second", "disk@next").await;
        cut_off_controllers(cluster, "second");
        erase_nodes(cluster, &["node-1", "node-2"]).await;
        cluster.start_process("node-0");
        let options = RebuildOptions { is_forced: true, ..RebuildOptions::default() };
        rebuild_groups(cluster, options).await.unwrap();

        let extents = snapshot.list_changes("base", BLOCK, BLOCK, 1).await.unwrap();

        assert!(extents[0].is_changed, "extents={extents:?}");
    });
}

#[test]
fn doubts_healed_block_again_after_next_loss_of_its_group() {
    run_scenario(async |cluster, _, volume| {
        lose_two_blocks(cluster, &volume).await;
        write_data(&volume, 0, BLOCK, 3).await;

        lose_writes(cluster, async { drop(write_data(&volume, 0, BLOCK, 4).await) }).await;

        assert_doubtful(&volume, 0).await;
    });
}

#[test]
fn refuses_acceptance_of_losses_that_were_added_after_its_listing() {
    run_scenario(async |cluster, _, volume| {
        lose_two_blocks(cluster, &volume).await;
        let listed_entry = get_entry(cluster, &volume);
        lose_writes(cluster, async {}).await;

        let result = cluster.connect_admin().accept_losses(&listed_entry, false).await;

        assert!(result.is_err_and(|error| error.to_string().contains("have changed")));
        assert_doubtful(&volume, 0).await;
    });
}

#[test]
fn shares_healed_blocks_between_writers_of_multi_attach_volume() {
    run_with_nodes(3, true, async |cluster, _, volume| {
        let other = open_as(cluster, "second", "disk").await;
        write_data(&other, 0, BLOCK, 1).await;
        lose_two_blocks(cluster, &volume).await;

        assert_lost(other.write(0, generate_data(3, PAGE)).await, "disk", 0);
        let mut expected = write_data(&volume, 0, BLOCK, 4).await.to_vec();
        expected[..PAGE as usize].copy_from_slice(&write_data(&other, 0, PAGE, 5).await);

        assert_content(&volume, 0, &expected).await;
        assert_doubtful(&other, BLOCK).await;
    });
}

#[test]
fn discards_only_doubtful_candidates_and_only_without_snapshots() {
    run_scenario(async |cluster, _, volume| {
        write_data(&volume, 2 * BLOCK, BLOCK, 3).await;
        lose_two_blocks(cluster, &volume).await;
        let data = write_data(&volume, 2 * BLOCK, BLOCK, 4).await;
        let admin = cluster.connect_admin();
        create_snapshot(cluster, "disk", "image").await;
        let result = admin.discard_candidates("disk", &volume).await;
        assert!(matches!(result, Err(AdminError::ZerosNeedNoSnapshots { .. })), "{result:?}");
        let command = VolumeCommand::DeleteSnapshot { snapshot_name: "image".into() };
        cluster.administer_volume("disk", command).await.unwrap();

        admin.discard_candidates("disk", &volume).await.unwrap();
        accept_losses(cluster, "disk").await.unwrap();

        assert_zeros(&volume, 0, 2 * BLOCK).await;
        assert_content(&volume, 2 * BLOCK, &data).await;
        assert!(!get_entry(cluster, &volume).is_in_loss(BlockIndex::ZERO));
    });
}

#[test]
fn discards_no_candidate_of_multi_attach_volume() {
    run_with_nodes(3, true, async |cluster, _, volume| {
        lose_two_blocks(cluster, &volume).await;

        let result = cluster.connect_admin().discard_candidates("disk", &volume).await;

        assert!(matches!(result, Err(AdminError::ZerosNeedOneWriter { .. })), "{result:?}");
        assert_eq!(list_ranges(cluster, "disk").await[0], (0, BLOCK, Some(true)));
    });
}
