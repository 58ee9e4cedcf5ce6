//! A local cluster that is stopped and deleted when the test ends.

use std::ops::Deref;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::{fs, thread};

use qblock::launcher::{LocalCluster, LocalProcess, Signal};
use qblock_client::admin::Admin;
use qblock_nbd::Address;
use qblock_protocol::Role;
use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::Builder;
use tokio::task::LocalSet;
use tokio::time::timeout;

use super::{CommandRunner, EXECUTABLE, TIMEOUT, TestVolume, create_test_directory, wait_until};

const PRINTED_LOG_LINE_COUNT: usize = 15;

/// Dereferences to the [`CommandRunner`] for its directory.
pub struct TestCluster {
    runner: CommandRunner,
    /// Stops the cluster when its standard input closes, even if the test process is killed.
    watchdog: Child,
    _directory: TempDir,
}

impl TestCluster {
    /// Returns a cluster whose directory does not exist yet.
    pub fn prepare() -> Self {
        let directory = create_test_directory();
        let watchdog = Command::new("sh")
            .args(["-c", r#"read -r _; "$0" cluster down --cluster "$1/cluster"; rm -rf -- "$1""#])
            .args([EXECUTABLE.as_ref(), directory.path()])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .unwrap();
        let runner = CommandRunner::new(directory.path().join("cluster"));
        Self { runner, watchdog, _directory: directory }
    }

    /// Runs `cluster up` with `options`, such as `--nodes 4 --quota 64MiB`, on free NBD ports.
    pub fn start(options: &str) -> Self {
        let cluster = Self::prepare();
        cluster.run(&format!("cluster up --detach --nbd-port 0 {options}"));
        cluster
    }

    pub fn open_launcher(&self) -> LocalCluster {
        LocalCluster::open(self.path()).unwrap().with_executable(EXECUTABLE)
    }

    /// Runs `task` in this process, for at most [`TIMEOUT`].
    #[track_caller]
    pub fn run_with_admin(&self, task: impl AsyncFnOnce(Admin)) {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let task =
            async { timeout(TIMEOUT, task(self.open_launcher().connect_admin().unwrap())).await };
        LocalSet::new().block_on(&runtime, task).unwrap();
    }

    pub fn find_process(&self, name: &str) -> LocalProcess {
        self.open_launcher().find_process(name).unwrap()
    }

    pub fn get_data_path(&self, process_name: &str) -> PathBuf {
        self.path().join(process_name).join("data")
    }

    pub fn get_gateway_address(&self, gateway_index: usize) -> Address {
        Address::Tcp(self.find_process(&format!("gateway-{gateway_index}")).read_address().unwrap())
    }

    pub fn open_volume(&self, gateway_index: usize, export_name: &str) -> TestVolume {
        TestVolume::connect(&self.get_gateway_address(gateway_index), export_name).unwrap()
    }

    /// Creates a volume and opens it on the first gateway.
    pub fn create_volume(&self, name: &str, size: &str) -> TestVolume {
        self.run(&format!("volume create {name} --size {size}"));
        self.open_volume(0, name)
    }

    pub fn send_signal(&self, process_name: &str, signal: Signal) {
        self.find_process(process_name).send_signal(signal).unwrap();
    }

    /// Sends SIGKILL and waits until the process has exited.
    pub fn kill_process(&self, name: &str) {
        kill_processes(&[self.find_process(name)]);
    }

    pub fn kill_all_processes(&self) {
        kill_processes(&self.list_processes());
    }

    /// Kills the process, and erases what its machine keeps in memory.
    pub fn reboot_machine(&self, name: &str) {
        self.kill_process(name);
        let entries = fs::read_dir(self.path().join(name).join("runtime")).into_iter().flatten();
        entries.for_each(|entry| fs::remove_file(entry.unwrap().path()).unwrap());
    }

    pub fn reboot_all_machines(&self) {
        self.kill_all_processes();
        self.list_processes().iter().for_each(|process| self.reboot_machine(process.name()));
    }

    /// Waits until the process has exited by itself, and returns the end of its log.
    #[track_caller]
    pub fn wait_for_exit(&self, name: &str) -> String {
        let process = self.find_process(name);
        wait_until(|| process.is_running(), |&is_running| !is_running);
        process.describe_exit()
    }

    pub fn start_process(&self, name: &str) {
        self.run(&format!("cluster start-process {name}"));
    }

    pub fn read_log(&self, process_name: &str) -> String {
        fs::read_to_string(self.path().join(process_name).join("log")).unwrap()
    }

    /// Sends SIGHUP, and returns the log line with which the gateway serves again or refuses.
    #[track_caller]
    pub fn request_reload(&self, gateway_name: &str) -> String {
        let start_index = self.read_log(gateway_name).len();
        self.send_signal(gateway_name, Signal::HUP);
        let find_result = || {
            let is_result =
                |line: &&str| line.contains("serving NBD") || line.contains("was cancelled");
            self.read_log(gateway_name)[start_index..]
                .lines()
                .find(is_result)
                .unwrap_or("")
                .to_owned()
        };
        wait_until(find_result, |line| !line.is_empty())
    }

    #[track_caller]
    pub fn reload_gateway(&self, gateway_name: &str) {
        let line = self.request_reload(gateway_name);
        assert!(line.contains("serving NBD"), "line={line}");
    }

    /// Returns the first `status` report with the given `health`.
    #[track_caller]
    pub fn wait_for_health(&self, health: &str) -> Value {
        wait_until(|| self.run_json("status"), |status| status["health"] == health)
    }

    /// Returns the report of `fsck`, also if it finds blocks below quorum.
    pub fn run_fsck(&self) -> Value {
        let output = self.create_command("fsck --json").output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("fsck failed: {output:?}"))
    }

    /// Returns the first `fsck` report in which every block has three intact copies.
    #[track_caller]
    pub fn wait_until_replicated(&self) -> Value {
        wait_until(|| self.run_fsck(), is_replicated)
    }

    /// Like [`Self::wait_until_replicated`], but runs no `fsck` while a group is degraded. Each reads
    /// every copy, which would take most of the disk time from the replacement.
    #[track_caller]
    pub fn wait_for_replacement(&self) {
        let observe = || match self.run_json("status") {
            status if status["degraded_group_count"] == 0 => self.run_fsck(),
            status => status,
        };
        wait_until(observe, is_replicated);
    }

    pub fn list_processes(&self) -> Vec<LocalProcess> {
        let Ok(launcher) = LocalCluster::open(self.path()) else { return Vec::new() };
        let roles = [Role::Gateway, Role::Controller, Role::Node, Role::Monitor, Role::Admin];
        roles.into_iter().flat_map(|role| launcher.list_processes(role).unwrap()).collect()
    }
}

impl Deref for TestCluster {
    type Target = CommandRunner;

    fn deref(&self) -> &CommandRunner {
        &self.runner
    }
}

impl Drop for TestCluster {
    /// Prints the end of each log if the test has failed, and fails it if a process has panicked.
    fn drop(&mut self) {
        let mut has_panicked_process = false;
        for process in self.list_processes() {
            let _ = process.send_signal(Signal::KILL);
            let log = fs::read_to_string(process.directory().join("log")).unwrap_or_default();
            has_panicked_process |= log.contains("panicked at");
            if thread::panicking() || log.contains("panicked at") {
                let skipped_count = log.lines().count().saturating_sub(PRINTED_LOG_LINE_COUNT);
                log.lines()
                    .skip(skipped_count)
                    .for_each(|line| eprintln!("{}: {line}", process.name()));
            }
        }
        let _ = self.watchdog.wait();
        assert!(!has_panicked_process || thread::panicking(), "a process has panicked");
    }
}

fn is_replicated(report: &Value) -> bool {
    let findings = ["under_replicated_count", "missed_discard_count", "unchecked_group_count"];
    findings.iter().all(|field| report[field] == 0)
}

fn kill_processes(processes: &[LocalProcess]) {
    processes.iter().for_each(|process| process.send_signal(Signal::KILL).unwrap());
    let count_running = || processes.iter().filter(|process| process.is_running()).count();
    wait_until(count_running, |&running_count| running_count == 0);
}
