//! The counts from which a node sets and obeys pending limits (R15), and forecasts free space.

use qblock_protocol::{BlockKey, GroupId};

use crate::{SpaceClass, Store};

impl Store {
    /// Keeps `slot_count` slots from new blocks and relocations, for `SpaceClass::AdmittedWrite`. The
    /// space between the two limits counts toward them.
    pub fn set_expired_slots(&self, slot_count: u32) {
        self.engine.update_state(|state| state.space.expired_slots = slot_count);
    }

    /// Returns the slots that admitted writes can take once new blocks are refused.
    pub fn count_admitted_write_reserve(&self) -> u32 {
        self.engine.state().count_admitted_write_reserve()
    }

    /// Returns the accepted versions with a payload that are not known to be replicated.
    pub fn count_unreplicated_versions(&self) -> u32 {
        self.engine.state().index.totals().unreplicated_count
    }

    /// Returns the sum of all increases of [`Self::count_unreplicated_versions`].
    pub fn get_added_unreplicated_total(&self) -> u64 {
        self.engine.state().index.totals().added_unreplicated_total
    }

    /// Like [`Self::count_unreplicated_versions`], for some groups.
    pub fn sum_unreplicated_versions(&self, is_included: impl Fn(GroupId) -> bool) -> u32 {
        let state = self.engine.state();
        let counts = state.index.totals().unreplicated_counts.iter();
        counts.filter(|&(&group_id, _)| is_included(group_id)).map(|(_, count)| count).sum()
    }

    /// Returns the slots of `class` that are available once all reservations and pending versions
    /// have ended.
    pub fn count_settled_slots(&self, class: SpaceClass) -> u32 {
        self.engine.state().count_settled_slots(class)
    }

    /// Returns the slots that are reserved for relocations, repairs and admitted writes.
    pub fn count_incoming_slots(&self) -> u32 {
        let write_slots = self.count_write_reservations();
        let totals = &self.engine.state().space.totals;
        totals.reserved_slots.get() - totals.layer_overwrite_slots.get() - write_slots
    }

    /// Returns whether a further overwrite would take a slot from the new blocks.
    pub fn is_overwrite_share_used(&self) -> bool {
        self.engine.state().is_overwrite_share_used()
    }

    /// Returns the rows that keys without a payload can take, also from the free slots.
    pub fn count_obtainable_rows(&self) -> u32 {
        self.engine.state().count_obtainable_rows()
    }

    /// Returns the retained slots that `class` could otherwise take.
    pub fn count_withheld_slots(&self, class: SpaceClass) -> u32 {
        self.engine.state().count_withheld_slots(class)
    }

    /// Returns the slots that can be retained without taking any from another class.
    pub fn count_write_back_reserve(&self) -> u32 {
        self.engine.state().count_write_back_reserve()
    }

    /// Returns the slots that write-backs could take even if the filesystem filled up now.
    pub fn count_retainable_slots(&self) -> u32 {
        self.engine.state().count_retainable_slots()
    }

    /// Counts the slot of the pending `key` as one that was reserved as `LayerOverwrite`. This is not
    /// stored: the node repeats it after each open.
    pub fn mark_layer_overwrite(&self, key: BlockKey) {
        self.engine.update_state(|state| state.index.mark_layer_overwrite(key));
    }

    /// Counts staged blocks whose accept never came.
    pub fn record_abandoned_blocks(&self, block_count: usize) {
        self.engine.state().space.totals.abandoned_count.update(|count| count + block_count as u64);
    }
}
