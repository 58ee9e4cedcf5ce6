//! Continuing a session in the next executable of a reloaded gateway.
//!
//! The session keeps its identifier, claims and handles, so the controllers and nodes see only a pause and
//! new connections. It keeps no attach epoch.

use std::rc::Rc;

use futures::FutureExt;
use futures::future::join_all;
use qblock_protocol::{Ballot, BlockKey, VolumeEntry, VolumeId};
use qblock_quorum::Cluster;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_local;

use crate::announcement::Announcer;
use crate::claim::SavedClaims;
use crate::context::ClientContext;
use crate::session::Session;
use crate::volume_state::VolumeState;
use crate::{Client, ClientConfig, RequestStamp, SavedVolume, StoredClaim, Volume};

/// A session without its open handles, each of which is a [`SavedVolume`].
#[derive(Serialize, Deserialize)]
pub struct SavedClient {
    session_id: u64,
    claims: SavedClaims,
    announcer: Announcer,
    volumes: Vec<SavedVolumeState>,
}

#[derive(Serialize, Deserialize)]
struct SavedVolumeState {
    volume_id: VolumeId,
    name: String,
    /// Whether the session has an attach epoch that it has not begun to end.
    is_attached: bool,
    /// They make the end of their attach epoch unclean (R5).
    unresolved_writes: Vec<(BlockKey, Ballot)>,
}

impl SavedClient {
    /// Returns the session's part of the claim file.
    pub fn list_stored_claims(&self) -> Vec<StoredClaim> {
        self.claims.list_stored_claims()
    }
}

impl Client {
    /// Waits briefly for the third members of the finished writes, and for their commit marks.
    pub async fn flush_replicas(&self) {
        let volumes = Vec::from_iter(self.session.volumes.borrow().values().cloned());
        join_all(volumes.iter().map(|volume| volume.flush_replicas())).await;
    }

    /// Returns `None` while a write is running.
    ///
    /// The result may be restored once, and only if no task of this client has run since the call.
    pub fn save_session(&self) -> Option<SavedClient> {
        let save_volume = |volume: &Rc<VolumeState>| {
            volume.pending_requests.is_empty().then(|| SavedVolumeState {
                volume_id: volume.volume_id,
                name: volume.name.clone(),
                is_attached: volume.get_attachment().is_some(),
                unresolved_writes: volume.unresolved_writes.borrow().values().copied().collect(),
            })
        };
        Some(SavedClient {
            session_id: self.holder().session_id,
            claims: self.context().save_claims(),
            announcer: self.session.announcer.clone(),
            volumes: self
                .session
                .volumes
                .borrow()
                .values()
                .map(save_volume)
                .collect::<Option<_>>()?,
        })
    }

    /// Like [`Self::new`], for a saved session and its `handles`. `cluster` must have the cached state from
    /// the time of the save. Each handle comes with the stamp that it was saved with.
    pub fn restore_session(
        cluster: Rc<Cluster>,
        config: ClientConfig,
        saved: SavedClient,
        handles: Vec<SavedVolume>,
    ) -> (Self, Vec<(Volume, RequestStamp)>) {
        let SavedClient { session_id, claims, announcer, volumes } = saved;
        let context = ClientContext::new(cluster, config, Some(session_id));
        context.restore_claims(claims);
        let client = Self::from_session(Session::new(context, announcer));
        let states = Vec::from_iter(volumes.into_iter().map(|saved| {
            let SavedVolumeState { volume_id, name, is_attached, unresolved_writes } = saved;
            let state =
                client.get_volume_state(&VolumeEntry { volume_id, name, ..Default::default() });
            let writes = unresolved_writes.into_iter().map(|write| (write.0.block_index, write));
            state.unresolved_writes.borrow_mut().extend(writes);
            (state, is_attached)
        }));
        let handles = handles.into_iter().map(|saved| Volume::restore(&client, saved)).collect();
        states.into_iter().for_each(|(state, is_attached)| start_renewal(state, is_attached));
        (client, handles)
    }
}

fn start_renewal(volume: Rc<VolumeState>, is_attached: bool) {
    let mut renewal = Box::pin(async move {
        if let Err(error) = volume.renew_saved_attachment(is_attached).await {
            tracing::warn!(volume = volume.name, %error, "cannot renew the attachment");
        }
    });
    // The first poll precedes every write.
    if renewal.as_mut().now_or_never().is_none() {
        spawn_local(renewal);
    }
}
