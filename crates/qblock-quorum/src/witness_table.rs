//! A writer's durable witnesses of the nodes (R9).
//!
//! If all processes stop directly after a write with two copies, only its writer has seen the
//! positions of both votes. This file lets it detect a later rollback of either member.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, iter, thread};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qblock_protocol::message::session::{CheckStoredWitness, Witness};
use qblock_protocol::timeouts::{MAX_RECONNECT_DELAY, SILENT_MEMBER_TIMEOUT};
use qblock_protocol::{HistoryId, NodeId, QUORUM_SIZE};
use tokio::sync::{OnceCell, oneshot};
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout, timeout_at};
use xxhash_rust::xxh3::xxh3_64;

use crate::Cluster;

/// A node's row is at the index of its identifier. No row crosses a sector, so each is written atomically.
const ROW_BYTES: usize = 64;
const CHECKSUM_BYTES: usize = size_of::<u64>();
/// Time after which writes are acknowledged without the file, until its sync returns.
const SYNC_TIMEOUT: Duration = Duration::from_secs(2);

type Row = (HistoryId, Witness);
/// `None` erases the node's row.
type Update = (NodeId, Option<Row>);
type Request = (Vec<Update>, oneshot::Sender<()>);

/// One file for all threads of a process. A thread covers all waiting requests with one sync.
pub struct WitnessTable {
    loaded_rows: BTreeMap<NodeId, Row>,
    requests: mpsc::Sender<Request>,
    is_stalled: Arc<AtomicBool>,
    /// Whether a cluster has started to connect to the nodes of `loaded_rows`.
    is_presented: AtomicBool,
    /// Whether `loaded_rows` predate a restore of the whole cluster.
    is_obsolete: OnceCell<bool>,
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

    /// Returns when `rows` are durable, or the file has failed or stalled.
    async fn store_rows(&self, rows: Vec<Row>) {
        if self.is_stalled.load(Ordering::Relaxed) {
            return;
        }
        if timeout(SYNC_TIMEOUT, self.send_request(rows)).await.is_err()
            && !self.is_stalled.swap(true, Ordering::Relaxed)
        {
            tracing::warn!(timeout = ?SYNC_TIMEOUT, "the sync of the witness table has stalled");
            // The end of this request clears `is_stalled`, even if the sync has just returned.
            drop(self.send_request(Vec::new()));
        }
    }

    fn send_request(&self, rows: Vec<Row>) -> oneshot::Receiver<()> {
        self.send_updates(rows.into_iter().map(|row| (row.1.member.node_id, Some(row))).collect())
    }

    fn send_updates(&self, updates: Vec<Update>) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.requests.send((updates, sender)).expect("the writer outlives its requests");
        receiver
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
            // Only a sync within `SYNC_TIMEOUT` ends a stall, or each slow one would delay writes.
            let result = loop {
                let start_time = Instant::now();
                let result = self.write_rows(&dirty_rows);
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
            senders.into_iter().for_each(|sender| _ = sender.send(()));
        }
    }

    fn write_rows(&mut self, rows: &BTreeMap<NodeId, Option<Row>>) -> io::Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let file = self.file.take().map_or_else(|| open_durably(&self.path), Ok)?;
        for (node_id, row) in rows {
            let bytes = row.as_ref().map_or([0; ROW_BYTES], encode_row);
            file.write_all_at(&bytes, u64::from(node_id.get()) * ROW_BYTES as u64)?;
        }
        self.file.insert(file).sync_data()
    }
}

fn open_durably(path: &Path) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    File::open(path.with_file_name("."))?.sync_all()?;
    Ok(file)
}

fn is_superseded((stored_id, stored): Row, (history_id, witness): Row) -> bool {
    stored_id != history_id || (stored.member, stored.position) < (witness.member, witness.position)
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

impl Cluster {
    /// Makes this process present the witnesses in `table`, and store later ones there. Call it once,
    /// before the first connection.
    pub fn set_witness_table(self: &Rc<Self>, table: Arc<WitnessTable>) {
        if !table.loaded_rows.is_empty() && !table.is_presented.swap(true, Ordering::Relaxed) {
            let node_ids = table.loaded_rows.keys().copied().collect();
            spawn_local(Rc::clone(self).present_loaded_witnesses(node_ids));
        }
        self.witness_table.get_or_init(|| table);
    }

    pub fn has_witness_table(&self) -> bool {
        self.witness_table.get().is_some()
    }

    /// Syncs the latest witnesses of `node_ids` to the witness table, if there is one.
    pub async fn persist_witnesses(&self, node_ids: &[NodeId]) {
        let history_id = self.state().history_id();
        let Some((table, history_id)) = self.witness_table.get().zip(history_id) else { return };
        let witnesses = node_ids.iter().filter_map(|&node_id| self.get_witness(node_id));
        table.store_rows(witnesses.map(|witness| (history_id, witness)).collect()).await;
    }

    /// Records the node's loaded witness for the next `Hello`, unless the table is obsolete.
    pub(crate) async fn record_loaded_witness(&self, node_id: NodeId) {
        let loaded = self.witness_table.get().zip(self.get_loaded_witness(node_id));
        let Some((table, witness)) = loaded else { return };
        if !*table.is_obsolete.get_or_init(|| self.erase_obsolete_rows(table)).await {
            self.record_witness(witness);
        }
    }

    /// Returns whether the loaded rows were obsolete.
    async fn erase_obsolete_rows(&self, table: &WitnessTable) -> bool {
        let is_obsolete = self.detect_cluster_restore(table).await;
        if is_obsolete {
            tracing::warn!("the witness table predates a restore of the cluster; erasing it");
            drop(table.send_updates(table.loaded_rows.keys().map(|&id| (id, None)).collect()));
        }
        is_obsolete
    }

    /// Returns whether a majority of some group has lost its loaded positions, and no partner of
    /// those nodes knows of a later state. Fewer restored members per group never satisfy this.
    async fn detect_cluster_restore(&self, table: &WitnessTable) -> bool {
        let mut calls: FuturesUnordered<_> = (table.loaded_rows.iter())
            .map(async |(&node_id, &(history_id, witness))| {
                let address = self.state().get_node(node_id)?.address.clone();
                let request = CheckStoredWitness { witness, history_id };
                Some((node_id, self.connect_node_address(&address).call(&request).await.ok()?))
            })
            .collect();
        let mut deadline = Instant::now() + self.config.call_timeout;
        let mut restored_node_ids = BTreeSet::new();
        while let Ok(Some(reply)) = timeout_at(deadline, calls.next()).await {
            match reply {
                Some((node_id, true)) => _ = restored_node_ids.insert(node_id),
                Some((_, false)) => deadline = deadline.min(Instant::now() + SILENT_MEMBER_TIMEOUT),
                None => {}
            }
        }
        self.state().iter_groups().any(|(_, group)| {
            let members = group.members.iter();
            members.filter(|member| restored_node_ids.contains(&member.node_id)).count()
                >= QUORUM_SIZE
        })
    }

    /// Returns the witness that an earlier process has stored in the current history.
    fn get_loaded_witness(&self, node_id: NodeId) -> Option<Witness> {
        let &(history_id, witness) = self.witness_table.get()?.loaded_rows.get(&node_id)?;
        (self.state().history_id() == Some(history_id)).then_some(witness)
    }

    /// Connects without waiting for a request, because other clients may read from these nodes.
    async fn present_loaded_witnesses(self: Rc<Self>, node_ids: Vec<NodeId>) {
        while self.state().group_count() == 0 {
            // A client's session receives the state only from a leader.
            if timeout(MAX_RECONNECT_DELAY, self.wait_for_state_change()).await.is_err() {
                self.refresh_state_from_all().await.ok();
            }
        }
        for node_id in node_ids.into_iter().filter(|&id| self.get_loaded_witness(id).is_some()) {
            // A failed attempt is repeated in the background.
            self.connect_node(node_id).ok();
        }
    }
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
        (HistoryId::new(history), Witness { member, position })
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
