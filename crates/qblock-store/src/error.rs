//! Errors of the store. An operation that returns one has changed no record and no promise.

use std::io;
use std::sync::Arc;

use qblock_protocol::{Ballot, BlockKey, ClusterId, Version};

use crate::{CopyClass, DropEvidence, SpaceClass};

/// A write or sync failed. Nothing becomes durable afterwards, and the node must stop serving.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the store is out of service after a failed {operation}")]
pub struct StoreFailed {
    pub operation: &'static str,
    pub source: Arc<io::Error>,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(
        "the data directory belongs to another cluster: it has cluster_id={stored_cluster_id}, but \
         this node has cluster_id={cluster_id}; use an empty directory"
    )]
    WrongCluster { stored_cluster_id: ClusterId, cluster_id: ClusterId },
    #[error(
        "the data directory has disk format version {stored_version}, but this build supports \
         versions up to {supported_version}; run the qblock release that wrote it"
    )]
    UnsupportedVersion { stored_version: u32, supported_version: u32 },
    #[error("quota_bytes={quota_bytes} is below minimum_bytes={minimum_bytes}; raise the quota")]
    QuotaTooSmall { quota_bytes: u64, minimum_bytes: u64 },
    #[error("no valid copy of the superblock is readable; check the disk, or replace it")]
    UnreadableSuperblock,
    #[error("cannot read or write the data directory")]
    Io(#[from] io::Error),
}

/// Refusal of a reservation or a mutation.
#[derive(Clone, Debug, thiserror::Error)]
pub enum WriteError {
    /// `is_reclamation_expected` is set if slots that are reserved, or that hold the predecessors
    /// of pending versions, would cover the request once released.
    #[error(
        "out of space for class={class:?}: requested_slots={requested_slots} exceeds \
         available_slots={available_slots} (capacity_slots={capacity_slots})"
    )]
    OutOfSpace {
        class: SpaceClass,
        requested_slots: u32,
        available_slots: u32,
        capacity_slots: u32,
        is_reclamation_expected: bool,
    },
    /// Out of space for another key, until tombstones are purged.
    #[error("the record table is full: row_count={row_count}")]
    TableFull { row_count: u32 },
    /// The store lacks the patch's base or the omitted payload, or its log has no capacity for
    /// another pending patch.
    #[error("the whole block is required: {key} version={version}")]
    BlockRequired { key: BlockKey, version: Version },
    /// The key has accepted a higher ballot, or another record under this ballot.
    #[error("ballot={ballot:?} conflicts with the accepted record of {key}")]
    BallotConflict { key: BlockKey, ballot: Ballot },
    /// The payload needs a slot and the reservation has none left.
    #[error("no slot is reserved for {key}")]
    NotReserved { key: BlockKey },
    /// A bounded resource is exhausted for the moment. The operation can be repeated later.
    #[error("the store is at its limit of {resource}")]
    Busy { resource: &'static str },
    #[error(transparent)]
    Failed(#[from] StoreFailed),
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum ReadError {
    /// No copy has this version, or it was superseded or dropped during the read.
    #[error("no copy of {key} has version={version}")]
    NotFound { key: BlockKey, version: Version },
    /// The copy cannot be read. If the disk may have lost it, it now reports `PayloadStatus::Damaged`,
    /// or was dropped if it was cached. With `is_io_error`, no checksum has failed, and a later read
    /// can succeed.
    #[error("damaged payload: {key} version={version} is_io_error={is_io_error}")]
    Damaged { key: BlockKey, version: Version, is_io_error: bool },
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum DropError {
    #[error("no copy of {key} exists")]
    NotFound { key: BlockKey },
    /// R12.
    #[error("the copy of {key} was renewed, rewritten or made required after its selection")]
    Modified { key: BlockKey },
    /// R11.
    #[error("evidence={evidence:?} does not permit dropping {key} with class={class:?}")]
    InvalidEvidence { key: BlockKey, class: CopyClass, evidence: DropEvidence },
    #[error(transparent)]
    Write(#[from] WriteError),
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum JournalError {
    /// The caller replaces the journal by a snapshot that includes the refused record.
    #[error("the journal's records would exceed limit_bytes={limit_bytes}")]
    SnapshotRequired { limit_bytes: u64 },
    #[error("snapshot_bytes={snapshot_bytes} exceeds limit_bytes={limit_bytes}")]
    SnapshotTooLarge { snapshot_bytes: u64, limit_bytes: u64 },
    /// The store now allocates the space, as soon as the filesystem has it. The caller retries.
    #[error("the journal's files must grow for snapshot_bytes={snapshot_bytes}")]
    SnapshotSpaceRequired { snapshot_bytes: u64 },
    #[error(transparent)]
    Write(#[from] WriteError),
}
