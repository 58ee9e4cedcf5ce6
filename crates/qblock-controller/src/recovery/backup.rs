//! A copy of the cluster map, the catalog and the settings, as a file's content.

use qblock_protocol::message::control::{FetchLatestState, GetStatus};
use qblock_protocol::{
    ClusterId, ClusterState, Revision, StateUpdate, StateUpdateV1, StateUpdateV2,
};
use qblock_quorum::Cluster;
use serde::{Deserialize, Serialize};

use super::RecoveryError;
use crate::encoding::{decode_and_migrate, encode_value};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Backup {
    pub cluster_id: ClusterId,
    pub state: ClusterState,
}

impl Backup {
    /// Reads the state after every command that has completed.
    pub async fn fetch_latest(
        cluster: &Cluster,
        cluster_id: ClusterId,
    ) -> Result<Self, RecoveryError> {
        let status =
            cluster.call_controller(&GetStatus { known_revision: Revision::MAX }).await??;
        status.confirmation_error.map_or(Ok(()), Err)?;
        let request = FetchLatestState { known_revision: Revision::ZERO };
        Ok(Self { cluster_id, state: cluster.call_controller(&request).await??.decode().into() })
    }

    /// Fails unless `bytes` is an intact backup of the cluster `expected`.
    pub fn from_bytes(bytes: &[u8], expected: ClusterId) -> Result<Self, RecoveryError> {
        let backup = decode_and_migrate(
            bytes,
            Self::migrate::<StateUpdateV1>,
            Self::migrate::<StateUpdateV2>,
        )?;
        if backup.cluster_id != expected {
            return Err(RecoveryError::OtherCluster { expected, actual: backup.cluster_id });
        }
        Ok(backup)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        encode_value(self)
    }

    fn migrate<S: Into<StateUpdate>>((cluster_id, state): (ClusterId, S)) -> Self {
        Self { cluster_id, state: state.into().into() }
    }
}

#[cfg(test)]
mod tests {
    use super::Backup;
    use crate::encoding::{decode_value, parse_hex};

    #[test]
    fn reads_backup_of_format_version_1() {
        let bytes = parse_hex(include_str!("../../tests/golden/backup-v1.hex").trim());

        let backup = Backup::from_bytes(&bytes, decode_value(&bytes).unwrap()).unwrap();

        let volume = backup.state.find_volume("odd").unwrap();
        assert_eq!((volume.size_bytes, &*volume.snapshots[0].name), (500_000_000, "a"));
        assert_eq!((backup.state.group_count(), backup.state.iter_nodes().count()), (2, 3));
    }

    #[test]
    fn reads_backup_of_format_version_2() {
        let bytes = parse_hex(include_str!("../../tests/golden/backup-v2.hex").trim());

        let backup = Backup::from_bytes(&bytes, decode_value(&bytes).unwrap()).unwrap();

        let volume = backup.state.find_volume("odd").unwrap();
        assert_eq!((volume.size_bytes, &*volume.snapshots[0].name), (500_000_000, "a"));
        assert_eq!((volume.pool.as_deref(), volume.limits.max_iops), (Some("p"), Some(5)));
        assert!(backup.state.find_volume("clone").unwrap().parent.is_some());
    }
}
