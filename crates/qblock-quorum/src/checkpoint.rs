//! Passing the cached state and its proofs to the next executable of a gateway.
//!
//! A checkpoint is encoded while requests still run. Only the changes since then are encoded in their pause.

use std::mem;
use std::sync::Arc;

use qblock_protocol::{
    ClusterState, ClusterVersion, Revision, SignedUpdate, StateUpdate, VolumeEntry, VolumeId,
};
use serde::{Deserialize, Serialize};

use crate::Cluster;
use crate::proofs::{ProofContents, Proofs, SavedProofs};

/// A copy of the cached state that shares its entries. Any thread can encode it.
#[derive(Serialize, Deserialize)]
pub struct StateCheckpoint {
    state: ClusterState,
    proofs: SavedProofs,
    /// The volumes that `state` omits, in ascending order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    shared_volume_ids: Vec<VolumeId>,
}

impl StateCheckpoint {
    pub fn iter_volumes(&self) -> impl Iterator<Item = &Arc<VolumeEntry>> {
        self.state.iter_volumes()
    }

    /// Returns a copy without the volumes of which `other` has an equal entry. Only its encoding may be used.
    pub fn omit_shared_volumes(&self, other: &Self) -> Self {
        let mut update = self.state.create_update(Revision::ZERO);
        let shared_volumes =
            update.volumes.extract_if(.., |it| other.state.get_volume(it.volume_id) == Some(it));
        let shared_volume_ids = shared_volumes.map(|volume| volume.volume_id).collect();
        Self { state: update.into(), proofs: self.proofs.clone(), shared_volume_ids }
    }

    /// Reverses [`Self::omit_shared_volumes`]. `volumes` are all those of its argument, in any order.
    pub fn add_shared_volumes(mut self, mut volumes: Vec<Arc<VolumeEntry>>) -> Self {
        let volume_ids = mem::take(&mut self.shared_volume_ids);
        volumes.retain(|volume| volume_ids.binary_search(&volume.volume_id).is_ok());
        assert_eq!(volumes.len(), volume_ids.len(), "each shared volume has one entry");
        self.state.merge(StateUpdate { volumes, ..StateUpdate::default() });
        self
    }
}

impl Cluster {
    /// Returns `None` while the next executable can be of release 0.3.0, which reads no checkpoint.
    pub fn create_checkpoint(&self) -> Option<StateCheckpoint> {
        (self.state().cluster_version() >= ClusterVersion::V5).then(|| {
            let (state, proofs) = (self.state().clone(), self.proofs.borrow().save_proofs());
            StateCheckpoint { state, proofs, shared_volume_ids: Vec::new() }
        })
    }

    /// Returns the changes since `checkpoint` without a signature, and then the proofs that it lacks. Without one,
    /// or if the cache was replaced, it returns the whole state and all proofs, with a `base_revision` of zero.
    pub fn save_state(&self, checkpoint: Option<&StateCheckpoint>) -> Vec<SignedUpdate> {
        let (state, proofs) = (self.state(), self.proofs.borrow());
        let difference = (checkpoint.and_then(|it| state.create_difference(&it.state)))
            .filter(|update| update.base_revision > Revision::ZERO);
        let (update, mut updates) = match difference.zip(checkpoint) {
            Some((update, checkpoint)) => (update, proofs.list_updates_outside(&checkpoint.proofs)),
            None => (
                state.create_update(Revision::ZERO),
                proofs.list_updates_outside(&Default::default()),
            ),
        };
        updates.sort_unstable_by(|first, second| first.message.cmp(&second.message));
        updates.insert(0, SignedUpdate::new(&update, |_| None));
        updates
    }

    /// Gives an empty cache the result of [`Self::save_state`]. It calls `load_checkpoint` if that result
    /// is not the whole state.
    pub fn restore_state(
        &self,
        updates: Vec<SignedUpdate>,
        load_checkpoint: impl FnOnce() -> StateCheckpoint,
    ) {
        let mut updates = updates.into_iter();
        let update = updates.next().unwrap_or_default().decode();
        if update.base_revision > Revision::ZERO {
            let StateCheckpoint { state, proofs, .. } = load_checkpoint();
            self.proofs.replace(Proofs::restore_proofs(proofs, &state));
            self.install_state(state);
        }
        self.merge_state(update);
        for proof in updates {
            let contents = ProofContents::new(&proof.decode());
            self.proofs.borrow_mut().insert_update(proof, contents, &self.state());
        }
    }
}
