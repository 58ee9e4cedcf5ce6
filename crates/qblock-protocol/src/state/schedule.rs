//! Snapshot schedules: when a volume is due, and which snapshots belong to a schedule.

use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Snapshot, SnapshotCreator, VolumeEntry};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// Above zero.
    pub period_seconds: u64,
    /// Number of snapshots that each volume keeps. Above zero.
    pub keep_count: u32,
    pub created_unix_seconds: u64,
}

/// Length of `20270109T220000Z`.
const TIMESTAMP_BYTES: usize = 16;

/// Formats a time for a snapshot's name, such as `20270109T220000Z`.
pub fn format_name_timestamp(unix_seconds: u64) -> String {
    const END_OF_YEAR_9999: u64 = 253_402_300_799;
    let time = UNIX_EPOCH + Duration::from_secs(unix_seconds.min(END_OF_YEAR_9999));
    humantime::format_rfc3339_seconds(time).to_string().replace(['-', ':'], "")
}

impl Schedule {
    /// Returns the latest time, up to `unix_seconds`, at which `volume` was due. Each volume has its own
    /// offset in the period.
    pub fn compute_due_time(&self, name: &str, volume: &VolumeEntry, unix_seconds: u64) -> u64 {
        let hash = xxh3_64_with_seed(name.as_bytes(), volume.volume_id.get().into());
        let shifted_seconds = unix_seconds.saturating_sub(hash % self.period_seconds);
        unix_seconds.saturating_sub(shifted_seconds % self.period_seconds)
    }

    /// Returns the name of the snapshot that `volume` must have at `unix_seconds`, which contains the start
    /// of its period. Returns `None` until the volume is first due. A creation in the future had a wrong
    /// clock, and delays nothing.
    pub fn format_due_name(
        &self,
        name: &str,
        volume: &VolumeEntry,
        unix_seconds: u64,
    ) -> Option<String> {
        let due_seconds = self.compute_due_time(name, volume, unix_seconds);
        let timestamp = format_name_timestamp(due_seconds - due_seconds % self.period_seconds);
        let is_new = (due_seconds + 1..=unix_seconds).contains(&self.created_unix_seconds);
        (!is_new).then(|| format!("{name}-{timestamp}"))
    }
}

impl VolumeEntry {
    /// Returns whether the schedules of the volume's pool apply to it. A replica has its source's snapshots.
    /// After a receive, the chain's next stream can have any name, which a schedule must not give to older content.
    pub fn is_scheduled(&self) -> bool {
        self.trash.is_none()
            && self.replica.is_none()
            && !self.is_incomplete
            && !self.is_deleting()
            && !self.is_unwritten_since_receive
    }

    /// Iterates over the live snapshots of the schedule `name`, the oldest first.
    pub fn iter_scheduled_snapshots(&self, name: &str) -> impl Iterator<Item = &Snapshot> {
        self.iter_live_snapshots().filter(move |snapshot| {
            let suffix = snapshot.name.strip_prefix(name);
            snapshot.creator == SnapshotCreator::Scheduler
                && suffix.is_some_and(|suffix| suffix.len() == 1 + TIMESTAMP_BYTES)
        })
    }
}
