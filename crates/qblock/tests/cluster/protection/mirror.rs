//! Mirroring between two clusters.

use std::thread;
use std::time::Duration;

use serde_json::Value;

use super::{
    BLOCK, SMALL_CLUSTER, assert_same_image, export_image, list_names, list_snapshot_names,
    trim_data, write_data,
};
use crate::support::{MIB, TestCluster, generate_data, wait_until};

fn start_sites() -> [TestCluster; 2] {
    let sites = [(); 2].map(|()| thread::spawn(|| TestCluster::start(SMALL_CLUSTER)));
    let sites = sites.map(|site| site.join().unwrap());
    sites[0].run("pool create show");
    sites
}

pub(super) fn format_mirror_command(source: &TestCluster) -> String {
    format!("mirror run --source {} --pool show --once", source.path().display())
}

/// Returns the number of copied bytes.
#[track_caller]
pub(super) fn run_cycle(source: &TestCluster, target: &TestCluster) -> usize {
    target.run_json(&format_mirror_command(source))["copied_bytes"].as_u64().unwrap() as usize
}

fn read_replica(site: &TestCluster) -> Value {
    site.run_json("mirror status")["volumes"][0].clone()
}

fn list_user_snapshots(site: &TestCluster, name: &str) -> Vec<String> {
    let mut names = list_snapshot_names(site, name);
    names.retain(|name| !name.starts_with("mirror-"));
    names
}

#[track_caller]
fn assert_refuses_writes(site: &TestCluster, name: &str) {
    let volume = site.open_volume(0, name);
    assert!(volume.write(0, &generate_data(1, 512)).is_err());
    volume.disconnect();
}

#[test]
fn follows_clones_snapshots_revert_rename_and_reused_names() {
    let [first, second] = &start_sites();
    first.run("volume create golden --size 8MiB");
    write_data(first, "golden", 0, 4 * MIB);
    first.run("snapshot create golden@v1");
    for name in ["a", "b", "c"] {
        first.run(&format!("volume clone golden@v1 {name} --pool show"));
    }
    trim_data(first, "a", 0, MIB);
    first.run("snapshot create a@kept");
    first.run("snapshot create b@nightly");

    assert_eq!(run_cycle(first, second), 4 * MIB);
    assert_eq!(second.run_json("volume info c")["parent"], "golden@v1");
    assert_refuses_writes(second, "a");
    second.assert_fails("snapshot revert a@kept --yes", "is a replica");
    write_data(first, "a", 4 * MIB, 3 * MIB);
    assert_eq!(run_cycle(first, second), 3 * MIB);
    assert_same_image((first, "a"), (second, "a"));

    first.run_until_success("snapshot revert a@kept --yes");
    first.run("volume resize a --size 16MiB");
    write_data(first, "a", 12 * MIB, BLOCK);
    first.run("snapshot delete b@nightly --yes");
    write_data(first, "b", 0, BLOCK);
    first.run("snapshot create b@nightly");
    first.run("volume flatten b");
    first.run_until_success("volume rename b renamed");
    first.run("volume delete c --yes");
    first.run("volume create c --size 1MiB --pool show");
    assert_eq!(run_cycle(first, second), 2 * BLOCK);

    for name in ["a", "a@kept", "renamed", "renamed@nightly", "c"] {
        assert_same_image((first, name), (second, name));
    }
    let status = second.run_json("mirror status");
    let names = list_names(&status["volumes"]);
    assert!(matches!(names[..], ["a", "c", _, "golden", "renamed"]), "names={names:?}");
    assert_eq!(status["volumes"][2]["role"], "orphaned");
    assert_same_image((first, "golden@v1"), (second, names[2]));
    first.run("snapshot delete a@kept --yes");
    assert_eq!(run_cycle(first, second), 0);
    assert_eq!(list_snapshot_names(first, "a").len(), 2);
    assert_eq!(list_snapshot_names(first, "a"), list_snapshot_names(second, "a"));
    for names in ["c temporary", "renamed c", "temporary renamed"] {
        first.run(&format!("volume rename {names}"));
    }
    // The next cycle would delete this snapshot.
    first.run(&format!("volume clone a@{} d --pool show", list_snapshot_names(first, "a")[0]));
    assert_eq!(run_cycle(first, second), 0);
    for name in ["c", "renamed", "d"] {
        assert_same_image((first, name), (second, name));
    }
}

#[test]
fn renames_kept_snapshots_whose_names_source_reuses() {
    let [first, second] = &start_sites();
    first.run("volume create golden --size 1MiB");
    let publish_image = || {
        write_data(first, "golden", 0, BLOCK);
        first.run("snapshot create golden@current");
        first.run("volume clone golden@current disk --pool show");
        run_cycle(first, second);
        export_image(first, "golden@current")
    };
    let earlier_image = publish_image();
    first.run("volume delete disk --yes");
    first.run("snapshot delete golden@current --yes");
    publish_image();
    second.run("snapshot create disk@nightly");
    write_data(first, "disk", 0, BLOCK);
    first.run("snapshot create disk@nightly");
    run_cycle(first, second);

    for name in ["golden@current", "disk", "disk@nightly"] {
        assert_same_image((first, name), (second, name));
    }
    assert!(export_image(second, "golden@current.old-0") == earlier_image);
    let own_name = format!("disk@{}", list_user_snapshots(second, "disk")[0]);
    assert!(own_name.starts_with("disk@nightly.old-"), "own_name={own_name}");
    assert_same_image((first, "golden@current"), (second, &own_name));

    first.run("volume delete disk --yes");
    first.run("volume delete golden --yes");
    run_cycle(first, second);
    let volumes = second.run_json("mirror status")["volumes"].take();
    assert!(volumes.as_array().unwrap().iter().all(|it| it["role"] == "orphaned"), "{volumes}");
}

#[test]
fn keeps_readers_of_unchanged_replica_and_of_its_expired_snapshot() {
    let [first, second] = &start_sites();
    first.run("volume create disk --size 1MiB --pool show");
    write_data(first, "disk", 0, MIB);
    run_cycle(first, second);
    let (image, name) = (export_image(first, "disk"), &list_snapshot_names(second, "disk")[0]);
    let snapshot = second.open_volume(0, &format!("disk@{name}"));
    let head = second.open_volume(0, "disk");
    let count_claims = || second.run_json("volume info disk")["claims"].as_array().unwrap().len();
    wait_until(count_claims, |&claim_count| claim_count == 2);

    first.run("snapshot create disk@unchanged");
    assert_eq!([run_cycle(first, second), run_cycle(first, second)], [0, 0]);
    assert!(list_snapshot_names(second, "disk").contains(name));
    head.assert_content(0, &image);
    assert_same_image((first, "disk@unchanged"), (second, "disk@unchanged"));

    write_data(first, "disk", 0, BLOCK);
    assert_eq!(run_cycle(first, second), BLOCK);
    wait_until(|| head.read(0, 512).is_err(), |&has_failed| has_failed);
    snapshot.assert_content(0, &image);
    snapshot.disconnect();
    let has_snapshot = || {
        run_cycle(first, second);
        list_snapshot_names(second, "disk").contains(name)
    };
    wait_until(has_snapshot, |&is_listed| !is_listed);
    assert_same_image((first, "disk"), (second, "disk"));
}

#[test]
fn promotes_last_complete_snapshot_and_fails_back_incrementally() {
    let [first, second] = &start_sites();
    first.run("volume create disk --size 32MiB --pool show");
    write_data(first, "disk", 0, 8 * MIB);
    run_cycle(first, second);
    let mirrored_image = export_image(first, "disk");
    write_data(first, "disk", 7 * MIB, 3 * MIB);
    let divergent_image = export_image(first, "disk");
    second.run("pool set show --quota 1MiB");
    wait_until(|| second.run_json("pool list"), |pools| pools[0]["is_full"] == true);
    second.assert_fails(&format_mirror_command(first), "out of space");
    assert!(second.run("status").contains("mirror cycle of pool \"show\" failed"));
    second.run("pool set show --quota 0");
    let mirror =
        second.start_service(&format!("{} --max-bandwidth 64KiB", format_mirror_command(first)));
    wait_until(|| read_replica(second), |replica| replica["is_receiving"] == true);
    drop(mirror);
    assert_eq!(list_snapshot_names(first, "disk").len(), 2);

    second.assert_fails("mirror promote disk", "--force");
    second.run("mirror promote disk --force");
    assert!(export_image(second, "disk") == mirrored_image);
    write_data(second, "disk", 20 * MIB, MIB);
    first.assert_fails(&format_mirror_command(second), "writable at both sites");
    first.run_until_success("mirror demote disk");
    first.assert_fails(&format_mirror_command(second), "mirror resync");
    first.run("mirror resync disk");
    assert_eq!(run_cycle(second, first), MIB);
    assert_same_image((first, "disk"), (second, "disk"));
    let [divergent_name] = &list_user_snapshots(first, "disk")[..] else {
        panic!("not one snapshot")
    };
    assert!(export_image(first, &format!("disk@{divergent_name}")) == divergent_image);

    // A planned switch, with both mirrors running.
    write_data(second, "disk", 0, BLOCK);
    second.run_until_success("mirror demote disk");
    assert_refuses_writes(second, "disk");
    first.assert_fails("mirror promote disk", "--force");
    assert_eq!([run_cycle(first, second), run_cycle(second, first)], [0, BLOCK]);
    let final_names = list_snapshot_names(second, "disk");
    run_cycle(second, first);
    assert_eq!(list_snapshot_names(second, "disk"), final_names);
    second.assert_fails("mirror promote disk", "--force");
    first.run("mirror promote disk");
    assert_same_image((first, "disk"), (second, "disk"));
    write_data(first, "disk", MIB, BLOCK);
    second.run("snapshot create disk@after-switch");
    assert_eq!(run_cycle(second, first), 0);
    // The divergent snapshot is new to the second site.
    assert_eq!(run_cycle(first, second), 3 * MIB + BLOCK);
    assert_same_image((first, "disk"), (second, "disk"));
    assert_eq!(read_replica(second)["role"], "following");
}

/// The delay of the kill grows until the cycle ends before it.
#[test]
fn promotes_image_of_source_after_kill_at_any_time() {
    let [first, second] = &start_sites();
    first.run("volume create disk --size 4MiB --pool show");
    run_cycle(first, second);
    let (mut previous_image, mut delay) = (export_image(first, "disk"), Duration::from_millis(40));
    let guest = first.open_volume(0, "disk");
    loop {
        guest.write_all(0, &generate_data(delay.as_millis() as u64, 4 * MIB));
        let mut mirror = second.start_service(&format_mirror_command(first));
        thread::sleep(delay);
        let exit_status = mirror.0.try_wait().unwrap();
        drop(mirror);

        second.run("mirror promote disk --force");

        let image = export_image(second, "disk");
        let is_current = guest.read(0, 4 * MIB).unwrap() == image;
        if let Some(exit_status) = exit_status {
            assert!(exit_status.success() && is_current, "exit_status={exit_status}");
            return;
        }
        assert!(is_current || image == previous_image, "delay={delay:?}");
        second.run_until_success("mirror resync disk");
        (previous_image, delay) = (image, delay * 3 / 2);
    }
}
