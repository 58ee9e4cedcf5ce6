//! Selects the slot and the rows for one proposal, or the refusal (R2, R14, R16).

use std::time::Duration;

use qblock_protocol::message::block::{
    Admission, BlockError, Proposal, RowRefusal, Shortage, VoteHeader,
};
use qblock_protocol::{BallotRejected, BlockKey, Content, GroupEpoch, Member, RecordKind, guard};
use qblock_store::{Reservation, SpaceClass, SpaceUsage, Store, WriteError};
use tokio::time::Instant;

use super::Acceptor;
use crate::member_health::{MemberHealth, get_member_health};
use crate::partners::list_group_partners;
use crate::planner::ReclamationEstimate;
use crate::rows::RowClaim;

/// The sender retries, or completes the write on the other members.
pub(super) const BUSY: BlockError = BlockError::OutOfSpace {
    shortage: Shortage::Buffers,
    is_reclamation_expected: true,
    is_repair_expected: true,
};

/// Returns whether the proposed record has a payload that `store` does not hold.
pub(super) fn lacks_payload(store: &Store, proposal: &Proposal) -> bool {
    proposal.record.kind == RecordKind::Payload
        && !store.has_payload(proposal.key, proposal.record.version)
}

/// Returns whether storing `key` may add a key to the group, which needs a row on every member.
pub(super) fn is_new_key(
    store: &Store,
    header: VoteHeader,
    key: BlockKey,
    stored_epoch: Option<GroupEpoch>,
) -> bool {
    !guard!("R14.discard-needs-no-row")
        || stored_epoch < Some(header.group_epoch) && store.get_state(key).is_none()
}

/// Returns whether the sender spent a credit for `proposal`, if it spent any for its request.
/// Patches come last, because the sender leaves them out while it relies on their bases.
pub(super) fn takes_credit(store: &Store, proposal: &Proposal) -> bool {
    match proposal.content {
        Content::Block(_) => true,
        Content::Patch { .. } => false,
        Content::Omitted => !store.has_slot(proposal.key),
    }
}

pub(super) fn select_class(
    acceptor: &Acceptor,
    proposal: &Proposal,
    admission: Admission,
) -> SpaceClass {
    let store = &acceptor.store;
    let replaces_payload =
        proposal.committed_ballot.is_some() || matches!(proposal.content, Content::Patch { .. });
    match admission {
        _ if store.has_slot(proposal.key) && guard!("space.overwrite-share") => {
            SpaceClass::Overwrite
        }
        Admission::Unreserved | Admission::Reserved
            if acceptor.entries.frees_lower_slot(proposal.key)
                && guard!("space.layer-overwrite") =>
        {
            SpaceClass::LayerOverwrite
        }
        // The repair of the version that this node missed would take the same slot.
        Admission::Unreserved if replaces_payload && guard!("stall.missed-overwrite-class") => {
            SpaceClass::MissedOverwrite
        }
        Admission::Unreserved => SpaceClass::NewBlock,
        Admission::Reserved => SpaceClass::AdmittedWrite,
        Admission::WriteBack(_) | Admission::Repair => SpaceClass::Repair,
    }
}

pub(super) async fn reserve_slot(
    store: &Store,
    class: SpaceClass,
) -> Result<Reservation, WriteError> {
    match store.try_reserve(class, 1) {
        // Boxed to keep the future of the common case small.
        Err(WriteError::Busy { .. }) => Box::pin(store.reserve(class, 1)).await,
        result => result,
    }
}

/// Claims the other members' rows for a new key. Only a write that `is_admitted` may take the rows
/// on which credits rely.
pub(super) fn claim_rows(
    acceptor: &Acceptor,
    key: BlockKey,
    is_admitted: bool,
) -> Result<RowClaim, RowRefusal> {
    let group_id = acceptor.voter.compute_group_id(key);
    let group = acceptor.cluster.state().get_group(group_id).copied();
    let partners = group.iter().flat_map(|group| list_group_partners(acceptor, group));
    let grants =
        partners.map(|partner| (acceptor.rows.count_unclaimed_rows(partner), partner.node_id));
    if let Some((unclaimed_rows, node_id)) = grants.min() {
        let is_needed =
            !is_admitted && acceptor.admission.are_rows_needed_by_credits(unclaimed_rows);
        if is_needed || acceptor.admission.count_held_rows() >= unclaimed_rows {
            acceptor.admission.spend_held_rows(Duration::ZERO);
        }
        if is_needed {
            acceptor.admission.reclaim_space(Instant::now());
            acceptor.rows.record_demand(node_id);
            return Err(RowRefusal {
                is_grant_expected: true,
                node_id,
                granted_rows: unclaimed_rows,
            });
        }
    }
    // A key whose own rows are still claimed has none to pass on.
    let replaced_key = (acceptor.entries.find_replaced_key(key))
        .filter(|&replaced_key| !acceptor.admission.has_claim(replaced_key));
    if !is_admitted && replaced_key.is_none() && acceptor.admission.count_expired_rows() > 0 {
        let mut partners = group.iter().flat_map(|group| list_group_partners(acceptor, group));
        partners.try_for_each(|partner| check_expired_rows(acceptor, partner))?;
    }
    acceptor.rows.claim_rows(group_id, RowClaim::new(replaced_key, is_admitted))
}

/// Leaves the rows on which silent clients may rely in a grant that `grantor` cannot renew (R2).
fn check_expired_rows(acceptor: &Acceptor, grantor: Member) -> Result<(), RowRefusal> {
    let (admission, node_id) = (&acceptor.admission, grantor.node_id);
    let has_free_row = || {
        let row_count = acceptor
            .rows
            .count_unclaimed_rows(grantor)
            .saturating_sub(admission.count_expired_rows());
        row_count > 0 && !admission.are_rows_needed_by_credits(row_count)
    };
    let is_up = get_member_health(&acceptor.cluster.state(), grantor) == MemberHealth::Up;
    if (is_up && !acceptor.cluster.has_connection_failed(node_id)) || has_free_row() {
        return Ok(());
    }
    admission.reclaim_space(Instant::now());
    acceptor.rows.handle_depletion(node_id);
    let granted_rows = acceptor.rows.count_unclaimed_rows(grantor);
    has_free_row().then_some(()).ok_or(RowRefusal {
        is_grant_expected: true,
        node_id,
        granted_rows,
    })
}

/// Admits a new key that has no slot, and so no reserved row of this node's own table.
pub(super) fn check_spare_row(acceptor: &Acceptor) -> Result<(), BlockError> {
    if !guard!("R16.tombstone-needs-spare-row") || acceptor.store.count_spare_rows() > 0 {
        Ok(())
    } else {
        Err(refuse_for_space(acceptor, false))
    }
}

/// Leaves the last rows of a table that cannot grow to the keys that replace another one, so that
/// overwrites and discards continue after a snapshot was deleted (R14).
pub(super) fn check_reserve_rows(acceptor: &Acceptor, key: BlockKey) -> Result<(), BlockError> {
    let usage = acceptor.store.get_usage();
    if acceptor.store.count_available_slots(SpaceClass::NewBlock) > 0
        || usage.max_row_count.saturating_sub(usage.row_count)
            > acceptor.config.store.count_reserve_rows() + acceptor.rows.count_claims()
        || acceptor.entries.frees_lower_slot(key)
        || !guard!("space.reserve-rows")
    {
        return Ok(());
    }
    Err(create_refusal(acceptor, to_row_shortage(&usage), false))
}

pub(super) fn convert_write_error(acceptor: &Acceptor, error: WriteError) -> BlockError {
    match error {
        WriteError::OutOfSpace { is_reclamation_expected, .. } => {
            refuse_for_space(acceptor, is_reclamation_expected)
        }
        WriteError::BallotConflict { ballot, .. } => BallotRejected { promise: ballot }.into(),
        WriteError::TableFull { .. } => refuse_for_space(acceptor, false),
        WriteError::BlockRequired { .. } | WriteError::NotReserved { .. } => {
            BlockError::BlockRequired
        }
        WriteError::Busy { .. } | WriteError::Failed(_) => BUSY,
    }
}

/// Like [`create_refusal`], for whichever of the rows and slots has run out.
pub(super) fn refuse_for_space(
    acceptor: &Acceptor,
    is_local_reclamation_expected: bool,
) -> BlockError {
    let usage = acceptor.store.get_usage();
    let lacks_rows =
        acceptor.store.count_spare_rows() == 0 && usage.allocated_row_count >= usage.max_row_count;
    let shortage = if lacks_rows {
        to_row_shortage(&usage)
    } else {
        let used_slots = usage.required_slots + usage.reserved_slots;
        Shortage::Slots { used_slots, capacity_slots: usage.capacity_slots }
    };
    create_refusal(acceptor, shortage, is_local_reclamation_expected)
}

fn to_row_shortage(usage: &SpaceUsage) -> Shortage {
    Shortage::Rows {
        used_rows: usage.row_count,
        granted_rows: usage.granted_row_count,
        max_rows: usage.max_row_count,
    }
}

/// Starts everything that can free space, and returns the refusal.
fn create_refusal(
    acceptor: &Acceptor,
    shortage: Shortage,
    is_local_reclamation_expected: bool,
) -> BlockError {
    acceptor.admission.reclaim_space(Instant::now());
    let forecast = acceptor.planning.request_reclamation(is_local_reclamation_expected);
    BlockError::OutOfSpace {
        shortage,
        is_reclamation_expected: forecast != ReclamationEstimate::None,
        is_repair_expected: forecast == ReclamationEstimate::Sufficient,
    }
}

pub(super) fn count_refusals(acceptor: &Acceptor, results: &[Result<(), BlockError>]) {
    for error in results.iter().filter_map(|result| result.err()) {
        let mut counters = acceptor.counters.borrow_mut();
        match error {
            BlockError::Rejected(_) | BlockError::Unreachable => {
                counters.rejected_ballot_count += 1
            }
            BlockError::OutOfSpace { is_reclamation_expected, .. } => {
                counters.out_of_space_count += 1;
                if !is_reclamation_expected {
                    acceptor.space.record_refusal();
                }
            }
            BlockError::BlockRequired => counters.block_required_count += 1,
        }
    }
}
