//! The Paxos register on the old replica set that decides whether a change is activated or aborted.
//!
//! Each phase needs a certificate (R20). But reads wait for an abort if one of the change's two voters
//! is down, and must not wait for witnesses. So the activation is proposed only after both voters have
//! promised its ballot, and a voter that has not done so aborts without witnesses. No restore can then
//! lead to another outcome. After the promises, the joining node replaces the witnesses, and `comparison`
//! keeps a restored member from deciding again. See `journal/outcome-of-a-change.md`.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qblock_protocol::message::change::{
    ChangeId, ChangeVotes, DecisionBallot, DecisionRegister, VoteOnAborts, VoteOnChanges,
};
use qblock_protocol::{
    ChangeOutcome, ClusterVersion, GroupEntry, NodeId, QUORUM_SIZE, REPLICA_COUNT,
    ReplicaSetChange, StateUpdate, guard,
};
use qblock_quorum::{VoterPosition, WitnessPolicy};

use super::comparison::list_awaited_participants;
use super::outcome::publish_outcomes;
use crate::membership::{Decision, MetadataChange, store_position, store_source_positions};
use crate::repair::cast_member_vote;
use crate::replica::Replica;
use crate::voted_sequences::VoteScope;

type Proposal = (ChangeId, Option<ChangeOutcome>);

/// The replies of distinct members for one change.
#[derive(Default)]
struct ChangeTally {
    /// `None` in phase 1.
    outcome: Option<ChangeOutcome>,
    registers: BTreeMap<NodeId, DecisionRegister>,
    /// Whether the members that have granted the ballot form a certificate.
    is_certified: bool,
}

impl ChangeTally {
    fn list_grantors(&self, ballot: DecisionBallot) -> Vec<NodeId> {
        let granted = self.registers.iter().filter(|(_, register)| register.promise == ballot);
        granted.map(|(&node_id, _)| node_id).collect()
    }
}

/// The holders of the positions of two votes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PositionHolders {
    VotersAndWitnesses,
    VotersAndJoiningNode,
    Voters,
}

/// Returns the group's entry while this node does not know the change's outcome.
pub(super) fn get_undecided_group(
    replica: &Replica,
    (group_id, epoch): ChangeId,
) -> Option<GroupEntry> {
    let group = *replica.cluster.state().get_group(group_id)?;
    (group.epoch == epoch && group.change.is_some()).then_some(group)
}

pub(super) async fn handle_vote_on_changes(
    replica: &Replica,
    request: VoteOnChanges,
) -> Option<ChangeVotes> {
    handle_vote_on_aborts(replica, VoteOnAborts { request, excluded_ids: Vec::new() }).await
}

pub(super) async fn handle_vote_on_aborts(
    replica: &Replica,
    VoteOnAborts { request, excluded_ids }: VoteOnAborts,
) -> Option<ChangeVotes> {
    let VoteOnChanges { update, ballot, proposals } = request;
    replica.cluster.merge_state(update);
    let registers = proposals.iter().map(|&proposal @ (change_id, _)| {
        let may_vote = list_awaited_participants(replica, change_id).is_empty()
            || excluded_ids.contains(&change_id);
        may_vote.then(|| cast_vote(replica, ballot, proposal))?
    });
    let registers = registers.collect();
    let group_ids = proposals.iter().map(|&((group_id, _), _)| group_id);
    let update = replica.cluster.state().select_entries(group_ids, []);
    Some(ChangeVotes {
        vote: cast_member_vote(replica, VoteScope::AllPartners).await?,
        registers,
        update,
    })
}

fn cast_vote(
    replica: &Replica,
    ballot: DecisionBallot,
    (change_id, outcome): Proposal,
) -> Option<DecisionRegister> {
    let mut decision = get_decision(replica, change_id)?;
    if !replica.identity.is_trusted_member(&decision.group.members) {
        return None;
    }
    if ballot == DecisionBallot::ACTIVATION
        && decision.register.promise == ballot
        && !decision.has_promised_activation
    {
        // An earlier start may have aborted the change, and a restore may have erased that.
        if !replica.groups.borrow().is_change_observed(change_id)
            && guard!("R20.activation-needs-same-start")
        {
            return None;
        }
        decision.has_promised_activation = true;
    }
    decision.register.apply_vote(ballot, outcome);
    replica.journal.append_metadata(MetadataChange::SetDecisions(vec![(change_id.0, decision)]));
    Some(decision.register)
}

/// Returns the stored or initial register of an undecided change.
pub(super) fn get_decision(replica: &Replica, change_id: ChangeId) -> Option<Decision> {
    let group = get_undecided_group(replica, change_id)?;
    let stored = replica.journal.metadata().decisions.get(&change_id.0).copied();
    let stored = stored.filter(|stored| stored.group.epoch == group.epoch);
    let register = DecisionRegister::default();
    Some(stored.unwrap_or(Decision { group, register, has_promised_activation: false }))
}

/// Returns whether this node is a voter of the change without whose promise no activation is proposed,
/// and can no longer give it.
fn is_activation_excluded(replica: &Replica, change_id: ChangeId) -> bool {
    get_decision(replica, change_id).is_some_and(|decision| {
        replica.identity.is_trusted_voter(&decision.group)
            && decision.register.promise > DecisionBallot::ACTIVATION
            && !(decision.has_promised_activation && guard!("R20.abort-after-promise"))
    })
}

/// Makes the joining node report the outcomes too. Every majority of the new replica set then has a
/// node that does.
pub(super) fn track_changes(replica: &Replica, change_ids: &[ChangeId]) {
    let decisions = (change_ids.iter())
        .filter_map(|&change_id| Some((change_id.0, get_decision(replica, change_id)?)));
    replica.journal.append_metadata(MetadataChange::SetDecisions(decisions.collect()));
}

/// Makes one attempt to activate changes whose records and payloads this node durably holds (R8).
pub(super) async fn propose_activation(replica: &Replica, change_ids: &[ChangeId]) {
    let ballot = DecisionBallot::ACTIVATION;
    let proposals = change_ids.iter().map(|&change_id| (change_id, None)).collect();
    let outcomes = (collect_votes(replica, ballot, proposals).await.into_iter())
        .filter(|(_, tally)| tally.is_certified || !guard!("R20.activation-needs-promises"))
        .map(|(change_id, _)| (change_id, ChangeOutcome::Activate));
    commit_outcomes(replica, ballot, outcomes.collect()).await;
}

/// Makes one attempt to end changes. Each is aborted unless its activation may have been decided.
///
/// Returns whether a change stays undecided although a majority has replied.
pub(super) async fn propose_abort(
    replica: &Replica,
    change_ids: &[ChangeId],
    round: &mut u32,
) -> bool {
    let local_rounds = (change_ids.iter())
        .filter_map(|&change_id| Some(get_decision(replica, change_id)?.register.promise.round));
    *round = local_rounds.fold(*round, u32::max).saturating_add(1);
    let ballot = DecisionBallot { round: *round, proposer: replica.cluster.generate_random() };
    let proposals = change_ids.iter().map(|&change_id| (change_id, None)).collect();
    let (mut outcomes, mut answered_ids) = (BTreeMap::new(), Vec::new());
    for (change_id, ChangeTally { registers, is_certified, .. }) in
        collect_votes(replica, ballot, proposals).await
    {
        *round = registers.values().map(|register| register.promise.round).fold(*round, u32::max);
        answered_ids.extend((registers.len() >= QUORUM_SIZE).then_some(change_id));
        if is_certified {
            let granted = registers.values().filter(|register| register.promise == ballot);
            let accepted = granted.filter_map(|register| register.accepted);
            let highest = accepted.max_by_key(|&(accepted_ballot, _)| accepted_ballot);
            outcomes
                .insert(change_id, highest.map_or(ChangeOutcome::Abort, |(_, outcome)| outcome));
        }
    }
    commit_outcomes(replica, ballot, outcomes).await;
    answered_ids.into_iter().any(|change_id| get_undecided_group(replica, change_id).is_some())
}

/// Runs phase 2, and applies and publishes the outcomes that obtain a certificate.
async fn commit_outcomes(
    replica: &Replica,
    ballot: DecisionBallot,
    outcomes: BTreeMap<ChangeId, ChangeOutcome>,
) {
    let proposals = outcomes.iter().map(|(&change_id, &outcome)| (change_id, Some(outcome)));
    let mut update = StateUpdate::default();
    let mut involved_ids = BTreeSet::new();
    for (change_id, tally) in collect_votes(replica, ballot, proposals.collect()).await {
        if tally.is_certified
            && let Some(group) = get_undecided_group(replica, change_id)
        {
            let outcome = outcomes[&change_id];
            update.groups.extend(group.apply_outcome(outcome).map(|next| (change_id.0, next)));
            let involved =
                group.members.into_iter().chain(group.change.map(|change| change.joining));
            involved_ids.extend(involved.map(|member| member.node_id));
            replica.counters.borrow_mut().aborted_changes +=
                u64::from(outcome == ChangeOutcome::Abort);
        }
    }
    let group_ids: Vec<_> = update.groups.iter().map(|&(group_id, _)| group_id).collect();
    replica.cluster.merge_state(update);
    publish_outcomes(replica, &group_ids, &involved_ids);
}

/// Returns the tally of each change that was undecided. Ends once every change is certified or decided,
/// so a silent member causes no delay.
async fn collect_votes(
    replica: &Replica,
    ballot: DecisionBallot,
    proposals: Vec<Proposal>,
) -> BTreeMap<ChangeId, ChangeTally> {
    let mut proposals_by_node = BTreeMap::<NodeId, Vec<Proposal>>::new();
    let mut tallies = BTreeMap::<ChangeId, ChangeTally>::new();
    for proposal @ (change_id, outcome) in proposals {
        if let Some(group) = get_undecided_group(replica, change_id)
            && tallies.insert(change_id, ChangeTally { outcome, ..Default::default() }).is_none()
        {
            // The leaving member's promise must neither replace a voter's, nor its stored position.
            let needs_voters = ballot == DecisionBallot::ACTIVATION
                && outcome.is_none()
                && guard!("R20.activation-needs-both-voters");
            for member in
                group.members.into_iter().filter(|&it| !needs_voters || group.is_voter(it))
            {
                proposals_by_node.entry(member.node_id).or_default().push(proposal);
            }
        }
    }
    let mut calls: FuturesUnordered<_> = (proposals_by_node.iter())
        .map(async |(&node_id, proposals)| {
            (node_id, proposals, request_votes(replica, node_id, ballot, proposals).await)
        })
        .collect();
    let mut positions = BTreeMap::<NodeId, VoterPosition>::new();
    // Many changes share a pair of voters, whose positions are stored once.
    let (mut attempts, mut is_pair_stored) = (FuturesUnordered::new(), BTreeMap::new());
    loop {
        tokio::select! {
            biased;
            Some((node_id, proposals, reply)) = calls.next() => {
                let Some(ChangeVotes { vote, registers, update }) = reply else { continue };
                positions.insert(node_id, VoterPosition::from_vote(vote.value, &vote));
                replica.cluster.merge_state(update);
                for (&(change_id, _), register) in proposals.iter().zip(registers) {
                    let tally = tallies.entry(change_id).or_default();
                    tally.registers.extend(register.map(|register| (node_id, register)));
                }
            }
            Some((key, is_stored)) = attempts.next() => {
                is_pair_stored.insert(key, is_stored);
            }
            else => break,
        }
        for (&change_id, tally) in &mut tallies {
            let node_ids = tally.list_grantors(ballot);
            tally.is_certified = match node_ids.len() {
                REPLICA_COUNT => true,
                QUORUM_SIZE if !guard!("R20.change") => true,
                QUORUM_SIZE => {
                    let holders = select_holders(replica, change_id, ballot, tally);
                    let key = (node_ids, holders);
                    *is_pair_stored.entry(key.clone()).or_insert_with(|| {
                        let voters = Vec::from_iter(key.0.iter().map(|node_id| positions[node_id]));
                        attempts.push(async move {
                            (key, store_positions(replica, &voters, holders).await)
                        });
                        false
                    })
                }
                _ => false,
            };
        }
        if tallies.iter().all(|(&change_id, tally)| {
            tally.is_certified || get_undecided_group(replica, change_id).is_none()
        }) {
            break;
        }
    }
    tallies
}

fn select_holders(
    replica: &Replica,
    change_id: ChangeId,
    ballot: DecisionBallot,
    tally: &ChangeTally,
) -> PositionHolders {
    // The rebooted members await this node only for a pair with the leaving member, and those of
    // release 0.3.0 never do.
    let replaces_witnesses = |ReplicaSetChange { leaving, joining }| {
        (replica.cluster.state().cluster_version() >= ClusterVersion::V5
            || !guard!("R20.witnesses-certify-at-version-4"))
            && replica.identity.get_member() == Some(joining)
            && (tally.list_grantors(ballot).contains(&leaving.node_id)
                || !guard!("R20.voters-need-witnesses"))
    };
    // A joining node of an earlier build proposes the activation without promises.
    if tally.outcome != Some(ChangeOutcome::Activate)
        && is_activation_excluded(replica, change_id)
        && guard!("R20.abort-without-witnesses")
    {
        PositionHolders::Voters
    } else if ballot > DecisionBallot::ACTIVATION
        && get_undecided_group(replica, change_id)
            .and_then(|it| it.change)
            .is_some_and(replaces_witnesses)
        && guard!("R20.joining-node-replaces-witnesses")
    {
        PositionHolders::VotersAndJoiningNode
    } else {
        PositionHolders::VotersAndWitnesses
    }
}

/// Returns whether `holders` have stored the positions of `voters`.
async fn store_positions(
    replica: &Replica,
    voters: &[VoterPosition],
    holders: PositionHolders,
) -> bool {
    let cluster = &replica.cluster;
    match holders {
        PositionHolders::VotersAndWitnesses => {
            cluster.certify_votes(voters, WitnessPolicy::Required).await.is_ok()
        }
        PositionHolders::VotersAndJoiningNode => {
            let (member, members) =
                (replica.identity.get_member(), [voters[0].member, voters[1].member]);
            // The exchange stores later positions, which cover the votes only within the same start.
            let is_stored = store_source_positions(replica, members, []).await.is_ok()
                && voters.iter().all(|voter| store_position(replica, voter.to_witness()));
            replica.log.wait_until_positions_durable().await;
            is_stored && replica.identity.get_member() == member
        }
        PositionHolders::Voters => {
            let positions = Vec::from_iter(voters.iter().map(|voter| voter.to_witness()));
            cluster.store_on_voters(&positions, WitnessPolicy::IfResponsive).await.is_ok()
        }
    }
}

async fn request_votes(
    replica: &Replica,
    node_id: NodeId,
    ballot: DecisionBallot,
    proposals: &[Proposal],
) -> Option<ChangeVotes> {
    let group_ids = proposals.iter().map(|&((group_id, _), _)| group_id);
    let update = replica.cluster.state().select_entries(group_ids, []);
    let request = VoteOnChanges { update, ballot, proposals: proposals.to_vec() };
    if replica.identity.is_own_node(node_id) {
        return handle_vote_on_changes(replica, request).await;
    }
    // The reply waits for the voter's disk, so it has `call_timeout`, not `reply_timeout`.
    let votes = replica.cluster.call_node(node_id, &request).await.ok()??;
    replica.cluster.merge_state(votes.update.clone());
    let excluded_ids: Vec<_> = (proposals.iter().zip(&votes.registers))
        .filter_map(|(&(change_id, _), register)| register.is_none().then_some(change_id))
        .filter(|&change_id| is_activation_excluded(replica, change_id))
        .collect();
    if excluded_ids.is_empty() || !guard!("R20.abort-without-comparison") {
        return Some(votes);
    }
    // A node of release 0.3.0 awaits no comparison, and refuses the method as unknown.
    let reply = replica.cluster.call_node(node_id, &VoteOnAborts { request, excluded_ids }).await;
    reply.ok().flatten().or(Some(votes))
}
