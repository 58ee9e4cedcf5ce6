//! Absence floors: one journal entry resolves all unwritten blocks of a volume in a group (R5).
//!
//! Without space for that entry, the node raises the volume's floor in all groups and stores it once.

use std::cell::Cell;
use std::rc::Rc;

use futures::future::try_join_all;
use qblock_protocol::guard;
use qblock_protocol::message::block::{RaiseFloor, VoteError, VoteHeader, VoteResult};
use qblock_protocol::message::floor::RaiseFloors;
use qblock_protocol::message::repair::GroupHeader;
use qblock_store::LogSequence;
use tokio::task::spawn_local;
use tokio::time::timeout;

use crate::floor_listing::obtain_group_keys;
use crate::floor_merges::{FloorMerger, get_max_floor_count};
use crate::journal::Change;
use crate::replica::Replica;
use crate::voted_sequences::VoteScope;

/// Listings of single groups in flight. Further requests share the listings of a merge.
const MAX_LISTING_COUNT: usize = 1024;

pub(crate) struct FloorVoter {
    replica: Rc<Replica>,
    pub merger: Rc<FloorMerger>,
    /// Each of these listings has the space for its floor.
    listing_count: Rc<Cell<usize>>,
}

impl FloorVoter {
    pub fn new(replica: Rc<Replica>) -> Rc<Self> {
        let merger = FloorMerger::new(replica.clone());
        Rc::new(Self { replica, merger, listing_count: Rc::default() })
    }

    pub async fn handle_raise_floor(&self, RaiseFloor { header }: RaiseFloor) -> VoteResult<()> {
        if needs_floor(&self.replica, header)? {
            Box::pin(self.raise_floors(&[header])).await?;
        }
        let scope = VoteScope::Group(header.group_id);
        Ok(self.replica.voter.cast_vote(LogSequence::default(), scope, ()).await)
    }

    pub async fn handle_raise_floors(&self, request: RaiseFloors) -> VoteResult<()> {
        let (replica, RaiseFloors { volume_id, attach_epoch, groups }) = (&*self.replica, request);
        let (mut headers, mut outdated_ids) = (Vec::new(), Vec::new());
        for &GroupHeader { group_id, group_epoch } in &groups {
            let header = VoteHeader { group_id, group_epoch, volume_id, attach_epoch };
            // Each refusal signs an update, so the outdated groups share one.
            if replica.cluster.state().get_group(group_id).is_some_and(|it| it.epoch > group_epoch)
            {
                outdated_ids.push(group_id);
            } else if outdated_ids.is_empty() && needs_floor(replica, header)? {
                headers.push(header);
            }
        }
        if !outdated_ids.is_empty() {
            return Err(replica.voter.create_sender_behind(outdated_ids, Some(volume_id)));
        }
        if !headers.is_empty() && guard!("R5.batch-raises-floors") {
            self.raise_floors(&headers).await?;
        }
        let sequence = replica.log.include_metadata(LogSequence::default()).await;
        let vote = replica.voter.cast_vote(sequence, VoteScope::Witnesses, ()).await;
        let mut sequences = replica.log.voted_sequences();
        for header in groups {
            sequences.record_vote(
                sequence.get(),
                VoteScope::Group(header.group_id),
                &replica.cluster,
            );
        }
        Ok(vote)
    }

    /// A caller whose timeout expires closes its connection, so the refusal must come earlier. The
    /// listings continue, so that a retry succeeds even if the partner's disk is slower than that.
    async fn raise_floors(&self, headers: &[VoteHeader]) -> Result<(), VoteError> {
        let raises = try_join_all(headers.iter().map(|&header| self.raise_floor(header)));
        match timeout(self.replica.config.cluster.call_timeout / 2, raises).await {
            Ok(result) => result.map(drop),
            Err(_) => Err(create_refusal(&self.replica, headers[0])),
        }
    }

    async fn raise_floor(&self, header: VoteHeader) -> Result<(), VoteError> {
        while !self.has_listing_capacity() {
            if !guard!("R5.request-starts-merge") {
                return Err(VoteError::FloorOutOfSpace);
            }
            self.merger.request_merge(header.volume_id, header.group_id).await;
            if !needs_floor(&self.replica, header)? {
                return Ok(());
            }
        }
        let (replica, listing_count) = (self.replica.clone(), self.listing_count.clone());
        listing_count.update(|count| count + 1);
        let task = spawn_local(async move {
            let result = raise_group_floor(&replica, header).await;
            listing_count.update(|count| count - 1);
            result
        });
        task.await.map_err(|_| create_refusal(&self.replica, header))?
    }

    fn has_listing_capacity(&self) -> bool {
        let listing_count = self.listing_count.get();
        listing_count < MAX_LISTING_COUNT
            && listing_count + self.replica.journal.floors().count_floors()
                < get_max_floor_count(&self.replica)
    }
}

async fn raise_group_floor(replica: &Replica, header: VoteHeader) -> Result<(), VoteError> {
    let VoteHeader { group_id, volume_id, attach_epoch, .. } = header;
    if !obtain_group_keys(replica, header).await {
        return Err(create_refusal(replica, header));
    }
    if needs_floor(replica, header)? {
        replica.journal.append(Change::Floor { volume_id, group_id, floor: attach_epoch });
        replica.events.floors_added.notify_one();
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
