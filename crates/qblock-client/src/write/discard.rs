//! Discard of a range that is too large to visit block by block.

use std::ops::Range;
use std::rc::Rc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qblock_protocol::{AttachEpoch, BLOCK_BYTES, STRIPE_BYTES};
use qblock_quorum::ReadTarget;

use crate::VolumeError;
use crate::admission::RequestCost;
use crate::block_range::{get_block_offset, get_touched_indexes};
use crate::read::Reader;
use crate::volume_state::VolumeState;

const MAX_CONCURRENT_STRIPES: usize = 32;

impl VolumeState {
    /// Discards the stripes in `range` that may hold data, as separate requests.
    pub async fn discard_stored_blocks(
        self: &Rc<Self>,
        open_epoch: AttachEpoch,
        range: Range<u64>,
    ) -> Result<(), VolumeError> {
        drop(self.admit_request(RequestCost::from_discard(1, 0)).await);
        let _listing_guard = self.admission.listing_lock.lock().await;
        // Only the holder may discard, even if the range is empty.
        drop(self.acquire_attachment(open_epoch, self.context.compute_deadline()).await?);
        self.pending_requests.wait_for_earlier_operations().await;
        self.resolve_indeterminate_writes(&range).await?;
        let mut is_changed = false;
        let result = self.discard_listed_stripes(open_epoch, &range, &mut is_changed).await;
        result.map_err(|error| if is_changed { error.into_indeterminate() } else { error })
    }

    /// Sets `is_changed` once a stripe may have been discarded.
    async fn discard_listed_stripes(
        self: &Rc<Self>,
        open_epoch: AttachEpoch,
        range: &Range<u64>,
        is_changed: &mut bool,
    ) -> Result<(), VolumeError> {
        let reader = Reader::new(&self.context, self.volume_id, ReadTarget::Head);
        let mut stripe_indexes = get_touched_indexes(range, STRIPE_BYTES);
        let mut result = Ok(());
        while result.is_ok() && !stripe_indexes.is_empty() {
            let candidates = reader.list_candidates(stripe_indexes.clone()).await?;
            stripe_indexes.start = candidates.end_index;
            let mut parts = candidates.iter_stripes().filter_map(|block_indexes| {
                let start = get_block_offset(*block_indexes.first()?).max(range.start);
                let end = get_block_offset(*block_indexes.last()?) + BLOCK_BYTES as u64;
                Some(start..end.min(range.end)).filter(|part| !part.is_empty())
            });
            let mut requests = FuturesUnordered::new();
            loop {
                if result.is_ok() {
                    let next_parts = parts.by_ref().take(MAX_CONCURRENT_STRIPES - requests.len());
                    requests.extend(next_parts.map(|part| {
                        let cost = RequestCost::from_discard(0, part.end - part.start);
                        self.submit_request(cost, open_epoch, part, None)
                    }));
                }
                let Some(part_result) = requests.next().await else { break };
                *is_changed |= part_result.as_ref().err().is_none_or(VolumeError::is_indeterminate);
                result = result.and(part_result);
            }
        }
        result
    }
}
