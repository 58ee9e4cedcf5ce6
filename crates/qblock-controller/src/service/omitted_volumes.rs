//! The volumes that a forced rebuild did not find, and that returning nodes report.

use std::collections::BTreeMap;

use qblock_protocol::{NodeId, QUORUM_SIZE, Revision, VolumeEntry, VolumeId};

use super::leader::Leader;
use crate::machine::Command;

/// Each node's latest report, with the number of rebuilds that the node knew.
#[derive(Default)]
pub(super) struct OmittedVolumes(BTreeMap<NodeId, (u64, Vec<VolumeEntry>)>);

impl OmittedVolumes {
    pub fn record_report(
        &mut self,
        node_id: NodeId,
        revision: Revision,
        volumes: Vec<VolumeEntry>,
    ) {
        self.0.insert(node_id, (revision.count_rebuilds(), volumes));
    }
}

impl Leader {
    /// Like an unforced rebuild, this needs two members of every group, unless they are lost. One of
    /// them has the latest entry on which a write or a command depends.
    pub fn plan_volume_adoption(&self) -> Option<Command> {
        let (machine, reports) = (self.borrow_machine(), &self.omitted_volumes.borrow().0);
        let state = machine.cluster();
        let mut latest_volumes = BTreeMap::<VolumeId, &VolumeEntry>::new();
        for volume in reports.values().flat_map(|(_, volumes)| volumes) {
            let latest = latest_volumes.entry(volume.volume_id).or_insert(volume);
            if latest.get_version() < volume.get_version() {
                *latest = volume;
            }
        }
        latest_volumes.retain(|_, volume| machine.can_adopt_volume(volume));
        let has_reported = |node_id| {
            (reports.get(&node_id)).is_some_and(|it| it.0 == state.revision().count_rebuilds())
        };
        let is_ready = !latest_volumes.is_empty()
            && state.iter_groups().all(|(_, group)| {
                let awaited_members = (group.members.into_iter()).filter(|&member| {
                    !has_reported(member.node_id) && !state.is_member_lost(member)
                });
                awaited_members.count() < QUORUM_SIZE
            });
        is_ready.then(|| Command::AdoptVolumes(latest_volumes.into_values().cloned().collect()))
    }
}
