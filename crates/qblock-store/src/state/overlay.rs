//! The contents of the log that the record table and the slots do not hold yet.
//!
//! Appending and recovery both go through [`Overlay::apply_entry`], and nothing else reads the log.

use std::ops::{Range, RangeInclusive};

use hashlink::LinkedHashMap;
use qblock_protocol::{BlockKey, PageMask, Pages, Version};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::LogSequence;
use crate::format::{Checksums, LogEntry, PendingPayload, Row, RowHeader, RowIndex, SlotIndex};

/// A row that differs from the table. Only its changed checksums are known.
pub(crate) struct DirtyRow {
    /// Boxed, so that compaction scans the positions without loading the rows.
    pub row: Box<Row>,
    /// Position of the oldest frame that recovery needs to rebuild `row`.
    pub position: u64,
}

/// The pages of one committed patch that no later patch has replaced.
#[derive(Clone)]
pub(crate) struct PatchFragment {
    pub current: PageMask,
    pub pages: Pages,
    /// Position of the frame that holds `pages`.
    pub position: u64,
    /// Sequence of the entry that applied the patch.
    pub sequence: LogSequence,
}

/// Committed pages that are not in their slot yet. The fragments' `current` masks are disjoint.
pub(crate) struct DirtySlot {
    pub slot_index: SlotIndex,
    pub fragments: Vec<PatchFragment>,
    /// Lowest position of the fragments. It is here so that compaction scans without loading them.
    oldest_position: u64,
}

impl DirtySlot {
    pub fn get_oldest_position(&self) -> u64 {
        self.oldest_position
    }

    /// Removes `pages` from the fragments whose sequence is in `sequences`.
    fn remove_pages(&mut self, pages: PageMask, sequences: RangeInclusive<LogSequence>) {
        self.fragments.retain_mut(|fragment| {
            if sequences.contains(&fragment.sequence) {
                fragment.current = fragment.current & !pages;
            }
            !fragment.current.is_empty()
        });
        let positions = self.fragments.iter().map(|fragment| fragment.position);
        self.oldest_position = positions.min().unwrap_or(u64::MAX);
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum ResidentKey {
    Pending(BlockKey, Version),
    JournalSnapshot,
    JournalRecord(u64),
}

/// An entry that is stored only in the log. Compaction appends it again before truncating it.
pub(crate) struct ResidentEntry {
    pub entry: LogEntry,
    pub position: u64,
    pub encoded_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Overlay {
    pub rows: FxHashMap<RowIndex, DirtyRow>,
    pub slots: FxHashMap<RowIndex, DirtySlot>,
    /// In the order of their positions.
    pub resident: LinkedHashMap<ResidentKey, ResidentEntry, FxBuildHasher>,
    /// Encoded length of the resident pending versions.
    pub pending_bytes: u64,
    /// Encoded length of the resident journal entries.
    pub journal_bytes: u64,
}

impl Overlay {
    pub fn count_resident_bytes(&self) -> u64 {
        self.pending_bytes + self.journal_bytes
    }

    /// Returns the resident entries in the order of their keys.
    pub fn list_resident_entries(&self) -> Vec<&LogEntry> {
        let mut entries = Vec::from_iter(&self.resident);
        entries.sort_unstable_by_key(|&(key, _)| key);
        entries.into_iter().map(|(_, resident)| &resident.entry).collect()
    }

    /// Frees the capacity that a burst left behind, which every scan would visit.
    pub fn release_capacity(&mut self) {
        self.rows.shrink_to(4 * self.rows.len());
        self.slots.shrink_to(4 * self.slots.len());
    }

    /// Applies `entry`, which has `sequence` and is in the frame at `position`.
    pub fn apply_entry(
        &mut self,
        entry: LogEntry,
        encoded_bytes: usize,
        position: u64,
        sequence: LogSequence,
    ) {
        let resident_key = match entry {
            LogEntry::WriteSlot { .. } | LogEntry::CopyBlock { .. } => return,
            LogEntry::PutRow { row_index, header, ref checksums } => {
                return self.update_row(row_index, Some(header), checksums, position, sequence);
            }
            LogEntry::ClearRow { row_index } => {
                // Only the row map records that the row is free.
                self.rows.remove(&row_index);
                self.slots.remove(&row_index);
                return;
            }
            LogEntry::RemovePending { key, version } => {
                return self.set_resident(ResidentKey::Pending(key, version), None);
            }
            LogEntry::ApplyPatch { key, version, row_index, slot_index } => {
                let resident_key = ResidentKey::Pending(key, version);
                return self.apply_patch(resident_key, row_index, slot_index, sequence);
            }
            LogEntry::PutPending { key, ref pending } => {
                ResidentKey::Pending(key, pending.record.version)
            }
            LogEntry::AppendJournal { record_index, .. } => {
                ResidentKey::JournalRecord(record_index)
            }
            LogEntry::ReplaceJournal { first_record_index, .. } => {
                self.remove_journal_records(0..first_record_index);
                ResidentKey::JournalSnapshot
            }
        };
        let encoded_bytes = encoded_bytes as u64;
        self.set_resident(resident_key, Some(ResidentEntry { entry, position, encoded_bytes }));
    }

    fn update_row(
        &mut self,
        row_index: RowIndex,
        header: Option<RowHeader>,
        change: &Checksums,
        position: u64,
        sequence: LogSequence,
    ) {
        let slot_index = header.and_then(|header| header.slot_index);
        if self.slots.get(&row_index).is_some_and(|slot| Some(slot.slot_index) != slot_index) {
            self.slots.remove(&row_index);
        }
        let create_row = || DirtyRow { row: Box::default(), position };
        let dirty = self.rows.entry(row_index).or_insert_with(create_row);
        if slot_index.is_none() || (dirty.row.checksums.known & !change.known).is_empty() {
            (*dirty.row, dirty.position) = (Row::default(), position);
        }
        dirty.row.sequence = sequence;
        dirty.row.header = header;
        dirty.row.checksums.apply_change(change);
    }

    fn apply_patch(
        &mut self,
        resident_key: ResidentKey,
        row_index: RowIndex,
        slot_index: SlotIndex,
        sequence: LogSequence,
    ) {
        // In recovery the patch can precede the log's tail. Its pages are then in the slot.
        if let Some(resident) = self.resident.get(&resident_key)
            && let LogEntry::PutPending { pending, .. } = &resident.entry
            && let PendingPayload::Patch { changed, pages, .. } = &pending.payload
        {
            let empty_slot = DirtySlot { slot_index, fragments: Vec::new(), oldest_position: 0 };
            let slot = self.slots.entry(row_index).or_insert(empty_slot);
            let (current, position) = (pages.mask(), resident.position);
            slot.fragments.reserve_exact(1);
            slot.fragments.push(PatchFragment {
                current,
                pages: pages.clone(),
                position,
                sequence,
            });
            slot.remove_pages(*changed, LogSequence(0)..=LogSequence(sequence.0 - 1));
            if slot.fragments.is_empty() {
                self.slots.remove(&row_index);
            }
        }
    }

    /// Removes `pages` from the row's fragments whose sequence is in `sequences`.
    pub fn remove_pages(
        &mut self,
        row_index: RowIndex,
        pages: PageMask,
        sequences: RangeInclusive<LogSequence>,
    ) {
        if let Some(slot) = self.slots.get_mut(&row_index) {
            slot.remove_pages(pages, sequences);
            if slot.fragments.is_empty() {
                self.slots.remove(&row_index);
            }
        }
    }

    fn remove_journal_records(&mut self, record_indexes: Range<u64>) {
        self.resident.retain_with_order(|key, resident| {
            let is_removed =
                matches!(key, ResidentKey::JournalRecord(index) if record_indexes.contains(index));
            self.journal_bytes -= if is_removed { resident.encoded_bytes } else { 0 };
            !is_removed
        });
        self.resident.shrink_to_fit();
    }

    fn set_resident(&mut self, key: ResidentKey, new: Option<ResidentEntry>) {
        let total_bytes = match key {
            ResidentKey::Pending(..) => &mut self.pending_bytes,
            ResidentKey::JournalSnapshot | ResidentKey::JournalRecord(_) => &mut self.journal_bytes,
        };
        let old = match new {
            Some(new) => {
                *total_bytes += new.encoded_bytes;
                self.resident.insert(key, new)
            }
            None => self.resident.remove(&key),
        };
        *total_bytes -= old.map_or(0, |old| old.encoded_bytes);
    }
}
