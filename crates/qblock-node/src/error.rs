//! Reasons for which a node cannot start or must stop.

use qblock_protocol::NodeId;
use qblock_store::{JournalError, OpenError, StoreFailed};

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    StoreFailed(#[from] StoreFailed),
    #[error(
        "the metadata journal has format version {stored_version}, but this build supports \
         version {supported_version}; run the qblock release that wrote it"
    )]
    UnsupportedJournalVersion { stored_version: u32, supported_version: u32 },
    #[error("cannot decode the metadata journal")]
    MalformedJournal(#[from] qblock_encoding::Error),
    #[error("cannot decompress the metadata journal's snapshot: status={0:?}")]
    MalformedSnapshot(miniz_oxide::inflate::TINFLStatus),
    #[error("the metadata journal changes a volume's entry, and lacks the snapshots of that entry")]
    MissingDeltaBase,
    #[error("cannot write the cluster state to the metadata journal")]
    Journal(#[from] JournalError),
    #[error("this node was removed; it can return only under a new name, with no data")]
    Removed,
    #[error("the controllers refused this node's configuration: {0}")]
    InvalidDescription(String),
    #[error(
        "the data directory belongs to node_id={stored_node_id}, but this node's certificate names \
         node_id={node_id}; use this node's own directory or an empty one"
    )]
    WrongDirectory { stored_node_id: NodeId, node_id: NodeId },
    #[error(
        "node {name:?} is already running on host {host:?} at {address}, so this process uses a copy \
         of its directory or certificate; stop one of the two, or enroll this one under a new name \
         with an empty data directory"
    )]
    Duplicate { name: String, host: String, address: String },
    #[error(
        "the store files belong to node {stored_name:?}, but this node's certificate names \
         {name:?}; use this node's own files or an empty data directory"
    )]
    WrongStore { stored_name: String, name: String },
    #[error(
        "this node's cluster.toml has group_count={group_count}, but the cluster has {expected} \
         groups; correct the file and keep the data directory"
    )]
    WrongGroupCount { group_count: u32, expected: u32 },
    #[error(
        "cannot read the witness file {path:?}; check its permissions and those of its directory"
    )]
    WitnessFile { path: std::path::PathBuf, source: std::io::Error },
    #[error(
        "this node has the cluster map of other controllers than the running ones, and no volume; \
         if the running ones have the cluster's volumes, empty this node's data directory and start \
         it again"
    )]
    OtherHistory,
}
