//! The message with which a client obtains permission to skip a slow node's third copies.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::define_methods;

define_methods! {
    40: RequestSkips => u32, [Admin, Gateway];
}

/// Time for which a client may use the reply to [`RequestSkips`].
pub const SKIP_PERMIT_LIFETIME: Duration = Duration::from_secs(1);

/// Tells a node that it answers much later than its partners. The reply is the number of blocks,
/// at most `block_count`, that the sender may leave to the node's repair.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RequestSkips {
    pub block_count: u32,
}
