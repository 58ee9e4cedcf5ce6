//! Bad input gets an error that names the cause, and harms nothing.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::symlink;

use qblock_nbd::ClientError;

use crate::support::{MIB, TestCluster, TestVolume, generate_data};

#[test]
fn rejects_invalid_options_before_creating_anything() {
    let cluster = TestCluster::prepare();
    for (arguments, expected_text) in [
        ("status", "qblock cluster up"),
        ("cluster down", "no cluster in"),
        ("cluster up --detach --nbd-port 0 --nodes 2", "--nodes"),
        ("cluster up --detach --nbd-port 0 --racks 0", "--racks"),
        ("cluster up --detach --nbd-port 0 --quota 1,5G", "expected a size"),
        ("cluster up --detach --nbd-port 0 --quota 256", "at least"),
        ("cluster up --detach --nbd-port 70000", "--nbd-port"),
        ("cluster init --nodes 3 --controllers 127.0.0.1", "HOST:PORT"),
        ("cluster init --nodes 3 --controllers 127.0.0.1:1,127.0.0.1:1", "twice"),
        ("cluster init --nodes 3 --controllers 0.0.0.0:1", "other machines"),
        ("snapshot create disk", "NAME@SNAPSHOT"),
    ] {
        cluster.assert_fails(arguments, expected_text);
    }
    assert!(!cluster.path().exists());
}

#[test]
fn accepts_counts_within_white_space_but_keeps_that_of_path() {
    let cluster = TestCluster::prepare();
    let mut command = cluster.create_command("cluster init --controllers 127.0.0.1:1");

    let output = command.args(["--cluster", " new ", "--nodes", " 3\r", "--groups=16 "]).output();

    assert!(output.as_ref().unwrap().status.success(), "output={output:?}");
    assert!(cluster.resolve_path(" new ").join("cluster.toml").exists());
}

#[test]
fn refuses_to_create_cluster_among_other_files() {
    let cluster = TestCluster::prepare();
    fs::create_dir(cluster.path()).unwrap();
    fs::write(cluster.path().join("ca.pem"), "precious").unwrap();

    cluster.assert_fails("cluster up --detach --nbd-port 0", "not empty");

    assert_eq!(fs::read_to_string(cluster.path().join("ca.pem")).unwrap(), "precious");
}

#[test]
fn names_nbd_port_that_is_in_use() {
    let cluster = TestCluster::prepare();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();

    let expected_text = format!("127.0.0.1:{port}: Address already in use");
    cluster.assert_fails(&format!("cluster up --detach --nbd-port {port}"), &expected_text);

    assert!(!cluster.path().exists());
}

#[test]
fn names_misspelled_key_and_bad_value_in_configuration_file() {
    let cluster = TestCluster::prepare();
    for (text, expected_text) in [
        ("qouta = '1G'", r#"unknown key "qouta""#),
        ("quota = 'much'", r#""node.toml": invalid quota = "much": "#),
        ("rack = 1.10", r#"write rack = "1.10" or rack = "1.1""#),
        ("host = 0x10", r#"write host = "0x10""#),
        ("listen = 7100", "invalid listen = 7100: expected HOST:PORT"),
        ("rack = { name = 'a' }", "invalid rack"),
        ("data = ", "line 1"),
        ("data = '~/qblock'", "not expanded"),
        ("data = '/srv/disk0 '", "white space"),
    ] {
        fs::write(cluster.path().with_file_name("node.toml"), text).unwrap();
        cluster.assert_fails("node run --config node.toml", expected_text);
    }
    cluster.assert_fails("node run --config missing.toml", "missing.toml");
}

#[test]
fn rejects_invalid_commands_and_keeps_the_data() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let (volume, data) = (cluster.create_volume("disk", "1MiB"), generate_data(1, MIB));
    volume.write_all(0, &data);
    symlink("/dev/stdout", cluster.resolve_path("link")).unwrap();
    for (arguments, expected_text) in [
        ("controller backup link", "regular file"),
        ("cluster up --detach", "already running"),
        ("cluster start-process node-0", "already running"),
        ("cluster start-process ../cluster/node-0", "no process named"),
        ("volume create disk --size 2M", "already exists"),
        ("volume create a@b --size 1M", "'@'"),
        ("volume create new --size 0", "size"),
        ("volume create new --size 1P", "128 TiB"),
        ("volume resize disk --size 4K", "cannot shrink"),
        ("volume info missing", "qblock volume list"),
        ("volume delete disk", "--yes"),
        ("volume clone disk@missing new", "no snapshot"),
        ("volume transfer disk --to gateway-9", "gateway-0"),
        ("snapshot revert disk@missing", "--yes"),
        ("block locate disk 16", "16 blocks"),
        ("node drain node-9", "qblock node list"),
        ("node set-quota node-0 1K", "at least"),
        ("config set hihg_water 90%", "high_water"),
        ("config set high_water 90", "such as 90%"),
        ("config set low_water 99%", "high_water"),
        ("maintenance check --rack rack-9", "no node"),
    ] {
        cluster.assert_fails(arguments, expected_text);
    }
    volume.assert_content(0, &data);
}

#[test]
fn keeps_serving_after_malformed_network_input() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let (volume, data) = (cluster.create_volume("disk", "1MiB"), generate_data(2, MIB));
    volume.write_all(0, &data);

    for process in ["controller-0", "node-0", "gateway-0"].map(|name| cluster.find_process(name)) {
        let mut socket = TcpStream::connect(process.read_address().unwrap()).unwrap();
        // The server may reset the connection at any point.
        let _ = socket.write_all(&data).and_then(|()| socket.shutdown(Shutdown::Write));
        let _ = socket.read_to_end(&mut Vec::new());
        assert!(process.is_running(), "{}", process.describe_exit());
    }

    let unknown_export = TestVolume::connect(&cluster.get_gateway_address(0), "missing");
    assert!(matches!(unknown_export, Err(ClientError::ExportRefused { .. })));
    assert!(volume.write(1, &data).unwrap_err().get_code().is_some());
    assert!(volume.read(MIB, 1).unwrap_err().get_code().is_some());
    volume.assert_content(0, &data);
}

#[test]
fn refuses_data_directory_that_is_in_use_or_has_another_owner() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let run_node = "node run --config cluster/node-0/config.toml";
    cluster.assert_fails(&format!("{run_node} --listen 127.0.0.1:0"), "in use by another process");
    cluster.assert_fails(&format!("{run_node} --data unused"), "Address already in use");
    cluster.assert_fails(&format!("{run_node} --cluster cluster"), "not the Node role");
    let run_controller = "controller run --config cluster/controller-0/config.toml";
    cluster.assert_fails(run_controller, "in use by another process");
    cluster.kill_process("node-0");

    let address = cluster.find_process("controller-0").read_address().unwrap();
    cluster.run(&format!("cluster init --cluster other --nodes 3 --controllers {address}"));
    cluster.run("credentials issue node node-0 --cluster other --output other-node");
    cluster.assert_fails(&format!("{run_node} --cluster other-node"), "belongs to another cluster");
    cluster.assert_fails(&format!("{run_node} --cluster cluster/node-1"), r#"belongs to "node-0""#);

    cluster.start_process("node-0");
    cluster.wait_for_health("ok");
}

#[test]
fn quotes_log_of_process_that_cannot_start() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 0");
    cluster.kill_process("node-1");
    let _listener =
        TcpListener::bind(cluster.find_process("node-1").read_address().unwrap()).unwrap();

    cluster.assert_fails("cluster start-process node-1", "Address already in use");
}
