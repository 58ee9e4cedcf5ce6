//! Real guests in failovers, migrations, reverts and behind a proxy, by attachment ID and by bare name.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::thread;

use qblock::launcher::Signal;
use qblock_nbd::Address;

use super::machine::{VirtualMachine, prepare_guest};
use crate::support::{TestCluster, wait_until};

const INCOMING: &str = "-incoming tcp:127.0.0.1:0";
/// A guest that must be refused gets its error after this time, if the handshake refuses it.
const STALE_RECONNECT_SECONDS: u32 = 10;
const RECONNECT_SECONDS: u32 = 120;

struct Scenario {
    cluster: TestCluster,
    guest_directory: PathBuf,
    uses_id: bool,
}

/// Runs `test` by ID and by bare name, each with the empty volume `disk` and two gateways.
fn run_scenario(test: impl Fn(&Scenario)) {
    for uses_id in [true, false] {
        println!("uses_id={uses_id}");
        let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 2");
        cluster.run("volume create disk --size 16MiB");
        test(&Scenario { cluster, guest_directory: prepare_guest(), uses_id });
    }
}

impl Scenario {
    /// Returns the export name for a new guest.
    fn attach_volume(&self, gateway_index: usize) -> String {
        if !self.uses_id {
            return "disk".into();
        }
        let command = format!("volume attach disk --gateway gateway-{gateway_index} --force");
        self.cluster.run_json(&command)["export_name"].as_str().unwrap().into()
    }

    fn boot_guest(
        &self,
        address: &Address,
        export_name: &str,
        reconnect_seconds: u32,
    ) -> VirtualMachine {
        let mut guest = VirtualMachine::start(
            &self.guest_directory,
            address,
            export_name,
            reconnect_seconds,
            "",
        );
        guest.wait_for_success();
        guest
    }

    /// Boots a guest that has written `text`.
    fn start_writer(
        &self,
        gateway_index: usize,
        reconnect_seconds: u32,
        text: &str,
    ) -> VirtualMachine {
        let address = self.cluster.get_gateway_address(gateway_index);
        let mut guest =
            self.boot_guest(&address, &self.attach_volume(gateway_index), reconnect_seconds);
        guest.run_command(&format_write(text));
        guest
    }

    fn start_destination(&self, gateway_index: usize, export_name: &str) -> VirtualMachine {
        self.cluster.run(&format!("volume transfer disk --to gateway-{gateway_index}"));
        let address = self.cluster.get_gateway_address(gateway_index);
        VirtualMachine::start(
            &self.guest_directory,
            &address,
            export_name,
            RECONNECT_SECONDS,
            INCOMING,
        )
    }

    fn restart_gateway(&self, name: &str, signal: Signal) {
        self.cluster.send_signal(name, signal);
        wait_until(|| self.cluster.find_process(name).is_running(), |&is_running| !is_running);
        self.cluster.start_process(name);
    }

    #[track_caller]
    fn assert_text(&self, text: &str) {
        let reader = self.cluster.open_volume(1, "disk");
        reader.assert_content(0, format!("{text}\0").as_bytes());
        reader.disconnect();
    }
}

/// Returns the guest's command that writes `text` to the start of its disk.
fn format_write(text: &str) -> String {
    format!("printf {text} | dd of=/dev/vda bs=4096 conv=sync,fsync oflag=direct")
}

#[track_caller]
fn assert_write_fails(guest: &mut VirtualMachine) {
    guest.run_command(&format!("! {}", format_write("stale")));
}

#[test]
#[ignore = "requires Debian on x86-64, and downloads QEMU and a kernel with apt-get"]
fn refuses_only_stale_guest_in_restart_failover_and_return() {
    run_scenario(|scenario| {
        let mut guest = scenario.start_writer(0, RECONNECT_SECONDS, "first");
        for signal in [Signal::KILL, Signal::TERM] {
            scenario.restart_gateway("gateway-0", signal);
            guest.run_command(&format_write("restarted"));
        }
        guest.quit();
        let mut stale = scenario.start_writer(0, STALE_RECONNECT_SECONDS, "second");

        scenario.cluster.kill_process("gateway-0");
        scenario.start_writer(1, RECONNECT_SECONDS, "replacement").quit();
        scenario.cluster.start_process("gateway-0");

        assert_write_fails(&mut stale);
        scenario.assert_text("replacement");
        drop(stale);
        if !scenario.uses_id {
            scenario.cluster.run("volume unlock disk");
        }
        scenario.start_writer(0, RECONNECT_SECONDS, "returned").quit();
        scenario.assert_text("returned");
    });
}

#[test]
#[ignore = "requires Debian on x86-64, and downloads QEMU and a kernel with apt-get"]
fn migrates_there_and_back_and_continues_after_failed_migration() {
    run_scenario(|scenario| {
        let (address, export_name) =
            (scenario.cluster.get_gateway_address(0), scenario.attach_volume(0));
        let mut guest = scenario.boot_guest(&address, &export_name, RECONNECT_SECONDS);
        guest.run_command(&format_write("first"));

        for gateway_index in [1, 0] {
            let mut destination = scenario.start_destination(gateway_index, &export_name);
            guest.run_command(&format_write("source"));
            guest.migrate_to(&mut destination);
            destination.run_command(&format_write(&format!("on-{gateway_index}")));
            std::mem::replace(&mut guest, destination).quit();
            scenario.assert_text(&format!("on-{gateway_index}"));
        }
        guest.fail_migration_to(scenario.start_destination(1, &export_name));
        scenario.cluster.run("volume transfer disk --to gateway-0");
        guest.run_command(&format_write("continued"));
        let mut destination = scenario.start_destination(1, &export_name);
        guest.migrate_to(&mut destination);

        destination.run_command(&format_write("repeated"));
        scenario.assert_text("repeated");
    });
}

#[test]
#[ignore = "requires Debian on x86-64, and downloads QEMU and a kernel with apt-get"]
fn refuses_guest_after_revert_and_after_reuse_of_its_name() {
    run_scenario(|scenario| {
        let mut guest = scenario.start_writer(0, STALE_RECONNECT_SECONDS, "base");
        scenario.cluster.run("snapshot create disk@base");
        guest.run_command(&format_write("later"));

        scenario.cluster.run("snapshot revert disk@base --yes --force");

        assert_write_fails(&mut guest);
        scenario.assert_text("base");
        drop(guest);
        scenario.cluster.run("volume unlock disk");
        let mut guest = scenario.start_writer(0, STALE_RECONNECT_SECONDS, "old");

        scenario.cluster.run("volume delete disk --yes --force");
        scenario.cluster.run("volume create disk --size 16MiB");
        scenario.start_writer(1, RECONNECT_SECONDS, "new").quit();
        scenario.restart_gateway("gateway-0", Signal::KILL);

        guest.run_command("! dd if=/dev/vda of=/dev/null bs=4096 count=1 iflag=direct");
        assert_write_fails(&mut guest);
        scenario.assert_text("new");
    });
}

/// The steps of docs/nbd.md, none of which is forced.
#[test]
#[ignore = "requires Debian on x86-64, and downloads QEMU and a kernel with apt-get"]
fn migrates_reverts_and_reuses_name_after_gateway_restart() {
    run_scenario(|scenario| {
        let (cluster, export_name) = (&scenario.cluster, scenario.attach_volume(0));
        let close_volume = || {
            cluster.run(if scenario.uses_id { "volume detach disk" } else { "volume unlock disk" })
        };
        let mut guest =
            scenario.boot_guest(&cluster.get_gateway_address(0), &export_name, RECONNECT_SECONDS);
        guest.run_command(&format_write("base"));
        cluster.run("snapshot create disk@base");
        scenario.restart_gateway("gateway-0", Signal::TERM);
        guest.run_command(&format_write("reconnected"));

        // The guest writes nothing on gateway-1.
        for gateway_index in [1, 0] {
            let mut destination = scenario.start_destination(gateway_index, &export_name);
            guest.migrate_to(&mut destination);
            std::mem::replace(&mut guest, destination).quit();
        }
        scenario.restart_gateway("gateway-0", Signal::KILL);
        guest.run_command(&format_write("returned"));
        guest.quit();
        close_volume();
        cluster.run("snapshot revert disk@base --yes");

        scenario.assert_text("base");
        let mut guest = scenario.start_writer(0, RECONNECT_SECONDS, "reverted");
        scenario.restart_gateway("gateway-0", Signal::KILL);
        guest.run_command(&format_write("reconnected"));
        guest.quit();
        close_volume();
        cluster.run("volume delete disk --yes");
        cluster.run("volume create disk --size 16MiB");

        scenario.start_writer(0, RECONNECT_SECONDS, "new").quit();
        scenario.assert_text("new");
    });
}

/// One connection through the proxy. While `held_bytes` is set, the client's bytes collect there.
struct ProxiedConnection {
    client: TcpStream,
    server: TcpStream,
    held_bytes: Option<Vec<u8>>,
}

type ProxiedConnections = Arc<Mutex<Vec<ProxiedConnection>>>;

/// Starts a proxy that passes on no close.
fn start_proxy(gateway_address: &Address) -> (Address, ProxiedConnections) {
    let Address::Tcp(gateway_address) = *gateway_address else { panic!("expected a TCP address") };
    let (listener, connections) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), ProxiedConnections::default());
    let result = (Address::Tcp(listener.local_addr().unwrap()), connections.clone());
    thread::spawn(move || {
        for (index, client) in listener.incoming().flatten().enumerate() {
            let server = TcpStream::connect(gateway_address).unwrap();
            let [mut input, mut replies, mut output] =
                [&client, &server, &client].map(|it| it.try_clone().unwrap());
            connections.lock().unwrap().push(ProxiedConnection {
                client,
                server,
                held_bytes: None,
            });
            thread::spawn(move || std::io::copy(&mut replies, &mut output));
            let (connections, mut buffer) = (connections.clone(), vec![0; 1 << 16]);
            thread::spawn(move || {
                while let Ok(length @ 1..) = input.read(&mut buffer) {
                    let connection = &mut connections.lock().unwrap()[index];
                    match &mut connection.held_bytes {
                        Some(held_bytes) => held_bytes.extend(&buffer[..length]),
                        None => drop(connection.server.write_all(&buffer[..length])),
                    }
                }
            });
        }
    });
    result
}

#[test]
#[ignore = "requires Debian on x86-64, and downloads QEMU and a kernel with apt-get"]
fn keeps_volume_open_and_drops_delayed_write_behind_proxy() {
    run_scenario(|scenario| {
        let (address, connections) = start_proxy(&scenario.cluster.get_gateway_address(0));
        let mut guest =
            scenario.boot_guest(&address, &scenario.attach_volume(0), RECONNECT_SECONDS);
        guest.run_command(&format_write("first"));
        let lock_connections = || connections.lock().unwrap();
        lock_connections()[0].server.shutdown(Shutdown::Both).unwrap();
        lock_connections()[0].client.shutdown(Shutdown::Both).unwrap();
        scenario.cluster.assert_fails("volume delete disk --yes", "gateway-0");
        guest.run_command(&format_write("reconnected"));

        lock_connections()[1].held_bytes = Some(Vec::new());
        guest.send_command(&format_write("delayed"));
        let count_held_bytes = || lock_connections()[1].held_bytes.as_ref().unwrap().len();
        wait_until(count_held_bytes, |&byte_count| byte_count > 4096);
        lock_connections()[1].client.shutdown(Shutdown::Both).unwrap();
        guest.wait_for_success();
        guest.run_command(&format_write("latest"));
        let ProxiedConnection { server, held_bytes, .. } = &mut lock_connections()[1];
        server.write_all(&held_bytes.take().unwrap()).unwrap();

        let read_log = || {
            std::fs::read_to_string(scenario.cluster.resolve_path("cluster/gateway-0/log")).unwrap()
        };
        wait_until(read_log, |log| {
            log.contains("a newer connection has written to the same range")
        });
        scenario.assert_text("latest");
    });
}
