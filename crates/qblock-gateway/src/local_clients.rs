//! A file for each connection to the Unix socket, from which the next gateway process learns of the
//! clients that its predecessor has disconnected. The files matter only until a reboot, so none is synced.

use std::fs;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};

use qblock_client::Volume;
use qblock_nbd::{Session, query_peer_inode};
use qblock_protocol::AttachEpoch;

use crate::predecessors::{BootTicks, read_current_time, read_process_start};

#[derive(Clone)]
pub struct LocalClient {
    socket_inode: u32,
    process_id: i32,
    start_ticks: BootTicks,
    /// The latest attach epoch in which the client is known not to have been stale.
    pub admitted_epoch: AttachEpoch,
    has_reconnected: Arc<AtomicBool>,
    /// The result of `format_target`.
    target: String,
    pub export_name: String,
}

impl LocalClient {
    pub fn from_session(session: &mut Session, export_name: &str, volume: &Volume) -> Option<Self> {
        let process_id = session.get_peer_process_id()?;
        Some(Self {
            socket_inode: session.find_peer_inode()?,
            process_id,
            start_ticks: read_process_start(process_id)?,
            admitted_epoch: AttachEpoch::ZERO,
            has_reconnected: Arc::default(),
            target: format_target(volume),
            export_name: export_name.into(),
        })
    }

    fn parse_record(text: &str) -> Option<Self> {
        let mut fields = text.strip_suffix('\n')?.splitn(6, ' ');
        Some(Self {
            socket_inode: fields.next()?.parse().ok()?,
            process_id: fields.next()?.parse().ok()?,
            start_ticks: fields.next()?.parse().ok()?,
            admitted_epoch: AttachEpoch::new(fields.next()?.parse().ok()?),
            has_reconnected: Arc::default(),
            target: fields.next()?.into(),
            export_name: fields.next()?.into(),
        })
    }

    pub fn is_running(&self) -> bool {
        read_process_start(self.process_id) == Some(self.start_ticks)
    }

    /// Returns whether the client still has the socket of its ended connection. QEMU closes it, and
    /// reconnects, only for its next request.
    pub fn is_idle(&self) -> bool {
        matches!(query_peer_inode(self.socket_inode), Ok(None))
    }

    pub fn has_same_process_and_export(&self, other: &Self) -> bool {
        (self.process_id, self.start_ticks, &self.export_name)
            == (other.process_id, other.start_ticks, &other.export_name)
    }

    pub fn has_target(&self, volume: &Volume) -> bool {
        self.target == format_target(volume)
    }
}

fn format_target(volume: &Volume) -> String {
    match volume.snapshot_layer_id() {
        Some(layer_id) => format!("{}@{layer_id}", volume.volume_id()),
        None => volume.volume_id().to_string(),
    }
}

pub struct LocalClients {
    /// The clients whose connections ended with an earlier gateway process.
    pub disconnected: Vec<LocalClient>,
    boot_prefix: String,
    /// A socket's inode and its record, or `None` to remove it. A thread applies them, so that a hung
    /// system disk stops no volume.
    changes: mpsc::Sender<(u32, Option<String>)>,
}

impl LocalClients {
    pub fn load(directory: PathBuf) -> io::Result<Self> {
        let boot_prefix = read_current_time().unwrap_or_default().0 + " ";
        let mut clients = Vec::new();
        for entry in fs::read_dir(&directory).into_iter().flatten().flatten() {
            let text = fs::read_to_string(entry.path()).unwrap_or_default();
            match text.strip_prefix(&boot_prefix).and_then(LocalClient::parse_record) {
                Some(client) => clients.push(client),
                None => _ = fs::remove_file(entry.path()),
            }
        }
        // Another running gateway can have the same directory.
        clients.retain(|client| !matches!(query_peer_inode(client.socket_inode), Ok(Some(_))));
        let (changes, receiver) = mpsc::channel::<(u32, Option<String>)>();
        std::thread::Builder::new().name("local-clients".into()).spawn(move || {
            for (socket_inode, record) in receiver {
                let path = directory.join(socket_inode.to_string());
                let Some(record) = record else {
                    _ = fs::remove_file(path);
                    continue;
                };
                let result = fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory);
                if let Err(error) = result.and_then(|()| fs::write(&path, record)) {
                    tracing::warn!(?path, %error, "cannot record an NBD client");
                }
            }
        })?;
        Ok(Self { disconnected: clients, boot_prefix, changes })
    }

    /// Iterates over the connections that the client's process had to the same export name.
    fn iter_earlier(&self, client: &LocalClient) -> impl Iterator<Item = &LocalClient> {
        self.disconnected.iter().filter(|other| other.has_same_process_and_export(client))
    }

    pub fn find_admitted_epoch(&self, client: &LocalClient) -> Option<AttachEpoch> {
        let get_epoch =
            |other: &LocalClient| (other.target == client.target).then_some(other.admitted_epoch);
        self.iter_earlier(client).map(get_epoch).min()?
    }

    /// Records a connection. Returns `false` instead if its process was disconnected from another
    /// snapshot of that name, whose data it expects.
    pub fn add_client(&self, client: &LocalClient) -> bool {
        let LocalClient {
            socket_inode,
            process_id,
            start_ticks,
            admitted_epoch,
            target,
            export_name,
            ..
        } = client;
        let is_replaced = |other: &LocalClient| {
            other.target != *target && !other.has_reconnected.load(Ordering::Relaxed)
        };
        if export_name.contains('@') && self.iter_earlier(client).any(is_replaced) {
            return false;
        }
        let prefix = &self.boot_prefix;
        let record = format!(
            "{prefix}{socket_inode} {process_id} {start_ticks} {admitted_epoch} {target} {export_name}\n"
        );
        _ = self.changes.send((*socket_inode, Some(record)));
        for other in self.iter_earlier(client).filter(|other| !other.is_idle()) {
            other.has_reconnected.store(true, Ordering::Relaxed);
            self.remove_client(other);
        }
        true
    }

    pub fn remove_client(&self, client: &LocalClient) {
        _ = self.changes.send((client.socket_inode, None));
    }
}
