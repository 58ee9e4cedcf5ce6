//! Messages with which a client carries packets between nodes that cannot reach each other, and
//! with which a follower carries the requests of a client or node to the leader.
//!
//! The nodes sign their packets, so the client can lose or repeat one, but not forge it.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Role, define_methods};

define_methods! {
    280: PollRelay => Vec<(String, Bytes)>, [Admin, Controller, Gateway];
    281: DeliverPacket => (), [Admin, Controller, Gateway];
    282: OpenRelay => bool, [Admin, Node, Gateway, Monitor];
    283: SetRelayedPeer => (), [Controller];
}

/// Time after which a node answers a [`PollRelay`] without packets.
pub const RELAY_POLL_TIMEOUT: Duration = Duration::from_millis(500);

/// Offers the sender as a relay, and waits for packets. Each comes with its destination address.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PollRelay {
    /// A random value that identifies the relay.
    pub relay_id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeliverPacket {
    pub relay_id: u64,
    pub source_address: String,
    /// `None` if the relay cannot reach `source_address`.
    pub packet: Option<Bytes>,
}

/// After the reply `true`, the controller at `leader_address` serves this connection's requests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenRelay {
    pub leader_address: String,
}

/// Names the client whose requests follow on this connection, as its certificate does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetRelayedPeer {
    pub role: Role,
    pub name: String,
    pub certificate_serial: u64,
}
