//! Fall-through of a clone's absent blocks to its parent snapshot.

use std::cell::Cell;
use std::iter;
use std::pin::pin;

use futures::future::{Either, LocalBoxFuture, maybe_done, select};
use qblock_protocol::VolumeId;
use qblock_quorum::{QuorumError, ReadTarget};
use smallvec::SmallVec;

use super::{BlockData, BlockRequest, Reader, StripeData};

impl<'a> Reader<'a> {
    pub(super) fn get_parent_reader(self) -> Result<Option<Self>, QuorumError> {
        Ok(self.context.get_volume(self.volume_id)?.parent.map(|parent| {
            let target = ReadTarget::Snapshot(parent.layer_id);
            Self { prefetch: self.prefetch, ..Self::new(self.context, parent.volume_id, target) }
        }))
    }

    /// Reads blocks of one stripe through the volume's layers and all its ancestors.
    pub async fn read_chain(self, requests: &[BlockRequest]) -> Result<StripeData, QuorumError> {
        match self.get_parent_reader()? {
            None => self.read_layers(requests).await,
            Some(parent) => self.read_clone(parent, requests).await,
        }
    }

    fn read_clone(
        self,
        parent: Self,
        requests: &'a [BlockRequest],
    ) -> LocalBoxFuture<'a, Result<StripeData, QuorumError>> {
        if requests.len() == 1 && self.is_parent_expected.is_some_and(Cell::get) {
            Box::pin(self.repeat_if_flattened(self.read_concurrently(parent, requests), requests))
        } else {
            Box::pin(self.repeat_if_flattened(self.read_sequentially(parent, requests), requests))
        }
    }

    /// A flatten can end during the read. The parent can then be deleted, and the tombstones that hid
    /// its blocks purged. The clone's members know of the end before they purge, so their reply shows it.
    async fn repeat_if_flattened(
        self,
        read: impl Future<Output = Result<StripeData, QuorumError>>,
        requests: &[BlockRequest],
    ) -> Result<StripeData, QuorumError> {
        let result = read.await;
        let is_flattened = match result {
            Err(QuorumError::NotFound(volume_id)) => self.has_lost_ancestor(volume_id).await,
            Ok(_) => self.get_parent_reader()?.is_none(),
            Err(_) => false,
        };
        if is_flattened { Box::pin(self.read_chain(requests)).await } else { result }
    }

    /// Returns whether `ancestor_id`, which a read has not found, is no longer among the ancestors.
    pub(super) async fn has_lost_ancestor(self, ancestor_id: VolumeId) -> bool {
        let is_in_chain = || self.iter_chain().any(|reader| reader.volume_id == ancestor_id);
        let mut backoff = self.context.create_backoff(self.context.compute_deadline());
        // A node's refusal carries the deletion without the flatten that must have preceded it. A
        // majority of every group has stored that flatten, whereas a follower can lack it.
        while ancestor_id != self.volume_id && is_in_chain() {
            Box::pin(self.context.cluster.refresh_state_from_all()).await.ok();
            if !is_in_chain() || !backoff.wait_for_retry().await {
                break;
            }
        }
        !is_in_chain()
    }

    /// Iterates over this reader and those of its ancestors, up to the first that is unknown.
    pub fn iter_chain(self) -> impl Iterator<Item = Self> {
        iter::successors(Some(self), |reader| reader.get_parent_reader().ok()?)
    }

    /// Reads one block from the clone and its parent at once, which saves a round trip if it is
    /// absent in the clone. The parent never changes, so the order of the reads does not matter.
    async fn read_concurrently(
        self,
        parent: Self,
        requests: &[BlockRequest],
    ) -> Result<StripeData, QuorumError> {
        let mut parent_read = pin!(maybe_done(parent.read_chain(requests)));
        let blocks = match select(pin!(self.read_layers(requests)), parent_read.as_mut()).await {
            Either::Left((result, _)) => result?,
            Either::Right(((), own_read)) => own_read.await?,
        };
        if !self.record_fall_through(&blocks) {
            return Ok(blocks);
        }
        parent_read.as_mut().await;
        parent_read.take_output().expect("the read has completed")
    }

    async fn read_sequentially(
        self,
        parent: Self,
        requests: &[BlockRequest],
    ) -> Result<StripeData, QuorumError> {
        let mut blocks = self.read_layers(requests).await?;
        if self.record_fall_through(&blocks) {
            let (absent_blocks, parent_requests): (Vec<_>, SmallVec<[BlockRequest; 2]>) =
                (blocks.iter_mut().zip(requests.iter().copied()))
                    .filter(|(block, _)| matches!(block, BlockData::Absent))
                    .unzip();
            let parent_blocks = parent.read_chain(&parent_requests).await?;
            absent_blocks.into_iter().zip(parent_blocks).for_each(|(block, data)| *block = data);
        }
        Ok(blocks)
    }

    /// Returns whether any of the clone's `blocks` is absent, and updates the prediction.
    fn record_fall_through(self, blocks: &[BlockData]) -> bool {
        let needs_parent = blocks.iter().any(|block| matches!(block, BlockData::Absent));
        self.is_parent_expected.inspect(|prediction| prediction.set(needs_parent));
        needs_parent
    }
}
