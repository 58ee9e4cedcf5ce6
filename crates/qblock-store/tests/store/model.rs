//! A model of what a store must report, without slots, log or table.

use std::collections::BTreeMap;

use bytes::Bytes;
use qblock_protocol::{Ballot, BlockKey, BlockState, PayloadStatus, Record, RecordKind};

#[derive(Clone, Copy, Debug)]
pub struct ModelVersion {
    pub ballot: Ballot,
    pub record: Record,
    pub has_payload: bool,
    pub is_replicated: bool,
}

#[derive(Clone, Debug, Default)]
pub struct ModelEntry {
    pub prepared: Ballot,
    pub committed_ballot: Option<Ballot>,
    /// The versions that no commit has superseded, in ballot order (R11).
    pub versions: Vec<ModelVersion>,
    /// Like `versions`, for those that are persisted and not accepted.
    pub persisted_versions: Vec<ModelVersion>,
}

impl ModelEntry {
    pub fn get_state(&self) -> BlockState {
        let mut state = BlockState::UNWRITTEN;
        if let Some(&ModelVersion { ballot, record, has_payload, is_replicated }) =
            self.versions.last()
        {
            state = BlockState { ballot, record, ..state };
            state.is_committed = self.committed_ballot == Some(ballot);
            state.is_replicated = is_replicated && !state.is_committed;
            if record.kind == RecordKind::Payload && !has_payload {
                state.payload_status = PayloadStatus::Missing;
            }
        }
        let prepared = (self.persisted_versions.last())
            .map_or(self.prepared, |persisted| persisted.ballot.max(self.prepared));
        if prepared > state.ballot {
            state.prepared = prepared;
        }
        state
    }

    pub fn iter_stored_versions(&self) -> impl Iterator<Item = &ModelVersion> {
        self.versions.iter().chain(&self.persisted_versions)
    }

    pub fn apply_commit(&mut self, ballot: Ballot) {
        self.versions.retain(|version| version.ballot >= ballot);
        self.persisted_versions.retain(|version| version.ballot > ballot);
        self.committed_ballot = Some(ballot);
    }
}

#[derive(Clone, Debug, Default)]
pub struct Model {
    pub entries: BTreeMap<BlockKey, ModelEntry>,
    pub journal_snapshot: Option<Bytes>,
    pub journal_records: Vec<Bytes>,
}

impl Model {
    pub fn list_entries(&self) -> Vec<(BlockKey, BlockState)> {
        self.entries.iter().map(|(&key, entry)| (key, entry.get_state())).collect()
    }

    pub fn get_committed_record(&self, key: BlockKey) -> Option<Record> {
        let entry = self.entries.get(&key)?;
        entry.committed_ballot.map(|_| entry.versions[0].record)
    }
}
