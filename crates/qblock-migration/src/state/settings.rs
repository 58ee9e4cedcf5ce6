//! Cluster-wide settings that can be changed on a running cluster.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The space limits are fractions of a node's slot capacity.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// Demotion stops when all copies take less than this.
    pub low_water: f64,
    /// Demotion, and then relocation, starts when all copies take more than this.
    pub high_water: f64,
    /// Required and reserved slots above which new blocks and relocations are refused.
    pub write_limit: f64,
    /// Required and reserved slots above which repair of a third copy is refused.
    pub repair_limit: f64,
    /// Time for which a node must be silent before it is replaced.
    pub replacement_grace_period: Duration,
    /// Time in which a node verifies all its required copies once.
    pub scrub_interval: Duration,
    /// Whether gateways create and use cached copies in their own rack.
    pub read_copies: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            low_water: 0.95,
            high_water: 0.96,
            write_limit: 0.97,
            repair_limit: 0.98,
            replacement_grace_period: Duration::from_secs(5 * 60),
            scrub_interval: Duration::from_secs(7 * 24 * 60 * 60),
            read_copies: true,
        }
    }
}
