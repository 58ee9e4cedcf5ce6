//! The first start after a restore of the whole cluster (R23).

use qblock_protocol::{HistoryId, guard};
use qblock_quorum::Cluster;

use crate::NodeConfig;
use crate::journal::Journal;

/// The operator's statement that the node's disk is part of a backup to which the whole cluster returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterRestore {
    /// The same on all restored nodes, and never used before.
    pub history_id: HistoryId,
    /// Whether the start counts as confirmed (R9). It must be `false` if the machine has rebooted since
    /// the statement, which an image can then have brought back.
    pub is_confirmed: bool,
}

/// Moves the recovered state into the history of `config.cluster_restore`, unless it is there already. The
/// journal's next sync makes that durable.
///
/// The node keeps its partners' positions, so a partner from an older backup still rejoins.
pub(crate) fn start_restored_history(config: &NodeConfig, cluster: &Cluster, journal: &Journal) {
    let Some(ClusterRestore { history_id, .. }) = config.cluster_restore else { return };
    if !guard!("R23.start-new-history") || !cluster.state().is_other_history(Some(history_id)) {
        return;
    }
    tracing::info!(%history_id, "starting the history of the restored cluster");
    let update = cluster.state().create_restored_state(history_id);
    journal.append_state(&update);
    cluster.discard_state();
    cluster.merge_state(update);
}
