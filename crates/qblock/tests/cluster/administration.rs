//! The volume, snapshot, node, maintenance and config commands.

use qblock_nbd::ErrorCode;
use serde_json::json;

use crate::support::{MIB, TestCluster, generate_data, wait_until};

#[test]
fn creates_resizes_and_deletes_volume() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let mut create = cluster.create_command("volume create");
    assert!(create.args(["Shot 7 <ü>", "--size", " 8 mib"]).output().unwrap().status.success());
    assert_eq!(cluster.open_volume(0, "Shot 7 <ü>").size_bytes(), 8 << 20);
    cluster.run("volume create disk --size 4T --multi-attach");

    cluster.run("volume resize disk --size 5T");

    let info = cluster.run_json("volume info disk");
    assert_eq!((&info["size_bytes"], &info["multi_attach"]), (&json!(5u64 << 40), &json!(true)));
    cluster.run("volume delete disk --yes");
    let volumes = cluster.run_json("volume list");
    let names: Vec<_> = volumes.as_array().unwrap().iter().map(|volume| &volume["name"]).collect();
    assert_eq!(names, ["Shot 7 <ü>", "quickstart"]);
}

#[test]
fn keeps_snapshot_content_through_clone_and_revert() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let (old_data, new_data) = (generate_data(1, 2 * MIB), generate_data(2, MIB));
    let volume = cluster.create_volume("golden", "8MiB");
    volume.write_all(0, &old_data);
    cluster.run("snapshot create golden@v1");
    volume.write_all(0, &new_data);
    volume.disconnect();

    cluster.run("volume clone golden@v1 desk");

    cluster.open_volume(0, "desk").assert_content(0, &old_data);
    assert_eq!(cluster.run_json("volume info desk")["parent"], "golden@v1");
    assert_eq!(cluster.run_json("snapshot list golden")[0]["clones"], json!(["desk"]));
    assert_eq!(cluster.wait_until_replicated()["block_count"], 48);
    let usage = &cluster.run_json("volume usage --interval 10ms")["volumes"][0];
    assert_eq!([&usage["exclusive_bytes"], &usage["snapshot_bytes"]], [2 * MIB, MIB]);
    let usage = &cluster.run_json("volume usage desk --interval 10ms")["volumes"][0];
    assert_eq!([&usage["exclusive_bytes"], &usage["shared_bytes"]], [0, 2 * MIB]);
    let in_snapshot = cluster.run_json("block locate golden@v1 0");
    assert_eq!(cluster.run_json("block locate desk 0")["version"], in_snapshot["version"]);
    assert_ne!(cluster.run_json("block locate golden 0")["version"], in_snapshot["version"]);

    cluster.assert_fails("snapshot delete golden@v1 --yes", "desk");
    cluster.run("snapshot revert golden@v1 --yes");
    cluster.run("volume delete desk --yes");
    cluster.run("snapshot delete golden@v1 --yes");
    cluster.open_volume(0, "golden").assert_content(0, &old_data);
}

#[test]
fn lets_second_gateway_write_only_after_transfer_or_forced_detach() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 2");
    let (first, stale) = (cluster.create_volume("disk", "8MiB"), cluster.open_volume(1, "disk"));
    let data = generate_data(3, 4096);
    first.write(0, &data).unwrap();
    let second = cluster.open_volume(1, "disk");
    assert_eq!(second.write(0, &data).unwrap_err().get_code(), Some(ErrorCode::NotPermitted));

    cluster.run("volume transfer disk --to gateway-1");

    second.write(4096, &data).unwrap();
    assert_eq!(stale.write(0, &data).unwrap_err().get_code(), Some(ErrorCode::NotPermitted));
    first.assert_content(4096, &data);
    assert_eq!(cluster.run_json("volume info disk")["holder"], "gateway-1");
    cluster.assert_fails("volume delete disk --yes", "gateway-1");
    cluster.run("volume detach disk --force");
    for locked in [&first, &second] {
        assert_eq!(locked.write(0, &data).unwrap_err().get_code(), Some(ErrorCode::NotPermitted));
    }
    first.disconnect();
    cluster.run("volume unlock disk");
    cluster.open_volume(0, "disk").write(8192, &data).unwrap();
}

#[test]
fn replaces_node_by_adding_draining_and_removing() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let data = generate_data(4, 8 * MIB);
    cluster.create_volume("disk", "8MiB").write_all(0, &data);
    cluster.assert_fails("node remove node-0", "still needed");

    cluster.run("cluster add-node --quota 80MiB --rack spare");
    cluster.run("node set-quota node-3 96M");
    cluster.run("node drain node-0");

    let nodes =
        wait_until(|| cluster.run_json("node list"), |nodes| nodes[0]["state"] == "drained");
    assert_eq!((&nodes[3]["rack"], &nodes[3]["quota_bytes"]), (&json!("spare"), &json!(96 * MIB)));
    cluster.run("node remove node-0");
    cluster.run("cluster down");
    cluster.run("cluster up --detach");
    assert_eq!(cluster.wait_for_health("ok")["nodes"].as_array().unwrap().len(), 3);
    assert_eq!(cluster.wait_until_replicated()["block_count"], 128);
    cluster.open_volume(0, "disk").assert_content(0, &data);
}

#[test]
fn refuses_maintenance_of_second_rack_as_soon_as_first_has_stopped() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    cluster.run("maintenance check --rack rack-0");
    cluster.run("maintenance hold --rack rack-0 --duration 10min");

    cluster.kill_process("node-0");

    cluster.assert_fails("maintenance check --host node-1", "without a majority");
    assert!(cluster.run("status").contains(r#"rack "rack-0" until"#));
    cluster.run("maintenance release --rack rack-0");
    assert_eq!(cluster.run_json("status")["holds"], json!([]));
}

#[test]
fn shows_changed_settings_in_the_form_that_set_accepts() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 0");
    for (key, value, expected) in [
        ("high_water", "90%", "90%"),
        ("LOW-WATER", "0.885", "88.5%"),
        ("replacement_grace_period", "10s", "10s"),
        ("read_copies", "Off", "false"),
    ] {
        cluster.run(&format!("config set {key} {value}"));
        assert_eq!(cluster.run(&format!("config get {key}")).trim(), expected);
    }
    assert_eq!(cluster.run_json("config get")["high_water"], "90%");
}

#[test]
fn refuses_quota_below_size_to_which_files_can_shrink() {
    let cluster = TestCluster::start("--nodes 3 --quota 4GiB");

    cluster.assert_fails("node set-quota node-0 32MiB", "cannot shrink");

    cluster.run("node set-quota node-0 64MiB");
}

#[test]
fn sorts_and_limits_usage_by_size_rate_and_pool() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    cluster.run("pool create show");
    let [large, busy] = ["large", "busy"].map(|name| cluster.create_volume(name, "16MiB"));
    cluster.run("volume set busy --pool show");
    let list_volumes = |options: &str| {
        let report = cluster.run_json(&format!("volume usage {options}"));
        let volumes = report["volumes"].as_array().unwrap().iter();
        String::from_iter(volumes.map(|volume| format!("{}{}", volume["name"], volume["gateways"])))
    };

    for (options, expected) in [
        ("--top 2", r#""large"["gateway-0"]"busy"["gateway-0"]"#),
        ("--top 1 --sort iops", r#""busy"["gateway-0"]"#),
        ("--top 1 --sort bandwidth", r#""large"["gateway-0"]"#),
        ("--pool show", r#""busy"["gateway-0"]"#),
    ] {
        // The rates cover the last minute.
        let write_and_list = || {
            large.write_all(0, &generate_data(1, 2 * MIB));
            (0..50).for_each(|seed| busy.write_all(0, &generate_data(seed, 4096)));
            list_volumes(options)
        };
        wait_until(write_and_list, |volumes| volumes == expected);
    }
    assert_eq!(cluster.read_error_code("volume usage --pool none"), "not_found");
}

#[test]
fn drains_every_node_of_host_and_no_other() {
    let cluster = TestCluster::start("--nodes 4 --quota 64MiB --groups 8");
    let node = cluster.open_launcher().create_node(None, Some("rack-0")).unwrap();
    let mut config = node.read_config().unwrap();
    config.insert("host".into(), "node-0".into());
    node.write_config(&config).unwrap();
    cluster.start_process("node-4");
    wait_until(|| cluster.run_json("node list"), |nodes| nodes[4]["state"] == "up");
    let list_draining_names = || {
        let nodes = cluster.run_json("node list");
        let nodes = nodes.as_array().unwrap().iter();
        let nodes = nodes.filter(|node| node["state"].as_str().unwrap().starts_with("drain"));
        Vec::from_iter(nodes.map(|node| node["name"].as_str().unwrap().to_owned()))
    };

    cluster.run("node drain --host NODE-0");

    assert_eq!(list_draining_names(), ["node-0", "node-4"]);
    cluster.run("node cancel-drain --host node-0");
    assert_eq!(list_draining_names(), [""; 0]);
    cluster.assert_fails("node drain --host none", "no node is in host");
}
