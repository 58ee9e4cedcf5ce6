//! One process of a local cluster.
//!
//! A process inherits a lock on its `pid` file as its standard input. It is running exactly while
//! that lock is held, so a zombie or a reused process identifier is never mistaken for it.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qblock_protocol::Role;
use qblock_rpc::write_private_file;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;

use super::layout::check_nbd_address;
use super::wait_until;

const CONFIG_FILE: &str = "config.toml";
/// The roles of local processes, in the order in which a cluster stops: gateways need the others to
/// detach cleanly, and controllers must not see nodes fail.
pub(super) const LOCAL_ROLES: [Role; 5] =
    [Role::Admin, Role::Monitor, Role::Gateway, Role::Controller, Role::Node];
/// The processes with an admin certificate: the noun of each one's `run` command, and its configuration.
pub(super) const ADMIN_SERVICES: &[(&str, &str)] =
    &[("api", "cluster = '.'\nsocket = 'api.sock'"), ("scheduler", "cluster = '.'")];
/// Time that a process which was just killed can take to release its lock.
pub(super) const EXIT_TIMEOUT: Duration = Duration::from_secs(2);
const QUOTED_LOG_LINE_COUNT: usize = 5;
/// Huge pages lower a node's latency but add about 10 MB to its memory, and a local cluster can have
/// a thousand small nodes. See `journal/write-latency.md`.
const MIN_HUGE_PAGE_QUOTA_BYTES: i64 = 1 << 30;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LocalProcess {
    role: Role,
    index: u32,
    name: String,
    directory: PathBuf,
}

impl LocalProcess {
    pub(super) fn new(cluster_path: &Path, role: Role, index: u32) -> Self {
        Self::with_noun(cluster_path, role, &role.to_string(), index)
    }

    /// The process runs the command `qblock NOUN run`.
    pub(super) fn with_noun(cluster_path: &Path, role: Role, noun: &str, index: u32) -> Self {
        let name = format!("{noun}-{index}");
        Self { role, index, directory: cluster_path.join(&name), name }
    }

    /// Returns the process called `name` if its directory is complete.
    pub(super) fn find(cluster_path: &Path, name: &str) -> Option<Self> {
        let (noun, index) = name.split_once('-')?;
        let role = match ADMIN_SERVICES.iter().any(|&(service, _)| service == noun) {
            true => Role::Admin,
            false => Role::from_name(noun)
                .filter(|&it| it != Role::Admin && LOCAL_ROLES.contains(&it))?,
        };
        let process = Self::with_noun(cluster_path, role, noun, index.parse().ok()?);
        (process.name == name && process.get_config_path().exists()).then_some(process)
    }

    pub fn role(&self) -> Role {
        self.role
    }

    fn get_noun(&self) -> &str {
        self.name.split_once('-').map_or(&self.name, |(noun, _)| noun)
    }

    pub fn index(&self) -> u32 {
        self.index
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.directory.join(CONFIG_FILE)
    }

    pub fn read_config(&self) -> Result<toml::Table> {
        let path = self.get_config_path();
        let text = fs::read_to_string(&path).with_context(|| format!("cannot read {path:?}"))?;
        text.parse().with_context(|| format!("invalid {path:?}"))
    }

    /// The process reads its configuration when it starts.
    pub fn write_config(&self, config: &toml::Table) -> Result<()> {
        let path = self.get_config_path();
        write_private_file(&path, config.to_string().as_bytes())
            .with_context(|| format!("cannot write {path:?}"))
    }

    /// Returns the address on which the process listens: for a gateway, its NBD address.
    pub fn read_address(&self) -> Result<SocketAddr> {
        let config = self.read_config()?;
        let address = config.get("listen").and_then(|value| value.as_str()?.parse().ok());
        address.with_context(|| format!("{:?} needs listen = \"IP:PORT\"", self.get_config_path()))
    }

    /// Returns the path of the Unix socket in the process's configuration, if any.
    pub fn read_socket_path(&self) -> Result<Option<PathBuf>> {
        let config = self.read_config()?;
        Ok(config.get("socket").and_then(|value| Some(self.directory.join(value.as_str()?))))
    }

    pub fn is_running(&self) -> bool {
        File::open(self.directory.join("pid"))
            .is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    /// Returns `None` if the process is not running.
    pub fn read_process_id(&self) -> Option<Pid> {
        let text = fs::read_to_string(self.directory.join("pid")).ok()?;
        parse_process_id(&text).filter(|_| self.is_running())
    }

    /// Has no effect if the process is not running.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        match self.read_process_id().map(|process_id| kill_process(process_id, signal)) {
            None | Some(Err(Errno::SRCH)) => Ok(()),
            Some(result) => result.with_context(|| format!("cannot signal {}", self.name)),
        }
    }

    /// Returns an error message that quotes the end of the log.
    pub fn describe_exit(&self) -> String {
        let path = self.directory.join("log");
        let log = fs::read(&path).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        let last_lines = lines[lines.len().saturating_sub(QUOTED_LOG_LINE_COUNT)..].join("\n");
        format!("{} has exited; {path:?} ends with:\n{last_lines}", self.name)
    }

    fn is_small_node(&self) -> bool {
        let quota_bytes =
            self.read_config().ok().and_then(|config| config.get("quota")?.as_integer());
        quota_bytes.is_some_and(|quota_bytes| quota_bytes < MIN_HUGE_PAGE_QUOTA_BYTES)
    }

    /// Starts the process in its own process group, so that the terminal's signals miss it.
    pub(super) async fn spawn(&self, executable: &Path) -> Result<()> {
        let open_file = |name, options: &mut OpenOptions| {
            let path = self.directory.join(name);
            options.create(true).open(&path).with_context(|| format!("cannot open {path:?}"))
        };
        let log_file = open_file("log", OpenOptions::new().append(true))?;
        let pid_file = open_file("pid", OpenOptions::new().read(true).write(true))?;
        // Overwriting, unlike truncating first, needs no free space in the filesystem.
        let write_pid_file = |text: &str| {
            (pid_file.write_all_at(text.as_bytes(), 0))
                .and_then(|()| pid_file.set_len(text.len() as u64))
                .with_context(|| format!("cannot write the pid file of {}", self.name))
        };
        let is_locked = wait_until(|| pid_file.try_lock().is_ok(), EXIT_TIMEOUT).await;
        ensure!(is_locked, "{} is already running", self.name);
        if self.role == Role::Gateway {
            // An exiting process can release its lock before its port.
            let address = self.read_address()?;
            if !wait_until(|| check_nbd_address(address).is_ok(), EXIT_TIMEOUT).await {
                check_nbd_address(address)?;
            }
        }
        if matches!(self.role, Role::Node | Role::Controller) {
            self.link_runtime_directory()?;
        }
        write_pid_file("\n")?;
        let child = Command::new(executable)
            .args([self.get_noun(), "run", "--config"])
            .arg(self.get_config_path())
            .envs(self.is_small_node().then_some(("MIMALLOC_ALLOW_THP", "0")))
            .current_dir("/")
            .stdin(pid_file.try_clone()?)
            .stdout(log_file.try_clone()?)
            .stderr(log_file)
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start {} from {executable:?}", self.name))?;
        write_pid_file(&format!("{}\n", child.id().expect("the child has not been awaited")))
    }
}

/// While a pid file is being overwritten, the rest of the previous ID follows its first line.
fn parse_process_id(text: &str) -> Option<Pid> {
    Pid::from_raw(text.lines().next()?.parse().ok().filter(|&process_id| process_id > 0)?)
}

#[cfg(test)]
mod tests {
    use super::{Pid, parse_process_id};

    #[test]
    fn ignores_rest_of_previous_process_id() {
        assert_eq!(parse_process_id("12345\n"), Pid::from_raw(12345));
        assert_eq!(parse_process_id("\n2345\n"), None);
    }
}
