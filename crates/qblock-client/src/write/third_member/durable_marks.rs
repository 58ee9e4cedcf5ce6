//! Makes the commit marks of a write with two votes durable before its acknowledgement.
//!
//! A voter without the mark cannot tell that write from an unfinished one. It would give it up after
//! damage to its own copy and the loss of the other voter (R17), and reads would return older data.

use std::rc::Rc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qblock_protocol::message::block::{BlockQuery, Commit, CommitDurably, CommitMark};
use qblock_protocol::{NodeId, PageMask};
use qblock_quorum::{Cluster, QuorumError, ReadTarget};

use crate::write::round::{Round, compute_quorum_mask};
use crate::write::voter_call::BlockMask;

pub(super) struct DurableMarks {
    marks: Vec<CommitMark>,
    /// The indexes in `marks` that each voter has accepted.
    accepted_masks: Vec<(NodeId, BlockMask)>,
    full_mask: BlockMask,
}

impl DurableMarks {
    pub fn new(round: &Round) -> Self {
        // The queued marks start the repair and settle the rows.
        let create_mark = |index| CommitMark {
            missed_by: None,
            is_stored_by_all: false,
            ..round.create_commit_mark(index)
        };
        let voters = round.voters.iter().filter(|voter| voter.accepted_mask != 0);
        Self {
            marks: (0..round.blocks.len()).map(create_mark).collect(),
            accepted_masks: voters.map(|it| (it.member.node_id, it.accepted_mask)).collect(),
            full_mask: round.get_full_mask(),
        }
    }

    /// Fails if the group has no majority for `quorum_timeout`.
    pub async fn store_marks(&self, cluster: &Rc<Cluster>) -> Result<(), QuorumError> {
        if self.send_marks(cluster).await {
            return Ok(());
        }
        // This read ends once the failed voter has returned, or another member has the records.
        let queries = Vec::from_iter(self.marks.iter().map(|mark| BlockQuery {
            block_index: mark.key.block_index,
            pages: PageMask::EMPTY,
            cached_version: None,
        }));
        cluster.read_blocks(self.marks[0].key.volume_id, ReadTarget::Head, &queries).await?;
        self.send_marks(cluster).await;
        Ok(())
    }

    /// Returns whether two voters of each block have synced its mark.
    async fn send_marks(&self, cluster: &Rc<Cluster>) -> bool {
        let mut calls: FuturesUnordered<_> = (self.accepted_masks.iter())
            .map(async |&(node_id, mask)| {
                let indexes = (0..self.marks.len()).filter(|index| mask & (1 << index) != 0);
                let marks = indexes.map(|index| self.marks[index]).collect();
                let request = CommitDurably(Commit { marks, witnesses: Vec::new() });
                cluster.call_node(node_id, &request).await.map(|()| mask)
            })
            .collect();
        let mut synced_masks = Vec::new();
        while let Some(result) = calls.next().await {
            synced_masks.extend(result);
            if compute_quorum_mask(synced_masks.iter().copied()) == self.full_mask {
                return true;
            }
        }
        false
    }
}
