//! The write path: ordering (`queue`, `batch`), building records (`edit`, `plan`), the retry loop
//! (`retry_loop`, `space_retry`, `space_wait`, `space_history`, `outage`), reserving space (`credits`, `node_space`,
//! `reserve`) and committing (`flow`, `pacing`, `round`, `voter_call`, `certification`, `commit`, `third_member`).

mod batch;
mod certification;
mod commit;
mod credits;
mod discard;
mod discard_parts;
mod edit;
mod exclusive_blocks;
mod flatten;
mod flow;
mod indeterminate;
mod node_space;
mod outage;
mod pacing;
mod plan;
mod pool_quota;
mod queue;
mod reserve;
mod retry_loop;
mod round;
mod row_forecast;
mod shared_stripes;
mod slot_release;
mod space_history;
mod space_retry;
mod space_wait;
mod third_member;
mod unchanged_blocks;
mod version_cache;
mod voter_call;
mod write_rate;

pub(crate) use batch::WriteRequest;
pub(crate) use node_space::NodeSpaces;
pub(crate) use pacing::SizeHistory;
pub(crate) use queue::WriteQueue;
pub(crate) use space_history::VolumeSpaceHistory;
pub(crate) use version_cache::VersionCache;
pub(crate) use write_rate::WriteRate;
