//! What a write does between a refusal for space and its next attempt (R2).

use std::ops::Range;
use std::time::Duration;

use qblock_protocol::message::block::{PollDiscardQueue, Shortage};
use qblock_protocol::timeouts::{FULL_SPACE_TIMEOUT, MAX_RETRY_DELAY, SPACE_POLL_INTERVAL};
use qblock_protocol::{BlockKey, NodeId, guard};
use tokio::sync::{OwnedMutexGuard, OwnedSemaphorePermit};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::space_history::{MAX_POLL_DELAY, WaitingWrite};
use super::space_wait::{Prospect, SpaceRefusal, SpaceWait};
use crate::VolumeError;
use crate::context::ClientContext;
use crate::volume_state::VolumeState;

/// What shortens a write's wait for space.
#[derive(Clone, Copy, Default)]
pub(super) struct SpaceLimit {
    /// Whether it has waited as part of a batch, and so expects no reclamation.
    pub has_waited: bool,
    /// Set if the waits of other requests since this time count toward its own.
    pub arrival_time: Option<Instant>,
}

pub(super) struct RefusedWrite {
    pub refusal: SpaceRefusal,
    pub first_key: BlockKey,
    /// Touches each of the write's stripes.
    pub range: Range<u64>,
    pub new_block_count: usize,
}

pub(super) struct SpaceRetry {
    arrival_time: Option<Instant>,
    wait: SpaceWait,
    /// The first refusal for space, of this write or of one that has delayed it.
    start_time: Option<Instant>,
    /// The first failure of this write.
    failure_time: Instant,
    waiting_write: Option<WaitingWrite>,
    poll_lock: Option<(NodeId, OwnedMutexGuard<()>)>,
    /// Set once the write has had its turn in the volume's queue for space.
    permit: Option<OwnedSemaphorePermit>,
}

impl SpaceRetry {
    pub fn new(context: &ClientContext, limit: SpaceLimit) -> Self {
        let timeout = if limit.has_waited { Duration::ZERO } else { context.config.space_timeout };
        Self {
            arrival_time: limit.arrival_time,
            wait: SpaceWait::new(timeout),
            start_time: None,
            failure_time: Instant::now(),
            waiting_write: None,
            poll_lock: None,
            permit: None,
        }
    }

    pub fn has_refusal(&self) -> bool {
        self.start_time.is_some()
    }

    /// Returns the time from which the nodes count the write's age. The stripes that fit must not
    /// take precedence while another one cannot succeed.
    pub fn get_precedence_time(&self) -> Option<Instant> {
        self.start_time.filter(|_| !self.wait.is_failure_expected())
    }

    pub fn release_poll_lock(&mut self) {
        self.poll_lock = None;
    }

    /// Returns when the write is to be repeated, which is after about `delay` unless it queues.
    pub async fn wait_for_space(
        &mut self,
        volume: &VolumeState,
        write: &RefusedWrite,
        mut delay: Duration,
    ) -> Result<(), VolumeError> {
        let RefusedWrite { refusal, first_key, new_block_count, .. } = *write;
        let SpaceRefusal { prospect, node_id, shortage, .. } = refusal;
        let (context, now) = (&*volume.context, Instant::now());
        // Only the plans after the first refusal recognize every overwrite.
        let (is_plan_exact, has_new_block) = (self.has_refusal(), new_block_count > 0);
        if !self.handle_refusal(volume, write, now) {
            let node_name = context.cluster.state().get_node(node_id).map(|node| node.name.clone());
            return Err(VolumeError::OutOfSpace {
                node_name: node_name.unwrap_or_default(),
                shortage,
            });
        }
        context.counters.borrow_mut().space_wait_count += 1;
        let stripe_index = first_key.block_index.to_stripe_index();
        if prospect == Prospect::None {
            volume.admission.discount_writes(stripe_index);
        } else if has_new_block && is_plan_exact && self.permit.is_none() {
            self.poll_lock = None;
            let permit = volume.admission.enter_space_queue(stripe_index, new_block_count).await;
            self.permit = Some(permit);
        }
        let is_queued = shortage == Shortage::OtherDiscards;
        let is_in_flight = prospect == Prospect::WorkInFlight && !is_queued;
        self.poll_lock.take_if(|(locked_id, _)| !is_in_flight || *locked_id != node_id);
        if is_queued {
            wait_for_other_discards(context, node_id, first_key).await;
        } else if is_in_flight {
            if self.poll_lock.is_none() && (is_plan_exact || !has_new_block) {
                let lock = context.spaces.acquire_poll_lock(node_id, has_new_block);
                // If the node fills up, its new blocks must not learn of that one after the other.
                let lock = match has_new_block {
                    true => timeout(MAX_POLL_DELAY, lock).await.ok(),
                    false => Some(lock.await),
                };
                self.poll_lock = lock.map(|lock| (node_id, lock));
            }
            delay = delay.min(SPACE_POLL_INTERVAL);
        } else if has_new_block && is_plan_exact {
            let end_time = self.start_time.unwrap_or(now) + FULL_SPACE_TIMEOUT;
            let remaining = end_time.checked_duration_since(now).unwrap_or(MAX_RETRY_DELAY);
            delay = delay.max(context.spaces.history.compute_poll_delay().min(remaining));
        }
        self.wait.exclude_time(now.elapsed());
        if is_in_flight || !is_plan_exact {
            // The marks of this client's overwrites and discards free their slots.
            context.cluster.send_commit_marks();
        }
        sleep_until(now + delay).await;
        Ok(())
    }

    /// Returns whether the write is repeated.
    fn handle_refusal(&mut self, volume: &VolumeState, write: &RefusedWrite, now: Instant) -> bool {
        let (refusal @ SpaceRefusal { prospect, .. }, has_new_block) =
            (write.refusal, write.new_block_count > 0);
        let (is_plan_exact, awaited_prospect) =
            (self.has_refusal(), prospect.max(self.wait.get_latest_prospect()));
        let start_time = self.start_time.get_or_insert(now);
        self.wait.record_progress(refusal);
        let is_repeated = self.wait.handle_refusal(prospect, now);
        let Some(arrival_time) = self.arrival_time.filter(|_| guard!("space.one-deadline")) else {
            return is_repeated;
        };
        let (volume_history, client_history) =
            (&volume.admission.space_history, &volume.context.spaces.history);
        self.waiting_write = has_new_block.then(|| client_history.add_waiting_write());
        let (mut is_final, mut is_inherited) = (false, false);
        if has_new_block && refusal.is_node_full() {
            *start_time = volume_history.record_refusal(arrival_time, now).min(*start_time);
            let expired_time = (client_history.get_expired_start_time(now))
                .filter(|_| guard!("space.refuse-without-wait"));
            is_inherited = expired_time.is_some_and(|time| time < self.failure_time);
            *start_time = expired_time.unwrap_or(now).min(*start_time);
            is_final = is_plan_exact
                && prospect == Prospect::None
                && now >= *start_time + self.wait.get_min_timeout();
            if is_final {
                client_history.record_failure(now);
            }
        }
        if is_plan_exact && volume_history.shares_timeout(has_new_block, prospect, arrival_time) {
            return false;
        }
        // A write that has inherited an expired wait has not itself waited for its prospect.
        if (is_final && !is_inherited) || !is_repeated {
            let end_time = client_history.get_backlog_end_time(now);
            volume_history.record_timeout(has_new_block, awaited_prospect, end_time);
        }
        is_repeated && !is_final
    }
}

/// Returns once the discard has precedence on `node_id`, or that node fails to reply. Each of the
/// others has its own timeout.
async fn wait_for_other_discards(context: &ClientContext, node_id: NodeId, first_key: BlockKey) {
    while let Ok(false) = context.cluster.call_node(node_id, &PollDiscardQueue { first_key }).await
    {
        sleep(MAX_RETRY_DELAY).await;
    }
}
