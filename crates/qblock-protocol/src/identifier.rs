//! Identifiers and counters. Each has its own type, so swapped arguments fail to compile.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_identifiers {
    ($($(#[$attribute:meta])* $name:ident($integer:ty);)*) => {$(
        $(#[$attribute])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name($integer);

        impl $name {
            pub const ZERO: Self = Self(0);
            pub const MAX: Self = Self(<$integer>::MAX);

            pub const fn new(value: $integer) -> Self {
                Self(value)
            }

            pub const fn get(self) -> $integer {
                self.0
            }

            /// Returns the successor. Panics on overflow, because values are never reused.
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0.checked_add(1).expect(concat!(stringify!($name), " overflowed")))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    )*};
}

define_identifiers! {
    /// Random identifier chosen when a cluster is initialized.
    ClusterId(u64);
    /// Random identifier that empty controllers choose before the first registration. A rebuild
    /// keeps it. It is zero in clusters from before format version 3.
    HistoryId(u64);
    /// Identifier of a storage node. Never reused.
    NodeId(u32);
    /// Incremented each time a node returns with an empty or rolled-back disk (R9).
    Incarnation(u32);
    /// Index of a placement group in the cluster map.
    GroupId(u32);
    /// Version of a placement group's entry (R6).
    GroupEpoch(u64);
    /// Identifier of a volume. Never reused.
    VolumeId(u32);
    /// Identifier of a layer within a volume. A new layer has the highest identifier.
    LayerId(u32);
    /// Index of a 64 KiB block within a volume.
    BlockIndex(u32);
    /// Index of a stripe of 16 blocks within a volume.
    StripeIndex(u32);
    /// Incremented by each attach, unclean detach, seal and revert of a volume.
    AttachEpoch(u32);
    /// Random identifier of a claim (W2).
    ClaimId(u64);
    /// Version of the cluster state. The controllers increment it with each change.
    Revision(u64);
}
