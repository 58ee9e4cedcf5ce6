//! The estimate of the state's size. The controllers refuse new volumes once it reaches the space that
//! a node has allocated, and nodes allocate ahead of it, so both must use this one.

use qblock_encoding::encode_value;
use serde::Serialize;

use super::{ClusterState, VolumeEntry};

/// Covers 16,383 nodes, a million groups and 268 million revisions.
const ENCODED_GROUP_BYTES: u64 = 19;
/// A holder and a claim, each with a gateway name of 64 bytes, and the growth of the entry's counters.
const ENCODED_WRITER_BYTES: u64 = 196;

impl VolumeEntry {
    /// Estimates the size of the encoded entry once the volume is attached.
    pub fn estimate_encoded_bytes(&self) -> u64 {
        let writer_bytes = measure_encoded_bytes(&(&self.holder, &self.claims));
        measure_encoded_bytes(self) + ENCODED_WRITER_BYTES.saturating_sub(writer_bytes)
    }
}

impl ClusterState {
    /// Estimates the size of the encoded state once it has `group_count` groups.
    /// `catalog_bytes` is the sum of [`VolumeEntry::estimate_encoded_bytes`] over its volumes.
    pub fn estimate_encoded_bytes(&self, group_count: u32, catalog_bytes: u64) -> u64 {
        let node_bytes: u64 = self.iter_nodes().map(measure_encoded_bytes).sum();
        let tables = (self.pools(), &self.gateways().value, self.revocations(), self.settings());
        let table_bytes = measure_encoded_bytes(&tables);
        node_bytes + u64::from(group_count) * ENCODED_GROUP_BYTES + table_bytes + catalog_bytes
    }
}

fn measure_encoded_bytes(entry: &impl Serialize) -> u64 {
    encode_value(entry).len() as u64
}
