//! Backups, and the rebuild of lost controllers from the nodes' copies of the cluster state.
//!
//! `journal/controller-recovery.md` explains why a rebuild reuses no epoch, revision or identifier.

mod absent_nodes;
mod backup;
mod conflict;
mod rebuild;
mod survey;

use std::collections::BTreeSet;

use qblock_protocol::message::control::ControlError;
use qblock_protocol::{ClusterId, GroupId};
use qblock_quorum::ControllersUnavailable;

pub use self::backup::Backup;
pub use self::rebuild::{RebuildOptions, RebuildReport, rebuild_controllers};
use crate::DecodeError;

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error(transparent)]
    ControllersUnavailable(#[from] ControllersUnavailable),
    #[error(transparent)]
    Refused(#[from] ControlError),
    #[error(transparent)]
    InvalidBackup(#[from] DecodeError),
    #[error("the backup has cluster_id={actual}, and this cluster has cluster_id={expected}")]
    OtherCluster { expected: ClusterId, actual: ClusterId },
    #[error("no reachable node has a cluster map; start the nodes and repeat the command")]
    NoClusterMap,
    #[error(
        "{group_count} group(s) have no reachable majority, and the nodes {node_names:?} do not reply \
         or have lost their data. They alone can know of new volumes, snapshots, deletions, reverts \
         and revocations, which the rebuild would undo. Start them and repeat the command, or give \
         them up with `--abandon {}`, which removes and revokes each one that does not reply",
        shell_words::join(.node_names)
    )]
    NoMajority { group_count: usize, node_names: Vec<String> },
    #[error(
        "the nodes {absent_names:?} do not reply or have lost their data, and rebooted members of their \
         groups cannot tell whether their own machines were restored. Start the absent nodes, or run \
         `qblock node confirm {} --yes` if those machines were not restored, and repeat the command",
        shell_words::join(.unconfirmed_names)
    )]
    Unconfirmed { unconfirmed_names: BTreeSet<String>, absent_names: Vec<String> },
    #[error("--abandon names {name:?}, but the nodes' cluster map has no such node")]
    UnknownNode { name: String },
    #[error("node {name:?} replies and has its data; repeat the command without abandoning it")]
    NodeIntact { name: String },
    #[error(
        "the members of group_id={0} have not finished a replica set change or stored their new \
         entry; repeat the command"
    )]
    GroupUnsettled(GroupId),
    #[error(
        "the nodes and the backup have the volumes of several histories, which cannot be merged; \
         they are on the nodes {node_names:?}; stop the nodes of all but one, and repeat the command"
    )]
    SeveralHistories { node_names: Vec<Vec<String>> },
    #[error(
        "the backup records {transfer} that no reachable node knows as complete, so the nodes may \
         have been restored to an earlier time and hold other blocks; start all nodes and run \
         `qblock controller rebuild`, which needs no backup"
    )]
    BackupAheadOfNodes { transfer: String },
    #[error("a later `qblock controller rebuild` has replaced this one")]
    Superseded,
}
