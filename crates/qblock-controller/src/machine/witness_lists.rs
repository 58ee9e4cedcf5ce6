//! Changes of the nodes' witness lists (R9), and the positions that stand in for them (R20).

use qblock_protocol::message::position::{RecordPosition, WitnessIds, is_position_lost};
use qblock_protocol::{NodeEntry, NodeId, guard};

use super::StateMachine;

impl StateMachine {
    pub(super) fn set_witness_lists(&mut self, lists: Vec<(NodeId, WitnessIds)>) {
        let next_revision = self.state.get_next_revision();
        let nodes = lists.into_iter().filter_map(|(node_id, witness_ids)| {
            let node = self.cluster().get_node(node_id)?.clone();
            // Two witnesses that stay listed are a majority of both lists, so they keep counting.
            let is_kept =
                node.has_current_witnesses(next_revision) && guard!("R9.kept-witnesses-count");
            let witness_revision = match is_kept {
                true => guard!("R9.earlier-witness-does-not-count", node.revision, else node.witness_revision),
                false => next_revision,
            };
            let position = node.get_position(next_revision);
            Some(NodeEntry { witness_ids, witness_revision, position, ..node })
        });
        self.state.publish_nodes(nodes.collect());
    }

    /// Like any position holder, the entry never replaces the evidence of a rollback.
    pub(super) fn record_position(&mut self, request: RecordPosition) {
        let (RecordPosition { history_id, witness, boots }, state) = (request, self.cluster());
        let Some(node) = state.get_node(witness.member.node_id) else { return };
        let is_replaced = node.position.is_none_or(|stored| {
            stored.member != witness.member
                || !is_position_lost(&boots, stored.position, witness.position.sequence)
                || !guard!("R20.leader-keeps-evidence")
        });
        if is_replaced
            && node.position != Some(witness)
            && node.to_member() == witness.member
            && node.has_current_witnesses(state.revision())
            && !state.is_other_history(history_id)
        {
            self.state.publish_nodes(vec![NodeEntry { position: Some(witness), ..node.clone() }]);
        }
    }
}
