//! The rolling upgrade of docs/operate.md, to a build that supports a test-only next cluster version.

use std::process::Output;

use qblock::launcher::Signal;
use serde_json::{Value, json};

use crate::support::{MIB, TestCluster, VerifiedVolume, wait_until};

const STORAGE_NAMES: [&str; 6] =
    ["controller-0", "node-0", "controller-1", "node-1", "controller-2", "node-2"];

/// A process that the command starts is of the next build too.
fn run_next_build(cluster: &TestCluster, arguments: &str) -> Output {
    cluster.create_command(arguments).env("QBLOCK_TEST_NEXT_BUILD", "1").output().unwrap()
}

#[track_caller]
fn wait_for_success(cluster: &TestCluster, arguments: &str) {
    let read_error = || {
        let output = run_next_build(cluster, arguments);
        if output.status.success() { String::new() } else { format!("{output:?}") }
    };
    wait_until(read_error, String::is_empty);
}

fn restart_process(cluster: &TestCluster, name: &str, is_next_build: bool) {
    if STORAGE_NAMES.contains(&name) {
        wait_for_success(cluster, &format!("maintenance check --host {name}"));
    }
    cluster.kill_process(name);
    match is_next_build {
        true => wait_for_success(cluster, &format!("cluster start-process {name}")),
        false => cluster.start_process(name),
    }
}

/// Waits until exactly the processes in `expected` are not ready, in the given states.
#[track_caller]
fn wait_for_blockers(cluster: &TestCluster, expected: &Value) -> Value {
    let fetch_status = || {
        let stdout = run_next_build(cluster, "upgrade status --json").stdout;
        serde_json::from_slice(&stdout).unwrap_or(Value::Null)
    };
    wait_until(fetch_status, |status| {
        let Some(processes) = status["processes"].as_array() else { return false };
        let blockers = processes.iter().filter(|process| process["state"] != "ready");
        let blockers = blockers.map(|it| (it["name"].as_str().unwrap(), it["state"].clone()));
        Value::from_iter(blockers) == *expected
    })
}

#[test]
fn fails_no_request_during_partial_upgrade_rollback_and_finalization() {
    let cluster = TestCluster::start("--nodes 3 --quota 128MiB --groups 8 --gateways 2");
    let output = wait_until(|| cluster.run("upgrade status"), |text| !text.contains("unknown"));
    assert!(output.contains("The cluster version is 4"), "{output}");
    assert!(cluster.run("upgrade finalize --yes").contains("Nothing to finalize"));
    restart_process(&cluster, "gateway-0", true);
    restart_process(&cluster, "monitor-0", true);
    let mut volume = VerifiedVolume::create(&cluster, "disk", 8);

    volume.run_load(|progress| {
        let restart_processes = |names: &[&str], is_next_build| {
            for name in names {
                restart_process(&cluster, name, is_next_build);
                progress.wait_for_writes(MIB);
            }
        };
        restart_processes(&STORAGE_NAMES[..4], true);
        let current =
            json!({"controller-2": "current", "node-2": "current", "gateway-1": "current"});
        assert_eq!(wait_for_blockers(&cluster, &current)["can_finalize"], false);
        cluster.assert_fails("upgrade finalize --yes --ignore-down", "node-2");
        cluster.run("snapshot create disk@mixed");
        restart_processes(&STORAGE_NAMES[..4], false);
        cluster.run("snapshot create disk@rolled-back");

        restart_processes(&STORAGE_NAMES, true);
        cluster.send_signal("gateway-1", Signal::TERM);
        wait_for_blockers(&cluster, &json!({"gateway-1": "down"}));
        cluster.assert_fails("upgrade finalize --yes", "--ignore-down");
        cluster.assert_fails("upgrade finalize --ignore-down", "--yes");
        wait_for_success(&cluster, "upgrade finalize --yes --ignore-down");
        wait_for_success(&cluster, "snapshot create disk@finalized");
        restart_processes(&STORAGE_NAMES[..2], true);
    });

    volume.verify_content();
    cluster.assert_fails("volume create refused --size 1MiB", "needs cluster_version=5");
    for name in &STORAGE_NAMES[..2] {
        cluster.kill_process(name);
        cluster.create_command(&format!("cluster start-process {name}")).output().unwrap();
        let log = cluster.wait_for_exit(name);
        assert!(log.contains("the upgrade was finalized"), "log={log}");
        wait_for_success(&cluster, &format!("cluster start-process {name}"));
    }
    let status = run_next_build(&cluster, "upgrade status --json").stdout;
    assert_eq!(serde_json::from_slice::<Value>(&status).unwrap()["cluster_version"], 5);
    volume.verify_content();
}
