//! `schedule` and `scheduler run`.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use qblock_protection::read_unix_seconds;
use qblock_protocol::format_name_timestamp;

use super::streams::{receive_stream, send_stream};
use super::{SMALL_CLUSTER, list_snapshot_names, write_data};
use crate::support::{KillOnDrop, MIB, TestCluster, wait_until};

#[test]
fn keeps_newest_own_snapshots_with_two_schedulers_and_pauses_near_quota() {
    let cluster = TestCluster::start(SMALL_CLUSTER);
    cluster.run("pool create show");
    cluster.run("pool create tight --quota 4MiB");
    cluster.run("pool set show --trash-retention 1s");
    for (name, pool) in [("disk", "show"), ("deleted", "show"), ("large", "tight")] {
        cluster.run(&format!("volume create {name} --size 8MiB --pool {pool}"));
    }
    write_data(&cluster, "large", 0, 4 * MIB - (128 << 10));
    wait_until(
        || cluster.run_json("pool list")[1]["used_bytes"].clone(),
        |bytes| bytes.as_u64() > Some(3900 << 10),
    );
    cluster.run("volume delete deleted --yes");
    let manual_name = "often-20200101T000000Z";
    cluster.run(&format!("snapshot create disk@{manual_name}"));
    cluster.assert_fails("schedule create often --pool show --every 9s --keep 1", "10s");
    cluster.run("schedule create often --pool show --every 10s --keep 1");
    cluster.run("schedule create paused --pool tight --every 10s --keep 1");
    let _second_scheduler = cluster.start_service("scheduler run");

    let mut seen_names = BTreeSet::new();
    let count_replaced = || {
        let names = list_snapshot_names(&cluster, "disk");
        assert_eq!(names[0], manual_name);
        seen_names.extend(names[1..].iter().cloned());
        if names.len() == 2 { seen_names.len() - 1 } else { 0 }
    };
    wait_until(count_replaced, |&count| count > 0);

    assert!(seen_names.iter().all(|name| name.starts_with("often-") && name.ends_with("0Z")));
    assert_eq!(list_snapshot_names(&cluster, "large"), [""; 0]);
    let schedules = cluster.run_json("schedule list");
    assert!(schedules[0]["snapshot_age_seconds"].is_u64(), "schedules={schedules}");
    assert!(schedules[1]["pause_reason"].as_str().unwrap().contains("quota"));
    wait_until(|| cluster.run_json("trash list"), |trash| trash.as_array().unwrap().is_empty());
    cluster.run("schedule delete often");
    assert!(list_snapshot_names(&cluster, "disk").len() >= 2);
}

#[test]
fn takes_no_snapshot_of_received_volume_until_it_is_written() {
    let cluster = TestCluster::start(SMALL_CLUSTER);
    cluster.run("pool create show");
    cluster.run("volume create disk --size 1MiB --pool show");
    cluster.run("snapshot create disk@full");
    receive_stream(&cluster, "restored --pool show", &send_stream(&cluster, "disk@full")).unwrap();
    write_data(&cluster, "disk", 0, MIB);
    cluster.run("schedule create often --pool show --every 10s --keep 100");
    let count_snapshots = |name| list_snapshot_names(&cluster, name).len();

    // Every volume is due once between two snapshots of another.
    wait_until(|| count_snapshots("disk"), |&count| count >= 3);

    assert_eq!(list_snapshot_names(&cluster, "restored"), ["full"]);
    let name = list_snapshot_names(&cluster, "disk").pop().unwrap();
    let increment = send_stream(&cluster, &format!("disk@{name} --from disk@full"));
    receive_stream(&cluster, "restored", &increment).unwrap();
    write_data(&cluster, "restored", 0, MIB);
    wait_until(|| count_snapshots("restored"), |&count| count >= 3);

    for stream in [send_stream(&cluster, "disk@full"), increment] {
        receive_stream(&cluster, "pruned --pool show", &stream).unwrap();
    }
    cluster.run(&format!("snapshot delete pruned@{name} --yes"));
    wait_until(|| count_snapshots("pruned"), |&count| count >= 2);
}

/// Starts a scheduler whose wall clock has the offset that `offset_path` contains at each reading.
fn start_skewed_scheduler(cluster: &TestCluster, offset_path: &Path) -> KillOnDrop {
    let mut command = cluster.create_command("scheduler run");
    // The dynamic linker expands `$LIB`.
    command.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1");
    command.env("FAKETIME_TIMESTAMP_FILE", offset_path).env("QBLOCK_LOG", "error");
    command.envs(["FAKETIME_NO_CACHE", "FAKETIME_DONT_FAKE_MONOTONIC"].map(|name| (name, "1")));
    KillOnDrop(command.env("FAKETIME_DISABLE_SHM", "1").spawn().unwrap())
}

#[test]
#[ignore = "requires faketime"]
fn creates_one_snapshot_in_each_period_despite_kills_and_clock_jumps_of_two_schedulers() {
    let cluster = TestCluster::start(SMALL_CLUSTER);
    cluster.kill_process("scheduler-0");
    cluster.run("pool create show");
    cluster.run("volume create disk --size 8MiB --pool show");
    cluster.run("snapshot create disk@manual");
    cluster.run("schedule create often --pool show --every 10s --keep 2");
    let offset_path = cluster.resolve_path("clock-offset");
    let set_clock_offset = |offset: &str| {
        fs::write(offset_path.with_extension("new"), offset).unwrap();
        fs::rename(offset_path.with_extension("new"), &offset_path).unwrap();
    };
    let mut scheduled_names = BTreeSet::new();
    let mut wait_for_next_snapshot = || {
        let previous_count = scheduled_names.len();
        let is_rotated = || {
            let names = list_snapshot_names(&cluster, "disk");
            assert_eq!(names[0], "manual");
            scheduled_names.extend(names[1..].iter().cloned());
            assert!(names.len() > scheduled_names.len().min(2), "names={names:?}");
            scheduled_names.len() > previous_count && names.len() <= 3
        };
        wait_until(is_rotated, |&is_rotated| is_rotated);
    };

    for [first_offset, second_offset] in [["+0", "+1d"], ["+3h", "-30"]] {
        set_clock_offset(first_offset);
        let _schedulers = [(); 2].map(|()| start_skewed_scheduler(&cluster, &offset_path));
        wait_for_next_snapshot();
        set_clock_offset(second_offset);
        wait_for_next_snapshot();
    }

    // A name is the start of its period on the leader's clock, so no period has two snapshots.
    let latest_name = format!("often-{}", format_name_timestamp(read_unix_seconds()));
    let is_valid = |name: &String| name.ends_with("0Z") && *name <= latest_name;
    assert!(scheduled_names.iter().all(is_valid), "scheduled_names={scheduled_names:?}");
}
