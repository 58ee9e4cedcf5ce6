//! Finds the tombstones of clones that hide nothing, by reading the records of the parent snapshots.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::iter::successors;
use std::rc::Rc;

use futures::{StreamExt, stream};
use qblock_protocol::message::block::BlockQuery;
use qblock_protocol::message::change::PurgeCandidate;
use qblock_protocol::{
    BLOCKS_PER_STRIPE, BlockKey, LayerId, PageMask, Parent, RecordKind, StripeIndex, VolumeId,
    guard,
};
use qblock_quorum::{Cluster, ReadTarget};
use tokio::time::timeout;

const CONCURRENT_READ_COUNT: usize = 16;
/// The stripes of a 256 GiB image, in about 10 MiB.
const MAX_CACHED_STRIPES: usize = 1 << 18;

/// A stripe of a snapshot.
type StripeKey = (VolumeId, LayerId, StripeIndex);

/// Only a loss changes a snapshot's content (R21), so all purges and all clones share a result until
/// the losses of the snapshot's volume or of an ancestor change.
#[derive(Default)]
pub(super) struct ParentBlocks {
    /// `hash_loss_counts` before the read, and a mask in which a set bit is a block that
    /// has a payload or is doubtful.
    payload_masks: BTreeMap<StripeKey, (u64, u16)>,
}

impl ParentBlocks {
    /// Keeps the candidates whose block reads as zeros in their volume's parent snapshot. Returns
    /// whether every parent could be read.
    pub async fn retain_zero_blocks(
        &mut self,
        cluster: &Rc<Cluster>,
        candidates: &mut Vec<PurgeCandidate>,
    ) -> bool {
        let find_stripe = |key: BlockKey| {
            let Parent { volume_id, layer_id } =
                cluster.state().get_volume(key.volume_id)?.parent?;
            Some((volume_id, layer_id, key.block_index.to_stripe_index()))
        };
        if self.payload_masks.len() > MAX_CACHED_STRIPES {
            self.payload_masks.clear();
        }
        let mut unknown_stripes: BTreeSet<_> =
            candidates.iter().filter_map(|candidate| find_stripe(candidate.key)).collect();
        unknown_stripes.retain(|stripe| {
            let is_unknown = (self.payload_masks.get(stripe))
                .is_none_or(|&(count_hash, _)| count_hash != hash_loss_counts(cluster, *stripe));
            if is_unknown {
                self.payload_masks.remove(stripe);
            }
            is_unknown
        });
        let mut reads = stream::iter(unknown_stripes)
            .map(async |stripe| {
                (
                    stripe,
                    hash_loss_counts(cluster, stripe),
                    read_payload_mask(cluster, stripe).await,
                )
            })
            .buffer_unordered(CONCURRENT_READ_COUNT);
        let mut failure_count = 0;
        // Each failure can take a whole timeout.
        while failure_count < CONCURRENT_READ_COUNT
            && let Some((stripe, count_hash, payload_mask)) = reads.next().await
        {
            failure_count += usize::from(payload_mask.is_none());
            self.payload_masks.extend(payload_mask.map(|mask| (stripe, (count_hash, mask))));
        }
        candidates.retain(|&PurgeCandidate { key, .. }| {
            (find_stripe(key).and_then(|stripe| self.payload_masks.get(&stripe)))
                .is_some_and(|(_, mask)| mask >> key.block_index.to_stripe_offset() & 1 == 0)
        });
        failure_count == 0
    }
}

/// Lists the stripe's snapshot, then its ancestors.
fn list_ancestors(cluster: &Cluster, (volume_id, layer_id, _): StripeKey) -> Vec<Parent> {
    Vec::from_iter(successors(Some(Parent { volume_id, layer_id }), |parent| {
        cluster.state().get_volume(parent.volume_id)?.parent
    }))
}

/// Hashes the number of changes of the losses of the stripe's volume and each ancestor.
fn hash_loss_counts(cluster: &Cluster, stripe: StripeKey) -> u64 {
    let state = cluster.state();
    let counts: Vec<Option<u32>> = (list_ancestors(cluster, stripe).iter())
        .map(|parent| Some(state.get_volume(parent.volume_id)?.loss_change_count))
        .collect();
    BuildHasherDefault::<DefaultHasher>::new().hash_one(counts)
}

/// Reads the oldest ancestor first. Flattening copies blocks towards the clone before it lets their
/// source be deleted, so this order misses none.
async fn read_payload_mask(cluster: &Rc<Cluster>, stripe: StripeKey) -> Option<u16> {
    let (chain, (_, _, stripe_index)) = (list_ancestors(cluster, stripe), stripe);
    // The chain of a volume that is missing from the catalog would end early.
    cluster.state().get_volume(chain.last()?.volume_id)?;
    let queries = Vec::from_iter((0..BLOCKS_PER_STRIPE).map(|offset| BlockQuery {
        block_index: stripe_index.to_block_index(offset),
        pages: PageMask::EMPTY,
        cached_version: None,
    }));
    let mut payload_mask = 0;
    for Parent { volume_id, layer_id } in chain.into_iter().rev() {
        let target = ReadTarget::Snapshot(layer_id);
        let read = cluster.read_blocks(volume_id, target, &queries);
        let value = timeout(cluster.config().call_timeout, read).await.ok()?.ok()?;
        for (offset, block) in value.blocks.iter().enumerate() {
            match block.record.kind {
                _ if guard!("R21.purge-in-clone") && block.is_doubtful(&value.volume, target) => {
                    payload_mask |= 1 << offset;
                }
                RecordKind::Payload => payload_mask |= 1 << offset,
                RecordKind::Tombstone => payload_mask &= !(1 << offset),
                RecordKind::Absent => {}
            }
        }
    }
    Some(payload_mask)
}
