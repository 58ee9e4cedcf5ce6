//! The snapshots and commands of format version 2.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use qblock_protocol::{Incarnation, LayerId, NodeId, Revision, VolumeId};
use serde::{Deserialize, Serialize};

use super::node::Registration;
use super::open_volumes::OpenVolumeTableV2;
use super::upgrade::UpgradeState;
use super::{CommandResult, StateMachine};
use crate::machine::witness::WitnessTable;
use crate::request::{HoldScope, OpenTarget, ReportOpenVolumes};
use crate::state::{Holder, StateUpdate, StateUpdateV2};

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
    open_volumes: OpenVolumeTableV2,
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
            open_volumes: machine.open_volumes.into(),
            temporary_snapshots: machine.temporary_snapshots,
            upgrade: UpgradeState::for_snapshot(true),
            ..Self::default()
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReportOpenVolumesV2 {
    holder: Holder,
    sequence: u64,
    volume_ids: BTreeSet<VolumeId>,
}

impl StateMachine {
    /// In version 2, a gateway's report also closed its volumes in that gateway's other sessions.
    pub(super) fn set_open_volumes_v2(&mut self, report: ReportOpenVolumesV2, is_gateway: bool) {
        let ReportOpenVolumesV2 { holder, sequence, volume_ids } = report;
        let targets = volume_ids.iter().map(|&volume_id| (volume_id, OpenTarget::Head)).collect();
        let report = ReportOpenVolumes {
            holder: holder.clone(),
            sequence,
            targets,
            origins: BTreeMap::new(),
        };
        let table = &mut self.open_volumes;
        if table.apply_report(&report, is_gateway, self.state.cluster()).is_some() && is_gateway {
            for volume_id in volume_ids {
                table.retain_records(volume_id, |other, _| {
                    other.name != holder.name || *other == holder
                });
            }
        }
    }
}
