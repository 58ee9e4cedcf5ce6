//! When a schedule's snapshot is due.

use qblock_protocol::{Schedule, VolumeEntry};

#[test]
fn delays_first_snapshot_after_creation_unless_that_is_in_future() {
    let (volume, period_seconds) = (VolumeEntry::default(), 3600);
    let create_schedule =
        |created_unix_seconds| Schedule { period_seconds, keep_count: 1, created_unix_seconds };
    let due_seconds = create_schedule(0).compute_due_time("hourly", &volume, 1_800_000_000);
    let is_due = |created_seconds| {
        let schedule = create_schedule(created_seconds);
        schedule.format_due_name("hourly", &volume, due_seconds + 100).is_some()
    };

    assert!(is_due(due_seconds));
    assert!(!is_due(due_seconds + 1) && !is_due(due_seconds + 100));
    assert!(is_due(due_seconds + 30 * 86_400));
}
