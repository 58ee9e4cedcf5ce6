//! Interoperability with libnbd, QEMU and fio.

use std::fs::File;
use std::os::unix::fs::FileExt;

use qblock_nbd::{ErrorCode, RequestError};
use serde_json::{Value, json};

use crate::support::memory_device::DEVICE_BYTES;
use crate::support::test_server::{generate_data, run_with_server};

#[tokio::test]
#[ignore = "requires nbdinfo"]
async fn reports_exports_and_capabilities_to_nbdinfo() {
    run_with_server(async |server| {
        let arguments = ["--list", "--json", &server.format_uri("")];
        let output = server.run_program("nbdinfo", &arguments).await.unwrap();

        let exports = &serde_json::from_str::<Value>(&output).unwrap()["exports"];
        for capability in ["cache", "df", "fast_zero", "flush", "fua", "multi_conn", "trim", "zero"]
        {
            assert_eq!(exports[0][format!("can_{capability}")], true, "capability={capability}");
        }
        assert_eq!(exports[0]["contexts"], json!(["base:allocation"]));
        assert_eq!(exports[0]["export-size"], DEVICE_BYTES);
        assert_eq!(exports[0]["block_size_minimum"], 1);
        assert_eq!(exports[0]["block_size_maximum"], 2 << 20);
        assert_eq!(exports[1]["is_read_only"], true);
    })
    .await;
}

#[tokio::test]
#[ignore = "requires qemu-img and nbdcopy"]
async fn preserves_sparse_image_through_qemu_img_and_nbdcopy() {
    run_with_server(async |server| {
        let image = File::create(server.resolve_path("input.raw")).unwrap();
        image.set_len(DEVICE_BYTES).unwrap();
        image.write_all_at(&generate_data(1, 5 << 20), 3 << 20).unwrap();
        let uri = server.format_uri("disk");

        let arguments = ["convert", "-n", "-f", "raw", "-O", "raw", "input.raw", &uri];
        server.run_program("qemu-img", &arguments).await.unwrap();
        server.run_program("nbdcopy", &[&uri, "output.raw"]).await.unwrap();

        server.run_program("qemu-img", &["compare", "input.raw", &uri]).await.unwrap();
        server.run_program("cmp", &["input.raw", "output.raw"]).await.unwrap();
        let map = server.run_program("qemu-img", &["map", "--output=json", &uri]).await.unwrap();
        let extents: Vec<Value> = serde_json::from_str(&map).unwrap();
        let extents: Value =
            extents.iter().map(|extent| json!([extent["length"], extent["data"]])).collect();
        assert_eq!(extents, json!([[3 << 20, false], [5 << 20, true], [56 << 20, false]]));
    })
    .await;
}

#[tokio::test]
#[ignore = "requires qemu-io"]
async fn delivers_enospc_to_qemu_when_error_message_is_long() {
    run_with_server(async |server| {
        let error = RequestError::new(ErrorCode::NoSpace, "é".repeat(5000));
        server.device.write_error.replace(Some(error));

        let arguments = ["-f", "raw", "-c", "write 0 4k", &server.format_uri("disk")];
        let output = server.run_program("qemu-io", &arguments).await.unwrap_err();

        assert!(output.contains("No space left on device"), "output={output}");
    })
    .await;
}

#[tokio::test]
#[ignore = "requires fio"]
async fn passes_fio_verification_with_mixed_request_sizes() {
    run_with_server(async |server| {
        let arguments = format!(
            "--name=verify --ioengine=nbd --uri={} --rw=randwrite --bsrange=512-256k \
             --iodepth=32 --size=64m --verify=crc32c --verify_fatal=1",
            server.format_uri("disk")
        );
        server.run_program("fio", &arguments.split(' ').collect::<Vec<_>>()).await.unwrap();
        assert!(server.device.started_read_count.get() > 100);
    })
    .await;
}

#[tokio::test]
#[ignore = "requires python3-libnbd"]
async fn passes_libnbd_checks_of_flags_and_error_codes() {
    run_with_server(async |server| {
        let arguments = ["-c", include_str!("libnbd_checks.py"), &server.format_uri("disk")];
        // Distribution packages install the bindings for the system interpreter only.
        server.run_program("/usr/bin/python3", &arguments).await.unwrap();
    })
    .await;
}

#[tokio::test]
#[ignore = "requires qemu-img and nbdcopy"]
async fn preserves_image_while_new_writers_cause_probes_of_tcp_connection() {
    run_with_server(async |server| {
        let uri = format!("nbd://{}/disk", server.tcp_address);
        let qemu_arguments = ["convert", "-n", "-W", "-f", "raw", "-O", "raw", "input.raw", &uri];
        for (seed, program, arguments) in
            [(1, "qemu-img", &qemu_arguments[..]), (2, "nbdcopy", &["input.raw", &uri])]
        {
            let data = generate_data(seed, 32 << 20);
            std::fs::write(server.resolve_path("input.raw"), &data).unwrap();
            let connect_writers = async {
                loop {
                    server.connect_client().await.trim(DEVICE_BYTES - 1, 1).await.unwrap();
                }
            };

            tokio::select! {
                result = server.run_program(program, arguments) => result.unwrap(),
                output = connect_writers => output,
            };

            let actual = server.connect_client().await.read(0, 32 << 20).await.unwrap();
            assert!(actual == data, "program={program}");
        }
    })
    .await;
}
