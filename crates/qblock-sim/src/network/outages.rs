//! When faults last affected two processes' messages.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tokio::time::Instant;

use super::Message;

/// A shorter delay of a message or a process does not make that process unreachable.
pub(crate) const MIN_OUTAGE_DURATION: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Outages {
    fault_end_times: BTreeMap<[Rc<str>; 2], Instant>,
}

impl Outages {
    /// Records that `message` was lost, or could not arrive before `end_time`.
    pub(super) fn record_message(&mut self, message: &Message, end_time: Instant) {
        let names = sort_names([&message.sender, &message.receiver]);
        let latest = self.fault_end_times.entry(names).or_insert(end_time);
        *latest = end_time.max(*latest);
    }

    pub(super) fn get_fault_end_time(&self, names: [&Rc<str>; 2]) -> Option<Instant> {
        self.fault_end_times.get(&sort_names(names)).copied()
    }
}

fn sort_names([first, second]: [&Rc<str>; 2]) -> [Rc<str>; 2] {
    [first.min(second).clone(), first.max(second).clone()]
}
