//! The long poll through which the controllers see that a client is alive and send it requests.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join5;
use qblock_protocol::message::control::{
    Connections, ControlError, DeclineRelease, DeferSeal, HolderAction, HolderRequest,
    MAX_CONTROL_WAIT, OpenTargets, PollReply, PollSession, RenewSession, ReportConnections,
    ReportLostConnections,
};
use qblock_protocol::{ClusterVersion, NodeMode, VolumeEntry, VolumeId, guard};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use crate::announcement::{ANNOUNCEMENT_INTERVAL, Announcer};
use crate::attachment::DetachMode;
use crate::context::ClientContext;
use crate::volume_state::VolumeState;
use crate::{ClientKind, VolumeError};

pub(crate) const POLL_RETRY_DELAY: Duration = Duration::from_millis(250);

pub(crate) struct Session {
    pub context: Rc<ClientContext>,
    /// The volumes that are open, attached or recently closed.
    pub volumes: RefCell<BTreeMap<VolumeId, Rc<VolumeState>>>,
    running_request_ids: RefCell<BTreeSet<u64>>,
    /// The leader's latest check of the claims, and the latest since which they were all reported (W9).
    received_check_id: Cell<u64>,
    confirmed_check_id: Cell<u64>,
    pub announcer: Announcer,
    /// Notified when the last handle of the client is dropped.
    pub ended: Notify,
}

impl Session {
    pub fn new(context: Rc<ClientContext>, announcer: Announcer) -> Rc<Self> {
        Rc::new(Self {
            context,
            volumes: RefCell::default(),
            running_request_ids: RefCell::default(),
            received_check_id: Cell::new(0),
            confirmed_check_id: Cell::new(0),
            announcer,
            ended: Notify::new(),
        })
    }

    pub fn get_volume_state(&self, entry: &VolumeEntry) -> Rc<VolumeState> {
        let mut volumes = self.volumes.borrow_mut();
        let create_state = || VolumeState::new(&self.context, entry);
        Rc::clone(volumes.entry(entry.volume_id).or_insert_with(create_state))
    }

    /// Returns whether the reply to a poll is overdue.
    pub fn is_leader_silent(&self) -> bool {
        self.context.leader_contact.is_silent()
    }

    pub async fn wait_until_leader_silent(&self) {
        self.context.leader_contact.wait_until_silent().await;
    }

    pub async fn wait_until_leader_unreachable(&self) {
        self.context.leader_contact.wait_until_unreachable().await;
    }

    /// Runs until `ended`, and then reports the closes. The connection can outlast the session, so
    /// the controllers have no other evidence of them.
    pub async fn run(self: Rc<Self>) {
        let repeat_announcements = async {
            loop {
                sleep(ANNOUNCEMENT_INTERVAL).await;
                self.update_announcements().await;
            }
        };
        let report_changes = async {
            loop {
                self.context.claims.wait_for_report_request().await;
                let check_id = self.received_check_id.get();
                // After a failure, the reply to the next poll causes another attempt.
                if self.context.report_claims().await {
                    self.confirm_check(check_id);
                }
            }
        };
        let observe_changes = async {
            loop {
                let state_changed = self.context.cluster.wait_for_state_change();
                self.context.update_claims();
                self.volumes.borrow().values().for_each(|volume| volume.observe_catalog());
                state_changed.await;
            }
        };
        tokio::select! {
            biased;
            () = self.ended.notified() => {}
            _ = join5(self.poll_controllers(), observe_changes, report_changes, repeat_announcements,
                self.context.leader_contact.run_ticks()) => {}
            never = self.run_pool_measurements() => match never {},
            never = self.context.cluster.inform_removed_nodes() => match never {},
        }
        self.report_closed_volumes().await;
    }

    pub async fn report_closed_volumes(&self) {
        self.context.update_claims();
        tokio::join!(biased; self.update_announcements(), self.context.report_claims());
    }

    /// Must follow each open that the controllers have not recorded.
    pub async fn update_announcements(&self) {
        let is_unreported = self.context.claims.has_unreported_open();
        let is_required = is_unreported || self.is_leader_silent();
        let targets =
            if is_required { self.context.claims.list_open_targets() } else { OpenTargets::new() };
        // Like its claim, the announcement of a read-only client ends with its connection.
        let is_durable = is_unreported && self.context.config.kind != ClientKind::ReadOnly;
        self.announcer.announce_targets(&self.context, targets, is_durable).await;
    }

    fn confirm_check(&self, check_id: u64) {
        if !(guard!("W9.check-awaits-report") && self.context.may_have_unknown_claims()) {
            self.confirmed_check_id.set(check_id);
        }
    }

    async fn poll_controllers(self: &Rc<Self>) {
        let (mut requests, mut is_foreign_logged) = (Vec::new(), false);
        loop {
            match self.send_poll(&requests).await {
                Ok(reply) => {
                    let revision = self.context.cluster.merge_signed_state(reply.update);
                    if revision.get() == 0 && self.context.cluster.state().has_volumes() {
                        // Empty controllers, or those of another history, mean other volumes. After
                        // a delta without a base, the requests can concern an entry that is missing.
                        sleep(POLL_RETRY_DELAY).await;
                        continue;
                    }
                    self.context.cluster.set_controller_addresses(&reply.controller_addresses);
                    requests = reply.requests;
                    requests.iter().for_each(|&request| self.start_request(request));
                    if reply.is_unconfirmed {
                        self.context.leader_contact.record_unconfirmed_reply();
                        continue;
                    }
                    self.context.leader_contact.record_reply();
                    self.context.cluster.schedule_proof_renewal();
                    self.received_check_id.set(reply.check_id);
                    self.context.update_claims();
                    if !self.context.claims.has_unreported_changes() {
                        self.confirm_check(reply.check_id);
                    }
                    self.context.claims.request_report();
                    self.expire_closed_volumes();
                }
                Err(error) => {
                    let is_foreign =
                        matches!(error, VolumeError::Refused(ControlError::OtherHistory { .. }));
                    if is_foreign && !is_foreign_logged {
                        is_foreign_logged = true;
                        tracing::error!(%error, "the controllers refuse this session");
                    }
                    tracing::debug!(%error, "session poll failed");
                    sleep(POLL_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn send_poll(&self, known_requests: &[HolderRequest]) -> Result<PollReply, VolumeError> {
        let ClientContext { cluster, holder, .. } = &*self.context;
        let request = PollSession {
            holder: holder.clone(),
            history_id: cluster.state().get_fixed_history_id(),
            known_revision: cluster.state().get_delta_base_revision(),
            known_request_ids: known_requests.iter().map(|request| request.request_id).collect(),
            confirmed_check_id: self.confirmed_check_id.get(),
        };
        let renewal = RenewSession { holder: holder.clone() };
        // One late or lost reply must not fence a session that still exchanges messages with the leader.
        let renew_while_overdue = async {
            sleep(MAX_CONTROL_WAIT).await;
            cluster.notify_answering_leader(&renewal, MAX_CONTROL_WAIT).await
        };
        tokio::select! {
            biased;
            reply = cluster.poll_controller(&request, MAX_CONTROL_WAIT) => Ok(reply??),
            never = cluster.notify_leader_during_transfers(&renewal, MAX_CONTROL_WAIT) => match never {},
            never = renew_while_overdue => match never {},
        }
    }

    /// A request that fails is started again by the next reply that lists it.
    fn start_request(self: &Rc<Self>, request: HolderRequest) {
        if !self.running_request_ids.borrow_mut().insert(request.request_id) {
            return;
        }
        let session = Rc::clone(self);
        spawn_local(async move {
            if let Err(error) = session.handle_request(request).await {
                tracing::warn!(?request, %error, "cannot answer the controllers' request");
            }
            session.running_request_ids.borrow_mut().remove(&request.request_id);
        });
    }

    async fn handle_request(&self, request: HolderRequest) -> Result<(), VolumeError> {
        let HolderRequest { request_id, volume_id, attach_epoch, action } = request;
        if action == HolderAction::ReportConnections {
            return self.report_connections(request_id, volume_id).await;
        }
        let volume = self.get_volume_state(&*self.context.get_volume(volume_id)?);
        let mode = match action {
            HolderAction::Release => DetachMode::HandOver,
            HolderAction::Seal => DetachMode::RenewIfOpen,
            _ if volume.is_open() => return self.decline_release(request_id, Vec::new()).await,
            _ => DetachMode::Release,
        };
        let result = volume.end_attachment(attach_epoch, mode).await;
        if action == HolderAction::Seal && matches!(result, Err(VolumeError::DrainTimedOut { .. }))
        {
            let cluster_version = self.context.cluster.state().cluster_version();
            if cluster_version >= ClusterVersion::V5 && volume.has_discard_delayed_drain() {
                let request = DeferSeal { holder: self.context.holder.clone(), request_id };
                return Ok(self.context.cluster.call_controller(&request).await??);
            }
            self.decline_release(request_id, self.list_suspected_nodes()).await?;
        }
        result
    }

    async fn report_connections(
        &self,
        request_id: u64,
        volume_id: VolumeId,
    ) -> Result<(), VolumeError> {
        if !self.context.report_claims().await {
            return Err(VolumeError::LeaderUnconfirmed);
        }
        let attachment_ids = (self.volumes.borrow().get(&volume_id))
            .map_or_else(Vec::new, |volume| volume.attachment.open_ids.borrow().clone());
        let claim_ids = self.context.claims.list_connected_ids(volume_id);
        let mut lost_ids = self.context.claims.unclosed_ids.borrow().list_ids(volume_id);
        lost_ids.retain(|id| !attachment_ids.contains(id));
        let connections = Connections { claim_ids, attachment_ids };
        let report =
            ReportConnections { holder: self.context.holder.clone(), request_id, connections };
        let cluster = &self.context.cluster;
        if lost_ids.is_empty() || cluster.state().cluster_version() < ClusterVersion::V5 {
            return Ok(cluster.call_controller(&report).await??);
        }
        Ok(cluster.call_controller(&ReportLostConnections { report, lost_ids }).await??)
    }

    fn list_suspected_nodes(&self) -> Vec<String> {
        let (cluster, state) = (&self.context.cluster, self.context.cluster.state());
        let nodes = state.iter_nodes().filter(|node| node.mode != NodeMode::Removed);
        nodes
            .filter(|node| cluster.is_node_suspected(node.node_id))
            .map(|node| node.name.clone())
            .collect()
    }

    async fn decline_release(
        &self,
        request_id: u64,
        missing_node_names: Vec<String>,
    ) -> Result<(), VolumeError> {
        let decline =
            DeclineRelease { holder: self.context.holder.clone(), request_id, missing_node_names };
        Ok(self.context.cluster.call_controller(&decline).await??)
    }

    /// Detaches the volumes that have been closed for `detach_delay`, and later forgets them. This
    /// follows a reply, so attachments outlast an outage of the controllers.
    fn expire_closed_volumes(&self) {
        let now = Instant::now();
        self.volumes.borrow_mut().retain(|_, volume| {
            let is_in_use = Rc::strong_count(volume) > 1;
            if is_in_use || now < volume.last_close_time.get() + self.context.config.detach_delay {
                return true;
            }
            let is_held = volume.get_held_epoch().is_some();
            if is_held {
                let volume = Rc::clone(volume);
                spawn_local(
                    async move { volume.flush_and_detach(DetachMode::ReleaseIfClosed).await },
                );
            }
            is_held
        });
    }
}
