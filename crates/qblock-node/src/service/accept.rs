//! The acceptor: prepare, accept and commit marks (R1, R3).

use std::rc::Rc;

use qblock_protocol::message::block::{
    Accept, AcceptMode, Admission, BlockError, Commit, Prepare, Proposal, VoteHeader, VoteResult,
    WriteReply,
};
use qblock_protocol::{BlockState, Content, RecordKind};
use qblock_store::{AcceptKind, LogSequence, Reservation, WriteError};
use smallvec::SmallVec;
use tokio::time::Instant;

use super::Session;
use super::admission::{ClaimResult, verify_content};
use super::validation::{validate_ballot, validate_blocks, validate_proposals};
use crate::context::NodeContext;
use crate::entries::{MUTATION_BATCH_SIZE, MUTATIONS_PER_COMMIT};
use crate::rows::RowClaim;

pub(super) async fn handle_prepare(
    session: Rc<Session>,
    request: Prepare,
) -> VoteResult<Result<BlockState, BlockError>> {
    let node = &session.node;
    let Prepare { header, key, ballot, stored_epoch } = request;
    validate_blocks(header, node.config.store.group_count, [key.block_index].into_iter())?;
    node.check_header(header)?;
    let claim = node.claim_rows_if_new(header, key, stored_epoch);
    node.wait_for_log_space(1, 0).await;
    let volume = node.check_header(header)?;
    validate_ballot(&volume, key, ballot)?;
    node.counters.borrow_mut().prepare_count += 1;
    let result = node.check_ballot(&volume, key, ballot).and_then(|state| {
        let claim = node.check_new_key(header, key, stored_epoch, claim, || false)?;
        node.store.prepare(key, ballot, state).map_err(|error| node.convert_write_error(error))?;
        claim.spend_rows(key);
        Ok(node.get_block_state(key))
    });
    Ok(node.cast_vote(node.store.get_block_sequence(key), result).await)
}

/// Waits for slots and log space first, then checks the header and accepts all proposals in one
/// step. A request that is refused as a whole has therefore changed no record.
pub(super) async fn handle_accept(session: Rc<Session>, request: Accept) -> VoteResult<WriteReply> {
    let node = &session.node;
    let start_time = Instant::now();
    let Accept { header, admission, mode, credits, mut proposals } = request;
    if let Some(update) = credits {
        session.space.borrow_mut().credits.apply_update(update, start_time);
    }
    let credits = credits.unwrap_or_default();
    let volume = session.check_write_header(header, &proposals, credits)?;
    validate_proposals(header, node.config.store.group_count, &volume, &proposals)?;
    let mut credit_slots = session.space.borrow_mut().credits.take_spent_slots(credits);
    let write_guard = session.write_locks.lock_write(&proposals).await;
    let mutation_count = proposals.len() * (1 + MUTATIONS_PER_COMMIT);
    let data_bytes = proposals.iter().map(|proposal| session.get_patch_bytes(proposal)).sum();
    node.queue_for_log_space(mutation_count, data_bytes).await;
    node.apply_carried_marks(&proposals).await;

    let mut reservations = SmallVec::<[_; 1]>::with_capacity(proposals.len());
    let mut patch_bytes = 0;
    for proposal in &mut proposals {
        let reservation = session.admit_proposal(proposal, admission, &mut credit_slots).await;
        if reservation.as_ref().is_ok_and(|slots| slots.slot_count() > 0)
            && node.is_patch_too_large(proposal, patch_bytes)
        {
            // Boxed to keep the future of the common case small.
            Box::pin(node.expand_patch(proposal)).await;
        }
        reservations.push(reservation);
        patch_bytes += session.get_patch_bytes(proposal);
    }
    let claims: SmallVec<[_; 1]> = proposals
        .iter()
        .map(|proposal| session.claim_accept_rows(header, mode, proposal))
        .collect();
    node.wait_for_log_space(proposals.len(), patch_bytes).await;

    let volume = node.check_header(header).inspect_err(|_| {
        for (proposal, reservation) in proposals.iter().zip(reservations.drain(..)) {
            session.hold_refused_slot(proposal, reservation.unwrap_or_default());
        }
    })?;
    let fence_result = node.check_reservation_fences(header.group_id, mode);
    let kind = node.select_accept_kind(header, mode);
    if mode != AcceptMode::Replicated {
        let is_whole_block = |proposal: &&Proposal| {
            proposal.record.kind == RecordKind::Payload && session.get_patch_bytes(proposal) == 0
        };
        node.store.prefer_consecutive_slots(proposals.iter().filter(is_whole_block).count());
    }
    let mut sequence = LogSequence::default();
    let mut written_bytes = 0;
    let mut results = Vec::with_capacity(proposals.len());
    for ((proposal, reservation), claim) in proposals.into_iter().zip(reservations).zip(claims) {
        let Proposal { key, ballot, record, stored_epoch, .. } = proposal;
        let claim = fence_result.and(node.check_ballot(&volume, key, ballot)).and_then(|_| {
            let has_slot = || {
                reservation.as_ref().is_ok_and(|slots| slots.slot_count() > 0)
                    || session.has_staged_slot(key, record.version)
            };
            node.check_new_key(header, key, stored_epoch, claim, has_slot)
        });
        let result = match claim {
            Ok(claim) => (session.accept_proposal(proposal, admission, kind, reservation))
                .inspect(|_| claim.spend_rows(key)),
            Err(error) => {
                session.hold_refused_slot(&proposal, reservation.unwrap_or_default());
                Err(error)
            }
        };
        results.push(result.map(|(proposal_sequence, content_bytes)| {
            sequence = sequence.max(proposal_sequence);
            written_bytes += content_bytes;
        }));
    }
    node.count_refusals(&results);
    if results.iter().any(Result::is_ok) {
        node.record_write(header.volume_id, written_bytes);
        node.check_high_water();
    }

    if matches!(mode, AcceptMode::OnePhase(_)) {
        node.record_unsynced_slots(sequence, results.len() as u32);
    }
    drop((credit_slots, write_guard));
    let credits = session.refill_credits(Instant::now());
    let vote = node.cast_vote(sequence, WriteReply { credits, results, row_refusal: None }).await;
    node.pacer.record_foreground_latency(start_time.elapsed());
    Ok(vote)
}

pub(super) async fn handle_commit(session: Rc<Session>, request: Commit) {
    let node = &session.node;
    for witness in request.witnesses {
        if node.cluster.state().get_node(witness.member.node_id).is_some() {
            node.cluster.record_witness(witness);
        }
    }
    for marks in request.marks.chunks(MUTATION_BATCH_SIZE) {
        node.queue_for_log_space(marks.len() * MUTATIONS_PER_COMMIT, 0).await;
        for mark in marks {
            if node.apply_commit_mark(mark.key, mark.ballot)
                && let Some(partner_id) = mark.missed_by
            {
                node.queue_hint(partner_id, mark.key);
            }
        }
    }
}

impl NodeContext {
    fn select_accept_kind(&self, header: VoteHeader, mode: AcceptMode) -> AcceptKind {
        match mode {
            AcceptMode::Unconditional | AcceptMode::OnePhase(_) => AcceptKind::Ordinary,
            AcceptMode::PersistOnly => AcceptKind::PersistOnly {
                floor: self.journal.get_floor(header.volume_id, header.group_id),
            },
            AcceptMode::Replicated => AcceptKind::Replicated,
        }
    }

    /// Applies the commit marks that `proposals` carry. They can free the slots that these need.
    pub(super) async fn apply_carried_marks(&self, proposals: &[Proposal]) {
        for proposal in proposals {
            if let Some(ballot) = proposal.committed_ballot {
                self.wait_for_log_space(MUTATIONS_PER_COMMIT, 0).await;
                self.apply_commit_mark(proposal.key, ballot);
            }
        }
    }
}

impl Session {
    /// Verifies the content and returns a slot for it, unless it needs none or has one staged.
    async fn admit_proposal(
        &self,
        proposal: &Proposal,
        admission: Admission,
        credit_slots: &mut Reservation,
    ) -> Result<Reservation, BlockError> {
        let node = &self.node;
        let (key, version) = (proposal.key, proposal.record.version);
        verify_content(proposal)?;
        let mut reservation = Reservation::default();
        if !self.is_staged(key, version)
            && !matches!(admission, Admission::WriteBack | Admission::Repair)
        {
            reservation = node.take_credit_slot(proposal, credit_slots);
        }
        if reservation.slot_count() == 0
            && matches!(proposal.content, Content::Block(_))
            && node.lacks_payload(proposal)
            && !self.has_staged_slot(key, version)
        {
            return self.reserve_slot(proposal, admission).await;
        }
        Ok(reservation)
    }

    /// Renews the claim of a staged key, because the group's members can have changed since.
    fn claim_accept_rows(
        &self,
        header: VoteHeader,
        mode: AcceptMode,
        proposal: &Proposal,
    ) -> ClaimResult {
        let Proposal { key, record, stored_epoch, .. } = *proposal;
        if let Some(block) = self.space.borrow_mut().staged.get_mut(&(key, record.version)) {
            block.claim = None;
        }
        // Every member has reserved a row together with the slot.
        if matches!(mode, AcceptMode::OnePhase(_)) && record.kind == RecordKind::Payload {
            return Ok(Some(RowClaim::default()));
        }
        self.node.claim_rows_if_new(header, key, stored_epoch)
    }

    /// Returns the size of the pages that accepting `proposal` writes to the log.
    fn get_patch_bytes(&self, proposal: &Proposal) -> usize {
        match &proposal.content {
            Content::Block(_) => 0,
            Content::Patch { pages, .. } => pages.data().len(),
            Content::Omitted => {
                let (key, version) = (proposal.key, proposal.record.version);
                match self.space.borrow().staged.get(&(key, version)) {
                    Some(block) => block.patch_bytes,
                    None => self.node.store.get_pending_patch_bytes(key, version),
                }
            }
        }
    }

    /// Returns the sequence that must be durable before the reply, and the size of the content.
    fn accept_proposal(
        &self,
        proposal: Proposal,
        admission: Admission,
        kind: AcceptKind,
        reservation: Result<Reservation, BlockError>,
    ) -> Result<(LogSequence, usize), BlockError> {
        let node = &self.node;
        let Proposal { key, ballot, record, .. } = proposal;
        let staged = self.take_staged(key, record.version);
        match reservation.and_then(|slot| self.store_proposal(proposal, kind, slot, staged)) {
            Err(_) if admission == Admission::Repair && kind == AcceptKind::Replicated => {
                let sequence = (node.store.accept_without_payload(key, ballot, record))
                    .map_err(|error| node.convert_write_error(error))?;
                node.counters.borrow_mut().accepted_without_payload_count += 1;
                node.queue_payload_repair(key);
                Ok((sequence, 0))
            }
            result => result,
        }
    }

    fn store_proposal(
        &self,
        proposal: Proposal,
        kind: AcceptKind,
        mut reservation: Reservation,
        staged: Option<(Content, Reservation)>,
    ) -> Result<(LogSequence, usize), BlockError> {
        let Proposal { key, ballot, record, mut content, .. } = proposal;
        if let Some((staged_content, staged_slot)) = staged {
            reservation.merge(staged_slot);
            if matches!(content, Content::Omitted) {
                content = staged_content;
            }
        }
        match self.node.store.accept_as(kind, key, ballot, record, &content, &mut reservation) {
            Ok(sequence) => Ok((sequence, content.count_page_bytes())),
            Err(error) => {
                // The write stays admitted (R2), so its slot is kept for the repeated proposal.
                if reservation.slot_count() > 0
                    && matches!(error, WriteError::BlockRequired { .. } | WriteError::Busy { .. })
                {
                    self.insert_staged(key, record.version, content, reservation).ok();
                }
                Err(self.node.convert_write_error(error))
            }
        }
    }
}
