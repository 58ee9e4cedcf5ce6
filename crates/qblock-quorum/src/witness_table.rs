//! The file in which a gateway or controller keeps its witnesses of the nodes (R9).

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, iter, thread};

use qblock_protocol::message::session::Witness;
use qblock_protocol::{HistoryId, NodeId};
use tokio::sync::{OnceCell, oneshot};
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

/// A node's row is at the index of its identifier. No row crosses a sector, so each is written atomically.
const ROW_BYTES: usize = 64;
const CHECKSUM_BYTES: usize = size_of::<u64>();
/// Time after which writes are acknowledged without the file, until its sync returns.
pub(crate) const SYNC_TIMEOUT: Duration = Duration::from_secs(2);

/// The flag is `CheckStoredWitness::is_redundant`.
pub(crate) type Row = (HistoryId, Witness, bool);
/// `None` erases the node's row.
type Update = (NodeId, Option<Row>);
/// A request without a sender needs no sync.
type Request = (Vec<Update>, Option<oneshot::Sender<bool>>);

/// One file for all threads of a process. A thread covers all waiting requests with one sync.
#[derive(Debug)]
pub struct WitnessTable {
    pub(crate) loaded_rows: BTreeMap<NodeId, Row>,
    requests: mpsc::Sender<Request>,
    is_stalled: Arc<AtomicBool>,
    /// Whether a cluster has started to connect to the nodes of `loaded_rows`.
    pub(crate) is_presented: AtomicBool,
    /// Whether `loaded_rows` predate a restore of the whole cluster.
    pub(crate) is_obsolete: OnceCell<bool>,
}

impl WitnessTable {
    /// Skips damaged rows, and those after a read error. A missing file is created by the first write.
    pub fn open(path: PathBuf) -> io::Result<Arc<Self>> {
        let mut bytes = Vec::new();
        if let Err(error) = File::open(&path).and_then(|mut file| file.read_to_end(&mut bytes))
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(?path, %error, "cannot read the witness table");
        }
        let rows = bytes.chunks_exact(ROW_BYTES).filter_map(decode_row);
        let loaded_rows = BTreeMap::from_iter(rows.map(|row| (row.1.member.node_id, row)));
        let (requests, receiver) = mpsc::channel();
        let is_stalled = Arc::<AtomicBool>::default();
        let writer = TableWriter {
            path,
            file: None,
            rows: loaded_rows.clone(),
            is_stalled: Arc::clone(&is_stalled),
        };
        thread::Builder::new().name("witness".into()).spawn(|| writer.serve_requests(receiver))?;
        Ok(Arc::new(Self {
            loaded_rows,
            requests,
            is_stalled,
            is_presented: false.into(),
            is_obsolete: OnceCell::new(),
        }))
    }

    /// Returns the witness that an earlier process has stored in `history_id`.
    pub fn get_loaded_witness(
        &self,
        node_id: NodeId,
        history_id: Option<HistoryId>,
    ) -> Option<Witness> {
        self.get_loaded_row(node_id, history_id).map(|(_, witness, _)| witness)
    }

    pub(crate) fn get_loaded_row(
        &self,
        node_id: NodeId,
        history_id: Option<HistoryId>,
    ) -> Option<Row> {
        self.loaded_rows.get(&node_id).copied().filter(|row| Some(row.0) == history_id)
    }

    /// Returns `true` once `witnesses` are durable, or `false` if the file has failed or stalled.
    pub async fn store_witnesses(&self, history_id: HistoryId, witnesses: &[Witness]) -> bool {
        if self.is_stalled.load(Ordering::Relaxed) {
            return false;
        }
        let rows = witnesses.iter().map(|&witness| (history_id, witness, false)).collect();
        let result = timeout(SYNC_TIMEOUT, self.send_request(rows)).await;
        if result.is_err() && !self.is_stalled.swap(true, Ordering::Relaxed) {
            tracing::warn!(timeout = ?SYNC_TIMEOUT, "the sync of the witness table has stalled");
            // The end of this request clears `is_stalled`, even if the sync has just returned.
            drop(self.send_request(Vec::new()));
        }
        result == Ok(Ok(true))
    }

    /// Records, without a sync, that no write depends on the rows of `witnesses` alone.
    pub(crate) fn mark_redundant(&self, history_id: HistoryId, witnesses: &[Witness]) {
        if !self.is_stalled.load(Ordering::Relaxed) {
            let updates =
                witnesses.iter().map(|&it| (it.member.node_id, Some((history_id, it, true))));
            self.send_updates(updates.collect(), None);
        }
    }

    pub(crate) fn erase_loaded_rows(&self) {
        self.send_updates(self.loaded_rows.keys().map(|&node_id| (node_id, None)).collect(), None);
        drop(self.send_request(Vec::new()));
    }

    fn send_request(&self, rows: Vec<Row>) -> oneshot::Receiver<bool> {
        let (sender, receiver) = oneshot::channel();
        let updates = rows.into_iter().map(|row| (row.1.member.node_id, Some(row)));
        self.send_updates(updates.collect(), Some(sender));
        receiver
    }

    fn send_updates(&self, updates: Vec<Update>, sender: Option<oneshot::Sender<bool>>) {
        self.requests.send((updates, sender)).expect("the writer outlives its requests");
    }
}

struct TableWriter {
    path: PathBuf,
    file: Option<File>,
    rows: BTreeMap<NodeId, Row>,
    is_stalled: Arc<AtomicBool>,
}

impl TableWriter {
    fn serve_requests(mut self, requests: mpsc::Receiver<Request>) {
        let (mut dirty_rows, mut has_failed) = (BTreeMap::new(), false);
        while let Ok(first) = requests.recv() {
            let (updates, senders): (Vec<_>, Vec<_>) =
                iter::once(first).chain(requests.try_iter()).unzip();
            for (node_id, row) in updates.into_iter().flatten() {
                let Some(row) = row else {
                    self.rows.remove(&node_id);
                    dirty_rows.insert(node_id, None);
                    continue;
                };
                if self.rows.get(&node_id).is_none_or(|&stored| is_superseded(stored, row)) {
                    self.rows.insert(node_id, row);
                    dirty_rows.insert(node_id, Some(row));
                }
            }
            if senders.iter().all(Option::is_none) {
                // The rows stay dirty, so the next sync reports an error.
                self.write_rows(&dirty_rows).ok();
                continue;
            }
            // Only a sync within `SYNC_TIMEOUT` ends a stall, or each slow one would delay writes.
            let result = loop {
                let start_time = Instant::now();
                let result = self.sync_rows(&dirty_rows);
                if start_time.elapsed() < SYNC_TIMEOUT {
                    break result;
                }
            };
            match &result {
                Ok(()) => dirty_rows.clear(),
                Err(_) if has_failed => {}
                Err(error) => {
                    tracing::warn!(path = ?self.path, %error, "cannot write the witness table")
                }
            }
            has_failed = result.is_err();
            self.is_stalled.store(false, Ordering::Relaxed);
            senders.into_iter().flatten().for_each(|sender| _ = sender.send(!has_failed));
        }
    }

    fn sync_rows(&mut self, rows: &BTreeMap<NodeId, Option<Row>>) -> io::Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        self.write_rows(rows)?.sync_data()
    }

    fn write_rows(&mut self, rows: &BTreeMap<NodeId, Option<Row>>) -> io::Result<&File> {
        let file = self.file.take().map_or_else(|| open_durably(&self.path), Ok)?;
        for (node_id, row) in rows {
            let bytes = row.as_ref().map_or([0; ROW_BYTES], encode_row);
            file.write_all_at(&bytes, u64::from(node_id.get()) * ROW_BYTES as u64)?;
        }
        Ok(self.file.insert(file))
    }
}

fn open_durably(path: &Path) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    File::open(path.with_file_name("."))?.sync_all()?;
    Ok(file)
}

fn is_superseded(stored: Row, row: Row) -> bool {
    let get_order =
        |(_, witness, is_redundant): Row| (witness.member, witness.position, is_redundant);
    stored.0 != row.0 || get_order(stored) < get_order(row)
}

fn encode_row(row: &Row) -> [u8; ROW_BYTES] {
    let mut bytes = [0; ROW_BYTES];
    let (checksum, body) = bytes.split_at_mut(CHECKSUM_BYTES);
    postcard::to_slice(row, body).expect("a row fits in ROW_BYTES");
    checksum.copy_from_slice(&xxh3_64(body).to_le_bytes());
    bytes
}

fn decode_row(bytes: &[u8]) -> Option<Row> {
    let (checksum, body) = bytes.split_first_chunk::<CHECKSUM_BYTES>()?;
    (*checksum == xxh3_64(body).to_le_bytes()).then(|| postcard::from_bytes(body).ok())?
}

#[cfg(test)]
mod tests {
    use std::fs;

    use qblock_protocol::message::session::{LogPosition, Witness};
    use qblock_protocol::{HistoryId, Incarnation, Member, NodeId};

    use super::{ROW_BYTES, Row, WitnessTable};

    fn create_row(history: u64, node: u32, sequence: u64) -> Row {
        let member = Member { node_id: NodeId::new(node), incarnation: Incarnation::new(u32::MAX) };
        let position = LogPosition { boot_count: u32::MAX, sequence, boot_id: u32::MAX };
        (HistoryId::new(history), Witness { member, position }, false)
    }

    #[tokio::test]
    async fn loads_latest_intact_row_of_each_node() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("table");
        let table = WitnessTable::open(path.clone()).unwrap();
        let expected = [create_row(u64::MAX, 1, u64::MAX), create_row(2, 7, 1)];

        table
            .send_request(vec![create_row(1, 0, 5), expected[0], create_row(1, 7, 9)])
            .await
            .unwrap();
        table.send_request(vec![create_row(u64::MAX, 1, 3), expected[1]]).await.unwrap();
        let mut bytes = fs::read(&path).unwrap();
        bytes[ROW_BYTES - 1] ^= 1;
        fs::write(&path, bytes).unwrap();

        let table = WitnessTable::open(path).unwrap();
        assert_eq!(Vec::from_iter(table.loaded_rows.values().copied()), expected);
    }

    #[tokio::test]
    async fn writes_rows_of_failed_request_with_next_request() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("missing/table");
        let table = WitnessTable::open(path.clone()).unwrap();

        table.send_request(vec![create_row(1, 0, 5)]).await.unwrap();
        fs::create_dir(path.parent().unwrap()).unwrap();
        table.send_request(vec![create_row(1, 1, 5)]).await.unwrap();

        assert_eq!(WitnessTable::open(path).unwrap().loaded_rows.len(), 2);
    }
}
