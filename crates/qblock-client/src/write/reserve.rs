//! Reserving space for every block of a write before any accept is sent (R2).

use std::time::Duration;

use qblock_protocol::message::block::{BlockError, Release, Shortage};
use qblock_protocol::{NodeId, QUORUM_SIZE, REPLICA_COUNT, RecordKind, ReservationEpoch};
use qblock_quorum::QuorumError;
use smallvec::SmallVec;
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout};

use super::plan::StripeWrite;
use super::round::{Round, Voter, VoterStatus};
use super::voter_call::Phase;
use crate::attachment::Attachment;
use crate::join::try_join_stripes;
use crate::volume_state::VolumeState;
use crate::{VolumeError, WritePath};

/// Time for which a write waits for the rows of a node that is down, in case it has just restarted.
const GRANTOR_RESTART_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct AttemptError {
    pub error: VolumeError,
    pub retry: Retry,
}

/// When another attempt may succeed, from the worst case to the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Retry {
    Never,
    /// After a full member has freed space, even if the other two have free space.
    AfterReclamation,
    /// After a member has returned or has freed space.
    AfterRecovery,
    /// After the concurrent overwrites have left the members' overwrite shares.
    AfterOverwrites,
}

impl From<VolumeError> for AttemptError {
    fn from(error: VolumeError) -> Self {
        Self { error, retry: Retry::Never }
    }
}

impl VolumeState {
    /// Reserves all blocks on a majority, by credits or else by staging, and returns the rounds
    /// that will send the accepts. After an error nothing stays reserved.
    pub(super) async fn reserve_stripes(
        &self,
        attachment: &Attachment,
        stripes: SmallVec<[StripeWrite; 1]>,
        submit_time: Instant,
        deadline: Instant,
    ) -> Result<SmallVec<[Round; 1]>, AttemptError> {
        let mut rounds = (stripes.into_iter())
            .map(|blocks| Round::new(self, attachment, blocks))
            .collect::<Result<SmallVec<[Round; 1]>, _>>()?;
        if rounds.is_empty() {
            return Ok(rounds);
        }
        let is_staged = self.context.config.write_path == WritePath::Staged
            || !rounds.iter().all(Round::is_covered_by_credits);
        if is_staged {
            let phase = Phase::Stage { submit_time };
            // Boxed to keep the future of the common case small.
            let staging =
                try_join_stripes(&mut rounds, |round| round.stage_blocks(phase, deadline));
            let result = Box::pin(staging).await;
            if let Err(error) = result.and_then(|_| Ok(self.check_attachment(attachment)?)) {
                rounds.into_iter().for_each(Round::release_staged_blocks);
                return Err(error);
            }
            self.context.counters.borrow_mut().staged_write_count += 1;
        } else {
            self.context.counters.borrow_mut().one_round_trip_write_count += 1;
        }
        Ok(rounds)
    }
}

impl Voter {
    /// Returns the epoch in which credits or staging have reserved every block.
    fn get_reservation_epoch(&self) -> Option<ReservationEpoch> {
        match &self.status {
            _ if self.credit_use.is_covered => self.credit_use.epoch,
            VoterStatus::Replied(reply) if reply.results.iter().all(Result::is_ok) => reply.epoch,
            _ => None,
        }
    }
}

impl Round {
    /// Returns the members' epochs if all have reserved the blocks. Call it before the accepts.
    pub fn list_reservation_epochs(&self) -> Option<[ReservationEpoch; REPLICA_COUNT]> {
        // A leaving member does not vote, but does again if the change is aborted.
        let voters: &[Voter; REPLICA_COUNT] = self.voters[..].try_into().ok()?;
        let [first, second, third] = voters.each_ref().map(Voter::get_reservation_epoch);
        Some([first?, second?, third?])
    }

    /// Staging on an idle third member costs a round trip, and a second phase a disk sync as well.
    fn is_covered_by_credits(&self) -> bool {
        let is_idle = |voter: &Voter| {
            !voter.credit_use.is_covered
                && voter.connection.as_ref().is_some_and(|connection| {
                    connection.is_ready() && connection.pending_call_count() == 0
                })
                && !self.context.shares.is_node_full(voter.member.node_id)
        };
        self.voters.iter().filter(|voter| voter.credit_use.is_covered).count() >= QUORUM_SIZE
            && !self.voters.iter().any(|voter| is_idle(voter) || self.needs_space_check(voter))
            && !self.needs_granted_rows()
    }

    /// Returns whether a key may be new, and lacks a row that each member has reserved itself (R16).
    /// Only staging claims the granted rows, and credits do not.
    fn needs_granted_rows(&self) -> bool {
        let mut proposals = self.blocks.iter().map(|block| &block.proposal);
        proposals.any(|proposal| {
            proposal.stored_epoch.is_none()
                && (proposal.record.kind != RecordKind::Payload
                    || self.list_reservation_epochs().is_none())
        })
    }

    /// Checks that a majority has staged the blocks together with the granted rows that they need.
    fn check_granted_rows(&self, phase: Phase) -> Result<(), AttemptError> {
        let get_refusal = |voter: &Voter| match &voter.status {
            VoterStatus::Replied(reply) => reply.row_refusal,
            _ => None,
        };
        let has_claims = |index| {
            let has_claim =
                |voter: &&Voter| voter.has_granted(index) && get_refusal(voter).is_none();
            self.voters.iter().filter(has_claim).count() >= QUORUM_SIZE
        };
        match self.voters.iter().filter_map(get_refusal).min() {
            Some(refusal)
                if self.needs_granted_rows() && !(0..self.blocks.len()).all(has_claims) =>
            {
                let is_recent = matches!(phase, Phase::Stage { submit_time }
                    if submit_time.elapsed() < GRANTOR_RESTART_TIMEOUT);
                let retry = if refusal.is_grant_expected || is_recent {
                    Retry::AfterRecovery
                } else {
                    Retry::Never
                };
                Err(AttemptError {
                    error: self.create_space_error(refusal.node_id, refusal.to_shortage()),
                    retry,
                })
            }
            _ => Ok(()),
        }
    }

    /// New blocks may do without a third member only while the cluster has free space for their
    /// third copy. A responsive member that may be full must therefore be asked.
    fn needs_space_check(&self, voter: &Voter) -> bool {
        !voter.credit_use.is_covered
            && !voter.credit_use.has_free_space
            && voter.connection.is_some()
            && self.blocks.iter().any(|block| !block.is_overwrite)
            && (self.is_exhausted(voter)
                || !self.context.cluster.is_node_suspected(voter.member.node_id))
    }

    fn is_exhausted(&self, voter: &Voter) -> bool {
        self.context.shares.is_node_exhausted(voter.member.node_id)
            && voter.connection.as_ref().is_some_and(|connection| connection.is_ready())
    }

    async fn stage_blocks(&mut self, phase: Phase, deadline: Instant) -> Result<(), AttemptError> {
        let start_time = Instant::now();
        self.start_phase(|_| phase);
        let result = self.wait_for_quorum(phase, deadline).await;
        if result.is_ok() {
            self.wait_for_third_reservation(start_time.elapsed()).await;
        }
        match (result, self.find_space_refusal()) {
            (Ok(()), None | Some((Retry::AfterRecovery | Retry::AfterOverwrites, ..))) => {
                self.check_granted_rows(phase)
            }
            (Err(error @ QuorumError::StateChanged), _) | (Err(error), None) => {
                Err(AttemptError { error: error.into(), retry: Retry::AfterRecovery })
            }
            (_, Some((retry, node_id, shortage))) => {
                Err(AttemptError { error: self.create_space_error(node_id, shortage), retry })
            }
        }
    }

    /// The third member's reservation saves a phase, which would take at least `quorum_duration`.
    async fn wait_for_third_reservation(&mut self, quorum_duration: Duration) {
        let is_awaited = |voter: &&Voter| {
            voter.is_waiting()
                && !voter.credit_use.is_covered
                && (self.needs_space_check(voter)
                    || !self.context.cluster.is_node_suspected(voter.member.node_id))
        };
        let Some(voter) = self.voters.iter().find(is_awaited) else { return };
        let (node_id, config) = (voter.member.node_id, &self.context.config);
        let mut reply_timeout = config.third_reservation_timeout;
        if !self.needs_space_check(voter) {
            timeout(quorum_duration.min(reply_timeout), self.receive_result()).await.ok();
            return;
        }
        if self.is_exhausted(voter) {
            reply_timeout = config.exhausted_member_timeout;
        }
        if timeout(reply_timeout, self.receive_result()).await.is_err() {
            self.context.shares.clear_node_exhausted(node_id);
            self.context.cluster.mark_node_slow(node_id);
        }
    }

    /// Returns the worst out-of-space refusal, with the node that made it.
    fn find_space_refusal(&self) -> Option<(Retry, NodeId, Shortage)> {
        let mut refusals = Vec::new();
        for (index, block) in self.iter_blocks() {
            for voter in &self.voters {
                let Some(BlockError::OutOfSpace { shortage, .. }) = voter.get_refusal(index) else {
                    continue;
                };
                let retry = match voter.get_refusal(index) {
                    // An overwrite needs no additional space on the majority that holds the block.
                    Some(BlockError::OutOfSpace { .. }) if block.is_overwrite => {
                        Retry::AfterOverwrites
                    }
                    Some(BlockError::OutOfSpace { is_repair_expected: true, .. }) => {
                        Retry::AfterRecovery
                    }
                    Some(BlockError::OutOfSpace { is_reclamation_expected: true, .. }) => {
                        Retry::AfterReclamation
                    }
                    Some(BlockError::OutOfSpace { .. })
                        if self.context.missed_discards.record_refusal(voter.member.node_id) =>
                    {
                        Retry::AfterReclamation
                    }
                    Some(BlockError::OutOfSpace { .. }) => Retry::Never,
                    _ => continue,
                };
                refusals.push((retry, voter.member.node_id, shortage));
            }
        }
        refusals.into_iter().min()
    }

    fn create_space_error(&self, node_id: NodeId, shortage: Shortage) -> VolumeError {
        let node_id = match shortage {
            Shortage::RowGrant { grantor_id, .. } => grantor_id,
            _ => node_id,
        };
        let state = self.context.cluster.state();
        let node_name = state.get_node(node_id).map(|node| node.name.clone());
        VolumeError::OutOfSpace { node_name: node_name.unwrap_or_default(), shortage }
    }

    /// Releases now, and again after each late reply, because a node can handle a `Release` while
    /// the `Stage` before it still waits for its reservation.
    fn release_staged_blocks(mut self) {
        self.send_release();
        spawn_local(async move {
            while self.receive_result().await.is_some() {
                self.send_release();
            }
        });
    }

    pub fn send_release(&self) {
        let proposals = self.blocks.iter().map(|block| &block.proposal);
        let versions = proposals.map(|proposal| (proposal.key, proposal.record.version)).collect();
        let release = Release { versions };
        for connection in self.voters.iter().filter_map(|voter| voter.connection.as_ref()) {
            // Staged content also ends with its connection, or after the node's timeout.
            connection.rpc().notify(&release).ok();
        }
    }
}
