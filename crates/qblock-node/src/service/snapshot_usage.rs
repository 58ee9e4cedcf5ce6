//! The space that a volume's snapshots retain on this node.

use std::collections::BTreeMap;

use qblock_protocol::message::inspect::{MeasureSnapshots, SnapshotUsage, SnapshotUsagePage};
use qblock_protocol::{
    BLOCK_BYTES, BlockIndex, BlockKey, LayerId, RecordKind, StripeIndex, VolumeEntry,
};
use qblock_store::Scope;
use tokio::task::yield_now;

use crate::replica::Replica;

/// Number of entries that are listed at once.
const BATCH_SIZE: usize = 256;
/// Number of steps, each one snapshot's view of one block, after which other tasks run.
const STEPS_PER_YIELD: usize = 8192;
const MAX_STEPS_PER_PAGE: usize = 256 * STEPS_PER_YIELD;

pub(super) async fn handle_measure_snapshots(
    replica: &Replica,
    MeasureSnapshots { volumes, mut after }: MeasureSnapshots,
) -> SnapshotUsagePage {
    let (store, group_count) = (&replica.store, replica.config.store.group_count);
    let (mut usages, mut step_count) = (Vec::new(), 0);
    for volume in volumes {
        let volume_id = volume.volume_id;
        let scope = Scope::Volume(volume_id, StripeIndex::ZERO..StripeIndex::MAX);
        let create_key = |block_index, layer_id| BlockKey { volume_id, block_index, layer_id };
        let mut usage = SnapshotUsage::default();
        loop {
            let cursor = after.map(|block_index| create_key(block_index, LayerId::MAX));
            let entries = store.list_entries(&scope, cursor, BATCH_SIZE);
            let mut block_indexes: Vec<BlockIndex> =
                entries.iter().map(|(key, _)| key.block_index).collect();
            block_indexes.dedup();
            after = block_indexes.last().copied().filter(|_| entries.len() == BATCH_SIZE);
            for block_index in block_indexes {
                if !store.is_group_surplus(
                    create_key(block_index, LayerId::ZERO).compute_group_id(group_count),
                ) {
                    let layers = (store.get_layers(volume_id, block_index).into_iter())
                        .filter(|(_, state)| state.record.kind != RecordKind::Absent)
                        .map(|(layer_id, _)| {
                            (layer_id, store.has_slot(create_key(block_index, layer_id)))
                        });
                    add_block(&mut usage, &volume, &layers.collect());
                }
                let previous_count = step_count;
                step_count += 1 + volume.snapshots.len();
                if step_count / STEPS_PER_YIELD > previous_count / STEPS_PER_YIELD {
                    yield_now().await;
                }
            }
            if after.is_none() || step_count >= MAX_STEPS_PER_PAGE {
                break;
            }
        }
        usages.push(usage);
        if step_count >= MAX_STEPS_PER_PAGE {
            break;
        }
    }
    SnapshotUsagePage { usages, next: after }
}

/// `layers` tells for each layer in which the block has a record whether that has a payload.
fn add_block(usage: &mut SnapshotUsage, volume: &VolumeEntry, layers: &BTreeMap<LayerId, bool>) {
    let find_visible_payload = |top_layer_id| {
        let mut chain = volume.iter_chain(top_layer_id);
        let (&layer_id, &has_payload) = chain.find_map(|range| layers.range(range).next_back())?;
        has_payload.then_some(layer_id)
    };
    let head_payload = find_visible_payload(volume.head_layer_id);
    // Maps each retained payload's layer to the snapshot that sees it, if only one does.
    let mut viewers = BTreeMap::new();
    for top_layer_id in volume.snapshots.iter().map(|snapshot| snapshot.layer_id) {
        if let Some(layer_id) =
            find_visible_payload(top_layer_id).filter(|&id| Some(id) != head_payload)
        {
            viewers
                .entry(layer_id)
                .and_modify(|viewer| *viewer = None)
                .or_insert(Some(top_layer_id));
        }
    }
    usage.retained_bytes += (viewers.len() * BLOCK_BYTES) as u64;
    for top_layer_id in viewers.into_values().flatten() {
        *usage.exclusive_bytes.entry(top_layer_id).or_default() += BLOCK_BYTES as u64;
    }
}
