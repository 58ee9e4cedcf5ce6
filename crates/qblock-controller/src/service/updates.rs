//! The updates that bring other processes to this controller's revision.
//!
//! Raft runs on the same thread, and after a burst of changes every process needs a large update.
//! The requests that wait together therefore share one. See `journal/state-distribution.md`.

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use qblock_protocol::{Revision, SignedUpdate, StateUpdate};
use tokio::sync::{Mutex, MutexGuard};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

use super::replica::Replica;

/// A larger update waits for `LargeUpdates::queue`.
const MAX_SMALL_ENTRY_COUNT: usize = 256;

/// How an update lists the volumes.
#[derive(Clone, Copy)]
pub(super) enum VolumeForm {
    Whole,
    /// The receiver must repeat its request until its state has the update's revision.
    Delta,
}

#[derive(Default)]
pub(super) struct LargeUpdates {
    /// Held while one is created.
    queue: Mutex<UpdateQueue>,
    shared_count: Cell<u64>,
    /// The latest result of `encode_state`, with its revision.
    encoded_state: RefCell<Option<(Revision, Bytes)>>,
}

#[derive(Default)]
struct UpdateQueue {
    /// The latest one of each `VolumeForm`.
    shared_updates: [Option<SharedUpdate>; 2],
    next_creation_time: Option<Instant>,
}

struct SharedUpdate {
    /// The value of `LargeUpdates::shared_count` before its creation.
    index: u64,
    base_revision: Revision,
    revision: Revision,
    signed: SignedUpdate,
}

impl SharedUpdate {
    /// Returns whether it has all changes after `known_revision`, and spans at most twice as many
    /// revisions. Only a process without any state receives the whole state.
    fn is_suitable(&self, known_revision: Revision) -> bool {
        let count_since = |base: Revision| self.revision.get().saturating_sub(base.get());
        self.base_revision <= known_revision
            && count_since(self.base_revision) / 2 <= count_since(known_revision)
            && (self.base_revision > Revision::ZERO || known_revision == Revision::ZERO)
    }
}

impl LargeUpdates {
    /// Lets the other tasks run before each large reply.
    async fn lock_queue(&self) -> MutexGuard<'_, UpdateQueue> {
        let queue = self.queue.lock().await;
        yield_now().await;
        queue
    }
}

impl Replica {
    /// Returns the entries changed after `known_revision`.
    pub async fn create_update(&self, known_revision: Revision) -> StateUpdate {
        if self.is_update_large(known_revision) {
            drop(self.large_updates.lock_queue().await);
        }
        self.build_update(known_revision, VolumeForm::Whole)
    }

    /// Returns the entries changed after `known_revision`, and possibly earlier ones.
    pub async fn create_signed_update(
        &self,
        known_revision: Revision,
        form: VolumeForm,
    ) -> SignedUpdate {
        match self.is_update_large(known_revision) {
            true => self.share_update(known_revision, form).await,
            false => self.sign_update(&self.build_update(known_revision, form)),
        }
    }

    /// Returns `HeartbeatReply::update` and `HeartbeatReply::encoded_state`.
    pub async fn create_node_update(
        &self,
        known_revision: Revision,
        needs_map: bool,
    ) -> (StateUpdate, Option<Bytes>) {
        if needs_map && self.borrow_machine().are_groups_placed() {
            (StateUpdate::default(), self.encode_state().await)
        } else if self.is_update_large(known_revision) {
            let signed = self.share_update(known_revision, VolumeForm::Delta).await;
            (StateUpdate::default(), signed.get_encoded_update())
        } else {
            (self.build_update(known_revision, VolumeForm::Delta), None)
        }
    }

    pub fn sign_update(&self, update: &StateUpdate) -> SignedUpdate {
        SignedUpdate::new(update, |message| self.network.sign_message(message))
    }

    fn is_update_large(&self, known_revision: Revision) -> bool {
        let entry_count = self.borrow_machine().state().count_recent_entries(known_revision);
        entry_count.is_none_or(|count| count > MAX_SMALL_ENTRY_COUNT)
    }

    fn build_update(&self, known_revision: Revision, form: VolumeForm) -> StateUpdate {
        let machine = self.borrow_machine();
        if machine.check_not_lost().is_err() {
            return StateUpdate::default();
        }
        let mut update = (machine.state().create_recent_update(known_revision))
            .unwrap_or_else(|| machine.cluster().create_update(known_revision));
        if let VolumeForm::Delta = form {
            machine.state().omit_known_snapshots(&mut update);
        }
        update
    }

    /// Returns an update that was created after the call, so it has every change that preceded that.
    /// Such creations take at most half of the thread's time.
    async fn share_update(&self, known_revision: Revision, form: VolumeForm) -> SignedUpdate {
        let shared_count = &self.large_updates.shared_count;
        let min_index = shared_count.get();
        let queue = &mut *self.large_updates.lock_queue().await;
        let latest = &mut queue.shared_updates[form as usize];
        if let Some(shared) = latest.as_ref().filter(|shared| shared.index >= min_index)
            && shared.is_suitable(known_revision)
        {
            return shared.signed.clone();
        }
        if let Some(time) = queue.next_creation_time.filter(|&time| Instant::now() < time) {
            sleep_until(time).await;
        }
        let start_time = Instant::now();
        let update = self.build_update(known_revision, form);
        let signed = self.sign_update(&update);
        queue.next_creation_time = Some(Instant::now() + start_time.elapsed());
        *latest = Some(SharedUpdate {
            index: shared_count.replace(shared_count.get() + 1),
            base_revision: known_revision,
            revision: update.revision,
            signed: signed.clone(),
        });
        signed
    }

    /// Returns the whole state, encoded once per revision: after the placement every node needs it.
    async fn encode_state(&self) -> Option<Bytes> {
        drop(self.large_updates.lock_queue().await);
        let machine = self.borrow_machine();
        machine.check_not_lost().ok()?;
        let (state, mut cached) =
            (machine.cluster(), self.large_updates.encoded_state.borrow_mut());
        cached.take_if(|(revision, _)| *revision != state.revision());
        let (_, bytes) = cached.get_or_insert_with(|| {
            let bytes = postcard::to_stdvec(&state.create_update(Revision::ZERO));
            (state.revision(), bytes.expect("the state has a postcard encoding").into())
        });
        Some(bytes.clone())
    }
}
