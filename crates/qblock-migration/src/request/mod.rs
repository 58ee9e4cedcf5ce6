//! The requests that the Raft logs of formats 1 to 3 contain.

mod admin;
mod attachment;
mod error;
mod node;

pub use self::admin::{
    AdminCommand, Administer, Hold, HoldScope, NodeCommand, PoolCommand, Setting, VolumeCommand,
};
pub use self::attachment::{
    Attach, ClientState, Detach, HandleOrigin, HolderAction, OpenTarget, Reattach,
    ReportEndedSessions, ReportOpenVolumes,
};
pub use self::error::{ChangeRefusal, ControlError};
pub use self::node::{ChangeRequest, DecidedChange, LogPosition, NodeDescription, Witness};
