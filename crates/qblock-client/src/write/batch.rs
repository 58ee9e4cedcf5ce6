//! Running write and discard requests, from the queue to their result.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::slice;
use std::time::Duration;

use bytes::Bytes;
use qblock_protocol::{AttachEpoch, BLOCK_BYTES};
use tokio::sync::oneshot;
use tokio::task::spawn_local;

use super::discard_parts::DiscardParts;
use super::edit::{BlockEdit, collect_edits};
use super::flow::split_stripes;
use super::plan::BlockWrite;
use super::queue::Batch;
use super::retry_loop::PlannedWrite;
use super::third_member::LateCalls;
use crate::VolumeError;
use crate::block_range::get_touched_indexes;
use crate::volume_state::VolumeState;

pub(crate) struct WriteRequest {
    /// The attach epoch during which the submitting handle was opened.
    open_epoch: AttachEpoch,
    range: Range<u64>,
    /// `None` for zeros.
    data: Option<Bytes>,
    pending_id: u64,
    result_sender: oneshot::Sender<Result<(), VolumeError>>,
}

impl VolumeState {
    /// Queues a write of `data`, or of zeros, to a nonempty range. It runs in a task of its own, so
    /// dropping this future cannot abandon a write between its phases.
    pub async fn submit_request(
        self: &Rc<Self>,
        open_epoch: AttachEpoch,
        range: Range<u64>,
        data: Option<Bytes>,
    ) -> Result<(), VolumeError> {
        let (result_sender, result_receiver) = oneshot::channel();
        let block_indexes = get_touched_indexes(&range, BLOCK_BYTES);
        let pending_id = self.pending_requests.begin_operation();
        let request = WriteRequest { open_epoch, range, data, pending_id, result_sender };
        if let Some(batch) = self.queue.borrow_mut().submit_request(block_indexes, request) {
            spawn_local(Rc::clone(self).run_batch(batch));
        }
        result_receiver.await.expect("a batch answers each of its requests")
    }

    async fn run_batch(self: Rc<Self>, batch: Batch<WriteRequest>) {
        let mut late_calls = None;
        let result = self.apply_requests(&batch.requests, false).await;
        let result = result.map(|calls| late_calls = Some(calls));
        // Some of the merged requests may fit by themselves, or come from a newer handle.
        let needs_separate_attempts = batch.requests.len() > 1
            && matches!(
                result,
                Err(VolumeError::OutOfSpace { .. }
                    | VolumeError::PoolFull { .. }
                    | VolumeError::StaleHandle)
            );
        if !needs_separate_attempts {
            self.context.counters.borrow_mut().merged_request_count +=
                batch.requests.len() as u64 - 1;
        }
        for request in batch.requests {
            let result = if needs_separate_attempts {
                Box::pin(self.apply_requests(slice::from_ref(&request), true))
                    .await
                    .map(LateCalls::complete_in_background)
            } else {
                result.clone()
            };
            // The submitter may have dropped its future.
            request.result_sender.send(result).ok();
            self.pending_requests.end_operation(request.pending_id);
        }
        for next_batch in self.queue.borrow_mut().release_blocks(batch.block_indexes) {
            spawn_local(Rc::clone(&self).run_batch(next_batch));
        }
        if let Some(late_calls) = &mut late_calls {
            late_calls.complete().await;
        }
    }

    /// Applies `requests` as one write. If it `has_waited` in a batch, it expects no reclamation.
    async fn apply_requests(
        self: &Rc<Self>,
        requests: &[WriteRequest],
        has_waited: bool,
    ) -> Result<LateCalls, VolumeError> {
        if !self.unresolved_writes.borrow().is_empty() {
            for request in requests {
                // Boxed to keep the future of the common case small.
                Box::pin(self.resolve_indeterminate_writes(&request.range)).await?;
            }
        }
        let mut edits =
            collect_edits(requests.iter().map(|request| (&request.range, request.data.as_ref())));
        let open_epoch =
            requests.iter().map(|request| request.open_epoch).fold(AttachEpoch::MAX, Ord::min);
        let space_timeout =
            if has_waited { Duration::ZERO } else { self.context.config.space_timeout };
        let (parts, mut is_changed) = (RefCell::default(), false);
        loop {
            let result = self.apply_edits(open_epoch, &edits, space_timeout, &parts).await;
            let late_calls = result
                .map_err(|error| if is_changed { error.into_indeterminate() } else { error })?;
            let block_indexes = parts.borrow_mut().take_deferred_indexes();
            if block_indexes.is_empty() {
                return Ok(late_calls);
            }
            late_calls.complete_in_background();
            edits.retain(|edit| block_indexes.binary_search(&edit.block_index).is_ok());
            is_changed = true;
        }
    }

    /// Writes `edits`, except for those that `parts` defers.
    async fn apply_edits(
        self: &Rc<Self>,
        open_epoch: AttachEpoch,
        edits: &[BlockEdit],
        space_timeout: Duration,
        parts: &RefCell<DiscardParts>,
    ) -> Result<LateCalls, VolumeError> {
        let plan_write = async |needs_all_bases| {
            let (attachment, drain_guard) =
                self.acquire_attachment(open_epoch, self.context.compute_deadline()).await?;
            let mut stripes = self.plan_stripes(&attachment, edits, needs_all_bases).await?;
            if stripes.iter().flat_map(|blocks| blocks.iter()).any(BlockWrite::adds_payload) {
                self.check_pool_quota(edits).await?;
            }
            parts.borrow_mut().limit_attempt(&mut stripes, needs_all_bases);
            split_stripes(&self.context.cluster, &mut stripes);
            Ok(PlannedWrite { attachment, drain_guard: Some(drain_guard), stripes })
        };
        self.run_write(space_timeout, plan_write).await
    }
}
