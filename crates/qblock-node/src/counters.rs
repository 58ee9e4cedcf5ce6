//! The node's counters.

use serde::Serialize;

/// Activity since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct NodeCounters {
    /// Quorum read requests, with or without pages.
    pub read_vote_count: u64,
    /// Requests of clients that returned pages, from a copy of any class.
    pub read_count: u64,
    pub read_bytes: u64,
    /// The part of `read_count` that was not a vote: mostly reads of cached copies.
    pub copy_read_count: u64,
    pub cached_copy_count: u64,
    /// Copies that became surplus, and surplus copies that became required again.
    pub released_bytes: u64,
    pub readopted_bytes: u64,
    /// Payload that this node fetched from other racks for its cached copies.
    pub cross_rack_fetched_bytes: u64,
    /// Payload sent to other nodes, for repair, replica set changes and cached copies.
    pub transferred_bytes: u64,
    /// Accept requests in which at least one proposal was accepted.
    pub write_count: u64,
    pub written_bytes: u64,
    pub staged_block_count: u64,
    /// Accepts that exceeded a pending limit, so that the node did not vote at once.
    pub persisted_only_count: u64,
    pub prepare_count: u64,
    pub rejected_ballot_count: u64,
    pub block_required_count: u64,
    /// Patches that were stored as whole blocks after a local read of their base.
    pub expanded_patch_count: u64,
    pub out_of_space_count: u64,
    pub accepted_without_payload_count: u64,
    /// Connections that were closed to revoke their credits.
    pub credit_revocation_count: u64,
    pub raised_floor_count: u64,
    /// Times that the floors of a volume were raised in all groups and stored as one.
    pub merged_floor_count: u64,
    /// Grants of rows that partners have confirmed.
    pub row_grant_count: u64,
    /// Comparisons with all partners that freed unconfirmed rows.
    pub row_confirmation_count: u64,
    /// New keys for which another member's grant had no row.
    pub refused_row_claim_count: u64,
    /// Pending records that a partner's entry proved to be committed.
    pub recovered_commit_mark_count: u64,
    /// Pending records that needed both Paxos phases.
    pub resolved_block_count: u64,
    pub delivered_hint_count: u64,
    pub compared_digest_count: u64,
    /// Entries received in listings from partners.
    pub listed_entry_count: u64,
    pub repaired_record_count: u64,
    pub repaired_block_count: u64,
    pub repaired_bytes: u64,
    /// The part of `repaired_block_count` that had a single reachable copy.
    pub repaired_last_copy_count: u64,
    pub scrubbed_block_count: u64,
    pub detected_rollbacks: u64,
    pub failed_joins: u64,
    pub aborted_changes: u64,
    /// Third copies that clients were permitted to skip while this node was slow.
    pub permitted_skip_count: u64,
    /// Searches among the layers of a block, by reads and for reachability.
    pub examined_layer_count: u64,
    /// Entries that were read from the index to list a volume's stripes, or to find its unreachable layers.
    pub scanned_entry_count: u64,
}
