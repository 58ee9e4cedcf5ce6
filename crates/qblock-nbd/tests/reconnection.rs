//! Ordering of requests across a client's closed and new connections.
//!
//! No test in this executable may start a process. Until its `exec`, a child holds a duplicate of
//! every descriptor, so a socket that another test drops would stay open.

pub mod support;

use std::io::{ErrorKind, Write};
use std::time::Duration;

use bytes::Bytes;
use qblock_nbd::NbdClient;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::either::Either;

use crate::support::raw_client::{
    CMD_DISC, CMD_FLUSH, EIO, OPT_INFO, OPT_LIST, RawClient, encode_export_query, encode_request,
    encode_write,
};
use crate::support::test_server::{run_with_server, wait_until};

const IN_FLIGHT_LIMIT: usize = 1024;

#[tokio::test]
async fn delays_new_connection_until_earlier_writes_finish() {
    run_with_server(async |server| {
        let other_client = server.connect_client().await;
        other_client.flush().await.unwrap();
        let suspension = server.device.suspend_writes().await;
        let mut old_client = RawClient::open_export(&server.unix_address, "disk").await;
        old_client.send_bytes(&encode_write(0, b"old")).await;
        wait_until(|| server.device.started_write_count.get() == 1).await;
        drop(old_client);

        let mut new_client = RawClient::open_export(&server.unix_address, "disk").await;
        new_client.send_bytes(&encode_write(0, b"new")).await;
        for _ in 0..100 {
            other_client.flush().await.unwrap();
        }

        assert_eq!(server.device.started_write_count.get(), 1);
        drop(suspension);
        assert_eq!(new_client.receive_simple_reply().await, 0);
        assert_eq!(other_client.read(0, 3).await.unwrap(), "new");
    })
    .await;
}

#[tokio::test]
async fn discards_unread_writes_of_connection_closed_without_disconnect_command() {
    for is_tcp in [false, true] {
        run_with_server(async |server| {
            let address = if is_tcp { &server.tcp_address } else { &server.unix_address };
            let suspension = server.device.suspend_writes().await;
            let mut old_client = RawClient::open_export(address, "disk").await;
            old_client.send_bytes(&encode_write(0, b"old").repeat(IN_FLIGHT_LIMIT + 10)).await;
            wait_until(|| server.device.started_write_count.get() == IN_FLIGHT_LIMIT).await;
            // Replies can still be sent, so only the hangup check can stop the remaining writes.
            old_client.socket.shutdown().await.unwrap();

            let new_client = NbdClient::connect(address, "disk").await.unwrap();
            drop(suspension);
            new_client.write(0, Bytes::from("new")).await.unwrap();

            old_client.receive_bytes(16 * IN_FLIGHT_LIMIT).await;
            old_client.assert_closed().await;
            assert_eq!(server.device.started_write_count.get(), IN_FLIGHT_LIMIT + 1);
            assert_eq!(new_client.read(0, 3).await.unwrap(), "new");
        })
        .await;
    }
}

#[tokio::test]
async fn completes_writes_that_precede_disconnect_command_and_hangup() {
    run_with_server(async |server| {
        let mut client = RawClient::open_export(&server.unix_address, "disk").await;
        let requests =
            [encode_write(0, b"ab"), encode_write(2, b"cd"), encode_request(CMD_DISC, 0, 0, 0)];

        client.send_bytes(&requests.concat()).await;
        client.socket.shutdown().await.unwrap();

        assert_eq!(client.receive_simple_reply().await, 0);
        assert_eq!(client.receive_simple_reply().await, 0);
        client.assert_closed().await;
        assert_eq!(server.connect_client().await.read(0, 4).await.unwrap(), "abcd");
    })
    .await;
}

#[tokio::test]
async fn applies_nothing_when_write_payload_is_truncated() {
    run_with_server(async |server| {
        let mut client = RawClient::open_export(&server.unix_address, "disk").await;

        client.send_bytes(&encode_write(0, &[1; 8192])[..5000]).await;
        client.socket.shutdown().await.unwrap();

        client.assert_closed().await;
        assert_eq!(server.device.started_write_count.get(), 0);
    })
    .await;
}

#[tokio::test]
async fn answers_started_write_and_no_later_one_on_shutdown() {
    run_with_server(async |server| {
        let suspension = server.device.suspend_writes().await;
        let mut client = RawClient::open_export(&server.unix_address, "disk").await;
        client.send_bytes(&encode_write(0, b"started")).await;
        wait_until(|| server.device.started_write_count.get() == 1).await;

        server.shutdown.cancel();
        client.send_bytes(&encode_write(0, b"late")).await;
        drop(suspension);

        assert_eq!(client.receive_simple_reply().await, 0);
        client.assert_closed().await;
        assert_eq!(server.device.started_write_count.get(), 1);
    })
    .await;
}

#[tokio::test]
async fn serves_new_connection_while_write_of_open_connection_waits() {
    run_with_server(async |server| {
        let _suspension = server.device.suspend_writes().await;
        let mut writer = RawClient::open_export(&server.unix_address, "disk").await;
        writer.send_bytes(&encode_write(0, b"new")).await;
        wait_until(|| server.device.started_write_count.get() == 1).await;

        let reader = server.connect_client().await;

        assert_eq!(reader.read(0, 3).await.unwrap(), [0; 3][..]);
        reader.trim(3, 1).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn delays_read_until_overlapping_write_of_closed_connection_finishes() {
    run_with_server(async |server| {
        let suspension = server.device.suspend_writes().await;
        let mut old_client = RawClient::open_export(&server.unix_address, "disk").await;
        old_client.send_bytes(&encode_write(0, b"old")).await;
        wait_until(|| server.device.started_write_count.get() == 1).await;
        drop(old_client);

        let reader = NbdClient::connect(&server.unix_address, "disk").await.unwrap();
        let (data, ()) = tokio::join!(biased; reader.read(0, 3), async {
            reader.read(3, 1).await.unwrap();
            drop(suspension);
        });

        assert_eq!(data.unwrap(), "old");
    })
    .await;
}

#[tokio::test]
async fn discards_write_of_closed_tcp_connection_whose_fin_is_behind_unsent_data() {
    run_with_server(async |server| {
        let mut old_client = RawClient::open_export(&server.tcp_address, "disk").await;
        assert_eq!(old_client.send_request(&encode_write(0, b"one")).await, 0);
        let new_client = NbdClient::connect(&server.tcp_address, "disk").await.unwrap();
        new_client.write(0, Bytes::from("new")).await.unwrap();

        // The server shares this thread, so it reads these bytes only after the close, as if the
        // network had delayed them. They exceed its receive window, which holds back the FIN.
        let Either::Left(socket) = old_client.socket else { panic!("expected a TCP socket") };
        let mut socket = socket.into_std().unwrap();
        let requests = [encode_write(0, b"old"), encode_write(4096, &vec![1; 32 << 20])].concat();
        assert_eq!(socket.write_all(&requests).unwrap_err().kind(), ErrorKind::WouldBlock);
        drop(socket);
        for _ in 0..100 {
            new_client.flush().await.unwrap();
        }

        assert_eq!(new_client.read(0, 3).await.unwrap(), "new");
    })
    .await;
}

#[tokio::test]
async fn serves_open_tcp_connection_after_each_probe() {
    run_with_server(async |server| {
        let old_client = NbdClient::connect(&server.tcp_address, "disk").await.unwrap();
        let mut simple_client = RawClient::open_export(&server.tcp_address, "disk").await;
        let suspension = server.device.suspend_writes().await;
        let mut writes = JoinSet::new();
        // Each probe takes one of the four bytes of a reply's magic, so the fifth needs a reply.
        for offset in 0..5 {
            server.connect_client().await.trim(4096, 1).await.unwrap();
            let client = old_client.clone();
            writes.spawn(async move { client.write(offset, Bytes::from("x")).await.unwrap() });
            wait_until(|| server.device.started_write_count.get() > offset.min(3) as usize).await;
        }
        drop(suspension);

        writes.join_all().await;
        assert_eq!(simple_client.send_request(&encode_write(5, b"y")).await, 0);
        assert_eq!(old_client.read(0, 6).await.unwrap(), "xxxxxy");
    })
    .await;
}

#[tokio::test]
async fn stamps_writes_before_they_wait_in_socket_or_for_earlier_connection() {
    run_with_server(async |server| {
        let (device, write_count) = (&server.device, IN_FLIGHT_LIMIT + 10);
        let suspension = device.suspend_writes().await;
        let mut first = RawClient::open_export(&server.unix_address, "disk").await;
        first.send_bytes(&encode_write(0, b"old").repeat(write_count)).await;
        wait_until(|| device.started_write_count.get() == IN_FLIGHT_LIMIT).await;
        let mut second = RawClient::open_export(&server.unix_address, "disk").await;
        second.send_bytes(&encode_write(0, b"old")).await;
        assert_eq!(second.send_request(&encode_request(CMD_FLUSH, 0, 0, 0)).await, 0);

        device.epoch.set(1);
        drop(suspension);
        first.receive_bytes(16 * write_count).await;
        second.receive_simple_reply().await;
        first.send_request(&encode_write(0, b"new")).await;

        assert_eq!(*device.write_stamps.borrow(), [vec![0; write_count + 1], vec![1]].concat());
    })
    .await;
}

#[tokio::test]
async fn abandons_writes_in_flight_when_client_closes_without_disconnect_command() {
    for (is_tcp, write_count) in
        [(false, 1), (false, IN_FLIGHT_LIMIT + 10), (true, IN_FLIGHT_LIMIT + 10)]
    {
        run_with_server(async |server| {
            let address = if is_tcp { &server.tcp_address } else { &server.unix_address };
            let _suspension = server.device.suspend_writes().await;
            let mut client = RawClient::open_export(address, "disk").await;
            client.send_bytes(&encode_write(0, b"old").repeat(write_count)).await;
            let started_count = write_count.min(IN_FLIGHT_LIMIT);
            wait_until(|| server.device.started_write_count.get() == started_count).await;
            assert!(!server.device.has_abandoned_writes.get());

            drop(client);

            wait_until(|| server.device.has_abandoned_writes.get()).await;
        })
        .await;
    }
}

#[tokio::test]
async fn completes_writes_before_disconnect_command_of_client_that_reads_no_reply() {
    for is_tcp in [false, true] {
        run_with_server(async |server| {
            let address = if is_tcp { &server.tcp_address } else { &server.unix_address };
            let write_count = 3 * IN_FLIGHT_LIMIT;
            let suspension = server.device.suspend_writes().await;
            let mut client = RawClient::open_export(address, "disk").await;
            let writes = (0..write_count as u64).flat_map(|offset| encode_write(offset, b"x"));
            client.send_bytes(&Vec::from_iter(writes.chain(encode_request(CMD_DISC, 0, 0, 0)))).await;
            wait_until(|| server.device.started_write_count.get() == IN_FLIGHT_LIMIT).await;

            drop(client);
            let new_client = server.connect_client().await;
            let last_offset = write_count as u64 - 1;
            let (result, ()) = tokio::join!(biased; new_client.write(last_offset, "y".into()), async {
                sleep(Duration::from_millis(50)).await;
                assert!(!server.device.has_abandoned_writes.get());
                drop(suspension);
            });

            result.unwrap();
            let data = new_client.read(0, write_count as u32).await.unwrap();
            assert_eq!(data, "x".repeat(write_count - 1) + "y");
        })
        .await;
    }
}

#[tokio::test]
async fn discards_write_of_closed_tcp_connection_that_arrives_with_disconnect_command_after_newer_write()
 {
    run_with_server(async |server| {
        let mut old_client = RawClient::open_export(&server.tcp_address, "disk").await;
        let new_client = NbdClient::connect(&server.tcp_address, "disk").await.unwrap();
        new_client.write(0, Bytes::from("new")).await.unwrap();

        old_client
            .send_bytes(&[encode_write(0, b"old"), encode_request(CMD_DISC, 0, 0, 0)].concat())
            .await;
        old_client.socket.shutdown().await.unwrap();

        assert_eq!(old_client.receive_simple_reply().await, EIO);
        old_client.assert_closed().await;
        assert_eq!(new_client.read(0, 3).await.unwrap(), "new");
    })
    .await;
}

#[tokio::test]
async fn closes_replaceable_connection_without_applying_write_that_overlaps_newer_connection() {
    for (is_tcp, has_id) in [(true, false), (true, true), (false, false), (false, true)] {
        run_with_server(async |server| {
            let address = if is_tcp { &server.tcp_address } else { &server.unix_address };
            // Like a proxy, this socket stays open after the new connection has started.
            let mut old_client = match has_id {
                true => RawClient::open_export(address, "disk/id").await,
                false => RawClient::open_as_qemu(address, "disk").await,
            };
            assert_eq!(old_client.send_request(&encode_write(3, b"one")).await, 0);
            let new_client = server.connect_client().await;
            new_client.write(3, Bytes::from("new")).await.unwrap();
            assert_eq!(old_client.send_request(&encode_write(0, b"one")).await, 0);

            old_client.send_bytes(&encode_write(2, b"two")).await;

            old_client.assert_closed().await;
            assert_eq!(new_client.read(0, 6).await.unwrap(), "onenew");
            wait_until(|| *server.losses.borrow() == [true]).await;
        })
        .await;
    }
}

#[tokio::test]
async fn serves_newer_replaceable_connection_after_write_of_older_one() {
    run_with_server(async |server| {
        let mut old_client = RawClient::open_as_qemu(&server.tcp_address, "disk").await;
        assert_eq!(old_client.send_request(&encode_write(0, b"old")).await, 0);
        let mut new_client = RawClient::open_as_qemu(&server.tcp_address, "disk").await;

        assert_eq!(old_client.send_request(&encode_write(0, b"old")).await, 0);
        assert_eq!(new_client.send_request(&encode_write(0, b"new")).await, 0);

        assert_eq!(server.connect_client().await.read(0, 3).await.unwrap(), "new");
    })
    .await;
}

#[tokio::test]
async fn loses_client_that_closes_without_disconnect_command_only_if_it_can_reconnect() {
    let cases = ["qemu", "nbd-client", "fio"].map(|name| [(name, false), (name, true)]);
    for (name, sends_disconnect) in cases.concat() {
        run_with_server(async |server| {
            let mut client = match name {
                "qemu" => RawClient::open_as_qemu(&server.tcp_address, "disk").await,
                "nbd-client" => RawClient::open_export(&server.tcp_address, "disk").await,
                _ => RawClient::open_as_fio(&server.tcp_address, "disk").await,
            };
            if sends_disconnect {
                client.send_bytes(&encode_request(CMD_DISC, 0, 0, 0)).await;
            }

            drop(client);

            wait_until(|| !server.losses.borrow().is_empty()).await;
            assert_eq!(
                *server.losses.borrow(),
                [name != "fio" && !sends_disconnect],
                "name={name}"
            );
        })
        .await;
    }
}

#[tokio::test]
async fn loses_no_client_whose_loopback_connection_is_reset_but_each_one_at_shutdown() {
    run_with_server(async |server| {
        let mut client = RawClient::open_as_fio(&server.tcp_address, "disk").await;
        client.send_bytes(&encode_write(0, b"x")).await;
        // A close with unread input sends a reset.
        client.socket.read_u8().await.unwrap();
        drop(client);
        wait_until(|| server.losses.borrow().len() == 1).await;
        let _client = RawClient::open_as_fio(&server.unix_address, "disk").await;

        server.shutdown.cancel();

        wait_until(|| server.losses.borrow().len() == 2).await;
        assert_eq!(*server.losses.borrow(), [false, true]);
    })
    .await;
}

#[tokio::test]
async fn opens_export_only_for_option_that_selects_it() {
    run_with_server(async |server| {
        let mut client = RawClient::connect(&server.unix_address).await;
        client.send_option(OPT_LIST, &[]).await;
        client.send_option(OPT_INFO, &encode_export_query(b"disk")).await;
        assert_eq!(server.open_count.get(), 0);

        RawClient::open_as_qemu(&server.unix_address, "disk").await;

        assert_eq!(server.open_count.get(), 1);
    })
    .await;
}

#[tokio::test]
async fn serves_read_while_overlapping_write_of_open_connection_waits_at_its_limit() {
    run_with_server(async |server| {
        let _suspension = server.device.suspend_writes().await;
        let mut writer = RawClient::open_export(&server.unix_address, "disk").await;
        writer.send_bytes(&encode_write(0, b"new").repeat(IN_FLIGHT_LIMIT + 10)).await;
        wait_until(|| server.device.started_write_count.get() == IN_FLIGHT_LIMIT).await;

        assert_eq!(server.connect_client().await.read(0, 3).await.unwrap(), [0; 3][..]);
    })
    .await;
}

#[tokio::test]
async fn applies_writes_before_disconnect_command_that_overlap_no_newer_write() {
    run_with_server(async |server| {
        let mut old_client = RawClient::open_export(&server.tcp_address, "disk").await;
        let new_client = NbdClient::connect(&server.tcp_address, "disk").await.unwrap();
        new_client.write(3, Bytes::from("new")).await.unwrap();

        let writes = [0, 3, 6].map(|offset| encode_write(offset, b"old")).concat();
        old_client.send_bytes(&[writes, encode_request(CMD_DISC, 0, 0, 0)].concat()).await;
        old_client.socket.shutdown().await.unwrap();
        tokio::io::copy(&mut old_client.socket, &mut tokio::io::sink()).await.unwrap();

        assert_eq!(new_client.read(0, 9).await.unwrap(), "oldnewold");
    })
    .await;
}

#[tokio::test]
async fn keeps_newer_write_when_proxy_acknowledges_first_probe_and_then_closes() {
    run_with_server(async |server| {
        let mut proxy = RawClient::open_export(&server.tcp_address, "disk").await;
        let new_client = server.connect_client().await;
        new_client.write(0, Bytes::from("new")).await.unwrap();
        assert_eq!(proxy.send_request(&encode_write(3, b"one")).await, 0);

        let writes = [0, 6].map(|offset| encode_write(offset, b"old")).concat();
        proxy.send_bytes(&[writes, encode_request(CMD_DISC, 0, 0, 0)].concat()).await;
        proxy.socket.read_u8().await.unwrap();
        drop(proxy);
        wait_until(|| server.device.started_write_count.get() >= 3).await;

        assert_eq!(server.connect_client().await.read(0, 9).await.unwrap(), "newoneold");
    })
    .await;
}
