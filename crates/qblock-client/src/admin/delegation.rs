//! The steps of a command that need the nodes, which a controller takes for an operator or a gateway.
//!
//! The nodes trust every client of the block protocol, so they serve no operator. A controller sends
//! them only what it has fetched from the leader.

use std::collections::BTreeSet;
use std::rc::Rc;

use qblock_audit::Event;
use qblock_protocol::message::control::{
    ControlError, ControlReply, DelegateAnnouncementCheck, DelegateFence, DelegateFenceOffer,
    DelegatePush, ListProcesses, OpenTarget,
};
use qblock_protocol::message::session::NotLeader;
use qblock_protocol::{ClusterVersion, GroupId, Method, Revised, Role, StateUpdate, VolumeId};
use qblock_rpc::{Router, ServerConnection};

use super::push::{FENCE_TIMEOUT, FenceScope};
use super::{Admin, AdminError, AdminProvider};
use crate::announcement::{close_lost_announcements, list_announced_clients};

/// Adds the routes of a controller that serve the calls below.
pub fn add_delegation_routes(
    router: Router<ServerConnection>,
    provider: &Rc<AdminProvider>,
) -> Router<ServerConnection> {
    let router = add_route(router, provider, async |admin, _, DelegatePush { volume_id }| {
        Ok(admin.store_change(admin.select_cached_entries(volume_id), false, FENCE_TIMEOUT).await)
    });
    let router = add_route(router, provider, async |admin, _, DelegateFence { volume_id }| {
        admin.store_fence(admin.select_cached_entries(volume_id), FenceScope::AllGroups).await
    });
    let router = add_route(router, provider, async |admin, _, DelegateFenceOffer { volume_id }| {
        admin.store_fence(admin.select_cached_entries(volume_id), FenceScope::AvailableGroups).await
    });
    add_route(router, provider, async |admin, connection, request: DelegateAnnouncementCheck| {
        let caller = connection.peer().to_caller();
        let Some(volume) = admin.cluster.state().get_volume(request.volume_id).cloned() else {
            return Ok(BTreeSet::new());
        };
        let event = Event::new("volume.inspect", Some(&volume.name)).with_caller(&caller);
        caller.check_volume(&volume).inspect_err(|error| event.record_result::<()>(Err(error)))?;
        admin.check_node_announcements(request.volume_id, request.target).await
    })
}

fn add_route<T, M: Method<Reply = ControlReply<T>>>(
    router: Router<ServerConnection>,
    provider: &Rc<AdminProvider>,
    handler: impl AsyncFn(Admin, &ServerConnection, M) -> Result<T, AdminError> + 'static,
) -> Router<ServerConnection> {
    let provider = provider.clone();
    router.route::<M>(async move |connection, request| {
        let result =
            async { handler(provider.fetch_admin(false).await?, &connection, request).await };
        match result.await {
            Ok(reply) => Ok(Ok(reply)),
            Err(AdminError::Refused(error)) => Ok(Err::<T, ControlError>(error)),
            // The caller tries another controller.
            Err(_) => Err(NotLeader { leader_address: None }),
        }
    })
}

impl Admin {
    /// Has one group store the cached entry of `volume_id`, and the pools. A request that finds its
    /// change already made thus completes an earlier one that has failed before that step.
    pub async fn store_cached_entries(
        &self,
        volume_id: Option<VolumeId>,
    ) -> Result<(), AdminError> {
        let is_stored =
            self.store_change(self.select_cached_entries(volume_id), false, FENCE_TIMEOUT).await;
        is_stored.then_some(()).ok_or(AdminError::ChangeNotStored { volume_id })
    }

    /// Like [`Self::store_cached_entries`], for a change that a majority of every group must store.
    pub async fn store_cached_fence(&self, volume_id: VolumeId) -> Result<(), AdminError> {
        let update = self.select_cached_entries(Some(volume_id));
        let node_names = self.store_fence(update, FenceScope::AllGroups).await?;
        if node_names.is_empty() {
            return Ok(());
        }
        Err(AdminError::FenceFailed { node_names, is_committed: true, revert_progress: None })
    }

    /// Returns whether a controller must store this process's changes, because the nodes accept no unsigned
    /// entry from it. Controllers do that for a gateway from cluster version 5 on.
    pub(super) fn uses_delegate(&self) -> bool {
        self.is_operator() || (self.is_gateway() && self.has_version_5())
    }

    /// Returns whether the controllers answer this process's `ListProcesses`.
    pub fn can_list_processes(&self) -> bool {
        self.cluster.may_call::<ListProcesses>() && (!self.is_gateway() || self.has_version_5())
    }

    fn is_gateway(&self) -> bool {
        self.own_caller.as_ref().is_some_and(|caller| caller.role == Role::Gateway)
    }

    fn has_version_5(&self) -> bool {
        self.cluster.state().cluster_version() >= ClusterVersion::V5
    }

    fn select_cached_entries(&self, volume_id: Option<VolumeId>) -> StateUpdate {
        let state = self.cluster.state();
        let group_index = self.cluster.generate_random().checked_rem(state.group_count().into());
        let update = state.select_entries(group_index.map(|it| GroupId::new(it as u32)), volume_id);
        let pools = Revised { revision: state.pools_revision(), value: state.pools().clone() };
        StateUpdate { pools: Some(pools), gateways: Some(state.gateways().clone()), ..update }
    }

    /// Lists the clients that have announced `target`. Without one, ends the announcements of the
    /// disconnected clients.
    pub(super) async fn check_node_announcements(
        &self,
        volume_id: VolumeId,
        target: Option<OpenTarget>,
    ) -> Result<BTreeSet<String>, AdminError> {
        if self.is_operator() {
            return self.call_delegate(&DelegateAnnouncementCheck { volume_id, target }).await;
        }
        let Some(target) = target else {
            close_lost_announcements(&self.cluster, volume_id).await;
            return Ok(BTreeSet::new());
        };
        Ok(list_announced_clients(&self.cluster, volume_id, target).await)
    }

    pub(super) async fn call_delegate<M, T>(&self, request: &M) -> Result<T, AdminError>
    where
        M: Method<Reply = ControlReply<T>>,
    {
        match self.cluster.poll_controller(request, FENCE_TIMEOUT).await {
            Ok(reply) => Ok(reply?),
            Err(error) => Err(match error.refusal {
                Some(refusal) => AdminError::PermissionDenied(refusal),
                None => AdminError::OutcomeUnknown { reason: error.reason },
            }),
        }
    }
}
