//! Batches the positions that one thread asks each node to store (R20).
//!
//! Each node has one `StorePositions` in flight. The next one carries the latest position of each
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
            spawn_local(serve_queue(Rc::downgrade(self), holder_id));
            let (positions, senders) = Default::default();
            PositionQueue { positions, senders, progress_time: Instant::now() }
        });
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

    /// Returns `None` and removes the queue if it is empty.
    async fn send_position_batch(self: &Rc<Self>, holder_id: NodeId) -> Option<()> {
        let (positions, senders) = {
            let queues = &mut *self.position_queues.borrow_mut();
            let queue = queues.get_mut(&holder_id)?;
            if queue.positions.is_empty() {
                queues.remove(&holder_id);
                return None;
            }
            (mem::take(&mut queue.positions), mem::take(&mut queue.senders))
        };
        let request = StorePositions { history_id: self.state().history_id(), positions };
        let reply = self.call_node(holder_id, &request).await;
        if reply.is_ok() {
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
