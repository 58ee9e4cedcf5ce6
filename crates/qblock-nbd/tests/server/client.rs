use bytes::Bytes;
use futures::future::try_join_all;
use qblock_nbd::{ClientError, ErrorCode, Extent, MAX_PAYLOAD_BYTES, NbdClient, RequestError};

use crate::support::memory_device::DEVICE_BYTES;
use crate::support::test_server::{generate_data, run_with_server};

#[tokio::test]
async fn reads_back_pipelined_unaligned_writes_over_tcp_and_unix_sockets() {
    run_with_server(async |server| {
        for (seed, address) in [(0, &server.tcp_address), (1000, &server.unix_address)] {
            let client = NbdClient::connect(address, "disk").await.unwrap();
            assert_eq!((client.size_bytes(), client.is_read_only()), (DEVICE_BYTES, false));
            let verify_write = async |index: u64| {
                let (offset, length) = (index * 200_003, 1 + index as u32 * 661);
                let data = generate_data(seed + index, length as usize);
                client.write(offset, data.clone()).await?;
                assert!(client.read(offset, length).await? == data, "index={index}");
                Ok::<_, ClientError>(())
            };
            try_join_all((0..300).map(verify_write)).await.unwrap();
            client.disconnect().await;
        }
    })
    .await;
}

#[tokio::test]
async fn serves_maximum_payload_and_returns_eoverflow_above_it() {
    run_with_server(async |server| {
        let client = server.connect_client().await;
        let data = generate_data(1, MAX_PAYLOAD_BYTES as usize);

        client.write(1, data.clone()).await.unwrap();

        assert!(client.read(1, MAX_PAYLOAD_BYTES).await.unwrap() == data);
        let error = client.read(1, MAX_PAYLOAD_BYTES + 1).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::Overflow));
    })
    .await;
}

#[tokio::test]
async fn reports_holes_and_reads_zeros_after_trim_and_write_zeroes() {
    run_with_server(async |server| {
        let client = server.connect_client().await;
        client.write(0, vec![7; 65536].into()).await.unwrap();

        client.trim(8192, 4096).await.unwrap();
        client.write_zeroes(12288, 4100).await.unwrap();

        let expected_data = [vec![7; 8192], vec![0; 8196], vec![7; 49148]].concat();
        assert!(client.read(0, 65536).await.unwrap() == expected_data);
        let expected_extents = [(8192, false), (8192, true), (49152, false), (34464, true)]
            .map(|(length, is_hole)| Extent { length, is_hole });
        assert_eq!(client.list_extents(0, 100_000).await.unwrap(), expected_extents);
    })
    .await;
}

#[tokio::test]
async fn returns_code_and_message_of_device_error() {
    run_with_server(async |server| {
        let expected = RequestError::new(ErrorCode::NoSpace, "the device is full");
        server.device.write_error.replace(Some(expected.clone()));

        let result = server.connect_client().await.write(0, Bytes::from("data")).await;

        assert!(matches!(&result, Err(ClientError::Request(error)) if *error == expected));
    })
    .await;
}

#[tokio::test]
async fn fails_every_request_after_server_closes_connection() {
    run_with_server(async |server| {
        let client = server.connect_client().await;

        server.shutdown.cancel();

        for _ in 0..2 {
            let result = client.flush().await;
            assert!(matches!(result, Err(ClientError::Connection(_))), "result={result:?}");
        }
    })
    .await;
}
