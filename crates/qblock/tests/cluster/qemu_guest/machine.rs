//! A QEMU process, controlled through QMP and the guest's serial console.

use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use qblock_nbd::Address;
use serde_json::{Value, json};

use crate::support::{KillOnDrop, TIMEOUT, wait_until};

/// Builds QEMU's launcher, the kernel and the initramfs, and returns their directory.
pub fn prepare_guest() -> PathBuf {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/qemu-guest/prepare");
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("qemu-guest");
    let output = Command::new(script).arg(&directory).output().unwrap();
    assert!(output.status.success(), "output={output:?}");
    directory
}

pub struct VirtualMachine {
    console: BufReader<UnixStream>,
    monitor: BufReader<UnixStream>,
    process: KillOnDrop,
}

impl VirtualMachine {
    /// Starts QEMU with `export_name` as `/dev/vda`. A request fails after `reconnect_seconds` without a
    /// connection.
    ///
    /// The error policy is QEMU's default, so any error but `ENOSPC` reaches the guest.
    pub fn start(
        guest_directory: &Path,
        gateway_address: &Address,
        export_name: &str,
        reconnect_seconds: u32,
        extra_arguments: &str,
    ) -> Self {
        let Address::Tcp(address) = gateway_address else { panic!("expected a TCP address") };
        let (host, port) = (address.ip(), address.port());
        let arguments = format!(
            "-accel tcg -m 256 -nodefaults -nic none -display none -no-reboot \
             -kernel vmlinuz -initrd initramfs \
             -chardev socket,id=console,fd=0 -serial chardev:console \
             -chardev socket,id=monitor,fd=1 -mon chardev=monitor,mode=control \
             -blockdev driver=nbd,node-name=disk,server.type=inet,server.host={host},\
             server.port={port},export={export_name},discard=unmap,\
             reconnect-delay={reconnect_seconds} \
             -device virtio-blk-pci,drive=disk {extra_arguments}"
        );
        let (console, qemu_console) = create_channel();
        let (monitor, qemu_monitor) = create_channel();
        let process = Command::new(guest_directory.join("qemu-system"))
            .args(arguments.split_whitespace())
            .args(["-append", "console=ttyS0 quiet panic=-1 no_timer_check"])
            .current_dir(guest_directory)
            .stdin(qemu_console)
            .stdout(qemu_monitor)
            .spawn();
        let mut machine = Self { console, monitor, process: KillOnDrop(process.unwrap()) };
        machine.call_monitor("qmp_capabilities", json!({}));
        machine
    }

    /// Runs a QMP command, which must succeed, and returns its result.
    pub fn call_monitor(&mut self, command: &str, arguments: Value) -> Value {
        let request = json!({ "execute": command, "arguments": arguments }).to_string();
        self.monitor.get_mut().write_all(request.as_bytes()).unwrap();
        loop {
            let mut message: Value = serde_json::from_str(&read_line(&mut self.monitor)).unwrap();
            assert!(message.get("error").is_none(), "command={command} reply={message}");
            if let Some(result) = message.get_mut("return") {
                return result.take();
            }
        }
    }

    #[track_caller]
    pub fn wait_for_status(&mut self, expected_status: &str) {
        let query_status = || self.call_monitor("query-status", json!({}));
        wait_until(query_status, |reply| reply["status"] == expected_status);
    }

    /// Starts a shell command in the guest. `scripts/qemu-guest/init` defines its functions.
    pub fn send_command(&mut self, command: &str) {
        println!("guest# {command}");
        writeln!(self.console.get_mut(), "{command}").unwrap();
    }

    /// Waits until the guest has booted or finished its command, which must have succeeded.
    #[track_caller]
    pub fn wait_for_success(&mut self) {
        loop {
            if let Err(error) = self.console.fill_buf() {
                let status = self.call_monitor("query-status", json!({}));
                let disks = self.call_monitor("query-block", json!({}));
                panic!(
                    "no console output: {error}; status={status} io_status={}",
                    disks[0]["io-status"]
                );
            }
            let line = read_line(&mut self.console);
            print!("{line}");
            if let Some((_, exit_status)) = line.split_once("exit_status=") {
                assert!(exit_status.starts_with('0'), "the guest's command failed");
                return;
            }
        }
    }

    #[track_caller]
    pub fn run_command(&mut self, command: &str) {
        self.send_command(command);
        self.wait_for_success();
    }

    /// Ends QEMU as a poweroff does, with `NBD_CMD_DISC`.
    pub fn quit(mut self) {
        self.call_monitor("quit", json!({}));
        self.process.0.wait().unwrap();
    }

    /// `destination` must have been started with `-incoming`.
    pub fn migrate_to(&mut self, destination: &mut Self) {
        self.start_migration(destination, 1 << 30);
        self.wait_for_status("postmigrate");
        destination.wait_for_status("running");
    }

    /// Kills `destination` while it receives the guest's memory.
    pub fn fail_migration_to(&mut self, mut destination: Self) {
        self.start_migration(&mut destination, 100 << 10);
        self.wait_for_migration_status("active");
        drop(destination);
        self.wait_for_migration_status("failed");
    }

    #[track_caller]
    fn wait_for_migration_status(&mut self, expected_status: &str) {
        let query_migration = || self.call_monitor("query-migrate", json!({}));
        wait_until(query_migration, |reply| reply["status"] == expected_status);
    }

    fn start_migration(&mut self, destination: &mut Self, bytes_per_second: u64) {
        self.call_monitor("migrate-set-parameters", json!({ "max-bandwidth": bytes_per_second }));
        let address = &destination.call_monitor("query-migrate", json!({}))["socket-address"][0];
        let uri = format!("tcp:127.0.0.1:{}", address["port"].as_str().unwrap());
        self.call_monitor("migrate", json!({ "uri": uri }));
    }
}

/// Returns the test's and QEMU's end of a connected socket pair.
fn create_channel() -> (BufReader<UnixStream>, OwnedFd) {
    let (test_socket, qemu_socket) = UnixStream::pair().unwrap();
    test_socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    (BufReader::new(test_socket), qemu_socket.into())
}

fn read_line(channel: &mut BufReader<UnixStream>) -> String {
    let mut line = String::new();
    let read_bytes = channel.read_line(&mut line).expect("QEMU should send a line in time");
    assert!(read_bytes > 0, "QEMU has exited");
    line
}
