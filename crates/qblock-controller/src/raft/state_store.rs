//! openraft's state machine interface. The state lives in memory, and only snapshots are stored.

use std::cell::{Cell, Ref, RefCell};
use std::io;
use std::rc::Rc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, SnapshotMeta};
use qblock_protocol::ClusterState;
use tokio::sync::Notify;

use super::TypeConfig;
use super::applied_state::{AppliedPosition, AppliedState, parse_position};
use super::database::{DatabaseError, Mutation};
use super::storage::Storage;
use crate::encoding::{DecodeError, encode_value};
use crate::machine::StateMachine;

/// Its data is an encoded [`AppliedState`].
pub(super) type Snapshot = SnapshotOf<TypeConfig, Bytes>;

/// Verifies `bytes`, and reads the snapshot's metadata.
pub(super) fn parse_snapshot(bytes: Bytes) -> Result<Snapshot, DecodeError> {
    let (last_log_id, last_membership) = parse_position(&bytes)?;
    Ok(Snapshot { meta: SnapshotMeta { last_log_id, last_membership }, snapshot: bytes })
}

#[derive(Clone)]
pub(super) struct StateStore {
    storage: Rc<Storage>,
    state: Rc<RefCell<AppliedState>>,
    /// The size of the records that were applied since the last compaction, and a signal of its growth.
    applied_bytes: Rc<(Cell<usize>, Notify)>,
    observer: Option<EntryObserver>,
}

/// Receives the state after each entry.
pub(super) type EntryObserver = Rc<dyn Fn(LogIdOf<TypeConfig>, &ClusterState)>;

impl StateStore {
    /// Starts from the stored snapshot.
    pub fn new(storage: Rc<Storage>) -> Result<Self, DatabaseError> {
        let state = storage
            .borrow_contents()
            .snapshot
            .as_deref()
            .map(AppliedState::from_snapshot)
            .transpose()?;
        Ok(Self {
            storage,
            state: Rc::new(RefCell::new(state.unwrap_or_default())),
            applied_bytes: Rc::default(),
            observer: None,
        })
    }

    pub fn with_observer(self, observer: EntryObserver) -> Self {
        Self { observer: Some(observer), ..self }
    }

    pub fn storage(&self) -> &Rc<Storage> {
        &self.storage
    }

    pub fn borrow_machine(&self) -> Ref<'_, StateMachine> {
        if self.state.borrow().1.get_machine().is_none() {
            self.state.borrow_mut().1.update_machine();
        }
        Ref::map(self.state.borrow(), |state| state.1.get_machine().expect("it was just updated"))
    }

    pub fn needs_conversion(&self) -> bool {
        self.state.borrow().1.needs_conversion()
    }

    /// Returns the indexes of the last applied entry, and of the last that has changed the state.
    pub fn get_indexes(&self) -> (u64, u64) {
        let AppliedState((last_log_id, _), catalog) = &*self.state.borrow();
        (last_log_id.map_or(0, |log_id| log_id.index), catalog.change_index)
    }

    /// Returns once the records since the previous return exceed `min_bytes` and the stored snapshot.
    pub async fn wait_for_applied_bytes(&self, min_bytes: usize) {
        let (applied_bytes, grown) = &*self.applied_bytes;
        let get_snapshot_bytes =
            || self.storage.borrow_contents().snapshot.as_ref().map_or(0, Bytes::len);
        while applied_bytes.get() <= min_bytes.max(get_snapshot_bytes()) {
            grown.notified().await;
        }
        applied_bytes.set(0);
    }
}

pub(super) struct SnapshotBuilder {
    store: StateStore,
    /// The state at the time when the builder was created.
    bytes: Bytes,
}

impl RaftSnapshotBuilder<TypeConfig> for SnapshotBuilder {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let snapshot = parse_snapshot(self.bytes.clone()).map_err(io::Error::other)?;
        // A later snapshot from the leader can have been installed in the meantime.
        let stored = self.store.get_current_snapshot().await?;
        if stored.is_none_or(|stored| stored.meta.last_log_id <= snapshot.meta.last_log_id) {
            let mutation = Mutation::ReplaceSnapshot(self.bytes.clone());
            self.store.storage.write_durably(vec![mutation]).await?;
        }
        Ok(snapshot)
    }
}

impl RaftStateMachine<TypeConfig> for StateStore {
    type SnapshotData = Bytes;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<AppliedPosition> {
        Ok(self.state.borrow().0.clone())
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let log_id = entry.log_id;
            if let EntryPayload::Normal(record) = &entry.payload {
                self.applied_bytes.0.update(|bytes| bytes + record.len());
                self.applied_bytes.1.notify_one();
            }
            let is_applied = self.state.borrow_mut().apply_entry(entry)?;
            if let Some(observer) = &self.observer {
                observer(log_id, self.borrow_machine().cluster());
            }
            if let Some(responder) = responder {
                responder.send(is_applied);
            }
        }
        Ok(())
    }

    async fn try_create_snapshot_builder(&mut self, is_forced: bool) -> Option<SnapshotBuilder> {
        if self.needs_conversion() && !is_forced {
            return None;
        }
        Some(self.get_snapshot_builder().await)
    }

    /// A state of an earlier format has no encoding. Its stored snapshot covers all purged entries.
    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        let bytes = match self.needs_conversion() {
            true => self.storage.borrow_contents().snapshot.clone().unwrap_or_default(),
            false => encode_value(&*self.state.borrow()).into(),
        };
        SnapshotBuilder { store: self.clone(), bytes }
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<TypeConfig>,
        bytes: Bytes,
    ) -> io::Result<()> {
        let state = AppliedState::from_snapshot(&bytes).map_err(io::Error::other)?;
        self.storage.write_durably(vec![Mutation::ReplaceSnapshot(bytes)]).await?;
        self.state.replace(state);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let bytes = self.storage.borrow_contents().snapshot.clone();
        bytes.map(parse_snapshot).transpose().map_err(io::Error::other)
    }
}
