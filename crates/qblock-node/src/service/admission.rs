//! Decides whether a proposal may be stored, and from which space (R2, R3, R14).

use qblock_protocol::message::block::{
    Admission, BlockError, Proposal, RowRefusal, Shortage, VoteHeader,
};
use qblock_protocol::{
    Ballot, BallotRejected, BlockKey, BlockState, Content, GroupEpoch, RecordKind, VolumeEntry,
};
use qblock_store::{Reservation, SpaceClass, WriteError};

use super::Session;
use crate::context::NodeContext;
use crate::membership::ReclamationForecast;
use crate::rows::RowClaim;

/// The sender retries, or completes the write on the other members.
const BUSY: BlockError = BlockError::OutOfSpace {
    shortage: Shortage::Buffers,
    is_reclamation_expected: true,
    is_repair_expected: true,
};

/// `None` if the key was not new.
pub(super) type ClaimResult = Result<Option<RowClaim>, RowRefusal>;

pub(super) fn verify_content(proposal: &Proposal) -> Result<(), BlockError> {
    (proposal.content.get_pages())
        .map_or(Ok(()), |pages| pages.verify(proposal.key))
        .map_err(|_| BlockError::BlockRequired)
}

impl NodeContext {
    /// Checks a prepare or proposal against reachability and the promise, and returns the state.
    pub(super) fn check_ballot(
        &self,
        volume: &VolumeEntry,
        key: BlockKey,
        ballot: Ballot,
    ) -> Result<BlockState, BlockError> {
        if !self.is_reachable_in(volume, key) {
            return Err(BlockError::Unreachable);
        }
        let state = self.get_block_state(key);
        state.check_ballot(ballot, volume.attach_epoch)?;
        Ok(state)
    }

    /// Returns whether the proposed record has a payload that this node does not hold.
    pub(super) fn lacks_payload(&self, proposal: &Proposal) -> bool {
        proposal.record.kind == RecordKind::Payload
            && !self.store.has_payload(proposal.key, proposal.record.version)
    }

    /// Takes the slot of the credit that the sender spent for `proposal`, if it spent one.
    pub(super) fn take_credit_slot(
        &self,
        proposal: &Proposal,
        credit_slots: &mut Reservation,
    ) -> Reservation {
        if proposal.record.kind != RecordKind::Payload && self.store.has_slot(proposal.key) {
            return Reservation::default();
        }
        credit_slots.split_off(1)
    }

    /// Returns whether storing `key` may add a key to the group, which needs a row on every member.
    pub(super) fn is_new_key(
        &self,
        header: VoteHeader,
        key: BlockKey,
        stored_epoch: Option<GroupEpoch>,
    ) -> bool {
        stored_epoch < Some(header.group_epoch) && self.store.get_state(key).is_none()
    }

    /// Admits a new key that has no reservation.
    pub(super) fn check_spare_row(&self) -> Result<(), BlockError> {
        if self.store.count_spare_rows() > 0 { Ok(()) } else { Err(self.refuse_for_space(false)) }
    }

    /// Claims the other members' rows if `key` is new (R16).
    pub(super) fn claim_rows_if_new(
        &self,
        header: VoteHeader,
        key: BlockKey,
        stored_epoch: Option<GroupEpoch>,
    ) -> ClaimResult {
        let is_new = self.is_new_key(header, key, stored_epoch);
        is_new.then(|| self.claim_rows(header.group_id)).transpose()
    }

    /// Checks that every member has a row for `key`, in the step that stores it. Returns the rows
    /// that storing it spends.
    pub(super) fn check_new_key(
        &self,
        header: VoteHeader,
        key: BlockKey,
        stored_epoch: Option<GroupEpoch>,
        claim: ClaimResult,
        has_reservation: impl FnOnce() -> bool,
    ) -> Result<RowClaim, BlockError> {
        if !self.is_new_key(header, key, stored_epoch) {
            return Ok(RowClaim::default());
        }
        if !has_reservation() {
            self.check_spare_row()?;
        }
        // Without a claim, the key was purged while the request waited.
        claim?.ok_or(BUSY)
    }

    async fn reserve_in_class(&self, class: SpaceClass) -> Result<Reservation, WriteError> {
        match self.store.try_reserve(class, 1) {
            // Boxed to keep the future of the common case small.
            Err(WriteError::Busy { .. }) => Box::pin(self.store.reserve(class, 1)).await,
            result => result,
        }
    }

    /// No session's space may be borrowed during the call.
    pub(super) fn convert_write_error(&self, error: WriteError) -> BlockError {
        match error {
            WriteError::OutOfSpace { is_reclamation_expected, .. } => {
                self.refuse_for_space(is_reclamation_expected)
            }
            WriteError::BallotConflict { ballot, .. } => BallotRejected { promise: ballot }.into(),
            WriteError::TableFull { .. } => self.refuse_for_space(false),
            WriteError::BlockRequired { .. } | WriteError::NotReserved { .. } => {
                BlockError::BlockRequired
            }
            WriteError::Busy { .. } | WriteError::Failed(_) => BUSY,
        }
    }

    pub(super) fn refuse_for_space(&self, is_local_reclamation_expected: bool) -> BlockError {
        self.reclaim_session_space();
        let forecast = self.request_reclamation(is_local_reclamation_expected);
        let usage = self.store.get_usage();
        let lacks_rows =
            self.store.count_spare_rows() == 0 && usage.allocated_row_count >= usage.max_row_count;
        let shortage = if lacks_rows {
            Shortage::Rows {
                used_rows: usage.row_count,
                granted_rows: usage.promised_row_count,
                max_rows: usage.max_row_count,
            }
        } else {
            let used_slots = usage.required_slots + usage.reserved_slots;
            Shortage::Slots { used_slots, capacity_slots: usage.capacity_slots }
        };
        BlockError::OutOfSpace {
            shortage,
            is_reclamation_expected: forecast != ReclamationForecast::None,
            is_repair_expected: forecast == ReclamationForecast::Sufficient,
        }
    }

    pub(super) fn count_refusals(&self, results: &[Result<(), BlockError>]) {
        for error in results.iter().filter_map(|result| result.err()) {
            let mut counters = self.counters.borrow_mut();
            match error {
                BlockError::Rejected(_)
                | BlockError::Unreachable
                | BlockError::ReservationFenced => {
                    counters.rejected_ballot_count += 1;
                }
                BlockError::OutOfSpace { is_reclamation_expected, .. } => {
                    counters.out_of_space_count += 1;
                    if !is_reclamation_expected {
                        self.record_space_refusal();
                    }
                }
                BlockError::BlockRequired => counters.block_required_count += 1,
            }
        }
    }
}

impl Session {
    /// Reserves the slot for the whole block of `proposal`.
    pub(super) async fn reserve_slot(
        &self,
        proposal: &Proposal,
        admission: Admission,
    ) -> Result<Reservation, BlockError> {
        let node = &self.node;
        let replaces_payload = proposal.committed_ballot.is_some()
            || matches!(proposal.content, Content::Patch { .. });
        let class = match admission {
            _ if node.store.has_slot(proposal.key) => SpaceClass::Overwrite,
            // The repair of the version that this node missed would take the same slot.
            Admission::Unreserved if replaces_payload => SpaceClass::MissedOverwrite,
            Admission::Unreserved => SpaceClass::NewBlock,
            Admission::Reserved => SpaceClass::AdmittedWrite,
            Admission::WriteBack | Admission::Repair => SpaceClass::Repair,
        };
        let mut result = node.reserve_in_class(class).await;
        if result.is_err() && admission == Admission::WriteBack {
            result = node.reserve_in_class(SpaceClass::WriteBack).await;
        }
        if let Err(WriteError::OutOfSpace {
            class: SpaceClass::NewBlock,
            is_reclamation_expected,
            ..
        }) = &mut result
        {
            *is_reclamation_expected &= self.has_other_transient_slots(proposal);
        }
        result.map_err(|error| node.convert_write_error(error))
    }

    /// Releasing the new blocks that this connection has staged would not make its request fit.
    /// Those of another write that was refused do count, because its `Release` can arrive late.
    fn has_other_transient_slots(&self, proposal: &Proposal) -> bool {
        let store = &self.node.store;
        let staged_count = (self.space.borrow().staged.iter())
            .filter(|&(&(key, _), block)| block.has_slot && !store.has_slot(key))
            .filter(|&(&(key, version), block)| {
                !block.is_write_refused
                    || (key.volume_id, version) == (proposal.key.volume_id, proposal.record.version)
            })
            .count();
        store.count_transient_slots() as usize > staged_count
    }
}
