//! Signed updates: receiving them, and passing them to a node that lacks their entries.

use std::collections::BTreeMap;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join;
use futures::stream::FuturesUnordered;
use qblock_protocol::message::session::{FetchEntries, FetchState, PushSignedState, PushState};
use qblock_protocol::{
    EntryId, GroupId, Method, Revision, Role, SignedUpdate, StateUpdate, VolumeId,
};
use qblock_rpc::PeerIdentity;
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::proofs::ProofContents;
use crate::{CallError, Cluster, NodeConnection};

/// Spreads 1,000 renewals of a state of 15 MB to 50 MB/s.
const MAX_RENEWAL_DELAY_MILLISECONDS: u64 = 300_000;
/// A larger proof is sent only after the node has shown that it lacks one of its entries.
const MAX_UNREQUESTED_PROOF_BYTES: usize = 16 << 10;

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
    /// proof of its entries. Returns the revision up to which the update is complete, or zero if it is of
    /// another history or has a delta without a base.
    pub fn merge_signed_state(&self, signed: SignedUpdate) -> Revision {
        let update = signed.decode();
        let (revision, history_id) = (update.revision, update.history_id);
        let has_deltas = !update.volume_deltas.is_empty();
        let contents = self.config.is_relay.then(|| ProofContents::new(&update));
        self.merge_state(update);
        if self.state().is_other_history(history_id) {
            return Revision::ZERO;
        }
        if let Some(contents) = contents {
            self.proofs.borrow_mut().insert_update(signed, contents, &self.state());
        }
        if has_deltas && self.state().revision() < revision { Revision::ZERO } else { revision }
    }

    /// Returns the signed updates that contain the cached entries of `volume_ids`.
    pub fn select_volume_proofs(&self, volume_ids: &[VolumeId]) -> Vec<SignedUpdate> {
        self.proofs.borrow().select_updates(volume_ids.iter().copied().map(EntryId::Volume))
    }

    /// Returns whether this process has a gateway's certificate.
    pub fn is_gateway(&self) -> bool {
        self.network.is_gateway()
    }

    pub fn get_own_identity(&self) -> Option<PeerIdentity> {
        self.network.get_own_identity()
    }

    /// Returns `false` if every server would deny `M` to this process, and record that.
    pub fn may_call<M: Method>(&self) -> bool {
        self.get_own_identity().is_none_or(|identity| M::ROLES.contains(&identity.role))
    }

    /// Fetches the whole state after a random delay, if the proofs take too much memory. All
    /// clients receive the same updates, so they reach that point together.
    pub fn schedule_proof_renewal(self: &Rc<Self>) {
        let mut proofs = self.proofs.borrow_mut();
        if !proofs.needs_whole_state() || mem::replace(&mut proofs.is_renewal_scheduled, true) {
            return;
        }
        let delay = Duration::from_millis(self.generate_random() % MAX_RENEWAL_DELAY_MILLISECONDS);
        let cluster = Rc::downgrade(self);
        spawn_local(async move {
            sleep(delay).await;
            if let Some(cluster) = cluster.upgrade() {
                cluster.renew_proofs().await;
                cluster.proofs.borrow_mut().is_renewal_scheduled = false;
            }
        });
    }

    /// Asks a random controller, on a connection that no other reply shares.
    async fn renew_proofs(&self) {
        let addresses = self.controllers.borrow().list_addresses();
        let Some(index) = (self.generate_random() as usize).checked_rem(addresses.len()) else {
            return;
        };
        let connection = self.connect_controller_address(&addresses[index]);
        let request = FetchState { known_revision: Revision::ZERO };
        match self.call_until_stalled(&connection, &request, self.config.call_timeout).await {
            Ok(update) => _ = self.merge_signed_state(update),
            Err(error) => tracing::debug!(%error, "cannot renew the proofs"),
        }
    }

    /// Sends `update` in one round trip, with the small proofs of its volumes. A node takes only
    /// those from a gateway.
    pub(crate) async fn push_entries(
        &self,
        connection: &NodeConnection,
        update: StateUpdate,
    ) -> Result<(), CallError> {
        let entry_ids = update.volumes.iter().map(|volume| EntryId::Volume(volume.volume_id));
        let mut updates = self.proofs.borrow().select_updates(entry_ids);
        updates.retain(|proof| proof.count_bytes() <= MAX_UNREQUESTED_PROOF_BYTES);
        let (unsigned, signed) = (PushState { update }, PushSignedState { updates });
        let unsigned_push = connection.call(&unsigned, self.config.call_timeout);
        if signed.updates.is_empty() {
            return unsigned_push.await;
        }
        try_join(unsigned_push, connection.call(&signed, self.config.call_timeout)).await.map(drop)
    }

    /// Gives this process and the node the newer value of each entry that
    /// `ClusterState::select_entries` returns for `group_ids` and `volume_ids`.
    ///
    /// A proof becomes invalid when its signer's certificate expires or is revoked. The groups'
    /// other members then sign the entries again.
    pub(crate) async fn exchange_entries(
        self: &Rc<Self>,
        connection: &NodeConnection,
        group_ids: &[GroupId],
        volume_ids: &[VolumeId],
    ) -> Result<(), CallError> {
        if self.push_missing_updates(connection, group_ids, volume_ids).await? {
            return Ok(());
        }
        let own = self.select_own_entries(group_ids, volume_ids);
        let request = create_entry_request(&own, group_ids);
        let mut replies: FuturesUnordered<_> = (own.nodes.iter())
            .filter(|node| node.node_id != connection.node_id())
            .map(|node| self.call_node(node.node_id, &request))
            .collect();
        while let Some(reply) = replies.next().await {
            let Ok(update) = reply else { continue };
            self.merge_signed_state(update);
            if self.push_missing_updates(connection, group_ids, volume_ids).await? {
                break;
            }
        }
        Ok(())
    }

    /// Returns `false` if the node has rejected a signature.
    async fn push_missing_updates(
        &self,
        connection: &NodeConnection,
        group_ids: &[GroupId],
        volume_ids: &[VolumeId],
    ) -> Result<bool, CallError> {
        loop {
            let updates = self.find_missing_updates(connection, group_ids, volume_ids).await?;
            if updates.is_empty() {
                return Ok(true);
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
        let own = self.select_own_entries(group_ids, volume_ids);
        let request = create_entry_request(&own, group_ids);
        let reply = connection.call(&request, self.config.call_timeout).await?;
        let stored = BTreeMap::from_iter(reply.decode().iter_versions());
        self.merge_signed_state(reply);
        let state = self.state();
        let missing_ids = (own.iter_versions().map(|(entry_id, _)| entry_id))
            .filter(|entry_id| stored.get(entry_id).copied() < state.get_version(*entry_id));
        Ok(self.proofs.borrow().select_updates(missing_ids))
    }

    fn select_own_entries(&self, group_ids: &[GroupId], volume_ids: &[VolumeId]) -> StateUpdate {
        self.state().select_entries(group_ids.iter().copied(), volume_ids.iter().copied())
    }
}

fn create_entry_request(own: &StateUpdate, group_ids: &[GroupId]) -> FetchEntries {
    FetchEntries {
        node_ids: own.nodes.iter().map(|node| node.node_id).collect(),
        group_ids: group_ids.to_vec(),
        volume_ids: own.volumes.iter().map(|volume| volume.volume_id).collect(),
    }
}
