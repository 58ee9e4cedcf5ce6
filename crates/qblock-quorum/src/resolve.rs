//! Write-back and resolution of one block (R4), and fetching of the payload that they need.

use std::rc::Rc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use qblock_protocol::message::block::{
    Accept, AcceptMode, Admission, BlockError, CommitMark, Prepare, Proposal, ReadCopy, WriteReply,
};
use qblock_protocol::message::pending_limit::{LimitSuspension, SuspendPendingLimit};
use qblock_protocol::proposer::Tally;
use qblock_protocol::{
    Ballot, BlockKey, BlockState, Content, GroupEpoch, Member, NodeId, PageMask, Pages,
    PayloadStatus, QUORUM_SIZE, Record, RecordKind, guard,
};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::{Certificate, Cluster, QuorumError, VoteContext, Votes, WitnessPolicy};

/// Time for which a write-back that a full member has refused waits for the third member.
const SHARE_DELAY: Duration = Duration::from_millis(250);
const MAX_CONTENTION_DELAY: Duration = Duration::from_secs(5);

/// A record that is committed under `ballot`.
#[derive(Clone, Debug)]
pub struct Resolution {
    pub ballot: Ballot,
    pub record: Record,
    /// The whole block, if it had to be fetched.
    pub pages: Option<Pages>,
}

fn has_payload(state: &BlockState, record: Record) -> bool {
    state.record == record && state.payload_status == PayloadStatus::Present
}

impl Cluster {
    /// Makes one attempt to commit the highest accepted record of `key` under a new ballot above
    /// `lower_bound`. No proposal at or below `lower_bound` can commit another record afterwards.
    /// For `stored_epoch`, see [`Proposal::stored_epoch`].
    pub async fn resolve_block(
        self: &Rc<Self>,
        key: BlockKey,
        lower_bound: Ballot,
        stored_epoch: Option<GroupEpoch>,
    ) -> Result<Resolution, QuorumError> {
        self.resolve_with_policy(key, lower_bound, stored_epoch, WitnessPolicy::Required).await
    }

    /// Like [`Self::resolve_block`]. A resolution that a read needs has [`WitnessPolicy::IfResponsive`].
    pub async fn resolve_with_policy(
        self: &Rc<Self>,
        key: BlockKey,
        lower_bound: Ballot,
        stored_epoch: Option<GroupEpoch>,
        witness_policy: WitnessPolicy,
    ) -> Result<Resolution, QuorumError> {
        let context = self.create_vote_context(key.volume_id, key.block_index.to_stripe_index())?;
        let context = VoteContext { witness_policy, ..context };
        self.resolve_above_promises(&context, key, lower_bound, stored_epoch, None).await
    }

    /// Like [`Self::resolve_block`], but also awaits the promise of `holder`, so that its record is not
    /// given up. A read without witnesses may have returned it before the other voter was restored (R20).
    pub async fn resolve_with_holder(
        self: &Rc<Self>,
        key: BlockKey,
        lower_bound: Ballot,
        stored_epoch: Option<GroupEpoch>,
        holder: Option<Member>,
    ) -> Result<Resolution, QuorumError> {
        let context = self.create_vote_context(key.volume_id, key.block_index.to_stripe_index())?;
        self.resolve_above_promises(&context, key, lower_bound, stored_epoch, holder).await
    }

    async fn resolve_above_promises(
        self: &Rc<Self>,
        context: &VoteContext,
        key: BlockKey,
        lower_bound: Ballot,
        stored_epoch: Option<GroupEpoch>,
        holder: Option<Member>,
    ) -> Result<Resolution, QuorumError> {
        match self.run_phases(context, key, lower_bound, stored_epoch, holder).await {
            // The caller did not know the members' promises, so this is not yet contention.
            // A writer's retry is, and the member that holds it resolves it if the writer fails.
            Err(QuorumError::Refused { source: BlockError::Rejected(rejected), .. })
                if rejected.promise.get_rejection_count() == 0 =>
            {
                self.run_phases(context, key, rejected.promise, stored_epoch, holder).await
            }
            result => result,
        }
    }

    /// Runs both Paxos phases once, under the epochs of `context`.
    ///
    /// If another resolution preempts it, the error is delayed in proportion to the attempt's duration
    /// and the key's rounds so far. Readers that retry sooner can preempt each other without end.
    pub async fn resolve_in_context(
        self: &Rc<Self>,
        context: &VoteContext,
        key: BlockKey,
        lower_bound: Ballot,
        stored_epoch: Option<GroupEpoch>,
    ) -> Result<Resolution, QuorumError> {
        let start_time = Instant::now();
        let result = self.run_phases(context, key, lower_bound, stored_epoch, None).await;
        if let Err(QuorumError::Refused { source: BlockError::Rejected(rejected), .. }) = &result
            && rejected.promise.round > 1
        {
            let max_delay = start_time.elapsed().saturating_mul(rejected.promise.round - 1);
            let fraction = self.generate_random() as f64 / u64::MAX as f64;
            sleep(max_delay.min(MAX_CONTENTION_DELAY).mul_f64(fraction)).await;
        }
        result
    }

    async fn run_phases(
        self: &Rc<Self>,
        context: &VoteContext,
        key: BlockKey,
        lower_bound: Ballot,
        stored_epoch: Option<GroupEpoch>,
        holder: Option<Member>,
    ) -> Result<Resolution, QuorumError> {
        let header = context.to_header();
        let ballot = lower_bound
            .max(Ballot::from_fence(header.attach_epoch))
            .to_next_round(self.generate_random());
        let mut votes = Votes::new(self, header);
        for voter in context.group.iter_voters() {
            votes.add_request(voter, Prepare { header, key, ballot, stored_epoch });
        }
        let policy = context.witness_policy;
        let states = match guard!("R20.prepare") {
            true => votes.collect_certificate(key, policy, |result| result).await.map(|it| it.0),
            false => votes.collect_majority(key, |result| result).await,
        };
        self.record_attempt(context.group_id, &states);
        let mut states = states?;
        if holder.is_some_and(|holder| states.iter().all(|&(member, _)| member != holder)) {
            let Some((member, Ok(state))) = votes.receive_vote().await else {
                return Err(QuorumError::Undecided(key));
            };
            states.push((member, state));
        }
        let result = self.commit_highest_record(context, key, ballot, &states).await;
        // A pending record whose only payload is damaged would block the register forever. The
        // other two members are also a majority, and they hold any record that was committed.
        if let Err(QuorumError::PayloadUnavailable(_)) = result {
            if states.len() == QUORUM_SIZE {
                let Some((member, Ok(state))) = votes.receive_vote().await else { return result };
                states.push((member, state));
            }
            states.sort_by_key(|(_, state)| state.ballot);
            states.truncate(QUORUM_SIZE);
            votes.certify_members(states.iter().map(|&(member, _)| member), policy).await?;
            return self.commit_highest_record(context, key, ballot, &states).await;
        }
        result
    }

    /// Has a majority accept the highest record in `states` under `ballot`, which is either that
    /// record's own ballot or one that the members in `states` have promised with a certificate.
    pub(crate) async fn commit_highest_record(
        self: &Rc<Self>,
        context: &VoteContext,
        key: BlockKey,
        ballot: Ballot,
        states: &[(Member, BlockState)],
    ) -> Result<Resolution, QuorumError> {
        let header = context.to_header();
        let block_states: Vec<BlockState> = states.iter().map(|&(_, state)| state).collect();
        let Tally {
            highest: BlockState { record, .. }, is_version_committed, is_replicated, ..
        } = Tally::new(&block_states, header.attach_epoch);
        let is_holder = |voter| {
            states.iter().any(|(member, state)| *member == voter && has_payload(state, record))
        };
        let holder_count = context.group.iter_voters().filter(|&voter| is_holder(voter)).count();
        let mut pages = None;
        if record.kind == RecordKind::Payload && holder_count < QUORUM_SIZE {
            pages = match self.fetch_payload(context, key, record, PageMask::ALL, states).await {
                Err(_) if is_version_committed => None,
                result => Some(result?),
            };
        }

        let mode = if is_replicated { AcceptMode::Replicated } else { AcceptMode::Unconditional };
        let member_refused = Notify::new();
        let request_accepts = async |suspensions: &[(Member, LimitSuspension)]| {
            let mut votes = Votes::new(self, header);
            for voter in context.group.iter_voters() {
                let content = pages
                    .clone()
                    .filter(|_| !is_holder(voter))
                    .map_or(Content::Omitted, Content::Block);
                let admission = (suspensions.iter().find(|(grantor, _)| *grantor == voter))
                    .map_or(Admission::Repair, |&(_, suspension)| Admission::WriteBack(suspension));
                let (committed_ballot, stored_epoch) = (None, Some(header.group_epoch));
                let proposals =
                    vec![Proposal { key, ballot, record, content, committed_ballot, stored_epoch }];
                let request = Accept { header, admission, mode, credits: None, proposals };
                votes.add_request(voter, request);
            }
            let get_result = |mut reply: WriteReply| {
                let result = reply.results.pop().unwrap_or(Err(BlockError::BlockRequired));
                if let Err(BlockError::OutOfSpace { .. }) = result {
                    member_refused.notify_one();
                }
                result
            };
            if !guard!("R20.write-back") {
                return votes
                    .collect_majority(key, get_result)
                    .await
                    .map(|_| Certificate::Complete);
            }
            let result = votes.collect_certificate(key, context.witness_policy, get_result).await;
            result.map(|(_, certificate)| certificate)
        };
        // A full member never regains its retained slots by itself, so it spends them only if no
        // majority accepts otherwise.
        let needs_slot = pages.is_some() && !is_replicated;
        let result = tokio::select! {
            biased;
            result = request_accepts(&[]) => Some(result),
            () = member_refused.notified().then(|()| sleep(SHARE_DELAY)), if needs_slot => None,
        };
        let certificate = match result {
            None
            | Some(Err(QuorumError::Refused { source: BlockError::OutOfSpace { .. }, .. }))
                if needs_slot =>
            {
                request_accepts(&self.suspend_pending_limits(record, states).await).await?
            }
            result => result.expect("only a write-back that needs a slot stops waiting")?,
        };
        if certificate == Certificate::Complete || !guard!("R20.mark-needs-witnesses") {
            for voter in context.group.iter_voters() {
                let mark = CommitMark { key, ballot, missed_by: None, is_stored_by_all: false };
                self.queue_commit_mark(voter.node_id, mark);
            }
        }
        Ok(Resolution { ballot, record, pages })
    }

    /// Has the member that reports `record` suspend the limit of each member in `states` that lacks
    /// its payload (R15). Returns those members, each with the proof that lets it use its slots.
    async fn suspend_pending_limits(
        self: &Rc<Self>,
        record: Record,
        states: &[(Member, BlockState)],
    ) -> Vec<(Member, LimitSuspension)> {
        let reporters = states.iter().filter(|(_, state)| state.record == record);
        let (grantee, _) = *(reporters.max_by_key(|(_, state)| has_payload(state, record)))
            .expect("the record is the highest in states");
        let mut suspensions = Vec::new();
        for &(grantor, _) in states.iter().filter(|(member, _)| *member != grantee) {
            let reply = self.call_node(grantee.node_id, &SuspendPendingLimit { grantor }).await;
            suspensions.extend(reply.ok().flatten().map(|suspension| (grantor, suspension)));
        }
        suspensions
    }

    /// Reads `pages` of `record` from the group's members, first those that hold it in `states`.
    pub(crate) async fn fetch_payload(
        self: &Rc<Self>,
        context: &VoteContext,
        key: BlockKey,
        record: Record,
        pages: PageMask,
        states: &[(Member, BlockState)],
    ) -> Result<Pages, QuorumError> {
        let mut members = context.group.members;
        members.sort_by_key(|candidate| {
            match states.iter().find(|(member, _)| member == candidate) {
                Some((_, state)) if has_payload(state, record) => 0,
                None => 1,
                Some(_) => 2,
            }
        });
        let request = ReadCopy { key, version: record.version, pages };
        let node_ids = members.map(|member| member.node_id);
        self.read_copy(&node_ids, &request).await.ok_or(QuorumError::PayloadUnavailable(key))
    }

    /// Returns verified pages from the first of `node_ids` that supplies them. Asks the next node
    /// when one fails or exceeds the hedge delay.
    pub async fn read_copy(
        self: &Rc<Self>,
        node_ids: &[NodeId],
        request: &ReadCopy,
    ) -> Option<Pages> {
        let mut remaining_ids = node_ids.iter();
        let mut calls = FuturesUnordered::new();
        loop {
            calls.extend(remaining_ids.next().map(|&node_id| self.call_node(node_id, request)));
            let reply = if remaining_ids.len() == 0 {
                calls.next().await?
            } else if let Ok(reply) = timeout(self.get_hedge_delay(), calls.next()).await {
                reply?
            } else {
                continue;
            };
            if let Ok(Some(pages)) = reply
                && pages.verify(request.key).is_ok()
            {
                return Some(pages);
            }
        }
    }
}
