//! The positions that this node stores as a partner or witness of other nodes (R9).

use futures::future::join;
use qblock_protocol::guard;
use qblock_protocol::message::position::{
    AcceptId, ForwardPositions, PositionReceipt, ReportPosition, StorePositions, StoredPosition,
    is_position_lost,
};
use qblock_protocol::message::session::{LogPosition, Witness};

use super::metadata::MAX_BOOT_COUNT;
use crate::replica::Replica;
use crate::voted_sequences::VoteScope;

pub(super) fn is_same_boot(first: Witness, second: Witness) -> bool {
    let get_boot = |Witness { member, position }| (member, position.boot_count, position.boot_id);
    get_boot(first) == get_boot(second)
}

/// Journals `witness` if this node has compared its boot, and returns whether it has. The position
/// is durable after `DurableLog::wait_until_positions_durable`.
pub(crate) fn store_position(replica: &Replica, witness: Witness) -> bool {
    let stored = replica.journal.metadata().positions.get(&witness.member.node_id).copied();
    let Some(stored) = stored else { return false };
    if guard!("R9.holder-stores-compared-boot") && !is_same_boot(stored.witness, witness) {
        return false;
    }
    if stored.witness.position < witness.position {
        replica.journal.append_position(StoredPosition { witness, ..stored });
    }
    true
}

pub(super) async fn handle_store_positions(
    replica: &Replica,
    StorePositions { history_id, positions }: StorePositions,
) -> Vec<bool> {
    let identity = &replica.identity;
    let member = identity.get_member();
    let Some(member) = member.filter(|_| !replica.cluster.state().is_other_history(history_id))
    else {
        return vec![false; positions.len()];
    };
    let own = Witness { member, position: identity.get_position() };
    let is_own = |witness: &Witness| witness.member.node_id == member.node_id;
    let mut results = Vec::from_iter(positions.iter().map(|&witness| {
        if is_own(&witness) {
            is_same_boot(own, witness) && witness.position <= own.position
        } else {
            store_position(replica, witness)
        }
    }));
    let stored =
        || positions.iter().zip(&results).filter_map(|(it, &is_stored)| is_stored.then_some(it));
    let own_sequence = stored().filter(|it| is_own(it)).map(|it| it.position.sequence).max();
    // A read does not wait for silent witnesses, so the background reports complete its certificate.
    replica.log.record_vote(own_sequence.unwrap_or(0), VoteScope::Witnesses);
    let sync_file = async {
        let sequence = own_sequence.filter(|_| guard!("R9.voter-syncs-witness-file"));
        replica.log.position_files().sync_witness_file(sequence.unwrap_or(0)).await
    };
    let sync_journal = async {
        if guard!("R9.holder-syncs-position") && stored().any(|it| !is_own(it)) {
            replica.log.wait_until_positions_durable().await;
        }
    };
    let (is_file_synced, ()) = join(sync_file, sync_journal).await;
    let is_same_member = identity.get_member() == Some(member);
    for (witness, result) in positions.iter().zip(&mut results) {
        *result &= is_same_member && (is_file_synced || !is_own(witness));
    }
    results
}

/// Only keeps the positions in memory, so that all of one period share a sync.
pub(super) async fn handle_forward_positions(
    replica: &Replica,
    ForwardPositions { history_id, accept_ids, positions }: ForwardPositions,
) {
    if !replica.cluster.state().is_other_history(history_id) {
        defer_positions(replica, &accept_ids, &positions);
    }
}

/// Leaves `positions` to [`store_forwarded_positions`]. Returns `false`, and changes nothing, unless
/// this node has compared all their boots.
pub(super) fn defer_positions(
    replica: &Replica,
    accept_ids: &[AcceptId],
    positions: &[Witness],
) -> bool {
    let metadata = replica.journal.metadata();
    let is_compared = positions.iter().all(|witness| {
        let stored = metadata.positions.get(&witness.member.node_id);
        stored.is_some_and(|stored| is_same_boot(stored.witness, *witness))
    });
    if is_compared {
        replica.log.voted_sequences().record_forwarding(accept_ids, positions);
    }
    is_compared
}

pub(super) fn store_forwarded_positions(replica: &Replica) {
    let positions = replica.log.voted_sequences().take_forwarded_positions();
    if guard!("R9.forwarded-position-is-stored") {
        positions.for_each(|witness| _ = store_position(replica, witness));
    }
}

pub(super) async fn handle_report_position(
    replica: &Replica,
    report: ReportPosition,
) -> Option<PositionReceipt> {
    let holder = create_report(replica)?;
    let stored = store_report(replica, &report);
    replica.log.wait_until_positions_durable().await;
    Some(PositionReceipt { stored, holder })
}

/// Returns `None` while the node needs a new incarnation.
pub(super) fn create_report(replica: &Replica) -> Option<ReportPosition> {
    let (identity, mut boots) = (&replica.identity, replica.journal.metadata().boots.clone());
    if boots.len() == MAX_BOOT_COUNT
        && !identity.is_confirmed()
        && guard!("R9.forgotten-boot-confirms-nothing")
    {
        // No position matches this boot. A holder therefore keeps one from before the list, and does not
        // count. This node's own check lacks the boot, so such a position ends no incarnation either.
        boots.insert(0, LogPosition::default());
    }
    Some(ReportPosition {
        witness: Witness { member: identity.get_member()?, position: identity.get_position() },
        boots,
        witness_revision: None,
    })
}

/// Journals the position in `report` if that fits the stored one. Returns what is stored then.
pub(super) fn store_report(replica: &Replica, report: &ReportPosition) -> StoredPosition {
    let node_id = report.witness.member.node_id;
    // It can be evidence against a later boot.
    let forwarded = replica.log.voted_sequences().take_forwarded_position(node_id);
    forwarded.map(|witness| store_position(replica, witness));
    let previous = replica.journal.metadata().positions.get(&node_id).copied();
    let stored = compare_report(previous, report);
    if previous != Some(stored) {
        replica.journal.append_position(stored);
    }
    stored
}

/// Returns what the holder of `stored` keeps. It never replaces the evidence of a rollback.
fn compare_report(stored: Option<StoredPosition>, report: &ReportPosition) -> StoredPosition {
    let &ReportPosition { witness, ref boots, witness_revision } = report;
    let Some(stored) = stored.filter(|stored| stored.witness.member >= witness.member) else {
        return StoredPosition { witness, witness_revision };
    };
    let witness_revision = stored.witness_revision.max(witness_revision);
    if is_same_boot(stored.witness, witness) {
        // A report can arrive after a later position of its boot.
        let position = stored.witness.position.max(witness.position);
        return StoredPosition { witness: Witness { position, ..witness }, witness_revision };
    }
    let is_lost = stored.witness.member != witness.member
        || is_position_lost(boots, stored.witness.position, witness.position.sequence);
    if guard!("R9.comparison-keeps-evidence") && is_lost {
        return stored;
    }
    StoredPosition { witness, witness_revision }
}
