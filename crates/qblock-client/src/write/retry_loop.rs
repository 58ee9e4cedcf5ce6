//! A write from its plan to its result, and the one loop that repeats it.

use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use qblock_protocol::{BlockKey, Member, guard, is_majority};
use qblock_quorum::{Backoff, QuorumError, RetryDeadline};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::sync::RwLockReadGuard;
use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout};

use super::pacing::{BlockLocks, Pacer};
use super::plan::StripeWrite;
use super::reserve::{
    count_new_blocks, count_row_demand, count_slot_demand, wait_for_expected_veto,
    wait_for_space_checks,
};
use super::round::{Health, Persistence, Round};
use super::slot_release::AttemptGuard;
use super::space_retry::{RefusedWrite, SpaceLimit, SpaceRetry};
use super::space_wait::Prospect;
use super::third_member::CommittedWrite;
use super::voter_call::StageRequest;
use crate::attachment::Attachment;
use crate::block_range::get_block_offset;
use crate::context::ClientContext;
use crate::volume_state::VolumeState;
use crate::{VolumeError, WritePath};

/// Shortest time for which a stalled round waits for its outstanding replies alone.
const MIN_STALL_DELAY: Duration = Duration::from_millis(25);

/// The proposals of one attempt, with a version that no accept has carried yet.
pub(super) struct PlannedWrite<'a> {
    pub attachment: Rc<Attachment>,
    /// Keeps the client from ending the attachment.
    pub drain_guard: Option<RwLockReadGuard<'a, ()>>,
    pub stripes: SmallVec<[StripeWrite; 1]>,
}

struct Write<'a> {
    volume: &'a Rc<VolumeState>,
    space_limit: SpaceLimit,
    /// `None` while the write holds no reservation.
    attachment: Option<(Rc<Attachment>, Option<RwLockReadGuard<'a, ()>>, AttemptGuard<'a>)>,
    /// Once the write is admitted, `pacer` has the rounds that are not sent yet.
    rounds: SmallVec<[Round; 1]>,
    paced_locks: Option<&'a BlockLocks>,
    pacer: Option<Box<Pacer<'a>>>,
    /// Whether every block has had its space, after which every error is indeterminate (R2).
    is_admitted: bool,
    /// Boxed, because most writes never fail.
    retries: Option<Box<Retries>>,
}

struct Retries {
    start_time: Instant,
    backoff: Backoff,
    /// The first failure since the latest refusal for space, plus the quorum timeout.
    deadline: Option<RetryDeadline>,
    space: SpaceRetry,
    /// Whether the staging of the present attempt has stalled before.
    has_stalled: bool,
}

/// Except for `Rounds`, the write has released everything, and its next attempt has a new plan.
enum Failure {
    /// The rounds are kept, so that the calls in flight can still complete them.
    Rounds(Health),
    Space(RefusedWrite),
    NoQuorum(QuorumError),
    /// The group epoch or the attach epoch has changed.
    Outdated(VolumeError),
    Final(VolumeError),
}

impl From<VolumeError> for Failure {
    fn from(error: VolumeError) -> Self {
        match error {
            VolumeError::Fenced { .. } | VolumeError::Quorum(QuorumError::StateChanged) => {
                Self::Outdated(error)
            }
            VolumeError::Quorum(error @ QuorumError::UncomparedReboot { .. }) => {
                Self::NoQuorum(error)
            }
            _ => Self::Final(error),
        }
    }
}

impl VolumeState {
    /// Writes what `plan_write` returns. Its argument asks it to recognize every overwrite as one,
    /// which can take a read. After the first accept, the only error is an indeterminate one (R2).
    /// While `must_complete` holds, a lack of space does not cause it. With `paced_locks` it sends
    /// consecutive parts, and unlocks the blocks of each when that has ended.
    pub(super) async fn run_write<'a>(
        self: &'a Rc<Self>,
        space_limit: SpaceLimit,
        must_complete: impl Fn() -> bool,
        paced_locks: Option<&'a BlockLocks>,
        plan_write: impl AsyncFn(bool) -> Result<PlannedWrite<'a>, VolumeError>,
    ) -> Result<CommittedWrite, VolumeError> {
        let (attachment, rounds, pacer, retries) = Default::default();
        let mut write = Write {
            volume: self,
            space_limit,
            attachment,
            rounds,
            paced_locks,
            pacer,
            is_admitted: false,
            retries,
        };
        loop {
            let Err(failure) = write.advance(&plan_write).await else {
                write.rounds.iter().for_each(Round::report_availability);
                return Ok(CommittedWrite { rounds: write.rounds });
            };
            if write.is_admitted && must_complete() {
                write.extend_deadline_for_space();
            }
            if write.is_admitted && guard!("stall.preemption-is-no-outage") {
                write.extend_deadline_for_preemption();
            }
            // Boxed to keep the future of the common case small.
            if let Err(error) = Box::pin(write.prepare_retry(failure)).await {
                return Err(write.abort(error));
            }
            self.context.counters.borrow_mut().write_retry_count += 1;
        }
    }
}

impl<'a> Write<'a> {
    /// Continues the write from where it stands.
    async fn advance(
        &mut self,
        plan_write: &impl AsyncFn(bool) -> Result<PlannedWrite<'a>, VolumeError>,
    ) -> Result<(), Failure> {
        if self.attachment.is_none() {
            let plan = plan_write(self.has_space_refusal()).await?;
            self.start_attempt(plan)?;
        }
        if !self.is_admitted {
            Box::pin(self.finish_staging()).await?;
        }
        self.collect_votes(Health::Waiting).await.map_err(Failure::Rounds)
    }

    fn has_space_refusal(&self) -> bool {
        self.retries.as_ref().is_some_and(|retries| retries.space.has_refusal())
    }

    fn start_attempt(&mut self, plan: PlannedWrite<'a>) -> Result<(), VolumeError> {
        let context = &self.volume.context;
        let create_round = |blocks| Round::new(context, &plan.attachment, blocks, false);
        self.rounds = plan.stripes.into_iter().map(create_round).collect::<Result<_, _>>()?;
        self.attachment =
            Some((plan.attachment, plan.drain_guard, context.spaces.releaser.begin_attempt()));
        if self.rounds.iter().all(|round| {
            context.config.write_path != WritePath::Staged
                && round.is_covered_by_credits()
                && is_fence_on_majority(round)
        }) {
            context.counters.borrow_mut().one_round_trip_write_count +=
                u64::from(!self.rounds.is_empty());
            self.start_accepts();
            return Ok(());
        }
        let wait_start_time = self.retries.as_ref().and_then(|it| it.space.get_precedence_time());
        let mut node_demands = FxHashMap::default();
        for index in 0..self.rounds.len() {
            let demands = self.rounds[index].group.members.map(|Member { node_id, .. }| {
                let count_demand = || {
                    (
                        count_slot_demand(&self.rounds, node_id),
                        count_row_demand(&self.rounds, node_id),
                    )
                };
                *node_demands.entry(node_id).or_insert_with(count_demand)
            });
            self.rounds[index].start_phase(Some(StageRequest { demands, wait_start_time }));
        }
        Ok(())
    }

    fn start_accepts(&mut self) {
        (self.is_admitted, self.retries) = (true, None);
        match self.paced_locks.filter(|_| self.rounds.len() > 1) {
            Some(locks) => {
                let rounds = self.rounds.drain(..).collect();
                self.pacer = Some(Box::new(Pacer::new(self.volume, locks, rounds)));
            }
            None => self.rounds.iter_mut().for_each(|round| round.start_phase(None)),
        }
    }

    /// Admits the write once a majority has staged or persisted each block, and no third member objects.
    async fn finish_staging(&mut self) -> Result<(), Failure> {
        let veto = wait_for_expected_veto(&mut self.rounds).await;
        let mut health = match veto {
            Some(_) => Some(Health::Failed),
            None => self.collect_votes(Health::Waiting).await.err(),
        };
        let is_persisting = |round: &Round| round.persistence == Persistence::Started;
        if health.is_none() && !self.rounds.iter().any(is_persisting) {
            wait_for_space_checks(&mut self.rounds).await;
            if self.rounds.iter().all(|round| round.find_space_refusal().is_none()) {
                self.rounds.iter_mut().for_each(Round::start_persistence);
                health = self.collect_votes(Health::Waiting).await.err();
            }
        }
        let refusal =
            veto.or_else(|| self.rounds.iter().filter_map(Round::find_space_refusal).min());
        let has_stalled = self.retries.as_ref().is_some_and(|retries| retries.has_stalled);
        // No later reply overrides a veto, unless a majority is persisting the blocks.
        let is_veto =
            refusal.is_some_and(|it| it.is_veto) && !self.rounds.iter().any(is_persisting);
        let is_hopeless = is_veto && refusal.is_some_and(|it| it.prospect == Prospect::None);
        let failure = match (health, refusal) {
            (None, None) => match self.volume.check_attachment(self.get_attachment()) {
                Ok(()) => {
                    self.volume.context.counters.borrow_mut().staged_write_count += 1;
                    self.start_accepts();
                    return Ok(());
                }
                Err(error) => error.into(),
            },
            (Some(Health::Stalled), _) if !has_stalled && !is_hopeless => {
                return Err(Failure::Rounds(Health::Stalled));
            }
            (Some(_), _) if !self.rounds.iter().all(Round::is_current) => {
                Failure::Outdated(QuorumError::StateChanged.into())
            }
            // A slow member may yet reply. But writes that wait for each other's space must release it.
            (Some(Health::Stalled), refusal)
                if !is_veto && refusal.is_none_or(|it| it.prospect != Prospect::WorkInFlight) =>
            {
                return Err(Failure::Rounds(Health::Stalled));
            }
            (_, Some(refusal)) => {
                self.report_error();
                if is_veto {
                    self.volume.context.spaces.history.record_veto();
                }
                let key = self.rounds[0].blocks[0].proposal.key;
                let last_key = self.rounds[self.rounds.len() - 1].blocks[0].proposal.key;
                let get_offset = |key: BlockKey| get_block_offset(key.block_index);
                Failure::Space(RefusedWrite {
                    refusal,
                    first_key: key,
                    range: get_offset(key)..get_offset(last_key) + 1,
                    new_block_count: count_new_blocks(&self.rounds),
                })
            }
            (Some(_), None) => Failure::NoQuorum(self.report_error()),
        };
        self.release_rounds();
        Err(failure)
    }

    /// Waits until every round is complete, or one has a health that is worse than `tolerated`.
    async fn collect_votes(&mut self, tolerated: Health) -> Result<(), Health> {
        let volume = self.volume;
        let cluster = &volume.context.cluster;
        let mut state_change = pin!(cluster.wait_for_state_change());
        let mut timer = pin!(None::<Sleep>);
        poll_fn(|task_context| {
            let (worst_health, wake_time) = self.poll_rounds(task_context);
            match worst_health {
                None => return Poll::Ready(Ok(())),
                Some(health) if health > tolerated => return Poll::Ready(Err(health)),
                Some(_) => {}
            }
            if wake_time != timer.as_ref().get_ref().as_ref().map(Sleep::deadline) {
                timer.set(wake_time.map(sleep_until));
            }
            if timer.as_mut().as_pin_mut().is_some_and(|it| it.poll(task_context).is_ready()) {
                task_context.waker().wake_by_ref();
            }
            while state_change.as_mut().poll(task_context).is_ready() {
                state_change.set(cluster.wait_for_state_change());
            }
            Poll::Pending
        })
        .await
    }

    /// Returns the worst health among the incomplete rounds, and the time at which to call it again.
    fn poll_rounds(&mut self, task_context: &mut Context) -> (Option<Health>, Option<Instant>) {
        let (mut worst_health, mut wake_time, mut start) = (None, None, 0);
        loop {
            for round in &mut self.rounds[start..] {
                round.poll_calls(task_context);
                if self.is_admitted {
                    let deadline = round.poll_certificate(task_context);
                    wake_time = wake_time.into_iter().chain(deadline).min();
                }
                if !round.is_complete() {
                    worst_health = worst_health.max(Some(round.get_health()));
                } else if self.is_admitted {
                    round.record_commits();
                }
            }
            let Some(pacer) = &mut self.pacer else { return (worst_health, wake_time) };
            pacer.end_finished_rounds(&mut self.rounds);
            start = self.rounds.len();
            // No reservation ages in the pacer while a round is repeated.
            let is_urgent = worst_health > Some(Health::Stalled);
            if !pacer.start_due_round(&mut self.rounds, is_urgent, task_context.waker()) {
                let due_time = pacer.get_due_time();
                let pacer_health = due_time.map(|_| Health::Waiting);
                return (
                    worst_health.max(pacer_health),
                    wake_time.into_iter().chain(due_time).min(),
                );
            }
        }
    }

    /// A restarted node has lost its reservations. An error would leave the admitted write half applied,
    /// so it waits without a timeout if it lacks only space, and lets later discards start.
    fn extend_deadline_for_space(&mut self) {
        let rounds = || self.rounds.iter().filter(|round| !round.is_complete());
        if let Some(retries) = &mut self.retries
            && rounds().all(Round::lacks_only_space)
        {
            retries.deadline = None;
            for key in rounds().map(|round| round.blocks[0].proposal.key) {
                self.volume.admission.discount_writes(key.block_index.to_stripe_index());
            }
        }
    }

    /// Only time without a quorum counts toward an I/O error. Under overload, the accepts of one round
    /// can arrive further apart than the time after which a member resolves a pending record.
    fn extend_deadline_for_preemption(&mut self) {
        let failed_rounds = (self.rounds.iter())
            .filter(|round| !round.is_complete() && round.get_health() >= Health::Failed);
        if let Some(retries) = &mut self.retries
            && failed_rounds.map(Round::is_preempted).min() == Some(true)
        {
            retries.deadline = None;
        }
    }

    /// Decides whether the write is repeated, and waits until it may be.
    async fn prepare_retry(&mut self, failure: Failure) -> Result<(), VolumeError> {
        let context = &self.volume.context;
        let retries =
            self.retries.get_or_insert_with(|| Box::new(Retries::new(context, self.space_limit)));
        retries.has_stalled = matches!(failure, Failure::Rounds(_));
        if let Failure::Space(write) = failure {
            retries.deadline = None;
            let delay = retries.backoff.next_delay();
            retries.space.wait_for_space(self.volume, &write, delay).await?;
            let range = write.range;
            // The next plan reads, which would hold the poll lock for a quorum timeout of its own.
            if self.volume.is_range_unavailable(&range) {
                retries.space.release_poll_lock();
                self.volume.wait_for_quorums(&range, retries.start_time).await?;
            }
            return Ok(());
        }
        retries.space.release_poll_lock();
        let create_deadline = || RetryDeadline::new(context.compute_deadline());
        let is_expired = retries.deadline.get_or_insert_with(create_deadline).check_expiry();
        match failure {
            Failure::Outdated(_) if !is_expired => Ok(()),
            Failure::NoQuorum(_) if !is_expired => {
                sleep(retries.backoff.next_delay()).await;
                Ok(())
            }
            Failure::Rounds(health) if !is_expired => {
                let delay = match health {
                    Health::Outdated => Duration::ZERO,
                    Health::Stalled => retries.backoff.next_delay().max(MIN_STALL_DELAY),
                    _ => retries.backoff.next_delay(),
                };
                self.restart_rounds(health, delay).await
            }
            // After the deadline, only a round that has lost its quorum ends the write. Each call
            // in flight has a timeout of its own, and no failed one is repeated.
            Failure::Rounds(Health::Stalled) => {
                self.collect_votes(Health::Stalled).await.ok();
                Ok(())
            }
            Failure::Rounds(Health::Outdated) if self.rounds.iter().all(Round::has_majority) => {
                self.restart_rounds(Health::Outdated, Duration::ZERO).await
            }
            Failure::Final(error) | Failure::Outdated(error) => Err(error),
            Failure::NoQuorum(error) => Err(error.into()),
            Failure::Rounds(_) | Failure::Space(..) => Err(self.report_error().into()),
        }
    }

    /// Gives the calls in flight `delay` to complete the rounds, and then repeats what has failed.
    async fn restart_rounds(&mut self, health: Health, delay: Duration) -> Result<(), VolumeError> {
        if health == Health::Failed {
            self.report_error();
        }
        if !delay.is_zero() && timeout(delay, self.collect_votes(health)).await.is_ok() {
            // A worse health has a delay of its own, without which refusals would repeat at once.
            return Ok(());
        }
        let attachment = Rc::clone(self.get_attachment());
        for round in self.rounds.iter_mut().filter(|round| !round.is_complete()) {
            match round.get_health() {
                Health::Waiting => {}
                Health::Stalled if round.is_current() => round.repeat_failed_calls(),
                _ if self.is_admitted => round.restart_accepts(&attachment)?,
                _ => {}
            }
        }
        Ok(())
    }

    fn get_attachment(&self) -> &Rc<Attachment> {
        &self.attachment.as_ref().expect("rounds have an attachment").0
    }

    /// Returns the error of the worst round, and looks for newer epochs of those without a quorum.
    fn report_error(&self) -> QuorumError {
        self.rounds.iter().for_each(Round::report_availability);
        let errors = self.rounds.iter().filter_map(Round::find_error).inspect(|error| {
            if let (
                QuorumError::NoQuorum { group_id, .. } | QuorumError::Uncertified { group_id, .. },
                true,
            ) = error
            {
                self.volume.context.cluster.start_group_refresh(*group_id);
            }
        });
        errors
            .max_by_key(|&(_, is_final)| is_final)
            .map_or(QuorumError::StateChanged, |(error, _)| error)
    }

    fn release_rounds(&mut self) {
        self.rounds.drain(..).for_each(Round::release_staged_blocks);
        self.attachment = None;
    }

    fn abort(mut self, error: VolumeError) -> VolumeError {
        if !self.is_admitted {
            self.release_rounds();
            return error;
        }
        for round in &mut self.rounds {
            round.record_commits();
            let blocks = round.iter_blocks().filter(|&(index, _)| !round.is_block_complete(index));
            self.volume.record_indeterminate_writes(blocks.map(|(_, block)| block));
        }
        let complete_rounds = self.rounds.into_iter().filter(Round::is_complete);
        complete_rounds.for_each(|round| self.volume.add_late_round(round));
        error.into_indeterminate()
    }
}

/// Returns whether every reader of the group learns of the attachment. Otherwise one could miss the
/// holder of a write that reaches a single member, and see that write later (R5).
fn is_fence_on_majority(round: &Round) -> bool {
    let connections = round.voters.iter().filter_map(|voter| voter.connection.as_ref());
    is_majority(connections.filter(|it| round.context.spaces.has_fence(it, round.header)))
}

impl Retries {
    fn new(context: &ClientContext, space_limit: SpaceLimit) -> Self {
        Self {
            start_time: Instant::now(),
            backoff: context.create_backoff(context.compute_deadline()),
            deadline: None,
            space: SpaceRetry::new(context, space_limit),
            has_stalled: false,
        }
    }
}
