//! The forecasts in `status`, the metrics and the alerts.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::symlink;
use std::time::{Duration, Instant};
use std::{fs, thread};

use qblock::launcher::Signal;
use qblock_nbd::ErrorCode;
use qblock_protocol::message::control::{AdminCommand, PoolCommand};
use serde_json::json;

use crate::support::{
    KillOnDrop, MIB, TestCluster, VerifiedVolume, generate_data, generate_loopback_address,
    wait_until,
};

const RULES_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/prometheus/alerts.yml");
pub const MARKUP_NAME: &str = r#"<img src=x onerror="alert(1)">\"#;

pub fn get_monitor_address(cluster: &TestCluster) -> SocketAddr {
    cluster.find_process("monitor-0").read_address().unwrap()
}

fn send_request(cluster: &TestCluster, method_and_path: &str, host: &str) -> String {
    let mut stream = TcpStream::connect(get_monitor_address(cluster)).unwrap();
    write!(stream, "{method_and_path} HTTP/1.1\r\nHost: {host}\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[track_caller]
pub fn wait_for_metrics(cluster: &TestCluster, expected_lines: &[&str]) {
    wait_until(
        || send_request(cluster, "GET /metrics", "localhost"),
        |metrics| {
            expected_lines.iter().all(|expected| metrics.lines().any(|line| line == *expected))
        },
    );
}

/// Returns once the monitor has seen 4 MiB in a volume called `MARKUP_NAME`.
pub fn start_cluster_with_data() -> TestCluster {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    cluster.run("pool create compositing --quota 16MiB");
    let output = cluster
        .create_command("volume create --pool compositing --size 8M")
        .arg(MARKUP_NAME)
        .output();
    assert!(output.unwrap().status.success());
    cluster.open_volume(0, MARKUP_NAME).write_all(0, &generate_data(1, 4 * MIB));
    let expected = format!("qblock_volume_exclusive_bytes{{volume={MARKUP_NAME:?}}} 4194304.0");
    wait_for_metrics(&cluster, &[&expected, r#"qblock_pool_full{pool="compositing"} 0.0"#]);
    cluster
}

/// Returns once the monitor has seen both in the pool of [`start_cluster_with_data`].
pub fn add_schedule_and_mirror(cluster: &TestCluster) {
    cluster.run("schedule create yearly --pool compositing --every 365days --keep 1");
    cluster.run_with_admin(async |admin| {
        let (interval, result) = (Duration::from_mins(15), Some(Ok(Duration::from_hours(2))));
        let command = PoolCommand::RecordLinkCycle { link_id: 1, interval, result };
        admin
            .run_command(AdminCommand::Pool { name: "compositing".into(), command })
            .await
            .unwrap();
    });
    wait_for_metrics(cluster, &[r#"qblock_mirror_interval_seconds{pool="compositing"} 900.0"#]);
}

#[test]
fn exports_metrics_of_all_roles_and_of_nodes_without_controllers() {
    let cluster = start_cluster_with_data();
    let node_copies = r#"qblock_node_copy_bytes{node="node-1",host="node-1",rack="rack-1",class="required"} 4194304.0"#;
    wait_for_metrics(
        &cluster,
        &[
            node_copies,
            r#"qblock_health{health="ok"} 1.0"#,
            r#"qblock_controller_up{controller="controller-2"} 1.0"#,
            r#"qblock_gateway_written_bytes_total{gateway="gateway-0"} 4194304"#,
            r#"qblock_gateway_latency_seconds_count{gateway="gateway-0",operation="write"} 4"#,
        ],
    );

    (0..3).for_each(|index| cluster.kill_process(&format!("controller-{index}")));

    wait_for_metrics(&cluster, &[node_copies, r#"qblock_health{health="degraded"} 1.0"#]);
}

#[test]
fn refuses_changes_foreign_host_names_and_public_address_without_tls() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 0");
    assert!(send_request(&cluster, "GET /", "[::1]:80").starts_with("HTTP/1.1 200"));
    assert!(send_request(&cluster, "POST /", "localhost").starts_with("HTTP/1.1 405"));
    assert!(send_request(&cluster, "GET /data.json", "example.com").starts_with("HTTP/1.1 403"));
    cluster.assert_fails("monitor run --listen 0.0.0.0:0", "requires --tls-directory");
}

#[test]
fn reports_growth_affected_volumes_and_missing_copies() {
    let cluster = start_cluster_with_data();
    wait_until(|| cluster.run_json("status"), |status| status["seconds_until_full"].is_u64());

    cluster.kill_process("node-2");

    let status =
        wait_until(|| cluster.run_json("status"), |status| status["nodes"][2]["state"] == "down");
    assert_eq!(status["degraded_volumes"], json!(["quickstart", MARKUP_NAME]));
    assert_eq!(status["repair_remaining_bytes"], 4 * MIB);
    assert!(cluster.run("status").contains("about 4.0 MiB of copies missing"));
}

#[test]
fn keeps_volume_sizes_with_unreachable_nodes_and_omits_them_without_any() {
    let cluster = start_cluster_with_data();
    cluster.kill_process("node-1");
    cluster.kill_process("node-2");

    let report = cluster.run_json("volume usage");

    assert_eq!(report["unreachable_nodes"], json!(["node-1", "node-2"]));
    assert_eq!(report["volumes"][0]["exclusive_bytes"], 4 * MIB);
    cluster.kill_process("node-0");
    wait_until(
        || send_request(&cluster, "GET /metrics", "localhost"),
        |metrics| {
            metrics.contains("qblock_volume_size_bytes")
                && !metrics.contains("qblock_volume_exclusive_bytes")
        },
    );
}

#[test]
fn measures_snapshots_again_soon_after_one_node_was_paused() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let volume = cluster.create_volume("disk", "8M");
    volume.write_all(0, &generate_data(1, 8 * MIB));
    cluster.run("snapshot create disk@first");
    cluster.send_signal("node-2", Signal::STOP);
    send_request(&cluster, "GET /metrics", "localhost");
    thread::sleep(Duration::from_secs(3));
    cluster.send_signal("node-2", Signal::CONT);
    wait_for_metrics(&cluster, &[r#"qblock_volume_snapshot_bytes{volume="disk"} 0.0"#]);

    volume.write_all(0, &generate_data(2, 8 * MIB));

    let start_time = Instant::now();
    wait_for_metrics(&cluster, &[r#"qblock_volume_snapshot_bytes{volume="disk"} 8388608.0"#]);
    assert!(start_time.elapsed() < Duration::from_mins(2), "the scan of 3 s was reused");
}

#[test]
fn omits_deleted_volume_from_metrics_and_outdated_usage_from_dashboard() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    cluster.run("volume create disk --size 8M");
    wait_for_metrics(&cluster, &[r#"qblock_volume_size_bytes{volume="disk"} 8388608.0"#]);
    // The last request has scheduled another sample.
    thread::sleep(Duration::from_secs(8));

    cluster.run("volume delete disk --yes");
    thread::sleep(Duration::from_secs(40));

    let metrics = send_request(&cluster, "GET /metrics", "localhost");
    let data = send_request(&cluster, "GET /data.json", "localhost");
    assert!(!metrics.contains(r#"volume="disk""#), "metrics={metrics}");
    assert!(data.contains(r#""volumes":[]"#), "data={data}");
}

#[test]
fn reports_throughput_latency_and_queueing_of_limited_volume() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let mut volume = VerifiedVolume::create(&cluster, "disk", 8);
    cluster.run("volume set disk --max-bandwidth 4MiB");

    volume.run_load(|_| {
        let measure_usage =
            || cluster.run_json("volume usage disk --interval 3s")["volumes"][0].take();
        wait_until(measure_usage, |usage| {
            let get_value = |name: &str| usage[name].as_f64().unwrap_or(0.0);
            (1e6..5e6).contains(&get_value("written_bytes_per_second"))
                && get_value("queued_seconds") > get_value("latency_seconds") / 2.0
        });
    });
}

#[test]
fn counts_only_completed_reads_and_reports_none_for_killed_gateway() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let volume = cluster.create_volume("disk", "64MiB");
    volume.write_all(0, &generate_data(1, 16 * MIB));
    let measure_read_rate = |options: &str| {
        let mut report = cluster.run_json(&format!("volume usage disk {options}"));
        report["volumes"][0]["read_bytes_per_second"].take()
    };
    wait_until(|| measure_read_rate(""), |rate| *rate == 0.0);
    cluster.kill_process("node-1");
    cluster.kill_process("node-2");

    thread::scope(|scope| {
        // The remaining node returns its copies to each attempt of this read.
        let read = scope.spawn(move || volume.read(0, 16 * MIB));
        assert_eq!(measure_read_rate("--interval 3s"), 0.0);
        cluster.start_process("node-1");
        read.join().unwrap().unwrap();
    });

    wait_until(|| measure_read_rate(""), |rate| rate.as_f64() > Some(0.0));
    cluster.run("volume create attached --size 1MiB");
    cluster.run("volume attach attached --gateway gateway-0");
    cluster.kill_process("gateway-0");
    let measure_usage = || cluster.run_json("volume usage attached")["volumes"][0].take();
    wait_until(measure_usage, |usage| usage["reads_per_second"].is_null());
}

#[test]
fn reports_full_after_large_write_is_refused_and_ok_after_discard() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let (volume, data) = (cluster.create_volume("disk", "64MiB"), generate_data(1, 32 * MIB));
    volume.write_all(0, &data);

    assert_eq!(volume.write(32 * MIB, &data).unwrap_err().get_code(), Some(ErrorCode::NoSpace));

    cluster.wait_for_health("full");
    volume.trim(0, 32 * MIB).unwrap();
    cluster.wait_for_health("ok");
}

#[test]
fn reports_killed_gateway_across_controller_restart_but_not_stopped_one() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 2");
    wait_for_metrics(&cluster, &[r#"qblock_gateway_connections{gateway="gateway-1"} 0.0"#]);
    let wait_for_report = || {
        let status = wait_until(
            || cluster.run_json("status"),
            |status| status["down_gateways"] != json!([]),
        );
        assert_eq!(
            (&status["health"], &status["down_gateways"]),
            (&json!("degraded"), &json!(["gateway-1"]))
        );
    };

    cluster.send_signal("gateway-0", Signal::TERM);
    cluster.kill_process("gateway-1");
    wait_for_report();
    for name in ["controller-0", "controller-1", "controller-2"] {
        cluster.kill_process(name);
        cluster.start_process(name);
    }
    wait_for_report();

    cluster.run("gateway remove gateway-1 --yes");
    cluster.wait_for_health("ok");
}

#[test]
#[ignore = "requires prometheus and curl"]
fn raises_gateway_and_latency_alerts_in_prometheus_and_keeps_them_without_leader() {
    let cluster = start_cluster_with_data();
    let (address, target) = (generate_loopback_address(), get_monitor_address(&cluster));
    let config = json!({
        "global": { "scrape_interval": "1s", "evaluation_interval": "1s" },
        "rule_files": [RULES_PATH],
        "scrape_configs": [{ "job_name": "qblock", "static_configs": [{ "targets": [target] }] }],
    });
    fs::write(cluster.resolve_path("prometheus.yml"), config.to_string()).unwrap();
    let script = format!(
        "exec prometheus --config.file prometheus.yml --storage.tsdb.path samples \
                          --web.listen-address {address} --log.level error"
    );
    let _prometheus = KillOnDrop(cluster.create_script_command(&script).spawn().unwrap());
    let fetch =
        |path: &str| cluster.run_script(&format!("curl -s '{address}/api/v1/{path}' || true"));
    let wait_for_alert = |name| wait_until(|| fetch("alerts"), |alerts| alerts.contains(name));
    wait_until(|| fetch("query?query=qblock_gateway_up"), |reply| reply.contains("gateway-0"));

    let volume = cluster.open_volume(0, MARKUP_NAME);
    let send_signal = |signal| ["node-0", "node-1"].map(|name| cluster.send_signal(name, signal));
    send_signal(Signal::STOP);
    thread::scope(|scope| {
        scope.spawn(|| volume.write_all(0, &generate_data(2, 4096)));
        thread::sleep(Duration::from_millis(500));
        send_signal(Signal::CONT);
    });
    wait_for_alert("QblockSlowWrites");

    cluster.kill_process("gateway-0");
    wait_for_alert("QblockGatewayDown");
    (0..3).for_each(|index| cluster.kill_process(&format!("controller-{index}")));

    let alerts = wait_for_alert("QblockControllersUnavailable");
    assert!(alerts.contains("QblockGatewayDown"), "alerts={alerts}");
}

#[test]
#[ignore = "requires promtool and curl"]
fn uses_only_exported_metrics_in_valid_alert_rules() {
    let cluster = start_cluster_with_data();
    add_schedule_and_mirror(&cluster);

    cluster.run_script(&format!(
        r#"promtool check rules '{RULES_PATH}'
           curl --fail --silent --output metrics http://{}/metrics
           for name in $(grep -o 'qblock_[a-z_]*' '{RULES_PATH}'); do grep -q "^$name[ {{]" metrics; done"#,
        get_monitor_address(&cluster)
    ));
}

/// `promtool` evaluates the rules on the monitor's samples, which it repeats for longer than each `for`.
#[test]
#[ignore = "requires promtool and curl"]
fn raises_alerts_of_stopped_scheduler_paused_schedule_and_late_mirror() {
    let cluster = start_cluster_with_data();
    cluster.kill_process("scheduler-0");
    add_schedule_and_mirror(&cluster);
    cluster.run("pool set compositing --quota 1MiB");
    cluster.run("pool create show");
    cluster.run("volume create disk --size 1MiB --pool show");
    cluster.run("schedule create often --pool show --every 10s --keep 1");
    let address = get_monitor_address(&cluster);
    let metrics = wait_until(
        || cluster.run_script(&format!("curl --fail --silent http://{address}/metrics")),
        |metrics| {
            metrics.contains(r#"overdue_volumes{schedule="often",pool="show"} 1"#)
                && metrics.contains(r#"paused{schedule="yearly",pool="compositing"} 1"#)
        },
    );

    let series = (metrics.lines())
        .filter(|line| line.starts_with("qblock_schedule_") || line.starts_with("qblock_mirror_"))
        .filter_map(|line| line.rsplit_once(' '))
        .map(|(series, value)| json!({ "series": series, "values": format!("{value}+0x20") }));
    let alerts = [
        ("QblockScheduleOverdue", "show"),
        ("QblockSchedulePaused", "compositing"),
        ("QblockMirrorLag", "compositing"),
    ];
    let checks = alerts.map(|(name, pool)| {
        json!({
            "expr": format!(r#"sum by (pool) (ALERTS{{alertname="{name}",alertstate="firing"}})"#),
            "eval_time": "20m",
            "exp_samples": [{ "labels": format!(r#"{{pool="{pool}"}}"#), "value": 1 }],
        })
    });
    let series = Vec::from_iter(series);
    let test = json!({ "interval": "1m", "input_series": series, "promql_expr_test": checks });
    let config = json!({ "rule_files": [RULES_PATH], "tests": [test] });
    fs::write(cluster.resolve_path("tests.yml"), config.to_string()).unwrap();
    cluster.run_script("promtool test rules tests.yml");
}

#[test]
#[ignore = "requires openssl and curl"]
fn serves_metrics_over_tls_only_to_client_with_certificate() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let address = generate_loopback_address();
    cluster.create_tls_directories(address.ip());
    let _monitor =
        cluster.start_service(&format!("monitor run --listen {address} --tls-directory server"));
    wait_until(|| TcpStream::connect(address).is_ok(), |&is_listening| is_listening);
    let fetch = format!("curl --fail --silent --cacert ca.pem https://{address}/metrics");

    let metrics = cluster
        .run_script(&format!("{fetch} --cert client/client-cert.pem --key client/client-key.pem"));

    assert!(metrics.contains("qblock_cluster_reachable"), "{metrics}");
    cluster.run_script(&format!("! {fetch}"));
}

#[test]
fn reports_gateway_that_cannot_write_its_claim_file() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let path = cluster.find_process("gateway-0").directory().join("claims");
    cluster.kill_process("gateway-0");
    fs::remove_file(&path).unwrap();
    symlink("absent/claims", &path).unwrap();

    cluster.start_process("gateway-0");

    let status = wait_until(
        || cluster.run_json("status"),
        |status| status["gateways_with_failed_claim_file"] == json!(["gateway-0"]),
    );
    assert_eq!(status["health"], "degraded");
    assert!(status["reasons"].to_string().contains("claim file"), "status={status}");
}
