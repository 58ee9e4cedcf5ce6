//! Slots that a waiting write or a write-back can count on.

use super::State;
use crate::SpaceClass;

impl State {
    /// Returns the slots of `class` that are available once all reservations and pending versions
    /// have ended.
    pub fn count_settled_slots(&self, class: SpaceClass) -> u32 {
        let totals = self.index.totals();
        // The pending versions include those of surplus groups.
        let transient_slots = totals.pending_slots + totals.discarded_slots;
        let settled_slots = totals.required.slot_count.saturating_sub(transient_slots);
        if !class.is_overwrite() {
            return self.get_slot_limit(class).saturating_sub(
                settled_slots + self.count_withheld_slots(class) + self.count_repair_slots(class),
            );
        }
        let capacity_slots = self.get_capacity_slots();
        let free_slots =
            capacity_slots.max(self.slots.allocator.capacity()).saturating_sub(settled_slots);
        let share_slots = self.get_share_slots(capacity_slots);
        (free_slots.saturating_sub(share_slots + self.count_excess_retained_slots()))
            .max(share_slots.min(free_slots))
    }

    pub fn is_overwrite_share_used(&self) -> bool {
        self.count_used_overwrite_share() == self.get_share_slots(self.get_capacity_slots())
    }

    /// Returns the slots that admitted writes can take once new blocks are refused.
    pub fn count_admitted_write_reserve(&self) -> u32 {
        self.get_slot_limit(SpaceClass::AdmittedWrite).saturating_sub(
            self.get_slot_limit(SpaceClass::NewBlock) + self.count_excess_retained_slots(),
        )
    }

    /// Returns the slots that can be retained without taking any from another class.
    pub fn count_write_back_reserve(&self) -> u32 {
        self.get_share_slots(self.get_capacity_slots()).saturating_sub(1)
    }

    /// Returns the slots that write-backs could take even if the filesystem filled up now.
    pub fn count_retainable_slots(&self) -> u32 {
        let file_slots = self.slots.allocator.capacity();
        let unused_overwrite_slots =
            self.get_share_slots(file_slots).saturating_sub(self.count_used_overwrite_share());
        (file_slots.saturating_sub(self.count_admitted_slots() + unused_overwrite_slots))
            .min(self.count_available_slots(SpaceClass::WriteBack))
            .saturating_sub(1)
    }
}
