//! Prints the figures by which `journal/flow-control.md` compares designs:
//!
//! `cargo test -p qblock-sim --test flow comparison -- --ignored --nocapture`

use std::time::Duration;

use crate::load::{KIB, LIGHT_WRITES, MIB, Testbed, create_writes, run_testbed, sum_throughput};

const DURATION: Duration = Duration::from_secs(2);

/// The first volume is light. All others are heavy.
async fn print_saturation(testbed: &Testbed, label: &str) {
    let mut loads = vec![create_writes(256 * KIB, 8); testbed.volumes.len()];
    loads[0] = LIGHT_WRITES;
    testbed.run_loads(&loads, DURATION / 2).await;
    let reports = testbed.run_loads(&loads, DURATION).await;
    let rates = || reports[1..].iter().map(|report| report.mib_per_second);
    println!(
        "{label}: {:.0} MiB/s, volumes {:.1} to {:.1}, light p99 {:?}, in flight {} KiB, skipped {}",
        sum_throughput(&reports),
        rates().fold(f64::MAX, f64::min),
        rates().fold(0.0, f64::max),
        reports[0].get_percentile(99),
        testbed.peaks.borrow().node_in_flight_bytes / KIB,
        testbed.sum_counter(|counters| counters.skipped_message_count),
    );
}

#[test]
#[ignore = "prints figures and checks only what every load checks"]
fn prints_figures_with_6_and_30_gateways() {
    for client_count in [6, 30] {
        run_testbed(6, client_count, client_count + 6, async |testbed| {
            let large_writes = create_writes(MIB, 64);
            let light = testbed.run_loads(&[LIGHT_WRITES], DURATION).await;
            let large = testbed.run_loads(&[large_writes], DURATION).await;
            let both = testbed.run_loads(&[large_writes, LIGHT_WRITES], DURATION).await;
            println!(
                "{client_count} gateways: light p99 {:?} alone, {:?} shared; large {:.0}, {:.0} MiB/s",
                light[0].get_percentile(99),
                both[1].get_percentile(99),
                large[0].mib_per_second,
                both[0].mib_per_second,
            );
            print_saturation(testbed, "  limited by disks").await;
            for name in testbed.cluster.list_node_names() {
                testbed.cluster.network().set_bandwidth(&name, Some(50 << 20));
            }
            print_saturation(testbed, "  limited by links").await;
        });
    }
}
