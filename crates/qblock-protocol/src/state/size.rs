//! The estimate of the state's size. The controllers refuse new volumes once it reaches the space that
//! a node has allocated, and nodes allocate ahead of it, so both must use this one.

use std::sync::Arc;

use qblock_encoding::encode_value;
use serde::Serialize;

use super::{ClusterState, VolumeEntry};

/// The controllers refuse new volumes and snapshots once [`estimate_catalog_bytes`] reaches this. It
/// bounds the memory of each gateway thread, and the time that a process needs to encode its state.
pub const MAX_CATALOG_BYTES: u64 = 32 << 20;
/// A node allocates at most this for its state.
pub const MAX_STATE_BYTES: u64 = 64 << 20;
const QUOTA_PER_STATE_BYTE: u64 = 16;

/// Covers 16,383 nodes, a million groups and 268 million revisions.
const ENCODED_GROUP_BYTES: u64 = 19;
/// A holder and a claim, each with a gateway name of 64 bytes, and the growth of the entry's counters.
const ENCODED_WRITER_BYTES: u64 = 196;

/// Returns the space up to which a node with `quota_bytes` allocates ahead of the state's growth.
pub fn compute_state_space_bytes(quota_bytes: u64) -> u64 {
    (quota_bytes / QUOTA_PER_STATE_BYTE).min(MAX_STATE_BYTES)
}

/// Returns the limit that a node with `space_bytes` for its state reports. The remainder takes the
/// node's own metadata, and the commands in flight.
pub fn compute_state_limit_bytes(space_bytes: u64) -> u64 {
    space_bytes / 16 * 15
}

pub fn estimate_catalog_bytes<'a>(volumes: impl IntoIterator<Item = &'a Arc<VolumeEntry>>) -> u64 {
    volumes.into_iter().map(|volume| volume.estimate_encoded_bytes()).sum()
}

impl VolumeEntry {
    /// Estimates the size of the encoded entry once the volume is attached.
    pub fn estimate_encoded_bytes(&self) -> u64 {
        let writer_bytes = measure_encoded_bytes(&(&self.holder, &self.claims));
        measure_encoded_bytes(self) + ENCODED_WRITER_BYTES.saturating_sub(writer_bytes)
    }
}

impl ClusterState {
    /// Estimates the size of the encoded state without its volumes, once it has `group_count` groups.
    pub fn estimate_map_bytes(&self, group_count: u32) -> u64 {
        let node_bytes: u64 = self.iter_nodes().map(measure_encoded_bytes).sum();
        let tables = (self.pools(), &self.gateways().value, self.revocations(), self.settings());
        let table_bytes = measure_encoded_bytes(&tables);
        node_bytes + u64::from(group_count) * ENCODED_GROUP_BYTES + table_bytes
    }
}

fn measure_encoded_bytes(entry: &impl Serialize) -> u64 {
    encode_value(entry).len() as u64
}
