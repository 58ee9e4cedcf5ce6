//! The checks of a run. Each one panics at a violation.
//!
//! | Module | Checks |
//! | --- | --- |
//! | `votes` | Promise 1: an acknowledgement follows the votes of two nodes |
//! | `certificates` | R20: a commit mark follows three votes, or two whose positions are stored |
//! | `copies` | Promises 1, 3 and 5: votes survive crashes, drops have evidence, two copies remain |
//! | `groups` | R6: one epoch names one replica set |
//! | `slots` | R15: a member has a slot for each version that a reader can write back |
//! | `rows` | R16: a member has a row for each key that it lacks |
//! | `history` | Promises 2 and 4, R5, and the contents of snapshots, reverts and clones |
//! | `repair_progress` | Before space is added, repair has placed every copy that fits |
//! | `healing` | Three copies, and no leaked slot or reservation, once the faults have ended |

pub(crate) mod certificates;
pub(crate) mod copies;
pub(crate) mod groups;
mod healing;
pub(crate) mod history;
mod repair_progress;
pub(crate) mod rows;
pub(crate) mod slots;
pub(crate) mod votes;
