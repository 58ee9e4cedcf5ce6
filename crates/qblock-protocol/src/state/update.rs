//! The form in which cluster state is sent and stored.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use qblock_encoding::{decode_value, encode_value, is_default, positional};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{
    DeletedVolumes, GatewayTable, GroupEntry, GroupSetTable, NodeEntry, Pools, Revocations,
    Settings, VolumeDelta, VolumeEntry,
};
use crate::message::control::HoldScope;
use crate::{ClusterVersion, GroupId, HistoryId, Revision, VersionRange};

/// The end of each maintenance hold, in Unix seconds on the clock of the leader that created it.
pub type HoldExpiries = BTreeMap<HoldScope, u64>;

/// A value with the revision at which the controllers last changed it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Revised<T> {
    pub revision: Revision,
    pub value: T,
}

/// A set of entries. It includes every entry changed after `base_revision` up to `revision`; both
/// are zero in an update that carries only selected entries.
///
/// Messages and files hold it as a format byte and a byte string in the tagged encoding. Its entries
/// can therefore gain fields without changing the schema of any method.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct StateUpdate {
    /// The sender's active version, which is also the format byte.
    #[serde(skip)]
    pub cluster_version: ClusterVersion,
    pub base_revision: Revision,
    pub revision: Revision,
    pub settings: Option<Revised<Settings>>,
    pub nodes: Vec<NodeEntry>,
    /// Number of groups in the cluster. Read only by a state that has no groups yet, which takes
    /// `groups` only if it lists all of them in order.
    pub group_count: u32,
    #[serde(with = "positional")]
    pub groups: Vec<(GroupId, GroupEntry)>,
    pub volumes: Vec<Arc<VolumeEntry>>,
    pub deleted_volumes: Option<Revised<DeletedVolumes>>,
    pub revocations: Option<Revised<Revocations>>,
    pub pools: Option<Revised<Pools>>,
    pub gateways: Option<Revised<GatewayTable>>,
    /// `None` if the sender's state is empty, and in entries of the receiver's own history.
    pub history_id: Option<HistoryId>,
    /// Further volumes. Only logs and the replies to heartbeats and polls have them.
    #[serde(default, skip_serializing_if = "is_default")]
    pub volume_deltas: Vec<VolumeDelta>,
    /// Entries that are never merged, and only supply the snapshots that a delta omits.
    #[serde(default, skip_serializing_if = "is_default")]
    pub base_volumes: Vec<Arc<VolumeEntry>>,
    /// Needs cluster version 5. Only a rebuild of the controllers reads it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub holds: Option<Revised<HoldExpiries>>,
    /// Needs cluster version 5. Only the binary encoding has it: decoding moves the sets into the entries.
    #[serde(default, skip_serializing_if = "is_default")]
    pub group_sets: Option<GroupSetTable>,
}

/// The derived encoding of the fields.
#[derive(Serialize)]
struct BorrowedFields<'a>(#[serde(with = "StateUpdate")] &'a StateUpdate);

#[derive(Deserialize)]
struct Fields(#[serde(with = "StateUpdate")] StateUpdate);

impl Serialize for StateUpdate {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return BorrowedFields(self).serialize(serializer);
        }
        let has_table = self.cluster_version >= ClusterVersion::V5;
        let compact = has_table.then(|| self.extract_group_sets()).flatten();
        let bytes = Bytes::from(encode_value(&BorrowedFields(compact.as_ref().unwrap_or(self))));
        #[cfg(feature = "synthetic")]
        let bytes = crate::next_version::convert_state_bytes(self.cluster_version, bytes);
        (self.cluster_version, bytes).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for StateUpdate {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Ok(Self { group_sets: None, ..Fields::deserialize(deserializer)?.0 });
        }
        let (cluster_version, bytes) = <(ClusterVersion, Bytes)>::deserialize(deserializer)?;
        let supported = VersionRange::get_supported();
        if cluster_version > supported.newest {
            return Err(D::Error::custom(format_args!(
                "the state has cluster_version={cluster_version}, and this build supports \
                 {supported}; the upgrade was finalized, so run the later release"
            )));
        }
        #[cfg(feature = "synthetic")]
        let bytes = crate::next_version::convert_state_bytes(cluster_version, bytes);
        let Fields(mut update) = decode_value(&bytes).map_err(D::Error::custom)?;
        if !update.restore_group_sets() {
            return Err(D::Error::custom("group_sets does not match the losses of the volumes"));
        }
        Ok(Self { cluster_version, ..update })
    }
}

impl StateUpdate {
    /// Returns whether the update carries no entry and no revision.
    pub fn is_empty(&self) -> bool {
        self.revision <= self.base_revision
            && self.settings.is_none()
            && self.nodes.is_empty()
            && self.groups.is_empty()
            && self.volumes.is_empty()
            && self.volume_deltas.is_empty()
            && self.deleted_volumes.is_none()
            && self.revocations.is_none()
            && self.pools.is_none()
            && self.gateways.is_none()
            && self.holds.is_none()
    }

    pub(super) fn find_highest_revision(&self) -> Revision {
        (self.nodes.iter().map(|node| node.revision))
            .chain(self.groups.iter().map(|(_, group)| group.revision))
            .chain(self.volumes.iter().map(|volume| volume.revision))
            .chain(self.settings.iter().map(|settings| settings.revision))
            .chain(self.deleted_volumes.iter().map(|deleted| deleted.revision))
            .chain(self.revocations.iter().map(|revocations| revocations.revision))
            .chain(self.pools.iter().map(|pools| pools.revision))
            .chain(self.gateways.iter().map(|gateways| gateways.revision))
            .chain(self.holds.iter().map(|holds| holds.revision))
            .fold(self.revision, Revision::max)
    }
}
