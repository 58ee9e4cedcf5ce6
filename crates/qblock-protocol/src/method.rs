//! The contract between a request type, its reply type and the roles that may send it.

use std::fmt;

use serde::de::DeserializeOwned;
use serde::de::value::{self, StrDeserializer};
use serde::{Deserialize, Serialize};

use crate::message::demand::Demand;

/// Version of the handshake and the frame layout. Peers with different versions refuse each other.
/// Messages follow the [`ClusterVersion`](crate::ClusterVersion) instead.
pub const WIRE_FORMAT_VERSION: u32 = 5;

/// Role named in a process's certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Admin,
    Controller,
    Node,
    Gateway,
    /// Reads status and counters, but no block.
    Monitor,
    /// An enrollment token. Only the certificate authority serves it.
    Token,
    /// Manages the volumes of the pools in its certificate. No node serves it.
    Operator,
}

impl Role {
    /// Parses the lower-case name that `Display` writes.
    pub fn from_name(name: &str) -> Option<Self> {
        Self::deserialize(StrDeserializer::<value::Error>::new(name)).ok()
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// A request type. Requests and replies are encoded with postcard.
///
/// A message can be lost, duplicated, delayed or reordered, so every handler is idempotent. A method
/// never changes its schema; see `docs/formats.md`.
pub trait Method: Serialize + DeserializeOwned + 'static {
    /// Identifier in the frame header, unique across all methods.
    const ID: u16;
    const NAME: &'static str;
    /// Roles that may send this request.
    const ROLES: &'static [Role];
    type Reply: Serialize + DeserializeOwned + 'static;

    /// Returns `None` for a request that needs no window, and is sent at once.
    fn get_demand(&self) -> Option<Demand> {
        None
    }
}

/// Implements [`Method`] for each line of the form `ID: Request => Reply, [Role, ...];`. A
/// function after the roles implements [`Method::get_demand`].
#[macro_export]
macro_rules! define_methods {
    ($($id:literal: $request:ty => $reply:ty, [$($role:ident),*] $(, $describe:path)?;)*) => {$(
        impl $crate::Method for $request {
            const ID: u16 = $id;
            const NAME: &'static str = stringify!($request);
            const ROLES: &'static [$crate::Role] = &[$($crate::Role::$role),*];
            type Reply = $reply;

            $(fn get_demand(&self) -> Option<$crate::message::demand::Demand> {
                Some($describe(self))
            })?
        }
    )*};
}
