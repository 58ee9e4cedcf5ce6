//! Delivery of a committed command's entries to the nodes, before the command reports success.

mod fence;

use std::collections::BTreeSet;
use std::future::{pending, ready};
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::select;
use futures::stream::FuturesUnordered;
use qblock_protocol::message::control::{AdminCommand, DelegatePush};
use qblock_protocol::message::session::{FetchState, PushState};
use qblock_protocol::timeouts::MAX_RETRY_DELAY;
use qblock_protocol::{
    ClusterState, GroupEntry, GroupId, GroupSet, Liveness, NodeId, NodeMode, REPLICA_COUNT,
    Revision, StateUpdate, VolumeId, guard, is_majority,
};
use tokio::time::{sleep, timeout};

pub(super) use self::fence::FenceScope;
use super::{Admin, AdminError};

/// Time for which a revocation waits for the nodes that are up.
const PUSH_TIMEOUT: Duration = Duration::from_secs(5);
/// Time after which a command offers its change to all groups instead of one.
const FALLBACK_DELAY: Duration = Duration::from_secs(1);
/// Time for which a command waits for a majority of every group to store its fence, and for one
/// group before it fails with `ChangeNotStored` or `DeletionPending`.
pub(super) const FENCE_TIMEOUT: Duration = Duration::from_secs(10);

impl Admin {
    /// Has a majority of some group store `update`, the result of `command`. A rebuild of the controllers
    /// reads a majority of every group, so it finds the change even if no heartbeat has delivered it.
    pub(super) async fn push_change(
        &self,
        command: &AdminCommand,
        update: StateUpdate,
        volume_id: Option<VolumeId>,
    ) -> Result<(), AdminError> {
        let is_removal = !command.get_removed_node_names().is_empty();
        let is_stored = match self.uses_delegate() {
            true => self.call_delegate(&DelegatePush { volume_id }).await.unwrap_or(false),
            false => self.store_change(update, is_removal, FENCE_TIMEOUT).await,
        };
        let is_optional = is_removal && !guard!("R22.removal-must-be-stored");
        (is_stored || is_optional).then_some(()).ok_or(AdminError::ChangeNotStored { volume_id })
    }

    /// Has a majority of some group store the leader's whole state. Call it before a reply that shows
    /// the effect of an earlier command, which can have failed with `ChangeNotStored`. An operator's
    /// certificate does not suffice.
    pub async fn store_leader_state(&self) -> Result<(), AdminError> {
        self.merge_leader_state().await?;
        let (revision, group) = {
            let state = self.cluster.state();
            let group_index = state.revision().get().checked_rem(state.group_count().into());
            (
                state.revision(),
                group_index.and_then(|it| state.get_group(GroupId::new(it as u32)).copied()),
            )
        };
        let Some(group) = group else { return Ok(()) };
        let push_to_node = async |node_id| {
            while self.push_missing_entries(node_id).await.is_none_or(|stored| stored < revision) {
                sleep(MAX_RETRY_DELAY).await;
            }
            node_id
        };
        let is_stored = self.push_to_some_group(group, false, FENCE_TIMEOUT, &push_to_node).await;
        is_stored.then_some(()).ok_or(AdminError::ChangeNotStored { volume_id: None })
    }

    /// Returns the revision up to which the node has then stored all changes.
    async fn push_missing_entries(&self, node_id: NodeId) -> Option<Revision> {
        let request = FetchState { known_revision: Revision::MAX };
        let known = self.cluster.call_node(node_id, &request).await.ok()?.decode();
        if known.history_id != self.cluster.state().history_id() {
            return None;
        }
        let update = self.cluster.state().create_update(known.revision);
        let revision = update.revision;
        self.cluster.call_node(node_id, &PushState { update }).await.ok().map(|()| revision)
    }

    /// Like [`Self::push_change`], for the cached entries of `group_ids`.
    pub(super) async fn push_groups(&self, group_ids: &GroupSet) -> Result<(), AdminError> {
        let update = self.cluster.state().select_entries(group_ids.iter(), []);
        let is_stored = self.store_change(update, false, FENCE_TIMEOUT).await;
        is_stored.then_some(()).ok_or(AdminError::ChangeNotStored { volume_id: None })
    }

    /// Like [`Self::push_change`], for the leader's entries of all volumes and its gateway table.
    pub(super) async fn push_volumes(&self) -> Result<(), AdminError> {
        self.fetch_leader_state().await?;
        let update = {
            let state = self.cluster.state();
            let group_id = state.iter_groups().next().map(|(group_id, _)| group_id);
            let volumes = state.iter_volumes().filter(|_| guard!("R22.unlock-all-is-stored"));
            let update = state.select_entries(group_id, volumes.map(|volume| volume.volume_id));
            StateUpdate { gateways: Some(state.gateways().clone()), ..update }
        };
        let is_stored = self.store_change(update, false, FENCE_TIMEOUT).await;
        is_stored.then_some(()).ok_or(AdminError::ChangeNotStored { volume_id: None })
    }

    /// Returns whether a majority of some group has confirmed `update` within `push_timeout`.
    ///
    /// If a removal leaves no group with two members, any remaining node suffices, because a rebuild then
    /// reads all of them (R22).
    pub(super) async fn store_change(
        &self,
        update: StateUpdate,
        is_removal: bool,
        push_timeout: Duration,
    ) -> bool {
        let Some(&(_, group)) = update.groups.first() else { return true };
        let request = PushState { update };
        let push_to_node = async |node_id| self.push_until_stored(node_id, &request).await;
        self.push_to_some_group(group, is_removal, push_timeout, &push_to_node).await
    }

    /// Like [`Self::store_change`]. It tries `group` first. `push_to_node` returns its argument once that
    /// node has stored the change.
    async fn push_to_some_group(
        &self,
        group: GroupEntry,
        is_removal: bool,
        push_timeout: Duration,
        push_to_node: &impl AsyncFn(NodeId) -> NodeId,
    ) -> bool {
        let first_set = BTreeSet::from([group.members.map(|member| member.node_id)]);
        let push_to_all_groups = async {
            sleep(FALLBACK_DELAY).await;
            self.cluster.refresh_state().await.ok();
            if is_removal && has_no_majority(&self.cluster.state()) {
                let pushes = self.list_node_ids().into_iter().map(|node_id| push_to_node(node_id));
                FuturesUnordered::from_iter(pushes).next().await;
                return;
            }
            let replica_sets = (self.cluster.state().iter_groups())
                .map(|(_, group)| group.members.map(|member| member.node_id))
                .collect();
            Self::push_to_any_majority(replica_sets, push_to_node).await;
        };
        let first_push = pin!(Self::push_to_any_majority(first_set, push_to_node));
        timeout(push_timeout, select(first_push, pin!(push_to_all_groups))).await.is_ok()
    }

    /// Completes only once a majority of one of `replica_sets` has stored the change.
    async fn push_to_any_majority(
        replica_sets: BTreeSet<[NodeId; REPLICA_COUNT]>,
        push_to_node: &impl AsyncFn(NodeId) -> NodeId,
    ) {
        let node_ids: BTreeSet<_> = replica_sets.iter().flatten().collect();
        let mut calls: FuturesUnordered<_> =
            node_ids.into_iter().map(|&node_id| push_to_node(node_id)).collect();
        let mut confirmed_ids = BTreeSet::new();
        while !replica_sets.iter().any(|node_ids| has_majority(node_ids, &confirmed_ids)) {
            let Some(node_id) = calls.next().await else { return pending().await };
            confirmed_ids.insert(node_id);
        }
    }

    /// Sends the known revocations to every node that is up. Nodes do not pass them on, and the
    /// controllers can stop before the next heartbeat.
    pub async fn push_revocations(&self) {
        self.cluster.refresh_state().await.ok();
        let StateUpdate { revocations, history_id, .. } =
            self.cluster.state().create_update(Revision::ZERO);
        let request = &PushState {
            update: StateUpdate { revocations, history_id, ..StateUpdate::default() },
        };
        let mut missing_ids: BTreeSet<_> = (self.cluster.state().iter_nodes())
            .filter(|node| node.mode != NodeMode::Removed && node.liveness == Liveness::Up)
            .map(|node| node.node_id)
            .collect();
        let calls = missing_ids.clone().into_iter().map(async |node_id| {
            self.cluster.call_node(node_id, request).await.ok().map(|()| node_id)
        });
        let confirmations = FuturesUnordered::from_iter(calls).filter_map(ready);
        let mut confirmations = pin!(confirmations.take_until(sleep(PUSH_TIMEOUT)));
        while let Some(node_id) = confirmations.next().await {
            missing_ids.remove(&node_id);
        }
        if !missing_ids.is_empty() {
            let node_names = Vec::from_iter(missing_ids.iter().map(|&id| self.get_node_name(id)));
            tracing::warn!(
                ?node_names,
                "these nodes learn of the revocation only from the controllers"
            );
        }
    }

    async fn push_until_stored(&self, node_id: NodeId, request: &PushState) -> NodeId {
        while self.cluster.call_node(node_id, request).await.is_err() {
            sleep(MAX_RETRY_DELAY).await;
        }
        node_id
    }
}

fn has_no_majority(state: &ClusterState) -> bool {
    state.iter_groups().all(|(_, group)| state.is_majority_lost(group))
}

fn has_majority(node_ids: &[NodeId], confirmed_ids: &BTreeSet<NodeId>) -> bool {
    is_majority(node_ids.iter().filter(|node_id| confirmed_ids.contains(node_id)))
}
