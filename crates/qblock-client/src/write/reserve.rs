//! Reserving space for every block of a write before any accept is sent (R2).

use qblock_protocol::message::block::{Admission, BlockError, Release};
use qblock_protocol::{NodeId, QUORUM_SIZE, RecordKind};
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
    /// After a full member has freed space, even if the other two have room.
    AfterRelief,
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
            // Boxed to keep the future of the common case small.
            let staging = try_join_stripes(&mut rounds, |round| round.stage_blocks(deadline));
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
    fn is_reserved(&self, mask: BlockMask) -> bool {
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
            && !self.voters.iter().any(|voter| self.needs_space_check(voter))
    }

    /// New blocks may do without a third member only while the cluster has room for their third
    /// copy. A responsive member that may be full must therefore be asked.
    fn needs_space_check(&self, voter: &Voter) -> bool {
        !voter.credit_use.is_covered
            && !voter.credit_use.has_room
            && voter.connection.is_some()
            && self.blocks.iter().any(|block| !block.is_overwrite)
            && !self.context.cluster.is_node_suspected(voter.member.node_id)
    }

    async fn stage_blocks(&mut self, deadline: Instant) -> Result<(), AttemptError> {
        self.start_phase(|_| Phase::Stage);
        let result = self.wait_for_quorum(Phase::Stage, deadline).await;
        let is_awaited = |voter: &&Voter| voter.is_waiting() && self.needs_space_check(voter);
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
            (Ok(()), None | Some((Retry::AfterRecovery | Retry::AfterOverwrites, _))) => Ok(()),
            (Err(error @ QuorumError::StateChanged), _) | (Err(error), None) => {
                Err(AttemptError { error: error.into(), retry: Retry::AfterRecovery })
            }
            (_, Some((retry, node_id))) => {
                let state = self.context.cluster.state();
                let node_name = state.get_node(node_id).map(|node| node.name.clone());
                let error = VolumeError::OutOfSpace { node_name: node_name.unwrap_or_default() };
                Err(AttemptError { error, retry })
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
                    Some(BlockError::OutOfSpace { is_relief_expected: true, .. }) => {
                        Retry::AfterRelief
                    }
                    Some(BlockError::OutOfSpace { .. }) => Retry::Never,
                    _ => continue,
                };
                refusals.push((retry, voter.member.node_id));
            }
        }
        refusals.into_iter().min()
    }

    /// Returns the member that may miss payloads, and their number, if the group is short of space.
    /// Overwrites count too, because that member may never have stored the block.
    pub fn find_missed_blocks(&self) -> Option<(NodeId, usize)> {
        let voter = self.voters.iter().find(|voter| !voter.is_reserved(self.get_full_mask()))?;
        let missed_blocks = self.iter_blocks().filter(|&(index, block)| {
            block.proposal.record.kind == RecordKind::Payload && !voter.has_granted(index)
        });
        let missed_count = missed_blocks.count();
        // The other members stand in for one that this client has never heard from.
        (missed_count > 0 && self.has_full_voter()).then_some((voter.member.node_id, missed_count))
    }

    pub fn has_full_voter(&self) -> bool {
        self.voters.iter().any(|voter| self.context.shares.is_node_full(voter.member.node_id))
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

    fn send_release(&self) {
        let proposals = self.blocks.iter().map(|block| &block.proposal);
        let versions = proposals.map(|proposal| (proposal.key, proposal.record.version)).collect();
        let release = Release { versions };
        for connection in self.voters.iter().filter_map(|voter| voter.connection.as_ref()) {
            // Staged content also ends with its connection, or after the node's timeout.
            connection.rpc().notify(&release).ok();
        }
    }
}
