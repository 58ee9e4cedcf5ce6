use bytes::Bytes;
use qblock_nbd::NbdClient;
use tokio::io::AsyncWriteExt;

use crate::raw_client::{CMD_DISC, RawClient, encode_request, encode_write};
use crate::test_server::{run_with_server, wait_until};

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
    const IN_FLIGHT_LIMIT: usize = 1024;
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
