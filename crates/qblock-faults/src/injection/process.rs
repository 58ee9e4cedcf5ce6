//! The processes of a local cluster, as their directories describe them.

use std::fs::{self, File, TryLockError};
use std::path::PathBuf;
use std::time::Duration;
use std::{fmt, io};

use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;
use tokio::time::{Instant, sleep, timeout};

use super::GATEWAY_COUNT;
use crate::command::{CommandLine, RECOVERY_TIMEOUT};

pub const CONTROLLER_COUNT: u32 = 3;
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Node,
    Controller,
    Gateway,
}

impl Role {
    pub const ALL: [Self; 3] = [Self::Node, Self::Controller, Self::Gateway];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProcessName {
    pub role: Role,
    pub index: u32,
}

impl ProcessName {
    pub fn iter_all(node_count: u32) -> impl Iterator<Item = Self> {
        (Role::ALL.into_iter().zip([node_count, CONTROLLER_COUNT, GATEWAY_COUNT]))
            .flat_map(|(role, count)| (0..count).map(move |index| Self { role, index }))
    }
}

impl fmt::Display for ProcessName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format!("{:?}-{}", self.role, self.index).to_lowercase())
    }
}

pub struct Process<'a> {
    pub command_line: &'a CommandLine,
    pub name: ProcessName,
}

impl Process<'_> {
    /// Fails if the process has exited, or has ever panicked.
    pub fn check_health(&self) -> Result<()> {
        let log_path = self.resolve_path("log");
        ensure!(self.is_running()?, "{} has exited by itself; see {log_path:?}", self.name);
        let has_panicked = String::from_utf8_lossy(&fs::read(&log_path)?).contains("panicked at");
        ensure!(!has_panicked, "{} has panicked; see {log_path:?}", self.name);
        Ok(())
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let process_id = self.read_process_id()?;
        ensure!(self.is_running()? && process_id > 0, "{} has exited by itself", self.name);
        Ok(kill_process(Pid::from_raw(process_id).expect("process_id is positive"), signal)?)
    }

    pub async fn wait_for_exit(&self) -> Result<()> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while self.is_running()? {
            ensure!(Instant::now() < deadline, "{} does not exit", self.name);
            sleep(EXIT_POLL_INTERVAL).await;
        }
        Ok(())
    }

    pub async fn restart(&self) -> Result<()> {
        let arguments = format!("cluster start-process {}", self.name);
        self.command_line.run_command(&arguments).await.map(drop)
    }

    /// Starts the process and kills it after `delay`.
    pub async fn interrupt_start(&self, delay: Duration) -> Result<()> {
        let previous_id = self.read_process_id()?;
        let kill_later = async {
            // The launcher locks the file before it writes the new identifier.
            while !self.read_process_id().is_ok_and(|process_id| process_id != previous_id) {
                sleep(Duration::from_millis(1)).await;
            }
            sleep(delay).await;
            self.send_signal(Signal::KILL)
        };
        // The start fails if the kill precedes its end.
        let (_, result) = tokio::join!(self.restart(), timeout(RECOVERY_TIMEOUT, kill_later));
        result??;
        self.wait_for_exit().await
    }

    /// Kills the process, copies its data directory and any witness file, and starts it again.
    pub async fn back_up_data(&self) -> Result<()> {
        self.send_signal(Signal::KILL)?;
        self.wait_for_exit().await?;
        let paths = [self.resolve_path("data"), self.resolve_path("backup")];
        let status = Command::new("cp").arg("--archive").args(&paths).status().await?;
        ensure!(status.success(), "cp of paths={paths:?} failed with {status}");
        if self.name.role == Role::Node {
            fs::copy(self.resolve_path("witness"), self.resolve_path("backup.witness"))?;
        }
        self.restart().await
    }

    pub fn delete_data(&self) -> io::Result<()> {
        fs::remove_dir_all(self.resolve_path("data"))
    }

    pub fn restore_data(&self) -> io::Result<()> {
        self.delete_data()?;
        fs::rename(self.resolve_path("backup"), self.resolve_path("data"))
    }

    /// Like [`Self::restore_data`], and leaves nothing on the machine that shows the rollback.
    pub fn restore_machine(&self) -> io::Result<()> {
        self.restore_data()?;
        if self.name.role == Role::Node {
            fs::rename(self.resolve_path("backup.witness"), self.resolve_path("witness"))?;
        }
        self.erase_runtime_files()
    }

    /// Has the effect of a reboot on the stopped process.
    pub fn erase_runtime_files(&self) -> io::Result<()> {
        let mut entries = fs::read_dir(self.resolve_path("runtime")).into_iter().flatten();
        entries.try_for_each(|entry| fs::remove_file(entry?.path()))
    }

    fn read_process_id(&self) -> Result<i32> {
        // During a start, the previous identifier's last digits can follow an empty first line.
        let text = fs::read_to_string(self.resolve_path("pid"))?;
        Ok(text.lines().next().unwrap_or_default().parse()?)
    }

    /// A process locks its `pid` file while it runs, so a reused identifier is never signalled.
    fn is_running(&self) -> io::Result<bool> {
        let lock_result = File::open(self.resolve_path("pid"))?.try_lock_shared();
        Ok(matches!(lock_result, Err(TryLockError::WouldBlock)))
    }

    pub fn resolve_path(&self, file_name: &str) -> PathBuf {
        self.command_line.cluster_path.join(self.name.to_string()).join(file_name)
    }
}
