//! A next cluster version for tests of the rolling upgrade. It changes one method and one stored format.
//!
//! One executable is both builds. A process of the present build neither serves [`NextHeartbeat`] nor decodes
//! the next format, so a process that uses either too early fails as it would beside a real release.

use std::cell::Cell;
use std::env;
use std::path::Path;
use std::sync::LazyLock;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::message::control::{ControlReply, Heartbeat, HeartbeatReply};
use crate::{ClusterVersion, VersionRange, define_methods};

pub const NEXT_VERSION: ClusterVersion = VersionRange::RELEASED.newest.next();

/// The variable is `1`, or names a file that exists when the process starts or reloads.
static IS_NEXT_BUILD: LazyLock<bool> = LazyLock::new(|| {
    env::var_os("QBLOCK_TEST_NEXT_BUILD").is_some_and(|it| it == "1" || Path::new(&it).exists())
});

thread_local! {
    static BUILD_SELECTOR: Cell<fn() -> bool> = const { Cell::new(|| *IS_NEXT_BUILD) };
}

define_methods! {
    60_000: NextHeartbeat => ControlReply<HeartbeatReply>, [Node];
}

/// Replaces [`Heartbeat`] from [`NEXT_VERSION`] on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NextHeartbeat {
    pub cluster_version: ClusterVersion,
    pub heartbeat: Heartbeat,
}

pub fn is_next_build() -> bool {
    BUILD_SELECTOR.get()()
}

/// Lets a simulator, whose processes share this thread, decide [`is_next_build`] for the running one.
pub fn set_build_selector(is_next_build: fn() -> bool) {
    BUILD_SELECTOR.set(is_next_build);
}

/// Converts the tagged encoding of a `StateUpdate` to the format of `version`, or back.
pub(crate) fn convert_state_bytes(version: ClusterVersion, bytes: Bytes) -> Bytes {
    match version >= NEXT_VERSION {
        true => bytes.iter().rev().copied().collect(),
        false => bytes,
    }
}
