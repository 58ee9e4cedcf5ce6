//! The snapshots and commands of format version 1.
//!
//! Controllers take their snapshots at different log positions. Their states agree only if a
//! replayed command has exactly the effect that it had in version 1.

use std::collections::{BTreeMap, VecDeque};

use qblock_protocol::message::control::{AdminCommand, Administer, HoldScope};
use qblock_protocol::{
    AttachEpoch, Incarnation, NodeId, Revision, StateUpdate, StateUpdateV1, VolumeId,
};
use serde::{Deserialize, Serialize};

use super::node::Registration;
use super::{AdminRequest, CommandResult, StateMachine};
use crate::witness::WitnessTable;

#[derive(Deserialize)]
pub(crate) struct StateMachineV1 {
    state: StateUpdateV1,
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
}

impl From<StateMachineV1> for StateMachine {
    fn from(machine: StateMachineV1) -> Self {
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
            ..Self::default()
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AdminRequestV1 {
    request_id: u64,
    command: AdminCommand,
    unix_seconds: u64,
    silent_attachment: Option<(VolumeId, AttachEpoch)>,
}

impl From<AdminRequestV1> for AdminRequest {
    fn from(request: AdminRequestV1) -> Self {
        let AdminRequestV1 { request_id, command, unix_seconds, silent_attachment } = request;
        let request = Administer { request_id, command, pool: None };
        Self { request, unix_seconds, silent_attachment }
    }
}
