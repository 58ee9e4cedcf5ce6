//! The start of a history, and the decision whether a node of another one shows lost state.

use qblock_protocol::HistoryId;

use super::{StateMachine, count_rebuilds};
use crate::request::ControlError;
use crate::state::{HistorySummary, StateUpdate};

impl StateMachine {
    /// Returns whether no node identifier was issued, so that the history is still undecided.
    pub fn can_start_history(&self) -> bool {
        self.cluster().iter_nodes().next().is_none()
    }

    pub(super) fn start_history(&mut self, history_id: HistoryId) {
        if self.can_start_history() {
            let update = StateUpdate::from(self.cluster().clone());
            self.state = StateUpdate { history_id: Some(history_id), ..update }.into();
        }
    }

    /// Fails unless this state can be the successor of a node's. A node that has a map or volumes
    /// outweighs controllers that have none. If both have volumes, only a rebuild decides.
    pub fn compare_history(
        &self,
        node_name: &str,
        node: HistorySummary,
    ) -> Result<(), ControlError> {
        self.check_not_lost()?;
        let state = self.cluster();
        let is_other = state.history_id() != Some(node.history_id);
        let is_rebuilt = count_rebuilds(state.revision()) > 0;
        if node.has_map && !self.are_groups_placed() {
            let evidence = format!("node {node_name:?} has a cluster map, and they have none");
            Err(ControlError::StateLost { evidence })
        } else if is_other && node.has_volumes && !(is_rebuilt && state.has_volumes()) {
            let evidence = format!(
                "node {node_name:?} has volumes of history_id={}, which is not theirs",
                node.history_id
            );
            Err(ControlError::StateLost { evidence })
        } else if is_other {
            Err(ControlError::OtherHistory { name: node_name.into() })
        } else {
            Ok(())
        }
    }

    pub(super) fn check_history(
        &mut self,
        node_name: &str,
        node: HistorySummary,
    ) -> Result<(), ControlError> {
        self.compare_history(node_name, node).inspect_err(|error| {
            if let ControlError::StateLost { evidence } = error {
                self.loss_evidence = Some(evidence.clone());
            }
        })
    }
}
