use qblock_nbd::MAX_PAYLOAD_BYTES;

use crate::support::memory_device::DEVICE_BYTES;
use crate::support::raw_client::{
    CMD_BLOCK_STATUS, CMD_CACHE, CMD_FLAG_FAST_ZERO, CMD_FLUSH, CMD_READ, CMD_TRIM, CMD_WRITE,
    CMD_WRITE_ZEROES, EINVAL, ENOSPC, ENOTSUP, EPERM, RawClient, encode_request, encode_write,
};
use crate::support::test_server::run_with_server;

#[tokio::test]
async fn returns_specified_error_and_continues_after_each_invalid_request() {
    run_with_server(async |server| {
        let mut client = RawClient::open_export(&server.unix_address, "disk").await;
        let cases = [
            (encode_request(CMD_READ, 0, DEVICE_BYTES - 1, 2), EINVAL),
            (encode_request(CMD_READ, 0, u64::MAX, 2), EINVAL),
            (encode_request(CMD_READ, 0, 0, 0), EINVAL),
            (encode_request(CMD_READ, 0, 0, MAX_PAYLOAD_BYTES + 1), EINVAL),
            (encode_request(CMD_READ, 1 << 2, 0, 1), EINVAL),
            (encode_request(CMD_TRIM, 0, DEVICE_BYTES, 1), EINVAL),
            (encode_request(CMD_CACHE, 0, DEVICE_BYTES, 1), EINVAL),
            (encode_request(CMD_WRITE_ZEROES, 0, 0, u32::MAX), ENOSPC),
            (encode_request(CMD_BLOCK_STATUS, 0, 0, 1), EINVAL),
            (encode_request(CMD_FLUSH, 1 << 15, 0, 0), EINVAL),
            (encode_request(99, 0, 0, 1), EINVAL),
            (encode_write(DEVICE_BYTES - 1, b"ab"), ENOSPC),
            (encode_write(0, b""), EINVAL),
            (encode_write(0, &vec![1; MAX_PAYLOAD_BYTES as usize + 1]), EINVAL),
            ([encode_request(CMD_WRITE, 1 << 1, 0, 2), b"ab".to_vec()].concat(), EINVAL),
        ];
        for (index, (request, expected)) in cases.into_iter().enumerate() {
            assert_eq!(client.send_request(&request).await, expected, "index={index}");
        }
        assert_eq!(server.device.started_write_count.get(), 0);
    })
    .await;
}

#[tokio::test]
async fn returns_eperm_for_modification_of_read_only_export() {
    run_with_server(async |server| {
        let mut client = RawClient::open_export(&server.unix_address, "read-only").await;
        assert_eq!(client.send_request(&encode_write(0, b"ab")).await, EPERM);
        assert_eq!(client.send_request(&encode_request(CMD_TRIM, 0, 0, 1)).await, EPERM);
        assert_eq!(client.send_request(&encode_request(CMD_WRITE_ZEROES, 0, 0, 1)).await, EPERM);
    })
    .await;
}

#[tokio::test]
async fn fills_holes_with_zeros_in_simple_read_reply() {
    run_with_server(async |server| {
        let mut client = RawClient::open_export(&server.tcp_address, "disk").await;
        assert_eq!(client.send_request(&encode_write(100_000, b"data")).await, 0);

        assert_eq!(client.send_request(&encode_request(CMD_READ, 1, 0, 300_000)).await, 0);

        let expected = [&vec![0; 100_000][..], b"data", &vec![0; 199_996]].concat();
        assert!(client.receive_bytes(300_000).await == expected);
    })
    .await;
}

#[tokio::test]
async fn closes_only_that_connection_on_invalid_request_magic() {
    run_with_server(async |server| {
        let other_client = server.connect_client().await;
        let mut client = RawClient::open_export(&server.unix_address, "disk").await;

        client.send_bytes(&[0xaa; 28]).await;

        client.assert_closed().await;
        other_client.flush().await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn stops_starting_reads_while_client_receives_no_replies() {
    run_with_server(async |server| {
        let mut client = RawClient::open_export(&server.unix_address, "disk").await;

        client.send_bytes(&encode_request(CMD_READ, 0, 0, MAX_PAYLOAD_BYTES).repeat(100)).await;

        assert_eq!(client.receive_simple_reply().await, 0);
        server.connect_client().await.flush().await.unwrap();
        let read_count = server.device.started_read_count.get();
        assert!(read_count <= 3, "read_count={read_count}");
    })
    .await;
}

#[tokio::test]
async fn refuses_fast_zero_unless_range_covers_whole_block() {
    const BLOCK_BYTES: u32 = 64 << 10;
    run_with_server(async |server| {
        let mut client = RawClient::open_export(&server.unix_address, "disk").await;
        for (offset, length, expected) in [
            (0, BLOCK_BYTES - 1, ENOTSUP),
            (1, 2 * BLOCK_BYTES - 2, ENOTSUP),
            (0, BLOCK_BYTES, 0),
            (1, 2 * BLOCK_BYTES - 1, 0),
        ] {
            let request = encode_request(CMD_WRITE_ZEROES, CMD_FLAG_FAST_ZERO, offset, length);
            let error_number = client.send_request(&request).await;
            assert_eq!(error_number, expected, "offset={offset} length={length}");
        }
    })
    .await;
}
