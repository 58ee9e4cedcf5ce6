//! Streams and mirrors of a volume that loses blocks (R21).

use std::io::{self, Read, Write};
use std::process::Stdio;

use super::mirror::{format_mirror_command, run_cycle};
use super::streams::{assert_refused, receive_stream, send_stream};
use super::{BLOCK, SMALL_CLUSTER, assert_same_image, export_image, write_data};
use crate::losses::{erase_disk, replace_lost_nodes};
use crate::support::{KillOnDrop, MIB, TestCluster, generate_data, wait_until};

fn start_piped_command(cluster: &TestCluster, arguments: &str) -> KillOnDrop {
    let mut command = cluster.create_command(arguments);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    KillOnDrop(command.spawn().unwrap())
}

#[track_caller]
fn assert_exits_with_error(mut process: KillOnDrop, expected_text: &str) {
    drop(process.0.stdin.take());
    io::copy(process.0.stdout.as_mut().unwrap(), &mut io::sink()).unwrap();
    let error = io::read_to_string(process.0.stderr.as_mut().unwrap()).unwrap();
    assert!(!process.0.wait().unwrap().success() && error.contains(expected_text), "error={error}");
}

#[test]
fn copies_no_lost_block_and_uses_no_base_that_loss_has_changed() {
    let first = &TestCluster::start("--nodes 3 --quota 64MiB --groups 16");
    let second = &TestCluster::start(SMALL_CLUSTER);
    first.run("pool create show");
    first.run("volume create disk --size 32MiB --pool show");
    // More separate ranges than a sender buffers.
    let guest = first.open_volume(0, "disk");
    (0..192).for_each(|index| guest.write_all(2 * index * BLOCK, &generate_data(1, BLOCK)));
    guest.disconnect();
    first.run("snapshot create disk@old");
    let mut sender = start_piped_command(first, "snapshot send disk@old");
    sender.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let (stream, receiver) =
        (send_stream(first, "disk@old"), start_piped_command(first, "snapshot receive copy"));
    let (last_byte, other_bytes) = stream.split_last().unwrap();
    receiver.0.stdin.as_ref().unwrap().write_all(other_bytes).unwrap();
    wait_until(|| first.wait_until_replicated(), |report| report["block_count"] == 2 * 192);
    first.kill_process("node-0");
    write_data(first, "disk", 0, MIB);
    first.run("snapshot create disk@before");
    receive_stream(second, "backup", &send_stream(first, "disk@before")).unwrap();
    first.run("volume create small --size 1MiB");
    ["first", "second"]
        .iter()
        .for_each(|name| _ = first.run(&format!("snapshot create small@{name}")));
    receive_stream(first, "restored", &send_stream(first, "small@first")).unwrap();
    let intact_increment = send_stream(first, "small@second --from small@first");
    run_cycle(first, second);
    let intact_image = export_image(first, "disk");

    ["node-1", "node-2"].iter().for_each(|name| erase_disk(first, name));
    replace_lost_nodes(first);
    first.run("group rebuild --yes");

    first.run_until_success("snapshot create disk@after");
    first.assert_fails("snapshot send disk@before", "may be lost");
    first.assert_fails("snapshot send disk@after --from disk@before", "start a new chain");
    first.run_until_success("snapshot create disk@later");
    first.assert_fails("snapshot send disk@later --from disk@after", "may be lost");
    second.assert_fails(&format_mirror_command(first), "may be lost");
    assert!(export_image(second, "disk") == intact_image);
    receiver.0.stdin.as_ref().unwrap().write_all(&[*last_byte]).unwrap();
    assert_exits_with_error(receiver, "changed during the receive");
    first.run("loss accept disk --yes");
    assert!(export_image(first, "disk@before") != intact_image);
    assert_exits_with_error(sender, "changed during the copy");
    first.assert_fails("snapshot send disk@after --from disk@before", "start a new chain");
    first.run("loss accept restored --yes");
    assert_refused(first, "restored", &intact_increment, "no loss has changed");
    first.run("volume clone disk@before clone");
    first.run("snapshot create clone@first");
    let increment = send_stream(first, "clone@first --from disk@before");
    assert_refused(second, "clone", &increment, "no loss has changed");
    run_cycle(first, second);
    assert_same_image((first, "disk"), (second, "disk"));
    assert_same_image((first, "disk@after"), (second, "disk@after"));
    assert!(export_image(second, "disk@before") == intact_image);
}
