//! Absence floors: one journal entry resolves all unwritten blocks of a volume in a group (R5).

use std::rc::Rc;

use futures::future::select_ok;
use qblock_protocol::message::block::{RaiseFloor, VoteError, VoteHeader, VoteResult};
use qblock_protocol::message::repair::{Entry, GroupHeader, Selection};
use qblock_protocol::{Ballot, NodeId};
use qblock_store::{LogSequence, WriteError};
use tokio::time::timeout;

use super::Session;
use crate::context::NodeContext;
use crate::journal::Change;
use crate::repair::{RepairError, apply_partner_listing};

/// Journal snapshot space per floor. A floor takes under 10 bytes; the cluster state needs the rest.
const SNAPSHOT_BYTES_PER_FLOOR: u64 = 64;

pub(super) async fn handle_raise_floor(
    session: Rc<Session>,
    request: RaiseFloor,
) -> VoteResult<()> {
    let node = &session.node;
    let header @ VoteHeader { group_id, volume_id, attach_epoch, .. } = request.header;
    if needs_floor(node, header)? {
        let max_floor_count = node.config.store.snapshot_area_bytes / SNAPSHOT_BYTES_PER_FLOOR;
        let group = node.get_voting_group(group_id).ok_or(VoteError::Abstained)?;
        let partner_ids = node.list_voting_partners(&group);
        if node.journal.count_floors() as u64 >= max_floor_count {
            return Err(VoteError::FloorOutOfSpace);
        }
        if partner_ids.is_empty() {
            return Err(VoteError::Abstained);
        }
        let attempts = (partner_ids.into_iter())
            .map(|partner_id| Box::pin(obtain_partner_keys(node, header, partner_id)));
        // A caller whose timeout expires closes its connection, so the refusal must come earlier.
        let result = timeout(node.config.cluster.call_timeout / 2, select_ok(attempts)).await;
        let Ok(Ok((has_all_keys, _))) = result else {
            return Err(node.check_header(header).err().unwrap_or(VoteError::Abstained));
        };
        if !has_all_keys {
            return Err(VoteError::FloorOutOfSpace);
        }
        if needs_floor(node, header)? {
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

/// Gives this node an entry for each reachable key for which the fenced partner has one. Returns
/// `false` if the record table has too few rows.
async fn obtain_partner_keys(
    node: &NodeContext,
    header: VoteHeader,
    partner_id: NodeId,
) -> Result<bool, RepairError> {
    let VoteHeader { group_id, group_epoch, volume_id, attach_epoch } = header;
    let group = GroupHeader { group_id, group_epoch };
    let selection = Selection::Volume { volume_id, attach_epoch };
    match apply_partner_listing(node, partner_id, group, selection, obtain_entry).await {
        Err(RepairError::Write(WriteError::TableFull { .. })) if !node.store.has_free_rows() => {
            Ok(false)
        }
        result => result.map(|()| true),
    }
}

/// The partner may have dropped the layers that one of its committed records hides. Installing that
/// record makes them unreachable here too, so that the floor never votes them absent.
fn obtain_entry(node: &NodeContext, entry: &Entry) -> Result<(), WriteError> {
    node.apply_partner_entry(entry)?;
    if node.store.get_state(entry.key).is_none() && node.is_reachable(entry.key) {
        node.store.prepare(entry.key, Ballot::ZERO, node.get_block_state(entry.key))?;
    }
    Ok(())
}
