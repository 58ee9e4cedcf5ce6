//! `snapshot send` and `snapshot receive`.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::process::Stdio;

use super::{
    BLOCK, SMALL_CLUSTER, assert_same_image, export_image, list_names, list_snapshot_names,
    trim_data, write_data,
};
use crate::support::{
    KillOnDrop, MIB, TestCluster, TestVolume, generate_loopback_address, wait_until,
};

#[track_caller]
pub(super) fn send_stream(cluster: &TestCluster, arguments: &str) -> Vec<u8> {
    let output = cluster.create_command(&format!("snapshot send {arguments}")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

/// Returns the error message of a failure.
pub(super) fn receive_stream(
    cluster: &TestCluster,
    name: &str,
    stream: &[u8],
) -> Result<(), String> {
    let path = cluster.resolve_path("input.stream");
    fs::write(&path, stream).unwrap();
    let mut command = cluster.create_command(&format!("snapshot receive {name}"));
    let output = command.stdin(fs::File::open(path).unwrap()).output().unwrap();
    output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
}

#[track_caller]
pub(super) fn assert_refused(
    cluster: &TestCluster,
    name: &str,
    stream: &[u8],
    expected_text: &str,
) {
    let error = receive_stream(cluster, name, stream).unwrap_err();
    assert!(error.contains(expected_text), "error={error}");
}

#[test]
fn restores_chain_with_trims_revert_resize_and_clone_exactly() {
    let cluster = TestCluster::start(SMALL_CLUSTER);
    let copy_snapshot = |name: &str, base: &str| {
        let stream = send_stream(&cluster, &format!("{name} {base}"));
        receive_stream(&cluster, &format!("copy-{}", name.split('@').next().unwrap()), &stream)
            .unwrap();
        stream.len()
    };
    cluster.run("volume create disk --size 8388000");
    write_data(&cluster, "disk", 0, 5 * MIB + 700);
    cluster.run("snapshot create disk@full");
    write_data(&cluster, "disk", 4 * MIB, 3 * MIB);
    trim_data(&cluster, "disk", BLOCK + 4096, 5 * BLOCK);
    cluster.run("snapshot create disk@trimmed");
    cluster.run_until_success("snapshot revert disk@full --yes");
    cluster.run("volume resize disk --size 16MiB");
    write_data(&cluster, "disk", 15 * MIB + 1, 100);
    cluster.run("snapshot create disk@grown");
    cluster.run("volume clone disk@trimmed clone");
    trim_data(&cluster, "clone", 2 * MIB, MIB);
    write_data(&cluster, "clone", 0, 4096);
    cluster.run("snapshot create clone@own");

    copy_snapshot("disk@full", "");
    cluster.run("pool create show");
    cluster.run("volume set copy-disk --pool show");
    let trimmed_bytes = copy_snapshot("disk@trimmed", "--from disk@full");
    copy_snapshot("disk@grown", "--from disk@trimmed");
    let clone_bytes = copy_snapshot("clone@own", "--from disk@trimmed");

    assert!((3 * MIB..4 * MIB).contains(&trimmed_bytes), "trimmed_bytes={trimmed_bytes}");
    assert!(clone_bytes < 2 * BLOCK, "clone_bytes={clone_bytes}");
    for name in ["disk@full", "disk@trimmed", "disk@grown", "disk", "clone@own"] {
        assert_same_image((&cluster, name), (&cluster, &format!("copy-{name}")));
    }
    let info = cluster.run_json("volume info copy-clone");
    assert!(info["parent"] == "copy-disk@trimmed" && info["pool"] == "show", "info={info}");
    // A base that is not the copy's latest snapshot, and a flatten between the two snapshots.
    cluster.run("volume flatten clone");
    trim_data(&cluster, "clone", 0, 2 * MIB);
    cluster.run("snapshot create clone@flat");
    cluster.run("snapshot create disk@last");
    copy_snapshot("clone@flat", "--from clone@own");
    copy_snapshot("disk@last", "--from disk@full");
    for name in ["clone@flat", "disk@last"] {
        assert_same_image((&cluster, name), (&cluster, &format!("copy-{name}")));
    }
    write_data(&cluster, "copy-disk", 0, BLOCK);
}

#[test]
fn changes_nothing_after_damaged_stream_wrong_base_or_kill() {
    let cluster = TestCluster::start(SMALL_CLUSTER);
    cluster.run("volume create disk --size 16MiB");
    for name in ["first", "second"] {
        write_data(&cluster, "disk", 0, 8 * MIB);
        cluster.run(&format!("snapshot create disk@{name}"));
    }
    let full = send_stream(&cluster, "disk@first");
    let increment = send_stream(&cluster, "disk@second --from disk@first");
    let mut damaged = increment.clone();
    damaged[6 * MIB] ^= 1;
    // Another snapshot with the base's name.
    cluster.run("snapshot delete disk@first --yes");
    cluster.run("snapshot create disk@first");
    cluster.run("snapshot create disk@third");
    let other_increment = send_stream(&cluster, "disk@third --from disk@first");

    assert_refused(&cluster, "copy", &full[..full.len() - 1], "truncated");
    assert_refused(&cluster, "copy", &increment, "needs its base");
    assert_eq!(list_names(&cluster.run_json("volume list")), ["disk", "quickstart"]);
    receive_stream(&cluster, "copy", &full).unwrap();
    let image = export_image(&cluster, "copy");
    assert_refused(&cluster, "copy", &full, "already exists");
    assert_refused(&cluster, "copy", &damaged, "damaged");
    assert_refused(&cluster, "copy", &other_increment, "base \"disk@first\" is not");
    let mut command = cluster.create_command("snapshot receive copy");
    let mut receiver = KillOnDrop(command.stdin(Stdio::piped()).spawn().unwrap());
    receiver.0.stdin.as_ref().unwrap().write_all(&increment[..6 * MIB]).unwrap();
    let read_info = || cluster.run_json("volume info copy");
    wait_until(read_info, |info| !info["holder"].is_null());
    assert!(TestVolume::connect(&cluster.get_gateway_address(0), "copy").is_err());
    cluster.assert_fails("snapshot create copy@partial", "is receiving");
    receiver.0.kill().unwrap();

    cluster.run_until_success("volume export copy image.raw --force");
    assert!(
        export_image(&cluster, "copy") == image && export_image(&cluster, "copy@first") == image
    );
    wait_until(read_info, |info| info["snapshots"] == serde_json::json!(["first"]));
    write_data(&cluster, "copy", 12 * MIB, 512);
    let written_image = export_image(&cluster, "copy");
    cluster.run_until_success("volume detach copy");
    assert_refused(&cluster, "copy", &increment, "was written after its latest snapshot");
    assert!(export_image(&cluster, "copy") == written_image);
    cluster.run("snapshot create copy@own");
    receive_stream(&cluster, "copy", &increment).unwrap();
    assert_eq!(list_snapshot_names(&cluster, "copy"), ["first", "own", "second"]);
    assert_same_image((&cluster, "disk@second"), (&cluster, "copy"));
    assert!(export_image(&cluster, "copy@own") == written_image);
}

#[test]
#[ignore = "requires rclone, zstd and moto_server"]
fn restores_chain_through_s3_with_documented_commands() {
    let (cluster, address) = (TestCluster::start(SMALL_CLUSTER), generate_loopback_address());
    let script = format!("exec moto_server -H {} -p {} &>moto.log", address.ip(), address.port());
    let _server = KillOnDrop(cluster.create_script_command(&script).spawn().unwrap());
    wait_until(|| TcpStream::connect(address).is_ok(), |&is_listening| is_listening);
    let config = format!(
        "[s3]\ntype = s3\nprovider = Other\nendpoint = http://{address}\nenv_auth = false\n\
         access_key_id = test\nsecret_access_key = test\n"
    );
    fs::write(cluster.resolve_path("rclone.conf"), config).unwrap();
    let environment = "export RCLONE_CONFIG=rclone.conf; unset AWS_CA_BUNDLE";
    let section = include_str!("../../../../../docs/backup.md").split("### S3").nth(1).unwrap();
    let run_step = |index: usize, variables: &str| {
        let (commands, _) =
            section.split("```sh\n").nth(index + 1).unwrap().split_once("```").unwrap();
        cluster.run_script(&format!(
            "qblock() {{ $QBLOCK \"$@\"; }}; {environment}
             remote=s3:backups chain=disk/1 volume=disk {variables}\n{commands}"
        ));
    };
    // Without versioning, the mock returns a version ID that it then refuses.
    cluster.run_script(&format!(
        "{environment}; rclone mkdir s3:backups; rclone backend versioning s3:backups Enabled"
    ));
    cluster.run("volume create disk --size 16MiB");
    write_data(&cluster, "disk", 0, 12 * MIB);
    cluster.run("snapshot create disk@start");
    let mut images = Vec::new();

    for index in 0..4_usize {
        match index {
            1 => trim_data(&cluster, "disk", MIB + 512, 4 * MIB),
            2 => cluster.run_until_success("snapshot revert disk@start --yes"),
            3 => drop(cluster.run("volume resize disk --size 24MiB")),
            _ => {}
        }
        write_data(&cluster, "disk", 7 * index * MIB, 100_000);
        run_step(index.min(1), &format!("current=t{index} previous=t{}", index.saturating_sub(1)));
        images.push(export_image(&cluster, "disk"));
    }
    cluster.run_until_success("volume delete disk --yes");
    run_step(2, "restored=copy");

    for (index, image) in images.iter().enumerate() {
        assert!(export_image(&cluster, &format!("copy@t{index}")) == *image, "index={index}");
    }
}
