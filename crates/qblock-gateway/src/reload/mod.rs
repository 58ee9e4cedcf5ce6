//! Replacing the executable of a running gateway, which keeps its listeners and connections.
//!
//! 1. The new executable checks the options in a child process, and the workers ask for the leader. Each
//!    worker's cached cluster state is written to a checkpoint.
//! 2. The connections finish their requests and pause.
//! 3. Each worker saves its session and the changes since its checkpoint, and blocks its thread.
//! 4. The child decodes that state, without the connections' buffered data. Until here, a failure lets
//!    the gateway continue.
//! 5. The process executes the new file, which inherits the state and the sockets.

mod checkpoint;
mod drain;
mod inheritance;
mod successor;

use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;

use futures::future::try_join_all;

pub(crate) use self::checkpoint::CheckpointLoader;
use self::checkpoint::WrittenCheckpoint;
pub use self::inheritance::{Inheritance, SavedGateway};
use self::successor::Successor;
pub use self::successor::{CHECK_OPTION, Executable, answer_check};
use crate::worker::Command;
use crate::{Gateway, GatewayError};

/// Why a gateway continues with its present executable.
#[derive(Debug, thiserror::Error)]
pub enum ReloadError {
    #[error("cannot execute {path:?}: {error}")]
    Execute { path: PathBuf, error: io::Error },
    #[error("{path:?} cannot continue this gateway: {reason}")]
    Incompatible { path: PathBuf, reason: String },
    #[error(
        "the controllers have no leader, so writes could not continue; reload once they have one"
    )]
    NoLeader,
    #[error(
        "requests to {export_names:?} have not finished within {timeout:?}; they can be waiting for \
         space, a quorum or a rate limit, so reload later"
    )]
    DrainTimedOut { export_names: Vec<String>, timeout: Duration },
    #[error("a request has started after the connections were paused; reload again")]
    RequestStarted,
    #[error("cannot save the connections: {0}")]
    Save(io::Error),
    #[error(transparent)]
    Gateway(#[from] GatewayError),
}

/// A reload whose next step is the pause.
pub struct PreparedReload {
    successor: Successor,
    /// One for each worker, or none.
    checkpoints: Vec<WrittenCheckpoint>,
}

impl Gateway {
    /// Does the work that needs no pause.
    pub async fn prepare_reload(
        &self,
        executable: &Executable,
    ) -> Result<PreparedReload, ReloadError> {
        let successor = executable.start_check().await?;
        self.pool.check_leader().await?;
        Ok(PreparedReload { successor, checkpoints: self.pool.write_checkpoints().await? })
    }

    /// Returns only after a failure, when all connections continue. No negotiation may be running.
    pub async fn reload(&self, prepared: PreparedReload) -> ReloadError {
        let Err(error) = self.execute_successor(prepared).await;
        self.pool.resume_connections().await;
        error
    }

    async fn execute_successor(&self, prepared: PreparedReload) -> Result<Infallible, ReloadError> {
        let PreparedReload { mut successor, checkpoints } = prepared;
        self.pool.pause_connections().await?;
        let (_release_senders, saves): (Vec<_>, Vec<_>) = (self.pool.workers.iter().enumerate())
            .map(|(index, worker)| {
                let (sender, release) = mpsc::channel();
                let checkpoint = checkpoints.get(index).map(|it| it.checkpoint.clone());
                (sender, worker.send_command(|reply| Command::Save { checkpoint, reply, release }))
            })
            .unzip();
        let snapshots = try_join_all(saves).await?.into_iter().collect::<Result<_, _>>()?;
        let encoded = self.encode_state(snapshots, &checkpoints).map_err(ReloadError::Save)?;
        successor.finish_check(&encoded.check_bytes).await?;
        let file = encoded.write_file().map_err(ReloadError::Save)?;
        Err(successor.execute(&file, &encoded.descriptors).await)
    }
}
