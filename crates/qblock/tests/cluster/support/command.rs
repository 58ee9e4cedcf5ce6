//! Runs `qblock` commands against one cluster directory.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use serde_json::Value;

use super::KillOnDrop;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_qblock");

/// Each method takes the arguments as one string, split at white space.
pub struct CommandRunner {
    cluster_path: PathBuf,
}

impl CommandRunner {
    /// Commands run in the parent of `cluster_path`, so they can use relative paths.
    pub fn new(cluster_path: PathBuf) -> Self {
        Self { cluster_path }
    }

    pub fn path(&self) -> &Path {
        &self.cluster_path
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split_whitespace()).env("QBLOCK_CLUSTER", &self.cluster_path);
        command.current_dir(self.cluster_path.parent().unwrap());
        command
    }

    /// Starts a `run` command.
    pub fn start_service(&self, arguments: &str) -> KillOnDrop {
        KillOnDrop(self.create_command(arguments).env("QBLOCK_LOG", "error").spawn().unwrap())
    }

    /// Repeats the command until it succeeds.
    #[track_caller]
    pub fn run_until_success(&self, arguments: &str) {
        let read_error = || {
            let Output { status, stderr, .. } = self.create_command(arguments).output().unwrap();
            if status.success() {
                String::new()
            } else {
                format!("{status}: {}", String::from_utf8_lossy(&stderr))
            }
        };
        super::wait_until(read_error, String::is_empty);
    }

    /// Asserts that the command succeeds, and returns its standard output.
    #[track_caller]
    pub fn run(&self, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.create_command(arguments).output().unwrap();
        let (stdout, stderr) =
            (String::from_utf8(stdout).unwrap(), String::from_utf8_lossy(&stderr));
        assert!(status.success(), "`qblock {arguments}` failed with {status}:\n{stdout}{stderr}");
        stdout
    }

    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{arguments} --json"))).unwrap()
    }

    /// Asserts that the command fails with `--json`, and returns the code in its last line of standard error.
    #[track_caller]
    pub fn read_error_code(&self, arguments: &str) -> String {
        let output = self.create_command(arguments).arg("--json").output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(
            matches!(output.status.code(), Some(1 | 2)),
            "`qblock {arguments}` gave {output:?}"
        );
        let failure: Value = serde_json::from_str(stderr.lines().last().unwrap()).unwrap();
        failure["error"]["code"].as_str().unwrap().into()
    }

    /// Asserts that the command reports an error that contains `expected_text`, without crashing.
    #[track_caller]
    pub fn assert_fails(&self, arguments: &str, expected_text: &str) {
        let Output { status, stderr, .. } = self.create_command(arguments).output().unwrap();
        let stderr = String::from_utf8_lossy(&stderr);
        assert!(
            matches!(status.code(), Some(1 | 2)) && stderr.contains(expected_text),
            "`qblock {arguments}` should fail with {expected_text:?}, but gave {status}:\n{stderr}"
        );
    }
}
