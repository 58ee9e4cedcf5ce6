//! The report of a snapshot.

use qblock_client::admin::Admin;
use qblock_protocol::message::control::TargetIdentity;
use qblock_protocol::{Parent, Snapshot, VolumeEntry, compute_device_bytes};
use serde::Serialize;
use utoipa::ToSchema;

use super::format_entity_tag;

#[derive(Serialize, ToSchema)]
pub struct SnapshotReport {
    pub name: String,
    /// For `If-Match`. A later snapshot of this name has another.
    pub etag: String,
    pub size_bytes: u64,
    pub created_unix_seconds: u64,
    /// Whether a deletion has begun, and no two members of a group have stored it yet.
    pub deleting: bool,
    pub clones: Vec<String>,
}

impl SnapshotReport {
    pub fn new(admin: &Admin, volume: &VolumeEntry, snapshot: &Snapshot) -> Self {
        let state = admin.cluster().state();
        let parent = Some(Parent { volume_id: volume.volume_id, layer_id: snapshot.layer_id });
        let clones =
            state.iter_volumes().filter(|it| it.parent == parent && admin.can_access_volume(it));
        Self {
            name: snapshot.name.clone(),
            etag: format_entity_tag(TargetIdentity::new(volume, Some(snapshot))),
            size_bytes: compute_device_bytes(snapshot.size_bytes),
            created_unix_seconds: snapshot.created_unix_seconds,
            deleting: volume.is_snapshot_deleting(snapshot),
            clones: clones.map(|clone| clone.name.clone()).collect(),
        }
    }
}
