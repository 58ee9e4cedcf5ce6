//! Copying a clone's inherited blocks into its sealed layer 0.
//!
//! Every chain of the clone ends in layer 0, and a guest writes only above it. A copy therefore
//! changes nothing that any reader sees, and needs neither the attachment nor a block lock.

use std::cell::Cell;
use std::rc::Rc;

use futures::future::try_join_all;
use qblock_protocol::message::block::{BlockQuery, Proposal};
use qblock_protocol::{
    AttachEpoch, BLOCK_BYTES, BlockIndex, BlockKey, Content, LayerId, PageMask, Pages, Record,
    RecordKind, VolumeEntry, guard,
};
use qblock_quorum::{QuorumError, ReadTarget, WitnessPolicy};
use smallvec::{SmallVec, smallvec};

use super::edit::collect_edits;
use super::flow::split_stripes;
use super::plan::{BlockWrite, StripeWrite};
use super::retry_loop::PlannedWrite;
use super::space_retry::SpaceLimit;
use crate::VolumeError;
use crate::attachment::Attachment;
use crate::block_range::get_block_offset;
use crate::read::{Reader, concatenate_segments};
use crate::volume_state::VolumeState;

impl VolumeState {
    /// Copies those of `block_indexes` that the head or a snapshot inherits. They are ascending and in
    /// one stripe. Returns how many the last attempt copied.
    pub async fn copy_inherited_blocks(
        self: &Rc<Self>,
        block_indexes: &[BlockIndex],
    ) -> Result<usize, VolumeError> {
        let copied_count = Cell::new(0);
        let votes =
            self.begin_checked_votes(block_indexes[0].to_stripe_index(), AttachEpoch::ZERO)?;
        let plan_write = async |_| {
            let entry = self.context.get_volume(self.volume_id)?;
            let attachment = Rc::new(Attachment::for_copy(entry.attach_epoch));
            let blocks = self.plan_copies(&entry, &attachment, block_indexes).await;
            // A snapshot that was taken meanwhile can inherit a block that the head no longer does.
            self.check_attachment(&attachment)?;
            let blocks = blocks?;
            copied_count.set(blocks.len());
            let mut stripes = SmallVec::new();
            if !blocks.is_empty() {
                self.check_pool_space()?;
                stripes = smallvec![blocks];
                split_stripes(&self.context.cluster, &mut stripes);
            }
            Ok(PlannedWrite { attachment, drain_guard: None, stripes })
        };
        self.finish_write(self.run_write(SpaceLimit::default(), || false, None, plan_write).await?)
            .await;
        // A read without witnesses can have given up an earlier attempt's copy, under a ballot that a
        // restored voter has lost. Neither a copy that is found nor a new one need outrank it (R20).
        if guard!("R20.flatten") {
            self.check_voters(&votes).await?;
        }
        Ok(copied_count.get())
    }

    async fn plan_copies(
        &self,
        entry: &VolumeEntry,
        attachment: &Attachment,
        block_indexes: &[BlockIndex],
    ) -> Result<StripeWrite, QuorumError> {
        let Some(parent) = entry.parent else { return Ok(StripeWrite::default()) };
        assert!(entry.head_layer_id > LayerId::ZERO, "layer 0 is not sealed: entry={entry:?}");
        let parent =
            Reader::new(&self.context, parent.volume_id, ReadTarget::Snapshot(parent.layer_id));
        let version = attachment.allocate_version();
        let copy_block = async |block_index| {
            let start = get_block_offset(block_index);
            let range = start..start + BLOCK_BYTES as u64;
            let data = concatenate_segments(&parent.read_segments(range.clone()).await?);
            let edit = &collect_edits([(&range, Some(&data))].into_iter())[0];
            let key = BlockKey { volume_id: self.volume_id, block_index, layer_id: LayerId::ZERO };
            let create_write = || BlockWrite {
                proposal: Proposal {
                    key,
                    ballot: version.to_ballot(),
                    record: Record { version, kind: RecordKind::Payload },
                    content: Content::Block(edit.build_pages(
                        key,
                        PageMask::ALL,
                        &Pages::default(),
                    )),
                    committed_ballot: None,
                    stored_epoch: None,
                },
                is_overwrite: false,
            };
            Ok::<_, QuorumError>((!edit.is_zero).then(create_write))
        };
        let inherited = self.select_inherited_blocks(entry, block_indexes).await?;
        Ok(try_join_all(inherited.into_iter().map(copy_block))
            .await?
            .into_iter()
            .flatten()
            .collect())
    }

    /// Selects the blocks for which a stable read (R5) of the head or of a snapshot finds no record.
    /// Layer 0 then has none, and no guest can add one.
    async fn select_inherited_blocks(
        &self,
        entry: &VolumeEntry,
        block_indexes: &[BlockIndex],
    ) -> Result<Vec<BlockIndex>, QuorumError> {
        let create_query =
            |&block_index| BlockQuery { block_index, pages: PageMask::EMPTY, cached_version: None };
        let queries: Vec<_> = block_indexes.iter().map(create_query).collect();
        let read_target = async |target| {
            let (cluster, policy) = (&self.context.cluster, WitnessPolicy::Required);
            let stripe = cluster.read_with_policy(self.volume_id, target, &queries, policy).await?;
            // The copy would have a later version, and so hide the loss (R21).
            let doubtful = stripe.blocks.iter().find(|value| {
                guard!("R21.flatten")
                    && value.record.kind == RecordKind::Absent
                    && value.is_doubtful(&stripe.volume, target)
            });
            match doubtful.map(|value| value.key.block_index) {
                Some(index) => Err(Reader::new(&self.context, self.volume_id, target)
                    .create_loss_error(self.volume_id, index)),
                None => Ok(stripe),
            }
        };
        let stripes = try_join_all(iter_lowest_targets(entry).map(read_target)).await?;
        let is_inherited = |index: &usize| {
            stripes.iter().any(|stripe| stripe.blocks[*index].record.kind == RecordKind::Absent)
        };
        Ok((0..queries.len()).filter(is_inherited).map(|index| block_indexes[index]).collect())
    }
}

/// Iterates over the head and the snapshots that lie on no other snapshot. Whatever another one
/// inherits, one of these inherits too.
fn iter_lowest_targets(entry: &VolumeEntry) -> impl Iterator<Item = ReadTarget> {
    let is_lowest = |&top_layer_id: &LayerId| {
        let layer_ids = entry.snapshots.iter().map(|snapshot| snapshot.layer_id);
        !layer_ids.take_while(|&id| id < top_layer_id).any(|id| entry.is_in_chain(id, top_layer_id))
    };
    entry.iter_top_layers().filter(is_lowest).map(|layer_id| {
        if layer_id == entry.head_layer_id {
            ReadTarget::Head
        } else {
            ReadTarget::Snapshot(layer_id)
        }
    })
}
