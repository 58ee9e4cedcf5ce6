//! Host and rack labels that a node's configuration omits.

use std::fs;

use serde_json::Value;

use crate::support::{TestCluster, wait_until};

/// Restarts `name` without the configuration `keys`, on a machine called `host_name`.
fn restart_without_keys(cluster: &TestCluster, name: &str, keys: &[&str], host_name: &str) {
    cluster.kill_process(name);
    let path = cluster.path().join(name).join("config.toml");
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    config.retain(|key, _| !keys.contains(&key));
    // The changed quota shows that the controllers have received the new description.
    config.insert("quota".into(), "96MiB".into());
    fs::write(&path, config.to_string()).unwrap();
    cluster.run_script(&format!(
        "unshare --uts sh -c 'hostname {host_name} && $QBLOCK cluster start-process {name}'"
    ));
    wait_until(|| get_node(cluster, name), |node| node["quota_bytes"] == 96 << 20);
}

fn get_node(cluster: &TestCluster, name: &str) -> Value {
    let status = cluster.run_json("status");
    status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name).unwrap().clone()
}

#[test]
#[ignore = "requires root"]
fn keeps_registered_labels_when_keys_are_omitted_and_host_name_is_qualified() {
    let cluster = TestCluster::start("--nodes 4 --quota 64MiB");

    restart_without_keys(&cluster, "node-0", &["host", "rack"], "node-0.example.org");

    let node = get_node(&cluster, "node-0");
    assert_eq!([&node["host"], &node["rack"]], ["node-0", "rack-0"]);
    cluster.wait_for_health("ok");
    cluster.run_until_success("maintenance check --host node-0.example.org");
}

#[test]
#[ignore = "requires root"]
fn reports_node_that_moved_to_machine_of_another_node_and_refuses_its_maintenance() {
    let cluster = TestCluster::start("--nodes 4 --quota 64MiB");

    restart_without_keys(&cluster, "node-0", &["host"], "node-1");

    let expected = "have the host labels";
    let status = wait_until(
        || cluster.run_json("status"),
        |status| status["reasons"].to_string().contains(expected),
    );
    assert_eq!(status["health"], "degraded");
    cluster.assert_fails("maintenance check --host node-1", expected);
}

#[test]
fn reports_node_without_rack_label_in_cluster_with_racks() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");

    cluster.run("cluster add-node --rack default");

    let expected = "have no rack label";
    wait_until(
        || cluster.run_json("status"),
        |status| status["reasons"].to_string().contains(expected),
    );
    cluster.assert_fails("maintenance check --rack rack-0", expected);
}
