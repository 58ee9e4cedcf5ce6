//! "Restore of the whole cluster" in `docs/recover.md` (R23).

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::support::{MIB, TestCluster, TestVolume, generate_data, wait_until};

const NODE_NAMES: [&str; 3] = ["node-0", "node-1", "node-2"];
const CONTROLLER_NAMES: [&str; 3] = ["controller-0", "controller-1", "controller-2"];

fn copy_directory(source: &Path, destination: &Path) {
    fs::remove_dir_all(destination).ok();
    let mut command = Command::new("cp");
    assert!(
        command
            .args(["-a", "--sparse=always"])
            .args([source, destination])
            .status()
            .unwrap()
            .success()
    );
}

/// Stops the cluster, copies every data directory, and starts the cluster again.
fn back_up_cluster(cluster: &TestCluster) {
    cluster.run("cluster down");
    for path in NODE_NAMES.into_iter().chain(CONTROLLER_NAMES).map(|it| cluster.get_data_path(it)) {
        copy_directory(&path, &path.with_file_name("backup"));
    }
    cluster.run("cluster up --detach");
}

fn restore_data_directories(cluster: &TestCluster, names: &[&str]) {
    for path in names.iter().map(|name| cluster.get_data_path(name)) {
        copy_directory(&path.with_file_name("backup"), &path);
    }
}

fn format_paths(cluster: &TestCluster, names: &[&str]) -> String {
    Vec::from_iter(names.iter().map(|name| cluster.get_data_path(name).display().to_string()))
        .join(" ")
}

fn list_volume_names(cluster: &TestCluster) -> Vec<String> {
    let volumes = cluster.run_json("volume list").as_array().unwrap().clone();
    let mut names =
        Vec::from_iter(volumes.iter().map(|it| it["name"].as_str().unwrap().to_owned()));
    names.sort();
    names
}

fn attach_volume(cluster: &TestCluster, name: &str) -> String {
    let report = cluster.run_json(&format!("volume attach {name} --gateway gateway-0"));
    report["export_name"].as_str().unwrap().into()
}

#[test]
fn refuses_clients_that_ran_before_restore_until_unlock() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --groups 16 --gateways 2");
    let [restored, abandoned, current] = [1, 2, 3].map(|seed| generate_data(seed, MIB));
    for name in ["closed", "attached", "running"] {
        let volume = cluster.create_volume(name, "1MiB");
        volume.write_all(0, &restored);
        volume.disconnect();
    }
    wait_until(|| cluster.run("volume list"), |list| !list.contains("gateway-0"));
    let export_name = attach_volume(&cluster, "attached");
    back_up_cluster(&cluster);
    cluster.run("volume create lost --size 1MiB");
    for name in ["closed", &export_name, "lost"] {
        cluster.open_volume(0, name).write_all(0, &abandoned);
    }
    let running_guest = cluster.open_volume(1, "running");
    running_guest.write_all(0, &abandoned);

    // Steps 1 and 2, except that gateway-1 and its guest keep running.
    for name in [NODE_NAMES, CONTROLLER_NAMES].concat() {
        cluster.kill_process(name);
    }
    cluster.kill_process("gateway-0");
    restore_data_directories(&cluster, &NODE_NAMES);
    // Steps 3 and 4. The controllers' directories need not come from the backup.
    let first_path = format_paths(&cluster, &NODE_NAMES[..1]);
    let report = cluster.run_json(&format!("cluster restore --new-history {first_path}"));
    let other_paths = format_paths(&cluster, &[&NODE_NAMES[1..], &CONTROLLER_NAMES].concat());
    let history_id = report["history_id"].as_str().unwrap();
    cluster.run(&format!("cluster restore --history {history_id} {other_paths}"));
    // Steps 5 and 6.
    assert!(cluster.run("cluster up --detach").contains("qblock controller rebuild --yes"));
    cluster.run("controller rebuild --yes");

    assert_eq!(list_volume_names(&cluster), ["attached", "closed", "quickstart", "running"]);
    assert!(TestVolume::connect(&cluster.get_gateway_address(0), &export_name).is_err());
    cluster.run("volume create lost --size 1MiB");
    for name in ["closed", "attached", "lost"] {
        let error = TestVolume::connect(&cluster.get_gateway_address(0), name).err();
        assert!(format!("{error:?}").contains("volume unlock"), "name={name} error={error:?}");
    }
    let log_path = cluster.path().join("gateway-1/log");
    wait_until(|| fs::read_to_string(&log_path).unwrap(), |log| log.contains("restart this"));
    assert!(TestVolume::connect(&cluster.get_gateway_address(1), "closed").is_err());

    // Step 7.
    drop(running_guest);
    cluster.kill_process("gateway-1");
    cluster.start_process("gateway-1");
    cluster.run("volume unlock --all");
    cluster.run("volume create new --size 1MiB");
    let export_name = attach_volume(&cluster, "attached");
    for (gateway_index, name) in [(0, "closed"), (0, &export_name), (1, "running")] {
        let volume = cluster.open_volume(gateway_index, name);
        volume.assert_content(0, &restored);
        volume.write_all(0, &current);
    }
    cluster.open_volume(0, "new").write_all(0, &current);
    // Step 8.
    cluster.wait_for_health("ok");
    cluster.wait_until_replicated();
}

#[test]
fn serves_restored_content_without_node_that_kept_later_disk() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --groups 16");
    let [restored, abandoned] = [1, 2].map(|seed| generate_data(seed, 4 * MIB));
    cluster.create_volume("disk", "4MiB").write_all(0, &restored);
    back_up_cluster(&cluster);
    cluster.open_volume(0, "disk").write_all(0, &abandoned);
    cluster.run("volume delete quickstart --yes");
    cluster.run("cluster down");
    restore_data_directories(&cluster, &NODE_NAMES[..2]);
    let names = [&NODE_NAMES[..2], &CONTROLLER_NAMES].concat();
    cluster.run(&format!("cluster restore --new-history {}", format_paths(&cluster, &names)));

    names.iter().chain(&["node-2"]).for_each(|name| cluster.start_process(name));
    cluster.assert_fails("controller rebuild --yes", "several histories");
    cluster.kill_process("node-2");
    cluster.run("controller rebuild --yes");
    ["node-2", "gateway-0"].iter().for_each(|name| cluster.start_process(name));

    let log_path = cluster.path().join("node-2/log");
    wait_until(|| fs::read_to_string(&log_path).unwrap(), |log| log.contains("another history"));
    assert_eq!(list_volume_names(&cluster), ["disk", "quickstart"]);
    cluster.run("volume unlock --all");
    cluster.open_volume(0, "disk").assert_content(0, &restored);
    cluster.kill_process("node-2");
    fs::remove_dir_all(cluster.get_data_path("node-2")).unwrap();
    cluster.start_process("node-2");
    cluster.wait_for_health("ok");
    cluster.wait_until_replicated();
    cluster.open_volume(0, "disk").assert_content(0, &restored);
}

#[test]
fn changes_no_directory_unless_all_belong_to_stopped_processes() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --groups 16");
    cluster.kill_process("controller-0");
    let [stopped_path, running_path] =
        ["controller-0", "node-0"].map(|name| format_paths(&cluster, &[name]));

    for (arguments, expected_text) in [
        (String::new(), "--new-history"),
        ("--new-history".into(), "cluster down"),
        (format!("--history 1234 {stopped_path}"), "not an ID"),
        (format!("--new-history {stopped_path} {running_path}"), "stop it first"),
        (format!("--new-history {stopped_path} missing"), "cannot find"),
        (format!("--new-history {stopped_path} ."), "owner.toml"),
    ] {
        cluster.assert_fails(format!("cluster restore {arguments}").trim(), expected_text);
    }

    assert!(Path::new(&stopped_path).join("raft.redb").exists());
}
