//! A gateway without threads and listeners, for the deterministic simulator.

use std::io;
use std::rc::Rc;

use qblock_client::{Client, ClientConfig};
use qblock_disk::Disk;
use qblock_nbd::ByteStream;
use qblock_quorum::Cluster;
use tokio::task::spawn_local;
use tokio_util::sync::CancellationToken;

use crate::assignment::AssignmentTable;
use crate::catalog::WorkerPool;
use crate::claim_file::{ClaimFile, open_claim_file};
use crate::worker::WorkerHandle;

/// One worker in the current `LocalSet`. Dropping that set's tasks is a crash.
pub struct LocalGateway<S> {
    client: Client,
    pool: WorkerPool<S>,
    claim_file: ClaimFile,
    shutdown: CancellationToken,
}

impl<S: ByteStream> LocalGateway<S> {
    /// `cluster` supplies the network and the seed. Fails if the claim file on `disk` cannot be read.
    pub async fn start(
        cluster: Rc<Cluster>,
        config: ClientConfig,
        disk: Rc<dyn Disk>,
    ) -> io::Result<Self> {
        let (file, list) = open_claim_file(&*disk).await?;
        let claim_file = ClaimFile::start(Ok(file), list, 1, |_| 0);
        let (assignments, shutdown) = (AssignmentTable::new(1), CancellationToken::new());
        let client = Client::new(cluster, config);
        let (worker, startup) =
            WorkerHandle::new(0, Vec::new(), claim_file.clone(), shutdown.clone());
        spawn_local(startup.start_worker(client.clone()));
        Ok(Self {
            client,
            pool: WorkerPool { workers: vec![worker], assignments },
            claim_file,
            shutdown,
        })
    }

    pub fn client(&self) -> &Client {
        &self.client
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
