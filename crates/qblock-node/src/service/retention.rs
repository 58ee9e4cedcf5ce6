//! Keeps the clients' reservations through their expiry and through a restart of this node (R2).

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use qblock_protocol::message::block::ReleaseExpiredSlots;
use qblock_protocol::{BLOCKS_PER_STRIPE, guard};
use qblock_store::SpaceClass;

use super::expired_slots::{ExpiredSlots, ExpiredSpace};
use super::session::SessionSpace;
use crate::journal::Change;
use crate::replica::Replica;

/// Writes the journal's `ReservationLedger`. It has each retention, and for an open connection an upper
/// bound of its slots under the key of its final release.
pub(super) struct SpaceRetention {
    replica: Rc<Replica>,
    expired_slots: RefCell<ExpiredSlots>,
    expired_space: Cell<ExpiredSpace>,
    /// Whether a connection may hold more slots than its bound in the ledger.
    has_unrecorded_slots: Cell<bool>,
}

impl SpaceRetention {
    /// Retains everything in the ledger, because the connections of the previous start have ended.
    pub fn new(replica: Rc<Replica>) -> Self {
        let mut expired_slots = ExpiredSlots::default();
        for (&release, &space) in &*replica.journal.reservation_ledger() {
            if guard!("R2.restart-keeps-reservations") {
                expired_slots.add_slots(release, space, &replica.cluster.state());
            }
        }
        let retention = Self {
            replica,
            expired_slots: RefCell::new(expired_slots),
            expired_space: Cell::default(),
            has_unrecorded_slots: Cell::default(),
        };
        retention.apply_totals();
        retention
    }

    pub fn count_expired_rows(&self) -> u32 {
        self.expired_space.get().row_count
    }

    /// Keeps what `space` has lost for its client's admitted writes.
    pub fn retain_space(&self, space: &mut SessionSpace, expired: ExpiredSpace) {
        if let Some(release) = space.record_expiry(expired.slot_count.max(expired.row_count)) {
            let state = self.replica.cluster.state();
            self.expired_slots.borrow_mut().add_slots(release, expired, &state);
            drop(state);
            self.record_space(release, expired);
            self.remove_fenced_retentions();
            self.apply_totals();
        }
    }

    pub fn release_space(&self, request: ReleaseExpiredSlots) {
        let releases = self.expired_slots.borrow_mut().release_slots(request);
        self.erase_retentions(releases);
    }

    pub fn remove_fenced_retentions(&self) {
        let releases =
            self.expired_slots.borrow_mut().remove_fenced_retentions(&self.replica.cluster.state());
        self.erase_retentions(releases);
    }

    /// Returns whether [`Self::raise_bound`] must be called for all connections before the next reply to
    /// that of `space`. While the space for admitted writes covers all reservations, none needs a record.
    pub fn needs_bounds(&self, space: &mut SessionSpace) -> bool {
        let store = &self.replica.store;
        let slot_count = space.count_promised_slots(store.get_durable_sequence());
        space.peak_slot_count = space.peak_slot_count.max(slot_count);
        if slot_count > space.recorded_slot_count {
            self.has_unrecorded_slots.set(true);
        }
        let count_all_slots = || {
            store.count_write_reservations()
                + store.count_unreplicated_versions()
                + self.expired_space.get().slot_count
        };
        slot_count > 0
            && self.has_unrecorded_slots.get()
            && count_all_slots() > store.count_admitted_write_reserve()
            && self.has_unrecorded_slots.replace(false)
    }

    pub fn raise_bound(&self, space: &mut SessionSpace) {
        let slot_count = space.count_promised_slots(self.replica.store.get_durable_sequence());
        if slot_count > space.recorded_slot_count {
            self.set_bound(space, compute_bound(slot_count));
        }
    }

    /// Lowers the bound if it is far above what the connection has held since the previous call.
    pub fn lower_bound(&self, space: &mut SessionSpace) {
        let slot_count = space.count_promised_slots(self.replica.store.get_durable_sequence());
        let bound = compute_bound(space.peak_slot_count.max(slot_count));
        space.peak_slot_count = slot_count;
        if 2 * bound < space.recorded_slot_count {
            self.set_bound(space, bound);
        }
    }

    pub fn set_bound(&self, space: &mut SessionSpace, slot_count: u32) {
        if let Some(owner) = space.get_owner()
            && slot_count != space.recorded_slot_count
        {
            space.recorded_slot_count = slot_count;
            let row_count = space.credits.count_rows().min(slot_count);
            self.record_space(owner.to_final_release(), ExpiredSpace { slot_count, row_count });
        }
    }

    /// Names the clients whose retained slots reduce the space for new blocks.
    pub fn describe_wait(&self) -> Option<String> {
        let Replica { store, cluster, .. } = &*self.replica;
        let withheld_slots = store.count_withheld_slots(SpaceClass::NewBlock);
        let (expired_slots, state) = (self.expired_slots.borrow(), cluster.state());
        let (client_name, volume_id) =
            expired_slots.list_clients().pop_first().filter(|_| withheld_slots > 0)?;
        Some(format!(
            "keeps space for the unfinished writes of {client_name:?} to volume {:?}; if that \
             client has stopped, open the volume again or detach it",
            state.get_volume(volume_id)?.name
        ))
    }

    fn erase_retentions(&self, releases: Vec<ReleaseExpiredSlots>) {
        if !releases.is_empty() {
            releases.into_iter().for_each(|key| self.record_space(key, ExpiredSpace::default()));
            self.apply_totals();
        }
    }

    fn record_space(&self, release: ReleaseExpiredSlots, space: ExpiredSpace) {
        self.replica.journal.append(Change::Reservation { release, space });
    }

    fn apply_totals(&self) {
        let space = self.expired_slots.borrow().sum_space();
        self.replica.store.set_expired_slots(space.slot_count);
        self.expired_space.set(space);
    }
}

/// Rounds up, so that a growing load takes few records.
fn compute_bound(slot_count: u32) -> u32 {
    if slot_count == 0 { 0 } else { slot_count.max(BLOCKS_PER_STRIPE as u32).next_power_of_two() }
}
