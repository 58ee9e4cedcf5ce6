//! Reloading a gateway with SIGHUP, and making the clients of a grown volume reconnect.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;

use bytes::{Buf, BufMut};
use qblock::launcher::Signal;
use qblock_nbd::Address;
use rustix::process::{Pid, kill_process};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};

use crate::support::{
    EXECUTABLE, KillOnDrop, MIB, TIMEOUT, TestCluster, TestVolume, VerifiedVolume, generate_data,
    generate_loopback_address, wait_until,
};

const READ_COMMAND: u16 = 0;
const WRITE_COMMAND: u16 = 1;

/// A client that sends and receives any part of a message.
struct RawClient(TcpStream);

impl RawClient {
    /// Returns after the greeting.
    fn connect(cluster: &TestCluster) -> Self {
        let mut client =
            Self(TcpStream::connect(cluster.get_gateway_address(0).to_string()).unwrap());
        client.0.set_read_timeout(Some(TIMEOUT)).unwrap();
        client.receive_bytes(18);
        client
    }

    fn open_export(cluster: &TestCluster, name: &str) -> Self {
        let (mut client, length) = (Self::connect(cluster), name.len() as u32);
        let option = [b"\0\0\0\x03IHAVEOPT\0\0\0\x01", &length.to_be_bytes()[..], name.as_bytes()];
        client.0.write_all(&option.concat()).unwrap();
        client.receive_bytes(10);
        client
    }

    fn receive_bytes(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes).unwrap();
        bytes
    }

    /// Returns the cookie of the next reply, which must be a success.
    fn receive_reply(&mut self) -> usize {
        let mut header = &self.receive_bytes(16)[..];
        assert_eq!((header.get_u32(), header.get_u32()), (0x6744_6698, 0));
        header.get_u64() as usize
    }
}

/// The request's cookie is its offset.
fn encode_request(command: u16, offset: usize, length: usize) -> Vec<u8> {
    let mut header = 0x2560_9513_u32.to_be_bytes().to_vec();
    header.put_u32(command.into());
    (0..2).for_each(|_| header.put_u64(offset as u64));
    header.put_u32(length as u32);
    header
}

fn wait_for_reload_count(cluster: &TestCluster, expected_count: u64) {
    wait_until(
        || cluster.run_json("gateway list"),
        |list| list[0]["reload_count"] == expected_count,
    );
}

#[test]
fn keeps_process_id_and_connections_under_load_and_loses_no_client() {
    let cluster = TestCluster::start("--nodes 3 --quota 128MiB");
    let process_id = cluster.find_process("gateway-0").read_process_id().unwrap();
    let (data, mut loaded) = (generate_data(1, MIB), VerifiedVolume::create(&cluster, "loaded", 8));
    cluster.run("volume create attached --size 1MiB");
    let attachment = cluster.run_json("volume attach attached --gateway gateway-0");
    let attached = cluster.open_volume(0, attachment["export_name"].as_str().unwrap());
    let idle = cluster.create_volume("idle", "1MiB");
    idle.write_all(0, &data);
    cluster.run("snapshot create idle@first");
    let snapshot = cluster.open_volume(0, "idle@first");

    loaded.run_load(|progress| {
        for seed in 0..10 {
            cluster.reload_gateway("gateway-0");
            attached.write_all(0, &generate_data(seed, MIB));
            progress.wait_for_writes(MIB);
        }
    });

    wait_for_reload_count(&cluster, 10);
    assert_eq!(cluster.find_process("gateway-0").read_process_id(), Some(process_id));
    loaded.verify_content();
    attached.assert_content(0, &generate_data(9, MIB));
    snapshot.assert_content(0, &data);
    cluster.assert_fails("volume delete idle --yes", "gateway-0");
    [idle, snapshot].into_iter().for_each(TestVolume::disconnect);
    cluster.run("snapshot delete idle@first --yes");
    cluster.run("volume delete idle --yes");
}

#[test]
fn keeps_partial_requests_and_unread_replies_and_closes_unfinished_negotiation() {
    let cluster = TestCluster::start("--nodes 3 --quota 128MiB");
    let (volume, data) = (cluster.create_volume("disk", "26MiB"), generate_data(1, 26 * MIB));
    volume.write_all(0, &data.slice(..24 * MIB));
    let mut reader = RawClient::open_export(&cluster, "disk");
    let read_offsets = Vec::from_iter((0..96).map(|index| index % 24 * MIB));
    for &offset in &read_offsets {
        reader.0.write_all(&encode_request(READ_COMMAND, offset, MIB)).unwrap();
    }
    let writers = [(24 * MIB, 10), (25 * MIB, 5000)].map(|(offset, sent_bytes)| {
        let mut writer = RawClient::open_export(&cluster, "disk");
        let mut request =
            [&encode_request(WRITE_COMMAND, offset, MIB), &data[offset..][..MIB]].concat();
        writer.0.write_all(request.drain(..sent_bytes).as_slice()).unwrap();
        (writer, request)
    });
    let mut negotiator = RawClient::connect(&cluster);

    (0..2).for_each(|_| cluster.reload_gateway("gateway-0"));

    assert_eq!(negotiator.0.read(&mut [0]).unwrap(), 0);
    for (mut writer, remainder) in writers {
        writer.0.write_all(&remainder).unwrap();
        writer.receive_reply();
    }
    let mut answered_offsets = Vec::from_iter(read_offsets.iter().map(|_| {
        let offset = reader.receive_reply();
        assert!(reader.receive_bytes(MIB) == data[offset..][..MIB], "offset={offset}");
        offset
    }));
    answered_offsets.sort_unstable();
    assert!(answered_offsets.iter().copied().eq((0..96).map(|index| index / 4 * MIB)));
    volume.assert_content(0, &data);
}

#[test]
fn passes_no_buffered_data_to_check_of_next_executable() {
    let cluster = TestCluster::start("--nodes 3");
    let path = cluster.resolve_path("qblock");
    fs::hard_link(EXECUTABLE, &path).unwrap();
    cluster.kill_process("gateway-0");
    cluster.run_script("./qblock cluster start-process gateway-0");
    let (volume, data) = (cluster.create_volume("disk", "4MiB"), generate_data(1, 4 * MIB));
    volume.write_all(0, &data);
    let mut reader = RawClient::open_export(&cluster, "disk");
    reader.0.write_all(&encode_request(READ_COMMAND, 0, 4 * MIB)).unwrap();
    reader.receive_reply();
    let input_path = cluster.resolve_path("check-input");
    let script = format!(
        "case \"$*\" in *--check-reload) tee {input_path:?} | {EXECUTABLE} \"$@\";; \
         *) exec {EXECUTABLE} \"$@\";; esac"
    );
    fs::remove_file(&path).unwrap();
    cluster
        .run_script(&format!("printf '#!/bin/sh\\n%s\\n' '{script}' | install /dev/stdin qblock"));

    cluster.reload_gateway("gateway-0");

    let input_bytes = fs::metadata(&input_path).unwrap().len();
    assert!((1..4096).contains(&input_bytes), "input_bytes={input_bytes}");
    assert!(reader.receive_bytes(4 * MIB) == data);
}

#[test]
fn continues_if_executable_is_missing_or_incompatible_or_there_is_no_leader() {
    let cluster = TestCluster::start("--nodes 3");
    let (path, config_path) =
        (cluster.resolve_path("qblock"), cluster.path().join("gateway-0/config.toml"));
    fs::hard_link(EXECUTABLE, &path).unwrap();
    cluster.kill_process("gateway-0");
    cluster.run_script("./qblock cluster start-process gateway-0");
    let (volume, data) = (cluster.create_volume("disk", "1MiB"), generate_data(1, MIB));
    let assert_refusal = |expected_text: &str| {
        let line = cluster.request_reload("gateway-0");
        assert!(line.contains(expected_text), "line={line}");
        volume.write_all(0, &data);
    };
    let install_script = |script: &str| {
        cluster.run_script(&format!(
            "printf '#!/bin/sh\\n%s\\n' '{script}' | install /dev/stdin qblock"
        ));
    };

    fs::remove_file(&path).unwrap();
    assert_refusal("No such file");
    install_script("exit 0");
    assert_refusal("does not answer as qblock does");
    install_script(&format!("exec {EXECUTABLE} \"$@\" --option-of-another-release"));
    assert_refusal("unexpected argument");
    install_script(&format!("(cat | head -c 20) | {EXECUTABLE} \"$@\""));
    assert_refusal("cannot read the state");
    install_script(&format!("rm \"$0\"; exec {EXECUTABLE} \"$@\""));
    assert_refusal("has changed since its check");
    fs::hard_link(EXECUTABLE, &path).unwrap();
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, format!("socket = \"added.sock\"\n{config}")).unwrap();
    assert_refusal("only a restart can change");
    fs::write(&config_path, config).unwrap();
    let controller_names = ["controller-0", "controller-1", "controller-2"];
    controller_names.iter().for_each(|name| cluster.kill_process(name));
    assert_refusal("no leader");
    controller_names.iter().for_each(|name| cluster.start_process(name));

    wait_until(|| cluster.request_reload("gateway-0"), |line| line.contains("serving NBD"));
    wait_for_reload_count(&cluster, 1);
    volume.write_all(0, &data);
}

#[test]
fn survives_signals_during_reloads_and_then_stops_cleanly() {
    let cluster = TestCluster::start("--nodes 3");
    let (volume, process) =
        (cluster.create_volume("disk", "1MiB"), cluster.find_process("gateway-0"));

    let deadline = std::time::Instant::now() + TIMEOUT;
    while !cluster.read_log("gateway-0").contains("reload_count=10") {
        assert!(process.is_running() && std::time::Instant::now() < deadline);
        process.send_signal(Signal::HUP).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(1));
    }

    volume.write_all(0, &generate_data(1, MIB));
    process.send_signal(Signal::TERM).unwrap();
    cluster.wait_for_exit("gateway-0");
}

#[test]
fn reloads_on_terminal_and_stops_once_that_has_closed() {
    let cluster = TestCluster::start("--nodes 3");
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let terminal = openpt(flags).unwrap();
    unlockpt(&terminal).unwrap();
    let mut command = cluster.create_command("gateway run --threads 1");
    command.stderr(ioctl_tiocgptpeer(&terminal, flags).unwrap());
    let mut gateway = KillOnDrop(command.spawn().unwrap());
    let mut lines = BufReader::new(fs::File::from(terminal)).lines().map(Result::unwrap);
    let send_hangup =
        |gateway: &KillOnDrop| kill_process(Pid::from_child(&gateway.0), Signal::HUP).unwrap();
    lines.find(|line| line.contains("serving NBD")).unwrap();

    send_hangup(&gateway);
    let line = lines.find(|it| it.contains("serving NBD") || it.contains("was cancelled")).unwrap();
    assert!(line.contains("serving NBD"), "line={line}");
    drop(lines);
    send_hangup(&gateway);

    assert!(gateway.0.wait().unwrap().success());
}

#[test]
#[ignore = "requires openssl and qemu-io"]
fn closes_only_tls_connection_whose_client_then_reconnects() {
    let (cluster, address) = (TestCluster::start("--nodes 3"), generate_loopback_address());
    cluster.create_tls_directories(address.ip());
    cluster.run("volume create local --size 1MiB");
    cluster.run("volume create remote --size 1MiB");
    let arguments =
        format!("gateway run --socket nbd.sock --listen {address} --tls-directory server");
    let mut gateway =
        KillOnDrop(cluster.create_command(&arguments).stderr(Stdio::piped()).spawn().unwrap());
    let mut log = BufReader::new(gateway.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    log.find(|line| line.contains("serving NBD")).unwrap();
    let local =
        TestVolume::connect(&Address::Unix(cluster.resolve_path("nbd.sock")), "local").unwrap();
    let mut command = cluster.create_script_command(&format!(
        "qemu-io --object tls-creds-x509,id=tls,endpoint=client,dir=client --image-opts \
         driver=nbd,host={},port={},export=remote,tls-creds=tls,reconnect-delay=120",
        address.ip(),
        address.port()
    ));
    let mut remote =
        KillOnDrop(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    let mut output = BufReader::new(remote.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut write_remotely = || {
        writeln!(remote.0.stdin.as_ref().unwrap(), "write 0 4k").unwrap();
        let line = output.find(|line| line.contains("wrote") || line.contains("failed")).unwrap();
        assert!(line.contains("wrote"), "line={line}");
    };
    write_remotely();

    kill_process(Pid::from_child(&gateway.0), Signal::HUP).unwrap();

    let line = log.find(|line| line.contains("the reload has closed")).unwrap();
    assert!(line.contains("export_name=remote is_client_lost=true"), "line={line}");
    write_remotely();
    local.write_all(0, &generate_data(1, MIB));
}

#[test]
fn closes_only_outdated_connections_of_resized_volume_and_only_on_request() {
    let (cluster, data) = (TestCluster::start("--nodes 3"), generate_data(1, MIB));
    let [outdated, other] = ["disk", "other"].map(|name| cluster.create_volume(name, "1MiB"));
    cluster.run("snapshot create disk@first");
    let snapshot = cluster.open_volume(0, "disk@first");
    cluster.run("volume resize disk --size 2MiB");
    let current = cluster.open_volume(0, "disk");
    cluster.reload_gateway("gateway-0");
    outdated.write_all(0, &data);

    cluster.run("volume resize disk --size 2MiB --reconnect");

    assert_eq!(outdated.read(0, 1).unwrap_err().get_code(), None);
    current.write_all(MIB, &data);
    other.write_all(0, &data);
    snapshot.assert_content(0, &[0; 512]);
    cluster.assert_fails("volume resize disk --size 1MiB --reconnect", "cannot shrink");
}
