//! Requests that name their caller or their target's identity, and those of operators.

use serde::{Deserialize, Serialize};

use super::{Administer, ControlError, OpenTarget};
use crate::{LayerId, Role, Snapshot, VolumeEntry, VolumeId};

/// The certificate that has asked for a command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub role: Role,
    pub name: String,
    /// The pools of an operator.
    pub pools: Vec<String>,
    /// Where a client of the API has connected from, for the audit trail.
    pub origin: Option<String>,
}

impl Caller {
    /// `None` stands for the volumes without a pool.
    pub fn can_access_pool(&self, pool_name: Option<&str>) -> bool {
        self.role != Role::Operator || self.pools.iter().any(|name| Some(&**name) == pool_name)
    }

    pub fn can_access_volume(&self, volume: &VolumeEntry) -> bool {
        self.can_access_pool(volume.pool.as_deref())
    }

    pub fn check_pool(&self, pool_name: Option<&str>) -> Result<(), ControlError> {
        match pool_name {
            _ if self.can_access_pool(pool_name) => Ok(()),
            Some(name) => Err(self.create_denial(&format!("use pool {name:?}"))),
            None => Err(self.create_denial("have a volume without a pool")),
        }
    }

    /// The error names neither the volume nor its pool.
    pub fn check_volume(&self, volume: &VolumeEntry) -> Result<(), ControlError> {
        let create_error = || self.create_denial("use a volume outside its pools");
        self.can_access_volume(volume).then_some(()).ok_or_else(create_error)
    }

    /// `action` completes "may not".
    pub fn create_denial(&self, action: &str) -> ControlError {
        let Self { role, name, pools, .. } = self;
        ControlError::NotAuthorized(match role {
            Role::Operator => {
                format!("operator {name:?} may not {action}; it manages the volumes of {pools:?}")
            }
            _ => {
                format!("{role} {name:?} may not {action}; use the credentials of an administrator")
            }
        })
    }
}

/// Tells a volume or snapshot from every other one that has had its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TargetIdentity {
    pub volume_id: VolumeId,
    pub creation_id: u64,
    pub snapshot_layer_id: Option<LayerId>,
}

impl TargetIdentity {
    pub fn new(volume: &VolumeEntry, snapshot: Option<&Snapshot>) -> Self {
        let snapshot_layer_id = snapshot.map(|snapshot| snapshot.layer_id);
        Self { volume_id: volume.volume_id, creation_id: volume.creation_id, snapshot_layer_id }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandOptions {
    /// The client for which an administrator sends the command. The leader applies that client's rights.
    pub caller: Option<Caller>,
    /// The command is refused if its name now belongs to another volume or snapshot.
    pub expected_target: Option<TargetIdentity>,
    /// Keeps a clone that is given no pool out of its parent's.
    pub omits_parent_pool: bool,
}

/// Like [`Administer`]. An operator's reply has only what that may see.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdministerWithOptions {
    pub request: Administer,
    pub options: CommandOptions,
}

/// Has the leader authorize an action that changes no state, and write it to the audit trail.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordAction {
    /// See [`CommandOptions::caller`].
    pub caller: Option<Caller>,
    pub action: ClientAction,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClientAction {
    /// Only its refusal is recorded.
    InspectVolume { name: String },
    /// Only its refusal is recorded.
    InspectPool { name: String },
    /// Reading the state of the whole cluster. Only its refusal is recorded.
    InspectCluster,
    /// `name` can be `NAME@SNAPSHOT`.
    Export { name: String },
    IssueCertificate {
        role: Role,
        name: String,
        pools: Vec<String>,
        serial: String,
        expires_unix_seconds: u64,
    },
}

/// Has a controller store the current entry of `volume_id`, and the pools, on a majority of one group. The
/// reply says whether it has. The nodes serve no operator.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DelegatePush {
    pub volume_id: Option<VolumeId>,
}

/// Like [`DelegatePush`], for every group and with a certificate. The reply names the missing nodes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DelegateFence {
    pub volume_id: Option<VolumeId>,
}

/// Like [`DelegateFence`], but awaits no majority that the leader lists as down.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DelegateFenceOffer {
    pub volume_id: Option<VolumeId>,
}

/// Has a controller ask the nodes for the clients that have announced `target`. Without one, it ends the
/// announcements of the volume's disconnected clients.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DelegateAnnouncementCheck {
    pub volume_id: VolumeId,
    pub target: Option<OpenTarget>,
}
