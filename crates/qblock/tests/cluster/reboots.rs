//! Restarted, rebooted and restored nodes (R9), and the node procedures of `docs/recover.md`.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::thread::{self, sleep};
use std::time::Duration;

use bytes::Bytes;
use qblock::launcher::Signal;
use serde_json::{Value, json};

use crate::monitoring::wait_for_metrics;
use crate::support::{MIB, TestCluster, TestVolume, generate_data, wait_until};

const CONTROLLER_NAMES: [&str; 3] = ["controller-0", "controller-1", "controller-2"];
const VOLUME_BYTES: usize = 16 * MIB;
/// Time for which a test watches for a read that must not complete.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(5);

fn start_cluster(node_count: usize) -> (TestCluster, TestVolume) {
    let options = format!("--nodes {node_count} --racks {node_count} --quota 128MiB --groups 16");
    let cluster = TestCluster::start(&format!("{options} --gateways 2"));
    let volume = cluster.create_volume("disk", &VOLUME_BYTES.to_string());
    volume.write_all(0, &generate_data(1, VOLUME_BYTES));
    cluster.wait_until_replicated();
    (cluster, volume)
}

fn start_processes_except(cluster: &TestCluster, excluded_names: &[&str]) {
    let processes = cluster.list_processes();
    let names = processes.iter().filter(|it| !it.is_running()).map(|it| it.name());
    thread::scope(|scope| {
        for name in names.filter(|name| !excluded_names.contains(name)) {
            scope.spawn(move || cluster.start_process(name));
        }
    });
}

fn find_node<'a>(status: &'a Value, name: &str) -> &'a Value {
    status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name).unwrap()
}

#[track_caller]
fn wait_for_node(cluster: &TestCluster, name: &str, condition: impl Fn(&Value) -> bool) -> Value {
    let read_status = || {
        let output = cluster.create_command("status --json").output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or(Value::Null)
    };
    wait_until(read_status, |status| {
        status["nodes"].is_array() && condition(find_node(status, name))
    })
}

/// The members of the first stripe's group.
struct LostWrite {
    restored_name: String,
    holder_name: String,
    data: Bytes,
}

/// Overwrites the first stripe with two votes and without controllers, stops every machine at once,
/// and restores the whole machine of one voter to before that write.
fn restore_machine_over_write(cluster: &TestCluster, volume: &TestVolume) -> LostWrite {
    let location = cluster.run_json("block locate disk 0");
    let [restored_name, holder_name, third_name]: [String; 3] =
        serde_json::from_value(location["replica_set"].clone()).unwrap();
    CONTROLLER_NAMES.iter().for_each(|name| cluster.kill_process(name));
    cluster.kill_process(&third_name);
    cluster.send_signal(&restored_name, Signal::STOP);
    cluster.run_script(&format!("cp --archive cluster/{restored_name} image"));
    cluster.send_signal(&restored_name, Signal::CONT);
    let data = generate_data(2, MIB);
    volume.write_all(0, &data);
    cluster.reboot_all_machines();
    cluster.run_script(&format!("rm -r cluster/{restored_name}; mv image cluster/{restored_name}"));
    LostWrite { restored_name, holder_name, data }
}

/// Reads through the second gateway, from before `start_holder` until after it.
fn assert_read_awaits_holder(cluster: &TestCluster, data: &Bytes, start_holder: impl FnOnce()) {
    thread::scope(|scope| {
        let read = scope.spawn(|| {
            // On a loaded machine, a request can time out before the holder has started.
            let read_stripe =
                || TestVolume::connect(&cluster.get_gateway_address(1), "disk")?.read(0, MIB);
            (0..3).find_map(|_| read_stripe().ok()).expect("the stripe is unreadable")
        });
        sleep(OBSERVATION_PERIOD);
        let was_early = read.is_finished();
        start_holder();
        assert!(read.join().unwrap() == data, "the read returned old content");
        assert!(!was_early, "a read completed without the only holder of the write");
    });
}

#[test]
fn returns_no_old_content_after_restore_of_one_of_three_machines() {
    let (cluster, volume) = start_cluster(3);
    let LostWrite { restored_name, holder_name, data } =
        restore_machine_over_write(&cluster, &volume);

    start_processes_except(&cluster, &[&holder_name, "gateway-0"]);

    let status = wait_for_node(&cluster, &restored_name, |node| node["state"] == "unconfirmed");
    assert_eq!(status["health"], "unavailable");
    assert_read_awaits_holder(&cluster, &data, || {
        cluster.start_process(&holder_name);
        // The restored node now rejoins, so its old incarnation never replies to the holder.
        wait_for_node(&cluster, &restored_name, |it| it["counters"]["detected_rollbacks"] == 1);
        cluster.run_until_success(&format!("node confirm {holder_name} --yes"));
    });
    start_processes_except(&cluster, &[]);
    cluster.wait_until_replicated();
    cluster.kill_process(&holder_name);
    cluster.open_volume(1, "disk").assert_content(0, &data);
}

#[test]
fn returns_no_old_content_after_restore_of_one_of_seven_machines() {
    let (cluster, volume) = start_cluster(7);
    let LostWrite { restored_name, holder_name, data } =
        restore_machine_over_write(&cluster, &volume);

    start_processes_except(&cluster, &[&holder_name, "gateway-0"]);

    wait_for_node(&cluster, &restored_name, |node| node["counters"]["detected_rollbacks"] == 1);
    assert_read_awaits_holder(&cluster, &data, || cluster.start_process(&holder_name));
    start_processes_except(&cluster, &[]);
    cluster.wait_until_replicated();
    cluster.kill_process(&holder_name);
    cluster.open_volume(1, "disk").assert_content(0, &data);
}

#[test]
fn serves_after_reboot_of_seven_machines_with_one_dead_and_no_operator() {
    let (cluster, volume) = start_cluster(7);
    let status = cluster.run_json("status");
    assert_eq!(find_node(&status, "node-0")["witnesses"].as_array().unwrap().len(), 3);
    cluster.kill_process("node-1");
    let data = generate_data(2, VOLUME_BYTES);
    volume.write_all(0, &data);
    cluster.reboot_all_machines();

    start_processes_except(&cluster, &["node-0"]);

    let volume = cluster.open_volume(0, "disk");
    volume.assert_content(0, &data);
    cluster.create_volume("new", "16MiB").write_all(0, &data);
}

fn wait_until_no_witness(cluster: &TestCluster, name: &str) {
    let is_listed = |node: &Value| node["witnesses"].as_array().unwrap().contains(&json!(name));
    wait_until(
        || cluster.run_json("status"),
        |status| !status["nodes"].as_array().unwrap().iter().any(is_listed),
    );
}

#[test]
fn serves_after_power_loss_directly_after_replacement_of_dead_witness() {
    let (cluster, _volume) = start_cluster(5);
    cluster.kill_process("node-0");
    wait_until_no_witness(&cluster, "node-0");
    cluster.reboot_all_machines();

    start_processes_except(&cluster, &["node-0"]);

    cluster.open_volume(0, "disk").assert_content(0, &generate_data(1, VOLUME_BYTES));
}

#[test]
fn serves_after_restart_of_two_nodes_and_nothing_else() {
    let (cluster, _volume) = start_cluster(3);
    cluster.kill_all_processes();

    ["node-0", "node-1", "gateway-1"].iter().for_each(|name| cluster.start_process(name));

    cluster.open_volume(1, "disk").assert_content(0, &generate_data(1, VOLUME_BYTES));
}

#[test]
fn reads_write_of_killed_gateway_from_one_holder_and_member_that_missed_it_and_nothing_else() {
    let (cluster, volume) = start_cluster(7);
    let location = cluster.run_json("block locate disk 0");
    let [holder_name, _, third_name]: [String; 3] =
        serde_json::from_value(location["replica_set"].clone()).unwrap();
    cluster.kill_process(&third_name);
    let data = generate_data(2, MIB);
    volume.write_all(0, &data);
    cluster.kill_process("gateway-0");
    cluster.kill_all_processes();

    [&holder_name, &third_name, "gateway-1"].iter().for_each(|name| cluster.start_process(name));

    cluster.open_volume(1, "disk").assert_content(0, &data);
}

/// Follows "A rebooted node is unconfirmed" to its last step.
#[test]
fn serves_after_reboot_of_three_machines_with_one_dead_once_operator_confirms() {
    let (cluster, _volume) = start_cluster(3);
    cluster.reboot_all_machines();
    start_processes_except(&cluster, &["node-2"]);

    for name in ["node-0", "node-1"] {
        wait_for_node(&cluster, name, |node| node["awaited_partners"] == json!(["node-2"]));
    }
    let report = cluster.run("status");
    assert!(report.contains("start node-2, or run `qblock node confirm"), "report={report}");
    let gauge = r#"qblock_node_unconfirmed_groups{node="node-0",host="node-0",rack="rack-0"} 16.0"#;
    wait_for_metrics(&cluster, &[gauge, r#"qblock_health{health="unavailable"} 1.0"#]);
    CONTROLLER_NAMES.iter().for_each(|name| cluster.kill_process(name));
    cluster.assert_fails("node confirm node-0 node-1", "nothing was changed; pass --yes");
    cluster.assert_fails("node confirm node-0 node-9 --yes", "node-9");
    cluster.assert_fails("node confirm node-2 --yes", r#""node-2" does not reply"#);
    assert_eq!(find_node(&cluster.run_json("status"), "node-0")["state"], "unconfirmed");

    cluster.run("node confirm node-0 node-1 --yes");

    cluster.open_volume(1, "disk").assert_content(0, &generate_data(1, VOLUME_BYTES));
    assert_eq!(find_node(&cluster.run_json("status"), "node-0")["state"], "up");
}

/// Follows "A rebooted node is unconfirmed" for a restored machine whose partner never returns.
/// With both new nodes in one rack, the rebuild of the first stripe's group keeps that partner.
fn rebuild_after_removal_of_restored_node_and_partner(should_confirm_survivor: bool) {
    let (cluster, volume) = start_cluster(3);
    let location = cluster.run_json("block locate disk 0");
    let LostWrite { restored_name, holder_name, .. } =
        restore_machine_over_write(&cluster, &volume);
    let rack = restored_name.replace("node", "rack");
    start_processes_except(&cluster, &[&holder_name]);
    wait_for_node(&cluster, &restored_name, |node| node["state"] == "unconfirmed");

    (0..2).for_each(|_| cluster.run_until_success(&format!("cluster add-node --rack {rack}")));
    cluster.run_until_success(&format!("node remove {restored_name} {holder_name} --force"));
    cluster.run_until_success("group rebuild --yes");
    if should_confirm_survivor {
        let survivor_name = location["replica_set"][2].as_str().unwrap();
        cluster.run(&format!("node confirm {survivor_name} --yes"));
        assert!(cluster.open_volume(1, "disk").read(0, MIB).is_err());
    }

    cluster.run("loss accept disk --yes");
    cluster.open_volume(1, "disk").assert_content(0, &generate_data(1, VOLUME_BYTES));
}

#[test]
fn fails_reads_after_removal_of_restored_node_and_its_dead_partner() {
    rebuild_after_removal_of_restored_node_and_partner(true);
}

/// An open bug; see `journal/bugs/survivor-awaits-removed-partner.md`.
#[test]
#[should_panic(expected = "does not vote until it has compared its log")]
fn reads_accepted_loss_if_rebuild_keeps_removed_partner_of_rebooted_survivor() {
    rebuild_after_removal_of_restored_node_and_partner(false);
}

/// Follows "Restore of one node's machine".
#[test]
fn rejoins_after_restore_of_machine_while_other_nodes_run() {
    let (cluster, volume) = start_cluster(4);
    cluster.kill_process("node-0");
    cluster.run_script("cp --archive cluster/node-0 image");
    cluster.start_process("node-0");
    cluster.wait_for_health("ok");
    cluster.kill_process("node-1");
    let data = generate_data(2, VOLUME_BYTES);
    volume.write_all(0, &data);
    cluster.start_process("node-1");
    cluster.wait_for_health("ok");

    cluster.reboot_machine("node-0");
    cluster.run_script("rm -r cluster/node-0; mv image cluster/node-0");
    cluster.start_process("node-0");
    volume.assert_content(0, &data);

    wait_for_node(&cluster, "node-0", |node| node["counters"]["detected_rollbacks"] == 1);
    cluster.wait_for_health("ok");
    cluster.wait_until_replicated();
}

#[test]
fn gives_copy_of_cluster_its_own_runtime_directories() {
    let (cluster, volume) = start_cluster(3);
    drop(volume);
    cluster.run("cluster down");
    cluster.run_script("cp --archive cluster copy");
    cluster.run("cluster up --detach");
    cluster.create_volume("later", "1MiB").write_all(0, &generate_data(2, MIB));
    cluster.run("cluster down");
    let read_link = || fs::read_link(cluster.path().join("node-0/runtime")).unwrap();
    let original_directory = read_link();

    cluster.run_script("rm -r cluster; mv copy cluster");
    cluster.run("cluster up --detach");

    assert_ne!(read_link(), original_directory);
    let status = cluster.wait_for_health("ok");
    assert_eq!(find_node(&status, "node-0")["counters"]["detected_rollbacks"], 0);
}

#[test]
fn trusts_only_private_runtime_directory_on_tmpfs() {
    let (cluster, _volume) = start_cluster(3);
    ["node-0", "node-2"].iter().for_each(|name| cluster.kill_process(name));
    let run_node = "node run --config cluster/node-0/config.toml";
    let directory = cluster.path().join("node-0/runtime");
    fs::set_permissions(&directory, Permissions::from_mode(0o777)).unwrap();
    cluster.assert_fails(run_node, "another user owns it or can write to it");

    let _node = cluster.start_service(&format!("{run_node} --runtime-directory on-disk"));

    wait_for_node(&cluster, "node-0", |node| node["state"] == "unconfirmed");
    assert_eq!(fs::read_dir(cluster.resolve_path("on-disk")).unwrap().count(), 0);
}
