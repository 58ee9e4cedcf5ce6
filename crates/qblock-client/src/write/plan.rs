//! Turning edits into proposals: whole blocks, patches or tombstones.

use std::rc::Rc;

use qblock_protocol::message::block::{BlockQuery, Proposal};
use qblock_protocol::{
    BLOCK_BYTES, BLOCKS_PER_STRIPE, BlockIndex, BlockKey, Content, GroupEpoch, PageMask, Pages,
    Record, RecordKind, Version, compute_device_bytes, guard,
};
use qblock_quorum::{BlockValue, QuorumError, ReadTarget, StripeValue, WitnessPolicy};
use smallvec::SmallVec;

use super::edit::BlockEdit;
use super::version_cache::{Base, StripeEntry, StripeKey};
use crate::VolumeError;
use crate::attachment::Attachment;
use crate::block_range::get_block_offset;
use crate::join::try_join_stripes;
use crate::read::{BlockData, Reader};
use crate::volume_state::VolumeState;

#[derive(Clone)]
pub(super) struct BlockWrite {
    pub proposal: Proposal,
    /// Whether the record is known to replace a payload that no snapshot shares.
    pub is_overwrite: bool,
}

impl BlockWrite {
    pub fn is_patch(&self) -> bool {
        matches!(self.proposal.content, Content::Patch { .. })
    }

    pub fn is_whole_block(&self) -> bool {
        matches!(self.proposal.content, Content::Block(_))
    }

    /// Returns whether the volume may own one more block afterwards.
    pub fn adds_payload(&self) -> bool {
        !self.is_overwrite && self.proposal.record.kind == RecordKind::Payload
    }

    /// A tombstone that frees a payload needs no slot (R14), but a new key needs a row (R16).
    pub fn needs_space(&self) -> bool {
        self.proposal.stored_epoch.is_none() || self.proposal.record.kind == RecordKind::Payload
    }
}

/// The proposals for one stripe, in ascending order of blocks.
pub(super) type StripeWrite = Rc<[BlockWrite]>;

/// One block's edit with what is known about its previous content.
struct BlockPlan<'a> {
    edit: &'a BlockEdit,
    /// Can be unknown only if the edit covers the block.
    base: Option<Base>,
    /// The version to patch. A patch never crosses layers.
    patched_version: Option<Version>,
    is_overwrite: bool,
}

impl VolumeState {
    /// Returns the proposals for `edits`, without the blocks that they leave unchanged. With
    /// `needs_all_bases`, every overwrite is recognized as one.
    pub(super) async fn plan_stripes(
        &self,
        attachment: &Attachment,
        edits: &[BlockEdit],
        needs_all_bases: bool,
    ) -> Result<SmallVec<[StripeWrite; 1]>, VolumeError> {
        let get_stripe_index = |edit: &BlockEdit| edit.block_index.to_stripe_index();
        let stripe_edits =
            edits.chunk_by(|left, right| get_stripe_index(left) == get_stripe_index(right));
        let plan_stripe = |edits| self.plan_stripe(attachment, edits, needs_all_bases);
        let mut stripes = try_join_stripes(stripe_edits, plan_stripe).await?;
        self.check_attachment(attachment)?;
        stripes.retain(|blocks| !blocks.is_empty());
        Ok(stripes)
    }

    async fn plan_stripe(
        &self,
        attachment: &Attachment,
        edits: &[BlockEdit],
        needs_all_bases: bool,
    ) -> Result<StripeWrite, QuorumError> {
        let stripe_key = StripeKey::new(self.volume_id, attachment.epoch, edits[0].block_index);
        let has_zeros = edits.iter().any(|edit| edit.is_zero);
        let stripe_index = edits[0].block_index.to_stripe_index();
        let unclean_reads = has_zeros.then(|| self.begin_unclean_reads(stripe_index)).flatten();
        let check_ancestors = || has_zeros && attachment.has_parent && self.has_unclean_ancestor();
        let had_unclean_ancestor = check_ancestors();
        let mut plans =
            self.create_plans(edits, self.context.versions.borrow_mut().get_entry(stripe_key));
        // The reads are boxed to keep the future of the common case small.
        if plans.iter().any(|plan| plan.needs_record(needs_all_bases)) {
            let entry = Box::pin(self.read_bases(attachment, stripe_key, edits)).await?;
            plans = self.create_plans(edits, &entry);
        }
        if needs_all_bases {
            Box::pin(self.mark_exclusive_blocks(&mut plans)).await?;
        }
        let requests: Vec<_> = (plans.iter())
            .filter_map(|plan| Some((plan.edit.block_index, plan.get_required_pages()?)))
            .collect();
        let mut previous_blocks = SmallVec::new();
        if !requests.is_empty() {
            let reader = Reader::new(&self.context, self.volume_id, ReadTarget::Head);
            previous_blocks = Box::pin(reader.read_chain(&requests)).await?;
            for (&(block_index, _), block) in requests.iter().zip(&previous_blocks) {
                if let BlockData::Doubtful(volume_id) = *block
                    && guard!("R21.partial-write")
                    && !self.replaces_block(edits, block_index)?
                {
                    return Err(reader.create_loss_error(volume_id, block_index));
                }
            }
        }

        let mut previous_blocks = previous_blocks.into_iter();
        let version = attachment.allocate_version();
        let is_parent_final = !had_unclean_ancestor && !check_ancestors();
        let blocks = plans.iter().filter_map(|plan| {
            let (block_index, layer_id) = (plan.edit.block_index, attachment.layer_id);
            let key = BlockKey { volume_id: self.volume_id, block_index, layer_id };
            let previous = plan.get_required_pages().and_then(|_| previous_blocks.next());
            plan.build_write(key, version, previous, is_parent_final)
        });
        let blocks: StripeWrite = blocks.collect();
        if let Some(reads) = unclean_reads.filter(|_| blocks.len() < plans.len()) {
            Box::pin(self.check_voters(&reads)).await?;
        }
        Ok(blocks)
    }

    /// Returns whether `edits` write every byte of the block. The volume can end within it.
    fn replaces_block(
        &self,
        edits: &[BlockEdit],
        block_index: BlockIndex,
    ) -> Result<bool, QuorumError> {
        let device_bytes =
            compute_device_bytes(self.context.get_volume(self.volume_id)?.size_bytes);
        let length_bytes =
            device_bytes.saturating_sub(get_block_offset(block_index)).min(BLOCK_BYTES as u64);
        let edit = edits.iter().find(|edit| edit.block_index == block_index);
        Ok(edit.is_some_and(|edit| edit.covers_prefix(length_bytes as usize)))
    }

    fn create_plans<'a>(
        &self,
        edits: &'a [BlockEdit],
        entry: &StripeEntry,
    ) -> SmallVec<[BlockPlan<'a>; 2]> {
        let create_plan = |edit: &'a BlockEdit| {
            let base = entry.bases[edit.block_index.to_stripe_offset()];
            let is_small = edit.changed != PageMask::ALL
                && edit.changed.len() <= self.context.config.max_patch_pages;
            let patched_version = base.and_then(Base::get_version).filter(|_| is_small);
            let is_overwrite = base.is_some_and(|base| self.is_freed_by_overwrite(base));
            BlockPlan { edit, base, patched_version, is_overwrite }
        };
        edits.iter().map(create_plan).collect()
    }

    /// Recognizes the overwrites that the catalog alone does not prove.
    async fn mark_exclusive_blocks(&self, plans: &mut [BlockPlan<'_>]) -> Result<(), QuorumError> {
        let keys = plans.iter().filter_map(|plan| match plan.base? {
            Base::Inherited { layer_id: Some(layer_id) } if !plan.is_overwrite => {
                let block_index = plan.edit.block_index;
                Some(BlockKey { volume_id: self.volume_id, block_index, layer_id })
            }
            _ => None,
        });
        let keys = self.list_exclusive_keys(keys.collect()).await?;
        for plan in plans {
            plan.is_overwrite |= keys.iter().any(|key| key.block_index == plan.edit.block_index);
        }
        Ok(())
    }

    /// The result is not cached, because deleting a snapshot keeps the attach epoch.
    fn is_freed_by_overwrite(&self, base: Base) -> bool {
        match base {
            Base::Payload { .. } => true,
            Base::Inherited { layer_id: Some(layer_id) } => {
                let state = self.context.cluster.state();
                let volume = state.get_volume(self.volume_id);
                volume.is_some_and(|volume| volume.is_freed_by_overwrite(layer_id))
            }
            Base::Inherited { layer_id: None } | Base::Zeros => false,
        }
    }

    /// Reads the records of the edited blocks, and of the stripe's other uncached blocks that no
    /// batch is writing. The read is stable (R5). It needs the witnesses, because a patch marks its base
    /// and zeros over zeros send no accept (R20).
    async fn read_bases(
        &self,
        attachment: &Attachment,
        stripe_key: StripeKey,
        edits: &[BlockEdit],
    ) -> Result<StripeEntry, QuorumError> {
        let mut entry = *self.context.versions.borrow_mut().get_entry(stripe_key);
        let stripe_index = edits[0].block_index.to_stripe_index();
        let queries: Vec<_> = (0..BLOCKS_PER_STRIPE)
            .map(|offset| stripe_index.to_block_index(offset))
            .filter(|&block_index| {
                edits.iter().any(|edit| edit.block_index == block_index)
                    || (entry.bases[block_index.to_stripe_offset()].is_none()
                        && !self.queue.borrow().is_locked(block_index.get()))
            })
            .map(|block_index| BlockQuery {
                block_index,
                pages: PageMask::EMPTY,
                cached_version: None,
            })
            .collect();
        self.context.counters.borrow_mut().version_read_count += 1;
        let cluster = &self.context.cluster;
        let policy = guard!("R20.base-needs-witnesses", WitnessPolicy::Required, else WitnessPolicy::IfResponsive);
        let read = cluster.read_with_policy(self.volume_id, ReadTarget::Head, &queries, policy);
        let StripeValue { volume, blocks } = read.await?;
        for value in blocks {
            let is_doubtful = guard!("R21.base") && value.is_doubtful(&volume, ReadTarget::Head);
            let BlockValue { key, ballot, record: Record { version, kind }, .. } = value;
            entry.bases[key.block_index.to_stripe_offset()] = Some(match kind {
                // No patch builds on it, and zeros need a tombstone (R21).
                _ if is_doubtful => Base::Inherited { layer_id: None },
                RecordKind::Payload if key.layer_id == attachment.layer_id => {
                    Base::from_version(version, ballot == version.to_ballot())
                }
                RecordKind::Payload => Base::Inherited { layer_id: Some(key.layer_id) },
                RecordKind::Absent if attachment.has_parent => Base::Inherited { layer_id: None },
                RecordKind::Absent | RecordKind::Tombstone => Base::Zeros,
            });
        }
        self.context.versions.borrow_mut().fill_entry(stripe_key, entry.generation, &entry.bases);
        Ok(entry)
    }
}

impl BlockPlan<'_> {
    /// Zeros over zeros send no accept, so only a read can show that the client is not fenced.
    fn needs_record(&self, needs_base: bool) -> bool {
        match self.base {
            None => needs_base || self.edit.is_zero || self.edit.covered != PageMask::ALL,
            Some(base) => base == Base::Zeros && self.edit.is_zero,
        }
    }

    /// Returns the pages to read first. An empty mask asks only whether the chain has a payload.
    fn get_required_pages(&self) -> Option<PageMask> {
        let BlockEdit { changed, covered, is_zero, .. } = *self.edit;
        match self.base? {
            Base::Zeros => None,
            base if covered == PageMask::ALL => {
                (is_zero && matches!(base, Base::Inherited { .. })).then_some(PageMask::EMPTY)
            }
            // The block may stay unchanged, or become all zeros.
            _ if is_zero => Some(PageMask::ALL),
            _ if self.patched_version.is_some() => (changed != covered).then(|| changed & !covered),
            _ => Some(!covered),
        }
    }

    /// `previous` is the result of reading the required pages. Returns `None` for zeros over zeros,
    /// unless they are inherited and not `is_parent_final`.
    fn build_write(
        &self,
        key: BlockKey,
        version: Version,
        previous: Option<BlockData>,
        is_parent_final: bool,
    ) -> Option<BlockWrite> {
        let BlockEdit { changed, covered, is_zero, .. } = *self.edit;
        let (is_range_zero, previous) = match previous {
            None => (self.base == Some(Base::Zeros), Pages::default()),
            Some(BlockData::Absent | BlockData::Zeros) => (true, Pages::default()),
            Some(BlockData::Doubtful(_)) => (!guard!("R21.tombstone"), Pages::default()),
            Some(BlockData::Payload(pages)) => {
                (covered != PageMask::ALL && (pages.mask() & changed).is_empty(), pages)
            }
        };
        let is_final = is_parent_final || self.base != Some(Base::Inherited { layer_id: None });
        if is_zero && is_range_zero && is_final {
            return None;
        }
        let selection = if self.patched_version.is_some() { changed } else { PageMask::ALL };
        let pages = self.edit.build_pages(key, selection, &previous);
        let is_block_known = is_zero || selection == PageMask::ALL;
        let is_block_zero =
            is_block_known && (pages.mask() | (previous.mask() & !changed)).is_empty();
        let (kind, content) = match self.patched_version {
            _ if is_block_zero => (RecordKind::Tombstone, Content::Omitted),
            Some(base_version) => {
                (RecordKind::Payload, Content::Patch { base_version, changed, pages })
            }
            None => (RecordKind::Payload, Content::Block(pages)),
        };
        let base_version = self.base.and_then(Base::get_version);
        let is_ballot_known =
            matches!(self.base, Some(Base::Payload { is_first_ballot_committed: true, .. }));
        let proposal = Proposal {
            key,
            ballot: version.to_ballot(),
            record: Record { version, kind },
            content,
            committed_ballot: base_version.filter(|_| is_ballot_known).map(Version::to_ballot),
            // No purge removes a key whose record has a payload.
            stored_epoch: base_version.map(|_| GroupEpoch::MAX),
        };
        Some(BlockWrite { proposal, is_overwrite: self.is_overwrite })
    }
}
