//! The rolling upgrade of docs/operate.md, to a build that supports a test-only next cluster version.

use std::fs;
use std::process::Output;

use qblock::launcher::Signal;
use serde_json::{Value, json};

use crate::support::{MIB, TestCluster, VerifiedVolume, wait_until};

const STORAGE_NAMES: [&str; 6] =
    ["controller-0", "node-0", "controller-1", "node-1", "controller-2", "node-2"];
const BUILD_VARIABLE: &str = "QBLOCK_TEST_NEXT_BUILD";
/// Each machine is named as its process, and that of the monitor also runs the API and the scheduler. Its package is the next build while `NAME.next` exists.
const MACHINE_FUNCTIONS: &str = r#"
storage_hosts="controller-0 node-0 controller-1 node-1 controller-2 node-2" hypervisors=gateway-0
qblock() { QBLOCK_TEST_NEXT_BUILD=$PWD/${machine-monitor-0}.next "$QBLOCK" "$@"; }
ssh() { (machine=$1; shift; eval "$*"); }
restart() {
  kill "$(cat "cluster/$1/pid")"
  flock "cluster/$1/pid" true
  qblock cluster start-process "$1"
}
systemctl() {
  local name=${machine-monitor-0}
  case "$name $*" in
    "gateway-0 reload qblock-gateway") kill -HUP "$(cat "cluster/$name/pid")" ;;
    node-*" try-restart "*qblock-node@* | controller-*" try-restart "*qblock-controller*) restart "$name" ;;
    "monitor-0 try-restart "*)
      for noun in monitor api scheduler; do
        if [[ $* == *qblock-$noun* ]]; then restart $noun-0; fi
      done ;;
    *) false ;;
  esac
}
"#;

fn run_next_build(cluster: &TestCluster, arguments: &str) -> Output {
    cluster.create_command(arguments).env(BUILD_VARIABLE, "1").output().unwrap()
}

#[track_caller]
fn wait_for_success(cluster: &TestCluster, arguments: &str) {
    let read_error = || {
        let output = run_next_build(cluster, arguments);
        if output.status.success() { String::new() } else { format!("{output:?}") }
    };
    wait_until(read_error, String::is_empty);
}

/// It takes effect at the process's next start or reload.
fn install_build(cluster: &TestCluster, name: &str, is_next_build: bool) {
    let path = cluster.resolve_path(&format!("{name}.next"));
    match is_next_build {
        true => fs::write(path, "").unwrap(),
        false => fs::remove_file(path).unwrap(),
    }
}

/// Kills the process, and starts its installed build.
fn restart_process(cluster: &TestCluster, name: &str) {
    if STORAGE_NAMES.contains(&name) {
        wait_for_success(cluster, &format!("maintenance check --host {name}"));
    }
    cluster.kill_process(name);
    let mut command = cluster.create_command(&format!("cluster start-process {name}"));
    let output =
        command.env(BUILD_VARIABLE, cluster.resolve_path(&format!("{name}.next"))).output();
    assert!(output.as_ref().unwrap().status.success(), "output={output:?}");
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

fn has_served_next_method(cluster: &TestCluster) -> bool {
    STORAGE_NAMES.iter().any(|name| cluster.read_log(name).contains("serving NextHeartbeat"))
}

#[test]
fn fails_no_request_during_partial_upgrade_rollback_and_finalization() {
    let cluster = TestCluster::start("--nodes 3 --quota 128MiB --groups 8 --gateways 2");
    let output = wait_until(|| cluster.run("upgrade status"), |text| !text.contains("unknown"));
    assert!(output.contains("The cluster version is 5"), "{output}");
    assert!(cluster.run("upgrade finalize --yes").contains("Nothing to finalize"));
    restart_process(&cluster, "gateway-0");
    for name in ["monitor-0", "api-0", "scheduler-0"] {
        install_build(&cluster, name, true);
        restart_process(&cluster, name);
    }
    let mut volume = VerifiedVolume::create(&cluster, "disk", 8);

    volume.run_load(|progress| {
        let replace_builds = |names: &[&str], is_next_build| {
            for name in names {
                install_build(&cluster, name, is_next_build);
                restart_process(&cluster, name);
                progress.wait_for_writes(MIB);
            }
            install_build(&cluster, "gateway-0", is_next_build);
            let is_serving = |line: &String| line.contains("serving NBD");
            wait_until(|| cluster.request_reload("gateway-0"), is_serving);
        };
        replace_builds(&STORAGE_NAMES[..4], true);
        let current =
            json!({"controller-2": "current", "node-2": "current", "gateway-1": "current"});
        assert_eq!(wait_for_blockers(&cluster, &current)["can_finalize"], false);
        cluster.assert_fails("upgrade finalize --yes --ignore-down", "node-2");
        cluster.run("snapshot create disk@mixed");
        replace_builds(&STORAGE_NAMES[..4], false);
        cluster.run("snapshot create disk@rolled-back");

        replace_builds(&STORAGE_NAMES, true);
        cluster.send_signal("gateway-1", Signal::TERM);
        wait_for_blockers(&cluster, &json!({"gateway-1": "down"}));
        cluster.assert_fails("upgrade finalize --yes", "--ignore-down");
        cluster.assert_fails("upgrade finalize --ignore-down", "--yes");
        assert!(!has_served_next_method(&cluster));
        wait_for_success(&cluster, "upgrade finalize --yes --ignore-down");
        wait_until(|| has_served_next_method(&cluster), |&has_served| has_served);
        wait_for_success(&cluster, "snapshot create disk@finalized");
        replace_builds(&STORAGE_NAMES[..2], true);

        install_build(&cluster, "gateway-0", false);
        let line = cluster.request_reload("gateway-0");
        assert!(line.contains("cluster_version=6 is active"), "line={line}");
        progress.wait_for_writes(MIB);
    });

    volume.verify_content();
    cluster.assert_fails("volume create refused --size 1MiB", "needs cluster_version=6");
    for name in &STORAGE_NAMES[..2] {
        cluster.kill_process(name);
        cluster.create_command(&format!("cluster start-process {name}")).output().unwrap();
        let log = cluster.wait_for_exit(name);
        assert!(log.contains("the upgrade was finalized"), "log={log}");
        wait_for_success(&cluster, &format!("cluster start-process {name}"));
    }
    let status = run_next_build(&cluster, "upgrade status --json").stdout;
    assert_eq!(serde_json::from_slice::<Value>(&status).unwrap()["cluster_version"], 6);
    volume.verify_content();
}

#[test]
fn fails_no_request_during_documented_upgrade() {
    let section =
        include_str!("../../../../docs/operate.md").split("\n## Upgrade\n").nth(1).unwrap();
    let blocks = section.split("\n#").next().unwrap().split("```sh\n").skip(1);
    let commands = Vec::from_iter(blocks.map(|block| block.split("```").next().unwrap()));
    let cluster = TestCluster::start("--nodes 3 --quota 128MiB --groups 8");
    restart_process(&cluster, "gateway-0");
    let mut volume = VerifiedVolume::create(&cluster, "disk", 8);

    volume.run_load(|progress| {
        cluster.list_processes().iter().for_each(|it| install_build(&cluster, it.name(), true));
        cluster.run_script(&[MACHINE_FUNCTIONS, &commands.concat()].concat());
        progress.wait_for_writes(MIB);
    });

    wait_until(|| has_served_next_method(&cluster), |&has_served| has_served);
    volume.verify_content();
}
