//! Limits the rate of each log message, so that a repeating fault cannot fill a disk.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use tracing::callsite::Identifier;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::Layer;
use tracing_subscriber::layer::Context;

/// Lines that one statement may log at once, such as one for each node of a failed rack.
const BURST_LINE_COUNT: u32 = 100;
/// After its burst, a statement logs one line in this time.
const LINE_INTERVAL: Duration = Duration::from_secs(2);

/// Drops the excess events of each statement. Debug and trace events are never dropped.
#[derive(Default)]
pub struct LogLimit {
    /// The time at which each statement regains its whole burst.
    recovery_times: Mutex<HashMap<Identifier, Instant>>,
}

impl<S: Subscriber> Layer<S> for LogLimit {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        if *event.metadata().level() > Level::INFO {
            return true;
        }
        let now = Instant::now();
        let mut recovery_times = self.recovery_times.lock().expect("no holder panics");
        admit_line(recovery_times.entry(event.metadata().callsite()).or_insert(now), now)
    }
}

fn admit_line(recovery_time: &mut Instant, now: Instant) -> bool {
    let next_time = now.max(*recovery_time) + LINE_INTERVAL;
    let is_admitted = next_time <= now + LINE_INTERVAL * BURST_LINE_COUNT;
    if is_admitted {
        *recovery_time = next_time;
    }
    is_admitted
}

#[cfg(test)]
mod tests {
    use super::{BURST_LINE_COUNT, Instant, LINE_INTERVAL, admit_line};

    #[test]
    fn admits_burst_and_then_one_line_per_interval() {
        let start_time = Instant::now();
        let mut recovery_time = start_time;
        let mut count_lines =
            |now| (0..1000).filter(|_| admit_line(&mut recovery_time, now)).count();

        assert_eq!(count_lines(start_time), BURST_LINE_COUNT as usize);
        assert_eq!(count_lines(start_time + LINE_INTERVAL * 3), 3);
    }
}
