//! What the node reports about the pools.

use std::collections::BTreeMap;

use qblock_protocol::message::inspect::PoolUsage;
use qblock_protocol::{ClusterState, NodeId, REPLICA_COUNT, VolumeId};
use qblock_store::Store;
use rustc_hash::FxHashMap;

use crate::space_report::convert_slots_to_bytes;

type MemberIds = [NodeId; REPLICA_COUNT];

/// Returns `pool_bytes` and `replica_set_slots` of a `NodeReport`.
pub(crate) fn measure_pools(
    store: &Store,
    state: &ClusterState,
) -> (BTreeMap<String, u64>, Vec<(MemberIds, u32)>) {
    let mut pools = BTreeMap::<&str, Vec<VolumeId>>::new();
    if !state.pools().is_empty() {
        for volume in state.iter_volumes() {
            if let Some(name) = &volume.pool {
                pools.entry(name).or_default().push(volume.volume_id);
            }
        }
    }
    store.set_volume_pools(&pools);
    if pools.is_empty() {
        return Default::default();
    }
    let pool_bytes = pools.iter().map(|(&name, volume_ids)| {
        let layers = volume_ids.iter().flat_map(|&id| store.list_volume_layer_counts(id));
        let slot_count = layers.map(|(_, _, counts)| counts.slot_count).sum();
        (name.into(), convert_slots_to_bytes(slot_count))
    });
    let names = Vec::from_iter(pools.keys().copied());
    (pool_bytes.collect(), sum_replica_set_slots(store, state, &names))
}

/// `pool_names` must be sorted.
fn sum_replica_set_slots(
    store: &Store,
    state: &ClusterState,
    pool_names: &[&str],
) -> Vec<(MemberIds, u32)> {
    let mut sections = vec![BTreeMap::<MemberIds, u32>::new(); 1 + pool_names.len()];
    let mut required_groups = FxHashMap::default();
    for group_id in store.list_group_ids().into_iter().filter(|&id| !store.is_group_surplus(id)) {
        if let Some(group) = state.get_group(group_id) {
            let mut node_ids = group.members.map(|member| member.node_id);
            node_ids.sort_unstable();
            *sections[0].entry(node_ids).or_default() +=
                store.get_group_counts(group_id).slot_count;
            required_groups.insert(group_id, node_ids);
        }
    }
    store.visit_pool_slots(|name, group_id, slot_count| {
        if let Some(&node_ids) = required_groups.get(&group_id)
            && let Ok(index) = pool_names.binary_search(&name)
        {
            *sections[1 + index].entry(node_ids).or_default() += slot_count;
        }
    });
    PoolUsage::join_sections(&Vec::from_iter(sections.into_iter().map(Vec::from_iter)))
}
