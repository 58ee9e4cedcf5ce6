//! Votes that wait until the log is durable up to their sequence (R1).
//!
//! A handler queues its vote and returns, so a request needs no task, notification or timer for the
//! sync. See `journal/request-path.md`.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use qblock_protocol::message::block::{Vote, VoteError, VoteResult};
use qblock_protocol::message::position::WitnessIds;
use qblock_protocol::message::session::LogPosition;
use qblock_protocol::{Method, guard};
use qblock_rpc::Responder;
use qblock_store::LogSequence;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Session;
use crate::replica::Replica;
use crate::voted_sequences::VoteScope;

/// A handler's result, which nobody may learn before `sequence` is durable.
pub(super) struct PendingVote<T> {
    sequence: LogSequence,
    value: T,
    /// Set if the request's latency is one to which background transfers yield.
    arrival_time: Option<Instant>,
    /// `None` if the handler has changed nothing, so that the node has no new position to report.
    scope: Option<VoteScope>,
}

pub(super) type PendingResult<T> = Result<PendingVote<T>, VoteError>;

impl<T> PendingVote<T> {
    pub fn new(
        scope: VoteScope,
        sequence: LogSequence,
        value: T,
        arrival_time: Option<Instant>,
    ) -> Self {
        Self { sequence, value, arrival_time, scope: Some(scope) }
    }

    pub fn from_query(sequence: LogSequence, value: T, arrival_time: Option<Instant>) -> Self {
        Self { sequence, value, arrival_time, scope: None }
    }

    pub fn sequence(&self) -> LogSequence {
        self.sequence
    }
}

/// Sorted by sequence, and then by the time of insertion.
struct SequenceQueue<T>(VecDeque<PendingVote<T>>);

impl<T> SequenceQueue<T> {
    /// Returns whether `vote` is now the first.
    fn insert_vote(&mut self, vote: PendingVote<T>) -> bool {
        let previous_index = self.0.iter().rposition(|other| other.sequence <= vote.sequence);
        self.0.insert(previous_index.map_or(0, |index| index + 1), vote);
        previous_index.is_none()
    }

    fn get_first_sequence(&self) -> Option<LogSequence> {
        self.0.front().map(|vote| vote.sequence)
    }

    fn pop_durable_vote(&mut self, position: LogPosition) -> Option<PendingVote<T>> {
        self.0.pop_front_if(|vote| {
            !guard!("vote-queue.vote-awaits-its-sequence")
                || vote.sequence.get() <= position.sequence
        })
    }
}

type SendVote = Box<dyn FnOnce(LogPosition, WitnessIds)>;

pub(super) struct VoteQueue {
    replica: Rc<Replica>,
    votes: RefCell<SequenceQueue<SendVote>>,
    first_vote_changed: Notify,
}

/// Returns a route that passes the vote of `handler` to the queue.
pub(super) fn bind_vote_handler<M, T: 'static>(
    handler: impl AsyncFn(&Session, M) -> PendingResult<T>,
) -> impl AsyncFn(Rc<Session>, M, Responder<M>)
where
    M: Method<Reply = VoteResult<T>>,
{
    async move |session, request, responder| match handler(&session, request).await {
        Ok(vote) => session.acceptor.votes.queue_vote(vote, responder).await,
        Err(error) => responder.send_reply(&Err(error)),
    }
}

impl VoteQueue {
    pub fn new(replica: Rc<Replica>) -> Self {
        let votes = RefCell::new(SequenceQueue(VecDeque::new()));
        Self { replica, votes, first_vote_changed: Notify::new() }
    }

    /// Sends `vote` once its sequence and the epochs that its handler has checked are durable. It
    /// waits only if the journal has changes that are not in the log.
    async fn queue_vote<M, T>(&self, vote: PendingVote<T>, responder: Responder<M>)
    where
        M: Method<Reply = VoteResult<T>>,
        T: 'static,
    {
        let PendingVote { sequence, value, arrival_time, scope } = vote;
        let sequence = self.replica.log.include_metadata(sequence).await;
        let send_vote = move |position, witness_ids| {
            responder.send_reply(&Ok(Vote { position, witness_ids, value }))
        };
        let vote =
            PendingVote::<SendVote> { sequence, value: Box::new(send_vote), arrival_time, scope };
        let position = self.replica.identity.get_position();
        if sequence.get() <= position.sequence {
            self.send_vote(vote, position);
        } else if self.votes.borrow_mut().insert_vote(vote) {
            self.first_vote_changed.notify_one();
        }
    }

    /// Sends the queued votes as the log becomes durable. It never returns.
    pub async fn run(&self) {
        loop {
            let sequence = self.votes.borrow().get_first_sequence();
            let Some(sequence) = sequence else {
                self.first_vote_changed.notified().await;
                continue;
            };
            tokio::select! {
                biased;
                () = self.replica.log.wait_for_sequence(sequence) => self.send_durable_votes(),
                () = self.first_vote_changed.notified() => {}
            }
        }
    }

    fn send_durable_votes(&self) {
        let position = self.replica.identity.get_position();
        while let Some(vote) = self.votes.borrow_mut().pop_durable_vote(position) {
            self.send_vote(vote, position);
        }
    }

    fn send_vote(&self, vote: PendingVote<SendVote>, position: LogPosition) {
        let PendingVote { sequence, value: send_vote, arrival_time, scope } = vote;
        assert!(position.sequence >= sequence.get(), "position={position:?} sequence={sequence:?}");
        // Nothing is reported after a failure of the store, which stops the node.
        if self.replica.store.get_failure().is_none() {
            match scope {
                Some(scope) => self.replica.log.record_vote(sequence.get(), scope),
                None => self.replica.log.record_vote(0, VoteScope::Witnesses),
            }
            send_vote(position, self.replica.voter.get_witness_ids());
        }
        if let Some(time) = arrival_time {
            self.replica.pacer.record_foreground_latency(time.elapsed());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::{LogPosition, PendingVote, SequenceQueue, VecDeque};

    #[test]
    fn releases_only_durable_votes_in_order_of_their_sequences() {
        let mut queue = SequenceQueue(VecDeque::new());
        let are_first =
            [(5, 'a'), (9, 'b'), (5, 'c'), (2, 'd'), (6, 'e')].map(|(sequence, name)| {
                let sequence = postcard::from_bytes(&[sequence]).unwrap();
                queue.insert_vote(PendingVote::from_query(sequence, name, None))
            });

        let released = [1, 5, 8, 9].map(|sequence| {
            let position = LogPosition { sequence, ..LogPosition::default() };
            iter::from_fn(|| queue.pop_durable_vote(position))
                .map(|vote| vote.value)
                .collect::<String>()
        });

        assert_eq!(are_first, [true, false, false, true, false]);
        assert_eq!(released, ["", "dac", "e", "b"]);
    }
}
