//! When faults last affected two processes' messages, and their comparison of log positions (R9).

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::Method;
use qblock_protocol::message::change::CompareWitnesses;
use qblock_protocol::message::control::FetchWitnesses;
use qblock_protocol::message::session::Hello;
use tokio::time::Instant;

use super::Message;

/// A shorter delay of a message or a process does not make that process unreachable.
pub(crate) const MIN_OUTAGE_DURATION: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Outages {
    end_times: BTreeMap<[Rc<str>; 2], Instant>,
    /// Like `end_times`, for messages of any method.
    fault_end_times: BTreeMap<[Rc<str>; 2], Instant>,
}

impl Outages {
    /// Records that `message` was lost, or could not arrive before `end_time`.
    pub(super) fn record_message(&mut self, message: &Message, end_time: Instant) {
        let comparison_times = is_part_of_comparison(message).then_some(&mut self.end_times);
        for times in comparison_times.into_iter().chain([&mut self.fault_end_times]) {
            let names = sort_names([&message.sender, &message.receiver]);
            let latest = times.entry(names).or_insert(end_time);
            *latest = end_time.max(*latest);
        }
    }

    pub(super) fn get_fault_end_time(&self, names: [&Rc<str>; 2]) -> Option<Instant> {
        self.fault_end_times.get(&sort_names(names)).copied()
    }

    pub(super) fn get_end_time(&self, names: [&Rc<str>; 2]) -> Option<Instant> {
        self.end_times.get(&sort_names(names)).copied()
    }
}

/// Returns whether `message` opens or closes a connection, or carries a witness to its node.
fn is_part_of_comparison(message: &Message) -> bool {
    (message.frame.as_ref()).is_none_or(|frame| {
        [Hello::ID, CompareWitnesses::ID, FetchWitnesses::ID].contains(&frame.method_id)
    })
}

fn sort_names([first, second]: [&Rc<str>; 2]) -> [Rc<str>; 2] {
    [first.min(second).clone(), first.max(second).clone()]
}
