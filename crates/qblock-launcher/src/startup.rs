//! Starts the processes of a local cluster and waits until they serve.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use qblock_client::admin::{Admin, AdminError, NodeState, NodeSummary};
use qblock_protocol::Role;
use qblock_protocol::message::control::ControlError;
use qblock_protocol::message::inspect::GetNodeReport;
use qblock_rpc::{Connection, shorten_socket_path};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpStream, UnixStream};
use tokio::time::{Instant, sleep, timeout_at};

use super::process::EXIT_TIMEOUT;
use super::{LocalCluster, LocalProcess, POLL_INTERVAL, stop_processes, wait_until};

const STARTUP_TIMEOUT: Duration = Duration::from_mins(5);
const MAX_CHECK_PAUSE: Duration = Duration::from_millis(200);
/// Time after which a cluster that can serve all blocks is ready although nodes still catch up.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(20);

impl LocalCluster {
    /// Returns whether every process is running, and none is about to exit after being killed.
    pub async fn is_fully_running(&self) -> Result<bool> {
        let processes = [self.list_storage_processes()?, self.list_client_processes()?];
        let has_stopped_process = || !processes.iter().flatten().all(LocalProcess::is_running);
        Ok(!wait_until(has_stopped_process, EXIT_TIMEOUT).await)
    }

    /// Starts all stopped processes and returns once I/O works, or the controllers report that they have
    /// lost state. On failure, stops them again.
    pub async fn start_all(&self) -> Result<()> {
        let mut started = BTreeSet::new();
        let result = async {
            self.start_storage(&mut started).await?;
            self.start_clients(&mut started).await
        }
        .await;
        if result.is_err() {
            stop_processes(started.into_iter().collect()).await?;
        }
        result
    }

    /// Starts one stopped process and returns once it accepts connections.
    pub async fn start_process(&self, process: &LocalProcess) -> Result<()> {
        process.spawn(&self.executable).await?;
        self.wait_until_listening(process).await
    }

    /// Starts a node that has never run, and returns once the controllers list it.
    pub async fn start_new_node(&self, node: &LocalProcess) -> Result<()> {
        self.start_process(node).await?;
        let admin = self.connect_admin()?;
        retry_until_ready(async || {
            ensure!(node.is_running(), node.describe_exit());
            let status = admin.fetch_status().await?;
            let is_up = (status.nodes.iter())
                .any(|summary| summary.name == node.name() && summary.state == NodeState::Up);
            Ok(if is_up { Ok(()) } else { Err(anyhow!("{} has not registered", node.name())) })
        })
        .await
    }

    fn list_storage_processes(&self) -> Result<Vec<LocalProcess>> {
        Ok([self.list_processes(Role::Controller)?, self.list_processes(Role::Node)?].concat())
    }

    fn list_client_processes(&self) -> Result<Vec<LocalProcess>> {
        let lists =
            [Role::Gateway, Role::Monitor, Role::Admin].map(|role| self.list_processes(role));
        Ok(lists.into_iter().collect::<Result<Vec<_>>>()?.concat())
    }

    /// Starts those of `processes` that are stopped, each at most once. Returns those that have
    /// exited since. Repeating this also starts a process that was still exiting before.
    async fn spawn_stopped<'a>(
        &self,
        processes: &'a [LocalProcess],
        started: &mut BTreeSet<LocalProcess>,
    ) -> Result<Vec<&'a LocalProcess>> {
        let mut exited = Vec::new();
        for process in processes.iter().filter(|process| !process.is_running()) {
            if !started.insert(process.clone()) {
                exited.push(process);
                continue;
            }
            process.spawn(&self.executable).await?;
        }
        Ok(exited)
    }

    /// Tolerates processes that exit, such as removed nodes, if the others can serve all blocks.
    async fn start_storage(&self, started: &mut BTreeSet<LocalProcess>) -> Result<()> {
        let processes = self.list_storage_processes()?;
        self.spawn_stopped(&processes, started).await?;
        let admin = self.connect_admin()?;
        let catch_up_deadline = Instant::now() + CATCH_UP_TIMEOUT;
        retry_until_ready(async || {
            let exited = self.spawn_stopped(&processes, started).await?;
            let is_late = Instant::now() >= catch_up_deadline;
            let readiness = check_storage(&admin, &exited, is_late).await;
            if readiness.as_ref().is_err_and(is_state_lost) {
                // Only the operator's rebuild ends this, and it needs the running processes.
                for process in processes.iter().filter(|process| process.is_running()) {
                    self.wait_until_listening(process).await?;
                }
                return Ok(Ok(()));
            }
            let has_lost_majority = [Role::Controller, Role::Node].into_iter().any(|role| {
                let exited_count = exited.iter().filter(|process| process.role() == role).count();
                2 * exited_count > processes.iter().filter(|process| process.role() == role).count()
            });
            match (&readiness, exited.first()) {
                (Err(_), Some(process)) if is_late || has_lost_majority => {
                    bail!(process.describe_exit())
                }
                (Err(_), _) => {}
                (Ok(()), _) => {
                    exited.iter().for_each(|process| tracing::warn!("{}", process.describe_exit()));
                }
            }
            Ok(readiness)
        })
        .await
    }

    async fn start_clients(&self, started: &mut BTreeSet<LocalProcess>) -> Result<()> {
        let processes = self.list_client_processes()?;
        self.spawn_stopped(&processes, started).await?;
        for process in &processes {
            self.wait_until_listening(process).await?;
        }
        Ok(())
    }

    async fn wait_until_listening(&self, process: &LocalProcess) -> Result<()> {
        tokio::select! {
            biased;
            true = wait_until(|| !process.is_running(), STARTUP_TIMEOUT) => {
                bail!(process.describe_exit())
            }
            result = retry_until_ready(async || Ok(self.probe_process(process).await)) => result,
        }
    }

    /// Succeeds if `process` starts an NBD handshake, accepts HTTP, completes a TLS handshake, or
    /// has no listener.
    async fn probe_process(&self, process: &LocalProcess) -> Result<()> {
        if process.role() == Role::Admin {
            if let Some(path) = process.read_socket_path()? {
                let (_directory, path) = shorten_socket_path(&path)?;
                UnixStream::connect(path).await?;
            }
            return Ok(());
        }
        let address = process.read_address()?;
        if process.role() == Role::Gateway {
            TcpStream::connect(address).await?.read_u8().await?;
        } else if process.role() == Role::Monitor {
            TcpStream::connect(address).await?;
        } else {
            let network = self.directory.open_network()?;
            let connection = Connection::connect(&network, &address.to_string(), process.role());
            connection.wait_until_connected().await?;
            // A node completes handshakes while it still opens its store.
            if process.role() == Role::Node {
                connection.call(&GetNodeReport).await?;
            }
        }
        Ok(())
    }
}

/// Succeeds if every group has a voting majority and, unless `is_late`, all running nodes vote.
async fn check_storage(admin: &Admin, exited: &[&LocalProcess], is_late: bool) -> Result<()> {
    let status = admin.fetch_leader_status().await?;
    let is_catching_up = |node: &NodeSummary| {
        !node.state.is_voting()
            && node.state != NodeState::Removed
            && exited.iter().all(|process| process.name() != node.name)
    };
    let availability = admin.compute_availability_without(&status, |_| false);
    ensure!(
        status.group_count > 0
            && availability.unavailable_group_count == 0
            && (is_late || !status.nodes.iter().any(is_catching_up)),
        status.reasons.join("; ")
    );
    Ok(())
}

fn is_state_lost(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(AdminError::Refused(ControlError::StateLost { .. })))
}

/// Repeats `check` while its inner result is an error. An outer error ends the wait at once.
async fn retry_until_ready(mut check: impl AsyncFnMut() -> Result<Result<()>>) -> Result<()> {
    let deadline = Instant::now() + STARTUP_TIMEOUT;
    let mut cause = anyhow!("no reply");
    loop {
        let start_time = Instant::now();
        match timeout_at(deadline, check()).await {
            Ok(readiness) if start_time < deadline => match readiness? {
                Ok(()) => return Ok(()),
                Err(error) => cause = error,
            },
            _ => return Err(cause.context(format!("not ready after {STARTUP_TIMEOUT:?}"))),
        }
        // A check of a large cluster is expensive for the controllers, so they get as long a pause.
        sleep(POLL_INTERVAL + start_time.elapsed().min(MAX_CHECK_PAUSE)).await;
    }
}
