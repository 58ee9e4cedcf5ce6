//! Large replies, which another thread writes.

use std::future::pending;
use std::sync::mpsc;

use qblock_nbd::{ByteStream, PauseControl, Session, WriteTracker};
use tokio::runtime::Builder;
use tokio::task::{spawn_blocking, yield_now};

use crate::support::raw_client::{CMD_READ, RawClient, encode_request};
use crate::support::test_server::{TestServer, generate_data, run_with_server, wait_until};

/// It exceeds the buffers of every socket.
const READ_BYTES: usize = 12 << 20;

async fn start_large_read(server: &TestServer, client: &mut RawClient) {
    let started_count = server.device.started_read_count.get();
    client.send_bytes(&encode_request(CMD_READ, 0, 0, READ_BYTES as u32)).await;
    wait_until(|| server.device.started_read_count.get() > started_count).await;
}

async fn assert_large_reply(client: &mut RawClient, expected: &[u8]) {
    assert_eq!(client.receive_simple_reply().await, 0);
    assert!(client.receive_bytes(READ_BYTES).await == expected);
}

#[tokio::test]
async fn delivers_large_replies_intact_to_client_that_lets_its_socket_fill() {
    run_with_server(async |server| {
        let expected = generate_data(1, READ_BYTES);
        server.connect_client().await.write(0, expected.clone()).await.unwrap();
        for address in [&server.unix_address, &server.tcp_address] {
            let mut client = RawClient::open_export(address, "disk").await;

            start_large_read(server, &mut client).await;
            start_large_read(server, &mut client).await;

            assert_large_reply(&mut client, &expected).await;
            assert_large_reply(&mut client, &expected).await;
        }
    })
    .await;
}

#[test]
fn pauses_only_after_background_write_and_saves_rest_of_reply() {
    let runtime = Builder::new_current_thread().max_blocking_threads(1).enable_all().build();
    runtime.unwrap().block_on(run_with_server(async |server| {
        let expected = generate_data(1, READ_BYTES);
        server.connect_client().await.write(0, expected.clone()).await.unwrap();
        let mut client = RawClient::open_export(&server.unix_address, "disk").await;
        let (thread_guard, release) = mpsc::channel::<()>();
        spawn_blocking(move || release.recv());
        start_large_read(server, &mut client).await;
        let pause = server.pause.borrow().clone();

        pause.request_pause();
        yield_now().await;

        assert!(!pause.is_paused());
        drop(thread_guard);
        pause.wait_until_paused().await;
        let session = pause.inspect_session(|paused| {
            let (socket, saved) = paused.connection.as_ref().unwrap();
            let socket = socket.as_ref().unwrap().duplicate_stream();
            Session::restore(socket.unwrap(), saved.clone())
        });
        let (mut session, tracker) = (session.unwrap(), WriteTracker::default());
        let successor_pause = PauseControl::new(None);
        tokio::select! {
            result = session.serve(&server.device, &tracker, &successor_pause, pending()) => {
                panic!("the restored session has ended: result={result:?}");
            }
            () = assert_large_reply(&mut client, &expected) => {}
        }
    }));
}
