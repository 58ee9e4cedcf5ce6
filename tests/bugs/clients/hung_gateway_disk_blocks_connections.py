#!/usr/bin/env python3
"""The filesystem with the gateway's `nbd-clients` is frozen. A new client connects and reads, with all nodes up.

Expected (B4, L4): the read succeeds within 75 s. --control: no freeze.
"""

import shutil
import subprocess

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_hung_disk():
    with LocalCluster(gateway_count=1, quota="64MiB") as cluster:
        image_path, mount_path = f"{cluster.directory}/image", f"{cluster.directory}/gateway-0/nbd-clients"
        cluster.stop_gateway(0)
        shutil.rmtree(mount_path, ignore_errors=True)
        subprocess.run(["mkfs.ext4", "-q", image_path, "16M"], check=True, capture_output=True)
        subprocess.run(["mount", "--mkdir", "-o", "loop", image_path, mount_path], check=True)
        try:
            cluster.start_gateway(0)
            cluster.start_qemu(0, "quickstart").check_command("write -P 1 0 4k")
            if not IS_CONTROL:
                subprocess.run(["fsfreeze", "--freeze", mount_path], check=True)
            guest = cluster.start_qemu(0, "quickstart")
            try:
                error = guest.run_command("read -P 1 0 4k", 75)
                return error is not None, f"read: {error or 'completed'}"
            except TimeoutError:
                return True, "the handshake succeeded, and the first read has no reply after 75 s"
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", mount_path], capture_output=True)
            subprocess.run(["umount", "--lazy", mount_path])


run_test(test_hung_disk)
