//! The snapshots of format version 2.
//!
//! A type that is imported here has the same encoding in both versions. Copy it into this module
//! before changing it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use qblock_protocol::message::control::HoldScope;
use qblock_protocol::{
    Holder, Incarnation, LayerId, NodeId, Revision, StateUpdate, StateUpdateV2, VolumeId,
};
use serde::Deserialize;

use super::node::Registration;
use super::open_volumes::OpenVolumeTable;
use super::{CommandResult, StateMachine};
use crate::witness::WitnessTable;

#[derive(Deserialize)]
pub(crate) struct StateMachineV2 {
    state: StateUpdateV2,
    last_node_id: NodeId,
    last_volume_id: VolumeId,
    incarnation_floor: Incarnation,
    registrations: BTreeMap<NodeId, Registration>,
    witnesses: WitnessTable,
    transfers: BTreeMap<VolumeId, String>,
    unclean_revisions: BTreeMap<VolumeId, Revision>,
    holds: BTreeMap<HoldScope, u64>,
    results: BTreeMap<u64, CommandResult>,
    result_order: VecDeque<u64>,
    loss_evidence: Option<String>,
    gateway_names: BTreeSet<String>,
    open_volumes: OpenVolumeTable,
    temporary_snapshots: BTreeMap<(VolumeId, LayerId), Holder>,
}

impl From<StateMachineV2> for StateMachine {
    fn from(machine: StateMachineV2) -> Self {
        Self {
            state: StateUpdate::from(machine.state).into(),
            last_node_id: machine.last_node_id,
            last_volume_id: machine.last_volume_id,
            incarnation_floor: machine.incarnation_floor,
            registrations: machine.registrations,
            witnesses: machine.witnesses,
            transfers: machine.transfers,
            unclean_revisions: machine.unclean_revisions,
            holds: machine.holds,
            results: machine.results,
            result_order: machine.result_order,
            loss_evidence: machine.loss_evidence,
            gateway_names: machine.gateway_names,
            open_volumes: machine.open_volumes,
            temporary_snapshots: machine.temporary_snapshots,
            ..Self::default()
        }
    }
}
