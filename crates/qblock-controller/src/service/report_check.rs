//! Confirmation that the gateways have reported all their claims, and know a command's result (W9).
//!
//! A gateway opens volumes without the controllers. A missing claim therefore shows that a volume
//! is closed only if every gateway has confirmed its claims since the command arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qblock_protocol::message::control::{ControlError, MAX_CONTROL_WAIT};
use qblock_protocol::{Holder, guard};
use tokio::time::{Instant, timeout};

use super::HandlerResult;
use super::leader::Leader;
use crate::machine::AccessChange;

/// A request that is repeated later than this starts a new check.
const CHECK_RETENTION: Duration = Duration::from_secs(60);

pub(super) struct ReportChecks {
    pub latest_check_id: u64,
    /// The check of each recent operator's request and its start, by `request_id`.
    checks: BTreeMap<u64, (u64, Instant)>,
}

impl ReportChecks {
    pub fn new(term: u64) -> Self {
        // A session can still confirm a check of the previous leader.
        Self { latest_check_id: term << 32, checks: BTreeMap::new() }
    }

    /// Returns whether a request may wait for a session that was last sent `sent_check_id`.
    pub fn is_awaiting(&self, sent_check_id: u64) -> bool {
        !self.checks.is_empty() && sent_check_id < self.latest_check_id
    }

    fn get_or_start_check(&mut self, request_id: u64) -> (u64, Instant) {
        self.checks.retain(|_, (_, start_time)| start_time.elapsed() < CHECK_RETENTION);
        *self.checks.entry(request_id).or_insert_with(|| {
            self.latest_check_id += 1;
            (self.latest_check_id, Instant::now())
        })
    }
}

impl Leader {
    /// Fails unless every gateway that has not recorded its stop confirms its claims within
    /// `holder_timeout` of the request's first arrival. `name` is the volume that the error names.
    pub async fn confirm_gateway_reports(
        &self,
        name: String,
        request_id: u64,
        deadline: Instant,
    ) -> HandlerResult<()> {
        if guard!("W9.new-leader-awaits-sessions") {
            self.wait_for_session_reports(deadline).await?;
        }
        let (check_id, start_time) =
            self.sessions.borrow_mut().checks.get_or_start_check(request_id);
        let mut names = self.borrow_machine().iter_gateway_names().cloned().collect();
        self.changed.notify_waiters();
        if self.wait_for_confirmations(&mut names, check_id).await {
            return Ok(());
        }
        if self.get_silence_start(Some(start_time)).elapsed() < self.replica.config.holder_timeout {
            return Err(self.create_retry_error());
        }
        Err(ControlError::GatewaysSilent { name, gateway_names: Vec::from_iter(names) }.into())
    }

    /// Waits until the responsive sessions that `change` concerns know it, for at most `holder_timeout`
    /// from the request's first arrival. A session judges each write by the entry that it knows.
    pub async fn wait_for_delivery(
        &self,
        change: &AccessChange,
        request_id: u64,
    ) -> HandlerResult<()> {
        let sessions: Vec<_> =
            change.client_names.iter().flat_map(|name| self.list_sessions(name)).collect();
        let is_delivered = |session: &Holder| {
            !guard!("W9.command-awaits-delivery")
                || self.is_session_absent(session)
                || self.sessions.borrow().has_revision(session, change.revision)
        };
        let (_, start_time) = self.sessions.borrow_mut().checks.get_or_start_check(request_id);
        let confirmed = self.sessions.borrow().check_confirmed.clone();
        let waiting = async {
            while !sessions.iter().all(is_delivered) {
                confirmed.notified().await;
            }
        };
        if timeout(MAX_CONTROL_WAIT, waiting).await.is_err()
            && start_time.elapsed() < self.replica.config.holder_timeout
        {
            return Err(self.create_retry_error());
        }
        Ok(())
    }

    /// Removes from `names` the gateways that confirm `check_id` within `MAX_CONTROL_WAIT`, and
    /// returns whether that is all of them.
    async fn wait_for_confirmations(&self, names: &mut BTreeSet<String>, check_id: u64) -> bool {
        let confirmed = self.sessions.borrow().check_confirmed.clone();
        let waiting = async {
            while let Some(name) = names.first() {
                if self.has_gateway_confirmed(name, check_id) {
                    names.pop_first();
                } else {
                    confirmed.notified().await;
                }
            }
        };
        let _ = timeout(MAX_CONTROL_WAIT, waiting).await;
        names.retain(|name| !self.has_gateway_confirmed(name, check_id));
        names.is_empty()
    }
}
