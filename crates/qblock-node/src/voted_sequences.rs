//! The log sequences that the background reports must bring to each position holder (R9).
//!
//! Witnesses receive the position of every vote. A partner needs only those of the votes that concern
//! it, because it cannot confirm a start in a group to which it does not belong.

use qblock_protocol::{ClusterState, GroupId, NodeId, guard};
use rustc_hash::FxHashMap;

/// The partners that the loss of a vote would affect.
#[derive(Clone, Copy, Debug)]
pub(crate) enum VoteScope {
    /// The vote changes nothing, but a certificate relies on its position.
    Witnesses,
    Partner(NodeId),
    Group(GroupId),
    AllPartners,
}

#[derive(Default)]
pub(crate) struct VotedSequences {
    latest: u64,
    for_all_partners: u64,
    by_partner: FxHashMap<NodeId, u64>,
}

impl VotedSequences {
    pub fn record_vote(&mut self, sequence: u64, scope: VoteScope, state: &ClusterState) {
        self.latest = self.latest.max(sequence);
        match scope {
            VoteScope::Witnesses => {}
            VoteScope::Partner(node_id) => self.raise_sequence(node_id, sequence),
            VoteScope::Group(group_id) => {
                let group = state.get_group(group_id).filter(|_| guard!("R9.group-report"));
                for member in group.iter().flat_map(|group| group.iter_participants()) {
                    self.raise_sequence(member.node_id, sequence);
                }
            }
            VoteScope::AllPartners => self.for_all_partners = self.for_all_partners.max(sequence),
        }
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
