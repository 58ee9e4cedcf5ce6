//! Keeping this client's writes within the small shares that a full node reserves for overwrites
//! and for write-back. Neither limit applies while the nodes have room.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use qblock_protocol::NodeId;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::ClientConfig;

pub(crate) struct ReserveShares {
    share_blocks: usize,
    overwrite_timeout: Duration,
    overwrites: Arc<Semaphore>,
    missed_blocks: RefCell<FxHashMap<NodeId, Arc<Semaphore>>>,
    /// Nodes whose latest reply showed no room. A node that is down can return just as full.
    full_node_ids: RefCell<FxHashSet<NodeId>>,
}

impl ReserveShares {
    pub fn new(config: &ClientConfig) -> Self {
        let share_blocks = config.reserve_share_blocks as usize;
        Self {
            share_blocks,
            overwrite_timeout: config.space_timeout / 2,
            overwrites: Arc::new(Semaphore::new(share_blocks)),
            missed_blocks: RefCell::default(),
            full_node_ids: RefCell::default(),
        }
    }

    pub(super) fn set_node_full(&self, node_id: NodeId, is_full: bool) {
        let mut node_ids = self.full_node_ids.borrow_mut();
        if is_full {
            node_ids.insert(node_id);
        } else {
            node_ids.remove(&node_id);
        }
    }

    pub(super) fn is_node_full(&self, node_id: NodeId) -> bool {
        self.full_node_ids.borrow().contains(&node_id)
    }

    pub(super) fn is_overwrite_share_contended(&self) -> bool {
        self.overwrites.available_permits() == 0
    }

    /// Queues an overwrite that was refused because others occupied the share. Without this order
    /// they would keep refusing each other, and a large one would starve.
    ///
    /// Returns `None` after a timeout, because a permit's holder can be waiting for a quorum.
    pub(super) async fn acquire_overwrite_permit(
        &self,
        block_count: usize,
    ) -> Option<OwnedSemaphorePermit> {
        let permit = self.acquire_permit(Arc::clone(&self.overwrites), block_count);
        timeout(self.overwrite_timeout, permit).await.ok()
    }

    /// Admits blocks that `node_id` will miss. The permit is held until their commit marks are
    /// durable. If this client and one holder fail before that, a reader has to write the blocks
    /// back to `node_id`, and they must fit its write-back share.
    pub(super) async fn acquire_missed_block_permit(
        &self,
        node_id: NodeId,
        block_count: usize,
    ) -> OwnedSemaphorePermit {
        let create_semaphore = || Arc::new(Semaphore::new(self.share_blocks));
        let semaphore =
            self.missed_blocks.borrow_mut().entry(node_id).or_insert_with(create_semaphore).clone();
        self.acquire_permit(semaphore, block_count).await
    }

    async fn acquire_permit(
        &self,
        semaphore: Arc<Semaphore>,
        block_count: usize,
    ) -> OwnedSemaphorePermit {
        let permit_count = block_count.min(self.share_blocks) as u32;
        semaphore.acquire_many_owned(permit_count).await.expect("the semaphore is never closed")
    }
}
