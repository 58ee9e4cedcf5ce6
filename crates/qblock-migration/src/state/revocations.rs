//! The identities whose certificates every node and controller refuses.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    Admin,
    Controller,
    Node,
    Gateway,
    Monitor,
    Token,
}

/// A set of roles and names that only grows, so it covers renewed certificates and needs no clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    names: BTreeMap<Role, BTreeSet<String>>,
}

impl Revocations {
    pub fn contains(&self, role: Role, name: &str) -> bool {
        self.names.get(&role).is_some_and(|names| names.contains(name))
    }

    pub fn iter(&self) -> impl Iterator<Item = (Role, &str)> {
        (self.names.iter()).flat_map(|(&role, names)| names.iter().map(move |name| (role, &**name)))
    }

    /// Returns whether the identity was new.
    pub fn insert(&mut self, role: Role, name: &str) -> bool {
        self.names.entry(role).or_default().insert(name.into())
    }

    /// Adds all identities of `other` and returns whether any was new.
    pub fn merge(&mut self, other: &Self) -> bool {
        other.iter().filter(|&(role, name)| self.insert(role, name)).count() > 0
    }
}
