//! Ballots, versions and records: the values of a block's Paxos register.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{AttachEpoch, PageMask, Pages};

/// Identifier of one write. A block key and a version determine the block's content.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Version {
    pub attach_epoch: AttachEpoch,
    /// Starts at 1 in each attachment.
    pub sequence: u64,
}

impl Version {
    /// Version of every absent record.
    pub const ZERO: Self = Self { attach_epoch: AttachEpoch::ZERO, sequence: 0 };

    /// Returns the ballot under which the writer proposes this version.
    pub const fn to_ballot(self) -> Ballot {
        Ballot { attach_epoch: self.attach_epoch, sequence: self.sequence, round: 0, proposer: 0 }
    }
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.attach_epoch, self.sequence)
    }
}

/// Paxos ballot, ordered by its fields from first to last.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    pub attach_epoch: AttachEpoch,
    pub sequence: u64,
    /// 0 for the writer; each resolution takes a higher round.
    pub round: u32,
    /// The writer's count of rejected attempts; a new random value for each resolution attempt.
    pub proposer: u64,
}

/// No count of rejected attempts reaches this bit of `Ballot::proposer`.
const POSSIBLY_TORN_BIT: u64 = 1 << 63;

impl Ballot {
    pub const ZERO: Self = Self::from_fence(AttachEpoch::ZERO);

    /// Returns the lowest ballot that `fence` permits. Only absent records are proposed under it.
    pub const fn from_fence(fence: AttachEpoch) -> Self {
        Self { attach_epoch: fence, sequence: 0, round: 0, proposer: 0 }
    }

    /// Returns a ballot above `self` and below the writer's next version.
    #[must_use]
    pub const fn to_next_round(self, proposer: u64) -> Self {
        Self { round: self.round.saturating_add(1), proposer, ..self }
    }

    /// Returns the writer's next ballot after `self` was rejected. `unused_version` is newly
    /// allocated, so its sequence alone decides the order among the writer's ballots.
    #[must_use]
    pub const fn to_retry(self, unused_version: Version) -> Self {
        Self { proposer: self.proposer.saturating_add(1), ..unused_version.to_ballot() }
    }

    /// Returns whether a writer has chosen this ballot, and not a resolution or an absence floor.
    pub const fn is_write(self) -> bool {
        self.round == 0 && self.sequence > 0
    }

    /// Returns how often the write was rejected before this ballot, or 0 for a resolution's ballot.
    pub const fn get_rejection_count(self) -> u64 {
        if self.round == 0 && !self.is_possibly_torn() { self.proposer } else { 0 }
    }

    /// Returns the ballot under which one node reports a write of disk format 1 that it accepted
    /// under `self`, and whose block is either torn or damaged. No other node reports the same one,
    /// so two torn copies are no majority, and no proposal lies between the two ballots.
    #[must_use]
    pub const fn to_possibly_torn(self, node_salt: u64) -> Self {
        Self { proposer: node_salt | POSSIBLY_TORN_BIT, ..self }
    }

    pub const fn is_possibly_torn(self) -> bool {
        self.round == 0 && self.proposer & POSSIBLY_TORN_BIT != 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecordKind {
    /// Falls through to a lower layer or the parent snapshot.
    Absent,
    /// Reads as zeros.
    Tombstone,
    Payload,
}

/// Value of a block's register. Resolution changes a record's ballot but never its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    pub version: Version,
    pub kind: RecordKind,
}

impl Record {
    pub const ABSENT: Self = Self { version: Version::ZERO, kind: RecordKind::Absent };
}

/// Source of the payload of a proposed record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// The record has no payload, or the replica is expected to hold or have staged that version.
    Omitted,
    /// The whole block. Pages that are left out are zeros.
    Block(Pages),
    /// `base_version` of the same key with the pages in `changed` replaced. Changed pages that
    /// `pages` leaves out become zeros. The sender knows that `base_version` is committed.
    Patch { base_version: Version, changed: PageMask, pages: Pages },
}

impl Content {
    pub fn get_pages(&self) -> Option<&Pages> {
        match self {
            Self::Omitted => None,
            Self::Block(pages) | Self::Patch { pages, .. } => Some(pages),
        }
    }

    pub fn count_page_bytes(&self) -> usize {
        self.get_pages().map_or(0, |pages| pages.data().len())
    }
}
