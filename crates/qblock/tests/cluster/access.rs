//! Running nodes and controllers refuse missing, foreign, expired, revoked and wrong certificates.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use qblock_protocol::Revision;
use qblock_protocol::message::session::FetchState;
use qblock_rpc::{Connection, TcpNetwork};
use tokio::task::LocalSet;

use crate::support::{MIB, TestCluster, generate_data, wait_until};

const SERVER_NAMES: [&str; 2] = ["controller-0", "node-0"];

/// Returns the error of one request to `server_name` with the credentials in `directory`, or "ok".
#[tokio::main(flavor = "current_thread")]
async fn call_server(cluster: &TestCluster, directory: &str, server_name: &str) -> String {
    let server = cluster.find_process(server_name);
    let address = server.read_address().unwrap().to_string();
    let call = async {
        let network = TcpNetwork::open(&cluster.resolve_path(directory)).unwrap();
        let connection = Connection::connect(&network, &address, server.role());
        connection.call(&FetchState { known_revision: Revision::MAX }).await
    };
    LocalSet::new().run_until(call).await.map_or_else(|error| error.to_string(), |_| "ok".into())
}

#[track_caller]
fn wait_for_outcome(cluster: &TestCluster, directory: &str, expected_text: &str) {
    for name in SERVER_NAMES {
        let is_expected = |outcome: &String| outcome.contains(expected_text);
        wait_until(|| call_server(cluster, directory, name), is_expected);
    }
}

#[test]
#[ignore = "requires openssl"]
fn refuses_client_without_certificate() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 1");
    for name in SERVER_NAMES {
        let address = cluster.find_process(name).read_address().unwrap();
        let output =
            cluster.run_script(&format!("openssl s_client -quiet -connect {address} 2>&1 || true"));
        assert!(output.contains("alert certificate required"), "{output}");
    }
}

#[test]
fn refuses_certificate_that_has_expired_or_belongs_to_another_cluster() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 0");
    cluster.run("credentials issue admin temporary --output temporary --lifetime 1s");
    cluster.run("cluster init --cluster foreign --nodes 3 --controllers unused:1");
    // With this file the client accepts the servers, so it is they that refuse.
    fs::copy(cluster.path().join("ca.pem"), cluster.resolve_path("foreign/ca.pem")).unwrap();

    assert_eq!(SERVER_NAMES.map(|name| call_server(&cluster, "cluster", name)), ["ok"; 2]);
    wait_for_outcome(&cluster, "foreign", "another cluster");
    wait_for_outcome(&cluster, "temporary", "certificate has expired");
    cluster.assert_fails("volume list --cluster temporary", "certificate has expired");
}

#[test]
fn keeps_refusing_revoked_admin_after_reissue_and_restart() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 0");
    cluster.run("credentials issue admin operator --output operator");
    cluster.run("volume list --cluster operator");
    cluster.assert_fails("credentials revoke admin admin --yes", "cannot revoke itself");

    cluster.run("credentials revoke admin operator --yes");

    wait_for_outcome(&cluster, "operator", "has been revoked");
    cluster.run("cluster down");
    cluster.run("credentials issue admin operator --output operator");
    cluster.start_process("node-0");
    assert!(call_server(&cluster, "operator", "node-0").contains("has been revoked"));
    cluster.run("cluster up --detach");
    cluster.assert_fails("status --cluster operator", "has been revoked");
    assert!(cluster.run("credentials list").contains("revoked"));
}

#[test]
fn stops_removed_gateway_and_lets_another_take_over() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 2");
    let (volume, data) = (cluster.create_volume("disk", "2MiB"), generate_data(1, MIB));
    volume.write_all(0, &data);

    cluster.run("gateway remove gateway-0 --yes");

    wait_for_outcome(&cluster, "cluster/gateway-0", "has been revoked");
    assert!(cluster.wait_for_exit("gateway-0").contains("has been revoked"));
    let successor = cluster.open_volume(1, "disk");
    successor.write_all(MIB, &data);
    successor.assert_content(0, &data);
}

#[test]
fn refuses_removed_node_with_empty_disk() {
    let cluster = TestCluster::start("--nodes 4 --quota 64MiB --gateways 0 --groups 8");
    cluster.assert_fails("credentials revoke node node-3 --yes", "qblock node remove");
    cluster.run("node remove node-3 --force");
    cluster.wait_for_exit("node-3");
    fs::remove_dir_all(cluster.get_data_path("node-3")).unwrap();

    cluster.assert_fails("node run --config cluster/node-3/config.toml", "only under a new name");

    wait_for_outcome(&cluster, "cluster/node-3", "has been revoked");
    assert_eq!(cluster.wait_for_health("ok")["nodes"].as_array().unwrap().len(), 3);
}

#[test]
fn keeps_keys_and_data_private_to_their_owner() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 0");
    let data_files = SERVER_NAMES
        .into_iter()
        .flat_map(|name| fs::read_dir(cluster.get_data_path(name)).unwrap());
    let keys =
        ["ca-key.pem", "identity.pem", "node-0/identity.pem"].map(|name| cluster.path().join(name));

    for path in data_files.map(|entry| entry.unwrap().path()).chain(keys) {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "path={path:?}");
    }
}

#[test]
fn refuses_changes_to_all_roles_but_admin() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    cluster.run("snapshot create quickstart@first");
    for name in ["node-0", "gateway-0", "monitor-0"] {
        for command in [
            "volume create other --size 1MiB",
            "volume delete quickstart --yes --force",
            "volume resize quickstart --size 2GiB",
            "volume clone quickstart@first other",
            "snapshot create quickstart@second",
            "snapshot revert quickstart@first --yes --force",
            "snapshot delete quickstart@first --yes",
            "pool create other",
            "node drain node-0",
            "node set-quota node-0 32MiB",
            "config set low_water 90%",
        ] {
            // `set-quota` first lists the processes.
            let expected_text = if name == "gateway-0" && !command.contains("set-quota") {
                "may not act for an administrator"
            } else {
                "role may not call"
            };
            cluster.assert_fails(&format!("{command} --cluster cluster/{name}"), expected_text);
        }
    }
    cluster.run("credentials issue admin operator --output operator");
    cluster.run("volume delete quickstart --yes --cluster operator");
}

#[test]
fn reports_role_instead_of_missing_majority_when_monitor_exports_volume() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    cluster.run("credentials issue monitor viewer --output viewer");

    cluster.assert_fails(
        "volume export quickstart image.raw --cluster viewer",
        "use the credentials of",
    );
}
