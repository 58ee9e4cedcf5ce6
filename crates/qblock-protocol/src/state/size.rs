//! The estimate of the state's size. The controllers refuse new volumes once it reaches the space that
//! a node has allocated, and nodes allocate ahead of it, so both must use this one.

use std::mem;
use std::sync::Arc;

use qblock_encoding::encode_value;
use serde::Serialize;

use super::{ClusterState, GroupSet, VolumeEntry};
use crate::ClusterVersion;

/// The controllers refuse new volumes and snapshots once [`estimate_catalog_bytes`] reaches this. It
/// bounds the memory of each gateway thread, and the time that a process needs to encode its state.
pub const MAX_CATALOG_BYTES: u64 = 32 << 20;
/// A node allocates at most this for its state.
pub const MAX_STATE_BYTES: u64 = 64 << 20;
const QUOTA_PER_STATE_BYTE: u64 = 16;

/// Covers 16,383 nodes, a million groups and 268 million revisions.
const ENCODED_GROUP_BYTES: u64 = 19;
/// A holder and a claim, each with a gateway name of 64 bytes, and the growth of the entry's counters.
pub const ENCODED_WRITER_BYTES: u64 = 196;
/// A loss of groups without its set, and the growth of the entry's counters and its unclean mark.
const ENCODED_LOSS_BYTES: u64 = 16;

/// Returns the space up to which a node with `quota_bytes` allocates ahead of the state's growth.
pub fn compute_state_space_bytes(quota_bytes: u64) -> u64 {
    (quota_bytes / QUOTA_PER_STATE_BYTE).min(MAX_STATE_BYTES)
}

/// Returns the limit that a node with `space_bytes` for its state reports. The remainder takes the
/// node's own metadata, and the commands in flight.
pub fn compute_state_limit_bytes(space_bytes: u64) -> u64 {
    space_bytes / 16 * 15
}

pub fn estimate_catalog_bytes<'a>(
    volumes: impl IntoIterator<Item = &'a Arc<VolumeEntry>>,
    cluster_version: ClusterVersion,
) -> u64 {
    let mut estimate = CatalogEstimate::default();
    volumes.into_iter().for_each(|volume| estimate.add_volume(volume));
    estimate.count_bytes(cluster_version)
}

/// The size of a changing set of encoded entries, once each volume is attached.
#[derive(Clone, Debug, Default)]
pub struct CatalogEstimate {
    /// Excludes the sets of the losses.
    entry_bytes: u64,
    group_sets: Vec<GroupSetUsage>,
}

#[derive(Clone, Debug)]
struct GroupSetUsage {
    group_ids: GroupSet,
    encoded_bytes: u64,
    loss_count: u64,
}

impl CatalogEstimate {
    pub fn add_volume(&mut self, volume: &VolumeEntry) {
        self.entry_bytes += estimate_entry_bytes(volume);
        volume.iter_group_sets().for_each(|group_ids| self.find_usage(group_ids).loss_count += 1);
    }

    /// `volume` must have been added.
    pub fn remove_volume(&mut self, volume: &VolumeEntry) {
        self.entry_bytes -= estimate_entry_bytes(volume);
        volume.iter_group_sets().for_each(|group_ids| self.find_usage(group_ids).loss_count -= 1);
        self.group_sets.retain(|usage| usage.loss_count > 0);
    }

    /// Counts a further loss of `group_ids` in `volume_count` of the added volumes.
    pub fn add_losses(&mut self, group_ids: &GroupSet, volume_count: u64) {
        self.entry_bytes += volume_count * ENCODED_LOSS_BYTES;
        self.find_usage(group_ids).loss_count += volume_count;
    }

    pub fn count_bytes(&self, cluster_version: ClusterVersion) -> u64 {
        let max_copy_count = if cluster_version >= ClusterVersion::V5 { 1 } else { u64::MAX };
        let count_set_bytes =
            |usage: &GroupSetUsage| usage.encoded_bytes * usage.loss_count.min(max_copy_count);
        self.entry_bytes + self.group_sets.iter().map(count_set_bytes).sum::<u64>()
    }

    fn find_usage(&mut self, group_ids: &GroupSet) -> &mut GroupSetUsage {
        let index = self.group_sets.iter().position(|usage| usage.group_ids == *group_ids);
        let index = index.unwrap_or_else(|| {
            let (group_ids, encoded_bytes) = (group_ids.clone(), measure_encoded_bytes(group_ids));
            self.group_sets.push(GroupSetUsage { group_ids, encoded_bytes, loss_count: 0 });
            self.group_sets.len() - 1
        });
        &mut self.group_sets[index]
    }
}

fn estimate_entry_bytes(volume: &VolumeEntry) -> u64 {
    let writer_bytes = measure_encoded_bytes(&(&volume.holder, &volume.claims));
    let entry_bytes = if volume.losses.is_empty() {
        measure_encoded_bytes(volume)
    } else {
        let mut volume = volume.clone();
        // Each set leaves its index in `GroupSetTable`.
        let index_bytes = volume.iter_group_sets_mut().map(mem::take).count();
        measure_encoded_bytes(&volume) + index_bytes as u64
    };
    entry_bytes + ENCODED_WRITER_BYTES.saturating_sub(writer_bytes)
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
