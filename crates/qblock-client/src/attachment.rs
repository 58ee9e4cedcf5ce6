//! Taking, renewing and ending the attachment under which a client writes to a volume.

mod reattach;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use qblock_protocol::message::control::{
    Attach, AttachReply, ControlError, Detach, Reattach, RenewAttachment,
};
use qblock_protocol::{AttachEpoch, LayerId, Version};
use qblock_quorum::{FailurePeriod, RetryDeadline};
use tokio::sync::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::reattach::ReattachState;
use crate::pending_set::PendingSet;
use crate::session::fetch_latest_state;
use crate::volume_state::VolumeState;
use crate::{RequestStamp, VolumeError};

/// Time for which closing a volume waits for third members, and again for commit marks.
const CLOSE_FLUSH_TIMEOUT: Duration = Duration::from_millis(500);
/// Time for which later writes wait for the running ones before an attachment ends. It is below the
/// time for which a command waits for the controllers.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// Time after a failed drain in which the controllers' repeated request is refused without another.
const DRAIN_RETRY_DELAY: Duration = Duration::from_secs(3);
/// Time after which a leader that answers lookups counts as unable to commit.
pub(crate) const COMMIT_PROBE_TIMEOUT: Duration = Duration::from_secs(5);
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
    /// Shared by each write from before it attaches until it ends, and exclusive while the
    /// attachment is ended. The lock is fair, so a hand-over waits for earlier writes only.
    drain_lock: RwLock<()>,
    /// The discards that consist of several writes. A snapshot between two of them would share the
    /// remaining blocks, whose tombstones would then need space (R2).
    pub divided_discards: PendingSet,
    /// Shared by all who wait for `drain_lock`, because the controllers repeat their request.
    drain_deadline: Cell<Option<Instant>>,
    /// Held by the one write that calls the controllers.
    attach_lock: Mutex<()>,
    /// The attempts to attach since the controllers last answered one.
    unanswered_period: Cell<Option<FailurePeriod>>,
    pub reattach: ReattachState,
    /// Whether the volume was opened under an attachment that had outlasted its writers. The guest can
    /// have run elsewhere in that time, without the controllers' knowledge.
    pub is_reattach_required: Cell<bool>,
    /// Replaces `is_reattach_required` for an open without a leader, so that no write waits for one.
    pub is_reattach_deferred: Cell<bool>,
    /// Whether a handle was opened without the leader, and no report has included it. That report can
    /// make it stale, and so must precede an `Attach`.
    pub has_unreported_handle: Cell<bool>,
    /// The argument of `Volume::defer_attach`.
    pub is_attach_permitted: RefCell<Option<Arc<AtomicBool>>>,
}

/// What follows the end of an attachment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DetachMode {
    /// The client detaches even if the volume is open.
    Release,
    /// Like `Release`, at the controllers' request for another client.
    HandOver,
    /// The client takes the next attachment, for a new writer. Fails unless the leader can commit.
    Reattach,
    /// The attachment continues if the volume is open.
    ReleaseIfClosed,
    /// The client takes the next attachment if the volume is open.
    RenewIfOpen,
}

impl VolumeState {
    /// Returns the attachment, unless the cached state shows that it has ended.
    pub fn get_attachment(&self) -> Option<Rc<Attachment>> {
        self.attachment.latest.borrow().clone().filter(|latest| self.is_epoch_current(latest.epoch))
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
        (entry.holder.as_ref() == Some(&self.context.holder)).then_some(entry.attach_epoch)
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
        self.refresh_after_pause().await;
        self.refresh_lock().await;
        loop {
            let guard = self.attachment.drain_lock.read().await;
            self.check_stamps(stamps)?;
            let attachment = match self.get_attachment() {
                Some(attachment) => attachment,
                // Boxed to keep the future of the common case small.
                None => {
                    Box::pin(self.attach_within_timeout(stamps, || self.request_attachment(stamps)))
                        .await?
                }
            };
            if !stamps.iter().any(|stamp| self.is_new_writer(&stamp.handle)) {
                return Ok((attachment, guard));
            }
            drop(guard);
            Box::pin(self.check_new_writers(stamps)).await?;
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
            self.check_stamps(stamps)?;
            if let Some(attachment) = self.get_attachment() {
                return Ok(attachment);
            }
            period.set(Some(FailurePeriod::add_attempt(period.get())));
            if !self.is_attach_permitted() || self.attachment.has_unreported_handle.get() {
                sleep(backoff.next_delay()).await;
                continue;
            }
            match self.send_attach().await {
                Err(
                    VolumeError::ControllersUnavailable(_)
                    | VolumeError::Refused(ControlError::StateLost { .. }),
                ) => {}
                result => {
                    period.take();
                    result?;
                }
            }
            if self.get_attachment().is_none() {
                sleep(backoff.next_delay()).await;
            }
        }
    }

    pub fn is_attach_permitted(&self) -> bool {
        (self.attachment.is_attach_permitted.borrow().as_ref())
            .is_none_or(|is_permitted| is_permitted.load(Ordering::Relaxed))
    }

    fn check_stamps(&self, stamps: &[&RequestStamp]) -> Result<(), VolumeError> {
        stamps.iter().try_for_each(|stamp| self.check_stamp(stamp))
    }

    async fn send_attach(&self) -> Result<(), VolumeError> {
        // No write uses this epoch, and the controllers would wait for this client to release it.
        if let Some(attach_epoch) = self.get_held_epoch() {
            self.release_attachment(attach_epoch).await?;
        }
        let request = Attach {
            volume_id: self.volume_id,
            holder: self.context.holder.clone(),
            expected_epoch: self.observe_entry()?.attach_epoch,
        };
        let reply = self.context.cluster.call_controller(&request).await??;
        self.install_attachment(reply, request.expected_epoch);
        Ok(())
    }

    /// Only an epoch above `previous_epoch` is certain to have no versions yet.
    fn install_attachment(&self, reply: AttachReply, previous_epoch: AttachEpoch) {
        self.context.cluster.merge_signed_state(reply.update);
        if reply.has_other_users {
            self.attachment.reattach.record_other_user();
        }
        if let Ok(entry) = self.context.get_volume(self.volume_id)
            && reply.attach_epoch == Some(entry.attach_epoch)
            && entry.attach_epoch > previous_epoch
        {
            tracing::debug!(volume = self.name, attach_epoch = %entry.attach_epoch, "attached");
            self.context.counters.borrow_mut().attach_count += 1;
            self.writer_history.record_attachment(&entry);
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
        let is_continued =
            self.is_open() && matches!(mode, DetachMode::HandOver | DetachMode::RenewIfOpen);
        if is_continued && is_required() && !fetch_latest_state(&self.context.cluster).await {
            return Err(VolumeError::LeaderUnconfirmed);
        }
        if mode == DetachMode::Reattach && is_required() && !self.probe_commit().await {
            return Err(VolumeError::LeaderUnconfirmed);
        }
        if !is_required() {
            return Ok(());
        }
        // The request can take effect even if the call fails, so no later write may use the epoch.
        self.attachment.latest.take();
        if mode == DetachMode::Reattach
            || (mode == DetachMode::HandOver && self.attachment.reattach.is_required())
        {
            return self.send_reattach(attach_epoch, false).await;
        }
        if mode != DetachMode::RenewIfOpen || !self.is_open() {
            self.writer_history.record_release();
            return self.release_attachment(attach_epoch).await;
        }
        let request = RenewAttachment { detach: self.create_detach(attach_epoch) };
        let reply = self.context.cluster.call_controller(&request).await??;
        self.install_attachment(reply, attach_epoch);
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

    /// Returns whether the leader commits a command. Nobody holds epoch 0, so its `Detach` has no effect.
    pub async fn probe_commit(&self) -> bool {
        fetch_latest_state(&self.context.cluster).await
            && (timeout(COMMIT_PROBE_TIMEOUT, self.send_detach(AttachEpoch::ZERO)).await)
                .is_ok_and(|result| result.is_ok())
    }

    /// Waits for the running writes, and holds up the later ones until the guard is dropped.
    ///
    /// A `Reattach` keeps the head layer and the holder, so it does not wait for a divided discard. That
    /// can need the blocks of a write which waits for the `Reattach`.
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
            let mut guard = drain_lock.write().await;
            while mode != DetachMode::Reattach && !divided_discards.is_empty() {
                drop(guard);
                divided_discards.wait_for_earlier_operations().await;
                guard = drain_lock.write().await;
            }
            guard
        };
        let guard = (timeout_at(deadline, acquire_lock).await)
            .map_err(|_| VolumeError::DrainTimedOut { timeout: DRAIN_TIMEOUT })?;
        drain_deadline.take();
        Ok(guard)
    }

    /// Returns whether an `Attach` or `Reattach` has followed `attach_epoch`, and not only a fence or seal.
    pub fn has_later_writer(&self, attach_epoch: AttachEpoch) -> bool {
        self.context.get_volume(self.volume_id).is_ok_and(|entry| entry.writer_epoch > attach_epoch)
    }

    async fn release_attachment(&self, attach_epoch: AttachEpoch) -> Result<(), VolumeError> {
        match self.attachment.reattach.is_required() {
            true => self.send_reattach(attach_epoch, true).await,
            false => self.send_detach(attach_epoch).await,
        }
    }

    async fn send_reattach(
        &self,
        attach_epoch: AttachEpoch,
        is_released: bool,
    ) -> Result<(), VolumeError> {
        let open_revision = self.attachment.reattach.open_revision.get();
        let request =
            Reattach { detach: self.create_detach(attach_epoch), is_released, open_revision };
        let reply = self.context.cluster.call_controller(&request).await??;
        self.install_attachment(reply, attach_epoch);
        if self.has_later_writer(attach_epoch) {
            self.attachment.reattach.clear_requirement();
        }
        Ok(())
    }

    async fn send_detach(&self, attach_epoch: AttachEpoch) -> Result<(), VolumeError> {
        let cluster = &self.context.cluster;
        cluster
            .merge_signed_state(cluster.call_controller(&self.create_detach(attach_epoch)).await??);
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
