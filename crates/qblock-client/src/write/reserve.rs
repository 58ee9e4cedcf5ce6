//! Reserving space for every block of a write before any accept is sent (R2).

use qblock_protocol::message::block::{Admission, BlockError, Release};
use qblock_protocol::{NodeId, QUORUM_SIZE};
use qblock_quorum::QuorumError;
use smallvec::SmallVec;
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout};

use super::plan::StripeWrite;
use super::round::{Round, Voter};
use super::voter_call::{BlockMask, Phase};
use crate::attachment::Attachment;
use crate::join::try_join_stripes;
use crate::volume_state::VolumeState;
use crate::{VolumeError, WritePath};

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
        rounds.iter().for_each(Round::flag_unreachable_voters);
        let is_staged = self.context.config.write_path == WritePath::Staged
            || !rounds.iter().all(Round::is_covered_by_credits);
        if is_staged {
            let phase = Phase::Stage { submit_time, is_admitted: false };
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
    /// Returns whether credits or staging have reserved the blocks in `mask`.
    pub fn is_reserved(&self, mask: BlockMask) -> bool {
        self.credit_use.is_covered || self.granted_mask == mask
    }
}

impl Round {
    /// Starts the accept phase after [`VolumeState::reserve_stripes`].
    pub fn start_first_accept(&mut self) {
        let full_mask = self.get_full_mask();
        for voter in &mut self.voters {
            // The `Stage` that still waits for the handshake will never be sent.
            if voter.connection.as_ref().is_some_and(|connection| !connection.is_ready()) {
                voter.staged_mask = 0;
            }
        }
        self.start_phase(|voter| {
            let is_reserved = voter.is_reserved(full_mask);
            Phase::Accept(if is_reserved { Admission::Reserved } else { Admission::Unreserved })
        });
    }

    fn is_covered_by_credits(&self) -> bool {
        self.voters.iter().filter(|voter| voter.credit_use.is_covered).count() >= QUORUM_SIZE
            && !self.voters.iter().any(|voter| self.needs_reservation(voter))
    }

    /// A responsive third member's reservation also saves the permit for missed blocks.
    fn needs_reservation(&self, voter: &Voter) -> bool {
        let node_id = voter.member.node_id;
        !voter.credit_use.is_covered
            && (self.needs_space_check(voter)
                || (voter.is_reachable()
                    && self.find_missed_blocks().is_some_and(|missed| missed.0 == node_id)))
            && !self.context.cluster.is_node_suspected(node_id)
    }

    /// New blocks may do without a third member only while the cluster has free space for their
    /// third copy. A responsive member that may be full must therefore be asked.
    fn needs_space_check(&self, voter: &Voter) -> bool {
        !voter.credit_use.has_free_space
            && voter.connection.is_some()
            && self.blocks.iter().any(|block| !block.is_overwrite)
    }

    pub async fn stage_blocks(
        &mut self,
        phase: Phase,
        deadline: Instant,
    ) -> Result<(), AttemptError> {
        self.start_phase(|_| phase);
        let result = self.wait_for_quorum(phase, deadline).await;
        let is_awaited = |voter: &&Voter| voter.is_waiting() && self.needs_reservation(voter);
        if result.is_ok()
            && let Some(voter) = self.voters.iter().find(is_awaited)
        {
            let node_id = voter.member.node_id;
            let reply_timeout = self.context.config.third_reservation_timeout;
            if timeout(reply_timeout, self.receive_result()).await.is_err() {
                self.context.cluster.mark_node_slow(node_id);
            }
        }
        match (result, self.find_space_refusal()) {
            (Ok(()), _) if matches!(phase, Phase::Stage { is_admitted: true, .. }) => Ok(()),
            (Ok(()), None | Some((Retry::AfterRecovery | Retry::AfterOverwrites, _))) => Ok(()),
            (Err(error @ QuorumError::StateChanged), _) | (Err(error), None) => {
                Err(AttemptError { error: error.into(), retry: Retry::AfterRecovery })
            }
            (_, Some((retry, node_id))) => {
                Err(AttemptError { error: self.create_space_error(node_id), retry })
            }
        }
    }

    /// Returns the worst out-of-space refusal, with the node that made it.
    fn find_space_refusal(&self) -> Option<(Retry, NodeId)> {
        let mut refusals = Vec::new();
        for (index, block) in self.iter_blocks() {
            for voter in &self.voters {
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
                refusals.push((retry, voter.member.node_id));
            }
        }
        refusals.into_iter().min()
    }

    pub fn create_space_error(&self, node_id: NodeId) -> VolumeError {
        let state = self.context.cluster.state();
        let node_name = state.get_node(node_id).map(|node| node.name.clone());
        VolumeError::OutOfSpace { node_name: node_name.unwrap_or_default() }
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
