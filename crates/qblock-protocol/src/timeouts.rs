//! The timeouts on which more than one crate relies, and their order.
//!
//! No safety rule depends on one of them. A wrong order costs availability.

use std::time::Duration;

/// Longest delay between two attempts of an operation.
pub const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Longest delay between two attempts of a write whose space is held by work in flight.
pub const SPACE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Longest delay between two attempts to connect to a node.
pub const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// Time after which a node assumes that a write which waited for space has ended.
pub const REPETITION_TIMEOUT: Duration = Duration::from_millis(500);
/// Time for which a write waits for space that no node expects to free.
pub const MIN_SPACE_TIMEOUT: Duration = Duration::from_secs(3);
/// Age from which a node that is nearly full no longer has a new block wait for other writes or, in a
/// full cluster, for anything else.
pub const FULL_SPACE_TIMEOUT: Duration = Duration::from_secs(4);
/// Age from which a node no longer has a new block wait for reclamation in a nearly full cluster.
pub const NEARLY_FULL_SPACE_TIMEOUT: Duration = Duration::from_secs(7);
/// Time after which a node reports that it is full, although a write still waits for its space.
pub const FAILING_WRITE_AGE: Duration = Duration::from_secs(15);
/// Time within which a writer forwards the positions of a write's three votes. A member that has not
/// received them by then exchanges positions with the other two itself.
pub const POSITION_FORWARDING_TIMEOUT: Duration = Duration::from_millis(500);
/// Age at which a node resolves a pending record itself.
pub const PENDING_TIMEOUT: Duration = Duration::from_secs(2);
/// Multiples of [`PENDING_TIMEOUT`] for a write that was rejected once, and more than once.
pub const RETRY_TIMEOUT_FACTORS: [u32; 2] = [4, 16];
/// Age at which a node revokes credits that are recalled, or spent without a request.
pub const CREDIT_TIMEOUT: Duration = Duration::from_secs(2);
/// A node that answers none of a connection's requests for this long reports that it is working.
pub const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// Time without progress after which a call fails.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Age at which a node may drop staged blocks.
pub const STAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// Time without an acknowledgement from the peer's kernel after which a connection fails.
pub const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(15);
/// Time for which a write waits for space that a node expects to free.
pub const SPACE_TIMEOUT: Duration = Duration::from_secs(20);
/// Longest time that one attempt counts towards a timeout. The process may have been paused in it.
pub const MAX_ATTEMPT_DURATION: Duration = Duration::from_secs(20);
/// Time for which a request is retried while it has no quorum.
pub const QUORUM_TIMEOUT: Duration = Duration::from_secs(60);

/// Time for which a third copy should wait in a gateway. A longer wait slows the volume's writes.
pub const TARGET_REPLICA_LAG: Duration = Duration::from_millis(250);
/// Time for which third copies are kept for a node that answers nothing.
pub const SILENT_MEMBER_TIMEOUT: Duration = Duration::from_secs(1);
/// Time for which they are kept if the node then answers again, but slowly.
pub const MAX_REPLICA_LAG: Duration = Duration::from_millis(1500);

/// Returns whether each of `durations` is shorter than the next, for `const` assertions.
pub const fn is_ascending(durations: &[Duration]) -> bool {
    match durations {
        [first, rest @ ..] if !rest.is_empty() => {
            first.as_nanos() < rest[0].as_nanos() && is_ascending(rest)
        }
        _ => true,
    }
}

// A queued third copy arrives before the node has taken back the credits that it spent.
const _: () = assert!(is_ascending(&[
    TARGET_REPLICA_LAG,
    SILENT_MEMBER_TIMEOUT,
    MAX_REPLICA_LAG,
    CREDIT_TIMEOUT
]));
// The first notice of progress takes up to two intervals.
const _: () = assert!(is_ascending(&[PROGRESS_INTERVAL.saturating_mul(2), CALL_TIMEOUT]));
// A write that waits for a silent member keeps what it has staged on the others.
const _: () = assert!(is_ascending(&[CALL_TIMEOUT, STAGE_TIMEOUT]));
// The space of a failed client is free again before a write that waits for it gives up.
const _: () = assert!(is_ascending(&[CREDIT_TIMEOUT, STAGE_TIMEOUT, SPACE_TIMEOUT]));
// A live client repeats its accept before a node resolves the record.
const _: () = assert!(is_ascending(&[MAX_RETRY_DELAY, PENDING_TIMEOUT]));
// An abandoned retry is resolved before a write that waits for its slot gives up.
const _: () = assert!(is_ascending(&[
    PENDING_TIMEOUT.saturating_mul(RETRY_TIMEOUT_FACTORS[1]),
    QUORUM_TIMEOUT
]));
// A request outlasts a dead connection, and a lack of space is not reported as an I/O error.
const _: () =
    assert!(is_ascending(&[CALL_TIMEOUT, DEAD_PEER_TIMEOUT, SPACE_TIMEOUT, QUORUM_TIMEOUT]));
// An attempt that ends with a dead connection counts in full, and a pause alone causes no timeout.
const _: () = assert!(is_ascending(&[DEAD_PEER_TIMEOUT, MAX_ATTEMPT_DURATION, QUORUM_TIMEOUT]));
// A write that waits for space keeps its precedence between its attempts.
const _: () = assert!(is_ascending(&[SPACE_POLL_INTERVAL, MAX_RETRY_DELAY, REPETITION_TIMEOUT]));
// A discard whose marks were lost frees its slots, and the status shows a full node, before `ENOSPC`.
const _: () =
    assert!(is_ascending(&[PENDING_TIMEOUT, MIN_SPACE_TIMEOUT, FAILING_WRITE_AGE, SPACE_TIMEOUT]));
// A client takes the refusal as final with which a node ends a wait.
const _: () = assert!(is_ascending(&[
    MIN_SPACE_TIMEOUT,
    FULL_SPACE_TIMEOUT,
    NEARLY_FULL_SPACE_TIMEOUT,
    SPACE_TIMEOUT
]));
