//! Brings the leader's audit lines into the replicated state before a reply, and from there into its log.
//!
//! Cluster version 4 has no table for them, so the leader writes each line itself.

use std::collections::VecDeque;
use std::io::{self, Write, stderr};
use std::thread;

use qblock_audit::Event;
use qblock_protocol::ClusterVersion;
use qblock_protocol::message::control::AdminCommand;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::leader::Leader;
use super::{HandlerError, HandlerResult, Service, wait_for_majority};
use crate::log::ReplicatedLog;
use crate::machine::{Command, Output, format_command_line};

/// A denied request can be as large as a message, and must not enlarge the Raft log that much.
const MAX_COMMITTED_LINE_BYTES: usize = 16 << 10;
/// A client repeats a request while it waits for a gateway or a deletion.
const REMEMBERED_REQUEST_COUNT: usize = 1024;

/// The latest requests whose line this leader has written without a commit.
#[derive(Default)]
pub(super) struct RecordedRequests(VecDeque<u64>);

impl RecordedRequests {
    /// Returns whether `request_id` is new.
    fn insert_request(&mut self, request_id: u64) -> bool {
        let is_new = !self.0.contains(&request_id);
        if is_new {
            self.0.truncate(REMEMBERED_REQUEST_COUNT);
            self.0.push_front(request_id);
        }
        is_new
    }
}

/// Returns whether this process has an audit trail, and `log` may store its lines.
pub(super) fn is_audit_replicated(log: &dyn ReplicatedLog) -> bool {
    qblock_audit::is_enabled()
        && log.borrow_machine().cluster().cluster_version() >= ClusterVersion::V5
}

/// Commits `line`. If that fails, this process writes it, and the next leader can do so too.
pub(crate) async fn commit_audit_line(log: &dyn ReplicatedLog, line: String) {
    if !is_audit_replicated(log)
        || line.len() > MAX_COMMITTED_LINE_BYTES
        || wait_for_majority(log.commit(Command::AddAuditLine(line.clone()))).await.is_err()
    {
        qblock_audit::write_line(&line);
    }
}

impl Leader {
    /// For an event that no command's entry contains.
    pub async fn commit_audit_line(&self, line: String) {
        if qblock_audit::is_enabled() {
            commit_audit_line(&*self.replica.log, line).await;
            self.changed.notify_waiters();
        }
    }

    /// Writes the line of a `command` whose entry has none, once for each `request_id`.
    pub fn write_command_line(
        &self,
        request_id: u64,
        event: &Event,
        command: &AdminCommand,
        result: &HandlerResult<Output>,
    ) {
        let result = match result {
            Ok(output) => Ok(output.clone()),
            Err(HandlerError::Refused(error)) => Err(error.clone()),
            Err(_) => return,
        };
        if qblock_audit::is_enabled()
            && self.recorded_requests.borrow_mut().insert_request(request_id)
            && let Some(line) = format_command_line(event, command, &result)
        {
            qblock_audit::write_line(&line);
        }
    }

    pub fn plan_audit_line_removal(&self) -> Option<Command> {
        let last_sequence = self.replica.written_audit_sequence.get();
        (self.borrow_machine().has_audit_lines_up_to(last_sequence))
            .then_some(Command::RemoveAuditLines { last_sequence })
    }
}

impl Service {
    /// Writes the committed lines while this controller leads.
    pub(super) async fn run_audit_output(&self) {
        let (sequence, interval) =
            (&self.replica.written_audit_sequence, self.replica.config.tick_interval);
        while qblock_audit::is_enabled() {
            let Ok(leader) = self.get_leader().await else {
                sleep(interval).await;
                continue;
            };
            let unwritten = leader.borrow_machine().join_audit_lines(sequence.get());
            match unwritten {
                None => _ = timeout(interval, leader.changed.notified()).await,
                Some((text, last_sequence)) => match write_to_log(text).await {
                    Ok(()) => sequence.set(last_sequence),
                    Err(_) => sleep(interval).await,
                },
            }
        }
    }
}

/// Returns once the kernel has `text`, which the queue of the other log lines cannot tell. The runtime's
/// shutdown would wait for a `spawn_blocking` task, and so for a blocked log.
async fn write_to_log(text: String) -> io::Result<()> {
    let (sender, result) = oneshot::channel();
    // A write of a whole batch to a shared pipe could be interleaved within a line.
    let write_lines =
        move || text.split_inclusive('\n').try_for_each(|it| stderr().write_all(it.as_bytes()));
    thread::Builder::new().spawn(move || sender.send(write_lines()))?;
    result.await.map_err(io::Error::other)?
}
