//! Runs a whole cluster as separate processes on one machine.
//!
//! The cluster's directory has one subdirectory for each process, with its `config.toml`,
//! credentials, `pid`, `log`, `data/` and, for a node or controller, the link `runtime`. The futures here
//! need a tokio `LocalSet`.

mod layout;
mod process;
pub mod provisioning;
mod runtime_directory;
mod startup;

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use qblock_client::ClusterDirectory;
use qblock_client::admin::Admin;
use qblock_protocol::Role;
pub use rustix::process::Signal;
use tokio::time::{Instant, sleep};

pub use self::layout::ClusterLayout;
use self::process::LOCAL_ROLES;
pub use self::process::LocalProcess;
pub use self::runtime_directory::{RUNTIME_LINK_NAME, get_default_runtime_directory};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Time for which a process may ignore SIGTERM, and then SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(15);

/// A cluster on this machine. Its processes outlive this value.
#[derive(Clone, Debug)]
pub struct LocalCluster {
    directory: ClusterDirectory,
    executable: PathBuf,
}

impl LocalCluster {
    pub fn open(path: &Path) -> Result<Self> {
        let cluster = Self::from_directory(ClusterDirectory::open(&std::path::absolute(path)?)?)?;
        ensure!(
            !cluster.list_processes(Role::Controller)?.is_empty(),
            "{path:?} has no local controllers: it describes a cluster on separate machines, or \
             its creation was interrupted; pass another directory as --cluster"
        );
        Ok(cluster)
    }

    fn from_directory(directory: ClusterDirectory) -> Result<Self> {
        let executable = std::env::current_exe().context("cannot find the qblock executable")?;
        Ok(Self { directory, executable })
    }

    /// Starts processes from `executable` instead of the running program.
    #[must_use]
    pub fn with_executable(self, executable: impl Into<PathBuf>) -> Self {
        Self { executable: executable.into(), ..self }
    }

    /// The directory with the admin credentials.
    pub fn directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    pub fn connect_admin(&self) -> Result<Admin> {
        Ok(Admin::new(self.directory.connect(None)?))
    }

    /// Lists the processes with `role` in the order of their indexes, running or not.
    pub fn list_processes(&self, role: Role) -> Result<Vec<LocalProcess>> {
        let path = self.directory.path();
        let entries = fs::read_dir(path).with_context(|| format!("cannot read {path:?}"))?;
        let processes: BTreeSet<_> = (entries.flatten())
            .filter_map(|entry| LocalProcess::find(path, entry.file_name().to_str()?))
            .filter(|process| process.role() == role)
            .collect();
        Ok(processes.into_iter().collect())
    }

    /// Returns the process called `name`, such as `node-0`.
    pub fn find_process(&self, name: &str) -> Result<LocalProcess> {
        let path = self.directory.path();
        LocalProcess::find(path, &name.trim().to_lowercase()).with_context(|| {
            format!(
                "the cluster has no process named {name:?}; the names, such as node-0, \
                 controller-0 and gateway-0, are those of the directories in {path:?}"
            )
        })
    }

    /// Returns the NBD address of each gateway.
    pub fn list_gateway_addresses(&self) -> Result<Vec<SocketAddr>> {
        self.list_processes(Role::Gateway)?.iter().map(LocalProcess::read_address).collect()
    }

    /// Stops all processes, paused ones too, and returns how many were running.
    pub async fn stop_all(&self) -> Result<usize> {
        let mut stopped_count = 0;
        for role in LOCAL_ROLES {
            stopped_count += stop_processes(self.list_processes(role)?).await?;
        }
        Ok(stopped_count)
    }
}

async fn stop_processes(mut processes: Vec<LocalProcess>) -> Result<usize> {
    processes.retain(LocalProcess::is_running);
    let running_count = processes.len();
    for signal in [Signal::TERM, Signal::KILL] {
        for process in &processes {
            process.send_signal(signal)?;
            process.send_signal(Signal::CONT)?;
        }
        let are_all_stopped = || {
            processes.retain(LocalProcess::is_running);
            processes.is_empty()
        };
        if wait_until(are_all_stopped, STOP_TIMEOUT).await {
            return Ok(running_count);
        }
    }
    bail!("{} is still running {STOP_TIMEOUT:?} after SIGKILL", processes[0].name())
}

/// Returns whether `condition` became true within `timeout`.
async fn wait_until(mut condition: impl FnMut() -> bool, timeout: Duration) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() {
        if Instant::now() >= deadline {
            return false;
        }
        sleep(POLL_INTERVAL).await;
    }
    true
}
