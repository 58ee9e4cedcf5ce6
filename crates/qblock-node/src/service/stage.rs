//! The first round trip of a write without credits: reserve space and hold the content (R2).

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use qblock_protocol::message::block::{
    Admission, BlockError, CreditGrant, Proposal, Release, Stage, UpdateCredits, VoteError,
    VoteHeader, VoteResult, WriteReply,
};
use qblock_protocol::{BlockKey, Content, Version, VolumeEntry, VolumeId};
use qblock_store::{LogSequence, Reservation, SpaceClass, StagedContent, WriteError};
use tokio::time::Instant;

use super::Session;
use super::admission::verify_content;
use super::validation::validate_proposals;
use crate::context::NodeContext;
use crate::rows::RowClaim;

/// A write that still waits for space at this age is about to time out, so the node reports that it
/// is full although it expects reclamation.
const FAILING_WRITE_AGE: Duration = Duration::from_secs(15);

pub(super) struct StagedBlock {
    pub content: StagedContent,
    pub has_slot: bool,
    /// Size of the pages if the content is a patch.
    pub patch_bytes: usize,
    pub stage_time: Instant,
    /// The other members' rows for a new key.
    pub claim: Option<RowClaim>,
    /// Whether another block of its write was refused, so that a `Release` probably follows.
    pub is_write_refused: bool,
}

pub(super) async fn handle_stage(session: Rc<Session>, request: Stage) -> VoteResult<WriteReply> {
    let node = &session.node;
    let Stage { header, credits, age, proposals } = request;
    session.space.borrow_mut().credits.apply_update(credits, Instant::now());
    let volume = session.check_write_header(header, &proposals, credits)?;
    validate_proposals(header, node.config.store.group_count, &volume, &proposals)?;
    let mut credit_slots = session.space.borrow_mut().credits.take_spent_slots(credits);
    let write_guard = session.write_locks.lock_write(&proposals).await;
    // A block can expire while a later one waits for its slot.
    let epoch = node.get_reservation_epoch();
    let new_keys: Vec<_> = (proposals.iter())
        .filter(|proposal| node.lacks_payload(proposal) && !node.store.has_slot(proposal.key))
        .map(|proposal| proposal.key)
        .collect();
    if new_keys.len() > node.store.count_available_slots(SpaceClass::NewBlock) as usize {
        // A refusal must not overtake an acknowledged discard that waits for log space here.
        node.queue_for_log_space(0, 0).await;
    }
    let earlier_demand = node.sum_earlier_demand(age);
    let mut results = Vec::with_capacity(proposals.len());
    let mut row_refusal = None;
    let write_version = proposals.first().map(|proposal| proposal.record.version);
    for proposal in proposals {
        let Proposal { key, record, stored_epoch, .. } = proposal;
        let mut result = session
            .stage_proposal(header, &volume, proposal, earlier_demand.slot_count, &mut credit_slots)
            .await;
        // The repair of a write that proceeds without this node would take freed space too.
        if let Err(BlockError::OutOfSpace { is_repair_expected, .. }) = &mut result {
            *is_repair_expected &= !earlier_demand.is_blocked;
        }
        if let Some(block) = session.space.borrow_mut().staged.get_mut(&(key, record.version)) {
            match node.claim_rows_if_new(header, key, stored_epoch) {
                Ok(claim) => block.claim = claim,
                Err(refusal) => row_refusal = Some(refusal),
            }
        }
        results.push(result);
    }
    node.record_space_demand(&new_keys, age, &results);
    node.count_refusals(&results);
    let lacks_space = |result| matches!(result, &Err(BlockError::OutOfSpace { .. }));
    if row_refusal.is_some() || results.iter().any(lacks_space) {
        session.mark_write_refused(header.volume_id, write_version);
        if age >= FAILING_WRITE_AGE && !new_keys.is_empty() {
            node.record_space_refusal();
        }
    }
    // The sender keeps relying on its credits for the refused blocks.
    let refused_count = results.iter().filter(|result| result.is_err()).count() as u32;
    session.retain_slots(refused_count.min(credit_slots.slot_count()));
    drop((credit_slots, write_guard));
    let credits = CreditGrant { epoch, ..session.refill_credits(Instant::now()) };
    Ok(node.cast_vote(LogSequence::default(), WriteReply { credits, results, row_refusal }).await)
}

pub(super) async fn handle_release(session: Rc<Session>, request: Release) {
    let mut space = session.space.borrow_mut();
    for version in &request.versions {
        space.staged.remove(version);
    }
}

impl NodeContext {
    /// Returns whether `version` can need no slot here: the node has accepted it, has committed
    /// a successor, or has left the group.
    pub(super) fn is_reservation_obsolete(&self, key: BlockKey, version: Version) -> bool {
        let is_own = |member| Some(member) == self.membership.get_member();
        (self.cluster.state().get_group(self.compute_group_id(key)))
            .is_none_or(|group| !group.members.into_iter().any(is_own))
            || self.store.get_state(key).is_some_and(|state| state.record.version == version)
            || self
                .store
                .get_committed_record(key)
                .is_some_and(|(_, record)| record.version >= version)
    }
}

impl Session {
    /// Checks the header of a request for which the sender spent `attached_count` credits.
    pub(super) fn check_write_header(
        &self,
        header: VoteHeader,
        proposals: &[Proposal],
        credits: UpdateCredits,
    ) -> Result<Arc<VolumeEntry>, VoteError> {
        self.node.check_header(header).inspect_err(|error| {
            // After `NodeBehind` the sender repeats the request with the same credits.
            if !matches!(error, VoteError::NodeBehind) {
                let mut credit_slots = self.space.borrow_mut().credits.take_spent_slots(credits);
                for proposal in proposals {
                    self.hold_refused_slot(
                        proposal,
                        self.node.take_credit_slot(proposal, &mut credit_slots),
                    );
                }
            }
        })
    }

    /// Keeps the slot of a refused proposal staged, because other members may accept it (R15).
    pub(super) fn hold_refused_slot(&self, proposal: &Proposal, slot: Reservation) {
        let (key, version) = (proposal.key, proposal.record.version);
        if self.node.is_reservation_obsolete(key, version) {
            self.take_staged(key, version);
        } else if slot.slot_count() > 0 && !self.is_staged(key, version) {
            self.insert_staged(key, version, Content::Omitted, slot).ok();
        }
    }

    /// A new block leaves `awaited_slots` to earlier writes.
    async fn stage_proposal(
        &self,
        header: VoteHeader,
        volume: &VolumeEntry,
        proposal: Proposal,
        awaited_slots: u32,
        credit_slots: &mut Reservation,
    ) -> Result<(), BlockError> {
        let node = &self.node;
        let Proposal { key, ballot, record, .. } = proposal;
        node.apply_carried_marks(std::slice::from_ref(&proposal)).await;
        node.check_ballot(volume, key, ballot)?;
        verify_content(&proposal)?;
        let has_base = matches!(proposal.content, Content::Patch { base_version, .. }
            if node.store.has_payload(key, base_version));
        let mut reservation = match self.take_staged(key, record.version) {
            Some((_, reservation)) => reservation,
            None => node.take_credit_slot(&proposal, credit_slots),
        };
        if reservation.slot_count() == 0 {
            if !node.lacks_payload(&proposal) && node.is_new_key(header, key, proposal.stored_epoch)
            {
                // This also waits until the table has grown.
                node.wait_for_log_space(1, 0).await;
                node.check_spare_row()?;
            }
            if node.lacks_payload(&proposal) && !has_base {
                let available_slots = node.store.count_available_slots(SpaceClass::NewBlock);
                if (1..=awaited_slots).contains(&available_slots) && !node.store.has_slot(key) {
                    return Err(node.refuse_for_space(true));
                }
                reservation = self.reserve_slot(&proposal, Admission::Unreserved).await?;
            }
        }
        self.insert_staged(key, record.version, proposal.content, reservation)
            .map_err(|error| node.convert_write_error(error))?;
        node.counters.borrow_mut().staged_block_count += 1;
        Ok(())
    }

    pub(super) fn insert_staged(
        &self,
        key: BlockKey,
        version: Version,
        content: Content,
        reservation: Reservation,
    ) -> Result<(), WriteError> {
        let has_slot = reservation.slot_count() > 0;
        let patch_bytes = match &content {
            Content::Patch { pages, .. } => pages.data().len(),
            Content::Omitted | Content::Block(_) => 0,
        };
        let content = self.node.store.stage(content, reservation)?;
        let block = StagedBlock {
            content,
            has_slot,
            patch_bytes,
            stage_time: Instant::now(),
            claim: None,
            is_write_refused: false,
        };
        self.space.borrow_mut().staged.insert((key, version), block);
        Ok(())
    }

    /// All blocks of a write have one version, also if several requests have staged them.
    fn mark_write_refused(&self, volume_id: VolumeId, write_version: Option<Version>) {
        for (&(key, version), block) in &mut self.space.borrow_mut().staged {
            block.is_write_refused |= (key.volume_id, Some(version)) == (volume_id, write_version);
        }
    }

    pub(super) fn is_staged(&self, key: BlockKey, version: Version) -> bool {
        self.space.borrow().staged.contains_key(&(key, version))
    }

    pub(super) fn has_staged_slot(&self, key: BlockKey, version: Version) -> bool {
        self.space.borrow().staged.get(&(key, version)).is_some_and(|block| block.has_slot)
    }

    pub(super) fn take_staged(
        &self,
        key: BlockKey,
        version: Version,
    ) -> Option<(Content, Reservation)> {
        Some(self.space.borrow_mut().staged.remove(&(key, version))?.content.into_parts())
    }
}
