//! The absence floors that apply to all of a volume's groups, except for a set of excluded ones (R5).
//!
//! A node cannot raise a floor in a group whose partners are both down. Those groups are the same
//! for all volumes, so each set of them is stored once.

use std::collections::BTreeMap;

use qblock_protocol::{AttachEpoch, GroupId, VolumeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FloorDefaults {
    /// The latest first. A group has the floor of the first default that does not exclude it.
    volumes: BTreeMap<VolumeId, Vec<DefaultFloor>>,
    excluded_sets: BTreeMap<u32, RoaringBitmap>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct DefaultFloor {
    floor: AttachEpoch,
    /// A key of `excluded_sets`.
    set_id: u32,
}

impl FloorDefaults {
    pub fn get_floor(&self, volume_id: VolumeId, group_id: GroupId) -> AttachEpoch {
        (self.volumes.get(&volume_id).into_iter().flatten())
            .find(|default| !self.excluded_sets[&default.set_id].contains(group_id.get()))
            .map_or(AttachEpoch::ZERO, |default| default.floor)
    }

    /// Returns [`Self::get_floor`] for many groups of one volume.
    pub fn bind_volume(&self, volume_id: VolumeId) -> impl Fn(GroupId) -> AttachEpoch {
        let defaults: Vec<_> = (self.volumes.get(&volume_id).into_iter().flatten())
            .map(|default| (default.floor, &self.excluded_sets[&default.set_id]))
            .collect();
        move |group_id| {
            let default = defaults.iter().find(|(_, set)| !set.contains(group_id.get()));
            default.map_or(AttachEpoch::ZERO, |&(floor, _)| floor)
        }
    }

    /// Returns whether a default of any volume applies to the group.
    pub fn has_default(&self, group_id: GroupId) -> bool {
        self.excluded_sets.values().any(|set| !set.contains(group_id.get()))
    }

    pub fn iter_volume_ids(&self) -> impl Iterator<Item = VolumeId> {
        self.volumes.keys().copied()
    }

    pub fn count_set_bytes(&self) -> usize {
        self.excluded_sets.values().map(RoaringBitmap::serialized_size).sum()
    }

    /// Excludes the group from all present defaults.
    pub fn exclude_group(&mut self, group_id: GroupId) {
        self.excluded_sets.values_mut().for_each(|set| _ = set.insert(group_id.get()));
    }

    /// Sets the floor of every group that is not in `excluded_ids`.
    pub fn set_floor(
        &mut self,
        volume_id: VolumeId,
        floor: AttachEpoch,
        excluded_ids: RoaringBitmap,
    ) {
        let mut remaining_ids = excluded_ids.clone();
        let set_id = self.insert_set(excluded_ids);
        let defaults = self.volumes.entry(volume_id).or_default();
        defaults.retain(|default| {
            let previous_count = remaining_ids.len();
            remaining_ids &= &self.excluded_sets[&default.set_id];
            remaining_ids.len() < previous_count
        });
        defaults.insert(0, DefaultFloor { floor, set_id });
        self.remove_unused_sets();
    }

    pub fn retain_volumes(&mut self, is_retained: impl Fn(VolumeId) -> bool) {
        self.volumes.retain(|&volume_id, _| is_retained(volume_id));
        self.remove_unused_sets();
    }

    pub fn remove_volume(&mut self, volume_id: VolumeId) {
        if self.volumes.remove(&volume_id).is_some() {
            self.remove_unused_sets();
        }
    }

    fn insert_set(&mut self, group_ids: RoaringBitmap) -> u32 {
        let is_usable = |set_id: &u32| self.excluded_sets.get(set_id) == Some(&group_ids);
        let set_id = (self.excluded_sets.keys().copied().find(is_usable))
            .unwrap_or_else(|| self.excluded_sets.keys().next_back().map_or(0, |last| last + 1));
        self.excluded_sets.insert(set_id, group_ids);
        set_id
    }

    fn remove_unused_sets(&mut self) {
        self.excluded_sets.retain(|&set_id, _| {
            self.volumes.values().flatten().any(|default| default.set_id == set_id)
        });
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::{AttachEpoch, FloorDefaults, GroupId, RoaringBitmap, VolumeId};

    #[test]
    fn changes_floor_of_exactly_those_groups_that_are_not_excluded() {
        let (mut defaults, mut rng) = (FloorDefaults::default(), SmallRng::seed_from_u64(1));
        let mut expected = [[AttachEpoch::ZERO; 4]; 3];
        for floor in (1..2000).map(AttachEpoch::new) {
            let volume_index = rng.random_range(0..3);
            let excluded_ids: RoaringBitmap = (0..4).filter(|_| rng.random_bool(0.7)).collect();
            for group_index in (0..4).filter(|&index| !excluded_ids.contains(index)) {
                expected[volume_index as usize][group_index as usize] = floor;
            }

            defaults.set_floor(VolumeId::new(volume_index), floor, excluded_ids);
            if let group_index @ 0..4 = rng.random_range(0..40) {
                expected.iter_mut().for_each(|it| it[group_index as usize] = AttachEpoch::ZERO);
                defaults.exclude_group(GroupId::new(group_index));
            }

            let actual = [0, 1, 2].map(VolumeId::new).map(|volume_id| {
                let group_ids = [0, 1, 2, 3].map(GroupId::new);
                let floors = group_ids.map(|group_id| defaults.get_floor(volume_id, group_id));
                assert_eq!(floors, group_ids.map(defaults.bind_volume(volume_id)), "floor={floor}");
                floors
            });
            assert_eq!(actual, expected, "floor={floor}");
            assert!(defaults.volumes.values().all(|floors| floors.len() <= 5), "floor={floor}");
        }
    }

    #[test]
    fn stores_set_once_and_frees_it_with_its_last_volume() {
        let (mut defaults, floor) = (FloorDefaults::default(), AttachEpoch::new(1));
        let (excluded_ids, volume_ids) = (RoaringBitmap::from([1, 2]), [1, 2].map(VolumeId::new));
        for volume_id in volume_ids {
            defaults.set_floor(volume_id, floor, excluded_ids.clone());
        }

        for volume_id in volume_ids {
            assert_eq!(defaults.count_set_bytes(), excluded_ids.serialized_size());
            defaults.remove_volume(volume_id);
        }

        assert_eq!(defaults.count_set_bytes(), 0);
    }
}
