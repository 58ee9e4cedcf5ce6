//! Handlers that read the latest state.

use qblock_protocol::message::control::{
    ClusterStatus, FetchLatestState, GetRateWindow, GetStatus, NodeStatus,
};
use qblock_protocol::{NodeMode, Role, SignedUpdate};
use qblock_rpc::ServerConnection;

use super::HandlerResult;
use super::leader::Leader;
use super::operator::restrict_update;
use super::updates::VolumeForm;

impl Leader {
    pub async fn handle_fetch_latest_state(
        &self,
        connection: &ServerConnection,
        request: FetchLatestState,
    ) -> HandlerResult<SignedUpdate> {
        self.check_awaited_nodes()?;
        self.wait_for_revision_check().await?;
        self.confirm_state().await?;
        let FetchLatestState { known_revision } = request;
        if connection.peer().role != Role::Operator {
            return Ok(self.replica.create_signed_update(known_revision, VolumeForm::Whole).await);
        }
        let mut update = self.replica.create_update(known_revision).await;
        let operator = connection.peer().to_caller();
        restrict_update(&mut update, &operator, self.borrow_machine().cluster(), None);
        Ok(SignedUpdate::new(&update, |_| None))
    }

    pub async fn handle_get_rate_window(
        &self,
        _: &ServerConnection,
        _: GetRateWindow,
    ) -> HandlerResult<Option<u64>> {
        Ok(self.nodes.borrow().rates.measure_window().map(|window| window.as_secs()))
    }

    pub async fn handle_get_status(
        &self,
        _: &ServerConnection,
        request: GetStatus,
    ) -> HandlerResult<ClusterStatus> {
        self.confirm_state().await?;
        let update = self.replica.create_update(request.known_revision).await;
        let confirmation_error = self.check_awaited_nodes().err();
        let machine = self.borrow_machine();
        let nodes = machine.cluster().iter_nodes().filter_map(|node| {
            let (node_id, group_count) =
                (node.node_id, machine.state().get_group_count(node.node_id));
            (node.mode != NodeMode::Removed || group_count > 0).then(|| NodeStatus {
                node_id,
                group_count,
                silent_milliseconds: self.measure_node_silence(node_id).as_millis() as u64,
                report: self.nodes.borrow().get_report(node_id).cloned(),
            })
        });
        let rates = self.nodes.borrow().rates.compute_rates();
        Ok(ClusterStatus {
            update,
            confirmation_error,
            placement_wait_reason: self.explain_placement_wait(),
            nodes: nodes.collect(),
            space: self.get_space_summary(),
            rates,
            holds: self.list_holds(),
            failed_racks: self.list_failed_racks(),
            gateway_names: self.list_gateway_names(),
            down_gateway_names: self.list_down_gateway_names(),
            pools: self.list_pools(),
            controllers: self.replica.log.list_controllers(),
        })
    }
}
