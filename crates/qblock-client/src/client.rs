//! The entry point: finding and opening volumes.

use std::rc::Rc;
use std::sync::Arc;

use futures::future::join_all;
use qblock_protocol::message::control::{ControlError, FenceSilentHolder};
use qblock_protocol::{AttachEpoch, Holder, Snapshot, VolumeEntry, VolumeId, guard};
use qblock_quorum::Cluster;
use tokio::task::spawn_local;

use crate::attachment::DetachMode;
use crate::context::ClientContext;
use crate::entry_push::fence_predecessor;
use crate::session::Session;
use crate::volume_state::VolumeState;
use crate::{ClaimStore, ClientConfig, ClientCounters, StoredClaim};

/// One session with a cluster. Clones share it, and it ends with the last clone and
/// [`Volume`](crate::Volume).
#[derive(Clone)]
pub struct Client {
    pub(crate) session: Rc<Session>,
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
        Self::from_session(Session::new(
            ClientContext::new(cluster, config, None),
            Default::default(),
        ))
    }

    pub(crate) fn from_session(session: Rc<Session>) -> Self {
        spawn_local(Rc::clone(&session).run());
        Self { _session_guard: Rc::new(SessionGuard(Rc::clone(&session))), session }
    }

    pub fn cluster(&self) -> &Rc<Cluster> {
        &self.session.context.cluster
    }

    /// Fences another session that holds the volume and is silent, so that none of its unfinished
    /// writes appears after a later read (R5). An `Attach` would exclude other writers, and end a
    /// live migration's source too early.
    ///
    /// Without a leader, a gateway fences only its own previous process.
    ///
    /// Returns the epoch of the holder that it has checked.
    pub(crate) async fn fence_silent_holder(
        &self,
        volume: &Rc<VolumeState>,
    ) -> Option<AttachEpoch> {
        if volume.get_attachment().is_none() && self.context().has_unchecked_pause() {
            Box::pin(self.fetch_leader_state()).await;
        }
        let checked_epoch = volume.find_foreign_epoch()?;
        let send_request = async {
            let Some(attach_epoch) = volume.find_foreign_epoch() else { return };
            let Ok(entry) = self.context().get_volume(volume.volume_id) else { return };
            let request = FenceSilentHolder {
                volume_id: volume.volume_id,
                attach_epoch: entry.get_issued_epoch(),
            };
            let mut unchecked_epoch = Some(attach_epoch);
            tokio::select! {
                biased;
                () = self.session.wait_until_leader_unreachable() => {}
                result = self.cluster().call_controller(&request) => match result {
                    Ok(Ok(update)) => {
                        self.cluster().merge_signed_state(update);
                        let volume = Rc::clone(volume);
                        spawn_local(async move { volume.push_fence().await });
                    }
                    Ok(Err(ControlError::VolumeInUse { .. })) => unchecked_epoch = None,
                    result => tracing::warn!(volume = volume.name, ?result, "cannot check the holder"),
                },
            }
            self.cluster().set_unchecked_holder(volume.volume_id, unchecked_epoch);
            if let Some(entry) = self.find_predecessor_entry(volume.volume_id)
                && guard!("R5.fence-predecessor")
            {
                fence_predecessor(self.cluster(), &entry).await;
            }
        };
        // Boxed to keep the future of a holder's read small.
        Box::pin(volume.holder_check.run_call(send_request)).await;
        match self.context().get_volume(volume.volume_id) {
            Ok(entry) if entry.is_epoch_reserved => Some(entry.attach_epoch),
            _ => self.find_predecessor_entry(volume.volume_id).is_none().then_some(checked_epoch),
        }
    }

    /// Returns the volume's entry if an earlier process of this gateway holds it, and nothing has fenced
    /// that. Only one process has a gateway's name, so it has ended.
    fn find_predecessor_entry(&self, volume_id: VolumeId) -> Option<Arc<VolumeEntry>> {
        let entry = self.context().get_volume(volume_id).ok()?;
        // A reader under the volume's former name is on another worker than its writer.
        let is_sibling = |holder: &Holder| {
            self.context().config.sibling_session_ids.as_ref().is_some_and(|session_ids| {
                session_ids
                    .lock()
                    .expect("an insertion does not panic")
                    .contains(&holder.session_id)
            })
        };
        let is_predecessor = |holder: &Holder| {
            holder.name == self.holder().name && holder != self.holder() && !is_sibling(holder)
        };
        (self.context().is_gateway()
            && entry.has_reserved_epoch
            && !entry.is_epoch_reserved
            && self.cluster().has_unchecked_holder(&entry)
            && entry.holder.as_ref().is_some_and(is_predecessor))
        .then_some(entry)
    }

    /// Returns whether the cached state now includes every command that completed before the call.
    pub async fn fetch_leader_state(&self) -> bool {
        self.context().fetch_leader_state().await
    }

    /// Gives a gateway's client its claim file, and the `claims` that an earlier process has left there.
    /// It must directly follow [`Self::new`].
    pub fn set_claim_store(&self, store: Box<dyn ClaimStore>, claims: Vec<StoredClaim>) {
        self.context().set_claim_store(store, claims);
    }

    pub(crate) fn context(&self) -> &Rc<ClientContext> {
        &self.session.context
    }

    pub(crate) fn get_volume_state(&self, entry: &VolumeEntry) -> Rc<VolumeState> {
        self.session.get_volume_state(entry)
    }

    pub(crate) async fn update_announcements(&self) {
        self.session.update_announcements().await;
    }

    /// Waits until the controllers know which handles have been dropped, unless they have no leader. A
    /// process that exits before that leaves its volumes open until `qblock volume unlock`.
    pub async fn report_closed_volumes(&self) {
        self.session.report_closed_volumes().await;
    }

    /// The name and session under which this client is known to the controllers.
    pub fn holder(&self) -> &Holder {
        &self.session.context.holder
    }

    /// Returns the names that [`Self::open_volume`] accepts, from the cached catalog if the cluster
    /// is unreachable.
    pub async fn list_exports(&self) -> Vec<String> {
        if !self.context().fetch_leader_state().await
            && let Err(error) = self.cluster().refresh_state_from_all().await
        {
            tracing::warn!(%error, "listing the cached catalog");
        }
        let (mut names, state) = (Vec::new(), self.cluster().state());
        let entries =
            state.iter_volumes().filter(|entry| !entry.is_deleting() && entry.trash.is_none());
        for entry in entries.filter(|entry| !entry.is_incomplete && !state.is_volume_omitted(entry))
        {
            names.push(entry.name.clone());
            let format_name = |snapshot: &Snapshot| format!("{}@{}", entry.name, snapshot.name);
            names.extend(entry.iter_live_snapshots().map(format_name));
        }
        names
    }

    /// Returns whether this client has a claim on `volume_name` in memory, or holds the attach epoch of
    /// `volume_id`. Both can outlast the handles.
    pub fn is_using_volume(&self, volume_name: &str, volume_id: Option<VolumeId>) -> bool {
        let volumes = self.session.volumes.borrow();
        self.context().claims.contains_name(volume_name)
            || volume_id
                .and_then(|id| volumes.get(&id))
                .is_some_and(|volume| volume.get_held_epoch().is_some())
    }

    /// Finishes the earlier writes and ends all attachments, for use before the process exits.
    pub async fn detach_volumes(&self) {
        let volumes: Vec<_> = self.session.volumes.borrow().values().cloned().collect();
        join_all(volumes.iter().map(|volume| volume.flush_and_detach(DetachMode::Release))).await;
        self.report_closed_volumes().await;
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
}
