//! Runs the leader's commands on a copy of the state, and commits their effect.
//!
//! One entry is in flight at a time. The commands that arrive meanwhile share the next one.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::convert::Infallible;

use openraft::ReadPolicy;
use qblock_encoding::encode_value;
use qblock_protocol::message::control::ControlError;
use qblock_rpc::MAX_MESSAGE_BYTES;
use tokio::select;
use tokio::sync::{Notify, oneshot};

use super::Raft;
use super::entry::LogRecord;
use super::state_store::StateStore;
use crate::machine::{Command, CommandResult, Output, StateMachine};

/// An entry that fits no message could never be replicated, and would block the log.
const MAX_EFFECT_BYTES: usize = MAX_MESSAGE_BYTES - (1 << 20);
/// Bounds the time for which one batch occupies the leader's thread.
const MAX_BATCH_COUNT: usize = 256;

/// Dropping it tells the sender that the command may or may not take effect.
struct Proposal {
    term: u64,
    /// `None` only commits the conversion of an earlier format.
    command: Option<Command>,
    result_sender: oneshot::Sender<CommandResult>,
}

/// Equals the applied state while that has `change_index`.
struct WorkingCopy {
    change_index: u64,
    machine: StateMachine,
}

#[derive(Default)]
pub(super) struct Proposer {
    /// A leader that reaches no majority stops accepting commands, which bounds it.
    queue: RefCell<VecDeque<Proposal>>,
    queued: Notify,
}

impl Proposer {
    /// Returns `None` if the leadership of `term` ends first.
    pub async fn commit(&self, term: u64, command: Option<Command>) -> Option<CommandResult> {
        let (result_sender, receiver) = oneshot::channel();
        self.queue.borrow_mut().push_back(Proposal { term, command, result_sender });
        self.queued.notify_one();
        receiver.await.ok()
    }

    pub async fn run(&self, raft: &Raft, store: &StateStore) -> Infallible {
        loop {
            let next_term = self.queue.borrow().front().map(|proposal| proposal.term);
            let Some(term) = next_term else {
                self.queued.notified().await;
                continue;
            };
            let wait = raft.wait(None);
            select! {
                biased;
                _ = wait.metrics(|metrics| metrics.current_term != term, "end of term") => {}
                _ = self.run_term(raft, store, term) => {}
            }
            self.queue.borrow_mut().retain(|proposal| proposal.term != term);
        }
    }

    /// Returns after the first failure.
    async fn run_term(&self, raft: &Raft, store: &StateStore, term: u64) -> Option<Infallible> {
        raft.ensure_linearizable(ReadPolicy::ReadIndex).await.ok()?;
        let (mut working_copy, mut single_count) = (None, 0usize);
        loop {
            let batch =
                self.take_batch(term, if single_count > 0 { 1 } else { MAX_BATCH_COUNT }).await;
            single_count = single_count.saturating_sub(1);
            let (base_index, change_index) = store.get_indexes();
            let mut machine = match working_copy.take() {
                Some(WorkingCopy { change_index: index, machine }) if index == change_index => {
                    machine
                }
                _ => store.borrow_machine().clone(),
            };
            if !store.needs_conversion() {
                machine.start_recording();
            }
            let results = Vec::from_iter(batch.iter().map(|proposal| {
                (proposal.command.clone()).map_or(Ok(Output::Done), |it| machine.apply_command(it))
            }));
            let bytes = encode_value(&machine.take_effect(&store.borrow_machine()));
            if bytes.len() > MAX_EFFECT_BYTES {
                single_count = self.split_batch(batch);
                continue;
            }
            let record = LogRecord::Effect { base_index, bytes: bytes.into() };
            let response = raft.client_write(record).await.ok().filter(|response| response.data)?;
            working_copy = Some(WorkingCopy { change_index: response.log_id.index, machine });
            for (proposal, result) in batch.into_iter().zip(results) {
                let _ = proposal.result_sender.send(result);
            }
        }
    }

    async fn take_batch(&self, term: u64, max_count: usize) -> Vec<Proposal> {
        loop {
            let queued = self.queued.notified();
            {
                let mut queue = self.queue.borrow_mut();
                queue.retain(|proposal| proposal.term >= term);
                let count = queue.iter().take(max_count).take_while(|it| it.term == term).count();
                if count > 0 {
                    return queue.drain(..count).collect();
                }
            }
            queued.await;
        }
    }

    /// Handles a batch whose effect is too large, and returns the number of commands to run singly.
    fn split_batch(&self, batch: Vec<Proposal>) -> usize {
        let count = batch.len();
        match <[Proposal; 1]>::try_from(batch) {
            Ok([proposal]) => {
                let message = format!("the change exceeds the limit of {MAX_EFFECT_BYTES} bytes");
                let _ = proposal.result_sender.send(Err(ControlError::InvalidArgument(message)));
                0
            }
            Err(batch) => {
                batch.into_iter().rev().for_each(|it| self.queue.borrow_mut().push_front(it));
                count
            }
        }
    }
}
