//! Finds the stripes of a large range whose discard adds keys, and so needs space (R2, R16).

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use qblock_protocol::message::block::BlockQuery;
use qblock_protocol::{BlockIndex, MAX_WRITE_STRIPES, PageMask, RecordKind, STRIPE_BYTES};
use qblock_quorum::{QuorumError, ReadTarget, StripeValue};

use super::exclusive_blocks::list_payload_keys;
use super::row_forecast::RowForecast;
use crate::VolumeError;
use crate::block_range::{get_block_offset, get_touched_indexes};
use crate::read::{BlockData, Reader};
use crate::volume_state::VolumeState;

const MAX_CONCURRENT_READS: usize = 32;

impl VolumeState {
    /// Removes a prefix from the block-aligned `range`, and returns the blocks that may hold data in
    /// each of its stripes.
    pub(super) async fn take_stored_stripes(
        &self,
        range: &mut Range<u64>,
    ) -> Result<Vec<Vec<BlockIndex>>, QuorumError> {
        let candidates =
            self.list_discard_candidates(get_touched_indexes(range, STRIPE_BYTES)).await?;
        let stripes = Vec::from_iter(candidates.iter_stripes().filter_map(|mut block_indexes| {
            block_indexes.retain(|&index| range.contains(&get_block_offset(index)));
            (!block_indexes.is_empty()).then_some(block_indexes)
        }));
        range.start = u64::from(candidates.end_index) * STRIPE_BYTES as u64;
        Ok(stripes)
    }

    /// Returns the stored stripes of the block-aligned `range` that have a doubtful block, or one of a
    /// snapshot or parent. If one write cannot hold them all, returns none, and fails unless their rows are free.
    pub(super) async fn list_shared_stripes(
        &self,
        range: &Range<u64>,
    ) -> Result<Vec<Vec<BlockIndex>>, VolumeError> {
        let (mut remaining_range, mut shared_stripes) = (range.clone(), Vec::new());
        let mut forecast = RowForecast::new(self);
        while !remaining_range.is_empty() {
            let stripes = stream::iter(self.take_stored_stripes(&mut remaining_range).await?);
            let checks = stripes.map(async |block_indexes| {
                let shared_count = self.count_shared_blocks(&block_indexes).await?;
                Ok::<_, QuorumError>((shared_count, block_indexes))
            });
            let mut checks = checks.buffered(MAX_CONCURRENT_READS);
            while let Some((shared_count, block_indexes)) = checks.try_next().await? {
                forecast.add_keys(block_indexes[0], shared_count)?;
                if shared_count > 0 && shared_stripes.len() <= MAX_WRITE_STRIPES {
                    shared_stripes.push(block_indexes);
                }
            }
        }
        if shared_stripes.len() > MAX_WRITE_STRIPES {
            forecast.check_rows().await?;
            shared_stripes.clear();
        }
        Ok(shared_stripes)
    }

    async fn count_shared_blocks(
        &self,
        block_indexes: &[BlockIndex],
    ) -> Result<usize, QuorumError> {
        let pages = PageMask::EMPTY;
        let create_query = |&block_index| BlockQuery { block_index, pages, cached_version: None };
        let queries = Vec::from_iter(block_indexes.iter().map(create_query));
        let read = self.context.cluster.read_blocks(self.volume_id, ReadTarget::Head, &queries);
        let StripeValue { volume: entry, blocks: values } = read.await?;
        let exclusive_keys = self.list_exclusive_keys(list_payload_keys(&values)).await?;
        let (mut shared_count, mut requests) = (0, Vec::new());
        for value in values {
            match value.record.kind {
                _ if value.is_doubtful(&entry, ReadTarget::Head) => shared_count += 1,
                RecordKind::Payload if !exclusive_keys.contains(&value.key) => {
                    shared_count += 1;
                }
                RecordKind::Absent if entry.parent.is_some() => {
                    requests.push((value.key.block_index, pages));
                }
                _ => {}
            }
        }
        if requests.is_empty() {
            return Ok(shared_count);
        }
        let reader = Reader::new(&self.context, self.volume_id, ReadTarget::Head);
        let blocks = reader.read_chain(&requests).await?;
        let needs_tombstone =
            |block: &&BlockData| matches!(block, BlockData::Payload(_) | BlockData::Doubtful(_));
        Ok(shared_count + blocks.iter().filter(needs_tombstone).count())
    }
}
