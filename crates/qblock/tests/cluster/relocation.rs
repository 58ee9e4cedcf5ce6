//! Replica set changes under load: lowered quotas, lost racks, drains and rolled-back disks.

use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use qblock_nbd::ErrorCode;
use serde_json::Value;

use crate::support::{MIB, TestCluster, TestVolume, VerifiedVolume, generate_data, wait_until};

const WRITER_COUNT: usize = 4;

fn list_nodes(status: &Value) -> &[Value] {
    status["nodes"].as_array().unwrap()
}

fn sum_bytes(status: &Value, field: &str) -> f64 {
    list_nodes(status).iter().map(|node| node[field].as_f64().unwrap()).sum()
}

fn get_directory_bytes(cluster: &TestCluster, name: &str) -> u64 {
    let entries = fs::read_dir(cluster.get_data_path(name)).unwrap();
    entries.map(|entry| entry.unwrap().metadata().unwrap().len()).sum()
}

/// A volume with the seed of the data in each of its MiB.
struct FilledVolume {
    volume: TestVolume,
    seeds: Vec<u64>,
}

impl FilledVolume {
    /// Writes until the required copies take `fill` of the cluster's total quota.
    fn create(cluster: &TestCluster, fill: f64) -> Self {
        let quota_bytes = sum_bytes(&cluster.run_json("status"), "quota_bytes");
        let seeds = Vec::from_iter(0..(quota_bytes * fill / 3.0) as u64 / MIB as u64);
        let volume = cluster.create_volume("disk", &format!("{}MiB", seeds.len()));
        for (index, &seed) in seeds.iter().enumerate() {
            volume.write_all(index * MIB, &generate_data(seed, MIB));
        }
        Self { volume, seeds }
    }

    /// Runs `scenario` while every read is verified and every overwrite must succeed.
    fn run_under_load(&mut self, scenario: impl FnOnce() + Send) {
        thread::scope(|scope| {
            let scenario = scope.spawn(scenario);
            for index in (0..self.seeds.len()).cycle().take_while(|_| !scenario.is_finished()) {
                self.volume.assert_content(index * MIB, &generate_data(self.seeds[index], MIB));
                self.overwrite(index);
            }
        });
        self.assert_content();
    }

    fn overwrite(&mut self, index: usize) {
        self.seeds[index] += self.seeds.len() as u64;
        self.volume.write_all(index * MIB, &generate_data(self.seeds[index], MIB));
    }

    fn assert_content(&self) {
        for (index, &seed) in self.seeds.iter().enumerate() {
            self.volume.assert_content(index * MIB, &generate_data(seed, MIB));
        }
    }
}

fn assert_fill_at_first_refusal(cluster: &TestCluster, min_fill: f64) {
    let volume = cluster.create_volume("disk", "1TiB");
    let (data, next_index) = (generate_data(0, MIB), AtomicUsize::new(0));

    let acknowledged_counts = thread::scope(|scope| {
        let write_until_refused = || loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            if let Err(error) = volume.write(index * MIB, &data) {
                assert_eq!(error.get_code(), Some(ErrorCode::NoSpace), "{error}");
                return next_index.load(Ordering::Relaxed) - WRITER_COUNT;
            }
        };
        [(); WRITER_COUNT]
            .map(|()| scope.spawn(write_until_refused))
            .map(|writer| writer.join().unwrap())
    });

    let required_bytes = acknowledged_counts.into_iter().min().unwrap() * MIB * 3;
    let fill = required_bytes as f64 / sum_bytes(&cluster.run_json("status"), "quota_bytes");
    println!("fill={fill}");
    assert!(fill >= min_fill, "fill={fill}");
    assert!(cluster.wait_until_replicated()["block_count"].as_u64().unwrap() > 0);
}

#[test]
fn fills_90_percent_of_equal_quotas_before_first_refusal() {
    assert_fill_at_first_refusal(&TestCluster::start("--nodes 6 --quota 256MiB"), 0.9);
}

#[test]
fn fills_90_percent_of_mixed_quotas_before_first_refusal() {
    let cluster = TestCluster::start("--nodes 5 --quota 256MiB");
    cluster.run("cluster add-node --quota 512MiB --rack spare");

    assert_fill_at_first_refusal(&cluster, 0.9);
}

#[test]
#[ignore = "needs 24 GiB of disk space"]
fn fills_95_percent_of_large_quotas_before_first_refusal() {
    assert_fill_at_first_refusal(&TestCluster::start("--nodes 6 --quota 4GiB"), 0.95);
}

#[test]
fn shrinks_files_when_third_of_nodes_lose_half_their_quota_and_controller_dies() {
    let cluster = TestCluster::start("--nodes 30 --quota 128MiB");
    let names = Vec::from_iter((0..10).map(|index| format!("node-{index}")));
    let mut volume = FilledVolume::create(&cluster, 0.7);

    volume.run_under_load(|| {
        thread::scope(|scope| {
            let cluster = &cluster;
            for name in &names {
                scope.spawn(move || cluster.run(&format!("node set-quota {name} 64MiB")));
            }
            cluster.kill_process("controller-0");
        });
        let get_max_bytes = || {
            assert_eq!(cluster.run_fsck()["below_quorum_count"], 0);
            names.iter().map(|name| get_directory_bytes(&cluster, name)).max().unwrap()
        };
        wait_until(get_max_bytes, |&max_bytes| max_bytes <= 64 * MIB as u64);
    });

    cluster.wait_until_replicated();
}

#[test]
fn finishes_repair_of_lost_rack_only_after_nodes_are_added() {
    let cluster = TestCluster::start("--nodes 8 --racks 4 --quota 256MiB");
    cluster.run("config set replacement_grace_period 10s");
    let mut volume = FilledVolume::create(&cluster, 0.9);
    cluster.wait_until_replicated();

    volume.run_under_load(|| {
        ["node-0", "node-4"].iter().for_each(|name| cluster.kill_process(name));
        wait_until(
            || cluster.run("status --json"),
            |status| status.contains("cannot replace a lost member"),
        );
    });

    let report = cluster.run_fsck();
    assert!(report["below_quorum_count"] == 0 && report["under_replicated_count"] != 0, "{report}");
    volume.run_under_load(|| {
        cluster.run("cluster add-node --quota 512MiB --rack spare");
        cluster.wait_for_replacement();
    });
}

#[test]
fn replaces_rack_that_is_killed_with_requests_in_flight() {
    let cluster = TestCluster::start("--nodes 10 --racks 5 --quota 64MiB");
    cluster.run("config set replacement_grace_period 10s");
    let mut volume = VerifiedVolume::create(&cluster, "disk", 16);

    volume.run_load(|_| {
        ["node-0", "node-5"].iter().for_each(|name| cluster.kill_process(name));
        cluster.wait_for_replacement();
    });

    volume.verify_content();
}

#[test]
fn completes_drain_whose_only_target_is_killed_midway() {
    let cluster = TestCluster::start("--nodes 3 --quota 128MiB");
    let is_drained = |node: &Value| node["name"] == "node-0" && node["required_bytes"] == 0;

    FilledVolume::create(&cluster, 0.7).run_under_load(|| {
        cluster.run("cluster add-node");
        let initial_bytes = get_directory_bytes(&cluster, "node-3");
        cluster.run("node drain node-0");
        wait_until(
            || get_directory_bytes(&cluster, "node-3"),
            |&bytes| bytes > initial_bytes + 4 * MIB as u64,
        );
        cluster.kill_process("node-3");
        assert_eq!(cluster.run_fsck()["below_quorum_count"], 0);
        cluster.start_process("node-3");
        wait_until(
            || cluster.run_json("status"),
            |status| list_nodes(status).iter().any(is_drained),
        );
    });

    cluster.kill_process("node-0");
    cluster.wait_until_replicated();
}

/// Runs `write_data` without node-2, then stops node-0 and restores its earlier directory.
fn roll_back_first_node(cluster: &TestCluster, write_data: impl FnOnce()) {
    let (data_path, old_path) =
        (cluster.get_data_path("node-0"), cluster.path().with_file_name("old"));
    cluster.wait_until_replicated();
    cluster.kill_process("node-0");
    assert!(Command::new("cp").arg("-a").args([&data_path, &old_path]).status().unwrap().success());
    cluster.start_process("node-0");
    // Only node-0 and node-1 receive the new data, and node-0 then loses it.
    cluster.kill_process("node-2");
    write_data();

    cluster.kill_process("node-0");
    fs::remove_dir_all(&data_path).unwrap();
    fs::rename(&old_path, &data_path).unwrap();
}

#[test]
fn counts_no_copy_of_rolled_back_node_in_fsck_until_it_has_rejoined() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let mut volume = FilledVolume::create(&cluster, 0.25);
    roll_back_first_node(&cluster, || volume.overwrite(0));

    // node-0 holds the current version of most blocks, but cannot rejoin without node-2 (R8).
    cluster.start_process("node-0");

    let report = wait_until(
        || cluster.run_fsck(),
        |report| report["below_quorum_count"] == report["block_count"],
    );
    assert_ne!(report["block_count"], 0);
}

#[test]
fn returns_latest_data_after_node_restarts_with_old_copy_of_its_directory() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let mut volume = FilledVolume::create(&cluster, 0.25);
    roll_back_first_node(&cluster, || {
        (0..volume.seeds.len()).for_each(|index| volume.overwrite(index))
    });
    ["node-0", "node-2"].iter().for_each(|name| cluster.start_process(name));

    volume.assert_content();
    cluster.wait_until_replicated();
    cluster.kill_process("node-1");
    volume.assert_content();
}

#[test]
fn rebuilds_groups_that_lost_two_members_only_on_explicit_command() {
    let cluster = TestCluster::start("--nodes 4 --quota 64MiB");
    let mut volume = FilledVolume::create(&cluster, 0.25);
    cluster.wait_until_replicated();
    ["node-0", "node-1"].iter().for_each(|name| cluster.kill_process(name));
    fs::remove_dir_all(cluster.get_data_path("node-0")).unwrap();
    cluster.start_process("node-0");
    cluster.run("node remove node-1 --force");
    wait_until(|| cluster.run("status --json"), |status| status.contains("qblock group rebuild"));
    cluster.assert_fails("group rebuild", "pass --yes");

    let report = cluster.run_json("group rebuild --yes");

    assert_eq!(report["volumes"].as_array().unwrap().last().unwrap()["name"], "disk");
    cluster.run("loss accept disk --yes");
    volume.assert_content();
    volume.overwrite(0);
    cluster.wait_until_replicated();
    assert_eq!(cluster.run_json("group rebuild")["groups"], Value::Array(Vec::new()));
}
