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

    /// Returns the volumes that have floors of single groups, the one with the most first.
    pub fn list_merge_candidates(&self) -> Vec<VolumeId> {
        let mut volumes = Vec::from_iter(self.iter_volumes().filter(|&(_, count)| count > 0));
        volumes.sort_by_key(|&(_, floor_count)| Reverse(floor_count));
        volumes.into_iter().map(|(volume_id, _)| volume_id).collect()
    }

    /// Returns the exceptions with which the default `floor` changes only the floors of `raised_ids`
    /// among `group_ids`, or `None` if that would store no fewer floors. It excludes `excluded_ids`.
    pub fn plan_merge(
        &self,
        volume_id: VolumeId,
        floor: AttachEpoch,
        group_ids: impl Iterator<Item = GroupId>,
        raised_ids: &BTreeSet<GroupId>,
        excluded_ids: &RoaringBitmap,
    ) -> Option<GroupFloors> {
        for &group_id in raised_ids {
            assert!(!excluded_ids.contains(group_id.get()), "group_id={group_id} is excluded");
            let previous = self.get_floor(volume_id, group_id);
            assert!(previous <= floor, "group_id={group_id} previous={previous} floor={floor}");
        }
        let get_new_default = |group_id: GroupId| match excluded_ids.contains(group_id.get()) {
            true => self.defaults.get_floor(volume_id, group_id),
            false => floor,
        };
        let exceptions: GroupFloors = group_ids
            .map(|group_id| (group_id, self.get_floor(volume_id, group_id)))
            .filter(|(group_id, previous)| {
                *previous != get_new_default(*group_id) && !raised_ids.contains(group_id)
            })
            .collect();
        (exceptions.len() < self.groups.get(&volume_id)?.len()).then_some(exceptions)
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

    /// Raises the floors of groups 0 and 1, and plans a merge among groups 0 to 4.
    fn merge_floors(raised_indexes: &[u32], excluded_ids: RoaringBitmap) -> Option<[u32; 5]> {
        let (mut floors, group_ids) = (Floors::default(), [0, 1, 2, 3, 4].map(GroupId::new));
        group_ids[..2].iter().for_each(|&group_id| floors.set_floor(VOLUME_ID, group_id, FLOOR));
        let raised_ids = raised_indexes.iter().copied().map(GroupId::new).collect();
        let exceptions = floors.plan_merge(
            VOLUME_ID,
            FLOOR,
            group_ids.into_iter(),
            &raised_ids,
            &excluded_ids,
        )?;
        floors.set_default(VOLUME_ID, FLOOR, Some(exceptions), excluded_ids);
        Some(group_ids.map(|group_id| floors.get_floor(VOLUME_ID, group_id).get()))
    }

    #[test]
    fn merge_keeps_floor_of_group_that_was_not_raised() {
        assert_eq!(merge_floors(&[2, 4], [].into()), Some([5, 5, 5, 0, 5]));
    }

    #[test]
    fn refuses_merge_that_stores_no_fewer_floors() {
        assert_eq!(merge_floors(&[2], [].into()), None);
    }

    #[test]
    fn merge_stores_floor_of_excluded_group_only_if_it_had_one() {
        assert_eq!(merge_floors(&[2], [1, 3, 4].into()), Some([5, 5, 5, 0, 0]));
    }
}
