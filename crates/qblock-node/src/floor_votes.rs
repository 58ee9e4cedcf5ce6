//! Absence floors: one journal entry resolves all unwritten blocks of a volume in a group (R5).
//!
//! Before they fill the journal, the node raises a volume's floor in all groups and stores it once.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::future::select_ok;
use futures::{StreamExt, stream};
use qblock_protocol::message::block::{RaiseFloor, VoteError, VoteHeader, VoteResult};
use qblock_protocol::message::repair::{Entry, GroupHeader, Selection};
use qblock_protocol::{AttachEpoch, Ballot, GroupEntry, GroupId, VolumeId};
use qblock_store::{LogSequence, WriteError};
use roaring::RoaringBitmap;
use tokio::task::spawn_local;
use tokio::time::timeout;

use crate::journal::Change;
use crate::repair::apply_partner_listing;
use crate::replica::Replica;
use crate::voted_sequences::VoteScope;

/// Journal snapshot space per floor. A floor takes about 4 bytes; the cluster state needs the rest.
const SNAPSHOT_BYTES_PER_FLOOR: u64 = 64;
/// The sets of groups that merges exclude may take this part of it. One takes at most 8 KiB.
const EXCLUDED_SET_DIVISOR: u64 = 16;
const CONCURRENT_GROUP_COUNT: usize = 32;

pub(crate) async fn handle_raise_floor(
    replica: &Rc<Replica>,
    request: RaiseFloor,
) -> VoteResult<()> {
    if needs_floor(replica, request.header)? {
        // A caller whose timeout expires closes its connection, so the refusal must come earlier. The
        // task continues, so that a retry succeeds even if the partner's disk is slower than that.
        let task = spawn_local(raise_floor(Rc::clone(replica), request.header));
        let Ok(Ok(result)) = timeout(replica.config.cluster.call_timeout / 2, task).await else {
            return Err(create_refusal(replica, request.header));
        };
        result?;
    }
    let scope = VoteScope::Group(request.header.group_id);
    Ok(replica.voter.cast_vote(LogSequence::default(), scope, ()).await)
}

async fn raise_floor(replica: Rc<Replica>, header: VoteHeader) -> Result<(), VoteError> {
    let VoteHeader { group_id, volume_id, attach_epoch, .. } = header;
    if !obtain_partner_keys(&replica, header).await {
        return Err(create_refusal(&replica, header));
    }
    if needs_floor(&replica, header)? {
        replica.events.floors_added.notify_one();
        if !has_floor_space(&replica) {
            return Err(VoteError::FloorOutOfSpace);
        }
        replica.journal.append(Change::Floor { volume_id, group_id, floor: attach_epoch });
        replica.counters.borrow_mut().raised_floor_count += 1;
    }
    Ok(())
}

fn create_refusal(replica: &Replica, header: VoteHeader) -> VoteError {
    replica.voter.check_header(header).err().unwrap_or(VoteError::Abstained)
}

/// Refuses a volume without an unclean mark, whose floor nothing would ever drop.
fn needs_floor(replica: &Replica, header: VoteHeader) -> Result<bool, VoteError> {
    if replica.voter.check_header(header)?.unclean_epoch.is_none() {
        return Err(replica
            .voter
            .create_sender_behind(Some(header.group_id), Some(header.volume_id)));
    }
    Ok(replica.journal.get_floor(header.volume_id, header.group_id) < header.attach_epoch)
}

/// Gives this node an entry for each reachable key for which one fenced partner has one. Returns
/// whether that succeeded.
async fn obtain_partner_keys(replica: &Replica, header: VoteHeader) -> bool {
    let VoteHeader { group_id, group_epoch, volume_id, attach_epoch } = header;
    let Some(group) = replica.voter.get_voting_group(group_id) else { return false };
    let selection = Selection::Volume { volume_id, attach_epoch };
    let attempts = replica.voter.list_voting_partners(&group).into_iter().map(|partner_id| {
        let group = GroupHeader { group_id, group_epoch };
        Box::pin(apply_partner_listing(replica, partner_id, group, selection, |entry, _| {
            obtain_entry(replica, entry)
        }))
    });
    select_ok(attempts).await.is_ok()
}

/// The partner may have dropped the layers that one of its committed records hides. Installing that
/// record makes them unreachable here too, so that the floor never votes them absent.
fn obtain_entry(replica: &Replica, entry: &Entry) -> Result<(), WriteError> {
    replica.entries.apply_partner_entry(entry)?;
    if replica.entries.lacks_entry(entry.key) {
        replica.store.prepare(
            entry.key,
            Ballot::ZERO,
            replica.entries.get_block_state(entry.key),
        )?;
    }
    Ok(())
}

fn get_max_floor_count(replica: &Replica) -> usize {
    (replica.store.get_max_snapshot_bytes() / SNAPSHOT_BYTES_PER_FLOOR) as usize
}

pub(crate) fn has_floor_space(replica: &Replica) -> bool {
    replica.journal.floors().count_floors() < get_max_floor_count(replica)
}

/// Replaces the absence floors of a group in which this node does not vote (R8).
pub(crate) fn replace_floors(
    replica: &Replica,
    group_id: GroupId,
    mut floors: BTreeMap<VolumeId, AttachEpoch>,
) {
    floors.retain(|&volume_id, _| {
        replica
            .cluster
            .state()
            .get_volume(volume_id)
            .is_some_and(|volume| volume.unclean_epoch.is_some())
    });
    for (volume_id, _) in replica.journal.floors().iter_volumes() {
        floors.entry(volume_id).or_default();
    }
    for (volume_id, floor) in floors {
        if floor != replica.journal.get_floor(volume_id, group_id) {
            replica.journal.append(Change::Floor { volume_id, group_id, floor });
            replica.events.floors_added.notify_one();
        }
    }
}

/// Frees the journal space of a group that this node has left.
pub(crate) fn drop_floors(replica: &Replica, group_id: GroupId) {
    let defaults = {
        let floors = replica.journal.floors();
        let get_default =
            |(volume_id, _)| (volume_id, floors.defaults().get_floor(volume_id, group_id));
        floors.iter_volumes().map(get_default).collect()
    };
    replace_floors(replica, group_id, defaults);
}

/// Merges floors while there are too many, the volume with the most first.
pub(crate) async fn run_floor_merging(replica: Rc<Replica>) {
    let max_count =
        (get_max_floor_count(&replica) as f64 * replica.config.floor_merge_fraction) as usize;
    let is_due = || replica.journal.floors().count_floors() > max_count;
    loop {
        while !is_due() {
            replica.events.floors_added.notified().await;
        }
        let mut volume_ids = replica.journal.floors().list_merge_candidates().into_iter();
        let mut is_reduced = false;
        while let Some(volume_id) = volume_ids.next()
            && is_due()
        {
            is_reduced |= merge_floors(&replica, volume_id).await.is_some();
        }
        if !is_reduced {
            replica.scheduler.wait_for_interval(replica.config.retry_delay).await;
        }
    }
}

/// Raises the volume's floor in every group that has a reachable partner. Returns `None` if that
/// would store no fewer floors.
async fn merge_floors(replica: &Replica, volume_id: VolumeId) -> Option<()> {
    let attach_epoch = replica.cluster.state().get_volume(volume_id)?.attach_epoch;
    let listings =
        stream::iter(replica.voter.list_local_groups()).map(async |(group_id, group)| {
            let header = VoteHeader { group_id, group_epoch: group.epoch, volume_id, attach_epoch };
            // Each group whose partners are all silent would delay the others by a call timeout.
            let is_listed = has_reachable_partner(replica, &group)
                && needs_floor(replica, header).ok()?
                && obtain_partner_keys(replica, header).await;
            is_listed.then_some(header)
        });
    let headers: Vec<_> = listings.buffer_unordered(CONCURRENT_GROUP_COUNT).collect().await;
    let raised_ids: BTreeSet<_> = (headers.into_iter().flatten())
        .filter(|&header| needs_floor(replica, header).is_ok())
        .map(|header| header.group_id)
        .collect();
    // A node without an incarnation does not know its groups.
    replica.identity.get_member()?;
    let groups = replica.voter.list_local_groups();
    let mut excluded_ids: RoaringBitmap = (groups.iter())
        .filter(|(group_id, group)| {
            !raised_ids.contains(group_id) && !has_reachable_partner(replica, group)
        })
        .map(|(group_id, _)| group_id.get())
        .collect();
    let max_bytes = replica.store.get_max_snapshot_bytes() / EXCLUDED_SET_DIVISOR;
    if !replica.journal.floors().defaults().has_space(&excluded_ids, max_bytes as usize) {
        excluded_ids.clear();
    }
    let (floor, group_ids) = (attach_epoch, groups.iter().map(|&(group_id, _)| group_id));
    let exceptions = replica.journal.floors().plan_merge(
        volume_id,
        floor,
        group_ids,
        &raised_ids,
        &excluded_ids,
    )?;
    replica.journal.append(Change::MergedFloor { volume_id, floor, exceptions, excluded_ids });
    replica.counters.borrow_mut().merged_floor_count += 1;
    Some(())
}

fn has_reachable_partner(replica: &Replica, group: &GroupEntry) -> bool {
    let mut partner_ids = replica.voter.list_voting_partners(group).into_iter();
    partner_ids.any(|partner_id| !replica.cluster.is_node_suspected(partner_id))
}
