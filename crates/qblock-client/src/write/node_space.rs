//! All that the client knows about each node's space: its credits, its fullness, and the writes
//! that wait for it.

use std::cell::{Cell, RefCell, RefMut};
use std::mem;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use qblock_protocol::message::block::{
    CreditGrant, PollCreditRecall, ReservationOwner, VoteHeader,
};
use qblock_protocol::{AttachEpoch, NodeId, VolumeId};
use qblock_quorum::{Cluster, NodeConnection};
use rustc_hash::FxHashMap;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::credits::{CreditAccount, CreditUse, Fullness};
use super::slot_release::SlotReleaser;
use super::space_history::ClientSpaceHistory;
use crate::ClientConfig;

/// Bounds `NodeSpace::fences`. Forgetting one only stages the volume's next write.
const MAX_FENCE_COUNT: usize = 4096;

pub(crate) struct NodeSpaces {
    cluster: Rc<Cluster>,
    session_id: u64,
    pub(super) releaser: Rc<SlotReleaser>,
    pub(super) history: ClientSpaceHistory,
    min_credit_count: u32,
    return_interval: Duration,
    nodes: RefCell<FxHashMap<NodeId, NodeSpace>>,
    /// Orders the writes that wait for each node's work in flight, so that only one of them polls.
    /// Those with new blocks have the second lock, because overwrites use other slots.
    poll_locks: RefCell<FxHashMap<NodeId, [Arc<Mutex<()>>; 2]>>,
    is_return_scheduled: Cell<bool>,
}

/// Ends with its connection, as the credits do.
struct NodeSpace {
    connection: NodeConnection,
    account: CreditAccount,
    is_polling_recall: bool,
    /// The attach epoch of each volume's latest write that the node has answered, and so stored.
    fences: FxHashMap<VolumeId, AttachEpoch>,
}

impl NodeSpaces {
    pub fn new(cluster: Rc<Cluster>, config: &ClientConfig, session_id: u64) -> Rc<Self> {
        Rc::new(Self {
            releaser: SlotReleaser::new(Rc::clone(&cluster)),
            cluster,
            session_id,
            history: ClientSpaceHistory::default(),
            min_credit_count: config.min_credit_count,
            return_interval: config.credit_return_interval,
            nodes: RefCell::default(),
            poll_locks: RefCell::default(),
            is_return_scheduled: Cell::new(false),
        })
    }

    pub(super) fn get_fullness(&self, connection: &NodeConnection) -> Fullness {
        self.get_node(connection).map_or(Fullness::Unknown, |node| node.account.get_fullness())
    }

    /// Spends up to `block_count` credits. The caller sends the returned update to the node.
    pub(super) fn spend_credits(
        self: &Rc<Self>,
        connection: &NodeConnection,
        block_count: usize,
    ) -> CreditUse {
        if block_count > 0 {
            self.schedule_return();
        }
        let mut nodes = self.nodes.borrow_mut();
        let create_node = || {
            let owner = ReservationOwner {
                session_id: self.session_id,
                connection_id: connection.connection_id(),
            };
            self.releaser.watch_connection(connection.clone(), owner);
            NodeSpace {
                connection: connection.clone(),
                account: CreditAccount::new(owner),
                is_polling_recall: false,
                fences: FxHashMap::default(),
            }
        };
        let node = nodes.entry(connection.node_id()).or_insert_with(create_node);
        if node.connection.connection_id() != connection.connection_id() {
            *node = create_node();
        }
        node.account.spend_credits(block_count as u64, self.min_credit_count)
    }

    /// Applies the reply to the request that carried `credit_use`.
    pub(super) fn handle_reply(
        self: &Rc<Self>,
        connection: &NodeConnection,
        credit_use: CreditUse,
        grant: CreditGrant,
        is_out_of_space: bool,
    ) {
        let Some(mut node) = self.get_node(connection) else { return };
        node.account.handle_grant(credit_use, grant);
        if let Some(request) = node.account.handle_expiry(grant) {
            self.releaser.queue_release(connection.node_id(), request);
        }
        if is_out_of_space && let Some(credit_use) = node.account.handle_refusal() {
            self.send_update(connection, credit_use);
        }
        self.poll_recall(&mut node);
    }

    pub(super) fn record_fence(&self, connection: &NodeConnection, header: VoteHeader) {
        let Some(mut node) = self.get_node(connection) else { return };
        if node.fences.len() > MAX_FENCE_COUNT {
            node.fences.clear();
        }
        node.fences.insert(header.volume_id, header.attach_epoch);
    }

    pub(super) fn has_fence(&self, connection: &NodeConnection, header: VoteHeader) -> bool {
        (self.get_node(connection))
            .is_some_and(|node| node.fences.get(&header.volume_id) == Some(&header.attach_epoch))
    }

    pub(super) fn handle_silence(&self, connection: &NodeConnection) {
        self.get_node(connection).into_iter().for_each(|mut node| node.account.handle_silence());
    }

    /// Gives back the credits of a request that was never sent.
    pub(super) fn return_unsent_credits(&self, connection: &NodeConnection, credit_count: u32) {
        if let Some(mut node) = self.get_node(connection) {
            node.account.return_unsent_credits(credit_count);
        }
    }

    /// Waits until the earlier writes that `node_id` refused have their space or have given up.
    pub(super) async fn acquire_poll_lock(
        &self,
        node_id: NodeId,
        has_new_block: bool,
    ) -> OwnedMutexGuard<()> {
        let index = usize::from(has_new_block);
        let lock = Arc::clone(&self.poll_locks.borrow_mut().entry(node_id).or_default()[index]);
        lock.lock_owned().await
    }

    /// Returns `None` if `connection` has been replaced.
    fn get_node(&self, connection: &NodeConnection) -> Option<RefMut<'_, NodeSpace>> {
        let node = RefMut::filter_map(self.nodes.borrow_mut(), |nodes| {
            (nodes.get_mut(&connection.node_id()))
                .filter(|node| node.connection.connection_id() == connection.connection_id())
        });
        node.ok()
    }

    /// Keeps one `PollCreditRecall` outstanding while the account has credits.
    fn poll_recall(self: &Rc<Self>, node: &mut NodeSpace) {
        if node.account.count_credits() == 0 {
            return;
        }
        self.schedule_return();
        if mem::replace(&mut node.is_polling_recall, true) {
            return;
        }
        let (spaces, connection) = (Rc::downgrade(self), node.connection.clone());
        spawn_local(async move {
            // `NodeConnection::call` would count the poll as load on the node.
            let reply = connection.rpc().call(&PollCreditRecall).await;
            let spaces = spaces.upgrade()?;
            let mut node = spaces.get_node(&connection)?;
            node.is_polling_recall = false;
            if reply.ok()?
                && let Some(credit_use) = node.account.handle_recall()
            {
                spaces.send_update(&connection, credit_use);
            }
            spaces.poll_recall(&mut node);
            Some(())
        });
    }

    /// A timeout closes the connection, which also returns the credits.
    fn send_update(self: &Rc<Self>, connection: &NodeConnection, credit_use: CreditUse) {
        let (spaces, connection) = (Rc::clone(self), connection.clone());
        spawn_local(async move {
            let call_timeout = spaces.cluster.config().call_timeout;
            if let Ok(grant) = connection.call(&credit_use.update, call_timeout).await {
                spaces.handle_reply(&connection, credit_use, grant, false);
            }
        });
    }

    fn schedule_return(self: &Rc<Self>) {
        if !self.is_return_scheduled.replace(true) {
            let (spaces, interval) = (Rc::downgrade(self), self.return_interval);
            spawn_local(async move {
                sleep(interval).await;
                Weak::upgrade(&spaces).inspect(Self::return_excess_credits);
            });
        }
    }

    fn return_excess_credits(self: &Rc<Self>) {
        self.is_return_scheduled.set(false);
        let mut nodes = self.nodes.borrow_mut();
        nodes.retain(|_, node| !node.connection.rpc().is_closed());
        for node in nodes.values_mut() {
            if let Some(credit_use) = node.account.end_interval() {
                self.send_update(&node.connection, credit_use);
            }
            if !node.account.is_idle() {
                self.schedule_return();
            }
        }
    }
}
