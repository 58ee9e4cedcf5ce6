//! Permits for the writes that a partner will miss, which all clients of this node share.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, Weak};

use qblock_protocol::message::block::{AcquirePermit, PermitId, ReleasePermit};
use qblock_protocol::{NodeId, NodeMode};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::spawn_local;
use tokio::time::timeout;

use super::Session;
use crate::context::NodeContext;

#[derive(Default)]
pub(crate) struct MissedBlockPermits {
    /// Each is stored with its size, and exists while it is in use.
    semaphores: RefCell<BTreeMap<NodeId, (Weak<Semaphore>, u32)>>,
    release_senders: RefCell<BTreeMap<PermitId, oneshot::Sender<()>>>,
}

impl NodeContext {
    /// Returns this node's part of the write-back share of a partner with `quota_bytes`.
    ///
    /// A block that needs a write-back has a permit on one failed and one running holder, and one of
    /// those two sets has at most half of the other nodes. The minimum of one stripe keeps writes
    /// concurrent on small nodes, and still covers two failed nodes.
    fn compute_permit_count(&self, quota_bytes: u64) -> u32 {
        let state = self.cluster.state();
        let node_count = state.iter_nodes().filter(|node| node.mode != NodeMode::Removed).count();
        let part_count = (node_count.saturating_sub(1) / 2).max(1) as u32;
        (self.store.compute_share_slots(quota_bytes) / part_count)
            .max(self.config.store.reserve_share_slots.div_ceil(2))
    }
}

impl Session {
    /// Returns the semaphore of `node_id` with its size.
    fn get_semaphore(&self, node_id: NodeId) -> Option<(Arc<Semaphore>, u32)> {
        let node = &self.node;
        let quota_bytes = node.cluster.state().get_node(node_id)?.quota_bytes;
        let mut semaphores = node.missed_block_permits.semaphores.borrow_mut();
        let (weak_semaphore, permit_count) = semaphores.entry(node_id).or_default();
        let semaphore = weak_semaphore.upgrade().unwrap_or_else(|| {
            *permit_count = node.compute_permit_count(quota_bytes);
            Arc::new(Semaphore::new(*permit_count as usize))
        });
        *weak_semaphore = Arc::downgrade(&semaphore);
        Some((semaphore, *permit_count))
    }
}

pub(super) async fn handle_acquire_permit(session: Rc<Session>, request: AcquirePermit) -> bool {
    let AcquirePermit { permit_id, missing_node_id, block_count } = request;
    let Some((semaphore, permit_count)) = session.get_semaphore(missing_node_id) else {
        return false;
    };
    let node = Rc::clone(&session.node);
    let acquisition = semaphore.acquire_many_owned(block_count.clamp(1, permit_count));
    // A caller whose timeout expires closes its connection, so the refusal must come earlier.
    let Ok(permit) = timeout(node.config.cluster.call_timeout / 2, acquisition).await else {
        return false;
    };
    if session.connection.is_closed() {
        return false;
    }
    let (sender, receiver) = oneshot::channel();
    node.missed_block_permits.release_senders.borrow_mut().insert(permit_id, sender);
    // The permit of a failed client lasts until the holders have resolved its pending records.
    let lifetime = node.config.get_resolution_period();
    spawn_local(async move {
        if timeout(lifetime, receiver).await.is_err() {
            node.missed_block_permits.release_senders.borrow_mut().remove(&permit_id);
        }
        drop(permit);
    });
    true
}

pub(super) async fn handle_release_permit(session: Rc<Session>, request: ReleasePermit) {
    session.node.missed_block_permits.release_senders.borrow_mut().remove(&request.permit_id);
}
