//! Messages with which a node grants rows of its record table to its partners (R16).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::block::Vote;
use super::session::LogPosition;
use crate::{Member, NodeId, define_methods};

define_methods! {
    210: GrantRows => Option<Vote<RowGrant>>, [Node];
    211: RequestRows => bool, [Node];
    212: CountFreeRows => FreeRows, [Admin, Gateway];
}

/// Identifies a series of grants whose totals count from the same start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowAccount {
    pub grantor: Member,
    pub grantee: Member,
    /// Distinguishes the accounts of one grantor, across its restarts too.
    pub account_id: u64,
}

/// The grantee may create `limit` keys for which the grantor has no reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowGrant {
    pub account: RowAccount,
    /// The part of `limit` that the grantee has used up.
    pub spent_total: u64,
    pub limit: u64,
}

impl RowGrant {
    pub fn count_unspent(&self) -> u32 {
        self.limit.saturating_sub(self.spent_total).try_into().unwrap_or(u32::MAX)
    }
}

/// Raises or lowers the grantee's limit.
///
/// The reply is the grantee's durable grant, whose limit still covers the writes in progress. It is
/// `None` if the grantee has another incarnation, or has seen a higher `sequence` of the grantor.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GrantRows {
    pub sequence: u64,
    /// The grantor's. Each side keeps the other's as a witness, so no rollback undoes a grant (R9).
    pub position: LogPosition,
    pub grant: RowGrant,
}

/// Asks the receiver for a [`GrantRows`], unless `account` is its current one for `grantee`.
///
/// The reply is `true` if the receiver regards `grantee` as a partner and both use the same account.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RequestRows {
    pub grantee: Member,
    pub account: Option<RowAccount>,
    /// The unspent rows that the grantee's writes need at once, or 0 if its grant has sufficed.
    pub demand: u32,
}

/// Asks how many keys without a payload the receiver can add. It reserves nothing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CountFreeRows;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FreeRows {
    /// Includes the rows that the table can gain from free slots.
    pub table_count: u32,
    /// The unclaimed rows of each partner's grant, which limit the keys while that partner is down.
    pub grant_counts: BTreeMap<NodeId, u32>,
}
