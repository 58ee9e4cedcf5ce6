//! Parameters of a client.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use qblock_protocol::PAGES_PER_BLOCK;
use qblock_protocol::timeouts::SPACE_TIMEOUT;

/// How a write reserves space before its records are accepted (R2).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WritePath {
    /// One round trip while the client holds enough credits, and the staged path otherwise.
    #[default]
    OneRoundTrip,
    /// Always stage first. This costs a second round trip and gains nothing in production: select
    /// it to compare the paths or to test this one. See `journal/client-write-path.md`.
    Staged,
}

/// Decides what ends a client's claims, besides its own report and an unlock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ClientKind {
    /// Its claims belong to its session.
    #[default]
    ReadWrite,
    /// It cannot write, so its claims also end once its session is silent and disconnected.
    ReadOnly,
    /// Its users reconnect, so its claims pass to the later sessions of its name.
    Gateway,
}

/// Parameters of [`Client::new`](crate::Client::new). The rack, the random seed and the timeouts of
/// calls and quorums are those of the client's `Cluster`.
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// Name under which the client holds attachments. A gateway uses the name in its certificate.
    pub name: String,
    /// A client with a gateway's certificate is always of `ClientKind::Gateway`.
    pub kind: ClientKind,
    /// Shared by the workers of one gateway process, each of which adds its session. None of these is
    /// taken for an ended process of the same name.
    pub sibling_session_ids: Option<Arc<Mutex<BTreeSet<u64>>>>,
    pub write_path: WritePath,
    /// A write that changes more pages of a block reads the others and sends the whole block.
    pub max_patch_pages: usize,
    /// Time for which a write waits for space that a node expects to free.
    pub space_timeout: Duration,
    /// Time for which new blocks wait for the reservation on a third member that may be full.
    pub third_reservation_timeout: Duration,
    /// The same for a member that is out of space. It may never repair the blocks that it misses.
    pub exhausted_member_timeout: Duration,
    /// Smallest number of credits requested from a node that receives writes.
    pub min_credit_count: u32,
    /// Interval at which credits beyond the recent demand are returned.
    pub credit_return_interval: Duration,
    /// Time for which a volume stays attached after its last handle was dropped, so that a
    /// reconnecting user needs no controller. Another client can take the volume meanwhile.
    pub detach_delay: Duration,
    /// Number of stripes whose block versions are cached for patches, at about 300 bytes each.
    pub version_cache_stripes: usize,
    /// Number of blocks whose reads are counted, at about 100 bytes each.
    pub read_history_blocks: usize,
    /// Number of reads of one block version after which it is copied into the client's rack.
    pub hot_read_count: u32,
    /// Memory for the payload of frequently read blocks. Zero disables that cache.
    pub block_cache_bytes: usize,
    /// Memory for the stripes that are prefetched for sequential readers. Zero disables read-ahead.
    pub read_ahead_bytes: usize,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            name: "client".to_owned(),
            kind: ClientKind::default(),
            sibling_session_ids: None,
            write_path: WritePath::default(),
            max_patch_pages: PAGES_PER_BLOCK - 1,
            space_timeout: SPACE_TIMEOUT,
            third_reservation_timeout: Duration::from_millis(20),
            exhausted_member_timeout: Duration::from_secs(2),
            min_credit_count: 8,
            credit_return_interval: Duration::from_secs(2),
            detach_delay: Duration::from_secs(30),
            version_cache_stripes: 1 << 17,
            read_history_blocks: 1 << 17,
            hot_read_count: 3,
            block_cache_bytes: 256 << 20,
            read_ahead_bytes: 32 << 20,
        }
    }
}
