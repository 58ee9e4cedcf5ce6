//! What the controllers know of gateways that can be down during a rebuild of the controllers.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::VolumeId;
use serde::{Deserialize, Serialize};

use super::Holder;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayTable {
    /// The gateways that have ever reported to the controllers, and were not removed.
    pub names: BTreeSet<String>,
    /// Maps each deleted or renamed volume and a session that had it open to the name under which
    /// that session's guest reconnects.
    pub former_names: BTreeMap<(VolumeId, Holder), String>,
}
