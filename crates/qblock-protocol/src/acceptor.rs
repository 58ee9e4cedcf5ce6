//! A replica's state for one block, and the rules by which it votes (R1, R3).

use serde::{Deserialize, Serialize};

use crate::{AttachEpoch, Ballot, Record};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PayloadStatus {
    /// The payload is stored, or the record needs none.
    Present,
    /// The record was accepted without payload, which R1 permits for a replicated version.
    Missing,
    /// A stored page failed its checksum.
    Damaged,
}

/// One replica's state for one block key. A replica reports it only once it is durable (R1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockState {
    /// Highest prepared ballot. A value at or below `ballot` has no effect.
    pub prepared: Ballot,
    /// Ballot under which `record` was accepted.
    pub ballot: Ballot,
    pub record: Record,
    /// Whether a majority is known to have accepted `record` under `ballot`.
    pub is_committed: bool,
    /// Whether `record` is pending, and its payload is known to be durable on a majority.
    pub is_replicated: bool,
    pub payload_status: PayloadStatus,
}

/// The acceptor has promised a higher ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("ballot is below promise={promise:?}")]
pub struct BallotRejected {
    pub promise: Ballot,
}

impl BlockState {
    /// State of a key for which the replica stores nothing.
    pub const UNWRITTEN: Self = Self::from_floor(AttachEpoch::ZERO);

    /// Returns the state of a key without an entry, given the replica's absence floor for the
    /// key's volume and group.
    ///
    /// An absence floor accepts the absent record for all such keys at once, under the lowest
    /// ballot of the attach epoch `floor`. A prepare must store this state in the key's new entry,
    /// so that a later floor does not override the promise.
    pub const fn from_floor(floor: AttachEpoch) -> Self {
        Self {
            prepared: Ballot::ZERO,
            ballot: Ballot::from_fence(floor),
            record: Record::ABSENT,
            is_committed: false,
            is_replicated: false,
            payload_status: PayloadStatus::Present,
        }
    }

    /// Returns the lowest ballot that the replica may prepare or accept (R3).
    pub fn get_promise(&self, fence: AttachEpoch) -> Ballot {
        self.prepared.max(self.ballot).max(Ballot::from_fence(fence))
    }

    /// Checks a prepare or an accept against the promise (R3).
    pub fn check_ballot(&self, ballot: Ballot, fence: AttachEpoch) -> Result<(), BallotRejected> {
        let promise = self.get_promise(fence);
        if ballot < promise { Err(BallotRejected { promise }) } else { Ok(()) }
    }
}
