//! The node's metadata journal. Its records are log entries, so they share the order, the sync and
//! the sequence of block mutations.

use bytes::Bytes;
use qblock_protocol::{PAGE_BYTES, compute_state_space_bytes};

use super::State;
use super::overlay::ResidentKey;
use crate::format::{
    DIRECTORY_BYTES, FIRST_FILE_AREA_INDEX, LogEntry, SnapshotLocation, compute_crc,
};
use crate::{JournalError, LogSequence};

/// Compaction appends the records again in each cycle of the log, so a snapshot replaces them once
/// they exceed this multiple of its length, and at least the minimum.
const RECORD_BYTES_PER_SNAPSHOT_BYTE: u64 = 4;
const MIN_RECORD_LIMIT_BYTES: u64 = 1 << 20;

impl State {
    pub fn append_journal(&mut self, record: Bytes) -> Result<LogSequence, JournalError> {
        let snapshot_bytes =
            self.get_snapshot_location().map_or(0, |location| location.length_bytes);
        let limit_bytes = (RECORD_BYTES_PER_SNAPSHOT_BYTE * u64::from(snapshot_bytes))
            .max(MIN_RECORD_LIMIT_BYTES)
            .min(self.log.log_bytes() / 16);
        if self.log.overlay.journal_bytes + record.len() as u64 > limit_bytes {
            return Err(JournalError::SnapshotRequired { limit_bytes });
        }
        self.log.check_space(record.len())?;
        let record_index = self.log.get_last_sequence().get();
        Ok(self.append_journal_entry(LogEntry::AppendJournal { record_index, record }))
    }

    pub fn replace_journal(&mut self, snapshot: Bytes) -> Result<LogSequence, JournalError> {
        let snapshot_bytes = snapshot.len() as u64;
        // The controllers keep the state below a quarter of this, unless the quota was lowered since.
        let limit_bytes = self.compute_snapshot_limit(4);
        if snapshot_bytes > limit_bytes {
            return Err(JournalError::SnapshotTooLarge { snapshot_bytes, limit_bytes });
        }
        if snapshot_bytes > self.get_max_state_bytes() {
            let length_bytes =
                (snapshot_bytes + snapshot_bytes / 4).next_multiple_of(PAGE_BYTES as u64);
            self.space.required_snapshot_bytes = length_bytes;
            self.raise_snapshot_share(length_bytes);
            return Err(JournalError::SnapshotSpaceRequired { snapshot_bytes });
        }
        self.log.check_space(0)?;
        let mut area_index = match self.log.open_attachments.snapshot {
            Some((unwritten_area_index, _)) => unwritten_area_index,
            None => self.get_snapshot_location().map_or(0, |location| location.area_index ^ 1),
        };
        if snapshot_bytes > self.layout.snapshot_area_bytes {
            area_index |= FIRST_FILE_AREA_INDEX;
        }
        let (length_bytes, crc) = (snapshot.len() as u32, compute_crc(&snapshot));
        self.log.open_attachments.snapshot = Some((area_index, snapshot));
        self.is_snapshot_damaged = false;
        Ok(self.append_journal_entry(LogEntry::ReplaceJournal {
            first_record_index: self.log.get_last_sequence().get(),
            location: Some(SnapshotLocation { area_index, length_bytes, crc }),
        }))
    }

    pub fn get_max_snapshot_bytes(&self) -> u64 {
        self.layout.snapshot_area_bytes
    }

    /// Returns the size up to which the cluster state may grow. That space is allocated.
    pub fn get_max_state_bytes(&self) -> u64 {
        self.layout.snapshot_area_bytes.max(self.space.snapshot_file_bytes)
    }

    /// Has the slots give up the space for twice `state_bytes`, once that is near the limit.
    pub fn reserve_state_space(&mut self, state_bytes: u64) {
        let limit_bytes = self.compute_snapshot_limit(1);
        let length_bytes = limit_bytes.min(2 * state_bytes) / PAGE_BYTES as u64 * PAGE_BYTES as u64;
        if length_bytes.min(state_bytes + state_bytes / 3) > self.get_max_state_bytes() {
            self.raise_snapshot_share(length_bytes);
        }
    }

    /// Returns the length to which both snapshot files can grow now.
    pub fn plan_snapshot_files(&self) -> Option<u64> {
        let space = &self.space;
        let is_possible = |length_bytes: u64, limit_bytes| {
            length_bytes > space.snapshot_file_bytes
                && self.count_file_bytes() + 2 * (length_bytes - space.snapshot_file_bytes)
                    <= limit_bytes
        };
        let plans = [
            (
                space.snapshot_share_bytes,
                self.get_effective_quota_bytes().saturating_sub(DIRECTORY_BYTES),
            ),
            (space.required_snapshot_bytes, space.filesystem_limit_bytes.unwrap_or(u64::MAX)),
        ];
        plans.into_iter().find(|&(length, limit)| is_possible(length, limit)).map(|plan| plan.0)
    }

    fn compute_snapshot_limit(&self, factor: u64) -> u64 {
        (compute_state_space_bytes(self.space.quota_bytes) * factor)
            .max(self.layout.snapshot_area_bytes)
            .max(self.space.snapshot_file_bytes)
    }

    pub fn get_snapshot_location(&self) -> Option<SnapshotLocation> {
        match self.log.overlay.resident.get(&ResidentKey::JournalSnapshot)?.entry {
            LogEntry::ReplaceJournal { location, .. } => location,
            _ => None,
        }
    }

    pub fn list_journal_records(&self) -> Vec<Bytes> {
        (self.log.overlay.list_resident_entries().into_iter())
            .filter_map(|entry| match entry {
                LogEntry::AppendJournal { record, .. } => Some(record.clone()),
                _ => None,
            })
            .collect()
    }

    fn append_journal_entry(&mut self, entry: LogEntry) -> LogSequence {
        self.log.append(entry);
        let sequence = self.log.mark_reportable(None);
        self.log.request_sync(sequence);
        sequence
    }
}
