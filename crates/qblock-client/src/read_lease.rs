//! The time for which a client answers from its cache of a snapshot without the leader (W9).

use std::cell::Cell;
use std::time::Duration;

use qblock_protocol::guard;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

/// A reading of the monotonic clock, which stops while the machine is suspended, and of the time for
/// which it has been. Their sum is `CLOCK_BOOTTIME`.
#[derive(Clone, Copy)]
struct BootTime {
    instant: Instant,
    suspended_duration: Duration,
}

impl BootTime {
    fn now() -> Self {
        // This order gives an upper bound, so an elapsed time is exactly monotonic without a suspension.
        let monotonic_time = read_clock(ClockId::Monotonic);
        let suspended_duration = read_clock(ClockId::Boottime).saturating_sub(monotonic_time);
        Self { instant: Instant::now(), suspended_duration }
    }

    fn compute_elapsed(self, suspended_duration: Duration) -> Duration {
        let suspension = suspended_duration.saturating_sub(self.suspended_duration);
        self.instant.elapsed() + guard!("W9.lease-clock", suspension, else Duration::ZERO)
    }
}

fn read_clock(clock_id: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock_id)).expect("the time since the boot is not negative")
}

pub(crate) struct ReadLease {
    duration: Duration,
    reply_time: Cell<BootTime>,
    /// The reply before the latest one. The latest poll was sent after it.
    start_time: Cell<BootTime>,
}

impl ReadLease {
    pub fn new(duration: Duration) -> Self {
        let now = BootTime::now();
        Self { duration, reply_time: now.into(), start_time: now.into() }
    }

    pub fn record_reply(&self) {
        self.start_time.set(self.reply_time.replace(BootTime::now()));
    }

    pub fn is_valid(&self) -> bool {
        let boot_time = read_clock(ClockId::Boottime);
        self.is_valid_after(boot_time.saturating_sub(read_clock(ClockId::Monotonic)))
    }

    fn is_valid_after(&self, suspended_duration: Duration) -> bool {
        self.start_time.get().compute_elapsed(suspended_duration) < self.duration
    }
}

#[cfg(test)]
mod tests {
    use super::{BootTime, Duration, ReadLease};

    #[test]
    fn expires_while_machine_is_suspended() {
        let duration = Duration::from_hours(1);
        let lease = ReadLease::new(duration);
        lease.record_reply();

        assert!(lease.is_valid());
        assert!(!lease.is_valid_after(BootTime::now().suspended_duration + 2 * duration));
    }
}
