//! The documented rolling restart, under load.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, TryRecvError};
use std::thread;

use qblock::launcher::Signal;

use crate::support::{MIB, TestCluster, generate_data, wait_until};

const VOLUME_BYTES: usize = 16 * MIB;
const REQUEST_SIZES: [usize; 4] = [4096, 65_536, 12_288, 300_000];

#[test]
fn serves_every_request_while_all_nodes_and_controllers_restart_in_turn() {
    let cluster = TestCluster::start("--nodes 4 --quota 64MiB");
    let volume = cluster.create_volume("disk", "16MiB");
    let (request_count, mut expected) = (&AtomicU64::new(0), vec![0; VOLUME_BYTES]);

    thread::scope(|scope| {
        // Dropping the sender ends the load, also after a failed assertion.
        let (_stop_sender, stop_receiver) = mpsc::channel::<()>();
        let expected = &mut expected;
        let load = scope.spawn(move || {
            while stop_receiver.try_recv() == Err(TryRecvError::Empty) {
                let index = request_count.fetch_add(1, Ordering::Relaxed);
                let data =
                    generate_data(index, REQUEST_SIZES[index as usize % REQUEST_SIZES.len()]);
                let offset = index as usize * 1_282_048 % (VOLUME_BYTES - MIB);
                volume.assert_content(offset, &expected[offset..][..data.len()]);
                volume.write(offset, &data).unwrap();
                expected[offset..][..data.len()].copy_from_slice(&data);
            }
        });
        let nodes = (0..4).map(|index| format!("node-{index}"));
        for name in (0..3).map(|index| format!("controller-{index}")).chain(nodes) {
            cluster.run_until_success(&format!("maintenance check --host {name}"));
            cluster.send_signal(&name, Signal::TERM);
            cluster.wait_for_exit(&name);
            let expected_count = request_count.load(Ordering::Relaxed) + 20;
            let has_progressed = |count: &u64| *count >= expected_count || load.is_finished();
            wait_until(|| request_count.load(Ordering::Relaxed), has_progressed);
            cluster.start_process(&name);
        }
    });

    cluster.wait_until_replicated();
    cluster.open_volume(0, "disk").assert_content(0, &expected);
}

#[test]
fn refuses_maintenance_of_second_controller_as_soon_as_first_has_stopped() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 0");
    cluster.run("maintenance check --host controller-1");

    cluster.kill_process("controller-1");

    cluster.assert_fails("maintenance check --host controller-2", "1 of 3 controllers");
    cluster.run("maintenance check --host node-0");
}

#[test]
fn refuses_maintenance_of_rack_that_may_contain_majority_of_controllers() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 0");
    cluster.run("cluster down");
    for controller in ["controller-0", "controller-1"].map(|name| cluster.find_process(name)) {
        let mut config = controller.read_config().unwrap();
        config.remove("rack");
        controller.write_config(&config).unwrap();
    }
    cluster.run("cluster up --detach");

    cluster.assert_fails("maintenance check --rack rack-0", "2 controller(s) have no rack label");
}

#[test]
fn approves_maintenance_while_gateway_with_attachment_is_stopped_but_not_while_it_is_down() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    cluster.run("volume create disk --size 16MiB");
    cluster.run("volume attach disk --gateway gateway-0");
    cluster.run_until_success("maintenance check --host node-0");

    cluster.send_signal("gateway-0", Signal::TERM);
    cluster.wait_for_exit("gateway-0");
    cluster.run_until_success("maintenance check --host node-0");

    cluster.start_process("gateway-0");
    wait_until(|| cluster.run_json("gateway list"), |list| list[0]["state"] == "running");
    cluster.kill_process("gateway-0");
    cluster.assert_fails("maintenance check --host node-0", "does not report which nodes");
}
