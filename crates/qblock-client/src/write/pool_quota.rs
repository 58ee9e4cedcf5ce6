//! Refusal of new blocks in a pool that has reached its quota.

use futures::future::try_join_all;
use qblock_protocol::message::block::BlockQuery;
use qblock_protocol::{PageMask, Pool, RecordKind};
use qblock_quorum::ReadTarget;

use super::plan::StripeWrite;
use crate::VolumeError;
use crate::volume_state::VolumeState;

impl VolumeState {
    /// Fails if the pool is full and a block of `stripes` would add to its usage, as zeros in a part
    /// of a shared block do. This sends no message unless the pool is full.
    pub(super) async fn check_pool_quota(
        &self,
        stripes: &[StripeWrite],
    ) -> Result<(), VolumeError> {
        let Err(error) = self.check_pool_space() else { return Ok(()) };
        let create_query =
            |block_index| BlockQuery { block_index, pages: PageMask::EMPTY, cached_version: None };
        let queries: Vec<_> = (stripes.iter().flat_map(|blocks| blocks.iter()))
            .filter(|block| block.adds_payload())
            .map(|block| create_query(block.proposal.key.block_index))
            .collect();
        let reads = queries
            .chunk_by(|left, right| {
                left.block_index.to_stripe_index() == right.block_index.to_stripe_index()
            })
            .map(|queries| {
                self.context.cluster.read_blocks(self.volume_id, ReadTarget::Head, queries)
            });
        let stripes = Box::pin(try_join_all(reads)).await?;
        let is_overwrite = stripes.iter().all(|stripe| {
            stripe.blocks.iter().all(|block| {
                block.record.kind == RecordKind::Payload
                    && stripe.volume.is_freed_by_overwrite(block.key.layer_id)
            })
        });
        if is_overwrite { Ok(()) } else { Err(error) }
    }

    /// Fails if the cached state shows that the volume's pool is full.
    pub fn check_pool_space(&self) -> Result<(), VolumeError> {
        let state = self.context.cluster.state();
        let name = state.get_volume(self.volume_id).and_then(|volume| volume.pool.as_ref());
        match name.and_then(|name| state.pools().get_key_value(name)) {
            Some((
                name,
                &Pool { quota_bytes: Some(quota_bytes), exceeded_bytes: Some(used_bytes) },
            )) => Err(VolumeError::PoolFull { pool_name: name.clone(), used_bytes, quota_bytes }),
            _ => Ok(()),
        }
    }
}
