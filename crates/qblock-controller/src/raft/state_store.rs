//! openraft's state machine interface. The state lives in memory, and only snapshots are stored.

use std::cell::{Ref, RefCell};
use std::io;
use std::rc::Rc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, SnapshotMeta, StoredMembership};
use qblock_protocol::ClusterState;
use serde::{Deserialize, Serialize};

use super::TypeConfig;
use super::database::{DatabaseError, Mutation};
use super::storage::Storage;
use crate::encoding::{DecodeError, decode_value, encode_value};
use crate::machine::{Output, StateMachine};

/// Its data is an encoded [`AppliedState`].
pub(super) type Snapshot = SnapshotOf<TypeConfig, Bytes>;

type AppliedPosition = (Option<LogIdOf<TypeConfig>>, StoredMembershipOf<TypeConfig>);

#[derive(Default, Serialize, Deserialize)]
struct AppliedState {
    last_log_id: Option<LogIdOf<TypeConfig>>,
    last_membership: StoredMembershipOf<TypeConfig>,
    machine: StateMachine,
}

fn decode_state(bytes: &[u8]) -> Result<AppliedState, DecodeError> {
    decode_value(bytes)
}

/// Verifies `bytes`, and reads the snapshot's metadata from the first two fields.
pub(super) fn parse_snapshot(bytes: Bytes) -> Result<Snapshot, DecodeError> {
    let (last_log_id, last_membership) = decode_value(&bytes)?;
    Ok(Snapshot { meta: SnapshotMeta { last_log_id, last_membership }, snapshot: bytes })
}

#[derive(Clone)]
pub(super) struct StateStore {
    storage: Rc<Storage>,
    state: Rc<RefCell<AppliedState>>,
    observer: Option<EntryObserver>,
}

/// Receives the state after each entry.
pub(super) type EntryObserver = Rc<dyn Fn(LogIdOf<TypeConfig>, &ClusterState)>;

impl StateStore {
    /// Starts from the stored snapshot.
    pub fn new(storage: Rc<Storage>) -> Result<Self, DatabaseError> {
        let state = storage.borrow_contents().snapshot.as_deref().map(decode_state).transpose()?;
        Ok(Self {
            storage,
            state: Rc::new(RefCell::new(state.unwrap_or_default())),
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
        Ref::map(self.state.borrow(), |state| &state.machine)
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
        let state = self.state.borrow();
        Ok((state.last_log_id, state.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let mut state = self.state.borrow_mut();
            state.last_log_id = Some(entry.log_id);
            let result = match entry.payload {
                EntryPayload::Normal(command) => state.machine.apply_command(command),
                EntryPayload::Membership(membership) => {
                    state.last_membership = StoredMembership::new(Some(entry.log_id), membership);
                    Ok(Output::Done)
                }
                EntryPayload::Blank => Ok(Output::Done),
            };
            if let Some(observer) = &self.observer {
                observer(entry.log_id, state.machine.cluster());
            }
            if let Some(responder) = responder {
                responder.send(result);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        SnapshotBuilder { store: self.clone(), bytes: encode_value(&*self.state.borrow()).into() }
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<TypeConfig>,
        bytes: Bytes,
    ) -> io::Result<()> {
        let state = decode_state(&bytes).map_err(io::Error::other)?;
        self.storage.write_durably(vec![Mutation::ReplaceSnapshot(bytes)]).await?;
        self.state.replace(state);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let bytes = self.storage.borrow_contents().snapshot.clone();
        bytes.map(parse_snapshot).transpose().map_err(io::Error::other)
    }
}
