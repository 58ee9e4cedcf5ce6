//! The rule that the controllers learn of each new writer before its attachment passes to another client.
//!
//! A handle that writes under another handle's attachment can be the replacement of a guest that has
//! run elsewhere since. Only a new attachment makes that guest stale. Without a leader, such a handle
//! therefore writes only if no other client is known to have the volume open.

use std::cell::Cell;
use std::rc::Rc;

use qblock_protocol::Revision;
use qblock_protocol::message::control::{CheckSilentUsers, UserCheck};
use qblock_quorum::FailurePeriod;
use tokio::sync::Mutex;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::attachment::{COMMIT_PROBE_TIMEOUT, DetachMode};
use crate::request_stamp::HandleState;
use crate::session::{POLL_RETRY_DELAY, fetch_latest_state};
use crate::volume_state::VolumeState;
use crate::{RequestStamp, VolumeError};

#[derive(Default)]
pub(crate) struct ReattachState {
    /// Whether a new writer has continued without the controllers.
    is_required: Cell<bool>,
    /// The highest `open_revision` of the new writers that the controllers have yet to check.
    pub open_revision: Cell<Revision>,
    /// Counts the signs of another user since the leader last found none.
    other_user_event_count: Cell<u64>,
    /// Held during each attempt.
    lock: Mutex<()>,
}

impl ReattachState {
    pub fn is_required(&self) -> bool {
        self.is_required.get()
    }

    pub fn clear_requirement(&self) {
        self.is_required.set(false);
    }

    /// Records that another client may have the volume open. An open that reaches the leader causes
    /// this call, or the end of the attachment, before it returns.
    pub fn record_other_user(&self) {
        self.other_user_event_count.update(|count| count + 1);
    }

    fn may_have_other_users(&self) -> bool {
        self.other_user_event_count.get() > 0
    }
}

impl VolumeState {
    /// Returns whether `check_new_writers` must precede the handle's write. The volume must be attached.
    pub fn is_new_writer(&self, handle: &HandleState) -> bool {
        if handle.is_writer() {
            return false;
        }
        // After another handle's open, also in an earlier session, the controllers can take an `Attach` for
        // that of a transfer's source.
        let is_first = handle.is_first.get();
        let is_new = self.context.get_volume(self.volume_id).is_ok_and(|entry| {
            !entry.is_multi_attach
                && (!is_first
                    || entry.transfer_destination.is_some()
                    || self.is_attachment_older(handle))
        });
        if !is_new {
            self.add_writer(handle);
        }
        is_new
    }

    fn is_attachment_older(&self, handle: &HandleState) -> bool {
        (self.context.get_volume(self.volume_id))
            .is_ok_and(|entry| entry.writer_epoch <= handle.open_epoch)
    }

    /// Attaches again if necessary. Without a leader that is deferred, and the write waits for one only
    /// if the volume may have another user.
    pub async fn check_new_writers(&self, stamps: &[&RequestStamp]) -> Result<(), VolumeError> {
        let state = &self.attachment.reattach;
        for RequestStamp { handle, .. } in stamps {
            if !state.is_required() {
                let _guard = state.lock.lock().await;
                if !state.is_required()
                    && self.is_new_writer(handle)
                    && !self.record_new_writer(handle).await
                {
                    state.is_required.set(true);
                }
            }
            state.open_revision.update(|revision| revision.max(handle.open_revision.get()));
            if !handle.is_writer() && state.is_required() && state.may_have_other_users() {
                self.attach_within_timeout(stamps, || self.wait_for_reattach(stamps)).await?;
                if state.is_required() {
                    return Ok(());
                }
            }
            self.add_writer(handle);
        }
        Ok(())
    }

    /// Waits for `resume_reattach`, or for the end of the attachment.
    async fn wait_for_reattach(&self, stamps: &[&RequestStamp]) -> Result<(), VolumeError> {
        let period = &self.attachment.unanswered_period;
        while self.attachment.reattach.is_required() && self.get_attachment().is_some() {
            self.check_stamps(stamps)?;
            period.set(Some(FailurePeriod::add_attempt(period.get())));
            sleep(POLL_RETRY_DELAY).await;
        }
        period.take();
        Ok(())
    }

    /// Returns whether it has succeeded.
    async fn record_new_writer(&self, handle: &HandleState) -> bool {
        self.attachment.reattach.open_revision.set(handle.open_revision.get());
        let is_required = self.attachment.is_reattach_required.take();
        let is_deferred = self.attachment.is_reattach_deferred.take();
        let is_retained = (is_required || is_deferred) && self.is_attachment_older(handle);
        if is_retained && !is_required {
            return false;
        }
        let Some(check) = self.check_silent_users().await else { return false };
        // The handle's own `Attach` has decided on the silent users.
        let is_own_attachment = handle.is_first.get() && !self.is_attachment_older(handle);
        let has_silent_user = check.has_silent_user && !is_own_attachment;
        !(check.follows_transfer || has_silent_user || is_retained) || self.reattach_volume().await
    }

    async fn check_silent_users(&self) -> Option<UserCheck> {
        let cluster = &self.context.cluster;
        if !fetch_latest_state(cluster).await {
            return None;
        }
        let request = CheckSilentUsers {
            volume_id: self.volume_id,
            holder: self.context.holder.clone(),
            open_revision: self.attachment.reattach.open_revision.get(),
        };
        let event_count = &self.attachment.reattach.other_user_event_count;
        let previous_count = event_count.get();
        let reply = timeout(COMMIT_PROBE_TIMEOUT, cluster.call_controller(&request)).await;
        let check = reply.ok()?.ok()?.ok()?;
        if check.has_other_users {
            self.attachment.reattach.record_other_user();
        } else if event_count.get() == previous_count {
            event_count.set(0);
        }
        Some(check)
    }

    /// Returns whether it has succeeded.
    async fn reattach_volume(&self) -> bool {
        let Some(attach_epoch) = self.get_held_epoch() else { return false };
        self.end_attachment(attach_epoch, DetachMode::Reattach).await.is_ok()
            && self.has_later_writer(attach_epoch)
    }

    /// Starts a deferred `Reattach`, if the leader can commit. Also learns whether the other users have left.
    pub fn resume_reattach(self: &Rc<Self>) {
        let state = &self.attachment.reattach;
        if !(state.is_required() || state.may_have_other_users()) || self.get_held_epoch().is_none()
        {
            return;
        }
        let volume = Rc::clone(self);
        spawn_local(async move {
            let Ok(_guard) = volume.attachment.reattach.lock.try_lock() else { return };
            // Neither call delays the running writes.
            if volume.check_silent_users().await.is_some()
                && volume.attachment.reattach.is_required()
                && volume.probe_commit().await
                && volume.attachment.reattach.is_required()
            {
                volume.reattach_volume().await;
            }
        });
    }
}
