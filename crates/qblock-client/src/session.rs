//! The long poll through which the controllers see that a client is alive and send it requests.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::future::join4;
use qblock_protocol::message::control::{
    DeclineRelease, FetchLatestState, HandleOrigin, HolderAction, HolderRequest, MAX_CONTROL_WAIT,
    OpenTarget, OpenTargets, PollReply, PollSession, RenewSession, ReportOpenVolumes,
};
use qblock_protocol::{NodeMode, Revision, VolumeEntry, VolumeId};
use qblock_quorum::Cluster;
use tokio::sync::{Mutex, Notify};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use crate::VolumeError;
use crate::announcement::{ANNOUNCEMENT_INTERVAL, Announcer};
use crate::attachment::DetachMode;
use crate::context::ClientContext;
use crate::request_stamp::HandleState;
use crate::shared_call::SharedCall;
use crate::volume_state::VolumeState;

/// Time after which a catalog lookup does without the controllers' leader.
const LEADER_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// Time in which a placeholder handle closes if its user has ended. It is below `MAX_CONTROL_WAIT`.
const PLACEHOLDER_CLOSE_DELAY: Duration = Duration::from_millis(450);
pub(crate) const POLL_RETRY_DELAY: Duration = Duration::from_millis(250);

pub(crate) struct Session {
    pub context: Rc<ClientContext>,
    /// The volumes that are open, attached or recently closed.
    pub volumes: RefCell<BTreeMap<VolumeId, Rc<VolumeState>>>,
    /// The number of this process's pauses that preceded the latest lookup.
    checked_pause_count: Cell<u64>,
    running_request_ids: RefCell<BTreeSet<u64>>,
    lookup: SharedCall<bool>,
    open_volume_report: Mutex<OpenVolumeReport>,
    /// Volumes that stay recorded as open, because their users will reconnect after a restart.
    pub retained_targets: RefCell<OpenTargets>,
    /// The leader's latest check of the records, and the latest since which they were complete.
    received_check_id: Cell<u64>,
    confirmed_check_id: Cell<u64>,
    announcer: Announcer,
    /// Whether a volume was opened without the leader since its records were last seen to be complete.
    has_unreported_open: Cell<bool>,
    /// The handles that were opened without the leader, and have no `open_revision` yet.
    pub undated_handles: RefCell<Vec<Weak<HandleState>>>,
    /// Notified when the last handle of the client is dropped.
    pub ended: Notify,
}

/// The latest `ReportOpenVolumes`. A running call holds its lock.
struct OpenVolumeReport {
    sequence: u64,
    /// What the controllers have recorded, if that is known.
    recorded_targets: Option<OpenTargets>,
    origins: BTreeMap<VolumeId, HandleOrigin>,
}

impl Session {
    pub fn new(context: Rc<ClientContext>) -> Rc<Self> {
        Rc::new(Self {
            context,
            volumes: RefCell::default(),
            checked_pause_count: Cell::new(0),
            running_request_ids: RefCell::default(),
            lookup: SharedCall::default(),
            open_volume_report: Mutex::new(OpenVolumeReport {
                sequence: 0,
                recorded_targets: Some(OpenTargets::new()),
                origins: BTreeMap::new(),
            }),
            retained_targets: RefCell::default(),
            received_check_id: Cell::new(0),
            confirmed_check_id: Cell::new(0),
            announcer: Announcer::default(),
            has_unreported_open: Cell::new(false),
            undated_handles: RefCell::default(),
            ended: Notify::new(),
        })
    }

    pub fn get_volume_state(&self, entry: &VolumeEntry) -> Rc<VolumeState> {
        let mut volumes = self.volumes.borrow_mut();
        let create_state = || VolumeState::new(&self.context, entry);
        Rc::clone(volumes.entry(entry.volume_id).or_insert_with(create_state))
    }

    /// Returns whether the cached state now includes every command that completed before the call.
    ///
    /// Callers that wait together share one lookup. Each guest that reconnects to a restarted
    /// gateway would otherwise fetch the whole cluster map.
    pub async fn fetch_leader_state(&self) -> bool {
        self.lookup
            .run_call(async {
                self.context.cluster.wait_for_transfers().await;
                let pause_count = self.context.leader_contact.count_pauses();
                let has_leader =
                    !self.is_leader_silent() && fetch_latest_state(&self.context.cluster).await;
                self.checked_pause_count.set(pause_count);
                has_leader
            })
            .await
    }

    /// Returns whether the cached state can lack what happened while this process was paused.
    pub fn has_unchecked_pause(&self) -> bool {
        self.context.leader_contact.count_pauses() > self.checked_pause_count.get()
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
                self.context.open_volumes_changed.notified().await;
                self.report_open_volumes().await;
            }
        };
        tokio::select! {
            biased;
            () = self.ended.notified() => {}
            _ = join4(self.poll_controllers(), report_changes, repeat_announcements,
                self.context.leader_contact.run_ticks()) => {}
            never = self.run_pool_measurements() => match never {},
            never = self.context.cluster.inform_removed_nodes() => match never {},
        }
        self.update_announcements().await;
        self.report_open_volumes().await;
    }

    /// Has the controllers record the volumes that are open now. After a failure, or while the
    /// leader is silent, the reply to the next poll causes another attempt.
    pub async fn report_open_volumes(&self) {
        tokio::select! {
            biased;
            () = self.wait_until_leader_silent() => {}
            () = self.send_open_volumes() => {}
        }
    }

    /// Must follow each open that the controllers have not recorded.
    pub async fn announce_open(&self) {
        self.has_unreported_open.set(true);
        self.update_announcements().await;
    }

    async fn update_announcements(&self) {
        let is_unreported = self.has_unreported_open.get();
        let is_required = is_unreported || self.is_leader_silent();
        let targets = if is_required { self.list_open_volumes() } else { OpenTargets::new() };
        self.announcer.announce_targets(&self.context, targets, is_unreported).await;
    }

    async fn send_open_volumes(&self) {
        let mut report = self.open_volume_report.lock().await;
        let (check_id, targets) = (self.received_check_id.get(), self.list_open_volumes());
        let origins = (self.volumes.borrow().iter())
            .filter_map(|(&volume_id, volume)| Some((volume_id, volume.find_oldest_origin()?)))
            .collect();
        if report.recorded_targets.as_ref() == Some(&targets) && report.origins == origins {
            return self.mark_reported(&origins);
        }
        *report = OpenVolumeReport {
            sequence: report.sequence + 1,
            recorded_targets: None,
            origins: origins.clone(),
        };
        let holder = self.context.holder.clone();
        let request = ReportOpenVolumes { holder, sequence: report.sequence, targets, origins };
        match self.context.cluster.call_controller(&request).await {
            Ok(Ok(())) => {
                report.recorded_targets = Some(request.targets);
                self.confirmed_check_id.set(check_id);
                self.mark_reported(&request.origins);
            }
            result => tracing::debug!(?result, "cannot report the open volumes"),
        }
    }

    fn mark_reported(&self, origins: &BTreeMap<VolumeId, HandleOrigin>) {
        for (volume_id, volume) in self.volumes.borrow().iter() {
            if origins.contains_key(volume_id) || volume.find_oldest_origin().is_none() {
                volume.attachment.has_unreported_handle.set(false);
            }
        }
    }

    /// Confirms `check_id` if `recorded_targets` is right, and otherwise requests a report, as after
    /// a rebuild of the controllers.
    fn check_recorded_volumes(&self, recorded_targets: Option<OpenTargets>, check_id: u64) {
        self.received_check_id.set(check_id);
        let (mut targets, state) = (self.list_open_volumes(), self.context.cluster.state());
        // This repeats a failed report, whose origins and deleted volumes the comparison omits.
        self.context.open_volumes_changed.notify_one();
        // The controllers keep only some records of deleted volumes.
        targets.retain(|volume_id, _| {
            !state.is_volume_deleted(*volume_id)
                || recorded_targets
                    .as_ref()
                    .is_some_and(|recorded| recorded.contains_key(volume_id))
        });
        if recorded_targets == Some(targets) {
            self.has_unreported_open.set(false);
            return self.confirmed_check_id.set(check_id);
        }
        if let Ok(mut report) = self.open_volume_report.try_lock() {
            report.recorded_targets = None;
        }
    }

    fn list_open_volumes(&self) -> OpenTargets {
        let mut targets = self.retained_targets.borrow().clone();
        for (&volume_id, volume) in self.volumes.borrow().iter() {
            if let Some(target) = volume.get_open_target() {
                add_open_target(&mut targets, volume_id, target);
            }
        }
        targets
    }

    async fn poll_controllers(self: &Rc<Self>) {
        let mut requests = Vec::new();
        loop {
            self.undated_handles.borrow_mut().retain(|handle| {
                handle.upgrade().is_some_and(|handle| handle.open_revision.get() == Revision::MAX)
            });
            let undated_handles = self.undated_handles.borrow().clone();
            match self.send_poll(&requests).await {
                Ok(reply) => {
                    let revision = self.context.cluster.merge_signed_state(reply.update);
                    if revision.get() == 0 && self.context.cluster.state().has_volumes() {
                        // Empty controllers, or those of another history, mean other volumes.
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
                    // The poll followed these opens, so no earlier transfer has a higher revision.
                    let known_revision = self.context.cluster.state().revision();
                    for handle in undated_handles.iter().filter_map(Weak::upgrade) {
                        handle.open_revision.update(|revision| revision.min(known_revision));
                    }
                    self.context.cluster.schedule_proof_renewal();
                    self.check_recorded_volumes(reply.open_targets, reply.check_id);
                    self.expire_closed_volumes();
                    self.volumes.borrow().values().for_each(VolumeState::resume_reattach);
                }
                Err(error) => {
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
            known_revision: cluster.state().revision(),
            known_request_ids: known_requests.iter().map(|request| request.request_id).collect(),
            confirmed_check_id: self.confirmed_check_id.get(),
        };
        let renewal = RenewSession { holder: holder.clone() };
        tokio::select! {
            biased;
            reply = cluster.poll_controller(&request, MAX_CONTROL_WAIT) => Ok(reply??),
            never = cluster.notify_leader_during_transfers(&renewal, MAX_CONTROL_WAIT) => match never {},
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
        let volume = self.get_volume_state(&*self.context.get_volume(volume_id)?);
        let handle_count = volume.open_count.get().max(1);
        if volume.placeholder_count.get() >= handle_count
            && matches!(action, HolderAction::ReleaseIfClosed | HolderAction::ReleaseIfUnused)
        {
            sleep(PLACEHOLDER_CLOSE_DELAY).await;
        }
        let retained_target = self.retained_targets.borrow().get(&volume_id).copied();
        let target = volume.get_open_target().max(retained_target);
        let mode = match action {
            HolderAction::ReleaseIfClosed if target == Some(OpenTarget::Head) => {
                volume.attachment.reattach.record_other_user();
                return self.decline_release(request_id, Vec::new()).await;
            }
            HolderAction::ReleaseIfUnused if target.is_some() => {
                return self.decline_release(request_id, Vec::new()).await;
            }
            HolderAction::ReleaseIfUnwritten
                if volume.has_writer()
                    || retained_target.is_some()
                    || volume.placeholder_count.get() > 0 =>
            {
                return self.decline_release(request_id, Vec::new()).await;
            }
            HolderAction::ReleaseIfClosed | HolderAction::ReleaseIfUnused => DetachMode::Release,
            HolderAction::Release | HolderAction::ReleaseIfUnwritten => DetachMode::HandOver,
            HolderAction::Seal => DetachMode::RenewIfOpen,
            HolderAction::ReportConnections => return Ok(()),
        };
        let result = volume.end_attachment(attach_epoch, mode).await;
        if action == HolderAction::Seal && matches!(result, Err(VolumeError::DrainTimedOut { .. }))
        {
            self.decline_release(request_id, self.list_suspected_nodes()).await?;
        }
        result?;
        self.report_open_volumes().await;
        Ok(())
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

/// Returns whether the leader has supplied its state.
pub(crate) async fn fetch_latest_state(cluster: &Cluster) -> bool {
    let request = FetchLatestState { known_revision: cluster.state().revision() };
    let call = cluster.call_controller(&request);
    let reply = cluster.timeout_without_transfer(LEADER_LOOKUP_TIMEOUT, call).await;
    let Some(Ok(Ok(update))) = reply else { return false };
    // Controllers that have lost their disks reply with an empty state.
    let is_known_state = cluster.merge_signed_state(update) >= request.known_revision;
    is_known_state && cluster.state().group_count() > 0
}

pub(crate) fn add_open_target(targets: &mut OpenTargets, volume_id: VolumeId, target: OpenTarget) {
    let entry = targets.entry(volume_id).or_insert(target);
    *entry = target.max(*entry);
}
