//! Divides a refused discard of blocks that a deleted snapshot has left in a sealed layer (R14).
//!
//! Such a tombstone needs a row until its commit has removed the older key, so all of them together
//! can exceed the free rows. The first part has every block that adds to the stored data, so that
//! `ENOSPC` still precedes any change (R2). Each part returns its rows, also if a member stops. One
//! that is absent from the start may have no granted row left (R16), so the first part then uses each
//! grant that a later one needs.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::rc::Rc;

use futures::future::try_join_all;
use qblock_protocol::message::block::{BlockQuery, Read};
use qblock_protocol::{BlockIndex, BlockKey, PageMask, REPLICA_COUNT, RecordKind, guard};
use smallvec::{SmallVec, smallvec};

use super::plan::{BlockWrite, StripeWrite};
use crate::volume_state::VolumeState;

/// Keeps the client from ending its attachment between the parts of a discard.
pub(super) struct DividedDiscardGuard {
    volume: Rc<VolumeState>,
    operation_id: u64,
}

impl Drop for DividedDiscardGuard {
    fn drop(&mut self) {
        self.volume.attachment.divided_discards.end_operation(self.operation_id);
    }
}

#[derive(Default)]
pub(super) struct DiscardParts {
    /// Most of these tombstones in one part. `None` before the first refusal.
    max_count: Option<usize>,
    /// Those of the latest attempt, and the blocks that it left out.
    planned_count: usize,
    deferred_indexes: Vec<BlockIndex>,
    has_committed_part: bool,
    has_absent_member: bool,
}

fn is_replacing_tombstone(block: &BlockWrite) -> bool {
    block.is_overwrite && block.needs_space() && block.proposal.record.kind == RecordKind::Tombstone
}

fn find_replacing_key(blocks: &StripeWrite) -> Option<BlockKey> {
    Some(blocks.iter().find(|block| is_replacing_tombstone(block))?.proposal.key)
}

impl VolumeState {
    /// The attachment can still end if the task has yielded since it held the attachment's guard.
    pub(super) fn begin_divided_discard(self: &Rc<Self>) -> DividedDiscardGuard {
        let operation_id = self.attachment.divided_discards.begin_operation();
        DividedDiscardGuard { volume: Rc::clone(self), operation_id }
    }

    /// Removes the blocks from `stripes` that `parts` defers.
    pub(super) async fn limit_discard(
        &self,
        parts: &RefCell<DiscardParts>,
        stripes: &mut SmallVec<[StripeWrite; 1]>,
        is_refused: bool,
    ) {
        let mut required_indexes = BTreeSet::new();
        if is_refused && !parts.borrow().has_committed_part {
            let has_absent_member = parts.borrow().has_absent_member;
            // Boxed to keep the future of the common case small.
            if has_absent_member || !Box::pin(self.are_all_members_voting(stripes)).await {
                parts.borrow_mut().has_absent_member = true;
                if guard!("R2.first-part-uses-each-grant") {
                    required_indexes = self.select_block_per_grant(stripes);
                }
            }
        }
        parts.borrow_mut().limit_attempt(stripes, is_refused, &required_indexes);
    }

    /// Selects a replacing tombstone for each two nodes that have one in a common group.
    fn select_block_per_grant(&self, stripes: &[StripeWrite]) -> BTreeSet<BlockIndex> {
        let mut node_pairs = BTreeSet::new();
        let keys = stripes.iter().filter_map(find_replacing_key).filter(|key| {
            let stripe_index = key.block_index.to_stripe_index();
            let context = self.context.cluster.create_vote_context(key.volume_id, stripe_index);
            let Ok(context) = context else { return true };
            let (pair_count, members) = (node_pairs.len(), context.group.members);
            node_pairs.extend(members.iter().flat_map(|&first| members.map(|it| (first, it))));
            node_pairs.len() > pair_count
        });
        keys.map(|key| key.block_index).collect()
    }

    /// Asks each member of the groups in which `stripes` has a replacing tombstone for one vote.
    async fn are_all_members_voting(&self, stripes: &[StripeWrite]) -> bool {
        let (cluster, mut requests) = (&self.context.cluster, BTreeMap::new());
        for BlockKey { volume_id, block_index, layer_id } in
            stripes.iter().filter_map(find_replacing_key)
        {
            let context = cluster.create_vote_context(volume_id, block_index.to_stripe_index());
            let Ok(context) = context else { return false };
            if context.group.iter_voters().count() < REPLICA_COUNT {
                return false;
            }
            let query = BlockQuery { block_index, pages: PageMask::EMPTY, cached_version: None };
            let request = Read {
                header: context.to_header(),
                top_layer_id: layer_id,
                blocks: smallvec![query],
            };
            requests.extend(context.group.iter_voters().map(|member| (member, request.clone())));
        }
        let votes = requests.iter().map(async |(&member, request)| {
            cluster.request_vote(&cluster.connect_node(member.node_id)?, member, request).await
        });
        try_join_all(votes).await.is_ok()
    }
}

impl DiscardParts {
    /// Removes the later parts from an attempt. Each attempt after a refusal halves the part, to which
    /// `required_indexes` are added.
    fn limit_attempt(
        &mut self,
        stripes: &mut SmallVec<[StripeWrite; 1]>,
        is_refused: bool,
        required_indexes: &BTreeSet<BlockIndex>,
    ) {
        if is_refused && self.planned_count > 0 {
            self.max_count = Some(self.planned_count.div_ceil(2));
        }
        let blocks = stripes.iter().flat_map(|blocks| blocks.iter());
        let indexes = blocks.filter(|block| is_replacing_tombstone(block));
        let mut indexes = Vec::from_iter(indexes.map(|block| block.proposal.key.block_index));
        self.planned_count = indexes.len().min(self.get_max_count());
        self.deferred_indexes = indexes.split_off(self.planned_count);
        self.deferred_indexes.retain(|index| !required_indexes.contains(index));
        if !self.deferred_indexes.is_empty() {
            let is_kept = |block: &&BlockWrite| {
                self.deferred_indexes.binary_search(&block.proposal.key.block_index).is_err()
            };
            stripes.retain(|blocks| {
                *blocks = blocks.iter().filter(is_kept).cloned().collect();
                !blocks.is_empty()
            });
        }
    }

    pub fn get_max_count(&self) -> usize {
        self.max_count.unwrap_or(usize::MAX)
    }

    /// Returns the blocks that remain after the latest attempt, in ascending order.
    pub fn take_deferred_indexes(&mut self) -> Vec<BlockIndex> {
        self.has_committed_part = true;
        mem::take(&mut self.deferred_indexes)
    }
}
