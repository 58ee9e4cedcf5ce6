//! Stores a voter's position with the controllers, for a read whose witnesses are silent (R20).
//!
//! Witnesses confirm a start only after it has merged the leader's state, so a position in that state
//! exposes a restore as they would. Each thread has one such request in flight.

use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};

use qblock_protocol::message::position::{LeaderOutcome, RecordPosition, StoreOnLeader};
use qblock_protocol::message::session::{LogPosition, Witness};
use qblock_protocol::timeouts::{MAX_RETRY_DELAY, SILENT_MEMBER_TIMEOUT};
use qblock_protocol::{NodeId, guard};
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout_at};

use crate::position_queue::is_same_boot;
use crate::{CertificateError, Cluster};

#[derive(Default)]
pub(crate) struct LeaderPositions {
    /// One request for each boot of a voter, with the callers that wait for its reply.
    queue: VecDeque<(RecordPosition, Vec<oneshot::Sender<Option<Witness>>>)>,
    /// The leader's latest reply, or the first request since. `None` unless a task serves `queue`.
    progress_time: Option<Instant>,
    /// The latest position of each voter that the leader has confirmed.
    recorded: BTreeMap<NodeId, Witness>,
}

impl Cluster {
    /// Has `voter` store its position on the leader, or else does that for it. Succeeds without that
    /// if no leader replies to either.
    pub(crate) async fn reach_leader(
        self: &Rc<Self>,
        voter: Witness,
    ) -> Result<(), CertificateError> {
        let voter_id = voter.member.node_id;
        let is_valid = match self.call_node(voter_id, &StoreOnLeader { witness: voter }).await {
            Ok(LeaderOutcome::Stored) => true,
            Ok(LeaderOutcome::Refused) => false,
            Ok(LeaderOutcome::NoLeader { boots }) => {
                !guard!("R20.reader-reaches-leader")
                    || match self.store_on_leader(voter, boots).await {
                        // A later start can have merged the leader's state without the position.
                        Some(recorded) => {
                            is_covered(voter, recorded) && self.is_boot_running(voter).await
                        }
                        None => true,
                    }
            }
            Err(source) if source.is_unknown_method() => true,
            Err(source) => {
                return Err(CertificateError::Failed { voter_id, holder_id: voter_id, source });
            }
        };
        is_valid.then_some(()).ok_or(CertificateError::Refused { voter_id, holder_id: voter_id })
    }

    /// Returns the position of that node which the controllers have committed. It covers `witness`,
    /// unless `boots` lacks it. Returns `None` once no leader has replied for `SILENT_MEMBER_TIMEOUT`.
    pub async fn store_on_leader(
        self: &Rc<Self>,
        witness: Witness,
        boots: Vec<LogPosition>,
    ) -> Option<Witness> {
        let (sender, mut receiver) = oneshot::channel();
        {
            let positions = &mut *self.leader_positions.borrow_mut();
            let recorded = positions.recorded.get(&witness.member.node_id);
            if let Some(&recorded) = recorded.filter(|&&it| is_covered(witness, it)) {
                return Some(recorded);
            }
            match positions.queue.iter_mut().find(|(it, _)| is_same_boot(it.witness, witness)) {
                Some((request, senders)) => {
                    request.witness.position = request.witness.position.max(witness.position);
                    senders.retain(|sender| !sender.is_closed());
                    senders.push(sender);
                }
                None => {
                    let history_id = self.state().history_id();
                    let request = RecordPosition { history_id, witness, boots };
                    positions.queue.push_back((request, vec![sender]));
                }
            }
            positions.progress_time.get_or_insert_with(|| {
                spawn_local(serve_queue(Rc::downgrade(self)));
                Instant::now()
            });
        }
        loop {
            let progress_time = self.leader_positions.borrow().progress_time;
            let deadline = progress_time.unwrap_or_else(Instant::now) + SILENT_MEMBER_TIMEOUT;
            match timeout_at(deadline, &mut receiver).await {
                Ok(reply) => return reply.ok()?,
                Err(_) if self.leader_positions.borrow().progress_time == progress_time => {
                    return None;
                }
                Err(_) => {}
            }
        }
    }
}

/// Returns whether `recorded` is `witness` or a later position of the same boot.
pub fn is_covered(witness: Witness, recorded: Witness) -> bool {
    is_same_boot(witness, recorded) && witness.position <= recorded.position
}

/// Repeats each request until a leader replies, so that later reads neither wait for a silent leader
/// nor miss one that has returned.
async fn serve_queue(cluster: Weak<Cluster>) -> Option<()> {
    loop {
        let Some((request, senders)) =
            cluster.upgrade()?.leader_positions.borrow_mut().queue.pop_front()
        else {
            cluster.upgrade()?.leader_positions.borrow_mut().progress_time = None;
            return None;
        };
        let recorded = loop {
            if let Ok(Ok(recorded)) = cluster.upgrade()?.call_controller(&request).await {
                break recorded;
            }
            sleep(MAX_RETRY_DELAY).await;
        };
        let cluster = cluster.upgrade()?;
        let positions = &mut *cluster.leader_positions.borrow_mut();
        positions.progress_time = Some(Instant::now());
        positions.recorded.extend(recorded.map(|it| (it.member.node_id, it)));
        senders.into_iter().for_each(|sender| _ = sender.send(recorded));
    }
}
