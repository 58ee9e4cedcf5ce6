//! Brings the leader's audit lines into the replicated state before a reply, and from there into its log.

use std::io::{self, Write, stderr};
use std::thread;

use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::leader::Leader;
use super::{Service, wait_for_majority};
use crate::log::ReplicatedLog;
use crate::machine::Command;

/// A denied request can be as large as a message, and must not enlarge the Raft log that much.
const MAX_COMMITTED_LINE_BYTES: usize = 16 << 10;

/// Commits `line`. If that fails, this process writes it, and the next leader can do so too.
pub(crate) async fn commit_audit_line(log: &dyn ReplicatedLog, line: String) {
    if qblock_audit::is_enabled()
        && (line.len() > MAX_COMMITTED_LINE_BYTES
            || wait_for_majority(log.commit(Command::AddAuditLine(line.clone()))).await.is_err())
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
