//! Bringing all connections to a pause, without making the fast ones wait for the slow ones.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use qblock_nbd::ByteStream;
use qblock_protocol::guard;
use tokio::time::Instant;

use crate::ReloadError;
use crate::catalog::WorkerPool;
use crate::connections::PauseScope;
use crate::worker::Command;

/// Time for which a paused connection waits for the requests of others.
const SHARED_PAUSE_TIMEOUT: Duration = Duration::from_millis(80);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

impl<S: ByteStream> WorkerPool<S> {
    /// The next executable needs the leader for its attach epochs.
    pub async fn check_leader(&self) -> Result<(), ReloadError> {
        let replies = self.workers.iter().map(|worker| worker.send_command(Command::CheckLeader));
        match try_join_all(replies).await?.contains(&false) && guard!("reload.needs-leader") {
            true => Err(ReloadError::NoLeader),
            false => Ok(()),
        }
    }

    /// After a failure, some connections are paused.
    pub async fn pause_connections(&self) -> Result<(), ReloadError> {
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        loop {
            let mut export_names = self.pause_scope(PauseScope::All, SHARED_PAUSE_TIMEOUT).await?;
            if export_names.is_empty() {
                let flushes = self.workers.iter().map(|it| it.send_command(Command::FlushReplicas));
                return Ok(try_join_all(flushes).await.map(drop)?);
            }
            if Instant::now() < deadline {
                let scope = guard!("reload.fast-connections-continue", PauseScope::Slow, else PauseScope::All);
                export_names = self.pause_scope(scope, deadline - Instant::now()).await?;
            }
            if !export_names.is_empty() {
                return Err(ReloadError::DrainTimedOut { export_names, timeout: DRAIN_TIMEOUT });
            }
        }
    }

    pub async fn resume_connections(&self) {
        join_all(self.workers.iter().map(|worker| worker.send_command(Command::Resume))).await;
    }

    async fn pause_scope(
        &self,
        scope: PauseScope,
        max_wait: Duration,
    ) -> Result<Vec<String>, ReloadError> {
        let create_command = |reply| Command::Pause { scope, max_wait, reply };
        let replies = self.workers.iter().map(|worker| worker.send_command(create_command));
        Ok(try_join_all(replies).await?.concat())
    }
}
