//! Messages that limit the pending versions that a node may have to store for a reader (R15).
//!
//! The *grantor* keeps slots free, and the *grantee* accepts unreplicated versions within that limit.

use serde::{Deserialize, Serialize};

use super::block::Vote;
use super::session::LogPosition;
use crate::{Member, Revision, define_methods};

define_methods! {
    24: SetPendingLimit => Option<Vote<LimitReport>>, [Node];
    25: SuspendPendingLimit => Option<LimitSuspension>, [Admin, Node, Gateway];
    26: RenewPendingLimit => (), [Node];
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingLimit {
    /// Unreplicated versions that the grantee may hold in all groups that it shares with the grantor.
    pub version_count: u32,
    /// The limit is 0 in a group whose entry is newer. The grantor may have freed its slots while
    /// the two nodes shared no group.
    pub revision: Revision,
}

/// Replaces the grantee's limit if its sequence is `expected_sequence`. The reply is `None` if the
/// node is not `grantee`, or knows a later incarnation of `grantor`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetPendingLimit {
    pub grantor: Member,
    pub grantee: Member,
    pub position: LogPosition,
    pub expected_sequence: u64,
    pub limit: PendingLimit,
}

/// A grantee's durable state after a [`SetPendingLimit`], whether or not that applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LimitReport {
    /// Number of times that the limit was set or suspended.
    pub sequence: u64,
    pub limit: PendingLimit,
    pub is_suspended: bool,
    /// Unreplicated versions that the grantee holds. They can exceed a lowered limit.
    pub held_count: u32,
}

/// Has the node durably set the limit of `grantor` to 0. Otherwise it would accept more versions
/// in place of those for which a reader has used up the grantor's slots.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SuspendPendingLimit {
    pub grantor: Member,
}

/// Proves that no [`SetPendingLimit`] that expects a lower sequence is in force on `grantee`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LimitSuspension {
    pub grantee: Member,
    pub sequence: u64,
}

/// Tells a grantor that its limit on `grantee` is suspended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RenewPendingLimit {
    pub grantee: Member,
}
