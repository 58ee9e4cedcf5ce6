//! Requests that concern the losses of volumes (R21).

use serde::{Deserialize, Serialize};

use crate::{BlockKey, Revision, Version, VolumeId};

/// Adds a loss that covers `version` of `key`, which a member of its group is about to give up (R17).
/// The reply has the volume's current entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AddBlockLoss {
    pub key: BlockKey,
    pub version: Version,
    /// From the sender's entry. The request has no effect if losses were accepted since.
    pub loss_change_count: u32,
}

/// Lists the names of the running gateways, and of the clients with a claim on one of `volume_ids`,
/// that have not confirmed `revision` (W9). The leader first waits up to `MAX_CONTROL_WAIT` for them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListOutdatedClients {
    pub revision: Revision,
    pub volume_ids: Vec<VolumeId>,
}
