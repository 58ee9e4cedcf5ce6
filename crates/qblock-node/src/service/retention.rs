//! Slots that stay free for write-back after their reservations ended without an accept (R15).
//!
//! Other members may hold a one-phase write that relied on such a slot, or may still receive one.
//! Only their replies release the slot, never a timeout. See `journal/write-back-space.md`.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use futures::future::join_all;
use qblock_protocol::message::block::FenceReservations;
use qblock_protocol::{NodeId, ReservationEpoch};
use qblock_store::{LogSequence, SpaceClass};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::Session;
use crate::context::NodeContext;
use crate::journal::Change;

/// A partner can settle a record by writing it back to one that has already replied. The second
/// pass waits for that copy's commit mark.
const FENCE_PASS_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct Retention {
    /// Number of epochs since the node started.
    epoch_count: Cell<u64>,
    /// In ascending order of `fence_time` and `end_epoch`.
    batches: RefCell<Vec<RetainedBatch>>,
    slot_count: Cell<u32>,
    /// The sequence and slots of each one-phase accept that may not be durable, and their total.
    unsynced_accepts: RefCell<VecDeque<(LogSequence, u32)>>,
    unsynced_count: Cell<u32>,
    /// The partners that failed the latest fence, and the epoch since which grants exclude each.
    exclusion_epochs: RefCell<BTreeMap<NodeId, ReservationEpoch>>,
    batch_added: Notify,
}

/// Slots on which writes may rely in the epochs `first_epoch..end_epoch`.
#[derive(Clone, Copy)]
struct RetainedBatch {
    slot_count: u32,
    first_epoch: ReservationEpoch,
    end_epoch: ReservationEpoch,
    /// By this time every running client has received `end_epoch` or has returned its credits, so
    /// that the fence refuses none of their writes.
    fence_time: Instant,
}

impl Retention {
    pub(super) fn list_excluded_ids(&self) -> Vec<NodeId> {
        self.exclusion_epochs.borrow().keys().copied().collect()
    }
}

impl Session {
    pub(super) fn retain_slots(&self, slot_count: u32) {
        self.node.retain_slots(slot_count, self.space.borrow().first_epoch);
    }
}

impl NodeContext {
    pub(super) fn get_reservation_epoch(&self) -> ReservationEpoch {
        ReservationEpoch::new(self.membership.add_boot_prefix(self.retention.epoch_count.get()))
    }

    fn raise_reservation_epoch(&self) -> ReservationEpoch {
        self.retention.epoch_count.update(|count| count + 1);
        self.get_reservation_epoch()
    }

    /// Retains slots that were reserved in `first_epoch` or later.
    pub(super) fn retain_slots(&self, slot_count: u32, first_epoch: ReservationEpoch) {
        self.add_batch(
            slot_count,
            first_epoch,
            Instant::now() + self.config.get_resolution_period(),
        );
    }

    fn add_batch(&self, slot_count: u32, first_epoch: ReservationEpoch, fence_time: Instant) {
        if slot_count > 0 {
            let end_epoch = self.raise_reservation_epoch();
            let batch = RetainedBatch { slot_count, first_epoch, end_epoch, fence_time };
            self.retention.batches.borrow_mut().push(batch);
            self.set_retained_slots(self.retention.slot_count.get() + slot_count);
            self.retention.batch_added.notify_one();
        }
    }

    fn set_retained_slots(&self, slot_count: u32) {
        self.retention.slot_count.set(slot_count);
        self.store.set_retained_slots(slot_count);
    }

    /// Retains as many slots as may have been reserved or retained before this start. Their
    /// connections have ended, so the fence needs no delay.
    pub fn restore_retained_slots(&self) {
        self.add_batch(
            self.journal.get_reservation_bound(),
            ReservationEpoch::ZERO,
            Instant::now(),
        );
    }

    /// Keeps counting the reservations of accepted blocks until `sequence` is durable, because a
    /// power loss would undo the accept on this node alone.
    pub(super) fn record_unsynced_slots(&self, sequence: LogSequence, slot_count: u32) {
        self.retention.unsynced_accepts.borrow_mut().push_back((sequence, slot_count));
        self.retention.unsynced_count.update(|count| count + slot_count);
    }

    fn count_unsettled_reservations(&self) -> u32 {
        let (retention, durable_sequence) = (&self.retention, self.store.get_durable_sequence());
        let mut accepts = retention.unsynced_accepts.borrow_mut();
        while let Some((_, slot_count)) =
            accepts.pop_front_if(|(sequence, _)| *sequence <= durable_sequence)
        {
            retention.unsynced_count.update(|count| count - slot_count);
        }
        self.store.count_write_reservations() + retention.unsynced_count.get()
    }

    /// Makes the journal's bound cover all present reservations.
    pub(super) fn raise_reservation_bound(&self) {
        let slot_count = self.retention.slot_count.get() + self.count_unsettled_reservations();
        if self.journal.get_reservation_bound() < slot_count {
            self.journal.append(Change::ReservationBound(self.compute_reservation_bound(1)));
        }
    }

    pub(super) fn lower_reservation_bound(&self) {
        if self.journal.get_reservation_bound() > self.compute_reservation_bound(2) {
            self.journal.append(Change::ReservationBound(self.compute_reservation_bound(1)));
        }
    }

    /// The margins keep changes of the bound rare.
    fn compute_reservation_bound(&self, margin_count: u32) -> u32 {
        let reserved_slots = self.count_unsettled_reservations();
        let margin_slots = (reserved_slots / 4).max(self.config.store.reserve_share_slots / 4);
        self.retention.slot_count.get() + reserved_slots + margin_count * margin_slots
    }

    /// Returns a sentence for the operator if new blocks wait for a partner's reply.
    pub fn describe_retention_wait(&self) -> Option<String> {
        let (state, slot_count) = (self.cluster.state(), self.retention.slot_count.get());
        if self.store.count_available_slots(SpaceClass::NewBlock) > 0 {
            return None;
        }
        let partner_name = &state.get_node(*self.retention.list_excluded_ids().first()?)?.name;
        Some(format!(
            "{slot_count} slot(s) stay free for write-back until {partner_name} returns or is replaced"
        ))
    }

    /// Returns the nodes that vote, or may vote later, in this node's groups.
    fn list_fence_recipients(&self) -> BTreeSet<NodeId> {
        let (state, own_member) = (self.cluster.state(), self.membership.get_member());
        (self.membership.list_local_groups().into_iter())
            .flat_map(|(_, group)| group.iter_participants())
            .filter(|&member| Some(member) != own_member && !state.is_member_lost(member))
            .map(|member| member.node_id)
            .collect()
    }

    /// Releases the batches up to `fenced_epoch` that the partners in `failed_ids` cannot hold a
    /// write for. Later grants exclude those partners, so they delay no batch of a later connection.
    fn release_batches(&self, fenced_epoch: ReservationEpoch, failed_ids: &BTreeSet<NodeId>) {
        let mut exclusion_epochs = self.retention.exclusion_epochs.borrow_mut();
        exclusion_epochs.retain(|node_id, _| failed_ids.contains(node_id));
        for &node_id in failed_ids {
            exclusion_epochs.entry(node_id).or_insert_with(|| self.raise_reservation_epoch());
        }
        let exclusion_epoch = exclusion_epochs.values().copied().max().unwrap_or_default();
        let mut batches = self.retention.batches.borrow_mut();
        batches
            .retain(|batch| batch.end_epoch > fenced_epoch || batch.first_epoch < exclusion_epoch);
        let slot_count = batches.iter().map(|batch| batch.slot_count).sum();
        // A write that relied on a released slot is committed, but this node may lack its key (R16).
        self.add_unconfirmed_rows(None, self.retention.slot_count.get() - slot_count);
        self.set_retained_slots(slot_count);
    }
}

/// An exclusion always leaves a batch retained, so the fences continue until it has ended.
pub(crate) async fn run_retention(node: Rc<NodeContext>) {
    let retention = &node.retention;
    let min_delay = node.config.retry_delay / 4;
    let mut delay = min_delay;
    loop {
        let Some(oldest) = retention.batches.borrow().first().copied() else {
            retention.batch_added.notified().await;
            continue;
        };
        sleep_until(oldest.fence_time).await;
        let now = Instant::now();
        let epoch = (retention.batches.borrow().iter())
            .rfind(|batch| batch.fence_time <= now)
            .map_or(oldest.end_epoch, |batch| batch.end_epoch);
        if let Some(member) = node.membership.get_member() {
            let failed_ids = fence_partners(&node, FenceReservations { member, epoch }).await;
            node.release_batches(epoch, &failed_ids);
            delay = if failed_ids.is_empty() {
                min_delay
            } else {
                (2 * delay).min(node.config.maintenance_interval)
            };
        }
        sleep(node.add_jitter(delay)).await;
    }
}

/// Returns the partners that did not confirm `request`.
async fn fence_partners(node: &NodeContext, request: FenceReservations) -> BTreeSet<NodeId> {
    let mut failed_ids = BTreeSet::new();
    for _ in 0..FENCE_PASS_COUNT {
        let calls =
            (&node.list_fence_recipients() - &failed_ids).into_iter().map(async |node_id| {
                let is_confirmed =
                    matches!(node.cluster.call_node(node_id, &request).await, Ok(true));
                (!is_confirmed).then_some(node_id)
            });
        failed_ids.extend(join_all(calls).await.into_iter().flatten());
    }
    failed_ids
}
