//! Running write and discard requests, from the queue to their result.

use std::ops::Range;
use std::rc::Rc;
use std::slice;
use std::time::Duration;

use bytes::Bytes;
use qblock_protocol::{AttachEpoch, BLOCK_BYTES, PageMask};
use qblock_quorum::QuorumError;
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::Instant;

use super::edit::{BlockEdit, collect_edits};
use super::flow::split_stripes;
use super::plan::BlockWrite;
use super::queue::Batch;
use super::reserve::{AttemptError, Retry};
use crate::VolumeError;
use crate::block_range::get_touched_indexes;
use crate::volume_state::VolumeState;

/// Time for which an overwrite that may never fit a full node's overwrite share competes for it.
const LARGE_OVERWRITE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct WriteRequest {
    /// The attach epoch during which the submitting handle was opened.
    open_epoch: AttachEpoch,
    range: Range<u64>,
    /// `None` for zeros.
    data: Option<Bytes>,
    submit_time: Instant,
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
        let (submit_time, pending_id) = (Instant::now(), self.pending_requests.begin_operation());
        let request =
            WriteRequest { open_epoch, range, data, submit_time, pending_id, result_sender };
        if let Some(batch) = self.queue.borrow_mut().submit_request(block_indexes, request) {
            spawn_local(Rc::clone(self).run_batch(batch));
        }
        result_receiver.await.expect("a batch answers each of its requests")
    }

    async fn run_batch(self: Rc<Self>, batch: Batch<WriteRequest>) {
        let result = self.apply_requests(&batch.requests).await;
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
                Box::pin(self.apply_requests(slice::from_ref(&request))).await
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
    }

    /// Applies `requests` as one write. Repeats attempts that sent no accept, each with a new
    /// version and, if necessary, under a new attachment.
    async fn apply_requests(self: &Rc<Self>, requests: &[WriteRequest]) -> Result<(), VolumeError> {
        let context = &self.context;
        for request in requests {
            self.resolve_indeterminate_writes(&request.range).await?;
        }
        let edits =
            collect_edits(requests.iter().map(|request| (&request.range, request.data.as_ref())));
        let open_epoch =
            requests.iter().map(|request| request.open_epoch).fold(AttachEpoch::MAX, Ord::min);
        let submit_time = requests[requests.len() - 1].submit_time;
        let deadline = submit_time + context.cluster.config().quorum_timeout;
        let slot_count = edits.iter().filter(|edit| edit.changed == PageMask::ALL).count();
        if slot_count > 0 && context.shares.is_overwrite_share_contended() {
            // This write only waits for its turn. It may need no part of the share.
            Box::pin(context.shares.acquire_overwrite_permit(1)).await;
        }
        let (mut backoff, mut overwrite_permit, mut needs_all_bases) = (None, None, false);
        loop {
            let Err(AttemptError { error, retry }) = self
                .attempt_write(open_epoch, &edits, needs_all_bases, submit_time, deadline)
                .await
            else {
                return Ok(());
            };
            let needs_delay = match error {
                // A block with an unknown base counts as new, and overwrites have other limits.
                VolumeError::OutOfSpace { .. } | VolumeError::PoolFull { .. }
                    if !needs_all_bases =>
                {
                    needs_all_bases = true;
                    false
                }
                VolumeError::Fenced { .. } | VolumeError::Quorum(QuorumError::StateChanged) => {
                    false
                }
                _ if retry == Retry::Never => return Err(error),
                VolumeError::OutOfSpace { .. } => {
                    let mut timeout = context.config.space_timeout;
                    if retry == Retry::AfterOverwrites
                        && slot_count > context.config.reserve_share_blocks as usize
                    {
                        timeout = timeout.min(LARGE_OVERWRITE_TIMEOUT);
                    }
                    if submit_time.elapsed() >= timeout {
                        return Err(error);
                    }
                    context.counters.borrow_mut().space_wait_count += 1;
                    true
                }
                _ => true,
            };
            if retry != Retry::AfterOverwrites {
                overwrite_permit = None;
            } else if overwrite_permit.is_none() {
                overwrite_permit =
                    Box::pin(context.shares.acquire_overwrite_permit(slot_count.max(1))).await;
                // The marks of the earlier overwrites free their slots.
                context.cluster.send_commit_marks();
            }
            let backoff = backoff.get_or_insert_with(|| context.create_backoff(deadline));
            if Instant::now() >= deadline || (needs_delay && !backoff.wait_for_retry().await) {
                return Err(error);
            }
            context.counters.borrow_mut().write_retry_count += 1;
        }
    }

    /// After the first accept, the only error is `VolumeError::Indeterminate` (R2).
    async fn attempt_write(
        self: &Rc<Self>,
        open_epoch: AttachEpoch,
        edits: &[BlockEdit],
        needs_all_bases: bool,
        submit_time: Instant,
        deadline: Instant,
    ) -> Result<(), AttemptError> {
        let (attachment, _drain_guard) = self.acquire_attachment(open_epoch, deadline).await?;
        let mut stripes = self.plan_stripes(&attachment, edits, needs_all_bases).await?;
        if stripes.iter().flat_map(|blocks| blocks.iter()).any(BlockWrite::adds_payload) {
            self.check_pool_quota(edits).await?;
        }
        split_stripes(&self.context.cluster, &mut stripes);
        let rounds = self.reserve_stripes(&attachment, stripes, submit_time, deadline).await?;
        Ok(self.commit_stripes(&attachment, rounds).await?)
    }
}
