//! Stores a fence in every group, with a certificate (R20).
//!
//! Without one, a member that is restored from an image would accept the fenced writer again.

use std::collections::BTreeSet;
use std::pin::pin;

use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use qblock_protocol::message::session::{PushState, StoreFence};
use qblock_protocol::timeouts::MAX_RETRY_DELAY;
use qblock_protocol::{
    ChangeOutcome, ClusterState, Liveness, NodeId, QUORUM_SIZE, REPLICA_COUNT, StateUpdate, guard,
    is_majority,
};
use qblock_quorum::{VoterPosition, WitnessPolicy};
use tokio::time::{Instant, sleep, sleep_until};

use super::FENCE_TIMEOUT;
use crate::admin::{Admin, AdminError};

type ReplicaSet = [NodeId; REPLICA_COUNT];
/// In ascending order.
type Pair = [NodeId; QUORUM_SIZE];

/// The groups for whose certificate a command waits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::admin) enum FenceScope {
    AllGroups,
    /// In a group whose majority the leader lists as down, only the other member must store the fence.
    AvailableGroups,
}

#[derive(Default)]
struct FenceVotes {
    confirmed_ids: BTreeSet<NodeId>,
    certified_pairs: BTreeSet<Pair>,
}

impl FenceVotes {
    fn iter_voters(&self, node_ids: ReplicaSet) -> impl Iterator<Item = NodeId> {
        node_ids.into_iter().filter(|node_id| self.confirmed_ids.contains(node_id))
    }

    fn has_majority(&self, node_ids: &ReplicaSet) -> bool {
        is_majority(self.iter_voters(*node_ids))
    }

    /// Returns whether no majority has stored the fence, and all other members are in `down_ids`.
    fn is_unavailable(&self, node_ids: &ReplicaSet, down_ids: &BTreeSet<NodeId>) -> bool {
        !self.has_majority(node_ids)
            && node_ids.iter().all(|id| self.confirmed_ids.contains(id) || down_ids.contains(id))
    }

    /// Returns the members that have stored the fence, if there are exactly two.
    fn find_pair(&self, node_ids: &ReplicaSet) -> Option<Pair> {
        let mut voter_ids = self.iter_voters(*node_ids);
        let (first, second) = (voter_ids.next()?, voter_ids.next()?);
        voter_ids.next().is_none().then_some([first.min(second), first.max(second)])
    }

    fn is_certified(&self, node_ids: &ReplicaSet) -> bool {
        self.iter_voters(*node_ids).count() >= guard!("R20.fence", REPLICA_COUNT, else QUORUM_SIZE)
            || self.find_pair(node_ids).is_some_and(|pair| self.certified_pairs.contains(&pair))
    }
}

impl Admin {
    /// Obtains a certificate for `update` in every group. Returns the nodes that are missing for that
    /// after `FENCE_TIMEOUT` or once `scope` is complete, and so nothing on success.
    pub(in crate::admin) async fn store_fence(
        &self,
        update: StateUpdate,
        scope: FenceScope,
    ) -> Result<Vec<String>, AdminError> {
        let request = StoreFence(PushState { update });
        let mut votes = FenceVotes::default();
        let (mut contacted_ids, mut pushes) = (BTreeSet::new(), FuturesUnordered::new());
        let (mut attempted_pairs, mut attempts) = (BTreeSet::new(), FuturesUnordered::new());
        let mut deadline = pin!(sleep(FENCE_TIMEOUT));
        loop {
            // The map must be later than the certificates. A node that joins after it takes the
            // fence from both remaining members, of which one has confirmed (R8).
            self.fetch_leader_state().await?;
            let mut replica_sets = list_replica_sets(&self.cluster.state());
            replica_sets.retain(|node_ids| !votes.is_certified(node_ids));
            if replica_sets.is_empty() {
                return Ok(Vec::new());
            }
            let new_ids = replica_sets.iter().flatten().filter(|&&id| contacted_ids.insert(id));
            pushes.extend(new_ids.map(|&node_id| self.push_fence(node_id, &request)));
            // Most third votes arrive by then, which saves their groups the certificate's messages.
            let mut pair_time = None;
            let down_ids = list_down_nodes(&self.cluster.state(), scope);
            while !replica_sets.is_empty() {
                let is_unavailable = |node_ids| votes.is_unavailable(node_ids, &down_ids);
                if replica_sets.iter().all(is_unavailable) {
                    return Ok(self.list_missing_nodes(replica_sets, &votes));
                }
                if replica_sets.iter().all(|ids| votes.has_majority(ids) || is_unavailable(ids)) {
                    pair_time
                        .get_or_insert_with(|| Instant::now() + self.cluster.get_hedge_delay());
                }
                let wake_time = pair_time.filter(|&time| time > Instant::now());
                if pair_time.is_some() && wake_time.is_none() {
                    let pairs =
                        replica_sets.iter().filter_map(|node_ids| votes.find_pair(node_ids));
                    let new_pairs = pairs.filter(|&pair| attempted_pairs.insert(pair));
                    attempts.extend(new_pairs.map(|pair| self.certify_pair(pair, &request)));
                }
                tokio::select! {
                    biased;
                    () = &mut deadline => {
                        if !replica_sets.iter().all(|node_ids| votes.has_majority(node_ids)) {
                            replica_sets.retain(|node_ids| !votes.has_majority(node_ids));
                        }
                        return Ok(self.list_missing_nodes(replica_sets, &votes));
                    }
                    Some((node_id, _)) = pushes.next() => {
                        votes.confirmed_ids.insert(node_id);
                    }
                    Some(pair) = attempts.next() => {
                        votes.certified_pairs.insert(pair);
                    }
                    () = sleep_until(wake_time.unwrap_or_else(Instant::now)), if wake_time.is_some() => {}
                }
                replica_sets.retain(|node_ids| !votes.is_certified(node_ids));
            }
        }
    }

    fn list_missing_nodes(
        &self,
        replica_sets: BTreeSet<ReplicaSet>,
        votes: &FenceVotes,
    ) -> Vec<String> {
        let node_ids: BTreeSet<_> = replica_sets.into_iter().flatten().collect();
        let missing_ids = node_ids.difference(&votes.confirmed_ids);
        Vec::from_iter(BTreeSet::from_iter(missing_ids.map(|&node_id| self.get_node_name(node_id))))
    }

    /// Completes when the fence is durable on the node. A node without an incarnation has no position.
    async fn push_fence(
        &self,
        node_id: NodeId,
        request: &StoreFence,
    ) -> (NodeId, Option<VoterPosition>) {
        loop {
            if let Ok(vote) = self.cluster.call_node(node_id, request).await {
                return (node_id, vote.map(|vote| VoterPosition::from_vote(vote.value, &vote)));
            }
            sleep(MAX_RETRY_DELAY).await;
        }
    }

    /// Repeats both votes until their positions are stored.
    async fn certify_pair(&self, pair: Pair, request: &StoreFence) -> Pair {
        loop {
            let [first, second] = pair.map(|node_id| self.push_fence(node_id, request));
            if let ((_, Some(first)), (_, Some(second))) = join(first, second).await
                && self
                    .cluster
                    .certify_votes(&[first, second], WitnessPolicy::Required)
                    .await
                    .is_ok()
            {
                return pair;
            }
            sleep(MAX_RETRY_DELAY).await;
        }
    }
}

/// Returns the nodes whose vote `scope` does not await in a group without a majority.
fn list_down_nodes(state: &ClusterState, scope: FenceScope) -> BTreeSet<NodeId> {
    let nodes = state.iter_nodes().filter(|_| scope == FenceScope::AvailableGroups);
    nodes.filter(|node| node.liveness != Liveness::Up).map(|node| node.node_id).collect()
}

/// Lists the distinct replica sets. A change in progress can end with either of its two.
fn list_replica_sets(state: &ClusterState) -> BTreeSet<ReplicaSet> {
    let groups = state.iter_groups().map(|(_, &group)| group);
    (groups.flat_map(|group| [Some(group), group.apply_outcome(ChangeOutcome::Activate)]).flatten())
        .map(|group| group.members.map(|member| member.node_id))
        .collect()
}
