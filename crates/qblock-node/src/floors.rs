//! The absence floors of a node, by volume and group (R5).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::{AttachEpoch, GroupId, VolumeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::floor_defaults::FloorDefaults;

pub(crate) type GroupFloors = BTreeMap<GroupId, AttachEpoch>;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Floors {
    /// The floors that differ from their volume's default. Has an entry for each default.
    groups: BTreeMap<VolumeId, GroupFloors>,
    defaults: FloorDefaults,
}

impl Floors {
    pub fn get_floor(&self, volume_id: VolumeId, group_id: GroupId) -> AttachEpoch {
        let Some(floors) = self.groups.get(&volume_id) else { return AttachEpoch::ZERO };
        floors
            .get(&group_id)
            .copied()
            .unwrap_or_else(|| self.defaults.get_floor(volume_id, group_id))
    }

    pub fn defaults(&self) -> &FloorDefaults {
        &self.defaults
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

    /// Returns `false` only if the group's floor is 0 in all volumes.
    pub fn may_have_floor(&self, group_id: GroupId) -> bool {
        self.defaults.has_default(group_id)
            || self.groups.values().any(|floors| floors.contains_key(&group_id))
    }

    /// Iterates over the volume's floor in each of `group_ids`.
    pub fn iter_volume_floors(
        &self,
        volume_id: VolumeId,
        group_ids: &BTreeSet<GroupId>,
    ) -> impl Iterator<Item = (GroupId, AttachEpoch)> {
        let (floors, get_default) =
            (self.groups.get(&volume_id), self.defaults.bind_volume(volume_id));
        group_ids.iter().map(move |&group_id| {
            let floor = floors.and_then(|floors| floors.get(&group_id).copied());
            (group_id, floor.unwrap_or_else(|| get_default(group_id)))
        })
    }

    /// Returns the volume and group of each stored floor of `group_ids`.
    pub fn list_stored_floors(&self, group_ids: &BTreeSet<GroupId>) -> Vec<(VolumeId, GroupId)> {
        (self.groups.iter())
            .flat_map(|(&volume_id, floors)| floors.keys().map(move |&id| (volume_id, id)))
            .filter(|(_, group_id)| group_ids.contains(group_id))
            .collect()
    }

    /// Returns the volume's stored floors of `group_ids`.
    pub fn select_floors(&self, volume_id: VolumeId, group_ids: &RoaringBitmap) -> GroupFloors {
        (self.groups.get(&volume_id).into_iter().flatten())
            .filter(|(group_id, _)| group_ids.contains(group_id.get()))
            .map(|(&group_id, &floor)| (group_id, floor))
            .collect()
    }

    /// Returns the volumes that have stored floors of `group_ids`, the one with the most first.
    pub fn list_merge_candidates(&self, group_ids: &RoaringBitmap) -> Vec<VolumeId> {
        let volumes = self.groups.iter().map(|(&volume_id, floors)| {
            (volume_id, floors.keys().filter(|group_id| group_ids.contains(group_id.get())).count())
        });
        let mut volumes = Vec::from_iter(volumes.filter(|&(_, floor_count)| floor_count > 0));
        volumes.sort_by_key(|&(_, floor_count)| Reverse(floor_count));
        volumes.into_iter().map(|(volume_id, _)| volume_id).collect()
    }

    /// Lowers the group's floor to 0 in all volumes, without an exception for each.
    pub fn clear_group(&mut self, group_id: GroupId) {
        self.groups.values_mut().for_each(|floors| _ = floors.remove(&group_id));
        self.defaults.exclude_group(group_id);
    }

    pub fn set_floor(&mut self, volume_id: VolumeId, group_id: GroupId, floor: AttachEpoch) {
        if floor == self.defaults.get_floor(volume_id, group_id) {
            self.groups.get_mut(&volume_id).and_then(|floors| floors.remove(&group_id));
        } else {
            self.groups.entry(volume_id).or_default().insert(group_id, floor);
        }
    }

    /// Applies `default` to the groups without a stored floor, except `excluded_ids`. `exceptions`
    /// replaces the stored ones.
    pub fn set_default(
        &mut self,
        volume_id: VolumeId,
        default: AttachEpoch,
        exceptions: Option<GroupFloors>,
        excluded_ids: RoaringBitmap,
    ) {
        let floors = self.groups.entry(volume_id).or_default();
        if let Some(exceptions) = exceptions {
            *floors = exceptions;
        }
        self.defaults.set_floor(volume_id, default, excluded_ids);
    }

    pub fn restore_groups(&mut self, groups: BTreeMap<VolumeId, GroupFloors>) {
        self.groups = groups;
    }

    pub fn restore_defaults(&mut self, defaults: FloorDefaults) {
        self.defaults = defaults;
    }

    pub fn remove_volume(&mut self, volume_id: VolumeId) {
        self.groups.remove(&volume_id);
        self.defaults.remove_volume(volume_id);
    }

    pub fn retain_volumes(&mut self, is_retained: impl Fn(VolumeId) -> bool) {
        self.groups.retain(|&volume_id, _| is_retained(volume_id));
        self.defaults.retain_volumes(is_retained);
    }
}

#[cfg(test)]
mod tests {
    use super::{AttachEpoch, Floors, GroupId, RoaringBitmap, VolumeId};

    const VOLUME_ID: VolumeId = VolumeId::new(1);
    const FLOOR: AttachEpoch = AttachEpoch::new(5);

    fn list_floors(floors: &Floors) -> [u32; 5] {
        [0, 1, 2, 3, 4].map(|index| floors.get_floor(VOLUME_ID, GroupId::new(index)).get())
    }

    /// Raises the floors of groups 0 and 1, and merges all groups but `excluded_ids` at a higher epoch.
    fn merge_floors(excluded_ids: RoaringBitmap) -> Floors {
        let mut floors = Floors::default();
        (0..2).for_each(|index| floors.set_floor(VOLUME_ID, GroupId::new(index), FLOOR));
        let exceptions = floors.select_floors(VOLUME_ID, &excluded_ids);
        floors.set_default(VOLUME_ID, FLOOR.next(), Some(exceptions), excluded_ids);
        floors
    }

    #[test]
    fn merge_stores_floor_of_excluded_group_only_if_it_had_one() {
        let floors = merge_floors([1, 3, 4].into());

        assert_eq!((list_floors(&floors), floors.count_floors()), ([6, 5, 6, 0, 0], 1));
    }

    #[test]
    fn clears_stored_and_default_floor_without_storing_another() {
        let mut floors = merge_floors([1, 3].into());

        (1..3).for_each(|index| floors.clear_group(GroupId::new(index)));

        assert_eq!((list_floors(&floors), floors.count_floors()), ([6, 0, 0, 0, 6], 0));
    }
}
