//! The step from a round's second vote to its certificate (R20).
//!
//! A healthy round only waits for its third vote, which needs no allocation and no task.

use std::mem;
use std::rc::Rc;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use qblock_protocol::{NodeId, REPLICA_COUNT, guard};
use qblock_quorum::{Certificate, CertificateError, QuorumError, WitnessPolicy};
use tokio::time::Instant;

use super::round::{Round, VoterStatus};
use super::voter_call::BlockMask;

#[derive(Default)]
pub(super) struct Certification {
    /// The blocks with two votes whose positions are stored.
    stored_mask: BlockMask,
    status: Status,
}

#[derive(Default)]
enum Status {
    #[default]
    NotStarted,
    /// No block has exactly two votes yet. Holds the time of the first request.
    Voting(Instant),
    /// Only the third vote is awaited until this time.
    AwaitingThirdVote(Instant),
    /// The positions that cover these blocks are being stored.
    Storing(BlockMask, LocalBoxFuture<'static, Result<Certificate, CertificateError>>),
    /// The votes must be repeated, unless the third one still arrives.
    Failed(Box<CertificateError>),
}

impl Certification {
    pub fn start() -> Self {
        Self { stored_mask: 0, status: Status::Voting(Instant::now()) }
    }
}

impl Round {
    /// Returns the blocks that have three votes, or two whose positions are stored.
    pub fn get_certified_mask(&self) -> BlockMask {
        if !guard!("R20.write") {
            return self.get_quorum_mask();
        }
        let unanimous_mask = match self.voters.len() {
            REPLICA_COUNT => self.voters.iter().fold(!0, |mask, voter| mask & voter.accepted_mask),
            _ => 0,
        };
        unanimous_mask | self.certification.stored_mask
    }

    /// Returns whether the round has stopped waiting for a third vote, and has no certificate yet.
    pub fn is_storing_positions(&self) -> bool {
        matches!(self.certification.status, Status::Storing(..))
    }

    fn get_uncertified_mask(&self) -> BlockMask {
        self.get_quorum_mask() & !self.get_completed_mask()
    }

    /// Works on the certificate of the blocks with two votes. Call it after each change of the votes,
    /// and again at the time that it returns.
    pub fn poll_certificate(&mut self, task_context: &mut Context) -> Option<Instant> {
        while let block_mask @ 1.. = self.get_uncertified_mask() {
            let cluster = &self.context.cluster;
            let third_id =
                self.voters.iter().find(|voter| voter.is_waiting()).map(|it| it.member.node_id);
            self.certification.status = match &mut self.certification.status {
                Status::NotStarted | Status::Failed(_) => return None,
                &mut Status::Voting(start_time) => {
                    let voters = self.voters.iter().filter(|it| it.accepted_mask & block_mask != 0);
                    let voter_ids = voters.map(|voter| voter.member.node_id);
                    let deadline = third_id.and_then(|id| {
                        cluster.compute_third_vote_deadline(voter_ids, id, start_time)
                    });
                    deadline
                        .map_or_else(|| self.start_storing(block_mask), Status::AwaitingThirdVote)
                }
                &mut Status::AwaitingThirdVote(deadline) => {
                    if third_id.is_some() && Instant::now() < deadline {
                        return Some(deadline);
                    }
                    self.start_storing(block_mask)
                }
                Status::Storing(stored_mask, future) => match future.poll_unpin(task_context) {
                    Poll::Pending => return None,
                    Poll::Ready(Err(error)) => Status::Failed(Box::new(error)),
                    Poll::Ready(Ok(_)) => {
                        self.certification.stored_mask |= mem::take(stored_mask);
                        Status::Voting(Instant::now())
                    }
                },
            };
        }
        None
    }

    /// Returns a voter of `block_mask` whose boot may have begun after the ballots were first sent.
    ///
    /// Its machine may have been restored, and have lost a higher promise that a read without witnesses
    /// has used. A ballot that is allocated after that boot is above every such promise.
    pub fn find_restarted_voter(&self, block_mask: BlockMask) -> Option<NodeId> {
        let known_boot_count = self.known_boot_count?;
        let voters = self.voters.iter().filter(|voter| voter.accepted_mask & block_mask != 0);
        voters.map(|voter| voter.member.node_id).find(|&node_id| {
            self.context.cluster.has_later_boot(node_id, known_boot_count)
                && guard!("R20.ballot-follows-boot")
        })
    }

    fn start_storing(&self, block_mask: BlockMask) -> Status {
        if let Some(voter_id) = self.find_restarted_voter(block_mask) {
            return Status::Failed(Box::new(CertificateError::LaterBoot { voter_id }));
        }
        let voters = self.voters.iter().filter(|voter| voter.accepted_mask & block_mask != 0);
        let voters = Vec::from_iter(voters.map(|voter| self.votes.get_position(voter.member)));
        let cluster = Rc::clone(&self.context.cluster);
        let policy = guard!("R20.write-needs-witnesses", WitnessPolicy::Required, else WitnessPolicy::IfResponsive);
        let future = async move { cluster.certify_votes(&voters, policy).await };
        Status::Storing(block_mask, future.boxed_local())
    }

    /// Returns a failure that concerns a block with two votes, and whether it ends the round.
    ///
    /// A failed third member is asked again meanwhile, because one of the voters may have stopped.
    pub fn find_certificate_error(&self) -> Option<(QuorumError, bool)> {
        let group_id = self.header.group_id;
        if self.get_uncertified_mask() == 0 {
            return None;
        }
        if let Status::Failed(source) = &self.certification.status {
            let error = self.context.cluster.create_uncertified_error(group_id, (**source).clone());
            return Some((error, true));
        }
        self.voters.iter().find_map(|voter| match &voter.status {
            VoterStatus::Failed(source) => {
                Some((QuorumError::NoQuorum { group_id, source: source.clone() }, false))
            }
            _ => None,
        })
    }
}
