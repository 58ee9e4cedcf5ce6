//! The volumes that each client session has open.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::message::control::{OpenVolumes, ReportOpenVolumes};
use qblock_protocol::{ClusterState, Holder, VolumeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OpenVolumeTable {
    /// Has no session without an open volume.
    sessions: BTreeMap<Holder, SessionRecord>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct SessionRecord {
    sequence: u64,
    /// A gateway's guests outlive its session. Any other client ends with its session.
    is_gateway: bool,
    volume_ids: BTreeSet<VolumeId>,
}

impl OpenVolumeTable {
    pub fn list_volume_ids(&self, session: &Holder) -> BTreeSet<VolumeId> {
        self.sessions.get(session).map(|record| record.volume_ids.clone()).unwrap_or_default()
    }

    /// Iterates over the sessions that have the volume open, and whether each is a gateway's.
    pub fn iter_sessions(&self, volume_id: VolumeId) -> impl Iterator<Item = (&Holder, bool)> {
        (self.sessions.iter())
            .filter(move |(_, record)| record.volume_ids.contains(&volume_id))
            .map(|(session, record)| (session, record.is_gateway))
    }

    pub fn list_names_by_volume(&self) -> OpenVolumes {
        let mut volumes = OpenVolumes::new();
        for (session, record) in &self.sessions {
            for &volume_id in &record.volume_ids {
                volumes.entry(volume_id).or_default().insert(session.name.clone());
            }
        }
        volumes
    }

    /// A volume that a gateway reports is no longer open in that gateway's other sessions.
    pub(super) fn apply_report(
        &mut self,
        ReportOpenVolumes { holder, sequence, mut volume_ids }: ReportOpenVolumes,
        is_gateway: bool,
        state: &ClusterState,
    ) {
        if self.sessions.get(&holder).is_some_and(|record| record.sequence >= sequence) {
            return;
        }
        volume_ids.retain(|&volume_id| state.get_volume(volume_id).is_some());
        self.sessions.retain(|session, record| {
            if *session == holder {
                return false;
            }
            if is_gateway && session.name == holder.name {
                record.volume_ids.retain(|volume_id| !volume_ids.contains(volume_id));
            }
            !record.volume_ids.is_empty()
        });
        if !volume_ids.is_empty() {
            self.sessions.insert(holder, SessionRecord { sequence, is_gateway, volume_ids });
        }
    }

    pub(super) fn close_volume(
        &mut self,
        volume_id: VolumeId,
        is_selected: impl Fn(&Holder) -> bool,
    ) {
        self.sessions.retain(|session, record| {
            if is_selected(session) {
                record.volume_ids.remove(&volume_id);
            }
            !record.volume_ids.is_empty()
        });
    }
}
