//! The one number that selects the messages and stored formats which a cluster uses.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Only grows, and only by `qblock upgrade finalize`. Installing a release does not change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClusterVersion(u8);

impl ClusterVersion {
    /// The version of release 0.3.0, and of a cluster that is converted from an earlier format.
    pub const V4: Self = Self(4);
    /// `docs/formats.md` lists the messages and fields that need it.
    pub const V5: Self = Self(5);

    pub const fn new(value: u8) -> Self {
        Self(value)
    }

    pub const fn get(self) -> u8 {
        self.0
    }

    #[must_use]
    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// The oldest version that this build supports.
impl Default for ClusterVersion {
    fn default() -> Self {
        VersionRange::RELEASED.oldest
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The versions that a build can serve: its own, and the previous one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub oldest: ClusterVersion,
    pub newest: ClusterVersion,
}

impl VersionRange {
    /// The range of this release. A new cluster starts at `newest`.
    pub const RELEASED: Self = Self { oldest: ClusterVersion::V4, newest: ClusterVersion::V5 };

    /// Returns the range of this build.
    pub fn get_supported() -> Self {
        #[cfg(feature = "synthetic")]
        if crate::next_version::is_next_build() {
            return Self { newest: crate::next_version::NEXT_VERSION, ..Self::RELEASED };
        }
        Self::RELEASED
    }

    pub fn contains(self, version: ClusterVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(formatter, "{}", self.oldest),
            false => write!(formatter, "{} to {}", self.oldest, self.newest),
        }
    }
}
