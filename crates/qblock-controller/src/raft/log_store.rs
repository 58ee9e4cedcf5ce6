//! openraft's log interface on top of [`Storage`].

use std::io;
use std::ops::RangeBounds;
use std::rc::Rc;

use bytes::Bytes;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::alias::{LogIdOf, VoteOf};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};

use super::TypeConfig;
use super::database::Mutation;
use super::entry::{self, Entry, encode_entry};
use super::storage::Storage;

/// A batch for replication ends before it exceeds this size, unless it has only one entry.
const MAX_BATCH_BYTES: usize = 2 << 20;

type LogId = LogIdOf<TypeConfig>;

#[derive(Clone)]
pub(super) struct LogStore(pub Rc<Storage>);

fn decode_entry(bytes: &Bytes) -> io::Result<Entry> {
    entry::decode_entry(bytes).map_err(io::Error::other)
}

impl RaftLogReader<TypeConfig> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64>>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        self.0
            .borrow_contents()
            .entries
            .range(range)
            .map(|(_, bytes)| decode_entry(bytes))
            .collect()
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (mut entries, mut batch_bytes) = (Vec::new(), 0);
        for (_, bytes) in self.0.borrow_contents().entries.range(start..end) {
            batch_bytes += bytes.len();
            if batch_bytes > MAX_BATCH_BYTES && !entries.is_empty() {
                break;
            }
            entries.push(decode_entry(bytes)?);
        }
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<TypeConfig>>> {
        Ok(self.0.borrow_metadata().vote)
    }
}

impl RaftLogStorage<TypeConfig> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<TypeConfig>> {
        let last_purged_log_id = self.0.borrow_metadata().purged;
        let last_entry = self.0.borrow_contents().entries.values().next_back().map(decode_entry);
        let last_log_id = last_entry.transpose()?.map(|entry| entry.log_id).or(last_purged_log_id);
        Ok(LogState { last_purged_log_id, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<TypeConfig>) -> io::Result<()> {
        self.0.write_vote(*vote).await
    }

    /// The value becomes durable later. A restarted follower may therefore serve an earlier state,
    /// which its readers' merge ignores. A leader serves nothing before it has applied its log.
    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        self.0.borrow_metadata().committed = committed;
        Ok(())
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        Ok(self.0.borrow_metadata().committed)
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<TypeConfig>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry>,
    {
        let mutations = (entries.into_iter())
            .map(|entry| Mutation::InsertEntry(entry.log_id.index, encode_entry(entry)));
        self.0.submit_write(mutations.collect(), Box::new(|result| callback.io_completed(result)));
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.0
            .write_durably(vec![Mutation::RemoveEntries(last_log_id.next_index()..=u64::MAX)])
            .await
    }

    /// Does not wait for the disk, because openraft sends and answers no heartbeat until this returns.
    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.0.borrow_metadata().purged = Some(log_id);
        self.0.submit_write(vec![Mutation::RemoveEntries(0..=log_id.index)], Box::new(drop));
        Ok(())
    }
}
