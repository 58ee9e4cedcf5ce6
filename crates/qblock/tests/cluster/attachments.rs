//! The commands that decide who may write, and `gateway list`.

use qblock::launcher::Signal;
use serde_json::{Value, json};

use crate::support::{TestCluster, TestVolume, generate_data, wait_until};

const PAGE: usize = 4096;

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start("--nodes 3 --gateways 2");
    cluster.run("volume create disk --size 1MiB");
    cluster
}

fn attach_volume(cluster: &TestCluster, arguments: &str) -> String {
    let report = cluster.run_json(&format!("volume attach disk {arguments}"));
    let export_name = report["export_name"].as_str().unwrap();
    assert!(report["uri"].as_str().unwrap().contains(export_name), "report={report}");
    export_name.into()
}

fn wait_for_gateway_states(cluster: &TestCluster, expected: [&str; 2]) -> Value {
    let is_expected = |list: &Value| (0..2).all(|index| list[index]["state"] == expected[index]);
    wait_until(|| cluster.run_json("gateway list"), is_expected)
}

#[test]
fn migrates_and_fails_over_guest_with_id() {
    let cluster = start_cluster();
    let data = [1, 2, 3].map(|seed| generate_data(seed, PAGE));
    cluster.assert_fails("volume attach disk --gateway gateway-7", "gateway-1");
    let name = attach_volume(&cluster, "--gateway gateway-0");
    assert_eq!(attach_volume(&cluster, "--gateway gateway-0"), name);
    let source = cluster.open_volume(0, &name);
    source.write_all(0, &data[0]);
    assert!(TestVolume::connect(&cluster.get_gateway_address(1), &name).is_err());
    cluster.assert_fails("volume detach disk", "is open on [\"gateway-0\"]");
    cluster.assert_fails("volume delete disk --yes", "qblock volume detach disk");

    cluster.run("volume transfer disk --to gateway-1");
    let destination = cluster.open_volume(1, &name);
    let info = cluster.run_json("volume info disk");
    assert_eq!(info["attachments"], json!([{ "export_name": name, "gateway": "gateway-0" }]));
    assert_eq!(info["transfer"], json!({ "from": "gateway-0", "to": "gateway-1" }));
    destination.write_all(0, &data[1]);
    source.write(0, &data[0]).unwrap_err();

    let new_name = attach_volume(&cluster, "--gateway gateway-0 --force");
    destination.write(0, &data[2]).unwrap_err();
    cluster.open_volume(0, &new_name).assert_content(0, &data[1]);
}

#[test]
fn lists_claims_and_unlocks_all_volumes() {
    let cluster = start_cluster();
    let data = generate_data(1, PAGE);
    let volume = cluster.open_volume(0, "disk");
    volume.write_all(0, &data);
    cluster.run("volume detach disk --force");
    volume.disconnect();

    let claims = json!([{ "export_name": "disk", "client": "gateway-0", "state": "locked" }]);
    assert_eq!(cluster.run_json("volume info disk")["claims"], claims);
    cluster.assert_fails("volume transfer disk --to gateway-0", "qblock volume unlock disk");
    cluster.assert_fails("volume unlock", "--all");
    cluster.run("volume unlock --all");

    cluster.open_volume(0, "disk").write_all(0, &data);
}

#[test]
fn lists_gateways_and_deletes_volume_beside_stopped_one_only() {
    let cluster = start_cluster();
    let _volume = cluster.open_volume(0, "quickstart");
    let gateways = wait_for_gateway_states(&cluster, ["running", "running"]);
    let expected = json!({
        "name": "gateway-0",
        "state": "running",
        "version": env!("CARGO_PKG_VERSION"),
        "open_volume_count": 1,
        "reload_count": 0,
    });
    assert_eq!(gateways[0], expected);

    cluster.kill_process("gateway-1");
    wait_for_gateway_states(&cluster, ["running", "down"]);
    cluster.assert_fails("volume delete disk --yes", "[\"gateway-1\"], which do not reply");
    cluster.start_process("gateway-1");
    wait_for_gateway_states(&cluster, ["running", "running"]);
    cluster.send_signal("gateway-1", Signal::TERM);
    wait_for_gateway_states(&cluster, ["running", "stopped"]);

    cluster.run("volume delete disk --yes");
}
