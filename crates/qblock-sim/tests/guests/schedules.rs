//! A fixed range of the random schedules.

use std::thread;

use qblock_sim::fleet::{FIRST_FLEET_SEED, FIRST_HOOK_SEED, FleetSchedule};
use qblock_sim::{Report, format_command};

fn run_schedule(seed: u64) -> Report {
    let result = FleetSchedule::generate(seed).run();
    result.unwrap_or_else(|failure| {
        panic!("{failure}\nreproduce with: {}", format_command(seed, &[]))
    })
}

#[test]
fn keeps_guarantee_and_reaches_refusals_in_random_schedules() {
    let reports = Vec::from_iter((FIRST_FLEET_SEED..).take(300).map(run_schedule));

    for name in [
        "commands.Delete.succeeded",
        "commands.RebuildControllers",
        "commands.Revert.succeeded",
        "commands.Transfer.failed",
        "commands.Unlock.succeeded",
        "gateway.reloads",
        "guests.applied_writes",
        "guests.connect.HandshakeRefused",
        "guests.migrations",
        "guests.write.NotPermitted",
    ] {
        assert!(
            reports.iter().any(|report| report.counters.get(name) > Some(&0)),
            "no schedule reached {name}"
        );
    }
}

#[test]
fn keeps_guarantee_in_random_schedules_with_libvirt_hook() {
    let reports = Vec::from_iter((FIRST_HOOK_SEED..).take(200).map(run_schedule));

    for name in [
        "commands.DeclineTransfer.succeeded",
        "commands.RequestTransfer.failed",
        "commands.RequestTransfer.succeeded",
        "steps.AbandonMigration",
    ] {
        assert!(
            reports.iter().any(|report| report.counters.get(name) > Some(&0)),
            "no schedule reached {name}"
        );
    }
}

#[test]
fn sends_same_messages_for_same_seed_on_another_thread() {
    for seed in (FIRST_FLEET_SEED + 1000..).take(20) {
        let report = run_schedule(seed);

        assert_eq!(
            thread::spawn(move || run_schedule(seed)).join().unwrap(),
            report,
            "seed={seed}"
        );
    }
}
