#!/usr/bin/env python3
"""A volume has failed over from gateway-1, which has restarted. The filesystem with that gateway's directory hangs, and
a client opens that volume there. A running guest of another volume then reads. The gateway has one thread.

Expected (B4, L4): its read completes. --control: no client opens the volume.
"""

import shutil
import signal
import subprocess
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_hung_disk():
    with LocalCluster(quota="64MiB") as cluster:
        image_path, mount_path = f"{cluster.directory}/image", f"{cluster.directory}/gateway-1"
        cluster.run_qblock("volume", "create", "other", "--size", "1M")
        old_guest = cluster.start_qemu(1, "quickstart")
        old_guest.check_command("write -P 1 0 4k")
        cluster.stop_gateway(1, signal.SIGKILL)
        old_guest.kill_process()
        cluster.start_qemu(0, "quickstart").check_command("write -P 2 0 4k")
        shutil.move(mount_path, f"{mount_path}-files")
        subprocess.run(["mkfs.ext4", "-q", image_path, "32M"], check=True, capture_output=True)
        subprocess.run(["mount", "--mkdir", "-o", "loop", image_path, mount_path], check=True)
        try:
            shutil.copytree(f"{mount_path}-files", mount_path, ignore=shutil.ignore_patterns("*.sock"), dirs_exist_ok=True)
            cluster.start_gateway(1, thread_count=1)
            guest = cluster.start_qemu(1, "other")
            guest.check_command("write -P 3 0 4k")
            subprocess.run(["fsfreeze", "--freeze", mount_path], check=True)
            if not IS_CONTROL:
                cluster.start_qemu(1, "quickstart")
            time.sleep(1)
            try:
                return False, f"read: {guest.run_command('read -P 3 0 4k', 75) or 'completed'}"
            except TimeoutError:
                return True, "the established connection to another volume has no reply after 75 s"
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", mount_path], capture_output=True)
            subprocess.run(["umount", "--lazy", mount_path])


run_test(test_hung_disk)
