//! Fetching the cluster state from the controllers or, without them, from the nodes.

use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qblock_protocol::message::session::{FetchEntries, FetchState};
use qblock_protocol::{
    GroupId, NodeMode, QUORUM_SIZE, Role, SignedUpdate, StripeIndex, VolumeId, is_majority,
};
use qblock_rpc::{Connection, RpcError};
use tokio::task::spawn_local;

use crate::{CallError, Cluster, QuorumError, VoteContext};

/// Time without a controller's reply after which the nodes are asked as well.
const NODE_FALLBACK_DELAY: Duration = Duration::from_secs(2);
/// Time after the latest reply for which further replies are awaited.
const REPLY_GAP_TIMEOUT: Duration = Duration::from_millis(250);
/// Number of configured node addresses that are asked for the whole state at once.
const BOOTSTRAP_BATCH_SIZE: usize = 3;

impl Cluster {
    /// Merges the state of every reachable controller, or of every reachable node if no controller
    /// replies. A follower can lag, so the result can lack the latest changes.
    pub async fn refresh_state(self: &Rc<Self>) -> Result<(), CallError> {
        let mut from_controllers = pin!(self.fetch_state_from_controllers());
        match self.timeout_without_transfer(NODE_FALLBACK_DELAY, &mut from_controllers).await {
            Some(Ok(())) => Ok(()),
            Some(Err(error)) => self.refresh_state_from_nodes().await.or(Err(error)),
            None if self.refresh_state_from_nodes().await.is_ok() => Ok(()),
            None => from_controllers.await,
        }
    }

    /// Merges the state of every reachable controller and node, for use without a leader. A follower
    /// can lag or be empty, and then lacks a volume or gives its name to another one.
    pub async fn refresh_state_from_all(self: &Rc<Self>) -> Result<(), CallError> {
        let mut from_controllers = pin!(self.fetch_state_from_controllers());
        let early_result =
            self.timeout_without_transfer(NODE_FALLBACK_DELAY, &mut from_controllers).await;
        let Err(node_error) = self.refresh_state_from_nodes().await else { return Ok(()) };
        match early_result {
            Some(result) => result?,
            None => from_controllers.await?,
        }
        if self.state().group_count() > 0 { Ok(()) } else { Err(node_error) }
    }

    /// Like [`Self::refresh_state_from_all`], and fails unless a majority of some group replies. The cached
    /// state then includes every change that all groups have stored, such as a name's release (W5).
    pub async fn refresh_state_from_majority(self: &Rc<Self>) -> Result<(), CallError> {
        self.refresh_state_from_all().await?;
        let request = &FetchState { known_revision: self.state().revision() };
        let mut calls: FuturesUnordered<_> = (self.state().iter_nodes())
            .filter(|node| node.mode != NodeMode::Removed)
            .map(|node| node.node_id)
            .map(async |node_id| (node_id, self.call_node(node_id, request).await))
            .collect();
        let mut error = RpcError::from_close_reason("no node is known").into();
        let mut node_ids = BTreeSet::new();
        while let Some((node_id, result)) = calls.next().await {
            match result {
                Ok(update) => {
                    self.merge_signed_state(update);
                    node_ids.insert(node_id);
                    if self.state().iter_groups().any(|(_, group)| {
                        let members = group.members.iter();
                        is_majority(members.filter(|member| node_ids.contains(&member.node_id)))
                    }) {
                        return Ok(());
                    }
                }
                Err(call_error) => error = call_error,
            }
        }
        Err(error)
    }

    /// Merges the state of every reachable node. A node stores a volume's entry before any of its
    /// blocks, so this finds each volume that has a readable block.
    pub async fn refresh_state_from_nodes(self: &Rc<Self>) -> Result<(), CallError> {
        for addresses in self.config.node_addresses.chunks(BOOTSTRAP_BATCH_SIZE) {
            if self.state().group_count() > 0 {
                break;
            }
            let calls = (addresses.iter())
                .map(|address| self.fetch_changes(|| self.connect_node_address(address)));
            if let Err(error) = self.merge_replies(calls.collect()).await {
                tracing::debug!(?addresses, %error, "no state from these nodes");
            }
        }
        let request = FetchState { known_revision: self.state().revision() };
        self.merge_replies(self.call_all_nodes(&request)).await
    }

    /// Merges the nodes' states until `is_complete` returns true, or every call has ended. Unlike
    /// [`Self::refresh_state_from_nodes`], it waits for a node that is much slower than the others.
    pub async fn refresh_state_until(self: &Rc<Self>, is_complete: impl Fn() -> bool) {
        let request = FetchState { known_revision: self.state().revision() };
        let mut calls = self.call_all_nodes(&request);
        while !is_complete()
            && let Some(result) = calls.next().await
        {
            if let Ok(update) = result {
                self.merge_signed_state(update);
            }
        }
    }

    fn call_all_nodes(
        self: &Rc<Self>,
        request: &FetchState,
    ) -> FuturesUnordered<impl Future<Output = Result<SignedUpdate, CallError>>> {
        (self.state().iter_nodes())
            .filter(|node| node.mode != NodeMode::Removed)
            .map(|node| self.call_node(node.node_id, request))
            .collect()
    }

    /// Merges the volume's entry from a majority of the stripe's group, retrying for up to
    /// `quorum_timeout`. The cached entry then includes every change that has been stored as a fence.
    pub async fn refresh_volume_from_majority(
        self: &Rc<Self>,
        volume_id: VolumeId,
        stripe_index: StripeIndex,
    ) -> Result<(), QuorumError> {
        let mut backoff = self.create_backoff(self.config.quorum_timeout);
        loop {
            let VoteContext { group_id, group, .. } =
                self.create_vote_context(volume_id, stripe_index)?;
            let (group_ids, volume_ids) = (vec![group_id], vec![volume_id]);
            let request = FetchEntries { node_ids: Vec::new(), group_ids, volume_ids };
            let calls = group.members.iter().map(|member| self.call_node(member.node_id, &request));
            let (mut calls, mut reply_count) = (FuturesUnordered::from_iter(calls), 0);
            let mut error = QuorumError::StateChanged;
            while reply_count < QUORUM_SIZE
                && let Some(result) = calls.next().await
            {
                reply_count += usize::from(result.is_ok());
                match result {
                    Ok(update) => _ = self.merge_signed_state(update),
                    Err(source) => error = QuorumError::NoQuorum { group_id, source },
                }
            }
            if reply_count == QUORUM_SIZE && self.state().get_group(group_id) == Some(&group) {
                return Ok(());
            }
            if !backoff.wait_for_retry().await {
                return Err(error);
            }
        }
    }

    /// Exchanges the group's entries with each member, in the background. Call it after an attempt has
    /// found no majority: it has dropped the replies that would show a newer epoch, and the outcome of
    /// a change has no revision until the controllers record it. The members may also be unable to reach
    /// each other, so this process becomes their relay.
    pub fn start_group_refresh(self: &Rc<Self>, group_id: GroupId) {
        let Some(group) = self.state().get_group(group_id).copied() else { return };
        for node_id in group.members.map(|member| member.node_id) {
            self.start_relay(node_id);
            if self.group_refreshes.borrow_mut().insert((group_id, node_id)) {
                let cluster = Rc::clone(self);
                spawn_local(async move {
                    if let Ok(connection) = cluster.connect_node(node_id) {
                        cluster.exchange_entries(&connection, &[group_id], &[]).await.ok();
                    }
                    cluster.group_refreshes.borrow_mut().remove(&(group_id, node_id));
                });
            }
        }
    }

    /// Opens a connection outside the pool, to whichever node listens on `address`.
    pub fn connect_node_address(&self, address: &str) -> Connection {
        Connection::connect(&self.network, address, Role::Node)
    }

    /// The whole state gets connections of its own, which close if another transfer replaces it.
    async fn fetch_state_from_controllers(&self) -> Result<(), CallError> {
        let addresses = self.controllers.borrow().list_addresses();
        let calls = addresses.iter().map(|address| {
            self.fetch_changes(|| match self.state().group_count() {
                0 => self.connect_controller_address(address),
                _ => self.get_controller_connection(address),
            })
        });
        self.merge_replies(calls.collect()).await
    }

    /// Succeeds if at least one call does. Each call must have its own timeout.
    async fn merge_replies(
        &self,
        mut calls: FuturesUnordered<impl Future<Output = Result<SignedUpdate, CallError>>>,
    ) -> Result<(), CallError> {
        let mut error = RpcError::from_close_reason("no address is known").into();
        let mut update = loop {
            match calls.next().await {
                Some(Ok(update)) => break update,
                Some(Err(call_error)) => error = call_error,
                None => return Err(error),
            }
        };
        let mut updates = pin!(calls.filter_map(async |reply| reply.ok()));
        loop {
            self.merge_signed_state(update);
            match self.timeout_without_transfer(REPLY_GAP_TIMEOUT, updates.next()).await {
                Some(Some(next_update)) => update = next_update,
                _ => return Ok(()),
            }
        }
    }
}
