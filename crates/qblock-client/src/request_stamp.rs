//! The rule that a write never applies after a change of writer that followed its arrival.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use qblock_protocol::message::control::{ControlError, HandleOrigin};
use qblock_protocol::{AttachEpoch, Revision, STRIPE_BYTES, StripeIndex, VolumeEntry};
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout_at};

use crate::VolumeError;
use crate::session::fetch_latest_state;
use crate::shared_call::SharedCall;
use crate::volume_state::VolumeState;

/// Time after a request's arrival in which a lookup can date it, as if the network had delayed it.
const STAMP_LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// The state that a handle shares with its requests, which can outlive it.
#[derive(Debug)]
pub(crate) struct HandleState {
    /// The volume's attach epoch when the handle was opened.
    pub open_epoch: AttachEpoch,
    /// The leader's revision at that time, or else at the next poll, until which it is the maximum. A user
    /// that has only reconnected keeps that of its first handle.
    pub open_revision: Cell<Revision>,
    /// Whether the leader knows that the volume had no other handle at that time, or its user has only reconnected.
    pub is_first: Cell<bool>,
    /// Whether nobody waits for the results of the handle's requests any more.
    pub is_abandoned: Cell<bool>,
    /// The volume's name, while only a cached catalog has shown it.
    pub unconfirmed_name: RefCell<Option<String>>,
    /// A clone of `WriterHistory::writer_token`, from the start of the handle's first write or discard.
    writer_token: OnceCell<Rc<()>>,
}

impl HandleState {
    pub fn new(open_epoch: AttachEpoch, open_revision: Revision, is_first: bool) -> Rc<Self> {
        Rc::new(Self {
            open_epoch,
            open_revision: Cell::new(open_revision),
            is_first: Cell::new(is_first),
            is_abandoned: Cell::new(false),
            unconfirmed_name: RefCell::new(None),
            writer_token: OnceCell::new(),
        })
    }

    pub fn is_writer(&self) -> bool {
        self.writer_token.get().is_some()
    }

    pub fn check_name(&self, entry: &VolumeEntry) -> Result<(), VolumeError> {
        match self.unconfirmed_name.borrow().as_ref().filter(|&name| *name != entry.name) {
            Some(name) => Err(VolumeError::OutdatedName {
                name: name.clone(),
                current_name: entry.name.clone(),
            }),
            None => Ok(()),
        }
    }
}

/// What the client knew of a volume when a write or discard arrived. Each attempt checks it.
#[derive(Clone, Debug)]
pub struct RequestStamp {
    pub(crate) handle: Rc<HandleState>,
    /// The handle's `open_epoch`, or the later epoch in which a lock has refused a write.
    open_epoch: AttachEpoch,
    /// The cached attach epoch. It can lag, which refuses a request but never admits one.
    arrival_epoch: AttachEpoch,
    pub(crate) arrival_time: Instant,
    /// Numbers the stamps of one volume.
    sequence: u64,
}

impl RequestStamp {
    pub(crate) fn is_abandoned(&self) -> bool {
        self.handle.is_abandoned.get()
    }

    /// Returns whether a session of `client_name` was displaced after `arrival_epoch`. The sender can
    /// be that session's guest, which a gateway has admitted with an older entry.
    fn precedes_displacement(&self, entry: &VolumeEntry, client_name: &str) -> bool {
        (entry.displaced_sessions.iter())
            .any(|(session, &epoch)| self.arrival_epoch < epoch && session.name == client_name)
    }
}

/// The changes of writer that this client has seen, which the catalog entry does not retain.
#[derive(Default)]
pub(crate) struct WriterHistory {
    /// Epoch of the latest attachment, until this client releases the volume.
    unreleased_epoch: Cell<Option<AttachEpoch>>,
    /// The result of `find_revoked_epoch` when the latest attachment was taken.
    earlier_revoked_epoch: Cell<Option<AttachEpoch>>,
    /// Latest epoch in which another session attached.
    foreign_epoch: Cell<AttachEpoch>,
    /// Latest epoch in which another session attached although this one had not released the volume.
    takeover_epoch: Cell<AttachEpoch>,
    /// A takeover applies to the handles that were opened before this epoch. One that follows a fence
    /// is only a reader's, unless the controllers displace this session.
    takeover_limit_epoch: Cell<AttachEpoch>,
    /// Latest attach epoch in which a lock refused a write. The unlock then applies to all handles.
    refused_epoch: Cell<AttachEpoch>,
    last_sequence: Cell<u64>,
    /// The stamps up to this one are older than a lookup that found the lock.
    refused_sequence: Cell<u64>,
    lock_lookup: SharedCall<()>,
    stamp_lookup: SharedCall<()>,
    pause_lookup: SharedCall<()>,
    /// The number of this process's pauses that preceded the latest `pause_lookup`.
    checked_pause_count: Cell<u64>,
    /// Its clones count the handles that have written.
    writer_token: Rc<()>,
}

impl WriterHistory {
    /// Records that this client has taken the attachment in `entry`.
    pub fn record_attachment(&self, entry: &VolumeEntry) {
        self.earlier_revoked_epoch.set(self.find_revoked_epoch(entry));
        self.unreleased_epoch.set(Some(entry.attach_epoch));
    }

    pub fn record_release(&self) {
        self.unreleased_epoch.take();
    }

    /// Returns the latest of this client's attach epochs to which a forced detach applies.
    fn find_revoked_epoch(&self, entry: &VolumeEntry) -> Option<AttachEpoch> {
        let epoch = self.unreleased_epoch.get().filter(|&epoch| epoch < entry.forced_detach_epoch);
        epoch.or(self.earlier_revoked_epoch.get())
    }

    /// `open_epoch` is that of `handle`, or the later one that an unlock gives it.
    fn is_epoch_stale(
        &self,
        entry: &VolumeEntry,
        handle: &HandleState,
        open_epoch: AttachEpoch,
    ) -> bool {
        open_epoch < entry.revert_epoch
            || Some(open_epoch) <= self.find_revoked_epoch(entry)
            || (open_epoch < self.takeover_epoch.get()
                && handle.open_epoch < self.takeover_limit_epoch.get()
                && !entry.is_multi_attach)
    }

    /// Returns the epoch of the latest change that refuses the requests which arrived before it.
    fn get_change_epoch(&self, entry: &VolumeEntry) -> AttachEpoch {
        // Clean hand-overs are how the writers of a multi-attach volume take turns.
        let epoch = if entry.is_multi_attach { &self.takeover_epoch } else { &self.foreign_epoch };
        epoch.get().max(entry.forced_detach_epoch)
    }
}

impl VolumeState {
    /// Returns the cached entry, after adding its latest attachment to the history.
    ///
    /// An `Attach` must expect the epoch of an entry from this function. It then replaces no
    /// attachment that the history lacks.
    pub fn observe_entry(&self) -> Result<Arc<VolumeEntry>, VolumeError> {
        let (entry, history) = (self.context.get_volume(self.volume_id)?, &self.writer_history);
        if let Some((session, _)) = entry.get_last_attachment()
            && *session != self.context.holder
        {
            let epoch = entry.writer_epoch;
            history.foreign_epoch.set(epoch);
            // Only the first attachment after this client's is a takeover.
            let takeover_epochs = history.takeover_epoch.get()..epoch;
            if let Some(own) =
                history.unreleased_epoch.get().filter(|own| takeover_epochs.contains(own))
            {
                history.takeover_epoch.set(epoch);
                history.takeover_limit_epoch.update(|limit| limit.max(own.next()));
            }
        }
        if let Some(&epoch) = entry.displaced_sessions.get(&self.context.holder) {
            history.takeover_epoch.update(|known_epoch| known_epoch.max(epoch));
            history.takeover_limit_epoch.update(|limit| limit.max(epoch));
        }
        Ok(entry)
    }

    /// Returns whether a handle that has written is still open, or has unfinished requests.
    pub fn has_writer(&self) -> bool {
        Rc::strong_count(&self.writer_history.writer_token) > 1
    }

    pub fn add_writer(&self, handle: &HandleState) {
        handle.writer_token.get_or_init(|| Rc::clone(&self.writer_history.writer_token));
    }

    /// Stamps a request of `handle` that arrives now.
    pub fn create_stamp(self: &Rc<Self>, handle: &Rc<HandleState>) -> RequestStamp {
        let (entry, history) = (self.observe_entry().ok(), &self.writer_history);
        history.last_sequence.update(|sequence| sequence + 1);
        if entry.as_ref().is_some_and(|entry| self.is_locked(entry)) {
            // The request can wait in a queue until after the unlock.
            let volume = Rc::clone(self);
            spawn_local(async move { volume.refresh_lock().await });
        }
        RequestStamp {
            handle: Rc::clone(handle),
            open_epoch: handle.open_epoch.max(history.refused_epoch.get()),
            arrival_epoch: entry.map(|entry| entry.attach_epoch).unwrap_or_default(),
            arrival_time: Instant::now(),
            sequence: history.last_sequence.get(),
        }
    }

    pub async fn correct_stamp(&self, stamp: &mut RequestStamp, offset: u64) {
        if stamp.handle.is_writer() {
            return;
        }
        let deadline = stamp.arrival_time + STAMP_LOOKUP_TIMEOUT;
        let look_up_entry = async {
            let stripe_index = StripeIndex::new((offset / STRIPE_BYTES as u64) as u32);
            self.context
                .cluster
                .refresh_volume_from_majority(self.volume_id, stripe_index)
                .await
                .ok();
        };
        timeout_at(deadline, self.writer_history.stamp_lookup.run_call(look_up_entry)).await.ok();
        if Instant::now() < deadline
            && let Ok(entry) = self.observe_entry()
            && entry.forced_detach_epoch <= stamp.arrival_epoch
        {
            stamp.arrival_epoch = entry.attach_epoch;
        }
    }

    /// Returns whether `handle` predates a revert, a takeover or a forced detach of this client. This
    /// covers what a lock cannot: a handle of which the controllers did not know, and a client that
    /// was paused until after the unlock.
    pub fn is_handle_stale(&self, handle: &HandleState) -> bool {
        let open_epoch = handle.open_epoch.max(self.writer_history.refused_epoch.get());
        (self.observe_entry())
            .is_ok_and(|entry| self.writer_history.is_epoch_stale(&entry, handle, open_epoch))
    }

    /// Returns the origin of the oldest handle of the head.
    pub fn find_oldest_origin(&self) -> Option<HandleOrigin> {
        Some(self.apply_unlock(self.head_origins.borrow().iter().min()?.clone()))
    }

    /// An unlock makes a refused handle new.
    pub fn apply_unlock(&self, origin: HandleOrigin) -> HandleOrigin {
        let open_epoch = origin.open_epoch.max(self.writer_history.refused_epoch.get());
        HandleOrigin { open_epoch, ..origin }
    }

    /// Checks that the request may still write. Otherwise a guest would undo a forced detach with its
    /// next write, or write its queue or its cache over reverted content or another writer's data.
    pub fn check_stamp(&self, stamp: &RequestStamp) -> Result<(), VolumeError> {
        let (entry, history) = (self.observe_entry()?, &self.writer_history);
        // An attachment's entry is current, and a volume with a holder is never renamed.
        stamp.handle.check_name(&entry)?;
        let own = &self.context.holder;
        if self.is_locked(&entry) {
            history.refused_epoch.set(entry.attach_epoch);
            let (name, gateway_name) = (entry.name.clone(), own.name.clone());
            return Err(ControlError::VolumeLocked { name, gateway_name }.into());
        }
        if history.is_epoch_stale(&entry, &stamp.handle, stamp.open_epoch) {
            return Err(VolumeError::StaleHandle);
        }
        if stamp.arrival_epoch < history.get_change_epoch(&entry)
            || stamp.precedes_displacement(&entry, &own.name)
            || stamp.sequence <= history.refused_sequence.get()
            || stamp.is_abandoned()
        {
            let holder = entry.holder.as_ref().filter(|&holder| holder != own);
            return Err(VolumeError::StaleRequest {
                holder_name: holder.map(|holder| holder.name.clone()),
            });
        }
        Ok(())
    }

    /// Fetches the latest entry after a pause of the holder, in which another client can have taken
    /// over. Members that lag would still accept the waiting writes.
    pub async fn refresh_after_pause(&self) {
        let (history, contact) = (&self.writer_history, &self.context.leader_contact);
        let is_unchecked = || contact.count_pauses() > history.checked_pause_count.get();
        if self.get_attachment().is_none() {
            // The next `Attach` returns the latest entry.
            history.checked_pause_count.set(contact.count_pauses());
        }
        if !is_unchecked() {
            return;
        }
        let look_up_entry = async {
            if is_unchecked() {
                let pause_count = contact.count_pauses();
                fetch_latest_state(&self.context.cluster).await;
                history.checked_pause_count.set(pause_count);
            }
        };
        Box::pin(history.pause_lookup.run_call(look_up_entry)).await;
    }

    /// Fetches the latest entry if the cached one locks this client, so that an unlock applies to the
    /// next write, and to no write that arrived before it.
    pub async fn refresh_lock(&self) {
        let history = &self.writer_history;
        let find_lock = || self.observe_entry().ok().filter(|entry| self.is_locked(entry));
        if find_lock().is_none() {
            return;
        }
        let look_up_lock = async {
            let sequence = history.last_sequence.get();
            fetch_latest_state(&self.context.cluster).await;
            if let Some(entry) = find_lock() {
                history.refused_sequence.set(sequence);
                history.refused_epoch.set(entry.attach_epoch);
            }
        };
        Box::pin(history.lock_lookup.run_call(look_up_lock)).await;
    }

    fn is_locked(&self, entry: &VolumeEntry) -> bool {
        entry.locked_gateways.contains(&self.context.holder.name)
    }
}
