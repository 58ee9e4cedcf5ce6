//! Which nodes are short of space, and the order of this client's overwrites in the small share
//! that a full node reserves for them.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use qblock_protocol::NodeId;
use rustc_hash::FxHashSet;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::ClientConfig;

pub(crate) struct ReserveShares {
    share_blocks: usize,
    overwrite_timeout: Duration,
    overwrites: Arc<Semaphore>,
    /// The nodes whose latest reply showed no free space.
    full_ids: RefCell<FxHashSet<NodeId>>,
    /// The nodes that have refused a block for space, and have not shown free space since.
    exhausted_ids: RefCell<FxHashSet<NodeId>>,
}

impl ReserveShares {
    pub fn new(config: &ClientConfig) -> Self {
        let share_blocks = config.reserve_share_blocks as usize;
        Self {
            share_blocks,
            overwrite_timeout: config.space_timeout / 2,
            overwrites: Arc::new(Semaphore::new(share_blocks)),
            full_ids: RefCell::default(),
            exhausted_ids: RefCell::default(),
        }
    }

    pub(super) fn set_node_full(&self, node_id: NodeId, is_full: bool) {
        if is_full {
            self.full_ids.borrow_mut().insert(node_id);
        } else {
            self.full_ids.borrow_mut().remove(&node_id);
            self.clear_node_exhausted(node_id);
        }
    }

    pub(super) fn mark_node_exhausted(&self, node_id: NodeId) {
        self.exhausted_ids.borrow_mut().insert(node_id);
    }

    pub(super) fn clear_node_exhausted(&self, node_id: NodeId) {
        self.exhausted_ids.borrow_mut().remove(&node_id);
    }

    pub(super) fn is_node_exhausted(&self, node_id: NodeId) -> bool {
        self.exhausted_ids.borrow().contains(&node_id)
    }

    pub(super) fn is_node_full(&self, node_id: NodeId) -> bool {
        self.full_ids.borrow().contains(&node_id)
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
        let permit_count = block_count.min(self.share_blocks) as u32;
        let permit = Arc::clone(&self.overwrites).acquire_many_owned(permit_count);
        timeout(self.overwrite_timeout, permit).await.ok()?.ok()
    }
}
