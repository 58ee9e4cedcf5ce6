//! The faults and operator actions from which schedules are drawn.

use clap::ValueEnum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    MessageLoss,
    /// Delay, reordering and duplication.
    MessageDelay,
    /// One process is cut off from some others, in one or both directions.
    Partition,
    /// The requests or replies of one method are dropped or held.
    MethodOutage,
    NodePause,
    NodeKill,
    NodePowerLoss,
    /// Long enough for the node to be replaced, if the grace period is short.
    NodeOutage,
    ClusterPowerLoss,
    SlowDisk,
    /// Operations take so long that the node takes itself out of service.
    HungDisk,
    FailedSync,
    FullFilesystem,
    BitFlip,
    /// A crash, and damage to the last writes of one disk.
    DamagedLastWrite,
    Wipe,
    Rollback,
    /// A rollback while the messages that relay log positions are lost, often with another fault.
    HiddenRollback,
    QuotaChange,
    Drain,
    /// A drain, with another fault at one of the messages of its replica set change.
    InterruptedChange,
    NodeAddition,
    /// A node is removed by force, whether or not it runs, and another one is added.
    NodeRemoval,
    /// A write whose accept reaches only some nodes, followed by another fault.
    PartialWrite,
    GatewayCrash,
    GatewayPause,
    /// Another gateway takes a volume while its holder keeps writing.
    Takeover,
    ControllerOutage,
    LeaderChange,
    ControllerPause,
    /// One controller, usually the leader, is cut off from other controllers but not from clients.
    ControllerPartition,
    /// One controller returns with an empty disk.
    ControllerWipe,
    Snapshot,
    SnapshotDeletion,
    Revert,
    Clone,
    /// One or two commands flatten a clone under load, and its parent snapshot is then deleted.
    Flatten,
    /// The volume's name is then used again.
    VolumeDeletion,
    /// A restore from files that were copied at different times, and changed during their copy.
    InconsistentRestore,
    /// Reads of intact pages fail for a time, often on several nodes and with another fault.
    TransientReadErrors,
}

impl FaultKind {
    /// Returns whether only the seeds from `FIRST_EXTENDED_SEED` on draw this kind.
    pub(super) fn is_extended(self) -> bool {
        matches!(self, Self::InconsistentRestore | Self::TransientReadErrors)
    }

    pub(super) fn needs_raft(self) -> bool {
        matches!(self, Self::ControllerPause | Self::ControllerPartition | Self::ControllerWipe)
    }

    /// Returns whether requests must keep succeeding, provided that only one node has faults.
    pub(super) fn is_tolerated(self) -> bool {
        matches!(
            self,
            Self::NodePause
                | Self::NodeKill
                | Self::NodePowerLoss
                | Self::NodeOutage
                | Self::SlowDisk
                | Self::HungDisk
                | Self::FailedSync
                | Self::BitFlip
                | Self::DamagedLastWrite
                | Self::Wipe
                | Self::Rollback
                | Self::Drain
                | Self::NodeAddition
                | Self::LeaderChange
                | Self::Snapshot
                | Self::SnapshotDeletion
                | Self::Clone
                | Self::Flatten
                | Self::InconsistentRestore
                | Self::TransientReadErrors
        )
    }
}
