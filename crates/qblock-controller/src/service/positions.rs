//! Records the position of a voter whose witnesses are silent (R20).

use qblock_protocol::message::position::RecordPosition;
use qblock_protocol::message::session::Witness;
use qblock_rpc::ServerConnection;

use super::HandlerResult;
use super::leader::Leader;
use crate::machine::Command;

impl Leader {
    pub async fn handle_record_position(
        &self,
        _: &ServerConnection,
        request: RecordPosition,
    ) -> HandlerResult<Option<Witness>> {
        let (node_id, history_id) = (request.witness.member.node_id, request.history_id);
        self.commit(Command::RecordPosition(request)).await?;
        let machine = self.borrow_machine();
        let state = machine.cluster();
        let node = state.get_node(node_id).filter(|_| !state.is_other_history(history_id));
        Ok(node.and_then(|node| node.get_position(state.revision())))
    }
}
