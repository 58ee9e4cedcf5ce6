//! The executable that continues a gateway: its check in a child process, and its execution.
//!
//! The child gets the gateway's arguments and [`CHECK_OPTION`]. It prints [`READY_LINE`] once it has accepted
//! the options, reads the saved state from its standard input, and prints [`ACCEPTED_LINE`].

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{self, PathBuf};
use std::process::{self, Stdio};
use std::time::Duration;
use std::{env, mem, ptr};

use rustix::io::{FdFlags, fcntl_setfd};
use rustix::pipe::fcntl_setpipe_size;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Child;
use tokio::task::yield_now;
use tokio::time::timeout;

use super::inheritance::{DESCRIPTOR_VARIABLE, SavedGateway};
use crate::{GatewayConfig, GatewayError, ReloadError};

/// The name of the option for which the command must call [`answer_check`].
pub const CHECK_OPTION: &str = "check-reload";
const READY_LINE: &[u8] = b"ready for the gateway's state\n";
const ACCEPTED_LINE: &[u8] = b"accepted\n";
const READY_TIMEOUT: Duration = Duration::from_secs(10);
/// The connections are paused meanwhile.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The state grows with the connections, and each refill of the pipe waits for the scheduler twice.
const INPUT_PIPE_BYTES: usize = 1 << 20;

/// The path and arguments with which this process was started.
#[derive(Clone)]
pub struct Executable {
    /// Its symbolic links are resolved at each reload, because an upgrade can replace them.
    path: PathBuf,
    arguments: Vec<OsString>,
}

/// An executable whose check waits for the saved state.
pub(super) struct Successor {
    executable: Executable,
    file_version: FileVersion,
    check: Child,
}

/// The device, inode and modification time of a file.
type FileVersion = (u64, u64, i64, i64);

impl Executable {
    pub fn of_current_process() -> io::Result<Self> {
        let path = path::absolute(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()))?;
        Ok(Self { path, arguments: env::args_os().collect() })
    }

    pub(super) async fn start_check(&self) -> Result<Successor, ReloadError> {
        let file_version = self.read_file_version()?;
        let mut command = tokio::process::Command::from(self.create_command());
        command.arg(format!("--{CHECK_OPTION}")).kill_on_drop(true);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let check = command.spawn().map_err(|error| self.create_execution_error(error))?;
        check.stdin.iter().for_each(|input| _ = fcntl_setpipe_size(input, INPUT_PIPE_BYTES));
        let mut successor = Successor { executable: self.clone(), file_version, check };
        successor.exchange_bytes(None, READY_LINE, READY_TIMEOUT).await?;
        Ok(successor)
    }

    fn create_command(&self) -> process::Command {
        let mut command = process::Command::new(&self.path);
        command.arg0(&self.arguments[0]).args(&self.arguments[1..]).env_remove(DESCRIPTOR_VARIABLE);
        command
    }

    fn read_file_version(&self) -> Result<FileVersion, ReloadError> {
        let metadata =
            fs::metadata(&self.path).map_err(|error| self.create_execution_error(error))?;
        Ok((metadata.dev(), metadata.ino(), metadata.mtime(), metadata.mtime_nsec()))
    }

    fn create_execution_error(&self, error: io::Error) -> ReloadError {
        ReloadError::Execute { path: self.path.clone(), error }
    }

    fn create_refusal(&self, reason: String) -> ReloadError {
        ReloadError::Incompatible { path: self.path.clone(), reason }
    }
}

impl Successor {
    pub(super) async fn finish_check(&mut self, check_bytes: &[u8]) -> Result<(), ReloadError> {
        self.exchange_bytes(Some(check_bytes), ACCEPTED_LINE, ACCEPTANCE_TIMEOUT).await?;
        // The next executable would not collect the child's exit status.
        self.check.kill().await.map_err(|error| self.executable.create_execution_error(error))
    }

    /// Sends `input` and its end to the check, and fails unless the next output is `expected_line`.
    async fn exchange_bytes(
        &mut self,
        input: Option<&[u8]>,
        expected_line: &[u8],
        max_wait: Duration,
    ) -> Result<(), ReloadError> {
        let Child { stdin, stdout: Some(stdout), stderr: Some(stderr), .. } = &mut self.check
        else {
            unreachable!("the check's output is piped");
        };
        let read_refusal = async {
            if let Some(input) = input {
                stdin.take().expect("the input is sent once").write_all(input).await.ok();
            }
            let (mut line, mut message) = (vec![0; expected_line.len()], String::new());
            if stdout.read_exact(&mut line).await.is_ok() && line == expected_line {
                return None;
            }
            stdin.take();
            stderr.read_to_string(&mut message).await.ok();
            let message = message.lines().find_map(|line| line.strip_prefix("error: "));
            Some(message.unwrap_or("it does not answer as qblock does").to_owned())
        };
        let refusal = timeout(max_wait, read_refusal).await;
        let refusal = refusal.unwrap_or_else(|_| Some(format!("no answer within {max_wait:?}")));
        refusal.map_or(Ok(()), |reason| Err(self.executable.create_refusal(reason)))
    }

    /// Returns only after a failure. The caller must then close `file` and `descriptors`.
    pub(super) async fn execute(&self, file: &File, descriptors: &[OwnedFd]) -> ReloadError {
        let _actions = [
            SignalAction::replace(libc::SIGHUP, libc::SIG_IGN),
            SignalAction::replace(libc::SIGTERM, libc::SIG_DFL),
            SignalAction::replace(libc::SIGINT, libc::SIG_DFL),
        ];
        // A termination that a handler has caught until now cancels this future, and a later one is not lost.
        yield_now().await;
        let executable = &self.executable;
        if executable.read_file_version().ok() != Some(self.file_version) {
            return executable.create_refusal("it has changed since its check".into());
        }
        let result = (descriptors.iter().map(OwnedFd::as_fd).chain([file.as_fd()]))
            .try_for_each(|descriptor| fcntl_setfd(descriptor, FdFlags::empty()));
        let mut command = executable.create_command();
        command.env(DESCRIPTOR_VARIABLE, file.as_raw_fd().to_string());
        // `exec` restores the default action of SIGPIPE, also if it fails.
        let _pipe_action = SignalAction::replace(libc::SIGPIPE, libc::SIG_IGN);
        executable.create_execution_error(result.map_or_else(io::Error::from, |()| command.exec()))
    }
}

/// The check's side. It succeeds if this build can continue the gateway with `config`.
pub fn answer_check(config: &GatewayConfig) -> Result<(), GatewayError> {
    config.check_listeners()?;
    let print_line = |line| io::stdout().write_all(line).map_err(GatewayError::from_inheritance);
    print_line(READY_LINE)?;
    let mut bytes = Vec::new();
    io::stdin().read_to_end(&mut bytes).map_err(GatewayError::from_inheritance)?;
    SavedGateway::decode(&bytes, config)?;
    print_line(ACCEPTED_LINE)
}

/// A signal's previous action, which dropping restores. `execve` keeps an ignored signal ignored, and would
/// otherwise let a SIGHUP end the process before it has a handler again.
struct SignalAction(libc::c_int, libc::sigaction);

#[allow(unsafe_code)]
impl SignalAction {
    fn replace(signal: libc::c_int, disposition: libc::sighandler_t) -> Self {
        // SAFETY: All zeros are a valid `sigaction`, and `disposition` is `SIG_IGN` or `SIG_DFL`.
        unsafe {
            let mut previous = mem::zeroed();
            let action = libc::sigaction { sa_sigaction: disposition, ..mem::zeroed() };
            libc::sigaction(signal, &raw const action, &raw mut previous);
            Self(signal, previous)
        }
    }
}

#[allow(unsafe_code)]
impl Drop for SignalAction {
    fn drop(&mut self) {
        // SAFETY: The kernel has returned this action for this signal.
        unsafe { libc::sigaction(self.0, &raw const self.1, ptr::null_mut()) };
    }
}
