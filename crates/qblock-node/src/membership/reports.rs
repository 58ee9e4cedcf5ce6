//! Reports of this node's boot history and position to its partners and witnesses (R9).

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use qblock_protocol::message::position::{PositionReceipt, ReportPosition};
use qblock_protocol::message::session::{LogPosition, Witness};
use qblock_protocol::timeouts::{MAX_RECONNECT_DELAY, POSITION_FORWARDING_TIMEOUT};
use qblock_protocol::{Member, NodeId, Revision, guard};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::adoption::{adopt_entries, record_counted_partner};
use super::confirmation::update_confirmation;
use super::identity::check_witness;
use super::positions::{
    create_report, defer_positions, is_same_boot, store_forwarded_positions, store_report,
};
use super::removal::abstain_if_removed;
use super::retry_on_timeout;
use crate::identity::IdentityEvent;
use crate::partners::list_partners;
use crate::replica::Replica;

/// When a node journals the holder's own position, which the receipt of a report contains.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ReceiptStorage {
    Immediate,
    /// With the forwarded positions, which saves a sync. The holder itself reports the position of
    /// each vote that concerns this node. Another boot is journaled at once.
    Deferred,
}

/// Compares the log with every reachable holder, and from then on keeps all holders current. It
/// calls nobody before `probe_passed` has ruled out a duplicate.
pub(crate) async fn run_position_reports(
    replica: &Replica,
    member: Member,
    probe_passed: &Notify,
) -> Infallible {
    probe_passed.notified().await;
    if replica.identity.needs_rollback_check() {
        let holders = list_holders(replica).into_iter();
        let reports = holders.map(|holder| report_position(replica, holder.node_id));
        join(join_all(reports), abstain_if_removed(replica, member.node_id)).await;
        replica.identity.handle_event(IdentityEvent::CheckEnded(member));
    }
    let heartbeat_interval = replica.config.membership.heartbeat_interval;
    // A silent holder delays no other.
    let (mut calls, mut called_ids) = (FuturesUnordered::new(), BTreeSet::new());
    // The partners whose positions no writer has forwarded in time. Their receipts contain them.
    let mut missing_ids = BTreeSet::new();
    let mut next_report_time = Instant::now();
    loop {
        update_confirmation(replica);
        let is_report_due = Instant::now() >= next_report_time;
        if is_report_due {
            next_report_time = Instant::now() + replica.scheduler.align_delay(heartbeat_interval);
        }
        let mut is_comparison_pending = !replica.identity.is_confirmed();
        store_forwarded_positions(replica);
        missing_ids.extend(replica.log.voted_sequences().expire_accepts(Instant::now()));
        let holders = list_holders(replica);
        missing_ids.retain(|&node_id| holders.iter().any(|holder| holder.node_id == node_id));
        for holder in holders {
            let stored_sequence = get_stored_sequence(replica, holder);
            is_comparison_pending |= stored_sequence.is_none();
            let min_sequence = if is_report_due && guard!("R9.background-reports") {
                get_required_sequence(replica, holder.node_id)
            } else {
                0
            };
            let is_due =
                stored_sequence < Some(min_sequence) || missing_ids.contains(&holder.node_id);
            if is_due && called_ids.insert(holder.node_id) {
                let is_missing = missing_ids.remove(&holder.node_id);
                let storage = match is_missing || stored_sequence.is_none() {
                    true => ReceiptStorage::Immediate,
                    false => ReceiptStorage::Deferred,
                };
                calls.push(async move {
                    let result = exchange_positions(replica, holder.node_id, storage).await;
                    (holder.node_id, is_missing && result.is_none())
                });
            }
        }
        // Until a holder has compared this boot, it refuses the positions of every certificate.
        let max_delay = if is_comparison_pending {
            MAX_RECONNECT_DELAY
        } else if replica.log.voted_sequences().is_awaiting_forwarding() {
            POSITION_FORWARDING_TIMEOUT
        } else {
            heartbeat_interval
        };
        let mut timer = pin!(sleep(max_delay.min(next_report_time - Instant::now())));
        loop {
            tokio::select! {
                biased;
                Some((node_id, is_still_missing)) = calls.next() => {
                    called_ids.remove(&node_id);
                    missing_ids.extend(is_still_missing.then_some(node_id));
                }
                () = &mut timer => break,
                () = replica.events.partners_changed.notified() => break,
            }
        }
    }
}

/// Lets the witness file follow the votes, of which only those in a certificate wait for it.
pub(super) async fn run_witness_file_syncs(replica: Rc<Replica>) {
    loop {
        sleep(replica.scheduler.align_delay(replica.config.membership.heartbeat_interval)).await;
        replica.log.flush_witness_file().await;
    }
}

/// Returns the partners and witnesses that can still reply.
fn list_holders(replica: &Replica) -> BTreeSet<Member> {
    let (mut holders, state) = (list_partners(replica), replica.cluster.state());
    let witness_ids = replica.voter.get_witness_ids();
    holders.extend(witness_ids.iter().filter_map(|&id| Some(state.get_node(id)?.to_member())));
    holders.retain(|&holder| !state.is_member_lost(holder));
    holders
}

/// Returns the sequence of the latest vote of which `holder_id` must know.
fn get_required_sequence(replica: &Replica, holder_id: NodeId) -> u64 {
    let sequences = replica.log.voted_sequences();
    if replica.voter.get_witness_ids().contains(&holder_id) {
        sequences.get_latest_sequence()
    } else {
        sequences.get_partner_sequence(holder_id)
    }
}

/// Returns `None` if `holder` has yet to compare this boot, or to become a witness that counts.
fn get_stored_sequence(replica: &Replica, holder: Member) -> Option<u64> {
    let stored = replica.identity.get_stored_position(holder)?;
    (stored.witness_revision >= get_witness_revision(replica, holder.node_id))
        .then_some(stored.witness.position.sequence)
}

/// Returns the revision under which `holder_id` may count as a witness from now on. The position
/// that it receives then covers every vote under an earlier list, unless this log lacks such a vote.
fn get_witness_revision(replica: &Replica, holder_id: NodeId) -> Option<Revision> {
    let (identity, state) = (&replica.identity, replica.cluster.state());
    let entry = state.get_node(identity.get_member()?.node_id)?;
    let is_confirmed = identity.is_confirmed() && identity.get_checked_member().is_some();
    let may_enable = is_confirmed || !guard!("R9.only-confirmed-node-enables-witness");
    (may_enable && entry.witness_ids.contains(&holder_id)).then_some(entry.revision)
}

/// Returns the member that has compared this boot and synced the log's present end. This node has
/// then journaled that member's position too, unless it holds evidence against its boot.
pub(crate) async fn report_position(replica: &Replica, holder_id: NodeId) -> Option<Member> {
    exchange_positions(replica, holder_id, ReceiptStorage::Immediate).await
}

async fn exchange_positions(
    replica: &Replica,
    holder_id: NodeId,
    storage: ReceiptStorage,
) -> Option<Member> {
    let witness_revision = get_witness_revision(replica, holder_id);
    if witness_revision.is_some() {
        // No later start then votes under an earlier list.
        replica.log.wait_until_metadata_durable().await;
    }
    let request = ReportPosition { witness_revision, ..create_report(replica)? };
    let call = || replica.cluster.call_node(holder_id, &request);
    let PositionReceipt { stored, holder: report } = retry_on_timeout(replica, call).await??;
    let (holder, Witness { member, .. }) = (report.witness.member, request.witness);
    if guard!("R9.start-checks-holders") {
        check_witness(replica, stored.witness);
    }
    let is_member = || replica.identity.get_member() == Some(member);
    let is_stored =
        is_same_boot(stored.witness, request.witness) || !guard!("R9.start-checks-holders");
    if !is_member() || !is_stored || holder.node_id != holder_id {
        return None;
    }
    let is_deferred = storage == ReceiptStorage::Deferred
        && guard!("marks.receipt-is-deferred")
        && defer_positions(replica, &[], &[report.witness]);
    // A holder that was rolled back can have records that its partners have since purged.
    let is_holder_intact =
        is_deferred || is_same_boot(store_report(replica, &report).witness, report.witness);
    if is_holder_intact || !guard!("R9.adoption-from-compared-partner") {
        adopt_entries(replica, report.witness).await.ok()?;
    }
    is_member().then(|| {
        record_counted_partner(replica, holder);
        replica.identity.handle_event(IdentityEvent::Compared(holder, stored));
        update_confirmation(replica);
        holder
    })
}

/// Returns this node's position once `partner` can store it.
pub(crate) async fn get_position_for(replica: &Replica, partner: Member) -> Option<LogPosition> {
    let identity = &replica.identity;
    if !identity.is_compared(partner) {
        report_position(replica, partner.node_id).await?;
    }
    identity.get_member().map(|_| identity.get_position())
}
