//! Finding the blocks of a large range that may hold data, with one request per node.
//!
//! A block that no member of a majority lists has no committed payload. After an unclean detach it
//! must also be unable to gain one from the dead writer (R5): either all three members omit it, or
//! two members omit it after raising their absence floors, with a certificate (R20).

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Range;

use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use qblock_protocol::message::block::{ListStripes, RaiseFloor, StripeList, VoteHeader};
use qblock_protocol::message::floor::RaiseFloors;
use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::timeouts::SILENT_MEMBER_TIMEOUT;
use qblock_protocol::{
    AttachEpoch, BLOCK_BYTES, BLOCKS_PER_STRIPE, BlockIndex, ClusterVersion, GroupId, LayerId,
    Member, QUORUM_SIZE, REPLICA_COUNT, StripeIndex, VolumeEntry, compute_group_id, guard,
};
use qblock_quorum::{CallError, QuorumError, ReadTarget, VoterPosition, WitnessPolicy};
use qblock_rpc::RpcError;
use tokio::time::{Instant, timeout_at};

use super::Reader;
use crate::block_range::get_block_offset;

/// Bounds the time and memory of one listing of a volume with losses.
const MAX_LOSS_STRIPES: u32 = 1 << 16;

/// A superset of the blocks that do not read as zeros.
pub(crate) struct Candidates {
    block_masks: BTreeMap<StripeIndex, u16>,
    /// The set is complete below this stripe index, which is above the first requested one.
    pub end_index: u32,
}

impl Candidates {
    /// Iterates over the candidates of each stripe that has any, in ascending order.
    pub fn iter_stripes(&self) -> impl Iterator<Item = Vec<BlockIndex>> {
        let stripes = self.block_masks.range(..StripeIndex::new(self.end_index));
        stripes.filter(|&(_, &mask)| mask != 0).map(|(stripe_index, mask)| {
            let offsets = (0..BLOCKS_PER_STRIPE).filter(|offset| mask & (1 << offset) != 0);
            offsets.map(|offset| stripe_index.to_block_index(offset)).collect()
        })
    }

    /// Lists the candidates as byte ranges that ascend, and neither overlap nor are adjacent.
    pub fn list_ranges(&self) -> Vec<Range<u64>> {
        let mut ranges = Vec::<Range<u64>>::new();
        for offset in self.iter_stripes().flatten().map(get_block_offset) {
            match ranges.last_mut() {
                Some(last) if last.end == offset => last.end += BLOCK_BYTES as u64,
                _ => ranges.push(offset..offset + BLOCK_BYTES as u64),
            }
        }
        ranges
    }

    /// Adds the blocks in the losses of `volume`, of which no member need have a record (R21).
    pub(super) fn add_losses(&mut self, volume: &VolumeEntry, start_index: u32) {
        if !volume.losses.is_empty() {
            let end_index = self.end_index.min(start_index.saturating_add(MAX_LOSS_STRIPES));
            let masks = ((start_index..end_index).map(StripeIndex::new))
                .map(|stripe_index| (stripe_index, volume.compute_loss_mask(stripe_index)));
            self.merge(masks.filter(|&(_, mask)| mask != 0), end_index);
        }
    }

    fn merge(&mut self, masks: impl IntoIterator<Item = (StripeIndex, u16)>, end_index: u32) {
        for (stripe_index, mask) in masks {
            *self.block_masks.entry(stripe_index).or_default() |= mask;
        }
        self.end_index = self.end_index.min(end_index);
    }
}

/// The progress of listing one volume.
struct Listing<'a> {
    reader: Reader<'a>,
    base_layer_id: Option<LayerId>,
    witness_policy: WitnessPolicy,
    start_index: u32,
    candidates: Candidates,
    /// Groups for which no attempt has had enough replies.
    remaining_group_ids: BTreeSet<GroupId>,
    /// The two votes of each group whose replies rely on floors that have no certificate yet.
    floor_voters: BTreeMap<GroupId, FloorVotes>,
}

struct FloorVotes {
    header: VoteHeader,
    unclean_epoch: AttachEpoch,
    voters: Vec<VoterPosition>,
}

impl Reader<'_> {
    /// Lists a nonempty prefix of `stripe_indexes`, in the volume and all its ancestors.
    pub async fn list_candidates(
        self,
        stripe_indexes: Range<u32>,
    ) -> Result<Candidates, QuorumError> {
        self.list_with_policy(stripe_indexes, WitnessPolicy::IfResponsive).await
    }

    /// Like [`Self::list_candidates`]. A discard, which leaves the other blocks unchanged, needs
    /// [`WitnessPolicy::Required`]. That also fails with [`QuorumError::UncomparedReboot`].
    pub async fn list_with_policy(
        self,
        stripe_indexes: Range<u32>,
        policy: WitnessPolicy,
    ) -> Result<Candidates, QuorumError> {
        // A volume that does not exist ends the chain, and its own listing reports the error.
        let listings = loop {
            let list_volume =
                |reader: Self| reader.list_volume(stripe_indexes.clone(), None, policy);
            match try_join_all(self.iter_chain().map(list_volume)).await {
                Err(QuorumError::NotFound(volume_id))
                    if self.has_lost_ancestor(volume_id).await => {}
                result => break result?,
            }
        };
        let mut union = Candidates { block_masks: BTreeMap::new(), end_index: stripe_indexes.end };
        for Candidates { block_masks, end_index } in listings {
            union.merge(block_masks, end_index);
        }
        // This follows the listings, because the members' replies can have brought a loss.
        for reader in self.iter_chain().filter(|_| guard!("R21.listing")) {
            if let Ok(volume) = self.context.get_volume(reader.volume_id) {
                union.add_losses(&volume, stripe_indexes.start);
            }
        }
        Ok(union)
    }

    /// With `base_layer_id`, lists the blocks that may differ from that snapshot instead.
    pub(super) async fn list_volume(
        self,
        stripe_indexes: Range<u32>,
        base_layer_id: Option<LayerId>,
        witness_policy: WitnessPolicy,
    ) -> Result<Candidates, QuorumError> {
        let group_count = self.context.cluster.state().group_count();
        if group_count == 0 {
            return Err(QuorumError::NotInitialized);
        }
        let compute_id =
            |index| compute_group_id(self.volume_id, StripeIndex::new(index), group_count);
        let mut listing = Listing {
            reader: self,
            base_layer_id,
            witness_policy,
            start_index: stripe_indexes.start,
            candidates: Candidates { block_masks: BTreeMap::new(), end_index: stripe_indexes.end },
            floor_voters: BTreeMap::new(),
            remaining_group_ids: if stripe_indexes.len() > 4 * group_count as usize {
                (0..group_count).map(GroupId::new).collect()
            } else {
                stripe_indexes.map(compute_id).collect()
            },
        };
        let mut backoff = self.context.create_backoff(self.context.compute_deadline());
        let mut is_retry = false;
        loop {
            let mut result = listing.list_remaining_groups(is_retry).await;
            if result.is_ok() {
                result = listing.certify_floors().await;
            }
            match result {
                Ok(()) => return Ok(listing.candidates),
                Err(QuorumError::NoQuorum { .. } | QuorumError::Uncertified { .. })
                    if !is_retry || backoff.wait_for_retry().await => {}
                Err(error) => return Err(error),
            }
            is_retry = true;
        }
    }
}

impl Listing<'_> {
    /// Asks every voter of the remaining groups once. Floors are raised only in a retry, because
    /// that writes to the nodes' disks.
    async fn list_remaining_groups(&mut self, is_retry: bool) -> Result<(), QuorumError> {
        let reader = self.reader;
        let cluster = &reader.context.cluster;
        let volume = reader.context.get_volume(reader.volume_id)?;
        let top_layer_id = reader.target.find_top_layer(&volume)?;
        if let Some(layer_id) = self.base_layer_id.filter(|&id| id != ListStripes::PARENT_LAYER_ID)
        {
            ReadTarget::Snapshot(layer_id).find_top_layer(&volume)?;
        }
        let is_unclean = volume.is_chain_unclean(top_layer_id);
        let is_unchecked =
            reader.target == ReadTarget::Head && cluster.has_unchecked_holder(&volume);
        let required_count =
            if (is_unclean || is_unchecked) && !is_retry { REPLICA_COUNT } else { QUORUM_SIZE };
        let requests = self.create_requests(top_layer_id)?;
        let mut calls: FuturesUnordered<_> = (requests.iter())
            .map(async |(&member, request)| {
                (
                    member,
                    request,
                    list_member(reader, member, request, is_unclean && is_retry).await,
                )
            })
            .collect();

        let is_responsive = |member: &Member| !cluster.is_node_suspected(member.node_id);
        let mut awaited_members =
            BTreeSet::from_iter(requests.keys().copied().filter(is_responsive));
        let mut reply_counts = BTreeMap::<GroupId, usize>::new();
        let mut floor_voters = BTreeMap::new();
        let unclean_epoch = volume.unclean_epoch.unwrap_or_default();
        let mut minority_count = self.remaining_group_ids.len();
        let mut last_error = CallError::TimedOut(cluster.get_hedge_delay());
        let mut deadline = reader.context.compute_deadline();
        while let Some(&group_id) = self.remaining_group_ids.first() {
            let Ok(Some((member, request, result))) = timeout_at(deadline, calls.next()).await
            else {
                if is_retry {
                    cluster.start_group_refresh(group_id);
                    if !matches!(last_error, CallError::Refused(_)) {
                        cluster.record_missing_quorum(group_id, &last_error);
                    }
                }
                return Err(QuorumError::from_failed_call(group_id, last_error));
            };
            awaited_members.remove(&member);
            let is_refused = matches!(result, Err(CallError::Refused(_)));
            match result {
                Ok((StripeList { block_masks, end_index }, floor_votes)) => {
                    for (header, voter) in floor_votes {
                        let votes = FloorVotes { header, unclean_epoch, voters: Vec::new() };
                        floor_voters.entry(header.group_id).or_insert(votes).voters.push(voter);
                    }
                    self.candidates.merge(block_masks, end_index.get());
                    for (group_id, _) in &request.groups {
                        let reply_count = reply_counts.entry(*group_id).or_default();
                        *reply_count += 1;
                        minority_count -= usize::from(*reply_count == QUORUM_SIZE);
                        if *reply_count == required_count {
                            self.remaining_group_ids.remove(group_id);
                            self.floor_voters.extend(floor_voters.remove_entry(group_id));
                        }
                    }
                }
                Err(error) => last_error = error,
            }
            // A retry may succeed without the members that are still silent.
            if !is_retry && (minority_count == 0 || is_refused) {
                let delay = if is_unchecked && !awaited_members.is_empty() {
                    SILENT_MEMBER_TIMEOUT
                } else {
                    cluster.get_hedge_delay()
                };
                deadline = deadline.min(Instant::now() + delay);
            }
        }
        Ok(())
    }

    /// A group whose certificate fails is listed again.
    async fn certify_floors(&mut self) -> Result<(), QuorumError> {
        let cluster = &self.reader.context.cluster;
        let groups =
            mem::take(&mut self.floor_voters).into_iter().filter(|_| guard!("R20.listing"));
        let policy = self.witness_policy;
        let certify_group = async |FloorVotes { header, unclean_epoch, voters }| {
            let result = cluster.certify_votes(&voters, policy).await;
            result.map_err(|source| cluster.create_uncertified_error(header.group_id, source))?;
            if policy == WitnessPolicy::Required && guard!("R20.unlisted-blocks") {
                let voter_ids = voters.iter().map(|voter| voter.member.node_id);
                cluster.check_reboots(header, unclean_epoch, voter_ids).await?;
            }
            Ok(())
        };
        // The result depends only on the votes and the members, so one group stands for all that share them.
        let mut batches = BTreeMap::<_, (_, Vec<_>)>::new();
        for (group_id, votes) in groups {
            let FloorVotes { header, unclean_epoch, ref voters } = votes;
            let group = cluster.state().get_group(group_id).copied();
            let members = (group.filter(|group| group.epoch == header.group_epoch))
                .map(|group| BTreeSet::from(group.members))
                .ok_or(group_id);
            let positions = BTreeSet::from_iter(voters.iter().map(|it| (it.member, it.position)));
            let key = (members, positions, header.attach_epoch, unclean_epoch);
            batches.entry(key).or_insert((votes, Vec::new())).1.push(group_id);
        }
        let attempts = (batches.into_values())
            .map(async |(votes, group_ids)| Some((group_ids, certify_group(votes).await.err()?)));
        let mut result = Ok(());
        for (group_ids, error) in join_all(attempts).await.into_iter().flatten() {
            self.remaining_group_ids.extend(group_ids);
            result = Err(error);
        }
        result
    }

    fn create_requests(
        &self,
        top_layer_id: LayerId,
    ) -> Result<BTreeMap<Member, ListStripes>, QuorumError> {
        let Reader { context, volume_id, .. } = self.reader;
        let empty_request = ListStripes {
            volume_id,
            attach_epoch: context.get_volume(volume_id)?.attach_epoch,
            top_layer_id,
            base_layer_id: self.base_layer_id,
            groups: Vec::new(),
            stripe_indexes: StripeIndex::new(self.start_index)
                ..StripeIndex::new(self.candidates.end_index),
        };
        let state = context.cluster.state();
        let mut requests = BTreeMap::new();
        for &group_id in &self.remaining_group_ids {
            let group = state.get_group(group_id).expect("group_id is below group_count");
            for voter in group.iter_voters() {
                let request = requests.entry(voter).or_insert_with(|| empty_request.clone());
                request.groups.push((group_id, group.epoch));
            }
        }
        Ok(requests)
    }
}

/// Also returns the vote for each floor that the member has raised first.
async fn list_member(
    reader: Reader<'_>,
    member: Member,
    request: &ListStripes,
    needs_floors: bool,
) -> Result<(StripeList, Vec<(VoteHeader, VoterPosition)>), CallError> {
    let cluster = &reader.context.cluster;
    let ListStripes { volume_id, attach_epoch, ref groups, ref stripe_indexes, .. } = *request;
    let connection = cluster.connect_node(member.node_id)?;
    let mut floor_votes = Vec::new();
    let headers = (groups.iter()).map(|&(group_id, group_epoch)| VoteHeader {
        group_id,
        group_epoch,
        volume_id,
        attach_epoch,
    });
    if needs_floors && cluster.state().cluster_version() >= ClusterVersion::V5 {
        let groups =
            groups.iter().map(|&(group_id, group_epoch)| GroupHeader { group_id, group_epoch });
        let request = RaiseFloors { volume_id, attach_epoch, groups: groups.collect() };
        let vote = cluster.request_floors(&connection, member, &request).await?;
        floor_votes.extend(headers.map(|header| (header, VoterPosition::from_vote(member, &vote))));
    } else if needs_floors {
        floor_votes = try_join_all(headers.map(async |header| {
            let vote = cluster.request_vote(&connection, member, &RaiseFloor { header }).await?;
            Ok::<_, CallError>((header, VoterPosition::from_vote(member, &vote)))
        }))
        .await?;
    }
    let group_ids: Vec<_> = groups.iter().map(|&(group_id, _)| group_id).collect();
    let list = cluster.call_with_state(&connection, request, &group_ids, &[volume_id]).await?;
    let is_valid = list.end_index > stripe_indexes.start
        && list.block_masks.iter().all(|(index, _)| stripe_indexes.contains(index));
    if is_valid {
        Ok((list, floor_votes))
    } else {
        Err(RpcError::MalformedReply { method: "ListStripes" }.into())
    }
}
