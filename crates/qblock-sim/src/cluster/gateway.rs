//! Requests through a gateway's client. Each starts at the call and is recorded in the history.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::future::pending;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use qblock_client::{Client, ClientConfig, ErrorKind, Volume, VolumeError};
use qblock_history::{Action, Outcome, Request};
use qblock_protocol::{AttachEpoch, PAGE_BYTES, VolumeId};
use qblock_quorum::{Cluster as ClusterView, ClusterConfig};
use qblock_rpc::Network;

use super::host::Host;
use super::{ADMIN_NAME, Cluster};
use crate::check::history::{RecordedRequest, to_first_level, to_last_level};

#[derive(Clone, Debug, thiserror::Error)]
pub enum RequestError {
    #[error("the gateway is stopped, or stopped during the request")]
    GatewayStopped,
    #[error(transparent)]
    Volume(#[from] VolumeError),
}

impl RequestError {
    pub fn get_kind(&self) -> Option<ErrorKind> {
        match self {
            Self::GatewayStopped => None,
            Self::Volume(error) => Some(error.kind()),
        }
    }
}

/// The state of one run of a gateway, or of the operator's process, which has no client.
pub(super) struct Gateway {
    name: Rc<str>,
    cluster: Rc<Cluster>,
    pub(super) view: Rc<ClusterView>,
    client: OnceCell<Client>,
    volumes: RefCell<BTreeMap<String, Rc<Volume>>>,
    /// The fence level that follows this gateway's latest indeterminate write to each volume.
    own_levels: RefCell<BTreeMap<VolumeId, u64>>,
}

impl Cluster {
    pub(super) async fn run_gateway(self: Rc<Self>, host: Rc<Host>, network: Rc<dyn Network>) {
        let mut config = ClusterConfig {
            quorum_timeout: self.options.request_timeout,
            ..self.create_cluster_config(&host)
        };
        let is_admin = *host.name == *ADMIN_NAME;
        if is_admin {
            config.controller_timeout = Duration::from_hours(1);
        }
        let gateway = Rc::new(Gateway {
            name: host.name.clone(),
            view: ClusterView::new(network, config, self.generate_seed()),
            client: OnceCell::new(),
            cluster: self.clone(),
            volumes: RefCell::default(),
            own_levels: RefCell::default(),
        });
        if !is_admin {
            gateway.get_client();
        }
        host.gateway.replace(Rc::downgrade(&gateway));
        pending().await
    }

    pub(super) fn spawn_in_gateway<T: 'static, F>(
        &self,
        name: &str,
        action: F,
    ) -> impl Future<Output = Result<T, RequestError>> + use<T, F>
    where
        F: AsyncFnOnce(&Gateway) -> Result<T, VolumeError> + 'static,
    {
        let host = self.get_host(name);
        let task = host.clone().spawn(async move {
            let gateway =
                host.gateway.borrow().upgrade().expect("the first task creates the gateway");
            action(&gateway).await
        });
        async {
            Ok(task
                .ok_or(RequestError::GatewayStopped)?
                .await
                .or(Err(RequestError::GatewayStopped))??)
        }
    }

    /// Reads pages of `NAME` or `NAME@SNAPSHOT`, and returns the value of each; 0 stands for zeros.
    pub fn read(
        &self,
        gateway: &str,
        export: &str,
        pages: Range<u64>,
    ) -> impl Future<Output = Result<Vec<u64>, RequestError>> + use<> {
        let export = export.to_owned();
        self.spawn_in_gateway(gateway, async move |gateway| {
            repeat_after_revert(async || gateway.read_pages(&export, pages.clone()).await).await
        })
    }

    /// Returns whether block status reports a hole at `page_index`, which counts as a read of zeros.
    pub fn is_hole(
        &self,
        gateway: &str,
        export: &str,
        page_index: u64,
    ) -> impl Future<Output = Result<bool, RequestError>> + use<> {
        let export = export.to_owned();
        self.spawn_in_gateway(gateway, async move |gateway| {
            repeat_after_revert(async || gateway.is_hole(&export, page_index).await).await
        })
    }

    /// Writes a new value to each of `pages`, and returns that value.
    pub fn write(
        &self,
        gateway: &str,
        volume: &str,
        pages: Range<u64>,
    ) -> impl Future<Output = Result<u64, RequestError>> + use<> {
        let (volume, value) = (volume.to_owned(), self.recorder.borrow_mut().advance_time());
        self.spawn_in_gateway(gateway, async move |gateway| {
            gateway.write_pages(&volume, pages, value).await
        })
    }

    pub fn discard(
        &self,
        gateway: &str,
        volume: &str,
        pages: Range<u64>,
    ) -> impl Future<Output = Result<(), RequestError>> + use<> {
        let volume = volume.to_owned();
        self.spawn_in_gateway(gateway, async move |gateway| {
            gateway.write_pages(&volume, pages, 0).await.map(drop)
        })
    }

    /// Closes the handle that the gateway opened at its first request, and detaches cleanly.
    pub fn close_volume(
        &self,
        gateway: &str,
        export: &str,
    ) -> impl Future<Output = Result<(), RequestError>> + use<> {
        let export = export.to_owned();
        self.spawn_in_gateway(gateway, async move |gateway| {
            let volume = gateway.volumes.borrow_mut().remove(&export);
            if let Some(volume) = volume.and_then(Rc::into_inner) {
                volume.close().await;
            }
            Ok(())
        })
    }

    pub(crate) fn is_volume_known(&self, gateway: &str, volume_id: VolumeId) -> bool {
        let gateway = self.get_host(gateway).gateway.borrow().upgrade();
        gateway.is_some_and(|gateway| gateway.get_known_epoch(volume_id).is_some())
    }

    pub(crate) fn has_acknowledged_data(&self, volume_id: VolumeId) -> bool {
        self.recorder.borrow().requests.iter().any(|recorded| {
            recorded.volume_id == volume_id
                && matches!(
                    recorded.request.action,
                    Action::Write { value: 1.., outcome: Outcome::Acknowledged, .. }
                )
        })
    }
}

impl Gateway {
    fn get_client(&self) -> &Client {
        self.client.get_or_init(|| {
            let config = ClientConfig {
                name: self.name.to_string(),
                ..self.cluster.options.client_config.clone()
            };
            Client::new(self.view.clone(), config)
        })
    }

    pub(super) fn get_counters(&self) -> serde_json::Value {
        let mut counters = self.get_client().get_counters();
        (counters.volumes, counters.read_latency, counters.write_latency) = Default::default();
        serde_json::json!(counters)
    }

    async fn open_volume(&self, export: &str) -> Result<Rc<Volume>, VolumeError> {
        self.volumes.borrow_mut().retain(|_, volume| {
            !volume.is_stale() && !self.view.state().is_volume_deleted(volume.volume_id())
        });
        if let Some(volume) = self.volumes.borrow().get(export) {
            return Ok(volume.clone());
        }
        let volume = Rc::new(self.get_client().open_volume(export).await?);
        self.volumes.borrow_mut().insert(export.to_owned(), volume.clone());
        Ok(volume)
    }

    async fn is_hole(&self, export: &str, page_index: u64) -> Result<bool, VolumeError> {
        let volume = self.open_volume(export).await?;
        let mut request =
            RunningRequest::new(self, &volume, export, &(page_index..page_index + 1), None);
        let offset_bytes = page_index * PAGE_BYTES as u64;
        let is_hole =
            volume.list_extents(offset_bytes, volume.size_bytes() - offset_bytes).await?[0].is_hole;
        request.action = is_hole.then(|| Action::Read { values: vec![0] });
        Ok(is_hole)
    }

    async fn read_pages(&self, export: &str, pages: Range<u64>) -> Result<Vec<u64>, VolumeError> {
        let volume = self.open_volume(export).await?;
        let mut request = RunningRequest::new(self, &volume, export, &pages, None);
        let result = volume
            .read_bytes(pages.start * PAGE_BYTES as u64, pages.clone().count() * PAGE_BYTES)
            .await;
        let result = result.map(|data| {
            let values = self.cluster.options.page_format.decode_pages(&data, pages.start);
            values.unwrap_or_else(|error| panic!("{export}: {error}"))
        });
        tracing::info!(start = request.start_time, ?result, "read ends");
        request.action = result.clone().ok().map(|values| Action::Read { values });
        result
    }

    /// Returns the written value. A write that reveals a change of writer is repeated with a new
    /// value, through a new handle if its own is stale.
    async fn write_pages(
        &self,
        name: &str,
        pages: Range<u64>,
        value: u64,
    ) -> Result<u64, VolumeError> {
        let result = self.attempt_write(name, pages.clone(), value).await;
        if !matches!(result, Err(VolumeError::StaleHandle | VolumeError::StaleRequest { .. })) {
            return result.and(Ok(value));
        }
        let value = if value == 0 { 0 } else { self.cluster.recorder.borrow_mut().advance_time() };
        self.attempt_write(name, pages, value).await.and(Ok(value))
    }

    async fn attempt_write(
        &self,
        name: &str,
        pages: Range<u64>,
        value: u64,
    ) -> Result<(), VolumeError> {
        let volume = self.open_volume(name).await?;
        let (offset_bytes, page_count) = (pages.start * PAGE_BYTES as u64, pages.clone().count());
        let create_action =
            |outcome| Some(Action::Write { value, page_count: page_count as u32, outcome });
        let mut request =
            RunningRequest::new(self, &volume, name, &pages, create_action(Outcome::Indeterminate));
        let result = if value == 0 {
            volume.discard(offset_bytes, (page_count * PAGE_BYTES) as u64).await
        } else {
            let mut data = vec![0; page_count * PAGE_BYTES];
            self.cluster.options.page_format.fill_pages(&mut data, pages.start, value);
            volume.write(offset_bytes, data.into()).await
        };
        tracing::info!(start = request.start_time, value, ?result, "write ends");
        request.action = create_action(match &result {
            Ok(()) => Outcome::Acknowledged,
            Err(error) if error.is_indeterminate() => Outcome::Indeterminate,
            Err(_) => Outcome::Refused,
        });
        // The write's accepts can still be queued behind a window, where no message shows their epoch.
        if let Err(VolumeError::Indeterminate(cause)) = &result
            && let Some(epoch) = self.find_write_epoch(volume.volume_id(), cause)
        {
            let mut votes = self.cluster.votes.borrow_mut();
            votes.record_writer_epoch(&self.name, volume.volume_id(), epoch);
        }
        if let Some(epoch) =
            self.cluster.votes.borrow().find_first_epoch(value).filter(|_| value != 0)
        {
            let epochs = request.start_epoch..=epoch;
            self.cluster.recorder.borrow().check_same_writer(
                volume.volume_id(),
                &self.name,
                epochs,
            );
        }
        if result.is_ok() && value != 0 {
            let mut votes = self.cluster.votes.borrow_mut();
            votes.check_acknowledgement(volume.volume_id(), &pages, value);
            votes.record_writer_epoch(&self.name, volume.volume_id(), request.start_epoch);
        }
        result
    }

    /// Returns the attach epoch of a write that has just become indeterminate because of `cause`.
    fn find_write_epoch(&self, volume_id: VolumeId, cause: &VolumeError) -> Option<AttachEpoch> {
        if let VolumeError::Fenced { attach_epoch } = *cause {
            return Some(attach_epoch);
        }
        let state = self.view.state();
        let entry = state.get_volume(volume_id)?;
        (entry.holder.as_ref()?.name == *self.name).then_some(entry.attach_epoch)
    }

    /// Returns `None` once the gateway knows that the volume was deleted.
    fn get_known_epoch(&self, volume_id: VolumeId) -> Option<AttachEpoch> {
        Some(self.view.state().get_volume(volume_id)?.attach_epoch)
    }

    fn get_own_level(&self, volume_id: VolumeId) -> u64 {
        self.own_levels.borrow().get(&volume_id).copied().unwrap_or(0)
    }
}

/// A read that reveals a revert is repeated, through a new handle because its own is stale.
async fn repeat_after_revert<T>(
    read: impl AsyncFn() -> Result<T, VolumeError>,
) -> Result<T, VolumeError> {
    loop {
        match read().await {
            Err(VolumeError::Reverted { .. }) => {}
            result => return result,
        }
    }
}

/// Records `action` when it is dropped, which a crash of the gateway also does.
struct RunningRequest<'a> {
    gateway: &'a Gateway,
    volume_id: VolumeId,
    snapshot_name: Option<String>,
    first_page_index: u64,
    start_time: u64,
    start_epoch: AttachEpoch,
    start_level: u64,
    action: Option<Action>,
}

impl<'a> RunningRequest<'a> {
    fn new(
        gateway: &'a Gateway,
        volume: &Volume,
        export: &str,
        pages: &Range<u64>,
        action: Option<Action>,
    ) -> Self {
        let (volume_id, start_time) =
            (volume.volume_id(), gateway.cluster.recorder.borrow_mut().advance_time());
        tracing::info!(start = start_time, export, %volume_id, ?pages, ?action, "request starts");
        let start_epoch = gateway.get_known_epoch(volume_id).unwrap_or_default();
        Self {
            gateway,
            volume_id,
            snapshot_name: export.split_once('@').map(|(_, name)| name.to_owned()),
            first_page_index: pages.start,
            start_time,
            start_epoch,
            start_level: to_first_level(start_epoch).max(gateway.get_own_level(volume_id)),
            action,
        }
    }
}

impl Drop for RunningRequest<'_> {
    fn drop(&mut self) {
        let Self { gateway, volume_id, .. } = *self;
        let Some(action) = self.action.take() else { return };
        let votes = gateway.cluster.votes.borrow();
        let mut served_epochs =
            self.start_epoch..=gateway.get_known_epoch(volume_id).unwrap_or(AttachEpoch::MAX);
        let (mut first_level, mut last_level) = (self.start_level, u64::MAX);
        if let Action::Write { value, outcome, .. } = action {
            // A write that has sent an accept is never retried under another attach epoch.
            if let Some(epoch) = votes.find_first_epoch(value) {
                served_epochs = epoch..=epoch;
            }
            first_level = first_level.max(to_first_level(*served_epochs.start()));
            last_level = to_last_level(*served_epochs.end());
            if outcome == Outcome::Indeterminate {
                let writer_level = to_first_level(votes.get_writer_epoch(&gateway.name, volume_id));
                let own_level = writer_level.max(gateway.get_own_level(volume_id));
                gateway.own_levels.borrow_mut().insert(volume_id, own_level + 1);
                last_level = last_level.min(own_level);
            }
        }
        let mut recorder = gateway.cluster.recorder.borrow_mut();
        let request = Request {
            attach_epochs: first_level.min(last_level)..=last_level,
            ..Request::new(
                0,
                self.first_page_index,
                self.start_time..=recorder.advance_time(),
                action,
            )
        };
        let snapshot_name = self.snapshot_name.take();
        recorder.requests.push(RecordedRequest {
            volume_id,
            snapshot_name,
            served_epochs,
            request,
        });
    }
}
