//! A short run of the fault harness.

use clap::Parser;
use qblock_faults::{LocalOptions, run_local_cluster};

use crate::support::{EXECUTABLE, TestCluster};

#[tokio::test]
async fn finds_no_violation_under_seeded_faults() {
    let cluster = TestCluster::prepare();
    let path = cluster.path().to_str().unwrap();
    let options = "--seed 4 --duration 45s --nodes 5 --quota 32MiB --volume-size 2MiB".split(' ');
    let arguments = ["local", "--qblock", EXECUTABLE, "--cluster", path].into_iter().chain(options);

    let report = run_local_cluster(&LocalOptions::parse_from(arguments)).await.unwrap();

    for name in ["fault_steps", "reads_checked_for_r5", "writes_acknowledged", "writes_eperm"] {
        assert!(report.event_counts.get(name) > Some(&0), "name={name} report={report:?}");
    }
}
