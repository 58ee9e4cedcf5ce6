//! The conversion of a controller's whole state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qblock_protocol::message::control::HoldScope;
use qblock_protocol::{
    ClaimState, Holder, Incarnation, LayerId, NodeId, Revision, StateUpdate, VolumeId,
};

use super::{convert_update, transcode};
use crate::machine::{Authors, NameRelease, Registration, StateMachine};
use crate::state::{self, GatewayTable, Revised};

/// The fields are those of the controllers' state machine. Use [`transcode`] on the frozen ones.
///
/// The results of earlier commands are gone, because no caller outlasts the upgrade.
pub struct ConvertedCatalog {
    /// Its entries differ from the nodes' conversions of the same revisions. A leader must publish
    /// them again, once it knows that its state is current.
    pub state: StateUpdate,
    pub last_node_id: NodeId,
    pub last_volume_id: VolumeId,
    pub incarnation_floor: Incarnation,
    pub registrations: BTreeMap<NodeId, Registration>,
    pub unclean_revisions: BTreeMap<VolumeId, Revision>,
    pub holds: BTreeMap<HoldScope, u64>,
    pub hold_remaining_seconds: BTreeMap<HoldScope, u64>,
    pub loss_evidence: Option<String>,
    pub gateway_names: BTreeSet<String>,
    pub stopped_gateway_names: BTreeSet<String>,
    pub temporary_snapshots: BTreeMap<(VolumeId, LayerId), Holder>,
    pub released_names: BTreeMap<String, NameRelease>,
    pub distributed_revision: Revision,
    pub authors: Authors,
}

pub(crate) fn convert_catalog(mut machine: StateMachine) -> ConvertedCatalog {
    let revision = machine.cluster().revision();
    machine.publish_configured_quotas();
    machine.publish_removals();
    // Those two steps must not use up a revision, which could hide a rollback of the controllers.
    let mut update = state::StateUpdate { revision, ..machine.cluster().clone().into() };
    update.nodes.iter_mut().for_each(|node| node.revision = node.revision.min(revision));
    update.revocations.iter_mut().for_each(|set| set.revision = set.revision.min(revision));
    update.gateways = Some(Revised { revision, value: create_gateway_table(&machine) });
    let mut state = convert_update(update, Some(&machine));
    if let Some(gateways) = &mut state.gateways {
        gateways.value.stopped_names = machine.stopped_gateway_names.clone();
    }
    inherit_former_claims(&mut state);
    ConvertedCatalog {
        state,
        gateway_names: machine.gateway_names,
        stopped_gateway_names: machine.stopped_gateway_names,
        last_node_id: machine.last_node_id,
        last_volume_id: machine.last_volume_id,
        incarnation_floor: machine.incarnation_floor,
        registrations: machine.registrations,
        unclean_revisions: machine.unclean_revisions,
        holds: transcode(&machine.holds),
        hold_remaining_seconds: transcode(&machine.hold_remaining_seconds),
        loss_evidence: machine.loss_evidence,
        temporary_snapshots: transcode(&machine.temporary_snapshots),
        released_names: machine.released_names,
        distributed_revision: machine.distributed_revision,
        authors: machine.authors,
    }
}

/// The published table is limited in size, and can have records that have ended.
fn create_gateway_table(machine: &StateMachine) -> GatewayTable {
    let former_names =
        machine.open_volumes.iter_all_records().filter_map(|(session, id, record)| {
            let name = record.former_name.as_ref()?;
            let is_unlocked = machine.state.find_volume(name).is_some_and(|volume| {
                volume.unlocked_layer_id.is_some()
                    && !volume.former_user_names.contains(&session.name)
            });
            (!is_unlocked).then(|| ((id, session.clone()), name.clone()))
        });
    GatewayTable { names: machine.list_known_gateway_names(), former_names: former_names.collect() }
}

/// Moves the claims on each name that is in use again to its volume (W4).
fn inherit_former_claims(state: &mut StateUpdate) {
    let Some(gateways) = &mut state.gateways else { return };
    for volume in &mut state.volumes {
        for claim in gateways.value.former_claims.remove(&volume.name).unwrap_or_default() {
            let claims = &mut Arc::make_mut(volume).claims;
            match claims.iter_mut().find(|other| other.owner.name == claim.owner.name) {
                Some(other) if other.state == ClaimState::Locked => other.target = claim.target,
                Some(other) => *other = claim,
                None => claims.push(claim),
            }
        }
    }
}
