//! Nearly full and full clusters, and the return of their space.

use std::process::Command;

use qblock_nbd::ErrorCode;
use qblock_protocol::{BLOCK_BYTES, PAGE_BYTES};
use serde_json::Value;

use crate::support::{
    MIB, TestCluster, TestVolume, VerifiedVolume, generate_data, sum_node_field, wait_until,
};

/// Writes from offset 0 until not even one block fits, and returns the acknowledged data.
fn fill_volume(volume: &TestVolume, seed: u64) -> Vec<u8> {
    let mut content = Vec::new();
    for request_bytes in [MIB, BLOCK_BYTES] {
        let error = loop {
            let data = generate_data(seed + content.len() as u64, request_bytes);
            match volume.write(content.len(), &data) {
                Ok(()) => content.extend_from_slice(&data),
                Err(error) => break error,
            }
        };
        assert_eq!(error.get_code(), Some(ErrorCode::NoSpace), "{error}");
    }
    content
}

#[test]
fn keeps_used_space_constant_through_five_overwrites_at_85_percent() {
    const QUOTA_MIB: usize = 128;
    const LIVE_MIB: usize = (6 * QUOTA_MIB * 85).div_ceil(3 * 100);
    let cluster = TestCluster::start(&format!("--nodes 6 --quota {QUOTA_MIB}MiB"));
    let mut volume = VerifiedVolume::create(&cluster, "disk", LIVE_MIB);

    volume.run_load(|progress| progress.wait_for_writes(5 * LIVE_MIB * MIB));

    volume.verify_content();
    cluster.wait_until_replicated();
    cluster.wait_for_live_bytes(LIVE_MIB * MIB);
    for index in 0..6 {
        assert!(cluster.count_file_bytes(&format!("node-{index}")) <= QUOTA_MIB * MIB);
    }
}

#[test]
fn refuses_whole_requests_and_keeps_working_at_its_quota() {
    let cluster = TestCluster::start("--nodes 4 --quota 48MiB");

    check_full_cluster(&cluster, || {});
}

#[test]
#[ignore = "requires root, loop devices and e2fsprogs"]
fn refuses_whole_requests_and_keeps_working_on_filesystem_filled_by_another_program() {
    check_full_filesystem("mkfs.ext4 -q -m 0 -b 4096");
}

#[test]
#[ignore = "requires root, loop devices and xfsprogs"]
fn refuses_whole_requests_and_keeps_working_on_full_xfs() {
    check_full_filesystem("mkfs.xfs -q");
}

#[test]
#[ignore = "requires root, loop devices and btrfs-progs"]
fn refuses_whole_requests_and_keeps_working_on_full_btrfs() {
    check_full_filesystem("mkfs.btrfs -q");
}

/// Creates the nodes anew on a filesystem that `format_command` creates, and fills it.
///
/// Without the other file it holds all three quotas, so no node can take another's space.
fn check_full_filesystem(format_command: &str) {
    let cluster = TestCluster::start("--nodes 3 --quota 256MiB");
    cluster.run("cluster down");
    let _unmount = UnmountOnDrop(&cluster);
    cluster.run_script(&format!("truncate --size 1G nodes.img; {format_command} nodes.img"));
    cluster.run_script(
        "mkdir mount; mount -o loop nodes.img mount; rm -r cluster/{controller,node}-*/data
         fallocate --length 700M mount/other
         for name in node-0 node-1 node-2; do
             mkdir mount/$name; ln -s $PWD/mount/$name cluster/$name/data
         done",
    );
    cluster.run("cluster up --detach");

    check_full_cluster(&cluster, || {
        drop(cluster.run_script("! cat /dev/zero >> mount/other; sync -f mount"))
    });

    cluster.run_script("rm mount/other; sync -f mount");
    let (volume, data) = (cluster.create_volume("later", "24MiB"), generate_data(1, 24 * MIB));
    wait_until(|| volume.write(0, &data).is_ok(), |&is_written| is_written);
    volume.assert_content(0, &data);
}

struct UnmountOnDrop<'a>(&'a TestCluster);

impl Drop for UnmountOnDrop<'_> {
    fn drop(&mut self) {
        Command::new("umount").arg("--lazy").arg(self.0.resolve_path("mount")).status().unwrap();
    }
}

/// Calls `limit_space` after the first writes, fills the cluster, and checks every operation.
fn check_full_cluster(cluster: &TestCluster, limit_space: impl FnOnce()) {
    let mut busy = VerifiedVolume::create(cluster, "busy", 8);
    let volume = cluster.create_volume("disk", "256MiB");
    volume.write_all(0, &generate_data(1, 12 * MIB));
    limit_space();
    let mut content = fill_volume(&volume, 2);

    // The request starts with a patch and overwrites, and continues with new blocks in many groups.
    let refused = volume.write(content.len() - MIB - PAGE_BYTES, &generate_data(3, 12 * MIB));
    assert_eq!(refused.unwrap_err().get_code(), Some(ErrorCode::NoSpace));
    let full_bytes = content.len();
    content.resize(full_bytes + 12 * MIB, 0);
    volume.assert_content(0, &content);

    busy.run_load(|progress| progress.wait_for_writes(16 * MIB));
    cluster.kill_all_processes();
    cluster.run("cluster up --detach");
    busy.run_load(|progress| progress.wait_for_writes(4 * MIB));
    busy.verify_content();

    let volume = cluster.open_volume(0, "disk");
    let mut write = |offset: usize, length| {
        let data = generate_data(offset as u64, length);
        volume.write(offset, &data).unwrap();
        content[offset..][..length].copy_from_slice(&data);
    };
    write(8 * MIB, 2 * MIB);
    volume.trim(0, 8 * MIB).unwrap();
    write(full_bytes, 2 * MIB);
    cluster.run("volume delete busy --yes");
    cluster.wait_for_live_bytes(full_bytes - 6 * MIB);
    write(full_bytes + 2 * MIB, 8 * MIB);
    content[..8 * MIB].fill(0);
    volume.assert_content(0, &content);
    cluster.wait_until_replicated();
}

#[test]
fn returns_to_same_usable_space_after_each_of_twenty_deletions_with_restart() {
    let cluster = TestCluster::start("--nodes 3 --quota 32MiB");
    let mut kept = VerifiedVolume::create(&cluster, "kept", 1);
    cluster.run("volume create scratch --size 32MiB");
    let mut filled_sizes = Vec::new();

    kept.run_load(|_| {
        for cycle_index in 0..20 {
            let volume = cluster.open_volume(0, "scratch");
            let content = fill_volume(&volume, cycle_index);
            volume.assert_content(0, &content);
            filled_sizes.push(content.len());

            let (is_trimmed, node_name) =
                (cycle_index % 2 == 0, format!("node-{}", cycle_index % 3));
            if is_trimmed {
                volume.trim(0, 32 * MIB).unwrap();
                cluster.kill_process(&node_name);
            } else {
                volume.disconnect();
                cluster.run("volume delete scratch --yes");
                cluster.kill_process(&node_name);
                cluster.run("volume create scratch --size 32MiB");
            }
            cluster.start_process(&node_name);
            // The overwrites in progress take a varying part of up to another MiB.
            let count_required_bytes =
                || sum_node_field(&cluster.run_json("status"), "/required_bytes");
            wait_until(count_required_bytes, |&required_bytes| required_bytes <= 3 * 2 * MIB);
            cluster.wait_until_replicated();
        }
    });

    let is_constant = filled_sizes.iter().all(|&size| size == filled_sizes[0]);
    assert!(is_constant && filled_sizes[0] >= 19 * MIB, "filled_sizes={filled_sizes:?}");
    cluster.wait_for_live_bytes(MIB);
    kept.verify_content();
}

#[test]
fn keeps_surplus_copies_that_become_required_again_during_demotion() {
    let cluster = TestCluster::start("--nodes 4 --quota 128MiB");
    let mut idle = VerifiedVolume::create(&cluster, "idle", 32);
    let mut busy = VerifiedVolume::create(&cluster, "busy", 8);
    let wait_until_drained = |name: &str| {
        let is_drained = |node: &Value| node["name"] == name && node["state"] == "drained";
        wait_until(
            || cluster.run_json("node list"),
            |nodes| nodes.as_array().unwrap().iter().any(is_drained),
        );
    };
    cluster.run("node drain node-0");
    wait_until_drained("node-0");
    cluster.run("node cancel-drain node-0");

    // The surplus copies of node-0 take 25% of it. It demotes them while it joins their groups.
    busy.run_load(|_| {
        cluster.run("node drain node-1");
        cluster.run("config set high_water 20%");
        wait_until_drained("node-1");
    });

    let count_drops = || sum_node_field(&cluster.run_json("status"), "/counters/drops_surplus");
    wait_until(count_drops, |&drop_count| drop_count > 0);
    assert_eq!(cluster.run_fsck()["below_quorum_count"], 0);
    cluster.wait_until_replicated();
    ["node-1", "node-2"].into_iter().for_each(|name| cluster.kill_process(name));
    idle.verify_content();
    busy.verify_content();
}
