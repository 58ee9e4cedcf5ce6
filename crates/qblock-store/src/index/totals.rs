//! Counters and digests that each change of an entry updates, so that no query scans.

use std::collections::BTreeMap;
use std::ops::{Add, RangeInclusive, Sub};

use qblock_protocol::{BlockKey, GroupId, LayerId, PayloadStatus, RecordKind, VolumeId, guard};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Entry;
use crate::scope::{compute_bucket_index, compute_entry_digest};
use crate::{DIGEST_BUCKET_COUNT, EntryCounts};

/// What one entry adds to the totals. The default is that of a key without an entry.
#[derive(Clone, Copy, Default)]
pub(super) struct Contribution {
    pub counts: EntryCounts,
    pending_slots: u32,
    discarded_slots: u32,
    unreplicated_count: u32,
    digest: u64,
}

impl Contribution {
    #[inline]
    pub fn from_entry(key: BlockKey, entry: &Entry) -> Self {
        let state = entry.get_state();
        let counts = EntryCounts {
            entry_count: 1,
            slot_count: entry.count_slots(),
            tombstone_count: (state.record.kind == RecordKind::Tombstone).into(),
            absent_count: (state.record.kind == RecordKind::Absent).into(),
            pending_count: (!state.is_committed || state.prepared > state.ballot).into(),
            incomplete_count: (state.payload_status != PayloadStatus::Present).into(),
        };
        let pending_slots = counts.slot_count.saturating_sub(1);
        let discarded_slots = (counts.slot_count > 0
            && guard!("discard.count-pending-tombstones")
            && state.record.kind != RecordKind::Payload)
            .into();
        let (unreplicated_count, digest) =
            (entry.count_unreplicated(), compute_entry_digest(key, &state));
        Self { counts, pending_slots, discarded_slots, unreplicated_count, digest }
    }
}

impl Add for Contribution {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            counts: self.counts + other.counts,
            pending_slots: self.pending_slots + other.pending_slots,
            discarded_slots: self.discarded_slots + other.discarded_slots,
            unreplicated_count: self.unreplicated_count + other.unreplicated_count,
            digest: self.digest ^ other.digest,
        }
    }
}

struct GroupTotals {
    counts: EntryCounts,
    bucket_digests: [u64; DIGEST_BUCKET_COUNT],
}

const EMPTY_GROUP: GroupTotals =
    GroupTotals { counts: EntryCounts::ZERO, bucket_digests: [0; DIGEST_BUCKET_COUNT] };

#[derive(Default)]
pub(crate) struct Totals {
    pub required: EntryCounts,
    pub surplus: EntryCounts,
    pub cached_slots: u32,
    /// Slots of pending versions whose commit will free a predecessor.
    pub pending_slots: u32,
    /// Further slots that the commit of a pending record without payload will free.
    pub discarded_slots: u32,
    /// See [`Entry::count_unreplicated`]. The map has only the groups with such a version.
    pub unreplicated_count: u32,
    pub unreplicated_counts: FxHashMap<GroupId, u32>,
    /// The sum of all increases of `unreplicated_count`.
    pub added_unreplicated_total: u64,
    groups: FxHashMap<GroupId, Box<GroupTotals>>,
    /// The groups whose digests have changed since this set was last taken.
    pub changed_group_ids: FxHashSet<GroupId>,
    /// Counts required groups only, apart from a recount in progress.
    layers: BTreeMap<(VolumeId, LayerId), EntryCounts>,
}

impl Totals {
    pub fn get_group_counts(&self, group_id: GroupId) -> EntryCounts {
        self.get_group(group_id).counts
    }

    pub fn get_bucket_digests(&self, group_id: GroupId) -> [u64; DIGEST_BUCKET_COUNT] {
        self.get_group(group_id).bucket_digests
    }

    pub fn list_layer_counts(
        &self,
        volume_ids: RangeInclusive<VolumeId>,
    ) -> Vec<(VolumeId, LayerId, EntryCounts)> {
        let (first, last) = volume_ids.into_inner();
        (self.layers.range((first, LayerId::ZERO)..=(last, LayerId::MAX)))
            .map(|(&(volume_id, layer_id), &counts)| (volume_id, layer_id, counts))
            .collect()
    }

    pub(super) fn update_group(
        &mut self,
        group_id: GroupId,
        key: BlockKey,
        old: Contribution,
        new: Contribution,
    ) {
        self.pending_slots = self.pending_slots + new.pending_slots - old.pending_slots;
        self.discarded_slots = self.discarded_slots + new.discarded_slots - old.discarded_slots;
        if new.unreplicated_count != old.unreplicated_count {
            self.unreplicated_count =
                self.unreplicated_count + new.unreplicated_count - old.unreplicated_count;
            self.added_unreplicated_total +=
                u64::from(new.unreplicated_count.saturating_sub(old.unreplicated_count));
            let count = self.unreplicated_counts.entry(group_id).or_default();
            *count = *count + new.unreplicated_count - old.unreplicated_count;
            if *count == 0 {
                self.unreplicated_counts.remove(&group_id);
            }
        }
        let group = self.groups.entry(group_id).or_insert_with(|| Box::new(EMPTY_GROUP));
        // A commit mark leaves the digest unchanged, and then need not load its cache line.
        if old.digest != new.digest {
            let stripe_index = key.block_index.to_stripe_index();
            group.bucket_digests[compute_bucket_index(key.volume_id, stripe_index)] ^=
                old.digest ^ new.digest;
            self.changed_group_ids.insert(group_id);
        }
        group.counts = group.counts + new.counts - old.counts;
        if group.counts.entry_count == 0 {
            self.groups.remove(&group_id);
        }
    }

    pub(super) fn update_class(&mut self, is_surplus: bool, old: EntryCounts, new: EntryCounts) {
        let counts = if is_surplus { &mut self.surplus } else { &mut self.required };
        *counts = *counts + new - old;
    }

    pub(super) fn update_layer(&mut self, key: BlockKey, old: EntryCounts, new: EntryCounts) {
        let layer = self.layers.entry((key.volume_id, key.layer_id)).or_default();
        *layer = *layer + new - old;
        if layer.entry_count == 0 {
            self.layers.remove(&(key.volume_id, key.layer_id));
        }
    }

    fn get_group(&self, group_id: GroupId) -> &GroupTotals {
        self.groups.get(&group_id).map_or(&EMPTY_GROUP, Box::as_ref)
    }
}

impl EntryCounts {
    pub(super) const ZERO: Self = Self {
        entry_count: 0,
        slot_count: 0,
        tombstone_count: 0,
        absent_count: 0,
        pending_count: 0,
        incomplete_count: 0,
    };

    fn combine_fields(self, other: Self, operation: impl Fn(u32, u32) -> u32) -> Self {
        Self {
            entry_count: operation(self.entry_count, other.entry_count),
            slot_count: operation(self.slot_count, other.slot_count),
            tombstone_count: operation(self.tombstone_count, other.tombstone_count),
            absent_count: operation(self.absent_count, other.absent_count),
            pending_count: operation(self.pending_count, other.pending_count),
            incomplete_count: operation(self.incomplete_count, other.incomplete_count),
        }
    }
}

impl Add for EntryCounts {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine_fields(other, u32::add)
    }
}

impl Sub for EntryCounts {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine_fields(other, u32::sub)
    }
}
