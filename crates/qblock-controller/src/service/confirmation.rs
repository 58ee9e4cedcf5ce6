//! The check that a new leader's state is current, without which it issues no revision.
//!
//! If all controllers were rolled back together, a command would reuse a revision or an identifier,
//! and thereby also hide the evidence of the rollback.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qblock_protocol::message::control::{ControlError, MAX_CONTROL_WAIT};
use qblock_protocol::{ChangeOutcome, ClusterState, NodeId, QUORUM_SIZE};
use tokio::time::{Instant, timeout_at};

use super::HandlerResult;
use super::leader::Leader;

/// Longest time for which a new leader waits for more nodes than the confirmation requires. It
/// never ends the wait for the required ones.
const REVISION_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// Time for which an operator's command waits for the nodes. Its caller repeats it for longer.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(12);
const MAX_LISTED_NODE_COUNT: usize = 20;

pub(super) struct Confirmation {
    start_time: Instant,
    is_confirmed: bool,
    /// Nodes whose heartbeat has shown no later revision.
    reported_ids: BTreeSet<NodeId>,
    /// Nodes that have given up their incarnation, and with it any evidence.
    emptied_ids: BTreeSet<NodeId>,
    /// When each waiting command first arrived, by request identifier.
    command_times: BTreeMap<u64, Instant>,
    /// Caches `list_awaited_nodes`, which scans the map.
    awaited_ids: Option<BTreeSet<NodeId>>,
}

impl Confirmation {
    pub fn new() -> Self {
        Self {
            start_time: Instant::now(),
            is_confirmed: false,
            reported_ids: BTreeSet::new(),
            emptied_ids: BTreeSet::new(),
            command_times: BTreeMap::new(),
            awaited_ids: None,
        }
    }

    pub fn record_report(&mut self, node_id: NodeId) {
        if self.reported_ids.insert(node_id) {
            self.awaited_ids = None;
        }
    }

    pub fn record_emptied_node(&mut self, node_id: NodeId) {
        if self.emptied_ids.insert(node_id) {
            self.awaited_ids = None;
        }
    }

    /// Returns the silent members of each group in which two members have not reported. Two
    /// members store the entries on which a write depends before they acknowledge it.
    fn list_awaited_nodes(&mut self, state: &ClusterState) -> &BTreeSet<NodeId> {
        self.awaited_ids.get_or_insert_with(|| {
            let mut awaited_ids = BTreeSet::new();
            // A change in progress can have ended with either replica set.
            let groups = state.iter_groups().flat_map(|(_, &group)| {
                [Some(group), group.apply_outcome(ChangeOutcome::Activate)]
            });
            for group in groups.flatten() {
                let unreported_ids: Vec<_> = (group.members.into_iter())
                    .filter(|member| {
                        !self.reported_ids.contains(&member.node_id)
                            && !state.is_member_lost(*member)
                    })
                    .map(|member| member.node_id)
                    .collect();
                if unreported_ids.len() >= QUORUM_SIZE {
                    let unreported_ids = unreported_ids.into_iter();
                    awaited_ids.extend(unreported_ids.filter(|id| !self.emptied_ids.contains(id)));
                }
            }
            awaited_ids
        })
    }
}

impl Leader {
    /// Delays a request until the state is confirmed.
    pub async fn wait_for_revision_check(&self) -> HandlerResult<()> {
        let request_deadline = Instant::now() + MAX_CONTROL_WAIT;
        while self.borrow_machine().check_not_lost().is_ok() && !self.update_revision_check() {
            let now = Instant::now();
            if now >= request_deadline {
                return Err(self.create_retry_error());
            }
            let check_deadline = self.confirmation.borrow().start_time + REVISION_CHECK_TIMEOUT;
            let deadline = if now < check_deadline {
                request_deadline.min(check_deadline)
            } else {
                request_deadline
            };
            let _ = timeout_at(deadline, self.changed.notified()).await;
        }
        Ok(self.borrow_machine().check_not_lost()?)
    }

    /// Like [`Self::wait_for_revision_check`], and names the awaited nodes once the command
    /// `request_id` has waited for `COMMAND_TIMEOUT`.
    pub async fn wait_before_command(&self, request_id: u64) -> HandlerResult<()> {
        let start_time = Instant::now();
        let result = self.wait_for_revision_check().await;
        if result.is_err() {
            let wait_time = {
                let command_times = &mut self.confirmation.borrow_mut().command_times;
                command_times.retain(|_, time| time.elapsed() < 2 * COMMAND_TIMEOUT);
                command_times.entry(request_id).or_insert(start_time).elapsed()
            };
            if wait_time >= COMMAND_TIMEOUT {
                self.check_awaited_nodes()?;
            }
        }
        result
    }

    /// Returns whether the state is confirmed: by the members of every group, or by a majority of
    /// controllers that has run since an earlier confirmation and so was not rolled back.
    pub fn update_revision_check(&self) -> bool {
        self.update_revision_check_without(&BTreeSet::new())
    }

    /// Confirms the state if only the nodes `names` are awaited, whose forced removal the caller commits
    /// next. Any other silent member of their groups can still hold a later revision.
    pub fn confirm_without_nodes(&self, names: &[String]) -> Result<(), ControlError> {
        let abandoned_ids = {
            let machine = self.borrow_machine();
            machine.check_not_lost()?;
            machine.list_removable_nodes(names)?.iter().map(|node| node.node_id).collect()
        };
        self.update_revision_check_without(&abandoned_ids);
        Ok(())
    }

    fn update_revision_check_without(&self, abandoned_ids: &BTreeSet<NodeId>) -> bool {
        let (machine, mut confirmation) = (self.borrow_machine(), self.confirmation.borrow_mut());
        if confirmation.is_confirmed {
            return true;
        }
        let is_confirmed = !machine.are_groups_placed()
            || ((confirmation.start_time.elapsed() >= REVISION_CHECK_TIMEOUT
                || self.count_unreported_nodes() < QUORUM_SIZE)
                && (self.replica.log.is_majority_confirmed()
                    || confirmation
                        .list_awaited_nodes(machine.cluster())
                        .is_subset(abandoned_ids)));
        drop(confirmation);
        if is_confirmed && machine.check_not_lost().is_ok() {
            self.confirm_revision();
        }
        is_confirmed
    }

    /// Returns whether the leader has waited longer than any leader does whose nodes are running.
    pub fn is_confirmation_overdue(&self) -> bool {
        let confirmation = self.confirmation.borrow();
        !confirmation.is_confirmed
            && confirmation.start_time.elapsed() > REVISION_CHECK_TIMEOUT + MAX_CONTROL_WAIT
    }

    pub fn confirm_revision(&self) {
        if self.is_confirmation_overdue() {
            self.restart_session_timers();
        }
        self.confirmation.borrow_mut().is_confirmed = true;
        self.replica.log.record_confirmation(self.term);
        self.changed.notify_waiters();
    }

    /// Fails if the confirmation still needs nodes that have been silent for `node_timeout`.
    pub fn check_awaited_nodes(&self) -> Result<(), ControlError> {
        let wait_time = self.confirmation.borrow().start_time.elapsed();
        if wait_time < self.replica.config.node_timeout || self.update_revision_check() {
            return Ok(());
        }
        let (machine, mut confirmation) = (self.borrow_machine(), self.confirmation.borrow_mut());
        machine.check_not_lost()?;
        let state = machine.cluster();
        let nodes = confirmation
            .list_awaited_nodes(state)
            .iter()
            .filter_map(|&node_id| state.get_node(node_id));
        let names: Vec<_> = nodes.map(|node| &node.name).collect();
        let reason = format!(
            "the restarted controllers change nothing until two members of every group have \
             confirmed that their state is current; start the {} node(s) that include {:?}, and name all \
             that will not return in one `qblock node remove NODE... --force`",
            names.len(),
            &names[..names.len().min(MAX_LISTED_NODE_COUNT)]
        );
        Err(ControlError::NotReady { reason })
    }
}
