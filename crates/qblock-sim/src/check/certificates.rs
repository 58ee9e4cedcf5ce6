//! R20: a client sends a commit mark only for a ballot with a certificate.
//!
//! The check uses the messages alone. It omits the marks of nodes, whose calls a relay can hide.

use std::collections::BTreeSet;
use std::rc::Rc;

use qblock_protocol::message::block::{Accept, Commit, Vote};
use qblock_protocol::message::position::{StoreOnWitnesses, StorePositions};
use qblock_protocol::message::session::Witness;
use qblock_protocol::{Ballot, BlockKey, NodeId, REPLICA_COUNT};
use rustc_hash::FxHashMap;

use super::votes::Acceptance;
use crate::{Cluster, Message};

#[derive(Default)]
pub(crate) struct CertificateLog {
    /// The latest identifier of each node that has replied.
    node_ids: FxHashMap<Rc<str>, NodeId>,
    votes: FxHashMap<(BlockKey, Ballot), Vec<Vote<NodeId>>>,
    /// The positions of each `StorePositions` and `StoreOnWitnesses`, by connection and call.
    requests: FxHashMap<(u64, u64), Vec<Witness>>,
    /// The highest sequence that a holder has confirmed, by holder, voter and `boot_id`. No holder
    /// stands for the majority of witnesses that a voter has confirmed.
    stored_sequences: FxHashMap<(Option<NodeId>, NodeId, u32), u64>,
}

impl CertificateLog {
    /// `acceptances` are the records that `message` reports as accepted.
    pub(crate) fn observe_message(
        &mut self,
        cluster: &Cluster,
        message: &Message,
        acceptances: &[Acceptance],
    ) {
        let call_id = message.get_call_id().unwrap_or_default();
        if let Some(Ok(vote)) = message.decode_reply::<Accept>() {
            let Some(node_id) = self.find_sender_id(cluster, message) else { return };
            let vote =
                Vote { position: vote.position, witness_ids: vote.witness_ids, value: node_id };
            for acceptance in acceptances {
                self.votes
                    .entry((acceptance.key, acceptance.ballot))
                    .or_default()
                    .push(vote.clone());
            }
        } else if let Some(StorePositions { positions, .. }) = message.decode_request() {
            self.requests.insert(call_id, positions);
        } else if let Some(results) = message.decode_reply::<StorePositions>() {
            let Some(holder_id) = self.find_sender_id(cluster, message) else { return };
            self.record_results(call_id, Some(holder_id), results);
        } else if let Some(StoreOnWitnesses { witness }) = message.decode_request() {
            self.requests.insert(call_id, vec![witness]);
        } else if let Some(is_stored) = message.decode_reply::<StoreOnWitnesses>() {
            self.record_results(call_id, None, vec![is_stored]);
        } else if let Some(Commit { marks }) = message.decode_request()
            && !message.sender.starts_with("node-")
        {
            for mark in marks {
                let votes = self.votes.get(&(mark.key, mark.ballot)).map_or(&[][..], Vec::as_slice);
                assert!(
                    self.has_certificate(votes),
                    "R20: {} has sent {mark:?} without a certificate: votes={votes:?}",
                    message.sender
                );
            }
        }
    }

    fn record_results(
        &mut self,
        call_id: (u64, u64),
        holder_id: Option<NodeId>,
        results: Vec<bool>,
    ) {
        let positions = self.requests[&call_id].iter().zip(results);
        for (Witness { member, position }, _) in positions.filter(|&(_, is_stored)| is_stored) {
            let key = (holder_id, member.node_id, position.boot_id);
            let sequence = self.stored_sequences.entry(key).or_default();
            *sequence = position.sequence.max(*sequence);
        }
    }

    fn find_sender_id(&mut self, cluster: &Cluster, message: &Message) -> Option<NodeId> {
        let member = cluster.get_node(&message.sender).and_then(|node| node.get_member());
        self.node_ids.extend(member.map(|member| (message.sender.clone(), member.node_id)));
        // A node's first vote can wait for its sync while the node learns of its removal.
        let find_registered_id =
            || Some(cluster.borrow_state().find_node(&message.sender)?.node_id);
        self.node_ids.get(&message.sender).copied().or_else(find_registered_id)
    }

    fn has_certificate(&self, votes: &[Vote<NodeId>]) -> bool {
        let is_stored = |vote: &Vote<NodeId>, other_id| {
            let is_holder = |holder_id| {
                let key = (holder_id, vote.value, vote.position.boot_id);
                self.stored_sequences.get(&key) >= Some(&vote.position.sequence)
            };
            is_holder(Some(vote.value))
                && is_holder(Some(other_id))
                && (vote.witness_ids.is_empty()
                    || vote.witness_ids.is_majority(|node_id| is_holder(Some(node_id)))
                    || is_holder(None))
        };
        let is_pair = |first: &Vote<NodeId>, second: &Vote<NodeId>| {
            first.value != second.value
                && is_stored(first, second.value)
                && is_stored(second, first.value)
        };
        BTreeSet::from_iter(votes.iter().map(|vote| vote.value)).len() >= REPLICA_COUNT
            || votes.iter().any(|first| votes.iter().any(|second| is_pair(first, second)))
    }
}
