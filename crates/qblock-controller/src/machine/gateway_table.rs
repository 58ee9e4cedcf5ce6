//! The copy of the gateways' names that the nodes store, for a rebuild of the controllers.

use qblock_protocol::{GatewayTable, Role};

use super::{Command, StateMachine};

impl Command {
    pub(super) fn may_change_gateway_table(&self) -> bool {
        matches!(
            self,
            Self::SetGatewayPresence { .. } | Self::AdministerAs { .. } | Self::PlaceGroups { .. }
        )
    }
}

impl StateMachine {
    /// Empty controllers issue no revision, which could hide their loss.
    pub(super) fn update_gateway_table(&mut self) {
        if self.are_groups_placed() && self.check_not_lost().is_ok() {
            self.publish_gateway_table(GatewayTable {
                names: self.list_known_gateway_names(),
                stopped_names: self.stopped_gateway_names.clone(),
                ..self.cluster().gateways().value.clone()
            });
        }
    }

    /// Publishes `table` unless it is unchanged.
    pub(super) fn publish_gateway_table(&mut self, mut table: GatewayTable) {
        table.former_claims.retain(|_, claims| !claims.is_empty());
        if table != self.cluster().gateways().value {
            self.state.publish_gateways(table);
        }
    }

    pub(super) fn restore_gateway_table(&mut self) {
        let GatewayTable { mut names, stopped_names, .. } = self.cluster().gateways().value.clone();
        let revocations = self.cluster().revocations().clone();
        names.retain(|name| !revocations.contains(Role::Gateway, name));
        self.gateway_names = &names - &stopped_names;
        self.stopped_gateway_names = &names & &stopped_names;
        self.end_claims(|claim| {
            claim.is_gateway && revocations.contains(Role::Gateway, &claim.owner.name)
        });
        self.restore_former_claims();
    }
}
