//! A copy of the cluster map, the catalog and the settings, as a file's content.

use qblock_protocol::message::control::{FetchLatestState, GetStatus};
use qblock_protocol::{ClusterId, ClusterState, Revision};
use qblock_quorum::Cluster;
use serde::{Deserialize, Serialize};

use super::RecoveryError;
use crate::encoding::{decode_or_convert, encode_value};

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
        let backup = decode_or_convert(bytes, |format_version, body| {
            let (cluster_id, body) = postcard::take_from_bytes(body)?;
            Ok(Self {
                cluster_id,
                state: qblock_migration::convert_backup(format_version, body)?.into(),
            })
        })?;
        if backup.cluster_id != expected {
            return Err(RecoveryError::OtherCluster { expected, actual: backup.cluster_id });
        }
        Ok(backup)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        encode_value(self)
    }
}

#[cfg(test)]
mod tests {
    use super::Backup;
    use crate::encoding::open_envelope;

    #[test]
    fn reads_backup_of_earlier_format() {
        for text in [
            include_str!("../../../qblock-migration/tests/golden/backup-v1.hex"),
            include_str!("../../../qblock-migration/tests/golden/backup-v2.hex"),
        ] {
            let parse_byte = |index| u8::from_str_radix(&text[index..index + 2], 16).unwrap();
            let bytes = Vec::from_iter((0..text.trim().len()).step_by(2).map(parse_byte));
            let cluster_id = postcard::from_bytes(open_envelope(&bytes).unwrap().1).unwrap();

            let backup = Backup::from_bytes(&bytes, cluster_id).unwrap();

            assert_eq!(backup.state.find_volume("odd").unwrap().size_bytes, 500_000_000);
            assert_eq!(Backup::from_bytes(&backup.to_bytes(), cluster_id).unwrap(), backup);
        }
    }
}
