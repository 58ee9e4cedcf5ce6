//! The soft state of one term of leadership. A new leader rebuilds it from heartbeats and polls.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::QUORUM_SIZE;
use qblock_protocol::message::control::MAX_CONTROL_WAIT;
use qblock_protocol::message::session::NotLeader;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::liveness::NodeMonitor;
use super::process::ProcessReports;
use super::resolution::ResolutionTracker;
use super::session::Sessions;
use super::{HandlerError, HandlerResult, Replica, wait_for_majority};
use crate::machine::{Command, Output, StateMachine};

pub(super) const MAJORITY_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A leader that has not reached a majority for this long is paused, overloaded or cut off itself.
const STALL_THRESHOLD: Duration = MAJORITY_CHECK_INTERVAL.saturating_add(Duration::from_secs(1));

/// Longest time for which a new leader waits for the nodes to confirm its revision.
const REVISION_CHECK_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Leader {
    pub replica: Rc<Replica>,
    pub term: u64,
    pub nodes: RefCell<NodeMonitor>,
    pub sessions: RefCell<Sessions>,
    pub processes: RefCell<ProcessReports>,
    pub resolution: RefCell<ResolutionTracker>,
    /// Address of each node that was refused because the state is lost, by name.
    pub refused_addresses: RefCell<BTreeMap<String, String>>,
    /// Notified after each commit and each other event for which a request can wait.
    pub changed: Notify,
    /// Start of the period in which the leader would have received any heartbeat or poll.
    listening_since: Cell<Instant>,
    majority_contact_time: Cell<Instant>,
    /// Until then a session may have yet to report a volume that it opened without a leader.
    session_report_deadline: Instant,
    revision_check_deadline: Cell<Instant>,
}

impl Leader {
    pub fn new(replica: Rc<Replica>, term: u64) -> Self {
        let now = Instant::now();
        let has_history = replica.borrow_machine().are_groups_placed();
        let session_report_deadline =
            if has_history { now + replica.config.holder_timeout } else { now };
        Self {
            replica,
            term,
            nodes: RefCell::default(),
            sessions: RefCell::new(Sessions::new(term)),
            processes: RefCell::default(),
            resolution: RefCell::default(),
            refused_addresses: RefCell::default(),
            changed: Notify::new(),
            listening_since: Cell::new(now),
            majority_contact_time: Cell::new(now),
            session_report_deadline,
            revision_check_deadline: Cell::new(if has_history {
                now + REVISION_CHECK_TIMEOUT
            } else {
                now
            }),
        }
    }

    pub fn borrow_machine(&self) -> Ref<'_, StateMachine> {
        self.replica.borrow_machine()
    }

    /// Restarts all silence timers during a stall, which would make every peer appear silent.
    pub fn detect_stall(&self) {
        if self.majority_contact_time.get().elapsed() > STALL_THRESHOLD {
            self.restart_silence_timers();
        }
    }

    pub fn record_majority_contact(&self) {
        self.detect_stall();
        self.majority_contact_time.set(Instant::now());
    }

    /// Delays a request until the running sessions have had time to report their open volumes.
    pub async fn wait_for_session_reports(&self, deadline: Instant) -> HandlerResult<()> {
        if Instant::now() < self.session_report_deadline {
            sleep_until(self.session_report_deadline.min(deadline)).await;
        }
        if Instant::now() < self.session_report_deadline {
            return Err(self.create_retry_error());
        }
        Ok(())
    }

    pub fn restart_silence_timers(&self) {
        self.listening_since.set(Instant::now());
    }

    /// Returns the instant from which a peer whose latest message arrived at `contact_time` counts as silent.
    pub fn get_silence_start(&self, contact_time: Option<Instant>) -> Instant {
        self.detect_stall();
        let listening_since = self.listening_since.get();
        contact_time.map_or(listening_since, |contact_time| contact_time.max(listening_since))
    }

    pub async fn commit(&self, command: Command) -> HandlerResult<Output> {
        if !matches!(command, Command::CheckRevision { .. } | Command::Restore(_)) {
            self.wait_for_revision_check().await?;
        }
        let command = Command::Version3(Box::new(command));
        let result = wait_for_majority(self.replica.log.commit(command)).await;
        self.changed.notify_waiters();
        Ok(result??)
    }

    /// Succeeds once the state includes every command that completed before the call.
    pub async fn confirm_state(&self) -> HandlerResult<()> {
        wait_for_majority(self.replica.log.confirm_leadership()).await?;
        Ok(self.borrow_machine().check_not_lost()?)
    }

    /// Waits at most `MAX_CONTROL_WAIT` for `condition`, and returns whether it holds.
    pub async fn wait_until(&self, condition: impl Fn() -> bool) -> bool {
        let waiting = async {
            while !condition() {
                self.changed.notified().await;
            }
        };
        timeout(MAX_CONTROL_WAIT, waiting).await.is_ok()
    }

    /// Delays a command until the nodes have had the chance to show a later revision.
    ///
    /// If all controllers were rolled back together, the command would reuse a revision, and
    /// thereby also hide the evidence of the rollback.
    pub async fn wait_for_revision_check(&self) -> HandlerResult<()> {
        let request_deadline = Instant::now() + MAX_CONTROL_WAIT;
        while Instant::now() < self.revision_check_deadline.get() {
            if Instant::now() >= request_deadline {
                return Err(self.create_retry_error());
            }
            let deadline = request_deadline.min(self.revision_check_deadline.get());
            let _ = timeout_at(deadline, self.changed.notified()).await;
        }
        Ok(self.borrow_machine().check_not_lost()?)
    }

    /// Ends the revision check once the heartbeats of all nodes that are up, but one, were accepted.
    /// Two nodes store each command and each attachment that has written.
    pub fn update_revision_check(&self) {
        let now = Instant::now();
        if now < self.revision_check_deadline.get() && self.count_unreported_nodes() < QUORUM_SIZE {
            self.revision_check_deadline.set(now);
            self.changed.notify_waiters();
        }
    }

    /// Returns the reply that makes the caller repeat its request on this leader.
    pub fn create_retry_error(&self) -> HandlerError {
        let mut controllers = self.replica.log.list_controllers().controllers.into_iter();
        let leader = controllers.find(|controller| controller.is_leader);
        NotLeader { leader_address: leader.map(|leader| leader.address) }.into()
    }
}
