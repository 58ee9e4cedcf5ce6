//! Requests of gateways and other clients.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::{AttachEpoch, Revision, VolumeId};
use serde::{Deserialize, Serialize};

use crate::state::Holder;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OpenTarget {
    Snapshot,
    Head,
}

pub type OpenTargets = BTreeMap<VolumeId, OpenTarget>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportOpenVolumes {
    pub holder: Holder,
    pub sequence: u64,
    pub targets: OpenTargets,
    pub origins: BTreeMap<VolumeId, HandleOrigin>,
}

impl ReportOpenVolumes {
    /// Marks the only report of a session that a gateway creates for a user whose connection has timed
    /// out. That session never polls, so its record is like that of an ended gateway process.
    pub const FINAL_SEQUENCE: u64 = u64::MAX;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportEndedSessions {
    pub sessions: BTreeSet<Holder>,
    pub states: BTreeMap<VolumeId, ClientState>,
    pub open_epochs: BTreeMap<VolumeId, AttachEpoch>,
    pub is_complete: bool,
}

impl ReportEndedSessions {
    pub fn get_state(&self, volume_id: VolumeId) -> ClientState {
        let lowest = if self.is_complete { ClientState::Ended } else { ClientState::Disconnected };
        self.states.get(&volume_id).map_or(lowest, |&state| state.max(lowest))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ClientState {
    Ended,
    Reconnected,
    Disconnected,
    Running,
    Unobservable,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HandleOrigin {
    pub open_epoch: AttachEpoch,
    pub name: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HolderAction {
    Release,
    ReleaseIfClosed,
    Seal,
    ReleaseIfUnused,
    ReleaseIfUnwritten,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attach {
    pub volume_id: VolumeId,
    pub holder: Holder,
    pub expected_epoch: AttachEpoch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Detach {
    pub volume_id: VolumeId,
    pub holder: Holder,
    pub attach_epoch: AttachEpoch,
    pub is_clean: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reattach {
    pub detach: Detach,
    pub is_released: bool,
    pub open_revision: Revision,
}
