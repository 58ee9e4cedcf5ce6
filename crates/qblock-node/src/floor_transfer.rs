//! The absence floors of the groups that a node joins or leaves (R8).

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join;
use qblock_protocol::message::block::VoteError;
use qblock_protocol::message::floor::{FloorList, ListFloors, VolumeFloors};
use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::{AttachEpoch, ClusterVersion, GroupId, NodeId, VolumeId, guard};
use qblock_quorum::CallError;

use crate::floor_merges::get_max_floor_count;
use crate::journal::Change;
use crate::repair::find_settled_groups;
use crate::replica::Replica;

/// What a remaining member reports about a batch of groups, before any of their entries.
#[derive(Default)]
pub(crate) struct SourceFloors {
    /// The groups that need no listing of their unsettled entries.
    pub settled_group_ids: BTreeSet<GroupId>,
    volumes: BTreeMap<VolumeId, VolumeFloors>,
    /// If unset, as at cluster version 4, those listings supply the floors, and the fences count as 0.
    is_complete: bool,
}

impl SourceFloors {
    /// Merges the member's newer cluster state.
    async fn fetch_floors(
        replica: &Replica,
        source_id: NodeId,
        headers: &[GroupHeader],
    ) -> Result<Self, CallError> {
        let cluster = &replica.cluster;
        let request =
            ListFloors { known_revision: cluster.state().revision(), groups: headers.to_vec() };
        let group_ids = Vec::from_iter(headers.iter().map(|header| header.group_id));
        let connection = cluster.connect_node(source_id)?;
        let FloorList { update, settled_group_ids, volumes } =
            cluster.call_with_state(&connection, &request, &group_ids, &[]).await?;
        cluster.merge_state(update);
        Ok(Self { settled_group_ids, volumes, is_complete: true })
    }

    /// Takes the floors from the listing of a group's unsettled entries.
    pub fn add_group_floors(&mut self, group_id: GroupId, floors: Vec<(VolumeId, AttachEpoch)>) {
        for (volume_id, floor) in floors.into_iter().filter(|_| !self.is_complete) {
            self.volumes.entry(volume_id).or_default().exceptions.insert(group_id, floor);
        }
    }

    pub fn get_floor(&self, volume_id: VolumeId, group_id: GroupId) -> AttachEpoch {
        self.volumes.get(&volume_id).map_or(AttachEpoch::ZERO, |it| it.get_floor(group_id))
    }
}

/// Asks both remaining members. Groups without floors and unsettled entries take one round trip.
pub(crate) async fn fetch_source_floors(
    replica: &Replica,
    source_ids: [NodeId; 2],
    headers: &[GroupHeader],
) -> Result<[SourceFloors; 2], CallError> {
    let [first, second] = source_ids.map(|id| find_settled_groups(replica, id, headers));
    let settled_ids: [_; 2] = try_join(first, second).await?.into();
    if replica.cluster.state().cluster_version() >= ClusterVersion::V5
        && settled_ids.iter().any(|group_ids| group_ids.len() < headers.len())
        && replica.cluster.state().iter_volumes().any(|volume| volume.unclean_epoch.is_some())
    {
        let [first, second] = source_ids.map(|id| SourceFloors::fetch_floors(replica, id, headers));
        return Ok(try_join(first, second).await?.into());
    }
    Ok(settled_ids
        .map(|settled_group_ids| SourceFloors { settled_group_ids, ..Default::default() }))
}

/// The floors that a joining node must store.
///
/// It needs none that both members' fences have reached. It takes an entry for each key that either of
/// them has afterwards, and no other key can then receive a ballot that such a floor would outrank.
pub(crate) struct RequiredFloors<'a> {
    sources: &'a [SourceFloors; 2],
    /// The lower fence of each volume that has a floor above it.
    fences: BTreeMap<VolumeId, AttachEpoch>,
}

impl<'a> RequiredFloors<'a> {
    pub fn new(sources: &'a [SourceFloors; 2]) -> Self {
        let volumes = sources.iter().flat_map(|source| &source.volumes);
        let fences = volumes.filter_map(|(&volume_id, floors)| {
            let [first, second] = (sources.each_ref()).map(|source| {
                source.volumes.get(&volume_id).map_or(AttachEpoch::ZERO, |it| it.fence)
            });
            let fence =
                guard!("R8.floor-above-either-fence", first.min(second), else first.max(second));
            let mut floors = floors.exceptions.values().chain([&floors.floor]);
            floors.any(|&floor| floor > fence).then_some((volume_id, fence))
        });
        Self { sources, fences: fences.collect() }
    }

    pub fn list_floors(&self, group_id: GroupId) -> BTreeMap<VolumeId, AttachEpoch> {
        let floors = self.fences.iter().filter_map(|(&volume_id, &fence)| {
            let [first, second] =
                self.sources.each_ref().map(|it| it.get_floor(volume_id, group_id));
            Some((volume_id, first.max(second))).filter(|&(_, floor)| floor > fence)
        });
        floors.collect()
    }
}

pub(crate) async fn handle_list_floors(
    replica: &Replica,
    ListFloors { known_revision, groups }: ListFloors,
) -> Result<FloorList, VoteError> {
    let (mut group_ids, mut settled_group_ids) = (BTreeSet::new(), BTreeSet::new());
    for header @ GroupHeader { group_id, .. } in groups {
        match replica.voter.check_group(header) {
            Err(error @ (VoteError::NodeBehind | VoteError::Invalid(_))) => return Err(error),
            Ok(()) if replica.store.get_group_counts(group_id).pending_count == 0 => {
                settled_group_ids.insert(group_id);
            }
            _ => {}
        }
        group_ids.insert(group_id);
    }
    let list = {
        let (state, floors) = (replica.cluster.state(), replica.journal.floors());
        let volumes = state.iter_volumes().filter(|it| it.unclean_epoch.is_some()).map(|volume| {
            let mut floors = floors.iter_volume_floors(volume.volume_id, &group_ids).peekable();
            let floor = floors.peek().map_or(AttachEpoch::ZERO, |&(_, floor)| floor);
            let exceptions = floors.filter(|&(_, other)| other != floor).collect();
            (volume.volume_id, VolumeFloors { fence: volume.attach_epoch, floor, exceptions })
        });
        let (volumes, update) = (volumes.collect(), state.create_update(known_revision));
        FloorList { update, settled_group_ids, volumes }
    };
    replica.log.wait_until_all_durable().await;
    Ok(list)
}

pub(crate) fn has_floor_space(replica: &Replica) -> bool {
    replica.journal.floors().count_floors() < get_max_floor_count(replica)
}

/// Replaces the absence floors of a group in which this node does not vote.
pub(crate) fn replace_floors(
    replica: &Replica,
    group_id: GroupId,
    mut floors: BTreeMap<VolumeId, AttachEpoch>,
) {
    let state = replica.cluster.state();
    floors.retain(|&id, _| state.get_volume(id).is_some_and(|it| it.unclean_epoch.is_some()));
    if state.cluster_version() < ClusterVersion::V5 {
        for (volume_id, _) in replica.journal.floors().iter_volumes() {
            floors.entry(volume_id).or_default();
        }
    } else if replica.journal.floors().may_have_floor(group_id) && guard!("R8.clear-own-floors") {
        replica.journal.append(Change::ClearedFloors(group_id));
        replica.events.floors_added.notify_one();
    }
    for (volume_id, floor) in floors {
        if floor != replica.journal.get_floor(volume_id, group_id) {
            replica.journal.append(Change::Floor { volume_id, group_id, floor });
            replica.events.floors_added.notify_one();
        }
    }
}

/// Frees the journal space of the groups that this node has left.
pub(crate) fn drop_floors(replica: &Replica, group_ids: &BTreeSet<GroupId>) {
    let stored = replica.journal.floors().list_stored_floors(group_ids);
    for (volume_id, group_id) in stored {
        let floor = replica.journal.floors().defaults().get_floor(volume_id, group_id);
        replica.journal.append(Change::Floor { volume_id, group_id, floor });
    }
}

#[cfg(test)]
mod tests {
    use super::{AttachEpoch, GroupId, RequiredFloors, SourceFloors, VolumeFloors, VolumeId};

    const VOLUME_ID: VolumeId = VolumeId::new(1);

    /// Takes a member's fence and its floor in group 0. It has no floor in the other groups.
    fn create_source((fence, floor): (u32, u32)) -> SourceFloors {
        let (fence, exceptions) =
            (AttachEpoch::new(fence), [(GroupId::ZERO, AttachEpoch::new(floor))]);
        let floors =
            VolumeFloors { fence, floor: AttachEpoch::ZERO, exceptions: exceptions.into() };
        SourceFloors { volumes: [(VOLUME_ID, floors)].into(), ..SourceFloors::default() }
    }

    #[test]
    fn requires_highest_floor_unless_both_fences_have_reached_it() {
        let cases = [[(5, 5), (5, 3)], [(7, 5), (5, 0)], [(5, 5), (3, 3)], [(0, 0), (5, 5)]];

        let floors = cases.map(|case| {
            let sources = case.map(create_source);
            let required = RequiredFloors::new(&sources);
            assert!(required.list_floors(GroupId::new(1)).is_empty(), "case={case:?}");
            required.list_floors(GroupId::ZERO).get(&VOLUME_ID).map(|floor| floor.get())
        });

        assert_eq!(floors, [None, None, Some(5), Some(5)]);
    }
}
