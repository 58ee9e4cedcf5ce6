//! What `status`, `fsck` and `block locate` report about healthy and damaged clusters.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use qblock_nbd::ErrorCode;
use serde_json::{Value, json};

use crate::support::{MIB, TestCluster, generate_data, wait_until};

/// Inverts the first byte of every occurrence of `pattern` in the files of `directory`.
fn corrupt_occurrences(directory: &Path, pattern: &[u8]) {
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        let file = OpenOptions::new().write(true).open(&path).unwrap();
        for (offset, window) in fs::read(&path).unwrap().windows(pattern.len()).enumerate() {
            if window[0] == pattern[0] && window == pattern {
                file.write_all_at(&[!pattern[0]], offset as u64).unwrap();
            }
        }
        file.sync_all().unwrap();
    }
}

fn list_field<'a>(objects: &'a Value, field: &str) -> Vec<&'a Value> {
    objects.as_array().unwrap().iter().map(|object| &object[field]).collect()
}

#[test]
fn reports_three_required_copies_of_each_written_block() {
    let cluster = TestCluster::start("--nodes 5 --racks 3 --quota 64MiB");
    let volume = cluster.create_volume("disk", "16MiB");
    volume.write_all(0, &generate_data(1, 9 * MIB));
    volume.trim(8 * MIB, MIB).unwrap();

    assert_eq!(cluster.wait_until_replicated()["block_count"], 128);

    let sum_required_bytes = |status: &Value| -> u64 {
        list_field(&status["nodes"], "required_bytes").into_iter().flat_map(Value::as_u64).sum()
    };
    let status =
        wait_until(|| cluster.run_json("status"), |status| sum_required_bytes(status) == 24 << 20);
    let expected_racks = ["rack-0", "rack-1", "rack-2", "rack-0", "rack-1"];
    assert_eq!(list_field(&status["nodes"], "rack"), expected_racks);
    assert_eq!(list_field(&status["nodes"], "quota_bytes"), [64 * MIB; 5]);
    let location = cluster.run_json("block locate disk 17");
    assert_eq!(list_field(&location["copies"], "class"), ["required"; 3]);
    assert_eq!(list_field(&location["copies"], "version"), [&location["version"]; 3]);
    for node in list_field(&location["copies"], "node") {
        assert!(location["replica_set"].as_array().unwrap().contains(node), "{location:#}");
    }
    let unwritten = cluster.run_json("block locate disk 255");
    assert_eq!((&unwritten["version"], &unwritten["copies"]), (&Value::Null, &json!([])));
}

#[test]
fn reports_degraded_and_then_unavailable_as_nodes_stop() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    cluster.create_volume("disk", "16MiB").write_all(0, &generate_data(2, 2 * MIB));
    cluster.wait_until_replicated();

    cluster.kill_process("node-2");
    let report = cluster.run_json("fsck");
    assert_eq!([&report["under_replicated_count"], &report["below_quorum_count"]], [32, 0]);
    assert_eq!(report["unreachable_nodes"], json!(["node-2"]));
    let reasons = cluster.wait_for_health("degraded")["reasons"].to_string();
    assert!(reasons.contains("node-2"), "{reasons}");

    cluster.kill_process("node-1");
    cluster.assert_fails("fsck", "32 blocks have fewer than two current copies");
    let status = cluster.wait_for_health("unavailable");
    assert_eq!(status["unavailable_volumes"], json!(["quickstart", "disk"]));

    cluster.run("cluster up --detach");
    cluster.wait_for_health("ok");
}

#[test]
fn reports_copy_that_was_damaged_on_disk() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let data = generate_data(3, MIB);
    cluster.create_volume("disk", "1MiB").write_all(0, &data);
    cluster.wait_until_replicated();
    // Without the other members the copy cannot be repaired before it is reported.
    cluster.kill_process("node-1");
    cluster.kill_process("node-2");

    corrupt_occurrences(&cluster.get_data_path("node-0"), &data[70_000..70_032]);

    assert_eq!(cluster.run_fsck()["corrupt_count"], 1);
}

#[test]
fn reports_no_block_below_quorum_during_overwrites() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let (volume, data) = (cluster.create_volume("disk", "2MiB"), generate_data(4, 2 * MIB));
    volume.write_all(0, &data);
    let is_finished = AtomicBool::new(false);

    let outputs = thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                volume.write_all(0, &data);
            }
        });
        let outputs = [(); 10].map(|()| cluster.create_command("fsck --json").output());
        is_finished.store(true, Ordering::Relaxed);
        outputs
    });

    for output in outputs {
        let report: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        let counts = ["block_count", "below_quorum_count", "corrupt_count"].map(|key| &report[key]);
        assert_eq!(counts, [32, 0, 0], "{report:#}");
    }
}

#[test]
fn reports_full_when_only_one_of_three_racks_has_no_free_space() {
    let cluster = TestCluster::start("--nodes 4 --racks 3 --quota 64MiB");
    cluster.run("node set-quota node-2 24MiB");
    let (volume, data) = (cluster.create_volume("disk", "256MiB"), generate_data(6, MIB));

    let error = (0..256).find_map(|index| volume.write(index * MIB, &data).err()).unwrap();

    assert_eq!(error.get_code(), Some(ErrorCode::NoSpace), "{error}");
    assert!(cluster.wait_for_health("full")["reasons"][0].to_string().contains("node-2"));
}

#[test]
fn reports_full_from_first_refused_write_until_space_is_freed() {
    let cluster = TestCluster::start("--nodes 4 --quota 64MiB");
    let (volume, data) = (cluster.create_volume("disk", "256MiB"), generate_data(5, MIB));

    let error = (0..256).find_map(|index| volume.write(index * MIB, &data).err()).unwrap();

    assert_eq!(error.get_code(), Some(ErrorCode::NoSpace), "{error}");
    assert!(cluster.wait_for_health("full")["reasons"][0].to_string().contains("add nodes"));
    volume.trim(0, 256 * MIB).unwrap();
    cluster.wait_for_health("ok");
}

#[test]
fn does_not_report_block_as_unwritten_while_its_holders_are_down() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    cluster.kill_process("node-0");
    cluster.create_volume("disk", "1MiB").write_all(0, &generate_data(1, MIB));
    cluster.kill_process("node-1");
    cluster.kill_process("node-2");
    cluster.start_process("node-0");

    cluster.assert_fails("block locate disk 0", "no majority");
    cluster.assert_fails("fsck", "groups have no reachable majority");
}
