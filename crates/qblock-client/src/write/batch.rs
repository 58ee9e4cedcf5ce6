//! Running write and discard requests, from the queue to their result.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::slice;

use bytes::Bytes;
use qblock_protocol::BLOCK_BYTES;
use qblock_quorum::QuorumError;
use smallvec::SmallVec;
use tokio::sync::oneshot;
use tokio::task::spawn_local;

use super::discard_parts::DiscardParts;
use super::edit::{BlockEdit, collect_edits};
use super::flow::split_stripes;
use super::pacing::{BlockLocks, split_into_parts};
use super::plan::BlockWrite;
use super::queue::Batch;
use super::retry_loop::PlannedWrite;
use super::space_retry::SpaceLimit;
use super::third_member::CommittedWrite;
use crate::admission::RequestCost;
use crate::block_range::get_touched_indexes;
use crate::volume_state::VolumeState;
use crate::{ErrorKind, RequestStamp, VolumeError};

pub(crate) struct WriteRequest {
    stamp: RequestStamp,
    range: Range<u64>,
    /// `None` for zeros.
    data: Option<Bytes>,
    is_paced: bool,
    /// Set while the request waits for its blocks, or runs in a batch that has waited.
    result_sender: Option<oneshot::Sender<Result<(), VolumeError>>>,
}

impl WriteRequest {
    fn send_result(self, result: Result<(), VolumeError>) {
        // The receiver is dropped only with its runtime.
        self.result_sender.expect("the request has waited").send(result).ok();
    }
}

impl VolumeState {
    /// Writes `data`, or zeros, to a nonempty range. Dropping this future cannot abandon the write
    /// between its phases.
    pub async fn submit_request(
        self: &Rc<Self>,
        cost: RequestCost,
        stamp: RequestStamp,
        range: Range<u64>,
        data: Option<Bytes>,
    ) -> Result<(), VolumeError> {
        let is_paced = data.is_some() && self.select_pacing(&range);
        let request = WriteRequest { stamp, range, data, is_paced, result_sender: None };
        let write = Box::pin(Rc::clone(self).run_request(cost, request));
        self.context.write_runner.run_to_completion(write).await
    }

    async fn run_request(
        self: Rc<Self>,
        cost: RequestCost,
        request: WriteRequest,
    ) -> Result<(), VolumeError> {
        let pending_id = self.pending_requests.begin_range_operation(request.range.clone());
        let position = match self.try_admit_request(cost, &request.range) {
            Ok(_permit) => return self.run_admitted_request(request, pending_id).await,
            Err(position) => position,
        };
        // All later requests wait for this one, so it must not depend on its caller's polls.
        let volume = Rc::clone(&self);
        let task = spawn_local(async move {
            let _permit =
                volume.wait_for_admission(position, || request.stamp.is_abandoned()).await;
            volume.run_admitted_request(request, pending_id).await
        });
        task.await.expect("a write is never aborted")
    }

    async fn run_admitted_request(
        self: &Rc<Self>,
        mut request: WriteRequest,
        pending_id: u64,
    ) -> Result<(), VolumeError> {
        let block_indexes = get_touched_indexes(&request.range, BLOCK_BYTES);
        let result = if self.queue.borrow_mut().try_lock_blocks(block_indexes.clone()) {
            let locks = BlockLocks::new(block_indexes);
            let paced_locks = request.is_paced.then_some(&locks);
            let result = self.apply_requests(slice::from_ref(&request), false, paced_locks).await;
            locks.release_remaining_blocks(self);
            self.finish_attempt(result).await
        } else {
            let (result_sender, result_receiver) = oneshot::channel();
            request.result_sender = Some(result_sender);
            self.queue.borrow_mut().add_waiting_request(block_indexes, request);
            result_receiver.await.expect("a batch answers each of its requests")
        };
        self.pending_requests.end_operation(pending_id);
        result
    }

    /// Zeroes `ranges`, each of which lies in a block of its own, as one write. Returns whether any
    /// block has changed. This future must not be dropped.
    pub(super) async fn discard_block_set(
        self: &Rc<Self>,
        stamp: RequestStamp,
        ranges: Vec<Range<u64>>,
    ) -> Result<bool, VolumeError> {
        let get_index = |range| get_touched_indexes(range, BLOCK_BYTES).start;
        let block_indexes = Vec::from_iter(ranges.iter().map(get_index));
        let lock = self.queue.borrow_mut().lock_block_set(block_indexes.clone());
        lock.await.expect("the queue grants each lock");
        let create_request = |range| WriteRequest {
            stamp: stamp.clone(),
            range,
            data: None,
            is_paced: false,
            result_sender: None,
        };
        let requests = Vec::from_iter(ranges.into_iter().map(create_request));
        let result = self.apply_requests(&requests, false, None).await;
        block_indexes.into_iter().for_each(|index| self.release_blocks(index..index + 1));
        let is_changed = result.as_ref().is_ok_and(|write| !write.rounds.is_empty());
        self.finish_attempt(result).await.map(|()| is_changed)
    }

    pub(super) fn release_blocks(self: &Rc<Self>, block_indexes: Range<u32>) {
        for batch in self.queue.borrow_mut().release_blocks(block_indexes) {
            spawn_local(Rc::clone(self).run_batch(batch));
        }
    }

    /// Runs requests that have waited for their blocks.
    async fn run_batch(self: Rc<Self>, batch: Batch<WriteRequest>) {
        if batch.requests.iter().any(|request| self.is_range_unavailable(&request.range)) {
            return self.run_separately(batch, false).await;
        }
        let locks = BlockLocks::new(batch.block_indexes.clone());
        let paced_locks =
            matches!(&batch.requests[..], [request] if request.is_paced).then_some(&locks);
        let result = self.apply_requests(&batch.requests, false, paced_locks).await;
        // Some of the merged requests may fit by themselves, be of another handle, or touch no
        // doubtful block.
        let needs_separate_attempts = batch.requests.len() > 1
            && result.as_ref().is_err_and(|error| {
                matches!(error.kind(), ErrorKind::OutOfSpace | ErrorKind::NotPermitted)
                    || matches!(error, VolumeError::StaleRequest { .. })
                    || matches!(error, VolumeError::Quorum(QuorumError::BlockLost { .. }))
            });
        if needs_separate_attempts {
            return self.run_separately(batch, true).await;
        }
        self.context.counters.borrow_mut().merged_request_count += batch.requests.len() as u64 - 1;
        locks.release_remaining_blocks(&self);
        let result = self.finish_attempt(result).await;
        batch.requests.into_iter().for_each(|request| request.send_result(result.clone()));
    }

    /// Gives each request its own result, within its own timeout.
    async fn run_separately(self: &Rc<Self>, batch: Batch<WriteRequest>, has_waited: bool) {
        for request in batch.requests {
            let result = match self
                .wait_for_quorums(&request.range, request.stamp.arrival_time)
                .await
            {
                Ok(()) => self.apply_requests(slice::from_ref(&request), has_waited, None).await,
                Err(error) => Err(error.into()),
            };
            request.send_result(self.finish_attempt(result).await);
        }
        self.release_blocks(batch.block_indexes);
    }

    async fn finish_attempt(
        self: &Rc<Self>,
        result: Result<CommittedWrite, VolumeError>,
    ) -> Result<(), VolumeError> {
        self.finish_write(result?).await;
        Ok(())
    }

    /// Applies `requests` as one write. If it `has_waited` in a batch, it expects no reclamation.
    async fn apply_requests(
        self: &Rc<Self>,
        requests: &[WriteRequest],
        has_waited: bool,
        paced_locks: Option<&BlockLocks>,
    ) -> Result<CommittedWrite, VolumeError> {
        if !self.unresolved_writes.borrow().is_empty() {
            for request in requests {
                // Boxed to keep the future of the common case small.
                Box::pin(self.resolve_indeterminate_writes(&request.range)).await?;
            }
        }
        let mut edits =
            collect_edits(requests.iter().map(|request| (&request.range, request.data.as_ref())));
        let stamps: SmallVec<[_; 1]> = requests.iter().map(|request| &request.stamp).collect();
        let limit = SpaceLimit {
            has_waited,
            // The attempts of a discard shrink its parts, so it needs its own time.
            arrival_time: (requests.iter().filter(|request| request.data.is_some()))
                .map(|request| request.stamp.arrival_time)
                .max(),
        };
        let parts = RefCell::default();
        let write = self.apply_edits(&stamps, &edits, limit, &parts, paced_locks).await?;
        let block_indexes = parts.borrow_mut().take_deferred_indexes();
        if block_indexes.is_empty() {
            return Ok(write);
        }
        edits.retain(|edit| block_indexes.binary_search(&edit.block_index).is_ok());
        let result = Box::pin(self.apply_later_parts(&stamps, &edits, &parts, write)).await;
        result.map_err(VolumeError::into_indeterminate)
    }

    /// Applies the `edits` that `write` has deferred. `ENOSPC` is no longer a valid result, so a part
    /// waits until other requests have released the rows that it borrows.
    async fn apply_later_parts(
        self: &Rc<Self>,
        stamps: &[&RequestStamp],
        edits: &[BlockEdit],
        parts: &RefCell<DiscardParts>,
        mut write: CommittedWrite,
    ) -> Result<CommittedWrite, VolumeError> {
        let _guard = self.begin_divided_discard();
        let mut start = 0;
        while start < edits.len() {
            self.finish_write(write).await;
            let part = &edits[start..][..(edits.len() - start).min(parts.borrow().get_max_count())];
            write = loop {
                match self.apply_edits(stamps, part, SpaceLimit::default(), parts, None).await {
                    Err(VolumeError::OutOfSpace { .. }) => {}
                    result => break result?,
                }
            };
            self.attachment.record_discard_progress();
            let next_index = parts.borrow_mut().take_deferred_indexes().first().copied();
            start +=
                part.partition_point(|edit| next_index.is_none_or(|next| edit.block_index < next));
        }
        Ok(write)
    }

    /// Writes `edits`, except for those that `parts` defers.
    async fn apply_edits(
        self: &Rc<Self>,
        stamps: &[&RequestStamp],
        edits: &[BlockEdit],
        space_limit: SpaceLimit,
        parts: &RefCell<DiscardParts>,
        paced_locks: Option<&BlockLocks>,
    ) -> Result<CommittedWrite, VolumeError> {
        let plan_write = async |needs_all_bases| {
            let (attachment, drain_guard) = self.acquire_attachment(stamps).await?;
            let mut stripes = match self.plan_stripes(&attachment, edits, needs_all_bases).await {
                Err(VolumeError::Quorum(error @ QuorumError::UncomparedReboot { .. })) => {
                    drop(drain_guard);
                    // Boxed to keep the future of the common case small.
                    Box::pin(self.renew_after_reboot(&error)).await;
                    return Err(error.into());
                }
                result => result?,
            };
            if stripes.iter().flat_map(|blocks| blocks.iter()).any(BlockWrite::adds_payload) {
                self.check_pool_quota(&stripes).await?;
            }
            self.limit_discard(parts, &mut stripes, needs_all_bases).await;
            if paced_locks.is_some() {
                split_into_parts(&self.context.cluster, &mut stripes);
            }
            split_stripes(&self.context.cluster, &mut stripes);
            Ok(PlannedWrite { attachment, drain_guard: Some(drain_guard), stripes })
        };
        let must_complete = || !stamps.iter().all(|stamp| stamp.is_abandoned());
        self.run_write(space_limit, must_complete, paced_locks, plan_write).await
    }
}
