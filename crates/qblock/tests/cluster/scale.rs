//! Small versions of the scale benchmarks. Each command also fails on wrong data or a lost copy.

use std::thread;

use serde_json::Value;

use crate::support::TestCluster;

fn run_benchmark(arguments: &str) -> Value {
    TestCluster::prepare().run_json(&format!("bench {arguments} --directory ."))
}

fn get_last_sample(report: &Value) -> &Value {
    report["timeline"].as_array().unwrap().last().unwrap()
}

#[test]
#[ignore = "runs 100 nodes with 5 GB of files"]
fn keeps_every_copy_when_fifth_of_100_nodes_cross_high_water_with_one_dead() {
    let report = run_benchmark(
        "high-water --nodes 100 --racks 10 --quota 64MiB --fill 50% --high-water 57% --excess 10% \
         --rate 200 --duration 1s --ramp 2s",
    );

    assert_eq!([&report["pressured_node_count"], &report["killed_node_count"]], [20, 1]);
    let copies = &report["copies"];
    assert_eq!([&copies["lowest_count"], &copies["lost_copy_count"]], [2, 0]);
    assert_ne!(copies["change_check_count"], 0);
    assert_ne!(get_last_sample(&report)["relocated_bytes"], 0);
    assert_eq!(report["has_movement_stopped"], true);
}

#[test]
#[ignore = "waits twice for the nodes to stop moving copies"]
fn replaces_lost_rack_without_losing_another_copy() {
    let report = run_benchmark(
        "rack-loss --nodes 10 --racks 5 --quota 64MiB --fill 40% --volumes 10 --rate 200 \
         --duration 1s",
    );

    assert_eq!([&report["killed_node_count"], &report["copies"]["lowest_count"]], [2, 2]);
    assert_eq!(get_last_sample(&report)["degraded_group_count"], 0);
    assert!(get_last_sample(&report)["replaced_bytes"].as_u64() > Some(0));
}

#[test]
fn creates_cached_copies_in_boot_storm_only_if_enabled() {
    let reports = run_benchmark(
        "boot-storm --nodes 9 --racks 3 --gateways 3 --clones 30 --size 4MiB --duration 3s",
    );

    assert_eq!([&reports[0]["created_copy_count"], &reports[0]["copy_read_bytes"]], [0, 0]);
    assert!(reports[1]["created_copy_count"].as_u64() > Some(0), "reports={reports:#}");
}

#[test]
fn reports_missed_copies_if_pressure_runs_with_node_down() {
    let report = run_benchmark(
        "pressure --quota 64MiB --volumes 6 --fill 40% --rate 200 --duration 1s --node-down",
    );

    assert_eq!(report["result"]["error_count"], 0);
    assert!(report["missed_block_count"].as_u64() > Some(0), "report={report:#}");
}

#[test]
fn measures_each_listed_pressure_rate() {
    let report =
        run_benchmark("pressure --quota 64MiB --volumes 6 --fill 40% --rate 50,400 --duration 1s");

    let [first_step] = report["steps"].as_array().unwrap().as_slice() else {
        panic!("report={report:#}");
    };
    let write_counts =
        [first_step, &report["result"]].map(|phase| phase["small_writes"]["count"].as_u64());
    assert!(Some(0) < write_counts[0] && write_counts[0] < write_counts[1], "report={report:#}");
}

#[test]
fn prints_same_merged_phases_on_all_distributed_instances() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let gateway = cluster.open_launcher().list_gateway_addresses().unwrap()[0];
    let command = format!(
        "bench distributed --gateways {gateway} --instances 2 --volumes 2 --fill 40% \
         --phases paced_workstation@8MB/1s,peak_echo/200ms"
    );

    let [first, second] = thread::scope(|scope| {
        [(); 2].map(|()| scope.spawn(|| cluster.run_json(&command))).map(|run| run.join().unwrap())
    });

    assert_eq!(first, second);
    let [paced, echo] = [&first["phases"][0], &first["phases"][1]];
    assert!(paced["counters"]["write_count"].as_u64() > Some(0), "paced={paced:#}");
    assert!(echo["write_megabytes_per_second"].as_f64() > Some(0.0), "echo={echo:#}");
}
