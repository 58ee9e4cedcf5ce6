//! Starting and stopping local clusters.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use qblock::launcher::{ClusterLayout, LocalCluster, Signal};
use rustix::process::{Pid, kill_process};

use crate::support::{MIB, TestCluster, generate_data};

const SMALL_CLUSTER: &str = "--nodes 3 --quota 64MiB";

#[test]
fn serves_first_volume_at_printed_uri() {
    let cluster = TestCluster::prepare();

    let output = cluster.run(&format!("cluster up --detach --nbd-port 0 {SMALL_CLUSTER}"));

    let uri = format!("nbd://{}/quickstart", cluster.get_gateway_address(0));
    assert!(output.contains("ready") && output.contains(&uri), "{output}");
    let (volume, data) = (cluster.open_volume(0, "quickstart"), generate_data(1, MIB + 513));
    volume.write(7, &data).unwrap();
    volume.assert_content(7, &data);
    cluster.wait_for_health("ok");
}

#[test]
fn gives_each_process_a_private_directory_with_pid_log_and_data() {
    let cluster = TestCluster::start(SMALL_CLUSTER);
    for name in ["controller-2", "node-2", "gateway-0"] {
        let directory = cluster.path().join(name);
        let process_id = fs::read_to_string(directory.join("pid")).unwrap();
        let command_line = fs::read_to_string(format!("/proc/{}/cmdline", process_id.trim()));
        assert!(command_line.unwrap().contains(name), "name={name}");
        assert!(directory.join("log").is_file(), "name={name}");
        for path in ["", "data", "identity.pem", "../ca-key.pem"].map(|path| directory.join(path)) {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "path={path:?}");
        }
    }
}

#[test]
fn keeps_data_across_down_and_up_with_a_paused_node() {
    let cluster = TestCluster::start(SMALL_CLUSTER);
    let data = generate_data(2, 4 * MIB);
    cluster.create_volume("disk", "16MiB").write_all(MIB, &data);
    cluster.send_signal("node-1", Signal::STOP);

    assert!(cluster.run("cluster down").contains("Stopped 10 processes"));
    assert!(cluster.run("cluster down").contains("Stopped 0 processes"));
    cluster.assert_fails("status", "qblock cluster up");
    cluster.run("cluster up --detach");

    cluster.open_volume(0, "disk").assert_content(MIB, &data);
}

#[test]
fn keeps_acknowledged_writes_when_all_processes_are_killed() {
    let cluster = TestCluster::start(SMALL_CLUSTER);
    let (volume, data) = (cluster.create_volume("disk", "16MiB"), generate_data(3, 3 * MIB + 100));
    volume.write_all(4096, &data);

    cluster.kill_all_processes();
    cluster.run("cluster up --detach");

    let volume = cluster.open_volume(0, "disk");
    volume.assert_content(4096, &data);
    volume.write_all(0, &data);
}

#[test]
fn stops_foreground_cluster_on_interrupt() {
    let cluster = TestCluster::prepare();
    let mut command = cluster.create_command(&format!("cluster up --nbd-port 0 {SMALL_CLUSTER}"));
    let mut launcher = command.stdout(Stdio::piped()).spawn().unwrap();
    let first_line = BufReader::new(launcher.stdout.take().unwrap()).lines().next();

    kill_process(Pid::from_child(&launcher), Signal::INT).unwrap();

    assert!(launcher.wait().unwrap().success());
    assert!(first_line.unwrap().unwrap().contains("ready"));
    assert!(cluster.run("cluster down").contains("Stopped 0 processes"));
}

#[test]
fn restores_node_and_controller_whose_data_directories_were_deleted() {
    let cluster = TestCluster::start(SMALL_CLUSTER);
    let (volume, data) = (cluster.create_volume("disk", "16MiB"), generate_data(4, 8 * MIB));
    volume.write_all(0, &data);
    cluster.wait_until_replicated();

    for name in ["node-0", "controller-0"] {
        cluster.kill_process(name);
        fs::remove_dir_all(cluster.get_data_path(name)).unwrap();
        cluster.start_process(name);
    }

    assert_eq!(cluster.wait_until_replicated()["block_count"], 128);
    cluster.wait_for_health("ok");
    cluster.kill_process("node-1");
    cluster.kill_process("controller-1");
    volume.assert_content(0, &data);
    cluster.run("volume create other --size 1M");
}

#[test]
fn reads_through_new_gateway_while_all_controllers_and_one_node_are_down() {
    let cluster = TestCluster::start("--nodes 4 --quota 64MiB");
    let (volume, data) = (cluster.create_volume("disk", "16MiB"), generate_data(5, 8 * MIB));
    volume.write_all(0, &data);
    for name in ["controller-0", "controller-1", "controller-2", "gateway-0", "node-0"] {
        cluster.kill_process(name);
    }

    cluster.run("cluster add-gateway");

    cluster.open_volume(1, "disk").assert_content(0, &data);
    let status = cluster.run_json("status");
    assert_eq!(status["health"], "degraded", "{status:#}");
    assert_eq!(status["nodes"][0]["state"], "down", "{status:#}");
    assert_eq!(status["nodes"][1]["state"], "up", "{status:#}");
    assert_eq!(cluster.run_fsck()["block_count"], 128);
    assert!(cluster.run("volume list").contains("disk"));
    cluster.assert_fails("volume create other --size 1M", "controllers are unavailable");
}

#[test]
fn creates_first_volume_on_retry_but_not_after_its_deletion() {
    let cluster = TestCluster::prepare();
    let layout = ClusterLayout { node_count: 3, nbd_port: 0, ..ClusterLayout::default() };
    LocalCluster::create(cluster.path(), &layout).unwrap();

    cluster.run("cluster up --detach");

    cluster.run("volume delete quickstart --yes");
    cluster.run("cluster down");
    assert!(cluster.run_json("cluster up --detach")["volume_uri"].is_null());
}

#[test]
fn starts_node_whose_owner_file_is_damaged() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 0");
    let path = cluster.get_data_path("node-0").join("owner.toml");
    let expected = std::fs::read_to_string(&path).unwrap();
    for damaged in [vec![0xff; 40], expected.replace("node-0", "node-1").into_bytes()] {
        cluster.kill_process("node-0");
        std::fs::write(&path, damaged).unwrap();

        cluster.start_process("node-0");

        assert_eq!(std::fs::read_to_string(&path).unwrap(), expected);
    }
}
