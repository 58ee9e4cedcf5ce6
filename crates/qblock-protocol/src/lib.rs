//! Identifiers, records, cluster state, wire messages and acceptor rules.
//!
//! This crate performs no I/O. `R1` to `R15` name the rules in `docs/protocol.md`.

mod acceptor;
mod cluster_version;
mod geometry;
mod identifier;
pub mod labels;
mod latency;
pub mod message;
mod method;
#[cfg(feature = "synthetic")]
pub mod next_version;
mod page_cache;
mod pages;
pub mod proposer;
mod record;
pub mod shared_payload;
mod state;
pub mod timeouts;

pub use acceptor::{BallotRejected, BlockState, PayloadStatus};
pub use cluster_version::{ClusterVersion, VersionRange};
pub use geometry::{
    BLOCK_BYTES, BLOCKS_PER_STRIPE, BlockKey, MAX_VOLUME_BYTES, MAX_WRITE_STRIPES, PAGE_BYTES,
    PAGES_PER_BLOCK, PageMask, STRIPE_BYTES, compute_group_id,
};
pub use identifier::{
    AttachEpoch, BlockIndex, ClaimId, ClusterId, GroupEpoch, GroupId, HistoryId, Incarnation,
    LayerId, NodeId, Revision, StripeIndex, VolumeId,
};
pub use latency::LatencyHistogram;
pub use method::{Method, Role, WIRE_FORMAT_VERSION};
pub use page_cache::PageCache;
pub use pages::{
    Page, PageChecksums, Pages, PagesError, ZERO_PAGE, compute_legacy_checksum,
    compute_page_checksum,
};
pub use qblock_guard::guard;
pub use record::{Ballot, Content, Record, RecordKind, Version};
pub use state::{
    AccessRefusal, Attachment, AttachmentId, CatalogEstimate, ChangeOutcome, Claim, ClaimState,
    ClientHistory, ClusterState, DeletedVolumes, DeletionIntent, ENCODED_WRITER_BYTES, EntryId,
    EntryVersion, ExportTarget, FailureDomains, GatewayTable, GroupEntry, GroupSet, GroupSetTable,
    HistorySummary, HoldExpiries, Holder, InvalidAttachmentId, Liveness, Loss, LossScope,
    MAX_CATALOG_BYTES, MAX_CLONE_DEPTH, MAX_STATE_BYTES, Member, MigrationSource, MirrorCycle,
    MirrorTerm, NodeEntry, NodeMode, Parent, Pool, Pools, QUORUM_SIZE, REPLICA_COUNT, Receive,
    Replica, ReplicaRole, ReplicaSetChange, Revised, Revocations, Schedule, Settings, SignedUpdate,
    Snapshot, SnapshotCreator, SnapshotIdentity, SnapshotOrigin, StateUpdate, Successor, Transfer,
    Trash, VolumeDelta, VolumeEntry, VolumeLimits, WriterId, compute_device_bytes,
    compute_state_limit_bytes, compute_state_space_bytes, estimate_catalog_bytes,
    format_name_timestamp, is_majority,
};
