//! Promise 3: with all controllers and any one node down, a new gateway reads every block.

use std::time::Duration;
use std::{slice, thread};

use qblock::launcher::Signal;

use crate::support::{MIB, TestCluster, VerifiedVolume, generate_data, wait_until};

const NODES: [&str; 4] = ["node-0", "node-1", "node-2", "node-3"];

fn start_cluster() -> TestCluster {
    TestCluster::start("--nodes 4 --quota 64MiB --groups 32")
}

/// Starts the gateway and every node but `excluded_node`, and no controller.
fn restart_without(cluster: &TestCluster, excluded_node: &str) {
    let nodes = NODES.into_iter().filter(|&name| name != excluded_node);
    nodes.chain(["gateway-0"]).for_each(|name| cluster.start_process(name));
}

/// Runs `verify` once without each node, first without `NODES[first_index]`.
fn verify_without_each_node(cluster: &TestCluster, first_index: usize, mut verify: impl FnMut()) {
    for excluded_node in NODES.iter().cycle().skip(first_index).take(NODES.len()) {
        cluster.kill_all_processes();
        restart_without(cluster, excluded_node);
        verify();
    }
}

fn kill_all_under_load(cluster: &TestCluster, volumes: &mut [VerifiedVolume]) {
    let [volume, other_volumes @ ..] = volumes else { return cluster.kill_all_processes() };
    volume.run_load(|progress| {
        progress.expect_disconnect();
        kill_all_under_load(cluster, other_volumes);
    });
}

/// Drains `node-0`, and returns with all nodes paused while a change has no recorded outcome.
fn pause_nodes_during_change(cluster: &TestCluster) {
    let nodes = NODES.map(|name| cluster.find_process(name));
    let signal_nodes = |signal| nodes.iter().for_each(|node| node.send_signal(signal).unwrap());
    cluster.run_with_admin(async |admin| {
        let has_change = async || {
            admin
                .fetch_state()
                .await
                .unwrap()
                .iter_groups()
                .any(|(_, group)| group.change.is_some())
        };
        // The nodes run for only a moment between two checks, so no change passes unseen.
        signal_nodes(Signal::STOP);
        cluster.assert_fails("node drain node-0", "the change has taken effect");
        while !has_change().await {
            for node in &nodes {
                node.send_signal(Signal::CONT).unwrap();
                thread::sleep(Duration::from_millis(2));
                node.send_signal(Signal::STOP).unwrap();
            }
        }
    });
}

#[test]
fn reads_every_block_after_all_processes_are_killed_under_load() {
    let cluster = start_cluster();
    let mut volume = VerifiedVolume::create(&cluster, "disk", 32);

    kill_all_under_load(&cluster, slice::from_mut(&mut volume));

    verify_without_each_node(&cluster, 0, || volume.verify_content_without_attachment());
}

#[test]
fn reads_every_block_after_crash_while_full_member_misses_writes_of_several_volumes() {
    let cluster = start_cluster();
    // No node can take over node-0's groups, and repair fills it as soon as it returns.
    cluster.run("maintenance hold --host node-0");
    cluster.kill_process("node-0");
    let mut volumes = ["a", "b", "c", "d"].map(|name| VerifiedVolume::create(&cluster, name, 8));
    // These keep the volumes attached, so that the load needs no controller.
    let _open_volumes = ["a", "b", "c", "d"].map(|name| {
        let volume = cluster.open_volume(0, name);
        volume.write(0, &volume.read(0, MIB).unwrap()).unwrap();
        volume
    });
    cluster.run("node set-quota node-0 16MiB");
    // It learns its quota before it can repair a block, and then cannot relocate a group.
    NODES[1..].iter().for_each(|name| cluster.send_signal(name, Signal::STOP));
    cluster.start_process("node-0");
    wait_until(
        || cluster.run_json("node list")[0]["capacity_bytes"].take(),
        |capacity_bytes| capacity_bytes.as_u64() < Some(16 << 20),
    );
    (0..3).for_each(|index| cluster.kill_process(&format!("controller-{index}")));
    NODES[1..].iter().for_each(|name| cluster.send_signal(name, Signal::CONT));
    wait_until(
        || cluster.run_json("node list")[0].take(),
        |node| node["available_bytes"] == 0 && node["repair_backlog_count"].as_u64() > Some(100),
    );

    kill_all_under_load(&cluster, &mut volumes);

    verify_without_each_node(&cluster, 1, || {
        volumes.iter_mut().for_each(VerifiedVolume::verify_content_without_attachment)
    });
}

#[test]
fn reads_every_block_after_crash_during_replica_set_change() {
    // The first restart ends the change, so each role in it needs its own cluster.
    for excluded_node in NODES {
        let cluster = start_cluster();
        let data = generate_data(1, 48 * MIB);
        cluster.create_volume("disk", "48MiB").write_all(0, &data);
        pause_nodes_during_change(&cluster);
        cluster.kill_all_processes();

        restart_without(&cluster, excluded_node);

        cluster.open_volume(0, "disk").assert_content(0, &data);
    }
}
