//! Open volumes, locks, sizes and the log of administrative changes, through NBD and the commands.

use std::fs;

use qblock::launcher::Signal;
use serde_json::json;

use crate::support::{TestCluster, generate_data};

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
    cluster.run("volume unlock disk");
    volume.write_all(0, &data);
    volume.disconnect();
    cluster.run("volume rename disk new");
    cluster.open_volume(0, "new").assert_content(0, &data);

    let read_log =
        |index| fs::read_to_string(cluster.path().join(format!("controller-{index}/log")));
    let logs = String::from_iter((0..3).map(|index| read_log(index).unwrap()));
    let is_logged =
        |line: &str| line.contains("Rename") && line.contains("certificate_name=\"admin\"");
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
