//! Quorum reads of the blocks of one stripe (R4, R5, R20).

use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use qblock_protocol::message::block::{BlockError, BlockQuery, RaiseFloor, Read, ReadReply};
use qblock_protocol::proposer::{ReadDecision, ReadStep, decide_read_step, get_layer_state};
use qblock_protocol::timeouts::SILENT_MEMBER_TIMEOUT;
use qblock_protocol::{
    AttachEpoch, Ballot, BlockKey, BlockState, LayerId, Member, NodeId, PageMask, Pages,
    QUORUM_SIZE, REPLICA_COUNT, Record, RecordKind, VolumeEntry, VolumeId, guard,
};
use qblock_rpc::{FlowStatus, RpcError};
use smallvec::SmallVec;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::successor::SuccessorSearch;
use crate::{Cluster, QuorumError, Resolution, VoteContext, VoterPosition, Votes, WitnessPolicy};

/// The hedge delay as a multiple of the mean read latency.
const HEDGE_LATENCY_FACTOR: u32 = 4;
/// Bounds the time that a paused member adds to a read, also while the others are saturated.
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(25);
/// Silence of a voter after which a read that awaits its certificate also asks the other members.
const CERTIFICATE_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// A member in another rack counts as having this many additional pending calls.
const REMOTE_RACK_CALL_COUNT: usize = 4;

/// The layer at which a read starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReadTarget {
    /// The current head, even if the cached entry predates a seal or revert.
    Head,
    Snapshot(LayerId),
}

impl ReadTarget {
    /// Fails if the snapshot was deleted.
    pub fn find_top_layer(self, volume: &VolumeEntry) -> Result<LayerId, QuorumError> {
        match self {
            Self::Head => Ok(volume.head_layer_id),
            Self::Snapshot(layer_id) if volume.is_snapshot_layer(layer_id) => Ok(layer_id),
            Self::Snapshot(_) => Err(QuorumError::NotFound(volume.volume_id)),
        }
    }
}

#[derive(Clone, Debug)]
pub struct StripeValue {
    /// The entry whose attach epoch a majority confirmed.
    pub volume: Arc<VolumeEntry>,
    /// One value for each query, in order.
    pub blocks: Vec<BlockValue>,
}

/// The highest committed, stable record of a block that is not absent, or `Record::ABSENT`.
#[derive(Clone, Debug)]
pub struct BlockValue {
    /// Has the record's layer, or the top layer if the record is absent.
    pub key: BlockKey,
    /// A ballot under which `record` is committed; zero if it is absent.
    pub ballot: Ballot,
    pub record: Record,
    /// The requested pages, verified. `None` if the record has no payload, or the query asked for
    /// no pages or named this version as cached.
    pub pages: Option<Pages>,
    /// The member that sent `pages` with its vote.
    pub source: Option<NodeId>,
}

impl BlockValue {
    /// Returns whether a lost write can supersede this value (R21), so that it must not be used as the
    /// block's content. `volume` and `target` are those of the read that has returned it.
    #[inline]
    pub fn is_doubtful(&self, volume: &VolumeEntry, target: ReadTarget) -> bool {
        let top_layer_id = match target {
            ReadTarget::Head => volume.head_layer_id,
            ReadTarget::Snapshot(layer_id) => layer_id,
        };
        volume.is_doubtful(top_layer_id, self.key, self.record)
    }
}

pub(crate) fn needs_pages(query: &BlockQuery, record: Record) -> bool {
    record.kind == RecordKind::Payload
        && !query.pages.is_empty()
        && query.cached_version != Some(record.version)
}

/// The replies to one round of `Read` requests.
struct ReadRound<'a> {
    cluster: &'a Rc<Cluster>,
    context: &'a VoteContext,
    top_layer_id: LayerId,
    queries: &'a [BlockQuery],
    replies: SmallVec<[(Member, ReadReply); REPLICA_COUNT]>,
    /// The position of each of `replies`.
    positions: SmallVec<[VoterPosition; REPLICA_COUNT]>,
    /// Members that were asked for pages. Omitted pages mean zeros only in their replies.
    page_sources: SmallVec<[Member; REPLICA_COUNT]>,
    /// Whether it runs beside an earlier round that waits for its certificate.
    is_hedge: bool,
}

impl Cluster {
    /// Reads blocks of one stripe, retrying for up to `quorum_timeout`. Does not read the parent.
    ///
    /// Panics if `queries` is empty.
    pub async fn read_blocks(
        self: &Rc<Self>,
        volume_id: VolumeId,
        target: ReadTarget,
        queries: &[BlockQuery],
    ) -> Result<StripeValue, QuorumError> {
        self.read_with_policy(volume_id, target, queries, WitnessPolicy::IfResponsive).await
    }

    /// Like [`Self::read_blocks`]. A read on which a write relies needs [`WitnessPolicy::Required`].
    pub async fn read_with_policy(
        self: &Rc<Self>,
        volume_id: VolumeId,
        target: ReadTarget,
        queries: &[BlockQuery],
        witness_policy: WitnessPolicy,
    ) -> Result<StripeValue, QuorumError> {
        let stripe_index = queries[0].block_index.to_stripe_index();
        let mut backoff = None;
        loop {
            let context = VoteContext {
                witness_policy,
                ..self.create_vote_context(volume_id, stripe_index)?
            };
            let top_layer_id = target.find_top_layer(&context.volume)?;
            match self.read_in_context(&context, top_layer_id, queries).await {
                Ok(blocks) => return Ok(StripeValue { volume: context.volume, blocks }),
                Err(QuorumError::StateChanged) => {}
                Err(error @ QuorumError::Denied(_)) => return Err(error),
                Err(error) => {
                    let backoff = backoff
                        .get_or_insert_with(|| self.create_backoff(self.config.quorum_timeout));
                    if !backoff.wait_for_retry().await {
                        return Err(error);
                    }
                }
            }
        }
    }

    /// Records the attach epoch of a holder that the leader could not be asked to fence, or `None`.
    pub fn set_unchecked_holder(&self, volume_id: VolumeId, attach_epoch: Option<AttachEpoch>) {
        let mut holders = self.unchecked_holders.borrow_mut();
        match attach_epoch {
            Some(attach_epoch) => holders.insert(volume_id, attach_epoch),
            None => holders.remove(&volume_id),
        };
    }

    /// Returns whether a single member may hold a dead writer's record that no fence outranks. A read
    /// then awaits every responsive member, so that the record appears now and not later.
    pub fn has_unchecked_holder(&self, volume: &VolumeEntry) -> bool {
        self.unchecked_holders.borrow().get(&volume.volume_id) == Some(&volume.attach_epoch)
    }

    /// Returns the time after which a reply counts as late.
    pub fn get_hedge_delay(&self) -> Duration {
        (self.read_latency.get() * HEDGE_LATENCY_FACTOR)
            .min(MAX_HEDGE_DELAY)
            .max(self.config.min_hedge_delay)
    }

    pub(crate) async fn read_in_context(
        self: &Rc<Self>,
        context: &VoteContext,
        top_layer_id: LayerId,
        queries: &[BlockQuery],
    ) -> Result<Vec<BlockValue>, QuorumError> {
        ReadRound::new(self, context, top_layer_id, queries).read_values().await
    }

    /// Returns `false` if `third` is as busy as the `asked` members, so that a hedge would only
    /// repeat a request that is still queued.
    fn is_hedge_useful(&self, asked: &[Member], third: Member) -> bool {
        let Some(third) = self.get_flow_status(third.node_id) else { return true };
        let is_stalled =
            |status: FlowStatus| status.stall_time.is_some_and(|time| time <= Instant::now());
        let is_behind = |status: FlowStatus| {
            (is_stalled(status) && !is_stalled(third))
                || status.latency > third.latency * HEDGE_LATENCY_FACTOR
        };
        third.queued_cost == 0
            || asked.iter().any(|member| self.get_flow_status(member.node_id).is_none_or(is_behind))
    }

    pub fn is_in_own_rack(&self, node_id: NodeId) -> bool {
        let Some(rack) = &self.config.rack else { return false };
        self.state().get_node(node_id).is_some_and(|node| node.is_in_rack(rack))
    }

    /// Returns the voters from most to least suitable for a read.
    fn rank_voters(&self, context: &VoteContext) -> SmallVec<[Member; REPLICA_COUNT]> {
        let mut voters: SmallVec<[_; REPLICA_COUNT]> = (context.group.iter_voters())
            .map(|voter| {
                let distance =
                    if self.is_in_own_rack(voter.node_id) { 0 } else { REMOTE_RACK_CALL_COUNT };
                let load = self.count_pending_calls(voter.node_id) + distance;
                ((self.is_node_suspected(voter.node_id), load, self.generate_random()), voter)
            })
            .collect();
        voters.sort_unstable();
        voters.into_iter().map(|(_, voter)| voter).collect()
    }
}

impl<'a> ReadRound<'a> {
    fn new(
        cluster: &'a Rc<Cluster>,
        context: &'a VoteContext,
        top_layer_id: LayerId,
        queries: &'a [BlockQuery],
    ) -> Self {
        let (replies, positions, page_sources, is_hedge) = Default::default();
        Self { cluster, context, top_layer_id, queries, replies, positions, page_sources, is_hedge }
    }

    async fn read_values(&mut self) -> Result<Vec<BlockValue>, QuorumError> {
        let result = self.collect_replies().await;
        self.cluster.record_attempt(self.context.group_id, &result);
        result?;
        let indexes = 0..self.queries.len();
        match indexes.clone().map(|index| self.get_value(index)).collect() {
            Some(values) => Ok(values),
            // Boxed to keep the future of the common case small.
            None => {
                Box::pin(async {
                    if indexes
                        .clone()
                        .any(|index| self.decide_read(index).step == ReadStep::RaiseFloor)
                    {
                        self.raise_floors().await?;
                        self.collect_replies().await?;
                    }
                    try_join_all(indexes.map(|index| self.complete_or_supersede_block(index))).await
                })
                .await
            }
        }
    }

    /// Asks one member for records and pages and another for the records. Asks the third if one of
    /// them fails or is late, or if its reply may save a write-back or resolution.
    async fn collect_replies(&mut self) -> Result<(), QuorumError> {
        self.replies.clear();
        self.page_sources.clear();
        let cluster = self.cluster;
        let voters = cluster.rank_voters(self.context);
        let mut votes = Votes::new(cluster, self.context.to_header());
        self.add_request(&mut votes, voters[0], true);
        self.add_request(&mut votes, voters[1], false);
        let mut third_voter = voters.get(QUORUM_SIZE).copied();
        let is_responsive = |voter: &mut Member| !cluster.is_node_suspected(voter.node_id);
        let awaits_third_voter = self.top_layer_id == self.context.volume.head_layer_id
            && cluster.has_unchecked_holder(&self.context.volume)
            && voters.iter().all(|voter| !cluster.is_node_suspected(voter.node_id));
        if (awaits_third_voter || self.context.volume.is_chain_unclean(self.top_layer_id))
            && let Some(voter) = third_voter.take_if(is_responsive)
        {
            self.add_request(&mut votes, voter, false);
        }

        let start_time = Instant::now();
        let hedge_delay = cluster.get_hedge_delay();
        let mut hedge_time = start_time + hedge_delay;
        while self.replies.len() < QUORUM_SIZE {
            let vote_count = QUORUM_SIZE - self.replies.len();
            let vote = poll_fn(|context| votes.poll_vote(context.waker(), vote_count));
            let vote = match third_voter {
                Some(third) => match timeout_at(hedge_time, vote).await {
                    Err(_) if !cluster.is_hedge_useful(&voters[..QUORUM_SIZE], third) => {
                        hedge_time = Instant::now() + MAX_HEDGE_DELAY;
                        continue;
                    }
                    result => result.unwrap_or(None),
                },
                None => vote.await,
            };
            if !self.add_reply(vote)? {
                if let Some(voter) = third_voter.take() {
                    self.add_request(&mut votes, voter, !self.has_replied(voters[0]));
                }
                votes.check_quorum_possible(self.replies.len())?;
            }
        }
        let latency = start_time.elapsed().min(MAX_HEDGE_DELAY);
        cluster
            .read_latency
            .update(|mean| if mean.is_zero() { latency } else { (mean * 15 + latency) / 16 });

        let mut awaited_count = QUORUM_SIZE;
        if awaits_third_voter
            || !(0..self.queries.len()).all(|index| self.decide_read(index).is_final())
        {
            if let Some(voter) = third_voter.take_if(is_responsive) {
                self.add_request(&mut votes, voter, false);
            }
            if third_voter.is_none() {
                awaited_count = voters.len();
            }
            let mut vote = timeout(hedge_delay, votes.receive_vote()).await;
            if awaits_third_voter && vote.is_err() {
                // Only pages need a disk read, and the other members can supply them.
                if !self.has_replied(voters[0]) {
                    self.page_sources.retain(|source| *source != voters[0]);
                    self.add_request(&mut votes, voters[0], false);
                }
                vote = timeout(SILENT_MEMBER_TIMEOUT, votes.receive_vote()).await;
            }
            self.add_reply(vote.unwrap_or(None))?;
        }
        for voter in voters[..awaited_count].iter().filter(|&&voter| !self.has_replied(voter)) {
            cluster.mark_node_slow(voter.node_id);
        }
        self.positions = self.replies.iter().map(|&(voter, _)| votes.get_position(voter)).collect();
        Ok(())
    }

    fn add_request(&mut self, votes: &mut Votes<ReadReply>, voter: Member, includes_pages: bool) {
        let mut blocks = SmallVec::from_slice(self.queries);
        if includes_pages {
            self.page_sources.push(voter);
        } else {
            blocks.iter_mut().for_each(|query: &mut BlockQuery| query.pages = PageMask::EMPTY);
        }
        votes.add_request(
            voter,
            Read { header: self.context.to_header(), top_layer_id: self.top_layer_id, blocks },
        );
    }

    /// Returns whether there was a reply to add.
    fn add_reply(&mut self, vote: Option<(Member, ReadReply)>) -> Result<bool, QuorumError> {
        let Some((member, reply)) = vote else { return Ok(false) };
        if reply.blocks.len() != self.queries.len() {
            let source = RpcError::MalformedReply { method: "Read" }.into();
            return Err(QuorumError::NoQuorum { group_id: self.context.group_id, source });
        }
        self.replies.push((member, reply));
        Ok(true)
    }

    fn has_replied(&self, voter: Member) -> bool {
        self.replies.iter().any(|&(member, _)| member == voter)
    }

    fn decide_read(&self, index: usize) -> ReadDecision {
        let reports: SmallVec<[_; REPLICA_COUNT]> =
            self.replies.iter().map(|(_, reply)| (reply.floor, &reply.blocks[index])).collect();
        decide_read_step(&self.context.volume, self.top_layer_id, &reports)
    }

    fn get_key(&self, index: usize, layer_id: LayerId) -> BlockKey {
        BlockKey {
            volume_id: self.context.volume.volume_id,
            block_index: self.queries[index].block_index,
            layer_id,
        }
    }

    fn get_states(&self, index: usize, layer_id: LayerId) -> Vec<(Member, BlockState)> {
        let get_state =
            |reply: &ReadReply| get_layer_state(reply.floor, &reply.blocks[index], layer_id);
        self.replies.iter().map(|(member, reply)| (*member, get_state(reply))).collect()
    }

    fn needs_pages(&self, index: usize, record: Record) -> bool {
        needs_pages(&self.queries[index], record)
    }

    /// Returns the block's value if the replies suffice.
    fn get_value(&self, index: usize) -> Option<BlockValue> {
        let value = match Some(self.decide_read(index)).filter(ReadDecision::is_final)?.step {
            ReadStep::ReturnAbsent => {
                self.create_value(index, self.top_layer_id, Ballot::ZERO, Record::ABSENT)
            }
            ReadStep::Return(layer_id, state) => {
                self.create_value(index, layer_id, state.ballot, state.record)
            }
            _ => return None,
        };
        (value.pages.is_some() || !self.needs_pages(index, value.record)).then_some(value)
    }

    /// Returns the value of a committed record, with its pages if a reply has them.
    fn create_value(
        &self,
        index: usize,
        layer_id: LayerId,
        ballot: Ballot,
        record: Record,
    ) -> BlockValue {
        let key = self.get_key(index, layer_id);
        let replies = self.replies.iter().filter(|(member, _)| {
            self.needs_pages(index, record) && self.page_sources.contains(member)
        });
        let mut supplies = replies.filter_map(|(member, reply)| {
            let report = &reply.blocks[index];
            let pages = report.pages.as_ref()?;
            let (pages_layer_id, state) =
                report.layers.iter().find(|(_, state)| state.record.kind != RecordKind::Absent)?;
            let is_usable =
                *pages_layer_id == layer_id && state.record == record && pages.verify(key).is_ok();
            is_usable.then(|| (member.node_id, pages.clone()))
        });
        let (source, pages) = supplies.next().unzip();
        BlockValue { key, ballot, record, pages, source }
    }

    async fn complete_or_supersede_block(&self, index: usize) -> Result<BlockValue, QuorumError> {
        let Self { cluster, context, top_layer_id, .. } = *self;
        let ReadDecision { step, absence_voter_mask } = self.decide_read(index);
        let is_selected = |reply_index: usize| absence_voter_mask & (1 << reply_index) != 0;
        if absence_voter_mask != 0
            && step != ReadStep::RaiseFloor
            && let Some(value) = self.certify_replies(index, is_selected).await?
        {
            return Ok(value);
        }
        let completion = self.complete_block(index, step);
        let Some(lower_bound) = step.get_highest_ballot() else {
            return completion.await;
        };
        let query = self.queries[index];
        let search = SuccessorSearch { cluster, context, top_layer_id, query, lower_bound };
        search.race_with(completion).await
    }

    /// Stores the positions of the replies whose index `is_selected`. Returns the value of the block
    /// at `index` instead, if a voter falls silent and another read completes first.
    async fn certify_replies(
        &self,
        index: usize,
        is_selected: impl Fn(usize) -> bool,
    ) -> Result<Option<BlockValue>, QuorumError> {
        let Self { cluster, context, .. } = *self;
        let voters = (0..self.positions.len()).filter(|&index| is_selected(index));
        let voters = Vec::from_iter(voters.map(|index| self.positions[index]));
        let may_hedge = !self.is_hedge && guard!("stall.read-hedges-certificate");
        let result = tokio::select! {
            biased;
            result = cluster.certify_votes(&voters, context.witness_policy) => result,
            value = self.read_without_silent_voter(index, &voters), if may_hedge => return Ok(Some(value)),
        };
        result.map(|_| None).map_err(|source| {
            // A node whose disk hangs still answers reads, so the next attempt must avoid it.
            cluster.mark_node_slow(source.holder_id());
            cluster.create_uncertified_error(context.group_id, source)
        })
    }

    /// Reads the block again once one of `voters` has stored no position for a delay. That doubles, so
    /// that slow disks cause few reads.
    async fn read_without_silent_voter(
        &self,
        index: usize,
        voters: &[VoterPosition],
    ) -> BlockValue {
        let Self { cluster, context, top_layer_id, queries, .. } = *self;
        let mut delay = CERTIFICATE_HEDGE_DELAY;
        loop {
            sleep(delay).await;
            let node_ids = voters.iter().map(|voter| voter.member.node_id);
            let silences = node_ids.map(|node_id| (cluster.get_holder_silence(node_id), node_id));
            if let Some((silence, node_id)) = silences.max()
                && silence >= CERTIFICATE_HEDGE_DELAY
            {
                cluster.mark_node_slow(node_id);
                let round = ReadRound::new(cluster, context, top_layer_id, &queries[index..=index]);
                let mut round = ReadRound { is_hedge: true, ..round };
                if let Ok(mut values) = Box::pin(round.read_values()).await {
                    return values.remove(0);
                }
            }
            delay *= 2;
        }
    }

    /// Obtains the certificate, write-back, resolution or payload that the block needs.
    async fn complete_block(
        &self,
        index: usize,
        step: ReadStep,
    ) -> Result<BlockValue, QuorumError> {
        let Self { cluster, context, top_layer_id, .. } = *self;
        let (layer_id, Resolution { ballot, record, pages }) = match step {
            ReadStep::ReturnAbsent => {
                return Ok(self.create_value(index, top_layer_id, Ballot::ZERO, Record::ABSENT));
            }
            ReadStep::RaiseFloor => {
                return Err(QuorumError::Undecided(self.get_key(index, top_layer_id)));
            }
            ReadStep::Return(layer_id, BlockState { ballot, record, .. }) => {
                (layer_id, Resolution { ballot, record, pages: None })
            }
            ReadStep::Certify(layer_id, BlockState { ballot, record, .. }) => {
                let states = self.get_states(index, layer_id);
                let is_selected = |reply_index: usize| states[reply_index].1.ballot == ballot;
                if let Some(value) = self.certify_replies(index, is_selected).await? {
                    return Ok(value);
                }
                (layer_id, Resolution { ballot, record, pages: None })
            }
            ReadStep::WriteBack(layer_id, tally) => {
                let (key, states) =
                    (self.get_key(index, layer_id), self.get_states(index, layer_id));
                (
                    layer_id,
                    cluster
                        .commit_highest_record(context, key, tally.highest.ballot, &states)
                        .await?,
                )
            }
            ReadStep::Resolve(layer_id, tally) => {
                let key = self.get_key(index, layer_id);
                let resolution = cluster.resolve_in_context(
                    context,
                    key,
                    tally.promise,
                    Some(context.group.epoch),
                );
                (layer_id, resolution.await?)
            }
        };
        let mut value = self.create_value(index, layer_id, ballot, record);
        if record.kind == RecordKind::Absent {
            // The next attempt sees this layer as committed and proceeds to the layers below it.
            return Err(QuorumError::Undecided(value.key));
        }
        if value.pages.is_none() && self.needs_pages(index, record) {
            let mask = self.queries[index].pages;
            value.pages = Some(match pages {
                Some(pages) => pages.select_pages(mask),
                None => {
                    cluster
                        .fetch_payload(
                            context,
                            value.key,
                            record,
                            mask,
                            &self.get_states(index, layer_id),
                        )
                        .await?
                }
            });
        }
        Ok(value)
    }

    /// The read that follows obtains the certificate, as does every other one that relies on the floors.
    async fn raise_floors(&self) -> Result<(), QuorumError> {
        let header = self.context.to_header();
        let mut votes = Votes::new(self.cluster, header);
        for voter in self.context.group.iter_voters() {
            votes.add_request(voter, RaiseFloor { header });
        }
        votes
            .collect_majority(self.get_key(0, self.top_layer_id), Ok::<(), BlockError>)
            .await
            .map(drop)
    }
}
