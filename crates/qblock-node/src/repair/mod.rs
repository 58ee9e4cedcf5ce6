//! Repair of the writes that this node missed and the payloads that it found damaged.
//!
//! Repair has two stages. `hints` and `digests` find committed records that a partner holds, and
//! install them without payload, which needs no slot. `payload` then fetches what is missing, in
//! order of risk and as space permits. A node only ever pulls, so it admits every transfer (R13).

mod digests;
mod hints;
mod listing;
mod payload;
mod payload_queue;
mod scrub;
mod source;

use std::cell::{Cell, RefCell};

use qblock_quorum::CallError;
use qblock_rpc::Router;
use qblock_store::WriteError;
use tokio::sync::Notify;

use self::digests::Comparisons;
pub(crate) use self::digests::{find_different_buckets, run_digest_comparison};
use self::hints::Hints;
pub(crate) use self::hints::run_hint_delivery;
pub(crate) use self::listing::{EntryPager, apply_partner_listing, synchronize_keys};
pub(crate) use self::payload::run_payload_repair;
use self::payload_queue::PayloadQueue;
pub(crate) use self::scrub::run_scrub;
use crate::service::Session;

#[derive(Default)]
pub(crate) struct Repair {
    /// Set from a restart until the first digest comparison has ended.
    pub may_have_missed_discards: Cell<bool>,
    payload_queue: RefCell<PayloadQueue>,
    hint_queued: Notify,
    hints: RefCell<Hints>,
    comparisons: RefCell<Comparisons>,
    /// Number of `CompareDigests` that this node has answered.
    digest_reply_count: Cell<u64>,
}

/// Failure of one attempt. Every caller tries again later.
#[derive(Debug, thiserror::Error)]
pub(crate) enum RepairError {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Write(#[from] WriteError),
    #[error("this node no longer votes in the group epoch in which the entries were read")]
    EpochChanged,
}

impl RepairError {
    /// Returns whether the partner's other groups can still succeed.
    pub fn is_limited_to_group(&self) -> bool {
        matches!(self, Self::EpochChanged | Self::Call(CallError::Refused(_)))
    }
}

pub(crate) fn add_routes(router: Router<Session>) -> Router<Session> {
    router
        .route(source::handle_compare_digests)
        .route(source::handle_list_entries)
        .route(source::handle_read_entries)
        .route(hints::handle_report_missed)
}
