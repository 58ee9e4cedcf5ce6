//! Admission of reservations (R13), and the file lengths that they require.

use std::rc::Rc;

use qblock_protocol::{Settings, guard};

use super::State;
use crate::format::Layout;
use crate::reservation::ReservationTotals;
use crate::{DropEvidence, Reservation, SpaceClass, SpaceUsage, WriteError};

/// Each share of the recovery reserve is at least this fraction of the capacity.
const SLOTS_PER_SHARE_SLOT: u32 = 200;
/// Copies that one attempt to reserve demotes at most.
const MAX_DEMOTION_BATCH: u32 = 256;
/// Growth steps by which the files stay ahead of their use.
pub(super) const HEADROOM_STEPS: u32 = 2;
/// Within its configured bounds, a growth step is this fraction of the used slots.
const USED_SLOTS_PER_STEP_SLOT: u32 = 8;

#[derive(Default)]
pub(crate) struct Space {
    pub settings: Settings,
    pub totals: Rc<ReservationTotals>,
    /// The total length that the filesystem provides for the files, once it is known.
    pub(super) filesystem_limit_bytes: Option<u64>,
    /// Whether the filesystem has refused to extend a file, and has had no free space since.
    pub is_growth_refused: bool,
    /// Slots that stay free for write-back. Its share counts toward them.
    pub retained_slots: u32,
    /// Rows that stay free for keys that partners hold or may create. `None` until the node has
    /// restored its grants.
    pub granted_rows: Option<u32>,
    /// The part of `granted_rows` that only the return of a partner can free.
    pub withheld_rows: u32,
    /// Slots that stay free for the third copies of groups that lack a member (R18).
    pub missing_copy_slots: u32,
    /// Reservations that silent clients have lost, and on which their writes may still rely (R2).
    pub expired_slots: u32,
    /// Whether the node copies groups that lack a member, whose rows count as a repair.
    pub is_replacing: bool,
    /// Length of each of the two snapshot files.
    pub snapshot_file_bytes: u64,
    /// The part of the quota that each of them has, and to which it grows once the slots have left it.
    pub(super) snapshot_share_bytes: u64,
    /// The length that a refused snapshot needs, even if the files then exceed the quota.
    pub(super) required_snapshot_bytes: u64,
    pub(super) quota_bytes: u64,
    /// The division of the effective quota. The table's share is at least its present length.
    pub(super) quota_slots: u32,
    pub(super) table_share_rows: u32,
    /// The table's share while it has no more keys without payload than slots.
    pub(super) base_rows: u32,
    /// Largest numbers of slots and rows for which a caller waits until the files have grown.
    pub awaited_slots: u32,
    pub awaited_rows: u32,
}

/// The next length for one of the files.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Growth {
    Table {
        row_count: u32,
    },
    /// Like `Table`, but for rows that nothing waits for.
    TablePreallocation {
        row_count: u32,
    },
    Data {
        slot_count: u32,
    },
}

impl State {
    pub fn get_usage(&self) -> SpaceUsage {
        let totals = self.index.totals();
        SpaceUsage {
            quota_bytes: self.space.quota_bytes,
            effective_quota_bytes: self.get_effective_quota_bytes(),
            file_bytes: self.count_file_bytes(),
            table_bytes: Layout::compute_table_bytes(self.rows.capacity()),
            capacity_slots: self.get_capacity_slots(),
            required_slots: totals.required.slot_count,
            surplus_slots: totals.surplus.slot_count,
            cached_slots: totals.cached_slots,
            reserved_slots: self.count_reserved_slots(),
            retained_slots: self.space.retained_slots,
            missing_copy_slots: self.space.missing_copy_slots,
            unreferenced_slots: self.slots.allocator.used_count() - self.count_copy_slots(),
            row_count: self.rows.used_count(),
            granted_row_count: self.space.granted_rows.unwrap_or(0),
            allocated_row_count: self.rows.capacity(),
            base_row_count: self.space.base_rows,
            max_row_count: self.get_max_row_count(),
        }
    }

    pub fn count_available_slots(&self, class: SpaceClass) -> u32 {
        let slot_count = self.count_slots_below_limit(class);
        if class.needs_rows() { slot_count.min(self.count_available_rows()) } else { slot_count }
    }

    pub(super) fn count_slots_below_limit(&self, class: SpaceClass) -> u32 {
        let mut admitted_slots = self.count_admitted_slots() + self.count_withheld_slots(class);
        // Overwrites use their own share. Continuous ones would otherwise starve the last new blocks.
        if class == SpaceClass::NewBlock && guard!("space.new-blocks-ignore-overwrites") {
            admitted_slots = admitted_slots.saturating_sub(self.count_used_overwrite_share());
        }
        self.get_slot_limit(class).saturating_sub(admitted_slots + self.count_repair_slots(class))
    }

    /// Returns the slots that `class` leaves to the copies that this node or its partners lack (R18).
    pub(super) fn count_repair_slots(&self, class: SpaceClass) -> u32 {
        match class {
            SpaceClass::NewBlock | SpaceClass::Relocation => {
                guard!(
                    "R18.withhold-space",
                    self.space.missing_copy_slots + self.index.totals().required.incomplete_count,
                    else 0
                )
            }
            _ => 0,
        }
    }

    /// Returns the retained and expired slots that do not fit between the limit of `class` and the
    /// two shares.
    pub fn count_withheld_slots(&self, class: SpaceClass) -> u32 {
        let mut excess_slots = self.count_excess_retained_slots();
        if matches!(class, SpaceClass::NewBlock | SpaceClass::Relocation) {
            excess_slots += self.space.expired_slots;
        }
        if excess_slots == 0 || class.is_overwrite() || class == SpaceClass::WriteBack {
            return 0;
        }
        (self.get_slot_limit(class) + excess_slots)
            .saturating_sub(self.get_slot_limit(SpaceClass::AdmittedWrite))
    }

    /// Returns the retained slots that do not fit the write-back share. One slot of the share stays
    /// free for the write-back of overwrites, each of which frees a slot when it commits.
    pub(super) fn count_excess_retained_slots(&self) -> u32 {
        (self.space.retained_slots + 1)
            .saturating_sub(self.get_share_slots(self.get_capacity_slots()))
    }

    pub(super) fn count_used_overwrite_share(&self) -> u32 {
        let totals = &self.space.totals;
        let reserved_slots = totals.overwrite_slots.get() + totals.layer_overwrite_slots.get();
        let slot_count = reserved_slots + self.index.totals().pending_slots;
        slot_count.min(self.get_share_slots(self.get_capacity_slots()))
    }

    pub fn check_admission(&self, class: SpaceClass, slot_count: u32) -> Result<(), WriteError> {
        self.log.check_failure()?;
        let available_slots = self.count_available_slots(class);
        if slot_count > available_slots {
            return Err(WriteError::OutOfSpace {
                class,
                requested_slots: slot_count,
                available_slots,
                capacity_slots: self.get_capacity_slots(),
                is_reclamation_expected: self
                    .is_reclamation_expected(class, slot_count - available_slots),
            });
        }
        Ok(())
    }

    pub fn try_reserve(
        &mut self,
        class: SpaceClass,
        slot_count: u32,
    ) -> Result<Reservation, WriteError> {
        self.check_admission(class, slot_count)?;
        if slot_count == 0 {
            return Ok(Reservation::default());
        }
        let has_rows = !class.needs_rows() || self.request_rows(slot_count);
        if !(self.request_slots(class, slot_count) && has_rows) {
            return Err(WriteError::Busy { resource: "free slots" });
        }
        let reservation = Reservation::new(&self.space.totals, class, slot_count);
        self.assert_reservations(class);
        Ok(reservation)
    }

    /// Each reserved slot is free in the data file (R2), and only a write-back takes its share (R15).
    /// Above a lowered quota, an overwrite may take it too.
    fn assert_reservations(&self, class: SpaceClass) {
        let (allocator, capacity_slots) = (&self.slots.allocator, self.get_capacity_slots());
        let kept_slots = self.get_share_slots(capacity_slots) + self.count_excess_retained_slots();
        assert!(
            self.get_reserved_slots() <= allocator.count_free()
                && (class.is_overwrite()
                    || class == SpaceClass::WriteBack
                    || self.count_admitted_slots() + kept_slots <= capacity_slots),
            "a reservation of class={class:?} leaves too few slots: {:?}",
            self.get_usage()
        );
    }

    /// Gives the table the space of free slots if it needs that. A full-length data file then
    /// exceeds its share, and shrinks before the table grows.
    pub fn raise_table_share(&mut self) {
        if let Some(row_count) = self.plan_table_share() {
            self.space.table_share_rows = row_count;
            self.divide_quota();
        }
    }

    pub fn plan_growth(&self) -> Option<Growth> {
        let (step_slots, file_slots) =
            (self.get_growth_step_slots(), self.slots.allocator.capacity());
        let demanded_slots = self.slots.allocator.used_count()
            + self.count_reserved_slots()
            + self.count_excess_retained_slots()
            + self.space.awaited_slots;
        let headroom_slots = HEADROOM_STEPS * step_slots
            + self.count_reserve_slots(SpaceClass::NewBlock, demanded_slots);
        // An empty store needs its shares too, in case the filesystem fills up before its first write.
        let mut slot_count =
            file_slots.max(self.get_capacity_slots().min(2 * self.config.reserve_share_slots));
        if demanded_slots > 0 && demanded_slots + headroom_slots > file_slots {
            slot_count = (file_slots + step_slots).min(self.get_capacity_slots());
        }
        // The table grows first, so that a full filesystem leaves every slot its rows.
        if let Some(row_count) = self.plan_table_growth(self.count_required_rows(slot_count)) {
            return Some(Growth::Table { row_count });
        }
        if slot_count > file_slots {
            return Some(Growth::Data { slot_count });
        }
        let row_count = self.plan_table_growth(self.count_preallocated_rows())?;
        Some(Growth::TablePreallocation { row_count })
    }

    /// A step takes several syncs in sequence, so its size limits the rate at which a node can fill.
    pub fn get_growth_step_slots(&self) -> u32 {
        (self.slots.allocator.used_count() / USED_SLOTS_PER_STEP_SLOT)
            .min(self.config.max_growth_step_slots)
            .max(self.config.growth_step_slots)
    }

    /// Records that a file has durably grown.
    pub fn complete_growth(&mut self, growth: Growth) {
        match growth {
            Growth::Table { row_count } | Growth::TablePreallocation { row_count } => {
                self.rows.set_capacity(row_count);
            }
            Growth::Data { slot_count } => self.slots.allocator.set_capacity(slot_count),
        }
        self.divide_quota();
    }

    pub fn is_above_quota(&self) -> bool {
        self.slots.allocator.capacity() > self.space.quota_slots
    }

    /// Returns the number of slots to which the data file can shrink at present.
    pub fn get_shrink_target(&self) -> u32 {
        let quota_slots = self.space.quota_slots;
        // A crash can undo the release of a slot.
        let released_slots = self.slots.allocator.used_count() - self.count_copy_slots();
        let mut needed_slots = self.count_admitted_slots()
            + self.count_excess_retained_slots()
            + guard!("R15.shrink-awaits-durable-release", released_slots, else 0)
            + self.count_reserve_slots(SpaceClass::AdmittedWrite, quota_slots);
        if needed_slots > quota_slots {
            // Until relocation catches up, overwrites get as much space as on a full node.
            needed_slots += (needed_slots / 64).min(needed_slots - quota_slots);
        }
        quota_slots.max(needed_slots).max(self.count_copy_slots() + self.get_reserved_slots())
    }

    /// Returns whether `slot_count` admitted slots are free. Otherwise starts to free or add them.
    fn request_slots(&mut self, class: SpaceClass, slot_count: u32) -> bool {
        let file_slots = self.slots.allocator.capacity();
        let reserved_slots = self.get_reserved_slots() + slot_count;
        let admitted_slots =
            self.count_admitted_slots() + self.count_excess_retained_slots() + slot_count;
        // The file must also contain the recovery reserve, in case the filesystem fills up next.
        let can_grow = file_slots < self.get_capacity_slots();
        let lacks_reserve = can_grow
            && admitted_slots + self.count_reserve_slots(class, admitted_slots) > file_slots;
        if !lacks_reserve && self.slots.allocator.count_free() >= reserved_slots {
            return true;
        }
        if can_grow {
            self.space.awaited_slots = self.space.awaited_slots.max(slot_count);
            return false;
        }
        for _ in 0..MAX_DEMOTION_BATCH {
            if self.count_copy_slots() + self.count_reserved_slots() + slot_count <= file_slots {
                break;
            }
            let oldest = self.index.select_oldest_copies(1).pop();
            if oldest.is_none_or(|oldest| self.drop_copy(oldest, DropEvidence::Demotion).is_err()) {
                break;
            }
        }
        self.log.request_proof(self.log.get_last_sequence());
        false
    }

    fn is_reclamation_expected(&self, class: SpaceClass, lacking_slots: u32) -> bool {
        let excess_slots = self.count_admitted_slots().saturating_sub(self.get_slot_limit(class));
        let totals = self.index.totals();
        let transient_slots =
            self.get_reserved_slots() + totals.pending_slots + totals.discarded_slots;
        // The missing copies are counted twice while they are being restored.
        transient_slots + self.count_withheld_slots(class) + self.space.missing_copy_slots
            >= excess_slots.saturating_add(lacking_slots)
    }

    /// Returns the number of required and reserved slots up to which `class` is admitted.
    pub fn get_slot_limit(&self, class: SpaceClass) -> u32 {
        let (capacity_slots, settings) = (self.get_capacity_slots(), &self.space.settings);
        let total_slots = capacity_slots.max(self.slots.allocator.capacity());
        let share_slots = self.get_share_slots(capacity_slots);
        let unused_overwrite_slots = share_slots - self.count_used_overwrite_share();
        let fraction = match class {
            // Credits are mostly unspent, so they must not use up the space below high water.
            SpaceClass::Cached => {
                let high_water_slots = (f64::from(capacity_slots) * settings.high_water) as u32;
                return (high_water_slots + self.space.totals.new_block_slots.get())
                    .min(self.get_slot_limit(SpaceClass::NewBlock));
            }
            SpaceClass::NewBlock | SpaceClass::Relocation => settings.write_limit,
            SpaceClass::Repair | SpaceClass::MissedOverwrite => settings.repair_limit,
            SpaceClass::LastCopyRepair | SpaceClass::AdmittedWrite => 1.0,
            SpaceClass::Overwrite | SpaceClass::LayerOverwrite => {
                let share_limit = self.count_admitted_slots() + unused_overwrite_slots;
                let write_back_slots = share_slots + self.count_excess_retained_slots();
                return total_slots
                    .saturating_sub(write_back_slots)
                    .max(share_limit.min(total_slots));
            }
            SpaceClass::WriteBack => return total_slots.saturating_sub(unused_overwrite_slots),
        };
        self.compute_slot_limit(class, fraction, capacity_slots)
    }

    pub fn compute_write_limit(&self, capacity_slots: u32) -> f64 {
        let fraction = self.space.settings.write_limit;
        let slot_limit = self.compute_slot_limit(SpaceClass::NewBlock, fraction, capacity_slots);
        f64::from(slot_limit) / f64::from(capacity_slots.max(1))
    }

    fn compute_slot_limit(&self, class: SpaceClass, fraction: f64, capacity_slots: u32) -> u32 {
        ((f64::from(capacity_slots) * fraction) as u32)
            .min(capacity_slots.saturating_sub(self.count_reserve_slots(class, capacity_slots)))
    }

    /// Returns the floor on the slots that `class` leaves to more urgent classes.
    fn count_reserve_slots(&self, class: SpaceClass, capacity_slots: u32) -> u32 {
        let share_slots = self.get_share_slots(capacity_slots);
        match class {
            SpaceClass::Cached | SpaceClass::NewBlock | SpaceClass::Relocation => 3 * share_slots,
            SpaceClass::Repair | SpaceClass::MissedOverwrite => 2 * share_slots + share_slots / 2,
            SpaceClass::LastCopyRepair | SpaceClass::AdmittedWrite => 2 * share_slots,
            SpaceClass::Overwrite | SpaceClass::LayerOverwrite | SpaceClass::WriteBack => {
                share_slots
            }
        }
    }

    pub(super) fn get_share_slots(&self, capacity_slots: u32) -> u32 {
        self.config.reserve_share_slots.max(capacity_slots / SLOTS_PER_SHARE_SLOT)
    }

    pub(super) fn get_capacity_slots(&self) -> u32 {
        if self.space.is_growth_refused {
            return self.space.quota_slots.min(self.slots.allocator.capacity());
        }
        self.space.quota_slots
    }

    fn get_reserved_slots(&self) -> u32 {
        self.space.totals.reserved_slots.get()
    }

    pub(super) fn count_admitted_slots(&self) -> u32 {
        self.index.totals().required.slot_count + self.count_reserved_slots()
    }

    /// Returns the slots of all reservations, including those that still wait.
    fn count_reserved_slots(&self) -> u32 {
        self.get_reserved_slots() + self.space.totals.waiting_slots.get()
    }

    fn count_copy_slots(&self) -> u32 {
        let totals = self.index.totals();
        totals.required.slot_count + totals.surplus.slot_count + totals.cached_slots
    }
}
