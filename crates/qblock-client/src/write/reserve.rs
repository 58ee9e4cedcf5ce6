//! Decides whether every block of a write has space on a majority, before any accept is sent (R2).

use std::future::poll_fn;
use std::task::Poll;

use qblock_protocol::message::block::{BlockError, Release, RowDemand, Shortage, SlotDemand};
use qblock_protocol::{NodeId, RecordKind, is_majority};
use tokio::task::spawn_local;
use tokio::time::timeout;

use super::credits::Fullness;
use super::round::{Persistence, Round, Voter, VoterStatus};
use super::space_wait::{Prospect, SpaceRefusal};
use crate::context::ClientContext;

/// Returns the slots that all of `rounds` take on `node_id`, if it holds the bases of the patches.
pub(super) fn count_slot_demand(rounds: &[Round], node_id: NodeId) -> SlotDemand {
    let mut demand = SlotDemand::default();
    for round in rounds.iter().filter(|round| round.group.involves_node(node_id)) {
        for block in round.blocks.iter().filter(|block| block.is_whole_block()) {
            demand.add_slots(block.is_overwrite, 1);
        }
    }
    demand
}

/// Returns the blocks of `rounds` that need a further slot, as far as their plan knows.
pub(super) fn count_new_blocks(rounds: &[Round]) -> usize {
    (rounds.iter().flat_map(|round| round.blocks.iter()))
        .filter(|block| block.is_whole_block() && !block.is_overwrite)
        .count()
}

/// Returns the tombstones of `rounds` on `node_id` that keep their rows after the commit.
pub(super) fn count_row_demand(rounds: &[Round], node_id: NodeId) -> Option<RowDemand> {
    let node_rounds = rounds.iter().filter(|round| round.group.involves_node(node_id));
    let key_count = (node_rounds.flat_map(|round| round.blocks.iter()))
        .filter(|block| !block.is_overwrite && block.proposal.record.kind == RecordKind::Tombstone)
        .count() as u32;
    (key_count > 0).then(|| RowDemand { first_key: rounds[0].blocks[0].proposal.key, key_count })
}

/// Returns the veto of an exhausted member. Without one, it asks the members that were left out.
pub(super) async fn wait_for_expected_veto(rounds: &mut [Round]) -> Option<SpaceRefusal> {
    let config = &rounds.iter().find(|round| round.expects_veto)?.context.config;
    let reply_timeout = config.exhausted_member_timeout / 2;
    let find_veto = |rounds: &[Round]| {
        rounds.iter().filter_map(Round::find_space_refusal).filter(|it| it.is_veto).min()
    };
    let replies = poll_fn(|task_context| {
        rounds.iter_mut().for_each(|round| _ = round.poll_calls(task_context));
        let is_waiting = (rounds.iter())
            .any(|round| round.expects_veto && round.voters.iter().any(Voter::is_waiting));
        let is_hopeless = find_veto(rounds).is_some_and(|veto| veto.prospect == Prospect::None);
        if is_waiting && !is_hopeless { Poll::Pending } else { Poll::Ready(()) }
    });
    timeout(reply_timeout, replies).await.ok();
    let veto = find_veto(rounds);
    if veto.is_none() {
        rounds.iter_mut().for_each(Round::start_deferred_calls);
    }
    veto
}

/// Waits for the third members that may be full. A silent one counts as absent for later writes.
pub(super) async fn wait_for_space_checks(rounds: &mut [Round]) {
    let mut reply_timeout = None;
    for round in rounds.iter() {
        for voter in round.iter_unchecked_voters() {
            let config = &round.context.config;
            let can_veto = round.has_new_block() && round.is_exhausted(voter);
            reply_timeout = reply_timeout.max(Some(match can_veto {
                true => config.exhausted_member_timeout,
                false => config.third_reservation_timeout,
            }));
        }
    }
    let Some(reply_timeout) = reply_timeout else { return };
    let replies = poll_fn(|task_context| {
        rounds.iter_mut().for_each(|round| _ = round.poll_calls(task_context));
        let is_waiting = rounds.iter().any(|round| round.iter_unchecked_voters().next().is_some());
        if is_waiting { Poll::Pending } else { Poll::Ready(()) }
    });
    timeout(reply_timeout, replies).await.ok();
    for round in rounds.iter_mut() {
        if round.iter_unchecked_voters().any(|voter| voter.is_full(&round.context)) {
            round.persistence = Persistence::Required;
        }
    }
    for round in rounds.iter() {
        // An overwrite has not waited for the timeout of an exhausted member.
        let is_overdue = |voter: &&Voter| round.has_new_block() || !round.is_exhausted(voter);
        for voter in round.iter_unchecked_voters().filter(is_overdue) {
            voter
                .connection
                .iter()
                .for_each(|connection| round.context.spaces.handle_silence(connection));
            round.context.cluster.mark_node_slow(voter.member.node_id);
        }
    }
}

impl Voter {
    pub fn is_exhausted(&self, context: &ClientContext) -> bool {
        self.get_fullness(context) == Fullness::Exhausted
            && self.connection.as_ref().is_some_and(|connection| connection.is_ready())
    }
}

impl Round {
    pub fn is_covered_by_credits(&self) -> bool {
        let has_new_key = self.blocks.iter().any(|block| block.proposal.stored_epoch.is_none());
        let is_covered = |voter: &&Voter| {
            voter.credit_use.is_covered && (voter.credit_use.has_rows || !has_new_key)
        };
        // A full member cannot stand in for one that has granted credits and then become silent.
        let is_full = |voter: &Voter| !voter.credit_use.is_covered && voter.is_full(&self.context);
        is_majority(self.voters.iter().filter(is_covered))
            && !self.voters.iter().any(|voter| is_full(voter) || self.needs_space_check(voter))
    }

    fn has_new_block(&self) -> bool {
        self.blocks.iter().any(|block| !block.is_overwrite)
    }

    /// New blocks may do without a third member only while the cluster has free space for their
    /// third copy, and a block for which it has no space must be persisted first. A responsive
    /// member that may be full must therefore be asked.
    fn needs_space_check(&self, voter: &Voter) -> bool {
        !voter.credit_use.is_covered
            && voter.connection.is_some()
            && (self.has_new_block() || self.unconfirmed_mask != 0)
            && voter.get_fullness(&self.context) != Fullness::Free
            && (self.is_exhausted(voter)
                || !self.context.cluster.is_node_suspected(voter.member.node_id))
    }

    fn iter_unchecked_voters(&self) -> impl Iterator<Item = &Voter> {
        self.voters.iter().filter(|voter| voter.is_waiting() && self.needs_space_check(voter))
    }

    /// Has the members persist the staged blocks, if one of them may lack the space for a block.
    pub fn start_persistence(&mut self) {
        let has_refused = |voter: &Voter| {
            matches!(voter.status, VoterStatus::Replied(_))
                && self.unconfirmed_mask & !voter.staged_mask != 0
        };
        if self.persistence == Persistence::Required || self.voters.iter().any(has_refused) {
            self.persistence = Persistence::Started;
            self.start_calls();
        }
    }

    pub fn is_exhausted(&self, voter: &Voter) -> bool {
        voter.is_exhausted(&self.context)
    }

    /// Returns the refusal with the worst prospect among those that keep a block from proceeding.
    pub fn find_space_refusal(&self) -> Option<SpaceRefusal> {
        if self.persistence == Persistence::Started && self.is_complete() {
            return None;
        }
        (0..self.blocks.len()).filter_map(|index| self.find_block_refusal(index)).min()
    }

    /// Returns whether a majority is reachable, and a member lacks space for a block without a quorum.
    pub fn lacks_only_space(&self) -> bool {
        let is_reachable = |voter: &&Voter| match voter.status {
            VoterStatus::Replied(_) => true,
            _ => {
                voter.is_waiting()
                    && !self.context.cluster.has_connection_failed(voter.member.node_id)
            }
        };
        let indexes = (0..self.blocks.len()).filter(|&index| !self.has_quorum(index));
        let mut refusals = indexes
            .flat_map(|index| self.voters.iter().filter_map(move |voter| voter.get_refusal(index)));
        is_majority(self.voters.iter().filter(is_reachable))
            && refusals.any(|refusal| {
                matches!(refusal, BlockError::OutOfSpace { shortage, .. } if shortage != Shortage::Buffers)
            })
    }

    fn find_block_refusal(&self, index: usize) -> Option<SpaceRefusal> {
        let (mut best_refusal, mut veto) = (None, None);
        for voter in &self.voters {
            let Some(BlockError::OutOfSpace {
                shortage,
                is_reclamation_expected,
                is_repair_expected,
            }) = voter.get_refusal(index)
            else {
                continue;
            };
            let mut refusal =
                SpaceRefusal::new(voter.member.node_id, shortage, is_reclamation_expected);
            if let VoterStatus::Replied(reply) = &voter.status
                && self.blocks[index].is_overwrite
            {
                refusal.freed_slot_total = reply.freed_slot_total;
            }
            best_refusal = best_refusal.max(Some(refusal));
            // An overwrite adds no block, and another member's rows are no space of this one.
            if !is_repair_expected
                && !self.blocks[index].is_overwrite
                && !matches!(shortage, Shortage::RowGrant { .. })
            {
                refusal.is_veto = true;
                veto = Some(veto.map_or(refusal, |other: SpaceRefusal| other.min(refusal)));
            }
        }
        if veto.is_some() || self.has_quorum(index) {
            return veto;
        }
        // One more member completes the quorum, and an absent one may return with space.
        let mut refusal = best_refusal?;
        let staged_count =
            self.voters.iter().filter(|voter| voter.staged_mask & (1 << index) != 0).count();
        if staged_count > 0
            && self.voters.iter().any(|voter| !matches!(voter.status, VoterStatus::Replied(_)))
        {
            refusal.prospect = refusal.prospect.max(Prospect::Reclamation);
        }
        Some(refusal)
    }

    /// Releases now, and again after each late reply, because a node can handle a `Release` while
    /// the `Stage` before it still waits for its reservation.
    pub fn release_staged_blocks(mut self) {
        self.send_release(|voter| voter.is_waiting() || voter.staged_mask != 0);
        if self.voters.iter().any(Voter::is_waiting) {
            spawn_local(poll_fn(move |task_context| {
                if self.poll_calls(task_context) {
                    self.send_release(|voter| voter.staged_mask != 0);
                }
                if self.voters.iter().any(Voter::is_waiting) {
                    Poll::Pending
                } else {
                    Poll::Ready(())
                }
            }));
        }
    }

    pub fn send_release(&self, is_recipient: impl Fn(&Voter) -> bool) {
        let proposals = self.blocks.iter().map(|block| &block.proposal);
        let versions = proposals.map(|proposal| (proposal.key, proposal.record.version)).collect();
        let release = Release { versions };
        let recipients = self.voters.iter().filter(|voter| is_recipient(voter));
        for connection in recipients.filter_map(|voter| voter.connection.as_ref()) {
            // Staged blocks also end with their connection, or after the node's timeout.
            connection.rpc().notify(&release).ok();
        }
    }
}
