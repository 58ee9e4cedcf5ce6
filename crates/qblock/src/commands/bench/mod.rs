//! `qblock bench`: benchmarks that send verified load through NBD.

mod load;
mod pressure;
mod report;
mod resources;
mod testbed;

use std::thread;

use anyhow::{Result, bail};
use clap::Subcommand;
use tokio::sync::oneshot;

use super::GlobalOptions;
use crate::service::listen_for_termination;

#[derive(Subcommand)]
pub enum Command {
    /// Find the highest write rate with p99 <= 5 ms on a temporary, nearly full cluster
    Pressure(pressure::Arguments),
    /// Send verified load to new volumes of a running cluster, and delete them afterwards
    Load(load::Arguments),
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Pressure(arguments) => arguments.run(options.output).await,
            Self::Load(arguments) => arguments.run(options).await,
        }
    }
}

/// Runs blocking code on its own thread. Fails at SIGINT or SIGTERM, so that the caller cleans up.
async fn run_interruptible<T: Send + 'static>(
    task: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let stop_requested = listen_for_termination()?;
    let (sender, receiver) = oneshot::channel();
    thread::spawn(move || sender.send(task()).is_ok());
    tokio::select! {
        result = receiver => result?,
        () = stop_requested => bail!("the benchmark was interrupted"),
    }
}
