//! Repair of the writes that this node missed and the payloads that it found damaged.
//!
//! Repair has two stages. `hints` and `digests` find committed records that a partner holds, and
//! install them without payload, which needs no slot. `payload` then fetches what is missing, in
//! order of risk and as space permits. A node only ever pulls, so it admits every transfer (R13).

mod debt;
mod digests;
mod hint_queue;
mod hints;
mod listing;
mod payload;
mod payload_queue;
mod scrub;
mod source;

use std::rc::Rc;

use qblock_quorum::CallError;
use qblock_rpc::Router;
use qblock_store::WriteError;

pub(crate) use self::digests::{find_different_buckets, run_digest_comparison, split_comparison};
pub(crate) use self::hints::HintSender;
pub(crate) use self::listing::{
    EntryPager, apply_partner_listing, find_settled_groups, recover_marks, synchronize_keys,
};
pub(crate) use self::payload::PayloadRepairer;
pub(crate) use self::scrub::{ScrubCursor, run_scrub};
pub(crate) use self::source::{cast_member_vote, create_update};
use crate::replica::Replica;
use crate::route::bind_handler;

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

pub(crate) fn add_routes<S: 'static>(router: Router<S>, replica: &Rc<Replica>) -> Router<S> {
    router
        .route(bind_handler(replica, source::handle_compare_digests))
        .route(bind_handler(replica, source::handle_list_entries))
        .route(bind_handler(replica, source::handle_find_settled_groups))
        .route(bind_handler(replica, source::handle_read_entries))
        .route(bind_handler(replica, hints::handle_report_missed))
}
