//! Short runs of the fault harness.

use anyhow::Result;
use clap::Parser;
use qblock_faults::{LocalOptions, Report, run_local_cluster};

use crate::support::{EXECUTABLE, TestCluster};

async fn run_harness(options: &str) -> Result<Report> {
    let cluster = TestCluster::prepare();
    let path = cluster.path().to_str().unwrap();
    let arguments = ["local", "--qblock", EXECUTABLE, "--cluster", path].into_iter();
    run_local_cluster(&LocalOptions::parse_from(arguments.chain(options.split(' ')))).await
}

#[track_caller]
fn assert_events(report: Result<Report>, names: &[&str]) {
    let report = report.unwrap();
    for &name in names {
        assert!(report.event_counts.get(name) > Some(&0), "name={name} report={report:?}");
    }
}

#[tokio::test]
async fn finds_no_violation_under_seeded_faults() {
    let report =
        run_harness("--seed 4 --duration 45s --nodes 5 --quota 32MiB --volume-size 2MiB").await;

    assert_events(
        report,
        &["fault_steps", "reads_checked_for_r5", "writes_acknowledged", "writes_eperm"],
    );
}

#[tokio::test]
async fn reads_every_block_of_full_cluster_without_controllers_and_any_node() {
    let report =
        run_harness("--faults outages --duration 30s --nodes 4 --quota 32MiB --volume-size 2MiB")
            .await;

    assert_events(report, &["full_reads_during_faults", "writes_acknowledged"]);
}

#[tokio::test]
async fn needs_no_operator_after_reboots_and_restore_in_three_racks() {
    let options = "--faults reboots --duration 1s --nodes 6 --racks 3 --quota 32MiB";

    assert_events(run_harness(options).await, &["fault_restore", "full_reads_during_faults"]);
}

#[tokio::test]
async fn refuses_no_write_of_churn_without_controllers() {
    let report = run_harness("--churn controllers --duration 15s --nodes 4 --quota 64MiB").await;

    assert_events(report, &["discards_acknowledged", "reads"]);
}

#[tokio::test]
async fn refuses_no_write_of_churn_on_half_full_cluster() {
    let options = "--churn none --fill-percent 55 --duration 15s --nodes 4 --quota 128MiB";

    assert_events(run_harness(options).await, &["writes_acknowledged", "reads"]);
}

#[tokio::test]
#[ignore = "requires FUSE"]
async fn loses_no_write_when_disks_forget_unsynced_sectors() {
    let report =
        run_harness("--faults disks --duration 45s --nodes 4 --quota 32MiB --volume-size 2MiB")
            .await;

    assert_events(report, &["lost_sectors", "writes_acknowledged"]);
}

#[tokio::test]
#[ignore = "requires FUSE"]
async fn fails_after_first_power_loss_when_disks_ignore_syncs() {
    let options = "--faults ignored-syncs --duration 1s --nodes 4 --quota 32MiB --volume-size 2MiB";

    let error = run_harness(options).await.unwrap_err();

    // Depending on what was lost, a block has an old version or cannot be read.
    assert!(format!("{error:#}").contains("has failed after fault_steps=1:"), "error={error:#}");
}
