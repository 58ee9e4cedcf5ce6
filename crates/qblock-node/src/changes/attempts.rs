//! Decides when a join makes another attempt, and with which error it ends.

use std::time::Duration;

use qblock_protocol::GroupId;
use tokio::time::Instant;

use super::join::JoinError;

/// Attempts after which a join fails. An attempt reuses the copies of the earlier ones, and
/// usually fails because another member of the group was replaced first.
const MAX_ATTEMPT_COUNT: u32 = 4;
/// Each attempt waits longer than the previous one by this fraction of `change_timeout`.
const DELAY_DIVISOR: u32 = 8;

#[derive(Debug)]
pub(super) enum JoinAction {
    StartAttempt { start_time: Instant },
    End(Result<(), JoinError>),
}

pub(super) struct JoinAttempts {
    change_timeout: Duration,
    attempt_count: u32,
    last_error: Option<JoinError>,
}

impl JoinAttempts {
    pub fn new(change_timeout: Duration) -> Self {
        Self { change_timeout, attempt_count: 0, last_error: None }
    }

    pub fn handle_error(&mut self, error: JoinError) {
        self.last_error = Some(error);
    }

    /// `remaining_id` is an offered group to which the leaving member still belongs.
    pub fn poll_action(&mut self, remaining_id: Option<GroupId>, now: Instant) -> JoinAction {
        let Some(group_id) = remaining_id else { return JoinAction::End(Ok(())) };
        if self.attempt_count == MAX_ATTEMPT_COUNT || self.has_permanent_error() {
            let error = self.last_error.take().unwrap_or(JoinError::GroupChanged(group_id));
            return JoinAction::End(Err(error));
        }
        let start_time = now + self.change_timeout * self.attempt_count / DELAY_DIVISOR;
        self.attempt_count += 1;
        JoinAction::StartAttempt { start_time }
    }

    fn has_permanent_error(&self) -> bool {
        matches!(
            self.last_error,
            Some(
                JoinError::MemberSlow(_)
                    | JoinError::Write(_)
                    | JoinError::ControllersUnavailable(_)
                    | JoinError::Control(_)
            )
        )
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::NodeId;

    use super::{Duration, GroupId, Instant, JoinAction, JoinAttempts, JoinError};

    /// Fails every attempt, and returns their delays in seconds with the join's error.
    fn fail_attempts(create_error: impl Fn() -> JoinError) -> (Vec<u64>, JoinError) {
        let (mut attempts, now) = (JoinAttempts::new(Duration::from_secs(8)), Instant::now());
        let mut delays = Vec::new();
        loop {
            match attempts.poll_action(Some(GroupId::ZERO), now) {
                JoinAction::StartAttempt { start_time } => {
                    delays.push((start_time - now).as_secs())
                }
                JoinAction::End(result) => return (delays, result.unwrap_err()),
            }
            attempts.handle_error(create_error());
        }
    }

    #[test]
    fn ends_with_last_error_after_attempts_with_growing_delays() {
        let (delays, error) = fail_attempts(|| JoinError::MemberUnavailable(NodeId::ZERO));

        assert_eq!(delays, [0, 1, 2, 3]);
        assert!(matches!(error, JoinError::MemberUnavailable(_)), "error={error}");
    }

    #[test]
    fn makes_no_second_attempt_after_permanent_error() {
        assert_eq!(fail_attempts(|| JoinError::MemberSlow(NodeId::ZERO)).0, [0]);
    }

    #[test]
    fn succeeds_despite_error_once_no_group_remains() {
        let mut attempts = JoinAttempts::new(Duration::ZERO);
        attempts.handle_error(JoinError::MemberSlow(NodeId::ZERO));

        let action = attempts.poll_action(None, Instant::now());

        assert!(matches!(action, JoinAction::End(Ok(()))), "action={action:?}");
    }
}
