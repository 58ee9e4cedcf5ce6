//! A fixed subset of the random schedules.

use std::thread;

use qblock_sim::{FIRST_EXTENDED_SEED, FIRST_STRICT_SEED, Report, Schedule, format_command};

fn run_schedule(seed: u64) -> Report {
    let result = Schedule::generate(seed, &[]).run();
    result.unwrap_or_else(|failure| {
        panic!("{failure}\nreproduce with: {}", format_command(seed, &[]))
    })
}

#[test]
fn keeps_promises_and_reaches_recovery_paths_in_fixed_schedules() {
    let reports = Vec::from_iter((0..400).map(run_schedule));

    for name in [
        "changes.activated",
        "checks.availability",
        "checks.availability_with_uninformed_nodes",
        "client.indeterminate_count",
        "client.out_of_space_count",
        "client.two_phase_stripe_count",
        "faults.ControllerPartition",
        "faults.ControllerPause",
        "faults.ControllerWipe",
        "node.aborted_changes",
        "node.accepted_without_payload_count",
        "node.compaction_count",
        "node.damaged_copy_count",
        "node.detected_rollbacks",
        "node.drops_purged",
        "node.drops_surplus",
        "node.drops_unreachable_layer",
        "node.raised_floor_count",
        "node.repaired_block_count",
        "node.resolved_block_count",
    ] {
        assert!(
            reports.iter().any(|report| report.counters.get(name) > Some(&0)),
            "no schedule reached {name}"
        );
    }
}

#[test]
fn times_out_no_request_and_overwrites_on_full_cluster_in_strict_schedules() {
    let reports = Vec::from_iter((FIRST_STRICT_SEED..).take(150).map(run_schedule));

    let is_full = |report: &Report| report.counters.contains_key("checks.full_cluster_refusals");
    assert!(reports.iter().any(is_full));
}

#[test]
fn tolerates_inconsistent_restores_and_read_errors_in_extended_schedules() {
    let reports = Vec::from_iter((FIRST_EXTENDED_SEED..).take(150).map(run_schedule));

    for name in [
        "checks.repair_without_added_space",
        "faults.TransientReadErrors",
        "faults.torn_file_copies",
    ] {
        let is_reached = reports.iter().any(|report| report.counters.contains_key(name));
        assert!(is_reached, "no schedule reached {name}");
    }
}

#[test]
fn sends_same_messages_for_same_seed_on_another_thread() {
    for seed in 1000..1040 {
        let report = run_schedule(seed);

        assert_eq!(
            thread::spawn(move || run_schedule(seed)).join().unwrap(),
            report,
            "seed={seed}"
        );
    }
}
