//! The entry point: finding and opening volumes.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::message::control::{ControlError, FenceSilentHolder};
use qblock_protocol::{AttachEpoch, Holder, Snapshot, VolumeEntry, VolumeId};
use qblock_quorum::Cluster;
use tokio::task::spawn_local;
use tokio::time::timeout;

use crate::attachment::DetachMode;
use crate::context::ClientContext;
use crate::request_stamp::HandleState;
use crate::session::{Session, add_open_target};
use crate::volume_state::VolumeState;
use crate::{ClientConfig, ClientCounters, Volume, VolumeError};

/// Time after which an open does without a leader that replies but commits nothing. The session
/// repeats the report.
const OPEN_REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// One session with a cluster. Clones share it, and it ends with the last clone and [`Volume`].
#[derive(Clone)]
pub struct Client {
    session: Rc<Session>,
    _session_guard: Rc<SessionGuard>,
}

struct SessionGuard(Rc<Session>);

impl Drop for SessionGuard {
    fn drop(&mut self) {
        self.0.ended.notify_one();
    }
}

impl Client {
    /// Starts the session in the current `LocalSet`.
    ///
    /// Credits are counted per connection, so no other client may ever use `cluster`.
    pub fn new(cluster: Rc<Cluster>, config: ClientConfig) -> Self {
        let session = Session::new(ClientContext::new(cluster, config));
        spawn_local(Rc::clone(&session).run());
        Self { _session_guard: Rc::new(SessionGuard(Rc::clone(&session))), session }
    }

    pub fn cluster(&self) -> &Rc<Cluster> {
        &self.session.context.cluster
    }

    /// Opens the volume `NAME` or the read-only snapshot `NAME@SNAPSHOT`. It works without the
    /// controllers, and takes no attachment.
    ///
    /// If another client holds the volume and does not answer, this waits a few seconds and fences it.
    pub async fn open_volume(&self, export_name: &str) -> Result<Volume, VolumeError> {
        let mut has_leader = self.session.fetch_leader_state().await;
        loop {
            let (entry, snapshot) = self.fetch_export(export_name, has_leader).await?;
            if entry.is_incomplete {
                return Err(ControlError::VolumeIncomplete { name: entry.name.clone() }.into());
            }
            let state = self.session.get_volume_state(&entry);
            let is_retained =
                state.get_held_epoch().is_some() && !(state.is_open() && state.has_writer());
            let volume = Volume::new(self.clone(), Rc::clone(&state), &entry, snapshot.clone());
            if has_leader {
                let is_reported =
                    timeout(OPEN_REPORT_TIMEOUT, self.report_open_volumes()).await.is_ok();
                // Until the report was committed, nothing prevented a rename, revert or deletion.
                has_leader = is_reported && self.session.fetch_leader_state().await;
                let (latest, latest_snapshot) = self.find_export(export_name)?;
                if (latest.volume_id, latest.revert_epoch, latest_snapshot)
                    != (entry.volume_id, entry.revert_epoch, snapshot)
                {
                    continue;
                }
            }
            if !has_leader {
                volume.mark_name_unconfirmed(&entry.name);
                self.session.announce_open().await;
            }
            if !volume.is_read_only() {
                if is_retained && !entry.is_multi_attach {
                    match has_leader {
                        true => state.attachment.is_reattach_required.set(true),
                        false => state.attachment.is_reattach_deferred.set(true),
                    }
                }
                self.fence_silent_holder(&state).await;
            }
            return Ok(volume);
        }
    }

    /// Fences another session that holds the volume and is silent, so that none of its unfinished
    /// writes appears after a later read (R5). An `Attach` would exclude other writers, and end a
    /// live migration's source too early.
    ///
    /// Returns the epoch of the holder that it has checked.
    pub(crate) async fn fence_silent_holder(&self, volume: &VolumeState) -> Option<AttachEpoch> {
        if volume.get_attachment().is_none() && self.session.has_unchecked_pause() {
            Box::pin(self.fetch_leader_state()).await;
        }
        let checked_epoch = volume.find_foreign_epoch()?;
        let send_request = async {
            let Some(attach_epoch) = volume.find_foreign_epoch() else { return };
            let request = FenceSilentHolder { volume_id: volume.volume_id, attach_epoch };
            let mut unchecked_epoch = Some(attach_epoch);
            tokio::select! {
                biased;
                () = self.session.wait_until_leader_unreachable() => {}
                result = self.cluster().call_controller(&request) => match result {
                    Ok(Ok(update)) => _ = self.cluster().merge_signed_state(update),
                    Ok(Err(ControlError::VolumeInUse { .. })) => unchecked_epoch = None,
                    result => tracing::warn!(volume = volume.name, ?result, "cannot check the holder"),
                },
            }
            self.cluster().set_unchecked_holder(volume.volume_id, unchecked_epoch);
        };
        // Boxed to keep the future of a holder's read small.
        Box::pin(volume.holder_check.run_call(send_request)).await;
        Some(checked_epoch)
    }

    /// Returns whether the cached state now includes every command that completed before the call.
    pub async fn fetch_leader_state(&self) -> bool {
        self.session.fetch_leader_state().await
    }

    /// Makes the controllers regard the volume as open beyond the end of this client, until a client
    /// of the same name writes to it. A gateway calls this when it disconnects a guest.
    pub fn retain_open_volume(&self, volume: &Volume) {
        volume.retain_origin();
        let target = volume.get_open_target();
        add_open_target(
            &mut self.session.retained_targets.borrow_mut(),
            volume.volume_id(),
            target,
        );
    }

    pub(crate) fn add_undated_handle(&self, handle: &Rc<HandleState>) {
        self.session.undated_handles.borrow_mut().push(Rc::downgrade(handle));
    }

    pub(crate) fn context(&self) -> &Rc<ClientContext> {
        &self.session.context
    }

    pub(crate) async fn report_open_volumes(&self) {
        self.session.report_open_volumes().await;
    }

    /// The name and session under which this client is known to the controllers.
    pub fn holder(&self) -> &Holder {
        &self.session.context.holder
    }

    /// Like [`Self::open_volume`], but also opens a volume whose import is unfinished.
    pub async fn open_incomplete_volume(&self, name: &str) -> Result<Volume, VolumeError> {
        let has_leader = self.session.fetch_leader_state().await;
        let (entry, snapshot) = self.fetch_export(name, has_leader).await?;
        let volume =
            Volume::new(self.clone(), self.session.get_volume_state(&entry), &entry, snapshot);
        if !has_leader {
            volume.mark_name_unconfirmed(&entry.name);
        }
        Ok(volume)
    }

    /// Returns the names that [`Self::open_volume`] accepts, from the cached catalog if the cluster
    /// is unreachable.
    pub async fn list_exports(&self) -> Vec<String> {
        if !self.session.fetch_leader_state().await
            && let Err(error) = self.cluster().refresh_state_from_all().await
        {
            tracing::warn!(%error, "listing the cached catalog");
        }
        let (mut names, state) = (Vec::new(), self.cluster().state());
        let entries = state.iter_volumes().filter(|entry| !entry.is_deleting());
        for entry in entries.filter(|entry| !entry.is_incomplete && !state.is_volume_omitted(entry))
        {
            names.push(entry.name.clone());
            let format_name = |snapshot: &Snapshot| format!("{}@{}", entry.name, snapshot.name);
            names.extend(entry.iter_live_snapshots().map(format_name));
        }
        names
    }

    /// Returns whether this client holds the volume's attachment, which can outlast its handles.
    pub fn is_attached(&self, volume_id: VolumeId) -> bool {
        let volumes = self.session.volumes.borrow();
        volumes.get(&volume_id).is_some_and(|volume| volume.get_held_epoch().is_some())
    }

    /// Finishes the earlier writes and ends all attachments, for use before the process exits.
    pub async fn detach_volumes(&self) {
        let volumes: Vec<_> = self.session.volumes.borrow().values().cloned().collect();
        join_all(volumes.iter().map(|volume| volume.flush_and_detach(DetachMode::Release))).await;
        self.report_open_volumes().await;
    }

    pub fn get_counters(&self) -> ClientCounters {
        let totals = self.cluster().take_flow_totals();
        self.session.context.counters.borrow_mut().skipped_message_count += totals.skipped_count;
        for (volume_id, duration) in totals.queue_times {
            if let Some(volume) = self.session.volumes.borrow().get(&volume_id) {
                volume.record_queue_time(duration);
            }
        }
        let volumes = (self.session.volumes.borrow().values())
            .map(|volume| (volume.get_current_name(), *volume.counters.borrow()))
            .collect();
        ClientCounters { volumes, ..self.session.context.counters.borrow().clone() }
    }

    /// Looks up a name in the state from the leader, else in that of all reachable processes.
    async fn fetch_export(
        &self,
        export_name: &str,
        has_leader: bool,
    ) -> Result<(Arc<VolumeEntry>, Option<Snapshot>), VolumeError> {
        if !has_leader {
            let result = self.cluster().refresh_state_from_all().await;
            // If nobody replies, a cached entry lets a guest wait for a quorum.
            let is_found =
                || self.find_export(export_name).is_ok_and(|(entry, _)| !entry.is_incomplete);
            if !is_found() {
                result.map_err(VolumeError::ClusterUnreachable)?;
                self.cluster().refresh_state_until(is_found).await;
                // Only the leader's state shows that a name does not exist.
                if !is_found()
                    && !self.session.fetch_leader_state().await
                    && self.find_export(export_name).is_err()
                {
                    return Err(VolumeError::NameUnconfirmed { name: export_name.into() });
                }
            }
        }
        Ok(self.find_export(export_name)?)
    }

    fn find_export(
        &self,
        export_name: &str,
    ) -> Result<(Arc<VolumeEntry>, Option<Snapshot>), ControlError> {
        let (name, snapshot_name) = export_name.split_once('@').unzip();
        let name = name.unwrap_or(export_name);
        let entry = (self.cluster().state().find_volume(name).cloned())
            .ok_or_else(|| ControlError::VolumeNotFound { name: name.to_owned() })?;
        if entry.is_deleting() {
            return Err(ControlError::BeingDeleted { name: name.to_owned() });
        }
        let find_snapshot = |snapshot_name: &str| {
            entry.find_snapshot(snapshot_name).cloned().ok_or_else(|| {
                let (name, snapshot_name) = (name.to_owned(), snapshot_name.to_owned());
                ControlError::SnapshotNotFound { name, snapshot_name }
            })
        };
        let snapshot = snapshot_name.map(find_snapshot).transpose()?;
        Ok((entry, snapshot))
    }
}
