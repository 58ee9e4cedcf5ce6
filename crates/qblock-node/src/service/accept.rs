//! The acceptor: prepare, accept and commit marks (R1, R3, R15).

use std::rc::Rc;

use futures::future::join_all;
use qblock_protocol::message::block::{
    Accept, AcceptMode, Admission, BlockError, BlockResults, Commit, CommitMark, Prepare, Proposal,
    VoteHeader, WriteReply,
};
use qblock_protocol::message::position::AcceptId;
use qblock_protocol::{Ballot, BlockKey, BlockState, Content, RecordKind, VolumeEntry, guard};
use qblock_store::{AcceptKind, LogSequence, Reservation, SpaceClass, WriteError, WrittenBlocks};
use smallvec::SmallVec;
use tokio::time::Instant;

use super::granted_rows::{merge_partner_catalogs, needs_partner_catalogs};
use super::patches::{count_patch_bytes, expand_patch, is_patch_too_large};
use super::reserve::{
    BUSY, check_spare_row, claim_rows, convert_write_error, count_refusals, is_new_key,
    lacks_payload, reserve_slot, select_class, takes_credit,
};
use super::session::BlockSpace;
use super::validation::{validate_ballot, validate_blocks};
use super::vote_queue::{PendingResult, PendingVote};
use super::{Acceptor, Session};
use crate::entries::{MUTATION_BATCH_SIZE, MUTATIONS_PER_COMMIT};
use crate::replica::Replica;
use crate::voted_sequences::VoteScope;

/// Upper bound on what a pending version takes of the log without its pages.
const MAX_PENDING_ENTRY_BYTES: usize = 512;

/// Checks a prepare or proposal against reachability and the promise, and returns the state.
pub(super) fn check_ballot(
    replica: &Replica,
    volume: &VolumeEntry,
    key: BlockKey,
    ballot: Ballot,
) -> Result<BlockState, BlockError> {
    if !replica.entries.is_reachable_in(volume, key) {
        return Err(BlockError::Unreachable);
    }
    let state = replica.entries.get_block_state(key);
    state.check_ballot(ballot, volume.attach_epoch)?;
    Ok(state)
}

pub(super) async fn handle_prepare(
    session: &Session,
    request: Prepare,
) -> PendingResult<Result<BlockState, BlockError>> {
    let acceptor = &*session.acceptor;
    let Prepare { header, key, ballot, stored_epoch } = request;
    validate_blocks(header, acceptor.config.store.group_count, [key.block_index].into_iter())?;
    acceptor.voter.check_header(header)?;
    let is_new = || is_new_key(&acceptor.store, header, key, stored_epoch);
    let claim = is_new().then(|| claim_rows(acceptor, key, true));
    acceptor.log.wait_for_space(1, 0).await;
    let volume = acceptor.voter.check_header(header)?;
    validate_ballot(&volume, key, ballot)?;
    acceptor.counters.borrow_mut().prepare_count += 1;
    let result = check_ballot(acceptor, &volume, key, ballot).and_then(|state| {
        let mut spent_claim = None;
        if is_new() {
            check_spare_row(acceptor)?;
            // Without a claim, the key was purged while the request waited.
            spent_claim = Some(claim.ok_or(BUSY)??);
        }
        acceptor
            .store
            .prepare(key, ballot, state)
            .map_err(|error| convert_write_error(acceptor, error))?;
        spent_claim.into_iter().for_each(|claim| claim.spend_rows(key));
        Ok(acceptor.entries.get_block_state(key))
    });
    Ok(PendingVote::new(
        VoteScope::Group(header.group_id),
        guard!(
            "R3.promise-awaits-sync",
            acceptor.store.get_block_sequence(key),
            else Default::default()
        ),
        result,
        None,
    ))
}

/// One [`Accept`] between its arrival and its reply.
struct Acceptance<'a> {
    session: &'a Session,
    header: VoteHeader,
    admission: Admission,
    mode: AcceptMode,
    arrival_time: Instant,
}

pub(super) async fn handle_accept(session: &Session, request: Accept) -> PendingResult<WriteReply> {
    let block_count = request.proposals.iter().filter(is_whole_block).count() as u32;
    session.space.borrow_mut().begin_accept(block_count);
    let result = accept_proposals(session, request).await;
    let sequence = result.as_ref().map(PendingVote::sequence).unwrap_or_default();
    session.space.borrow_mut().end_accept(block_count, sequence);
    result
}

fn is_whole_block(proposal: &&Proposal) -> bool {
    matches!(proposal.content, Content::Block(_))
}

/// Waits for log space and slots first, then checks the header and accepts all proposals in one
/// step. A request that is refused as a whole has therefore changed no record. With credits and
/// log space, it is suspended only for its whole blocks.
async fn accept_proposals(session: &Session, request: Accept) -> PendingResult<WriteReply> {
    let acceptor = &*session.acceptor;
    let Accept { header, admission, mode, credits, mut proposals } = request;
    let arrival_time = Instant::now();
    let acceptance = Acceptance { session, header, admission, mode, arrival_time };
    let (_, mut credit_slots) =
        session.open_write(header, &proposals, credits.unwrap_or_default(), arrival_time)?;
    let data_bytes = proposals.iter().map(|proposal| count_patch_bytes(acceptor, proposal)).sum();
    let mutation_count = proposals.len() * (1 + MUTATIONS_PER_COMMIT);
    acceptor.log.queue_for_space(mutation_count, data_bytes).await;
    let key_guard =
        acceptor.key_locks.lock_keys(proposals.iter().map(|proposal| proposal.key)).await;
    if key_guard.has_waited {
        acceptor.log.wait_for_space(mutation_count, data_bytes).await;
    }
    acceptor.admission.space_queue.borrow_mut().remove_write(proposals[0].key);
    acceptor.admission.discard_queue.borrow_mut().handle_accept(proposals[0].key);
    // These marks can free the slots that the proposals need.
    for proposal in &proposals {
        proposal
            .committed_ballot
            .map(|ballot| acceptor.entries.apply_commit_mark(proposal.key, ballot));
    }

    let mut spaces = SmallVec::<[_; 2]>::with_capacity(proposals.len());
    let mut patch_bytes = 0;
    let is_fully_covered = credit_slots.slot_count() as usize == proposals.len();
    for proposal in &mut proposals {
        // A patch has a credit only if the sender has spent one for every block.
        let has_credit = credit_slots.slot_count() > 0
            && (takes_credit(&acceptor.store, proposal) || is_fully_covered);
        let slot = credit_slots.split_off(has_credit.into());
        spaces.push(acceptance.admit_proposal(proposal, slot, patch_bytes).await);
        patch_bytes += count_patch_bytes(acceptor, proposal);
    }
    drop(credit_slots);
    let written_blocks = write_blocks_ahead(acceptor, &proposals, &spaces).await;
    if acceptance.may_take_granted_rows()
        && guard!("R16.granted-row-awaits-catalog")
        && needs_partner_catalogs(acceptor, &proposals)
    {
        Box::pin(merge_partner_catalogs(acceptor, header.group_id)).await;
    }
    acceptor.log.wait_for_space(proposals.len(), patch_bytes).await;
    let entry_bytes = (proposals.len() - 1) * MAX_PENDING_ENTRY_BYTES;
    if guard!("key-order.patch-awaits-log-share")
        && patch_bytes > 0
        && !acceptor.store.can_hold_pending_patches(patch_bytes + entry_bytes)
    {
        // Other requests have taken the log's share of patches meanwhile. A refusal would also cost
        // the patches behind these their bases.
        Box::pin(acceptance.expand_patches(&mut proposals, &mut spaces)).await;
    }

    let volume = acceptor.voter.check_header(header)?;
    let kind = acceptance.select_kind(&proposals);
    let block_count = proposals.iter().filter(is_whole_block).count();
    let (mut sequence, mut written_bytes) = (LogSequence::default(), 0);
    let mut results = BlockResults::with_capacity(proposals.len());
    for (proposal, space) in proposals.iter().zip(spaces) {
        let result = acceptance.accept_proposal(&volume, proposal, kind, space);
        results.push(result.map(|proposal_sequence| {
            sequence = sequence.max(proposal_sequence);
            written_bytes += proposal.content.count_page_bytes();
        }));
    }
    let accept_id = AcceptId::new(header, &proposals[0]);
    drop((proposals, written_blocks, key_guard));
    count_refusals(acceptor, &results);
    if results.iter().any(Result::is_ok) {
        acceptor.activity.record_write(header.volume_id, written_bytes);
    }
    // A patch changes neither the used slots nor the used rows.
    if block_count > 0 || patch_bytes == 0 {
        acceptor.check_high_water();
        acceptor.pending_limits.record_slot_demand(block_count as u32);
    }

    let is_persisted_only = matches!(kind, AcceptKind::PersistOnly { .. });
    acceptor.counters.borrow_mut().persisted_only_count += u64::from(is_persisted_only);
    let reply = WriteReply {
        credits: session.refill_credits(block_count > 0, arrival_time),
        results,
        is_persisted_only,
        freed_slot_total: 0,
    };
    Ok(PendingVote::new(
        VoteScope::Accept(header.group_id, accept_id),
        guard!("R1.accept-awaits-sync", sequence, else Default::default()),
        reply,
        Some(arrival_time),
    ))
}

/// Makes the whole blocks that have a slot durable, so that other requests' syncs do not wait for them.
async fn write_blocks_ahead(
    replica: &Replica,
    proposals: &[Proposal],
    spaces: &[Result<BlockSpace, BlockError>],
) -> WrittenBlocks {
    if proposals.len() == 1 && replica.store.should_copy_block() {
        return WrittenBlocks::default();
    }
    let blocks = proposals.iter().zip(spaces).filter_map(|(proposal, space)| {
        let Content::Block(block) = &proposal.content else { return None };
        let has_slot = space.as_ref().is_ok_and(BlockSpace::has_slot);
        (has_slot && lacks_payload(&replica.store, proposal)).then_some(block)
    });
    replica.store.write_blocks_ahead(&SmallVec::<[_; 4]>::from_iter(blocks)).await
}

pub(super) async fn handle_commit(session: Rc<Session>, request: Commit) {
    let acceptor = &session.acceptor;
    for marks in request.marks.chunks(MUTATION_BATCH_SIZE) {
        acceptor.log.queue_for_space(marks.len() * MUTATIONS_PER_COMMIT, 0).await;
        let mut late_marks = Vec::new();
        for mark in marks {
            if acceptor.key_locks.is_locked(mark.key) {
                late_marks.push(apply_mark_after_accept(acceptor, mark));
            } else {
                apply_mark(acceptor, mark);
            }
        }
        if !late_marks.is_empty() {
            join_all(late_marks).await;
        }
    }
}

async fn apply_mark_after_accept(acceptor: &Acceptor, mark: &CommitMark) {
    let _key_guard = acceptor.key_locks.lock_keys([mark.key]).await;
    acceptor.log.wait_for_space(MUTATIONS_PER_COMMIT, 0).await;
    apply_mark(acceptor, mark);
}

fn apply_mark(acceptor: &Acceptor, mark: &CommitMark) {
    if acceptor.entries.apply_commit_mark(mark.key, mark.ballot)
        && let Some(partner_id) = mark.missed_by
    {
        acceptor.hints.queue_hint(partner_id, mark.key);
    }
    acceptor.admission.settle_rows(mark);
}

impl Acceptance<'_> {
    /// Returns whether the other members hold the records, so that this node votes without a slot or
    /// a spare row if it must.
    fn may_take_granted_rows(&self) -> bool {
        self.admission == Admission::Repair && self.mode == AcceptMode::Replicated
    }

    /// Verifies the content, and returns the space that storing it takes. `earlier_bytes` is the
    /// size of the request's earlier patches.
    async fn admit_proposal(
        &self,
        proposal: &mut Proposal,
        credit_slot: Reservation,
        earlier_bytes: usize,
    ) -> Result<BlockSpace, BlockError> {
        let acceptor = &*self.session.acceptor;
        let Proposal { key, record, stored_epoch, .. } = *proposal;
        let staged = self.session.space.borrow_mut().take_staged(key, record.version);
        if proposal.content.get_pages().is_some_and(|pages| pages.verify(key).is_err()) {
            return Err(BlockError::BlockRequired);
        }
        let mut space = staged.unwrap_or_default();
        let is_expanded = is_patch_too_large(acceptor, proposal, earlier_bytes);
        if !space.has_slot() {
            space.slot = credit_slot;
        }
        let is_admitted = space.has_slot() || self.admission != Admission::Unreserved;
        if !space.has_slot()
            && (is_expanded || matches!(proposal.content, Content::Block(_)))
            && lacks_payload(&acceptor.store, proposal)
        {
            // Boxed to keep the future of the common case small.
            space.slot = Box::pin(self.reserve_slot(proposal)).await?;
        }
        if is_expanded && space.has_slot() {
            Box::pin(expand_patch(acceptor, proposal)).await;
        }
        // A staged claim is renewed, because the group's members can have changed since.
        let had_claim = space.claim.take().is_some();
        if is_new_key(&acceptor.store, self.header, key, stored_epoch) {
            space.claim = Some(claim_rows(acceptor, key, is_admitted || had_claim)?);
        }
        Ok(space)
    }

    /// Replaces all admitted patches by whole blocks, which no further wait can make too large.
    async fn expand_patches(
        &self,
        proposals: &mut [Proposal],
        spaces: &mut [Result<BlockSpace, BlockError>],
    ) {
        let acceptor = &*self.session.acceptor;
        for (proposal, space) in proposals.iter_mut().zip(spaces) {
            if let (Content::Patch { .. }, Ok(space)) = (&proposal.content, space) {
                if !space.has_slot() {
                    space.slot = self.reserve_slot(proposal).await.unwrap_or_default();
                }
                if space.has_slot() {
                    expand_patch(acceptor, proposal).await;
                }
            }
        }
        let patch_bytes = proposals.iter().map(|proposal| count_patch_bytes(acceptor, proposal));
        acceptor.log.wait_for_space(proposals.len(), patch_bytes.sum()).await;
    }

    async fn reserve_slot(&self, proposal: &Proposal) -> Result<Reservation, BlockError> {
        let acceptor = &*self.session.acceptor;
        let class = select_class(acceptor, proposal, self.admission);
        let mut result = reserve_slot(&acceptor.store, class).await;
        if let Admission::WriteBack(suspension) = self.admission
            && result.is_err()
            && acceptor.pending_limits.is_suspension_current(suspension)
        {
            result = reserve_slot(&acceptor.store, SpaceClass::WriteBack).await;
        }
        result.map_err(|error| convert_write_error(acceptor, error))
    }

    /// A write beyond a partner's pending limit is only persisted (R15).
    fn select_kind(&self, proposals: &[Proposal]) -> AcceptKind {
        let (acceptor, VoteHeader { volume_id, group_id, .. }) =
            (&self.session.acceptor, self.header);
        let has_payload = |proposal: &&Proposal| proposal.record.kind == RecordKind::Payload;
        let version_count = proposals.iter().filter(has_payload).count() as u32;
        let persist_only =
            || AcceptKind::PersistOnly { floor: acceptor.journal.get_floor(volume_id, group_id) };
        match self.mode {
            AcceptMode::Replicated => AcceptKind::Replicated,
            AcceptMode::Limited
                if version_count > 0
                    && (!guard!("R15.one-phase-within-limit")
                        || !acceptor.pending_limits.permits_versions(group_id, version_count)) =>
            {
                persist_only()
            }
            AcceptMode::PersistOnly => persist_only(),
            AcceptMode::Limited | AcceptMode::Unconditional => AcceptKind::Ordinary,
        }
    }

    /// Returns the sequence that must be durable before the reply.
    fn accept_proposal(
        &self,
        volume: &VolumeEntry,
        proposal: &Proposal,
        mut kind: AcceptKind,
        space: Result<BlockSpace, BlockError>,
    ) -> Result<LogSequence, BlockError> {
        let acceptor = &*self.session.acceptor;
        let Proposal { key, ballot, record, .. } = *proposal;
        let state = check_ballot(acceptor, volume, key, ballot)?;
        // A write-back adds no unreplicated version: its content, if any, comes from another member.
        if matches!(self.admission, Admission::WriteBack(_) | Admission::Repair)
            && (matches!(proposal.content, Content::Block(_))
                || record.kind == RecordKind::Tombstone
                || (state.record == record && (state.is_committed || state.is_replicated)))
            && guard!("R15.write-back-is-replicated")
        {
            kind = AcceptKind::Replicated;
        }
        match space.and_then(|space| self.store_proposal(proposal, kind, space)) {
            Err(_) if self.may_take_granted_rows() => {
                let sequence = (acceptor.store.accept_without_payload(key, ballot, record))
                    .map_err(|error| convert_write_error(acceptor, error))?;
                acceptor.counters.borrow_mut().accepted_without_payload_count += 1;
                acceptor.events.report_incomplete_key(key);
                Ok(sequence)
            }
            result => result,
        }
    }

    fn store_proposal(
        &self,
        proposal: &Proposal,
        kind: AcceptKind,
        mut space: BlockSpace,
    ) -> Result<LogSequence, BlockError> {
        let acceptor = &*self.session.acceptor;
        let Proposal { key, ballot, record, ref content, stored_epoch, .. } = *proposal;
        if !is_new_key(&acceptor.store, self.header, key, stored_epoch) {
            space.claim = None;
        } else if space.claim.is_none() {
            // The key was purged while the request waited.
            return Err(BUSY);
        } else if !space.has_slot() {
            check_spare_row(acceptor)?;
        }
        let result = acceptor.store.accept_as(kind, key, ballot, record, content, &mut space.slot);
        match &result {
            Ok(_) => {
                if let Some(claim) = space.claim
                    && guard!("R16.missed-key-spends-row")
                {
                    acceptor.admission.hold_rows(key, ballot, claim, self.arrival_time);
                }
            }
            // The write stays admitted (R2), so its space is kept for the repeated proposal.
            Err(WriteError::BlockRequired { .. } | WriteError::Busy { .. }) => {
                self.session.space.borrow_mut().stage_block(proposal, space, self.arrival_time);
            }
            Err(_) => {}
        }
        result.map_err(|error| convert_write_error(acceptor, error))
    }
}
