//! A gateway without threads and listeners, for the deterministic simulator.

use std::cell::Cell;
use std::io;
use std::rc::Rc;

use qblock_client::{Client, ClientConfig};
use qblock_disk::Disk;
use qblock_encoding::{decode_value, encode_value};
use qblock_nbd::ByteStream;
use qblock_quorum::{Cluster, StateCheckpoint};
use tokio::task::spawn_local;
use tokio_util::sync::CancellationToken;

use crate::assignment::AssignmentTable;
use crate::catalog::WorkerPool;
use crate::claim_file::{ClaimFile, open_claim_file};
use crate::worker::{Worker, WorkerHandle};
use crate::{ReloadError, WorkerSnapshot};

/// One worker in the current `LocalSet`. Dropping that set's tasks is a crash.
pub struct LocalGateway<S> {
    worker: Rc<Worker<S>>,
    pool: WorkerPool<S>,
    claim_file: ClaimFile,
    shutdown: CancellationToken,
    /// From the start of the latest reload.
    checkpoint: Cell<Option<StateCheckpoint>>,
}

impl<S: ByteStream> LocalGateway<S> {
    /// `cluster` supplies the network and the seed. `snapshot` is the result of [`Self::save_state`].
    /// Fails if the claim file on `disk` cannot be read.
    pub async fn start(
        cluster: Rc<Cluster>,
        config: ClientConfig,
        disk: Rc<dyn Disk>,
        snapshot: Option<WorkerSnapshot<S>>,
    ) -> io::Result<Self> {
        let (file, list) = open_claim_file(&*disk).await?;
        let (assignments, shutdown) = (AssignmentTable::new(1), CancellationToken::new());
        let claim_file = match &snapshot {
            Some(WorkerSnapshot { saved, .. }) => {
                ClaimFile::resume(async { (Ok(file), list) }, vec![saved.list_stored_claims()])
            }
            None => ClaimFile::start(Ok(file), list, 1, |_| 0),
        };
        let own = snapshot.iter().flat_map(|it| it.saved.assign_volumes(&assignments, 0)).collect();
        let (handle, startup) =
            WorkerHandle::new(0, own, snapshot, claim_file.clone(), shutdown.clone());
        let (worker, run_worker) = startup.start_worker(cluster, config);
        spawn_local(run_worker);
        Ok(Self {
            worker,
            pool: WorkerPool { workers: vec![handle], assignments },
            claim_file,
            shutdown,
            checkpoint: Cell::new(None),
        })
    }

    pub fn client(&self) -> &Client {
        &self.worker.client
    }

    /// Starts a reload. Unless the process ends, [`Self::resume_connections`] must follow.
    pub async fn pause_connections(&self) -> Result<(), ReloadError> {
        self.pool.check_leader().await?;
        self.checkpoint.replace(self.client().cluster().create_checkpoint());
        self.pool.pause_connections().await
    }

    /// After a success, the caller must end the process before any of its tasks runs.
    pub fn save_state(&self) -> Result<WorkerSnapshot<S>, ReloadError> {
        let checkpoint = self.checkpoint.take();
        let snapshot = self.worker.save_state(checkpoint.as_ref())?;
        let Some(checkpoint) = checkpoint else { return Ok(snapshot) };
        let bytes = encode_value(&checkpoint);
        let load_checkpoint = move || decode_value(&bytes).expect("this build has encoded it");
        Ok(WorkerSnapshot { checkpoint: Some(Box::new(load_checkpoint)), ..snapshot })
    }

    pub async fn resume_connections(&self) {
        self.pool.resume_connections().await;
    }

    /// Returns after the handshake. The session continues in a task of the worker.
    pub async fn serve_connection(&self, stream: S) -> io::Result<()> {
        self.pool.negotiate_connection(stream, None).await
    }

    /// Answers the requests in flight, closes the connections and detaches the volumes. Returns the result
    /// of [`Gateway::has_reported_claims`](crate::Gateway::has_reported_claims).
    pub async fn stop(&self) -> bool {
        self.shutdown.cancel();
        self.pool.workers[0].wait_until_stopped().await;
        !self.claim_file.has_unreported_claims()
    }
}
