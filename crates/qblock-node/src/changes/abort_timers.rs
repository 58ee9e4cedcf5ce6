//! The times at which this node ends the changes that make no progress (R6).

use std::collections::BTreeMap;

use qblock_protocol::message::change::ChangeId;
use tokio::time::Instant;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum TimerAction {
    Abort(Vec<ChangeId>),
    /// Until the given time, or until a timer is restarted if there is none.
    Wait(Option<Instant>),
}

#[derive(Default)]
pub(super) struct AbortTimers {
    deadlines: BTreeMap<ChangeId, Instant>,
}

impl AbortTimers {
    pub fn restart_timer(&mut self, change_id: ChangeId, deadline: Instant) {
        self.deadlines.insert(change_id, deadline);
    }

    /// An expired change is returned again until it is decided.
    pub fn poll_action(
        &mut self,
        now: Instant,
        is_undecided: impl Fn(ChangeId) -> bool,
    ) -> TimerAction {
        self.deadlines.retain(|&change_id, _| is_undecided(change_id));
        let expired = self.deadlines.iter().filter(|&(_, &deadline)| deadline <= now);
        match Vec::from_iter(expired.map(|(&change_id, _)| change_id)) {
            change_ids if change_ids.is_empty() => {
                TimerAction::Wait(self.deadlines.values().min().copied())
            }
            change_ids => TimerAction::Abort(change_ids),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qblock_protocol::{GroupEpoch, GroupId};

    use super::{AbortTimers, ChangeId, Instant, TimerAction};

    const CHANGE_ID: ChangeId = (GroupId::ZERO, GroupEpoch::ZERO);

    #[test]
    fn aborts_change_from_its_latest_deadline_until_it_is_decided() {
        let (mut timers, start) = (AbortTimers::default(), Instant::now());
        let deadline = start + Duration::from_secs(1);
        timers.restart_timer(CHANGE_ID, start);
        timers.restart_timer(CHANGE_ID, deadline);

        assert_eq!(timers.poll_action(start, |_| true), TimerAction::Wait(Some(deadline)));
        for _ in 0..2 {
            assert_eq!(timers.poll_action(deadline, |_| true), TimerAction::Abort(vec![CHANGE_ID]));
        }
        assert_eq!(timers.poll_action(deadline, |_| false), TimerAction::Wait(None));
    }
}
