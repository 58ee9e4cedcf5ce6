//! The `qblock` command line of one cluster.

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::process::Output;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;
use tokio::process::Command;
use tokio::time::{Instant, sleep};

/// Longer than any fault plus the recovery from it on a loaded machine.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_mins(3);
pub const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Each method takes the arguments as one string, split at white space.
pub struct CommandLine {
    /// Changes at an upgrade.
    pub executable: RefCell<PathBuf>,
    pub cluster_path: PathBuf,
}

impl CommandLine {
    pub fn new(executable: &Path, cluster_path: &Path) -> Self {
        Self { executable: executable.to_owned().into(), cluster_path: cluster_path.to_owned() }
    }

    /// Returns the command's JSON output, or `null` if it prints none.
    pub async fn run_command(&self, arguments: &str) -> Result<Value> {
        let executable = self.executable.borrow().clone();
        let Output { status, stdout, stderr } = Command::new(&executable)
            .args(arguments.split_whitespace())
            .arg("--json")
            .env("QBLOCK_CLUSTER", &self.cluster_path)
            .kill_on_drop(true)
            .output()
            .await
            .with_context(|| format!("cannot run {executable:?}"))?;
        let stderr = String::from_utf8_lossy(&stderr);
        ensure!(status.success(), "`qblock {arguments}` failed with {status}: {}", stderr.trim());
        Ok(serde_json::from_slice(&stdout).unwrap_or_default())
    }

    /// Repeats a command until it succeeds with output that satisfies `condition`.
    pub async fn wait_for_output(
        &self,
        arguments: &str,
        condition: impl Fn(&Value) -> bool,
    ) -> Result<Value> {
        retry_until_success(async || {
            let output = self.run_command(arguments).await?;
            ensure!(condition(&output), "`qblock {arguments}` printed {output}");
            Ok(output)
        })
        .await
    }

    /// Runs a command that creates the volume `name`, until that volume exists.
    pub async fn create_volume(&self, name: &str, arguments: &str) -> Result<()> {
        retry_until_success(async || match self.run_command(arguments).await {
            Err(error) if self.run_command(&format!("volume info {name}")).await.is_err() => {
                Err(error)
            }
            _ => Ok(()),
        })
        .await
    }

    pub async fn delete_volumes(&self, name_prefix: &str) -> Result<()> {
        retry_until_success(async || {
            let volumes = self.run_command("volume list").await?;
            let mut volumes: Vec<_> = iter_items(&volumes).collect();
            // A clone has a higher identifier than its parent, and must be deleted first.
            volumes.sort_by_key(|volume| volume["volume_id"].as_u64());
            let names = volumes.iter().rev().filter_map(|volume| volume["name"].as_str());
            for name in names.filter(|name| name.starts_with(name_prefix)) {
                self.run_command(&format!("volume delete {name} --yes --force")).await?;
            }
            Ok(())
        })
        .await
    }
}

pub fn iter_items(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().unwrap_or_else(|| panic!("expected a JSON array, but found {array}")).iter()
}

pub async fn retry_until_success<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
            Err(error) => bail!("no success within timeout={RECOVERY_TIMEOUT:?}: {error:#}"),
            result => return result,
        }
    }
}
