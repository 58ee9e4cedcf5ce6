//! The volumes that each client session has open.
//!
//! A record ends only on evidence: its session reports the close or exits, its gateway writes to the
//! volume in a later session or accounts for its clients, or an operator ends it.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::VolumeId;
use serde::{Deserialize, Serialize};

use crate::request::{ClientState, OpenTarget, ReportOpenVolumes};
use crate::state::{ClusterState, Holder};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OpenVolumeTable {
    /// Has no session without an open volume.
    sessions: BTreeMap<Holder, SessionRecord>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct SessionRecord {
    sequence: u64,
    volumes: BTreeMap<VolumeId, OpenRecord>,
}

/// One session's use of one volume.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OpenRecord {
    /// A gateway's guests outlive its session. Any other client ends with its session.
    pub is_gateway: bool,
    pub usage: Usage,
    /// The name that the volume lost while it was open. The guest reconnects to that name.
    pub former_name: Option<String>,
    /// Whether the session ran the guest when the latest transfer was permitted.
    pub is_transfer_source: bool,
    /// Whether no other gateway could have run it.
    pub is_only_source: bool,
    /// Whether the gateway had the head open at that time. A writer on any other is not the migrating guest.
    pub precedes_transfer: bool,
    /// Whether the session was absent at that time, so that the transfer can be its replacement's.
    pub was_absent_at_transfer: bool,
    /// Whether an attachment has ended uncleanly while the session awaited the pending transfer.
    pub has_failed_source: bool,
    /// Whether a later session of the gateway has closed the volume, or was running at a transfer. The
    /// record then no longer shows where the guest runs.
    pub is_superseded: bool,
    /// Whether a transfer's destination has opened the volume since the record was superseded, and no
    /// transfer to the record's gateway has followed. The guest can then have left.
    pub has_destination_opened: bool,
    /// What a later process of the gateway has reported about the session's clients.
    pub client_state: ClientState,
    /// Whether a later session of the gateway has attached, so that only a remaining client keeps
    /// the record.
    pub has_successor_attached: bool,
    /// Whether this is a writer of format version 2, whose clients no later process can observe.
    pub is_upgraded_writer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Usage {
    /// Only snapshots are open. That prevents nothing but a deletion.
    Snapshot,
    Reader,
    /// The session has attached the volume. This outlasts the attachment, until a hand-over.
    Writer,
    /// A writer that was silent during a takeover. It prevents nothing, but its guest may return.
    Displaced,
}

impl OpenRecord {
    pub fn new(is_gateway: bool, usage: Usage) -> Self {
        Self {
            is_gateway,
            usage,
            former_name: None,
            is_transfer_source: false,
            is_only_source: false,
            precedes_transfer: false,
            was_absent_at_transfer: false,
            has_failed_source: false,
            is_superseded: false,
            has_destination_opened: false,
            client_state: ClientState::Disconnected,
            has_successor_attached: false,
            is_upgraded_writer: false,
        }
    }

    /// Returns whether the record prevents a command that requires `target` to be closed.
    pub fn is_blocking(&self, target: OpenTarget) -> bool {
        self.usage != Usage::Displaced && self.get_target() >= target
    }

    pub fn may_have_guest(&self) -> bool {
        self.is_blocking(OpenTarget::Head) && !self.is_superseded
    }

    /// Returns whether an idle guest can be running, for which no later session has the volume open.
    pub fn has_unobservable_guest(&self) -> bool {
        self.client_state == ClientState::Unobservable && self.may_have_guest()
    }

    pub fn get_target(&self) -> OpenTarget {
        if self.usage == Usage::Snapshot { OpenTarget::Snapshot } else { OpenTarget::Head }
    }
}

impl OpenVolumeTable {
    pub fn get_record(&self, session: &Holder, volume_id: VolumeId) -> Option<&OpenRecord> {
        self.sessions.get(session)?.volumes.get(&volume_id)
    }

    /// Returns whether the session stands for a silent user of a gateway.
    pub fn has_final_report(&self, session: &Holder) -> bool {
        self.sessions
            .get(session)
            .is_some_and(|record| record.sequence == ReportOpenVolumes::FINAL_SEQUENCE)
    }

    pub fn iter_records(
        &self,
        volume_id: VolumeId,
    ) -> impl Iterator<Item = (&Holder, &OpenRecord)> {
        (self.sessions.iter())
            .filter_map(move |(session, record)| Some((session, record.volumes.get(&volume_id)?)))
    }

    pub fn iter_all_records(&self) -> impl Iterator<Item = (&Holder, VolumeId, &OpenRecord)> {
        self.sessions.iter().flat_map(|(session, record)| {
            record.volumes.iter().map(move |(&volume_id, record)| (session, volume_id, record))
        })
    }

    /// Replaces the session's records. Returns the volumes whose head it has closed, or `None` if
    /// the report is outdated.
    pub(super) fn apply_report(
        &mut self,
        ReportOpenVolumes { holder, sequence, targets, origins }: &ReportOpenVolumes,
        is_gateway: bool,
        state: &ClusterState,
    ) -> Option<BTreeSet<VolumeId>> {
        if self.sessions.get(holder).is_some_and(|record| record.sequence >= *sequence) {
            return None;
        }
        let mut previous = self.sessions.remove(holder).unwrap_or_default().volumes;
        previous.retain(|_, record| record.get_target() == OpenTarget::Head);
        let mut volumes = BTreeMap::new();
        for (&volume_id, &target) in targets {
            let is_head = target == OpenTarget::Head;
            // A guest can have connected without the controllers, before a rename or deletion.
            let name = state.get_volume(volume_id).map(|volume| &volume.name);
            let former_name = (origins.get(&volume_id).map(|origin| &origin.name))
                .filter(|&former_name| is_gateway && is_head && name != Some(former_name))
                .cloned();
            let mut record = match is_head.then(|| previous.remove(&volume_id)).flatten() {
                Some(record) => OpenRecord { is_gateway, is_superseded: false, ..record },
                None if name.is_none() && former_name.is_none() => continue,
                None if is_head => {
                    OpenRecord { former_name, ..OpenRecord::new(is_gateway, Usage::Reader) }
                }
                None => OpenRecord::new(is_gateway, Usage::Snapshot),
            };
            if record.usage == Usage::Displaced {
                record.usage = Usage::Reader;
            }
            volumes.insert(volume_id, record);
        }
        if !volumes.is_empty() {
            self.sessions.insert(holder.clone(), SessionRecord { sequence: *sequence, volumes });
        }
        Some(previous.into_keys().collect())
    }

    /// Adds `record` unless the session has one for the volume.
    pub(super) fn insert_record(
        &mut self,
        session: Holder,
        volume_id: VolumeId,
        record: OpenRecord,
    ) {
        self.sessions.entry(session).or_default().volumes.entry(volume_id).or_insert(record);
    }

    /// Makes the session's record a `Writer`, if it has the head open.
    pub(super) fn mark_writer(&mut self, session: &Holder, volume_id: VolumeId) {
        let record =
            self.sessions.get_mut(session).and_then(|record| record.volumes.get_mut(&volume_id));
        if let Some(record) = record.filter(|record| record.get_target() == OpenTarget::Head) {
            record.usage = Usage::Writer;
        }
    }

    /// Passes each record of the volume to `update`, and removes those for which it returns `false`.
    pub(super) fn retain_records(
        &mut self,
        volume_id: VolumeId,
        mut update: impl FnMut(&Holder, &mut OpenRecord) -> bool,
    ) {
        self.sessions.retain(|session, SessionRecord { volumes, .. }| {
            if volumes.get_mut(&volume_id).is_some_and(|record| !update(session, record)) {
                volumes.remove(&volume_id);
            }
            !volumes.is_empty()
        });
    }

    pub(super) fn remove_sessions(&mut self, is_selected: impl Fn(&Holder) -> bool) {
        self.sessions.retain(|session, _| !is_selected(session));
    }
}

/// The table of format version 2.
#[derive(Deserialize)]
pub(super) struct OpenVolumeTableV2 {
    /// The sequence, whether the session is a gateway's, and its volumes.
    sessions: BTreeMap<Holder, (u64, bool, BTreeSet<VolumeId>)>,
}

impl From<OpenVolumeTableV2> for OpenVolumeTable {
    fn from(table: OpenVolumeTableV2) -> Self {
        let sessions = table.sessions.into_iter().map(|(session, (sequence, is_gateway, ids))| {
            let record = OpenRecord::new(is_gateway, Usage::Reader);
            let volumes = ids.into_iter().map(|volume_id| (volume_id, record.clone())).collect();
            (session, SessionRecord { sequence, volumes })
        });
        Self { sessions: sessions.collect() }
    }
}
