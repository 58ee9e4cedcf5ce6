//! `volume import` and `volume export`.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::{ChildStdout, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use rustix::pty::{OpenptFlags, openpt};
use serde_json::json;

use crate::support::{KillOnDrop, MIB, TestCluster, TestVolume, generate_data, wait_until};

/// Returns an import of `name` that has attached its volume and waits for more input.
fn start_stalled_import(cluster: &TestCluster, name: &str) -> KillOnDrop {
    let mut command = cluster.create_command(&format!("volume import {name} - --unknown-size"));
    let import = KillOnDrop(command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
    import.0.stdin.as_ref().unwrap().write_all(&generate_data(1, 4 * MIB)).unwrap();
    import
}

/// Returns an export of `name` whose pipe is full, with the output after its first byte.
fn start_stalled_export(cluster: &TestCluster, name: &str) -> (KillOnDrop, ChildStdout) {
    let terminal = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC).unwrap();
    let mut command = cluster.create_command(&format!("volume export {name} -"));
    // Nothing reads the terminal, so it must get no progress bar.
    command.env("TERM", "dumb").stderr(terminal);
    let mut export = KillOnDrop(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut output = export.0.stdout.take().unwrap();
    output.read_exact(&mut [0]).unwrap();
    (export, output)
}

#[test]
fn stores_and_exports_only_nonzero_blocks_of_sparse_terabyte_image() {
    const SIZE_BYTES: u64 = 1 << 40;
    let cluster = TestCluster::start("--nodes 3");
    let input = File::create(cluster.resolve_path("input.raw")).unwrap();
    input.set_len(SIZE_BYTES).unwrap();
    input.write_all_at(&vec![0; 8 * MIB], 0).unwrap();
    let offsets = [100, 5 << 20, (700 << 30) + 100, SIZE_BYTES - (5 << 20)];
    for offset in offsets {
        input.write_all_at(&generate_data(offset, 100_000), offset).unwrap();
    }

    cluster.run("volume import disk input.raw");
    cluster.run("volume export disk output.raw");

    assert_eq!(cluster.wait_until_replicated()["block_count"], 8);
    let output = File::open(cluster.resolve_path("output.raw")).unwrap();
    let metadata = output.metadata().unwrap();
    assert_eq!(metadata.len(), SIZE_BYTES);
    assert!(metadata.blocks() * 512 <= MIB as u64, "metadata={metadata:?}");
    for offset in offsets {
        let mut actual = vec![0; 100_000];
        output.read_exact_at(&mut actual, offset).unwrap();
        assert!(actual == generate_data(offset, 100_000), "offset={offset}");
    }
}

#[test]
fn preserves_exact_size_and_content_through_pipes() {
    let cluster = TestCluster::start("--nodes 3");
    let image = [&generate_data(1, 40 * MIB + 1)[..], &vec![0; 3 * MIB + 5]].concat();
    fs::write(cluster.resolve_path("input.raw"), &image).unwrap();

    cluster.run_script(
        "cat input.raw | $QBLOCK volume import disk - --unknown-size
         $QBLOCK snapshot create disk@monday
         $QBLOCK volume export disk@monday - | cmp input.raw -",
    );

    let volume = cluster.open_volume(0, "disk");
    assert_eq!(volume.size_bytes(), image.len().next_multiple_of(512) as u64);
    volume.assert_content(0, &image);
}

#[test]
fn leaves_no_volume_when_import_fails() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    fs::write(cluster.resolve_path("disk.qcow2"), b"QFI\xfb\0\0\0\x03").unwrap();
    fs::write(cluster.resolve_path("empty.raw"), b"").unwrap();
    fs::write(cluster.resolve_path("large.raw"), generate_data(1, 80 * MIB)).unwrap();

    cluster.assert_fails("volume import disk disk.qcow2", "qemu-img convert");
    cluster.assert_fails("volume import disk empty.raw", "is empty");
    cluster.assert_fails("volume import disk missing.raw", "missing.raw");
    cluster.assert_fails("volume import disk large.raw", "out of space");
    let output = cluster.run_script("! echo data | $QBLOCK volume import disk - --size 1M 2>&1");
    let unsized_output = cluster.run_script("! echo data | $QBLOCK volume import disk - 2>&1");

    assert!(unsized_output.contains("with --size"), "unsized_output={unsized_output}");
    assert!(output.contains("has 5 bytes, but 1048576 bytes were expected"), "output={output}");
    cluster.assert_fails("volume info disk", "no volume is named");
}

#[test]
fn refuses_real_archives_but_imports_real_filesystem() {
    let cluster = TestCluster::start("--nodes 3");
    cluster.run_script(
        "truncate --size 8M disk.raw
         /usr/sbin/mkfs.ext4 -q disk.raw
         ar rc disk.a disk.raw
         xz --format=lzma --lzma1=lc=0,lp=2,pb=0 --stdout disk.raw > properties.lzma
         xz --format=lzma --lzma1=lc=4,dict=5000 --stdout disk.raw > dictionary.lzma",
    );

    cluster.assert_fails("volume import disk disk.a", "ar p ./disk.a |");
    for file in ["properties.lzma", "dictionary.lzma"] {
        cluster.assert_fails(&format!("volume import disk {file}"), "xz --format=lzma -dc");
    }

    cluster.run_script(
        "$QBLOCK volume import disk disk.raw
         $QBLOCK volume import archive disk.a --raw
         ar p disk.a | $QBLOCK volume import unpacked - --size 8M
         $QBLOCK volume export unpacked - | cmp disk.raw -",
    );
}

#[test]
fn overwrites_neither_volume_nor_file_by_default() {
    let cluster = TestCluster::start("--nodes 3");
    let path = cluster.resolve_path("disk.raw");
    fs::write(&path, "first").unwrap();
    cluster.run("volume import disk disk.raw");
    fs::write(&path, "second").unwrap();

    cluster.assert_fails("volume import disk disk.raw", "already exists");
    cluster.assert_fails("volume export disk disk.raw", "--force");

    assert_eq!(fs::read_to_string(&path).unwrap(), "second");
    cluster.run("volume export disk disk.raw --force");
    assert_eq!(fs::read_to_string(&path).unwrap(), "first");
}

#[test]
fn deletes_volume_when_import_is_interrupted() {
    let cluster = TestCluster::start("--nodes 3");
    let mut import = start_stalled_import(&cluster, "disk");

    kill_process(Pid::from_child(&import.0), Signal::INT).unwrap();

    // This also closes the pipe, as an interrupt of the whole pipeline does.
    assert_eq!(import.0.wait().unwrap().code(), Some(1));
    cluster.assert_fails("volume info disk", "no volume is named");
}

#[test]
fn hides_volume_of_killed_import_and_replaces_it_on_retry() {
    let cluster = TestCluster::start("--nodes 3");
    let image = [&vec![0; MIB][..], &generate_data(2, MIB)].concat();
    fs::write(cluster.resolve_path("input.raw"), &image).unwrap();
    let import = start_stalled_import(&cluster, "disk");
    cluster.assert_fails("volume import disk input.raw", "another import");
    cluster.assert_fails("volume resize disk --size 1GiB", "is unfinished");

    drop(import);

    assert!(TestVolume::connect(&cluster.get_gateway_address(0), "disk").is_err());
    cluster.assert_fails("volume export disk output.raw", "unfinished");
    assert!(cluster.run_json("volume info disk")["size_bytes"].is_null());
    cluster.run("volume import disk input.raw");
    cluster.open_volume(0, "disk").assert_content(0, &image);
}

#[test]
fn exports_one_point_in_time_while_attached_volume_is_overwritten() {
    let cluster = TestCluster::start("--nodes 3");
    let volume = cluster.create_volume("disk", "64MiB");
    let expected = generate_data(1, 64 * MIB);
    volume.write_all(0, &expected);
    let (mut export, mut output) = start_stalled_export(&cluster, "disk");

    volume.write_all(60 * MIB, &generate_data(2, 4 * MIB));

    let mut actual = Vec::new();
    output.read_to_end(&mut actual).unwrap();
    assert!(export.0.wait().unwrap().success());
    assert!(actual == expected[1..]);
    assert_eq!(cluster.run_json("volume info disk")["snapshots"], json!([]));
}

#[test]
fn exports_multi_attach_volume_whose_guest_does_not_hold_it_at_start() {
    let cluster = TestCluster::start("--nodes 3");
    cluster.run("volume create disk --size 8MiB --multi-attach");
    let attachment = cluster.run_json("volume attach disk --gateway gateway-0");
    let export_name = attachment["export_name"].as_str().unwrap();
    let (volume, expected) = (cluster.open_volume(0, export_name), generate_data(1, 8 * MIB));
    volume.write_all(0, &expected);
    volume.disconnect();
    wait_until(|| cluster.run_json("volume info disk"), |info| info["holder"].is_null());
    let (mut export, mut output) = start_stalled_export(&cluster, "disk");

    cluster.open_volume(0, export_name).write_all(7 * MIB, &generate_data(2, MIB));

    let mut actual = Vec::new();
    output.read_to_end(&mut actual).unwrap();
    assert!(export.0.wait().unwrap().success());
    assert!(actual == expected[1..]);
}

#[test]
fn fails_export_when_detached_volume_is_written_meanwhile() {
    let cluster = TestCluster::start("--nodes 3");
    fs::write(cluster.resolve_path("input.raw"), generate_data(1, 8 * MIB)).unwrap();
    cluster.run("volume import disk input.raw");
    let (mut export, mut output) = start_stalled_export(&cluster, "disk");

    cluster.open_volume(0, "disk").write_all(0, &generate_data(2, MIB));

    output.read_to_end(&mut Vec::new()).unwrap();
    assert_eq!(export.0.wait().unwrap().code(), Some(1));
}

#[test]
fn deletes_temporary_snapshot_when_terminal_of_export_hangs_up() {
    let cluster = TestCluster::start("--nodes 3");
    let volume = cluster.create_volume("disk", "8MiB");
    volume.write_all(0, &generate_data(1, 8 * MIB));
    let (mut export, _output) = start_stalled_export(&cluster, "disk");

    kill_process(Pid::from_child(&export.0), Signal::HUP).unwrap();

    assert_eq!(export.0.wait().unwrap().code(), Some(1));
    assert_eq!(cluster.run_json("volume info disk")["snapshots"], json!([]));
}

/// Returns a cluster with the detached volume `disk` of 8 MiB.
fn start_cluster_with_imported_volume() -> TestCluster {
    let cluster = TestCluster::start("--nodes 3");
    fs::write(cluster.resolve_path("input.raw"), generate_data(1, 8 * MIB)).unwrap();
    cluster.run("volume import disk input.raw");
    cluster
}

#[test]
fn leaves_stream_incomplete_when_volume_is_written_during_export() {
    let cluster = start_cluster_with_imported_volume();
    let (mut export, mut output) = start_stalled_export(&cluster, "disk");

    cluster.open_volume(0, "disk").write_all(0, &generate_data(2, MIB));

    let received_bytes = 1 + output.read_to_end(&mut Vec::new()).unwrap();
    assert!(!export.0.wait().unwrap().success());
    assert!(received_bytes < 8 * MIB, "received_bytes={received_bytes}");
}

#[test]
fn exports_idle_volume_across_snapshots_but_not_across_revert() {
    let cluster = start_cluster_with_imported_volume();
    let (mut export, mut output) = start_stalled_export(&cluster, "disk");

    cluster.run("snapshot create disk@first");
    cluster.run("snapshot create disk@second");
    cluster.run("snapshot delete disk@first --yes");

    let mut actual = Vec::new();
    output.read_to_end(&mut actual).unwrap();
    assert!(export.0.wait().unwrap().success());
    assert!(actual == generate_data(1, 8 * MIB)[1..]);

    let (mut export, mut output) = start_stalled_export(&cluster, "disk");
    cluster.run("snapshot revert disk@second --yes --force");
    output.read_to_end(&mut Vec::new()).unwrap();
    assert_eq!(export.0.wait().unwrap().code(), Some(1));
}

#[test]
fn fails_export_of_volume_that_grew_while_destination_was_opened() {
    let cluster = start_cluster_with_imported_volume();
    cluster.run_script("mkfifo pipe");
    let mut export = cluster.start_service("volume export disk pipe");
    let process_id = export.0.id();
    cluster.run_script(&format!(
        "timeout 60 sh -c 'until grep -qs wait_for_partner /proc/{process_id}/task/*/wchan; do sleep 0.1; done'"
    ));

    cluster.run("volume resize disk --size 16MiB");
    let volume = cluster.open_volume(0, "disk");
    volume.write_all(12 * MIB, &generate_data(2, MIB));
    volume.write_all(0, &generate_data(3, MIB));

    let image_bytes = fs::read(cluster.resolve_path("pipe")).unwrap().len();
    assert!(!export.0.wait().unwrap().success(), "image_bytes={image_bytes}");
    assert!(image_bytes < 8 * MIB, "image_bytes={image_bytes}");
}
