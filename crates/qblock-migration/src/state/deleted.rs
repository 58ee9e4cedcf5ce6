//! The set of deleted volumes: the positive evidence that R11 requires before a drop.

use std::collections::BTreeMap;

use qblock_protocol::VolumeId;
use serde::{Deserialize, Serialize};

/// Volume identifiers stored as ranges, so the size is bounded by the number of live volumes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedVolumes {
    /// Maps the first identifier of each range to its last.
    ranges: BTreeMap<u32, u32>,
}

impl DeletedVolumes {
    pub fn contains(&self, volume_id: VolumeId) -> bool {
        self.contains_range(volume_id.get(), volume_id.get())
    }

    /// Returns the highest identifier in the set.
    pub fn last(&self) -> Option<VolumeId> {
        self.ranges.values().next_back().copied().map(VolumeId::new)
    }

    pub fn insert(&mut self, volume_id: VolumeId) {
        self.insert_range(volume_id.get(), volume_id.get());
    }

    /// Adds all identifiers of `other` and returns whether any was new.
    pub fn merge(&mut self, other: &Self) -> bool {
        let mut is_changed = false;
        for (&first, &last) in &other.ranges {
            if first <= last && !self.contains_range(first, last) {
                self.insert_range(first, last);
                is_changed = true;
            }
        }
        is_changed
    }

    fn contains_range(&self, first: u32, last: u32) -> bool {
        self.ranges.range(..=first).next_back().is_some_and(|(_, &end)| last <= end)
    }

    fn insert_range(&mut self, mut first: u32, mut last: u32) {
        while let Some((&start, &end)) = self.ranges.range(..=last.saturating_add(1)).next_back()
            && end.saturating_add(1) >= first
        {
            self.ranges.remove(&start);
            (first, last) = (first.min(start), last.max(end));
        }
        self.ranges.insert(first, last);
    }
}
