//! `qblock bench`: benchmarks that send verified load through NBD.

mod boot_storm;
mod cluster_commands;
mod counters;
mod distributed;
mod failure;
mod footprint;
#[cfg(feature = "synthetic")]
mod large_node;
mod load;
mod missed_blocks;
mod overload;
mod pressure;
mod report;
mod resources;
mod testbed;

use std::{io, process, thread};

use anyhow::{Result, bail, ensure};
use clap::Subcommand;
use qblock_console::{GlobalOptions, listen_for_termination};
use tokio::sync::oneshot;

#[derive(Subcommand)]
pub enum Command {
    /// Find the highest write rate with p99 <= 5 ms on a temporary, nearly full cluster
    Pressure(pressure::Arguments),
    /// Measure latency, errors and memory of a temporary cluster under overload and failures
    Overload(overload::Arguments),
    /// Send verified load to new volumes of a running cluster, and delete them afterwards
    Load(load::Arguments),
    /// Measure restart, memory and p99 while a node reclaims a sixth of its synthetic copies
    #[cfg(feature = "synthetic")]
    LargeNode(large_node::Arguments),
    /// Send one machine's share of a verified load to a cluster on separate machines
    Distributed(distributed::Arguments),
    /// Measure startup, attach time, memory, connections and CPU of temporary clusters
    Footprint(footprint::Arguments),
    /// Push a fifth of the nodes over high water under load, with one node dead
    HighWater(failure::high_water::Arguments),
    /// Stop one rack of a nearly full cluster under load, and follow the repair
    RackLoss(failure::rack_loss::Arguments),
    /// Read one image through many clones at once, with and without read copies
    BootStorm(boot_storm::Arguments),
}

impl Command {
    pub async fn run(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Pressure(arguments) => arguments.run(options.output).await,
            #[cfg(feature = "synthetic")]
            Self::LargeNode(arguments) => arguments.run(options.output).await,
            Self::Overload(arguments) => arguments.run(options.output).await,
            Self::Load(arguments) => arguments.run(options).await,
            Self::Distributed(arguments) => arguments.run(options).await,
            Self::Footprint(arguments) => arguments.run(options.output).await,
            Self::HighWater(arguments) => arguments.run(options).await,
            Self::RackLoss(arguments) => arguments.run(options).await,
            Self::BootStorm(arguments) => arguments.run(options.output).await,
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

/// Runs `command` in a shell, with `arguments` appended and its output on standard error.
fn run_shell_command(command: &str, arguments: &[&str]) -> Result<()> {
    let mut shell = process::Command::new("sh");
    shell.args(["-c", &format!("{command} \"$@\""), "sh"]).args(arguments).stdout(io::stderr());
    let exit_status = shell.status()?;
    ensure!(exit_status.success(), "the command {command:?} failed with {exit_status}");
    Ok(())
}
