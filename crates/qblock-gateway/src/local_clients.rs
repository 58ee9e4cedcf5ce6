//! The clients that earlier gateway processes have disconnected, and what has become of each.
//!
//! Each counts as able to reconnect until its process has exited, or a connection that can be its own has
//! been admitted. The controllers keep an ended session's record accordingly.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use qblock_client::{Client, Volume};
use qblock_nbd::{Session, query_peer_inode};
use qblock_protocol::message::control::{ClientState, ReportEndedSessions};
use qblock_protocol::{AttachEpoch, Holder, LayerId, VolumeId};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::client_files::{ClientFile, ClientFiles, ProcessDirectory};
use crate::predecessors::{BootTicks, has_process_exited, read_process_start};

const EXIT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A rebuild of the controllers loses the reported states.
const REPORT_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Peer {
    Process {
        process_id: i32,
        start_ticks: BootTicks,
    },
    /// The clients of one address cannot be told apart. `None` is another PID namespace.
    Address(Option<IpAddr>),
}

#[derive(Clone)]
pub struct LocalClient {
    peer: Peer,
    /// Known for a process in the gateway's network namespace.
    socket_inode: Option<u32>,
    /// The latest attach epoch in which the client is known not to have been stale.
    pub admitted_epoch: AttachEpoch,
    /// The volume, and the layer of a snapshot.
    target: (VolumeId, Option<LayerId>),
    pub export_name: String,
}

impl LocalClient {
    pub fn from_session(session: &mut Session, export_name: &str, volume: &Volume) -> Self {
        let process = session.get_peer_process_id().and_then(|process_id| {
            Some(Peer::Process { process_id, start_ticks: read_process_start(process_id)? })
        });
        Self {
            peer: process.unwrap_or_else(|| Peer::Address(session.get_peer_address())),
            socket_inode: process.and_then(|_| session.find_peer_inode()),
            admitted_epoch: AttachEpoch::ZERO,
            target: (volume.volume_id(), volume.snapshot_layer_id()),
            export_name: export_name.into(),
        }
    }

    /// Returns a line in which an absent field is empty.
    pub fn format_record(&self) -> String {
        let Self { admitted_epoch, target: (volume_id, layer_id), export_name, .. } = self;
        let peer = match self.peer {
            Peer::Process { process_id, start_ticks } => format!("{process_id}@{start_ticks}"),
            Peer::Address(address) => format_field(address),
        };
        let (inode, layer_id) = (format_field(self.socket_inode), format_field(*layer_id));
        format!("{peer} {inode} {admitted_epoch} {volume_id} {layer_id} {export_name}\n")
    }

    pub fn parse_record(text: &str) -> Option<Self> {
        let mut fields = text.strip_suffix('\n')?.splitn(6, ' ');
        let peer = fields.next()?;
        Some(Self {
            peer: match peer.split_once('@') {
                Some((process_id, ticks)) => Peer::Process {
                    process_id: process_id.parse().ok()?,
                    start_ticks: ticks.parse().ok()?,
                },
                None => Peer::Address(peer.parse().ok()),
            },
            socket_inode: fields.next()?.parse().ok(),
            admitted_epoch: AttachEpoch::new(fields.next()?.parse().ok()?),
            target: (
                VolumeId::new(fields.next()?.parse().ok()?),
                fields.next()?.parse().ok().map(LayerId::new),
            ),
            export_name: fields.next()?.into(),
        })
    }

    pub fn get_start_ticks(&self) -> Option<BootTicks> {
        let Peer::Process { start_ticks, .. } = self.peer else { return None };
        Some(start_ticks)
    }

    pub fn is_identified(&self) -> bool {
        self.get_start_ticks().is_some()
    }

    pub fn is_remote(&self) -> bool {
        matches!(self.peer, Peer::Address(Some(address)) if !address.to_canonical().is_loopback())
    }

    /// An unidentified client counts as running.
    pub fn is_running(&self) -> bool {
        let Peer::Process { process_id, start_ticks } = self.peer else { return true };
        !has_process_exited(process_id, start_ticks)
    }

    /// Returns whether the client still has the socket of its ended connection. QEMU closes it, and
    /// reconnects, only for its next request.
    pub fn is_idle(&self) -> bool {
        self.socket_inode.is_some_and(|inode| matches!(query_peer_inode(inode), Ok(None)))
    }

    pub fn has_same_process_and_export(&self, other: &Self) -> bool {
        (self.peer, &self.export_name) == (other.peer, &other.export_name)
    }

    pub fn has_target(&self, volume: &Volume) -> bool {
        self.target == (volume.volume_id(), volume.snapshot_layer_id())
    }
}

fn format_field(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

struct EarlierClient {
    /// Index in `LocalClients::processes`.
    process_index: usize,
    path: PathBuf,
    client: LocalClient,
    state: ClientState,
    /// Whether `state` can no longer change.
    is_final: bool,
}

/// The result of `add_client`.
pub struct Registration {
    path: PathBuf,
    /// Indexes of the earlier clients whose reconnection this is.
    earlier_indexes: Vec<usize>,
    /// Whether the client can have been disconnected from another volume or snapshot of this name.
    pub is_target_replaced: bool,
}

pub struct LocalClients {
    pub files: ClientFiles,
    processes: Vec<ProcessDirectory>,
    earlier_clients: Mutex<Vec<EarlierClient>>,
    state_changed: Notify,
    /// Set once the controllers have answered the first report on each process.
    is_reported: Arc<AtomicBool>,
}

impl LocalClients {
    pub fn load(directory: PathBuf) -> io::Result<Self> {
        let (files, ended) = ClientFiles::open(&directory)?;
        let (mut processes, mut clients) = (Vec::new(), Vec::new());
        for (process_index, (process, client_files)) in ended.into_iter().enumerate() {
            for ClientFile { path, client, is_closed } in client_files {
                if !process.is_same_boot && !client.is_remote() {
                    continue;
                }
                let state = match (is_closed, client.socket_inode, client.target) {
                    (true, ..) => ClientState::Reconnected,
                    (_, None, (_, None)) => ClientState::Unobservable,
                    (_, Some(_), (_, None)) => ClientState::Running,
                    _ => ClientState::Disconnected,
                };
                clients.push(EarlierClient {
                    process_index,
                    path,
                    client,
                    state,
                    is_final: is_closed,
                });
            }
            processes.push(process);
        }
        let (state_changed, is_reported) = Default::default();
        Ok(Self { files, processes, earlier_clients: clients.into(), state_changed, is_reported })
    }

    fn lock_clients(&self) -> MutexGuard<'_, Vec<EarlierClient>> {
        self.earlier_clients.lock().expect("no holder of the lock panics")
    }

    pub fn list_idle_clients(&self) -> Vec<LocalClient> {
        let clients = self.lock_clients();
        clients.iter().map(|earlier| earlier.client.clone()).filter(LocalClient::is_idle).collect()
    }

    pub fn find_admitted_epoch(&self, client: &LocalClient) -> Option<AttachEpoch> {
        let clients = self.lock_clients();
        (clients.iter().map(|earlier| &earlier.client))
            .filter(|other| client.is_identified() && other.has_same_process_and_export(client))
            .map(|other| (other.target == client.target).then_some(other.admitted_epoch))
            .min()?
    }

    /// For a TCP `client`, maps each session whose clients all have files to the lowest `admitted_epoch`
    /// of the target's unidentified earlier clients, any of which it can be.
    pub fn list_tcp_admitted_epochs(&self, client: &LocalClient) -> BTreeMap<u64, AttachEpoch> {
        let min_epoch = (self.lock_clients().iter().map(|earlier| &earlier.client))
            .filter(|other| !other.is_identified() && other.target == client.target)
            .map(|other| other.admitted_epoch)
            .min();
        let (Peer::Address(Some(_)), Some(epoch)) = (client.peer, min_epoch) else {
            return BTreeMap::new();
        };
        (self.processes.iter().filter(|process| process.is_complete))
            .flat_map(|process| &process.session_ids)
            .map(|&session_id| (session_id, epoch))
            .collect()
    }

    /// Records a connection to `volume`. Unless it `is_stale`, it counts as the reconnection of the
    /// earlier clients that it can be. With `is_unlocked`, an operator has stopped the unidentified
    /// clients of this name's former targets.
    pub async fn add_client(
        &self,
        client: &LocalClient,
        volume: &Volume,
        is_stale: bool,
        is_unlocked: bool,
    ) -> Registration {
        let path = self.files.add_file(client.clone()).await;
        let (mut earlier_indexes, mut is_target_replaced) = (Vec::new(), false);
        let mut matched_process_index = None;
        for (index, earlier) in self.lock_clients().iter_mut().enumerate() {
            if earlier.state >= ClientState::Running && earlier.client.target == client.target {
                // An earlier `Attach` would end that client's record.
                volume.defer_attach(Arc::clone(&self.is_reported));
            }
            if earlier.state < ClientState::Disconnected
                || !earlier.client.has_same_process_and_export(client)
            {
                continue;
            }
            if earlier.client.target != client.target {
                match is_unlocked && !client.is_identified() {
                    true => self.finish_client(earlier),
                    false => is_target_replaced = true,
                }
            } else if !is_stale
                && !earlier.client.is_idle()
                && (client.socket_inode.is_some()
                    || matched_process_index != Some(earlier.process_index))
            {
                (earlier.state, matched_process_index) =
                    (ClientState::Reconnected, Some(earlier.process_index));
                earlier_indexes.push(index);
                volume.mark_reconnected();
                self.state_changed.notify_one();
            }
        }
        Registration { path, earlier_indexes, is_target_replaced }
    }

    /// A client that `is_stale` by now can have reconnected before this gateway knew of a takeover.
    pub fn remove_client(&self, registration: Registration, is_stale: bool) {
        let mut clients = self.lock_clients();
        for index in registration.earlier_indexes {
            match is_stale {
                true => clients[index].state = ClientState::Disconnected,
                false => self.finish_client(&mut clients[index]),
            }
        }
        self.files.remove_file(registration.path);
    }

    /// The close of an unidentified connection does not prove that the earlier client has ended.
    fn finish_client(&self, earlier: &mut EarlierClient) {
        let is_identified = earlier.client.is_identified();
        earlier.state = if is_identified { ClientState::Ended } else { ClientState::Reconnected };
        if !std::mem::replace(&mut earlier.is_final, true) {
            match is_identified {
                true => self.files.remove_file(earlier.path.clone()),
                false => self.files.mark_closed(earlier.path.clone()),
            }
            self.state_changed.notify_one();
        }
    }

    /// Also returns whether the report is final.
    fn create_report(&self, process_index: usize, name: &str) -> (ReportEndedSessions, bool) {
        let (mut states, mut is_final) = (BTreeMap::new(), true);
        for earlier in self.lock_clients().iter_mut() {
            // A process also has volumes open for the idle clients of its predecessors.
            if earlier.process_index != process_index && earlier.client.socket_inode.is_none() {
                continue;
            }
            if earlier.state >= ClientState::Disconnected && !earlier.client.is_running() {
                self.finish_client(earlier);
            }
            let state = states.entry(earlier.client.target.0).or_insert(earlier.state);
            *state = earlier.state.max(*state);
            is_final &= earlier.is_final;
        }
        let ProcessDirectory { ref session_ids, is_complete, .. } = self.processes[process_index];
        let sessions =
            session_ids.iter().map(|&session_id| Holder { name: name.into(), session_id });
        (ReportEndedSessions { sessions: sessions.collect(), states, is_complete }, is_final)
    }

    /// Keeps the controllers informed, until the state of every earlier client is final.
    pub async fn report_states(&self, client: &Client) {
        let mut sent_reports: BTreeMap<usize, Option<(ReportEndedSessions, Instant)>> =
            (0..self.processes.len()).map(|index| (index, None)).collect();
        while !sent_reports.is_empty() {
            let mut has_replies = true;
            for (index, mut sent) in std::mem::take(&mut sent_reports) {
                let (report, is_final) = self.create_report(index, &client.holder().name);
                sent.take_if(|(sent, time)| *sent != report || time.elapsed() >= REPORT_INTERVAL);
                if sent.is_none() {
                    let reply = client.cluster().call_controller(&report).await;
                    has_replies &= reply.is_ok();
                    sent = matches!(reply, Ok(Ok(()))).then(|| (report, Instant::now()));
                }
                if is_final && sent.is_some() {
                    self.files.remove_directory(self.processes[index].path.clone());
                } else {
                    sent_reports.insert(index, sent);
                }
            }
            self.is_reported.fetch_or(has_replies, Ordering::Relaxed);
            timeout(EXIT_CHECK_INTERVAL, self.state_changed.notified()).await.ok();
        }
    }
}
