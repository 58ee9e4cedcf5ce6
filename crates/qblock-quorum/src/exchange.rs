//! Signed updates: receiving them, and passing them to a node that lacks their entries.

use std::collections::BTreeMap;

use qblock_protocol::message::session::{FetchEntries, PushSignedState};
use qblock_protocol::{GroupId, Revision, Role, SignedUpdate, StateUpdate, VolumeId};

use crate::{CallError, Cluster, NodeConnection};

impl Cluster {
    pub fn sign_update(&self, update: &StateUpdate) -> SignedUpdate {
        SignedUpdate::new(update, |message| self.network.sign_message(message))
    }

    /// Returns the update if a controller or node of this cluster has signed it.
    ///
    /// A revocation counts once the cached state includes every earlier change. Until then, the
    /// revoked process can be the only signer of one of them.
    pub fn verify_update(&self, signed: &SignedUpdate) -> Option<StateUpdate> {
        let signer = self.network.verify_signature(&signed.message, &signed.signature)?;
        let state = self.state();
        let is_revoked = state.revocations().contains(signer.role, &signer.name)
            && state.revocations_revision() <= state.revision();
        (matches!(signer.role, Role::Controller | Role::Node) && !is_revoked)
            .then(|| signed.decode())
    }

    /// Like [`Self::merge_state`], for the reply of a controller or node. A client keeps it as the
    /// proof of its entries. Returns the revision up to which the update is complete.
    pub fn merge_signed_state(&self, signed: SignedUpdate) -> Revision {
        let update = signed.decode();
        let (revision, history_id) = (update.revision, update.history_id);
        let is_whole = update.base_revision == Revision::ZERO && revision > Revision::ZERO;
        let versions = self.config.is_relay.then(|| update.iter_versions().collect());
        self.merge_state(update);
        if self.state().is_other_history(history_id) {
            return Revision::ZERO;
        }
        if let Some(versions) = versions {
            self.proofs.borrow_mut().insert_update(signed, versions, is_whole, &self.state());
        }
        revision
    }

    /// Returns the revision after which a client's session requests the changes.
    pub fn get_poll_revision(&self) -> Revision {
        if self.proofs.borrow().needs_whole_state() {
            return Revision::ZERO;
        }
        self.state().revision()
    }

    /// Gives this process and the node the newer value of each entry that
    /// `ClusterState::select_entries` returns for `group_ids` and `volume_ids`.
    pub(crate) async fn exchange_entries(
        &self,
        connection: &NodeConnection,
        group_ids: &[GroupId],
        volume_ids: &[VolumeId],
    ) -> Result<(), CallError> {
        loop {
            let updates = self.find_missing_updates(connection, group_ids, volume_ids).await?;
            if updates.is_empty() {
                return Ok(());
            }
            // An update can be the whole state, which concurrent requests must not all send.
            if let Ok(_guard) = connection.push_lock().try_lock() {
                let request = PushSignedState { updates };
                return connection.call(&request, self.config.call_timeout).await;
            }
            drop(connection.push_lock().lock().await);
        }
    }

    /// Merges the node's entries, and returns the proofs of those that are newer in this process.
    async fn find_missing_updates(
        &self,
        connection: &NodeConnection,
        group_ids: &[GroupId],
        volume_ids: &[VolumeId],
    ) -> Result<Vec<SignedUpdate>, CallError> {
        let own =
            self.state().select_entries(group_ids.iter().copied(), volume_ids.iter().copied());
        let request = FetchEntries {
            node_ids: own.nodes.iter().map(|node| node.node_id).collect(),
            group_ids: group_ids.to_vec(),
            volume_ids: own.volumes.iter().map(|volume| volume.volume_id).collect(),
        };
        let reply = connection.call(&request, self.config.call_timeout).await?;
        let stored = BTreeMap::from_iter(reply.decode().iter_versions());
        self.merge_signed_state(reply);
        let state = self.state();
        let missing_ids = (own.iter_versions().map(|(entry_id, _)| entry_id))
            .filter(|entry_id| stored.get(entry_id).copied() < state.get_version(*entry_id));
        Ok(self.proofs.borrow().select_updates(missing_ids))
    }
}
