//! The absence floors of a node, by volume and group (R5).

use std::collections::BTreeMap;

use qblock_protocol::{AttachEpoch, GroupId, VolumeId};
use serde::{Deserialize, Serialize};

pub(crate) type GroupFloors = BTreeMap<GroupId, AttachEpoch>;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Floors {
    /// The floors that differ from their volume's default. Has an entry for each default.
    groups: BTreeMap<VolumeId, GroupFloors>,
    /// A snapshot has them as the changes that follow the contents.
    #[serde(skip)]
    defaults: BTreeMap<VolumeId, AttachEpoch>,
}

impl Floors {
    pub fn get_floor(&self, volume_id: VolumeId, group_id: GroupId) -> AttachEpoch {
        let Some(floors) = self.groups.get(&volume_id) else { return AttachEpoch::ZERO };
        floors.get(&group_id).copied().unwrap_or_else(|| self.get_default(volume_id))
    }

    pub fn get_default(&self, volume_id: VolumeId) -> AttachEpoch {
        self.defaults.get(&volume_id).copied().unwrap_or_default()
    }

    pub fn iter_defaults(&self) -> impl Iterator<Item = (VolumeId, AttachEpoch)> {
        self.defaults.iter().map(|(&volume_id, &floor)| (volume_id, floor))
    }

    /// Iterates over the volumes that may have a floor, with the number of their stored floors.
    pub fn iter_volumes(&self) -> impl Iterator<Item = (VolumeId, usize)> {
        self.groups.iter().map(|(&volume_id, floors)| (volume_id, floors.len()))
    }

    /// Counts the floors of single groups. The catalog bounds the number of defaults.
    pub fn count_floors(&self) -> usize {
        self.iter_volumes().map(|(_, floor_count)| floor_count).sum()
    }

    /// Returns the group's floors in ascending order of their volumes.
    pub fn list_floors(&self, group_id: GroupId) -> Vec<(VolumeId, AttachEpoch)> {
        (self.groups.keys().map(|&volume_id| (volume_id, self.get_floor(volume_id, group_id))))
            .filter(|&(_, floor)| floor > AttachEpoch::ZERO)
            .collect()
    }

    pub fn set_floor(&mut self, volume_id: VolumeId, group_id: GroupId, floor: AttachEpoch) {
        if floor == self.get_default(volume_id) {
            self.groups.get_mut(&volume_id).and_then(|floors| floors.remove(&group_id));
        } else {
            self.groups.entry(volume_id).or_default().insert(group_id, floor);
        }
    }

    /// Applies `default` to the groups without a stored floor. `exceptions` replaces the stored ones.
    pub fn set_default(
        &mut self,
        volume_id: VolumeId,
        default: AttachEpoch,
        exceptions: Option<GroupFloors>,
    ) {
        let floors = self.groups.entry(volume_id).or_default();
        if let Some(exceptions) = exceptions {
            *floors = exceptions;
        }
        self.defaults.insert(volume_id, default);
    }

    pub fn remove_volume(&mut self, volume_id: VolumeId) {
        self.groups.remove(&volume_id);
        self.defaults.remove(&volume_id);
    }

    pub fn retain_volumes(&mut self, is_retained: impl Fn(VolumeId) -> bool) {
        self.groups.retain(|&volume_id, _| is_retained(volume_id));
        self.defaults.retain(|&volume_id, _| is_retained(volume_id));
    }
}
