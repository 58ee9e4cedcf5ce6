//! The metrics of the trash, the schedules and the mirrors.

use qblock_client::admin::ProtectionStatus;

use super::encoding::Metrics;

impl Metrics {
    pub(super) fn add_protection(&mut self, protection: &ProtectionStatus) {
        let volume_count = protection.trash_volume_count as f64;
        self.add_gauge("trash_volumes", "Deleted volumes that can be restored", &[], volume_count);
        if let Some(size_bytes) = protection.trash_bytes {
            self.add_gauge("trash_bytes", "Space that a purge would free", &[], size_bytes as f64);
        }
        for schedule in &protection.schedules {
            let labels = [("schedule", &*schedule.name), ("pool", &schedule.pool)];
            let mut add_gauge =
                |name, help, value: u64| self.add_gauge(name, help, &labels, value as f64);
            add_gauge("schedule_period_seconds", "Period of the schedule", schedule.period_seconds);
            let is_paused = schedule.pause_reason.is_some();
            add_gauge("schedule_paused", "1 if it is paused for lack of space", is_paused.into());
            let volume_count = schedule.overdue_volume_count as u64;
            add_gauge(
                "schedule_overdue_volumes",
                "Volumes that have missed two periods",
                volume_count,
            );
            if let Some(seconds) = schedule.snapshot_age_seconds {
                add_gauge(
                    "schedule_snapshot_age_seconds",
                    "Greatest age of a volume's last snapshot",
                    seconds,
                );
            }
        }
        for mirror in &protection.mirrors {
            let labels = [("pool", &*mirror.pool)];
            let mut add_gauge =
                |name, help, value: u64| self.add_gauge(name, help, &labels, value as f64);
            add_gauge("mirror_interval_seconds", "Interval of the cycles", mirror.interval_seconds);
            add_gauge(
                "mirror_lag_seconds",
                "Time since the last complete cycle began",
                mirror.lag_seconds,
            );
            add_gauge(
                "mirror_failed",
                "1 if the latest cycle failed",
                mirror.error.is_some().into(),
            );
        }
    }
}
