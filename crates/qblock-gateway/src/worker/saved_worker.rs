//! A worker's part of the state that a reload passes on.

use std::collections::BTreeMap;
use std::rc::Rc;

use qblock_client::{
    Client, ClientConfig, ExportName, RequestStamp, SavedClient, SavedVolume, StoredClaim, Volume,
};
use qblock_nbd::{ByteStream, SavedSession, SavedTracker, Session, WriteTracker};
use qblock_protocol::{ClusterVersion, SignedUpdate, VolumeId};
use qblock_quorum::{Cluster, StateCheckpoint};
use serde::{Deserialize, Serialize};

use super::Worker;
use crate::ReloadError;
use crate::assignment::{Assignment, AssignmentTable};
use crate::connections::Registration;
use crate::reload::CheckpointLoader;

#[derive(Serialize, Deserialize)]
pub struct SavedWorker {
    client: SavedClient,
    /// The names that are assigned to the worker, with `AssignedVolume::volume_id`.
    volumes: BTreeMap<String, Option<VolumeId>>,
    write_trackers: BTreeMap<ExportName, SavedTracker>,
    /// In the order in which they were opened.
    connections: Vec<(SavedConnection, SavedVolume)>,
}

#[derive(Serialize, Deserialize)]
struct SavedConnection {
    name: ExportName,
    /// `None` if the reload closes the connection.
    session: Option<SavedSession>,
    is_client_lost: bool,
}

/// Everything from which a worker continues.
pub struct WorkerSnapshot<S> {
    pub saved: SavedWorker,
    /// One for each saved session.
    pub streams: Vec<S>,
    /// The changes since the checkpoint.
    pub cluster_state: Vec<SignedUpdate>,
    /// `None` directly after the save, and if the previous executable wrote no checkpoints.
    pub checkpoint: Option<CheckpointLoader>,
    pub cluster_version: ClusterVersion,
}

/// The part of a snapshot that remains once the client is restored.
pub(super) struct RestoredConnections<S> {
    volumes: BTreeMap<String, Option<VolumeId>>,
    write_trackers: BTreeMap<ExportName, SavedTracker>,
    connections: Vec<(SavedConnection, (Volume, RequestStamp))>,
    streams: Vec<S>,
}

impl SavedWorker {
    pub fn list_stored_claims(&self) -> Vec<StoredClaim> {
        self.client.list_stored_claims()
    }

    pub fn truncate_buffers(&mut self) {
        let sessions = self.connections.iter_mut().filter_map(|(it, _)| it.session.as_mut());
        sessions.for_each(SavedSession::truncate_buffers);
    }

    pub fn assign_volumes(&self, table: &AssignmentTable, worker_index: usize) -> Vec<Assignment> {
        self.volumes.keys().map(|name| table.assign_volume_to(name, Some(worker_index))).collect()
    }
}

impl<S> WorkerSnapshot<S> {
    pub(super) fn restore_client(
        self,
        cluster: Rc<Cluster>,
        config: ClientConfig,
    ) -> (Client, RestoredConnections<S>) {
        let Self { saved, streams, cluster_state, checkpoint, .. } = self;
        let SavedWorker { client, volumes, write_trackers, connections } = saved;
        let (connections, handles): (Vec<_>, _) = connections.into_iter().unzip();
        cluster
            .restore_state(cluster_state, || checkpoint.expect("the changes have a checkpoint")());
        let (client, handles) = Client::restore_session(cluster, config, client, handles);
        let connections = connections.into_iter().zip(handles).collect();
        (client, RestoredConnections { volumes, write_trackers, connections, streams })
    }
}

impl<S: ByteStream> Worker<S> {
    /// Requires all connections to be paused. The result is valid until a task of this thread runs.
    pub fn save_state(
        &self,
        checkpoint: Option<&StateCheckpoint>,
    ) -> Result<WorkerSnapshot<S>, ReloadError> {
        let (mut connections, mut streams) = (Vec::new(), Vec::new());
        let mut write_trackers = BTreeMap::new();
        for connection in self.connections.list_connections() {
            let name = &connection.name;
            let result = connection.pause.inspect_session(|paused| {
                if let Some((stream, _)) = &paused.connection {
                    let stream = stream.as_ref().map_err(|error| error.kind())?;
                    streams.push(stream.duplicate_stream()?);
                }
                let saved = SavedConnection {
                    name: name.clone(),
                    session: paused.connection.as_ref().map(|(_, session)| session.clone()),
                    is_client_lost: paused.is_client_lost,
                };
                connections.push((saved, connection.volume.save_handle(&paused.backlog_stamp)));
                Ok(())
            });
            result.ok_or(ReloadError::RequestStarted)?.map_err(ReloadError::Save)?;
            let save_tracker = || connection.write_tracker.save_state();
            write_trackers.entry(name.clone()).or_insert_with(save_tracker);
        }
        let volumes = (self.volumes.borrow().iter())
            .map(|(name, volume)| (name.clone(), volume.volume_id.get()))
            .collect();
        let client = self.client.save_session().ok_or(ReloadError::RequestStarted)?;
        Ok(WorkerSnapshot {
            saved: SavedWorker { client, volumes, write_trackers, connections },
            streams,
            cluster_state: self.client.cluster().save_state(checkpoint),
            checkpoint: None,
            cluster_version: self.client.cluster().state().cluster_version(),
        })
    }

    /// The worker must have the assignments of the saved volumes. Returns the sessions to serve.
    pub(super) fn restore_connections(
        &self,
        restored: RestoredConnections<S>,
    ) -> Vec<(Session<S>, Registration<S>)> {
        let RestoredConnections { volumes, write_trackers, connections, streams } = restored;
        let assigned = self.volumes.borrow();
        volumes.into_iter().for_each(|(name, volume_id)| assigned[&name].volume_id.set(volume_id));
        let mut trackers = BTreeMap::new();
        for (name, tracker) in write_trackers {
            let (tracker, volume) =
                (Rc::new(WriteTracker::restore(tracker)), &assigned[&name.volume_name]);
            volume.write_trackers.borrow_mut().insert(name.clone(), Rc::downgrade(&tracker));
            trackers.insert(name, tracker);
        }
        let (mut streams, mut sessions) = (streams.into_iter(), Vec::new());
        for (SavedConnection { name, session, is_client_lost }, (volume, stamp)) in connections {
            let Some(session) = session else {
                tracing::info!(export_name = %name, is_client_lost, "the reload has closed an NBD connection");
                volume.set_user_lost(is_client_lost);
                continue;
            };
            let session =
                Session::restore(streams.next().expect("each session has a stream"), session);
            let tracker = Rc::clone(&trackers[&name]);
            sessions.push((
                session,
                self.connections.add_connection(name, volume, tracker, Some(stamp)),
            ));
        }
        sessions
    }
}
