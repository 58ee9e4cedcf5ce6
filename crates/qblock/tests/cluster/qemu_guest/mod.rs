//! A Linux guest that writes and verifies files on a clone while the cluster changes beneath it.

mod libvirt;
mod machine;
mod online_changes;
mod ownership;
mod second_site;

use qblock::launcher::Signal;
use qblock_nbd::ErrorCode;
use serde_json::json;

use self::machine::{VirtualMachine, prepare_guest};
use crate::support::{TestCluster, generate_data, wait_until};

/// Writes new blocks to the volume `filler` until the cluster refuses one.
fn fill_cluster(cluster: &TestCluster) {
    let filler = cluster.create_volume("filler", "1G");
    let data = generate_data(1, 256 << 10);
    let mut offsets = (0..).step_by(data.len());
    let error = offsets.find_map(|offset| filler.write(offset, &data).err()).unwrap();
    assert_eq!(error.get_code(), Some(ErrorCode::NoSpace), "error={error}");
    filler.disconnect();
}

/// The volume `workstation` is a clone of an ext4 image.
fn start_cluster_with_clone(options: &str) -> TestCluster {
    let cluster = TestCluster::start(options);
    cluster.run_script(
        "mkdir files
         head -c 256K /dev/urandom | tee files/golden | md5sum > files/golden.md5
         /sbin/mkfs.ext4 -q -b 4096 -d files golden.raw 256M
         $QBLOCK volume import golden golden.raw
         $QBLOCK snapshot create golden@v1
         $QBLOCK volume clone golden@v1 workstation",
    );
    cluster
}

#[test]
#[ignore = "requires Debian on x86-64 with e2fsprogs, and downloads QEMU and a kernel with apt-get"]
fn guest_survives_node_kill_gateway_restart_migration_and_full_cluster() {
    let guest_directory = prepare_guest();
    let cluster = start_cluster_with_clone("--nodes 4 --quota 128MiB --gateways 2");
    let start_machine = |gateway_index, extra_arguments| {
        let address = cluster.get_gateway_address(gateway_index);
        VirtualMachine::start(&guest_directory, &address, "workstation", 120, extra_arguments)
    };
    let mut source = start_machine(0, "");
    source.wait_for_success();
    source
        .run_command("mount -o errors=panic /dev/vda /mnt && start_workload && wait_for_progress");

    cluster.kill_process("node-1");
    source.run_command("wait_for_progress");
    cluster.start_process("node-1");

    for signal in [Signal::KILL, Signal::TERM] {
        cluster.send_signal("gateway-0", signal);
        wait_until(|| cluster.find_process("gateway-0").is_running(), |&is_running| !is_running);
        cluster.start_process("gateway-0");
        source.run_command("wait_for_progress");
    }

    // The source stays connected until the destination has written.
    let mut guest = start_machine(1, "-incoming tcp:127.0.0.1:0");
    cluster.run("volume transfer workstation --to gateway-1");
    source.migrate_to(&mut guest);
    guest.run_command("wait_for_progress");
    assert_eq!(cluster.run_json("volume info workstation")["holder"], "gateway-1");
    drop(source);

    fill_cluster(&cluster);
    guest.send_command("write_file large 32768");
    guest.wait_for_status("io-error");
    assert_eq!(guest.call_monitor("query-block", json!({}))[0]["io-status"], "nospace");
    cluster.run("volume delete filler --yes");
    cluster.wait_for_health("ok");
    guest.call_monitor("cont", json!({}));
    guest.wait_for_success();

    guest.run_command("stop_workload && verify_files");
    guest.run_command("rm /mnt/large* && sync && fstrim /mnt && verify_files && umount /mnt");
    guest.run_command("! dmesg | grep -E 'I/O error|EXT4-fs error'");
    cluster.run_script(
        "$QBLOCK volume export workstation workstation.raw
         /sbin/e2fsck -fn workstation.raw
         $QBLOCK volume export golden@v1 - | cmp golden.raw -",
    );
}
