//! The joining node's side of a replica set change: steps 1 to 4 for one batch of groups.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::mem;

use futures::future::{join, join_all, try_join};
use qblock_protocol::message::change::{ChangeId, ExtendChanges, Offer};
use qblock_protocol::message::control::{BeginChanges, ChangeRefusal, ChangeRequest, ControlError};
use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::message::session::Hello;
use qblock_protocol::{
    BlockKey, ClusterState, FailureDomains, GroupEntry, GroupId, Member, NodeId, guard,
};
use qblock_quorum::{CallError, ControllersUnavailable};
use qblock_store::{DropError, Reservation, WriteError};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Changes;
use super::attempts::{JoinAction, JoinAttempts};
use super::catch_up::CatchUp;
use super::decision::{get_undecided_group, propose_abort, propose_activation, track_changes};
use super::earlier_copies::{check_copies_outdated, verify_local_copies};
use super::outcome::record_outcomes;
use crate::membership::{report_position, store_source_positions};
use crate::replica::Replica;

/// Background passes are repeated, up to this count, until one copies few blocks. That keeps the
/// last pass, during which the group has only two voters, short.
const MAX_BACKGROUND_PASS_COUNT: usize = 4;
const MAX_BLOCKS_IN_LAST_PASS: usize = 256;
pub(super) const CONCURRENT_BLOCK_COUNT: usize = 16;
/// Step 3 is abandoned after this multiple of `change_timeout`.
const MAX_CHANGE_TIMEOUT_COUNT: u32 = 20;
/// Consecutive calls that measure a member's latency.
const PROBE_CALL_COUNT: usize = 4;
/// A member is slow if its probe exceeds this multiple of the other member's by a fraction of
/// `reply_timeout`.
const SLOW_MEMBER_FACTOR: u32 = 4;
const SLOW_MEMBER_TIMEOUT_DIVISOR: u32 = 64;

#[derive(Debug, thiserror::Error)]
pub(super) enum JoinError {
    #[error("the receiver would exceed its limit")]
    NotAdmitted,
    #[error("the receiver has yet to merge its absence floors")]
    FloorOutOfSpace,
    #[error("the replica set or epoch of group_id={0} changed")]
    GroupChanged(GroupId),
    #[error("the remaining member node_id={0} does not reply or does not vote")]
    MemberUnavailable(NodeId),
    #[error("the remaining member node_id={0} is slow, and writes would have to wait for it")]
    MemberSlow(NodeId),
    #[error("a call to a remaining member failed: {0}")]
    Call(#[from] CallError),
    #[error(
        "node {name:?} can hold the latest copies; start it, or run `qblock node remove`: {source}"
    )]
    SourceUnavailable { name: String, source: CallError },
    #[error(
        "no reachable member has an intact payload for {0}; if the missing member is gone for good, \
         run `qblock node remove`"
    )]
    PayloadUnavailable(BlockKey),
    #[error(
        "no member can read {0}, and the copy on a restored disk can have outdated pages; repair \
         the members' disks, overwrite the block, or empty the restored node's data directory"
    )]
    CopyUnverified(BlockKey),
    #[error(
        "a disk fails to read the latest copy of {0}; repeat the command, or run `qblock node remove` \
         for the node whose log shows the error"
    )]
    CopyUnreadable(BlockKey),
    #[error(transparent)]
    ControllersUnavailable(#[from] ControllersUnavailable),
    #[error(transparent)]
    Control(#[from] ControlError),
    #[error("the controllers refused the change: {0}")]
    Refused(#[from] ChangeRefusal),
    #[error(transparent)]
    Write(#[from] WriteError),
    #[error(transparent)]
    Drop(#[from] DropError),
}

impl JoinError {
    /// Names a member as `status` does.
    pub fn format_for_operator(&self, state: &ClusterState) -> String {
        let text = self.to_string();
        match *self {
            Self::MemberUnavailable(node_id)
            | Self::MemberSlow(node_id)
            | Self::Refused(ChangeRefusal::MemberUnhealthy(node_id)) => {
                match state.get_node(node_id) {
                    Some(node) => {
                        text.replace(&format!("node_id={node_id}"), &format!("{:?}", node.name))
                    }
                    None => text,
                }
            }
            _ => text,
        }
    }
}

pub(super) struct Join<'a> {
    pub replica: &'a Replica,
    pub changes: &'a Changes,
    pub offer: &'a Offer,
    /// The admitted slots that are not filled yet.
    pub reservation: RefCell<Reservation>,
    attempts: RefCell<JoinAttempts>,
    /// The groups whose earlier copies were compared with the remaining members'.
    verified_group_ids: RefCell<BTreeSet<GroupId>>,
}

impl<'a> Join<'a> {
    pub fn new(changes: &'a Changes, offer: &'a Offer, reservation: Reservation) -> Self {
        Self {
            replica: &changes.replica,
            changes,
            offer,
            reservation: RefCell::new(reservation),
            verified_group_ids: RefCell::default(),
            attempts: RefCell::new(JoinAttempts::new(
                changes.replica.config.membership.change_timeout,
            )),
        }
    }

    /// Succeeds once the leaving member belongs to none of the offered groups.
    pub async fn run(self) -> Result<(), JoinError> {
        loop {
            let remaining_id = self.list_remaining_groups().first().map(|&(group_id, _)| group_id);
            let now = Instant::now();
            let action = self.attempts.borrow_mut().poll_action(remaining_id, now);
            match action {
                JoinAction::End(result) => return result,
                JoinAction::StartAttempt { start_time } if start_time > now => {
                    sleep_until(start_time).await
                }
                JoinAction::StartAttempt { .. } => {}
            }
            let requests = self.copy_groups().await;
            if let Some(change_ids) = self.record_result(self.begin_changes(requests).await) {
                self.finish_changes(&change_ids).await;
            }
        }
    }

    fn list_remaining_groups(&self) -> Vec<(GroupId, GroupEntry)> {
        let state = self.replica.cluster.state();
        (self.offer.iter_group_ids())
            .filter_map(|group_id| Some((group_id, *state.get_group(group_id)?)))
            .filter(|(_, group)| group.members.contains(&self.offer.change.leaving))
            .collect()
    }

    /// A failure in one group does not stop the others of the batch.
    pub fn record_result<T>(&self, result: Result<T, JoinError>) -> Option<T> {
        result.map_err(|error| self.attempts.borrow_mut().handle_error(error)).ok()
    }

    /// Step 1: copies the groups while all three members vote.
    async fn copy_groups(&self) -> Vec<ChangeRequest> {
        let (mut pending, mut copied) = (Vec::new(), Vec::new());
        let mut absent_sources = BTreeSet::new();
        for (group_id, group) in self.list_remaining_groups() {
            let result = self.start_catch_up(group_id, group, &mut absent_sources).await;
            pending.extend(self.record_result(result));
        }
        for _ in 0..MAX_BACKGROUND_PASS_COUNT {
            for (catch_up, copied_count) in CatchUp::run_passes(mem::take(&mut pending)).await {
                let is_copied = copied_count <= MAX_BLOCKS_IN_LAST_PASS;
                if is_copied { &mut copied } else { &mut pending }.push(catch_up);
            }
        }
        copied.extend(pending);
        // From step 2 on, the remaining members spend this node's rows on new keys (R16).
        for source in BTreeSet::from_iter(copied.iter().flat_map(|catch_up| catch_up.sources)) {
            if !self.changes.rows.grant_rows(source).await {
                self.attempts
                    .borrow_mut()
                    .handle_error(JoinError::MemberUnavailable(source.node_id));
                copied.retain(|catch_up| !catch_up.sources.contains(&source));
            }
        }
        self.replica.log.wait_until_all_durable().await;
        let requests = copied.into_iter().map(|catch_up| ChangeRequest {
            group_id: catch_up.header.group_id,
            expected_epoch: catch_up.header.group_epoch,
            change: self.offer.change,
        });
        requests.collect()
    }

    /// `absent_sources` collects the members that did not reply, so that a batch asks each once.
    async fn start_catch_up(
        &self,
        group_id: GroupId,
        group: GroupEntry,
        absent_sources: &mut BTreeSet<Member>,
    ) -> Result<CatchUp<'_>, JoinError> {
        let (replica, change) = (self.replica, self.offer.change);
        // While a change is in progress, an earlier activation of this node may still be decided.
        if group.change.is_some()
            || group.members.contains(&change.joining)
            || !FailureDomains::new(&replica.cluster.state()).permits_change(&group, change)
        {
            return Err(JoinError::GroupChanged(group_id));
        }
        let catch_up = CatchUp::new(self, group_id, group);
        for source in catch_up.sources {
            if !replica.identity.is_compared(source)
                && (absent_sources.contains(&source)
                    || report_position(replica, source.node_id).await != Some(source))
            {
                absent_sources.insert(source);
                return Err(JoinError::MemberUnavailable(source.node_id));
            }
        }
        if !self.verified_group_ids.borrow().contains(&group_id) {
            let (header, sources) = (catch_up.header, &catch_up.sources);
            let unverified_copies = verify_local_copies(replica, header, sources).await?;
            check_copies_outdated(replica, header, sources, &unverified_copies).await?;
            self.verified_group_ids.borrow_mut().insert(group_id);
        }
        Ok(catch_up)
    }

    /// Fails if a remaining member is slow. Every quorum includes it until the change ends (R7).
    async fn check_member_latency(&self) -> Result<(), JoinError> {
        let Some((group_id, group)) = self.list_remaining_groups().pop() else { return Ok(()) };
        let probe_member = async |Member { node_id, .. }| {
            let start_time = Instant::now();
            for _ in 0..PROBE_CALL_COUNT {
                self.replica.cluster.call_node(node_id, &Hello::default()).await?;
            }
            Ok::<_, CallError>((start_time.elapsed(), node_id))
        };
        let [first, second] = CatchUp::new(self, group_id, group).sources;
        let (first, second) = try_join(probe_member(first), probe_member(second)).await?;
        let ((min_duration, _), (max_duration, node_id)) = (first.min(second), first.max(second));
        let margin = self.replica.config.membership.reply_timeout / SLOW_MEMBER_TIMEOUT_DIVISOR;
        if max_duration > min_duration * SLOW_MEMBER_FACTOR + margin {
            return Err(JoinError::MemberSlow(node_id));
        }
        Ok(())
    }

    /// Step 2: has the controllers raise the epochs.
    async fn begin_changes(&self, changes: Vec<ChangeRequest>) -> Result<Vec<ChangeId>, JoinError> {
        if changes.is_empty() {
            return Ok(Vec::new());
        }
        if self.offer.is_deferrable {
            self.check_member_latency().await?;
        }
        let request = BeginChanges { changes };
        let reply = self.replica.cluster.call_controller(&request).await??;
        self.replica.cluster.merge_state(reply.update);
        let change_ids =
            request.changes.iter().zip(reply.results).filter_map(|(change, result)| {
                self.record_result(result.map_err(JoinError::from))?;
                Some((change.group_id, change.expected_epoch.next()))
            });
        Ok(change_ids.collect())
    }

    /// Steps 3 and 4: activates the changes that this node catches up with, and aborts the others.
    async fn finish_changes(&self, change_ids: &[ChangeId]) {
        let replica = self.replica;
        track_changes(replica, change_ids);
        let activation = async {
            let ready_ids = self.run_last_passes(change_ids).await;
            let steps =
                try_join(self.obtain_row_grants(&ready_ids), self.report_copies(&ready_ids));
            if self.record_result(steps.await).is_some()
                && replica.identity.get_member() == Some(self.offer.change.joining)
            {
                propose_activation(replica, &ready_ids).await;
            }
        };
        let max_duration = replica.config.membership.change_timeout * MAX_CHANGE_TIMEOUT_COUNT;
        tokio::select! {
            biased;
            () = activation => {}
            Err(error) = self.extend_changes(change_ids) => self.attempts.borrow_mut().handle_error(error),
            () = sleep(max_duration) => {}
        }
        propose_abort(replica, change_ids, &mut 0).await;
        timeout(replica.config.membership.reply_timeout, record_outcomes(replica)).await.ok();
    }

    /// Returns the changes whose groups this node now holds in full.
    async fn run_last_passes(&self, change_ids: &[ChangeId]) -> Vec<ChangeId> {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for &change_id @ (group_id, _) in change_ids {
            let group = get_undecided_group(self.replica, change_id);
            if let Some(group) = self.record_result(group.ok_or(JoinError::GroupChanged(group_id)))
            {
                let catch_up = CatchUp::new(self, group_id, group);
                batches.entry(catch_up.sources).or_default().push(catch_up);
            }
        }
        let batches = batches.into_iter().map(async |(sources, catch_ups)| {
            if guard!("R9.change-stores-source-positions") {
                let group_ids = catch_ups.iter().map(|catch_up| catch_up.header.group_id);
                let result = store_source_positions(self.replica, sources, group_ids).await;
                self.record_result(result.map_err(JoinError::MemberUnavailable))?;
            }
            Some(catch_ups)
        });
        let catch_ups = join_all(batches).await.into_iter().flatten().flatten();
        let passes = CatchUp::run_passes(catch_ups.collect()).await.into_iter();
        passes.map(|(CatchUp { header, .. }, _)| (header.group_id, header.group_epoch)).collect()
    }

    /// Makes the copies durable, and has the remaining members store a position that covers them (R9).
    async fn report_copies(&self, change_ids: &[ChangeId]) -> Result<(), JoinError> {
        self.replica.log.wait_until_all_durable().await;
        self.replica.log.wait_until_positions_durable().await;
        let reports = self.list_voters(change_ids).into_iter().map(async |voter| {
            let is_stored = !guard!("R9.change-stores-joining-position")
                || report_position(self.replica, voter.node_id).await == Some(voter);
            is_stored.then_some(()).ok_or(JoinError::MemberUnavailable(voter.node_id))
        });
        join_all(reports).await.into_iter().collect()
    }

    /// Replaces any grant from an earlier partnership, whose rows are no longer kept free (R16).
    async fn obtain_row_grants(&self, change_ids: &[ChangeId]) -> Result<(), JoinError> {
        let requests = self.list_voters(change_ids).into_iter().map(async |voter| {
            let is_granted = self.changes.rows.obtain_grant(voter.node_id).await;
            is_granted.then_some(()).ok_or(JoinError::MemberUnavailable(voter.node_id))
        });
        join_all(requests).await.into_iter().collect()
    }

    fn list_voters(&self, change_ids: &[ChangeId]) -> BTreeSet<Member> {
        (change_ids.iter().filter_map(|&change_id| get_undecided_group(self.replica, change_id)))
            .flat_map(|group| group.iter_voters())
            .collect()
    }

    /// Restarts the members' abort timers. Fails when a remaining member is silent, because its
    /// groups have no majority until the change ends.
    async fn extend_changes(&self, change_ids: &[ChangeId]) -> Result<Infallible, JoinError> {
        let replica = self.replica;
        let config = &replica.config.membership;
        let request = ExtendChanges { changes: change_ids.to_vec() };
        let voters = self.list_voters(change_ids);
        let interval = config.change_timeout / 4;
        loop {
            sleep(interval).await;
            self.changes.extend_timers(&request);
            let voter_calls = voters.iter().map(async |voter| {
                let call = replica.cluster.call_node(voter.node_id, &request);
                match timeout(config.reply_timeout, call).await {
                    Ok(Ok(())) => Ok(()),
                    _ => Err(JoinError::MemberUnavailable(voter.node_id)),
                }
            });
            let leaving_call =
                replica.cluster.call_node(self.offer.change.leaving.node_id, &request);
            let (results, _) = join(join_all(voter_calls), timeout(interval, leaving_call)).await;
            results.into_iter().collect::<Result<(), _>>()?;
        }
    }
}

/// Guards each mutation: this node does not vote in `header`'s epoch, but could in a later one.
pub(super) fn check_epoch(replica: &Replica, header: GroupHeader) -> Result<(), JoinError> {
    match replica.cluster.state().get_group(header.group_id) {
        Some(group) if group.epoch == header.group_epoch => Ok(()),
        _ => Err(JoinError::GroupChanged(header.group_id)),
    }
}
