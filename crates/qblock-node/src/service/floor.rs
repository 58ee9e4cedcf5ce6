//! Absence floors: one journal entry resolves all unwritten blocks of a volume in a group (R5).
//!
//! Before they fill the journal, the node raises a volume's floor in all groups and stores it once.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::future::select_ok;
use futures::{StreamExt, stream};
use qblock_protocol::message::block::{RaiseFloor, VoteError, VoteHeader, VoteResult};
use qblock_protocol::message::repair::{Entry, GroupHeader, Selection};
use qblock_protocol::{AttachEpoch, Ballot, GroupId, VolumeId};
use qblock_store::{LogSequence, WriteError};
use tokio::time::timeout;

use super::Session;
use crate::context::NodeContext;
use crate::floors::GroupFloors;
use crate::journal::Change;
use crate::repair::apply_partner_listing;

/// Journal snapshot space per floor. A floor takes about 4 bytes; the cluster state needs the rest.
const SNAPSHOT_BYTES_PER_FLOOR: u64 = 64;
const CONCURRENT_GROUP_COUNT: usize = 32;

pub(super) async fn handle_raise_floor(
    session: Rc<Session>,
    request: RaiseFloor,
) -> VoteResult<()> {
    let node = &session.node;
    let header @ VoteHeader { group_id, volume_id, attach_epoch, .. } = request.header;
    if needs_floor(node, header)? {
        // A caller whose timeout expires closes its connection, so the refusal must come earlier.
        let listing = obtain_partner_keys(node, header);
        if timeout(node.config.cluster.call_timeout / 2, listing).await != Ok(true) {
            return Err(node.check_header(header).err().unwrap_or(VoteError::Abstained));
        }
        if needs_floor(node, header)? {
            node.events.floors_added.notify_one();
            if !node.has_floor_space() {
                return Err(VoteError::FloorOutOfSpace);
            }
            node.journal.append(Change::Floor { volume_id, group_id, floor: attach_epoch });
            node.counters.borrow_mut().raised_floor_count += 1;
        }
    }
    Ok(node.cast_vote(LogSequence::default(), ()).await)
}

/// Refuses a volume without an unclean mark, whose floor nothing would ever drop.
fn needs_floor(node: &NodeContext, header: VoteHeader) -> Result<bool, VoteError> {
    if node.check_header(header)?.unclean_epoch.is_none() {
        return Err(node.create_sender_behind(Some(header.group_id), Some(header.volume_id)));
    }
    Ok(node.journal.get_floor(header.volume_id, header.group_id) < header.attach_epoch)
}

/// Gives this node an entry for each reachable key for which one fenced partner has one. Returns
/// whether that succeeded.
async fn obtain_partner_keys(node: &NodeContext, header: VoteHeader) -> bool {
    let VoteHeader { group_id, group_epoch, volume_id, attach_epoch } = header;
    let Some(group) = node.get_voting_group(group_id) else { return false };
    let selection = Selection::Volume { volume_id, attach_epoch };
    let attempts = node.list_voting_partners(&group).into_iter().map(|partner_id| {
        let group = GroupHeader { group_id, group_epoch };
        Box::pin(apply_partner_listing(node, partner_id, group, selection, |entry, _| {
            obtain_entry(node, entry)
        }))
    });
    select_ok(attempts).await.is_ok()
}

/// The partner may have dropped the layers that one of its committed records hides. Installing that
/// record makes them unreachable here too, so that the floor never votes them absent.
fn obtain_entry(node: &NodeContext, entry: &Entry) -> Result<(), WriteError> {
    node.apply_partner_entry(entry)?;
    if node.lacks_entry(entry.key) {
        node.store.prepare(entry.key, Ballot::ZERO, node.get_block_state(entry.key))?;
    }
    Ok(())
}

impl NodeContext {
    fn get_max_floor_count(&self) -> usize {
        (self.store.get_max_snapshot_bytes() / SNAPSHOT_BYTES_PER_FLOOR) as usize
    }

    pub fn has_floor_space(&self) -> bool {
        self.journal.floors().count_floors() < self.get_max_floor_count()
    }

    /// Replaces the absence floors of a group in which this node does not vote (R8).
    pub fn replace_floors(&self, group_id: GroupId, mut floors: BTreeMap<VolumeId, AttachEpoch>) {
        floors.retain(|&volume_id, _| self.get_unclean_epoch(volume_id).is_some());
        for (volume_id, _) in self.journal.floors().iter_volumes() {
            floors.entry(volume_id).or_default();
        }
        for (volume_id, floor) in floors {
            if floor != self.journal.get_floor(volume_id, group_id) {
                self.journal.append(Change::Floor { volume_id, group_id, floor });
                self.events.floors_added.notify_one();
            }
        }
    }

    /// Frees the journal space of a group that this node has left.
    pub fn drop_floors(&self, group_id: GroupId) {
        let defaults = self.journal.floors().iter_defaults().collect();
        self.replace_floors(group_id, defaults);
    }
}

/// Merges floors while there are too many, the volume with the most first.
pub(crate) async fn run_floor_merging(node: Rc<NodeContext>) {
    let max_count = (node.get_max_floor_count() as f64 * node.config.floor_merge_fraction) as usize;
    let is_due = || node.journal.floors().count_floors() > max_count;
    loop {
        while !is_due() {
            node.events.floors_added.notified().await;
        }
        let mut volumes = Vec::from_iter(node.journal.floors().iter_volumes());
        volumes.sort_by_key(|&(_, floor_count)| floor_count);
        let mut is_reduced = false;
        while let Some((volume_id, 1..)) = volumes.pop()
            && is_due()
        {
            is_reduced |= merge_floors(&node, volume_id).await.is_some();
        }
        if !is_reduced {
            node.wait_for_interval(node.config.retry_delay).await;
        }
    }
}

/// Raises the volume's floor in every group that has a reachable partner. Returns `None` if that
/// would store no fewer floors.
async fn merge_floors(node: &NodeContext, volume_id: VolumeId) -> Option<()> {
    let attach_epoch = node.cluster.state().get_volume(volume_id)?.attach_epoch;
    let listings =
        stream::iter(node.membership.list_local_groups()).map(async |(group_id, group)| {
            let header = VoteHeader { group_id, group_epoch: group.epoch, volume_id, attach_epoch };
            // Each group whose partners are all silent would delay the others by a call timeout.
            let mut partner_ids = node.list_voting_partners(&group).into_iter();
            partner_ids.find(|&partner_id| !node.cluster.is_node_suspected(partner_id))?;
            let is_listed =
                needs_floor(node, header).ok()? && obtain_partner_keys(node, header).await;
            is_listed.then_some(header)
        });
    let headers: Vec<_> = listings.buffer_unordered(CONCURRENT_GROUP_COUNT).collect().await;
    let raised_ids: BTreeSet<_> = (headers.into_iter().flatten())
        .filter(|&header| needs_floor(node, header).is_ok())
        .map(|header| header.group_id)
        .collect();
    let exceptions: GroupFloors = (node.membership.list_local_groups().into_iter())
        .map(|(group_id, _)| (group_id, node.journal.get_floor(volume_id, group_id)))
        .filter(|(group_id, floor)| *floor != attach_epoch && !raised_ids.contains(group_id))
        .collect();
    let (_, floor_count) = node.journal.floors().iter_volumes().find(|&(id, _)| id == volume_id)?;
    // A node without an incarnation does not know its groups.
    node.membership.get_member().filter(|_| exceptions.len() < floor_count)?;
    let exceptions = Some(exceptions);
    node.journal.append(Change::DefaultFloor { volume_id, floor: attach_epoch, exceptions });
    node.counters.borrow_mut().merged_floor_count += 1;
    Some(())
}
