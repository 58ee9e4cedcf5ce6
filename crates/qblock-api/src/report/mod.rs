//! The JSON of volumes and snapshots, in the API and with `--json`.

mod access;
mod snapshot;
mod volume;

use qblock_protocol::message::control::TargetIdentity;

pub use self::access::{AccessReport, AttachmentReport};
pub use self::snapshot::SnapshotReport;
pub use self::volume::VolumeReport;

/// The result includes the quotes of HTTP. Only a reuse of the name changes it.
pub(crate) fn format_entity_tag(target: TargetIdentity) -> String {
    let TargetIdentity { volume_id, creation_id, snapshot_layer_id } = target;
    let suffix = snapshot_layer_id.map(|layer_id| format!("-{layer_id}")).unwrap_or_default();
    format!("\"{creation_id:016x}-{volume_id}{suffix}\"")
}
