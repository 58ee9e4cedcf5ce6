//! The unidentified clients whose connections have ended without `NBD_CMD_DISC`, so that they can return.
//!
//! Any connection from such a client's address can be its own or another's, so a connection proves
//! nothing. A record ends only when that address writes to the volume again, or with `volume unlock`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};

use qblock_client::Volume;
use qblock_protocol::{ClusterState, VolumeEntry};
use xxhash_rust::xxh3::xxh3_128;

use crate::client_files::{TaskSender, start_file_task};
use crate::local_clients::LocalClient;
use crate::predecessors::read_current_time;

const FILE_PREFIX: &str = "lost-";

#[derive(Clone)]
struct LostClient {
    client: LocalClient,
    /// Whether the peer has closed the connection, which a killed guest and a proxy both do. The name
    /// of such a client's export can be reused.
    is_closed: bool,
    /// Whether `has_foreign_writer` has ever held. A later attachment of this gateway hides that writer.
    is_replaced: bool,
}

impl LostClient {
    /// Returns whether another gateway than `gateway_name` has made the last attachment, after the client's
    /// open. The source of a transfer to this gateway does not count.
    fn has_foreign_writer(&self, entry: &VolumeEntry, gateway_name: &str) -> bool {
        !entry.is_multi_attach
            && entry.get_last_attachment().is_some_and(|(writer, _)| writer.name != gateway_name)
            && entry.transfer_destination.as_deref() != Some(gateway_name)
            && self.client.open_epoch < entry.writer_epoch
    }
}

pub struct LostClients {
    directory: PathBuf,
    boot_id: String,
    /// Keyed by the path of the record's file. The clients of one address and target share a record.
    records: Mutex<BTreeMap<PathBuf, LostClient>>,
    file_tasks: TaskSender,
}

impl LostClients {
    pub fn load(directory: PathBuf, file_tasks: TaskSender) -> Self {
        let (boot_id, _) = read_current_time().unwrap_or_default();
        let read_record = |entry: fs::DirEntry| {
            entry.file_name().to_str()?.strip_prefix(FILE_PREFIX)?;
            let text = fs::read_to_string(entry.path()).ok()?;
            let [file_boot_id, is_closed, is_replaced, client] =
                Vec::from_iter(text.splitn(4, ' '))[..]
            else {
                return None;
            };
            let (client, is_closed) = (LocalClient::parse_record(client)?, is_closed.parse().ok()?);
            let is_replaced = is_replaced.parse().ok()?;
            // The guest behind a local proxy can outlive this machine's reboot.
            (file_boot_id == boot_id || client.may_be_proxy())
                .then(|| (entry.path(), LostClient { client, is_closed, is_replaced }))
        };
        let entries = fs::read_dir(&directory).into_iter().flatten().flatten();
        let records = Mutex::new(entries.filter_map(read_record).collect());
        Self { directory, boot_id, records, file_tasks }
    }

    fn lock_records(&self) -> MutexGuard<'_, BTreeMap<PathBuf, LostClient>> {
        self.records.lock().expect("no holder of the lock panics")
    }

    fn get_path(&self, client: &LocalClient) -> PathBuf {
        let hash = xxh3_128(client.format_key().as_bytes());
        self.directory.join(format!("{FILE_PREFIX}{hash:032x}"))
    }

    /// The record is only in memory until `store_record`.
    pub fn add_record(&self, client: &LocalClient, is_closed: bool) {
        let mut records = self.lock_records();
        let record = (records.entry(self.get_path(client))).or_insert_with(|| LostClient {
            client: client.clone(),
            is_closed,
            is_replaced: false,
        });
        record.is_closed &= is_closed;
        record.client.open_epoch = client.open_epoch.min(record.client.open_epoch);
        record.client.unlock_count = client.unlock_count.max(record.client.unlock_count);
    }

    /// Writes the record of `client`, if it has one. This must precede the removal of its connection's file.
    pub fn store_record(&self, client: &LocalClient) {
        let (records, path) = (self.lock_records(), self.get_path(client));
        let Some(LostClient { client, is_closed, is_replaced }) = records.get(&path) else {
            return;
        };
        let text = format!("{} {is_closed} {is_replaced} {}", self.boot_id, client.format_record());
        let (directory, needs_sync) = (self.directory.clone(), client.may_be_proxy());
        self.start_task(move || {
            // The rename keeps the previous record if this process ends during the write.
            let temporary_path = directory.join(format!("temporary-{}", std::process::id()));
            fs::write(&temporary_path, text)?;
            let sync_path = |path| needs_sync.then(|| File::open(path)?.sync_all()).transpose();
            sync_path(&temporary_path)?;
            fs::rename(&temporary_path, path)?;
            sync_path(&directory).map(drop)
        });
    }

    /// Ends the record of `client`, which has written.
    pub fn remove_record(&self, client: &LocalClient) {
        let (mut records, path) = (self.lock_records(), self.get_path(client));
        if records.remove(&path).is_some() {
            self.remove_file(path);
        }
    }

    /// Ends the records for which `has_ended` holds, given the client and `LostClient::is_closed`.
    pub fn remove_records(&self, has_ended: impl Fn(&LocalClient, bool) -> bool) {
        let mut records = self.lock_records();
        let ended = records.extract_if(.., |_, lost| has_ended(&lost.client, lost.is_closed));
        ended.for_each(|(path, _)| self.remove_file(path));
    }

    /// Returns whether any address has a record for the target of `volume`.
    pub fn has_records(&self, volume: &Volume) -> bool {
        self.lock_records().values().any(|lost| !lost.is_closed && lost.client.has_target(volume))
    }

    /// Returns whether `client` can be one that had another volume or snapshot open under its export's name.
    pub fn may_expect_other_target(&self, client: &LocalClient) -> bool {
        (self.lock_records().values())
            .any(|lost| !lost.is_closed && lost.client.is_former_user(client))
    }

    pub fn mark_replaced(&self, state: &ClusterState, gateway_name: &str) {
        let mut clients = Vec::new();
        for lost in self.lock_records().values_mut().filter(|lost| !lost.is_replaced) {
            lost.is_replaced = (lost.client.find_entry(state))
                .is_some_and(|entry| lost.has_foreign_writer(entry, gateway_name));
            clients.extend(lost.is_replaced.then(|| lost.client.clone()));
        }
        clients.iter().for_each(|client| self.store_record(client));
    }

    /// Returns whether `client` can be one that opened the volume before another gateway attached it.
    pub fn may_be_stale(
        &self,
        client: &LocalClient,
        entry: &VolumeEntry,
        gateway_name: &str,
    ) -> bool {
        (self.lock_records().get(&self.get_path(client)))
            .is_some_and(|lost| lost.is_replaced || lost.has_foreign_writer(entry, gateway_name))
    }

    fn remove_file(&self, path: PathBuf) {
        self.start_task(move || match fs::remove_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        });
    }

    fn start_task(&self, task: impl FnOnce() -> io::Result<()> + Send + 'static) {
        start_file_task(&self.file_tasks, self.directory.clone(), task);
    }
}
