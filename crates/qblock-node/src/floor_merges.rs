//! Raises the floors of whole volumes, and stores one default for each instead of a floor per group (R5).
//!
//! A merge stores no floor of a single group. It therefore succeeds however full the journal is.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::{ClusterVersion, GroupId, NodeId, VolumeId, guard};
use roaring::RoaringBitmap;
use tokio::sync::Notify;

use crate::floor_listing::{Fences, ListedKeys, obtain_volume_keys};
use crate::journal::Change;
use crate::replica::Replica;

/// Journal snapshot space per floor. A floor takes about 4 bytes; the cluster state needs the rest.
const SNAPSHOT_BYTES_PER_FLOOR: u64 = 64;
/// Beyond this part of it, the sets of excluded groups are consolidated. One takes at most 8 KiB.
const EXCLUDED_SET_DIVISOR: u64 = 16;
/// One listing takes volumes until it has this many, or this node has this many entries of them.
const MAX_BATCH_VOLUME_COUNT: usize = 1024;
const MAX_BATCH_ENTRY_COUNT: u64 = 1 << 16;

pub(crate) fn get_max_floor_count(replica: &Replica) -> usize {
    (replica.store.get_max_snapshot_bytes() / SNAPSHOT_BYTES_PER_FLOOR) as usize
}

pub(crate) struct FloorMerger {
    replica: Rc<Replica>,
    /// The groups in which a request waits for each volume's floor.
    requests: RefCell<BTreeMap<VolumeId, BTreeSet<GroupId>>>,
    batch_ended: Notify,
}

impl FloorMerger {
    pub fn new(replica: Rc<Replica>) -> Rc<Self> {
        Rc::new(Self { replica, requests: RefCell::default(), batch_ended: Notify::new() })
    }

    /// Queues the volume before all others, and returns at the end of the next batch. That need not
    /// have raised the floor.
    pub async fn request_merge(&self, volume_id: VolumeId, group_id: GroupId) {
        self.requests.borrow_mut().entry(volume_id).or_default().insert(group_id);
        self.replica.events.floors_added.notify_one();
        self.batch_ended.notified().await;
    }

    pub async fn run(self: Rc<Self>) {
        let replica = &*self.replica;
        let floors = || replica.journal.floors();
        let max_count =
            (get_max_floor_count(replica) as f64 * replica.config.floor_merge_fraction) as usize;
        let has_excess_floors = || floors().count_floors() > max_count;
        let min_set_limit =
            (replica.store.get_max_snapshot_bytes() / EXCLUDED_SET_DIVISOR) as usize;
        let mut set_limit = min_set_limit;
        loop {
            let mut has_progressed = false;
            if floors().defaults().count_set_bytes() > set_limit {
                // Afterwards, a set remains only for a group that has had no partner since its merge.
                let mut volume_ids = floors().defaults().iter_volume_ids().collect();
                while !VecDeque::is_empty(&volume_ids) {
                    has_progressed |= self.merge_batch(&mut volume_ids).await;
                }
                set_limit = min_set_limit.max(2 * floors().defaults().count_set_bytes());
            } else if has_excess_floors() {
                let partner_groups = list_partner_groups(replica, &BTreeSet::new());
                let group_ids: RoaringBitmap =
                    partner_groups.values().flatten().map(|it| it.group_id.get()).collect();
                let mut volume_ids = floors().list_merge_candidates(&group_ids).into();
                while {
                    has_progressed |= self.merge_batch(&mut volume_ids).await;
                    !volume_ids.is_empty() && has_excess_floors()
                } {}
            } else if !self.requests.borrow().is_empty() {
                has_progressed = self.merge_batch(&mut VecDeque::new()).await;
            } else {
                replica.events.floors_added.notified().await;
                continue;
            }
            if !has_progressed {
                replica.scheduler.wait_for_interval(replica.config.retry_delay).await;
            }
        }
    }

    /// Merges requested volumes, and then the first of `candidate_ids`, which it removes. Returns whether
    /// that has freed a floor or served a request.
    async fn merge_batch(&self, candidate_ids: &mut VecDeque<VolumeId>) -> bool {
        let replica = &*self.replica;
        let is_batched = replica.cluster.state().cluster_version() >= ClusterVersion::V5;
        let max_volume_count = if is_batched { MAX_BATCH_VOLUME_COUNT } else { 1 };
        let (mut fences, mut requests, mut entry_count) = (Fences::new(), Vec::new(), 0);
        while fences.len() < max_volume_count
            && entry_count < MAX_BATCH_ENTRY_COUNT
            && let Some((volume_id, group_ids)) = (self.requests.borrow_mut().pop_first())
                .or_else(|| Some((candidate_ids.pop_front()?, BTreeSet::new())))
        {
            let volume = replica.cluster.state().get_volume(volume_id).cloned();
            if let Some(volume) = volume.filter(|volume| volume.unclean_epoch.is_some())
                && fences.insert(volume_id, volume.attach_epoch).is_none()
            {
                let layers = replica.store.list_volume_layer_counts(volume_id).into_iter();
                entry_count += layers.map(|(.., it)| u64::from(it.entry_count)).sum::<u64>();
                let is_pending =
                    |&id: &_| replica.journal.get_floor(volume_id, id) < volume.attach_epoch;
                let group_ids = group_ids.into_iter().filter(is_pending);
                requests.extend(group_ids.map(|group_id| (volume_id, group_id)));
            }
        }
        let mut has_progressed = false;
        if !fences.is_empty() {
            let requested_ids = requests.iter().map(|&(_, group_id)| group_id).collect();
            let partner_groups = list_partner_groups(replica, &requested_ids);
            let listed = obtain_volume_keys(replica, fences, &partner_groups).await;
            has_progressed = store_defaults(replica, &partner_groups, &listed)
                || requests.iter().any(|(volume_id, group_id)| {
                    listed.fences.get(volume_id)
                        == Some(&replica.journal.get_floor(*volume_id, *group_id))
                });
        }
        self.batch_ended.notify_waiters();
        has_progressed
    }
}

/// Returns the groups to list from each partner, in ascending order. A silent partner would delay the
/// merge by a call timeout, so it is asked only for those of `requested_ids` that have no other.
fn list_partner_groups(
    replica: &Replica,
    requested_ids: &BTreeSet<GroupId>,
) -> BTreeMap<NodeId, Vec<GroupHeader>> {
    let mut partner_groups = BTreeMap::<_, Vec<_>>::new();
    let is_responsive = |partner_id: &NodeId| !replica.cluster.is_node_suspected(*partner_id);
    for (group_id, group) in replica.groups.borrow().iter() {
        if replica.identity.may_vote(&group) {
            let mut partner_ids = replica.voter.list_voting_partners(&group);
            if !requested_ids.contains(&group_id) || partner_ids.iter().any(is_responsive) {
                partner_ids.retain(|partner_id| is_responsive(partner_id));
            }
            let header = GroupHeader { group_id, group_epoch: group.epoch };
            partner_ids
                .into_iter()
                .for_each(|id| partner_groups.entry(id).or_default().push(header));
        }
    }
    partner_groups
}

/// Raises the floors of the listed groups and volumes whose epochs are unchanged. Returns whether the
/// node then stores fewer floors of single groups.
fn store_defaults(
    replica: &Replica,
    partner_groups: &BTreeMap<NodeId, Vec<GroupHeader>>,
    listed: &ListedKeys,
) -> bool {
    let mut excluded_ids: RoaringBitmap =
        replica.voter.list_local_groups().iter().map(|(group_id, _)| group_id.get()).collect();
    let local_ids = excluded_ids.clone();
    for &header in partner_groups.values().flatten() {
        let index = header.group_id.get();
        if (listed.group_ids.contains(index) || !guard!("R5.merge-omits-unlisted-group"))
            && replica.voter.is_voting_in(header)
        {
            excluded_ids.remove(index);
        }
    }
    // This includes a node without an incarnation, which does not know its groups.
    if excluded_ids == local_ids {
        return false;
    }
    let previous_count = replica.journal.floors().count_floors();
    for (&volume_id, &floor) in &listed.fences {
        let volume = replica.voter.check_fence(volume_id, floor);
        if volume.is_ok_and(|volume| volume.unclean_epoch.is_some()) {
            let exceptions = replica.journal.floors().select_floors(volume_id, &excluded_ids);
            let excluded_ids = excluded_ids.clone();
            let change = Change::MergedFloor { volume_id, floor, exceptions, excluded_ids };
            replica.journal.append(change);
            replica.counters.borrow_mut().merged_floor_count += 1;
        }
    }
    replica.journal.floors().count_floors() < previous_count
}
