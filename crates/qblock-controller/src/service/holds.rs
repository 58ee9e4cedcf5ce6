//! Counts down the maintenance holds on the leader's monotonic clock.

use std::collections::BTreeMap;
use std::time::Duration;

use qblock_protocol::message::control::{Hold, HoldScope};
use tokio::time::Instant;

use super::leader::Leader;
use crate::machine::Command;

/// A change of leader extends a hold by at most this, and by the time without a leader.
const RECORD_INTERVAL_SECONDS: u64 = 10;

/// The stored expiry, which identifies a hold among those of its scope, and the end of that hold.
pub(super) type HoldDeadlines = BTreeMap<HoldScope, (u64, Instant)>;

struct Countdown {
    hold: Hold,
    recorded_seconds: Option<u64>,
    remaining_seconds: u64,
}

impl Leader {
    /// Lists the holds that have not ended, with their expiry on this leader's wall clock.
    pub fn list_holds(&self) -> Vec<Hold> {
        let unix_seconds = self.replica.get_unix_seconds();
        let holds = self.list_countdowns().into_iter().filter(|it| it.remaining_seconds > 0);
        holds
            .map(|it| Hold { expires_unix_seconds: unix_seconds + it.remaining_seconds, ..it.hold })
            .collect()
    }

    pub fn plan_hold_countdown(&self) -> Option<Command> {
        let is_due = |countdown: &Countdown| {
            let due_seconds = countdown.remaining_seconds + RECORD_INTERVAL_SECONDS;
            countdown.remaining_seconds == 0
                || countdown.recorded_seconds.is_none_or(|seconds| seconds >= due_seconds)
        };
        let countdowns = self.list_countdowns();
        countdowns.iter().any(is_due).then(|| {
            let holds = countdowns.into_iter().map(|it| (it.hold, it.remaining_seconds));
            Command::CountDownHolds(holds.collect())
        })
    }

    fn list_countdowns(&self) -> Vec<Countdown> {
        let (machine, now) = (self.borrow_machine(), Instant::now());
        let known_deadlines = self.hold_deadlines.take();
        let countdowns = machine.iter_holds().map(|(hold, recorded_seconds)| {
            let expiry_seconds = hold.expires_unix_seconds;
            let deadline = match known_deadlines.get(&hold.scope) {
                Some(&(known_seconds, deadline)) if known_seconds == expiry_seconds => deadline,
                _ => {
                    let wall_seconds =
                        expiry_seconds.saturating_sub(self.replica.get_unix_seconds());
                    now + Duration::from_secs(recorded_seconds.unwrap_or(wall_seconds))
                }
            };
            self.hold_deadlines.borrow_mut().insert(hold.scope.clone(), (expiry_seconds, deadline));
            let remaining_seconds = (deadline - now).as_secs_f64().ceil() as u64;
            Countdown { hold, recorded_seconds, remaining_seconds }
        });
        countdowns.collect()
    }
}
