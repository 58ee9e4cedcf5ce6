//! A guest's disk at a second site.

use super::machine::{VirtualMachine, prepare_guest};
use super::start_cluster_with_clone;
use crate::support::TestCluster;

#[test]
#[ignore = "requires Debian on x86-64 with e2fsprogs, and downloads QEMU and a kernel with apt-get"]
fn boots_promoted_replica_of_running_guest() {
    let guest_directory = prepare_guest();
    let start_guest = |site: &TestCluster| {
        let address = site.get_gateway_address(0);
        let mut guest = VirtualMachine::start(&guest_directory, &address, "workstation", 120, "");
        guest.wait_for_success();
        guest.run_command("mount -o errors=panic /dev/vda /mnt");
        guest
    };
    let first = start_cluster_with_clone("--nodes 3 --quota 256MiB");
    let second = TestCluster::start("--nodes 3 --quota 256MiB");
    first.run("pool create show");
    first.run("volume set workstation --pool show");
    let mut guest = start_guest(&first);
    guest.run_command("write_file saved 1024 && sync && start_workload");

    for _ in 0..2 {
        guest.run_command("wait_for_progress");
        second.run(&format!("mirror run --source {} --pool show --once", first.path().display()));
    }
    first.kill_all_processes();
    second.run("mirror promote workstation --force");

    let mut guest = start_guest(&second);
    // The snapshot can have interrupted the workload's write of a file.
    guest.run_command("rm -f /mnt/work-* && test -s /mnt/saved && verify_files");
    guest.run_command("write_file later 1024 && umount /mnt");
    second.run_script("$QBLOCK volume export workstation disk.raw && /sbin/e2fsck -fn disk.raw");
}
