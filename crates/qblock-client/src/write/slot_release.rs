//! Tells each node when no write relies on the reservations that have expired there (R2).

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::rc::{Rc, Weak};
use std::time::Duration;

use qblock_protocol::message::block::{ReleaseExpiredSlots, ReservationOwner};
use qblock_protocol::{NodeId, NodeMode};
use qblock_quorum::{Cluster, NodeConnection};
use rustc_hash::FxHashMap;
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::pending_set::PendingSet;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct SlotReleaser {
    cluster: Rc<Cluster>,
    attempts: PendingSet,
    /// The highest request that each node has yet to confirm. Each entry has a task.
    requests: RefCell<FxHashMap<NodeId, ReleaseExpiredSlots>>,
}

/// Delays all later releases while one attempt of a write may rely on its reservations.
pub(super) struct AttemptGuard<'a> {
    attempts: &'a PendingSet,
    attempt_id: u64,
}

impl Drop for AttemptGuard<'_> {
    fn drop(&mut self) {
        self.attempts.end_operation(self.attempt_id);
    }
}

impl SlotReleaser {
    pub fn new(cluster: Rc<Cluster>) -> Rc<Self> {
        Rc::new(Self { cluster, attempts: PendingSet::default(), requests: RefCell::default() })
    }

    pub fn begin_attempt(&self) -> AttemptGuard<'_> {
        AttemptGuard { attempts: &self.attempts, attempt_id: self.attempts.begin_operation() }
    }

    /// Releases all reservations of `owner` once `connection` has ended.
    pub fn watch_connection(self: &Rc<Self>, connection: NodeConnection, owner: ReservationOwner) {
        let releaser = Rc::downgrade(self);
        spawn_local(async move {
            connection.rpc().wait_until_closed().await;
            if let Some(releaser) = releaser.upgrade() {
                releaser.queue_release(connection.node_id(), owner.to_final_release());
            }
        });
    }

    /// Sends `request` to `node_id` once the present attempts have ended.
    pub fn queue_release(self: &Rc<Self>, node_id: NodeId, request: ReleaseExpiredSlots) {
        match self.requests.borrow_mut().entry(node_id) {
            Entry::Occupied(mut entry) => _ = entry.insert(request.max(*entry.get())),
            Entry::Vacant(entry) => {
                entry.insert(request);
                spawn_local(send_releases(Rc::downgrade(self), node_id));
            }
        }
    }
}

async fn send_releases(releaser: Weak<SlotReleaser>, node_id: NodeId) -> Option<()> {
    loop {
        let request = releaser.upgrade()?.requests.borrow()[&node_id];
        let earlier_attempts = releaser.upgrade()?.attempts.wait_for_earlier_operations();
        earlier_attempts.await;
        let cluster = Rc::clone(&releaser.upgrade()?.cluster);
        let is_removed =
            cluster.state().get_node(node_id).is_none_or(|node| node.mode == NodeMode::Removed);
        if !is_removed && cluster.call_node(node_id, &request).await.is_err() {
            sleep(RETRY_INTERVAL).await;
        } else if releaser.upgrade()?.requests.borrow()[&node_id] == request {
            return releaser.upgrade()?.requests.borrow_mut().remove(&node_id).map(drop);
        }
    }
}
