//! The clients that earlier gateway processes have disconnected, and what has become of each.
//!
//! Each counts as able to reconnect until its process has exited, or a connection that can be its own has
//! been admitted. The controllers keep an ended session's record accordingly.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use qblock_client::{Client, Volume};
use qblock_nbd::{Session, query_peer_inode};
use qblock_protocol::message::control::{ClientState, ReportEndedSessions};
use qblock_protocol::{
    AttachEpoch, ClusterState, Holder, LayerId, Revision, VolumeEntry, VolumeId,
};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::client_files::{ClientFile, ClientFiles, ClientFlag, ProcessDirectory};
use crate::lost_clients::LostClients;
use crate::predecessors::{
    BootTicks, Predecessors, find_program_process, has_process_exited, is_known_proxy,
    read_process_start,
};

const PROXY_RECORD: &str = "proxy";
const EXIT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const REVISION_CHECK_INTERVAL: Duration = Duration::from_millis(100);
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
    /// A proxy on the Unix socket. The start and exit of its process show nothing about its guest.
    Proxy,
}

impl Peer {
    fn from_process(process_id: i32) -> Option<Self> {
        Some(Self::Process { process_id, start_ticks: read_process_start(process_id)? })
    }

    fn format_record(self) -> String {
        match self {
            Self::Process { process_id, start_ticks } => format!("{process_id}@{start_ticks}"),
            Self::Address(address) => format_field(address),
            Self::Proxy => PROXY_RECORD.into(),
        }
    }

    fn parse_record(text: &str) -> Option<Self> {
        let Some((process_id, ticks)) = text.split_once('@') else {
            return Some(if text == PROXY_RECORD {
                Self::Proxy
            } else {
                Self::Address(text.parse().ok())
            });
        };
        Some(Self::Process {
            process_id: process_id.parse().ok()?,
            start_ticks: ticks.parse().ok()?,
        })
    }

    fn is_running(self) -> bool {
        let Self::Process { process_id, start_ticks } = self else { return true };
        !has_process_exited(process_id, start_ticks)
    }
}

/// A volume or snapshot. Another history, or a restored cluster, issues `volume_id` and `layer_id` again.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Target {
    volume_id: VolumeId,
    creation_id: u64,
    layer_id: Option<LayerId>,
    snapshot_unix_seconds: Option<u64>,
}

impl Target {
    fn from_volume(volume: &Volume) -> Self {
        Self {
            volume_id: volume.volume_id(),
            creation_id: volume.creation_id(),
            layer_id: volume.snapshot_layer_id(),
            snapshot_unix_seconds: volume.snapshot_unix_seconds(),
        }
    }

    fn find_entry(self, state: &ClusterState) -> Option<&Arc<VolumeEntry>> {
        state.get_volume(self.volume_id).filter(|entry| entry.creation_id == self.creation_id)
    }
}

#[derive(Clone)]
pub struct LocalClient {
    peer: Peer,
    /// Differs from `peer` if that has forked the process which has connected.
    socket_owner: Peer,
    /// Whether the client opened the volume without the leader, so that it can lack a record.
    is_unreported: bool,
    /// The size that the client got without the leader, until a request has confirmed it.
    unconfirmed_size_bytes: Option<u64>,
    /// Known for a process in the gateway's network namespace.
    socket_inode: Option<u32>,
    /// Known for a process in another PID namespace.
    process_inode: Option<u64>,
    /// The latest attach epoch in which the client is known not to have been stale.
    pub admitted_epoch: AttachEpoch,
    pub open_epoch: AttachEpoch,
    /// That of the client's first connection. It shows whether the client preceded a transfer.
    open_revision: Revision,
    /// The volume's count when the client was last known to be connected.
    pub unlock_count: u32,
    target: Target,
    pub export_name: String,
}

impl LocalClient {
    pub fn from_session(session: &mut Session, export_name: &str, volume: &Volume) -> Self {
        let process_id = session.get_peer_process_id();
        let is_proxy = process_id.is_some_and(is_known_proxy);
        let process_id = process_id.filter(|_| !is_proxy);
        let process = process_id.and_then(Peer::from_process);
        let socket_owner = process.unwrap_or_else(|| match is_proxy {
            true => Peer::Proxy,
            false => Peer::Address(session.get_peer_address()),
        });
        Self {
            peer: process_id
                .map(find_program_process)
                .and_then(Peer::from_process)
                .unwrap_or(socket_owner),
            socket_owner,
            is_unreported: false,
            unconfirmed_size_bytes: None,
            socket_inode: process.and_then(|_| session.find_peer_inode()),
            process_inode: (socket_owner == Peer::Address(None))
                .then(|| session.find_peer_process_inode())
                .flatten(),
            admitted_epoch: AttachEpoch::ZERO,
            open_epoch: volume.open_epoch(),
            open_revision: volume.open_revision(),
            unlock_count: 0,
            target: Target::from_volume(volume),
            export_name: export_name.into(),
        }
    }

    /// Returns a line in which an absent field is empty.
    pub fn format_record(&self) -> String {
        let Self { admitted_epoch, open_epoch, open_revision, unlock_count, .. } = self;
        let flags = [self.is_unreported, self.unconfirmed_size_bytes.is_some()];
        let flags = String::from_iter(flags.map(|is_set| if is_set { '1' } else { '0' }));
        let size = format_field(self.unconfirmed_size_bytes);
        let inodes = [format_field(self.socket_inode), format_field(self.process_inode)].join(" ");
        let key = self.format_key();
        format!(
            "{flags} {size} {inodes} {admitted_epoch} {open_epoch} {open_revision} {unlock_count} {key}\n"
        )
    }

    /// Returns the fields that a client's connections to one volume or snapshot share.
    pub fn format_key(&self) -> String {
        let Target { volume_id, creation_id, layer_id, snapshot_unix_seconds } = self.target;
        let snapshot = [format_field(layer_id), format_field(snapshot_unix_seconds)].join(" ");
        let (peer, owner) = (self.peer.format_record(), self.socket_owner.format_record());
        format!("{peer} {owner} {volume_id} {creation_id} {snapshot} {}", self.export_name)
    }

    pub fn parse_record(text: &str) -> Option<Self> {
        let mut fields = text.strip_suffix('\n')?.splitn(15, ' ');
        let flags = fields.next()?.as_bytes();
        let has_flag = |flag: ClientFlag| flags.get(flag as usize) == Some(&b'1');
        Some(Self {
            is_unreported: has_flag(ClientFlag::Unreported),
            unconfirmed_size_bytes: (fields.next()?.parse().ok())
                .filter(|_| has_flag(ClientFlag::UnconfirmedSize)),
            socket_inode: fields.next()?.parse().ok(),
            process_inode: fields.next()?.parse().ok(),
            admitted_epoch: AttachEpoch::new(fields.next()?.parse().ok()?),
            open_epoch: AttachEpoch::new(fields.next()?.parse().ok()?),
            open_revision: Revision::new(fields.next()?.parse().ok()?),
            unlock_count: fields.next()?.parse().ok()?,
            peer: Peer::parse_record(fields.next()?)?,
            socket_owner: Peer::parse_record(fields.next()?)?,
            target: Target {
                volume_id: VolumeId::new(fields.next()?.parse().ok()?),
                creation_id: fields.next()?.parse().ok()?,
                layer_id: fields.next()?.parse().ok().map(LayerId::new),
                snapshot_unix_seconds: fields.next()?.parse().ok(),
            },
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
        self.peer.is_running() || self.socket_owner.is_running()
    }

    /// Returns whether the client still has the socket of its ended connection. QEMU closes it, and
    /// reconnects, only for its next request.
    pub fn is_idle(&self) -> bool {
        self.socket_inode.is_some_and(|inode| matches!(query_peer_inode(inode), Ok(None)))
    }

    pub fn has_same_process_and_export(&self, other: &Self) -> bool {
        // A forked process becomes its own `peer` when its parent exits.
        (self.peer == other.peer || self.socket_owner == other.socket_owner)
            && self.export_name == other.export_name
    }

    /// Returns whether `other` can be this client, although their export's name has another target.
    pub fn is_former_user(&self, other: &Self) -> bool {
        self.has_same_process_and_export(other) && self.target != other.target
    }

    /// Returns whether a close shows only that some proxy or guest has closed its socket.
    pub fn may_be_proxy(&self) -> bool {
        matches!(self.peer, Peer::Address(Some(_)) | Peer::Proxy)
    }

    pub fn find_entry<'a>(&self, state: &'a ClusterState) -> Option<&'a Arc<VolumeEntry>> {
        self.target.find_entry(state)
    }

    pub fn update_unlock_count(&mut self, state: &ClusterState) {
        if let Some(entry) = self.target.find_entry(state) {
            self.unlock_count = entry.unlock_count;
        }
    }

    pub fn has_target(&self, volume: &Volume) -> bool {
        self.target == Target::from_volume(volume)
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

impl EarlierClient {
    fn may_reconnect_as(&self, client: &LocalClient) -> bool {
        self.state >= ClientState::Disconnected && self.client.has_same_process_and_export(client)
    }
}

/// The result of `add_client`.
pub struct Registration {
    path: PathBuf,
    socket_owner: Peer,
    /// Indexes of the earlier clients whose reconnection this is.
    earlier_indexes: Vec<usize>,
    /// The files of this client whose `open_revision` is the maximum.
    undated_paths: Vec<PathBuf>,
    /// Whether the client can have been disconnected from another volume or snapshot of this name.
    pub is_target_replaced: bool,
    /// Whether the process that had that other target open still runs, so that no unlock applies.
    pub is_former_user_running: bool,
}

pub struct LocalClients {
    pub files: ClientFiles,
    processes: Vec<ProcessDirectory>,
    earlier_clients: Mutex<Vec<EarlierClient>>,
    pub lost_clients: LostClients,
    state_changed: Notify,
    /// Set once the controllers have answered the first report on each process.
    is_reported: Arc<AtomicBool>,
}

impl LocalClients {
    pub fn load(directory: PathBuf) -> io::Result<Self> {
        let (files, ended) = ClientFiles::open(&directory)?;
        let lost_clients = LostClients::load(directory, files.tasks.clone());
        let (mut processes, mut clients) = (Vec::new(), Vec::new());
        for (process_index, (process, client_files)) in ended.into_iter().enumerate() {
            for ClientFile { path, client, is_closed } in client_files {
                if !process.is_same_boot && !client.may_be_proxy() {
                    continue;
                }
                if !is_closed && !client.is_identified() {
                    lost_clients.add_record(&client, false);
                }
                let state = match (is_closed, client.socket_inode, client.target.layer_id) {
                    (true, ..) => ClientState::Reconnected,
                    (_, None, None) => ClientState::Unobservable,
                    (_, Some(_), None) => ClientState::Running,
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
        Ok(Self {
            files,
            processes,
            earlier_clients: clients.into(),
            lost_clients,
            state_changed,
            is_reported,
        })
    }

    fn lock_clients(&self) -> MutexGuard<'_, Vec<EarlierClient>> {
        self.earlier_clients.lock().expect("no holder of the lock panics")
    }

    /// Returns whether `client` can have had another volume open under its export's name, in a session
    /// that has left no files, such as one of release 0.2.0. This gateway cannot attach the export either.
    pub fn may_be_unrecorded_former_user(
        &self,
        client: &LocalClient,
        state: &ClusterState,
        gateway_name: &str,
        predecessors: &Predecessors,
    ) -> bool {
        state.gateways().value.former_names.iter().any(|((volume_id, session), name)| {
            *name == client.export_name
                && *volume_id != client.target.volume_id
                && session.name == gateway_name
                && !predecessors.is_own_session(session)
                && !self
                    .processes
                    .iter()
                    .any(|process| process.session_ids.contains(&session.session_id))
                && client
                    .get_start_ticks()
                    .is_none_or(|ticks| ticks < predecessors.record_end(session.session_id))
        })
    }

    pub fn list_idle_clients(&self) -> Vec<LocalClient> {
        let clients = self.lock_clients();
        clients.iter().map(|earlier| earlier.client.clone()).filter(LocalClient::is_idle).collect()
    }

    pub fn find_admitted_epoch(&self, client: &LocalClient) -> Option<AttachEpoch> {
        let clients = self.lock_clients();
        (clients.iter().map(|earlier| &earlier.client))
            .filter(|other| other.has_same_process_and_export(client))
            .filter(|other| {
                client.is_identified()
                    || client.process_inode.is_some_and(|inode| other.process_inode == Some(inode))
            })
            .map(|other| (other.target == client.target).then_some(other.admitted_epoch))
            .min()?
    }

    /// Returns the highest `admitted_epoch` and the session identifiers of the earlier clients that
    /// `client` can be.
    pub fn find_earlier_admission(
        &self,
        client: &LocalClient,
    ) -> Option<(AttachEpoch, BTreeSet<u64>)> {
        let clients = self.lock_clients();
        let matches = (clients.iter()).filter(|earlier| {
            !earlier.is_final
                && earlier.client.target == client.target
                && earlier.client.has_same_process_and_export(client)
        });
        let epoch = matches.clone().map(|earlier| earlier.client.admitted_epoch).max()?;
        let session_ids =
            matches.flat_map(|earlier| &self.processes[earlier.process_index].session_ids);
        Some((epoch, session_ids.copied().collect()))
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

    /// Records in `client` that it got `size_bytes` without the leader, unless it has only reconnected.
    pub fn mark_unconfirmed(&self, client: &mut LocalClient, size_bytes: u64) {
        let is_reconnection = (self.lock_clients().iter())
            .any(|earlier| earlier.may_reconnect_as(client) && !earlier.client.is_idle());
        client.is_unreported = !is_reconnection && client.target.layer_id.is_none();
        client.unconfirmed_size_bytes = client.is_unreported.then_some(size_bytes);
    }

    /// Returns whether `client` can be an earlier one whose first report can make it stale.
    pub fn may_be_unreported(&self, client: &LocalClient) -> bool {
        self.lock_clients().iter().any(|earlier| {
            earlier.client.is_unreported
                && !earlier.is_final
                && earlier.client.has_same_process_and_export(client)
        })
    }

    /// Records that the controllers know the client's open. A successor that reported it again would
    /// undo an unlock.
    pub async fn clear_unreported_flag(
        &self,
        client: &LocalClient,
        registration: &Registration,
        volume: &Volume,
    ) {
        if client.is_unreported {
            volume.wait_until_reported().await;
            self.files.clear_flag(registration.path.clone(), ClientFlag::Unreported);
        }
    }

    /// Stores the `open_revision` of `volume` once it is known. With the maximum, the client's write after a
    /// restart would cancel a transfer that was permitted after its open.
    pub async fn store_open_revision(&self, registration: &Registration, volume: &Volume) {
        for path in &registration.undated_paths {
            while volume.open_revision() == Revision::MAX {
                sleep(REVISION_CHECK_INTERVAL).await;
            }
            self.files.set_open_revision(path.clone(), volume.open_revision());
        }
    }

    pub fn confirm_size(&self, registration: &Registration) {
        let mut clients = self.lock_clients();
        for &index in &registration.earlier_indexes {
            clients[index].client.unconfirmed_size_bytes = None;
            self.files.clear_flag(clients[index].path.clone(), ClientFlag::UnconfirmedSize);
        }
        self.files.clear_flag(registration.path.clone(), ClientFlag::UnconfirmedSize);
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
        let earlier_revision = (self.lock_clients().iter())
            .filter(|earlier| {
                earlier.may_reconnect_as(client)
                    && earlier.client.target == client.target
                    && !earlier.client.is_idle()
            })
            .map(|earlier| earlier.client.open_revision)
            .max();
        // An unidentified client can be the replacement of a guest that has migrated since its open.
        let earlier_revision = earlier_revision.filter(|_| client.is_identified());
        let open_revision = client.open_revision.min(earlier_revision.unwrap_or(Revision::MAX));
        let path = self.files.add_file(LocalClient { open_revision, ..client.clone() }).await;
        let mut undated_paths =
            Vec::from_iter((open_revision == Revision::MAX).then(|| path.clone()));
        if is_unlocked {
            self.lost_clients.remove_records(|other, _| other.is_former_user(client));
        }
        let mut is_target_replaced = self.lost_clients.may_expect_other_target(client);
        let (mut earlier_indexes, mut is_former_user_running) = (Vec::new(), false);
        let mut matched_process_index = None;
        for (index, earlier) in self.lock_clients().iter_mut().enumerate() {
            if earlier.state >= ClientState::Running && earlier.client.target == client.target {
                // An earlier `Attach` would end that client's record.
                volume.defer_attach(Arc::clone(&self.is_reported));
            }
            if !earlier.may_reconnect_as(client) {
                continue;
            }
            if earlier.client.target != client.target {
                // A forking proxy outlives its guests.
                let is_running = client.is_identified() && earlier.client.socket_owner.is_running();
                is_former_user_running |= is_running;
                match is_unlocked && !is_running {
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
                // This open followed the earlier one, so its own revision is an upper bound for both.
                if earlier.client.open_revision == Revision::MAX
                    && open_revision == client.open_revision
                {
                    undated_paths.push(earlier.path.clone());
                }
                volume.mark_reconnected(open_revision);
                if let Some(size_bytes) = earlier.client.unconfirmed_size_bytes {
                    volume.restore_unconfirmed_size(size_bytes);
                }
                self.state_changed.notify_one();
            }
        }
        Registration {
            path,
            socket_owner: client.socket_owner,
            earlier_indexes,
            undated_paths,
            is_target_replaced,
            is_former_user_running,
        }
    }

    /// Ends the unidentified clients that an unlock of their volume has declared stopped, and marks the
    /// others that another gateway has replaced.
    pub fn apply_unlocks(&self, client: &Client, predecessors: &Predecessors) {
        let state = client.cluster().state();
        let is_ended_session = |session: &Holder| {
            session.name == client.holder().name && !predecessors.is_own_session(session)
        };
        // A remaining record shows that the unlock preceded the disconnection, or was for another gateway.
        let is_unlocked = |other: &LocalClient| {
            other.target.find_entry(&state).is_some_and(|entry| {
                entry.unlock_count > other.unlock_count
                    && !entry.sessions_open_at_unlock.iter().any(is_ended_session)
            })
        };
        self.lost_clients.remove_records(|other, is_closed| {
            is_unlocked(other) || (is_closed && state.is_volume_deleted(other.target.volume_id))
        });
        self.lost_clients.mark_replaced(&state, &client.holder().name);
        for earlier in self.lock_clients().iter_mut() {
            if !earlier.client.is_identified() && is_unlocked(&earlier.client) {
                self.finish_client(earlier);
            }
        }
    }

    /// Calls `apply_unlocks` for every state, because a deletion can directly follow an unlock.
    pub async fn watch_unlocks(&self, client: &Client, predecessors: &Predecessors) {
        loop {
            let state_change = client.cluster().wait_for_state_change();
            self.apply_unlocks(client, predecessors);
            state_change.await;
        }
    }

    /// A client that `is_stale` by now can have reconnected before this gateway knew of a takeover.
    pub fn remove_client(&self, registration: Registration, is_stale: bool) {
        let mut clients = self.lock_clients();
        for index in registration.earlier_indexes {
            // Another child of a forking proxy can serve another guest.
            match is_stale || clients[index].client.socket_owner != registration.socket_owner {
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
                false => {
                    self.lost_clients.store_record(&earlier.client);
                    self.files.mark_closed(earlier.path.clone());
                }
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
            let state = states.entry(earlier.client.target.volume_id).or_insert(earlier.state);
            *state = earlier.state.max(*state);
            is_final &= earlier.is_final;
        }
        let ProcessDirectory { ref session_ids, is_complete, .. } = self.processes[process_index];
        let sessions =
            session_ids.iter().map(|&session_id| Holder { name: name.into(), session_id });
        let (sessions, open_epochs) = (sessions.collect(), BTreeMap::new());
        (ReportEndedSessions { sessions, states, open_epochs, is_complete }, is_final)
    }

    /// Adds the process's unreported clients to `report`, and returns their files. A repetition would
    /// undo an unlock.
    fn add_open_epochs(
        &self,
        process_index: usize,
        report: &mut ReportEndedSessions,
    ) -> Vec<PathBuf> {
        let mut paths = Vec::new();
        for earlier in self.lock_clients().iter() {
            let LocalClient { is_unreported, admitted_epoch, target, .. } = earlier.client;
            if earlier.process_index == process_index && is_unreported && !earlier.is_final {
                let epoch = report.open_epochs.entry(target.volume_id).or_insert(admitted_epoch);
                *epoch = admitted_epoch.min(*epoch);
                paths.push(earlier.path.clone());
            }
        }
        paths
    }

    /// Keeps the controllers informed, until the state of every earlier client is final.
    pub async fn report_states(&self, client: &Client) {
        let mut sent_reports: BTreeMap<usize, Option<(ReportEndedSessions, Instant)>> =
            (0..self.processes.len()).map(|index| (index, None)).collect();
        let mut reported_indexes = BTreeSet::new();
        let mut rebuild_count = 0;
        while !sent_reports.is_empty() {
            let latest_count = client.cluster().state().revision().count_rebuilds();
            if std::mem::replace(&mut rebuild_count, latest_count) != latest_count {
                sent_reports.values_mut().for_each(|sent| *sent = None);
            }
            let mut has_replies = true;
            for (index, mut sent) in std::mem::take(&mut sent_reports) {
                let (report, is_final) = self.create_report(index, &client.holder().name);
                sent.take_if(|(sent, time)| *sent != report || time.elapsed() >= REPORT_INTERVAL);
                if sent.is_none() {
                    let mut request = report.clone();
                    let paths = (!reported_indexes.contains(&index))
                        .then(|| self.add_open_epochs(index, &mut request));
                    let reply = client.cluster().call_controller(&request).await;
                    has_replies &= reply.is_ok();
                    sent = matches!(reply, Ok(Ok(()))).then(|| (report, Instant::now()));
                    if let Some(paths) = paths.filter(|_| sent.is_some()) {
                        reported_indexes.insert(index);
                        for path in paths {
                            self.files.clear_flag(path, ClientFlag::Unreported);
                        }
                    }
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
