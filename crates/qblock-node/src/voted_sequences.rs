//! The log sequences that the background reports must bring to each position holder (R9).
//!
//! Witnesses receive the position of every vote. A partner needs only those of the votes that concern
//! it, because it cannot confirm a start in a group to which it does not belong.
//!
//! In a large cluster, nearly every accept concerns other partners than the previous one. Its writer
//! therefore forwards the three members' positions. A member that receives none reports its own, and the
//! receipts bring it those of the others. So each member gets both, whichever of them the writer reaches.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use qblock_protocol::message::position::AcceptId;
use qblock_protocol::message::session::Witness;
use qblock_protocol::timeouts::POSITION_FORWARDING_TIMEOUT;
use qblock_protocol::{GroupId, NodeId, REPLICA_COUNT, guard};
use qblock_quorum::Cluster;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// The partners that the loss of a vote would affect.
#[derive(Clone, Copy, Debug)]
pub(crate) enum VoteScope {
    /// The vote changes nothing, but a certificate relies on its position.
    Witnesses,
    Partner(NodeId),
    Group(GroupId),
    /// Like `Group`, for an accept or its stage. The writer may forward the positions.
    Accept(GroupId, AcceptId),
    AllPartners,
}

/// A vote whose positions the writer has yet to forward.
struct AwaitedAccept {
    deadline: Instant,
    sequence: u64,
    member_ids: [NodeId; REPLICA_COUNT],
}

#[derive(Default)]
pub(crate) struct VotedSequences {
    latest: u64,
    for_all_partners: u64,
    by_partner: FxHashMap<NodeId, u64>,
    awaited_accepts: FxHashMap<AcceptId, AwaitedAccept>,
    /// Not in the journal yet. Each is of the boot that the journal has.
    forwarded_positions: BTreeMap<NodeId, Witness>,
}

impl VotedSequences {
    pub fn record_vote(&mut self, sequence: u64, scope: VoteScope, cluster: &Cluster) {
        self.latest = self.latest.max(sequence);
        let state = cluster.state();
        match scope {
            VoteScope::Witnesses => {}
            VoteScope::Partner(node_id) => self.raise_sequence(node_id, sequence),
            VoteScope::Accept(group_id, accept_id)
                if cluster.is_forwarding_positions()
                    && guard!("R9.group-report")
                    && let Some(group) = state.get_group(group_id)
                    && (group.epoch, group.change) == (accept_id.group_epoch, None) =>
            {
                let deadline = Instant::now() + POSITION_FORWARDING_TIMEOUT;
                let member_ids = group.members.map(|member| member.node_id);
                let accept = AwaitedAccept { deadline, sequence, member_ids };
                let accept = self.awaited_accepts.entry(accept_id).or_insert(accept);
                accept.sequence = accept.sequence.max(sequence);
            }
            VoteScope::Group(group_id) | VoteScope::Accept(group_id, _) => {
                let group = state.get_group(group_id).filter(|_| guard!("R9.group-report"));
                for member in group.iter().flat_map(|group| group.iter_participants()) {
                    self.raise_sequence(member.node_id, sequence);
                }
            }
            VoteScope::AllPartners => self.for_all_partners = self.for_all_partners.max(sequence),
        }
    }

    pub fn is_awaiting_forwarding(&self) -> bool {
        !self.awaited_accepts.is_empty()
    }

    /// The journal must have a position of the same boot for each of `positions`.
    pub fn record_forwarding(&mut self, accept_ids: &[AcceptId], positions: &[Witness]) {
        accept_ids.iter().for_each(|accept_id| _ = self.awaited_accepts.remove(accept_id));
        for &witness in positions {
            let kept = self.forwarded_positions.entry(witness.member.node_id).or_insert(witness);
            kept.position = kept.position.max(witness.position);
        }
    }

    pub fn take_forwarded_position(&mut self, node_id: NodeId) -> Option<Witness> {
        self.forwarded_positions.remove(&node_id)
    }

    pub fn take_forwarded_positions(&mut self) -> impl Iterator<Item = Witness> + use<> {
        mem::take(&mut self.forwarded_positions).into_values()
    }

    /// Returns the members of the accepts whose positions have not been forwarded by `now`.
    pub fn expire_accepts(&mut self, now: Instant) -> BTreeSet<NodeId> {
        let accepts = Vec::from_iter(self.awaited_accepts.extract_if(|_, it| it.deadline <= now));
        let mut node_ids = BTreeSet::new();
        for (_, accept) in accepts.into_iter().filter(|_| guard!("R9.report-without-forwarding")) {
            accept.member_ids.iter().for_each(|&id| self.raise_sequence(id, accept.sequence));
            node_ids.extend(accept.member_ids);
        }
        node_ids
    }

    fn raise_sequence(&mut self, node_id: NodeId, sequence: u64) {
        let previous = self.by_partner.entry(node_id).or_default();
        *previous = sequence.max(*previous);
    }

    /// Returns the highest sequence on which a vote has depended.
    pub fn get_latest_sequence(&self) -> u64 {
        self.latest
    }

    pub fn get_partner_sequence(&self, partner_id: NodeId) -> u64 {
        self.for_all_partners.max(self.by_partner.get(&partner_id).copied().unwrap_or(0))
    }
}
