//! Discard of a range that is too large to visit block by block.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qblock_protocol::{
    BLOCK_BYTES, BlockIndex, LayerId, MAX_WRITE_STRIPES, STRIPE_BYTES, StripeIndex, guard,
};
use qblock_quorum::{QuorumError, ReadTarget};
use tokio::sync::OwnedMutexGuard;
use tokio::time::sleep;

use super::discard_parts::DividedDiscardGuard;
use super::row_forecast::RowForecast;
use crate::admission::RequestCost;
use crate::block_range::{get_block_offset, get_touched_indexes};
use crate::read::Reader;
use crate::volume_state::VolumeState;
use crate::{RequestStamp, VolumeError};

const MAX_CONCURRENT_STRIPES: usize = 32;
const QUORUM_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const ROW_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const OUTAGE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// One of the volume's pending requests, until its caller and all its started parts have ended.
struct LargeDiscard {
    volume: Rc<VolumeState>,
    pending_id: u64,
    stamp: RequestStamp,
    /// Whether a block may have changed.
    is_changed: Cell<bool>,
    /// Of the volume's `large_discard_lock`.
    lock_guard: Cell<Option<OwnedMutexGuard<()>>>,
}

impl Drop for LargeDiscard {
    fn drop(&mut self) {
        self.volume.pending_requests.end_operation(self.pending_id);
    }
}

impl VolumeState {
    /// Discards the blocks in `range` that may hold data. `range` must span several blocks.
    pub async fn discard_stored_blocks(
        self: &Rc<Self>,
        stamp: &RequestStamp,
        range: Range<u64>,
    ) -> Result<(), VolumeError> {
        let awaited_range =
            guard!("stall.discard-awaits-own-range", range.clone(), else 0..u64::MAX);
        let earlier_requests = self.pending_requests.wait_for_overlapping_operations(awaited_range);
        let discard = Rc::new(LargeDiscard {
            volume: Rc::clone(self),
            pending_id: self.pending_requests.begin_range_operation(range.clone()),
            stamp: stamp.clone(),
            is_changed: Cell::new(false),
            lock_guard: Cell::new(None),
        });
        let (cost, first_byte) = (RequestCost::from_discard(1, 0), range.start..range.start + 1);
        drop(self.admit_request(&stamp.handle, cost, &first_byte).await?);
        let acquire_lock = async {
            earlier_requests.await;
            Arc::clone(&self.large_discard_lock).lock_owned().await
        };
        tokio::select! {
            biased;
            guard = acquire_lock => discard.lock_guard.set(Some(guard)),
            error = self.wait_for_missing_quorum(&range) => return Err(error.into()),
        }
        let result = tokio::select! {
            biased;
            result = discard.run(range) => result,
            never = discard.unlock_during_outage() => match never {},
        };
        result.map_err(
            |error| {
                if discard.is_changed.get() { error.into_indeterminate() } else { error }
            },
        )
    }

    /// Lets the timeout of a waiting discard run beside those of the earlier requests.
    async fn wait_for_missing_quorum(&self, range: &Range<u64>) -> QuorumError {
        let reader = Reader::new(&self.context, self.volume_id, ReadTarget::Head);
        loop {
            sleep(QUORUM_CHECK_INTERVAL).await;
            if let Err(error) =
                reader.list_candidates(get_touched_indexes(range, STRIPE_BYTES)).await
            {
                return error;
            }
        }
    }
}

impl LargeDiscard {
    async fn run(self: &Rc<Self>, range: Range<u64>) -> Result<(), VolumeError> {
        let volume = &self.volume;
        // This can end the attachment, so it precedes the guard.
        volume.resolve_indeterminate_writes(&range).await?;
        drop(volume.attachment.discard_gate.lock().await);
        // Only the holder may discard, even if the range is empty.
        drop(volume.acquire_attachment(&[&self.stamp]).await?);
        self.discard_range(range, volume.begin_divided_discard()).await
    }

    /// This discard may wait for a group without a majority, which the next one may not need.
    async fn unlock_during_outage(&self) -> Infallible {
        loop {
            sleep(OUTAGE_CHECK_INTERVAL).await;
            if self.volume.context.cluster.has_outage() && guard!("stall.blocked-discard-unlocks") {
                self.lock_guard.take();
            }
        }
    }

    /// The blocks that can need space are one write, which precedes all others (R2). A partial block
    /// can need a slot, and the tombstone of a block in a lower layer or a parent needs rows.
    async fn discard_range(
        self: &Rc<Self>,
        range: Range<u64>,
        guard: DividedDiscardGuard,
    ) -> Result<(), VolumeError> {
        let block_bytes = BLOCK_BYTES as u64;
        let whole_range =
            range.start.next_multiple_of(block_bytes)..range.end - range.end % block_bytes;
        let mut ranges = vec![range.start..whole_range.start, whole_range.end..range.end];
        ranges.retain(|edge| !edge.is_empty());
        let entry = self.volume.context.get_volume(self.volume.volume_id)?;
        let (mut first_blocks, mut is_complete) = (Vec::new(), false);
        if entry.head_layer_id > LayerId::ZERO || entry.parent.is_some() {
            (first_blocks, is_complete) = match self.list_stored_blocks(&whole_range).await? {
                Some(block_indexes) => (block_indexes, true),
                None => (self.volume.list_shared_stripes(&whole_range).await?.concat(), false),
            };
        }
        let offsets = first_blocks.iter().copied().map(get_block_offset);
        ranges.extend(offsets.map(|offset| offset..offset + block_bytes));
        if !ranges.is_empty() {
            self.run_part(async |volume, stamp| volume.discard_block_set(stamp, ranges).await)
                .await?;
        }
        if is_complete {
            return Ok(());
        }
        let discarded_indexes = first_blocks.into_iter().map(BlockIndex::to_stripe_index).collect();
        tokio::select! {
            biased;
            result = self.discard_listed_stripes(&whole_range, &discarded_indexes) => result,
            never = self.update_guard(&whole_range, guard) => match never {},
        }
    }

    /// The stripes of `range` can take longer than a snapshot waits, but the snapshot makes their
    /// tombstones need rows. So this holds a guard only while those rows are not known to be free.
    async fn update_guard(&self, range: &Range<u64>, guard: DividedDiscardGuard) -> Infallible {
        let mut guard = Some(guard);
        let forecast = loop {
            sleep(ROW_CHECK_INTERVAL).await;
            if let Ok(forecast) = self.forecast_rows(range.clone()).await {
                break forecast;
            }
        };
        loop {
            match forecast.check_rows().await {
                Ok(()) => drop(guard.take()),
                Err(_) => _ = guard.get_or_insert_with(|| self.volume.begin_divided_discard()),
            }
            sleep(ROW_CHECK_INTERVAL).await;
        }
    }

    /// Counts a key for each block in the block-aligned `range` that may hold data.
    async fn forecast_rows(&self, mut range: Range<u64>) -> Result<RowForecast<'_>, QuorumError> {
        let mut forecast = RowForecast::new(&self.volume);
        while !range.is_empty() {
            for block_indexes in self.volume.take_stored_stripes(&mut range).await? {
                forecast.add_keys(block_indexes[0], block_indexes.len())?;
            }
        }
        Ok(forecast)
    }

    /// Returns the blocks in the block-aligned `range` that may hold data, or `None` if they lie in
    /// more than [`MAX_WRITE_STRIPES`] stripes.
    async fn list_stored_blocks(
        &self,
        range: &Range<u64>,
    ) -> Result<Option<Vec<BlockIndex>>, VolumeError> {
        let (mut remaining_range, mut stripes) = (range.clone(), Vec::new());
        while !remaining_range.is_empty() && stripes.len() <= MAX_WRITE_STRIPES {
            stripes.extend(self.volume.take_stored_stripes(&mut remaining_range).await?);
        }
        Ok((stripes.len() <= MAX_WRITE_STRIPES).then(|| stripes.concat()))
    }

    /// Runs exactly one write, which returns whether it may have changed a block. The error of a second
    /// one would hide the first one's change. It continues if this future is dropped.
    async fn run_part(
        self: &Rc<Self>,
        write: impl AsyncFnOnce(&Rc<VolumeState>, RequestStamp) -> Result<bool, VolumeError> + 'static,
    ) -> Result<(), VolumeError> {
        let discard = Rc::clone(self);
        let part = async move {
            let result = write(&discard.volume, discard.stamp.clone()).await;
            if result.as_ref().map_or_else(VolumeError::is_indeterminate, |&is_changed| is_changed)
            {
                discard.is_changed.set(true);
            }
            result.map(|_| discard.volume.attachment.record_discard_progress())
        };
        self.volume.context.write_runner.run_to_completion(Box::pin(part)).await
    }

    /// Discards the block-aligned `range` of one stripe. Other stripes may have changed, so it waits
    /// for space (R2). It then takes one block at a time, which the reserve of any grant covers.
    async fn discard_stripe(self: &Rc<Self>, mut range: Range<u64>) -> Result<(), VolumeError> {
        let mut part_bytes = range.end - range.start;
        while !range.is_empty() {
            let (cost, part) =
                (RequestCost::from_discard(0, part_bytes), range.start..range.start + part_bytes);
            let write = self.run_part(async move |volume, stamp| {
                volume.submit_request(cost, stamp, part, None).await.map(|()| true)
            });
            match write.await {
                Ok(()) => range.start += part_bytes,
                Err(VolumeError::OutOfSpace { .. }) => part_bytes = BLOCK_BYTES as u64,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Discards the stripes in `range` that may hold data, other than `skipped_indexes`, as separate
    /// requests.
    async fn discard_listed_stripes(
        self: &Rc<Self>,
        range: &Range<u64>,
        skipped_indexes: &BTreeSet<StripeIndex>,
    ) -> Result<(), VolumeError> {
        let mut stripe_indexes = get_touched_indexes(range, STRIPE_BYTES);
        let mut result = Ok(());
        while result.is_ok() && !stripe_indexes.is_empty() {
            let candidates = self.volume.list_discard_candidates(stripe_indexes.clone()).await?;
            stripe_indexes.start = candidates.end_index;
            let mut parts = candidates.iter_stripes().filter_map(|block_indexes| {
                let start = get_block_offset(*block_indexes.first()?).max(range.start);
                let end = get_block_offset(*block_indexes.last()?) + BLOCK_BYTES as u64;
                let is_skipped = skipped_indexes.contains(&block_indexes[0].to_stripe_index());
                Some(start..end.min(range.end)).filter(|part| !part.is_empty() && !is_skipped)
            });
            let mut requests = FuturesUnordered::new();
            loop {
                if result.is_ok() {
                    let next_parts = parts.by_ref().take(MAX_CONCURRENT_STRIPES - requests.len());
                    requests.extend(next_parts.map(|part| self.discard_stripe(part)));
                }
                let Some(part_result) = requests.next().await else { break };
                result = result.and(part_result);
            }
        }
        result
    }
}
