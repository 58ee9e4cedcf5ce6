//! Finds the tombstones of clones that hide nothing, by reading the records of the parent snapshots.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::rc::Rc;

use futures::{StreamExt, stream};
use qblock_protocol::message::block::BlockQuery;
use qblock_protocol::message::change::PurgeCandidate;
use qblock_protocol::{
    BLOCKS_PER_STRIPE, BlockKey, LayerId, PageMask, Parent, RecordKind, StripeIndex, VolumeId,
};
use qblock_quorum::{Cluster, ReadTarget};
use tokio::time::timeout;

const CONCURRENT_READ_COUNT: usize = 16;
/// The stripes of a 256 GiB image, in about 6 MiB.
const MAX_CACHED_STRIPES: usize = 1 << 18;

/// A stripe of a snapshot.
type StripeKey = (VolumeId, LayerId, StripeIndex);

/// A snapshot's content never changes, so all purges and all clones share the results.
#[derive(Default)]
pub(super) struct ParentBlocks {
    /// A set bit is a block with a payload.
    payload_masks: BTreeMap<StripeKey, u16>,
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
        let unknown_stripes: BTreeSet<_> = (candidates.iter())
            .filter_map(|candidate| find_stripe(candidate.key))
            .filter(|stripe| !self.payload_masks.contains_key(stripe))
            .collect();
        let mut reads = stream::iter(unknown_stripes)
            .map(async |stripe| (stripe, read_payload_mask(cluster, stripe).await))
            .buffer_unordered(CONCURRENT_READ_COUNT);
        let mut failure_count = 0;
        // Each failure can take a whole timeout.
        while failure_count < CONCURRENT_READ_COUNT
            && let Some((stripe, payload_mask)) = reads.next().await
        {
            failure_count += usize::from(payload_mask.is_none());
            self.payload_masks.extend(payload_mask.map(|mask| (stripe, mask)));
        }
        candidates.retain(|&PurgeCandidate { key, .. }| {
            (find_stripe(key).and_then(|stripe| self.payload_masks.get(&stripe)))
                .is_some_and(|mask| mask >> key.block_index.to_stripe_offset() & 1 == 0)
        });
        failure_count == 0
    }
}

/// Reads the oldest ancestor first. Flattening copies blocks towards the clone before it lets their
/// source be deleted, so this order misses none.
async fn read_payload_mask(cluster: &Rc<Cluster>, stripe: StripeKey) -> Option<u16> {
    let (volume_id, layer_id, stripe_index) = stripe;
    let chain = Vec::from_iter(successors(Some(Parent { volume_id, layer_id }), |parent| {
        cluster.state().get_volume(parent.volume_id)?.parent
    }));
    // The chain of a volume that is missing from the catalog would end early.
    cluster.state().get_volume(chain.last()?.volume_id)?;
    let queries = Vec::from_iter((0..BLOCKS_PER_STRIPE).map(|offset| BlockQuery {
        block_index: stripe_index.to_block_index(offset),
        pages: PageMask::EMPTY,
        cached_version: None,
    }));
    let mut payload_mask = 0;
    for Parent { volume_id, layer_id } in chain.into_iter().rev() {
        let read = cluster.read_blocks(volume_id, ReadTarget::Snapshot(layer_id), &queries);
        let value = timeout(cluster.config().call_timeout, read).await.ok()?.ok()?;
        for (offset, block) in value.blocks.iter().enumerate() {
            match block.record.kind {
                RecordKind::Payload => payload_mask |= 1 << offset,
                RecordKind::Tombstone => payload_mask &= !(1 << offset),
                RecordKind::Absent => {}
            }
        }
    }
    Some(payload_mask)
}
