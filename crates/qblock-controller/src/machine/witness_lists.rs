//! Changes of the nodes' witness lists (R9).

use qblock_protocol::message::position::WitnessIds;
use qblock_protocol::{NodeEntry, NodeId};

use super::StateMachine;

impl StateMachine {
    pub(super) fn set_witness_lists(&mut self, lists: Vec<(NodeId, WitnessIds)>) {
        let witness_revision = self.state.get_next_revision();
        let nodes = lists.into_iter().filter_map(|(node_id, witness_ids)| {
            let node = self.cluster().get_node(node_id)?.clone();
            Some(NodeEntry { witness_ids, witness_revision, ..node })
        });
        self.state.publish_nodes(nodes.collect());
    }
}
