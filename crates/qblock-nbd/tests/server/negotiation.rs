use qblock_nbd::{ClientError, NbdClient, Socket, negotiate};
use tokio::net::UnixStream;

use crate::support::memory_device::DEVICE_BYTES;
use crate::support::raw_client::{
    CMD_BLOCK_STATUS, CMD_FLUSH, EINVAL, OPT_ABORT, OPT_EXPORT_NAME, OPT_GO, OPT_INFO, OPT_LIST,
    OPT_LIST_META_CONTEXT, OPT_SET_META_CONTEXT, OPT_STARTTLS, OPT_STRUCTURED_REPLY, REP_ACK,
    REP_ERR_INVALID, REP_ERR_POLICY, REP_ERR_TOO_BIG, REP_ERR_UNKNOWN, REP_ERR_UNSUP,
    REP_META_CONTEXT, REP_SERVER, RawClient, encode_context_query, encode_export_query,
    encode_option, encode_request, encode_string,
};
use crate::support::test_server::run_with_server;

#[tokio::test]
async fn continues_negotiation_after_each_invalid_option() {
    run_with_server(async |server| {
        let mut client = RawClient::connect(&server.unix_address).await;
        let cases = [
            (999, vec![7; 100], REP_ERR_UNSUP),
            (999, vec![7; 1 << 20], REP_ERR_UNSUP),
            (OPT_GO, vec![7; 1 << 20], REP_ERR_TOO_BIG),
            (OPT_GO, vec![], REP_ERR_INVALID),
            (OPT_GO, vec![0xff; 6], REP_ERR_INVALID),
            (OPT_GO, [encode_string(b"disk"), vec![0, 2, 0, 3]].concat(), REP_ERR_INVALID),
            (OPT_GO, encode_export_query(&[0xff, 0xfe]), REP_ERR_INVALID),
            (OPT_GO, encode_export_query(&[b'a'; 4097]), REP_ERR_TOO_BIG),
            (OPT_INFO, encode_export_query(b"missing"), REP_ERR_UNKNOWN),
            (OPT_LIST, vec![0], REP_ERR_INVALID),
            (OPT_STARTTLS, vec![], REP_ERR_POLICY),
            (OPT_STRUCTURED_REPLY, vec![0], REP_ERR_INVALID),
            (OPT_SET_META_CONTEXT, encode_context_query("disk", &[]), REP_ERR_INVALID),
            (OPT_LIST_META_CONTEXT, encode_context_query("missing", &[]), REP_ERR_UNKNOWN),
            (OPT_LIST_META_CONTEXT, [vec![0; 4], vec![0xff; 4]].concat(), REP_ERR_INVALID),
        ];
        for (index, (option, payload, expected)) in cases.into_iter().enumerate() {
            assert_eq!(client.send_option(option, &payload).await, [expected], "index={index}");
        }
        assert_eq!(client.send_option(OPT_LIST, &[]).await, [REP_SERVER, REP_SERVER, REP_ACK]);
        assert_eq!(client.send_option(OPT_ABORT, &[]).await, [REP_ACK]);
        client.assert_closed().await;
    })
    .await;
}

#[tokio::test]
async fn closes_connection_when_handshake_cannot_continue() {
    run_with_server(async |server| {
        RawClient::connect_with_flags(&server.unix_address, 0b111).await.assert_closed().await;
        for message in [
            b"GET / HTTP/1.1\r\n".to_vec(),
            [&b"IHAVEOPT"[..], &OPT_GO.to_be_bytes(), &u32::MAX.to_be_bytes()].concat(),
            encode_option(OPT_EXPORT_NAME, b"missing"),
        ] {
            let mut client = RawClient::connect(&server.unix_address).await;
            client.send_bytes(&message).await;
            client.assert_closed().await;
        }
    })
    .await;
}

#[tokio::test]
async fn pads_export_name_reply_unless_no_zeroes_is_negotiated() {
    run_with_server(async |server| {
        for (client_flags, padding_bytes) in [(0b01, 124), (0b11, 0)] {
            let mut client = RawClient::connect_with_flags(&server.tcp_address, client_flags).await;
            client.send_bytes(&encode_option(OPT_EXPORT_NAME, b"disk")).await;

            let expected =
                [&DEVICE_BYTES.to_be_bytes()[..], &[0x0d, 0x6d], &vec![0; padding_bytes]].concat();
            assert_eq!(client.receive_bytes(expected.len()).await, expected);
            assert_eq!(client.send_request(&encode_request(CMD_FLUSH, 0, 0, 0)).await, 0);
        }
    })
    .await;
}

#[tokio::test]
async fn matches_context_wildcards_only_when_listing() {
    run_with_server(async |server| {
        let mut client = RawClient::connect(&server.unix_address).await;
        client.send_option(OPT_STRUCTURED_REPLY, &[]).await;
        for (option, queries, expected) in [
            (OPT_LIST_META_CONTEXT, &[][..], &[REP_META_CONTEXT, REP_ACK][..]),
            (OPT_LIST_META_CONTEXT, &["base:"], &[REP_META_CONTEXT, REP_ACK]),
            (OPT_LIST_META_CONTEXT, &["qemu:"], &[REP_ACK]),
            (OPT_SET_META_CONTEXT, &[], &[REP_ACK]),
            (OPT_SET_META_CONTEXT, &["base:"], &[REP_ACK]),
            (OPT_SET_META_CONTEXT, &["x:y", "base:allocation"], &[REP_META_CONTEXT, REP_ACK]),
        ] {
            let replies = client.send_option(option, &encode_context_query("disk", queries)).await;
            assert_eq!(replies, expected, "option={option} queries={queries:?}");
        }
    })
    .await;
}

#[tokio::test]
async fn rejects_block_status_when_context_was_selected_for_another_export() {
    run_with_server(async |server| {
        let mut client = RawClient::connect(&server.unix_address).await;
        client.send_option(OPT_STRUCTURED_REPLY, &[]).await;
        let query = encode_context_query("read-only", &["base:allocation"]);
        client.send_option(OPT_SET_META_CONTEXT, &query).await;
        client.select_export("disk").await;

        client.send_bytes(&encode_request(CMD_BLOCK_STATUS, 0, 0, 4096)).await;

        let reply = client.receive_bytes(24).await;
        assert_eq!(reply[..8], [0x66, 0x8e, 0x33, 0xef, 0, 1, 0x80, 1], "a final error chunk");
        assert_eq!(reply[20..], EINVAL.to_be_bytes());
    })
    .await;
}

#[tokio::test]
async fn opens_export_that_appeared_after_context_selection_only_with_new_selection() {
    run_with_server(async |server| {
        let mut client = RawClient::connect(&server.unix_address).await;
        client.send_option(OPT_STRUCTURED_REPLY, &[]).await;
        let query = encode_context_query("disk", &["base:allocation"]);
        server.has_exports.set(false);
        assert_eq!(client.send_option(OPT_SET_META_CONTEXT, &query).await, [REP_ERR_UNKNOWN]);
        server.has_exports.set(true);

        let replies = client.send_option(OPT_GO, &encode_export_query(b"disk")).await;

        assert_eq!(replies, [REP_ERR_UNKNOWN]);
        let replies = client.send_option(OPT_SET_META_CONTEXT, &query).await;
        assert_eq!(replies, [REP_META_CONTEXT, REP_ACK]);
        client.select_export("disk").await;
    })
    .await;
}

#[tokio::test]
async fn reports_server_message_when_connecting_to_unknown_export() {
    run_with_server(async |server| {
        let error = NbdClient::connect(&server.tcp_address, "missing").await.unwrap_err();

        let ClientError::ExportRefused { message, .. } = error else { panic!("error={error:?}") };
        assert_eq!(message, "no export is named \"missing\"");
    })
    .await;
}

#[tokio::test]
async fn reports_no_error_when_client_closes_before_reply_to_abort() {
    run_with_server(async |server| {
        let (server_socket, client_socket) = UnixStream::pair().unwrap();
        let abort_and_close = async {
            let mut client = RawClient { socket: Socket::Right(client_socket) };
            client.receive_bytes(18).await;
            client.send_bytes(&[vec![0, 0, 0, 0b11], encode_option(OPT_ABORT, &[])].concat()).await;
        };

        let (result, ()) =
            tokio::join!(negotiate(Socket::Right(server_socket), server, None), abort_and_close);

        assert!(result.unwrap().is_none());
    })
    .await;
}
