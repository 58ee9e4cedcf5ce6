//! Decides whether a proposal may be stored, and from which space (R2, R3, R14).

use qblock_protocol::message::block::{Admission, BlockError, Proposal};
use qblock_protocol::{Ballot, BallotRejected, BlockKey, BlockState, RecordKind, VolumeEntry};
use qblock_store::{Reservation, SpaceClass, WriteError};

use super::Session;
use crate::context::NodeContext;
use crate::membership::ReclamationForecast;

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

    /// Admits the record of a write that has no reservation.
    pub(super) fn admit_record(&self, key: BlockKey) -> Result<(), BlockError> {
        if self.store.has_free_rows() || self.store.get_state(key).is_some() {
            return Ok(());
        }
        Err(self.refuse_for_space(false))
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
            // The sender retries, or completes the write on the other members.
            WriteError::Busy { .. } | WriteError::Failed(_) => {
                BlockError::OutOfSpace { is_reclamation_expected: true, is_repair_expected: true }
            }
        }
    }

    pub(super) fn refuse_for_space(&self, is_local_reclamation_expected: bool) -> BlockError {
        self.reclaim_session_space();
        let forecast = self.request_reclamation(is_local_reclamation_expected);
        BlockError::OutOfSpace {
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
    /// Reserves the slot for a whole block of `key`.
    pub(super) async fn reserve_slot(
        &self,
        key: BlockKey,
        admission: Admission,
    ) -> Result<Reservation, BlockError> {
        let node = &self.node;
        let class = match admission {
            _ if node.store.has_slot(key) => SpaceClass::Overwrite,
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
            *is_reclamation_expected &= self.has_other_transient_slots();
        }
        result.map_err(|error| node.convert_write_error(error))
    }

    /// Releasing the new blocks that this connection has staged would not make its request fit.
    fn has_other_transient_slots(&self) -> bool {
        let store = &self.node.store;
        let staged_count = (self.space.borrow().staged.iter())
            .filter(|&(&(key, _), block)| block.has_slot && !store.has_slot(key))
            .count();
        store.count_transient_slots() as usize > staged_count
    }
}
