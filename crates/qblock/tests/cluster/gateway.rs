//! `gateway run`: listeners, exports, reconnection and shutdown.

use std::fs;
use std::os::unix::net::UnixDatagram;
use std::process::Stdio;

use futures::future::{join, try_join_all};
use qblock::launcher::Signal;
use qblock_nbd::{Address, ErrorCode};
use serde_json::json;

use crate::support::{
    KillOnDrop, MIB, TIMEOUT, TestCluster, TestVolume, generate_data, wait_until,
};

#[test]
fn listens_on_unix_socket_by_default_and_refuses_unsafe_listeners() {
    let cluster = TestCluster::start("--nodes 3");
    let data = generate_data(1, MIB);
    cluster.create_volume("disk", "1MiB").write_all(0, &data);
    let socket = Address::Unix(cluster.path().join("nbd.sock"));

    let mut command = cluster.create_command("gateway run --threads 1");
    let _gateway = KillOnDrop(command.stderr(Stdio::null()).spawn().unwrap());

    wait_until(|| TestVolume::connect(&socket, "disk").is_ok(), |&is_ready| is_ready);
    cluster.assert_fails("gateway run", "nbd.sock");
    cluster.assert_fails("gateway run --socket second.sock", "another gateway runs in");
    cluster.assert_fails("gateway run --listen 0.0.0.0:0", "--tls-directory");
    cluster.assert_fails("gateway run --listen 127.0.0.1:0 --tls-directory none", "ca-cert.pem");
    TestVolume::connect(&socket, "disk").unwrap().assert_content(0, &data);
}

#[test]
fn explains_why_an_export_is_unavailable() {
    let cluster = TestCluster::start("--nodes 3");
    cluster.run("volume create disk --size 1MiB");

    for (export_name, expected_text) in [
        ("", "no default export"),
        ("missing", "no volume is named \"missing\""),
        ("disk/1234", "is not an attachment ID"),
        ("disk/0000000000001234", "was revoked or never issued"),
        ("disk@missing", "has no snapshot \"missing\""),
    ] {
        let error =
            TestVolume::connect(&cluster.get_gateway_address(0), export_name).err().unwrap();
        assert!(error.to_string().contains(expected_text), "error={error}");
    }
}

#[test]
fn loses_no_byte_when_connections_write_the_same_pages_concurrently() {
    const CONNECTION_COUNT: usize = 4;
    const WRITE_BYTES: usize = 100;
    let cluster = TestCluster::start("--nodes 3");
    let reader = cluster.create_volume("disk", "1MiB");
    let data = &generate_data(1, 2000 * WRITE_BYTES);

    std::thread::scope(|scope| {
        for index in 0..CONNECTION_COUNT {
            let volume = cluster.open_volume(0, "disk");
            let offsets = (index * WRITE_BYTES..data.len()).step_by(CONNECTION_COUNT * WRITE_BYTES);
            scope.spawn(move || {
                volume.run_requests(async |client| {
                    let writes = offsets.map(|offset| {
                        client.write(offset as u64, data.slice(offset..offset + WRITE_BYTES))
                    });
                    try_join_all(writes).await.unwrap();
                });
            });
        }
    });

    reader.assert_content(0, data);
}

#[test]
fn fails_requests_of_old_connection_after_its_volume_name_is_reused() {
    let cluster = TestCluster::start("--nodes 3");
    let old_volume = cluster.create_volume("disk", "1MiB");
    old_volume.write_all(0, &generate_data(1, MIB));

    cluster.run("volume delete disk --yes --force");
    let new_volume = cluster.create_volume("disk", "2MiB");

    let error = old_volume.write(0, &generate_data(2, MIB)).unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Io));
    new_volume.assert_content(0, &vec![0; 2 * MIB]);
}

#[test]
fn accepts_writes_after_reconnect_while_controllers_are_down() {
    let cluster = TestCluster::start("--nodes 3");
    let volumes =
        ["a", "b", "c", "d", "e", "f"].map(|name| (name, cluster.create_volume(name, "1M")));
    let data = generate_data(1, 4096);
    volumes.iter().for_each(|(_, volume)| volume.write_all(0, &data));
    (0..3).for_each(|index| cluster.kill_process(&format!("controller-{index}")));

    let names = volumes.map(|(name, volume)| {
        volume.disconnect();
        name
    });

    for name in names.iter().rev() {
        let volume = cluster.open_volume(0, name);
        volume.write_all(data.len(), &data);
        volume.assert_content(0, &data.repeat(2));
    }
}

#[test]
fn opens_export_once_storage_has_started_after_gateway() {
    let cluster = TestCluster::start("--nodes 3");
    let data = generate_data(1, 4096);
    cluster.create_volume("disk", "1MiB").write_all(0, &data);
    cluster.kill_all_processes();
    cluster.start_process("gateway-0");
    let address = cluster.get_gateway_address(0);

    let guest = std::thread::spawn(move || TestVolume::connect(&address, "disk").unwrap());
    let read_log = || fs::read_to_string(cluster.resolve_path("cluster/gateway-0/log")).unwrap();
    wait_until(read_log, |log| log.contains("NBD client waits for the cluster"));
    cluster.run("cluster up --detach");

    let volume = guest.join().unwrap();
    volume.assert_content(0, &data);
    volume.write_all(0, &data);
}

/// The names spread over the workers, whose count changes at the restart.
#[test]
fn reports_claims_that_killed_gateway_has_opened_without_leader() {
    let cluster = TestCluster::start("--nodes 3");
    let names = ["a", "b", "c", "d", "e", "f"];
    for name in names {
        cluster.run(&format!("volume create {name} --size 1M"));
    }
    let controller_names = ["controller-0", "controller-1", "controller-2"];
    controller_names.iter().for_each(|name| cluster.kill_process(name));
    let _volumes = names.map(|name| cluster.open_volume(0, name));
    cluster.kill_process("gateway-0");
    controller_names.iter().for_each(|name| cluster.start_process(name));

    let _gateway = cluster.start_service("gateway run --cluster cluster/gateway-0 --threads 3");

    for name in names {
        let get_users = || cluster.run_json(&format!("volume info {name}"))["open_on"].take();
        wait_until(get_users, |users| *users == json!(["gateway-0"]));
    }
}

#[test]
fn refuses_stale_guest_after_restart_of_gateway_with_admin_certificate() {
    let cluster = TestCluster::start("--nodes 3");
    let (socket, data) = (Address::Unix(cluster.path().join("nbd.sock")), generate_data(1, 4096));
    let start_gateway = || {
        let gateway = cluster.start_service("gateway run --threads 1");
        wait_until(|| TestVolume::connect(&socket, "quickstart").is_ok(), |&is_ready| is_ready);
        (gateway, TestVolume::connect(&socket, "disk").unwrap())
    };
    cluster.run("volume create disk --size 1M");
    let (gateway, volume) = start_gateway();
    volume.write_all(0, &generate_data(2, 4096));
    drop(gateway);
    let replacement = cluster.open_volume(0, "disk");
    replacement.write_all(0, &data);
    replacement.disconnect();

    let (_gateway, volume) = start_gateway();

    let error = volume.write(0, &generate_data(3, 4096)).unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::NotPermitted));
    volume.assert_content(0, &data);
}

#[test]
fn detaches_open_volume_on_sigterm() {
    let cluster = TestCluster::start("--nodes 3");
    let volume = cluster.create_volume("disk", "1MiB");
    volume.write_all(0, &generate_data(1, MIB));
    assert_eq!(cluster.run_json("volume info disk")["holder"], "gateway-0");

    cluster.send_signal("gateway-0", Signal::TERM);

    wait_until(|| cluster.find_process("gateway-0").is_running(), |&is_running| !is_running);
    assert!(cluster.run_json("volume info disk")["holder"].is_null());
}

#[test]
fn applies_no_write_after_closing_its_connection_on_sigterm() {
    let cluster = TestCluster::start("--nodes 3");
    let volume = cluster.create_volume("disk", "1MiB");
    let signal_majority =
        |signal| ["node-0", "node-1"].iter().for_each(|name| cluster.send_signal(name, signal));
    signal_majority(Signal::STOP);

    // The patch cannot read its base version, so it sends no accept.
    let (result, ()) = volume.run_requests(async |client| {
        let terminate_gateway = async {
            // The reply to this invalid request shows that the gateway has received the write.
            client.read(MIB as u64, 1).await.unwrap_err();
            cluster.send_signal("gateway-0", Signal::TERM);
        };
        join(client.write(0, generate_data(1, 4096)), terminate_gateway).await
    });
    assert_eq!(result.unwrap_err().get_code(), None);
    signal_majority(Signal::CONT);

    wait_until(|| cluster.find_process("gateway-0").is_running(), |&is_running| !is_running);
    cluster.start_process("gateway-0");
    cluster.open_volume(0, "disk").assert_content(0, &[0; 4096]);
}

#[test]
fn notifies_service_manager_once_socket_accepts_connections() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let manager = UnixDatagram::bind(cluster.resolve_path("notify.sock")).unwrap();
    manager.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut command = cluster.create_command("gateway run --socket second.sock");
    let _gateway = KillOnDrop(command.env("NOTIFY_SOCKET", "notify.sock").spawn().unwrap());

    let mut message = [0; 64];
    let length = manager.recv(&mut message).unwrap();

    assert_eq!(&message[..length], b"READY=1\n");
    TestVolume::connect(&Address::Unix(cluster.resolve_path("second.sock")), "quickstart").unwrap();
}
