//! Enrollment with a token, and automatic renewal.

use std::fs;
use std::net::TcpStream;
use std::time::UNIX_EPOCH;

use serde_json::json;

use crate::support::{KillOnDrop, TestCluster, generate_loopback_address, wait_until};

/// Also writes `node.token`.
fn start_cluster_with_authority() -> (TestCluster, KillOnDrop) {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 0");
    let (path, address) = (cluster.path().join("cluster.toml"), generate_loopback_address());
    let description = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("authority = '{address}'\n{description}")).unwrap();
    let authority = cluster.start_service("authority run");
    wait_until(|| TcpStream::connect(address).is_ok(), |&is_listening| is_listening);
    cluster.run("credentials create-token node --output node.token");
    (cluster, authority)
}

/// Starts the node whose credentials are in `new`, and waits until it has registered.
fn start_new_node(cluster: &TestCluster) -> KillOnDrop {
    let address = generate_loopback_address();
    let node = cluster.start_service(&format!(
        "node run --cluster new --data new/data --quota 64M --listen {address}"
    ));
    wait_until(|| cluster.run_json("node list"), |nodes| nodes[0]["name"] == "disk-1");
    node
}

#[test]
fn enrolls_node_once_and_refuses_name_in_use() {
    let (cluster, _authority) = start_cluster_with_authority();
    let enroll = "credentials enroll disk-1 --token node.token --output";

    let certificate = cluster.run_json(&format!("{enroll} new"));

    let _node = start_new_node(&cluster);
    assert_eq!(cluster.run_json(&format!("{enroll} new")), certificate);
    cluster.assert_fails(&format!("{enroll} other"), "is running");
    cluster.assert_fails(&format!("{enroll} cluster/node-0"), "another process");
}

#[test]
fn refuses_expired_or_revoked_token_and_revoked_name() {
    let (cluster, _authority) = start_cluster_with_authority();
    let expired = cluster.run_json("credentials create-token node --output expired --lifetime 1s");
    let revoked = cluster.run_json("credentials create-token gateway --output revoked");
    cluster.run(&format!("credentials revoke token {} --yes", revoked["name"].as_str().unwrap()));
    cluster.run("credentials enroll retired --token node.token --output retired");
    cluster.run("credentials renew --cluster retired");
    cluster.run("credentials revoke node retired --yes");
    wait_until_expired(expired["expires_unix_seconds"].as_u64().unwrap());

    cluster.assert_fails("credentials enroll a --token expired --output a", "has expired");
    cluster.assert_fails("credentials enroll a --token revoked --output a", "has been revoked");
    cluster.assert_fails("credentials enroll a --token cluster/ca.pem --output a", "create-token");
    cluster.assert_fails("credentials enroll retired --token node.token --output a", "revoked");
    cluster.assert_fails("credentials renew --cluster retired", "has been revoked");
}

#[test]
fn keeps_pools_of_operator_in_renewal() {
    let (cluster, _authority) = start_cluster_with_authority();
    let first = cluster.run_json("credentials issue operator a --pool x --pool y --output a");

    let renewed = cluster.run_json("credentials renew --cluster a");

    assert_ne!(renewed["serial"], first["serial"]);
    assert_eq!((&renewed["role"], &renewed["pools"]), (&json!("operator"), &json!(["x", "y"])));
    cluster.assert_fails("credentials issue operator b --output b", "at least one --pool");
    cluster.assert_fails("credentials issue admin b --pool x --output b", "no other role");
}

#[test]
fn keeps_node_reachable_after_its_first_certificate_has_expired() {
    let (cluster, _authority) = start_cluster_with_authority();
    let first = cluster.run_json("credentials issue node disk-1 --output new --lifetime 30s");
    let _node = start_new_node(&cluster);

    wait_until_expired(first["expires_unix_seconds"].as_u64().unwrap());

    assert_eq!(cluster.run_fsck()["unreachable_nodes"], json!([]));
    assert_ne!(cluster.run_json("credentials show --cluster new")["serial"], first["serial"]);
}

#[test]
fn enrolls_gateway_that_asks_before_first_nodes_have_started() {
    let cluster = TestCluster::prepare();
    let [controller, authority] = [(); 2].map(|()| generate_loopback_address());
    cluster.run(&format!(
        "cluster init --nodes 3 --groups 16 --controllers {controller} --authority {authority}"
    ));
    cluster.run("credentials issue controller controller-0 --output first");
    let _services = [
        format!("controller run --cluster first --data first/data --listen {controller}"),
        "authority run".into(),
    ]
    .map(|arguments| cluster.start_service(&arguments));
    wait_until(|| TcpStream::connect(authority).is_ok(), |&is_listening| is_listening);
    cluster.run("credentials create-token gateway --output gateway.token");
    cluster.run("credentials create-token node --output node.token");
    cluster.run_until_success("credentials enroll a --token node.token --output a");

    let mut enrollment =
        cluster.start_service("credentials enroll g --token gateway.token --output g");
    let _nodes = ["a", "b", "c"].map(|name| {
        cluster.run(&format!("credentials enroll {name} --token node.token --output {name}"));
        cluster.start_service(&format!(
            "node run --cluster {name} --data {name}/data --quota 64M --host {name} --rack {name} --listen {}",
            generate_loopback_address()
        ))
    });

    assert!(enrollment.0.wait().unwrap().success());
}

fn wait_until_expired(expires_unix_seconds: u64) {
    wait_until(|| UNIX_EPOCH.elapsed().unwrap().as_secs(), |&now| now > expires_unix_seconds);
}
