//! The soft state of one term of leadership. A new leader rebuilds it from heartbeats and polls.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::control::MAX_CONTROL_WAIT;
use qblock_protocol::message::session::NotLeader;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use super::audit_output::RecordedRequests;
use super::confirmation::Confirmation;
use super::holds::HoldDeadlines;
use super::links::LinkMonitor;
use super::liveness::NodeMonitor;
use super::migration::TransferTimers;
use super::omitted_volumes::OmittedVolumes;
use super::process::ProcessReports;
use super::resolution::ResolutionTracker;
use super::session::Sessions;
use super::traffic::TrafficHistory;
use super::trash_ages::TrashStarts;
use super::upgrade::ConnectedBuilds;
use super::{HandlerError, HandlerResult, Replica, wait_for_majority};
use crate::machine::{Command, Output, StateMachine};

pub(super) const MAJORITY_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A leader that has not reached a majority for this long is paused, overloaded or cut off itself.
const STALL_THRESHOLD: Duration = MAJORITY_CHECK_INTERVAL.saturating_add(Duration::from_secs(1));

pub(super) struct Leader {
    pub replica: Rc<Replica>,
    pub term: u64,
    pub confirmation: RefCell<Confirmation>,
    pub nodes: RefCell<NodeMonitor>,
    pub sessions: RefCell<Sessions>,
    pub processes: RefCell<ProcessReports>,
    pub connected_builds: RefCell<ConnectedBuilds>,
    pub traffic: RefCell<TrafficHistory>,
    pub links: RefCell<LinkMonitor>,
    pub hold_deadlines: RefCell<HoldDeadlines>,
    pub trash_starts: RefCell<TrashStarts>,
    pub transfer_timers: RefCell<TransferTimers>,
    pub resolution: RefCell<ResolutionTracker>,
    pub omitted_volumes: RefCell<OmittedVolumes>,
    pub recorded_requests: RefCell<RecordedRequests>,
    /// Address of each node that was refused because the state is lost, by name.
    pub refused_addresses: RefCell<BTreeMap<String, String>>,
    /// The latest limit of a node that the state's size has reached, and when it first did.
    pub reached_state_limit: Cell<Option<(u64, Instant)>>,
    /// Notified after each commit and each other event for which a request can wait.
    pub changed: Notify,
    /// Start of the period in which the leader would have received any heartbeat or poll.
    listening_since: Cell<Instant>,
    majority_contact_time: Cell<Instant>,
    /// Until then a session may have yet to report a volume that it opened without a leader.
    session_report_deadline: Cell<Instant>,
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
            confirmation: RefCell::new(Confirmation::new()),
            nodes: RefCell::default(),
            sessions: RefCell::new(Sessions::new(term)),
            processes: RefCell::default(),
            connected_builds: RefCell::default(),
            traffic: RefCell::default(),
            links: RefCell::default(),
            hold_deadlines: RefCell::default(),
            trash_starts: RefCell::default(),
            transfer_timers: RefCell::default(),
            resolution: RefCell::default(),
            omitted_volumes: RefCell::default(),
            recorded_requests: RefCell::default(),
            refused_addresses: RefCell::default(),
            reached_state_limit: Cell::new(None),
            changed: Notify::new(),
            listening_since: Cell::new(now),
            majority_contact_time: Cell::new(now),
            session_report_deadline: Cell::new(session_report_deadline),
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
        if Instant::now() < self.session_report_deadline.get() {
            sleep_until(self.session_report_deadline.get().min(deadline)).await;
        }
        if Instant::now() < self.session_report_deadline.get() {
            return Err(self.create_retry_error());
        }
        Ok(())
    }

    /// Gives the sessions, which report nothing to an unconfirmed leader, the time that a new one does.
    pub fn restart_session_timers(&self) {
        self.restart_silence_timers();
        self.session_report_deadline.set(Instant::now() + self.replica.config.holder_timeout);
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
        if !matches!(
            command,
            Command::CheckRevision { .. }
                | Command::CheckHistory { .. }
                | Command::BeginRebuild { .. }
                | Command::Restore(_)
                | Command::FenceWithoutRevision { .. }
        ) {
            self.wait_for_revision_check().await?;
        }
        self.check_margin(&command).await?;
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

    /// Returns the reply that makes the caller repeat its request on this leader.
    pub fn create_retry_error(&self) -> HandlerError {
        let mut controllers = self.replica.log.list_controllers().controllers.into_iter();
        let leader = controllers.find(|controller| controller.is_leader);
        NotLeader { leader_address: leader.map(|leader| leader.address) }.into()
    }
}
