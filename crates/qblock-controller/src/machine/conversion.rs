//! The start from the catalog of an earlier format.

use qblock_migration::{ConvertedCatalog, transcode};
use qblock_protocol::{NodeMode, Role, VolumeEntry};

use super::StateMachine;

impl From<ConvertedCatalog> for StateMachine {
    fn from(catalog: ConvertedCatalog) -> Self {
        Self {
            state: catalog.state.into(),
            last_node_id: catalog.last_node_id,
            last_volume_id: catalog.last_volume_id,
            incarnation_floor: catalog.incarnation_floor,
            registrations: transcode(&catalog.registrations),
            unclean_revisions: catalog.unclean_revisions,
            holds: catalog.holds,
            hold_remaining_seconds: catalog.hold_remaining_seconds,
            loss_evidence: catalog.loss_evidence,
            gateway_names: catalog.gateway_names,
            stopped_gateway_names: catalog.stopped_gateway_names,
            temporary_snapshots: catalog.temporary_snapshots,
            released_names: transcode(&catalog.released_names),
            distributed_revision: catalog.distributed_revision,
            authors: transcode(&catalog.authors),
            has_unpublished_entries: true,
            ..Self::default()
        }
    }
}

impl StateMachine {
    pub fn has_unpublished_entries(&self) -> bool {
        self.has_unpublished_entries
    }

    pub(super) fn publish_entries(&mut self) {
        if !std::mem::take(&mut self.has_unpublished_entries) || !self.are_groups_placed() {
            return;
        }
        let state = self.cluster().clone();
        self.state.publish_nodes(state.iter_nodes().cloned().collect());
        self.state.publish_volumes(state.iter_volumes().map(|volume| VolumeEntry::clone(volume)));
        self.state.publish_gateways(state.gateways().value.clone());
        for node in state.iter_nodes().filter(|node| node.mode == NodeMode::Removed) {
            if state.revocations().contains(Role::Node, &node.name) {
                self.state.publish_revocation(Role::Node, &node.name);
            }
        }
    }
}
