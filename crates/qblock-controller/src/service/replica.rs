//! The state that a controller has whether or not it leads, and the reads that it serves from it.

use std::cell::{Ref, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use qblock_protocol::{Revision, SignedUpdate, StateUpdate};
use qblock_rpc::Network;
use tokio::sync::{Mutex, Notify};
use tokio::task::yield_now;
use tokio::time::Instant;

use crate::ServiceConfig;
use crate::log::ReplicatedLog;
use crate::machine::StateMachine;

pub(super) struct Replica {
    pub config: ServiceConfig,
    pub log: Rc<dyn ReplicatedLog>,
    pub network: Rc<dyn Network>,
    start_time: Instant,
    pub tick_requested: Notify,
    /// Held during a push of deletion intents. Its value selected the group of the latest one, if that
    /// succeeded.
    pub intent_push_lock: Mutex<Option<Revision>>,
    full_scan_lock: Mutex<()>,
    /// The latest result of `encode_state`, with its revision.
    encoded_state: RefCell<Option<(Revision, Bytes)>>,
}

impl Replica {
    pub fn new(
        config: ServiceConfig,
        log: Rc<dyn ReplicatedLog>,
        network: Rc<dyn Network>,
    ) -> Self {
        Self {
            config,
            log,
            network,
            start_time: Instant::now(),
            tick_requested: Notify::new(),
            intent_push_lock: Mutex::default(),
            full_scan_lock: Mutex::default(),
            encoded_state: RefCell::default(),
        }
    }

    pub fn borrow_machine(&self) -> Ref<'_, StateMachine> {
        self.log.borrow_machine()
    }

    pub fn get_unix_seconds(&self) -> u64 {
        self.config
            .read_unix_time
            .map_or_else(|| self.start_time.elapsed(), |read| read())
            .as_secs()
    }

    /// Returns the entries changed after `known_revision`.
    pub async fn create_update(&self, known_revision: Revision) -> StateUpdate {
        if self.borrow_machine().check_not_lost().is_err() {
            return StateUpdate::default();
        }
        if let Some(update) = self.borrow_machine().state().create_recent_update(known_revision) {
            return update;
        }
        self.throttle_full_scans().await;
        self.borrow_machine().cluster().create_update(known_revision)
    }

    /// Like [`Self::create_update`], with deltas. Its receiver must repeat the request until its
    /// state has the update's revision.
    pub async fn create_delta_update(&self, known_revision: Revision) -> StateUpdate {
        let mut update = self.create_update(known_revision).await;
        self.borrow_machine().state().omit_known_snapshots(&mut update);
        update
    }

    pub async fn create_signed_update(&self, known_revision: Revision) -> SignedUpdate {
        self.sign_update(&self.create_update(known_revision).await)
    }

    pub fn sign_update(&self, update: &StateUpdate) -> SignedUpdate {
        SignedUpdate::new(update, |message| self.network.sign_message(message))
    }

    /// Returns the whole state, encoded once per revision: after the placement every node needs it.
    pub async fn encode_state(&self) -> Option<Bytes> {
        self.throttle_full_scans().await;
        let machine = self.borrow_machine();
        machine.check_not_lost().ok()?;
        let (state, mut cached) = (machine.cluster(), self.encoded_state.borrow_mut());
        cached.take_if(|(revision, _)| *revision != state.revision());
        let (_, bytes) = cached.get_or_insert_with(|| {
            let bytes = postcard::to_stdvec(&state.create_update(Revision::ZERO));
            (state.revision(), bytes.expect("the state has a postcard encoding").into())
        });
        Some(bytes.clone())
    }

    /// Lets other tasks run between two replies with the whole map, so that the leader keeps its
    /// followers while many processes ask for it.
    async fn throttle_full_scans(&self) {
        let _guard = self.full_scan_lock.lock().await;
        yield_now().await;
    }
}
