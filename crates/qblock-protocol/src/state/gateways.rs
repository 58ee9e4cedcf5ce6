//! What the controllers know of gateways that can be down during a rebuild of the controllers.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Claim;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayTable {
    /// The gateways that have ever reported to the controllers, and were not removed.
    pub names: BTreeSet<String>,
    /// Those of `names` that have recorded their stop, and so have no clients.
    pub stopped_names: BTreeSet<String>,
    /// The gateways' claims on each name that no volume has now. All are `Displaced` (W4).
    pub former_claims: BTreeMap<String, Vec<Claim>>,
    /// The names of volumes that were deleted while `permitted_gateways` was set. No gateway may write
    /// to a new volume by such a bare name until an unlock.
    pub restricted_names: BTreeSet<String>,
    /// Set from a restore of the whole cluster until all volumes are unlocked. A guest of a volume that
    /// the backup lacks has no claim, so no gateway may write to a new volume by bare name (R23).
    pub locks_new_volumes: bool,
}
