//! Reserved slots, which are released by `Drop`.

use std::cell::Cell;
use std::mem;
use std::rc::Rc;

/// Purpose of a reservation, which selects its limit on required and reserved slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpaceClass {
    /// Up to `high_water` without the `NewBlock` reservations, and up to `write_limit` with them.
    Cached,
    /// Up to `write_limit`. Also the class of credits.
    NewBlock,
    /// Up to `write_limit`.
    Relocation,
    /// Up to `repair_limit`.
    Repair,
    /// A client's overwrite of a payload that this node lacks. Up to `repair_limit`.
    MissedOverwrite,
    /// Everything but the overwrite and write-back shares.
    LastCopyRepair,
    /// Everything but the overwrite and write-back shares.
    AdmittedWrite,
    /// Like `Overwrite`, but under a new key, whose commit frees the slot of a lower layer.
    LayerOverwrite,
    /// Everything but the write-back share, also while use exceeds a lowered quota.
    Overwrite,
    /// Everything but the overwrite share, also while use exceeds a lowered quota.
    WriteBack,
}

impl SpaceClass {
    /// Returns whether the class may use the overwrite share, because its commit frees a slot.
    pub fn is_overwrite(self) -> bool {
        matches!(self, Self::Overwrite | Self::LayerOverwrite)
    }

    /// The other classes serve keys that a member holds already, whose rows R16 provides.
    pub(crate) fn needs_rows(self) -> bool {
        !matches!(self, Self::LastCopyRepair | Self::Overwrite | Self::WriteBack)
    }
}

/// Totals that the handles update. They are cells, so a handle can be dropped at any time.
#[derive(Debug, Default)]
pub(crate) struct ReservationTotals {
    pub reserved_slots: Cell<u32>,
    pub new_block_slots: Cell<u32>,
    pub overwrite_slots: Cell<u32>,
    pub layer_overwrite_slots: Cell<u32>,
    pub missed_overwrite_slots: Cell<u32>,
    /// Slots that are admitted, but whose reservation still waits for them to become free.
    pub waiting_slots: Cell<u32>,
    pub abandoned_count: Cell<u64>,
}

/// Slots that are admitted and physically free. `Reservation::default()` holds none.
#[derive(Debug, Default)]
pub struct Reservation {
    origin: Option<(Rc<ReservationTotals>, SpaceClass)>,
    slot_count: u32,
}

impl Reservation {
    pub(crate) fn new(totals: &Rc<ReservationTotals>, class: SpaceClass, slot_count: u32) -> Self {
        let mut reservation = Self { origin: Some((Rc::clone(totals), class)), slot_count: 0 };
        reservation.set_slot_count(slot_count);
        reservation
    }

    pub fn slot_count(&self) -> u32 {
        self.slot_count
    }

    pub(crate) fn is_layer_overwrite(&self) -> bool {
        matches!(self.origin, Some((_, SpaceClass::LayerOverwrite)))
    }

    /// Moves `slot_count` slots, or all if there are fewer, into a new reservation.
    #[must_use]
    pub fn split_off(&mut self, slot_count: u32) -> Self {
        let slot_count = slot_count.min(self.slot_count);
        self.slot_count -= slot_count;
        Self { origin: self.origin.clone(), slot_count }
    }

    /// Adds the slots of `other`, which must come from the same store.
    pub fn merge(&mut self, other: Self) {
        if self.slot_count == 0 {
            *self = other;
        } else {
            self.set_slot_count(self.slot_count + other.slot_count);
        }
    }

    fn set_slot_count(&mut self, slot_count: u32) {
        let previous_count = mem::replace(&mut self.slot_count, slot_count);
        if let Some((totals, class)) = &self.origin {
            let adjust_total = |total| total + slot_count - previous_count;
            totals.reserved_slots.update(adjust_total);
            match class {
                SpaceClass::NewBlock => totals.new_block_slots.update(adjust_total),
                SpaceClass::Overwrite => totals.overwrite_slots.update(adjust_total),
                SpaceClass::LayerOverwrite => totals.layer_overwrite_slots.update(adjust_total),
                SpaceClass::MissedOverwrite => totals.missed_overwrite_slots.update(adjust_total),
                _ => {}
            }
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set_slot_count(0);
    }
}

/// Counts slots as admitted while a reservation waits for them.
pub(crate) struct WaitingSlots {
    totals: Rc<ReservationTotals>,
    slot_count: u32,
}

impl WaitingSlots {
    pub fn new(totals: &Rc<ReservationTotals>, slot_count: u32) -> Self {
        totals.waiting_slots.update(|total| total + slot_count);
        Self { totals: Rc::clone(totals), slot_count }
    }
}

impl Drop for WaitingSlots {
    fn drop(&mut self) {
        self.totals.waiting_slots.update(|total| total - self.slot_count);
    }
}
