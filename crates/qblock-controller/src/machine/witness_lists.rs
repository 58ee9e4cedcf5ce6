//! Changes of the nodes' witness lists (R9).

use qblock_protocol::message::position::WitnessIds;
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
            Some(NodeEntry { witness_ids, witness_revision, ..node })
        });
        self.state.publish_nodes(nodes.collect());
    }
}
