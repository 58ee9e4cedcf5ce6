//! The receiver's decision on an offer of groups (R13).

use qblock_protocol::message::change::{ChangeReason, Offer};
use qblock_store::{SpaceClass, SpaceUsage};

pub(super) fn get_space_class(reason: ChangeReason) -> SpaceClass {
    match reason {
        ChangeReason::Replacement => SpaceClass::Repair,
        _ => SpaceClass::Relocation,
    }
}

/// What an offer changes on the receiver.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct OfferedSlots {
    /// Slots to reserve.
    pub missing_slots: u32,
    /// Surplus copies that become required.
    promoted_slots: u32,
    /// The part of `promoted_slots` that the join drops.
    outdated_slots: u32,
}

impl OfferedSlots {
    /// Adds a group of `slot_count` slots, of which the receiver holds `held_slots`.
    pub fn add_group(&mut self, slot_count: u32, held_slots: u32, is_surplus: bool) {
        self.missing_slots =
            self.missing_slots.saturating_add(slot_count.saturating_sub(held_slots));
        if is_surplus {
            self.promoted_slots = self.promoted_slots.saturating_add(held_slots);
            self.outdated_slots =
                self.outdated_slots.saturating_add(held_slots.saturating_sub(slot_count));
        }
    }

    /// `available_slots` is what the receiver's limit for the offer's reason leaves.
    pub fn is_admitted(self, offer: &Offer, usage: &SpaceUsage, available_slots: u32) -> bool {
        let added_slots = self.missing_slots.saturating_add(self.promoted_slots);
        // The sender cannot count the outdated copies, and would repeat its offer.
        let net_slots = added_slots - self.outdated_slots;
        let fill = (f64::from(usage.required_slots + usage.reserved_slots) + f64::from(net_slots))
            / f64::from(usage.capacity_slots);
        let is_too_full = net_slots > 0 && fill >= offer.max_fill;
        added_slots <= available_slots && !is_too_full
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::ReplicaSetChange;

    use super::{ChangeReason, Offer, OfferedSlots, SpaceUsage};
    use crate::test_support::create_member;

    /// The receiver has 40 of 100 slots required, and must stay below 50.
    fn is_admitted(slot_count: u32, surplus_slots: u32, available_slots: u32) -> bool {
        let offer = Offer {
            change: ReplicaSetChange { leaving: create_member(0), joining: create_member(1) },
            reason: ChangeReason::HighWater,
            groups: Vec::new(),
            max_fill: 0.5,
            is_deferrable: false,
            prefers_idle_receiver: false,
        };
        let usage = SpaceUsage { capacity_slots: 100, required_slots: 40, ..SpaceUsage::default() };
        let mut slots = OfferedSlots::default();
        slots.add_group(slot_count, surplus_slots, true);
        slots.is_admitted(&offer, &usage, available_slots)
    }

    #[test]
    fn refuses_offer_that_reaches_its_fill_or_exceeds_limit() {
        assert!(is_admitted(9, 0, 9));
        assert!(!is_admitted(10, 0, 50));
        assert!(!is_admitted(9, 0, 8));
    }

    #[test]
    fn counts_outdated_surplus_copies_against_limit_but_not_against_fill() {
        assert!(is_admitted(9, 30, 30));
        assert!(!is_admitted(9, 30, 29));
    }
}
