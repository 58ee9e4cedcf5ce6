//! The size that no command may let the state exceed.

use qblock_protocol::ClusterVersion;
use qblock_protocol::message::control::ControlError;

use crate::validation::ensure_condition;

/// The largest state that every member of a group can store.
#[derive(Clone, Debug)]
pub(crate) struct StateCapacity {
    pub max_bytes: u64,
    /// The node that sets `max_bytes`.
    pub node_name: String,
}

impl StateCapacity {
    pub fn check_state_bytes(
        &self,
        state_bytes: u64,
        cluster_version: ClusterVersion,
    ) -> Result<(), ControlError> {
        let Self { max_bytes, node_name } = self;
        let upgrade_advice = match cluster_version < ClusterVersion::V5 {
            true => "run `qblock upgrade finalize`, after which losses need far less space, or ",
            false => "",
        };
        ensure_condition!(
            CatalogFull,
            state_bytes <= *max_bytes,
            "the cluster map and catalog would take {state_bytes} bytes, and node {node_name:?} can \
             store {max_bytes}; {upgrade_advice}delete volumes or snapshots, or give that node more space"
        );
        Ok(())
    }
}
