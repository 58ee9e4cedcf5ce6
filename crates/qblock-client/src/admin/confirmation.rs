//! The operator's confirmation of rebooted nodes (R9).

use futures::future::join_all;
use qblock_protocol::NodeMode;
use qblock_protocol::message::control::{ClientAction, ControlError};
use qblock_protocol::message::position::ConfirmStart;
use qblock_protocol::message::session::Hello;

use super::{Admin, AdminError};

impl Admin {
    /// States that the machines of the nodes `names` were not restored before their current starts.
    /// It needs no controller, and has no effect on a node that has detected a rollback.
    pub async fn confirm_nodes(&self, names: &[String]) -> Result<(), AdminError> {
        self.check_action(ClientAction::InspectCluster).await?;
        let mut node_ids = Vec::new();
        {
            let state = self.fetch_state().await?;
            for name in names {
                let node = state.find_node(name).filter(|node| node.mode != NodeMode::Removed);
                let error = || ControlError::NodeNotFound { name: name.clone() };
                node_ids.push(node.ok_or_else(error)?.node_id);
            }
        }
        let calls = names.iter().zip(node_ids).map(async |(name, node_id)| {
            let confirm_start = async {
                let boot_id = self.cluster.call_node(node_id, &Hello::default()).await?.boot_id;
                self.cluster.call_node(node_id, &ConfirmStart { boot_id }).await
            };
            match confirm_start.await {
                Ok(true) => None,
                Ok(false) => Some(format!(
                    "{name:?} has restarted meanwhile, or is rejoining after a rollback or damage"
                )),
                Err(error) => Some(format!("{name:?} does not reply ({error})")),
            }
        });
        let causes = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        if causes.is_empty() { Ok(()) } else { Err(AdminError::NodesNotConfirmed { causes }) }
    }
}
