//! The write path: ordering (`queue`, `batch`), building records (`edit`, `plan`), reserving space
//! (`credits`, `shares`, `reserve`) and committing (`flow`, `round`, `voter_call`, `commit`,
//! `third_member`).

mod batch;
mod commit;
mod credits;
mod discard;
mod discard_repair;
mod edit;
mod flow;
mod indeterminate;
mod plan;
mod pool_quota;
mod queue;
mod reserve;
mod round;
mod shares;
mod third_member;
mod version_cache;
mod voter_call;

pub(crate) use batch::WriteRequest;
pub(crate) use credits::CreditLedger;
pub(crate) use discard_repair::MissedDiscards;
pub(crate) use queue::WriteQueue;
pub(crate) use shares::ReserveShares;
pub(crate) use version_cache::VersionCache;
