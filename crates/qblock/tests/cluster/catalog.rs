//! Open volumes, locks, sizes, usage, pools, flatten and the log of administrative changes, through NBD and the commands.

use std::fs;
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use qblock::launcher::Signal;
use qblock_protocol::BlockIndex;
use rustix::process::{Pid, kill_process};
use serde_json::json;

use crate::support::{MIB, TestCluster, VerifiedVolume, generate_data, wait_until};

#[test]
fn protects_volume_of_reading_guest_and_locks_its_gateway_across_restart() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let volume = cluster.create_volume("disk", "16MiB");
    let data = generate_data(1, 4096);
    cluster.run("snapshot create disk@base");
    assert_eq!(cluster.run_json("volume info disk")["open_on"], json!(["gateway-0"]));
    let assert_open = || {
        for command in [
            "volume delete disk --yes",
            "snapshot revert disk@base --yes",
            "volume rename disk new",
        ] {
            cluster.assert_fails(command, "is open on [\"gateway-0\"]");
        }
    };
    assert_open();

    cluster.send_signal("gateway-0", Signal::TERM);
    cluster.wait_for_exit("gateway-0");
    cluster.start_process("gateway-0");
    assert_open();
    assert!(cluster.run("snapshot revert disk@base --yes --force").contains("volume unlock"));
    cluster.kill_process("gateway-0");
    cluster.start_process("gateway-0");
    drop(volume);

    let volume = cluster.open_volume(0, "disk");
    let error = volume.write(0, &data).unwrap_err();
    assert!(error.to_string().contains("volume unlock"), "error={error}");
    volume.disconnect();
    cluster.run("volume unlock disk");
    let volume = cluster.open_volume(0, "disk");
    volume.write_all(0, &data);
    volume.disconnect();
    cluster.run("volume rename disk new");
    cluster.open_volume(0, "new").assert_content(0, &data);

    let read_log =
        |index| fs::read_to_string(cluster.path().join(format!("controller-{index}/log")));
    let logs = String::from_iter((0..3).map(|index| read_log(index).unwrap()));
    let is_logged = |line: &str| {
        line.contains(r#""action":"volume.rename""#) && line.contains(r#""name":"admin""#)
    };
    assert!(logs.lines().any(is_logged), "logs={logs}");
}

#[test]
fn serves_whole_last_sector_of_volume_whose_size_is_no_multiple_of_512() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let volume = cluster.create_volume("disk", "1000");
    let data = generate_data(1, 1024);

    volume.write_all(0, &data);

    assert_eq!(volume.size_bytes(), 1024);
    assert_eq!(cluster.run_json("volume info disk")["size_bytes"], 1024);
    cluster.run("snapshot create disk@base");
    cluster.run("volume export disk@base image");
    assert_eq!(fs::read(cluster.path().with_file_name("image")).unwrap(), data);
}

#[test]
fn never_reports_volume_as_missing_after_controllers_have_lost_their_disks() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    cluster.run("volume create disk --size 1MiB");
    let [nodes, controllers] =
        ["node", "controller"].map(|role| [0, 1, 2].map(|index| format!("{role}-{index}")));
    // Without nodes, nothing tells the empty controllers of their loss.
    nodes.iter().chain(&controllers).for_each(|name| cluster.kill_process(name));
    controllers.iter().for_each(|name| fs::remove_dir_all(cluster.get_data_path(name)).unwrap());
    controllers.iter().for_each(|name| cluster.start_process(name));

    for command in ["volume list", "volume info disk", "snapshot create disk@base", "pool list"] {
        cluster.assert_fails(command, "not ready");
    }
}

#[test]
fn opens_renamed_volume_although_only_running_controller_has_missed_rename() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    cluster.create_volume("current", "1MiB").write_all(0, &vec![1; MIB].into());
    cluster.create_volume("next", "1MiB").write_all(0, &vec![2; MIB].into());
    cluster.kill_process("controller-2");
    cluster.run_until_success("volume rename current previous");
    cluster.run_until_success("volume rename next current");
    ["controller-0", "controller-1", "gateway-0"]
        .iter()
        .for_each(|name| cluster.kill_process(name));
    ["controller-2", "gateway-0"].iter().for_each(|name| cluster.start_process(name));

    cluster.open_volume(0, "current").assert_content(0, &vec![2; MIB]);
}

#[test]
fn counts_under_snapshots_only_blocks_that_their_deletion_frees() {
    let cluster = TestCluster::start("--nodes 4 --quota 128MiB");
    let volume = cluster.create_volume("disk", "32MiB");
    volume.write_all(0, &generate_data(1, 24 * MIB));
    cluster.run("snapshot create disk@first");
    volume.write_all(0, &generate_data(2, MIB));
    cluster.run("snapshot create disk@second");
    volume.write_all(0, &generate_data(3, 3 * MIB));
    volume.trim(23 * MIB, MIB).unwrap();
    let wait_for_usage = |expected_mib: [usize; 2]| {
        let measure_usage =
            || cluster.run_json("volume usage disk --interval 10ms")["volumes"][0].take();
        wait_until(measure_usage, |usage| {
            [&usage["exclusive_bytes"], &usage["snapshot_bytes"]]
                == expected_mib.map(|size| size * MIB)
        });
    };
    let list_freed_bytes = || {
        let snapshots = cluster.run_json("snapshot list disk");
        Vec::from_iter(
            snapshots.as_array().unwrap().iter().map(|row| row["exclusive_bytes"].clone()),
        )
    };

    cluster.wait_until_replicated();
    wait_for_usage([23, 5]);
    assert_eq!(list_freed_bytes(), [MIB, MIB]);
    cluster.run("snapshot delete disk@second --yes");
    wait_for_usage([23, 4]);
    assert_eq!(list_freed_bytes(), [4 * MIB]);
    cluster.run("snapshot delete disk@first --yes");
    wait_for_usage([23, 0]);
}

#[test]
fn stops_runaway_guest_at_quota_of_its_pool_while_another_pool_keeps_writing() {
    let cluster = TestCluster::start("--nodes 3 --quota 256MiB");
    cluster.run("pool create render --quota 8MiB");
    cluster.run("pool create office --quota 1GiB");
    cluster.run("volume create runaway --size 1GiB --pool render");
    cluster.run("volume create desk --size 1GiB --pool office");
    let [runaway, desk] = ["runaway", "desk"].map(|name| cluster.open_volume(0, name));
    let (data, mut written_bytes) = (generate_data(1, MIB), 0);

    let write_new_blocks = || {
        desk.write_all(written_bytes, &data);
        let result = runaway.write(written_bytes, &data);
        written_bytes += if result.is_ok() { MIB } else { 0 };
        result.err().map(|error| error.to_string()).unwrap_or_default()
    };
    let error = wait_until(write_new_blocks, |error| !error.is_empty());

    assert!(error.contains("\"render\"") && error.contains("quota_bytes=8388608"), "error={error}");
    assert!(written_bytes >= 7 * MIB, "written_bytes={written_bytes}");
    let pools = cluster.run_json("pool list");
    assert_eq!([&pools[0]["is_full"], &pools[1]["is_full"]], [false, true]);
    // A request that overwrites and extends is refused as a whole.
    runaway.write(written_bytes - MIB, &generate_data(2, 2 * MIB)).unwrap_err();
    runaway.assert_content(written_bytes - MIB, &[&data[..], &[0; MIB]].concat());
    runaway.write_all(0, &generate_data(3, MIB));
    desk.write_all(written_bytes + MIB, &data);
    runaway.trim(0, written_bytes).unwrap();
    wait_until(|| runaway.write(0, &data).is_ok(), |&is_written| is_written);
}

#[test]
fn names_cause_of_each_refused_pool_limit_and_rename_value() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    cluster.run("pool create office");
    cluster.run("volume create disk --size 1MiB");
    cluster.run("snapshot create disk@base");
    cluster.run("volume clone disk@base clone --pool office");
    cluster.run("volume set clone --max-iops 100 --max-bandwidth 1MiB/s");
    cluster.run("volume set clone --max-iops 0");
    let info = cluster.run_json("volume info clone");
    assert_eq!(
        json!([info["pool"], info["max_iops"], info["max_bandwidth"]]),
        json!(["office", null, MIB])
    );

    for (command, expected_text) in [
        ("pool create office", "already exists"),
        ("pool create a/b", "contains '@' or '/'"),
        ("pool create other --quota 100", "add a unit"),
        ("pool set office --quota much", "expected a size"),
        ("pool set missing --quota 1GiB", "no pool is named"),
        ("pool delete office", "still has volume \"clone\""),
        ("volume create other --size 1MiB --pool missing", "no pool is named"),
        ("volume clone disk@base other --pool missing", "no pool is named"),
        ("volume set disk", "--max-iops"),
        ("volume set disk --max-iops 1.5", "--max-iops"),
        ("volume set disk --max-bandwidth 100", "add a unit"),
        ("volume set disk --pool missing", "no pool is named"),
        ("volume rename disk clone", "already exists"),
        ("volume rename disk a@b", "contains '@' or '/'"),
        ("volume unlock missing", "no volume is named"),
    ] {
        cluster.assert_fails(command, expected_text);
    }
    cluster.run("volume set clone --no-pool");
    cluster.run("pool delete office");
}

/// Returns with the command paused, once it has copied `block_index` into `desk`.
///
/// The command is paused while it is observed, so that it cannot finish before the fault. Observing
/// with `qblock block locate` would leave it almost no time to run on a slow machine.
fn pause_flatten_after_copy(cluster: &TestCluster, process_id: Pid, block_index: BlockIndex) {
    kill_process(process_id, Signal::STOP).unwrap();
    cluster.run_with_admin(async |admin| {
        let locate_block = || admin.locate_block("desk", Some("start"), block_index);
        while locate_block().await.unwrap().volume != "desk" {
            kill_process(process_id, Signal::CONT).unwrap();
            sleep(Duration::from_millis(20));
            kill_process(process_id, Signal::STOP).unwrap();
        }
    });
}

#[test]
fn loses_nothing_in_flatten_under_load_while_command_gateway_and_node_are_killed() {
    let cluster = TestCluster::start("--nodes 4 --quota 512MiB");
    let mut volume = VerifiedVolume::create(&cluster, "golden", 128).into_clone("desk");
    // This snapshot inherits every block, however many the load overwrites.
    cluster.run("snapshot create desk@start");
    let start_flatten = |block_index| {
        let flatten = cluster.start_service("volume flatten desk");
        let process_id = Pid::from_child(&flatten.0);
        pause_flatten_after_copy(&cluster, process_id, BlockIndex::new(block_index));
        assert_eq!(cluster.run_json("volume info desk")["parent"], "golden@base");
        (flatten, process_id)
    };

    volume.run_load(|_| drop(start_flatten(0)));
    cluster.assert_fails("volume delete golden --yes", "flattened");
    volume.run_load(|load| {
        let (_flatten, process_id) = start_flatten(512);
        load.expect_disconnect();
        cluster.kill_process("gateway-0");
        kill_process(process_id, Signal::CONT).unwrap();
    });
    cluster.start_process("gateway-0");
    volume.verify_content();
    volume.run_load(|load| {
        let (mut flatten, process_id) = start_flatten(1024);
        cluster.kill_process("node-0");
        kill_process(process_id, Signal::CONT).unwrap();
        assert!(flatten.0.wait().unwrap().success());
        load.wait_for_writes(MIB);
    });

    cluster.run("volume export golden@base expected");
    cluster.run("volume delete golden --yes");
    cluster.start_process("node-0");
    volume.verify_content();
    let expected = fs::read(cluster.resolve_path("expected")).unwrap();
    cluster.open_volume(0, "desk@start").assert_content(0, &expected);
    cluster.wait_until_replicated();
}

#[test]
fn deletes_snapshot_of_killed_export() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let volume = cluster.create_volume("disk", "16MiB");
    volume.write_all(0, &generate_data(1, 8 * MIB));
    let list_snapshots = || cluster.run_json("volume info disk")["snapshots"].take();
    // Nothing reads the pipe, so the export cannot finish.
    let mut export =
        cluster.create_command("volume export disk -").stdout(Stdio::piped()).spawn().unwrap();
    wait_until(list_snapshots, |snapshots| *snapshots != json!([]));

    export.kill().unwrap();
    export.wait().unwrap();

    wait_until(list_snapshots, |snapshots| *snapshots == json!([]));
    volume.disconnect();
    cluster.run("volume delete disk --yes");
}

#[test]
fn hands_volume_over_with_credentials_of_holding_gateway_only() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 2");
    let (source, data) = (cluster.create_volume("disk", "1MiB"), generate_data(1, 4096));
    source.write_all(0, &data);
    let target = cluster.open_volume(1, "disk");
    let transfer = "volume transfer disk --to gateway-1 --cluster cluster";

    cluster.assert_fails(&format!("{transfer}/gateway-1"), "cannot be running on");
    cluster.run(&format!("{transfer}/gateway-0"));

    target.write_all(0, &data);
    source.write(0, &data).unwrap_err();
}
