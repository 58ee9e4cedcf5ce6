//! Whether this node may vote on a request: the epoch and fence checks (R3, R6).
//!
//! A check holds only until the next `await`. Callers repeat it in the step that uses the store.

use std::cmp::Ordering;
use std::rc::Rc;
use std::sync::Arc;

use qblock_protocol::message::block::{Vote, VoteError, VoteHeader};
use qblock_protocol::message::position::WitnessIds;
use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::{
    AttachEpoch, BlockKey, GroupEntry, GroupId, Member, NodeId, REPLICA_COUNT, VolumeEntry,
    VolumeId,
};
use qblock_quorum::Cluster;
use qblock_store::LogSequence;
use smallvec::SmallVec;

use crate::identity::Identity;
use crate::log::DurableLog;
use crate::voted_sequences::VoteScope;

pub(crate) struct Voter {
    group_count: u32,
    cluster: Rc<Cluster>,
    identity: Rc<Identity>,
    log: Rc<DurableLog>,
}

impl Voter {
    pub fn new(
        group_count: u32,
        cluster: Rc<Cluster>,
        identity: Rc<Identity>,
        log: Rc<DurableLog>,
    ) -> Self {
        Self { group_count, cluster, identity, log }
    }

    pub fn compute_group_id(&self, key: BlockKey) -> GroupId {
        key.compute_group_id(self.group_count)
    }

    /// Returns the group's current entry if this node votes in it.
    pub fn get_voting_group(&self, group_id: GroupId) -> Option<GroupEntry> {
        self.cluster
            .state()
            .get_group(group_id)
            .copied()
            .filter(|group| self.identity.may_vote(group))
    }

    /// Returns the groups that any incarnation of this node belongs to or is joining.
    pub fn list_local_groups(&self) -> Vec<(GroupId, GroupEntry)> {
        let Some(member) = self.identity.get_member() else { return Vec::new() };
        (self.cluster.state().iter_groups())
            .filter(|(_, group)| group.involves_node(member.node_id))
            .map(|(group_id, &group)| (group_id, group))
            .collect()
    }

    /// Returns the voters of `group` other than this node.
    pub fn list_voting_partners(&self, group: &GroupEntry) -> SmallVec<[NodeId; REPLICA_COUNT]> {
        let member = self.identity.get_member();
        group
            .iter_voters()
            .filter(|&voter| Some(voter) != member)
            .map(|voter| voter.node_id)
            .collect()
    }

    /// Returns whether this node votes in exactly that group epoch.
    pub fn is_voting_in(&self, header: GroupHeader) -> bool {
        self.get_voting_group(header.group_id)
            .is_some_and(|group| group.epoch == header.group_epoch)
    }

    /// Like [`Self::is_voting_in`], with the reason for a refusal.
    pub fn check_group(&self, header: GroupHeader) -> Result<(), VoteError> {
        let GroupHeader { group_id, group_epoch } = header;
        let group_count = self.group_count;
        if group_id.get() >= group_count {
            return Err(VoteError::Invalid(format!(
                "group_id={group_id} is not below group_count={group_count}"
            )));
        }
        let state = self.cluster.state();
        let group = state.get_group(group_id).ok_or(VoteError::NodeBehind)?;
        match group_epoch.cmp(&group.epoch) {
            Ordering::Less => Err(self.create_sender_behind(Some(group_id), None)),
            Ordering::Greater => Err(VoteError::NodeBehind),
            Ordering::Equal if self.identity.may_vote(group) => Ok(()),
            Ordering::Equal => Err(self.explain_abstention(group)),
        }
    }

    fn explain_abstention(&self, group: &GroupEntry) -> VoteError {
        let (state, awaited) =
            (self.cluster.state(), self.identity.list_awaited_partners(&group.members));
        let get_name = |member: Member| Some(state.get_node(member.node_id)?.name.clone());
        match self.identity.get_member().and_then(get_name).filter(|_| !awaited.is_empty()) {
            Some(name) => VoteError::Unconfirmed {
                name,
                awaited_names: awaited.into_iter().filter_map(get_name).collect(),
            },
            None => VoteError::Abstained,
        }
    }

    /// Returns the volume's entry if this node's fence is `attach_epoch`.
    pub fn check_fence(
        &self,
        volume_id: VolumeId,
        attach_epoch: AttachEpoch,
    ) -> Result<Arc<VolumeEntry>, VoteError> {
        let state = self.cluster.state();
        let is_sender_behind = match state.get_volume(volume_id) {
            Some(volume) if volume.attach_epoch == attach_epoch => return Ok(volume.clone()),
            Some(volume) => volume.attach_epoch > attach_epoch,
            None => state.is_volume_deleted(volume_id),
        };
        Err(if is_sender_behind {
            self.create_sender_behind(None, Some(volume_id))
        } else {
            VoteError::NodeBehind
        })
    }

    /// Checks both epochs of `header`. A sender that is behind in one receives both entries.
    pub fn check_header(&self, header: VoteHeader) -> Result<Arc<VolumeEntry>, VoteError> {
        let VoteHeader { group_id, group_epoch, volume_id, attach_epoch } = header;
        let group_result = self.check_group(GroupHeader { group_id, group_epoch });
        match (group_result, self.check_fence(volume_id, attach_epoch)) {
            (Err(VoteError::SenderBehind(_)), _) | (_, Err(VoteError::SenderBehind(_))) => {
                Err(self.create_sender_behind(Some(group_id), Some(volume_id)))
            }
            (group_result, volume_result) => group_result.and(volume_result),
        }
    }

    pub fn create_sender_behind(
        &self,
        group_ids: impl IntoIterator<Item = GroupId>,
        volume_id: Option<VolumeId>,
    ) -> VoteError {
        let update = self.cluster.state().select_entries(group_ids, volume_id);
        VoteError::SenderBehind(Box::new(self.cluster.sign_update(&update)))
    }

    /// Returns `value` as a vote once `sequence` and the epochs that were checked are durable.
    pub async fn cast_vote<T>(&self, sequence: LogSequence, scope: VoteScope, value: T) -> Vote<T> {
        let sequence = self.log.include_metadata(sequence).await;
        self.log.wait_for_sequence(sequence).await;
        self.log.record_vote(sequence.get(), scope);
        let position = self.identity.get_position();
        assert!(position.sequence >= sequence.get(), "position={position:?} sequence={sequence:?}");
        Vote { position, witness_ids: self.get_witness_ids(), value }
    }

    pub fn get_witness_ids(&self) -> WitnessIds {
        let state = self.cluster.state();
        let entry = self.identity.get_member().and_then(|member| state.get_node(member.node_id));
        entry.map(|entry| entry.witness_ids).unwrap_or_default()
    }
}
