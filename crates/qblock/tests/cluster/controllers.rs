//! Loss of one controller's disk, and of all.

use std::fs;

use qblock::launcher::Signal;
use serde_json::Value;

use crate::support::{MIB, TestCluster, generate_data, generate_loopback_address, wait_until};

const CONTROLLER_NAMES: [&str; 3] = ["controller-0", "controller-1", "controller-2"];

fn restart_with_empty_disks(cluster: &TestCluster, names: &[&str]) {
    for name in names {
        cluster.kill_process(name);
        fs::remove_dir_all(cluster.get_data_path(name)).unwrap();
    }
    names.iter().for_each(|name| cluster.start_process(name));
}

#[test]
fn controller_with_empty_disk_rejoins_and_completes_majority() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let old_id = cluster.run_json("controller list")[0]["raft_id"].clone();

    restart_with_empty_disks(&cluster, &CONTROLLER_NAMES[..1]);

    let is_current =
        |controller: &Value| controller["is_voter"] == true && controller["raft_id"] != old_id;
    wait_until(
        || cluster.run_json("controller list"),
        |list| list.as_array().unwrap().iter().all(is_current),
    );
    cluster.kill_process("controller-1");
    cluster.create_volume("disk", "1MiB").write_all(0, &generate_data(1, MIB));
}

#[test]
fn restore_of_old_backup_keeps_all_data_after_loss_of_all_controllers_and_one_node() {
    let cluster = TestCluster::start("--nodes 4 --quota 64MiB");
    cluster.run("controller backup controllers.backup");
    let [sealed, current, later] = [1, 2, 3].map(|seed| generate_data(seed, 4 * MIB));
    let volume = cluster.create_volume("disk", "4MiB");
    volume.write_all(0, &sealed);
    cluster.run("snapshot create disk@sealed");
    volume.write_all(0, &current);
    cluster.assert_fails("controller rebuild --yes", "nothing to rebuild");
    cluster.kill_process("node-0");
    restart_with_empty_disks(&cluster, &CONTROLLER_NAMES);
    wait_until(|| cluster.run("status"), |status| status.contains("qblock controller rebuild"));

    cluster.run("controller restore controllers.backup --yes");

    volume.assert_content(0, &current);
    volume.write_all(0, &later);
    cluster.start_process("node-0");
    cluster.wait_until_replicated();
    volume.assert_content(0, &later);
    cluster.open_volume(0, "disk@sealed").assert_content(0, &sealed);
}

#[test]
fn rebuild_keeps_changes_acknowledged_just_before_loss_of_all_controllers() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 0");
    let processes = CONTROLLER_NAMES.map(|name| cluster.find_process(name));
    cluster.run("volume create deleted --size 1MiB");
    cluster.run("volume delete deleted --yes");
    cluster.run("credentials revoke gateway retired-gateway --yes");
    cluster.run("snapshot create quickstart@latest");
    processes.iter().for_each(|process| process.send_signal(Signal::KILL).unwrap());
    restart_with_empty_disks(&cluster, &CONTROLLER_NAMES);

    cluster.run_until_success("controller rebuild --yes");

    assert!(cluster.run("snapshot list quickstart").contains("latest"));
    assert!(cluster.run("credentials list").contains("retired-gateway"));
    assert!(!cluster.run("volume list").contains("deleted"));
}

#[test]
fn rebuild_keeps_volume_written_just_before_rollback_of_all_controllers() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let paths = CONTROLLER_NAMES.map(|name| cluster.get_data_path(name).join("raft.redb"));
    CONTROLLER_NAMES.iter().for_each(|name| cluster.kill_process(name));
    let databases = paths.each_ref().map(|path| fs::read(path).unwrap());
    CONTROLLER_NAMES.iter().for_each(|name| cluster.start_process(name));
    cluster.wait_for_health("ok");
    let data = generate_data(1, MIB);
    cluster.create_volume("disk", "1MiB").write_all(0, &data);
    CONTROLLER_NAMES.iter().for_each(|name| cluster.kill_process(name));
    paths.iter().zip(databases).for_each(|(path, database)| fs::write(path, database).unwrap());
    CONTROLLER_NAMES.iter().for_each(|name| cluster.start_process(name));

    wait_until(|| cluster.run("status"), |status| status.contains("qblock controller rebuild"));
    cluster.run_until_success("controller rebuild --yes");

    cluster.create_volume("empty", "1MiB").assert_content(0, &[0; MIB]);
    cluster.open_volume(0, "disk").assert_content(0, &data);
}

#[test]
fn empty_nodes_rejoin_after_empty_controllers_gave_one_the_node_id_of_the_other() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --groups 64");
    let data = generate_data(1, 4 * MIB);
    cluster.create_volume("disk", "4MiB").write_all(0, &data);
    let nodes = cluster.run_json("node list").as_array().unwrap().clone();
    let first = nodes.iter().find(|node| node["node_id"] == 1).unwrap();
    cluster.run(&format!("cluster add-node --rack {}", first["rack"].as_str().unwrap()));
    cluster.wait_for_health("ok");
    let empty_names = ["node-3", first["name"].as_str().unwrap()];
    cluster.kill_all_processes();
    for name in CONTROLLER_NAMES.into_iter().chain(empty_names) {
        fs::remove_dir_all(cluster.get_data_path(name)).unwrap();
    }
    CONTROLLER_NAMES.iter().for_each(|name| cluster.start_process(name));
    for name in empty_names {
        cluster.start_process(name);
        wait_until(|| cluster.run("node list"), |list| list.contains(name));
    }
    // The second heartbeat's reply has the entries of both nodes.
    std::thread::sleep(std::time::Duration::from_secs(3));
    let names = nodes.iter().map(|node| node["name"].as_str().unwrap());
    names.filter(|name| !empty_names.contains(name)).for_each(|name| cluster.start_process(name));

    cluster.run_until_success("controller rebuild --yes");

    cluster.start_process("gateway-0");
    cluster.wait_for_health("ok");
    cluster.open_volume(0, "disk").assert_content(0, &data);
}

#[test]
fn follows_replacement_of_all_controllers_without_edits() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let mut replacements = Vec::new();
    for (index, old_name) in CONTROLLER_NAMES.into_iter().enumerate() {
        let (name, address) = (format!("new-{index}"), generate_loopback_address());
        cluster.run(&format!("credentials issue controller {name} --output {name}"));
        let run = format!("controller run --cluster {name} --data {name}/data --listen {address}");
        replacements.push(cluster.start_service(&run));
        wait_until(|| cluster.run_json("controller list"), |list| list[3]["is_voter"] == true);

        cluster.run(&format!("controller remove {old_name}"));

        assert!(cluster.wait_for_exit(old_name).contains("has been revoked"));
    }

    for name in ["node-0", "gateway-0"] {
        let read_description =
            || fs::read_to_string(cluster.path().join(name).join("cluster.toml")).unwrap();
        wait_until(read_description, |text| !text.contains("controller-"));
        cluster.kill_process(name);
        cluster.start_process(name);
    }
    cluster.create_volume("disk", "1MiB").write_all(0, &generate_data(1, MIB));
    cluster.wait_for_health("ok");
}

#[test]
fn keeps_sole_controller_leading() {
    let cluster = TestCluster::prepare();
    cluster.run(&format!("cluster init --nodes 3 --controllers {}", generate_loopback_address()));
    cluster.run("credentials issue controller controller-0 --output sole");
    let _controller = cluster.start_service("controller run --cluster sole --data sole/data");
    cluster.run_until_success("controller list");

    // Only a controller that has led for five seconds lets a rebuild get this far.
    cluster.assert_fails("controller rebuild --yes", "no reachable node has a cluster map");
}
