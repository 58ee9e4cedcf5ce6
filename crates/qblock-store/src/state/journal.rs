//! The node's metadata journal. Its records are log entries, so they share the order, the sync and
//! the sequence of block mutations.

use bytes::Bytes;

use super::State;
use super::overlay::ResidentKey;
use crate::format::{LogEntry, SnapshotLocation, compute_crc};
use crate::{JournalError, LogSequence};

impl State {
    pub fn append_journal(&mut self, record: Bytes) -> Result<LogSequence, JournalError> {
        let limit_bytes = self.log.log_bytes() / 16;
        if self.log.overlay.journal_bytes + record.len() as u64 > limit_bytes {
            return Err(JournalError::SnapshotRequired { limit_bytes });
        }
        self.log.check_space(record.len())?;
        let record_index = self.log.get_last_sequence().get();
        Ok(self.append_journal_entry(LogEntry::AppendJournal { record_index, record }))
    }

    pub fn replace_journal(&mut self, snapshot: Bytes) -> Result<LogSequence, JournalError> {
        let (snapshot_bytes, limit_bytes) =
            (snapshot.len() as u64, self.layout.snapshot_area_bytes);
        if snapshot_bytes > limit_bytes {
            return Err(JournalError::SnapshotTooLarge { snapshot_bytes, limit_bytes });
        }
        self.log.check_space(0)?;
        let area_index = match self.log.open_attachments.snapshot {
            Some((unwritten_area_index, _)) => unwritten_area_index,
            None => self.get_snapshot_location().map_or(0, |location| location.area_index ^ 1),
        };
        let (length_bytes, crc) = (snapshot.len() as u32, compute_crc(&snapshot));
        self.log.open_attachments.snapshot = Some((area_index, snapshot));
        Ok(self.append_journal_entry(LogEntry::ReplaceJournal {
            first_record_index: self.log.get_last_sequence().get(),
            location: Some(SnapshotLocation { area_index, length_bytes, crc }),
        }))
    }

    pub fn get_max_snapshot_bytes(&self) -> u64 {
        self.layout.snapshot_area_bytes
    }

    pub fn get_snapshot_location(&self) -> Option<SnapshotLocation> {
        match *self.log.overlay.resident.get(&ResidentKey::JournalSnapshot)?.entry {
            LogEntry::ReplaceJournal { location, .. } => location,
            _ => None,
        }
    }

    pub fn list_journal_records(&self) -> Vec<Bytes> {
        (self.log.overlay.resident.range(ResidentKey::JournalRecord(0)..))
            .filter_map(|(_, resident)| match &*resident.entry {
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
