//! The procedures of `docs/recover.md` for groups without a majority, step by step.

use std::fs;

use qblock::launcher::Signal;
use qblock_nbd::ClientError;
use serde_json::{Value, json};

use crate::monitoring::wait_for_metrics;
use crate::support::{MIB, TestCluster, TestVolume, generate_data, wait_until};

const BLOCK: usize = 64 << 10;
const CONTROLLER_NAMES: [&str; 3] = ["controller-0", "controller-1", "controller-2"];

pub fn erase_disk(cluster: &TestCluster, name: &str) {
    cluster.kill_process(name);
    fs::remove_dir_all(cluster.get_data_path(name)).unwrap();
}

/// Writes seed 1 to the first MiB of a new volume `disk` of 4 MiB. Runs `prepare`. Then writes seed 2
/// to its first 2 MiB without `node-0`, and erases the disks of the two other nodes.
fn lose_writes(prepare: impl FnOnce(&TestCluster)) -> (TestCluster, TestVolume) {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --groups 16 --gateways 2");
    let volume = cluster.create_volume("disk", "4MiB");
    volume.write_all(0, &generate_data(1, MIB));
    prepare(&cluster);
    cluster.wait_until_replicated();
    cluster.kill_process("node-0");
    volume.write_all(0, &generate_data(2, 2 * MIB));
    ["node-1", "node-2"].iter().for_each(|name| erase_disk(&cluster, name));
    (cluster, volume)
}

/// Steps 1 to 3 of "Loss of a group's majority". `node-2` does not return. Returns the report of step 3.
pub fn replace_lost_nodes(cluster: &TestCluster) -> Value {
    ["node-0", "node-1"].iter().for_each(|name| cluster.start_process(name));
    cluster.run("cluster add-node");
    cluster.run("node remove node-2 --force");
    let read_report = || {
        let output = cluster.create_command("group rebuild --json").output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default()
    };
    wait_until(read_report, |report| report["groups"].as_array().is_some_and(|it| it.len() == 16))
}

fn prepare_rebuild(cluster: &TestCluster) {
    let report = replace_lost_nodes(cluster);
    assert_eq!(report["volumes"], json!([{ "name": "disk", "stripe_indexes": [0, 1, 2, 3] }]));
    assert_eq!(cluster.run("loss list").trim(), "No losses.");
}

#[track_caller]
fn assert_io_error<T>(result: Result<T, ClientError>) {
    let error = result.err().map(|error| error.to_string());
    assert!(error.as_ref().is_some_and(|error| error.contains("may be lost")), "error={error:?}");
}

fn create_range(offset_bytes: usize, end_bytes: usize, has_candidate: bool) -> Value {
    let length_bytes = end_bytes - offset_bytes;
    json!({ "offset_bytes": offset_bytes, "length_bytes": length_bytes, "has_candidate": has_candidate })
}

#[test]
fn recovers_volume_by_overwrite_and_acceptance_after_loss_of_two_disks() {
    let (cluster, volume) = lose_writes(|_| {});
    prepare_rebuild(&cluster);

    cluster.run("group rebuild --yes");

    let ranges = [create_range(0, MIB, true), create_range(MIB, 4 * MIB, false)];
    let expected = json!([{ "name": "disk", "source_volumes": ["disk"], "ranges": ranges }]);
    assert_eq!(cluster.run_json("loss list"), expected);
    assert_eq!(cluster.run_json("loss list disk"), expected);
    let status = cluster.wait_for_health("degraded");
    assert_eq!(status["volumes_with_losses"], json!(["disk"]));
    assert!(status["reasons"].to_string().contains("qblock loss list"), "status={status}");
    wait_for_metrics(&cluster, &["qblock_volumes_with_losses 1.0"]);
    assert_io_error(volume.read(0, 4096));
    assert_io_error(cluster.open_volume(1, "disk").read(MIB, 4096));
    assert_io_error(volume.write(0, &generate_data(3, 4096)));
    cluster.assert_fails("volume export disk image.raw", "qblock loss list");

    let restored = generate_data(3, BLOCK);
    volume.write_all(0, &restored);
    volume.assert_content(0, &restored);
    cluster.assert_fails("loss accept disk", "pass --yes");
    cluster.assert_fails("loss accept disk --zeros --yes", "gateway-0");
    assert_io_error(volume.read(BLOCK, 4096));
    cluster.run("loss accept disk --yes");

    volume.assert_content(0, &restored);
    volume.assert_content(BLOCK, &generate_data(1, MIB)[BLOCK..]);
    volume.assert_content(MIB, &[0; MIB]);
    cluster.wait_for_health("ok");
    wait_for_metrics(&cluster, &["qblock_volumes_with_losses 0.0"]);
    assert!(cluster.run("loss accept disk --yes").contains("no losses"));
}

#[test]
fn accepts_losses_of_volume_in_trash() {
    let (cluster, volume) = lose_writes(|cluster| {
        cluster.run("pool create show");
        cluster.run("pool set show --trash-retention 7days");
        cluster.run("volume set disk --pool show");
    });
    prepare_rebuild(&cluster);
    cluster.run("group rebuild --yes");
    volume.disconnect();
    cluster.run_until_success("volume delete disk --yes --force");
    let name = "disk/trash-2";
    assert_eq!(cluster.run_json(&format!("loss list {name}"))[0]["name"], name);

    cluster.assert_fails(&format!("loss accept {name} --yes --zeros"), "trash restore");
    cluster.run(&format!("loss accept {name} --yes"));

    assert_eq!(cluster.run_json("loss list"), json!([]));
}

#[test]
fn zeroes_doubtful_blocks_on_request() {
    let (cluster, volume) = lose_writes(|_| {});
    prepare_rebuild(&cluster);
    cluster.run("group rebuild --yes");
    let restored = generate_data(3, BLOCK);
    volume.write_all(0, &restored);
    volume.disconnect();

    cluster.run("loss accept disk --zeros --yes");

    let volume = cluster.open_volume(0, "disk");
    volume.assert_content(0, &restored);
    volume.assert_content(BLOCK, &vec![0; 4 * MIB - BLOCK]);
    volume.write_all(0, &generate_data(4, 4096));
}

#[test]
fn names_silent_gateway_before_rebuild_that_affects_snapshot() {
    let (cluster, _volume) = lose_writes(|cluster| {
        cluster.run("snapshot create disk@image");
        cluster.run("volume clone disk@image clone");
    });
    cluster.send_signal("gateway-1", Signal::STOP);
    prepare_rebuild(&cluster);

    cluster.assert_fails("group rebuild --yes", r#"["gateway-1"]"#);
    cluster.kill_process("gateway-1");
    cluster.run("group rebuild --yes --force");

    let clone = cluster.open_volume(0, "clone");
    assert_io_error(clone.read(0, 4096));
    assert_eq!(
        cluster.run_json("loss list disk@image")[0]["ranges"][0],
        create_range(0, MIB, true)
    );
    cluster.assert_fails("loss accept clone --yes", "only inherits the losses of disk");
    cluster.assert_fails("loss accept disk@image --yes", r#"pass "disk""#);
    cluster.assert_fails("loss accept disk --zeros --yes", "has snapshots");
    cluster.assert_fails("loss list disk@missing", "missing");
    cluster.run("loss accept disk --yes");
    clone.assert_content(0, &generate_data(1, MIB));
}

#[test]
fn keeps_losses_across_rebuild_of_controllers() {
    let (cluster, volume) = lose_writes(|_| {});
    prepare_rebuild(&cluster);
    cluster.run("group rebuild --yes");
    volume.disconnect();
    cluster.wait_until_replicated();

    CONTROLLER_NAMES.iter().for_each(|name| erase_disk(&cluster, name));
    CONTROLLER_NAMES.iter().for_each(|name| cluster.start_process(name));
    cluster.run_until_success("controller rebuild --yes");

    let volume = cluster.open_volume(0, "disk");
    assert_io_error(volume.read(0, 4096));
    cluster.run_until_success("loss accept disk --yes");
    volume.assert_content(0, &generate_data(1, MIB));
}
