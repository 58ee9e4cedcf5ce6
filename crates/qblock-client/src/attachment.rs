//! Taking, renewing and ending the attach epoch under which a client writes to a volume.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::control::{
    AttachReply, AttachWriter, ControlError, Detach, RenewAttachment,
};
use qblock_protocol::{
    AccessRefusal, AttachEpoch, AttachmentId, LayerId, Revision, Version, VolumeEntry, guard,
};
use qblock_quorum::{FailurePeriod, RetryDeadline};
use tokio::sync::{Mutex, Notify, RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::entry_push::push_to_any_group;
use crate::pending_set::PendingSet;
use crate::state_lookup::fetch_latest_state;
use crate::volume_state::VolumeState;
use crate::write_permission::WritePermission;
use crate::{RequestStamp, VolumeError};

/// Time for which closing a volume waits for third members, and again for commit marks.
const CLOSE_FLUSH_TIMEOUT: Duration = Duration::from_millis(500);
/// Time for which later writes wait for the running ones before an attachment ends. It is below the
/// time for which a command waits for the controllers.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// Time after a failed drain in which the controllers' repeated request is refused without another.
pub(crate) const DRAIN_RETRY_DELAY: Duration = Duration::from_secs(3);
/// No holder reaches this sequence.
const FIRST_COPY_SEQUENCE: u64 = 1 << 48;

pub(crate) struct Attachment {
    pub epoch: AttachEpoch,
    /// The head layer, which is the same throughout an attach epoch.
    pub layer_id: LayerId,
    pub has_parent: bool,
    last_sequence: Cell<u64>,
}

impl Attachment {
    /// Returns the means by which one attempt of a flatten writes to layer 0, beside the holder.
    ///
    /// All copies in one epoch get the same version, as they have the same content. With versions of
    /// their own, one of two flattens could replace a committed version by a lower one.
    pub fn for_copy(epoch: AttachEpoch) -> Self {
        let last_sequence = Cell::new(FIRST_COPY_SEQUENCE);
        Self { epoch, layer_id: LayerId::ZERO, has_parent: true, last_sequence }
    }

    pub fn allocate_version(&self) -> Version {
        self.last_sequence.update(|sequence| sequence + 1);
        Version { attach_epoch: self.epoch, sequence: self.last_sequence.get() }
    }
}

#[derive(Default)]
pub(crate) struct AttachmentState {
    /// The latest attachment for which no `Detach` was sent. It may have been fenced since.
    latest: RefCell<Option<Rc<Attachment>>>,
    /// The epoch that the session held when it was saved, until its end is known. No write may use it,
    /// because a repeated sequence would give two contents one version.
    saved_epoch: Cell<Option<AttachEpoch>>,
    /// Shared by each write from before it attaches until it ends, and exclusive while the
    /// attachment is ended. The lock is fair, so a hand-over waits for earlier writes only.
    drain_lock: RwLock<()>,
    /// The discards that consist of several writes. A snapshot between two of them would share the
    /// remaining blocks, whose tombstones would then need space (R2).
    pub divided_discards: PendingSet,
    /// Held while a drain waits for them. A large discard passes it first, or a queue of them would
    /// starve the drain.
    pub discard_gate: Mutex<()>,
    /// The end of the latest part of one of them.
    discard_progress_time: Cell<Option<Instant>>,
    /// Shared by all who wait for `drain_lock`, because the controllers repeat their request.
    drain_deadline: Cell<Option<Instant>>,
    /// Held by the one write that calls the controllers.
    attach_lock: Mutex<()>,
    /// The attempts to attach since the controllers last answered one.
    unanswered_period: Cell<Option<FailurePeriod>>,
    /// The entries up to this attach epoch are stored by a majority of every group (W8).
    pushed_epoch: Cell<AttachEpoch>,
    /// Counts the attachments of a multi-attach volume that were fenced and followed by another writer's.
    pub takeover_count: Cell<u64>,
    /// One for each handle that was opened as `NAME/ID`.
    pub open_ids: RefCell<Vec<AttachmentId>>,
    /// Notified when one of `open_ids` has been revoked.
    pub id_revoked: Notify,
}

impl AttachmentState {
    pub fn get_latest(&self) -> Option<Rc<Attachment>> {
        self.latest.borrow().clone()
    }

    /// Call it after each part of a discard.
    pub fn record_discard_progress(&self) {
        if !self.divided_discards.is_empty() {
            self.discard_progress_time.set(Some(Instant::now()));
        }
    }
}

/// What follows the end of an attachment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DetachMode {
    /// The client detaches even if the volume is open.
    Release,
    /// Like `Release`, at the controllers' request for another client.
    HandOver,
    /// The attachment continues if the volume is open.
    ReleaseIfClosed,
    /// The client takes the next attachment if the volume is open.
    RenewIfOpen,
    /// Like `RenewIfOpen`, but the epoch ends uncleanly, and also between the parts of a discard.
    RenewUncleanly,
}

impl VolumeState {
    /// Returns the attachment, unless the cached state shows that it has ended.
    pub fn get_attachment(&self) -> Option<Rc<Attachment>> {
        self.attachment.get_latest().filter(|latest| self.is_epoch_current(latest.epoch))
    }

    pub fn is_epoch_current(&self, attach_epoch: AttachEpoch) -> bool {
        let state = self.context.cluster.state();
        state.get_volume(self.volume_id).is_some_and(|entry| entry.attach_epoch == attach_epoch)
    }

    /// Success also shows that every earlier read since the attach used this attachment's epoch.
    pub fn check_attachment(&self, attachment: &Attachment) -> Result<(), VolumeError> {
        let attach_epoch = attachment.epoch;
        if self.is_epoch_current(attach_epoch) {
            Ok(())
        } else {
            Err(VolumeError::Fenced { attach_epoch })
        }
    }

    /// Returns the attach epoch if the catalog names this client as the holder. That includes an
    /// attachment whose reply or whose `Detach` was lost.
    pub fn get_held_epoch(&self) -> Option<AttachEpoch> {
        let entry = self.context.get_volume(self.volume_id).ok()?;
        (entry.holder.as_ref() == Some(&self.context.holder)).then(|| entry.get_issued_epoch())
    }

    /// Returns the attach epoch if the catalog names another session as the holder.
    pub fn find_foreign_epoch(&self) -> Option<AttachEpoch> {
        let state = self.context.cluster.state();
        let entry = state.get_volume(self.volume_id)?;
        (*entry.holder.as_ref()? != self.context.holder).then_some(entry.attach_epoch)
    }

    /// Attaches if necessary, for the requests that have `stamps`. This client does not end the
    /// attachment while the guard exists.
    pub async fn acquire_attachment(
        &self,
        stamps: &[&RequestStamp],
    ) -> Result<(Rc<Attachment>, RwLockReadGuard<'_, ()>), VolumeError> {
        let guard = self.attachment.drain_lock.read().await;
        let attachment = match self.find_admitted_attachment(stamps) {
            Some(attachment) => attachment,
            // Boxed to keep the future of the common case small.
            None => Box::pin(self.admit_requests(stamps)).await?,
        };
        Ok((attachment, guard))
    }

    async fn admit_requests(
        &self,
        stamps: &[&RequestStamp],
    ) -> Result<Rc<Attachment>, VolumeError> {
        match self.check_permission(stamps) {
            Ok(WritePermission::Granted(attachment)) => return Ok(attachment),
            Ok(WritePermission::NeedsAttach(_)) => {}
            // A command can lift these refusals, and the cached entry can lack it.
            Err(VolumeError::Refused(ControlError::AccessRefused(
                AccessRefusal::HandedOver { .. }
                | AccessRefusal::OtherGateway { .. }
                | AccessRefusal::GatewayNotPermitted { .. },
            ))) => {
                self.context.fetch_leader_state().await;
                self.check_permission(stamps)?;
            }
            Err(error) => return Err(error),
        }
        self.attach_within_timeout(stamps, || self.request_attachment(stamps)).await
    }

    /// Applies a change of the cached catalog to the handles that are idle.
    pub fn observe_catalog(&self) {
        if self.attachment.open_ids.borrow().iter().any(|&id| self.check_attachment_id(id).is_err())
        {
            self.attachment.id_revoked.notify_waiters();
        }
        if let Ok(entry) = self.context.get_volume(self.volume_id) {
            self.observe_takeover(&entry);
        }
    }

    /// Fails if the ID has been revoked, which is final (W1).
    pub fn check_attachment_id(&self, attachment_id: AttachmentId) -> Result<(), VolumeError> {
        if self
            .context
            .get_volume(self.volume_id)
            .is_ok_and(|entry| entry.find_attachment(attachment_id).is_some())
        {
            return Ok(());
        }
        let refusal =
            AccessRefusal::AttachmentRevoked { name: self.get_current_name(), attachment_id };
        Err(ControlError::AccessRefused(refusal).into())
    }

    /// The writers of a multi-attach volume displace no claim. But the requests that have waited through
    /// a fence of their own client must not follow another writer's.
    pub fn observe_takeover(&self, entry: &VolumeEntry) {
        let is_taken_over = |attach_epoch| {
            guard!("W3.multi-attach-fence-fails-waiting-writes")
                && entry.is_multi_attach
                && entry.writer_epoch > attach_epoch
                && entry.holder.as_ref() != Some(&self.context.holder)
        };
        let AttachmentState { latest, saved_epoch, .. } = &self.attachment;
        if latest.borrow_mut().take_if(|latest| is_taken_over(latest.epoch)).is_some()
            || saved_epoch.get().is_some_and(is_taken_over)
        {
            saved_epoch.take();
            self.attachment.takeover_count.update(|count| count + 1);
        }
    }

    /// Has the nodes refuse the writes of a holder that was fenced, unless they are known to (W8).
    pub async fn push_fence(&self) {
        let Ok(entry) = self.context.get_volume(self.volume_id) else { return };
        let pushed_epoch = &self.attachment.pushed_epoch;
        if !guard!("W8.push-fence")
            || entry.unclean_epoch.is_none_or(|epoch| epoch < pushed_epoch.get())
        {
            return;
        }
        if self.context.push_fence(self.volume_id).await {
            pushed_epoch.update(|epoch| epoch.max(entry.attach_epoch));
        } else {
            tracing::warn!(
                volume = self.name,
                "a group has not stored the fence; the first request there will"
            );
        }
    }

    /// Runs `attempts` for `quorum_timeout`, which includes the time for which the requests have waited
    /// behind failing attempts.
    async fn attach_within_timeout<T>(
        &self,
        stamps: &[&RequestStamp],
        attempts: impl AsyncFnOnce() -> Result<T, VolumeError>,
    ) -> Result<T, VolumeError> {
        let timeout = self.context.cluster.config().quorum_timeout;
        let period = self.attachment.unanswered_period.get().filter(FailurePeriod::is_current);
        let deadline = match period.zip(stamps.iter().map(|stamp| stamp.arrival_time).max()) {
            Some((period, arrival_time)) => period.compute_deadline(arrival_time, timeout),
            None => self.context.compute_deadline(),
        };
        tokio::select! {
            biased;
            result = attempts() => result,
            () = RetryDeadline::new(deadline).wait_for_expiry() => {
                Err(VolumeError::AttachTimedOut { timeout })
            }
        }
    }

    async fn request_attachment(
        &self,
        stamps: &[&RequestStamp],
    ) -> Result<Rc<Attachment>, VolumeError> {
        let _guard = self.attachment.attach_lock.lock().await;
        let mut backoff = self.context.create_backoff(self.context.compute_deadline());
        let period = &self.attachment.unanswered_period;
        loop {
            let stamp = match self.check_permission(stamps)? {
                WritePermission::Granted(attachment) => {
                    period.take();
                    return Ok(attachment);
                }
                WritePermission::NeedsAttach(stamp) => stamp,
            };
            period.set(Some(FailurePeriod::add_attempt(period.get())));
            let is_reported = stamp.identity.as_claim().is_none_or(|claim| claim.is_reported());
            let result = match stamp.handle.open_revision.get().filter(|_| is_reported) {
                Some(open_revision) => self.send_attach(stamp, open_revision).await,
                // The report can displace the claim.
                None => Ok(self.context.report_claims().await),
            };
            match result {
                Ok(true) => {}
                Ok(false)
                | Err(
                    VolumeError::ControllersUnavailable(_)
                    | VolumeError::Refused(
                        ControlError::StateLost { .. } | ControlError::OtherHistory { .. },
                    ),
                ) => {
                    sleep(backoff.next_delay()).await;
                }
                Err(error) => {
                    period.take();
                    if matches!(error, VolumeError::Refused(ControlError::AccessRefused(_))) {
                        // The entry decides whether an unlock admits the handle.
                        self.context.fetch_leader_state().await;
                        self.check_permission(stamps)?;
                    }
                    return Err(error);
                }
            }
        }
    }

    /// Returns whether the call has changed anything. It must directly follow `check_permission`.
    async fn send_attach(
        &self,
        stamp: &RequestStamp,
        open_revision: Revision,
    ) -> Result<bool, VolumeError> {
        let (entry, keeps_epoch) =
            (self.context.get_volume(self.volume_id)?, self.get_attachment().is_some());
        // No write uses this epoch, and the controllers would wait for this client to release it.
        if let Some(attach_epoch) = self.get_held_epoch().filter(|_| !keeps_epoch) {
            self.send_detach(attach_epoch).await?;
            return Ok(self.get_held_epoch().is_none());
        }
        let request = AttachWriter {
            volume_id: self.volume_id,
            holder: self.context.holder.clone(),
            history_id: self.context.cluster.state().get_fixed_history_id(),
            expected_epoch: entry.get_issued_epoch(),
            known_revision: entry.revision,
            keeps_epoch,
            writer_id: stamp.identity.get_writer_id(),
            open_revision,
        };
        let AttachReply { attach_epoch, update, .. } =
            self.context.cluster.call_controller(&request).await??;
        self.context.cluster.merge_signed_state(update.clone());
        let Some(attach_epoch) = attach_epoch else { return Ok(false) };
        if keeps_epoch {
            // The writes carry no new epoch, so they would not pass the displacement on to the nodes, from
            // which the controllers can be rebuilt.
            push_to_any_group(&self.context.cluster, update).await;
        } else {
            self.push_fence().await;
            self.install_attachment(attach_epoch, request.expected_epoch);
        }
        let is_attached = self.get_attachment().is_some();
        stamp.handle.is_writer.update(|is_writer| is_writer || is_attached);
        Ok(is_attached)
    }

    /// Only an epoch above `previous_epoch` is certain to have no versions yet.
    fn install_attachment(&self, attach_epoch: AttachEpoch, previous_epoch: AttachEpoch) {
        if let Ok(entry) = self.context.get_volume(self.volume_id)
            && attach_epoch == entry.attach_epoch
            && entry.attach_epoch > previous_epoch
        {
            tracing::debug!(volume = self.name, attach_epoch = %entry.attach_epoch, "attached");
            self.context.counters.borrow_mut().attach_count += 1;
            self.attachment.saved_epoch.take();
            self.attachment.latest.replace(Some(Rc::new(Attachment {
                epoch: entry.attach_epoch,
                layer_id: entry.head_layer_id,
                has_parent: entry.parent.is_some(),
                last_sequence: Cell::new(0),
            })));
        }
    }

    /// Drains the running writes and ends the attachment, if this client still holds
    /// `attach_epoch`. Later writes wait, and then use or take the next attachment.
    pub async fn end_attachment(
        &self,
        attach_epoch: AttachEpoch,
        mode: DetachMode,
    ) -> Result<(), VolumeError> {
        let is_required = || {
            self.get_held_epoch() == Some(attach_epoch)
                && !(mode == DetachMode::ReleaseIfClosed && self.is_open())
        };
        if !is_required() {
            return Ok(());
        }
        let _guard = match self.drain_writes(mode).await {
            Err(_) if mode == DetachMode::HandOver && self.is_blocking_other_writers().await => {
                return self.fence_attachment(attach_epoch).await;
            }
            result => result?,
        };
        // Without a leader, the client would give up its epoch and get no other.
        let is_renewal = matches!(mode, DetachMode::RenewIfOpen | DetachMode::RenewUncleanly);
        let is_continued = self.is_open() && (is_renewal || mode == DetachMode::HandOver);
        if is_continued && is_required() && !fetch_latest_state(&self.context.cluster).await {
            return Err(VolumeError::LeaderUnconfirmed);
        }
        if !is_required() {
            return Ok(());
        }
        // The request can take effect even if the call fails, so no later write may use the epoch.
        self.attachment.latest.take();
        if !is_renewal || !self.is_open() {
            return self.send_detach(attach_epoch).await;
        }
        let mut detach = self.create_detach(attach_epoch);
        detach.is_clean &= mode != DetachMode::RenewUncleanly;
        self.send_renewal(detach).await
    }

    /// Replaces the epoch that a restored session holds. Unlike `AttachWriter`, a renewal changes no claim
    /// and no transfer. Writes wait from the first poll on. After a failure, the first one attaches.
    pub async fn renew_saved_attachment(&self, is_attached: bool) -> Result<(), VolumeError> {
        let Some(attach_epoch) = self.get_held_epoch() else { return Ok(()) };
        if !guard!("R3.reload-takes-new-epoch") {
            self.install_attachment(attach_epoch, AttachEpoch::ZERO);
            return Ok(());
        }
        self.attachment.saved_epoch.set(is_attached.then_some(attach_epoch));
        let _guard = self.attachment.drain_lock.write().await;
        match self.is_open() {
            true => self.send_renewal(self.create_detach(attach_epoch)).await,
            false => self.send_detach(attach_epoch).await,
        }
    }

    async fn send_renewal(&self, detach: Detach) -> Result<(), VolumeError> {
        let (attach_epoch, request) = (detach.attach_epoch, RenewAttachment { detach });
        let reply = self.context.cluster.call_controller(&request).await??;
        self.context.cluster.merge_signed_state(reply.update);
        reply.attach_epoch.inspect(|&next_epoch| self.install_attachment(next_epoch, attach_epoch));
        Ok(())
    }

    /// Returns whether the volume is multi-attach, and its other writers can have a quorum that this client lacks.
    async fn is_blocking_other_writers(&self) -> bool {
        self.context.get_volume(self.volume_id).is_ok_and(|entry| entry.is_multi_attach)
            && Box::pin(self.context.cluster.has_local_outage()).await
    }

    /// Ends the attachment uncleanly despite its running writes, as the controllers do for a silent holder.
    async fn fence_attachment(&self, attach_epoch: AttachEpoch) -> Result<(), VolumeError> {
        let (cluster, holder) = (&self.context.cluster, self.context.holder.clone());
        let detach = Detach { volume_id: self.volume_id, holder, attach_epoch, is_clean: false };
        cluster.merge_signed_state(cluster.call_controller(&detach).await??);
        Ok(())
    }

    /// Waits for the running writes, and holds up the later ones until the guard is dropped.
    async fn drain_writes(
        &self,
        mode: DetachMode,
    ) -> Result<RwLockWriteGuard<'_, ()>, VolumeError> {
        let (AttachmentState { drain_lock, drain_deadline, .. }, now) =
            (&self.attachment, Instant::now());
        let deadline = drain_deadline.get().filter(|&deadline| now < deadline + DRAIN_RETRY_DELAY);
        let deadline = deadline.unwrap_or(now + DRAIN_TIMEOUT);
        drain_deadline.set(Some(deadline));
        let divided_discards = &self.attachment.divided_discards;
        let acquire_lock = async {
            if mode == DetachMode::RenewUncleanly {
                return drain_lock.write().await;
            }
            let _gate_guard = self.attachment.discard_gate.lock().await;
            loop {
                divided_discards.wait_for_earlier_operations().await;
                let guard = drain_lock.write().await;
                if divided_discards.is_empty() {
                    return guard;
                }
            }
        };
        let guard = (timeout_at(deadline, acquire_lock).await)
            .map_err(|_| VolumeError::DrainTimedOut { timeout: DRAIN_TIMEOUT })?;
        drain_deadline.take();
        Ok(guard)
    }

    /// Returns whether a divided discard has made progress during the drain that has just timed out.
    pub fn has_discard_delayed_drain(&self) -> bool {
        let AttachmentState { discard_progress_time, drain_deadline, .. } = &self.attachment;
        (discard_progress_time.get().zip(drain_deadline.get()))
            .is_some_and(|(progress_time, deadline)| deadline < progress_time + DRAIN_TIMEOUT)
    }

    async fn send_detach(&self, attach_epoch: AttachEpoch) -> Result<(), VolumeError> {
        let cluster = &self.context.cluster;
        cluster
            .merge_signed_state(cluster.call_controller(&self.create_detach(attach_epoch)).await??);
        self.observe_catalog();
        self.attachment.saved_epoch.take();
        Ok(())
    }

    fn create_detach(&self, attach_epoch: AttachEpoch) -> Detach {
        let is_clean = (self.unresolved_writes.borrow().values())
            .all(|(_, ballot)| ballot.attach_epoch != attach_epoch);
        tracing::debug!(volume = self.name, %attach_epoch, is_clean, "detaching");
        let holder = self.context.holder.clone();
        Detach { volume_id: self.volume_id, holder, attach_epoch, is_clean }
    }

    /// Waits briefly for the third members of the earlier writes, and for their commit marks.
    pub async fn flush_replicas(&self) {
        let replicas = self.pending_replicas.wait_for_earlier_operations();
        timeout(CLOSE_FLUSH_TIMEOUT, replicas).await.ok();
        timeout(CLOSE_FLUSH_TIMEOUT, self.context.cluster.flush_commit_marks()).await.ok();
    }

    /// Finishes the earlier writes on all members and detaches, so that the process can exit
    /// without leaving repair work. A failure only makes the next holder's takeover unclean.
    pub async fn flush_and_detach(&self, mode: DetachMode) {
        self.pending_requests.wait_for_earlier_operations().await;
        let Some(attach_epoch) = self.get_held_epoch() else { return };
        self.flush_replicas().await;
        if let Err(error) = self.end_attachment(attach_epoch, mode).await {
            tracing::warn!(volume = self.name, %attach_epoch, %error, "detach failed");
        }
    }
}
