//! The packaged libvirt hook, called as libvirt calls it. `qemu_guest::libvirt` has a real migration.

use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::support::{EXECUTABLE, TestCluster};

const FOREIGN_HOST: &str = "<host transport='unix' socket='/run/storage-daemon.sock'/>";

/// Runs the hook of `gateway-1`'s hypervisor for a guest with one NBD disk. Returns whether it succeeds.
fn run_hook(cluster: &TestCluster, executable: &str, operation: &str, host: &str) -> bool {
    let directory = cluster.path().join("gateway-1");
    let script = include_str!("../../../../packaging/libvirt/qblock")
        .replace("/usr/bin/qblock", executable)
        .replace("/var/lib/qblock/gateway", directory.to_str().unwrap())
        .replace("/etc/qblock/gateway.toml", directory.join("config.toml").to_str().unwrap());
    let mut child = Command::new("sh")
        .args(["-c", &script, "hook", "--guest", operation, "begin", "-"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let disk = format!("<disk><source protocol='nbd' name='quickstart'>{host}</source></disk>");
    let definition = format!("<domain><devices>{disk}</devices></domain>");
    // A hook that fails can exit without reading.
    child.stdin.take().unwrap().write_all(definition.as_bytes()).ok();
    let output = child.wait_with_output().unwrap();
    // libvirt parses any output as the guest's definition.
    let text = String::from_utf8(output.stdout).unwrap();
    if !text.is_empty() {
        let (start, end) = (text.find("<metadata>").unwrap(), text.find("<devices>").unwrap());
        assert_eq!(
            (operation, [&text[..start], text[end..].trim()].concat()),
            ("migrate", definition)
        );
    }
    output.status.success()
}

#[test]
fn acts_on_bare_name_only_at_listener_of_its_gateway() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 2");
    let address = cluster.find_process("gateway-1").read_address().unwrap();
    let gateway_host = format!("<host name='{}' port='{}'/>", address.ip(), address.port());
    let volume = cluster.open_volume(0, "quickstart");
    volume.write_all(0, &vec![1; 4096].into());
    let get_destination = || cluster.run_json("volume info quickstart")["transfer"]["to"].take();

    assert!(run_hook(&cluster, EXECUTABLE, "migrate", FOREIGN_HOST));
    assert_eq!(get_destination(), Value::Null);
    assert!(run_hook(&cluster, EXECUTABLE, "migrate", &gateway_host));
    // Without a connection there, the transfer would expire.
    let _destination = cluster.open_volume(1, "quickstart");
    assert!(run_hook(&cluster, EXECUTABLE, "release", FOREIGN_HOST));
    assert_eq!(get_destination(), "gateway-1");
    assert!(run_hook(&cluster, EXECUTABLE, "release", &gateway_host));
    assert_eq!(get_destination(), Value::Null);

    cluster.kill_all_processes();
    assert!(run_hook(&cluster, EXECUTABLE, "migrate", FOREIGN_HOST));
    assert!(!run_hook(&cluster, EXECUTABLE, "migrate", &gateway_host));
}

/// dpkg keeps the hook after a downgrade. Like `false`, an earlier release refuses its command.
#[test]
fn succeeds_with_executable_that_lacks_its_command() {
    let cluster = TestCluster::prepare();
    fs::create_dir_all(cluster.path().join("gateway-1")).unwrap();

    for operation in ["prepare", "start", "reconnect", "migrate", "release"] {
        assert!(run_hook(&cluster, "/bin/false", operation, FOREIGN_HOST), "operation={operation}");
    }
}
