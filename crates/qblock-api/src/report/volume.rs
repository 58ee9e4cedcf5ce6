//! The report of a volume.

use qblock_protocol::message::control::TargetIdentity;
use qblock_protocol::{
    AttachEpoch, ClusterState, MAX_VOLUME_BYTES, VolumeEntry, VolumeId, compute_device_bytes,
};
use serde::Serialize;
use utoipa::ToSchema;

use super::{AccessReport, format_entity_tag};

#[derive(Serialize, ToSchema)]
pub struct VolumeReport {
    pub name: String,
    /// For `If-Match`. A later volume of this name has another.
    pub etag: String,
    #[schema(value_type = u32)]
    pub volume_id: VolumeId,
    /// Null while an import from a pipe has yet to learn it.
    pub size_bytes: Option<u64>,
    pub multi_attach: bool,
    /// Whether an import is unfinished.
    pub incomplete: bool,
    /// Whether a deletion has begun, and no two members of a group have stored it yet.
    pub deleting: bool,
    #[serde(flatten)]
    pub access: AccessReport,
    #[schema(value_type = u32)]
    pub attach_epoch: AttachEpoch,
    /// `NAME@SNAPSHOT` if the volume is a clone.
    pub parent: Option<String>,
    pub snapshots: Vec<String>,
    pub pool: Option<String>,
    pub max_iops: Option<u64>,
    /// Bytes per second.
    pub max_bandwidth: Option<u64>,
    pub protected: bool,
    /// Set if the volume is a replica, which refuses writes.
    pub mirror_role: Option<&'static str>,
}

impl VolumeReport {
    pub fn new(state: &ClusterState, volume: &VolumeEntry) -> Self {
        let parent = volume.parent.and_then(|parent| {
            let source = state.get_volume(parent.volume_id)?;
            let mut snapshots = source.snapshots.iter();
            let snapshot = snapshots.find(|snapshot| snapshot.layer_id == parent.layer_id)?;
            Some(format!("{}@{}", source.name, snapshot.name))
        });
        Self {
            name: volume.name.clone(),
            etag: format_entity_tag(TargetIdentity::new(volume, None)),
            volume_id: volume.volume_id,
            size_bytes: (!volume.is_incomplete || volume.size_bytes != MAX_VOLUME_BYTES)
                .then_some(compute_device_bytes(volume.size_bytes)),
            multi_attach: volume.is_multi_attach,
            incomplete: volume.is_incomplete,
            deleting: volume.is_deleting(),
            access: AccessReport::new(volume),
            attach_epoch: volume.attach_epoch,
            parent,
            snapshots: volume
                .iter_listed_snapshots()
                .map(|snapshot| snapshot.name.clone())
                .collect(),
            pool: volume.pool.clone(),
            max_iops: volume.limits.max_iops,
            max_bandwidth: volume.limits.max_bandwidth,
            protected: volume.is_protected,
            mirror_role: volume.replica.map(|replica| replica.role.get_name()),
        }
    }

    pub fn describe_state(&self) -> String {
        match self {
            Self { deleting: true, .. } => "being deleted".into(),
            Self { incomplete: true, .. } => "import unfinished".into(),
            Self { mirror_role: Some(role), .. } => format!("replica, {role}"),
            _ => self.access.describe_state(),
        }
    }

    pub fn describe_parent(&self) -> String {
        self.parent.as_deref().unwrap_or("-").into()
    }
}
