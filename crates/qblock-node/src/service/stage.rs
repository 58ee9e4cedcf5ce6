//! The handlers that reserve space before an accept: credits, and staging without them (R2).

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use qblock_protocol::message::block::{
    Admission, BlockError, BlockResults, CreditGrant, PollCreditRecall, PollDiscardQueue, Proposal,
    Release, ReleaseExpiredSlots, RowDemand, Shortage, SlotDemand, Stage, UpdateCredits, VoteError,
    VoteHeader, VoteResult, WriteReply,
};
use qblock_protocol::message::position::AcceptId;
use qblock_protocol::timeouts::{FAILING_WRITE_AGE, FULL_SPACE_TIMEOUT};
use qblock_protocol::{
    BLOCKS_PER_STRIPE, BlockKey, Content, PAGE_BYTES, REPLICA_COUNT, Role, VolumeEntry, guard,
};
use qblock_store::{LogSequence, Reservation, SpaceClass, WriteError};
use tokio::time::Instant;

use super::Acceptor;
use super::Session;
use super::accept::check_ballot;
use super::reserve::{
    check_reserve_rows, check_spare_row, claim_rows, convert_write_error, count_refusals,
    is_new_key, lacks_payload, refuse_for_space, reserve_slot, select_class, takes_credit,
};
use super::session::BlockSpace;
use super::space_queue::EarlierDemand;
use super::validation::validate_proposals;
use crate::entries::MUTATIONS_PER_COMMIT;
use crate::member_health::{MemberHealth, get_member_health};
use crate::partners::list_group_partners;
use crate::voted_sequences::VoteScope;

/// A discard with at most this many new keys on a node never defers to another one.
const MAX_UNORDERED_KEYS: u32 = 2 * BLOCKS_PER_STRIPE as u32;

/// A node is nearly full unless this fraction of its capacity remains after all waiting writes.
const NEARLY_FULL_DIVISOR: u32 = 100;

/// The parts of a [`Stage`] that apply to each of its blocks.
struct StageContext<'a> {
    acceptor: &'a Acceptor,
    header: VoteHeader,
    volume: Arc<VolumeEntry>,
    demand: SlotDemand,
    earlier: EarlierDemand,
    row_precedence: Result<(), BlockError>,
    age: Duration,
    /// Whether overwrites beyond their share would take the slots for which earlier new blocks wait.
    are_overwrites_deferred: bool,
    /// The refusal of the first new block that found no slot, which applies to the later ones.
    new_block_refusal: Cell<Option<BlockError>>,
}

pub(super) async fn handle_stage(session: Rc<Session>, request: Stage) -> VoteResult<WriteReply> {
    let acceptor = &*session.acceptor;
    let Stage { header, credits, demand, row_demand, age, proposals } = request;
    let (volume, mut credit_slots) =
        session.open_write(header, &proposals, credits, Instant::now())?;
    // The carried marks, and an earlier discard that waits for log space, can free slots.
    acceptor.log.queue_for_space(proposals.len() * MUTATIONS_PER_COMMIT, 0).await;
    for proposal in &proposals {
        proposal
            .committed_ballot
            .map(|ballot| acceptor.entries.apply_commit_mark(proposal.key, ballot));
    }
    let earlier =
        acceptor.admission.space_queue.borrow_mut().sum_earlier_demand(age, Instant::now());
    let row_precedence = row_demand
        .map_or(Ok(()), |demand| check_row_precedence(acceptor, proposals[0].key, demand, age));
    let new_block_refusal = Cell::default();
    let are_overwrites_deferred = earlier.delayed_count > 0
        && earlier.delayed_count > acceptor.store.count_available_slots(SpaceClass::NewBlock)
        && acceptor.store.is_overwrite_share_used()
        && guard!("space.overwrites-yield-to-new-blocks");
    let context = StageContext {
        acceptor,
        header,
        volume,
        demand,
        earlier,
        row_precedence,
        age,
        are_overwrites_deferred,
        new_block_refusal,
    };
    let (mut results, mut slots) = (BlockResults::new(), SlotDemand::default());
    for proposal in &proposals {
        let (key, version) = (proposal.key, proposal.record.version);
        let mut space = session.space.borrow_mut().take_staged(key, version).unwrap_or_default();
        let class = select_class(acceptor, proposal, Admission::Unreserved);
        let needs_slot = needs_slot(acceptor, proposal);
        if !space.has_slot() && (needs_slot || takes_credit(&acceptor.store, proposal)) {
            space.slot = credit_slots.split_off(1);
        }
        slots.add_slots(class.is_overwrite(), needs_slot.into());
        let result = context.stage_block(proposal, needs_slot.then_some(class), &mut space).await;
        assert!(
            result.is_err() || !needs_slot || space.has_slot(),
            "R2: {key} is staged without a slot of class={class:?}"
        );
        // The accept can have overtaken this request.
        if result.is_ok() && !acceptor.admission.is_reservation_obsolete(key, version) {
            session.space.borrow_mut().stage_block(proposal, space, Instant::now());
            acceptor.counters.borrow_mut().staged_block_count += 1;
        }
        results.push(result);
    }
    record_wait(acceptor, &proposals[0], age, slots, &results);
    count_refusals(acceptor, &results);
    drop(credit_slots);
    let credits = session.refill_credits(true, Instant::now());
    let counters = acceptor.store.get_counters();
    // On a slow disk, the writes that hold the slots can take over a minute to free one.
    let written_count = counters.block_written_bytes / PAGE_BYTES as u64;
    let freed_slot_total = counters.drops.superseded
        + counters.drops.unreachable_layer
        + guard!("space.written-block-is-progress", written_count, else 0);
    let reply = WriteReply { credits, results, is_persisted_only: false, freed_slot_total };
    // The positions of the accepts that follow cover this vote too.
    let scope = guard!(
        "marks.forwarding-covers-stage",
        VoteScope::Accept(header.group_id, AcceptId::new(header, &proposals[0])),
        else VoteScope::Group(header.group_id)
    );
    Ok(acceptor.voter.cast_vote(LogSequence::default(), scope, reply).await)
}

fn needs_slot(acceptor: &Acceptor, proposal: &Proposal) -> bool {
    let has_base = matches!(proposal.content, Content::Patch { base_version, .. }
        if !guard!("R2.patch-needs-base-payload")
            || acceptor.store.has_payload(proposal.key, base_version));
    !has_base && lacks_payload(&acceptor.store, proposal)
}

/// Refuses a large discard while an earlier one waits for rows. One that may never obtain its own rows
/// is not queued, so that the timeouts of refused discards do not add up.
fn check_row_precedence(
    acceptor: &Acceptor,
    key: BlockKey,
    demand: RowDemand,
    age: Duration,
) -> Result<(), BlockError> {
    let group = acceptor.voter.get_voting_group(acceptor.voter.compute_group_id(key));
    let partners = group.map(|group| list_group_partners(acceptor, &group)).unwrap_or_default();
    let is_up =
        |&partner: &_| get_member_health(&acceptor.cluster.state(), partner) == MemberHealth::Up;
    let (queue, now) = (&mut *acceptor.admission.discard_queue.borrow_mut(), Instant::now());
    // Until its commit, a key also takes a row of the grants to both other members.
    if demand.key_count <= MAX_UNORDERED_KEYS
        || demand.key_count > acceptor.store.count_obtainable_rows() / REPLICA_COUNT as u32
        || !partners.iter().all(is_up)
    {
        queue.remove_discard(demand.first_key);
        return Ok(());
    }
    if !age.is_zero() {
        queue.insert_discard(demand.first_key, Some(key), now);
    }
    if queue.has_precedence(demand.first_key, now) {
        if !age.is_zero() {
            partners.iter().for_each(|partner| acceptor.rows.renew_demand(partner.node_id));
        }
        return Ok(());
    }
    Err(BlockError::OutOfSpace {
        shortage: Shortage::OtherDiscards,
        is_reclamation_expected: true,
        is_repair_expected: false,
    })
}

/// Gives a write that has waited for `age` precedence over later ones, unless it cannot succeed.
fn record_wait(
    acceptor: &Acceptor,
    first: &Proposal,
    age: Duration,
    slots: SlotDemand,
    results: &[Result<(), BlockError>],
) {
    let (mut is_refused, mut is_blocked, mut is_hopeless) = (false, false, false);
    let mut delayed_count = 0;
    for result in results {
        if let Err(BlockError::OutOfSpace {
            shortage,
            is_reclamation_expected,
            is_repair_expected,
        }) = result
        {
            if matches!(shortage, Shortage::InFlight { .. }) {
                delayed_count = slots.new_count;
            }
            is_refused = true;
            is_blocked |= slots.new_count > 0 && !is_repair_expected;
            is_hopeless |= !is_reclamation_expected;
        }
    }
    let mut queue = acceptor.admission.space_queue.borrow_mut();
    // Another node is likely to have refused such a write for good.
    let is_overdue = !is_refused && slots.new_count > 0 && age >= FULL_SPACE_TIMEOUT;
    if !guard!("space.ordered-waiting") || age.is_zero() || is_hopeless || is_overdue {
        queue.remove_write(first.key);
    } else {
        queue.insert_write(
            first.key,
            age,
            EarlierDemand { slots, is_blocked, delayed_count },
            Instant::now(),
        );
    }
    if is_refused && slots.new_count > 0 && age >= FAILING_WRITE_AGE {
        acceptor.space.record_refusal();
    }
}

impl StageContext<'_> {
    /// Completes `space`. `class` is that of the slot, if the proposal needs one.
    async fn stage_block(
        &self,
        proposal: &Proposal,
        class: Option<SpaceClass>,
        space: &mut BlockSpace,
    ) -> Result<(), BlockError> {
        let Self { acceptor, header, .. } = *self;
        check_ballot(acceptor, &self.volume, proposal.key, proposal.ballot)?;
        let has_credit = space.has_slot();
        if let Some(class) = class.filter(|_| !has_credit) {
            space.slot = self.reserve_slot(class).await?;
        }
        if is_new_key(&acceptor.store, header, proposal.key, proposal.stored_epoch) {
            self.row_precedence?;
            if !space.has_slot() {
                // This also waits until the table has grown.
                acceptor.log.wait_for_space(1, 0).await;
                check_spare_row(acceptor)?;
                if space.claim.is_none() {
                    check_reserve_rows(acceptor, proposal.key)?;
                }
            }
            if space.claim.is_none() {
                space.claim = Some(claim_rows(acceptor, proposal.key, false)?);
            }
        }
        Ok(())
    }

    /// Leaves the last slots to the writes that have waited longer.
    async fn reserve_slot(&self, class: SpaceClass) -> Result<Reservation, BlockError> {
        let (acceptor, store) = (self.acceptor, &self.acceptor.store);
        let is_new_block = class == SpaceClass::NewBlock;
        if let Some(error) = self.new_block_refusal.get().filter(|_| is_new_block) {
            return Err(error);
        }
        let awaited_slots = match class {
            _ if class.is_overwrite() => self.earlier.slots.overwrite_count,
            SpaceClass::NewBlock => self.earlier.slots.new_count,
            _ => 0,
        };
        let is_deferred = (class.is_overwrite() && self.are_overwrites_deferred)
            || (awaited_slots > 0
                && (1..=awaited_slots).contains(&store.count_available_slots(class)));
        if !is_deferred {
            match reserve_slot(store, class).await {
                Err(WriteError::OutOfSpace { .. }) => {}
                result => return result.map_err(|error| convert_write_error(acceptor, error)),
            }
        }
        let error = self.create_slot_refusal(class);
        if is_new_block {
            self.new_block_refusal.set(Some(error));
        }
        Err(error)
    }

    /// Has a new block wait only for space that is being freed for it, and that no earlier write takes.
    fn create_slot_refusal(&self, class: SpaceClass) -> BlockError {
        let (acceptor, store) = (self.acceptor, &self.acceptor.store);
        let SlotDemand { new_count, overwrite_count } = self.demand;
        let needed_slots = match class {
            SpaceClass::NewBlock => new_count,
            _ => new_count.saturating_add(overwrite_count),
        };
        let (needed_slots, settled_slots) = (needed_slots.max(1), store.count_settled_slots(class));
        let withheld_slots = store.count_withheld_slots(SpaceClass::NewBlock);
        let is_settled = guard!("stall.wait-for-work-in-flight") && needed_slots <= settled_slots;
        let is_withheld = needed_slots <= settled_slots + withheld_slots;
        if is_withheld && !is_settled && guard!("stall.recall-borrowed-slots") {
            acceptor.pending_limits.recall_borrowed_slots();
        }
        let (usage, mut demanded_slots) = (store.get_usage(), needed_slots);
        let mut is_nearly_full = false;
        if class == SpaceClass::NewBlock && guard!("space.waiting-is-not-work-in-flight") {
            // Relocations and repairs fill the slots that they have reserved.
            let incoming_slots = store.count_incoming_slots();
            demanded_slots =
                needed_slots.saturating_add(self.earlier.slots.new_count + incoming_slots);
            let margin_slots = (usage.capacity_slots / NEARLY_FULL_DIVISOR)
                .max(acceptor.config.store.reserve_share_slots);
            is_nearly_full = settled_slots.saturating_sub(demanded_slots) < margin_slots;
        }
        let timeout = (acceptor.planning.get_reclamation_timeout()).filter(|_| {
            class == SpaceClass::NewBlock && guard!("space.limit-wait-for-reclamation")
        });
        is_nearly_full |= timeout == Some(FULL_SPACE_TIMEOUT);
        // The last slots can pass from one reservation to the next without end.
        let is_in_flight = is_settled
            && demanded_slots <= settled_slots
            && !(is_nearly_full && self.age >= FULL_SPACE_TIMEOUT);
        // A repair or replacement can end with fewer slots than are kept for it.
        let kept_slots = withheld_slots + usage.missing_copy_slots;
        let mut error = refuse_for_space(acceptor, demanded_slots <= settled_slots + kept_slots);
        if let BlockError::OutOfSpace { shortage, is_reclamation_expected, is_repair_expected } =
            &mut error
        {
            *is_reclamation_expected &=
                !is_nearly_full || timeout.is_none_or(|timeout| self.age < timeout);
            if is_in_flight && matches!(shortage, Shortage::Slots { .. }) {
                *shortage = Shortage::InFlight { needed_slots, settled_slots };
            }
            // The repair of a write that proceeds without this node would take freed space too.
            *is_repair_expected &= !self.earlier.is_blocked;
        }
        error
    }
}

pub(super) async fn handle_release(session: Rc<Session>, request: Release) {
    let mut space = session.space.borrow_mut();
    let versions = request.versions.into_iter();
    let released = versions.filter_map(|(key, version)| space.take_staged(key, version));
    session.acceptor.store.record_abandoned_blocks(released.count());
}

pub(super) async fn handle_release_expired_slots(
    session: Rc<Session>,
    request: ReleaseExpiredSlots,
) {
    session.acceptor.admission.release_expired_slots(request);
    // The client does not repeat a request that has a reply.
    session.acceptor.log.wait_until_metadata_durable().await;
}

pub(super) async fn handle_update_credits(
    session: Rc<Session>,
    request: UpdateCredits,
) -> CreditGrant {
    let now = Instant::now();
    session.space.borrow_mut().update_credits(request, now);
    let grant = session.refill_credits(false, now);
    if session.space.borrow().recorded_slot_count > 0 {
        session.acceptor.log.wait_until_metadata_durable().await;
    }
    grant
}

pub(super) async fn handle_poll_credit_recall(session: Rc<Session>, _: PollCreditRecall) -> bool {
    session.acceptor.admission.wait_for_recall(&session.space).await
}

pub(super) async fn handle_poll_discard_queue(
    session: Rc<Session>,
    request: PollDiscardQueue,
) -> bool {
    let (mut queue, now) = (session.acceptor.admission.discard_queue.borrow_mut(), Instant::now());
    queue.insert_discard(request.first_key, None, now);
    queue.has_precedence(request.first_key, now)
}

impl Session {
    /// Checks a request, and returns its volume and the slots of the credits that it spends.
    pub(super) fn open_write(
        &self,
        header: VoteHeader,
        proposals: &[Proposal],
        update: UpdateCredits,
        now: Instant,
    ) -> Result<(Arc<VolumeEntry>, Reservation), VoteError> {
        let result = self.acceptor.voter.check_header(header);
        let space = &mut *self.space.borrow_mut();
        space.update_credits(update, now);
        // After `NodeBehind` the sender repeats the request with the same credits, or sends the next
        // phase without them. Either one finds their slots staged.
        let staged_count = proposals.iter().filter(|proposal| space.is_staged(proposal)).count();
        let slot_count = update.attached_count.saturating_sub(staged_count as u32);
        let mut slots = space.credits.take_spent_slots(slot_count, now);
        if matches!(result, Err(VoteError::NodeBehind)) {
            let mut unstaged =
                Vec::from_iter(proposals.iter().filter(|proposal| !space.is_staged(proposal)));
            unstaged.sort_by_key(|proposal| !takes_credit(&self.acceptor.store, proposal));
            for proposal in unstaged {
                space.stage_block(
                    proposal,
                    BlockSpace { slot: slots.split_off(1), claim: None },
                    now,
                );
            }
        }
        let volume = result?;
        // Nodes must still resolve the volume's pending writes.
        if self.acceptor.cluster.state().is_volume_omitted(&volume)
            && self.connection.peer().role != Role::Node
        {
            let volume_id = volume.volume_id;
            return Err(VoteError::Invalid(format!(
                "the rebuild of the controllers has omitted volume_id={volume_id}"
            )));
        }
        validate_proposals(header, self.acceptor.config.store.group_count, &volume, proposals)?;
        Ok((volume, slots))
    }

    /// The reply with the grant must wait until the journal is durable.
    pub(super) fn refill_credits(&self, has_demand: bool, now: Instant) -> CreditGrant {
        let acceptor = &self.acceptor;
        let count_rows = || {
            let partners = acceptor.pending_limits.get_partners();
            partners
                .iter()
                .map(|&partner| acceptor.rows.count_unclaimed_rows(partner))
                .min()
                .unwrap_or(0)
                .saturating_sub(acceptor.admission.count_expired_rows())
        };
        let grant = acceptor.admission.refill_credits(
            &mut self.space.borrow_mut().credits,
            has_demand,
            count_rows,
            now,
        );
        acceptor.admission.record_reservations(&self.space);
        grant
    }
}
