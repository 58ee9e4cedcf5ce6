//! Batches the positions that one thread asks each node to store (R20).
//!
//! Each node has two `StorePositions` in flight. The next one carries the latest position of each
//! voter, so the number of messages and syncs does not grow with the number of writes.

use std::collections::BTreeMap;
use std::mem;
use std::rc::{Rc, Weak};
use std::time::Duration;

use qblock_protocol::NodeId;
use qblock_protocol::message::position::StorePositions;
use qblock_protocol::message::session::Witness;
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::Instant;

use crate::{CertificateError, Cluster};

/// A position that waits for an earlier batch takes up to two syncs instead of one.
const MAX_RUNNING_BATCHES: usize = 2;

type ResultSender = oneshot::Sender<Result<(), CertificateError>>;

/// Has an entry for each node that a task is serving.
pub(crate) type PositionQueues = BTreeMap<NodeId, PositionQueue>;

pub(crate) struct PositionQueue {
    /// The next batch, with one position for each boot of a voter.
    positions: Vec<Witness>,
    /// The callers that wait for each of `positions`.
    senders: Vec<Vec<ResultSender>>,
    /// The node's latest reply, or the first request if it has sent none since.
    progress_time: Instant,
    /// The tasks that send its batches, each one at a time.
    task_count: usize,
}

impl PositionQueue {
    fn add_position(&mut self, witness: Witness, sender: ResultSender) {
        match self.positions.iter().position(|other| is_same_boot(*other, witness)) {
            Some(index) => {
                let queued = &mut self.positions[index].position;
                *queued = witness.position.max(*queued);
                self.senders[index].push(sender);
            }
            None => {
                self.positions.push(witness);
                self.senders.push(vec![sender]);
            }
        }
    }
}

/// A position of a later boot proves nothing about an earlier one, because a rollback can lie between.
pub(crate) fn is_same_boot(first: Witness, second: Witness) -> bool {
    let get_boot = |it: Witness| (it.member, it.position.boot_count, it.position.boot_id);
    get_boot(first) == get_boot(second)
}

impl Cluster {
    /// Queues `witness` at once. The result is `Ok` when it is durable on `holder_id`.
    pub(crate) fn store_position(
        self: &Rc<Self>,
        holder_id: NodeId,
        witness: Witness,
    ) -> impl Future<Output = Result<(), CertificateError>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let mut queues = self.position_queues.borrow_mut();
        let queue = queues.entry(holder_id).or_insert_with(|| {
            let (positions, senders) = Default::default();
            PositionQueue { positions, senders, progress_time: Instant::now(), task_count: 0 }
        });
        if queue.positions.is_empty() && queue.task_count < MAX_RUNNING_BATCHES {
            queue.task_count += 1;
            spawn_local(serve_queue(Rc::downgrade(self), holder_id));
        }
        queue.add_position(witness, sender);
        async move {
            match receiver.await {
                Ok(result) => result,
                // The task is dropped only with its runtime.
                Err(_) => std::future::pending().await,
            }
        }
    }

    /// Returns the time for which `holder_id` has owed a reply to `StorePositions` and sent none.
    pub(crate) fn get_holder_silence(&self, holder_id: NodeId) -> Duration {
        let queues = self.position_queues.borrow();
        queues.get(&holder_id).map_or(Duration::ZERO, |queue| queue.progress_time.elapsed())
    }

    /// Returns whether a further position for `holder_id` would need no message of its own.
    pub(crate) fn has_queued_positions(&self, holder_id: NodeId) -> bool {
        let queues = self.position_queues.borrow();
        queues.get(&holder_id).is_some_and(|queue| !queue.positions.is_empty())
    }

    /// Returns `None` if the queue is empty. The last task removes it.
    async fn send_position_batch(self: &Rc<Self>, holder_id: NodeId) -> Option<()> {
        let (positions, senders) = {
            let queues = &mut *self.position_queues.borrow_mut();
            let queue = queues.get_mut(&holder_id)?;
            if queue.positions.is_empty() {
                queue.task_count -= 1;
                if queue.task_count == 0 {
                    queues.remove(&holder_id);
                }
                return None;
            }
            (mem::take(&mut queue.positions), mem::take(&mut queue.senders))
        };
        let request = StorePositions { history_id: self.state().history_id(), positions };
        let start_time = Instant::now();
        let reply = self.call_node(holder_id, &request).await;
        if reply.is_ok() {
            self.record_latency(holder_id, start_time.elapsed());
            self.position_queues.borrow_mut().get_mut(&holder_id)?.progress_time = Instant::now();
        }
        for (index, senders) in senders.into_iter().enumerate() {
            let voter_id = request.positions[index].member.node_id;
            let result = match &reply {
                Ok(results) if results.get(index) == Some(&true) => Ok(()),
                Ok(_) => Err(CertificateError::Refused { voter_id, holder_id }),
                Err(source) => {
                    Err(CertificateError::Failed { voter_id, holder_id, source: source.clone() })
                }
            };
            senders.into_iter().for_each(|sender| _ = sender.send(result.clone()));
        }
        Some(())
    }
}

async fn serve_queue(cluster: Weak<Cluster>, holder_id: NodeId) -> Option<()> {
    loop {
        cluster.upgrade()?.send_position_batch(holder_id).await?;
    }
}
