//! Reloads of the gateway and growth of the volume under a running guest.

use std::path::Path;

use serde_json::json;

use super::machine::{VirtualMachine, prepare_guest};
use crate::support::{MIB, TestCluster};

/// Boots a guest on a new volume with a filesystem, and starts its workload.
fn start_working_guest(
    cluster: &TestCluster,
    guest_directory: &Path,
    (name, is_by_id): (&str, bool),
    reconnect_seconds: u32,
) -> VirtualMachine {
    cluster.run_script(&format!(
        "/sbin/mkfs.ext4 -q -b 4096 {name}.raw 32M
         $QBLOCK volume import {name} {name}.raw"
    ));
    let attachment =
        is_by_id.then(|| cluster.run_json(&format!("volume attach {name} --gateway gateway-0")));
    let export_name = attachment.as_ref().map_or(name, |it| it["export_name"].as_str().unwrap());
    let address = cluster.get_gateway_address(0);
    let mut guest =
        VirtualMachine::start(guest_directory, &address, export_name, reconnect_seconds, "");
    guest.wait_for_success();
    guest.run_command("mount -o errors=panic /dev/vda /mnt && start_workload && wait_for_progress");
    guest
}

fn assert_no_error(guest: &mut VirtualMachine) {
    guest.run_command("wait_for_progress && stop_workload && verify_files && umount /mnt");
    guest.run_command("! dmesg | grep -E 'I/O error|EXT4-fs error'");
}

#[test]
#[ignore = "requires Debian on x86-64 with e2fsprogs, and downloads QEMU and a kernel with apt-get"]
fn guests_without_reconnect_delay_survive_100_reloads() {
    let (guest_directory, cluster) =
        (prepare_guest(), TestCluster::start("--nodes 3 --quota 128MiB"));
    let mut guests = [("attached", true), ("bare", false)]
        .map(|volume| start_working_guest(&cluster, &guest_directory, volume, 0));

    (0..100).for_each(|_| cluster.reload_gateway("gateway-0"));

    guests.iter_mut().for_each(assert_no_error);
    assert_eq!(cluster.run_json("gateway list")[0]["reload_count"], 100);
    guests.into_iter().for_each(VirtualMachine::quit);
    cluster.run_until_success("volume delete bare --yes");
}

#[test]
#[ignore = "requires Debian on x86-64 with e2fsprogs, and downloads QEMU and a kernel with apt-get"]
fn guest_grows_and_writes_new_last_block_while_other_guest_keeps_its_connection() {
    let (guest_directory, cluster) =
        (prepare_guest(), TestCluster::start("--nodes 3 --quota 128MiB"));
    let mut other_guest = start_working_guest(&cluster, &guest_directory, ("other", true), 0);

    for (name, is_by_id) in [("attached", true), ("bare", false)] {
        let mut guest = start_working_guest(&cluster, &guest_directory, (name, is_by_id), 120);

        cluster.run(&format!("volume resize {name} --size 64MiB --reconnect"));
        let command_line = json!({ "command-line": "qemu-io disk \"read -q 0 512\"" });
        guest.call_monitor("human-monitor-command", command_line);
        guest.call_monitor("block_resize", json!({ "node-name": "disk", "size": 64 * MIB }));

        guest.run_command(
            "until [ $(blockdev --getsize64 /dev/vda) = 67108864 ]; do sleep 0.1; done",
        );
        guest.run_command("printf last | dd of=/dev/vda bs=1 seek=67108860 conv=fsync");
        assert_no_error(&mut guest);
        cluster.open_volume(0, name).assert_content(64 * MIB - 4, b"last");
    }

    assert_no_error(&mut other_guest);
}
