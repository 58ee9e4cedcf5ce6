//! `schedule` and `scheduler run`.

use std::collections::BTreeSet;

use super::{SMALL_CLUSTER, list_snapshot_names, write_data};
use crate::support::{MIB, TestCluster, wait_until};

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
